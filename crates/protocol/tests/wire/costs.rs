//! What a hub's reports cost when they are out of the ordinary.

use tiertrack_protocol::message::{HubReport, HubToRoot, MemberReport, Membership, ReportedState, Sync};
use tiertrack_protocol::wire::{Decoder, Encoder};
use tiertrack_protocol::{Cursor, LogId};
use tiertrack_query::{DepotId, ExcursionEvent, Mark, Stage, Time};

const DEPOTS: DepotId = 100;
const START: Time = 1_800_000_000_000;

/// Each depot has its own number of sensors, which read at its own moment in each second.
fn cursor(depot: DepotId, elapsed: Time) -> Cursor {
    let noise = u64::from(depot + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let (phase, sensors) = ((noise % 1000) as i64, 10 + noise % 59);
    let seconds = (elapsed - phase) / 1000;
    let readings = sensors * seconds as u64;
    let (mark, log) = (Some(Mark { count: readings, boot: noise }), LogId((noise >> 20) as u32));
    Cursor { time: START + elapsed, newest: START + phase + 1000 * seconds, readings, mark, log, ..Cursor::START }
}

struct Link {
    ends: (Encoder<HubToRoot>, Decoder<HubToRoot>),
    generation: u64,
    elapsed: Time,
}

impl Link {
    fn new() -> Link {
        let mut link = Link { ends: super::greeted(), generation: 0, elapsed: 10_000 };
        link.sync(0..DEPOTS, true);
        link
    }

    fn warm() -> Link {
        let mut link = Link::new();
        (0..10).for_each(|_| _ = link.report(2000, &[]));
        link
    }

    fn sync(&mut self, depots: impl Iterator<Item = DepotId>, is_whole: bool) {
        self.generation += 1;
        let member =
            |depot| Membership { reported: ReportedState::at(cursor(depot, self.elapsed)), config: 0, evicted: false };
        let (members, gone) =
            (depots.map(|depot| (depot, member(depot))).collect(), (!is_whole).then(Default::default));
        let sync = Sync { generation: self.generation, members, gone, ..Sync::default() };
        self.ends.0.note(&sync);
        self.ends.1.note(&sync);
    }

    /// The bytes of a report that covers so much more, with these events at the first depot.
    fn report(&mut self, step: Time, events: &[ExcursionEvent]) -> usize {
        self.elapsed += step;
        let member = |depot| MemberReport { depot, cursor: cursor(depot, self.elapsed), ..MemberReport::default() };
        let mut members = Vec::from_iter((0..DEPOTS).map(member));
        members[0].excursions = events.to_vec();
        let report = HubToRoot::Report(HubReport { generation: self.generation, members, ..HubReport::default() });
        let bytes = self.ends.0.encode(&report);
        assert_eq!(self.ends.1.decode(&bytes).unwrap()[0].0, report);
        bytes.len()
    }
}

#[test]
fn a_sync_that_names_one_member_does_not_make_the_others_dearer() {
    for make in [Link::new, Link::warm] {
        let (usual, mut link) = (make().report(2000, &[]), make());
        link.sync(7..8, false);
        let bytes = link.report(2000, &[]);
        assert!(bytes <= usual + 10, "{bytes} bytes, against {usual}");
    }
}

#[test]
fn reports_that_have_waited_for_a_varying_time_take_under_a_byte_for_each_cursor() {
    let mut link = Link::warm();
    let bytes = [6000, 14_000, 4000, 1300, 10_700, 8000].map(|step| link.report(step, &[]));
    assert!(bytes.iter().all(|&bytes| bytes < DEPOTS as usize), "{bytes:?}");
}

#[test]
fn a_spell_that_explains_many_sensors_is_spelled_out_once() {
    let stage = Stage::Explained { from: START + 7617, to: START + 23_813, until: START + 90_617 };
    let event = |sensor| ExcursionEvent { rule: 3, sensor, at: START + 32_000, stage, extremes: None };
    let [one, many] = [1, 30].map(|count| Link::warm().report(2000, &Vec::from_iter((0..count).map(event))));
    assert!(many < one + 15, "{many} bytes, against {one}");
}
