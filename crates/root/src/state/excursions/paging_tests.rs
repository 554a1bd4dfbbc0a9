//! One fridge's excursion among maintenances, defrosts, notes, relabels and outages. Times are in seconds after [`T`].

use std::ops::Range;

use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use tiertrack_protocol::notes::{DepotNote, GivenNote, Sight};
use tiertrack_protocol::relay::Outcome;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::{Selector, Tuning};
use tiertrack_query::{
    Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, RuleText, RunEnd, RunProof, Stage, UnlessText,
};

use super::*;
use crate::{Change, Command, Delivered, LeaderClock, Notice};

const T: Time = 1_800_000_000_000;
const LAST: Time = 300;

pub(super) fn at(second: Time) -> Time {
    T + 1000 * second
}

fn fleet(kind: &str) -> Fleet {
    Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: ["d", "other"].map(|name| FleetDepot { name: name.into(), hub: "h".into(), labels: vec![] }).into(),
        sensor_labels: vec!["kind".into()],
        sensors: vec![FleetSensor { name: "fridge".into(), depot: "d".into(), labels: vec![kind.into()] }],
        ..Fleet::default()
    }
}

pub(super) fn founded() -> State {
    let rule = RuleText { when: "value > 8".into(), held_for: "5s".into(), ..RuleText::default() };
    let catalog = Catalog::found(&fleet("spare"), &Default::default()).unwrap();
    let (mut state, catalog) = (State::default(), catalog.with_rules(&[("r".into(), rule)].into()).unwrap().into());
    state.apply(Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time: T });
    state
}

pub(super) fn change(state: &mut State, second: Time, change: Change) {
    state.apply(Command::Admin { who: "shift".into(), time: at(second), change });
}

fn window(Range { start, end }: Range<Time>) -> Change {
    let (id, labels) = (format!("{start}-{end}"), Selector::from_iter([("kind", "spare")]));
    let window = MaintenanceWindow { id, labels, from: at(start), to: at(end), note: "x".into(), by: "".into(), at: 0 };
    Change::Maintain(Maintenance::Add(window.into()))
}

pub(super) fn report(state: &mut State, depot: DepotId, second: Time, events: &[ExcursionEvent]) {
    let (before, version) = (state.cursor(depot), state.catalog.version);
    let cursor = &mut state.depots[depot as usize].reported.cursor;
    (cursor.time, cursor.fleet, cursor.version) = (at(second), version, version);
    state.depots[depot as usize].liveness.confirm(state.now, state.leader.clock, Duration::ZERO, Duration::ZERO);
    state.take_excursions(depot, before, events);
}

pub(super) fn event(second: Time, stage: Stage) -> ExcursionEvent {
    ExcursionEvent { at: at(second), stage, extremes: Some(Extremes::of(9000)), ..ExcursionEvent::default() }
}

fn depot_note(start: Time, written: Time) -> DepotNote {
    let acknowledgement = Acknowledgement { by: "staff".into(), at: at(written), note: written.to_string() };
    let (excursion, sensor, rule, to) = (String::new(), "fridge".into(), "r".into(), at(written));
    DepotNote {
        excursion,
        sensor,
        rule,
        from: at(start),
        to,
        listed_to: to,
        acknowledgement,
        sight: Sight::default(),
        rule_id: None,
    }
}

/// Its depot had the run under an id of its own. The roots list a later part of what its author saw, and then the first.
#[test]
fn a_note_that_comes_again_is_only_on_the_part_that_has_its_first_reading() {
    let (mut state, note) = (founded(), depot_note(10, 70));
    for (second, start, end) in [(80, 40, 60), (90, 10, 20)] {
        report(&mut state, 0, second, &[event(second, Stage::Found { start: at(start), end: RunEnd::At(at(end)) })]);
        assert_eq!(state.take_depot_note(0, &note), Outcome::Taken);
    }
    let record = state.excursions();
    let notes = record.newest_first(None, false).map(|(id, it)| (id.start, it.notes().count()));
    assert_eq!(Vec::from_iter(notes), [(at(40), 0), (at(10), 1)]);
}

#[test]
fn a_note_under_another_id_answers_only_an_excursion_that_begins_where_its_own_did() {
    for (start, is_taken) in [(10, false), (40, true)] {
        let mut state = founded();
        report(&mut state, 0, 80, &[event(80, Stage::Confirmed(at(start)))]);
        assert_eq!(state.take_depot_note(0, &depot_note(40, 70)), Outcome::Taken);
        let pages = Vec::from_iter(state.pages().owed(at(80)).map(|it| it.2.is_taken));
        assert_eq!((noted(&state), pages), (vec![at(start)], vec![is_taken]));
    }
}

/// The start in the id of each excursion that has notes, once for each.
fn noted(state: &State) -> Vec<Time> {
    state.excursions().newest_first(None, false).flat_map(|(id, it)| it.notes().map(move |_| id.start)).collect()
}

/// The roots place it by its times. Late readings then split that run, and the note's own times and id lead to the new part.
#[test]
fn a_note_that_comes_again_stays_where_it_was_placed_though_its_id_or_its_times_now_lead_elsewhere() {
    for excursion in [format!("{}-0-0-0", at(40)), "another disk's".into()] {
        let (mut state, note) = (founded(), DepotNote { excursion, rule_id: Some(0), ..depot_note(40, 70) });
        report(&mut state, 0, 80, &[event(80, Stage::Found { start: at(10), end: RunEnd::At(at(75)) })]);
        assert_eq!(state.take_depot_note(0, &note), Outcome::Taken);
        let run = |start, end| Stage::Run { start: at(start), end: RunEnd::At(at(end)), proof: RunProof::Sure };
        let split = [Stage::Restated { from: at(0), to: at(80), is_split: true }, run(10, 20), run(40, 75)];
        report(&mut state, 0, 90, &split.map(|stage| event(90, stage)));
        assert!(state.excursions.ids_of(&state.catalog, &[format!("{}-0-0-0", at(40))]).is_ok());
        assert_eq!(state.take_depot_note(0, &note), Outcome::Taken);
        assert_eq!(noted(&state), [at(10)], "{}", note.excursion);
    }
}

/// Its depot shows that the open excursion has ended and another has begun, by readings that wait for its clock.
#[test]
fn a_note_on_a_run_of_pending_readings_goes_to_no_open_excursion_until_those_have_counted() {
    let two_runs = [event(90, Stage::Ended(at(30))), event(90, Stage::Confirmed(at(40)))];
    // Another sensor's readings may have counted meanwhile.
    for ((events, start), newest) in [(&two_runs[..], 40), (&[], 10)].into_iter().cartesian_product([20, 79]) {
        let (mut state, note) = (founded(), depot_note(40, 70));
        let cursor = &mut state.depots[0].reported.cursor;
        (cursor.pending, cursor.newest) = (50, at(newest));
        report(&mut state, 0, 80, &[event(20, Stage::Confirmed(at(10)))]);
        assert_eq!((state.take_depot_note(0, &note), noted(&state)), (Outcome::Taken, vec![]));
        let before = state.cursor(0);
        let cursor = &mut state.depots[0].reported.cursor;
        (cursor.time, cursor.pending, cursor.newest) = (at(90), 0, at(85));
        state.take_excursions(0, before, events);
        assert_eq!(noted(&state), [at(start)]);
    }
}

#[derive(Clone, Debug, Default)]
struct Story {
    warm: Range<Time>,
    /// A defrost is on when it warms, and ends then. There is no grace.
    defrost_to: Option<Time>,
    /// Each is for the spare fridges, and is made as it begins.
    windows: Vec<Range<Time>>,
    /// From then on it is no spare.
    relabel: Option<Time>,
    /// Other changes of fleet.
    fleets: Vec<(Time, Fleet)>,
    outage: Range<Time>,
    notes: Vec<Time>,
    /// Those of every note at the roots. Otherwise each has its own.
    words: Option<&'static str>,
    /// They have no `seen_at`.
    is_bare: bool,
    depot_notes: Vec<Time>,
    /// What the author of each note saw.
    sight: Sight,
    /// When late readings come, and the whole run that they show.
    late: Option<(Time, Range<Time>)>,
}

impl Story {
    fn stages(&self, second: Time) -> impl Iterator<Item = Stage> {
        let (start, is_confirmed) = (at(self.warm.start), second == self.warm.start + 5);
        let until = self.defrost_to.filter(|&to| is_confirmed || to == second);
        let until = until.map(|to| at(if to <= second { to } else { 3600 }));
        let late = self.late.clone().filter(|it| it.0 == second).map(|(_, run)| Stage::Found {
            start: at(run.start),
            end: if run.end > LAST { RunEnd::Open } else { RunEnd::At(at(run.end)) },
        });
        let ended = (second == self.warm.end).then_some(Stage::Ended(at(second)));
        let explained = until.map(|until| Stage::Explained { from: start, to: start, until });
        [is_confirmed.then_some(Stage::Confirmed(start)), ended, late, explained].into_iter().flatten()
    }

    /// Returns when an Alertmanager paged that does so just once for each identity.
    fn play(&self) -> (Vec<Time>, State) {
        let (mut state, mut events, mut paged) = (founded(), Vec::new(), BTreeMap::new());
        for second in 1..=LAST {
            let clock = LeaderClock { epoch: 1, mono: Mono::ZERO + Duration::from_secs(second) };
            state.apply(Command::Tick { clock, root: 1, time: at(second), is_behind: false, lacks_time: false });
            let windows = self.windows.iter().filter(|it| it.start == second).cloned().map(window);
            let relabel = (self.relabel == Some(second)).then(|| Change::ApplyFleet(fleet("vaccines").into()));
            let fleets =
                self.fleets.iter().filter(|it| it.0 == second).map(|it| Change::ApplyFleet(it.1.clone().into()));
            windows.chain(relabel).chain(fleets).for_each(|it| change(&mut state, second, it));
            events.extend(self.stages(second).map(|stage| event(second, stage)));
            if !self.outage.contains(&second) {
                self.report(&mut state, second, &std::mem::take(&mut events));
            }
            if self.notes.contains(&second) {
                let ids = state.excursions.newest_first(None, false).map(|it| it.0).collect();
                let note = self.words.map_or(second.to_string(), String::from);
                let seen_at = (!self.is_bare).then_some(at(second) - self.sight.age);
                change(&mut state, second, Change::Acknowledge { ids, note, seen_at });
            }
            for (id, _, page) in state.pages().owed(at(second)).filter(|it| !it.2.is_held) {
                if !page.is_taken && !page.is_paid {
                    paged.entry(page.noticed_at).or_insert(second);
                }
                let noticed_at = page.noticed_at.map(|it| (id, it)).into_iter().collect();
                let delivered = Delivered { time: at(second), fired: vec![id], resolved: Vec::new(), noticed_at };
                state.apply(Command::Delivered(delivered));
            }
        }
        (paged.into_values().sorted().collect(), state)
    }

    fn report(&self, state: &mut State, second: Time, events: &[ExcursionEvent]) {
        report(state, 0, second, events);
        for &written in self.depot_notes.iter().filter(|&&it| it <= second) {
            let was_explained = self.sight.was_explained || Some(written) < self.defrost_to;
            let sight = Sight { was_explained, ..self.sight };
            state.take_depot_note(0, &DepotNote { sight, ..depot_note(self.warm.start, written) });
        }
    }

    fn pages(&self) -> Vec<Time> {
        self.play().0
    }

    fn under(mut self, window: Range<Time>) -> Story {
        self.windows.push(window);
        self
    }

    /// By the definition, for the second that begins then.
    fn could_page(&self, second: Time) -> bool {
        let is_held = self.windows.iter().any(|it| it.contains(&second)) && self.relabel.is_none_or(|it| second < it);
        !is_held && Some(second) >= self.defrost_to
    }
}

fn warm(warm: Range<Time>) -> Story {
    Story { warm, ..Story::default() }
}

#[test]
fn what_is_still_warm_after_each_maintenance_pages_under_a_new_identity() {
    assert_eq!(warm(10..999).under(30..50).under(70..90).pages(), [15, 50, 90]);
    assert_eq!(warm(10..999).under(30..50).under(45..90).pages(), [15, 90]);
}

#[test]
fn what_has_paged_or_lies_within_a_maintenance_pages_no_more_if_it_ends_there() {
    assert_eq!(warm(10..40).under(30..50).pages(), [15]);
    assert!(warm(35..45).under(30..50).pages().is_empty());
    assert!(Story { outage: 20..200, ..warm(35..60) }.under(30..50).under(50..70).pages().is_empty());
}

#[test]
fn a_maintenance_holds_a_sensor_only_while_that_has_its_labels() {
    assert_eq!(Story { relabel: Some(60), notes: vec![50], ..warm(35..999) }.under(30..250).pages(), [60]);
    assert_eq!(Story { relabel: Some(60), outage: 20..100, ..warm(35..70) }.under(30..250).pages(), [100]);
}

#[test]
fn a_maintenance_holds_a_sensor_just_while_the_fleet_has_its_column() {
    let renamed = Fleet { sensor_labels: vec!["use".into()], ..fleet("spare") };
    let repair = Story { fleets: vec![(60, renamed.clone())], notes: vec![50], ..warm(35..999) };
    assert_eq!(repair.clone().under(30..250).pages(), [60]);
    let unheard = Story { outage: 20..100, depot_notes: vec![45], ..repair.clone() };
    assert_eq!(unheard.under(30..55).pages(), [100]);
    let fleets = vec![(60, renamed), (90, fleet("spare"))];
    assert_eq!(Story { fleets: fleets.clone(), ..repair }.under(30..250).pages(), [60, 250]);
    assert_eq!(Story { fleets, outage: 20..100, ..warm(65..80) }.under(30..250).pages(), [100]);
}

#[test]
fn a_run_that_a_logger_brings_from_its_last_depot_is_excused_only_by_a_maintenance_there() {
    for (depot, is_owed) in [("d", false), ("other", true)] {
        let (mut state, mut moved, mut add) = (founded(), fleet("spare"), window(5..200));
        let Change::Maintain(Maintenance::Add(window)) = &mut add else { unreachable!() };
        (window.labels, moved.sensors[0].depot) = (Selector::from_iter([("depot", depot)]), "other".into());
        change(&mut state, 5, add);
        change(&mut state, 50, Change::ApplyFleet(moved.into()));
        report(&mut state, 1, 60, &[event(60, Stage::Found { start: at(20), end: RunEnd::At(at(40)) })]);
        assert_eq!(state.pages().owed(at(70)).any(|it| !it.2.is_held), is_owed, "{depot}");
    }
}

#[test]
fn a_relabelled_logger_is_waited_for_only_as_long_as_it_now_takes_to_upload() {
    let logger = |kind, wait: &str| {
        let mut fleet = fleet(kind);
        fleet.sensor_labels.push("uploads_every".into());
        fleet.sensors[0].labels.push(wait.into());
        fleet
    };
    let fleets = vec![(1, logger("spare", "1h")), (20, logger("vaccines", "1h")), (25, logger("vaccines", "1m"))];
    assert_eq!(Story { fleets, defrost_to: Some(30), ..warm(10..999) }.pages(), [101]);
}

#[test]
fn a_maintenance_cancels_no_page_for_the_time_before_it() {
    assert_eq!(Story { outage: 5..40, ..warm(10..20) }.under(30..200).pages(), [40]);
    assert_eq!(Story { outage: 5..40, ..warm(10..35) }.under(30..200).pages(), [200]);
}

#[test]
fn a_note_on_what_was_shown_as_explained_stops_no_page() {
    let defrost = Story { defrost_to: Some(30), outage: 20..60, ..warm(10..999) };
    assert_eq!(Story { notes: vec![50], ..defrost }.pages(), [60]);
    let widened = Story { defrost_to: Some(30), notes: vec![50], late: Some((70, 2..20)), ..warm(10..20) };
    assert_eq!(widened.pages(), [70]);
    let waiting = |notes| Story { notes, ..widened.clone() }.play().1.excursions.unacknowledged();
    assert_eq!([waiting(vec![50]), waiting(vec![50, 80])], [1, 0]);
}

#[test]
fn the_words_of_an_earlier_note_take_an_excursion_but_cancel_no_page_if_they_may_be_a_retry() {
    let defrost = Story { defrost_to: Some(30), words: Some("seen"), is_bare: true, ..warm(10..999) };
    for (again, is_taken) in [(25, false), (31, true), (60, true)] {
        let (pages, state) = Story { notes: vec![20, again], ..defrost.clone() }.play();
        let (id, page) = state.pages().owed(at(LAST)).map(|it| (it.0, it.2)).next().unwrap();
        assert_eq!((pages, state.excursions.get(id).unwrap().notes().count()), (vec![31], 1));
        assert_eq!((page.is_taken, state.excursions.unacknowledged() == 0), (is_taken, is_taken), "{again}");
    }
}

#[test]
fn late_readings_void_a_note_only_if_they_take_its_excursion_out_of_a_maintenance() {
    let repair = Story { notes: vec![100], ..warm(35..45) }.under(30..50);
    let waiting = |run| Story { late: Some((200, run)), ..repair.clone() }.play().1.excursions.unacknowledged();
    assert_eq!([waiting(32..48), waiting(20..45)], [0, 1]);
}

#[test]
fn a_note_at_a_cut_off_depot_stops_a_page_only_if_that_was_not_held() {
    let noted_at = |second| Story { outage: 20..100, depot_notes: vec![second], ..warm(35..999) }.under(30..60);
    assert_eq!([50, 70].map(|second| noted_at(second).pages()), [vec![100], vec![]]);
}

#[test]
fn a_note_that_was_long_on_its_way_is_judged_by_when_it_was_written() {
    for (age, pages) in [(15_000, vec![60]), (0, vec![])] {
        let story = Story { sight: Sight { age, ..Sight::default() }, ..warm(35..999) }.under(30..60);
        assert_eq!(Story { notes: vec![60], ..story.clone() }.pages(), pages);
        assert_eq!(Story { depot_notes: vec![60], ..story.clone() }.pages(), pages);
        let (_, state) = Story { notes: vec![55, 70], words: Some("seen"), ..story }.play();
        assert_eq!(state.pages().owed(at(LAST)).any(|it| it.2.is_taken), age == 0);
    }
}

#[test]
fn a_note_on_what_a_cut_off_depot_showed_as_explained_or_over_stops_no_page() {
    let unheard = Story { outage: 1..100, depot_notes: vec![40], late: Some((70, 2..999)), ..Story::default() };
    let (explained, over) = (Sight { was_explained: true, ..unheard.sight }, Sight { was_over: true, ..unheard.sight });
    let defrost = Story { warm: 10..999, defrost_to: Some(50), sight: explained, ..unheard.clone() };
    for story in [defrost, Story { warm: 10..20, sight: over, ..unheard.clone() }] {
        let (pages, state) = story.play();
        assert_eq!((pages, state.excursions.unacknowledged()), (vec![100], 1));
    }
    assert!(Story { warm: 10..20, sight: over, late: None, ..unheard }.pages().is_empty());
}

#[test]
fn a_run_that_two_versions_of_a_rule_find_pages_as_the_one_that_was_in_force() {
    let (start, end) = (at(40), at(60));
    let in_order = [Stage::Confirmed(start), Stage::Ended(end)];
    let late = [Stage::Found { start, end: RunEnd::At(end) }];
    for (stages, edited_at) in [&in_order[..], &late].into_iter().cartesian_product([30, 80]) {
        let (mut state, strict) = (founded(), founded().catalog.rules.get(0).unwrap().text.clone());
        let unless = UnlessText { when: "value = 1".into(), same: "depot".into(), grace: None, at_most: None };
        let lenient = RuleText { unless: Some(unless), severity: Some("warning".into()), ..strict.clone() };
        change(&mut state, 1, Change::PutRule { name: "r".into(), text: lenient });
        report(&mut state, 0, 10, &[]);
        change(&mut state, edited_at, Change::PutRule { name: "r".into(), text: strict });
        let found = stages.iter().copied().cartesian_product([1, 2]);
        let all = found.chain([(Stage::Explained { from: start, to: start, until: at(900) }, 1)]);
        report(&mut state, 0, 100, &Vec::from_iter(all.map(|(it, rule)| ExcursionEvent { rule, ..event(60, it) })));
        let severities = Vec::from_iter(state.pages().owed(at(100)).map(|it| it.1.severity.clone()));
        assert_eq!((state.excursions.count, severities), (1, Vec::from_iter((edited_at < 40).then_some(None))));
    }
}

#[test]
fn a_run_that_was_cut_when_its_depot_was_let_go_goes_on_in_what_that_hands_over() {
    let (mut state, start) = (founded(), at(10));
    let stages = [Stage::Confirmed(start), Stage::Explained { from: start, to: start, until: at(30) }];
    report(&mut state, 0, 20, &stages.map(|stage| event(15, stage)));
    state.cut_excursions(0, at(20), true);
    let worse = ExcursionEvent { extremes: Some(Extremes::of(30_000)), ..event(50, Stage::Ended(at(50))) };
    let after = [(25, &[][..]), (60, &[worse]), (70, &[])].map(|(second, events)| {
        report(&mut state, 0, second, events);
        let (_, it) = state.excursions.newest_first(None, false).exactly_one().ok().unwrap();
        (it.end, it.is_cut, it.extremes.max, state.pages().owed(at(second)).count())
    });
    let whole = (Some(at(50)), false, 30_000, 1);
    assert_eq!(after, [(Some(at(25)), true, 9000, 0), whole, whole]);
}

#[test]
fn a_run_that_a_relabel_cut_stays_its_first_owners_once_its_rule_has_gone() {
    let mut state = founded();
    let put = |state: &mut State, second| {
        let when = format!("kind = 'spare' AND value > -{second}");
        let text = RuleText { when, held_for: "5s".into(), ..RuleText::default() };
        change(state, second, Change::PutRule { name: "r".into(), text });
        [0, 1].into_iter().for_each(|depot| report(state, depot, second + 5, &[]));
    };
    put(&mut state, 1);
    report(&mut state, 0, 20, &[ExcursionEvent { rule: 1, ..event(15, Stage::Confirmed(at(10))) }]);
    change(&mut state, 30, Change::ApplyFleet(fleet("vaccines").into()));
    [40, 50, 60].into_iter().for_each(|second| put(&mut state, second));
    let (all, (id, _)) = (state.excursions_with_owners(), state.excursions.newest_first(None, false).next().unwrap());
    let sees = |kind: &str| all.parts(&Selector::from_iter([("kind", kind)]))(id).map(|it| it.is_whole);
    assert!(state.catalog.rules.get(id.rule).is_none());
    assert_eq!(["spare", "vaccines"].map(sees), [Some(true), None]);
}

#[test]
fn late_readings_that_open_an_excursion_again_or_take_it_out_of_a_maintenance_page() {
    assert_eq!(Story { late: Some((70, 10..999)), notes: vec![30], ..warm(10..20) }.pages(), [15, 70]);
    for run in [20..45, 35..60] {
        assert_eq!(Story { late: Some((200, run)), ..warm(35..45) }.under(30..50).pages(), [200]);
    }
}

#[test]
fn notes_are_listed_by_their_times_however_late_a_depot_brings_them() {
    let (_, state) = Story { outage: 20..100, depot_notes: vec![30, 50], notes: vec![40, 60], ..warm(10..999) }.play();
    let (_, it) = state.excursions.newest_first(None, false).next().unwrap();
    assert_eq!(Vec::from_iter(it.notes().map(|it| &it.note)), ["30", "40", "50", "60"]);
}

#[test]
fn a_note_follows_a_moved_sensor_if_its_old_depot_took_it_before_hearing_of_the_move() {
    let (mut state, mut moved) = (founded(), fleet("spare"));
    moved.sensors[0].depot = "other".into();
    change(&mut state, 10, Change::ApplyFleet(moved.into()));
    report(&mut state, 1, 25, &[event(25, Stage::Confirmed(at(20)))]);
    report(&mut state, 0, 50, &[]);
    let outcomes = [(20, 30), (20, 70), (65, 80)]
        .map(|(start, written)| state.take_depot_note(0, &DepotNote { listed_to: 0, ..depot_note(start, written) }));
    assert_eq!(outcomes, [Outcome::Taken, Outcome::Taken, Outcome::Unknown]);
    report(&mut state, 1, 90, &[event(90, Stage::Continuing)]);
    assert_eq!((state.excursions.unacknowledged(), noted(&state)), (0, vec![at(20)]));
    let unlisted = state.audit().filter(|it| it.what.contains("not listed")).map(|it| it.what.ends_with(": 70"));
    assert_eq!(Vec::from_iter(unlisted), [true], "one from after that is only on record");
}

#[test]
fn restored_roots_get_back_from_the_history_each_window_that_was_made_or_ended() {
    let mut state = founded();
    change(&mut state, 10, window(10..900));
    let mut restored = State::restore(&state.snapshot()).unwrap();
    change(&mut state, 20, Change::Maintain(Maintenance::End("10-900".into())));
    [30, 31].into_iter().for_each(|second| change(&mut state, second, window(30..50)));
    restored.branch(7);
    restored.roll_forward(state.history());
    let windows = Vec::from_iter(restored.excursions.maintenance().iter().map(|it| (it.from, it.to)));
    assert_eq!(windows, [(at(10), at(20)), (at(30), at(50))]);
    assert_eq!(restored.excursions.maintenance(), state.excursions.maintenance());
}

fn stories() -> impl Strategy<Value = Story> {
    let span = |least: Time| (1..100_i64, least..100).prop_map(|(start, length)| start..start + length);
    let (time, notes) = (|| option::of(1..200_i64), || vec(1..200_i64, 0..2));
    (span(6), time(), vec(span(1), 0..3), time(), option::of(span(1)), notes(), notes()).prop_map(
        |(warm, defrost_to, windows, relabel, outage, notes, depot_notes)| {
            let (defrost_to, outage) = (defrost_to.filter(|&it| it > warm.start), outage.unwrap_or_default());
            let depot_notes = depot_notes.into_iter().filter(|&it| it >= warm.start + 5).collect();
            Story { warm, defrost_to, windows, relabel, outage, notes, depot_notes, ..Story::default() }
        },
    )
}

proptest! {
    #[test]
    fn with_no_defrost_an_excursion_waits_until_it_has_a_note_since_its_last_maintenance(story in stories()) {
        let story = Story { defrost_to: None, ..story };
        let (_, state) = story.play();
        let freed_at = story.warm.clone().skip(1).filter(|&it| story.could_page(it) && !story.could_page(it - 1)).max();
        let (_, it) = state.excursions.newest_first(None, false).next().unwrap();
        prop_assert_eq!(state.excursions.unacknowledged(), usize::from(it.notes().all(|note| Some(note.at) < freed_at.map(at))));
    }

    #[test]
    fn the_last_time_at_which_an_excursion_could_page_has_a_page_unless_someone_took_it(story in stories()) {
        let (pages, free) = (story.pages(), Vec::from_iter(story.warm.clone().filter(|&it| story.could_page(it))));
        let stretches = Vec::from_iter(free.chunk_by(|a, b| a + 1 == *b).map(|it| it[0]));
        if let Some(&from) = stretches.last() {
            let is_taken = story.notes.iter().chain(&story.depot_notes).any(|&it| it >= from && story.could_page(it));
            // One that was over before a maintenance can page, and be taken, during it.
            let is_taken = is_taken || story.notes.iter().chain(&story.depot_notes).any(|&it| it >= story.warm.end);
            prop_assert!(is_taken || pages.last() >= Some(&from), "{pages:?}");
        }
        // Without word from its depot, the roots must take it to be still warm.
        prop_assert!(pages.len() <= stretches.len() || !story.outage.is_empty(), "{pages:?}");
        prop_assert!(pages.iter().all(|&it| story.could_page(it) || it >= story.warm.end), "{pages:?}");
    }
}

/// Puts a rule with an `unless`, and has both depots report past the end of the last.
fn edit(state: &mut State, second: Time, when: &str, held_for: &str) {
    let unless = UnlessText { when: "value = 1".into(), same: "depot".into(), grace: None, at_most: None };
    let text = RuleText { when: when.into(), held_for: held_for.into(), unless: Some(unless), ..RuleText::default() };
    change(state, second, Change::PutRule { name: "r".into(), text });
    [0, 1].into_iter().for_each(|depot| report(state, depot, second + 5, &[]));
}

#[test]
fn readings_that_refute_an_explanation_page_though_its_rule_has_been_edited() {
    for (when, held_for, until, pages) in
        [("value > 8", "6s", 45, 1), ("value > 7", "5s", 45, 1), ("value > 8", "6s", 65, 0)]
    {
        let (mut state, start) = (founded(), at(40));
        edit(&mut state, 1, "value > 8", "5s");
        let stages = [
            Stage::Found { start, end: RunEnd::At(at(60)) },
            Stage::Explained { from: start, to: start, until: at(900) },
        ];
        report(&mut state, 0, 70, &stages.map(|it| ExcursionEvent { rule: 1, ..event(65, it) }));
        edit(&mut state, 80, when, held_for);
        let upload = Stage::Explained { from: at(30), to: at(70), until: at(until) };
        report(&mut state, 0, 100, &[ExcursionEvent { rule: 2, ..event(100, upload) }]);
        assert_eq!(state.pages().owed(at(100)).count(), pages, "{when} for {held_for}, until {until}");
    }
}

#[test]
fn a_late_reading_widens_an_excursion_though_its_rule_was_reworded_as_well_as_given_another_for() {
    let (old, new) = ("value > 8", "(value>8)");
    for edits in [[(new, "5s"), (new, "6s")], [(old, "6s"), (new, "6s")], [(old, "5s"), (new, "6s")]] {
        let restated = |rule, second, start| {
            let run = Stage::Run { start: at(start), end: RunEnd::At(at(60)), proof: RunProof::Sure };
            [Stage::Restated { from: at(30), to: at(61), is_split: false }, run]
                .map(|it| ExcursionEvent { rule, ..event(second, it) })
        };
        let mut state = founded();
        edit(&mut state, 1, old, "5s");
        report(&mut state, 0, 70, &restated(1, 65, 40));
        edits.into_iter().zip([80, 90]).for_each(|((when, held_for), second)| edit(&mut state, second, when, held_for));
        report(&mut state, 0, 110, &restated(2, 105, 35));
        let starts = state.excursions.newest_first(None, false).map(|(id, it)| it.start(id));
        assert_eq!(Vec::from_iter(starts), [at(35)], "{edits:?}");
    }
}

#[test]
fn a_note_that_is_made_in_a_maintenance_stops_no_page_though_its_author_saw_the_list_before_that() {
    let sight = Sight { age: 4000, ..Sight::default() };
    let story = Story { outage: 1..50, depot_notes: vec![32], sight, ..warm(10..40) }.under(30..60);
    assert_eq!(story.pages(), [60]);
}

#[test]
fn a_note_that_is_made_in_a_maintenance_stops_no_page_for_readings_that_are_dated_after_that() {
    let mut state = founded();
    change(&mut state, 10, window(10..40));
    report(&mut state, 0, 70, &[event(30, Stage::Found { start: at(50), end: RunEnd::At(at(60)) })]);
    state.ticked_at = Some(at(70));
    assert_eq!(state.take_depot_note(0, &DepotNote { to: at(60), ..depot_note(50, 35) }), Outcome::Taken);
    assert_eq!(Vec::from_iter(state.pages().owed(at(70)).map(|it| it.2.is_taken)), [false]);
}

#[test]
fn the_list_asks_for_a_new_note_once_a_maintenance_has_ended() {
    let waiting = |notes| Story { notes, ..warm(35..999) }.under(30..60).play().1.excursions.unacknowledged();
    assert_eq!([waiting(vec![50]), waiting(vec![50, 70])], [1, 0]);
}

#[test]
fn a_note_that_is_dated_ahead_answers_only_the_page_that_it_came_in() {
    let (mut state, id) = (founded(), ExcursionId { start: at(10), depot: 0, sensor: 0, rule: 0 });
    report(&mut state, 0, 15, &[event(15, Stage::Confirmed(at(10)))]);
    state.ticked_at = Some(at(20));
    change(&mut state, 3600, Change::Acknowledge { ids: vec![id], note: "seen".into(), seen_at: None });
    change(&mut state, 22, window(22..30));
    let taken = [20, 30, 4000].map(|second| state.pages().owed(at(second)).any(|it| it.2.is_taken));
    assert_eq!(taken, [true, false, false]);
}

/// The note's root has a clock that is a little behind the leader's, or far out.
#[test]
fn a_note_stops_no_page_if_a_maintenance_may_have_begun_since_the_last_tick() {
    for (dated, begins, is_taken) in
        [(-100, 300, false), (100, 300, false), (9_000_000, 300, false), (3000, 2000, false), (100, 1500, true)]
    {
        let (mut state, id) = (founded(), ExcursionId { start: at(10), depot: 0, sensor: 0, rule: 0 });
        report(&mut state, 0, 15, &[event(15, Stage::Confirmed(at(10)))]);
        state.ticked_at = Some(at(20) - begins);
        change(&mut state, 15, window(20..40));
        let change = Change::Acknowledge { ids: vec![id], note: "seen".into(), seen_at: None };
        state.apply(Command::Admin { who: "shift".into(), time: at(20) - begins + dated, change });
        report(&mut state, 0, 35, &[event(35, Stage::Ended(at(30)))]);
        let pages = Vec::from_iter(state.pages().owed(at(50)).map(|it| it.2.is_taken));
        assert_eq!(pages, [is_taken], "dated {dated} ms after a tick, and held from {begins} ms after it");
    }
}

/// What roots owe at the end, once they are restored from before an excursion and have this one's history.
fn owed_after_restore(first: &State, events: &[ExcursionEvent], is_history_first: bool) -> Vec<(Notice, OwedPage)> {
    let (mut restored, history) = (founded(), || Command::History(first.history().blocks().to_vec()));
    restored.branch(7);
    is_history_first.then(|| restored.apply(history()));
    report(&mut restored, 0, LAST, events);
    restored.attach_recalled_notes();
    restored.apply(history());
    restored.pages().owed(at(LAST)).map(|it| (it.1.clone(), it.2)).collect()
}

#[test]
fn a_repeated_note_stops_only_a_page_that_has_been_sent_and_so_none_in_an_epoch() {
    let (id, events) =
        (ExcursionId { start: at(10), depot: 0, sensor: 0, rule: 0 }, [event(15, Stage::Confirmed(at(10)))]);
    // Each is a note, the page that follows the maintenance, or a second maintenance.
    let stories = [("np", true), ("pn", true), ("n", false), ("p", false), ("npm", false), ("pmn", false)];
    for ((steps, is_taken), is_history_first) in stories.into_iter().cartesian_product([true, false]) {
        let (mut state, note) =
            (founded(), || Change::Acknowledge { ids: vec![id], note: "mine".into(), seen_at: None });
        report(&mut state, 0, 15, &events);
        change(&mut state, 20, note());
        change(&mut state, 30, window(30..50));
        for (step, second) in steps.chars().zip((60..).step_by(20)) {
            state.review_notes(at(second));
            let (fired, noticed_at) = (vec![id], [(id, at(50))].into());
            match step {
                'n' => change(&mut state, second, note()),
                'm' => change(&mut state, second, window(second..second + 10)),
                _ => state.take_delivered(Delivered { time: at(second), fired, resolved: Vec::new(), noticed_at }),
            }
        }
        assert_eq!(state.pages().owed(at(LAST)).any(|it| it.2.is_taken), is_taken, "{steps}");
        let owed = owed_after_restore(&state, &events, is_history_first);
        assert_eq!(Vec::from_iter(owed.iter().map(|it| [it.1.is_taken, it.1.is_paid])), [[false; 2]], "{steps}");
    }
}

#[test]
fn a_page_keeps_its_identity_and_its_answer_once_its_window_has_made_room_for_another() {
    for (notes, is_taken) in [(vec![], false), (vec![50], false), (vec![70], true)] {
        let (_, mut state) = Story { notes, ..warm(35..999) }.under(5..10).under(30..60).play();
        (1000..2001).for_each(|from| change(&mut state, LAST, window(from..from + 1)));
        let starts = state.excursions.maintenance().iter().map(|it| it.from);
        assert!(starts.eq((1000..2000).map(at)), "both have gone, and the last is refused");
        state.take_depot_note(0, &depot_note(35, 55));
        let page = state.pages().owed(at(LAST)).map(|it| it.2).next().unwrap();
        assert_eq!((page.noticed_at, page.is_taken), (Some(at(60)), is_taken));
    }
}

/// The fridge was a spare, under number 0, and now has vaccines, under 1. A depot tells each number of its own unit's spells.
#[test]
fn only_the_unit_that_a_probe_was_in_when_it_warmed_explains_that() {
    for (own, other) in [(0, 1), (1, 0)] {
        let (mut state, start) = (founded(), at(40));
        let unless = UnlessText { when: "value = 1".into(), same: "kind".into(), grace: None, at_most: None };
        let text = RuleText { unless: Some(unless), ..state.catalog.rules.get(0).unwrap().text.clone() };
        change(&mut state, 1, Change::PutRule { name: "r".into(), text });
        let confirm = |state: &mut State| {
            let confirmed = ExcursionEvent { rule: 1, sensor: own, ..event(45, Stage::Confirmed(start)) };
            report(state, 0, 45, &[confirmed]);
        };
        report(&mut state, 0, 10, &[]);
        (own == 0).then(|| confirm(&mut state));
        change(&mut state, if own == 0 { 46 } else { 20 }, Change::ApplyFleet(fleet("vaccines").into()));
        (own == 1).then(|| confirm(&mut state));
        let pages =
            [(other, 900), (own, 900), (other, 0), (own, 0)].into_iter().zip(50..).map(|((sensor, until), second)| {
                let spell = Stage::Explained { from: at(30), to: at(48), until: at(until) };
                report(&mut state, 0, second, &[ExcursionEvent { rule: 1, sensor, ..event(second, spell) }]);
                state.pages().owed(at(second)).count()
            });
        assert_eq!(Vec::from_iter(pages), [1, 0, 0, 1], "under number {own}");
    }
}

/// An open excursion is escalated unless its page is held or taken. Here the page that follows the maintenance does not yet count as sent.
#[test]
fn a_note_in_an_earlier_ones_words_stops_an_early_escalation() {
    let stops_escalation = |words: &str| {
        let (mut state, id) = (founded(), ExcursionId { start: at(10), depot: 0, sensor: 0, rule: 0 });
        let note =
            |words: &str, second| Change::Acknowledge { ids: vec![id], note: words.into(), seen_at: Some(at(second)) };
        report(&mut state, 0, 15, &[event(15, Stage::Confirmed(at(10)))]);
        change(&mut state, 20, note("mine", 20));
        change(&mut state, 30, window(30..50));
        state.review_notes(at(51));
        change(&mut state, 55, note(words, 55));
        let page = state.pages().owed(at(60)).map(|it| it.2).next().unwrap();
        assert_eq!((page.since, page.is_held, state.excursions.unacknowledged()), (at(50), false, 0));
        page.is_taken
    };
    assert!(stops_escalation("still mine"));
    assert!(stops_escalation("mine"));
}

#[test]
fn a_second_note_in_the_same_words_is_listed_and_a_retry_of_either_is_not() {
    let (mut state, id) = (founded(), ExcursionId { start: at(10), depot: 0, sensor: 0, rule: 0 });
    report(&mut state, 0, 100, &[event(15, Stage::Confirmed(at(10)))]);
    let at_root = [(20, Some(19)), (30, Some(19)), (31, None), (32, Some(9000)), (40, Some(39)), (50, Some(39))];
    for (second, seen) in at_root {
        change(
            &mut state,
            second,
            Change::Acknowledge { ids: vec![id], note: "checked".into(), seen_at: seen.map(at) },
        );
    }
    // A depot's clock may be ahead by so many milliseconds.
    for (second, seen, lead) in [(41, Some(40), 0), (41, Some(40), 7), (60, None, 0), (70, None, 7), (80, None, T)] {
        let given = GivenNote { by: "shift".into(), at: at(second), note: "checked".into(), seen_at: seen.map(at) };
        let sight = Sight { age: Sight::age_of(&given), ..Sight::default() }.allowing_for(lead, given.at);
        let note = DepotNote { acknowledgement: given.as_listed(), sight, ..depot_note(10, second) };
        assert_eq!(state.take_depot_note(0, &note), Outcome::Taken);
    }
    assert_eq!(Vec::from_iter(state.excursions.get(id).unwrap().notes().map(|it| it.at)), [20, 40, 41].map(at));
}

#[test]
fn a_note_stays_an_answer_if_the_roots_time_steps_back() {
    let (_, mut state) = Story { defrost_to: Some(30), ..warm(10..999) }.play();
    let ids = state.excursions.open().collect();
    state.ticked_at = Some(at(-3600));
    change(&mut state, -3600, Change::Acknowledge { ids, note: "mine".into(), seen_at: Some(at(-3601)) });
    assert!(state.pages().owed(at(-3599)).any(|it| it.2.is_taken));
}
