//! How many hubs roots wait for, and what goes on meanwhile.

use super::*;

fn running(hubs: usize) -> Rig {
    let mut rig = Rig::new(founded_with(&["h", "i", "j"][..hubs], 1), Store::default(), 5);
    rig.run(3000);
    (0..hubs as u32).for_each(|hub| rig.link(hub, false));
    rig
}

/// There is no `store` if it is away.
fn rebooted(state: &State, store: Option<&Store>) -> Rig {
    let mut state = reboot(state, store);
    state.apply(Command::Vault(VaultStep::Reboot));
    assert!(state.withholds_answers());
    let mut rig = Rig::new(state, store.cloned().unwrap_or_default(), 5);
    rig.delay = store.and(rig.delay);
    rig.run(100);
    rig
}

fn give_up(rig: &mut Rig, hub: &str) {
    let change = Change::GiveUpOnHubs(vec![hub.into()]);
    rig.shipper.push(Command::Admin { who: "ann".into(), time: 9, change }, None);
    rig.run(100);
}

#[test]
fn disks_that_the_vault_agrees_with_count_at_once_and_answer_when_half_the_hubs_have_vouched() {
    for (hubs, needed) in [(1, 1), (2, 1), (3, 2)] {
        let before = running(hubs);
        let mut rig = rebooted(&before.state, Some(&before.store));
        for hub in 0..needed {
            assert!(rig.state.withholds_answers() && !rig.state.counts_nothing(), "{hub} of {hubs}");
            assert_eq!(rig.state.version_for(hub), None);
            rig.link(hub, false);
        }
        assert!(!rig.state.withholds_answers() && rig.state.vault() == Standing::Whole && rig.gaps() == 0);
        rig.check();
    }
}

#[test]
fn hubs_that_are_given_up_after_a_reboot_are_not_awaited() {
    let before = running(3);
    let mut rig = rebooted(&before.state, Some(&before.store));
    rig.link(0, false);
    assert!(rig.state.unheard_hubs().eq(["i", "j"]));
    give_up(&mut rig, "i");
    assert!(!rig.state.withholds_answers());
}

#[test]
fn a_hub_that_knows_better_begins_an_epoch_after_a_reboot_however_late_and_though_there_has_been_one() {
    for had_an_epoch in [false, true] {
        let mut state = running(2).state;
        if had_an_epoch {
            state.branch(3);
            state.declare_epoch(9, "it is a test");
            state.accept_epoch("ann".into(), 9);
        }
        // These roots have no vault.
        state.apply(Command::Vault(VaultStep::Reign { group: None }));
        state.apply(Command::Vault(VaultStep::Reboot));
        let mut rig = Rig { shipper: Shipper::new(Mono::ZERO, &state), state, now: 0, ..running(2) };
        rig.under_way.clear();
        rig.link(0, false);
        assert!(!rig.state.withholds_answers());
        rig.link(1, true);
        assert!(rig.state.awaits_an_operator(), "{had_an_epoch}");
    }
}

#[test]
fn the_vault_has_what_hubs_say_after_a_reboot_though_the_first_leader_fails_before_it_asks() {
    let before = running(2);
    let mut state = reboot(&before.state, Some(&before.store));
    state.apply(Command::Vault(VaultStep::Reboot));
    let mut rig = Rig::new(state, before.store, 5);
    rig.elect();
    rig.link(0, true);
    rig.run(100);
    assert!(rig.state.awaits_an_operator() && rig.store.load().unwrap().0.awaits_an_operator());
}

/// The roots of two hubs have rebooted without their vault, and have gone on with the first hub.
fn counting_in_doubt(disk: &State) -> Rig {
    let mut rig = rebooted(disk, None);
    rig.link(0, false);
    rig.run(5000);
    assert!(rig.state.counts_nothing(), "the other hub may be about to link");
    // A store that comes back empty may be a folder that is not mounted.
    rig.delay = Some(5);
    rig.run(30_000);
    assert!(!rig.state.counts_nothing() && rig.state.withholds_answers() && rig.store.0.is_empty());
    assert!(rig.state.may_have_missed_revocation_of(&[0; 32], 1));
    assert!(!disk.history().has(rig.state.history().head()), "a gap is hidden");
    rig
}

#[test]
fn doubted_disks_count_with_one_hub_of_two_and_answer_once_the_other_or_the_vault_vouches() {
    let mut before = running(2);
    let disk = copy(&before.state);
    // The vault then has a failed leader's last commands.
    before.run(500);
    let mut rig = counting_in_doubt(&disk);
    let [by_the_vault, rebooted] = [inherit(copy(&rig.state), &before.store), reboot(&rig.state, Some(&before.store))];
    // After another reboot, the vault is behind those disks, and cannot vouch for them.
    assert!(!by_the_vault.withholds_answers() && rebooted.doubts_its_disk());
    assert!([by_the_vault, rebooted].iter().all(|it| it.history().has(rig.state.history().head())));
    rig.link(1, false);
    rig.run(3000);
    assert!(!rig.state.withholds_answers() && rig.state.vault() == Standing::Whole);
    assert!(!rig.state.may_have_missed_revocation_of(&[0; 32], 1));
}

#[test]
fn disks_that_have_counted_in_doubt_begin_an_epoch_if_the_other_hub_or_the_vault_shows_them_to_be_old() {
    let mut before = running(2);
    let image = copy(&before.state);
    before.run(30_000);
    let mut rig = counting_in_doubt(&image);
    let file = rig.state.history().clone();
    let by_the_vault = take_over(copy(&rig.state), Some(&before.store), |it| Heir::of(it).with_file(file.clone()));
    rig.link(1, true);
    for state in [by_the_vault, rig.state] {
        assert!(state.awaits_an_operator() && !state.counts_nothing() && !state.doubts_its_disk());
    }
}

#[test]
fn a_founding_counts_at_once_and_answers_when_over_half_the_hubs_have_linked_or_the_rest_are_given_up() {
    for (hubs, gives_up) in [(2, false), (3, false), (2, true)] {
        let mut rig = Rig::new(founded_with(&["h", "i", "j"][..hubs], 1), Store::default(), 5);
        rig.link(0, false);
        rig.run(3000);
        // A reboot asks for fewer hubs, and must not lower this.
        let mut rig = rebooted(&rig.state, Some(&rig.store));
        rig.link(0, false);
        assert!(rig.state.withholds_answers() && !rig.state.counts_nothing() && !rig.state.bars_changes());
        if gives_up {
            give_up(&mut rig, "i")
        } else {
            rig.link(1, false)
        }
        assert!(!rig.state.withholds_answers(), "{hubs} {gives_up}");
    }
}

#[test]
fn an_old_image_that_went_on_without_its_vault_calls_it_whole_only_once_it_has_their_state() {
    for (elections, is_epoch_first) in [(0, true), (1, true), (1, false), (3, true)] {
        let mut lost = running(3);
        let image = copy(&lost.state);
        (0..elections).for_each(|_| (lost.elect(), lost.run(100)).1);
        lost.run(200_000);
        let mut rig = rebooted(&image, None);
        (0..2).for_each(|hub| rig.link(hub, false));
        if is_epoch_first {
            rig.link(2, true);
            rig.link(0, false);
        }
        (rig.store, rig.delay) = (lost.store, Some(5));
        rig.run(30_000);
        rig.link(2, true);
        assert_eq!(rig.state.vault(), Standing::Whole, "{elections}: {:?}", rig.state.vault_failure());
        let (loaded, is_whole) = rig.store.load().unwrap();
        assert!(is_whole && loaded.awaits_an_operator(), "{elections}: the vault gives the lost roots' state");
    }
}

#[test]
fn an_old_image_takes_over_no_other_networks_vault_nor_its_own_before_a_hub_has_linked() {
    let (own, mut other) = (running(1), founded_at(2));
    other.apply(Command::Vault(VaultStep::Reign { group: Some(3) }));
    let mut other = Rig::new(other, Store::default(), 5);
    other.run(3000);
    for (store, has_a_hub) in [(own.store.clone(), false), (other.store, true)] {
        let mut rig = rebooted(&own.state, None);
        if has_a_hub {
            rig.link(0, false)
        } else {
            give_up(&mut rig, "h")
        }
        (rig.store, rig.delay) = (store.clone(), Some(5));
        rig.run(30_000);
        assert!(rig.store.0 == store.0 && rig.state.vault_failure().is_some(), "{has_a_hub}");
    }
}
