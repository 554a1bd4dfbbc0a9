//! The checker times cascades and new queries as the lab's guide says.

use tiertrack_check::faults::{Fault, Outage};
use tiertrack_check::observer::Event;
use tiertrack_check::timing::RecoveryFrom;

use crate::HONEST;
use crate::honest::{at, definitions};

#[test]
fn a_cascade_is_one_recovery_from_its_last_failure() {
    let recoveries = |recovery_from| {
        let mut run = HONEST.clone();
        let failure =
            |(node, from): (&str, _)| Outage { node: node.into(), fault: Fault::Kill, from: at(from), to: at(55) };
        (run.outages, run.recovery_from) = ([("h1", 40), ("d3", 44)].map(failure).into(), recovery_from);
        let of_hubs = run.judge().timing.recoveries.into_iter().filter(|(incident, _)| incident.node.is_some());
        of_hubs.map(|(incident, depots)| (incident.moment, depots)).collect::<Vec<_>>()
    };
    // d1 never falls behind, and d2 is current again at 62 s.
    assert_eq!(recoveries(RecoveryFrom::EachFailure), [(at(40), vec![(0, 2005), (1, 22_005)])]);
    assert_eq!(recoveries(RecoveryFrom::LastFailure), [(at(44), vec![(0, 2005), (1, 18_005)])]);
}

#[test]
fn a_new_query_is_timed_until_it_covers_the_last_depot_that_has_a_path() {
    let took = |late_depot: &str| {
        let mut run = HONEST.clone();
        run.rows("total", 41..=55).for_each(|row| row.coverage.extend([(late_depot.into(), None)]));
        let (watched, faults) = run.observe(1, |events| {
            let place = events.iter().position(|it| matches!(it, Event::Asking { at: asked, .. } if *asked == at(50)));
            events.insert(place.unwrap(), Event::Put { definition: definitions().remove(1), at: at(49) });
        });
        watched.uptakes[0].took(at(42), &watched, &faults)
    };
    assert_eq!(took("d1"), Some(14_005));
    assert_eq!(took("d2"), Some(8005), "d2 is cut off, although it is not yet stale");
}
