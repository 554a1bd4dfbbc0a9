//! The root: a deterministic state machine ([`State`]), each root's links to hubs ([`Sessions`]), and the leader's
//! [`Sequencer`].
//!
//! **Invariant:** each cohort's intervals contain the truth over its members, at the cursors that the root holds for
//! them. A command moves intervals, entries and cursors together or not at all, and nothing leaves the root except as
//! the result of a committed command. So whatever a hub is told, and whatever an operator sees, survives any crash.
//!
//! ```text
//! hub bytes -> Sessions -> Sequencer -> Command -> (replicate) -> State::apply -> Applied -> Sessions -> hub bytes
//!                                                                 Reader::snapshot -> ReadSnapshot::answers -> operators
//! ```
//!
//! | Module | Runs on | Holds |
//! |---|---|---|
//! | `command` | | The entries of the replicated log, and what applying one yields |
//! | `steps` | | How those entries hold cursors in a few bytes |
//! | `state` | Every root, identically | All that is replicated. Only [`State::apply`] changes it |
//! | `links` | Every root, differently | Its own connections to hubs |
//! | `leader` | The leader alone | Ordering events, keeping time, and noticing a silent root |
//! | `alarms` | The leader alone | Judging answers and nodes, and proposing alarms |
//! | `vault` | The leader alone | Shipping the log to an object store, and loading it after every root has been lost |
//! | `read` | Any root that is asked | Answers for operators. It never changes the state |
//! | `clock` | Every root, differently | The network's time, and whose clocks decide it |
//! | `solo` | Tests and measurements | All of these as one root, without replication |

pub mod alarms;
mod clock;
mod command;
mod leader;
mod links;
mod read;
mod solo;
mod state;
mod steps;
pub mod vault;

pub use self::clock::{ClockReading, KeptTime, NoTime, Timekeeper, Told};
use self::command::TimeSet;
pub use self::command::{Applied, Change, Command, Forwarded, LinkEvent, LinkId, Outcome, RootId};
pub use self::leader::{Forward, LeaderClock, Receipt, Sequencer};
pub use self::links::encode_queue::Job;
pub use self::links::sessions::Sessions;
pub use self::read::answers::{Lifetime, Position};
pub use self::read::scope::{Excursions, Scope};
pub use self::read::snapshot::{MOST_ROWS, ReadSnapshot, Reader, Selection, SelectionError};
pub use self::read::sources::Sources;
pub use self::solo::Solo;
pub use self::state::access::TokenEntry;
pub use self::state::alarms::{
    ALARM_MEMORY, AlarmRecord, Alarms, Breach, Description, Episode, RowName, Side, Subject, Trouble, Verdicts,
};
pub use self::state::alerts::{Account, Alert, AlertId, Cause};
pub use self::state::assembly::{CohortParts, DepotParts, Parts, Remnant};
pub use self::state::audit::{AuditRecord, FieldChange};
pub use self::state::backlog::WindowRun;
pub use self::state::catalog_copy::{CatalogCopy, Item};
pub use self::state::catch_up::Reached;
pub use self::state::clock::ClockVerdict;
pub use self::state::derived::presence::Presence;
pub use self::state::excursions::{
    Acknowledgement, Excursion, ExcursionId, ExcursionRecord, MOST_WINDOWS, Maintenance, MaintenanceWindow, OwedPage,
    Pages, RuleCaption,
};
pub use self::state::last_reports::LastReport;
pub use self::state::paging::{Delivered, Notice};
pub use self::state::registry::RegistryChange;
pub use self::state::restore::{Purpose, Testimony};
pub use self::state::upgrade::WayBack;
pub use self::state::{SnapshotError, State};
