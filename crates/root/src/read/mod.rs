//! Reading the state for operators: a cheap copy is taken while commands wait, and answers are made from the copy.

pub mod answers;
mod depots;
pub mod scope;
pub mod snapshot;
pub mod sources;
