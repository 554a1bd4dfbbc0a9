//! Clocks that stay useful when wall clocks do not.
//!
//! Freshness is proved with monotonic clocks alone ([`PeerClock`]). Wall time only names windows and log times, and the
//! clocks that do that run on the monotonic clock and are wary of steps.

use tiertrack_query::{Millis, Time};

use crate::Now;

/// Two monotonic clocks are assumed to drift apart by less than one part in this many.
pub(crate) const DRIFT: Millis = 2000;

/// A lower bound on a parent's monotonic clock. Delay, pauses and drift can only make it earlier, so a confirmation
/// stamped with it errs towards stale.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PeerClock {
    theirs: Millis,
    ours: Millis,
}

impl PeerClock {
    pub fn new(theirs: Millis, ours: Millis) -> PeerClock {
        PeerClock { theirs, ours }
    }

    pub fn hear(&mut self, theirs: Millis, ours: Millis) {
        if theirs > self.at(ours) {
            *self = PeerClock { theirs, ours };
        }
    }

    pub fn at(self, ours: Millis) -> Millis {
        let elapsed = ours - self.ours;
        self.theirs + elapsed - elapsed / DRIFT
    }
}

/// Whether a child's reports keep arriving long after the time that they vouch for, on our own clock.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Lateness {
    since: Option<Millis>,
    slow_until: Option<Millis>,
}

impl Lateness {
    /// Two retransmissions on a cellular link take less. This much on both links would leave a depot nearly stale.
    const LATE: Millis = 1200;
    /// Reports that waited out a pause of ours are all read within this time.
    const LASTING: Millis = 1500;
    /// A hub that has lost all its depots sends no reports, and has to be given another chance.
    const MEMORY: Millis = 20_000;

    pub fn note(&mut self, mono: Millis, stamp: Millis) {
        self.since = (mono.saturating_sub(stamp) > Self::LATE).then(|| self.since.unwrap_or(mono));
        self.slow_until = self.since.filter(|since| mono - since >= Self::LASTING).map(|_| mono + Self::MEMORY);
    }

    pub fn is_slow(self, mono: Millis) -> bool {
        self.slow_until > Some(mono)
    }
}

/// The root's idea of wall time. Every depot's log follows it and can never go back, so it believes a large step of the
/// wall clock only once the step has lasted. Even then, depots hear of a step forward before answers show it, or all
/// would be stale until they had followed.
#[derive(Clone, Copy, Debug)]
pub struct SteadyClock {
    offset: Millis,
    doubt_since: Option<Millis>,
    /// The last step forward, and when answers start to show it.
    leap: (Millis, Millis),
}

impl SteadyClock {
    const SMALL_STEP: Millis = 2000;
    const PATIENCE: Millis = 600_000;
    /// A depot's patience, and time for pulses to come down and reports to go up.
    const NOTICE: Millis = LogClock::PATIENCE + 18_000;

    pub fn new(now: Now) -> SteadyClock {
        SteadyClock { offset: now.wall - now.mono, doubt_since: None, leap: (0, now.mono) }
    }

    /// `now`, with its wall time steadied.
    pub fn read(&mut self, now: Now) -> Now {
        let step = now.wall - now.mono - self.offset;
        if step.abs() <= Self::SMALL_STEP {
            *self = SteadyClock { leap: self.leap, ..SteadyClock::new(now) };
        } else if now.mono - *self.doubt_since.get_or_insert(now.mono) >= Self::PATIENCE {
            *self = SteadyClock { leap: (step.max(0), now.mono + Self::NOTICE), ..SteadyClock::new(now) };
        }
        Now { mono: now.mono, wall: now.mono + self.offset }
    }

    /// The time that answers are given at.
    pub fn shown(&mut self, now: Now) -> Time {
        self.read(now).wall - if now.mono < self.leap.1 { self.leap.0 } else { 0 }
    }
}

/// A depot's log time. It starts from the wall clock, runs on the monotonic clock, and is steered towards the root's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LogClock {
    offset: Millis,
    steered_at: Millis,
    /// What it has to lose from then on. That goes evenly, since a step back would make a quiet sensor seem recent.
    excess: Millis,
    /// Since when the root has disagreed, with no support from our own wall clock.
    doubt_since: Option<Millis>,
    /// The wall clock was behind the log itself, so its opinion counts for nothing.
    wall_is_wrong: bool,
}

impl LogClock {
    /// Clocks this close agree, given the time that the root's took to arrive.
    const AGREE: Millis = 2000;
    /// Word from the root can be this old, so a wall clock that is ahead of it by less may well be right.
    const DELAY: Millis = 30_000;
    /// How long the root must insist. Short enough that the depot is current within 30 s.
    const PATIENCE: Millis = 12_000;
    /// The root's word alone moves the log no further: more than any time zone, far less than a wrong year.
    const LONGEST_LEAP: Millis = 25 * 3_600_000;
    /// A clock that is ahead loses one part in this many. More would hide a silent sensor for over 10 s.
    const SLEW: Millis = 20;

    pub fn new(now: Now, last_logged: Option<Time>) -> LogClock {
        let start = now.wall.max(last_logged.unwrap_or(0));
        let wall_is_wrong = last_logged.is_none_or(|last| last > now.wall + Self::LONGEST_LEAP);
        LogClock { offset: start - now.mono, steered_at: now.mono, excess: 0, doubt_since: None, wall_is_wrong }
    }

    /// The most true time in which this much log time can pass.
    pub const fn longest(log_time: Millis) -> Millis {
        log_time + log_time / (Self::SLEW - 1) + 1
    }

    pub fn at(self, now: Now) -> Time {
        now.mono + self.offset - self.excess.min((now.mono - self.steered_at) / Self::SLEW)
    }

    fn restart(&mut self, now: Now, time: Time) {
        (self.offset, self.steered_at, self.excess) = (time - now.mono, now.mono, 0);
    }

    /// Moves on to a time that is already covered. Waiting for it would stop log time, and hide silent sensors.
    pub fn reach(&mut self, now: Now, covered: Time) {
        // Just after a restart, the lease is covered a little ahead of true time, and that is waited for.
        if covered - self.at(now) > Self::AGREE {
            self.restart(now, covered);
        }
    }

    /// Sets the clock of a log that holds nothing yet, and so is free to go back.
    pub fn set(&mut self, now: Now, root: Time) {
        let agreed = (0..Self::DELAY).contains(&(now.wall - root));
        self.restart(now, if agreed { now.wall } else { root });
        self.wall_is_wrong = !agreed;
    }

    /// `root` is the root's wall time, less however long it took to arrive.
    pub fn steer(&mut self, now: Now, root: Time) {
        let (log, lead) = (self.at(now), now.wall - root);
        let earliest = if (0..Self::AGREE).contains(&lead) { now.wall } else { root };
        let latest = if (0..Self::DELAY).contains(&lead) { now.wall } else { root };
        self.restart(now, log);

        let supported = lead.abs() < Self::AGREE || (earliest - Self::AGREE..=latest).contains(&log);
        if supported {
            self.doubt_since = None;
        } else if now.mono - *self.doubt_since.get_or_insert(now.mono) < Self::PATIENCE {
            return;
        }
        if log > latest {
            self.excess = (log - latest).min(Self::PATIENCE / Self::SLEW);
        } else if supported || self.wall_is_wrong || earliest - log <= Self::LONGEST_LEAP {
            self.offset += (earliest - log).max(0);
        } else {
            tracing::error!(log, root, "the root's clock is over a day ahead of this depot's; correct one of them");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const T: Time = 1_800_000_000_000;
    const HOUR: Millis = 3_600_000;

    /// How far from true time the log clock ends up, after a minute of pulses.
    fn error_after_a_minute(wall_error: Millis, root_error: Millis) -> Millis {
        let at = |mono| Now { mono, wall: T + mono + wall_error };
        let mut clock = LogClock::new(Now { mono: 0, wall: T }, Some(T - 5000));
        for mono in (4000..=60_000).step_by(4000) {
            clock.steer(at(mono), T + mono + root_error);
        }
        clock.at(at(60_000)) - (T + 60_000)
    }

    #[test]
    fn log_time_ignores_its_own_clocks_step_and_late_word_from_the_root() {
        assert_eq!(error_after_a_minute(HOUR, 0), 0);
        assert_eq!(error_after_a_minute(-HOUR, 0), 0);
        assert_eq!(error_after_a_minute(0, -8000), 0);
    }

    #[test]
    fn log_time_follows_an_insistent_root_but_not_into_next_year() {
        assert_eq!(error_after_a_minute(0, HOUR), HOUR);
        assert_eq!(error_after_a_minute(0, 9000 * HOUR), 0);
        assert!((-3000..-2000).contains(&error_after_a_minute(0, -HOUR)));
    }

    #[test]
    fn the_root_believes_a_step_only_once_it_has_lasted() {
        let mut clock = SteadyClock::new(Now { mono: 0, wall: T });
        let mut error_at = |mono| clock.read(Now { mono, wall: T + mono + HOUR }).wall - (T + mono);
        assert_eq!((error_at(1000), error_at(500_000), error_at(601_000)), (0, 0, HOUR));
    }
}
