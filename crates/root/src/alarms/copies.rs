//! The signs that hubs are not keeping their copies of the depots' logs.

use std::collections::BTreeMap;

use tiertrack_protocol::answers::{Answers, HubStatus, Source};
use tiertrack_protocol::enrolment::DiskFault;
use tiertrack_query::{Millis, rfc3339};

use super::signs::{Sign, Signs, cause};
use crate::{State, Trouble};

/// A slow sync makes a copy trail by a beat or two.
const COPY_LAG: Millis = 10_000;
/// Longer than a link of 16 kbit/s takes to carry the backlog of a day's outage.
const COPY_BEHIND_FOR: Millis = 600_000;

/// What each hub has last said of its disk.
pub fn disk_faults(state: &State) -> BTreeMap<String, DiskFault> {
    let fault = |id| state.hub_facts(id).and_then(|facts| facts.disk);
    (0..).zip(&state.catalog().hubs).filter_map(|(id, hub)| Some((hub.name.clone(), fault(id)?))).collect()
}

impl Signs {
    /// They are the hubs' alarms, so that one bad disk raises two of them and not one for each depot.
    pub fn add_hub_copies(&mut self, answers: &Answers, hubs: &[HubStatus], faults: &BTreeMap<String, DiskFault>) {
        let mut behind = BTreeMap::<&str, Vec<&Source>>::new();
        for source in answers.sources.iter().filter(|it| it.copied_to < it.covered_to.map(|to| to - COPY_LAG)) {
            behind.entry(&source.hub).or_default().push(source);
        }
        for HubStatus { hub, connected, .. } in hubs {
            let absent = || if *connected { Sign::Absent(answers.time) } else { Sign::Unknown };
            let disk = faults.get(hub).filter(|_| *connected).map_or_else(absent, |&fault| disk_fault(fault));
            self.of.insert(Trouble::HubDisk(hub.clone()), disk);
            self.of
                .insert(Trouble::CopyBehind(hub.clone()), behind.get(&hub[..]).map_or_else(absent, |it| copy_lag(it)));
        }
    }
}

fn disk_fault(fault: DiskFault) -> Sign {
    let reason = match fault {
        DiskFault::Failing => {
            "its disk is full or gives errors, so it keeps no copy of its depots' readings. Its log says which"
        }
        DiskFault::Hung => "its disk has not answered for 10 s, so it keeps no copy of its depots' readings",
        DiskFault::Damaged => {
            "it has found damage in its copy of its depots' readings, and asks for the last two days again"
        }
        DiskFault::ShortOfRoom => {
            "it has no room for 7 days of some depots' readings. See its disk, and its --store-limit"
        }
    };
    Sign::Several { reason: reason.into(), causes: [(cause(fault), 0)].into() }
}

/// A depot that is stale raises nothing here, but has not caught up either.
fn copy_lag(behind: &[&Source]) -> Sign {
    let current = behind.iter().filter(|source| !source.stale);
    let Some(Source { depot, copied_to, .. }) = current.clone().min_by_key(|it| it.copied_to) else {
        return Sign::Unknown;
    };
    let reach = copied_to.map_or("not at all".into(), |to| format!("only to {}", rfc3339(to)));
    let reason = format!("{} of its depots were behind, and {depot} was copied {reach}", behind.len());
    Sign::Several { reason, causes: current.map(|it| (cause(&it.depot), COPY_BEHIND_FOR)).collect() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_current_depot_that_is_not_being_copied_is_its_hubs_trouble() {
        let source = |hub: &str, copied_to: Option<i64>, stale: bool| {
            let source = serde_json::json!({"depot": "d", "hub": hub, "home": hub, "covered_to": 100_000, "fleet": 0,
                "copied_to": copied_to, "readings": 0, "stale": stale, "silent": {}, "reset_at": null, "lost": []});
            serde_json::from_value::<Source>(source).unwrap()
        };
        let sources = vec![
            source("a", Some(96_000), false),
            source("b", None, false),
            source("c", Some(5), false),
            source("d", None, true),
        ];
        let answers = Answers { sources, ..Answers::default() };
        let hubs =
            ["a", "b", "c", "d"].map(|hub| HubStatus { hub: hub.into(), connected: true, ..HubStatus::default() });
        let mut signs = Signs::read(&answers, &hubs);
        signs.add_hub_copies(&answers, &hubs, &BTreeMap::new());
        let signs = hubs.map(|it| signs.of[&Trouble::CopyBehind(it.hub)].clone());
        assert!(
            matches!(signs, [Sign::Absent(_), Sign::Several { .. }, Sign::Several { .. }, Sign::Unknown]),
            "{signs:?}"
        );
    }
}
