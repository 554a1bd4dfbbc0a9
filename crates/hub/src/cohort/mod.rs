//! The depots that this hub speaks for: what it holds of each, how they join, and what it reports of them.

pub mod adoption;
pub mod backlog;
pub mod backlog_pace;
pub mod member;
pub mod report;
pub mod subtotals;
mod sums;
