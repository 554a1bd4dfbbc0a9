//! Cursors, and what the roots keep of each depot's log and of who holds its place.

use super::Steps;

pub const STEPS: Steps = &[];
