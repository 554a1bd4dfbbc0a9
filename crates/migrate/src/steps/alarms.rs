//! Alarms, and what has been paged.

use super::{Step, Steps};

pub const STEPS: Steps = &[("Verdicts", Step::Drop(&["has_alerts"]))];
