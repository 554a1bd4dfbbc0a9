//! Two sets of roots go on from one backup, and each is then shown the other's history.

use tiertrack_protocol::history::Act;
use tiertrack_protocol::maintenance::{Maintenance, MaintenanceWindow};
use tiertrack_protocol::{Role, Token};
use tiertrack_query::{Catalog, Extremes, Fleet, FleetDepot, FleetHub, FleetSensor, RuleText};

use super::*;
use crate::{Change, Command, ExcursionId};

fn fleet(depots: &[&str]) -> Fleet {
    Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: depots.iter().map(|&it| FleetDepot { name: it.into(), hub: "h".into(), labels: Vec::new() }).collect(),
        ..Fleet::default()
    }
}

fn founded() -> State {
    let (catalog, mut state) = (Catalog::found(&fleet(&["d"]), &Default::default()).unwrap().into(), State::default());
    state.apply(Command::Found { catalog, tuning: Default::default(), admin: [0; 32], time: 1 });
    state
}

fn after(backup: &State, id: u64, changes: impl IntoIterator<Item = Change>) -> State {
    let mut state = State::restore(&backup.snapshot()).unwrap();
    state.branch(id);
    changes.into_iter().for_each(|change| drop(state.change_at_once("ann".into(), 2, change)));
    state
}

fn revoking(serials: std::ops::Range<u64>) -> impl Iterator<Item = Change> {
    serials.map(|serial| Change::RevokeCertificate { serial })
}

fn adding(depot: &str) -> Change {
    Change::ApplyFleet(fleet(&["d", depot]).into())
}

fn shown(state: &State, other: &State, at_once: usize) -> State {
    let (mut state, head) = (State::restore(&state.snapshot()).unwrap(), other.history().head());
    for _ in 0..300 {
        let Some(from) = state.lacks(head) else { return state };
        state.apply(Command::HistoryOf(head, other.history().blocks()[from..].iter().take(at_once).cloned().collect()));
        state = State::restore(&state.snapshot()).unwrap();
    }
    panic!("it asks for ever");
}

#[test]
fn forks_of_any_lengths_are_merged_with_each_entry_once_whichever_is_heard_first() {
    for (shared, ours, theirs, at_once) in itertools::iproduct!([0, 3, 40], [0, 1, 30], [0, 1, 30], [1, 16]) {
        let backup = after(&founded(), 1, revoking(0..shared));
        let one = after(&backup, 2, revoking(100..100 + ours));
        let other = after(&backup, 3, revoking(200..200 + theirs).chain([adding("e")]));
        let [first, second] = [shown(&one, &other, at_once), shown(&other, &one, at_once)];
        for merged in [&first, &second, &shown(&first, &second, at_once), &shown(&other, &first, at_once)] {
            assert_eq!((merged.revoked().count() as u64, merged.catalog.depots.len()), (shared + ours + theirs, 2));
            assert_eq!(merged.history().entries().count() as u64, 2 + shared + ours + theirs);
            assert_eq!(shown(&backup, merged, at_once).history(), merged.history());
        }
        assert!(first.shares(other.history().head()).and(second.shares(one.history().head())).is_some());
    }
}

#[test]
fn of_a_fork_whose_change_conflicts_only_what_stands_alone_is_taken() {
    let token = Change::CreateToken { name: "x".into(), token: Token::new([2; 32], Role::View) };
    let other = after(&founded(), 3, [adding("f"), token, adding("g")].into_iter().chain(revoking(7..8)));
    let one = after(&founded(), 2, [adding("e")]);
    let merged = shown(&one, &other, 16);
    assert!(merged.is_revoked(7) && merged.authorize(&[2; 32]).is_none());
    assert_eq!((merged.catalog.version, merged.shares(other.history().head())), (one.catalog.version, None));
}

/// The rule should be taken, since no operator has made another change.
#[test]
fn known_issue_a_revival_keeps_out_the_changes_of_a_hub_that_was_given_up() {
    let sensors = vec![FleetSensor { name: "s".into(), depot: "e".into(), labels: Vec::new() }];
    let fleets = [Fleet { sensors, ..fleet(&["d", "e"]) }, fleet(&["d"])];
    let backup = after(&founded(), 1, fleets.map(|it| Change::ApplyFleet(it.into())));
    let text = RuleText { when: "value > 8".into(), held_for: "5s".into(), ..RuleText::default() };
    let other = after(&backup, 2, [Change::PutRule { name: "warm".into(), text }]);
    let takes_the_rule = |state: &State| shown(state, &other, 16).catalog.rules.named("warm").is_some();
    let mut one = after(&backup, 3, []);
    assert!(takes_the_rule(&one));
    assert!(one.change_unasked(3, Act::Revived { depot: 1, sensors: vec![(0, 9)] }));
    assert!(!takes_the_rule(&one), "it is fixed");
}

fn make(state: &mut State, time: i64, change: Change) {
    state.apply(Command::Admin { who: "ann".into(), time, change });
}

#[test]
fn a_note_from_past_a_conflict_is_on_no_excursion_of_another_rule_with_the_same_number() {
    let sensors = vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: Vec::new() }];
    let backup = after(&founded(), 1, [Change::ApplyFleet(Fleet { sensors, ..fleet(&["d"]) }.into())]);
    let id = ExcursionId { start: 5, depot: 0, sensor: 0, rule: 0 };
    let listing = |branch, name: &str, when: &str| {
        let text = RuleText { when: when.into(), held_for: "5s".into(), ..RuleText::default() };
        let mut state = after(&backup, branch, [Change::PutRule { name: name.into(), text }]);
        state.list_excursion(id, Extremes::of(9000));
        state
    };
    let mut other = listing(2, "warm", "value > 8");
    make(&mut other, 9, Change::Acknowledge { ids: vec![id], note: "seen".into(), seen_at: None });
    for (name, notes) in [("warm", 1), ("thawed", 0)] {
        let merged = shown(&listing(3, name, "value > 7"), &other, 16);
        assert_eq!(merged.excursions.get(id).unwrap().notes().count(), notes, "{name}");
    }
}

#[test]
fn a_maintenance_that_was_asked_for_again_and_ended_stays_ended() {
    let (labels, note) = (tiertrack_protocol::Selector([("depot".into(), "d".into())].into()), "seals".into());
    let window = MaintenanceWindow { id: "m".into(), labels, from: 0, to: 99, note, by: String::new(), at: 0 };
    let [mut one, other] = [2, 3].map(|id| {
        let mut state = after(&founded(), id, []);
        make(&mut state, 2, Change::Maintain(Maintenance::Add(window.clone().into())));
        state
    });
    make(&mut one, 7, Change::Maintain(Maintenance::End("m".into())));
    assert_eq!(Vec::from_iter(shown(&one, &other, 16).excursions.maintenance().iter().map(|it| it.to)), [7]);
}

#[test]
fn a_write_off_that_comes_back_late_takes_no_newer_reading() {
    let mut state = founded();
    let order = tiertrack_protocol::history::Act::Settled { depot: 0, what: String::new(), written_off_to: Some(5) };
    let cursor = &mut state.depots[0].reported.cursor;
    (cursor.time, cursor.pending) = (9, 3);
    state.enter_again(state.entry("ann".into(), 6, order));
    assert_eq!((state.depots[0].written_off_to, state.cursor(0).pending), (Some(5), 3));
}

#[test]
fn a_token_that_is_made_again_keeps_out_only_the_forks_token_of_that_name() {
    let token = |name: &str, hash| Change::CreateToken { name: name.into(), token: Token::new([hash; 32], Role::View) };
    let other = after(&founded(), 3, [token("x", 2), adding("e"), token("y", 3)].into_iter().chain(revoking(7..8)));
    let merged = shown(&after(&founded(), 2, [token("x", 1)]), &other, 16);
    let longer = after(&other, 3, revoking(8..9));
    for state in [&merged, &shown(&merged, &longer, 1), &shown(&founded(), &merged, 16)] {
        assert_eq!(state.catalog.depots.len(), 2, "the change of fleet is gone");
        assert_eq!([1, 2, 3].map(|hash| state.authorize(&[hash; 32]).is_some()), [true, false, true]);
        assert_eq!((state.catalog.version, state.shares(other.history().head())), (other.catalog.version, None));
        assert!(state.is_revoked(7));
    }
}

/// A note is made before an upgrade or after it. Says whether new roots know of it, once they have taken the history.
fn has_a_note_if_founded_anew(is_under_release_0_4: bool) -> bool {
    let (mut state, sensors) =
        (founded(), vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: Vec::new() }]);
    let text = RuleText { when: "value > 8".into(), held_for: "5s".into(), ..RuleText::default() };
    make(&mut state, 2, Change::ApplyFleet(Fleet { sensors, ..fleet(&["d"]) }.into()));
    make(&mut state, 2, Change::PutRule { name: "warm".into(), text });
    let id = ExcursionId { start: 5, depot: 0, sensor: 0, rule: 0 };
    state.list_excursion(id, Extremes::of(9000));
    is_under_release_0_4.then(|| state.act_as_release_0_4());
    make(&mut state, 9, Change::Acknowledge { ids: vec![id], note: "stock moved".into(), seen_at: None });
    state.end_release_0_4();
    state.allow_unsigned_copies(5000);
    state.record_any_upgrade();
    assert_eq!(state.excursions.get(id).unwrap().notes().count(), 1);

    let (catalog, mut anew) = (Catalog::found(&fleet(&["d"]), &Default::default()).unwrap().into(), State::default());
    anew.apply(Command::Found { catalog, tuning: Default::default(), admin: [0; 32], time: 6000 });
    anew.take_own_history(Some(state.history_head()), state.history().blocks().to_vec());
    anew.audit().any(|it| it.what.contains("stock moved"))
}

#[test]
#[should_panic(expected = "the note is gone")]
fn known_issue_roots_that_are_founded_anew_lack_a_note_that_was_made_under_release_0_4() {
    assert!(has_a_note_if_founded_anew(false));
    assert!(has_a_note_if_founded_anew(true), "the note is gone");
}
