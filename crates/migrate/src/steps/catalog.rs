//! Fleets, queries, mappings and layouts.

use super::Steps;

pub const STEPS: Steps = &[];
