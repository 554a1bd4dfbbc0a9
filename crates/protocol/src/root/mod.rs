//! The root: a deterministic state machine ([`State`]), each root's links to hubs ([`Sessions`]), and the leader's
//! [`Sequencer`].
//!
//! **Invariant:** each cohort's intervals contain the truth over its members, at the cursors that the root holds for
//! them. A command moves intervals, entries and cursors together or not at all, and nothing leaves the root except as
//! the result of a committed command. So whatever a hub is told, and whatever an operator sees, survives any crash.
//!
//! ```text
//! hub bytes -> Sessions -> Sequencer -> Command -> (replicate) -> State::apply -> Applied -> Sessions -> hub bytes
//!                                                                 State::sight -> Sight::answers -> operators
//! ```
//!
//! | Subject | Modules |
//! |---|---|
//! | Links and the leader, which are not replicated | `sessions`, `press`, `inquiries`, `sequencer` |
//! | What commands do, and so whether answers are right | `command`, `admin`, `cohort`, `report`, `handover`, `tenure`, `ledger`, `rows` |
//! | Alarms, and which windows they have judged | `alarms`, `backlog`, `timeline` |
//! | What is derived, and not saved | `index`, `totals`, `peaks`, `digest` |
//! | Health, moves, error and bytes, and so whether answers are on time | `hubs`, `placement`, `allowance`, `rounds`, `budget`, `meter` |
//! | Making an answer | `sight`, `view` |

mod admin;
mod alarms;
mod allowance;
mod backlog;
mod budget;
pub(crate) mod clock;
mod cohort;
mod command;
mod digest;
mod handover;
mod hubs;
mod index;
mod inquiries;
mod ledger;
mod meter;
mod peaks;
mod placement;
mod press;
mod report;
mod rounds;
mod rows;
mod sequencer;
mod sessions;
mod sight;
mod solo;
mod tenure;
mod timeline;
mod totals;
mod view;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tiertrack_query::{Catalog, Cell, DepotId, Millis, Time};

pub use self::admin::TokenEntry;
pub use self::alarms::{
    ALARM_MEMORY, AlarmRecord, Alarms, Breach, Description, Episode, RowName, Subject, Trouble, Verdicts,
};
use self::backlog::Backlog;
pub use self::backlog::{GRACE, WindowRun};
use self::budget::Budget;
use self::cohort::{Cohort, Depot};
pub use self::command::{Applied, Change, Command, Forwarded, LinkEvent, LinkId, Outcome, RootId};
use self::hubs::{Roots, Seat};
use self::index::Index;
use self::ledger::Ledger;
pub use self::ledger::kept_for;
use self::meter::Meter;
use self::peaks::Peaks;
use self::placement::Placement;
pub use self::press::Job;
use self::rounds::Rounds;
use self::rows::{Coverage, Edit, Holds};
pub use self::sequencer::{Forward, LeaderClock, Receipt, Sequencer};
pub use self::sessions::Sessions;
pub use self::sight::{Selection, SelectionError, Sight};
pub use self::solo::Solo;
use self::timeline::Timeline;
use self::totals::Totals;
pub use self::view::{Lifetime, Position};
use crate::answers::AuditEntry;
use crate::message::CohortId;
use crate::rebalance::Credit;
use crate::shared::Shared;
use crate::{Cursor, Horizon, Tuning};

/// The rhythm of [`Command::Tick`], which is the only time that [`State`] measures.
pub const TICK: Millis = 500;
/// A change to [`Command`], or to what applying one does, must raise the versions of the group's log and wire as well.
const SNAPSHOT_VERSION: u8 = 8;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct State {
    /// Counts the commands applied.
    version: u64,
    ticks: u64,
    /// The time that leaders have measured between their ticks. It stands still while there is no leader.
    now: Millis,
    leader: Leader,
    is_behind: bool,
    founded_at: Option<Time>,
    /// The leader's time at the last tick.
    ticked_at: Option<Time>,
    lineage: u64,
    horizon: Horizon,
    tuning: Tuning,
    catalog: Shared<Catalog>,
    tokens: BTreeMap<String, TokenEntry>,
    revoked: BTreeSet<u64>,
    audit: VecDeque<AuditEntry>,

    /// By depot id, and by hub id.
    depots: Vec<Depot>,
    seats: Vec<Seat>,
    cohorts: BTreeMap<CohortId, Cohort>,
    /// The source of cohort ids and terms.
    serial: u64,
    /// Depots that lost their disks or left the fleet, waiting for their old values to stand apart.
    doomed: BTreeSet<DepotId>,
    /// Cells whose grants have not reached their targets.
    unsettled: BTreeSet<Cell>,
    credit: Credit,
    rounds: Rounds,
    ledger: Ledger,
    holds: Holds,
    meter: Meter,
    roots: Roots,
    budget: Budget,
    placement: Placement,
    alarms: Shared<AlarmRecord>,
    backlog: Backlog,
    timeline: Shared<Timeline>,

    /// Derived from the rest.
    #[serde(skip)]
    index: Shared<Index>,
    #[serde(skip)]
    totals: Totals,
    #[serde(skip)]
    peaks: Peaks,
    /// Empty between commands.
    #[serde(skip)]
    edit: Edit,
    #[serde(skip)]
    applied: Applied,
}

/// The leader, as of its last tick.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Leader {
    clock: LeaderClock,
    root: RootId,
    /// How many there have been.
    count: u64,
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
        self.version += 1;
        match command {
            Command::Found { catalog, tuning, admin, time } => self.found(*catalog, tuning, admin, time),
            _ if !self.is_founded() => self.applied.outcome = Outcome::NotFound,
            Command::Admin { who, time, change } => self.applied.outcome = self.administer(who, time, change),
            Command::Alarms(verdicts) => self.take_verdicts(verdicts),
            Command::Resync => self.resync(),
            Command::Tick { clock, root, time, is_behind } => self.tick(clock, root, time, is_behind),
            Command::Link { root, clock, event } => self.hear(root, clock, event),
            Command::RootLost(root) => self.lose_root(root),
        }
        self.applied.version = self.version;
        self.publish();
        std::mem::take(&mut self.applied)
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
            catalog: self.catalog.clone(),
            tokens: self.tokens.clone(),
            revoked: self.revoked.clone(),
            audit: self.audit.clone(),
            depots: self.depots.clone(),
            seats: self.seats.clone(),
            cohorts: self.cohorts.clone(),
            doomed: self.doomed.clone(),
            unsettled: self.unsettled.clone(),
            rounds: self.rounds.clone(),
            ledger: self.ledger.clone(),
            holds: self.holds.clone(),
            meter: self.meter.clone(),
            roots: self.roots.clone(),
            budget: self.budget.clone(),
            placement: self.placement.clone(),
            alarms: self.alarms.clone(),
            backlog: self.backlog.clone(),
            timeline: self.timeline.clone(),
            index: Shared::default(),
            totals: Totals::default(),
            peaks: Peaks::default(),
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
        let mut state: State = postcard::from_bytes(rest)?;
        state.index = Index::new(&state.catalog, &state.tokens, &state.revoked).into();
        state.recount();
        Ok(state)
    }

    /// Marks a state from a backup as having parted from the history that followed it. `lineage` is random.
    pub fn branch(&mut self, lineage: u64) {
        self.lineage = lineage;
    }

    pub fn is_founded(&self) -> bool {
        self.founded_at.is_some()
    }

    /// The last time at which the network is known to have run, for a root to check its clock against.
    pub fn recorded_time(&self) -> Option<Time> {
        self.ticked_at.or(self.founded_at).filter(|&time| time >= crate::YEAR_2000)
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn tuning(&self) -> Tuning {
        self.tuning
    }

    pub fn cursor(&self, depot: DepotId) -> Cursor {
        self.depots[depot as usize].standing.cursor
    }

    fn tick(&mut self, clock: LeaderClock, root: RootId, time: Time, is_behind: bool) {
        let is_new = clock.epoch != self.leader.clock.epoch;
        let elapsed = if is_new { 0 } else { clock.mono - self.leader.clock.mono };
        self.leader = Leader { clock, root, count: self.leader.count + u64::from(is_new) };
        (self.ticks, self.now, self.is_behind) = (self.ticks + 1, self.now + elapsed, is_behind);
        self.applied.ticked = Some(clock);
        self.ticked_at = Some(time);
        self.horizon.advance(elapsed.max(TICK), time);
        self.meter.tick(self.ticks);
        self.tend_hubs(elapsed);
        self.release_doomed();
        self.review_allowances();
        self.backlog.sweep(time, self.version);
        if self.ticks.is_multiple_of(120) {
            self.tidy_ledger(time);
            self.tidy_alarms();
        }
    }

    fn coverage(&self) -> Coverage {
        self.depots.iter().map(|depot| (depot.standing.cursor.time, depot.standing.cursor.version)).collect()
    }
}
