//! Hubs, placement, allowances and the budget.

use super::Steps;

pub const STEPS: Steps = &[];
