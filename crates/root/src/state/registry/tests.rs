//! What restored roots know of keys and revocations.

use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub};

use super::*;
use crate::{Change, Command, Testimony};

/// Its hub has the key 10, and its depot 11.
fn founded() -> State {
    let fleet = Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
        ..Fleet::default()
    };
    let catalog = Catalog::found(&fleet, &Default::default()).unwrap().into();
    let mut state = State::default();
    state.apply(Command::Found { catalog, tuning: Default::default(), admin: [0; 32], time: 1 });
    hear_keys(&mut state, [10, 11]);
    state
}

fn hear_keys(state: &mut State, tags: [u64; 2]) {
    let [hub, depot] = tags.map(|serial_tag| NodeFacts { serial_tag, ..NodeFacts::default() });
    state.hear_facts(0, vec![("h".into(), hub), ("d".into(), depot)]);
}

fn revoke(state: &mut State, serials: [u64; 2]) {
    for serial in serials {
        assert!(matches!(state.administer("admin".into(), 2, Change::RevokeCertificate { serial }), Outcome::Done));
    }
}

/// A backup from the founding, with the history that `lost` had.
fn restored(lost: &State) -> State {
    let mut state = founded();
    state.branch(lost.restore_id + 1);
    state.await_reports();
    state.take_own_history(
        Some(lost.history().head()),
        lost.history().blocks()[state.history().blocks().len()..].to_vec(),
    );
    State::restore(&state.snapshot()).unwrap()
}

fn awaited(state: &State) -> Vec<&str> {
    state.awaited_hubs().map(|it| it.0).chain(state.depots_to_catch_up()).collect()
}

#[test]
fn nodes_that_were_given_new_keys_are_awaited_unless_those_are_revoked_too() {
    let mut state = founded();
    revoke(&mut state, [10, 11]);
    hear_keys(&mut state, [20, 21]);
    assert_eq!(awaited(&restored(&state)), ["h", "d"]);
    revoke(&mut state, [20, 21]);
    let mut state = restored(&state);
    state.hear_witness("r1".into(), Testimony::Own, 1);
    assert!(awaited(&state).is_empty());
}

#[test]
fn nodes_are_awaited_if_their_old_keys_were_revoked_after_the_change() {
    let mut state = founded();
    hear_keys(&mut state, [20, 21]);
    revoke(&mut state, [10, 11]);
    assert_eq!(awaited(&restored(&state)), ["h", "d"]);
}

#[test]
fn a_hub_cannot_fill_the_history_with_keys() {
    let mut state = founded();
    (20..200).for_each(|tag| hear_keys(&mut state, [tag; 2]));
    assert_eq!(state.history().entries().count(), 1 + 2 * SPARE_KEYS);
}

#[test]
fn a_revoked_hub_is_awaited_if_the_restored_history_may_lack_its_new_key() {
    let mut state = founded();
    revoke(&mut state, [10, 11]);
    let copy = State::restore(&state.snapshot()).unwrap();
    hear_keys(&mut state, [20, 21]);
    let mut restored = restored(&copy);
    restored.hear_witness("r1".into(), Testimony::Borrowed, 1);
    assert_eq!(awaited(&restored), ["h"], "it is not awaited");
    // It brings the depot's.
    restored.take_own_history(Some(state.history().head()), state.history().blocks().to_vec());
    assert_eq!(awaited(&restored), ["h", "d"]);
}

#[test]
fn a_second_restore_keeps_a_revocation_that_was_made_during_the_wait() {
    let mut state = restored(&founded());
    revoke(&mut state, [11, 12]);
    assert!(state.is_revoked(11));
    assert!(restored(&state).is_revoked(11), "the revocation is undone");
}

#[test]
fn a_depot_that_joined_after_the_backup_is_awaited_under_a_key_that_it_was_then_given() {
    let mut state = restored(&founded());
    state.registry.depots.clear();
    state.recall_joins(&[("d".into(), 11)].into());
    revoke(&mut state, [11, 12]);
    state.recall_key(KeyHolder::Depot(0), 21, 3);
    assert_eq!(awaited(&state), ["h", "d"]);
}

#[test]
fn a_node_is_awaited_though_its_serial_number_ends_like_one_that_is_revoked() {
    let mut state = founded();
    hear_keys(&mut state, [0x1_0020, 0x1_0021]);
    revoke(&mut state, [0x2_0020, 0x2_0021]);
    let mut state = restored(&state);
    state.hear_witness("r1".into(), Testimony::Own, 1);
    assert_eq!(awaited(&state), ["h", "d"]);
}

#[test]
fn a_key_that_may_have_signed_what_an_awaited_hub_holds_is_not_revoked_yet() {
    let mut state = restored(&founded());
    for serial_tag in [30, 31] {
        let facts = NodeFacts { serial_tag, ..NodeFacts::default() };
        state.change_registry(RegistryChange::RootFacts { root: "r1".into(), facts });
    }
    let outcome = state.administer("admin".into(), 2, Change::RevokeCertificate { serial: 30 });
    assert_eq!(outcome, Outcome::Awaiting(vec!["h".into()]));
    state.give_up_on_hubs("admin".into(), 2, vec!["h".into()]);
    revoke(&mut state, [30, 31]);
}

/// The lone root's folder of keys has been put back to a copy from before the hub's new key.
#[test]
#[should_panic(expected = "it is not awaited")]
fn known_issue_a_lone_root_with_an_old_copy_of_its_own_history_does_not_await_a_hub_with_a_new_key() {
    let mut state = founded();
    revoke(&mut state, [10, 11]);
    let copy = State::restore(&state.snapshot()).unwrap();
    hear_keys(&mut state, [20, 21]);
    let [whole, old] = [&state, &copy].map(|file| {
        let mut restored = restored(file);
        restored.hear_witness("r1".into(), Testimony::Own, 1);
        awaited(&restored).contains(&"h")
    });
    assert!(whole);
    assert!(old, "it is not awaited");
}
