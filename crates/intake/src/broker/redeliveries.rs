//! Gives each of a broker's messages the [ids](tiertrack_query::MessageId) by which the log knows it when it is sent again.
//!
//! A message that comes again has the same packet id and bytes, and is marked as a repeat. But a broker may use an id again once it has the
//! acknowledgement. So a ping follows that, and its answer **settles** the message: no later one is a repeat of it. Until then a new message
//! with the same id and bytes cannot be told from a repeat, if the broker is one that uses ids again at once. The depot keeps it as a twin.
//!
//! The verdict on each [copy](super::copies) is kept until it is settled, and so are the messages of which copies may yet come. A repeat
//! is therefore judged as it was before, and a copy is known after a restart.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io;

use serde::{Deserialize, Serialize};
use tiertrack_depot::{Handing, PacketIds};
use tiertrack_query::{Age, MessageId, Time};

use super::Publication;
use super::backlog::Backlog;
use super::copies::{Filters, Originals, Unnamed};
use super::recent_ids::{MOST_IN_DOUBT, RecentIds};
use super::saving::Saving;
use crate::Files;
use crate::delivery::Ids;

pub const FILE: &str = "mqtt-session";
/// Equal messages under one packet id are counted among the last so many, or twice as many.
const MOST_COUNTED: usize = 4096;

#[derive(Default, Serialize, Deserialize)]
pub struct Saved {
    /// All that had come by this time are settled.
    pub settled_to: Time,
    /// The same for single packet ids, where it is later.
    pub ids_settled_to: BTreeMap<u16, Time>,
    /// By packet id, for those that came by filters which overlap: the checksum, when it came, and whether it is a copy.
    pub verdicts: BTreeMap<u16, (u32, Time, bool)>,
    pub originals: Originals,
    pub unnamed: Unnamed,
    pub backlog: Backlog,
    /// The broker has been seen not to go round all the ids.
    pub reuses_ids: bool,
    /// These follow the rest in the file, where an earlier release left none.
    #[serde(skip)]
    pub recent: RecentIds,
    /// It has been seen to pass over an id that it was free to use.
    #[serde(skip)]
    pub goes_round: bool,
}

impl Saved {
    /// `times` are the earliest that it can have been published, and the present.
    fn is_copy(&mut self, message: &Publication, filters: Filters, times: (Time, Time)) -> bool {
        match filters.unnamed > 1 && !message.is_retained {
            true => self.unnamed.may_be_copy(checksum_of(&message.topic, &message.payload), filters.unnamed, times),
            false => self.originals.is_copy(message, filters.ids, times.1),
        }
    }

    fn packet_ids(&self) -> PacketIds {
        match (self.reuses_ids, self.goes_round) {
            (true, _) => PacketIds::Reused,
            (false, true) => PacketIds::GoRound,
            (false, false) => PacketIds::Unknown,
        }
    }

    fn settle_to(&mut self, time: Time) {
        self.settled_to = self.settled_to.max(time);
        self.ids_settled_to.retain(|_, time| *time > self.settled_to);
        self.verdicts.retain(|_, it| it.1 > self.settled_to);
        self.recent.forget_to(self.settled_to);
    }

    fn from_bytes(file: &[u8]) -> Option<Saved> {
        let (saved, rest) = postcard::take_from_bytes(checked(file)?).ok()?;
        // That release took every broker to go round, until it saw otherwise.
        let (recent, goes_round) = postcard::from_bytes(rest).unwrap_or((RecentIds::default(), true));
        Some(Saved { recent, goes_round, ..saved })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let bytes = postcard::to_stdvec(&(self, &self.recent, self.goes_round)).expect("integers always serialise");
        [&crc32fast::hash(&bytes).to_le_bytes(), &bytes[..]].concat()
    }
}

/// What follows the checksum, if that is right.
pub fn checked(file: &[u8]) -> Option<&[u8]> {
    file.split_first_chunk().filter(|(sum, it)| crc32fast::hash(it).to_le_bytes() == **sum).map(|it| it.1)
}

/// Messages that are acknowledged together.
#[derive(Default)]
struct Round {
    /// When the last came.
    at: Time,
    count: usize,
    /// Their packet ids, unless a new message has come on this connection. A broker sends all its repeats before that.
    repeats: Vec<u16>,
    follows_all_repeats: bool,
}

#[derive(Default)]
struct Connection {
    began_at: Time,
    /// Stands for the packet id of the last message that had none.
    unnumbered: u16,
    pings_sent: u64,
    pings_answered: u64,
    /// That of the last new message.
    last_id: Option<u16>,
    /// What has yet to be acknowledged, and what has been, with the number of the ping that follows that.
    round: Option<Round>,
    unsettled: VecDeque<(u64, Round)>,
    /// How many messages all those have.
    in_doubt: usize,
    wants_ping: bool,
    /// How many new messages have had each packet id and checksum, in an older half and a newer.
    counts: [HashMap<(u16, u32), u16>; 2],
}

#[derive(Default)]
pub struct Redeliveries {
    saved: Saved,
    connection: Connection,
    /// No later message comes at an earlier time, whatever the clock says.
    earliest: Time,
    /// A message whose repeat only its id would show has come since the start, and since the last save.
    is_in_use: bool,
    has_unsaved_verdicts: bool,
    is_outdated: bool,
    /// It has forgotten originals, or learnt what the broker does with ids.
    has_news: bool,
    pub(super) saving: Saving,
}

impl Redeliveries {
    pub fn open(files: &dyn Files) -> io::Result<Redeliveries> {
        let saved = files.read(FILE)?.and_then(|file| Saved::from_bytes(&file));
        let (is_in_use, saved) = (saved.is_some(), saved.unwrap_or_default());
        let earliest = saved.ids_settled_to.values().fold(saved.settled_to, |a, &b| a.max(b)) + 1;
        let saving = Saving::new(saved.backlog.caught_up_to());
        Ok(Redeliveries { saved, earliest, is_in_use, saving, ..Redeliveries::default() })
    }

    pub fn connected(&mut self, is_resumed: bool, now: Time) {
        (self.connection, self.earliest) =
            (Connection { began_at: now, ..Connection::default() }, now.max(self.earliest + 1));
        if !is_resumed {
            (self.saved, self.is_outdated) = (Saved { settled_to: self.earliest - 1, ..Saved::default() }, true);
        }
        self.saved.backlog.connected(is_resumed, now);
    }

    /// The depot has taken all that had been published by then.
    pub fn caught_up_to(&self) -> Time {
        self.saved.backlog.caught_up_to()
    }

    /// Only a message without a time needs its packet id to be known by.
    pub fn has_most_in_doubt(&self) -> bool {
        self.saving.matters() && self.connection.in_doubt >= MOST_IN_DOUBT
    }

    /// Call for each message in turn, with the filters that brought it. Returns `None` if it is a copy of an earlier one.
    pub(super) fn came(&mut self, message: &Publication, filters: Filters, now: Time) -> Option<Ids> {
        // Only its subscription's id shows that one is a copy.
        let unless_copy = |ids: Ids, is_copy: bool| {
            (!is_copy || filters.ids.is_empty()).then_some(Ids { may_be_copy: is_copy, ..ids })
        };
        let age = self.saved.backlog.came(message, now);
        let checksum = checksum_of(&message.topic, &message.payload);
        // A stall holds back a message and its copies alike.
        let times = |age| (if let Age::Since(from) = age { from } else { now }, now);
        let Some(id) = message.packet_id else {
            // It never comes again, but another depot may have been sent it too. No broker has kept it from before this connection.
            let Connection { began_at, unnumbered: id, .. } = &mut self.connection;
            let (age, hash) = (age.map(|it| it.max(*began_at)), short(checksum));
            *id = id.wrapping_sub(1);
            let untimed = MessageId::Delivery { id: *id, hash, is_marked: false, settled_to: 0, at: now, age };
            let is_copy = self.saved.is_copy(message, filters, times(age));
            return unless_copy(Ids { untimed, ..Ids::default() }, is_copy);
        };
        let (at, saved, connection) = (now.max(self.earliest), &mut self.saved, &mut self.connection);
        let is_marked = message.is_marked;
        let mut count = connection.counts.iter().rev().find_map(|it| it.get(&(id, checksum)).copied()).unwrap_or(0);
        if !is_marked {
            saved.reuses_ids |= connection.last_id.replace(id).is_some_and(|last| id <= last && last < u16::MAX / 2);
            let has_passed_over = usize::from(id) > connection.in_doubt + 1;
            self.has_news |= has_passed_over && !std::mem::replace(&mut saved.goes_round, true);
            saved.ids_settled_to.insert(id, at - 1);
            if connection.counts[1].len() >= MOST_COUNTED {
                connection.counts = [std::mem::take(&mut connection.counts[1]), HashMap::new()];
            }
            connection.counts[1].insert((id, checksum), count.wrapping_add(1));
        } else {
            count = count.saturating_sub(1);
        }
        let round = connection.round.get_or_insert_default();
        (round.at, round.follows_all_repeats) = (at, connection.last_id.is_some());
        (round.count, connection.in_doubt) = (round.count + 1, connection.in_doubt + 1);
        round.repeats.extend((!round.follows_all_repeats).then_some(id));

        let own = saved.ids_settled_to.get(&id).filter(|_| is_marked);
        let settled_to = own.map_or(saved.settled_to, |&it| it.max(saved.settled_to));
        let known = saved.verdicts.remove(&id).filter(|it| is_marked && it.0 == checksum && it.1 > settled_to);
        let judge = || saved.is_copy(message, filters, times(age));
        let verdict = known.map(|it| it.2).or_else(|| filters.may_overlap().then(judge));
        saved.verdicts.extend(verdict.map(|is_copy| (id, (checksum, at, is_copy))));
        if self.saving.matters() {
            self.saved.recent.came(id, is_marked, at);
        }
        self.has_unsaved_verdicts |= verdict.is_some();
        self.is_outdated |= self.saved.reuses_ids;
        self.earliest = at;
        let hash = short(checksum);
        let timed = MessageId::Packet { id, hash: hash.wrapping_add(count) };
        let untimed = MessageId::Delivery { id, hash, is_marked, settled_to, at, age };
        let handing = Some(Handing { is_marked, is_queued: age.is_queued(), ids: self.saved.packet_ids() });
        unless_copy(Ids { timed, untimed, may_be_copy: false, handing }, verdict == Some(true))
    }

    /// Call when a message has been read whose repeat or copy only its ids would show.
    pub fn note_use(&mut self) {
        (self.is_in_use, self.connection.wants_ping) = (true, true);
    }

    pub fn acknowledged(&mut self, now: Time) {
        self.saved.backlog.note_free(now);
        if let Some(round) = self.connection.round.take() {
            self.earliest = round.at + 1;
            self.connection.unsettled.push_back((self.connection.pings_sent + 1, round));
            self.saved.recent.outrun_to().into_iter().for_each(|time| self.saved.settle_to(time));
        }
    }

    /// It also pings once that would show it to have caught up past any of the `awaited` times.
    pub fn wants_ping(&self, now: Time, awaited: impl Iterator<Item = Time>) -> bool {
        let Connection { wants_ping, unsettled, in_doubt, pings_sent, pings_answered, .. } = &self.connection;
        let fresh_past = self.saved.backlog.fresh_past().filter(|_| self.saving.matters());
        let copies_due = self.saved.originals.first_due(self.connection.began_at).filter(|_| self.saving.matters());
        let mut wanted = self.saving.targets().chain(fresh_past).chain(copies_due).chain(awaited).chain([0]);
        let has_many = self.saving.matters() && *in_doubt >= MOST_IN_DOUBT / 16;
        (*wants_ping || has_many) && unsettled.back().is_some_and(|it| it.0 > *pings_sent)
            || pings_answered == pings_sent && wanted.any(|it| self.saved.backlog.wants_ping(now, it))
    }

    pub fn ping_sent(&mut self, now: Time) {
        self.connection.pings_sent += 1;
        self.saved.backlog.ping_sent(self.connection.pings_sent, now);
        self.connection.wants_ping &= self.connection.round.is_some();
    }

    pub fn ping_answered(&mut self, now: Time) {
        let Redeliveries { saved, connection, .. } = self;
        connection.pings_answered = connection.pings_sent.min(connection.pings_answered + 1);
        saved.backlog.ping_answered(connection.pings_answered, now);
        while let Some((_, round)) = connection.unsettled.pop_front_if(|it| it.0 <= connection.pings_answered) {
            for id in round.repeats {
                saved.ids_settled_to.entry(id).and_modify(|it| *it = round.at.max(*it)).or_insert(round.at);
            }
            saved.settled_to = saved.settled_to.max(if round.follows_all_repeats { round.at } else { 0 });
            connection.in_doubt -= round.count;
            self.is_outdated = true;
        }
        saved.settle_to(saved.settled_to);
        self.has_news |= saved.originals.forget(connection.began_at, saved.backlog.caught_up_to());
    }

    /// Whether it must be saved before messages are logged whose copies only it can tell.
    pub fn has_unsaved_verdicts(&self) -> bool {
        self.has_unsaved_verdicts && self.connection.wants_ping
    }

    /// What is settled matters at once only if the broker uses ids again at once. Another takes thousands of messages to come round.
    pub fn needs_tidying(&self) -> bool {
        self.is_in_use && (self.is_outdated && self.saved.reuses_ids || self.has_news)
            || self.saved.recent.is_due()
            || self.saving.is_due(self.caught_up_to())
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.saved.to_bytes()
    }

    /// A failure to tidy is put right by the next save.
    pub fn note_save(&mut self, has_worked: bool) {
        (self.is_outdated, self.has_news) = (false, false);
        self.saved.recent.note_saved();
        self.saving.note_saved(self.caught_up_to());
        self.has_unsaved_verdicts &= !has_worked;
    }
}

pub fn checksum_of(topic: &[u8], payload: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    [topic, &[0], payload].into_iter().for_each(|part| hasher.update(part));
    hasher.finalize()
}

/// It has only to tell apart messages that share a packet id, a sensor and a moment.
pub fn short(checksum: u32) -> u16 {
    (checksum ^ checksum >> 16) as u16
}

#[cfg(test)]
mod tests {
    use tiertrack_query::Stamp;

    use super::super::copies::ids_for;
    use super::*;
    use crate::MemoryFiles;

    fn pulse(id: u16, is_marked: bool) -> Publication {
        Publication {
            topic: "dock/door".into(),
            payload: "1".into(),
            packet_id: Some(id),
            is_marked,
            is_retained: false,
        }
    }

    fn stamp(known: &mut Redeliveries, message: Publication) -> Stamp {
        Stamp { id: known.came(&message, Filters::default(), 1000).unwrap().untimed, ..Stamp::default() }
    }

    fn after_a_restart(known: &Redeliveries) -> Redeliveries {
        let files = MemoryFiles::default();
        files.replace(FILE, &known.to_bytes()).unwrap();
        let mut known = Redeliveries::open(&files).unwrap();
        known.connected(true, 2000);
        known
    }

    /// It has acknowledged a message with the id 7, and only an earlier ping has been answered.
    fn after_one_message() -> (Redeliveries, Stamp) {
        let mut known = Redeliveries::default();
        known.ping_sent(1000);
        let first = stamp(&mut known, pulse(7, false));
        known.note_use();
        known.acknowledged(1000);
        known.ping_answered(1000);
        (known, first)
    }

    fn settle(known: &mut Redeliveries) {
        known.acknowledged(1000);
        known.ping_sent(1000);
        known.ping_answered(1000);
    }

    #[test]
    fn only_a_marked_message_whose_acknowledgement_may_not_have_arrived_is_a_repeat() {
        let (mut known, first) = after_one_message();
        let is_repeat = |known: &Redeliveries, message| stamp(&mut after_a_restart(known), message).is_of_same(&first);
        assert!(is_repeat(&known, pulse(7, true)));
        assert!(!is_repeat(&known, pulse(7, false)));
        assert!(!is_repeat(&known, Publication { payload: "0".into(), ..pulse(7, true) }));
        assert!(known.wants_ping(1000, std::iter::empty()));
        settle(&mut known);
        assert!(!is_repeat(&known, pulse(7, true)));
    }

    #[test]
    fn a_message_at_qos_0_is_no_repeat_and_has_waited_only_on_this_connection() {
        let mut known = after_a_restart(&Redeliveries::default());
        let [first, second] = [(); 2].map(|()| stamp(&mut known, Publication { packet_id: None, ..pulse(0, false) }));
        assert!(!first.is_of_same(&second) && Stamp { time: 9000, ..first }.age() == Age::Since(2000));
    }

    #[test]
    fn a_repeat_is_settled_by_itself_since_more_may_follow_it() {
        let (mut known, first) = after_one_message();
        let second = stamp(&mut known, pulse(8, false));
        known.connected(true, 1000);
        assert!(stamp(&mut known, pulse(7, true)).is_of_same(&first));
        settle(&mut known);
        assert!(stamp(&mut after_a_restart(&known), pulse(8, true)).is_of_same(&second));
        assert!(!stamp(&mut after_a_restart(&known), pulse(7, true)).is_of_same(&first));
    }

    #[test]
    fn a_new_message_under_the_last_ones_id_is_no_repeat_of_that_though_the_connection_ends_before_it_is_taken() {
        let (mut known, first) = after_one_message();
        let second = stamp(&mut known, pulse(7, false));
        assert!(known.needs_tidying());
        let mut known = after_a_restart(&known);
        let again = stamp(&mut known, pulse(7, true));
        assert!(again.is_of_same(&second) && !again.is_of_same(&first) && known.saved.reuses_ids);
    }

    /// A broker with no window has 200,000 equal messages, and answers no ping. Each connection is dropped after so many, unless the depot
    /// has ended it, and the last so many acknowledgements are lost with it.
    #[test]
    fn a_queue_in_which_the_ids_go_round_counts_once_through_drops_and_crashes() {
        for (life, lost, crashes) in [(70_000, 0, false), (70_000, 9000, false), (12_001, 300, true), (5000, 1, true)] {
            let (mut known, files, mut logged) = (Redeliveries::default(), MemoryFiles::default(), HashMap::new());
            let (mut first, mut now, mut count) = (0, 0, 0);
            while first < 200_000 {
                known = if crashes { Redeliveries::open(&files).unwrap() } else { known };
                known.saving.follow_moves(Some(0));
                known.connected(true, now);
                let mut next = first;
                while next < (first + life).min(200_000 + lost) && !known.has_most_in_doubt() {
                    let message = pulse((next % 65_535 + 1) as u16, first > 0);
                    let id = known.came(&message, Filters::default(), now).unwrap().untimed;
                    let (stamp, own) = (Stamp { id, ..Stamp::default() }, logged.entry(message.packet_id).or_default());
                    let own: &mut Vec<Stamp> = own;
                    if !own.iter().any(|it| it.is_of_same(&stamp)) {
                        own.push(stamp);
                        count += 1;
                    }
                    next += 1;
                    if next % 200 == 0 {
                        now += 3;
                        known.acknowledged(now);
                    }
                    if known.needs_tidying() {
                        files.replace(FILE, &known.to_bytes()).unwrap();
                        known.note_save(true);
                    }
                }
                (first, now) = (next - lost, now + 1000);
            }
            assert_eq!(count, 200_000 + lost, "{life} {lost}");
        }
    }

    #[test]
    fn a_message_can_have_a_copy_until_a_ping_shows_that_none_is_on_its_way_however_long_that_takes() {
        let filters = ["dock/#", "+/door"].map(String::from).into();
        let ids = Vec::from_iter(ids_for(&filters).into_values());
        for is_answered in [false, true] {
            let mut known = Redeliveries::default();
            known.connected(false, 0);
            known.came(&pulse(1, false), Filters { ids: &ids[..1], unnamed: 0 }, 0).unwrap();
            (0..=2000).step_by(100).for_each(|now| known.acknowledged(now));
            known.ping_sent(2000);
            is_answered.then(|| known.ping_answered(2000));
            known.connected(true, if is_answered { 3000 } else { 600_000 });
            let second = known.came(&pulse(2, false), Filters { ids: &ids[1..], unnamed: 0 }, 600_000);
            assert_eq!(second.is_some(), is_answered);
        }
    }

    #[test]
    fn a_file_of_release_0_6_is_read() {
        let bytes = postcard::to_stdvec(&Saved { settled_to: 7, ..Saved::default() }).unwrap();
        let file = [&crc32fast::hash(&bytes).to_le_bytes(), &bytes[..]].concat();
        assert_eq!(Saved::from_bytes(&file).map(|it| it.settled_to), Some(7));
    }

    #[test]
    fn equal_messages_count_once_each_wherever_a_crash_falls_among_their_copies() {
        let filters = ["dock/#", "+/door"].map(String::from).into();
        let ids = Vec::from_iter(ids_for(&filters).into_values());
        for (seen, acknowledged) in (1..=6).flat_map(|seen| (0..=seen).map(move |it| (seen, it))) {
            let mut known = Redeliveries::default();
            for (first, last, is_again) in [(1, seen, false), (acknowledged + 1, 6, true)] {
                known = after_a_restart(&known);
                for no in first..=last {
                    let is_copy = known
                        .came(
                            &pulse(no, is_again && no <= seen),
                            Filters { ids: &[ids[usize::from(no % 2)]], unnamed: 0 },
                            0,
                        )
                        .is_none();
                    assert_eq!(is_copy, no % 2 == 0, "{no}, after {seen} and {acknowledged}");
                }
            }
        }
    }
}
