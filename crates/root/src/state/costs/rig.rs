//! A root's state, driven by hubs that are only scripts. It has no depots, links or coder, so a fleet of any size takes seconds.

use std::ops::Range;

use tiertrack_protocol::message::{
    Adoption, Applicant, HubReport, HubToRoot, MemberReport, Presence, Request, Standby, tag,
};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::TICK;
use tiertrack_protocol::{Cursor, Tuning};
use tiertrack_query::{
    Catalog, DepotId, Fleet, FleetDepot, FleetHub, FleetSensor, HubId, Key, Mark, Span, Spans, Time, work,
};

use crate::{Command, Forwarded, LeaderClock, LinkEvent, State};

const START: Time = 1_800_000_000_000;
const QUERIES: [&str; 5] = [
    r#"{"sql": "SELECT region, count(*) FROM latest WHERE value > 8 GROUP BY region", "within": 50}"#,
    r#"{"sql": "SELECT region, avg(value) FROM latest GROUP BY region", "within": 1}"#,
    r#"{"sql": "SELECT max(value) FROM latest", "within": 1}"#,
    r#"{"sql": "SELECT depot, sum(value) FROM latest GROUP BY depot", "within": 5}"#,
    r#"{"sql": "SELECT depot, count(*) FROM readings GROUP BY depot", "within": 5, "every": "1d"}"#,
];

pub struct Rig {
    pub state: State,
    /// Each hub's own depots.
    pub homes: Vec<Range<DepotId>>,
    events: u64,
    clock: LeaderClock,
    /// What the last command took, in counted steps.
    pub work: usize,
}

impl Rig {
    /// Every depot is a member at its home, has reported, and stands by at the next two hubs.
    pub fn running(sizes: &[DepotId], tuning: Tuning) -> Rig {
        let (mut fleet, mut homes) = (Fleet { depot_labels: vec!["region".into()], ..Fleet::default() }, Vec::new());
        for (hub, size) in sizes.iter().enumerate() {
            let (hub, first) = (format!("h{hub:03}"), fleet.depots.len() as DepotId);
            for no in first..first + size {
                let (name, labels) = (format!("d{no:05}"), vec![format!("r{}", no % 2)]);
                fleet.sensors.push(FleetSensor { name: format!("s{no}"), depot: name.clone(), labels: Vec::new() });
                fleet.depots.push(FleetDepot { name, hub: hub.clone(), labels });
            }
            fleet.hubs.push(FleetHub { name: hub, address: None });
            homes.push(first..first + size);
        }
        let queries = (0..).zip(QUERIES).map(|(no, text)| (format!("q{no}"), serde_json::from_str(text).unwrap()));
        let catalog = Catalog::found(&fleet, &queries.collect()).unwrap().into();
        let clock = LeaderClock { epoch: 1, mono: Mono::ZERO };
        let mut rig = Rig { state: State::default(), homes, events: 0, clock, work: 0 };
        let tuning = Tuning { limit_ppm: 1_000_000, ..tuning };
        rig.apply(Command::Found { catalog, tuning, admin: [0; 32], time: START });
        rig.tick();
        for (hub, own) in (0..).zip(rig.homes.clone()) {
            rig.say(hub, HubToRoot::Hello { run: 1, seeking: None });
            rig.announce(hub, own.clone(), 0, true);
            rig.adopt(hub, own.clone());
            rig.report(hub, own);
        }
        for (hub, own) in (0..).zip(rig.homes.clone()) {
            (1..3).for_each(|rank| {
                rig.announce((hub + HubId::from(rank)) % sizes.len() as HubId, own.clone(), rank, false)
            });
        }
        (0..4).for_each(|_| rig.tick());
        rig
    }

    fn apply(&mut self, command: Command) {
        work::take();
        self.state.apply(command);
        self.work = work::take();
    }

    fn time(&self) -> Time {
        START + (self.clock.mono - Mono::ZERO)
    }

    pub fn tick(&mut self) {
        self.clock.mono += TICK;
        self.apply(Command::Tick {
            clock: self.clock,
            root: 1,
            time: self.time(),
            is_behind: false,
            lacks_time: false,
        });
    }

    pub fn happen(&mut self, hub: HubId, event: LinkEvent) {
        self.events += 1;
        let event = Forwarded { number: self.events, hub, conn: hub.into(), on_credit: 0, overhead: 0, event };
        self.apply(Command::Link { root: 1, clock: self.clock, event });
    }

    pub fn say(&mut self, hub: HubId, message: HubToRoot) {
        self.happen(
            hub,
            LinkEvent::Heard { message, steps: Vec::new(), cost: 0, transit: Duration::ZERO, is_timely: true },
        );
    }

    pub fn announce(&mut self, hub: HubId, depots: Range<DepotId>, rank: u8, is_asking: bool) {
        let request = is_asking.then_some(Request { applicant: Applicant::default(), ..Request::default() });
        let presence = |id: DepotId| Presence {
            name: self.state.catalog.depots[id as usize].name.clone(),
            link: Some(Standby { rank, config: is_asking.then(|| tag(self.state.index.digest(id))), request }),
        };
        self.say(hub, HubToRoot::Presence(depots.map(presence).collect()));
    }

    /// They must all be in one cohort, or in none.
    pub fn adopt(&mut self, hub: HubId, depots: Range<DepotId>) {
        let from = self.state.depots[depots.start as usize].cohort;
        let values = from.map(|_| self.values(depots.clone()));
        let depots = depots.map(|id| (id, self.state.cursor(id).time)).collect();
        self.say(hub, HubToRoot::Adopt(vec![Adoption { from, depots, values }]));
    }

    /// Each depot adds one to each of its counts and sums over `latest`.
    fn values(&self, depots: impl Iterator<Item = DepotId>) -> Spans<tiertrack_query::Cell> {
        let (mut values, mut cells) = (Spans::new(), Vec::<tiertrack_query::Cell>::new());
        depots.for_each(|id| cells.extend(self.state.index.outline(id).cells()));
        for id in cells
            .into_iter()
            .filter(|&cell| self.state.rule(cell).is_some_and(|it| it.is_shared() && it.every.is_none()))
        {
            let sum: &mut Span = values.entry(Key { id, window: None }).or_default();
            *sum = sum.plus(Span::exact(1));
        }
        values
    }

    pub fn next_report(&self, hub: HubId, depots: Range<DepotId>) -> HubReport {
        let cohort = &self.state.cohorts[&self.state.hubs[hub as usize].cohort().unwrap()];
        let member = |depot| {
            let old = self.state.cursor(depot);
            let cursor = Cursor { time: self.time().max(old.time + 1), mark: Some(Mark::default()), ..old };
            MemberReport { depot, cursor, ..MemberReport::default() }
        };
        let values = self.values(cohort.members.iter().copied()).into_iter();
        HubReport {
            generation: cohort.generation(),
            seq: cohort.next_seq(),
            beats: 1,
            members: depots.map(member).collect(),
            changes: values
                .map(|(key, span)| (key, Some(span)))
                .filter(|it| cohort.intervals.get(it.0) != it.1)
                .collect(),
            grant: cohort.grants.latest(),
            ..HubReport::default()
        }
    }

    pub fn report(&mut self, hub: HubId, depots: Range<DepotId>) {
        let report = self.next_report(hub, depots);
        let last = report.members.last().map(|it| (it.depot, it.cursor));
        self.say(hub, HubToRoot::Report(report));
        assert!(last.is_none_or(|(depot, cursor)| self.state.cursor(depot) == cursor), "the report was refused");
    }

    /// How many of these depots have been placed at a hub.
    pub fn placed_at(&self, hub: HubId, depots: Range<DepotId>) -> usize {
        depots.filter(|&id| self.state.depots[id as usize].ownership.may_be_adopted_by(hub)).count()
    }
}
