//! The root's idea of wall time.
//!
//! Every depot's log follows it and can never go back, so it does not take its own machine's word for a large change:
//!
//! - A step of up to a day is believed once it has lasted. Depots hear of a step forward before answers show it, or all
//!   would be stale until they had followed.
//! - A greater step, or a clock at boot that is over a day from the time last recorded in the replicated state, is put
//!   to a vote. The leader asks the hubs for their wall clocks, and a follower asks the leader. Depots have no vote,
//!   since their log times came from the root in the first place.
//!
//! Until the vote is counted the clock carries on from the last time that was known, and depots are not steered.
//!
//! A clock at boot that is over a minute from the recorded time, but under a day, is usually right, since the roots may
//! have been down that long. So answers go by it at once, but depots are not steered until another machine has seconded
//! it, or the leader or several hubs have overruled it.
//!
//! A clock at boot that is less far out is believed, and NTP usually steps it soon after. So an early step of that size
//! need not last, if the leader or several hubs agree with it.

use std::collections::BTreeMap;

use tiertrack_query::{HubId, Time};

use crate::Now;
use crate::clock::YEAR_2000;
use crate::time::{ClockOffset, Duration, Mono, Wall};
use crate::timing::{
    CLOCK_STEP_NOTICE, GATHER_VOTES, LONGEST_DOWNTIME, LONGEST_LEAP, ROOT_CLOCK_WAIT, SMALL_CLOCK_STEP, VOTES_AGREE,
    WAIT_FOR_VOTERS,
};

/// Another machine whose clock has been read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Voter {
    Hub(HubId),
    Leader,
}

#[derive(Clone, Debug)]
pub struct SteadyClock {
    /// Wall time less monotonic time. All times below are kept in this form.
    offset: ClockOffset,
    doubt_since: Option<Mono>,
    /// The last step forward, and when answers start to show it.
    leap: (Duration, Mono),
    /// Whether the clock at boot has been compared with the recorded time.
    is_checked: bool,
    vote: Option<Vote>,
    /// The other machines' clocks, for as long as none has agreed with a clock at boot that is in use meanwhile.
    unseconded: Option<Vote>,
    started: Mono,
    /// The hubs' clocks, just after a step that may have corrected the clock at boot.
    correction: Option<Vote>,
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
            is_checked: false,
            vote: None,
            unseconded: None,
            started: now.mono,
            correction: None,
        }
    }

    /// Call with [`super::State::recorded_time`] once the state is up to date, before leading or answering. Only the
    /// first call does anything.
    pub fn check(&mut self, now: Now, recorded: Option<Time>) {
        if std::mem::replace(&mut self.is_checked, true) {
            return;
        }
        let own = self.read(now).wall.to_time();
        if own < YEAR_2000 || recorded.is_some_and(|recorded| Duration::between(recorded, own).abs() > LONGEST_LEAP) {
            tracing::warn!(
                own,
                recorded,
                "this root's clock is far from the last recorded time; asking other machines"
            );
            self.offset = ClockOffset::new(recorded.unwrap_or(0), now.mono);
            self.vote = Some(Vote::open(now, true));
        } else if recorded.is_some_and(|recorded| Duration::between(recorded, own).abs() > VOTES_AGREE) {
            self.unseconded = Some(Vote::open(now, true));
        }
    }

    /// Whether it wants to [`SteadyClock::hear`] other machines' clocks.
    pub fn is_asking(&self) -> bool {
        self.vote.is_some() || self.unseconded.is_some() || self.correction.is_some()
    }

    /// `wall` is that machine's time, less however long it took to arrive.
    pub fn hear(&mut self, now: Now, voter: Voter, wall: Wall) {
        let offset = ClockOffset::new(wall.to_time().clamp(0, crate::cursor::END_OF_TIME), now.mono);
        self.unseconded.take_if(|_| (offset - self.offset).abs() <= VOTES_AGREE);
        if voter == Voter::Leader {
            self.follow_correction(now, offset);
        }
        if let Some(vote) = self.vote.as_mut().or(self.unseconded.as_mut()).or(self.correction.as_mut()) {
            vote.closes_at.get_or_insert(now.mono + GATHER_VOTES);
            vote.clocks.entry(voter).and_modify(|old| *old = offset.max(*old)).or_insert(offset);
        }
    }

    /// `now`, with its wall time steadied.
    pub fn read(&mut self, now: Now) -> Now {
        let own = now.wall_offset();
        // Hubs come back one by one, so a vote that has decided nothing stays open for the slower ones.
        let patience = |vote: &Vote| vote.overruling(self.offset).map_or(WAIT_FOR_VOTERS, |_| Duration::ZERO);
        let closed = self.unseconded.take_if(|vote| vote.closes_at.is_some_and(|at| at + patience(vote) <= now.mono));
        if let Some(chosen) = closed.and_then(|vote| vote.overruling(self.offset)) {
            let (own, used) = (self.offset.at(now.mono), chosen.at(now.mono));
            tracing::error!(own, used, "this root started with a wrong clock; correct it");
            self.move_to(now, chosen, Duration::ZERO);
        }
        if self.doubt_since.is_none() && self.may_be_corrected(now) {
            self.correction = Some(Vote::open(now, false));
        }
        let closed =
            self.correction.take_if(|vote| vote.closes_at.unwrap_or(vote.opened_at + WAIT_FOR_VOTERS) <= now.mono);
        if let Some(others) = closed.and_then(|vote| vote.overruling(self.offset)) {
            self.follow_correction(now, others);
        }
        let step = own - self.offset;
        if step.abs() <= SMALL_CLOCK_STEP && (self.vote.is_none() || now.wall.to_time() >= YEAR_2000) {
            (self.offset, self.doubt_since, self.vote) = (own, None, None);
        } else if let Some(vote) = self.vote.take_if(|vote| vote.closes_at.is_some_and(|at| at <= now.mono)) {
            let chosen = vote.count(now, self.offset);
            if chosen != own {
                tracing::error!(
                    own = now.wall.to_time(),
                    used = chosen.at(now.mono),
                    "this root's clock is wrong; correct it"
                );
            }
            self.move_to(now, chosen, if vote.at_boot { Duration::ZERO } else { CLOCK_STEP_NOTICE });
        } else if self.vote.is_none() && now.mono - *self.doubt_since.get_or_insert(now.mono) >= ROOT_CLOCK_WAIT {
            match step.abs() <= LONGEST_LEAP {
                true => self.move_to(now, own, CLOCK_STEP_NOTICE),
                false => (self.vote, self.unseconded) = (Some(Vote::open(now, false)), None),
            }
        }
        Now { mono: now.mono, wall: Wall::from_millis(self.offset.at(now.mono)) }
    }

    /// The time to give other roots, if it is known.
    pub fn known(&mut self, now: Now) -> Option<Time> {
        let time = self.read(now).wall.to_time();
        (self.is_usable() && self.unseconded.is_none()).then_some(time)
    }

    /// Whether answers may be given.
    pub fn can_answer(&mut self, now: Now) -> bool {
        self.read(now);
        // A clock that is about to be overruled would show every depot as stale.
        let is_losing = self.unseconded.as_ref().is_some_and(|vote| vote.overruling(self.offset).is_some());
        self.is_usable() && !is_losing || self.is_alone(now)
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

    fn may_be_corrected(&self, now: Now) -> bool {
        let step = (now.wall_offset() - self.offset).abs();
        let is_early = now.mono - self.started < ROOT_CLOCK_WAIT;
        is_early && self.vote.is_none() && SMALL_CLOCK_STEP < step && step <= VOTES_AGREE
    }

    fn follow_correction(&mut self, now: Now, others: ClockOffset) {
        if self.may_be_corrected(now) && (others - now.wall_offset()).abs() <= SMALL_CLOCK_STEP / 2 {
            self.move_to(now, now.wall_offset(), Duration::ZERO);
        }
    }

    fn is_usable(&self) -> bool {
        self.is_checked && self.vote.as_ref().is_none_or(|vote| !vote.at_boot)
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

    /// The leader's time, or one that most of the hubs and at least two agree on. It must be within a day of `current`,
    /// which fits the recorded time.
    fn overruling(&self, current: ClockOffset) -> Option<ClockOffset> {
        let mut clocks: Vec<ClockOffset> = self.clocks.values().copied().collect();
        clocks.sort_unstable();
        let median = *clocks.get(clocks.len() / 2)?;
        let agreeing = clocks.iter().filter(|&&offset| (offset - median).abs() <= VOTES_AGREE).count();
        let of_hubs = (agreeing >= 2 && 2 * agreeing > clocks.len()).then_some(median);
        let chosen = self.clocks.get(&Voter::Leader).copied().or(of_hubs);
        chosen.filter(|&offset| (offset - current).abs() <= LONGEST_LEAP)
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
        assert!(!clock.can_answer(at(200)) && clock.can_answer(at(3000)));
        clock.shown(at(3000)) - (T + 3000)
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
            assert!(!clock.is_asking());
            shown - (T + 23_000)
        };
        for error in [5000, -5000] {
            for voters in [&hubs[..], &[Voter::Leader]] {
                assert_eq!([error_after_step(error, 0, voters), error_after_step(0, error, voters)], [0, 0]);
            }
            assert_eq!(error_after_step(error, 0, &hubs[..1]), error);
        }
    }

    #[test]
    fn a_root_that_boots_years_out_takes_the_time_from_the_hubs() {
        for own in [-T, -3 * YEAR, 48 * HOUR, YEAR] {
            assert_eq!(error_after_boot(HOUR, own, &[0]), 0);
            assert_eq!(error_after_boot(HOUR, own, &[own, 0, 0, 0, -HOUR]), 0);
        }
    }

    /// The error in the time that depots are given by a root that starts from a record two minutes old.
    fn error_after_short_outage(own: Millis, others: &[(Voter, Millis)]) -> Millis {
        let at = |mono| Now::from_millis(mono, T + mono + own);
        let mut clock = SteadyClock::new(at(0));
        clock.check(at(0), Some(T - 120_000));
        assert!(clock.can_answer(at(0)) && clock.is_asking() && clock.known(at(0)).is_none());
        others.iter().for_each(|&(voter, error)| clock.hear(at(100), voter, Wall::from_millis(T + 100 + error)));
        assert_eq!(clock.can_answer(at(200)), own == 0);
        let known = clock.known(at(13_000)).expect("the vote is over");
        assert!(!clock.is_asking() && clock.shown(at(13_000)) == known);
        known - (T + 13_000)
    }

    #[test]
    fn a_root_that_boots_minutes_out_is_overruled_before_any_depot_hears_it() {
        let hub = Voter::Hub;
        for own in [90_000, HOUR, -HOUR, -24 * HOUR] {
            assert_eq!(error_after_short_outage(own, &[(hub(0), 0), (hub(1), 0), (hub(2), -YEAR)]), 0);
            assert_eq!(error_after_short_outage(own, &[(Voter::Leader, 0)]), 0);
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
        assert_eq!((clock.shown(at(10_000)), clock.known(at(10_000))), (T + 10_000, None));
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
