//! Reads a message once, though the broker sends a copy for each filter that it matches.
//!
//! Two copies of a message without a time are just like two messages. But under MQTT 5 each carries the id that its filter was asked
//! for with, and no filter brings a message twice. So a message is a copy if an equal one has just come by other filters alone.
//! None is dropped on the strength of a copy that has not come, since a broker may send only one.
//!
//! An id says all that is needed of it, so a queue can be read after the filters have changed, and after the disk is lost:
//!
//! ```text
//! 16 bits that stand for the filter │ 12 bits, of which one is set for each filter that it overlaps
//! ```
//!
//! The second part keeps a message from before a filter was added from passing for the original of a later one. For that, those that
//! the broker has get their new ids before any is added.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use tiertrack_mapping::overlap;
use tiertrack_query::{Millis, Time};

use super::Publication;

const OVERLAP_BITS: usize = 12;
/// Makes an id one whose filter may overlap any other.
pub const ANY_OVERLAP: usize = (1 << OVERLAP_BITS) - 1;
/// Marks an id of release 0.4.0. Such ids go only with each other, since one may stand for the same filter as a new one.
pub const OLD: usize = 1 << 28;
/// A broker queues a message's copies together, so only a few other messages can come between them.
const MOST_ORIGINALS: usize = 4096;
/// And they come within this of each other, unless they wait for the depot.
const COPIES_WITHIN: Millis = 1000;

/// The id for each of the filters that a session may have.
pub fn ids_for(filters: &BTreeSet<String>) -> BTreeMap<&str, usize> {
    let (mut numbers, mut taken) = (BTreeMap::new(), BTreeSet::from([0]));
    for filter in filters {
        let hash = crc32fast::hash(filter.as_bytes()) as u16;
        let free = (hash..=u16::MAX).chain(0..hash).find(|&number| taken.insert(number));
        numbers.insert(filter.as_str(), usize::from(free.unwrap_or(u16::MAX)));
    }
    let id = |(&filter, &number): (&&str, &usize)| {
        let others = numbers.iter().filter(|it| *it.0 != filter && overlap(it.0, filter));
        others.fold(number << OVERLAP_BITS, |id, (_, &other)| id | bit_of(other))
    };
    numbers.iter().map(|entry| (*entry.0, id(entry))).collect()
}

fn bit_of(number: usize) -> usize {
    1 << (number % OVERLAP_BITS)
}

/// Whether one message can have come under both ids.
fn go_together(one: usize, other: usize) -> bool {
    let (own, others) = (one >> OVERLAP_BITS, other >> OVERLAP_BITS);
    own != others && one & OLD == other & OLD && one & bit_of(others) != 0 && other & bit_of(own) != 0
}

/// A message that was read.
#[derive(Serialize, Deserialize)]
struct Original {
    /// Of its topic and payload.
    hash: [u8; 8],
    /// Its own, and those of its copies so far.
    ids: Vec<usize>,
    #[serde(skip)]
    came_at: Time,
}

/// The messages of which copies may yet come, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub struct Originals(VecDeque<Original>);

impl Originals {
    /// Call once for each message in turn, with the ids that it carries. A broker that sends no copies gives it all of them.
    pub fn is_copy(&mut self, message: &Publication, ids: &[usize], now: Time) -> bool {
        // A retained message comes only for the filter that has just been asked for.
        if message.is_retained || ids.iter().all(|id| id & ANY_OVERLAP == 0) {
            return false;
        }
        let whole = digest(&SHA256, &[&message.topic[..], &[0], &message.payload[..]].concat());
        let hash = *whole.as_ref().first_chunk().expect("SHA-256 is long enough");
        let lacks_it = |it: &Original| it.ids.iter().all(|&seen| ids.iter().all(|&id| go_together(seen, id)));
        if let Some(original) = self.0.iter_mut().rfind(|it| it.hash == hash && lacks_it(it)) {
            original.ids.extend(ids);
            return true;
        }
        self.0.drain(..self.0.len().saturating_sub(MOST_ORIGINALS - 1));
        self.0.push_back(Original { hash, ids: ids.to_vec(), came_at: now });
        false
    }

    /// All the first one's copies have come once the depot has caught up past this time, on a connection that began at that one.
    pub fn first_due(&self, connected_at: Time) -> Option<Time> {
        self.0.front().map(|it| it.came_at.max(connected_at) + COPIES_WITHIN)
    }

    /// Forgets those of which no copy can still come. Returns whether there were any.
    pub fn forget(&mut self, connected_at: Time, caught_up_to: Time) -> bool {
        let count = self.0.len();
        while self.first_due(connected_at).is_some_and(|due| due < caught_up_to) {
            self.0.pop_front();
        }
        self.0.len() < count
    }
}

/// The filters that have brought a message.
#[derive(Clone, Copy, Default)]
pub struct Filters<'a> {
    /// Their ids, under MQTT 5.
    pub ids: &'a [usize],
    /// Otherwise, how many that the broker may have match its topic.
    pub unnamed: usize,
}

impl Filters<'_> {
    pub(super) fn may_overlap(self) -> bool {
        self.unnamed > 1 || self.ids.iter().any(|it| it & ANY_OVERLAP != 0)
    }
}

/// The same as [`Originals`], at a broker that gives no ids. It need not send copies at all, so none is known to be one.
#[derive(Default, Serialize, Deserialize)]
pub struct Unnamed(VecDeque<Awaited>);

#[derive(Serialize, Deserialize)]
struct Awaited {
    checksum: u32,
    came_at: Time,
    copies: usize,
}

impl Unnamed {
    /// Call once for each message in turn, with how many filters match it, the earliest that it can have been published, and the present.
    pub fn may_be_copy(&mut self, checksum: u32, filters: usize, (published, now): (Time, Time)) -> bool {
        while self.0.pop_front_if(|it| it.came_at + COPIES_WITHIN < published).is_some() {}
        if let Some(first) = self.0.iter_mut().rfind(|it| it.checksum == checksum && it.copies + 1 < filters) {
            first.copies += 1;
            return true;
        }
        self.0.drain(..self.0.len().saturating_sub(MOST_ORIGINALS - 1));
        self.0.push_back(Awaited { checksum, came_at: now, copies: 0 });
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn without_ids_only_as_many_are_doubted_as_can_be_copies_of_a_message_that_came_with_them() {
        let doubted = |filters, times: &[(Time, Time)]| {
            let mut unnamed = Unnamed::default();
            Vec::from_iter(times.iter().map(|&it| u8::from(unnamed.may_be_copy(7, filters, it))))
        };
        assert_eq!(doubted(2, &[(0, 0); 4]), [0, 1, 0, 1]);
        assert_eq!(doubted(3, &[(0, 0); 4]), [0, 1, 1, 0]);
        assert_eq!(doubted(2, &[(0, 0), (2000, 2000), (1900, 60_000)]), [0, 0, 1]);
    }

    /// Each message is a filter, `a` or `b`, and a payload. Returns the payloads that are read.
    fn read(messages: &str) -> String {
        let (filters, mut originals) = (["dock/#", "+/door"].map(String::from).into(), Originals::default());
        let ids = Vec::from_iter(ids_for(&filters).into_values());
        let is_read = |(filter, payload): &(&str, &str)| {
            let message =
                Publication { topic: "dock/door".into(), payload: payload.to_string().into(), ..Default::default() };
            !originals.is_copy(&message, &[ids[usize::from(*filter == "b")]], 0)
        };
        messages.split(' ').map(|it| it.split_at(1)).filter(is_read).map(|it| it.1).collect()
    }

    #[test]
    fn a_message_is_read_once_whichever_of_its_copies_come_and_in_any_order() {
        for messages in ["a1 a1 a0", "b1 b1 b0", "a1 b1 a1 b1 a0 b0", "b1 a1 a1 b1 b0", "a1 a1 a0 b1 b1 b0"] {
            assert_eq!(read(messages), "110", "{messages}");
        }
    }
}
