//! Lookups and sums that follow from the rest of the state. They are rebuilt after a restore, and never saved.

pub mod extremes;
mod groups;
pub mod index;
pub mod presence;
pub mod totals;
