//! What has changed since release 0.4.0.

use super::{Step, Steps};

pub const STEPS: Steps = &[("Depot", Step::Drop(&["is_unheard"]))];
