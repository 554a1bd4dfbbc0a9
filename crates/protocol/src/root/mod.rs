//! The root: a deterministic state machine ([`State`]), and the leader's door to it ([`Gate`]).
//!
//! **Invariant:** each cohort's intervals contain the truth over its members, at the cursors that the root holds for
//! them. A command moves intervals, entries and cursors together or not at all, and nothing leaves the root except as
//! the result of a committed command. So whatever a hub is told, and whatever an operator sees, survives any crash.
//!
//! ```text
//! hub bytes -> Gate::step -> Command -> (replicate) -> State::apply -> Applied -> Gate::applied -> hub bytes
//!                                                      State::sight -> Sight::answers -> operators
//! ```
//!
//! | Subject | Modules |
//! |---|---|
//! | The leader's links, which are not replicated | `gate`, `lobby`, `press`, `inquiries` |
//! | What commands do, and so whether answers are right | `command`, `admin`, `cohort`, `report`, `handover`, `tenure`, `ledger`, `rows` |
//! | Alarms, and which windows they have judged | `alarms`, `backlog`, `timeline` |
//! | What is derived, and not saved | `index`, `totals`, `peaks`, `digest` |
//! | Sharing out error and bytes, and so whether answers are on time | `allowance`, `rounds`, `meter`, `pool`, `thrift` |
//! | Making an answer | `sight`, `view`, `throttling` |

mod admin;
mod alarms;
mod allowance;
mod backlog;
pub(crate) mod clock;
mod cohort;
mod command;
mod digest;
mod gate;
mod handover;
mod index;
mod inquiries;
mod ledger;
mod lobby;
mod meter;
mod peaks;
mod pool;
mod press;
mod report;
mod rounds;
mod rows;
mod sight;
mod tenure;
mod thrift;
mod throttling;
mod timeline;
mod totals;
mod view;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tiertrack_query::{Catalog, Cell, DepotId, HubId, Millis, Time};

pub use self::admin::TokenEntry;
pub use self::alarms::{
    ALARM_MEMORY, AlarmRecord, Alarms, Breach, Description, Episode, RowName, Subject, Trouble, Verdicts,
};
use self::backlog::Backlog;
pub use self::backlog::{GRACE, WindowRun};
use self::cohort::{Cohort, Depot, Seat};
use self::command::Mail;
pub use self::command::{Applied, Change, Command, LinkId, Outcome};
pub use self::gate::{Gate, LeaderClock};
use self::index::Index;
use self::ledger::Ledger;
pub use self::ledger::kept_for;
pub use self::lobby::{Credentials, Lobby};
use self::meter::Meter;
use self::peaks::Peaks;
use self::pool::Pool;
pub use self::press::Job;
use self::rounds::Rounds;
use self::rows::{Coverage, Edit, Holds};
pub use self::sight::{Selection, SelectionError, Sight};
use self::timeline::Timeline;
use self::totals::Totals;
pub use self::view::{Lifetime, Position};
use crate::answers::AuditEntry;
use crate::message::{CohortId, HubToRoot};
use crate::packets::ACK_BYTES;
use crate::rebalance::Credit;
use crate::shared::Shared;
use crate::{Cursor, Horizon, Tuning};

/// The rhythm of [`Command::Tick`], which is the only time that [`State`] measures.
pub const TICK: Millis = 500;
/// A change to [`Command`], or to what applying one does, must raise the versions of the group's log and wire as well.
const SNAPSHOT_VERSION: u8 = 7;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct State {
    /// Counts the commands applied.
    version: u64,
    ticks: u64,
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
    pool: Pool,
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
            Command::Tick { epoch, time, traffic } => self.tick(epoch, time, traffic),
            Command::Heard { hub, link, message, bytes } => self.hear(hub, link, message, bytes),
            Command::Left { hub, link } => {
                if let Some(seat) = self.seats.get_mut(hub as usize).filter(|seat| seat.link == Some(link)) {
                    seat.leave();
                }
            }
        }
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
            pool: self.pool.clone(),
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

    fn hear(&mut self, hub: HubId, link: LinkId, message: HubToRoot, bytes: u32) {
        let Some(seat) = self.seats.get_mut(hub as usize) else { return };
        match (message, seat.cohort.filter(|_| seat.link == Some(link))) {
            (HubToRoot::Hello { run }, _) => self.greet(hub, link, run),
            (_, None) => self.applied.mail.push((link, Mail::Close)),
            (HubToRoot::Tell { .. } | HubToRoot::Holding(_) | HubToRoot::WallClock(_), _) => {} // The gate keeps these.
            (HubToRoot::Throttled(throttled), _) => seat.hear_throttled(throttled, self.ticks),
            (HubToRoot::Waiting(names), _) => self.note_waiting(hub, names),
            (HubToRoot::Claim(bytes), _) => {
                seat.heard_at = self.ticks;
                self.charge_hub(hub, bytes.min(60 * self.budget()));
            }
            (HubToRoot::Lookup(lookups), Some(cohort)) => self.look_up(cohort, link, lookups),
            (HubToRoot::Adopt(adoptions), Some(cohort)) => self.adopt_all(cohort, adoptions),
            (HubToRoot::Report(report), Some(cohort)) => self.take_report(cohort, link, report, bytes),
        }
    }

    fn tick(&mut self, epoch: u64, time: Time, traffic: Vec<(HubId, u64)>) {
        self.ticks += 1;
        self.ticked_at = Some(time);
        self.applied.ticked = true;
        self.horizon.advance(TICK, time);
        // Links end with the leader that had them.
        self.seats.iter_mut().filter(|seat| seat.link.is_some_and(|link| link.epoch != epoch)).for_each(Seat::leave);
        traffic.iter().for_each(|&(hub, bytes)| self.charge_hub(hub, bytes));
        self.meter.tick(self.ticks);
        self.refund();
        for (hub, bytes) in traffic {
            // A large report from a throttled hub arrives in pieces, each far larger than its acknowledgements.
            if let Some(seat) = self.seats.get_mut(hub as usize).filter(|seat| seat.throttled && bytes > 4 * ACK_BYTES)
            {
                seat.heard_at = self.ticks;
            }
        }
        self.note_stranded();
        self.seats.iter_mut().for_each(|seat| seat.tick(self.ticks));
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
