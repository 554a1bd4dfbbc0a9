//! The commands that an operator runs: checking a fleet, starting a network, and working with a running one.

pub mod check;
pub mod import;
pub mod join;
pub mod launch;
pub mod mapping;
pub mod migrate;
pub mod operator;
pub mod reader;
