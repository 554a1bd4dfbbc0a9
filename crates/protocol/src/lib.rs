//! What depots, hubs and roots share. Each is a state machine in a crate of its own, without sockets, disks or clocks.
//!
//! Depots keep the truth on disk. Hubs merge and filter in memory, and are disposable. The root keeps the answers, and
//! publishes only what it can prove. Every level sends *intervals* that contain the truth, so a mistake in dividing
//! allowances can delay an answer but cannot make it wrong.
//!
//! Time and bytes come in as arguments, and [`Effects`] come out, so the daemons and the simulator run the same code.
//!
//! Every timeout is in [`timing`], and the kinds of time are in [`time`]. `docs/glossary.md` defines the terms, and the
//! files in `crates/sim/scripts` each tell one failure from start to finish.

pub mod amendment;
pub mod answers;
pub mod archival;
pub mod authorship;
pub mod backlog;
pub mod boot_ends;
pub mod calendar;
pub mod claims;
pub mod clock;
pub mod covered;
pub mod credit;
pub mod cursor;
pub mod debt;
pub mod depot_config;
pub mod enrolment;
pub mod fetch;
#[cfg(any(test, feature = "fixtures"))]
pub mod fixtures;
pub mod history;
pub mod inquiry;
pub mod intervals;
pub mod io;
pub mod lists;
pub mod maintenance;
pub mod message;
pub mod notes;
pub mod packets;
pub mod pending;
pub mod rebalance;
pub mod rejections;
pub mod relay;
pub mod renumbering;
pub mod retention;
mod selector;
pub mod share;
pub mod signing;
pub mod time;
pub mod timing;
pub mod tuning;
pub mod twins;
pub mod unarchived;
pub mod unread;
pub mod validate;
pub mod warrant;
pub mod watching;
pub mod wire;

pub use archival::Archival;
pub use clock::YEAR_2000;
pub use covered::{Covered, Filling, LeftOut};
pub use cursor::{CoveredRelease, Cursor, END_OF_TIME, FreshnessLimit, LogId, LostRange, Silence, Silent};
pub use depot_config::{DepotConfig, Digest, Role, Token, TokenHash};
pub use intervals::{Changes, Intervals};
pub use io::{Conn, Effect, Effects, Event, Now, Peer, Route, Traffic};
pub use renumbering::Renumbering;
pub use selector::Selector;
pub use tiertrack_query::Shared;
pub use tuning::{Split, Tuning, TuningError};
pub use validate::Horizon;
