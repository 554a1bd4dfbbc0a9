//! The archive, and how far each depot is in it.

use super::Steps;

pub const STEPS: Steps = &[];
