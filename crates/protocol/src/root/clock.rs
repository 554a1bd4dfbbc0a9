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

use std::collections::BTreeMap;

use tiertrack_query::{HubId, Millis, Time};

use crate::Now;
use crate::clock::{LONGEST_DOWNTIME, LONGEST_LEAP, LogClock, YEAR_2000};

/// Another machine whose clock has been read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Voter {
    Hub(HubId),
    Leader,
}

#[derive(Clone, Debug)]
pub struct SteadyClock {
    /// Wall time less monotonic time. All times below are kept in this form.
    offset: Millis,
    doubt_since: Option<Millis>,
    /// The last step forward, and when answers start to show it.
    leap: (Millis, Millis),
    /// Whether the clock at boot has been compared with the recorded time.
    is_checked: bool,
    vote: Option<Vote>,
}

#[derive(Clone, Debug)]
struct Vote {
    /// If so, the root's own time leaves out however long it was down, and is only a lower bound.
    at_boot: bool,
    opened_at: Millis,
    /// `None` until someone has answered.
    closes_at: Option<Millis>,
    clocks: BTreeMap<Voter, Millis>,
}

impl SteadyClock {
    const SMALL_STEP: Millis = 2000;
    const PATIENCE: Millis = 600_000;
    /// A depot's patience, and time for heartbeats to come down and reports to go up.
    const NOTICE: Millis = LogClock::PATIENCE + 18_000;
    /// How long a root that has nobody to ask refuses to answer. Operators may need it in order to bring hubs back.
    const WAIT_FOR_VOTERS: Millis = 10_000;

    pub fn new(now: Now) -> SteadyClock {
        SteadyClock {
            offset: now.wall - now.mono,
            doubt_since: None,
            leap: (0, now.mono),
            is_checked: false,
            vote: None,
        }
    }

    /// Call with [`super::State::recorded_time`] once the state is up to date, before leading or answering. Only the
    /// first call does anything.
    pub fn check(&mut self, now: Now, recorded: Option<Time>) {
        if std::mem::replace(&mut self.is_checked, true) {
            return;
        }
        let own = self.read(now).wall;
        if own < YEAR_2000 || recorded.is_some_and(|recorded| (own - recorded).abs() > LONGEST_LEAP) {
            tracing::warn!(
                own,
                recorded,
                "this root's clock is far from the last recorded time; asking other machines"
            );
            self.offset = recorded.unwrap_or(0) - now.mono;
            self.vote = Some(Vote::open(now, true));
        }
    }

    /// Whether it wants to [`SteadyClock::hear`] other machines' clocks.
    pub fn is_asking(&self) -> bool {
        self.vote.is_some()
    }

    /// `wall` is that machine's time, less however long it took to arrive.
    pub fn hear(&mut self, now: Now, voter: Voter, wall: Time) {
        if let Some(vote) = &mut self.vote {
            vote.closes_at.get_or_insert(now.mono + Vote::GATHER);
            let offset = wall.clamp(0, crate::cursor::END_OF_TIME) - now.mono;
            vote.clocks.entry(voter).and_modify(|old| *old = offset.max(*old)).or_insert(offset);
        }
    }

    /// `now`, with its wall time steadied.
    pub fn read(&mut self, now: Now) -> Now {
        let own = now.wall - now.mono;
        let step = own - self.offset;
        if step.abs() <= Self::SMALL_STEP && (self.vote.is_none() || now.wall >= YEAR_2000) {
            (self.offset, self.doubt_since, self.vote) = (own, None, None);
        } else if let Some(vote) = self.vote.take_if(|vote| vote.closes_at.is_some_and(|at| at <= now.mono)) {
            let chosen = vote.count(now, self.offset);
            if chosen != own {
                tracing::error!(own = now.wall, used = now.mono + chosen, "this root's clock is wrong; correct it");
            }
            self.move_to(now, chosen, if vote.at_boot { 0 } else { Self::NOTICE });
        } else if self.vote.is_none() && now.mono - *self.doubt_since.get_or_insert(now.mono) >= Self::PATIENCE {
            match step.abs() <= LONGEST_LEAP {
                true => self.move_to(now, own, Self::NOTICE),
                false => self.vote = Some(Vote::open(now, false)),
            }
        }
        Now { mono: now.mono, wall: now.mono + self.offset }
    }

    /// The time to give other roots, if it is known.
    pub fn known(&mut self, now: Now) -> Option<Time> {
        let time = self.read(now).wall;
        (self.is_checked && self.vote.as_ref().is_none_or(|vote| !vote.at_boot)).then_some(time)
    }

    /// Whether answers may be given.
    pub fn can_answer(&mut self, now: Now) -> bool {
        self.known(now).is_some() || self.is_alone(now)
    }

    /// The time that answers are given at.
    pub fn shown(&mut self, now: Now) -> Time {
        let time = self.read(now).wall;
        if self.is_alone(now) {
            // Every depot is stale whatever the time is, and a long shutdown is likelier than a clock that is ahead.
            return time.max(now.wall);
        }
        time - if now.mono < self.leap.1 { self.leap.0 } else { 0 }
    }

    fn is_alone(&self, now: Now) -> bool {
        let is_unanswered =
            |vote: &Vote| vote.closes_at.is_none() && now.mono - vote.opened_at >= Self::WAIT_FOR_VOTERS;
        self.vote.as_ref().is_some_and(|vote| vote.at_boot && is_unanswered(vote))
    }

    fn move_to(&mut self, now: Now, offset: Millis, notice: Millis) {
        self.leap = ((offset - self.offset).max(0), now.mono + notice);
        (self.offset, self.doubt_since) = (offset, None);
    }
}

impl Vote {
    /// How long after the first answer the others are waited for. Hubs redial a root that is back at about this pace.
    const GATHER: Millis = 2000;
    /// Two clocks this close are not both wrong by chance.
    const AGREE: Millis = 60_000;

    fn open(now: Now, at_boot: bool) -> Vote {
        Vote { at_boot, opened_at: now.mono, closes_at: None, clocks: BTreeMap::new() }
    }

    /// The time that most clocks agree on. A clock that stands alone counts only at boot, and only if an ordinary
    /// shutdown explains it. Ties go to the earlier time, because a log can catch up but cannot go back.
    fn count(&self, now: Now, current: Millis) -> Millis {
        let (own, running) = (now.wall - now.mono, (!self.at_boot).then_some(current));
        let mut clocks: Vec<Millis> = self.clocks.values().copied().chain([own]).chain(running).collect();
        clocks.retain(|offset| now.mono + offset >= YEAR_2000);
        clocks.sort_unstable();
        let agreeing = |with: Millis| {
            let from = clocks.partition_point(|&offset| offset < with - Self::AGREE);
            &clocks[from..clocks.partition_point(|&offset| offset <= with + Self::AGREE)]
        };
        let is_likely = |offset: Millis| match self.at_boot {
            true => now.mono + current < YEAR_2000 || (-Self::AGREE..=LONGEST_DOWNTIME).contains(&(offset - current)),
            false => offset == current,
        };
        // Clocks that are not kept by NTP drift minutes apart in a long shutdown, and still agree on the date.
        let is_seconded =
            |offset: Millis| clocks.iter().filter(|&other| (other - offset).abs() <= LONGEST_LEAP).count() > 1;
        let candidates = clocks.iter().rev().copied().filter(|&offset| is_seconded(offset) || is_likely(offset));
        let rank = |&offset: &Millis| (agreeing(offset).len(), is_likely(offset), offset == own && is_seconded(own));
        let Some(winner) = candidates.max_by_key(rank) else { return current };
        let majority = agreeing(winner);
        let preferred = running.into_iter().chain([own]).find(|offset| majority.contains(offset));
        preferred.unwrap_or(majority[(majority.len() - 1) / 2])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const T: Time = 1_800_000_000_000;
    const HOUR: Millis = 3_600_000;
    const YEAR: Millis = 8760 * HOUR;

    /// How far from true time a root ends up that was down this long, given its own clock's error and the hubs'.
    fn error_after_boot(downtime: Millis, own: Millis, hubs: &[Millis]) -> Millis {
        let at = |mono| Now { mono, wall: T + mono + own };
        let mut clock = SteadyClock::new(at(0));
        clock.check(at(0), Some(T - downtime));
        (0..).zip(hubs).for_each(|(hub, error)| clock.hear(at(100), Voter::Hub(hub), T + 100 + error));
        assert!(!clock.can_answer(at(200)) && clock.can_answer(at(3000)));
        clock.shown(at(3000)) - (T + 3000)
    }

    #[test]
    fn the_root_believes_a_step_only_once_it_has_lasted() {
        let mut clock = SteadyClock::new(Now { mono: 0, wall: T });
        let mut error_at = |mono| clock.read(Now { mono, wall: T + mono + HOUR }).wall - (T + mono);
        assert_eq!((error_at(1000), error_at(500_000), error_at(601_000)), (0, 0, HOUR));
    }

    #[test]
    fn a_root_that_boots_years_out_takes_the_time_from_the_hubs() {
        for own in [-T, -3 * YEAR, 48 * HOUR, YEAR] {
            assert_eq!(error_after_boot(HOUR, own, &[0]), 0);
            assert_eq!(error_after_boot(HOUR, own, &[own, 0, 0, 0, -HOUR]), 0);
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
        let at = |mono| Now { mono, wall: T + mono };
        let mut clock = SteadyClock::new(at(0));
        clock.check(at(0), Some(T - YEAR));
        assert!(clock.can_answer(at(10_000)) && clock.is_asking());
        assert_eq!((clock.shown(at(10_000)), clock.known(at(10_000))), (T + 10_000, None));
    }

    #[test]
    fn a_step_of_years_is_believed_only_if_the_hubs_have_made_it_too() {
        for hubs in [0, YEAR] {
            let at = |mono| Now { mono, wall: T + mono + YEAR };
            let mut clock = SteadyClock::new(Now { mono: 0, wall: T });
            assert_eq!([1000, 601_000].map(|mono| clock.read(at(mono)).wall - (T + mono)), [0, 0]);
            clock.hear(at(602_000), Voter::Hub(0), T + 602_000 + hubs);
            assert_eq!(clock.read(at(605_000)).wall - (T + 605_000), hubs);
        }
    }
}
