//! What has changed since release 0.6.0. Values of earlier releases take these steps too, and may lack a field that 0.6.0 had.

use super::Steps;

pub const STEPS: Steps = &[];
