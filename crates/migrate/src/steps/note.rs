//! A depot's note and totals.

use super::Steps;

pub const STEPS: Steps = &[];
