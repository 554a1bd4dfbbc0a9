use tiertrack_protocol::message::{Membership, ReportedState, Sync};
use tiertrack_protocol::{Cursor, Tuning};
use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor};

use super::*;
use crate::{Command, LinkId};

/// How many milliseconds after its first sync a hub that says nothing is called silent. Its watchers may have it probed after a second.
fn silent_after(members: u32, is_probed: bool) -> i64 {
    let fleet = Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
        sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: Vec::new() }],
        ..Fleet::default()
    };
    let (catalog, mut state) = (Catalog::found(&fleet, &Default::default()).unwrap().into(), State::default());
    state.apply(Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time: 0 });
    let at = |millis| Now::from_millis(millis, 0);
    let mut sessions = Sessions::new(1, at(0));
    _ = sessions.step(at(0), &state, Event::Accepted(2, Peer { name: "h".into(), serial: 1, is_hub: true }));
    sessions.links.get_mut(&2).unwrap().credit.granted = 1 << 20;
    let mail = |message: RootToHub| Applied {
        mail: vec![(LinkId { root: 1, conn: 2 }, Mail::Send(message.into()))],
        ..Applied::default()
    };
    let member = |depot| (depot, Membership { reported: ReportedState::at(Cursor::START), config: 0, evicted: false });
    let sync = Sync { members: (0..members).map(member).collect(), ..Sync::default() };
    _ = sessions.applied(at(0), &state, mail(RootToHub::Sync(sync.into())));
    let is_silent = |&millis: &i64| {
        if is_probed && millis == 1000 {
            _ = sessions.applied(at(millis), &state, mail(RootToHub::Probe));
        }
        _ = sessions.step(at(millis), &state, Event::Tick);
        sessions.unapplied.iter().any(|it| matches!(it.1.event, LinkEvent::Silent))
    };
    (0..10_000).step_by(50).find(is_silent).unwrap()
}

/// On shared hosts, hubs of 2,000 and 3,000 members took up to 2.3 s, and lost all their depots for going back to their own roots.
#[test]
fn a_large_hub_has_time_to_read_its_first_sync_unless_its_watchers_miss_it() {
    assert_eq!([40, 2000, 3000].map(|members| silent_after(members, false)), [1250, 2750, 3750]);
    assert_eq!(silent_after(3000, true), 1500);
}
