//! Clocks that stay useful when wall clocks do not.
//!
//! Freshness is proved with monotonic clocks alone ([`PeerClock`]). Wall time only names windows and log times, and the
//! clocks that do that ([`LogClock`] and the root's `Timekeeper`) run on the monotonic clock and are wary of steps.

use std::ops::Range;

use tiertrack_query::Time;

use crate::Now;
use crate::cursor::END_OF_TIME;
use crate::time::{ClockOffset, Duration, Mono};
use crate::timing::{
    CLOCK_TOLERANCE, CLOCKS_AGREE, DEPOT_CLOCK_WAIT, FAR_AHEAD, LONGEST_DOWNTIME, LONGEST_LEAP, ROOT_TIME_DELAY,
    SEAL_LEASE, SLOW_WALL_CLOCK,
};

/// Two monotonic clocks are assumed to drift apart by less than one part in this many.
pub const DRIFT: i64 = 2000;
/// A date before this comes from a clock that was never set.
pub const YEAR_2000: Time = 946_684_800_000;

/// A lower bound on a parent's monotonic clock. Delay, pauses and drift can only make it earlier, so a confirmation
/// stamped with it errs towards stale.
#[derive(Clone, Copy, Debug)]
pub struct PeerClock {
    theirs: Mono,
    ours: Mono,
}

impl PeerClock {
    pub fn new(theirs: Mono, ours: Mono) -> PeerClock {
        PeerClock { theirs, ours }
    }

    pub fn hear(&mut self, theirs: Mono, ours: Mono) {
        if theirs > self.at(ours) {
            *self = PeerClock { theirs, ours };
        }
    }

    pub fn at(self, ours: Mono) -> Mono {
        let elapsed = ours - self.ours;
        self.theirs + elapsed - elapsed / DRIFT
    }
}

/// A depot's log time. It runs on the monotonic clock, and is steered towards the root's.
///
/// It starts from the wall clock if that fits the end of the log. Otherwise it starts from the end of the log, and is not
/// *set* until the root's time is heard. No reading is taken meanwhile, since it could be neither judged nor dated.
#[derive(Clone, Copy, Debug)]
pub struct LogClock {
    offset: ClockOffset,
    started_at: Time,
    steered_at: Mono,
    /// What it has to lose from then on. That goes evenly, since a step back would make a quiet sensor seem recent.
    excess: Duration,
    rest: Duration,
    /// Since when the root has disagreed, with no support from our own wall clock.
    doubt_since: Option<Mono>,
    is_set: bool,
    /// It was not behind the root's time when that was last heard.
    is_confirmed: bool,
    /// The time on which the wall clock and the root last agreed, if they have since this start. The wall clock's opinion then counts.
    agreed: Option<ClockOffset>,
    /// The root's time, as last heard.
    root: Option<ClockOffset>,
    /// That came over a link which was known to be prompt.
    is_root_timely: bool,
    /// The latest that a warrant has been dated. Roots whose clocks are in doubt give no time, but go on dating those.
    warranted: Option<ClockOffset>,
    /// It was over [`FAR_AHEAD`] of the root's time when that was last heard, in this run or an earlier one.
    is_far_ahead: bool,
    /// The end of the log and the wall time at boot, if that may be far from the root's and nothing rests on the later one yet.
    unused_jump: Option<(Time, Time)>,
}

impl LogClock {
    /// A clock that is ahead loses one part in this many. More would hide a silent sensor for over 10 s.
    pub const SLEW: i64 = 20;

    pub fn new(now: Now, last_logged: Option<Time>) -> LogClock {
        let wall = now.wall.to_time();
        let fits = |last: Time| (-SLOW_WALL_CLOCK..=LONGEST_DOWNTIME).contains(&Duration::between(last, wall));
        let is_set = wall >= YEAR_2000 && last_logged.is_some_and(fits);
        let last = last_logged.unwrap_or(0);
        // A log may end a lease ahead of a true clock, and that is waited for.
        let start = if is_set && last <= wall + SEAL_LEASE { wall } else { last };
        if !is_set && last_logged.is_some() {
            tracing::warn!(wall, last, "the clock does not fit the log; taking no readings until a root is reached");
        }
        LogClock {
            offset: ClockOffset::new(start, now.mono),
            started_at: start,
            steered_at: now.mono,
            excess: Duration::ZERO,
            rest: Duration::ZERO,
            doubt_since: None,
            is_set,
            is_confirmed: false,
            agreed: None,
            root: None,
            is_root_timely: false,
            warranted: None,
            is_far_ahead: false,
            unused_jump: (start > last + LONGEST_LEAP).then_some((last, start)),
        }
    }

    /// For a log that ends at `last`, and was far ahead. Any leap from there waits for a root, or small ones would add up.
    pub fn after_running_ahead(self, last: Time) -> LogClock {
        let unused_jump = (self.started_at > last).then_some((last, self.started_at));
        LogClock { is_far_ahead: true, unused_jump, ..self }
    }

    pub fn is_far_ahead(self) -> bool {
        self.is_far_ahead
    }

    pub fn is_set(self) -> bool {
        self.is_set
    }

    /// The log time at which it started, if it has not heard the root's time since.
    pub fn alone_since(self) -> Option<Time> {
        self.root.is_none().then_some(self.started_at)
    }

    /// The root's time, less however long that took to arrive. `None` if it has not been heard since this start.
    pub fn roots_time(self, mono: Mono) -> Option<Time> {
        self.root.map(|root| root.at(mono))
    }

    /// The [date](LogClock::date), once the root's time has come promptly. A wall clock that is ahead of that then has no excuse.
    pub fn checked_date(self, now: Now) -> Option<Time> {
        let (root, date) = (self.roots_time(now.mono).filter(|_| self.is_root_timely)?, self.date(now));
        Some(if Duration::between(root, date).abs() > CLOCKS_AGREE { root } else { date })
    }

    /// Whether it rests on a wall clock that could yet be overruled at no cost.
    pub fn is_tentative(self) -> bool {
        self.unused_jump.is_some()
    }

    /// Call before anything is written at this clock's time. It never steps back afterwards.
    pub fn commit(&mut self) {
        self.unused_jump = None;
    }

    /// The latest that the true time is likely to be. The wall clock counts unless it is absurd, as it may have just been
    /// corrected.
    fn latest(self, now: Now) -> Time {
        let (log, wall) = (self.at(now), now.wall.to_time());
        if wall <= log + LONGEST_DOWNTIME || log < YEAR_2000 { log.max(wall) } else { log }
    }

    /// How far log time may be ahead of the truth: of the [date](LogClock::date), or of the time that the wall clock and the roots last
    /// agreed on, in case the roots have since run fast. Until their time has been heard, the witnesses against a fast start are the wall clock
    /// and a warrant's date.
    pub fn lead(self, now: Now) -> i64 {
        let witnesses = match self.root {
            Some(_) => [self.agreed, None],
            None => [Some(now.wall_offset()), self.warranted],
        };
        let least = witnesses.into_iter().flatten().map(|it| it.at(now.mono)).fold(self.date(now), Time::min);
        (self.at(now) - least).max(0)
    }

    pub fn note_warrant(&mut self, now: Now, dated: Time) {
        self.warranted = self.warranted.max((dated >= YEAR_2000).then(|| ClockOffset::new(dated, now.mono)));
    }

    /// The likeliest true time. Log time is not that while it comes back from a wrong clock, or has yet to follow the root.
    pub fn date(self, now: Now) -> Time {
        let (log, wall) = (self.at(now), now.wall.to_time());
        let root = self.root.map(|root| root.at(now.mono));
        if let Some(agreed) = self.agreed.filter(|_| wall >= log - CLOCKS_AGREE) {
            // If these two differ from the root, it is the root that has moved, unless the log was ahead even of the time that was agreed.
            let latest = root.into_iter().fold(agreed.at(now.mono), Time::max);
            return if log > latest + CLOCK_TOLERANCE { latest } else { log };
        }
        match root {
            _ if self.wall_agrees(now) => wall,
            Some(root) if Duration::between(log, root).abs() > CLOCK_TOLERANCE => root,
            _ => log,
        }
    }

    /// The range of times that may or may not have passed. It is empty if the clocks leave no doubt.
    ///
    /// A reading that is logged shuts out its sensor's earlier ones for good. So once the root has been heard, a wall clock
    /// that it contradicts vouches for none.
    pub fn doubtful(self, now: Now) -> Range<Time> {
        let (date, latest, is_agreed) = (self.date(now), self.latest(now), self.wall_agrees(now));
        let passed = match self.root {
            None => latest,
            Some(_) if is_agreed => date.max(now.wall.to_time()).min(self.at(now) + LONGEST_DOWNTIME),
            Some(_) => date.min(self.at(now) + LONGEST_DOWNTIME),
        };
        match (self.is_confirmed, is_agreed) {
            (false, _) => passed..END_OF_TIME,
            (true, false) => passed..latest.max(passed),
            (true, true) => passed..passed,
        }
    }

    /// For [`crate::Cursor::clock_error`], which `was` this. It is left alone while it is close, since that costs nothing to send.
    /// Unless the root's time `is_timely`, it may have been late by as much as a true clock seems ahead.
    pub fn wall_error(self, now: Now, is_timely: bool, was: i32) -> i32 {
        let Some(lead) = self.root.map(|root| now.wall_offset() - root) else { return was };
        if (-CLOCK_TOLERANCE..=if is_timely { CLOCK_TOLERANCE } else { ROOT_TIME_DELAY }).contains(&lead) {
            0
        } else if was != 0 && (lead - Duration::from_secs(was.into())).abs() <= CLOCKS_AGREE {
            was
        } else {
            (lead.as_millis() + 500).div_euclid(1000).clamp(i32::MIN.into(), i32::MAX.into()) as i32
        }
    }

    fn wall_agrees(self, now: Now) -> bool {
        self.root.is_some_and(|root| (-CLOCKS_AGREE..ROOT_TIME_DELAY).contains(&(now.wall_offset() - root)))
    }

    /// The most true time in which this much log time can pass.
    pub const fn longest(log_time: Duration) -> Duration {
        log_time.plus(Duration::from_millis(log_time.as_millis() / (Self::SLEW - 1) + 1))
    }

    pub fn at(self, now: Now) -> Time {
        self.offset.at(now.mono) - self.excess.min((now.mono - self.steered_at) / Self::SLEW)
    }

    fn restart(&mut self, now: Now, time: Time) {
        (self.offset, self.steered_at, self.excess) = (ClockOffset::new(time, now.mono), now.mono, Duration::ZERO);
    }

    /// Moves on to a time that is already covered. Waiting for it would stop log time, and hide silent sensors.
    pub fn reach(&mut self, now: Now, covered: Time) {
        self.commit();
        // The clock of the process before may have been a little ahead of this one, and that is waited for.
        if covered > self.at(now) + CLOCKS_AGREE {
            self.restart(now, covered);
        }
    }

    /// Takes the root's time at once, if the clock is not set or is free to go back.
    pub fn set(&mut self, now: Now, root: Time) {
        if !self.is_set {
            let wall = now.wall.to_time();
            let time = if (root..root + ROOT_TIME_DELAY).contains(&wall) { wall } else { root };
            self.restart(now, time.max(self.at(now)));
            self.is_set = true;
        } else if let Some((last, _)) = self.unused_jump.take().filter(|&(_, boot)| root < boot - LONGEST_LEAP) {
            self.restart(now, root.max(last));
        }
    }

    /// Whether it has begun to doubt itself, and needs more word from the root to decide.
    pub fn is_undecided(self) -> bool {
        self.doubt_since.is_some_and(|since| self.steered_at - since < DEPOT_CLOCK_WAIT)
    }

    /// A quiet depot hears the root's time this much less often, so each time it must be allowed to lose more.
    pub fn set_rest(&mut self, rest: Duration) {
        self.rest = rest;
    }

    /// `root` is the root's wall time, less however long it took to arrive. Unless it `is_timely`, that may have been long.
    pub fn steer(&mut self, now: Now, root: Time, is_timely: bool) {
        let (log, wall) = (self.at(now), now.wall.to_time());
        let lead = Duration::between(root, wall);
        let earliest = if (Duration::ZERO..CLOCKS_AGREE).contains(&lead) { wall } else { root };
        let latest = if (Duration::ZERO..ROOT_TIME_DELAY).contains(&lead) { wall } else { root };
        self.restart(now, log);

        self.root = (root >= YEAR_2000).then(|| ClockOffset::new(root, now.mono));
        self.is_root_timely = is_timely;
        if (-CLOCKS_AGREE..ROOT_TIME_DELAY).contains(&lead) {
            self.agreed = Some(now.wall_offset());
        }
        self.is_confirmed = root >= YEAR_2000 && log >= root - CLOCKS_AGREE;
        self.is_far_ahead = root >= YEAR_2000 && log > root + FAR_AHEAD;

        let supported = lead.abs() < CLOCKS_AGREE || (earliest - CLOCKS_AGREE..=latest).contains(&log);
        if supported {
            self.doubt_since = None;
        } else if now.mono - *self.doubt_since.get_or_insert(now.mono) < DEPOT_CLOCK_WAIT {
            return;
        }
        // It is the log that is behind if the wall clock is about where the root is, though too far off to spare it the wait.
        let is_seconded = lead.abs() < ROOT_TIME_DELAY;
        if log > latest {
            // With no wall clock to go by, a late word cannot show that the log is ahead.
            let latest = if is_timely || latest == wall { latest } else { (root + ROOT_TIME_DELAY).min(log) };
            self.excess = Duration::between(latest, log).min((DEPOT_CLOCK_WAIT + self.rest) / Self::SLEW);
        } else if supported || is_seconded || self.agreed.is_none() || earliest <= log + LONGEST_LEAP {
            self.offset += Duration::between(log, earliest).max(Duration::ZERO);
        } else {
            tracing::error!(log, root, "the root's clock is over a day ahead of this depot's; correct one of them");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tiertrack_query::Millis;

    const T: Time = 1_800_000_000_000;
    const HOUR: Millis = 3_600_000;

    /// How far from true time the log clock ends up, after one heartbeat with true clocks and a minute of heartbeats with these.
    fn error_after_a_minute(wall_error: Millis, root_error: Millis) -> Millis {
        let at = |mono| Now::from_millis(mono, T + mono + wall_error);
        let mut clock = LogClock::new(Now::from_millis(0, T), Some(T - 5000));
        clock.steer(Now::from_millis(0, T), T, true);
        for mono in (4000..=60_000).step_by(4000) {
            clock.steer(at(mono), T + mono + root_error, true);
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
    fn log_time_that_is_days_behind_follows_a_root_that_its_wall_clock_nearly_agrees_with() {
        assert!((48 * HOUR..=48 * HOUR + 7000).contains(&error_after_a_minute(48 * HOUR + 7000, 48 * HOUR)));
    }

    #[test]
    fn a_wall_clock_that_goes_wrong_again_does_not_make_a_log_that_is_ahead_the_date() {
        for error in [HOUR, 2 * HOUR, 900 * HOUR] {
            let mut clock = LogClock::new(Now::from_millis(0, T + HOUR), Some(T - 5000));
            clock.commit();
            clock.steer(Now::from_millis(1000, T + 1000), T + 1000, true);
            let now = Now::from_millis(2000, T + 2000 + error);
            assert_eq!((clock.date(now), clock.lead(now)), (T + 2000, clock.at(now) - (T + 2000)));
        }
    }

    /// Whether a depot that was down this long takes readings at once, and its error on first hearing the root and later.
    fn boot(downtime: Millis, wall_error: Millis) -> (bool, Millis, Millis) {
        let at = |mono| Now::from_millis(mono, T + mono + wall_error);
        let mut clock = LogClock::new(at(0), Some(T - downtime));
        let was_set = clock.is_set();
        clock.set(at(100), T + 100);
        let first = clock.at(at(100)) - (T + 100);
        (4000..=20_000).step_by(4000).for_each(|mono| clock.steer(at(mono), T + mono, true));
        assert!(clock.is_confirmed);
        (was_set, first, clock.at(at(20_000)) - (T + 20_000))
    }

    #[test]
    fn a_clock_that_does_not_fit_the_log_is_set_by_the_root() {
        for (downtime, wall_error) in [(HOUR, -T), (HOUR, -2 * HOUR), (HOUR, 9000 * HOUR), (9000 * HOUR, 0)] {
            assert_eq!(boot(downtime, wall_error), (false, 0, 0));
        }
    }

    #[test]
    fn a_clock_that_is_days_ahead_is_taken_back_before_it_is_used() {
        assert_eq!(boot(HOUR, 72 * HOUR), (true, 0, 0));
    }

    /// A machine with no battery may start from the time at which it was shut down.
    #[test]
    fn a_clock_that_stood_still_for_a_year_catches_up() {
        assert_eq!(boot(9000 * HOUR, -9000 * HOUR), (true, -9000 * HOUR, 0));
    }
}
