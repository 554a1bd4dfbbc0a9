//! Which of a disk's readings count after a reset, and when.
//!
//! Each sensor gets a floor that is no lower than any of its readings that has ever counted, and only what is newer counts from
//! then on. So nothing counts twice, however often it is sent. For an era that this disk holds whole, the floors come from
//! its own log and are exact. For any other they are the root's bounds.
//!
//! A reading above its floor that was logged in time that is already covered is **logged again**: it counts just after that
//! time. A reading at or below its floor that this disk logged by itself is **in doubt**, since the lost disk may have counted
//! it. It stays in the log, and its log time is listed as lost. What shares that range and does count is logged again after it.
//!
//! A disk that comes back after another has had its place may have readings under its floors that are [known](super::elsewhere)
//! never to have counted. Those are **early**, and count all the same. Those that are known to have counted are not in doubt.
//!
//! The log is never rewritten. A settlement is worked out once for each floor, and saved before anything rests on it. So values
//! at a cursor are still a pure function of what is on the disk.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Floor, Gap, Log, Logged, Mark, Millis, Reading, Replayed, SensorNo, Time, Tip};
use tiertrack_series::Ranges;

use super::counting_history::CountingHistory;
use super::elsewhere::{Evidence, Stretches};
use super::numbering::Numbering;
use super::resent;
use super::revival::{self, Harmed};
use tiertrack_protocol::past::UNSAID;
use tiertrack_protocol::tally::check;
use tiertrack_protocol::{Era, Firsts, LostRange, Tally, Trail};

/// No cursor can fall inside one log time, so what is logged again is spread over several. Each takes about this many readings,
/// and readings whose own times are about this far apart.
const AT_ONE_TIME: (usize, Millis) = (50_000, 3_600_000);
/// Finding each of a log's boots takes a search. This many are enough for any copy that the root still has a mark of.
pub(super) const MOST_BOOTS: usize = 32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settlement {
    pub(super) floor: Floor,
    pub(super) restore_id: u64,
    /// Another disk settled this era, and this one, an image of it, has worked out what that did.
    is_inferred: bool,
    /// Cursors of earlier eras have accounted for the log up to this time.
    pub(super) shared_to: Time,
    /// By the log's numbers. Sensors that came later have logged nothing that intake had not checked against these.
    floors: Vec<Time>,
    early: Stretches,
    pub(super) elsewhere: Stretches,
    /// More that have counted. Only the archive goes by these, since an image of this disk could not find them again.
    pub(super) resent: Stretches,
    /// Those that a tally shows to have counted, where it is [unclear](Held::unclear_to) otherwise.
    pub(super) named: Stretches,
    /// Nothing that was logged by this time counts again.
    pub(super) after: Time,
    /// The log times that are listed for the readings in doubt.
    pub(super) doubt: Option<Gap>,
    /// What was logged up to the nth of `ends`, and after the one before, counts at `start` + n. The last is its own time.
    start: Time,
    ends: Vec<Time>,
    pub(super) eras: Vec<Held>,
    /// The log times whose readings counted, and were passed over by the archive.
    pub(super) holes: Ranges,
}

/// How much of an era a disk has.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Held {
    pub floor: Floor,
    /// It has every reading that counted from the floor to this log time.
    pub to: Time,
    /// The last of those counted at this time. If a copy ran on in the depot's place, this log has others after it.
    pub last: Time,
    /// It cannot tell which of its readings up to this time counted.
    pub unclear_to: Option<Time>,
    pub end: Time,
    pub archived_to: Time,
}

impl Settlement {
    pub(super) fn new(
        log: &dyn Log,
        numbering: &Numbering,
        history: &mut CountingHistory,
        at: (Floor, u64),
        past: (&[Era], Option<&Trail>),
    ) -> io::Result<Settlement> {
        Settlement::reviving(log, numbering, history, at, past, None)
    }

    /// To work out what another disk did, `like` has that one's `revived_after`, and how far it is known to have had this log.
    fn reviving(
        log: &dyn Log,
        numbering: &Numbering,
        history: &mut CountingHistory,
        (floor, restore_id): (Floor, u64),
        (eras, trail): (&[Era], Option<&Trail>),
        like: Option<(Option<Time>, Time)>,
    ) -> io::Result<Settlement> {
        let search = Search { log, gaps: log.gaps() };
        let mut floors = vec![-1; numbering.layout.sensors.len()];
        let mut evidence = vec![Vec::new(); floors.len()];
        let (mut shared_to, mut held, mut may_know_more) = (-1, Vec::new(), false);
        let (mut last_shared, mut named) = (None, Stretches::default());
        for (place, era) in eras.iter().enumerate() {
            let shared = search.shared(era)?;
            let whole = shared.as_ref().is_some_and(|it| it.is_whole);
            let is_foreign = era.oldest.is_some() && shared.as_ref().is_none_or(|it| it.time <= shared_to);
            may_know_more |=
                is_foreign || !whole && era.tally.as_ref().is_some_and(|it| it.after == 0 || shared.is_some());
            for ((of_era, all), floor) in weigh(era, shared.as_ref(), numbering).zip(&mut evidence).zip(&mut floors) {
                *floor = of_era.newest.max(*floor);
                all.push(of_era);
            }
            // A log whose marks count what damage took also knows each sensor's last time in that, and takes none of it again.
            let has_remembered =
                matches!(era.short_at, None | Some(UNSAID)) && shared.as_ref().is_some_and(|it| it.tip.is_some());
            let shared = shared.map(|it| it.time);
            if let Some(time) = shared {
                last_shared = (time >= shared_to).then_some((place, (time, whole, has_remembered)));
            }
            // This disk is an image of the one that settled that era, from before it did. It comes to the same floors.
            if era.is_settled
                && history.settlement(era.floor).is_none()
                && let Some(time) = shared.filter(|&time| time > shared_to || era.revived_after.is_some())
            {
                let (at, like) = ((era.floor, restore_id), Some((era.revived_after, time)));
                let mut earlier = Settlement::reviving(log, numbering, history, at, (&eras[..place], None), like)?;
                earlier.part_at(time);
                if time > shared_to || earlier.revived_after().is_some() {
                    history.add(earlier);
                }
            }
            let Era { floor, end, archived_to, .. } = *era;
            let counted_at = |time| history.settlement(floor).map_or(time, |it| it.counted_at(time));
            let revives = history.settlement(floor).is_some_and(|it| it.revived_after().is_some());
            // Damage may also have joined what it logged again to what the era before had.
            let is_own = revives || whole && history.settlement(floor).is_some();
            // The other disk may have listed its damage later than it was logged, so any reading up to there may be in it.
            let damaged = era.harm.damaged().filter(|range| (floor.logged_at..=end).contains(&range.0));
            let inferred = history.settlement(floor).filter(|it| it.is_inferred);
            let unclear_to = damaged.map(|range| range.1).max().zip(inferred).map(|(to, it)| to.max(it.end()));
            if let Some((inferred, to)) = inferred.zip(shared).filter(|_| unclear_to.is_some()) {
                named = named.followed_by(named_in(era, log, numbering, (inferred.after.max(shared_to), to))?);
            }
            let last = shared.filter(|&time| time > shared_to || is_own).map_or(-1, counted_at).max(floor.logged_at);
            // Readings that were logged again share their log times with others, which this disk may lack.
            let is_moved = shared.is_some_and(|time| time != last);
            let to = if unclear_to.is_some() || era.revived_after.is_some() && !revives {
                floor.logged_at
            } else if whole {
                end
            } else if is_moved {
                floor.logged_at
            } else {
                last.min(end)
            };
            held.push(Held { floor, to, last, unclear_to, end, archived_to });
            shared_to = shared.unwrap_or(-1).max(shared_to);
        }
        let limit = like.map_or(Time::MAX, |like| like.1);
        let revivable = last_shared
            .map(|(place, shared)| {
                let (era, settlement) = (&eras[place], history.settlement(eras[place].floor));
                (Harmed { era, settlement, later: evidence.iter().map(|all| &all[place + 1..]).collect() }, shared)
            })
            .filter(|(harmed, _)| like.is_some() || harmed.settlement.is_none_or(|it| !it.is_inferred));
        let uncounted = revivable.as_ref().map(|(harmed, _)| search.uncounted(harmed, numbering, limit));
        let uncounted = uncounted.transpose()?.unwrap_or_default();
        may_know_more |= uncounted.end() > Some(shared_to);
        let [early, elsewhere] = if may_know_more {
            Stretches::sort_out(log, shared_to, &evidence, &uncounted)?
        } else {
            Default::default()
        };
        let resent = trail.map(|trail| resent::find(&search, shared_to, numbering, (trail, eras))).transpose()?;
        let (doubt, start, ends) = (None, floor.logged_at + 1, Vec::new());
        let mut settlement = Settlement {
            floor,
            restore_id,
            is_inferred: like.is_some(),
            shared_to,
            floors,
            early,
            elsewhere,
            resent: resent.unwrap_or_default(),
            named,
            after: shared_to,
            doubt,
            start,
            ends,
            eras: held,
            holes: eras.last().map(|era| era.harm.holes()).unwrap_or_default(),
        };
        settlement.find_doubt(&search)?;
        if let Some((harmed, (time, whole, has_remembered))) = revivable
            && let shared = (time.min(limit), has_remembered || whole && time <= limit)
            && let Some((after, revived)) = revival::find(log, &harmed, shared, &uncounted)?
            && like.is_none_or(|like| like.0 == Some(after))
        {
            (settlement.after, settlement.early) = (after, revived.followed_by(settlement.early));
        }
        settlement.find_moves(&search)?;
        Ok(settlement)
    }

    /// The time of the newest reading of this sensor that may have counted before the reset.
    pub fn floor_of(&self, sensor: SensorNo) -> Time {
        self.floors.get(usize::from(sensor)).copied().unwrap_or(-1)
    }

    /// Whether a reading that is in the log at `logged_at` counts from the reset on.
    pub fn admits(&self, logged_at: Time, sensor: SensorNo, time: Time) -> bool {
        logged_at > self.after && (time > self.floor_of(sensor) || self.is_early(sensor, time))
    }

    pub fn is_early(&self, sensor: SensorNo, time: Time) -> bool {
        self.early.holding(sensor, time).is_some()
    }

    pub(super) fn revived_after(&self) -> Option<Time> {
        (self.after < self.shared_to).then_some(self.after)
    }

    /// Whether it [revives](revival) this reading.
    pub(super) fn revives(&self, logged_at: Time, sensor: SensorNo, time: Time) -> bool {
        logged_at <= self.shared_to && self.admits(logged_at, sensor, time)
    }

    /// Each sensor's last early reading.
    pub fn overtaken(&self) -> Vec<(SensorNo, Time)> {
        self.early.lasts().map(|(sensor, last)| (sensor, last.time)).collect()
    }

    /// Each sensor that has revived readings, and the time before which those are older than one that may have counted.
    pub fn outdated_before(&self) -> Vec<(SensorNo, Time)> {
        let lasts = self.early.lasts_logged_by(self.shared_to);
        lasts.map(|(sensor, last)| (sensor, self.floor_of(sensor).min(last.time + 1))).collect()
    }

    pub fn has_counted_elsewhere(&self, sensor: SensorNo, time: Time) -> bool {
        self.elsewhere.holding(sensor, time).is_some()
    }

    /// Whether one reading that counts can be the `previous` of another, which it cannot if another disk's may lie between them.
    pub fn can_precede(&self, sensor: SensorNo, earlier: Time, later: Time) -> bool {
        self.early.holding(sensor, earlier).is_none_or(|stretch| later <= stretch.last.time)
    }

    /// The last that counts of a sensor's reading and those before it.
    pub(super) fn last_admitted(&self, sensor: SensorNo, reading: Logged) -> Option<Logged> {
        let early = || Some(self.early.by(sensor, reading.time)?.last).filter(|last| last.time < reading.time);
        Some(reading).filter(|it| self.admits(it.logged_at, sensor, it.time)).or_else(early)
    }

    /// The log time at which such a reading counts.
    pub fn counted_at(&self, logged_at: Time) -> Time {
        let place = self.ends.partition_point(|&end| end < logged_at);
        if logged_at > self.after && place < self.ends.len() { self.start + place as Time } else { logged_at }
    }

    /// How far into the log the readings go that count by `time`.
    pub fn logged_by(&self, time: Time) -> Time {
        if self.ends.last().is_none_or(|&end| time >= end) || time <= self.after {
            return time;
        }
        usize::try_from(time - self.start).map_or(self.after, |place| self.ends[place])
    }

    /// The range that is listed as lost for the readings in doubt.
    pub fn in_doubt(&self) -> Option<LostRange> {
        self.doubt.map(|gap| (gap.after + 1, gap.to))
    }

    /// Nothing more may be logged at or before this.
    pub(super) fn end(&self) -> Time {
        self.after.max(self.start - 1 + self.ends.len() as Time)
    }

    /// Has what was logged after `time` count later than what was logged by then.
    fn part_at(&mut self, time: Time) {
        if let Some(place) =
            self.ends.binary_search(&time).err().filter(|&it| time > self.after && it < self.ends.len())
        {
            self.ends.insert(place, time);
            self.ends.last_mut().into_iter().for_each(|last| *last += 1);
        }
    }

    /// Moves `after` on to the first reading that counts, by a search, since an old copy may have years before that.
    fn find_doubt(&mut self, search: &Search) -> io::Result<()> {
        let (log, shared_to) = (search.log, self.after);
        let end = log.last_time().unwrap_or(-1).max(shared_to);
        let known = |no| self.early.first(no).into_iter().chain(self.elsewhere.first(no));
        let lowest = |no| known(no).map(|first| first - 1).fold(self.floor_of(no), Time::min);
        let counts = |tip: &Tip| (0..tip.last.len() as SensorNo).any(|no| last_time(tip, no) > lowest(no));
        let count = search.near((search.first(shared_to, end + 1, counts)? - 1).max(shared_to))?.1.readings();
        let (shared, mut doubt) = (search.near(shared_to)?.1.readings(), None);
        if count > shared {
            self.after = search.near(search.first(shared_to, end, |tip| tip.readings() >= count)?)?.0;
            doubt = Some((search.first(shared_to, self.after, |tip| tip.readings() > shared)?, self.after));
        }
        log.replay(self.after, end, &mut |logged_at, batch| {
            let is_in_doubt = |&Replayed { reading: Reading { sensor, time, .. }, .. }| {
                !self.admits(logged_at, sensor, time) && !self.has_counted_elsewhere(sensor, time)
            };
            if batch.iter().any(is_in_doubt) {
                doubt.get_or_insert((logged_at, logged_at)).1 = logged_at;
            }
            ControlFlow::Continue(())
        })?;
        // Time that is covered cannot be listed any more, so its readings are listed just after it.
        let gap = |(first, last): (Time, Time)| Gap {
            after: first.max(self.start) - 1,
            to: last.max(self.start),
            newest: -1,
        };
        self.doubt = doubt.map(gap);
        self.start = self.doubt.map_or(self.start, |gap| gap.to + 1);
        Ok(())
    }

    fn find_moves(&mut self, search: &Search) -> io::Result<()> {
        let (mut cuts, mut taken, mut last) = (BTreeSet::new(), None::<(usize, Time, Time)>, self.after);
        search.log.replay(self.after, self.start - 1, &mut |logged_at, batch| {
            let is_full =
                |&mut (count, oldest, newest): &mut _| count >= AT_ONE_TIME.0 || newest - oldest >= AT_ONE_TIME.1;
            if logged_at > last && taken.take_if(is_full).is_some() {
                cuts.insert(last);
            }
            for time in batch
                .iter()
                .map(|it| it.reading)
                .filter(|it| self.admits(logged_at, it.sensor, it.time))
                .map(|it| it.time)
            {
                let (count, oldest, newest) = taken.unwrap_or((0, time, time));
                taken = Some((count + 1, oldest.min(time), newest.max(time)));
            }
            last = logged_at;
            ControlFlow::Continue(())
        })?;
        let gaps = Vec::from_iter(search.gaps.iter().filter(|gap| gap.to > self.after));
        if taken.is_none() && cuts.is_empty() && gaps.iter().all(|gap| gap.to >= self.start) {
            return Ok(());
        }
        // A gap gets a log time to itself, which is then listed as lost.
        cuts.insert(last);
        for gap in gaps {
            if gap.after < self.start + cuts.len() as Time {
                cuts.extend([gap.after, gap.to]);
                self.start = self.start.max(gap.to + 1);
            }
        }
        self.ends = cuts.into_iter().filter(|&cut| cut > self.after).collect();
        self.ends.push(self.start + self.ends.len() as Time);
        Ok(())
    }
}

/// What an era can have counted of each of the log's sensors, by name.
fn weigh(era: &Era, shared: Option<&Shared>, numbering: &Numbering) -> impl Iterator<Item = Evidence> {
    let (sensors, whole) = (&numbering.layout.sensors, shared.is_some_and(|it| it.is_whole));
    let tip = shared.and_then(|it| it.tip.as_ref());
    let tallied = era.tally.as_deref().filter(|_| !whole).and_then(|tally| Some((tally, by_name(tally, numbering)?)));
    sensors.iter().map(move |sensor| {
        let numbers = numbering.all_of_name(&sensor.name).iter();
        let bound = numbers.clone().filter_map(|&no| era.lasts.get(&numbering.at_root(no)?)).copied().min();
        let is_later = |&no: &SensorNo| sensors[usize::from(no)].added > era.version;
        let bound = if numbers.clone().all(is_later) { Some(-1) } else { bound };
        let own = tip.map(|tip| numbers.map(|&no| last_time(tip, no)).fold(-1, Time::max));
        let (mut newest, mut exact, mut named) = (own.filter(|_| whole), (Time::MAX, -1), Vec::new());
        if let Some((tally, times)) = &tallied {
            named = times.get(&*sensor.name).cloned().unwrap_or_default();
            // What counted before the tally began must be in this log. A sensor's times rise in an era, so what came after is newer.
            let has_the_rest = shared.is_some_and(|it| it.count >= tally.after);
            if let Some(before) = if tally.after == 0 { Some(-1) } else { own.filter(|_| has_the_rest) } {
                exact = (before, named.last().map_or(before, |last| last.0.max(before)));
                newest = tally.is_to_the_end.then_some(exact.1);
            }
        }
        let newest = bound.into_iter().chain(newest).fold(era.newest, Time::min);
        Evidence { oldest: era.oldest.unwrap_or(-1), newest, named, exact }
    })
}

/// The same for only the readings that come after the first `count` of the era's log.
fn weigh_after(era: &Era, count: u64, numbering: &Numbering) -> Vec<Evidence> {
    let none = Shared { count, time: -1, tip: Some(Tip::default()), is_whole: false };
    let mut evidence = Vec::from_iter(weigh(era, Some(&none), numbering));
    // A number that this depot has yet to hear of may stand for any name.
    let is_known =
        |firsts: &&Firsts| firsts.times.keys().all(|&no| usize::from(no) < numbering.incarnations.in_log.len());
    if let Some(firsts) = era.firsts.as_ref().filter(|firsts| firsts.after <= count).filter(is_known) {
        for (evidence, sensor) in evidence.iter_mut().zip(&numbering.layout.sensors) {
            let numbers = numbering.all_of_name(&sensor.name).iter();
            let first = numbers.filter_map(|&no| firsts.times.get(&numbering.at_root(no)?)).min();
            evidence.oldest = first.map_or(evidence.oldest, |&first| first.max(evidence.oldest));
        }
    }
    evidence
}

/// The readings of `after < logged_at <= to` that are in an era's tally.
fn named_in(era: &Era, log: &dyn Log, numbering: &Numbering, (after, to): (Time, Time)) -> io::Result<Stretches> {
    let mut named = Stretches::default();
    let Some(times) = era.tally.as_deref().and_then(|tally| by_name(tally, numbering)) else { return Ok(named) };
    log.replay(after, to.max(after), &mut |logged_at, batch| {
        for &Replayed { reading: Reading { sensor, time, value }, previous } in batch {
            let own = numbering.layout.sensors.get(usize::from(sensor)).and_then(|it| times.get(&*it.name));
            if own.is_some_and(|own| own.binary_search(&(time, check(value))).is_ok()) {
                named.add(sensor, Logged { logged_at, time, value }, |last| previous.is_some_and(|it| it.time == last));
            }
        }
        ControlFlow::Continue(())
    })?;
    Ok(named)
}

/// A tally's times in order, or `None` if it has a sensor that this depot has yet to hear of.
fn by_name<'a>(tally: &Tally, numbering: &'a Numbering) -> Option<HashMap<&'a str, Vec<(Time, u8)>>> {
    let (mut times, mut by_name) = (tally.times()?, HashMap::<_, Vec<_>>::new());
    times.sort_unstable();
    for of_sensor in times.chunk_by(|a, b| a.0 == b.0) {
        let name = &numbering.layout.sensors[usize::from(numbering.in_log(of_sensor[0].0)?)].name;
        by_name.entry(name.as_str()).or_default().extend(of_sensor.iter().map(|it| (it.1, it.2)));
    }
    by_name.values_mut().for_each(|times| times.sort_unstable());
    Some(by_name)
}

/// What a log has in common with an era's.
struct Shared {
    /// How many readings, and their last log time.
    count: u64,
    time: Time,
    /// The tip there, unless damage has left that short.
    tip: Option<Tip>,
    is_whole: bool,
}

fn last_time(tip: &Tip, sensor: SensorNo) -> Time {
    tip.last.get(usize::from(sensor)).copied().flatten().map_or(-1, |last| last.time)
}

/// Searches a log by its tips, so that a long one takes no longer than a short one.
pub(super) struct Search<'a> {
    pub log: &'a dyn Log,
    pub gaps: Vec<Gap>,
}

impl Search<'_> {
    /// The tip at `time`, or if that is in a gap, at the gap's end.
    pub fn near(&self, mut time: Time) -> io::Result<(Time, Tip)> {
        if time < 0 {
            return Ok((-1, Tip::default()));
        }
        while let Some(gap) = self.gaps.iter().find(|gap| gap.after < time && time < gap.to) {
            time = gap.to;
        }
        Ok((time, self.log.tip_at(time)?))
    }

    /// The first time from `from` on at which something `holds` that then goes on holding, or `to` if there is none before.
    pub fn first(&self, mut from: Time, mut to: Time, holds: impl Fn(&Tip) -> bool) -> io::Result<Time> {
        while from < to {
            let middle = from + (to - from) / 2;
            (from, to) = if holds(&self.near(middle)?.1) { (from, middle) } else { (middle + 1, to) };
        }
        Ok(to)
    }

    /// After damage at its end a log goes on as if the gap had held nothing, and its tips do not know what that did hold.
    pub fn takes_for_empty(&self, gap: Gap) -> io::Result<bool> {
        let (before, after) = (self.near(gap.after)?, self.near(gap.to)?);
        Ok(before.0 <= gap.after && before.1.mark.count >= after.1.mark.count)
    }

    /// Whether this log has the gap, if any, that left another's marks short. If not, equal marks are not the same readings.
    pub fn shares_gap(&self, short_at: Option<Time>) -> bool {
        short_at.is_none_or(|time| self.gaps.iter().any(|gap| gap.holds(time)))
    }

    /// The era's mark of the last boot that this log has too, and a log time by which all of that boot that they share was logged.
    /// It goes by the log up to `limit`.
    fn common_boot(&self, era: &Era, limit: Time) -> io::Result<Option<(Mark, Time)>> {
        // A boot that began after the era's last mark was seen is not one of its own, however many there have been.
        let mut end = era.marks.last().map_or(-1, |last| last.1).min(self.log.last_time().unwrap_or(-1)).min(limit);
        for _ in 0..MOST_BOOTS {
            let Mark { count: 1.., boot } = self.near(end)?.1.mark else { break };
            if let Some(&(mark, seen_at)) = era.marks.iter().find(|known| known.0.boot == boot) {
                return Ok(Some((mark, end.min(seen_at))));
            }
            end = self.first(0, end, |tip| tip.mark.boot == boot)? - 1;
        }
        Ok(None)
    }

    /// The last log time before a boot follows the one that had logged last by `time`.
    pub fn end_of_boot(&self, time: Time) -> io::Result<Time> {
        let (boot, end) = (self.near(time)?.1.mark.boot, self.log.last_time().unwrap_or(-1).max(time));
        Ok(self.first(time + 1, end + 1, |tip| tip.mark.boot != boot)? - 1)
    }

    /// The readings up to `limit` that damage took from an era's log, and that it is known not to have taken again.
    ///
    /// A boot forgets nothing while it runs. So what the last common boot logged or inherited can have been taken again only by a
    /// later one, after that boot's mark. So can this log's later readings, if it has just the era's up to that mark.
    fn uncounted(&self, harmed: &Harmed, numbering: &Numbering, limit: Time) -> io::Result<Stretches> {
        let era = harmed.era;
        let is_harmed = era.harm.damaged().any(|range| range.1 > era.floor.logged_at);
        let Some((mark, seen_by)) = (if is_harmed { self.common_boot(era, limit)? } else { None }) else {
            return Ok(Stretches::default());
        };
        let reached_at = self.first(0, seen_by, |tip| tip.mark.count >= mark.count)?;
        let has_all = self.near(reached_at)?.1.mark == mark
            && era.harm.spares(era.floor.logged_at, reached_at)
            && (era.floor == Floor::NONE || era.has_begun_by(mark.boot))
            && self.gaps.iter().all(|gap| gap.after < 0);
        let to = if has_all { self.log.last_time().unwrap_or(-1) } else { self.end_of_boot(seen_by)? };
        revival::uncounted(self.log, harmed, to.min(limit), &weigh_after(era, mark.count, numbering))
    }

    /// How many of this log's readings an era's short mark is known to have passed without counting them.
    fn left_out_of(&self, era: &Era, mark: Mark) -> io::Result<u64> {
        // A range that is only suspected of that is named by its end.
        let range = era.harm.damaged().find(|&(from, to)| era.short_at == Some(from) && from < to);
        let is_sound = |&(from, to): &LostRange| self.gaps.iter().all(|gap| gap.to < from || to <= gap.after);
        let Some((from, to)) = range.filter(is_sound) else { return Ok(0) };
        let (before, after) = (self.near(from - 1)?.1.mark.count, self.near(to)?.1.mark.count);
        Ok(if mark.count > before { after.saturating_sub(before) } else { 0 })
    }

    /// A boot appends to only one log, so two logs that have a boot in common are the same as far as both have it.
    fn shared(&self, era: &Era) -> io::Result<Option<Shared>> {
        let Some((mark, to)) = self.common_boot(era, Time::MAX)? else { return Ok(None) };
        let count = self.near(to)?.1.mark.count.min(mark.count.saturating_add(self.left_out_of(era, mark)?));
        let (mut time, mut tip) = self.near(self.first(0, to, |tip| tip.mark.count >= count)?)?;
        // An image may have been made between two batches of one log time.
        if tip.mark.count > count && !self.gaps.iter().any(|gap| gap.holds(time)) {
            (time, tip) = (time - 1, self.near(time - 1)?.1);
            self.log.batches(time, time + 1, &mut |_, batch| {
                let _ = tip.apply(&batch.part(0, count.saturating_sub(tip.mark.count) as usize), |_| ());
                ControlFlow::Continue(())
            })?;
        }
        // Damage at the end of the era's log may have left its marks short. This log then has more by the time of one than it says.
        let mut is_true = self.near(to)?.1.mark.count <= mark.count || era.harm.damaged().all(|range| range.0 > to);
        is_true &= match era.short_at {
            Some(UNSAID) => era.has_begun_by(mark.boot),
            short_at => self.shares_gap(short_at),
        };
        for &gap in self.gaps.iter().filter(|gap| (0..time).contains(&gap.after)) {
            is_true &= !self.takes_for_empty(gap)?;
        }
        let is_whole = is_true && count == mark.count && era.marks.last().is_some_and(|last| last.0 == mark);
        Ok(Some(Shared { count, time, tip: is_true.then_some(tip), is_whole }))
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Layout, MemoryLog, Sensor};

    use super::*;
    use crate::incarnations::Incarnations;
    use crate::settled::Settled;
    use tiertrack_protocol::past::Chronicle;
    use tiertrack_protocol::{Cursor, Lasts};

    /// One boot has logged a reading of its only sensor at each of these times.
    fn log_of(times: &[Time]) -> MemoryLog {
        let mut log = MemoryLog::new();
        times.iter().for_each(|&time| log.append(time, 7, &[Reading { sensor: 0, time, value: 0 }]).unwrap());
        log
    }

    fn settle(log: &MemoryLog, floor: Floor, eras: &[Era]) -> Settlement {
        let sensors = vec![Sensor { name: "s".into(), ..Sensor::default() }];
        let layout = Layout { sensors, ..Layout::default() }.into();
        let numbering = Numbering::new(&layout, Incarnations::by_position(&[], &layout, 1)).unwrap();
        Settlement::new(log, &numbering, &mut CountingHistory::default(), (floor, 1), (eras, None)).unwrap()
    }

    /// The damaged disk lists its gaps at the times to which it has moved them, and the image has a reading at one of those.
    #[test]
    fn an_image_from_before_a_reset_revives_no_reading_for_damage_that_was_listed_at_its_time() {
        let (times, floor) = ([10, 20, 30, 40, 50, 104, 200], Floor { logged_at: 100, time: -1 });
        let mut log = log_of(&times);
        [20, 40].into_iter().for_each(|time| _ = log.damage(time - 1, time));
        let first = settle(&log, floor, &[]);
        let mark = Some(Mark { count: 7, boot: 7 });
        let mut cursor = Cursor { time: 300, newest: 200, readings: 5, mark, floor, ..Cursor::START };
        let gaps = Settled { log: &log, settlement: Some(&first) }.gaps();
        gaps.iter().for_each(|gap| cursor.losses.push((gap.after + 1, gap.to)));
        (cursor.losses.damaged_files, cursor.losses.is_settled) = (1, true);
        let is_listed = |time| gaps.iter().any(|gap| gap.holds(time));
        assert!(is_listed(104) && first.admits(104, 0, 104) && !is_listed(first.counted_at(104)));

        let mut chronicle = Chronicle::default();
        chronicle.cursor_moved(cursor, &[]);
        let past = chronicle.ending_at(cursor, &Lasts::default());
        assert!(!settle(&log_of(&times), cursor.after_loss().floor, &past.0).admits(104, 0, 104), "it counts twice");
    }

    /// The damaged log forgot the second of three readings, and took it again. The backup has the first two, and so has its mark.
    #[test]
    fn a_backup_revives_no_reading_that_a_log_of_the_last_release_may_have_taken_again() {
        for (is_older, is_revived) in [(true, false), (false, true)] {
            let mark = Mark { count: 2, boot: 7 };
            let mut cursor = Cursor { time: 40, newest: 30, readings: 2, mark: Some(mark), ..Cursor::START };
            cursor.losses.push((11, 29));
            cursor.losses.damaged_files = 1;
            let mut chronicle = Chronicle::default();
            chronicle.note_older_losses(if is_older { cursor } else { Cursor::START });
            chronicle.cursor_moved(cursor, &[]);
            cursor = Cursor { time: 60, readings: 3, mark: Some(Mark { count: 3, boot: 8 }), ..cursor };
            let past = chronicle.ending_at(cursor, &Lasts::default());
            assert_eq!(settle(&log_of(&[10, 20]), cursor.after_loss().floor, &past.0).admits(20, 0, 20), is_revived);
        }
    }

    /// The damaged files had been removed by the time of the upgrade.
    #[test]
    fn a_backup_revives_a_reading_that_the_last_release_listed_as_lost() {
        let mark = Some(Mark { count: 3, boot: 7 });
        let mut cursor = Cursor { time: 40, newest: 30, readings: 2, mark, ..Cursor::START };
        cursor.losses.push((11, 29));
        let mut chronicle = Chronicle::default();
        chronicle.note_older_losses(cursor);
        chronicle.cursor_moved(cursor, &[]);
        let past = chronicle.ending_at(cursor, &Lasts::default());
        let settlement = settle(&log_of(&[10, 20, 30]), cursor.after_loss().floor, &past.0);
        assert_eq!([10, 20, 30].map(|time| settlement.admits(time, 0, time)), [false, true, false]);
    }

    /// Damage took the first of three readings, which was covered. The other two counted after the reset, under a mark of two.
    #[test]
    fn a_backup_counts_nothing_again_after_damage_to_covered_readings_under_the_last_release() {
        let mark = |count, boot| Some(Mark { count, boot });
        let covered = Cursor { time: 15, newest: 10, readings: 1, mark: mark(1, 7), ..Cursor::START };
        for is_root_older in [true, false] {
            let mut chronicle = Chronicle::default();
            if !is_root_older {
                chronicle.end_era(covered, &Lasts::default());
                chronicle.note_older_floor();
            }
            let cursor = Cursor { time: 40, newest: 30, readings: 3, mark: mark(2, 7), ..covered.after_loss() };
            chronicle.cursor_moved(cursor, &[]);
            let past = chronicle.ending_at(cursor, &Lasts::default());
            // The shorter backup is sent the third reading again.
            for times in [&[10, 20, 30][..], &[10, 20]] {
                assert_eq!(
                    settle(&log_of(times), cursor.after_loss().floor, &past.0).floor_of(0),
                    30,
                    "it counts twice"
                );
            }
        }
    }

    /// The same, but the backlog is of two boots, and both had ended before the damage.
    #[test]
    fn a_backup_counts_nothing_again_after_such_damage_though_the_backlog_spanned_several_starts() {
        let mut cursor = Cursor { time: 15, newest: 10, readings: 1, ..Cursor::START }.after_loss();
        let mut chronicle = Chronicle::default();
        for (time, count, boot) in [(20, 1, 7), (40, 3, 8)] {
            cursor = Cursor { time, newest: time, readings: count + 1, mark: Some(Mark { count, boot }), ..cursor };
            chronicle.cursor_moved(cursor, &[]);
        }
        let past = chronicle.ending_at(cursor, &Lasts::default());
        let mut log = log_of(&[10, 20]);
        [30, 40].into_iter().for_each(|time| log.append(time, 8, &[Reading { sensor: 0, time, value: 0 }]).unwrap());
        assert!(!settle(&log, cursor.after_loss().floor, &past.0).admits(40, 0, 40), "it counts twice");
    }

    #[test]
    fn a_log_with_a_boot_from_after_a_reset_by_the_last_release_still_holds_its_era_whole() {
        let mut log = log_of(&[20]);
        log.append(50, 8, &[Reading { sensor: 0, time: 50, value: 0 }]).unwrap();
        let mut cursor = Cursor { time: 15, newest: 10, readings: 1, ..Cursor::START }.after_loss();
        let mut chronicle = Chronicle::default();
        for (time, count, boot) in [(20, 1, 7), (50, 2, 8)] {
            cursor = Cursor { time, newest: time, readings: count + 1, mark: Some(Mark { count, boot }), ..cursor };
            cursor.losses.start = (boot == 8).then_some(Mark { count: 1, boot: 7 });
            chronicle.cursor_moved(cursor, &[]);
        }
        let past = chronicle.ending_at(cursor, &Lasts::default());
        assert!(Search { log: &log, gaps: Vec::new() }.shared(&past.0[1]).unwrap().unwrap().is_whole);
    }

    /// The damaged log went on as if it had never had the second of three readings, so the third made its count two.
    #[test]
    fn a_backup_does_not_take_a_damaged_logs_short_mark_for_all_that_counted() {
        let log = log_of(&[10, 20, 30]);
        let mut cursor =
            Cursor { time: 40, newest: 30, readings: 2, mark: Some(Mark { count: 2, boot: 7 }), ..Cursor::START };
        cursor.losses.push((11, 29));
        cursor.losses.damaged_files = 1;
        let mut chronicle = Chronicle::default();
        chronicle.cursor_moved(cursor, &[]);
        let past = chronicle.ending_at(cursor, &Lasts::default());
        let shared = Search { log: &log, gaps: Vec::new() }.shared(&past.0[0]).unwrap().unwrap();
        assert!(!shared.is_whole && shared.tip.is_none(), "the third reading would count again");
    }
}
