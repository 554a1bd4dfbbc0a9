//! Pairs the readings that two depots may have made of one broker's message without a time.
//!
//! Each depot knows only between which times the message was published: from when it had last emptied its queue, to when it dated it.
//! Two equal messages whose spans meet are one message if the broker is shared. They are two if each depot has its own, and no node can
//! tell which it is.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};
use tiertrack_query::{DepotId, MessageId, Stamp, TWINS_WITHIN, Time};

/// What another depot can know a broker's message without a time by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Untimed {
    /// Of its bytes, and of the reading's place in it. Another mapping may have made another value of those.
    pub hash: u16,
    pub age: Age,
    /// The depot that is told of it has passed it on itself, and so has no twin of it.
    pub is_yours: bool,
}

impl Untimed {
    /// As it is told to `peer`, or compared with what that has sent.
    pub fn of(stamp: &Stamp, peer: DepotId) -> Option<Untimed> {
        let (MessageId::Delivery { hash, .. } | MessageId::Passed { hash, .. }) = stamp.id else { return None };
        let is_yours = matches!(stamp.id, MessageId::Passed { from, .. } if from == peer);
        let age = stamp.waited_from().map_or(Age::Fresh, Age::Since);
        Some(Untimed { hash: hash.wrapping_add(stamp.place as u16), age, is_yours })
    }

    /// The id that it is logged with, once this depot has passed it on.
    pub fn passed_by(self, from: DepotId) -> MessageId {
        let waited_from = if let Age::Since(time) = self.age { Some(time) } else { None };
        MessageId::Passed { from, hash: self.hash, waited_from }
    }
}

/// Whether two depots' readings that were dated within [`TWINS_WITHIN`] are of one message. A device cannot be at two sites in that time.
pub fn are_twins((value, one): (i64, Option<Untimed>), (other_value, other): (i64, Option<Untimed>)) -> bool {
    let are_fresh = one.into_iter().chain(other).all(|it| it.age == Age::Fresh && !it.is_yours);
    are_fresh && (value == other_value || one.is_some() && one == other)
}

/// When it was published.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Age {
    /// Just as it was dated.
    Fresh,
    /// At any time from this until then.
    Since(Time),
}

impl Age {
    /// The earliest time that another depot can have given to a message which was dated at this one.
    pub fn earliest(self, time: Time) -> Time {
        let published = if let Age::Since(from) = self { from.min(time) } else { time };
        published.saturating_sub(TWINS_WITHIN)
    }
}

/// One sensor's readings at one depot that have yet to be paired. By hash and time, each has its [`Age::earliest`].
#[derive(Default)]
pub struct Unpaired(HashMap<u16, BTreeMap<Time, Time>>);

impl Unpaired {
    pub fn add(&mut self, time: Time, Untimed { hash, age, is_yours }: Untimed) {
        self.0.entry(hash).or_default().extend((!is_yours).then(|| (time, age.earliest(time))));
    }

    /// Takes the first that may be of the same message as another depot's reading, and returns its time.
    pub fn pair(&mut self, time: Time, Untimed { hash, age, is_yours }: Untimed) -> Option<Time> {
        let equal = self.0.get_mut(&hash).filter(|_| !is_yours)?;
        let (&own, _) = equal.range(age.earliest(time)..).find(|it| *it.1 <= time)?;
        equal.remove(&own).map(|_| own)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_is_paired_once_and_only_with_an_equal_one_that_may_have_been_published_at_the_same_moment() {
        let (mut own, pulse) = (Unpaired::default(), |age| Untimed { hash: 1, age, is_yours: false });
        [1000, 5000, 6000].into_iter().for_each(|time| own.add(time, pulse(Age::Fresh)));
        own.add(30_000, pulse(Age::Since(20_000)));
        assert_eq!(own.pair(9000, Untimed { hash: 0, ..pulse(Age::Since(0)) }), None);
        assert_eq!(own.pair(9000, Untimed { is_yours: true, ..pulse(Age::Since(0)) }), None);
        let paired = [9000, 9001, 9002].map(|time| own.pair(time, pulse(Age::Since(3000))));
        assert_eq!(paired, [Some(5000), Some(6000), None]);
        assert_eq!([19_000, 21_000].map(|time| own.pair(time, pulse(Age::Fresh))), [None, Some(30_000)]);
    }
}
