//! One fridge's excursion among maintenances, defrosts, notes, relabels and outages. Times are in seconds after [`T`].

use std::ops::Range;

use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use tiertrack_protocol::notes::DepotNote;
use tiertrack_protocol::relay::Outcome;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::{Selector, Tuning};
use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, RuleText, RunEnd, Stage};

use super::*;
use crate::{Change, Command, Delivered, LeaderClock};

const T: Time = 1_800_000_000_000;
const LAST: Time = 300;

fn at(second: Time) -> Time {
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

fn founded() -> State {
    let rule = RuleText { when: "value > 8".into(), held_for: "5s".into(), ..RuleText::default() };
    let catalog = Catalog::found(&fleet("spare"), &Default::default()).unwrap();
    let (mut state, catalog) = (State::default(), catalog.with_rules(&[("r".into(), rule)].into()).unwrap().into());
    state.apply(Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time: T });
    state
}

fn change(state: &mut State, second: Time, change: Change) {
    state.apply(Command::Admin { who: "shift".into(), time: at(second), change });
}

fn window(Range { start, end }: Range<Time>) -> Change {
    let (id, labels) = (format!("{start}-{end}"), Selector([("kind".into(), "spare".into())].into()));
    let window = MaintenanceWindow { id, labels, from: at(start), to: at(end), note: "x".into(), by: "".into(), at: 0 };
    Change::Maintain(Maintenance::Add(window.into()))
}

fn report(state: &mut State, depot: DepotId, second: Time, events: &[ExcursionEvent]) {
    let (before, version) = (state.cursor(depot), state.catalog.version);
    let cursor = &mut state.depots[depot as usize].reported.cursor;
    (cursor.time, cursor.fleet, cursor.version) = (at(second), version, version);
    state.take_excursions(depot, before, events);
}

fn event(second: Time, stage: Stage) -> ExcursionEvent {
    ExcursionEvent { at: at(second), stage, extremes: Some(Extremes::of(9000)), ..ExcursionEvent::default() }
}

fn depot_note(start: Time, written: Time) -> DepotNote {
    let acknowledgement = Acknowledgement { by: "staff".into(), at: at(written), note: written.to_string() };
    let (excursion, sensor, rule, to) = (String::new(), "fridge".into(), "r".into(), at(written));
    DepotNote { excursion, sensor, rule, from: at(start), to, listed_to: to, acknowledgement }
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
    outage: Range<Time>,
    notes: Vec<Time>,
    /// Those of every note at the roots. Otherwise each has its own.
    words: Option<&'static str>,
    depot_notes: Vec<Time>,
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
            windows.chain(relabel).for_each(|it| change(&mut state, second, it));
            events.extend(self.stages(second).map(|stage| event(second, stage)));
            if !self.outage.contains(&second) {
                self.report(&mut state, second, &std::mem::take(&mut events));
            }
            if self.notes.contains(&second) {
                let ids = state.excursions.newest_first(None, false).map(|it| it.0).collect();
                let note = self.words.map_or(second.to_string(), String::from);
                change(&mut state, second, Change::Acknowledge { ids, note });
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
            state.take_depot_note(0, &depot_note(self.warm.start, written));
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
fn the_words_of_an_earlier_note_take_an_excursion_but_cancel_no_page() {
    let defrost = Story { defrost_to: Some(30), words: Some("seen"), ..warm(10..999) };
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
    let outcomes =
        [30, 70].map(|written| state.take_depot_note(0, &DepotNote { listed_to: 0, ..depot_note(20, written) }));
    assert_eq!(outcomes, [Outcome::Taken, Outcome::Unknown]);
    assert_eq!(state.excursions.unacknowledged(), 0);
}

#[test]
fn restored_roots_get_back_from_the_history_each_window_that_was_made_or_ended() {
    let mut state = founded();
    change(&mut state, 10, window(10..900));
    let mut restored = State::restore(&state.snapshot()).unwrap();
    change(&mut state, 20, Change::Maintain(Maintenance::End("10-900".into())));
    [30, 31].into_iter().for_each(|second| change(&mut state, second, window(30..50)));
    restored.branch(7);
    restored.apply(Command::History(state.history().blocks().to_vec()));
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
    fn with_no_defrost_an_excursion_waits_until_it_has_any_note(story in stories()) {
        let (_, state) = Story { defrost_to: None, ..story }.play();
        let (_, it) = state.excursions.newest_first(None, false).next().unwrap();
        prop_assert_eq!(state.excursions.unacknowledged(), usize::from(it.notes().next().is_none()));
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
