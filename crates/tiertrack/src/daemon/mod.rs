//! The three long-running programs. Each drives one state machine of `tiertrack-protocol`.

pub mod depot;
mod history_file;
pub mod hub;
pub mod root;
