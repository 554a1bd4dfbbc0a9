//! Which process speaks for a depot, when a copy of its disk is running too.
//!
//! Each start of a depot draws a random [`ProcessId`], and one process at a time **holds** the depot's place. Nobody asks which is
//! the original. One that takes over rebases onto what has counted, so a change of hands loses nothing and counts nothing twice. A
//! **rival** gets the place:
//!
//! - once the holder has been silent for [`OWNER_HOLD`], or at once if that has hung up on its hub, as it does in a restart;
//! - or once its own readings have waited as long, and the holder has had its **turn**.
//!
//! A turn begins only when the holder is current and its log is on a hub's disk, so no rebuild is too slow to finish.
//!
//! The holder's silence counts only up to the last report of each hub that may be keeping word of it back. One that is fetching, or
//! sending a backlog, cannot confirm in, so its hub says that it hears it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_query::{DepotId, HubId};

use super::depots::List;
use super::hubs::Health;
use crate::State;
use tiertrack_protocol::Cursor;
use tiertrack_protocol::message::{Applicant, NameFilter, ProcessId, Request, RootToHub, Verdict};
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::{
    ANSWER, COPY_GONE, GIVE_UP, HUB_DOUBTED, LEADERLESS, OWNER_HOLD, OWNER_TURN, REDIAL_EVERY, STALE_AFTER, TICK,
};

/// A report's age is rounded down to ticks, and counts from the tick before it came.
const ROUNDING: u64 = 2;
const MOST_RIVALS: usize = 4;

fn ticks(length: Duration) -> u64 {
    (length / TICK) as u64
}

/// All times are in ticks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Ownership {
    holder: Option<ProcessId>,
    /// When the holder was last heard. Its words may have been long on their way.
    alive_at: u64,
    /// When it is proved to have been running.
    confirmed_at: u64,
    turn: Turn,
    /// The hubs that the holder has been placed at since its last adoption.
    placed_at: BTreeSet<HubId>,
    /// The processes that have been turned away, the latest to ask last.
    rivals: Vec<Rival>,
    /// When two processes were last known to be running at once.
    copied_at: Option<u64>,
    /// A quiet holder was resting when a rival came, so its silence counts only from this.
    rested_to: u64,
    /// When it is next to be kept awake.
    wake_at: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Turn {
    /// When the holder took the place from another.
    taken_at: Option<u64>,
    /// When it was first current, with all of its log on a hub's disk.
    began_at: Option<u64>,
    /// When a reading of its was last covered.
    counted_at: u64,
    /// As of its last report.
    is_over: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Rival {
    process: ProcessId,
    first_asked: u64,
    last_asked: u64,
    /// Since when it has said that it holds readings which may not have counted.
    waiting_since: Option<u64>,
    /// When each hub first refused it.
    refused_at: BTreeMap<HubId, u64>,
    /// It has been shown to be running beside the holder.
    is_running: bool,
}

#[derive(Clone, Copy)]
struct WordOfHolder {
    hub: Option<HubId>,
    has_hung_up: bool,
    /// The tick up to which the root has had all word of it.
    heard_to: u64,
}

/// What a hub has said of the processes that it hears.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Witness {
    /// The tick in which it made its last report. It had passed on all that it knew by then.
    spoke_at: u64,
    /// The tick in which it asked for credit for a message that has yet to come.
    pub holding_since: Option<u64>,
    /// In order, the depots that it has welcomed and hears, though they are not confirming in.
    pub hears: Vec<DepotId>,
    /// The depots whose requests are waiting behind that message, and the last tick in which they were.
    pub unheard: Option<(NameFilter, u64)>,
}

impl Witness {
    pub fn tick(&mut self, now: u64) {
        let is_still_so = |unheard: &&mut (_, u64)| self.holding_since.is_some_and(|since| since < unheard.1);
        self.unheard.iter_mut().filter(is_still_so).for_each(|unheard| unheard.1 = now);
    }

    pub fn holds_request_of(&self, depot: &str, now: u64) -> bool {
        self.unheard.is_some_and(|(depots, at)| now - at <= ticks(STALE_AFTER) && depots.may_have(depot))
    }
}

impl Ownership {
    pub fn holder(&self) -> Option<ProcessId> {
        self.holder
    }

    pub fn is_held_by(&self, process: ProcessId) -> bool {
        self.holder == Some(process)
    }

    pub fn placed_at(&self) -> impl Iterator<Item = HubId> {
        self.placed_at.iter().copied()
    }

    pub fn may_be_adopted_by(&self, hub: HubId) -> bool {
        self.placed_at.contains(&hub)
    }

    pub fn is_contested(&self) -> bool {
        !self.rivals.is_empty() || self.copied_at.is_some()
    }

    /// No hub may adopt it until it has been placed again.
    pub fn forget_places(&mut self) {
        self.placed_at.clear();
    }

    /// Whether a process is waiting for the place, or has had no time since it got it to report.
    pub fn is_changing_hands(&self, now: u64) -> bool {
        let mut times = self.rivals.iter().map(|rival| rival.last_asked).chain(self.turn.taken_at);
        times.any(|at| now - at < ticks(GIVE_UP))
    }

    pub fn was_running_within(&self, now: u64, time: Duration) -> bool {
        now.saturating_sub(self.alive_at) < ticks(time)
    }

    /// Notes that the holder was running at this tick.
    pub fn confirm(&mut self, tick: u64) {
        self.confirmed_at = self.confirmed_at.max(tick);
        self.hear(tick);
    }

    /// Notes that a hub had heard the holder at this tick. That may have been a dead process's last packet.
    fn hear(&mut self, tick: u64) {
        self.alive_at = self.alive_at.max(tick);
    }

    /// The holder answered a welcome at this tick. Its first report may be a backlog, which confirms nothing.
    pub fn adopted(&mut self, opened_at: u64) {
        self.placed_at.clear();
        self.hear(opened_at);
    }

    /// Call with each report that moves the cursor. The next holder will have to fetch all of it, so a turn ends only while it can.
    pub fn cursor_moved(&mut self, old: Cursor, new: Cursor, is_current: bool, now: u64) {
        let turn = &mut self.turn;
        if new.readings != old.readings {
            turn.counted_at = now;
        }
        turn.is_over = is_current && new.copied_to >= Some(new.time) && {
            let began_at = *turn.began_at.get_or_insert(now);
            now - began_at >= ticks(OWNER_TURN) || now - began_at.max(turn.counted_at) >= ticks(OWNER_HOLD)
        };
    }

    /// Notes that a process is asking for a hub. If that is the holder it is running, though it cannot confirm in.
    pub fn asks(&mut self, process: ProcessId, tick: u64) {
        if self.is_held_by(process) {
            self.hear(tick);
        }
    }

    /// Notes a hub's word that these two are running at once.
    pub fn both_run(&mut self, [first, second]: [ProcessId; 2], now: u64) {
        if first != second && (self.is_held_by(first) || self.is_held_by(second)) {
            (self.alive_at, self.copied_at) = (now, Some(now));
            self.rival(if self.is_held_by(first) { second } else { first }, now).is_running = true;
        }
    }

    /// A refusal may have been lost with the hub's link. The hub then names the same process again, dead or not.
    pub fn hub_relinked(&mut self, hub: HubId) {
        self.rivals.iter_mut().for_each(|rival| _ = rival.refused_at.remove(&hub));
    }

    /// Call when a rival asks. A holder that may `rest` for so long is kept awake from the first such request on. Returns whether to wake
    /// it now. Its hub's answer has the request judged again, so that cannot be every time.
    fn rouse(&mut self, rest: Duration, now: u64) -> bool {
        if self.rivals.iter().all(|rival| now - rival.last_asked >= ticks(COPY_GONE)) {
            self.rested_to = now.min(self.alive_at + ticks(rest));
        }
        let is_due = now >= self.wake_at;
        self.wake_at = if is_due { now + ticks(REDIAL_EVERY) } else { self.wake_at };
        is_due
    }

    /// Judges a request that has come through `hub`.
    fn judge(&mut self, hub: HubId, request: Request, holder: WordOfHolder, now: u64) -> Verdict {
        let Applicant { process, has_waiting, .. } = request.applicant;
        let is_copy = self.rivals.iter().any(|rival| rival.process == process && rival.is_running);
        let is_vacant = (holder.has_hung_up && !is_copy)
            || holder.heard_to >= self.alive_at.max(self.rested_to) + ticks(OWNER_HOLD);
        if is_vacant || self.holder.is_none_or(|holder| holder == process) {
            return Verdict::Admitted;
        }
        let (alive_at, confirmed_at) = (self.alive_at, self.confirmed_at);
        let rival = self.rival(process, now);
        rival.waiting_since = rival.waiting_since.or(Some(now)).filter(|_| has_waiting);
        if alive_at <= rival.first_asked + ROUNDING {
            return Verdict::Wait;
        }
        // A refusal ends a link, so one that comes again at the same hub has dialled again.
        let refused_at = *rival.refused_at.entry(hub).or_insert(now);
        let has_dialled_again = !request.is_first && now - refused_at >= ticks(REDIAL_EVERY);
        // A dead holder's last packets can come at any time, and its hub then vouches for it for some seconds. The first refusal is the
        // first that they were heard of.
        let has_lived_on = confirmed_at >= rival.first_asked + ticks(OWNER_HOLD)
            || rival.refused_at.values().any(|&at| alive_at >= at + ticks(OWNER_HOLD));
        rival.is_running |= has_dialled_again && has_lived_on;
        if rival.is_running {
            self.copied_at = Some(now);
        }
        // Only the holder's own hub is sure to have the end of its log, so the rival is given time to ask there.
        let least_wait = if holder.hub == Some(hub) { OWNER_HOLD } else { OWNER_TURN };
        let is_next = self.turn.is_over && self.next_in_turn(least_wait, now) == Some(process);
        if is_next { Verdict::Admitted } else { Verdict::Copy }
    }

    /// The running rival whose readings have waited longest, if that is long enough.
    fn next_in_turn(&self, least_wait: Duration, now: u64) -> Option<ProcessId> {
        let running = self.rivals.iter().filter(|it| it.is_running && now - it.last_asked < ticks(COPY_GONE));
        let (since, process) = running.filter_map(|it| Some((it.waiting_since?, it.process))).min()?;
        (now - since >= ticks(least_wait)).then_some(process)
    }

    /// Notes that a process other than the holder has been heard of.
    fn rival(&mut self, process: ProcessId, now: u64) -> &mut Rival {
        let known = self.rivals.iter().position(|rival| rival.process == process);
        let rival = known.map_or(Rival { process, first_asked: now, ..Rival::default() }, |at| self.rivals.remove(at));
        if self.rivals.len() == MOST_RIVALS {
            self.rivals.remove(self.rivals.iter().position(|rival| !rival.is_running).unwrap_or(0));
        }
        self.rivals.push(Rival { last_asked: now, ..rival });
        self.rivals.last_mut().expect("it has just been added")
    }

    /// Its request may have been its last word, so it keeps the place only for as long as an answer to its welcome can take.
    fn hand_to(&mut self, process: ProcessId, now: u64) {
        self.turn = Turn { taken_at: self.holder.replace(process).map(|_| now), ..Turn::default() };
        (self.alive_at, self.rested_to) = (now.saturating_sub(ticks(OWNER_HOLD - GIVE_UP)), 0);
        self.placed_at.clear();
        self.rivals.retain(|rival| rival.process != process);
    }
}

impl State {
    /// The process that has a depot's place.
    pub fn holder_of(&self, depot: DepotId) -> Option<ProcessId> {
        self.depots.get(depot as usize)?.ownership.holder
    }

    /// Decides whether a hub may welcome a process. With no request, it is the holder that is being moved.
    pub(super) fn admit(
        &mut self,
        hub: HubId,
        depot: DepotId,
        request: Option<Request>,
    ) -> Option<(ProcessId, Verdict)> {
        let (process, verdict) = match request {
            Some(request) => (request.applicant.process, self.judge_request(hub, depot, request)),
            None => (self.depots[depot as usize].ownership.holder?, Verdict::Admitted),
        };
        if verdict == Verdict::Admitted {
            let (own, record) = (self.hub_of(depot), &mut self.depots[depot as usize]);
            let is_new = !record.ownership.is_held_by(process);
            if is_new {
                record.ownership.hand_to(process, self.ticks);
                record.breaks_at = None;
            }
            if own != Some(hub) {
                record.ownership.placed_at.insert(hub);
                // A sync names the holder. Until its hub has that, the last could go on moving the cursor.
                record.cohort.filter(|_| is_new && own.is_some()).into_iter().for_each(|id| self.fence(id));
            }
        }
        Some((process, verdict))
    }

    fn judge_request(&mut self, hub: HubId, depot: DepotId, request: Request) -> Verdict {
        let (own, ownership) = (self.hub_of(depot), &self.depots[depot as usize].ownership);
        // A hub sees a holder's link close when it restarts, but also when it leaves for another hub.
        let is_seeking = !ownership.placed_at.is_empty() || self.placement.is_asking(depot, ownership);
        let has_hung_up = own == Some(hub) && request.applicant.is_alone && !is_seeking;
        let is_new = ownership.rivals.iter().all(|rival| rival.process != request.applicant.process);
        let is_contested = ownership.holder.is_some_and(|holder| holder != request.applicant.process);
        let heard_to = if is_contested { self.all_heard_to(own) } else { self.ticks };
        let holder = WordOfHolder { hub: own, has_hung_up, heard_to };
        let (is_quiet, rest) = (self.is_quiet(depot), self.rest(depot));
        let is_woken = is_quiet && is_contested && self.depots[depot as usize].ownership.rouse(rest, self.ticks);
        let verdict = self.depots[depot as usize].ownership.judge(hub, request, holder, self.ticks);
        // The holder's hub is asked only once. Its check would make it give up on a holder that is merely cut off.
        // But each check keeps a quiet holder awake.
        let is_checked = if is_woken { verdict != Verdict::Admitted } else { verdict == Verdict::Wait && is_new };
        if let Some(own) = own.filter(|&own| is_checked && (own != hub || !is_new)) {
            self.tell(own, RootToHub::CheckLinks(vec![depot], None));
        }
        verdict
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
            if (depot as usize) < self.depots.len() && self.hubs_of_holder(depot).any(|it| it == hub) {
                self.depots[depot as usize].ownership.hear(self.ticks);
            }
        }
    }

    pub(super) fn hubs_of_holder(&self, depot: DepotId) -> impl Iterator<Item = HubId> {
        self.depots[depot as usize].ownership.placed_at().chain(self.hub_of(depot))
    }

    /// Whether a depot is at work at a hub that is well, though it does not confirm in. A move would only start that work again.
    pub(super) fn is_at_work(&self, depot: DepotId) -> bool {
        let mut hubs = self.hubs_of_holder(depot).map(|hub| &self.hubs[hub as usize]);
        hubs.any(|hub| hub.is_up() && !hub.is_slow() && hub.witness.hears.binary_search(&depot).is_ok())
    }

    pub(super) fn hear_both_running(&mut self, pairs: Vec<(String, [ProcessId; 2])>) {
        for (name, pair) in pairs {
            if let Some(&depot) = self.index.depots.get(&name) {
                self.depots[depot as usize].ownership.both_run(pair, self.ticks);
            }
        }
    }

    /// A holder that has hung up has most likely been restarted, so its successor need not wait for it to go stale.
    pub(super) fn hear_gone(&mut self, hub: HubId, mut depots: Vec<DepotId>) {
        depots.retain(|&depot| (depot as usize) < self.depots.len() && self.hub_of(depot) == Some(hub));
        for &depot in &depots {
            let Ownership { alive_at, rested_to, rivals, placed_at, .. } = &mut self.depots[depot as usize].ownership;
            if placed_at.is_empty() && rivals.last().is_some_and(|it| self.ticks - it.first_asked <= ticks(ANSWER)) {
                (*alive_at, *rested_to) = (self.ticks.saturating_sub(ticks(OWNER_HOLD)).min(*alive_at), 0);
            }
        }
        self.place(depots);
    }

    /// The names of the depots of which a copy is running.
    pub fn copied_depots(&self) -> impl Iterator<Item = &str> {
        let is_copied = |it: &Ownership| it.copied_at.is_some_and(|at| self.ticks - at < ticks(COPY_GONE));
        let depots = self.depots.list(List::Contested).into_iter().map(|id| id as usize);
        depots.filter(move |&at| is_copied(&self.depots[at].ownership)).map(|at| &*self.catalog.depots[at].name)
    }
}

#[cfg(test)]
mod tests;
