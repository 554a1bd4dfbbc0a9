//! A depot's front door: turns what gateways and brokers send into readings.

pub mod kept;
pub mod parse;
pub mod vocabulary;
