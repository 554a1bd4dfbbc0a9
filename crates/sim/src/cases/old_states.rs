//! The roots begin with an old copy of their vault or of their disks, and nobody tells them.
//!
//! The judge of histories fails any run in which coverage goes back while answers are given, and the world's own checks every row.

use tiertrack_query::Millis;

use crate::action::Action;
use crate::control::VaultFault;
use crate::rewinds::Rewinds;
use crate::rewinds::Step::{Backup, Fault, StartAnew};
use crate::roster::Node;
use crate::world::World;

/// Longer than a hub goes without a heartbeat.
const AGES: [Millis; 3] = [12_000, 17_300, 60_000];

fn start(seed: u64) -> Rewinds {
    let mut rewinds = Rewinds::with_vault(seed, false, Some([2, 100][seed as usize % 2])).unwrap();
    rewinds.world.histories.has_no_operator = true;
    rewinds.after(Backup, 5000 + 130 * seed as Millis).unwrap();
    rewinds
}

/// Afterwards only the roots know how far the first depot is covered.
fn lose_depot_and_restart_hubs(rewinds: &mut Rewinds) {
    let [depot, first, second] = [Node::Depot(0), Node::Hub(0), Node::Hub(1)];
    for node in [depot, first, second] {
        rewinds.after(Fault(Action::Kill { node }), 0).unwrap();
    }
    [first, second].into_iter().for_each(|node| rewinds.after(Fault(Action::Start { node }), 0).unwrap());
}

fn finish(mut rewinds: Rewinds) {
    rewinds.world.histories.has_no_operator = false;
    rewinds.come_to_rest().unwrap();
}

/// Every root is lost just after some `fault`, and the vault is put back from a copy of this `age`.
fn with_an_old_vault(seed: u64, age: Millis, fault: fn(&mut Rewinds)) -> Rewinds {
    let mut rewinds = start(seed);
    let old = rewinds.world.control.vault.as_ref().unwrap().objects.clone();
    rewinds.run_for(age).unwrap();
    fault(&mut rewinds);
    rewinds.after(StartAnew, 0).unwrap();
    let vault = rewinds.world.control.vault.as_mut().unwrap();
    let (heir, _) = vault.restored.take().unwrap();
    vault.replace();
    (vault.objects, vault.restored) = (old, Some((heir, false)));
    rewinds.run_for(30_000).unwrap_or_else(|error| panic!("{seed}: {error:#}"));
    rewinds
}

#[test]
fn an_old_copy_of_the_vault_begins_an_epoch() {
    for seed in 0..24 {
        let rewinds = with_an_old_vault(seed, AGES[seed as usize % 3], lose_depot_and_restart_hubs);
        assert!(rewinds.world.control.state.awaits_an_operator(), "{seed}");
        finish(rewinds);
    }
}

/// A hub keeps what it has reported until a heartbeat acknowledges that, and the same heartbeat gives it the version.
#[test]
fn what_a_vault_lacks_since_the_last_heartbeat_is_reported_again_before_any_answer() {
    for seed in 0..48 {
        let lose_depot = |it: &mut Rewinds| it.after(Fault(Action::Kill { node: Node::Depot(0) }), 0).unwrap();
        finish(with_an_old_vault(seed, 1000 + 1000 * (seed as Millis % 9), lose_depot));
    }
}

/// Gives the roots their own `image` back while the vault is in this condition, and the vault 20 s later.
fn put_back(rewinds: &mut Rewinds, image: &[u8], fault: VaultFault) {
    let world = &mut rewinds.world;
    world.set_vault(fault);
    world.while_roots_are_down(|world| world.control.start_from_an_image(world.now, image)).unwrap();
    rewinds.run_for(20_000).unwrap();
    bring_the_vault_back(rewinds);
}

fn bring_the_vault_back(rewinds: &mut Rewinds) {
    let world = &mut rewinds.world;
    world.set_vault(VaultFault::Well);
    if world.control.has_word_from_the_vault() {
        world.lose_leader();
        world.run_for(200).and_then(|()| world.control.consult_the_vault(world.now, |heir| heir)).unwrap();
    }
    rewinds.run_for(30_000).unwrap();
}

#[test]
fn an_old_image_takes_nothing_back_though_the_vault_is_away_as_it_starts() {
    for seed in 0..24 {
        let mut rewinds = start(seed);
        let image = rewinds.world.control.state.snapshot();
        rewinds.run_for(AGES[seed as usize % 3]).unwrap();
        lose_depot_and_restart_hubs(&mut rewinds);
        put_back(&mut rewinds, &image, VaultFault::Down);
        assert!(!rewinds.world.control.state.withholds_answers(), "{seed}");
        finish(rewinds);
    }
}

#[test]
fn an_image_of_any_age_takes_nothing_back_if_the_vault_is_there() {
    for seed in 0..24 {
        let mut rewinds = start(seed);
        let image = rewinds.world.control.state.snapshot();
        rewinds.run_for(400 * seed as Millis).unwrap();
        lose_depot_and_restart_hubs(&mut rewinds);
        put_back(&mut rewinds, &image, VaultFault::Well);
        assert!(!rewinds.world.control.state.withholds_answers(), "{seed}");
        finish(rewinds);
    }
}

#[test]
fn an_image_of_the_roots_with_their_vault_begins_an_epoch() {
    for seed in 0..24 {
        let mut rewinds = start(seed);
        let control = &rewinds.world.control;
        let (image, objects) = (control.state.snapshot(), control.vault.as_ref().unwrap().objects.clone());
        rewinds.run_for(AGES[seed as usize % 3]).unwrap();
        lose_depot_and_restart_hubs(&mut rewinds);
        let put_back = |world: &mut World| {
            let vault = world.control.vault.as_mut().unwrap();
            vault.replace();
            vault.objects = objects;
            world.control.start_from_an_image(world.now, &image)
        };
        rewinds.world.while_roots_are_down(put_back).unwrap();
        rewinds.run_for(30_000).unwrap_or_else(|error| panic!("{seed}: {error:#}"));
        assert!(rewinds.world.control.state.awaits_an_operator(), "{seed}");
        finish(rewinds);
    }
}

#[test]
fn a_reboot_while_one_of_two_hubs_is_down_is_no_epoch_when_that_returns() {
    for seed in 0..24 {
        let (mut rewinds, node) = (start(seed), Node::Hub(seed as usize / 2 % 2));
        rewinds.after(Fault(Action::Kill { node }), 400 * seed as Millis).unwrap();
        let disk = rewinds.world.control.state.snapshot();
        put_back(&mut rewinds, &disk, VaultFault::Well);
        assert!(!rewinds.world.control.state.withholds_answers(), "{seed}");
        rewinds.after(Fault(Action::Start { node }), 20_000).unwrap();
        assert!(!rewinds.world.control.state.withholds_answers(), "{seed}");
        finish(rewinds);
    }
}

#[test]
fn readings_count_after_a_reboot_while_the_vault_and_one_of_two_hubs_are_away() {
    for seed in 0..24 {
        let (mut rewinds, node) = (start(seed), Node::Hub(seed as usize / 2 % 2));
        rewinds.after(Fault(Action::Kill { node }), 400 * seed as Millis).unwrap();
        let (disk, world) = (rewinds.world.control.state.snapshot(), &mut rewinds.world);
        world.set_vault(VaultFault::Down);
        world.while_roots_are_down(|world| world.control.start_from_an_image(world.now, &disk)).unwrap();
        rewinds.run_for(30_000).unwrap();
        let is_current = rewinds.answers().unwrap().sources.iter().all(|it| !it.stale);
        assert!(is_current && rewinds.world.control.state.withholds_answers(), "{seed}");
        match seed % 3 {
            0 => rewinds.after(Fault(Action::Start { node }), 30_000).unwrap(),
            _ => bring_the_vault_back(&mut rewinds),
        }
        assert!(!rewinds.world.control.state.withholds_answers(), "{seed}");
        finish(rewinds);
    }
}

#[test]
fn a_power_cut_of_the_roots_and_their_vault_is_no_epoch() {
    for seed in 0..24 {
        let mut rewinds = start(seed);
        let disk = rewinds.world.control.state.snapshot();
        put_back(&mut rewinds, &disk, VaultFault::Down);
        assert!(!rewinds.world.control.state.withholds_answers(), "{seed}");
        finish(rewinds);
    }
}
