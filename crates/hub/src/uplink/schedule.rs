//! When a hub speaks to the root.
//!
//! Depots report on the hub's beat, and the hub follows as soon as the last of them is in, so the two waits do not add.
//! It says something in every beat that it has credit for, or in every second if that is the [spacing](super::spacing), since the root takes silence for failure. Without credit
//! nothing queues up: a later report covers more.

use crate::Hub;
use crate::cohort::member::Member;
use tiertrack_protocol::credit::Spacing;
use tiertrack_protocol::message::HubToRoot;
use tiertrack_protocol::packets::IN_USE_PERCENT;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{ANSWER, BURST_LULL, BURST_WAIT, GATHER, RULE_REPORT_WAIT, STEADY};

#[derive(Default)]
pub(crate) struct Schedule {
    /// The last beat that was reported, the last that was reported or left out, and the last in which anything was said.
    reported: i64,
    passed: i64,
    spoke: i64,
    /// A report is wanted ahead of the beat.
    is_hurried: bool,
    /// When the last routine report was made.
    reported_at: Mono,
    pub(super) excursions: super::spacing::Excursions,
    /// A report that could not be made is not tried again before this.
    retry_at: Mono,
    /// Until when reports wait for their beat even if they are hurried.
    throttled_until: Mono,
}

impl Schedule {
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    pub fn is_hurried(&self) -> bool {
        self.is_hurried
    }

    /// Whether the hub has just missed a beat for want of credit.
    pub fn is_throttled(&self, clock: Mono) -> bool {
        clock < self.throttled_until
    }

    pub fn has_reported_since(&self, since: Mono) -> bool {
        self.reported_at > since
    }

    /// Whether this beat's report has been made, or left out.
    pub fn has_had_turn(&self, beat: i64) -> bool {
        self.passed >= beat
    }
}

/// Events that come in bursts, after a storm or another hub's death. A message about forty costs little more than one
/// about one, so they are gathered. But this wait is part of the recovery time.
#[derive(Default)]
pub(crate) struct Burst {
    /// When the first and the last came.
    span: Option<(Mono, Mono)>,
    sent_at: Mono,
}

impl Burst {
    pub fn note(&mut self, clock: Mono) {
        self.span = Some((self.span.map_or(clock, |span| span.0), clock));
    }

    /// A burst that is not recovering from anything is `patient`, since a whole fleet may be starting.
    pub fn due_at(&self, is_complete: bool, is_patient: bool) -> Option<Mono> {
        let (first, last) = self.span?;
        let (lull, wait) = if is_patient { (BURST_WAIT, 4 * BURST_WAIT) } else { (BURST_LULL, BURST_WAIT) };
        let due = if is_complete { (last + lull).min(first + wait) } else { first + wait };
        Some(due.max(self.sent_at + wait / 3))
    }

    /// Whether the last burst went longer ago than `age`.
    pub fn is_older(&self, clock: Mono, age: Duration) -> bool {
        clock - self.sent_at >= age
    }

    pub fn sent(&mut self, clock: Mono) {
        *self = Burst { span: None, sent_at: clock };
    }
}

impl Hub {
    pub(crate) fn beat(&self) -> i64 {
        (self.clock - Mono::ZERO) / self.tuning.beat
    }

    /// When it stops waiting for this beat's reports.
    pub(crate) fn gathered_at(&self) -> Mono {
        self.clock.round_down(self.tuning.beat) + GATHER.min(self.tuning.beat / 2)
    }

    /// Whether there is room for what can wait: parking, drill-down, and the steps of a long catch-up.
    pub(crate) fn has_spare_budget(&self) -> bool {
        !self.uplink.is_blocked() && self.uplink.heartbeat().is_some_and(|heartbeat| heartbeat.has_spare)
    }

    /// Whether this beat's reports are in, and the next are not about to come.
    pub(crate) fn is_lull(&self) -> bool {
        let into_beat = self.clock - self.clock.round_down(self.tuning.beat);
        (self.schedule.has_had_turn(self.beat()) || self.clock >= self.gathered_at())
            && into_beat <= 3 * self.tuning.beat / 4
    }

    /// The root takes no report in which a member is past the start of a rule that it has not heard of. One that does not soon report
    /// under that rule is taken back to the root's cursor, so that it holds up no other. Returns when the next has had its time.
    fn give_up_on_outrunners(&mut self) -> Mono {
        let (clock, mut next, mut taken_back) = (self.clock, Mono::NEVER, Vec::new());
        let outrunners = self.members.iter().filter(|(_, it)| it.has_latest_config() && it.outruns_a_rule());
        for depot in Vec::from_iter(outrunners.filter(|_| self.stream.is_some()).map(|it| *it.0)) {
            let member = self.members.get_mut(&depot).expect("it was there a moment ago");
            let until = member.awaited_since(clock) + RULE_REPORT_WAIT;
            let is_away = member.is_quiet() || clock - member.reported_at() >= self.tuning.beat + GATHER;
            if clock < until && !is_away {
                next = next.min(until);
            } else if member.go_back() {
                taken_back.push(depot);
            }
        }
        for depot in taken_back {
            self.allowances.reconsider();
            self.invite(depot);
        }
        next
    }

    /// Returns when to call again. Credit and syncs come as events, so nothing is polled for.
    pub(crate) fn report_if_due(&mut self) -> Mono {
        let (beat, period) = (self.beat(), self.tuning.beat);
        let gathered_at = self.gathered_at();
        let is_routine = beat > self.schedule.passed && (self.clock >= gathered_at || self.has_gathered());
        let next = if self.clock < gathered_at { gathered_at } else { self.clock.next_multiple(period) };
        // A hub that has just missed a beat for want of credit would pay for a hurried report with the next beat's.
        if self.uplink.blocked_for(self.clock) >= period {
            self.schedule.throttled_until = self.clock + 2 * period;
        }
        let is_hurried = self.schedule.is_hurried && !self.schedule.is_throttled(self.clock);
        if !self.uplink.is_free() || self.uplink.is_blocked() || !(is_routine || is_hurried) {
            return next;
        }
        if self.clock < self.schedule.retry_at {
            return next.min(self.schedule.retry_at);
        }
        let spacing = self.spacing();
        let is_in_turn =
            spacing == Spacing::OneBeat || (is_routine && beat - self.schedule.reported >= spacing.beats());
        if !is_in_turn && !self.is_report_pressing(is_routine) {
            self.schedule.is_hurried = false;
            self.schedule.passed = if is_routine { beat } else { self.schedule.passed };
            return next;
        }
        let next = next.min(self.give_up_on_outrunners());
        // One that cannot be taken back is not waited for long either. The root then recalls them all.
        let is_awaited = |depot, member: &Member| {
            member.outruns_a_rule()
                && self.clock - member.reported_at() < period + 2 * ANSWER
                && !self.ignores_welcome(depot)
        };
        let has_configs = self.members.iter().all(|(&depot, it)| it.has_latest_config() && !is_awaited(depot, it));
        let is_ready = self.stream.is_some() && has_configs && self.uplink.root_clock().is_some();
        // While a crowd returns, the list changes between any two tries at a report.
        if is_ready || (is_routine && self.schedule.spoke < beat) {
            self.tell_of_rivals();
        }
        if !self.uplink.is_free() {
            return next;
        }
        if is_ready {
            let beats = if is_routine { beat - self.schedule.reported } else { 0 };
            if let Some(report) = self.compose(beats.try_into().unwrap_or(u32::MAX)) {
                let message = HubToRoot::Report(report.clone());
                self.debts.note_report(self.uplink.send(&message, &mut self.out));
                self.note_excursions();
                self.take_as_sent(&report);
                self.schedule.spoke = beat;
            }
            self.schedule.is_hurried = false;
            if is_routine {
                (self.schedule.reported, self.schedule.passed, self.schedule.reported_at) = (beat, beat, self.clock);
            }
            self.lend();
        } else {
            self.schedule.retry_at = self.clock + self.scan_gap();
        }
        if is_routine && std::mem::replace(&mut self.schedule.spoke, beat) < beat {
            // Dating it from the start of a stall shows the root that this hub is slow.
            let stall = self.chores.inbox.stalled_at().map_or(Duration::ZERO, |at| self.clock - at);
            let stamp = self.uplink.root_clock().map(|root| root.at(self.clock) - stall);
            self.uplink.send(&HubToRoot::Idle(stamp), &mut self.out);
        }
        // What the root does not know of it cannot use in a failure, and the news shares the report's packet.
        let has_room = self.uplink.heartbeat().is_some_and(|heartbeat| heartbeat.usage.percent() < IN_USE_PERCENT);
        if is_routine && is_ready && (has_room || self.announcer.requests.is_older(self.clock, STEADY)) {
            self.announce();
        }
        if is_routine && is_ready {
            self.prompt_standbys();
        }
        next
    }
}
