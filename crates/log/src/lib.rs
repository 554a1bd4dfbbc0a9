//! A depot's durable log of readings and other records.
//!
//! The log is a folder of segments. Only the last is appended to, with one checksummed frame and one sync
//! for each batch. Every segment opens with a checkpoint of all that came before it, so nothing ever needs more than
//! the segments it asks about, and a full segment is compressed in place. `docs/formats/log.md` draws the bytes.
//!
//! [`DiskLog`] writes, a [`Reader`] reads beside it from any thread, and both reach files only through [`Disk`], so
//! that tests can cut the power between any two operations.

mod active;
mod branches;
mod checkpoint;
mod copies;
mod cut;
mod disk;
mod draft;
mod error;
mod folder;
mod frame;
mod length;
mod lookup;
mod mirror;
mod names;
mod reader;
mod rebase;
mod recent;
mod recovery;
mod repair;
mod reserve;
mod rewrite;
mod scan;
mod scrub;
mod sealed;
mod search;
mod segment;
mod summary;
mod switch;
mod unreadable;
mod unsynced;
mod upkeep;
mod writer;

pub use disk::{Directory, Disk, DiskFile};
pub use error::{Damage, Fault, Unreadable};
pub use frame::VERSION;
pub use lookup::Lookup;
pub use reader::Reader;
pub use scan::Scan;
pub use scrub::Scrub;
pub use tiertrack_query::{Batch, MAX_BATCH};
pub use writer::{DiskLog, SEGMENT_BYTES};
