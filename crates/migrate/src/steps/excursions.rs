//! Excursions, acknowledgements and tokens.

use super::Steps;

pub const STEPS: Steps = &[];
