//! The daemons and tools of tiertrack: where the state machines meet sockets, disks and clocks.
//!
//! What a node decides is in `tiertrack-protocol`. This crate only carries those decisions out.

pub mod check;
pub mod client;
pub mod clock;
pub mod depot;
pub mod door;
pub mod files;
pub mod generate;
mod heap;
pub mod http;
pub mod hub;
pub mod launch;
pub mod link;
pub mod node;
pub mod operator;
pub mod pki;
mod predecessor;
pub mod relay;
pub mod root;
pub mod sensors;
pub mod utc;
