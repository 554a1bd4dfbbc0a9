//! Exact percentiles of very many durations.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use tiertrack_query::Millis;

#[derive(Default)]
pub struct Histogram(BTreeMap<Millis, u64>);

impl Histogram {
    pub fn add(&mut self, duration: Millis, times: u64) {
        if times > 0 {
            *self.0.entry(duration).or_default() += times;
        }
    }

    /// Its figures are null if it is empty.
    pub fn summary(&self) -> Value {
        let total: u64 = self.0.values().sum();
        let least_that_bounds = |thousandths: u64| {
            let mut passed = 0;
            self.0.iter().find_map(|(duration, times)| {
                passed += times;
                (passed * 1000 >= total * thousandths).then_some(duration)
            })
        };
        let [p50, p99, p999, worst] = [500, 990, 999, 1000].map(least_that_bounds);
        json!({"p50": p50, "p99": p99, "p999": p999, "worst": worst})
    }
}

impl<'a> std::iter::Sum<&'a Histogram> for Histogram {
    fn sum<I: Iterator<Item = &'a Histogram>>(parts: I) -> Histogram {
        let mut all = Histogram::default();
        parts.flat_map(|part| &part.0).for_each(|(&duration, &times)| all.add(duration, times));
        all
    }
}
