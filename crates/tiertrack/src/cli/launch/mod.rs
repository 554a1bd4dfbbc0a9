//! Starting whole networks: on this machine (`up`, `demo`) or on many (`deploy`).
//!
//! All three make a [`Plan`], which says where each node listens, and fill a [`Folder`] with what the nodes need.
//! Every command line follows from those two, so a node started by hand, by `up` or by systemd is the same node.

mod alerting;
pub mod demo;
pub mod deploy;
mod folder;
mod plan;
mod ports;
mod reader;
mod supervisor;
pub mod up;

pub use alerting::Alerting;
pub use folder::Folder;
pub use plan::{Network, Node, Plan, Site};
pub use ports::Ports;
pub use reader::{Reader, ReaderSite};
