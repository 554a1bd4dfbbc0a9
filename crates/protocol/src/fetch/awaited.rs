//! A depot's word that it cannot report until some hubs have said whether they hold its log.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::signing::Signature;
use crate::validate::LONGEST_NAME;
use crate::warrant::{Nonce, Word};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Awaited {
    /// Each is out of reach, or has failed to look.
    pub hubs: BTreeSet<String>,
    /// Otherwise it only cannot rule out that its disk is an old image.
    pub lacks_log: bool,
    /// It is new each time that the depot has reported, so an excuse is of no use for a later wait.
    pub nonce: Nonce,
}

/// The roots' answer: the depot may do without what these hubs hold of its log, until it next reports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excuse {
    pub hubs: Vec<String>,
    pub nonce: Nonce,
    /// Empty until the root that sends it has signed it.
    pub signature: Signature,
}

impl Excuse {
    pub fn new(hubs: Vec<String>, nonce: Nonce) -> Excuse {
        Excuse { hubs, nonce, signature: Signature::default() }
    }

    pub fn word(&self) -> Word<'_> {
        Word::Excuse { hubs: &self.hubs, nonce: self.nonce }
    }
}

impl Awaited {
    /// Any more are named as these answer, or are given up.
    pub const MOST_HUBS: usize = 16;

    pub fn is_bounded(&self) -> bool {
        self.hubs.len() <= Awaited::MOST_HUBS && self.hubs.iter().all(|name| name.len() <= LONGEST_NAME)
    }
}
