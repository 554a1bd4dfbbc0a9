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
