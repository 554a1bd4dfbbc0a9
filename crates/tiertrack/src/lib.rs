//! The daemons and tools of tiertrack: where the state machines meet sockets, disks and clocks.
//!
//! What a node decides is in `tiertrack-protocol`. This crate only carries those decisions out.
//!
//! It has three parts. [`daemon`] is what runs on a node, [`cli`] is what an operator runs, and [`workload`] makes up
//! fleets and readings for demonstrations and benchmarks. The other modules are shared by them, and use none of them.

pub mod broken_pipe;
pub mod capped_listener;
pub mod cli;
pub mod client;
pub mod clock;
pub mod config_file;
pub mod daemon;
pub mod enrolment;
pub mod files;
pub mod heap;
pub mod http;
mod json_batch;
pub mod link;
mod log_lines;
pub mod node;
pub mod pki;
mod predecessor;
pub mod relay;
mod sheet;
mod unreadable;
pub mod utc;
pub mod workload;
