//! Goes back through the log along each sensor's chain of readings, a stretch at a time.
//!
//! A log is read forward, so each stretch is held in memory and then visited from its end. Stretches are sized by how many
//! readings they hold, and not by time, since a second may have twenty thousand and an upload a day's worth.
//!
//! A late reading is logged no sooner than the reading in order that follows it. So going back meets it first, and keeps it until then.

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;

use smallvec::SmallVec;

use super::latest::admitted;
use super::series::Numbered;
use crate::{Floor, Log, Logged, Millis, Record, Relabels, SensorNo, Time, ensure_progress, is_gone};

/// The readings to aim for in one stretch. They take 7 MB and about 50 ms, of which a quarter goes on the start of a segment
/// that is decoded only to get past it.
pub const STRETCH: u64 = 1 << 17;
/// Most chains are one reading long.
const FIRST_REACH: Millis = 2_000;

/// Where chains begin: by number, the last reading in order, and the log time of the last late one.
pub(super) type Ends<'a> = (&'a [Option<Logged>], &'a BTreeMap<SensorNo, Time>);

/// Is given a reading and its `previous`, or `None` if the log no longer has that. Returns whether to go on.
pub(super) trait Visit: FnMut(Numbered, Option<Option<Numbered>>) -> bool {}
impl<F: FnMut(Numbered, Option<Option<Numbered>>) -> bool> Visit for F {}

#[derive(Clone, Debug)]
pub(super) struct Chains {
    floor: Floor,
    relabels: Relabels,
    /// By the first number of each stay.
    chains: Vec<Option<Chain>>,
    /// The latest log time that any of them points to. What none points into is skipped, so a sensor that fell silent a year ago costs
    /// no more than one that did not.
    to: Option<Time>,
    /// The length of the next stretch.
    reach: Millis,
    /// The least that `to` has been, and how many stretches have been read since.
    least: (Time, u32),
    /// By the first number of its stay, where the gap ends whose late readings have ended a chain.
    blinded: BTreeMap<SensorNo, Time>,
}

#[derive(Clone, Debug)]
struct Chain {
    /// For each number of the stay that has one, its newest reading in order that is yet to be visited. The newest of all is last.
    heads: SmallVec<[Numbered; 1]>,
    /// The late readings that have been met and not yet visited, by time.
    late: BTreeMap<Time, Numbered>,
    /// No other was logged after this.
    late_at: Option<Time>,
    /// A gap that ends here holds late readings, so no reading that was logged by then has a known `previous`.
    blind_to: Option<Time>,
}

impl Chains {
    pub fn new(
        (relabels, floor): (&Relabels, Floor),
        (last, late): Ends,
        sensors: impl IntoIterator<Item = SensorNo>,
    ) -> Chains {
        let head =
            |&no: &SensorNo| Some(Numbered { sensor: no, logged: admitted(*last.get(usize::from(no))?, floor)? });
        let mut chains = Vec::new();
        for sensor in sensors {
            let stay = relabels.stay(&sensor);
            let mut heads: SmallVec<_> = stay.iter().filter_map(head).collect();
            heads.sort_by_key(|it: &Numbered| it.time);
            let chain = Chain { heads, late: BTreeMap::new(), late_at: last_late(stay, late), blind_to: None };
            chains.resize(chains.len().max(usize::from(stay[0]) + 1), None);
            chains[usize::from(stay[0])] = Some(chain).filter(|it| !it.heads.is_empty());
        }
        let (to, blinded) = (next_to_read(&chains), BTreeMap::new());
        Chains { floor, relabels: relabels.clone(), to, chains, reach: FIRST_REACH, least: (Time::MAX, 0), blinded }
    }

    /// What to call [`crate::gone`], for a reading that was visited without its `previous`. That may be a late one, in a gap after it.
    pub fn gone_for(&self, reading: Numbered) -> Time {
        let blind_to = self.blinded.get(&self.relabels.stay(&reading.sensor)[0]);
        blind_to.map_or(reading.logged_at, |&to| to.max(reading.logged_at))
    }

    pub fn floor(&self) -> Floor {
        self.floor
    }

    pub fn is_done(&self) -> bool {
        self.to.is_none()
    }

    /// Visits one stretch of each stay's readings, backward by their own times, for as long as `visit` says to go on.
    ///
    /// Returns how many records it read. That is at most half as many again as `aim`, and those of one log time.
    pub fn follow(&mut self, log: &dyn Log, aim: u64, mut visit: impl Visit) -> io::Result<u64> {
        let Some(to) = self.to else { return Ok(0) };
        self.least = if to < self.least.0 { (to, 0) } else { (self.least.0, self.least.1 + 1) };
        // A stretch that has too much is at least halved.
        ensure_progress(self.least.1 <= 2 * Millis::BITS)?;
        let (after, relabels) = (to.saturating_sub(self.reach), self.relabels.clone());
        let place = |sensor: SensorNo| usize::from(relabels.stay(&sensor)[0]);
        let (mut stretch, mut late) = (Vec::new(), Vec::new());
        let (mut read, mut first, mut last, mut unread) = (0, to, after, None);
        log.replay_all(after, to, &mut |logged_at, batch, records| {
            if read > aim + aim / 2 && logged_at > last {
                unread = Some(logged_at);
                return ControlFlow::Break(());
            }
            (read, first, last) = (read + (batch.len() + records.len()) as u64, first.min(logged_at), logged_at);
            let is_wanted = |sensor: SensorNo| self.chains.get(place(sensor)).is_some_and(Option::is_some);
            stretch.extend(batch.iter().filter(|replayed| is_wanted(replayed.reading.sensor)).copied());
            late.extend(records.iter().filter_map(|record| match *record {
                Record::Late { reading, .. } if is_wanted(reading.sensor) => {
                    self.floor.admits(logged_at, reading.time).then(|| Numbered::new(reading, logged_at))
                }
                _ => None,
            }));
            ControlFlow::Continue(())
        })?;
        if let Some(unread) = unread {
            self.reach = scaled(unread - first, aim, read).min((to - unread + 1) / 2).max(1);
            return Ok(read);
        }
        for reading in late {
            self.chains[place(reading.sensor)].iter_mut().for_each(|it| _ = it.late.insert(reading.time, reading));
        }
        self.pass_late_readings(log, after, to)?;
        for replayed in stretch.iter().rev() {
            let previous = admitted(replayed.previous, self.floor);
            let chain = &mut self.chains[place(replayed.reading.sensor)];
            chain.take_if(|chain| !chain.pass(replayed.reading.time, previous, &mut visit));
        }
        for chain in &mut self.chains {
            if let Some(chain) = chain.take_if(|chain| chain.head().logged_at > after) {
                self.blinded.extend(chain.blind_to.map(|to| (relabels.stay(&chain.head().sensor)[0], to)));
                visit(chain.head(), None);
            }
        }
        self.to = next_to_read(&self.chains);
        self.reach = scaled(self.reach, aim, read).clamp(1, self.reach.saturating_mul(2));
        Ok(read)
    }

    /// Points each chain at its last late reading before a stretch that has been read.
    fn pass_late_readings(&mut self, log: &dyn Log, after: Time, to: Time) -> io::Result<()> {
        let numbered = self.chains.iter_mut().zip(0..=SensorNo::MAX).filter_map(|(it, no)| Some((it.as_mut()?, no)));
        let mut passed = Vec::from_iter(numbered.filter(|(chain, _)| chain.late_at > Some(after)));
        if passed.is_empty() {
            return Ok(());
        }
        for gap in log.gaps().into_iter().filter(|gap| gap.to > after && gap.after < to) {
            let facts = log.tip_at(gap.to)?.facts;
            let has_some = |no| last_late(self.relabels.stay(&no), &facts.late) > Some(gap.after);
            passed.iter_mut().filter(|it| has_some(it.1)).for_each(|it| _ = it.0.blind_to.get_or_insert(gap.to));
        }
        match log.tip_at(after.max(-1)) {
            Err(error) if is_gone(&error) => passed.iter_mut().for_each(|it| it.0.late_at = Some(after)),
            tip => {
                let facts = tip?.facts;
                passed.iter_mut().for_each(|it| it.0.late_at = last_late(self.relabels.stay(&it.1), &facts.late));
            }
        }
        Ok(())
    }
}

impl Chain {
    fn head(&self) -> Numbered {
        *self.heads.last().expect("a chain with no head is dropped")
    }

    /// If the reading in order of this time is the next, visits it and the late ones just before it. Returns whether the chain goes on.
    fn pass(&mut self, time: Time, previous: Option<Logged>, visit: &mut impl Visit) -> bool {
        let mut reading = self.head();
        if reading.time != time || Some(reading.logged_at) <= self.blind_to {
            return true;
        }
        self.heads.pop();
        self.heads.extend(previous.map(|logged| Numbered { logged, ..reading }));
        self.heads.sort_by_key(|it| it.time);
        let next = self.heads.last().copied();
        while let Some(late) = self.late.last_entry().filter(|late| next.is_none_or(|next| *late.key() > next.time)) {
            let late = late.remove();
            if !visit(std::mem::replace(&mut reading, late), Some(Some(late))) {
                return false;
            }
        }
        visit(reading, Some(next)) && next.is_some()
    }
}

pub(super) fn last_late(stay: &[SensorNo], late: &BTreeMap<SensorNo, Time>) -> Option<Time> {
    stay.iter().filter_map(|no| late.get(no)).max().copied()
}

fn next_to_read(chains: &[Option<Chain>]) -> Option<Time> {
    chains.iter().flatten().filter_map(|chain| chain.late_at.max(Some(chain.head().logged_at))).max()
}

/// How long `aim` readings take, if `read` took `length`.
fn scaled(length: Millis, aim: u64, read: u64) -> Millis {
    Millis::try_from(i128::from(length) * i128::from(aim) / i128::from(read.max(1))).unwrap_or(Millis::MAX)
}
