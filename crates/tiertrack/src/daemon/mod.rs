//! The three long-running programs. Each drives one state machine of `tiertrack-protocol`.

pub mod depot;
pub(crate) mod excursions;
mod history_file;
pub mod hub;
mod page;
pub mod root;
mod sensors;
