//! Clocks, and where rules start and end.

use super::Steps;

pub const STEPS: Steps = &[];
