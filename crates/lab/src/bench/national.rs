//! What the national workload changes in a run.

use anyhow::{Result, ensure};

use super::plan::{Plan, Scenario, Variant};

pub const QUERIES: usize = 1000;
/// 200 kB/s for 7 million sensors, as a share of 16 bytes a second from each. The usual limit is for sensors that read each second.
pub const SHARE_LIMIT: f64 = 0.001786;

/// The roots' options: that limit, and then these.
pub fn tune(settings: &[String]) -> Vec<String> {
    [&[format!("limit={:.4}", SHARE_LIMIT * 100.0)], settings].concat()
}

pub(super) fn validate(plan: &Plan) -> Result<()> {
    let needs_pace = matches!(
        (plan.scenario, plan.variant),
        (Scenario::Storm, None)
            | (
                _,
                Some(
                    Variant::History
                        | Variant::Harsh
                        | Variant::Corrections
                        | Variant::Thaw
                        | Variant::FullThaw
                        | Variant::Chatter
                )
            )
    );
    ensure!(
        !needs_pace,
        "that scenario needs sensors that read each second, and the national workload's have periods of their own"
    );
    Ok(())
}
