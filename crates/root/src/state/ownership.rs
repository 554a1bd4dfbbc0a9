//! Which process speaks for a depot, when a copy of its disk is running too.
//!
//! A copy has the depot's key and a prefix of its log, so neither can tell them apart. But each start of a depot draws a
//! random [`ProcessId`], and the process that is reporting keeps its place. Another is admitted only once that one has
//! gone. Until then it is told no cursor, so it can neither report nor claim that the disk was lost.
//!
//! A restart looks the same at first. The difference is that the holder goes on confirming in *after* the other process
//! was first heard of, which proves that both were running at once. A holder that has lost its hub cannot confirm in, but
//! a hub that hears both of them asking says so. Nor can one that is sending a backlog, so its hub says that it hears it.
//!
//! The holder's silence counts only up to the last report of each hub that may be keeping word of it back. So no wait for
//! budget, however long, gives a connected depot's place away.
//!
//! No answer's correctness rests on this. Cursors and marks keep any two processes from counting a reading twice. But a
//! process on an empty disk takes readings as soon as it is admitted, so from then on no other may move the cursor.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::{DepotId, Floor, HubId, Millis};

use super::hubs::Health;
use crate::State;
use tiertrack_protocol::Cursor;
use tiertrack_protocol::message::{Applicant, ProcessId, Request, RootToHub, Verdict};
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::{
    ANSWER, COPY_GONE, HOME_FIRST_WHEN_STALE, HUB_DOUBTED, LEADERLESS, OWNER_HOLD, OWNER_HOLD_AGAINST_COPY,
    OWNER_HOLD_WHEN_SHORT, REDIAL_EVERY, RESET_WAIT, TICK,
};

/// A report's age is rounded down to ticks, and counts from the tick before it came.
const ROUNDING: u64 = 2;
/// A refusal ends a link, and a process that has died can have left one at every hub. So a hub's first does not count.
const REFUSALS_TO_ALARM: u32 = 4;
const MOST_RIVALS: usize = 4;
/// For so long after a reset, a process that turns up may be on the disk that was taken for lost.
const NEW_DISK: Millis = 86_400_000;

fn ticks(length: Duration) -> u64 {
    (length / TICK) as u64
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ownership {
    /// The process that the depot's cohort speaks for, and the one before it.
    holder: Option<ProcessId>,
    former: Option<ProcessId>,
    /// A tick at which the holder is known to have been running.
    alive_at: u64,
    /// The hubs that may adopt the depot, with the process that then becomes the holder.
    admitted: BTreeMap<HubId, ProcessId>,
    /// The processes that have been turned away, the latest to ask last.
    rivals: Vec<Rival>,
    /// The last process that asked for the holder's place, and the tick from which it may have the depot reset.
    newcomer: Option<(ProcessId, u64)>,
    /// The holder, or one before it, was given its place because the last had long been silent, or with a reset, as a copy would be.
    has_taken_over: bool,
    /// The floor when a reading of the holder's own was first covered. A process has one disk, so a later reset shows no new one.
    first_floor: Option<Floor>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Rival {
    process: ProcessId,
    /// In ticks.
    first_asked: u64,
    last_asked: u64,
    /// The holder was running after `first_asked`.
    is_copy: bool,
    refusals: u32,
    /// The tick at which each hub first refused it.
    refused_at: BTreeMap<HubId, u64>,
    /// It has only had to wait for the holder, and has never been admitted.
    has_only_waited: bool,
    /// It was outrun only by holders that may be copies: they have logged nothing, or took over while it was cut off.
    may_be_original: bool,
    /// It was running before the holder, or its first request said that it may have been, or the holder's disk is new.
    was_cut_off: bool,
}

impl Rival {
    /// Whether it has been shown to be no dead process whose last words came late.
    fn is_running(&self) -> bool {
        self.refusals >= REFUSALS_TO_ALARM
    }
}

/// What a hub has said of the processes that it hears.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Witness {
    /// The tick in which it made its last report. It had passed on all that it knew by then.
    spoke_at: u64,
    /// The tick in which it asked for credit for a message that has yet to come.
    pub holding_since: Option<u64>,
    /// The members that it hears, though they are not confirming in.
    pub hears: Vec<DepotId>,
    /// The last tick in which a message of its had waited so long that a request may have been kept behind it.
    pub held_up_at: Option<u64>,
}

impl Witness {
    pub fn tick(&mut self, now: u64) {
        let is_held_up = self.holding_since.is_some_and(|since| now - since >= ticks(HOME_FIRST_WHEN_STALE));
        self.held_up_at = if is_held_up { Some(now) } else { self.held_up_at };
    }

    pub fn was_held_up(&self, now: u64, within: Duration) -> bool {
        self.held_up_at.is_some_and(|at| now - at <= ticks(within))
    }
}

impl Ownership {
    /// Notes a report that proves the holder to have been running at this tick.
    pub fn confirm(&mut self, tick: u64) {
        self.alive_at = self.alive_at.max(tick);
        self.rivals.iter_mut().for_each(|rival| rival.is_copy |= tick > rival.first_asked + ROUNDING);
    }

    /// Call before [`Ownership::confirm`], with the report's cursor.
    pub fn weigh_holder(&mut self, cursor: Cursor) {
        // One that has reported is no newcomer, and the next must not be let off with what is left of its wait.
        self.newcomer.take_if(|newcomer| cursor.mark.is_some_and(|mark| mark.boot as ProcessId == newcomer.0));
        self.weigh_rivals(cursor, |_| true);
    }

    /// Works out which of these rivals may be the original, if the holder that has reached this cursor outruns them.
    fn weigh_rivals(&mut self, cursor: Cursor, is_wanted: impl Fn(&Rival) -> bool) {
        let has_logged = cursor.mark.is_some_and(|it| self.is_held_by(it.boot as ProcessId));
        self.first_floor = self.first_floor.or(has_logged.then_some(cursor.floor));
        let floor = self.first_floor.unwrap_or(cursor.floor);
        let is_new_disk = floor != Floor::NONE && cursor.time - floor.logged_at < NEW_DISK;
        self.has_taken_over |= is_new_disk;
        // The last holder is still running, so this one did not get its place by a restart.
        let has_displaced = self.rivals.iter().any(|rival| Some(rival.process) == self.former && rival.is_running());
        for rival in self.rivals.iter_mut().filter(|rival| is_wanted(rival)) {
            rival.was_cut_off |= is_new_disk && !rival.is_copy;
            // Where nothing has ever been logged, the original is the one that was running first. And a copy that has
            // taken over may well be sent readings.
            let is_original = match cursor.readings {
                0 => !rival.was_cut_off && !self.has_taken_over && !has_displaced,
                _ => has_logged && !(rival.was_cut_off && self.has_taken_over),
            };
            rival.may_be_original = !is_original && (rival.may_be_original || !rival.is_copy);
        }
    }

    /// A step of a catch-up confirms nothing. But if it has the holder's own readings, it outruns a rival that is known to be running.
    pub fn has_covered(&mut self, cursor: Cursor) {
        if cursor.readings > 0 && cursor.mark.is_some_and(|it| self.is_held_by(it.boot as ProcessId)) {
            self.weigh_rivals(cursor, Rival::is_running);
            self.rivals.iter_mut().for_each(|rival| rival.is_copy |= rival.is_running());
        }
    }

    /// Notes that a process other than the holder asks for its place.
    fn hear_newcomer(&mut self, process: ProcessId, has_holder_hung_up: bool, now: u64) {
        // Two that ask in turn must not keep each other waiting.
        let known = self.newcomer.filter(|&(other, until)| other == process || now < until + ticks(RESET_WAIT));
        let has_stopped = has_holder_hung_up && now - self.alive_at < ticks(OWNER_HOLD);
        self.newcomer =
            Some((process, if has_stopped { now } else { known.map_or(now + ticks(RESET_WAIT), |it| it.1) }));
    }

    /// Whether it is too soon to believe that the depot has lost its disk.
    pub fn may_be_a_passing_copy(&self, process: ProcessId, now: u64) -> bool {
        self.newcomer.is_some_and(|(newcomer, until)| newcomer == process && now < until)
    }

    /// Whether a process is waiting for that or for the holder to be silent, or has had no time since to be reset and report.
    pub fn has_newcomer(&self, now: u64) -> bool {
        self.newcomer.is_some_and(|(_, until)| now < until.max(self.alive_at + ticks(OWNER_HOLD)) + ticks(LEADERLESS))
    }

    /// Whether that has just changed, for a process that has been placed and not adopted.
    pub fn ends_wait(&self, now: u64) -> bool {
        self.newcomer.is_some_and(|(process, until)| now == until && self.admitted.values().any(|&it| it == process))
    }

    /// Notes a hub's word that these two are running at once. That keeps the holder's place and raises the alarm, but only
    /// the holder's own reports shut the other out for long.
    pub fn both_ask(&mut self, [first, second]: [ProcessId; 2], now: u64) {
        if first != second && (self.is_held_by(first) || self.is_held_by(second)) {
            self.alive_at = now;
            let rival = self.turn_away(if self.is_held_by(first) { second } else { first }, now);
            rival.refusals = rival.refusals.max(REFUSALS_TO_ALARM);
        }
    }

    /// Notes that a process is asking for a hub. If that is the holder it is running, though it cannot confirm in.
    pub fn asks(&mut self, process: ProcessId, tick: u64) {
        if self.is_held_by(process) {
            self.alive_at = self.alive_at.max(tick);
        }
    }

    /// Of two processes that ask at one hub, whether to hear the first: the holder, or else one that is no proven copy.
    pub fn goes_before(&self, first: ProcessId, second: ProcessId) -> bool {
        let is_copy = |process| self.rivals.iter().any(|rival| rival.process == process && rival.is_copy);
        self.is_held_by(first) || (is_copy(second) && !is_copy(first))
    }

    pub fn may_be_original(&self, process: ProcessId) -> bool {
        self.rivals.iter().any(|rival| rival.process == process && rival.may_be_original)
    }

    /// A holder that has followed another, and has had no reading covered by this cursor.
    pub fn unproven_holder(&self, cursor: Cursor) -> Option<ProcessId> {
        let has_logged = |holder| cursor.mark.is_some_and(|mark| mark.boot as ProcessId == holder);
        self.holder.filter(|&holder| self.former.is_some() && !has_logged(holder))
    }

    pub fn is_held_by(&self, process: ProcessId) -> bool {
        self.holder == Some(process)
    }

    /// The hubs that it has been placed at since its last adoption.
    pub fn placed_at(&self) -> impl Iterator<Item = HubId> {
        self.admitted.keys().copied()
    }

    pub fn may_be_adopted_by(&self, hub: HubId) -> bool {
        self.admitted.contains_key(&hub)
    }

    pub fn adopted_by(&mut self, hub: HubId, now: u64) {
        std::mem::take(&mut self.admitted).remove(&hub).into_iter().for_each(|process| self.install(process, now));
    }

    /// The holder has answered a welcome. Its first report may be a backlog, which confirms nothing.
    pub fn has_opened(&mut self, tick: u64) {
        self.alive_at = self.alive_at.max(tick);
    }

    fn install(&mut self, process: ProcessId, now: u64) {
        if self.holder != Some(process) {
            self.has_taken_over |= self.holder.is_some() && now - self.alive_at >= ticks(OWNER_HOLD);
            (self.former, self.alive_at, self.first_floor) = (self.holder.replace(process), now, None);
            self.rivals.retain(|rival| rival.process != process);
            self.rivals.iter_mut().for_each(|rival| rival.was_cut_off |= !rival.is_copy);
            self.admitted.retain(|_, other| *other == process);
        }
    }

    /// A depot's first process takes readings from its welcome on. So another waits until every hub that might have adopted
    /// that one has had its say, as each has up to `heard_to`.
    fn waits_for_first(&mut self, process: ProcessId, heard_to: u64, now: u64) -> bool {
        if self.admitted.values().any(|&other| other == process) {
            return false;
        }
        let must_wait = !self.admitted.is_empty() && heard_to < self.alive_at + ticks(LEADERLESS);
        self.alive_at = if must_wait { self.alive_at } else { now };
        must_wait
    }

    /// Admits a process in place of any other that has yet to be adopted. That one cannot do the same in return for a while,
    /// or two that are both running could keep each other out.
    fn admit_alone(&mut self, process: ProcessId, now: u64) -> Verdict {
        let others = Vec::from_iter(self.admitted.values().copied().filter(|&other| other != process));
        let is_recent = |rival: &Rival| {
            rival.process == process && !rival.has_only_waited && now - rival.first_asked < ticks(OWNER_HOLD)
        };
        if !others.is_empty() && self.rivals.iter().any(is_recent) {
            return Verdict::Wait;
        }
        self.admitted.retain(|_, other| *other == process);
        self.rivals.retain(|rival| rival.process != process);
        others.into_iter().for_each(|other| self.turn_away(other, now).has_only_waited = false);
        Verdict::Admitted
    }

    /// Notes where the last rival was refused. If it has dialled that hub again since an earlier refusal, it is running.
    fn refused_at(&mut self, hub: HubId, now: u64) {
        let Some(rival) = self.rivals.last_mut() else { return };
        rival.refusals = rival.refusals.saturating_add(rival.refused_at.contains_key(&hub).into());
        if now - *rival.refused_at.entry(hub).or_insert(now) >= ticks(REDIAL_EVERY) {
            rival.refusals = rival.refusals.max(REFUSALS_TO_ALARM);
        }
    }

    /// A hub may name a dead process any number of times before the first refusal reaches it.
    fn first_refused_at(&mut self, hub: HubId, now: u64) {
        self.rivals.last_mut().into_iter().for_each(|rival| _ = rival.refused_at.entry(hub).or_insert(now));
    }

    /// A refusal may have been lost with the hub's link. The hub then names the same process again, dead or not.
    pub fn hub_relinked(&mut self, hub: HubId) {
        self.rivals.iter_mut().for_each(|rival| _ = rival.refused_at.remove(&hub));
    }

    /// `hold` is how long a silent holder keeps its place against a process that may be its own restart.
    fn judge(&mut self, process: ProcessId, hold: u64, now: u64) -> Verdict {
        let known = self.rivals.iter().find(|rival| rival.process == process);
        // One that lost its place while it was cut off is more likely the original than a copy.
        let is_copy = known.is_some_and(|rival| rival.is_copy) && self.former != Some(process);
        let hold = match known {
            Some(rival) if is_copy && rival.may_be_original => hold.max(ticks(OWNER_HOLD)),
            _ if is_copy => ticks(OWNER_HOLD_AGAINST_COPY),
            Some(rival) if !rival.is_copy && rival.refusals >= REFUSALS_TO_ALARM => hold.max(ticks(OWNER_HOLD)),
            _ => hold,
        };
        if self.holder.is_none_or(|holder| holder == process) || now - self.alive_at >= hold {
            return Verdict::Admitted;
        }
        if self.turn_away(process, now).is_copy { Verdict::Copy } else { Verdict::Wait }
    }

    fn turn_away(&mut self, process: ProcessId, now: u64) -> &mut Rival {
        let known = self.rivals.iter().position(|rival| rival.process == process);
        let new = Rival {
            process,
            first_asked: now,
            last_asked: now,
            is_copy: false,
            refusals: 0,
            refused_at: BTreeMap::new(),
            has_only_waited: false,
            may_be_original: false,
            was_cut_off: false,
        };
        let rival = known.map_or(new, |at| self.rivals.remove(at));
        if self.rivals.len() == MOST_RIVALS {
            let is_unproven = |rival: &Rival| rival.refusals == 0 && rival.refused_at.is_empty();
            self.rivals.remove(self.rivals.iter().position(is_unproven).unwrap_or(0));
        }
        self.rivals.push(Rival { last_asked: now, ..rival });
        self.rivals.last_mut().expect("it has just been added")
    }
}

impl State {
    /// Decides whether a hub may welcome this process. With no applicant, it is the holder that is being moved, or a
    /// successor that the hub may already have welcomed.
    pub(super) fn admit(
        &mut self,
        hub: HubId,
        depot: DepotId,
        request: Option<Request>,
    ) -> Option<(ProcessId, Verdict)> {
        let (applicant, is_first_try) = (request.map(|it| it.applicant), request.is_some_and(|it| it.is_first));
        let fits_any_log = self.cursor(depot).mark.is_none();
        let Ownership { holder, admitted, .. } = &self.depots[depot as usize].ownership;
        let is_placed = admitted.values().any(|&process| *holder == Some(process));
        let (holder, has_asked) = (admitted.get(&hub).copied().or(*holder), applicant.is_some());
        let applicant = applicant.or(holder.map(|process| Applicant { process, ..Applicant::default() }))?;
        let (cohort, own) = (self.depots[depot as usize].cohort, self.hub_of(depot));
        let is_member = own == Some(hub);
        // A hub that is short of budget may be holding back the holder's reports. It parks one that has really gone.
        let is_throttled = own.is_some_and(|own| self.is_throttled(own));
        // A hub sees a holder's link close when it restarts, but also when it leaves for another hub.
        let is_asking = self.placement.is_asking(depot, &self.depots[depot as usize].ownership);
        let is_seeking = is_placed || is_asking;
        let is_gone = is_member && applicant.is_alone;
        // This ends well before the depot's hub stops being named as throttled, which leaves time to get it going.
        let is_short = self.was_held_up_by_limit(depot, 2 * self.tuning.beat);
        // Once its hub has reported without it, and it is asking nowhere, only the word that hubs keep back is left to wait for.
        // A hub that it was placed at would have adopted it by then.
        let is_missed = own.is_none_or(|own| self.hubs[own as usize].is_up()) && !is_asking && !is_gone;
        let hold = match cohort {
            Some(_) if is_missed && is_short => ticks(2 * OWNER_HOLD) + self.ticks - self.all_heard_to(own),
            Some(_) if is_throttled && !is_gone => ticks(OWNER_HOLD_AGAINST_COPY),
            _ if (is_seeking || !is_gone) && is_short => ticks(OWNER_HOLD_WHEN_SHORT),
            Some(_) if !is_gone => ticks(OWNER_HOLD),
            _ if is_seeking => ticks(OWNER_HOLD),
            _ => 0,
        };
        let Ownership { holder, admitted, .. } = &self.depots[depot as usize].ownership;
        let is_rival = *holder != Some(applicant.process);
        // One that has been admitted before has waited its time, and loses its turn only if the holder is heard again.
        let is_chosen = is_rival && admitted.values().any(|&process| process == applicant.process);
        let (hold, is_rival) = if is_chosen { (hold.min(ticks(OWNER_HOLD)), false) } else { (hold, is_rival) };
        let unheard = if is_rival && (is_seeking || !is_gone) { self.ticks - self.all_heard_to(own) } else { 0 };
        let hold = if unheard > 0 { hold.max(ticks(OWNER_HOLD) + unheard) } else { hold };
        let is_heard = own.is_some_and(|own| self.hubs[own as usize].witness.hears.contains(&depot));
        // Ticks stand still while there is no leader, so only the clock shows a silence that began before an election.
        let is_long_silent =
            self.ticked_at.is_some_and(|time| Duration::between(self.cursor(depot).time, time) >= OWNER_HOLD);
        let ownership = &mut self.depots[depot as usize].ownership;
        let is_first = ownership.holder.is_none();
        if is_first && ownership.waits_for_first(applicant.process, self.ticks - unheard, self.ticks) {
            return Some((applicant.process, Verdict::Wait));
        }
        if is_rival && ownership.holder.is_some() {
            ownership.hear_newcomer(applicant.process, is_gone && !is_long_silent, self.ticks);
        }
        let is_new = ownership.rivals.iter().all(|rival| rival.process != applicant.process);
        let verdict = match ownership.judge(applicant.process, hold, self.ticks) {
            Verdict::Admitted if has_asked && fits_any_log => ownership.admit_alone(applicant.process, self.ticks),
            Verdict::Wait if is_heard && ownership.rivals.last().is_some_and(Rival::is_running) => Verdict::Copy,
            verdict => verdict,
        };
        if let Some(rival) = ownership.rivals.last_mut().filter(|it| is_new && it.process == applicant.process) {
            (rival.has_only_waited, rival.was_cut_off) = (true, applicant.has_waiting);
        }
        let is_successor = verdict == Verdict::Admitted && !ownership.is_held_by(applicant.process);
        match verdict {
            Verdict::Admitted if is_member => ownership.install(applicant.process, self.ticks),
            Verdict::Admitted => drop(ownership.admitted.insert(hub, applicant.process)),
            Verdict::Copy if is_first_try => ownership.first_refused_at(hub, self.ticks),
            Verdict::Copy => ownership.refused_at(hub, self.ticks),
            // The holder's hub is asked only once. Its check would make it give up on a holder that is merely cut off.
            Verdict::Wait => {
                let own = own.filter(|_| is_new && !is_member);
                own.into_iter().for_each(|own| self.tell(own, RootToHub::CheckLinks(vec![depot], None)));
            }
        }
        // Any log fits a cursor with no mark, so the successor starts logging at once. If a report of its predecessor's
        // came after that, it would have to start afresh above a higher floor, and lose readings that it had acknowledged.
        if let Some(own) = own.filter(|_| is_successor && !is_member && fits_any_log) {
            self.orphan(own);
        }
        Some((applicant.process, verdict))
    }

    /// The tick up to which the root has had the word of a depot's `own` hub, and of every hub that has had to wait for
    /// credit. One that has failed counts until the depots that were there have had time to ask at another.
    fn all_heard_to(&self, own: Option<HubId>) -> u64 {
        let may_know_more = |&hub: &HubId| {
            let (since, is_over) = match self.hubs[hub as usize].health() {
                Health::Up { .. } => (self.now, false),
                Health::Unlinked { since, .. } => (since, false),
                Health::Down { since } => (since, self.now - since >= 2 * HUB_DOUBTED),
            };
            !is_over && (Some(hub) == own || self.budget.was_refused(hub, since - 2 * self.tuning.beat))
        };
        let hubs = (0..self.hubs.len() as HubId).filter(may_know_more);
        hubs.map(|hub| self.hubs[hub as usize].witness.spoke_at).fold(self.ticks, u64::min)
    }

    /// The tick for which the message in hand shows a process to be running. One that has waited for credit may speak of a
    /// process that has died since, so it is worth only the time that a move takes.
    pub(super) fn witnessed_at(&self, hub: HubId) -> u64 {
        let made_at = self.hubs[hub as usize].witness.holding_since;
        made_at.unwrap_or(self.ticks).max(self.ticks.saturating_sub(ticks(OWNER_HOLD - LEADERLESS)))
    }

    /// Call with each of a hub's reports, and the most that it can have been on its way.
    pub(super) fn take_hubs_word(&mut self, hub: HubId, transit: Duration) {
        let witness = &mut self.hubs[hub as usize].witness;
        witness.spoke_at = witness.spoke_at.max(self.ticks.saturating_sub(ticks(transit)));
        for depot in witness.hears.clone() {
            if (depot as usize) < self.depots.len() && self.hub_of(depot) == Some(hub) {
                self.depots[depot as usize].ownership.alive_at = self.ticks;
            }
        }
    }

    pub(super) fn hear_both_running(&mut self, pairs: Vec<(String, [ProcessId; 2])>) {
        for (name, pair) in pairs {
            if let Some(&depot) = self.index.depots.get(&name) {
                self.depots[depot as usize].ownership.both_ask(pair, self.ticks);
            }
        }
    }

    /// A holder that has hung up has most likely been restarted, so its successor need not wait for it to go stale.
    pub(super) fn hear_gone(&mut self, hub: HubId, mut depots: Vec<DepotId>) {
        depots.retain(|&depot| (depot as usize) < self.depots.len() && self.hub_of(depot) == Some(hub));
        for &depot in &depots {
            let Ownership { alive_at, rivals, holder, admitted, .. } = &mut self.depots[depot as usize].ownership;
            let has_moved = admitted.values().any(|&process| *holder == Some(process));
            if !has_moved && rivals.last().is_some_and(|rival| self.ticks - rival.first_asked <= ticks(ANSWER)) {
                *alive_at = self.ticks.saturating_sub(ticks(OWNER_HOLD)).min(*alive_at);
            }
        }
        self.place(depots);
    }

    /// The names of the depots of which a copy is running, and being refused.
    pub fn copied_depots(&self) -> impl Iterator<Item = &str> {
        let is_running = |it: &Rival| it.is_running() && self.ticks - it.last_asked < ticks(COPY_GONE);
        let depots = self.depots.iter().zip(&self.catalog.depots);
        depots.filter(move |(depot, _)| depot.ownership.rivals.iter().any(is_running)).map(|(_, entry)| &*entry.name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn held_by(process: ProcessId) -> Ownership {
        Ownership { holder: Some(process), alive_at: 100, ..Ownership::default() }
    }

    #[test]
    fn a_restart_waits_only_until_the_old_process_is_stale_however_late_its_last_report() {
        let mut ownership = held_by(1);
        assert_eq!(ownership.judge(2, ticks(OWNER_HOLD), 103), Verdict::Wait);
        ownership.confirm(103);
        assert_eq!(ownership.judge(2, ticks(OWNER_HOLD), 102 + ticks(OWNER_HOLD)), Verdict::Wait);
        assert_eq!(ownership.judge(2, ticks(OWNER_HOLD), 103 + ticks(OWNER_HOLD)), Verdict::Admitted);
    }

    /// That word may have waited for budget, and the hub is named for as long as a newcomer waits.
    #[test]
    fn a_newcomer_is_still_waiting_after_late_word_that_the_holder_was_running() {
        let mut ownership = held_by(1);
        ownership.hear_newcomer(3, false, 120);
        ownership.both_ask([2, 1], 140);
        let admitted_at = 140 + ticks(OWNER_HOLD);
        assert_eq!(ownership.judge(3, ticks(OWNER_HOLD), admitted_at - 1), Verdict::Wait);
        assert!(ownership.has_newcomer(admitted_at) && !ownership.has_newcomer(admitted_at + ticks(LEADERLESS)));
    }

    #[test]
    fn a_proven_copy_stays_out_while_the_original_is_cut_off_or_restarts() {
        let mut ownership = held_by(1);
        ownership.judge(2, ticks(OWNER_HOLD), 100);
        ownership.confirm(104);
        assert_eq!(ownership.judge(2, 0, 104 + ticks(Duration::from_secs(1200))), Verdict::Copy);
        assert_eq!(ownership.judge(3, ticks(OWNER_HOLD), 104 + ticks(Duration::from_secs(1200))), Verdict::Admitted);
        assert_eq!(ownership.judge(2, ticks(OWNER_HOLD), 104 + ticks(OWNER_HOLD_AGAINST_COPY)), Verdict::Admitted);
    }

    #[test]
    fn a_refusal_at_each_of_many_hubs_raises_no_alarm_until_one_is_dialled_again() {
        let mut ownership = held_by(1);
        ownership.judge(2, ticks(OWNER_HOLD), 100);
        ownership.confirm(104);
        let mut raises_alarm = |hub, now| {
            assert_eq!(ownership.judge(2, ticks(OWNER_HOLD), now), Verdict::Copy);
            ownership.refused_at(hub, now);
            ownership.rivals[0].refusals >= REFUSALS_TO_ALARM
        };
        assert!((0..6).all(|hub| !raises_alarm(hub, 105)));
        assert!(raises_alarm(0, 105 + ticks(REDIAL_EVERY)));
    }

    #[test]
    fn a_copy_that_has_run_beside_a_holder_that_is_catching_up_stays_out_when_that_is_cut_off() {
        for (is_proven, verdict) in [(true, Verdict::Copy), (false, Verdict::Admitted)] {
            let mut ownership = held_by(1);
            ownership.judge(2, ticks(OWNER_HOLD), 100);
            if is_proven {
                ownership.both_ask([1, 2], 104);
            }
            let mark = Some(tiertrack_query::Mark { count: 5, boot: 1 });
            ownership.has_covered(Cursor { readings: 5, mark, ..Cursor::START });
            assert_eq!(ownership.judge(2, ticks(OWNER_HOLD), 104 + ticks(OWNER_HOLD)), verdict);
        }
    }

    #[test]
    fn two_new_processes_do_not_take_turns_at_displacing_each_other() {
        let mut ownership = Ownership { admitted: [(0, 1)].into(), ..Ownership::default() };
        assert_eq!(ownership.admit_alone(2, 100), Verdict::Admitted);
        assert!(!ownership.may_be_adopted_by(0));
        ownership.admitted.insert(1, 2);
        assert_eq!(ownership.admit_alone(1, 101), Verdict::Wait);
        assert_eq!(ownership.admit_alone(1, 100 + ticks(OWNER_HOLD)), Verdict::Admitted);
    }

    #[test]
    fn a_process_that_was_outrun_only_by_one_that_logs_nothing_is_not_kept_out_for_long() {
        for (last_to_log, verdict) in [(9, Verdict::Admitted), (1, Verdict::Copy)] {
            let mut ownership = held_by(1);
            ownership.judge(2, ticks(OWNER_HOLD), 100);
            let mark = Some(tiertrack_query::Mark { count: 5, boot: last_to_log });
            ownership.weigh_holder(Cursor { readings: 5, mark, ..Cursor::START });
            ownership.confirm(104);
            assert_eq!(ownership.judge(2, 0, 105), Verdict::Copy);
            assert_eq!(ownership.judge(2, 0, 104 + ticks(OWNER_HOLD)), verdict);
        }
    }

    /// What a refused process is told once the holder, which logs readings from this floor on, has been silent for a while.
    fn verdict_after(has_taken_over: bool, was_cut_off: bool, floor: Floor) -> Verdict {
        let mut ownership = Ownership { has_taken_over, ..held_by(1) };
        let rival = ownership.turn_away(2, 100);
        (rival.was_cut_off, rival.refusals) = (was_cut_off, REFUSALS_TO_ALARM);
        let mark = Some(tiertrack_query::Mark { count: 5, boot: 1 });
        for (time, tick) in [(9000, 104), (9000 + NEW_DISK, 200_000)] {
            let cursor = Cursor { time, readings: 5, mark, floor, ..Cursor::START };
            ownership.has_covered(cursor);
            ownership.weigh_holder(cursor);
            ownership.confirm(tick);
            assert_eq!(ownership.judge(2, 0, tick + 1), Verdict::Copy);
        }
        ownership.judge(2, 0, 200_000 + ticks(OWNER_HOLD))
    }

    #[test]
    fn a_depot_that_restarted_gets_its_place_back_from_a_copy_that_took_over_and_was_sent_readings() {
        let reset = Floor { logged_at: 1000, time: 1000 };
        assert_eq!(verdict_after(true, true, Floor::NONE), Verdict::Admitted);
        assert_eq!(verdict_after(true, false, reset), Verdict::Admitted);
        assert_eq!(verdict_after(false, true, Floor::NONE), Verdict::Copy);
    }

    /// A hub that has seen the depot hang up admits the spare at once.
    #[test]
    fn a_depot_gets_its_place_back_from_a_spare_that_started_at_once_and_caused_a_reset() {
        assert_eq!(verdict_after(false, false, Floor { logged_at: 1000, time: 1000 }), Verdict::Admitted);
    }

    /// The copy was admitted at once, since the hub had seen the depot's link end.
    #[test]
    fn a_depot_without_readings_that_restarts_gets_its_place_back_from_a_copy_that_displaced_it() {
        for (is_displaced, verdict) in [(true, Verdict::Admitted), (false, Verdict::Copy)] {
            let mut ownership = held_by(1);
            ownership.install(2, 105);
            if is_displaced {
                ownership.both_ask([2, 1], 110);
            }
            ownership.judge(3, ticks(OWNER_HOLD), 120);
            ownership.weigh_holder(Cursor::START);
            ownership.confirm(130);
            assert_eq!(ownership.judge(3, 0, 131), Verdict::Copy);
            assert_eq!(ownership.judge(3, 0, 130 + ticks(OWNER_HOLD)), verdict);
        }
    }

    /// It looks just like a copy that is switched on beside a depot which has once had a power cut.
    #[test]
    #[should_panic(expected = "the depot is kept out")]
    fn known_issue_a_depot_that_starts_beside_a_copy_which_caused_no_reset_is_taken_for_the_copy() {
        assert!(verdict_after(true, false, Floor::NONE) == Verdict::Admitted, "the depot is kept out");
    }

    /// A later move to that hub would name the dead process, and be refused as a copy's.
    #[test]
    fn a_restart_at_its_own_hub_ends_a_move_of_the_old_process() {
        let mut ownership = Ownership { admitted: [(1, 1)].into(), ..held_by(1) };
        ownership.install(2, 200);
        assert!(!ownership.may_be_adopted_by(1));
    }

    #[test]
    fn a_process_that_lost_its_place_gets_it_back_as_soon_as_the_other_is_stale() {
        let mut ownership = held_by(1);
        ownership.install(2, 200);
        ownership.judge(1, ticks(OWNER_HOLD), 201);
        ownership.confirm(210);
        assert_eq!(ownership.judge(1, ticks(OWNER_HOLD), 211), Verdict::Copy);
        assert_eq!(ownership.judge(1, ticks(OWNER_HOLD), 210 + ticks(OWNER_HOLD)), Verdict::Admitted);
    }
}
