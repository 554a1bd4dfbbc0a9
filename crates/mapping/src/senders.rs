//! Which device is meant to send each sensor's readings: the column `sent_by` of `sensors.csv`.
//!
//! It bears only on how messages are read, so a depot's part is kept and sent as one more of its [`Definition`]s.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Definition;

/// By sensor, as it was written.
pub type Senders = BTreeMap<String, String>;

/// No mapping's name has a space.
const NAME: &str = "sent_by of ";
/// In bytes, as for a sensor's name. An id has to fit in a message to the roots.
const LONGEST_ID: usize = 200;

#[derive(Serialize, Deserialize)]
struct Text {
    sent_by: Senders,
}

impl Definition {
    pub fn of_senders(depot: &str, sent_by: Senders) -> Definition {
        let text = serde_json::to_string(&Text { sent_by }).expect("texts can be serialised").into();
        Definition { name: [NAME, depot].concat(), depots: Some(vec![depot.to_owned()]), text }
    }

    pub fn is_mapping(&self) -> bool {
        !self.name.starts_with(NAME)
    }

    /// The mappings among `all`, and one depot's senders. Those come after the mappings, in order of depot.
    pub fn part_senders<'a>(all: &'a [Definition], depot: &str) -> (&'a [Definition], Option<&'a Definition>) {
        let (mappings, senders) = all.split_at(all.partition_point(Definition::is_mapping));
        let place = senders.binary_search_by_key(&Some(depot), |it| it.name.strip_prefix(NAME));
        (mappings, place.ok().map(|place| &senders[place]))
    }

    /// With the name of their depot, unless this is a mapping.
    pub fn senders(&self) -> Option<(&str, Senders)> {
        Some((self.name.strip_prefix(NAME)?, read(&self.text)?))
    }
}

/// `None` for the text of a mapping.
pub(crate) fn read(text: &str) -> Option<Senders> {
    serde_json::from_str(text).ok().filter(|_| text.starts_with('{')).map(|Text { sent_by }| sent_by)
}

/// The same for every way of writing an address, such as `A8:40:41:00` and `a8404100`.
pub(crate) fn device_id(text: &str) -> String {
    let digits = text.replace([':', '-', ' '], "");
    match digits.len() >= 8 && digits.bytes().all(|it| it.is_ascii_hexdigit()) {
        true => digits[..digits.len().min(LONGEST_ID)].to_ascii_lowercase(),
        false => text[..text.floor_char_boundary(LONGEST_ID)].trim().to_owned(),
    }
}
