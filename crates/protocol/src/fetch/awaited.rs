//! A depot's word that it cannot report until some hubs have said whether they hold its log.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::validate::LONGEST_NAME;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Awaited {
    /// Each is out of reach, or has failed to look.
    pub hubs: BTreeSet<String>,
    /// Otherwise it only cannot rule out that its disk is an old image.
    pub lacks_log: bool,
}

impl Awaited {
    /// Any more are named as these answer, or are given up.
    pub const MOST_HUBS: usize = 16;

    pub fn is_bounded(&self) -> bool {
        self.hubs.len() <= Awaited::MOST_HUBS && self.hubs.iter().all(|name| name.len() <= LONGEST_NAME)
    }
}
