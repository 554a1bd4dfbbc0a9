//! What a log keeps of a request that came with an `Idempotency-Key`: enough to give a repeat of it the same times.

use serde::{Deserialize, Serialize};

use crate::{Millis, Time};

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyedRequest {
    /// Hashes of its key, of its body, and of its readings' names in order. A change of the fleet can alter the last.
    pub key: [u64; 2],
    pub body: u64,
    pub names: u32,
    /// That of each reading that no run has.
    pub time: Time,
    /// A request with many runs has several records. So many of them come before this one, and so many after.
    pub part: (u32, u32),
    pub runs: Vec<DatedRun>,
}

/// Consecutive readings of one sensor in a request, a millisecond apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DatedRun {
    /// A hash of its name.
    pub name: u32,
    /// How many readings with that hash come before them.
    pub place: u32,
    pub count: u32,
    /// From the request's time to the first one's.
    pub offset: Millis,
}
