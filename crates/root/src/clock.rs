//! The network's time, which only the roots' clocks decide.
//!
//! Every depot's log follows this time and can never go back, so no one machine may move it, and nothing that is routine may either.
//!
//! - The time runs on the monotonic clock. Followers take the leader's, and each root keeps it for as long as its machine stays up
//!   ([`KeptTime`]). So no election or restart of a process chooses a time.
//! - It follows the time that most roots' system clocks agree on ([`Clocks`]): at once if that is close, and otherwise once the
//!   step has lasted, if it is of a size that is allowed. With no agreed time it runs on.
//! - Roots that have all rebooted have only the time that the state last recorded. They take an allowed step from there at once, and
//!   otherwise have no time, and say why.
//! - Hubs may second a long step forward. They never propose one, and depots have no say.
//!
//! Each step is a command, and names a new *era* in the replicated state. That shows a root which slept through it that its time is out of date.

mod agreement;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::time::{ClockOffset, Duration, Mono, Wall};
use tiertrack_protocol::timing::{
    CLOCK_GRAIN, CLOCK_STEP_NOTICE, CLOCK_TOLERANCE, LEADERLESS, LONGEST_LEAP, LONGEST_SECONDED_LEAP, ROOT_CLOCK_WAIT,
    ROOT_SILENCE, SMALL_CLOCK_STEP, STEP_LAPSES,
};
use tiertrack_protocol::{Now, YEAR_2000};
use tiertrack_query::{HubId, Time};

pub use self::agreement::ClockReading;
use self::agreement::Clocks;
use crate::state::clock::ClockRecord;
use crate::{Command, RootId, TimeSet};

/// The network's time, by one machine's monotonic clock. It is good until that machine reboots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptTime {
    era: Time,
    offset: ClockOffset,
    /// After a step forward, how much of it answers leave out, and until when. Depots hear of it first, or all would be stale.
    unshown: Option<(Duration, Mono)>,
    /// A time that most roots' clocks have stepped to, and since when.
    step: Option<(ClockOffset, Mono)>,
    /// It was chosen as the later of two clocks, which were this far apart, and no third has told which of them is right.
    #[serde(default)]
    may_be_ahead_by: Duration,
}

impl KeptTime {
    /// The same on a machine whose monotonic clock reads `lead` more.
    fn shifted(self, lead: Duration) -> KeptTime {
        KeptTime {
            offset: self.offset - lead,
            unshown: self.unshown.map(|(size, until)| (size, until + lead)),
            step: self.step.map(|(to, since)| (to - lead, since + lead)),
            ..self
        }
    }

    /// Whether `other` can be this very time, if it has been up to `delay` on its way.
    fn is_told_by(self, other: KeptTime, delay: Duration) -> bool {
        let is_near =
            |own: ClockOffset, told: ClockOffset| (-CLOCK_GRAIN..=delay + CLOCK_GRAIN).contains(&(own - told));
        let has_same_step = match (self.step, other.step) {
            (Some(own), Some(told)) => is_near(own.0, told.0),
            (own, told) => own == told,
        };
        let is_same_choice = (self.era, self.may_be_ahead_by) == (other.era, other.may_be_ahead_by);
        is_same_choice && is_near(self.offset, other.offset) && has_same_step
    }
}

/// Why the roots have no time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NoTime {
    #[error("the roots are comparing their clocks")]
    Comparing,
    #[error(
        "the roots have all rebooted, and no majority of their clocks agree: against the time at which the network last ran, {0}. \
         Correct them, or send `tiertrack clock accept` to a root whose clock is right"
    )]
    NoMajority(String),
    #[error(
        "the roots have all rebooted, and their clocks are {step} the time at which the network last ran. That needs most of the \
         {hubs} hubs' clocks to agree, and {agreeing} do. Correct the clocks, or run `tiertrack clock accept` if the roots' are right"
    )]
    NotSeconded { step: String, agreeing: usize, hubs: usize },
    #[error(
        "the roots have all rebooted, and their clocks are {0} the time at which the network last ran. Correct them, or run \
         `tiertrack clock accept` if they are right"
    )]
    TooFar(String),
}

/// What the leader says of the time, with its monotonic clock at that moment.
pub type Told = Result<(KeptTime, Mono), NoTime>;

/// One root's part in keeping the time.
#[derive(Clone, Debug)]
pub struct Timekeeper {
    kept: Option<KeptTime>,
    /// Until the leader has vouched for `kept`, why it may not be used.
    doubt: Option<NoTime>,
    /// What ticks carry meanwhile: the recorded time, and however long this root has led since.
    carried_on: ClockOffset,
    /// The rest is used only while it leads.
    clocks: Clocks,
    record: ClockRecord,
    led_from: Mono,
    /// When the step in `kept` was last seen.
    step_seen_at: Mono,
    /// A time that has been proposed, and has yet to be committed.
    proposed: Option<KeptTime>,
}

impl Timekeeper {
    /// For the root `name`, in a group of `roots`. `kept` is what its last process had, if the machine has not rebooted since.
    pub fn new(name: &str, roots: usize, now: Now, kept: Option<KeptTime>) -> Timekeeper {
        Timekeeper {
            kept,
            doubt: Some(NoTime::Comparing),
            carried_on: now.wall_offset(),
            clocks: Clocks::new(name, roots),
            record: ClockRecord::default(),
            led_from: now.mono,
            step_seen_at: now.mono,
            proposed: None,
        }
    }

    /// To be saved for the next process.
    pub fn kept(&self) -> Option<KeptTime> {
        self.kept
    }

    /// Fails while answers may not be given.
    pub fn check(&self) -> Result<(), NoTime> {
        self.doubt.clone().map_or(Ok(()), Err)
    }

    /// `now`, with the time that hubs are given for its wall time.
    pub fn read(&self, now: Now) -> Now {
        let offset = self.kept.map_or(self.carried_on, |kept| kept.offset);
        Now { mono: now.mono, wall: Wall::from_millis(offset.at(now.mono)) }
    }

    /// The time that answers are given at.
    pub fn shown(&self, now: Now) -> Time {
        self.read(now).wall.to_time() - self.unshown(now)
    }

    /// The time to date a change by, unless there is none, or answers and depots go by different ones.
    pub fn confirmed(&self, now: Now) -> Option<Time> {
        (self.doubt.is_none() && self.unshown(now) == Duration::ZERO).then(|| self.shown(now))
    }

    fn unshown(&self, now: Now) -> Duration {
        let unshown = self.kept.and_then(|kept| kept.unshown).filter(|&(_, until)| now.mono < until);
        unshown.map_or(Duration::ZERO, |(size, _)| size)
    }

    /// For this root's heartbeats.
    pub fn reading(&self, now: Now) -> ClockReading {
        self.clocks.own_reading(now, self.kept)
    }

    /// For followers.
    pub fn told(&self, now: Now) -> Told {
        self.check()?;
        self.kept.map(|kept| (kept, now.mono)).ok_or(NoTime::Comparing)
    }

    /// Takes what the leader has [`Timekeeper::told`], at some moment in the last `took`.
    pub fn follow(&mut self, now: Now, told: Told, took: Duration) {
        self.doubt = told.as_ref().err().cloned();
        if let Ok((kept, mono)) = told {
            let told = kept.shifted(now.mono - mono);
            self.kept = self.kept.filter(|own| own.is_told_by(told, took)).or(Some(told));
        }
    }

    /// By name, how far ahead of the network's time each root's clock is. Only the leader knows.
    pub fn errors_of_roots(&self, now: Now) -> Vec<(String, Duration)> {
        let used = self.read(now).wall_offset();
        self.clocks.of_roots(now).map(|(name, offset)| (name.to_owned(), offset - used)).collect()
    }

    /// The same for a hub, which speaks of its clock only while that is wrong. `None` if it may not have had the chance yet.
    pub fn error_of_hub(&self, now: Now, hub: HubId) -> Option<Duration> {
        self.clocks.error_of_hub(now, hub, self.read(now).wall_offset(), self.led_from)
    }

    /// Call on becoming leader, with every earlier command applied.
    pub(crate) fn take_over(&mut self, now: Now, record: ClockRecord, recorded: Option<Time>) {
        self.kept.take_if(|kept| Some(kept.era) != record.era);
        self.doubt = self.kept.is_none().then_some(NoTime::Comparing);
        self.carried_on = recorded.map_or(now.wall_offset(), |time| ClockOffset::new(time, now.mono));
        (self.record, self.led_from, self.step_seen_at, self.proposed) = (record, now.mono, now.mono, None);
    }

    pub(crate) fn hear_root(&mut self, at: Mono, run: RootId, reading: ClockReading) {
        let theirs = self.clocks.hear_root(at, run, reading).filter(|kept| Some(kept.era) == self.record.era);
        if self.kept.is_none() && self.proposed.is_none() && theirs.is_some() {
            (self.kept, self.doubt) = (theirs, None);
        }
    }

    /// With no `wall`, the hub has found that its clock tells the network's time.
    pub(crate) fn hear_hub(&mut self, at: Mono, hub: HubId, wall: Option<Wall>) {
        let told = wall.map(|wall| ClockOffset::new(wall.to_time(), at));
        if let Some(offset) = told.or(self.kept.map(|kept| kept.offset)) {
            self.clocks.hear_hub(at, hub, offset);
        }
    }

    /// Call often while this root leads, with the number of hubs in the fleet. Returns a step to propose, if one is due.
    pub(crate) fn lead(&mut self, now: Now, hubs: usize) -> Option<Command> {
        if self.proposed.is_some() {
            return None;
        }
        let (offset, unshown, may_be_ahead_by) = match self.kept {
            // A restore is no step, but the state has to learn that its recorded time is the last again.
            Some(kept) if !self.record.is_unbroken => (kept.offset, kept.unshown, kept.may_be_ahead_by),
            Some(kept) => {
                let offset = self.weigh_step(now, kept, hubs)?;
                let size = offset - kept.offset;
                (offset, (size > Duration::ZERO).then_some((size, now.mono + CLOCK_STEP_NOTICE)), Duration::ZERO)
            }
            None => {
                let offset = self.choose(now, hubs).map_err(|why| self.doubt = Some(why)).ok()?;
                (offset, None, self.clocks.agreed(now).map_or(Duration::ZERO, |middle| offset - *middle.start()))
            }
        };
        let era = offset.at(now.mono);
        self.proposed = Some(KeptTime { era, offset, unshown, step: None, may_be_ahead_by });
        Some(Command::SetTime(era))
    }

    /// Call once a command of this leader's has set the time.
    pub(crate) fn set(&mut self, now: Now, TimeSet { time, accepted_from }: TimeSet) {
        let kept = self.proposed.take_if(|it| it.era == time && accepted_from.is_none()).unwrap_or_else(|| {
            // The command has been a while on its way, and that root's heartbeats have not.
            let clock = self.clocks.of_roots(now).find(|(name, _)| Some(*name) == accepted_from.as_deref());
            let offset = clock.map_or(ClockOffset::new(time, now.mono), |(_, offset)| offset);
            KeptTime { era: time, offset, unshown: None, step: None, may_be_ahead_by: Duration::ZERO }
        });
        let step = kept.offset - self.read(now).wall_offset();
        if step.abs() > SMALL_CLOCK_STEP {
            tracing::info!("the network's time is now {} what it was", step.as_lead());
        }
        (self.kept, self.doubt, self.record) = (Some(kept), None, ClockRecord::set_to(time));
    }

    /// Follows a small step of the agreed time, and returns a larger one that has lasted and is allowed.
    fn weigh_step(&mut self, now: Now, mut kept: KeptTime, hubs: usize) -> Option<ClockOffset> {
        let middle = self.clocks.agreed(now);
        let agreed = middle.as_ref().map(|middle| kept.offset.clamp(*middle.start(), *middle.end()));
        let small_steps = -(SMALL_CLOCK_STEP + kept.may_be_ahead_by)..=SMALL_CLOCK_STEP;
        match agreed {
            None => kept.step = kept.step.filter(|_| now.mono - self.step_seen_at < STEP_LAPSES),
            Some(agreed) if (agreed - kept.offset).abs() <= CLOCK_GRAIN => kept.step = None,
            Some(agreed) if small_steps.contains(&(agreed - kept.offset)) => (kept.offset, kept.step) = (agreed, None),
            Some(agreed) => {
                let earlier = kept.step.filter(|&(to, _)| (to - agreed).abs() <= CLOCK_TOLERANCE);
                (kept.step, self.step_seen_at) = (earlier.or(Some((agreed, now.mono))), now.mono);
            }
        }
        if let Some(middle) = middle.filter(|_| kept.step.is_none()) {
            kept.may_be_ahead_by = (kept.offset - *middle.start()).clamp(Duration::ZERO, kept.may_be_ahead_by);
        }
        self.kept = Some(kept);
        let has_lasted = kept.step.is_some_and(|(_, since)| now.mono - since >= ROOT_CLOCK_WAIT);
        agreed.filter(|&agreed| has_lasted && self.allow(now, kept.offset, agreed, hubs).is_ok())
    }

    /// A time for roots that have kept none.
    fn choose(&self, now: Now, hubs: usize) -> Result<ClockOffset, NoTime> {
        // One that has yet to be heard may have kept it.
        let has_heard_enough = self.clocks.has_heard_all(now) || now.mono - self.led_from >= ROOT_SILENCE;
        if !has_heard_enough {
            return Err(NoTime::Comparing);
        }
        // The root that is given a backup leads alone until others have joined it.
        let is_alone = !self.record.is_unbroken && self.clocks.of_roots(now).count() == 1;
        let own = (is_alone && now.mono - self.led_from >= LEADERLESS).then(|| now.wall_offset());
        // A delay can only make a clock seem slow, so the later of two is the better.
        let Some(agreed) = self.clocks.agreed(now).map(|middle| *middle.end()).or(own) else {
            let errors = self.errors_of_roots(now).into_iter();
            let errors = errors.map(|(name, error)| format!("{name} is {} it", error.as_lead()));
            return Err(NoTime::NoMajority(Vec::from_iter(errors).join(", ")));
        };
        match self.record.is_unbroken || agreed.at(now.mono) < YEAR_2000 {
            true => self.allow(now, self.carried_on, agreed, hubs).map(|()| agreed),
            false => Ok(agreed),
        }
    }

    /// Whether the roots' clocks may take the time `from` one offset `to` another, with no operator.
    fn allow(&self, now: Now, from: ClockOffset, to: ClockOffset, hubs: usize) -> Result<(), NoTime> {
        let (step, agreeing) = (to - from, self.clocks.hubs_agreeing_with(now, to));
        if step.abs() < LONGEST_LEAP && to.at(now.mono) >= YEAR_2000 {
            Ok(())
        } else if !(LONGEST_LEAP..LONGEST_SECONDED_LEAP).contains(&step) {
            Err(NoTime::TooFar(step.as_lead()))
        } else if 2 * agreeing <= hubs {
            Err(NoTime::NotSeconded { step: step.as_lead(), agreeing, hubs })
        } else {
            Ok(())
        }
    }
}
