//! The replicated state. Every root applies the same commands to its own copy, and so holds the same state.
//!
//! | Subject | Modules |
//! |---|---|
//! | Whether answers are right | `admin`, `cohort`, `report`, `handover`, `departures`, `held`, `ownership`, `loss_history`, `ledger`, `rows` |
//! | Whether they are on time | `hubs`, `liveness`, `placement`, `allowance`, `grants`, `review_queue`, `budget`, `meter` |
//! | Tokens, revocations and the audit log; invitations and releases | `access`, `audit`, `registry` |
//! | The catalog's history, and epochs | `founding`, `history`, `restore`, `held_back`, `arrears`, `releases` |
//! | Whether the vault has the whole log | `vault` |
//! | That no upgrade moves coverage back | `catch_up` |
//! | Whether an operator's change is safe to make, and what that trial spares | `vetting`, `foresight` |
//! | Alarms, and which windows they have judged | `alarms`, `alerts`, `backlog`, `timeline` |
//! | What is worked out from the rest, and not saved | `derived`, `digest` |
//! | A state that was made from an earlier release's | `assembly`, `earlier`, `last_reports`, `timed_rules`, `unsigned`, `upgrade` |
//! | What spares a command from looking at the whole fleet | `depots`, `holders`, `paged`, and the tests in `costs`, which count `work` |
//! | What holds between any two commands | `invariants` |
//!
//! Each part keeps its fields private. The methods of [`State`] in its module are the steps that span several parts.

pub(super) mod access;
mod admin;
pub(super) mod alarms;
pub(super) mod alerts;
mod allowance;
mod archive;
mod arrears;
pub(super) mod assembly;
pub(super) mod audit;
pub(super) mod backlog;
pub(crate) mod budget;
pub(super) mod catalog_copy;
pub(super) mod catch_up;
mod claims;
pub(super) mod clock;
pub(super) mod cohort;
pub(super) mod configs;
mod copies;
#[cfg(test)]
mod costs;
mod dating;
mod departure_widths;
mod departures;
pub(super) mod depots;
pub(super) mod derived;
mod digest;
mod doubts;
mod earlier;
mod ended_repeats;
mod estimate;
mod excursion_ids;
pub(super) mod excursions;
mod fair_shares;
mod foresight;
mod founding;
mod grants;
mod handover;
pub(super) mod hearings;
mod held;
mod held_back;
mod history;
mod holders;
mod hubs;
mod invariants;
pub(super) mod last_reports;
pub(super) mod ledger;
pub(crate) mod liveness;
mod loss_history;
mod meter;
mod moves;
mod overlaps;
mod ownership;
pub(super) mod paged;
pub(super) mod paging;
mod past;
mod pending;
mod placement;
mod read_ahead;
pub(super) mod registry;
mod relay;
mod releases;
mod report;
pub(super) mod restore;
pub(super) mod retirement;
mod review_queue;
mod revisions;
mod revivals;
pub(super) mod rows;
mod sliding;
mod staged;
mod throttled;
mod timed_rules;
pub(super) mod timeline;
mod unsigned;
pub(super) mod upgrade;
pub(super) mod vault;
mod vetting;
mod warrants;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_protocol::Shared;
use tiertrack_protocol::message::CohortId;
use tiertrack_protocol::rebalance::RebalanceBudget;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{ANSWER, TICK};
use tiertrack_protocol::{Cursor, Horizon, Tuning};
use tiertrack_query::{Catalog, Cell, DepotId, Time};

use self::access::Access;
use self::alarms::AlarmRecord;
use self::backlog::Backlog;
use self::budget::Budget;
use self::catch_up::CatchUp;
use self::clock::ClockRecord;
use self::cohort::Cohort;
use self::depots::Depots;
use self::derived::extremes::Extremes;
use self::derived::index::Index;
use self::derived::totals::Totals;
use self::excursions::ExcursionRecord;
use self::history::HistoryRecord;
use self::hubs::{HubRecord, Roots};
use self::ledger::Ledger;
use self::meter::Meter;
use self::placement::Placement;
use self::registry::Registry;
use self::restore::Restore;
use self::review_queue::ReviewQueue;
use self::rows::{Edit, Holds};
use self::timeline::Timeline;
use self::vault::{VaultRecord, VaultStep};
use super::{Applied, Command, LeaderClock, Outcome, RootId};

/// A change to [`Command`], or to what applying one does, must raise the versions of the group's log and wire as well.
pub(crate) const SNAPSHOT_VERSION: u8 = 17;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct State {
    /// Counts the commands applied.
    pub(super) version: u64,
    ticks: u64,
    /// The time that leaders have measured between their ticks. It stands still while there is no leader.
    pub(super) now: Mono,
    pub(super) leader: Leader,
    /// Whether commands are queueing, at the leader or at a root that forwards them.
    is_behind: bool,
    /// When an event was last applied that had waited long at its root.
    late_at: Option<Mono>,
    /// See [`State::act_as_release_0_4`].
    #[serde(skip)]
    is_as_release_0_4: bool,
    #[serde(skip)]
    is_as_release_0_5: bool,
    #[serde(skip)]
    is_as_release_0_6: bool,
    pub(super) founded_at: Option<Time>,
    /// The leader's time at the last tick.
    ticked_at: Option<Time>,
    restore_id: u64,
    #[serde(default)]
    left_together: Vec<departure_widths::LeftTogether>,
    /// See [`State::allow_unsigned_copies`].
    unsigned_to: Option<Time>,
    #[serde(default)]
    unsigned_ahead: BTreeMap<String, Time>,
    /// Those two are not in the history yet.
    #[serde(default)]
    has_unrecorded_upgrade: bool,
    #[serde(default)]
    upgrade: upgrade::Upgrade,
    pub(super) horizon: Horizon,
    /// Windows have ended up to here. It never goes back, and gives up a lead from a wrong clock as fast as a depot's log does.
    pub(super) ended_to: Time,
    pub(super) tuning: Tuning,
    #[serde(with = "tiertrack_query::with_fleet_history")]
    pub(super) catalog: Shared<Catalog>,
    access: Access,
    registry: Shared<Registry>,

    /// By depot id, and by hub id.
    pub(super) depots: Depots,
    pub(super) hubs: Vec<HubRecord>,
    pub(super) cohorts: BTreeMap<CohortId, Cohort>,
    /// The source of cohort ids and generations.
    serial: u64,
    /// Cells whose grants have not reached their targets.
    unsettled: BTreeSet<Cell>,
    rebalance_budget: RebalanceBudget,
    review_queue: ReviewQueue,
    pub(super) ledger: Ledger,
    pub(super) holds: Shared<Holds>,
    meter: Meter,
    roots: Roots,
    budget: Budget,
    placement: Placement,
    alarms: Shared<AlarmRecord>,
    pub(crate) excursions: Shared<ExcursionRecord>,
    backlog: Backlog,
    pub(super) timeline: Shared<Timeline>,
    #[serde(default)]
    catch_up: CatchUp,
    #[serde(default)]
    timed_ends: Shared<timed_rules::TimedEnds>,
    #[serde(default)]
    history: Shared<HistoryRecord>,
    #[serde(default)]
    restore: Restore,
    #[serde(default)]
    held_back: held_back::HeldBack,
    #[serde(default)]
    claims: Shared<claims::ClaimRecord>,
    /// As many as have come, until the last.
    #[serde(default)]
    founding_parts: Vec<std::sync::Arc<[u8]>>,
    #[serde(default)]
    pub(super) clock: ClockRecord,
    #[serde(default)]
    vault: VaultRecord,

    /// Derived from the rest.
    #[serde(skip)]
    pub(super) index: Shared<Index>,
    #[serde(skip)]
    pub(super) totals: Totals,
    #[serde(skip)]
    extremes: Extremes,
    /// The cells that were too wide when each ranking was last read whole. While one still is, there is no need to read it again.
    #[serde(skip)]
    wide_in_rankings: foldhash::HashMap<tiertrack_query::QueryId, Vec<Cell>>,
    #[serde(skip)]
    foresight: foresight::Foresight,
    /// Empty between commands.
    #[serde(skip)]
    edit: Edit,
    #[serde(skip)]
    applied: Applied,
}

/// The leader, as of its last tick.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Leader {
    clock: LeaderClock,
    pub(super) root: RootId,
    /// How many there have been.
    pub(super) count: u64,
    #[serde(default)]
    lacks_time: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    #[error("the snapshot has format {0} and this release reads {SNAPSHOT_VERSION}; run the release that wrote it")]
    Version(u8),
    #[error("the snapshot is damaged: {0}")]
    Damaged(#[from] postcard::Error),
}

impl State {
    pub fn apply(&mut self, command: Command) -> Applied {
        match command {
            // The vault never has these, so they must leave no trace in what it does have.
            Command::Vault(VaultStep::Reign { group }) => self.begin_reign(group),
            Command::Vault(VaultStep::Reboot) => self.note_reboot(),
            Command::Vault(VaultStep::Part { number, is_last, bytes }) => {
                self.take_part_of_state(number, is_last, bytes)
            }
            command => {
                self.version += 1;
                let audited = self.audit().len();
                self.obey(command);
                self.hear_held_back();
                if self.audit().len() > audited {
                    self.access.audit.trim();
                }
                self.vault.count_command();
            }
        }
        self.applied.version = self.version;
        self.applied.vault = (self.vault_position(), self.vault(), self.title_to_the_vault());
        self.publish();
        std::mem::take(&mut self.applied)
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Found { catalog, tuning, admin, time } => self.found(*catalog, tuning, admin, time),
            Command::FoundingPart { number, is_last, bytes } => self.take_founding_part(number, is_last, bytes),
            _ if !self.is_founded() => self.applied.outcome = Outcome::NotFound,
            Command::Admin { who, time, change } => self.applied.outcome = self.administer(who, time, change),
            Command::Registry(change) => self.applied.outcome = self.change_registry(change),
            Command::Alarms(verdicts) => self.take_verdicts(verdicts),
            Command::Delivered(delivered) => self.take_delivered(delivered),
            Command::Tick { clock, root, time, is_behind, lacks_time } => {
                self.tick(clock, root, time, is_behind);
                self.leader.lacks_time = lacks_time;
            }
            Command::Link { root, clock, event } => self.hear(root, clock, event),
            Command::SetTime(time) => self.set_time(time, None),
            Command::History(blocks) => self.gather_from_file(Default::default(), blocks),
            Command::HistoryOf(file, blocks) => self.gather_from_file(file, blocks),
            Command::LongerHistory(file) => self.hear_of_longer_file(file),
            Command::HistoryShown { root, file, roots } => self.hear_witness(root, file, roots),
            Command::RootLost(root) => self.lose_root(root),
            Command::Vault(step) => self.take_vault_step(step),
            Command::Vetted { token, tried_on, command, reason } => match self.objection(&token, tried_on) {
                Some(outcome) => self.applied.outcome = outcome,
                None => self.obey_because(*command, reason),
            },
        }
    }

    pub fn snapshot(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![SNAPSHOT_VERSION]).expect("the state can be serialised")
    }

    /// Makes the [`State::snapshot`] of this moment, later.
    pub fn capture(&self) -> impl FnOnce() -> Vec<u8> + Send + Sync + use<> {
        let copy = self.saved();
        move || copy.snapshot()
    }

    /// A copy of what is saved. Commands wait for it, but most of it is shared. Only `Copy` fields can come from `..*self`,
    /// so one that is added and not listed here does not compile.
    fn saved(&self) -> State {
        State {
            left_together: self.left_together.clone(),
            catalog: self.catalog.clone(),
            access: self.access.clone(),
            registry: self.registry.clone(),
            depots: self.depots.saved(),
            hubs: self.hubs.clone(),
            cohorts: self.cohorts.clone(),
            unsettled: self.unsettled.clone(),
            review_queue: self.review_queue.clone(),
            ledger: self.ledger.clone(),
            holds: self.holds.clone(),
            meter: self.meter.clone(),
            roots: self.roots.clone(),
            budget: self.budget.clone(),
            placement: self.placement.clone(),
            alarms: self.alarms.clone(),
            excursions: self.excursions.clone(),
            backlog: self.backlog.clone(),
            timeline: self.timeline.clone(),
            catch_up: self.catch_up.clone(),
            timed_ends: self.timed_ends.clone(),
            claims: self.claims.clone(),
            unsigned_ahead: self.unsigned_ahead.clone(),
            upgrade: self.upgrade.clone(),
            history: self.history.clone(),
            restore: self.restore.clone(),
            held_back: self.held_back.clone(),
            founding_parts: self.founding_parts.clone(),
            vault: self.vault.clone(),
            index: Shared::default(),
            totals: Totals::default(),
            extremes: Extremes::default(),
            wide_in_rankings: Default::default(),
            foresight: Default::default(),
            edit: Edit::default(),
            applied: Applied::default(),
            ..*self
        }
    }

    pub fn restore(snapshot: &[u8]) -> Result<State, SnapshotError> {
        let (format, rest) = postcard::take_from_bytes::<u8>(snapshot)?;
        if format != SNAPSHOT_VERSION {
            return Err(SnapshotError::Version(format));
        }
        Ok(postcard::from_bytes::<State>(rest)?.rederived())
    }

    /// Works out all that is not saved. A state that has just been deserialised lacks it.
    pub fn rederived(self) -> State {
        let mut state = self.saved();
        state.index = Index::new(&state.catalog).into();
        state.follow_access();
        state.depots.touch_all();
        state.file_depots();
        state.ledger.rederive();
        state.recount();
        state
    }

    /// Tells one network from another that was founded anew. A restore keeps it.
    pub fn founded_at(&self) -> Option<Time> {
        self.founded_at
    }

    pub fn is_founded(&self) -> bool {
        self.founded_at.is_some()
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Cheap to take, so that it can be read at length while commands are applied.
    pub fn shared_catalog(&self) -> impl std::ops::Deref<Target = Catalog> + Send + Sync + use<> {
        self.catalog.clone()
    }

    pub fn tuning(&self) -> Tuning {
        self.tuning
    }

    pub fn cursor(&self, depot: DepotId) -> Cursor {
        self.depots[depot as usize].reported.cursor
    }

    fn tick(&mut self, clock: LeaderClock, root: RootId, time: Time, is_behind: bool) {
        let is_new = clock.epoch != self.leader.clock.epoch;
        let elapsed = if is_new { Duration::ZERO } else { clock.mono - self.leader.clock.mono };
        self.leader = Leader { clock, root, count: self.leader.count + u64::from(is_new), ..self.leader };
        (self.ticks, self.now) = (self.ticks + 1, self.now + elapsed);
        self.is_behind = is_behind || self.late_at.is_some_and(|at| self.now - at <= ANSWER);
        self.applied.ticked = Some(clock);
        self.applied.hubs = self.index.working_hubs as usize;
        self.ticked_at = Some(time);
        self.horizon.advance(elapsed.max(TICK), time);
        self.ended_to = (self.ended_to + elapsed - elapsed / tiertrack_protocol::clock::LogClock::SLEW).max(time);
        self.meter.tick(self.ticks, self.catalog.version);
        self.tend_hubs(elapsed);
        self.review_restore();
        self.review_doubt();
        self.choose_archive();
        self.drain_absent_depots();
        self.send_moves();
        self.tend_arrears();
        self.release_departing();
        self.review_allowances();
        self.expire_explanations(None);
        self.review_catch_up();
        self.attach_recalled_notes();
        self.forget_findings();
        self.backlog.sweep(time, self.version);
        if self.ticks.is_multiple_of(4) {
            self.review_notes(time);
        }
        if self.ticks.is_multiple_of(120) {
            self.tidy_ledger(time);
            self.tidy_alarms();
            self.tidy_excursions(time);
        }
    }
}
