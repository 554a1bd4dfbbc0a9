//! Pairs the readings that two depots may have made of one broker's message without a time.
//!
//! Each depot knows only between which times the message was published: from when it last knew its broker to have nothing for it, to when it
//! dated it. Two equal messages whose spans meet can be one if the broker is shared. They are two if each depot has its own, and no node can
//! tell which it is.
//!
//! Spans alone do not say *which* two are one. Counting does: a shared broker sends both depots the same messages in the same order. So a
//! parcel also tells of the equal messages that its sender was sent [earlier](Earlier), and those take their twins first. The answer rests
//! on nothing but the parcel and the log, so a hub gives the same one, and so does a depot that has restarted.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_query::{Age, DepotId, MessageId, Millis, Reading, Stamp, TWINS_WITHIN, Time};

use crate::END_OF_TIME;

/// Equal messages that are closer than this may be told apart only by counting.
const SPELL: Millis = 2 * TWINS_WITHIN;

/// What another depot can know a broker's message without a time by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Untimed {
    /// Of its bytes, and of the reading's place in it. Another mapping may have made another value of those.
    pub hash: u16,
    pub age: Age,
    /// How long before its reading's time the depot's own broker sent it. One that was only passed on has no place in that order.
    pub lag: Option<Millis>,
    /// How much later its reading's time is than the one that it was first passed on with.
    pub shift: Millis,
    /// The depot that is told of it has passed it on itself, and so has no twin of it.
    pub is_yours: bool,
}

impl Untimed {
    /// As it is told to `peer`, or compared with what that has sent.
    pub fn of(stamp: &Stamp, peer: DepotId) -> Option<Untimed> {
        let (hash, lag, is_yours) = match stamp.id {
            MessageId::Delivery { hash, .. } => (hash, Some(0), false),
            MessageId::Passed { hash, from, came_at, .. } => {
                (hash, came_at.map(|at| stamp.time.saturating_sub(at).max(0)), from == peer)
            }
            _ => return None,
        };
        let shift = if let MessageId::Passed { at, .. } = stamp.id { stamp.time.saturating_sub(at) } else { 0 };
        Some(Untimed { hash: hash.wrapping_add(stamp.place as u16), age: stamp.age(), lag, shift, is_yours })
    }

    /// The id that it is logged with, once this depot has passed it on with this time. The other may have a `mark` of the same message.
    pub fn passed_by(self, (from, time): (DepotId, Time), mark: Option<Stamp>) -> MessageId {
        let published_from = mark.map_or(Time::MIN, |it| it.age().waited_from().unwrap_or(it.time));
        let age = self.age.map(|it| it.max(published_from));
        let at = time.saturating_sub(self.shift);
        MessageId::Passed { from, hash: self.hash, at, age, came_at: mark.map(|it| it.time) }
    }

    /// What its reading is known by at a depot that has been passed it too, or has left it to an operator.
    pub fn as_twin(self, reading: Reading) -> Stamp {
        Stamp { id: self.passed_by((0, reading.time), None), count: 1, ..Stamp::default() }.of(reading).as_twin()
    }

    /// Given its reading's time: the earliest that another depot can have given to it, and when it came.
    pub fn span(self, time: Time) -> (Time, Time) {
        let came_at = time.saturating_sub(self.lag.unwrap_or(0));
        (self.age.earliest(came_at), came_at)
    }

    fn is_prompt(self) -> bool {
        !self.age.is_queued() && !self.is_yours
    }
}

/// Whether two depots' readings that were dated within half a second are of one message, where [`pair`] cannot compare them. A gateway that
/// posts to both gives its message no hash, and a device cannot be at two sites in that time.
pub fn are_twins((value, one): (i64, Option<Untimed>), (other_value, other): (i64, Option<Untimed>)) -> bool {
    let have_one_hash = one.zip(other).is_some_and(|(one, other)| one.hash == other.hash);
    value == other_value && !have_one_hash && one.into_iter().chain(other).all(Untimed::is_prompt)
}

/// Whether the reading that has counted with the stamp `own` is of another message than one that is asked about, which has its time and no
/// twin. The question has that one's `stamp` if its id is shared, and is `untimed` if [`pair`] has compared it.
pub fn is_of_another(own: Stamp, stamp: Option<Stamp>, untimed: Option<Untimed>) -> bool {
    let is_told_apart = match stamp {
        Some(stamp) => stamp.stated.is_none() && !stamp.is_of_same(&own),
        None => untimed.is_some(),
    };
    is_told_apart && own.stated.is_none() && own.id != MessageId::None
}

/// What has become of a message at one depot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Counted,
    Pending,
    /// Its sensor was elsewhere, or another depot has dealt with it.
    Uncounted,
}

/// One sensor's part in a message that a depot has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// That of its reading or its mark.
    pub time: Time,
    pub untimed: Untimed,
    pub fate: Fate,
    /// The depot has no marks of messages from before this, which may never have counted. So those are not taken for its queue's.
    pub joined_at: Time,
}

impl Arrival {
    pub fn new(time: Time, untimed: Untimed, fate: Fate) -> Arrival {
        Arrival { time, untimed, fate, joined_at: Time::MIN }
    }

    pub fn earliest(&self) -> Time {
        self.untimed.span(self.time).0
    }

    pub fn came_at(&self) -> Time {
        self.untimed.span(self.time).1
    }

    /// Whether the two can only be one message, given that they are paired.
    pub fn is_same_as(&self, time: Time, untimed: Untimed) -> bool {
        let is_near = self.came_at().abs_diff(untimed.span(time).1) <= TWINS_WITHIN as u64;
        self.is_handed_over_as(time, untimed) || self.untimed.is_prompt() && untimed.is_prompt() && is_near
    }

    /// Whether one of the two depots has passed this very reading to the other.
    fn is_handed_over_as(&self, time: Time, untimed: Untimed) -> bool {
        (self.time, self.untimed.hash) == (time, untimed.hash) && (self.untimed.is_yours || untimed.is_yours)
    }
}

/// Equal messages that came in a row, and may have waited for as long. It is dated by its last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    pub hash: u16,
    pub time: Time,
    pub age: Age,
    pub count: u16,
    /// At the depot that tells of it, or at one that has been asked already.
    pub is_counted: bool,
}

/// What a depot's broker sent it before a parcel's readings of one sensor, among them or in the same queue, with the same bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Packed", into = "Packed")]
pub struct Earlier {
    /// In order of time.
    pub runs: Vec<Run>,
    /// It has all that came after this.
    pub from: Time,
    /// It is no use asking for more.
    pub is_all: bool,
}

impl Earlier {
    pub const NOTHING: Earlier = Earlier { runs: Vec::new(), from: END_OF_TIME, is_all: true };
    /// So many fit in a small parcel.
    pub const MOST_RUNS: usize = 48;

    /// Picks those of a depot's `arrivals` that matter to these readings. They are all that came after `from`, in that order.
    pub fn of(arrivals: &[Arrival], readings: &[(Time, Option<Untimed>)], (from, is_all): (Time, bool)) -> Earlier {
        let own = readings.iter().filter_map(|&(time, it)| Some((time, it.filter(|it| it.lag.is_some())?)));
        let times = BTreeSet::from_iter(own.clone().map(|it| it.0));
        let queues = BTreeSet::from_iter(own.clone().map(|it| (it.1.hash, it.1.age)).filter(|it| it.1.is_queued()));
        let came = BTreeSet::from_iter(own.map(|(time, it)| (it.hash, it.span(time).1)));
        // By hash, the place of the run that is being extended back.
        let (mut open, mut earlier) = (BTreeMap::<u16, usize>::new(), Earlier { runs: Vec::new(), from, is_all });
        for it in arrivals.iter().rev().filter(|it| it.untimed.lag.is_some()) {
            let (Untimed { hash, age, .. }, time) = (it.untimed, it.came_at());
            if came.range((hash, time)..=(hash, Time::MAX)).next().is_none() && !queues.contains(&(hash, age)) {
                continue;
            }
            let is_counted = it.fate == Fate::Counted;
            let goes_on =
                |run: &Run| age.is_queued() && (run.age, run.is_counted) == (age, is_counted) && run.count < u16::MAX;
            match open.get(&hash) {
                _ if it.fate == Fate::Pending && times.contains(&it.time) => _ = open.remove(&hash),
                Some(&place) if goes_on(&earlier.runs[place]) => earlier.runs[place].count += 1,
                _ if earlier.runs.len() == Earlier::MOST_RUNS => {
                    (earlier.from, earlier.is_all) = (time, true);
                    break;
                }
                _ => {
                    open.insert(hash, earlier.runs.len());
                    earlier.runs.push(Run { hash, time, age, count: 1, is_counted });
                }
            }
        }
        earlier.runs.reverse();
        earlier
    }

    /// The times between which another depot's arrivals matter to these readings, if any do. They begin early enough to show a spell.
    pub fn span_with(&self, readings: &[(Time, Option<Untimed>)]) -> Option<(Time, Time)> {
        let own = readings.iter().filter_map(|&(time, it)| Some((it?.span(time).0, time)));
        let (first, last) = own.reduce(|all, it| (all.0.min(it.0), all.1.max(it.1)))?;
        let first = self.runs.iter().map(|it| it.age.earliest(it.time)).fold(first, Time::min);
        Some((first.saturating_sub(SPELL), last))
    }

    /// Notes how many of each run have counted at a depot that has been asked.
    pub fn note_counted(&mut self, counts: impl Iterator<Item = u16>) {
        let parts = self.runs.iter().zip(counts).flat_map(|(&run, count)| {
            let count = count.min(run.count);
            [Run { count, is_counted: true, ..run }, Run { count: run.count - count, ..run }]
        });
        self.runs = parts.filter(|it| it.count > 0).collect();
    }

    /// In bytes, roughly.
    pub fn size(&self) -> usize {
        10 + 9 * self.runs.len()
    }
}

/// As it travels: each run's time is from the one before, and its age from its time.
#[derive(Serialize, Deserialize)]
struct Packed(Time, bool, Vec<([u8; 2], Millis, Age, u16, bool)>);

impl From<Earlier> for Packed {
    fn from(Earlier { runs, from, is_all }: Earlier) -> Packed {
        let pack = |last: &mut Time, Run { hash, time, age, count, is_counted }| {
            let step = time.wrapping_sub(std::mem::replace(last, time));
            Some((hash.to_le_bytes(), step, age.map(|it| time.wrapping_sub(it)), count, is_counted))
        };
        Packed(from, is_all, runs.into_iter().scan(from, pack).collect())
    }
}

impl From<Packed> for Earlier {
    fn from(Packed(from, is_all, runs): Packed) -> Earlier {
        let unpack = |time: &mut Time, (hash, step, age, count, is_counted): (_, _, Age, _, _)| {
            *time = time.wrapping_add(step);
            let (hash, age) = (u16::from_le_bytes(hash), age.map(|it| time.wrapping_sub(it)));
            Some(Run { hash, time: *time, age, count, is_counted })
        };
        Earlier { runs: runs.into_iter().scan(from, unpack).collect(), from, is_all }
    }
}

/// Which of a depot's arrivals another's readings can be paired with.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Among {
    /// For readings that are checked.
    Counted,
    /// For those that are passed on. Their sender will say that it has not counted them, when it is asked about the pending ones.
    All,
}

impl Among {
    fn has(self, arrival: &Arrival) -> bool {
        self == Among::All || arrival.fate == Fate::Counted
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Pairs {
    /// For each reading, the place of its twin among the arrivals.
    pub twins: Vec<Option<usize>>,
    /// For each earlier run, how many of its messages have counted here.
    pub earlier: Vec<u16>,
    /// A queue here began before all that is told, so the count may be wrong. The sender has more to tell.
    pub wants_more: bool,
}

/// Finds the twins of another depot's readings of one sensor, among this one's `arrivals`. Those are in the order in which they came.
///
/// Where the count is in doubt it finds too many, which wait for an operator, and never too few.
pub fn pair(readings: &[(Time, Option<Untimed>)], earlier: &Earlier, arrivals: &[Arrival], among: Among) -> Pairs {
    let (mut by_order, explained) = pair_among(readings, earlier, arrivals, Among::All);
    if among == Among::All {
        return by_order;
    }
    // The order is believed only if it accounts for all that has counted. A new disk's queue begins later than it seems to.
    by_order.twins.iter_mut().for_each(|twin| _ = twin.take_if(|own| !among.has(&arrivals[*own])));
    let (greedy, most) = pair_among(readings, earlier, arrivals, among);
    if explained >= most { Pairs { wants_more: greedy.wants_more, ..by_order } } else { greedy }
}

/// Also returns how many of those that have counted it has found twins for, of the ones that cannot be later than all that is told.
fn pair_among(
    readings: &[(Time, Option<Untimed>)],
    earlier: &Earlier,
    arrivals: &[Arrival],
    among: Among,
) -> (Pairs, usize) {
    let mut pairs =
        Pairs { twins: vec![None; readings.len()], earlier: vec![0; earlier.runs.len()], wants_more: false };
    let mut by_hash = BTreeMap::<u16, Equals>::new();
    for (no, &run) in earlier.runs.iter().enumerate() {
        by_hash.entry(run.hash).or_default().sent.push(Told { run, place: Place::Earlier(no), is_yours: false });
    }
    let mut unpaired = BTreeSet::from_iter(arrivals.iter().enumerate().map(|(no, it)| (it.time, no)));
    let mut firsts = BTreeMap::new();
    for (no, time, untimed) in readings.iter().enumerate().filter_map(|(no, it)| Some((no, it.0, it.1?))) {
        // Two mappings may have made two values of one message that was sent again.
        if *firsts.entry((time, untimed.hash)).or_insert(no) != no {
            continue;
        }
        let Untimed { hash, age, lag, is_yours, .. } = untimed;
        let run = Run { hash, time: untimed.span(time).1, age, count: 1, is_counted: false };
        let (equals, told) = (by_hash.entry(hash).or_default(), Told { run, place: Place::Reading(no), is_yours });
        let is_same =
            |own: &(Time, usize)| among.has(&arrivals[own.1]) && arrivals[own.1].is_handed_over_as(time, untimed);
        match unpaired.extract_if((time, 0)..=(time, usize::MAX), is_same).next() {
            Some((_, own)) => pairs.twins[no] = Some(own),
            None if lag.is_some() => equals.sent.push(told),
            None => equals.passed.push(told),
        }
    }
    for (no, it) in arrivals.iter().enumerate().filter(|(no, it)| unpaired.contains(&(it.time, *no))) {
        by_hash.entry(it.untimed.hash).and_modify(|equals| equals.own.push(no));
    }
    let mut explained = 0;
    for Equals { mut sent, passed, own } in by_hash.into_values() {
        sent.sort_by_key(|it| it.run.time);
        let reach = sent.iter().filter(|it| it.is_reading()).map(|it| it.earliest()).min().unwrap_or(Time::MAX);
        let equal = own.iter().map(|&no| &arrivals[no]);
        let sure_from = sure_from(earlier.from, &sent, equal.clone());
        let is_in_doubt = |it: &Arrival| among.has(it) && it.earliest() < sure_from && reach <= it.came_at();
        pairs.wants_more |= !earlier.is_all && equal.clone().any(is_in_doubt);
        let (own_sent, own_passed): (Vec<_>, Vec<_>) = own.iter().partition(|&&no| arrivals[no].untimed.lag.is_some());
        let mut walk =
            Walk { arrivals, among, from: earlier.from, sure_from, pairs: &mut pairs, explained: &mut explained };
        let left = walk.in_order(&sent, &own_sent);
        walk.in_order(&left, &own_passed);
        Walk { from: Time::MAX, sure_from: Time::MAX, ..walk }.in_order(&passed, &own);
    }
    let first_of = |(no, &(time, it)): (usize, &(Time, Option<Untimed>))| it.map_or(no, |it| firsts[&(time, it.hash)]);
    pairs.twins = readings.iter().enumerate().map(first_of).map(|no| pairs.twins[no]).collect();
    (pairs, explained)
}

/// From when the count is sure. A queue here that began before all that is told may be miscounted, and so may all that follows it unbroken.
fn sure_from<'a>(from: Time, told: &[Told], own: impl Iterator<Item = &'a Arrival> + Clone) -> Time {
    let untold = own.clone().filter(|it| it.earliest() < from.saturating_sub(SPELL)).map(Arrival::came_at).max();
    let Some(end) = untold.filter(|&it| it >= from.saturating_sub(TWINS_WITHIN)) else { return from };
    let spans = own.map(|it| (it.earliest(), it.came_at())).chain(told.iter().map(|it| (it.earliest(), it.run.time)));
    let extend = |end: Time, (first, last)| if first <= end { end.max(last) } else { end };
    BTreeSet::from_iter(spans).into_iter().fold(end, extend).saturating_add(1).max(from)
}

/// Messages with one hash.
#[derive(Default)]
struct Equals {
    /// Those that the other depot's broker has sent it, and those that have only been passed on to it.
    sent: Vec<Told>,
    passed: Vec<Told>,
    /// Places among the arrivals.
    own: Vec<usize>,
}

#[derive(Clone, Copy)]
enum Place {
    Earlier(usize),
    Reading(usize),
}

#[derive(Clone, Copy)]
struct Told {
    run: Run,
    place: Place,
    is_yours: bool,
}

impl Told {
    fn is_reading(&self) -> bool {
        matches!(self.place, Place::Reading(_))
    }

    fn earliest(&self) -> Time {
        self.run.age.earliest(self.run.time)
    }
}

struct Walk<'a> {
    arrivals: &'a [Arrival],
    among: Among,
    /// See [`Earlier::from`] and [`sure_from`].
    from: Time,
    sure_from: Time,
    pairs: &'a mut Pairs,
    explained: &'a mut usize,
}

impl Walk<'_> {
    /// Each takes the first that is left and can be its twin. From any moment at which neither depot can have had a message in doubt, that
    /// pairs the first with the first, the second with the second, and so on. Returns those that have yet to meet a reading.
    fn in_order(&mut self, told: &[Told], own: &[usize]) -> Vec<Told> {
        let (mut told, own) = self.in_step(told, own);
        let mut waiting = Vec::from_iter(own.iter().map(|&no| (self.arrivals[no].earliest(), no)));
        waiting.sort_unstable_by(|a, b| b.cmp(a));
        let (mut open, last) = (BTreeSet::new(), told.last().map_or(0, |it| it.run.time));
        for it in &mut told {
            while let Some((_, no)) = waiting.pop_if(|own| own.0 <= it.run.time) {
                open.insert((self.arrivals[no].came_at(), no));
            }
            let free = open.range((it.earliest(), 0)..).filter(|own| self.can_be_one(it, &self.arrivals[own.1]));
            for own in Vec::from_iter(free.take(it.run.count.into()).copied()) {
                open.remove(&own);
                let arrival @ Arrival { fate, .. } = self.arrivals[own.1];
                *self.explained +=
                    usize::from(fate == Fate::Counted && arrival.earliest().saturating_add(TWINS_WITHIN) <= last);
                it.run.count -= u16::from(!it.is_reading() || fate != Fate::Uncounted);
                match it.place {
                    Place::Earlier(no) => self.pairs.earlier[no] += u16::from(fate == Fate::Counted),
                    Place::Reading(no) => self.pairs.twins[no] = Some(own.1),
                }
            }
        }
        told.retain(|it| it.run.count > 0);
        told
    }

    fn can_be_one(&self, told: &Told, own: &Arrival) -> bool {
        match told.place {
            Place::Reading(_) if !self.among.has(own) => false,
            // It would then count, so the one that it takes must be sure.
            Place::Reading(_) if own.fate == Fate::Uncounted => self.sure_from <= own.earliest(),
            Place::Reading(_) => !told.is_yours && !own.untimed.is_yours,
            Place::Earlier(_) => {
                !(told.run.is_counted && own.fate == Fate::Counted)
                    && own.joined_at.min(own.came_at()) <= told.run.time.saturating_add(TWINS_WITHIN)
            }
        }
    }

    /// A list may begin in the midst of a stream that is too fast for spans to tell its messages apart. The two are then begun at the nearest times.
    fn in_step<'b>(&self, told: &[Told], own: &'b [usize]) -> (Vec<Told>, &'b [usize]) {
        let times = Vec::from_iter(told.iter().map(|it| (it.run.time, it.run.age)));
        let own_times =
            Vec::from_iter(own.iter().map(|&no| (self.arrivals[no].came_at(), self.arrivals[no].untimed.age)));
        let is_cut = told.first().is_some_and(|it| it.run.time <= self.from.saturating_add(SPELL));
        let skipped = skipped_of(&times, own_times.first(), false);
        let rest = told.iter().enumerate().filter(|(no, it)| *no >= skipped || it.is_reading()).map(|it| *it.1);
        (rest.collect(), &own[skipped_of(&own_times, times.first(), is_cut)..])
    }
}

/// How many of a list came before the `first` of another, if that came amid a spell of this one's, or is known to follow some that are `cut` off.
fn skipped_of(list: &[(Time, Age)], first: Option<&(Time, Age)>, is_cut: bool) -> usize {
    let Some(&(time, _)) = first.filter(|it| !it.1.is_queued()) else { return 0 };
    let start = list.partition_point(|it| it.0 < time.saturating_sub(TWINS_WITHIN));
    let near = (start..list.len()).take_while(|&no| list[no].0 <= time.saturating_add(TWINS_WITHIN));
    let nearest = near.filter(|&no| !list[no].1.is_queued()).min_by_key(|&no| list[no].0.abs_diff(time));
    nearest.filter(|_| is_cut || start > 0 && list[start].0.abs_diff(list[start - 1].0) <= SPELL as u64).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pulse(age: Age) -> Untimed {
        Untimed { hash: 1, age, lag: Some(0), shift: 0, is_yours: false }
    }

    fn arrivals(fate: Fate, age: Age, times: impl IntoIterator<Item = Time>) -> Vec<Arrival> {
        times.into_iter().map(|time| Arrival::new(time, pulse(age), fate)).collect()
    }

    /// Has a depot with these arrivals ask another about its pending ones at these times. Returns the times of their twins.
    fn ask(asker: &[Vec<Arrival>], times: &[Time], other: &[Vec<Arrival>]) -> Vec<Option<Time>> {
        let (asker, other) = (asker.concat(), other.concat());
        let asked = asker.iter().filter(|it| it.fate == Fate::Pending && times.contains(&it.time));
        let readings = Vec::from_iter(asked.map(|it| (it.time, Some(it.untimed))));
        let earlier = Earlier::of(&asker, &readings, (0, true));
        assert_eq!(Earlier::from(Packed::from(earlier.clone())), earlier);
        pair(&readings, &earlier, &other, Among::Counted).twins.into_iter().map(|it| Some(other[it?].time)).collect()
    }

    #[test]
    fn a_queue_has_the_same_twins_in_whatever_parcels_it_is_asked_about() {
        let asker = [arrivals(Fate::Pending, Age::Since(3000), 9000..9003)];
        let other = [arrivals(Fate::Counted, Age::Fresh, [1000, 5000, 6000])];
        assert_eq!(ask(&asker, &[9000, 9001, 9002], &other), [Some(5000), Some(6000), None]);
        assert_eq!([9002, 9001].map(|time| ask(&asker, &[time], &other)[0]), [None, Some(6000)]);
    }

    #[test]
    fn what_a_depot_had_been_sent_makes_no_twin_of_its_queue_though_the_other_had_a_queue_too() {
        let queue = arrivals(Fate::Pending, Age::Since(3000), [9000, 9001]);
        let asker = [arrivals(Fate::Uncounted, Age::Fresh, [2000, 3900]), queue];
        let other = arrivals(Fate::Counted, Age::Since(1000), 6000..6003);
        assert_eq!(ask(&asker, &[9000, 9001], std::slice::from_ref(&other)), [Some(6002), None]);
        let joined_later = Vec::from_iter(other.into_iter().skip(1).map(|it| Arrival { joined_at: 3000, ..it }));
        assert_eq!(ask(&asker, &[9000, 9001], &[joined_later]), [Some(6002), None]);
    }

    #[test]
    fn a_fast_stream_is_counted_from_its_start_if_that_is_told_and_otherwise_from_the_nearest() {
        for (count, skew) in [(20, 230), (20, -230), (200, 40), (200, -40)] {
            let times = |skew: Time, from: Time, to: Time| (from..to).map(move |no| 5000 + 100 * no + skew);
            let asked = Vec::from_iter(times(skew, count - 1, count + 1));
            let asker = [
                arrivals(Fate::Uncounted, Age::Fresh, times(skew, 0, count - 1)),
                arrivals(Fate::Pending, Age::Fresh, asked.clone()),
            ];
            let twins = ask(&asker, &asked, &[arrivals(Fate::Counted, Age::Fresh, times(0, 0, count))]);
            assert_eq!(twins, [Some(4900 + 100 * count), None], "{count} {skew}");
        }
    }

    #[test]
    fn a_queue_that_began_before_all_that_is_told_wants_more_and_lets_no_reading_count() {
        let own =
            [arrivals(Fate::Uncounted, Age::Since(0), [5000]), arrivals(Fate::Counted, Age::Fresh, [8000])].concat();
        let (readings, earlier) =
            ([(9000, Some(pulse(Age::Since(4000))))], Earlier { from: 2000, ..Earlier::default() });
        assert_eq!(
            pair(&readings, &earlier, &own, Among::All),
            Pairs { twins: vec![Some(1)], earlier: vec![], wants_more: true }
        );
    }

    /// Two of the queue here came before all that is told, so each told one takes an earlier one's mark, and the last two marks are left.
    #[test]
    fn a_count_that_began_amid_a_queue_lets_no_reading_take_a_mark_until_a_break() {
        for (gap, twin) in [(0, 7), (2000, 6)] {
            let sender = [
                arrivals(Fate::Counted, Age::Since(3000), 6000..6003),
                arrivals(Fate::Counted, Age::Fresh, [6200 + gap]),
                arrivals(Fate::Pending, Age::Since(5900 + 2 * gap), [20_000]),
            ];
            let own = [
                arrivals(Fate::Uncounted, Age::Since(0), 4000..4003),
                arrivals(Fate::Uncounted, Age::Fresh, [5800, 5900, 6200 + gap, 11_000]),
                arrivals(Fate::Counted, Age::Fresh, [12_000]),
            ];
            let readings = [(20_000, Some(sender[2][0].untimed))];
            let earlier = Earlier::of(&sender.concat(), &readings, (2500, true));
            assert_eq!(pair(&readings, &earlier, &own.concat(), Among::All).twins, [Some(twin)]);
        }
    }
}
