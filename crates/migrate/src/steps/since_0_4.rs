//! What has changed since release 0.4.0.

use super::Steps;

pub const STEPS: Steps = &[];
