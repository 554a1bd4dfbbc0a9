use tiertrack_protocol::history::{BLOCKS_AT_ONCE, History};
use tiertrack_protocol::message::HubToRoot;
use tiertrack_protocol::signing::Signature;
use tiertrack_protocol::time::Duration;
use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, RuleText};

use super::*;
use crate::vault::VaultStep;
use crate::{Command, Forwarded, LinkEvent, Reached, RegistryChange};

const ROOT_KEY: u64 = 30;

fn founding(time: Time) -> Command {
    let fleet = Fleet {
        hubs: ["h0", "h1", "h2"].map(|name| FleetHub { name: name.into(), address: None }).into(),
        depots: vec![FleetDepot { name: "d".into(), hub: "h0".into(), labels: Vec::new() }],
        ..Fleet::default()
    };
    let catalog = Catalog::found(&fleet, &Default::default()).unwrap().into();
    Command::Found { catalog, tuning: Default::default(), admin: [0; 32], time }
}

fn after(commands: impl IntoIterator<Item = Command>) -> State {
    let mut state = State::default();
    commands.into_iter().for_each(|command| drop(state.apply(command)));
    state
}

fn change(state: &mut State, change: Change) -> Outcome {
    state.apply(Command::Admin { who: "ann".into(), time: 2, change }).outcome
}

fn put_rule(state: &mut State, name: &str) -> Outcome {
    let text = RuleText { when: "value > 8".into(), held_for: "5s".into(), ..RuleText::default() };
    change(state, Change::PutRule { name: name.into(), text })
}

/// A backup, and the roots that then made forty rules and revoked a key.
fn backup_and_lost() -> [State; 2] {
    let mut lost = after([founding(1)]);
    (0..40).for_each(|no| drop(put_rule(&mut lost, &format!("warm{no}"))));
    change(&mut lost, Change::RevokeCertificate { serial: 77 });
    [after([founding(1)]), lost]
}

fn restored(mut state: State, file: &History) -> State {
    assert!(state.go_on_from_backup(Purpose::Restore, file, 9, 5000));
    state
}

fn loaded(mut state: State) -> State {
    state.go_on_from_the_vault(5, 5000, BTreeSet::new(), false);
    state
}

/// Links a hub that has this history, and has it answer every request. It links again if an epoch has cut it off.
fn link(state: &mut State, hub: HubId, history: &History) {
    let (root, mut number) = (state.version, 0);
    let mut say = |state: &mut State, message| {
        number += 1;
        let event = LinkEvent::Heard { message, steps: Vec::new(), cost: 0, transit: Duration::ZERO, is_timely: true };
        let event = Forwarded { number, hub, conn: 0, on_credit: 0, overhead: 0, event };
        state.apply(Command::Link { root, clock: Default::default(), event });
    };
    say(state, HubToRoot::Hello { run: root, seeking: None });
    say(state, HubToRoot::HasHistory(history.head()));
    say(state, HubToRoot::Resumed { unspent: 0, before: None, elapsed: None });
    while let Some(from) = state.restore.reading.as_ref().filter(|it| it.hub == hub).map(|it| it.from) {
        let signature = Some(Signature { serial: ROOT_KEY, signer: [].into(), bytes: [].into() });
        let blocks = history.blocks().iter().skip(from).take(BLOCKS_AT_ONCE);
        say(state, HubToRoot::History(blocks.map(|it| Block { signature: signature.clone(), ..it.clone() }).collect()));
    }
    if state.hubs[hub as usize].active_link().is_none() {
        link(state, hub, history);
    }
}

fn awaited(state: &State) -> Vec<(&str, bool)> {
    state.awaited_hubs().collect()
}

#[test]
fn an_epoch_makes_again_what_the_roots_own_file_has_and_answers_once_it_is_accepted() {
    let [backup, lost] = backup_and_lost();
    for mut state in [restored(backup, lost.history()), after(State::founding_commands(founding(7), lost.history()))] {
        assert!(state.catalog.rules.named("warm39").is_some() && state.is_revoked(77));
        assert!(state.version > lost.version && state.withholds_answers() && !state.counts_nothing());
        link(&mut state, 0, lost.history());
        assert!(matches!(put_rule(&mut state, "later"), Outcome::Rule { .. }));
        change(&mut state, Change::CallItARestore);
        assert!(!state.withholds_answers());
        assert_eq!(state.audit().filter(|it| it.what.contains("epoch")).count(), 2);
    }
}

#[test]
fn a_hub_that_has_more_keeps_it_until_it_is_given_up_but_its_revocations_are_made_again() {
    let [backup, lost] = backup_and_lost();
    let mut state = restored(backup, &History::default());
    change(&mut state, Change::CallItARestore);
    link(&mut state, 1, lost.history());
    assert!(state.is_revoked(77) && state.catalog.rules.named("warm0").is_none());
    assert!(!state.withholds_answers() && !state.counts_nothing(), "the epoch explains it");
    assert_eq!(put_rule(&mut state, "later"), Outcome::Awaiting(vec!["h1".into()]));
    change(&mut state, Change::GiveUpOnHubs(vec!["h1".into(), "h2".into()]));
    link(&mut state, 2, lost.history());
    assert!(awaited(&state).is_empty() && matches!(put_rule(&mut state, "later"), Outcome::Rule { .. }));
}

#[test]
fn a_loaded_vault_counts_once_over_half_the_hubs_have_linked_and_it_is_whole_again() {
    let [_, lost] = backup_and_lost();
    let history = lost.history().clone();
    let mut state = loaded(lost);
    link(&mut state, 0, &history);
    assert_eq!(awaited(&state), [("h1", false), ("h2", false)]);
    link(&mut state, 2, &History::default());
    assert!(state.counts_nothing() && state.withholds_answers());
    state.apply(Command::Vault(VaultStep::Whole));
    assert!(!state.counts_nothing() && !state.withholds_answers() && awaited(&state).is_empty());
}

#[test]
fn a_hub_that_knows_of_a_gap_begins_an_epoch_however_late_it_links_and_though_the_old_key_is_revoked() {
    for (is_late, is_revoked) in [(false, false), (true, false), (true, true)] {
        let [_, mut lost] = backup_and_lost();
        let (mut state, whole) = (loaded(State::restore(&lost.snapshot()).unwrap()), lost.history().clone());
        lost.apply(Command::Vault(VaultStep::Gap { reign: 2 }));
        if is_late {
            [0, 1].into_iter().for_each(|hub| link(&mut state, hub, &whole));
            state.apply(Command::Vault(VaultStep::Whole));
            is_revoked.then(|| change(&mut state, Change::RevokeCertificate { serial: ROOT_KEY }));
        }
        link(&mut state, 2, lost.history());
        assert!(state.awaits_an_operator() && state.restore_id != lost.restore_id && !state.counts_nothing());
        assert_eq!(awaited(&state), [("h2", true)]);
    }
}

#[test]
fn so_does_a_hub_that_is_not_in_the_fleet_but_only_once_for_each_history() {
    let [_, mut lost] = backup_and_lost();
    let mut state = loaded(State::restore(&lost.snapshot()).unwrap());
    let show = |state: &mut State, history: &History, is_signed: bool| {
        let signature = is_signed.then(|| Signature { serial: ROOT_KEY, signer: [].into(), bytes: [].into() });
        let blocks = history.proof(1).into_iter().map(|it| Block { signature: signature.clone(), ..it });
        let blocks = blocks.filter(|_| is_signed).collect();
        state.hear_outsider(Proof { name: format!("new{is_signed}"), serial: 5, head: history.head(), blocks });
    };
    show(&mut state, lost.history(), true);
    lost.apply(Command::Vault(VaultStep::Gap { reign: 2 }));
    change(&mut lost, Change::RevokeCertificate { serial: 78 });
    put_rule(&mut lost, "last");
    show(&mut state, lost.history(), false);
    assert!(state.is_resuming());
    show(&mut state, lost.history(), true);
    assert!(state.awaits_an_operator() && awaited(&state) == [("newtrue", true)] && state.is_revoked(78));

    change(&mut state, Change::CallItARestore);
    change(&mut state, Change::GiveUpOnHubs(vec!["newtrue".into()]));
    let mut state = loaded(state);
    show(&mut state, lost.history(), true);
    assert!(state.is_resuming() && !state.awaits_an_operator());
}

#[test]
fn a_founding_is_an_epoch_once_a_hub_shows_an_earlier_one() {
    let ([_, lost], mut state) = (backup_and_lost(), after([founding(7)]));
    state.apply(Command::Vault(VaultStep::Reign { group: None }));
    link(&mut state, 0, &History::default());
    assert!(state.withholds_answers(), "that hub may have lost its history too");
    link(&mut state, 1, lost.history());
    assert!(state.awaits_an_operator() && awaited(&state) == [("h1", true)]);
}

#[test]
fn no_token_is_taken_until_most_roots_or_most_hubs_have_shown_their_revocations() {
    let [backup, lost] = backup_and_lost();
    let mut state = restored(backup, &History::default());
    state.await_witnesses();
    let mut by_roots = State::restore(&state.snapshot()).unwrap();
    for (root, file) in [("r1", Testimony::Own), ("r2", Testimony::Borrowed), ("r3", Testimony::Own)] {
        assert!(by_roots.awaits_witnesses());
        by_roots.hear_witness(root.into(), file, 3);
    }
    for (hub, history) in [(0, &History::default()), (1, lost.history())] {
        assert!(state.awaits_witnesses());
        link(&mut state, hub, history);
    }
    assert!(!by_roots.awaits_witnesses() && !state.awaits_witnesses() && state.is_revoked(77));
}

const UPGRADE: Purpose = Purpose::Upgrade { may_be_early: false };

#[test]
fn the_backup_of_an_upgrade_passes_for_the_last_state_only_once() {
    let [mut first, mut again, mut elsewhere] = [(); 3].map(|()| after([founding(1)]));
    let file = first.history().clone();
    assert!(!first.go_on_from_backup(UPGRADE, &file, 7, 5000) && !first.withholds_answers());
    assert!(again.go_on_from_backup(UPGRADE, first.history(), 8, 6000) && again.awaits_an_operator());

    assert!(!elsewhere.go_on_from_backup(UPGRADE, &History::default(), 9, 6000));
    link(&mut elsewhere, 0, first.history());
    assert!(elsewhere.awaits_an_operator() && elsewhere.version > first.version);
}

#[test]
fn an_upgrade_asks_each_hub_whether_the_old_roots_went_on_with_it() {
    let mut state = after([founding(1)]);
    let version = state.version;
    state.go_on_from_backup(UPGRADE, &History::default(), 7, 5000);
    assert_eq!(state.known_to(2), Some(version));
}

#[test]
fn an_old_disk_begins_an_epoch_with_all_that_the_roots_own_file_has() {
    for has_had_an_epoch in [false, true] {
        let mut lost = after([founding(1)]);
        if has_had_an_epoch {
            lost = restored(lost, &History::default());
            change(&mut lost, Change::CallItARestore);
            let history = lost.history().clone();
            link(&mut lost, 0, &history);
        }
        let mut state = State::restore(&lost.snapshot()).unwrap();
        assert!(state.epoch_shown_by(lost.history(), false, 5, 9000).is_empty());
        put_rule(&mut lost, "later");
        state.epoch_shown_by(lost.history(), false, 5, 9000).into_iter().for_each(|part| drop(state.apply(part)));
        assert!(
            state.catalog.rules.named("later").is_some() && state.awaits_an_operator() && state.version > lost.version
        );
        assert!(state.epoch_shown_by(lost.history(), false, 5, 9000).is_empty());
    }
}

#[test]
fn an_epoch_that_follows_a_load_ends_invitations_and_leaves_the_version_at_the_time() {
    let [mut state, lost] = backup_and_lost();
    let invite =
        RegistryChange::Invite { who: "ann".into(), time: 2, depot: "d".into(), key: [1; 32], expires_at: 9000 };
    state.apply(Command::Registry(invite));
    let mut state = loaded(state);
    assert!(state.check_invitation(5000, "d", [1; 32], 4).is_ok());
    link(&mut state, 0, lost.history());
    assert!(state.awaits_an_operator() && state.check_invitation(5000, "d", [1; 32], 4).is_err());
    assert!(restored(after([founding(1)]), lost.history()).version + 1000 > state.version);
}

#[test]
fn a_depot_that_is_retired_while_a_migration_awaits_it_is_still_awaited() {
    let mut state = after([founding(1)]);
    state.await_depots([(0, Reached { covered_to: 1000, archived_to: -1 })].into());
    let hubs = ["h0", "h1", "h2"].map(|name| FleetHub { name: name.into(), address: None }).into();
    let depots = vec![FleetDepot { name: "other".into(), hub: "h0".into(), labels: Vec::new() }];
    let without = Fleet { hubs, depots, ..Fleet::default() };
    assert!(matches!(change(&mut state, Change::ApplyFleet(without.into())), Outcome::Fleet(_)));
    state.review_catch_up();
    assert!(state.withholds_answers() && state.depots_to_catch_up().eq(["d"]));
    change(&mut state, Change::CallItARestore);
    assert!(!state.is_catching_up());
}

#[test]
fn an_upgrade_soon_after_an_epoch_leaves_the_version_no_later_than_the_time() {
    let mut state = restored(after([founding(1)]), &History::default());
    let before = state.version;
    state.go_on_from_backup(UPGRADE, &History::default(), 7, 6000);
    assert!(before < state.version && state.version <= 6_000_000);
}
