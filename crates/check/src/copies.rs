//! `copied_to` never passes `covered_to`, and keeps up with it except behind a backlog or a full disk.

use super::faults::{Fault, Faults, Node};
use super::fleet::{Depot, Fleet};
use super::record::{Sighting, Watched};
use super::violation::{Kind, Violations};
use super::{GRACE, Ms};

/// A report does not wait long for a slow sync, so `copied_to` may trail by a few beats. How often it does is measured.
const MOST_LAG: Ms = 10_000;
/// A backlog's readings are copied at least this fast.
const READINGS_PER_MS: u64 = 5;

/// What [`check`] measured.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    /// States of a source in which `copied_to` should have been `covered_to`, and those of them in which it was not.
    pub current: u64,
    pub trailing: u64,
}

impl Outcome {
    pub fn merge(&mut self, other: Outcome) {
        (self.current, self.trailing) = (self.current + other.current, self.trailing + other.trailing);
    }
}

/// Sources with no `copied_to` at all are an earlier release's, which promised none.
pub fn check(fleet: &Fleet, depot: usize, watched: &Watched, faults: &Faults, found: &mut Violations) -> Outcome {
    let entry @ Depot { name, stale_after, .. } = &fleet.depots[depot];
    let full_disks = Vec::from_iter(faults.outages.iter().map(|it| &it.1).filter(|it| it.fault == Fault::FullStore));
    let (mut outcome, mut backlog_until, mut before) = (Outcome::default(), Ms::MIN, (None, 0));
    // A quiet depot's report can go without a whole rest's records. It reports again once they are copied, unless something holds it up.
    let has_trailed_for_long = |Sighting { source, from, until, .. }: &Sighting| {
        let nodes = [Node::Depot(depot), Node::Root].into_iter().chain(source.hub.map(|hub| Node::Hub(hub as usize)));
        let mut answers = watched.answers.iter().filter(|it| (*from..=*until).contains(&it.moment));
        until - from > MOST_LAG
            && nodes.flat_map(|node| faults.of(node)).all(|it| it.to + GRACE < *from || *until < it.from)
            && answers.all(|it| it.throttled.is_empty())
    };
    for seen @ Sighting { source, from, .. } in &watched.depots[depot].sightings {
        let Some(copied_to) = source.copied_to else { continue };
        if copied_to > source.covered_to {
            found.add(Kind::Copy, *from, || format!("{name} is copied past its coverage: {source:?}"));
        }
        let (covered_to, readings) = std::mem::replace(&mut before, (source.covered_to, source.readings));
        let takes = (source.readings.saturating_sub(readings) / READINGS_PER_MS) as Ms;
        if source.stale || covered_to < source.covered_to.map(|to| to - stale_after) || takes > MOST_LAG / 10 {
            backlog_until = backlog_until.max(from + GRACE) + takes;
        }
        let has_room = full_disks.iter().all(|it| !(it.from..it.to + GRACE).contains(from));
        if *from > backlog_until && has_room && faults.is_owed(depot, *from) {
            outcome.merge(Outcome { current: 1, trailing: u64::from(copied_to != source.covered_to) });
            let trails_by = |lag| copied_to < source.covered_to.map(|to| to - lag);
            if trails_by(MOST_LAG + entry.leeway()) || trails_by(MOST_LAG) && has_trailed_for_long(seen) {
                found.add(Kind::CopyLate, *from, || format!("{name} is current, but is not being copied: {source:?}"));
            }
        }
    }
    outcome
}

#[test]
fn a_quiet_depots_copy_may_trail_by_a_report_but_not_for_long() {
    use super::record::{Source, Timeline};

    let fleet = Fleet::parse("depot,hub,stale_after\nd1,h1,5m\n", "sensor,depot\nt1,d1\n").unwrap();
    let faults = Faults::new(&fleet, &["r1".into()], 0, Vec::new()).unwrap();
    let shown = |from: Ms, until, copied_to| {
        let source =
            Source { hub: Some(0), covered_to: Some(from), copied_to: Some(Some(copied_to)), ..Source::default() };
        Sighting { source, first: from, last: until, from, until, received: [from, until] }
    };
    let found_after = |millis: Ms| {
        let sightings = vec![shown(500_000, 599_000, 500_000), shown(600_000, 600_000 + millis, 500_000)];
        let watched = Watched { depots: vec![Timeline { sightings, ..Timeline::default() }], ..Watched::default() };
        let mut found = Violations::default();
        check(&fleet, 0, &watched, &faults, &mut found);
        found.total()
    };
    assert_eq!([9000, 11_000].map(found_after), [0, 1]);
}
