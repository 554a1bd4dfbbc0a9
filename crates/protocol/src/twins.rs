//! Pairs the readings that two depots may have made of one broker's message without a time.
//!
//! Each depot knows only between which times the message was published: from when it last knew its broker to have nothing for it, to when it dated it.
//! Two equal messages whose spans meet are one message if the broker is shared. They are two if each depot has its own, and no node can
//! tell which it is.

use std::collections::{BTreeMap, HashMap};

use tiertrack_query::{Age, DepotId, MessageId, Stamp, TWINS_WITHIN, Time};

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
        Some(Untimed { hash: hash.wrapping_add(stamp.place as u16), age: stamp.age(), is_yours })
    }

    /// The id that it is logged with, once this depot has passed it on.
    pub fn passed_by(self, from: DepotId) -> MessageId {
        MessageId::Passed { from, hash: self.hash, age: self.age }
    }
}

/// Whether two depots' readings that were dated within half a second are of one message. A device cannot be at two sites in that time.
pub fn are_twins((value, one): (i64, Option<Untimed>), (other_value, other): (i64, Option<Untimed>)) -> bool {
    let are_prompt = one.into_iter().chain(other).all(|it| !it.age.is_queued() && !it.is_yours);
    are_prompt && (value == other_value || one.zip(other).is_some_and(|(one, other)| one.hash == other.hash))
}

/// One sensor's readings at one depot that have yet to be paired. By hash and time, each has its [`Age::earliest`].
#[derive(Default)]
pub struct Unpaired(HashMap<u16, BTreeMap<Time, Time>>);

impl Unpaired {
    pub fn add(&mut self, time: Time, Untimed { hash, age, is_yours }: Untimed) {
        self.0.entry(hash).or_default().extend((!is_yours).then(|| (time, age.earliest(time))));
    }

    /// Takes one that may be of the same message as another depot's reading, and returns its time.
    ///
    /// Parcels come in any order, so it takes the one that others have least use for. A queue's messages all reach back as far, and only
    /// its later ones reach the latest here. Failing that, it takes the first that has itself waited.
    pub fn pair(&mut self, time: Time, Untimed { hash, age, is_yours }: Untimed) -> Option<Time> {
        let equal = self.0.get_mut(&hash).filter(|_| !is_yours)?;
        let latest = equal.range(age.earliest(time)..=time.saturating_add(TWINS_WITHIN)).next_back();
        let (&own, _) = latest.or_else(|| equal.range(time..).find(|it| *it.1 <= time))?;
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
        assert_eq!(paired, [Some(6000), Some(5000), None]);
        assert_eq!([19_000, 21_000].map(|time| own.pair(time, pulse(Age::Fresh))), [None, Some(30_000)]);
    }

    #[test]
    fn the_end_of_a_queue_leaves_its_start_their_twins() {
        for times in [[9000, 9001, 12_000], [12_000, 9000, 9001]] {
            let (mut own, pulse) = (Unpaired::default(), |age| Untimed { hash: 1, age, is_yours: false });
            [4000, 5000, 11_000].into_iter().for_each(|time| own.add(time, pulse(Age::Fresh)));
            assert!(times.iter().all(|&time| own.pair(time, pulse(Age::Since(3000))).is_some()), "{times:?}");
        }
    }
}
