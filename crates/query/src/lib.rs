//! What is asked, and of whom: fleets, standing queries, and their evaluation over a depot's log.
//!
//! The root compiles the fleet and the queries (the [`Catalog`]) into one [`Layout`] per depot. A depot runs an
//! [`Evaluator`] over its [`Log`] to get a [`Span`] per measure, so only the root ever sees SQL.

mod aggregate;
mod bounds;
mod catalog;
mod classes;
mod columns;
mod compiler;
mod compound;
mod condition;
mod cost;
mod digest;
pub mod effort;
mod evaluator;
mod every;
mod expression;
mod facts;
mod figure;
mod fleet;
mod fleet_edit;
mod fleet_patch;
mod fleet_rows;
mod folder;
mod formula;
mod histogram;
mod history;
mod kinetic;
mod layout;
mod lineage;
mod matcher;
mod memory;
mod name_index;
mod new_groups;
mod one_off;
mod outline;
mod parts;
mod pending;
mod pinned;
mod predicate;
mod profile;
mod query;
mod ranking;
mod record;
mod refleet;
mod relabels;
mod retirements;
mod revision;
mod rewording;
mod rules;
mod shared;
mod site;
mod span;
mod sql;
mod stale_after;
mod stays;
mod stored;
mod unless;
mod warnings;
mod zone;

pub use aggregate::*;
pub use bounds::Within;
pub use catalog::*;
pub use compiler::*;
pub use compound::{Readout, RowShape};
pub use cost::*;
pub use evaluator::*;
pub use every::Every;
pub use facts::*;
pub use fleet::*;
pub use fleet_edit::*;
pub use fleet_patch::*;
pub use folder::*;
pub use formula::MAX_TERM;
pub use history::*;
pub use layout::*;
pub use lineage::*;
pub use memory::*;
pub use one_off::*;
pub use outline::*;
pub use pending::*;
pub use predicate::*;
pub use profile::*;
pub use query::*;
pub use ranking::*;
pub use record::*;
pub use refleet::*;
pub use relabels::*;
pub use retirements::Coverage;
pub use revision::*;
pub use rules::*;
pub use shared::*;
pub use site::*;
pub use span::*;
pub use stale_after::*;
pub use stays::*;
pub use unless::*;
pub use zone::Zone;

/// Unix milliseconds.
pub type Time = i64;
/// A length of time, in milliseconds.
pub type Millis = i64;
/// Counts changes to the catalog. The catalog that a network is founded with has version 0.
pub type Version = u32;
