//! Depot, hub and root as state machines without sockets, disks or clocks.
//!
//! Depots keep the truth on disk. Hubs merge and filter in memory, and are disposable. The root keeps the answers, and
//! publishes only what it can prove. Every level sends *intervals* that contain the truth, so a mistake in dividing
//! allowances can delay an answer but cannot make it wrong.
//!
//! Time and bytes come in as arguments, and [`Effects`] come out, so the daemons and the simulator run the same code.
//!
//! Every timeout is in [`timing`], and the kinds of time are in [`time`]. `docs/glossary.md` defines the terms, and the
//! files in this crate's `scripts` folder each tell one failure from start to finish.

pub mod answers;
mod archival;
mod backlog;
mod calendar;
mod clock;
mod credit;
mod cursor;
pub mod depot;
mod depot_config;
pub mod enrolment;
mod firsts;
mod harm;
pub mod hub;
pub mod inquiry;
mod intervals;
mod io;
mod lasts;
mod losses;
pub mod message;
mod packets;
mod past;
mod rebalance;
pub mod rejections;
mod renumbering;
mod reported;
pub mod root;
mod tally;
pub mod time;
pub mod timing;
mod trail;
mod tuning;
mod validate;
pub mod wire;

pub use archival::Archival;
pub use clock::YEAR_2000;
pub use cursor::{Cursor, FreshnessLimit, Silence, Silent};
pub use depot_config::{DepotConfig, Digest, Role, Token, TokenHash};
pub use firsts::Firsts;
pub use harm::Harm;
pub use intervals::{Changes, Intervals};
pub use io::{Conn, Effect, Effects, Event, Now, Peer, Route, Traffic};
pub use lasts::{ExactLasts, Last, LastChanges, Lasts};
pub use losses::{Losses, LostRange};
pub use past::{Era, Past};
pub use renumbering::Renumbering;
pub use reported::{Memory, Reported, ReportedMark};
pub use root::clock::{SteadyClock, Voter};
pub use tally::{Tally, Times};
use tiertrack_query::Shared;
pub use trail::Trail;
pub use tuning::{Split, Tuning, TuningError};
pub use validate::Horizon;
