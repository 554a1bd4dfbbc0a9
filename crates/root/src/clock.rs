//! The root's idea of wall time.
//!
//! A follower goes by the leader's time, whatever its own clock says, so the group has one time. Every depot's log follows
//! that and can never go back, so the leader does not take its own machine's word for it:
//!
//! - A clock at boot that is over a day from the time last recorded in the replicated state is put to a *vote* of the
//!   hubs' wall clocks. Depots have no vote, since their log times came from the root in the first place. Until the vote
//!   is counted the clock carries on from the last time that was known.
//! - Any other clock at boot is usually right, so answers go by it after a moment. But it dates no change until a *poll* of the
//!   hubs and the other roots has seconded or overruled it, and steers no depot meanwhile. One that is within a minute of
//!   the recorded time is polled at once only if some machine objects, which saves traffic when there is least to spare.
//! - Until another machine has agreed with this one's clock, the poll is repeated, and the time that most agree on is
//!   taken. So a wrong time does not outlast the clock that it came from, even if it was passed from leader to leader.
//! - After that, a step is believed once it has lasted, and only if the others have made it too. One of over a day is put
//!   to a vote. Depots hear of a step forward before answers show it, or all would be stale until they had followed.
//! - NTP usually steps a clock soon after boot. So an early step need not last if it is small or backward, and the others
//!   agree with it. Answers show a small one as soon as no depot is behind it.

use std::collections::BTreeMap;

use tiertrack_query::{HubId, Time};

use super::command::RootId;
use tiertrack_protocol::Now;
use tiertrack_protocol::clock::YEAR_2000;
use tiertrack_protocol::time::{ClockOffset, Duration, Mono, Wall};
use tiertrack_protocol::timing::{
    CLOCK_GRAIN, CLOCK_STEP_NOTICE, CLOCKS_AGREE, CLOCKS_SECOND, FIRST_OPINION, GATHER_VOTES, LONGEST_DOWNTIME,
    LONGEST_LEAP, POLL_EVERY, ROOT_CLOCK_WAIT, SMALL_CLOCK_STEP, VOTES_AGREE, WAIT_FOR_SECOND, WAIT_FOR_VOTERS,
};

/// Another machine whose clock has been read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Voter {
    Hub(HubId),
    Root(RootId),
}

#[derive(Clone, Debug)]
pub struct SteadyClock {
    /// Wall time less monotonic time. All times below are kept in this form.
    offset: ClockOffset,
    doubt_since: Option<Mono>,
    /// The last step forward, and when answers start to show it.
    leap: (Duration, Mono),
    slowest_log: Option<ClockOffset>,
    fastest_log: Option<ClockOffset>,
    /// When the clock at boot was compared with the recorded time, and what that was.
    checked: Option<(Mono, Option<Time>)>,
    vote: Option<Vote>,
    poll: Option<Vote>,
    /// When the last poll closed, and this machine's clock then.
    polled: Option<(Mono, ClockOffset)>,
    /// If the clock at boot was within a minute of the recorded time, until when an objection to it is waited for.
    objections_until: Option<Mono>,
    /// This machine's clock and another's have agreed on the time that is in use.
    is_confirmed: bool,
    /// While it follows a leader, whether that was sure of the time when last heard.
    led: Option<bool>,
    /// The last leader that it followed was sure of the time.
    was_given_sure: bool,
    started: Mono,
}

#[derive(Clone, Debug)]
struct Vote {
    /// If so, the root's own time leaves out however long it was down, and is only a lower bound.
    at_boot: bool,
    opened_at: Mono,
    /// `None` until someone has answered.
    closes_at: Option<Mono>,
    clocks: BTreeMap<Voter, ClockOffset>,
}

impl SteadyClock {
    pub fn new(now: Now) -> SteadyClock {
        SteadyClock {
            offset: now.wall_offset(),
            doubt_since: None,
            leap: (Duration::ZERO, now.mono),
            slowest_log: None,
            fastest_log: None,
            checked: None,
            vote: None,
            poll: None,
            polled: None,
            objections_until: None,
            is_confirmed: true,
            led: None,
            was_given_sure: false,
            started: now.mono,
        }
    }

    /// Call with [`super::State::recorded_time`] once the state is up to date, before leading or answering. Only the
    /// first call does anything. With no recorded time the clock is believed.
    pub fn check(&mut self, now: Now, recorded: Option<Time>) {
        if self.checked.is_some() {
            return;
        }
        self.checked = Some((now.mono, recorded));
        let own = self.read(now).wall.to_time();
        if own < YEAR_2000 || recorded.is_some_and(|recorded| Duration::between(recorded, own).abs() > LONGEST_LEAP) {
            tracing::warn!(
                own,
                recorded,
                "this root's clock is far from the last recorded time; asking other machines"
            );
            self.offset = ClockOffset::new(recorded.unwrap_or(0), now.mono);
            (self.vote, self.poll, self.is_confirmed) = (Some(Vote::open(now, true)), None, false);
        } else if let Some(recorded) = recorded {
            let fits = Duration::between(recorded, own).abs() <= VOTES_AGREE;
            self.objections_until = fits.then_some(now.mono + WAIT_FOR_SECOND);
            (self.poll, self.is_confirmed) = ((!fits).then(|| Vote::open(now, true)), false);
            self.polled = Some((now.mono, now.wall_offset()));
        }
    }

    /// Whether it wants to [`SteadyClock::hear`] other machines' clocks.
    pub fn is_asking(&self) -> bool {
        self.vote.is_some() || self.poll.is_some()
    }

    /// `wall` is that machine's time, less however long it took to arrive.
    pub fn hear(&mut self, now: Now, voter: Voter, wall: Wall) {
        let offset = ClockOffset::new(wall.to_time().clamp(0, tiertrack_protocol::cursor::END_OF_TIME), now.mono);
        // The roots are likely to share a time server, so the hubs have the first say.
        let is_hub = matches!(voter, Voter::Hub(_));
        let (agrees, fits) = ((offset - self.offset).abs() <= CLOCKS_SECOND, self.objections_until.is_some());
        if self.vote.is_none() && agrees && self.is_own(now) && (is_hub || fits) {
            (self.poll, self.is_confirmed) = (None, true);
        } else if !agrees && !self.is_confirmed && self.objections_until.take().is_some() {
            self.poll = Some(Vote::open(now, true));
        }
        if let Some(vote) = self.vote.as_mut().filter(|_| is_hub).or(self.poll.as_mut()) {
            vote.closes_at = vote.closes_at.or(is_hub.then_some(now.mono + GATHER_VOTES));
            vote.clocks.entry(voter).and_modify(|old| *old = offset.max(*old)).or_insert(offset);
        }
    }

    /// For followers: the time that it answers by, if any, and whether that is confirmed.
    pub fn told(&mut self, now: Now) -> Option<(Time, bool)> {
        (self.can_answer(now) && self.is_usable()).then(|| (self.shown(now), self.confirmed(now).is_some()))
    }

    /// Takes what the leader has [`SteadyClock::told`], which was read at some moment in the last `took`.
    pub fn follow(&mut self, now: Now, leaders: Option<(Time, bool)>, took: Duration) {
        let Some((time, is_sure)) = leaders else { return self.led = self.led.and(Some(false)) };
        let earliest = ClockOffset::new(time.clamp(0, tiertrack_protocol::cursor::END_OF_TIME), now.mono);
        if !(earliest - CLOCK_GRAIN..=earliest + took + CLOCK_GRAIN).contains(&self.offset) {
            self.offset = earliest;
        }
        if self.led.is_none() && !self.is_own(now) {
            tracing::warn!(own = now.wall.to_time(), used = time, "this root's clock differs from the leader's");
        }
        (self.vote, self.poll, self.polled, self.doubt_since) = (None, None, None, None);
        (self.objections_until, self.was_given_sure) = (None, is_sure);
        (self.leap.0, self.is_confirmed, self.led) = (Duration::ZERO, is_sure && self.is_own(now), Some(is_sure));
    }

    /// Call while this root leads.
    pub(super) fn lead(&mut self, now: Now) {
        self.led = None;
        self.read(now);
    }

    /// Takes the slowest log clock of the depots that are reporting. A correction of under a minute needs notice only until that has
    /// followed it.
    pub(super) fn note_slowest_log(&mut self, now: Now, slowest: Option<ClockOffset>) {
        self.slowest_log = slowest;
        if self.leap.0 <= VOTES_AGREE && !self.is_a_log_behind(self.offset) {
            self.leap.1 = self.leap.1.min(now.mono);
        }
    }

    /// Takes the fastest log clock of the depots that are reporting.
    pub(super) fn note_fastest_log(&mut self, fastest: Option<ClockOffset>) {
        self.fastest_log = fastest;
    }

    fn is_a_log_behind(&self, offset: ClockOffset) -> bool {
        self.slowest_log.is_some_and(|log| offset - log > CLOCKS_AGREE)
    }

    /// `now`, with its wall time steadied.
    pub fn read(&mut self, now: Now) -> Now {
        if self.led.is_none() {
            self.close_poll_if_due(now);
            self.weigh_step(now);
            self.open_poll_if_due(now);
        }
        Now { mono: now.mono, wall: Wall::from_millis(self.offset.at(now.mono)) }
    }

    fn open_poll_if_due(&mut self, now: Now) {
        if self.is_asking() || (self.is_confirmed && self.is_own(now)) {
            return;
        }
        let is_news = self.polled.is_none_or(|(_, own)| (own - now.wall_offset()).abs() > SMALL_CLOCK_STEP);
        let last = self.polled.map(|(at, _)| at).max(self.doubt_since.filter(|_| self.is_confirmed));
        if (is_news && self.may_be_corrected(now)) || last.is_none_or(|at| now.mono - at >= POLL_EVERY) {
            self.poll = Some(Vote::open(now, false));
        }
    }

    fn close_poll_if_due(&mut self, now: Now) {
        let (own, current) = (now.wall_offset(), self.offset);
        let Some(poll) = self.poll.take_if(|poll| poll.is_over(now, current)) else { return };
        // Most machines may be out of reach just after an election, so one other is too few to undo the group's date.
        let is_rash = |chosen: ClockOffset| {
            let seconds = poll.clocks.values().filter(|&&other| (other - chosen).abs() <= VOTES_AGREE).count();
            self.was_given_sure && (chosen - current).abs() > LONGEST_LEAP && seconds < 2
        };
        let agreed = poll.agreed(own, current).filter(|&chosen| !is_rash(chosen)).or_else(|| self.break_tie(&poll));
        if let Some(chosen) = agreed.filter(|&chosen| chosen != current && self.may_be_corrected(now)) {
            let is_leap = !poll.at_boot && (chosen - current > VOTES_AGREE || self.is_a_log_behind(chosen));
            self.move_to(now, chosen, if is_leap { CLOCK_STEP_NOTICE } else { Duration::ZERO });
            self.is_confirmed = chosen == own;
        }
        let is_backed = poll.clocks.values().any(|&other| (other - self.offset).abs() <= CLOCKS_SECOND);
        if self.is_own(now) {
            self.is_confirmed |= agreed.is_some() && poll.closes_at.is_some();
        } else if agreed.map_or(is_backed, |chosen| chosen != own) {
            let (own, used) = (now.wall.to_time(), self.offset.at(now.mono));
            tracing::error!(own, used, "this root's clock is wrong; correct it");
            self.doubt_since = Some(now.mono);
        }
        self.polled = Some((now.mono, own));
    }

    /// A clock that a poll at boot has heard, if that carries on from the recorded time, and this one neither does nor is seconded.
    /// A machine with no clock of its own always carries on so. The logs must bear it out, unless it is the only one that was heard.
    /// That loses only if even the slowest log agrees with this clock, which can then take none of them ahead.
    fn break_tie(&self, poll: &Vote) -> Option<ClockOffset> {
        let (checked_at, recorded) = self.checked?;
        let fits = |offset: ClockOffset| {
            recorded.is_some_and(|it| {
                (-CLOCKS_SECOND..=VOTES_AGREE).contains(&Duration::between(it, offset.at(checked_at)))
            })
        };
        let others = poll.clocks.values().copied();
        let is_seconded = others.clone().any(|other| (other - self.offset).abs() <= VOTES_AGREE && !fits(other));
        let is_near =
            |log: Option<ClockOffset>, to: ClockOffset| log.is_some_and(|log| (log - to).abs() <= CLOCKS_SECOND);
        let is_borne_out = |other: ClockOffset| {
            (poll.clocks.len() == 1 && !is_near(self.slowest_log, self.offset)) || is_near(self.fastest_log, other)
        };
        let fitting = others.filter(|&other| fits(other) && is_borne_out(other)).min();
        fitting.filter(|_| poll.at_boot && !fits(self.offset) && !is_seconded)
    }

    fn weigh_step(&mut self, now: Now) {
        let own = now.wall_offset();
        let step = own - self.offset;
        if step.abs() <= SMALL_CLOCK_STEP && (self.vote.is_none() || now.wall.to_time() >= YEAR_2000) {
            (self.offset, self.doubt_since, self.vote) = (own, None, None);
        } else if let Some(vote) = self.vote.take_if(|vote| vote.can_be_counted(now, self.offset)) {
            let chosen = vote.count(now, self.offset);
            if chosen != own {
                tracing::error!(
                    own = now.wall.to_time(),
                    used = chosen.at(now.mono),
                    "this root's clock is wrong; correct it"
                );
            }
            self.move_to(now, chosen, if vote.at_boot { Duration::ZERO } else { CLOCK_STEP_NOTICE });
            (self.is_confirmed, self.polled) = (chosen == own, Some((now.mono, own)));
        } else if self.vote.is_none() && now.mono - *self.doubt_since.get_or_insert(now.mono) >= ROOT_CLOCK_WAIT {
            match step.abs() <= LONGEST_LEAP {
                true => self.move_to(now, own, CLOCK_STEP_NOTICE),
                false => (self.vote, self.poll) = (Some(Vote::open(now, false)), None),
            }
        }
    }

    /// The time that answers are given at, if it is sure enough to date a change by.
    pub fn confirmed(&mut self, now: Now) -> Option<Time> {
        let time = self.read(now).wall.to_time();
        let may_move = self.poll.as_ref().is_some_and(|poll| {
            let is_unanswered = poll.clocks.is_empty() && now.mono - poll.opened_at >= WAIT_FOR_SECOND;
            self.may_be_corrected(now) && (poll.at_boot || !is_unanswered)
        }) || (!self.is_confirmed && Some(now.mono) < self.objections_until);
        let is_shown = now.mono >= self.leap.1 || self.leap.0 == Duration::ZERO;
        (self.is_usable() && self.led != Some(false) && !may_move && is_shown).then_some(time)
    }

    /// Whether answers may be given.
    pub fn can_answer(&mut self, now: Now) -> bool {
        self.read(now);
        // A clock that is about to be overruled would show every depot as stale.
        let agreed =
            self.poll.as_ref().filter(|it| it.at_boot).and_then(|it| it.agreed(now.wall_offset(), self.offset));
        let is_losing = agreed.is_some_and(|chosen| chosen != self.offset);
        // So would one that nobody has had time to contradict.
        let wait = if self.poll.is_some() { GATHER_VOTES + FIRST_OPINION } else { FIRST_OPINION };
        let is_new =
            self.led.is_none() && !self.is_confirmed && self.checked.is_some_and(|(at, _)| now.mono - at < wait);
        self.is_usable() && !is_losing && !is_new || self.is_alone(now)
    }

    /// The time that answers are given at.
    pub fn shown(&mut self, now: Now) -> Time {
        let time = self.read(now).wall.to_time();
        if self.is_alone(now) {
            // Every depot is stale whatever the time is, and a long shutdown is likelier than a clock that is ahead.
            return time.max(now.wall.to_time());
        }
        time - if now.mono < self.leap.1 { self.leap.0 } else { Duration::ZERO }
    }

    /// Whether the time in use is this machine's.
    fn is_own(&self, now: Now) -> bool {
        (now.wall_offset() - self.offset).abs() <= SMALL_CLOCK_STEP
    }

    /// Whether a poll may change the time at once.
    fn may_be_corrected(&self, now: Now) -> bool {
        let is_early = now.mono - self.started < ROOT_CLOCK_WAIT;
        !self.is_confirmed || (is_early && now.wall_offset() - self.offset <= VOTES_AGREE)
    }

    fn is_usable(&self) -> bool {
        self.checked.is_some() && self.vote.as_ref().is_none_or(|vote| !vote.at_boot)
    }

    fn is_alone(&self, now: Now) -> bool {
        let is_unanswered = |vote: &Vote| vote.closes_at.is_none() && now.mono - vote.opened_at >= WAIT_FOR_VOTERS;
        self.vote.as_ref().is_some_and(|vote| vote.at_boot && is_unanswered(vote))
    }

    fn move_to(&mut self, now: Now, offset: ClockOffset, notice: Duration) {
        self.leap = ((offset - self.offset).max(Duration::ZERO), now.mono + notice);
        (self.offset, self.doubt_since) = (offset, None);
    }
}

impl Vote {
    fn open(now: Now, at_boot: bool) -> Vote {
        Vote { at_boot, opened_at: now.mono, closes_at: None, clocks: BTreeMap::new() }
    }

    /// Whether a poll has waited long enough.
    fn is_over(&self, now: Now, current: ClockOffset) -> bool {
        let Some(closes_at) = self.closes_at else {
            return now.mono - self.opened_at >= WAIT_FOR_VOTERS && !(self.at_boot && self.clocks.is_empty());
        };
        // Hubs come back one by one, so a poll at boot that has decided nothing stays open for the slower ones.
        let is_undecided = self.at_boot && self.agreed(now.wall_offset(), current).is_none();
        now.mono >= closes_at + if is_undecided { WAIT_FOR_VOTERS } else { Duration::ZERO }
    }

    /// The time that most of the hubs agree on, or failing that most machines, and at least two. It is `own` or `current`
    /// if it is close to one of those. Otherwise it must be within a day of `current`, which fits the recorded time.
    fn agreed(&self, own: ClockOffset, current: ClockOffset) -> Option<ClockOffset> {
        let among = |mut clocks: Vec<ClockOffset>| {
            clocks.sort_unstable();
            let median = *clocks.get(clocks.len() / 2)?;
            let (error, own_error) = ((median - current).abs(), (median - own).abs());
            let spread = if error <= SMALL_CLOCK_STEP { CLOCKS_SECOND } else { VOTES_AGREE.min(error / 2) };
            let agreeing = clocks.iter().filter(|&&offset| (offset - median).abs() <= spread).count();
            if agreeing < 2 || 2 * agreeing <= clocks.len() {
                None
            } else if own_error <= CLOCKS_SECOND.min(error / 2) && own.at(self.opened_at) >= YEAR_2000 {
                Some(own)
            } else {
                (error <= LONGEST_LEAP).then_some(if error <= CLOCKS_SECOND { current } else { median })
            }
        };
        let hubs = self.clocks.iter().filter(|(voter, _)| matches!(voter, Voter::Hub(_))).map(|(_, &offset)| offset);
        // A clock that is in use is what is being judged, and has no say.
        let stepped = ((own - current).abs() > SMALL_CLOCK_STEP).then_some(own);
        among(hubs.collect()).or_else(|| among(self.clocks.values().copied().chain(stepped).collect()))
    }

    /// Whether a vote has waited long enough. The first hub to answer may be a thief, so the slower ones are waited for before
    /// a clock that stands alone moves the time on by over a minute.
    fn can_be_counted(&self, now: Now, current: ClockOffset) -> bool {
        let is_lone_leap = || {
            let chosen = self.count(now, current);
            let clocks = self.clocks.values().copied().chain([now.wall_offset()]);
            chosen - current > VOTES_AGREE && clocks.filter(|&it| (it - chosen).abs() <= VOTES_AGREE).count() < 2
        };
        self.closes_at.is_some_and(|at| at <= now.mono && (at + WAIT_FOR_VOTERS <= now.mono || !is_lone_leap()))
    }

    /// The time that most clocks agree on. A clock that stands alone counts only at boot, and only if an ordinary
    /// shutdown explains it. Ties go to the earlier time, because a log can catch up but cannot go back.
    fn count(&self, now: Now, current: ClockOffset) -> ClockOffset {
        let (own, running) = (now.wall_offset(), (!self.at_boot).then_some(current));
        let mut clocks: Vec<ClockOffset> = self.clocks.values().copied().chain([own]).chain(running).collect();
        clocks.retain(|offset| offset.at(now.mono) >= YEAR_2000);
        clocks.sort_unstable();
        let agreeing = |with: ClockOffset| {
            let from = clocks.partition_point(|&offset| offset < with - VOTES_AGREE);
            &clocks[from..clocks.partition_point(|&offset| offset <= with + VOTES_AGREE)]
        };
        let is_likely = |offset: ClockOffset| match self.at_boot {
            true => current.at(now.mono) < YEAR_2000 || (-VOTES_AGREE..=LONGEST_DOWNTIME).contains(&(offset - current)),
            false => offset == current,
        };
        // Clocks that are not kept by NTP drift minutes apart in a long shutdown, and still agree on the date.
        let is_seconded =
            |offset: ClockOffset| clocks.iter().filter(|&&other| (other - offset).abs() <= LONGEST_LEAP).count() > 1;
        let candidates = clocks.iter().rev().copied().filter(|&offset| is_seconded(offset) || is_likely(offset));
        let rank =
            |&offset: &ClockOffset| (agreeing(offset).len(), is_likely(offset), offset == own && is_seconded(own));
        let Some(winner) = candidates.max_by_key(rank) else { return current };
        let majority = agreeing(winner);
        let preferred = running.into_iter().chain([own]).find(|offset| majority.contains(offset));
        preferred.unwrap_or(majority[(majority.len() - 1) / 2])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tiertrack_query::Millis;

    const T: Time = 1_800_000_000_000;
    const HOUR: Millis = 3_600_000;
    const YEAR: Millis = 8760 * HOUR;

    /// How far from true time a root ends up that was down this long, given its own clock's error and the hubs'.
    fn error_after_boot(downtime: Millis, own: Millis, hubs: &[Millis]) -> Millis {
        let at = |mono| Now::from_millis(mono, T + mono + own);
        let mut clock = SteadyClock::new(at(0));
        clock.check(at(0), Some(T - downtime));
        (0..)
            .zip(hubs)
            .for_each(|(hub, error)| clock.hear(at(100), Voter::Hub(hub), Wall::from_millis(T + 100 + error)));
        // A hub is not believed at once if no other clock agrees with it.
        let is_lone = matches!(hubs, [only] if (only - own).abs() > 60_000 && *only < YEAR);
        let due = if is_lone { 12_100 } else { 3000 };
        assert!(!clock.can_answer(at(200)) && clock.can_answer(at(due)));
        clock.shown(at(due)) - (T + due)
    }

    #[test]
    fn the_root_believes_a_step_only_once_it_has_lasted() {
        let mut clock = SteadyClock::new(Now::from_millis(0, T));
        let mut error_at = |mono| clock.read(Now::from_millis(mono, T + mono + HOUR)).wall.to_time() - (T + mono);
        assert_eq!((error_at(1000), error_at(500_000), error_at(601_000)), (0, 0, HOUR));
    }

    #[test]
    fn a_clock_that_is_corrected_soon_after_boot_is_believed_once_others_agree() {
        let hubs = [Voter::Hub(0), Voter::Hub(1)];
        let error_after_step = |before: Millis, after: Millis, voters: &[Voter]| {
            let at = |mono| Now::from_millis(mono, T + mono + after);
            let mut clock = SteadyClock::new(Now::from_millis(0, T + before));
            clock.read(at(20_000));
            voters.iter().for_each(|&voter| clock.hear(at(20_100), voter, Wall::from_millis(T + 20_000)));
            let shown = clock.shown(at(23_000));
            assert_eq!(clock.is_asking(), voters.is_empty());
            shown - (T + 23_000)
        };
        for error in [5000, -5000] {
            for voters in [&hubs[..], &hubs[..1]] {
                assert_eq!([error_after_step(error, 0, voters), error_after_step(0, error, voters)], [0, 0]);
            }
            assert_eq!(error_after_step(error, 0, &[]), error);
        }
    }

    #[test]
    fn a_root_that_boots_years_out_takes_the_time_from_the_hubs() {
        for own in [-T, -3 * YEAR, 48 * HOUR, YEAR] {
            assert_eq!(error_after_boot(HOUR, own, &[0]), 0);
            assert_eq!(error_after_boot(HOUR, own, &[own, 0, 0, 0, -HOUR]), 0);
        }
    }

    #[test]
    fn the_first_hub_to_answer_does_not_move_a_root_days_ahead_while_others_are_on_their_way() {
        let at = |mono| Now::from_millis(mono, T + mono - 3 * YEAR);
        for (has_second, fast) in
            [true, false].into_iter().flat_map(|it| [HOUR, 20 * HOUR, 72 * HOUR].map(|by| (it, by)))
        {
            let error = if has_second { 0 } else { fast };
            let mut clock = SteadyClock::new(at(0));
            clock.check(at(0), Some(T - 60_000));
            clock.hear(at(100), Voter::Hub(0), Wall::from_millis(T + 100 + fast));
            assert_eq!(clock.confirmed(at(9000)), None);
            has_second.then(|| clock.hear(at(9000), Voter::Hub(1), Wall::from_millis(T + 9000)));
            assert_eq!(clock.confirmed(at(12_100)), Some(T + 12_100 + error));
        }
    }

    #[test]
    fn two_wrong_clocks_that_are_hours_apart_do_not_close_a_vote_early() {
        let at = |mono| Now::from_millis(mono, T + mono + 30 * HOUR);
        let mut clock = SteadyClock::new(at(0));
        clock.check(at(0), Some(T - 60_000));
        clock.hear(at(100), Voter::Hub(0), Wall::from_millis(T + 100 + 10 * HOUR));
        assert_eq!(clock.confirmed(at(5000)), None);
        (1..3).for_each(|hub| clock.hear(at(5000), Voter::Hub(hub), Wall::from_millis(T + 5000)));
        assert_eq!(clock.confirmed(at(6000)), Some(T + 6000));
    }

    /// The error in the time that depots are given by a root that starts from a record two minutes old.
    fn error_after_short_outage(own: Millis, others: &[(Voter, Millis)]) -> Millis {
        let at = |mono| Now::from_millis(mono, T + mono + own);
        let mut clock = SteadyClock::new(at(0));
        clock.check(at(0), Some(T - 120_000));
        assert!(!clock.can_answer(at(0)) && clock.is_asking() && clock.confirmed(at(0)).is_none());
        others.iter().for_each(|&(voter, error)| clock.hear(at(100), voter, Wall::from_millis(T + 100 + error)));
        assert!(own == 0 || !clock.can_answer(at(200)));
        assert!(own != 0 || clock.can_answer(at(2500)));
        let known = clock.confirmed(at(13_000)).expect("the vote is over");
        assert!(!clock.is_asking() && clock.shown(at(13_000)) == known);
        known - (T + 13_000)
    }

    #[test]
    fn a_root_that_boots_minutes_out_is_overruled_before_any_depot_hears_it() {
        let hub = Voter::Hub;
        for own in [90_000, HOUR, -HOUR, -24 * HOUR] {
            assert_eq!(error_after_short_outage(own, &[(hub(0), 0), (hub(1), 0), (hub(2), -YEAR)]), 0);
            assert_eq!(error_after_short_outage(own, &[(Voter::Root(1), 0), (Voter::Root(2), 0)]), 0);
        }
    }

    #[test]
    fn a_true_clock_at_boot_stands_against_one_hub_or_hubs_that_differ_or_are_years_out() {
        for hubs in [&[HOUR][..], &[HOUR, -HOUR], &[HOUR, HOUR, 0], &[-T, -T], &[YEAR, YEAR]] {
            let hubs: Vec<_> = (0..).map(Voter::Hub).zip(hubs.iter().copied()).collect();
            assert_eq!(error_after_short_outage(0, &hubs), 0);
        }
    }

    #[test]
    fn a_lone_hub_overrules_a_root_if_only_its_clock_carries_on_from_the_recorded_time() {
        let at = |mono| Now::from_millis(mono, T + mono + HOUR);
        let mut clock = SteadyClock::new(at(0));
        clock.check(at(0), Some(T - 5000));
        clock.hear(at(100), Voter::Hub(0), Wall::from_millis(T + 100));
        assert_eq!(clock.shown(at(13_000)), T + 13_000);
    }

    /// One depot shares the root's error. The other's log is true, and is first reported before the poll closes, or after.
    #[test]
    #[should_panic(expected = "the root stays ahead")]
    fn known_issue_a_root_that_boots_ahead_beats_a_lone_true_hub_if_the_logs_that_are_reported_are_ahead_too() {
        let error_if_true_depot_reports_from = |from: Millis| {
            let at = |mono| Now::from_millis(mono, T + mono + HOUR);
            let mut clock = SteadyClock::new(at(0));
            clock.check(at(0), Some(T - 5000));
            for mono in (1000..=90_000).step_by(1000) {
                let (now, truth) = (at(mono), ClockOffset::new(T + mono, at(mono).mono));
                clock.note_slowest_log(now, Some(if mono >= from { truth } else { now.wall_offset() }));
                clock.note_fastest_log(Some(now.wall_offset()));
                clock.hear(now, Voter::Hub(0), Wall::from_millis(T + mono));
                clock.lead(now);
            }
            clock.confirmed(at(90_000)).unwrap() - (T + 90_000)
        };
        assert_eq!(error_if_true_depot_reports_from(0), 0);
        assert_eq!(error_if_true_depot_reports_from(20_000), 0, "the root stays ahead");
    }

    #[test]
    fn a_follower_never_answers_by_its_own_wrong_clock_while_the_leader_is_unsure() {
        let at = |mono| Now::from_millis(mono, T + mono + 40_000);
        let mut clock = SteadyClock::new(at(0));
        clock.check(at(0), Some(T));
        assert!(!clock.can_answer(at(0)));
        clock.follow(at(10), Some((T + 10, false)), Duration::ZERO);
        assert_eq!((clock.can_answer(at(20)), clock.shown(at(20)), clock.confirmed(at(20))), (true, T + 20, None));
    }

    /// The error in the time of a root that takes over from a leader that was sure of `given`, once it has polled these machines.
    fn error_after_taking_over(given: Millis, own: Millis, others: &[(Voter, Millis)]) -> Millis {
        let at = |mono| Now::from_millis(mono, T + mono + own);
        let mut clock = SteadyClock::new(at(0));
        clock.check(at(0), Some(T + given));
        clock.follow(at(100), Some((T + 100 + given, true)), Duration::ZERO);
        clock.lead(at(20_000));
        others.iter().for_each(|&(voter, error)| clock.hear(at(20_100), voter, Wall::from_millis(T + 20_100 + error)));
        clock.read(at(35_000)).wall.to_time() - (T + 35_000)
    }

    #[test]
    fn a_new_leader_and_one_hub_that_are_years_out_together_do_not_move_the_groups_time() {
        for error in [-3 * YEAR, 10 * YEAR] {
            assert_eq!(error_after_taking_over(0, error, &[(Voter::Hub(0), error), (Voter::Root(1), 0)]), 0);
            assert_eq!(error_after_taking_over(0, error, &[(Voter::Hub(0), error)]), 0);
        }
    }

    #[test]
    fn a_new_leader_leaves_a_time_that_is_years_out_if_two_others_agree_with_it() {
        let (hub, root) = (Voter::Hub, Voter::Root);
        for others in [[hub(0), hub(1)], [hub(0), root(1)], [root(1), root(2)]] {
            assert_eq!(error_after_taking_over(YEAR, 0, &others.map(|voter| (voter, 0))), 0);
        }
        assert_eq!(error_after_taking_over(HOUR, 0, &[(hub(0), 0)]), 0);
    }

    #[test]
    fn a_long_shutdown_is_believed_once_a_hub_agrees() {
        assert_eq!(error_after_boot(YEAR, 0, &[-700]), 0);
        assert_eq!(error_after_boot(YEAR, 0, &[-HOUR]), 0);
        assert_eq!(error_after_boot(YEAR, -T, &[0, 0]), 0);
    }

    #[test]
    fn with_no_credible_clock_the_root_carries_on_from_the_recorded_time() {
        assert_eq!(error_after_boot(HOUR, -T, &[-T, -T]), -HOUR);
        assert_eq!(error_after_boot(HOUR, YEAR, &[2 * YEAR]), -HOUR);
    }

    #[test]
    fn a_root_without_hubs_answers_by_its_own_clock_but_passes_it_to_nobody() {
        let at = |mono| Now::from_millis(mono, T + mono);
        let mut clock = SteadyClock::new(at(0));
        clock.check(at(0), Some(T - YEAR));
        assert!(clock.can_answer(at(10_000)) && clock.is_asking());
        assert_eq!((clock.shown(at(10_000)), clock.confirmed(at(10_000))), (T + 10_000, None));
    }

    #[test]
    fn a_step_of_years_is_believed_only_if_the_hubs_have_made_it_too() {
        for hubs in [0, YEAR] {
            let at = |mono| Now::from_millis(mono, T + mono + YEAR);
            let mut clock = SteadyClock::new(Now::from_millis(0, T));
            assert_eq!([1000, 601_000].map(|mono| clock.read(at(mono)).wall.to_time() - (T + mono)), [0, 0]);
            clock.hear(at(602_000), Voter::Hub(0), Wall::from_millis(T + 602_000 + hubs));
            assert_eq!(clock.read(at(605_000)).wall.to_time() - (T + 605_000), hubs);
        }
    }
}
