//! Where a value is in its message, whichever mapping reads it and by whatever path.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::unread::parts;

/// A hash of the keys and indexes that lead to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place(u64);

impl Place {
    const WHOLE: Place = Place(0);

    /// Of a field of a line, which to a mapping is under `fields`.
    pub fn of_field(key: &str) -> Place {
        Place::WHOLE.then(b"fields").then(key.as_bytes())
    }

    /// Of the part of its text that starts at this byte.
    pub(crate) fn at_byte(self, start: usize) -> Place {
        self.then(&(start as u64).to_le_bytes())
    }

    fn then(self, step: &[u8]) -> Place {
        Place(xxh3_64_with_seed(step, self.0))
    }

    /// Of a message and all that is in it.
    pub(crate) fn all_in(message: &Value) -> HashMap<*const Value, Place> {
        let (mut all, mut rest) = (HashMap::new(), vec![(message, Place::WHOLE)]);
        while let Some((value, place)) = rest.pop() {
            all.insert(std::ptr::from_ref(value), place);
            for (index, (key, part)) in (0u64..).zip(parts(value)) {
                rest.push((part, place.then(key.map_or(&index.to_le_bytes()[..], str::as_bytes))));
            }
        }
        all
    }
}
