//! The vault: a copy of the roots' log in an object store, so that losing every root loses nothing.
//!
//! **Invariant: no command is applied before the vault has it, unless the catalog's history first says so.** Roots that load the
//! vault therefore go on as after a power cut, or else some hub or root can show them that they do not.
//!
//! Raft decides what the log is, and the vault only follows. Each leader writes under a *reign* of its own, and its first object
//! names the place that it goes on from. So a new leader reads nothing, several writes may be under way at once, and what a
//! deposed leader writes late is a dead end that no reader takes.
//!
//! | Module | Decides |
//! |---|---|
//! | `names` | What the objects are called, and which of them make up the log |
//! | `object` | Their bytes. `docs/formats/vault.md` draws them |
//! | `shipper` | When a command may be proposed, when there is a gap, and how it is mended |
//! | `load` | What roots that have lost their state, or gone back in time, go on from |
//!
//! What every root must agree on is in `state/vault.rs`, and who vouches that a state is the newest in `state/vault/vouching.rs`.

mod load;
mod names;
mod object;
mod shipper;
#[cfg(test)]
pub(crate) mod tests;

pub use self::load::{Entries, Heir, Shelf, replay};
pub use self::names::{LOG, Name, Position, STATES};
pub use self::object::{Earlier, Object, Unusable};
pub(crate) use self::object::{deflate, inflate};
pub use self::shipper::{Reply, Request, Shipper, Ticket};
pub(crate) use crate::state::vault::Title;
pub use crate::state::vault::{Standing, VaultStep};
