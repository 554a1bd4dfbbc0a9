//! Alarms, and what has been paged.

use super::Steps;

pub const STEPS: Steps = &[];
