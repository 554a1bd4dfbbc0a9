//! The load generator: made-up fleets, and simulated sensors that post readings. No daemon uses it.

pub mod generate;
pub mod sensors;
