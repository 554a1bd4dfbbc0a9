//! What an author is told before a query is saved.

use tiertrack_query::{Problems, QueryText};

use super::State;
use tiertrack_protocol::answers::{CostEstimate, Status};
use tiertrack_protocol::packets::SPARE_PERCENT;

impl State {
    /// Changes nothing. It refuses a query that cannot be compiled, as saving it would.
    pub fn estimate_cost(&self, name: &str, text: &QueryText) -> Result<CostEstimate, Problems> {
        let Status { raw_bytes_per_s, share, limit, query_bytes_per_s: mut measured, .. } = self.status();
        let replaced = measured.get(name).copied().unwrap_or(0.0);
        for query in self.catalog.queries.values().filter(|query| !self.meter.has_a_minute_of(query.born)) {
            measured.remove(&query.name);
        }
        let cost = self.catalog.cost(name, text, self.tuning.beat.as_millis(), &measured)?;
        let share_after = (share + (cost.likely - replaced) / raw_bytes_per_s.max(1.0)).max(0.0);
        let near_limit = 100.0 * share_after >= SPARE_PERCENT as f64 * limit;
        let mut warnings = self.catalog.warnings(text);
        warnings.extend(near_limit.then(|| {
            format!(
                "traffic would be about {:.0}% of its limit; above {SPARE_PERCENT}%, backlogs and drill-down wait and \
                 recovery is slower, so widen `within`, group by fewer columns, or delete an expensive query",
                100.0 * share_after / limit
            )
        }));
        let past_bytes = cost.per_past_window
            * self.catalog.past_windows(name, text, self.ticked_at.or(self.founded_at).unwrap_or(0))? as f64;
        let spare = (SPARE_PERCENT as f64 / 100.0 * limit - share_after).max(limit / 10.0);
        let past_seconds = past_bytes / (spare * raw_bytes_per_s.max(1.0));
        let (bytes_per_s, most_bytes_per_s) = (cost.likely, cost.most);
        Ok(CostEstimate {
            bytes_per_s,
            most_bytes_per_s,
            share,
            share_after,
            limit,
            near_limit,
            past_bytes,
            past_seconds,
            warnings,
        })
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, Within};

    use super::*;
    use crate::Command;
    use tiertrack_protocol::Tuning;

    #[test]
    fn a_query_that_would_fill_the_limit_draws_a_warning() {
        let sensor = |number| FleetSensor { name: format!("s{number}"), depot: "d".into(), labels: Vec::new() };
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
            sensors: (0..1500).map(sensor).collect(),
            ..Fleet::default()
        };
        let (catalog, mut state) = (Catalog::found(&fleet, &Default::default()).unwrap().into(), State::default());
        state.apply(Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time: 1_800_000_000_000 });
        let estimate = |within| {
            let sql = "SELECT sensor, avg(value) FROM latest GROUP BY sensor".into();
            let within = Within::Absolute(within);
            let text = QueryText { sql, within, ..QueryText::default() };
            state.estimate_cost("each", &text).unwrap()
        };
        let (exact, loose) = (estimate(0.0), estimate(1.0));
        assert!(exact.near_limit && exact.warnings[0].contains("of its limit"), "{exact:?}");
        assert!(!loose.near_limit && loose.warnings.is_empty(), "{loose:?}");
    }
}
