//! The three long-running programs. Each drives one state machine of `tiertrack-protocol`.

pub mod depot;
pub mod hub;
pub mod root;
