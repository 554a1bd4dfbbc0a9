//! A hub's durable copy of its depots' logs.
//!
//! Records are keyed by their marks, and nothing is written over. A depot's name may stand for several logs, after a lost disk or
//! a clone, and the store keeps them all without asking which is right. A [`Query`] names the mark that the root has confirmed,
//! and gets only what traces back from it, with a list of what is lacking. So forks are never spliced.
//!
//! Every depot's new records go into one *journal*, with one sync for all that are waiting. A full journal is rewritten as a
//! *table*, which has each depot's records together, compressed in *blocks*. Small tables are merged, so there are a few dozen.
//! Memory holds the journal and one entry for each block. `docs/formats/store.md` draws the bytes.
//!
//! A depot's saved totals are kept in the same files, each as one block on a shelf beside its records.
//!
//! Whatever cannot be read is lacking, and can be asked for again. So no state of the disk stops a store from opening.

mod block;
mod disk;
mod expiry;
mod fetch;
mod frame;
mod index;
mod journal;
mod memory_disk;
mod read;
mod rewrite;
mod service;
mod shares;
mod store;
mod table;
mod upkeep;

pub use block::split;
pub use disk::{Disk, Folder};
pub use index::Origins;
pub use memory_disk::{Faults, MemoryDisk};
pub use read::{Lack, Query, Trace};
pub use service::{Reply, Request, RequestId};
pub use store::{Health, Holding, Limits, Store, Write};
