//! One root's connections to hubs. None of this is replicated, and it only reads the state.

pub mod encode_queue;
mod history;
mod inquiries;
mod outsiders;
pub mod sessions;
mod unarchived;
