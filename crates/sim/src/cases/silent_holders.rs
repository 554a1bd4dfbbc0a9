//! A depot lacks log that has counted, and a hub that may hold it says nothing. That costs time, and never makes a break.

use tiertrack_protocol::fetch::Excuse;
use tiertrack_protocol::message::{HubToDepot, HubToRoot};
use tiertrack_protocol::signing::PretendKey;
use tiertrack_protocol::warrant::Nonce;
use tiertrack_query::{Log, Reading};

use super::fixtures::{
    BACKUP, COLD, CUT, DEPOT, MEND, RESTORE, START, WIPE, give_up_on, hushed, now, plan, play, read, running, source,
    wipe,
};
use super::holes::with_the_only_copy_away;
use super::{HOME, after, calm};
use crate::action::Action;
use crate::hostile::{Lies, steal};
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::roster::Node;
use crate::trial::come_to_rest;
use crate::world::World;

fn waits(world: &World) -> Vec<(&str, Vec<&str>)> {
    world.control.state.depots_awaiting_a_holder().collect()
}

/// Two readings have counted. The depot has since lost its disk, and has taken a third while it waits.
fn waiting_for_home() -> World {
    let (mut world, _) = with_the_only_copy_away();
    after(&mut world, START, 35_000);
    assert_eq!(waits(&world), [("d1", vec!["h0"])]);
    let receipt = world.send_to(DEPOT, &[Reading { sensor: 0, time: now(&world), value: 1 }]).unwrap();
    assert_eq!(receipt.map(|it| it.accepted), Some(1), "it logs on meanwhile");
    world
}

#[test]
fn an_empty_disk_waits_for_the_hub_that_has_its_log_however_long_that_is_down() {
    for meanwhile in [MEND, Action::Reboot { depot: 1, error: 0 }] {
        let mut world = waiting_for_home();
        after(&mut world, meanwhile, 900_000);
        assert!(source(&mut world).stale && waits(&world).len() == 1);
        after(&mut world, Action::Start { node: HOME }, 30_000);
        let shown = source(&mut world);
        assert_eq!((shown.stale, shown.readings, shown.broke_at, shown.hole), (false, 3, None, None));
        assert_eq!(waits(&world), []);
        come_to_rest(&mut world).unwrap();
    }
}

#[test]
fn it_breaks_once_that_hub_is_given_up() {
    let mut world = waiting_for_home();
    give_up_on(&mut world, HOME, 15_000);
    let shown = source(&mut world);
    assert!(!shown.stale && shown.broke_at.is_some() && shown.readings == 3, "{shown:?}");
    assert_eq!(waits(&world), []);
}

/// A hub that says that home is given up, under this key. It adds so much to the depot's number.
struct FalseExcuse(PretendKey, Nonce, Option<Excuse>);

impl Lies for FalseExcuse {
    fn to_root(&mut self, message: &mut HubToRoot) {
        if let HubToRoot::Awaiting(waits) = message {
            let excuse = Excuse::new(vec![HOME.name()], waits[0].1.nonce.wrapping_add(self.1));
            self.2 = Some(Excuse { signature: excuse.word().sign_for(&DEPOT.name(), &self.0), ..excuse });
        }
    }

    fn after_to_depot(&mut self, _: &HubToDepot) -> Option<HubToDepot> {
        self.2.clone().map(HubToDepot::Excused)
    }
}

#[test]
fn a_hub_can_neither_say_that_another_was_given_up_nor_repeat_that_from_an_earlier_wait() {
    for lies in [FalseExcuse(PretendKey::hub("h1"), 0, None), FalseExcuse(PretendKey::root(), 1, None)] {
        let mut world = waiting_for_home();
        steal(&mut world, Node::Hub(1));
        world.forger.as_mut().unwrap().lies = Some(Box::new(lies));
        world.run_for(90_000).unwrap();
        assert!(world.forger.as_ref().unwrap().forged > 0);
        world.act(Action::Start { node: HOME }).and_then(|()| world.run_for(30_000)).unwrap();
        let cursor = world.control.state.cursor(1);
        assert_eq!((cursor.readings, cursor.broke_at), (3, None));
    }
}

#[test]
fn it_does_not_wait_for_a_retired_hub() {
    let mut world = running(Plan { questions: plan().questions, true_clocks: false, ..calm(2, 2) });
    after(&mut world, Action::Retire { node: Node::Hub(1) }, 10_000);
    wipe(&mut world, 1, true);
    play(&mut world, &[(Action::Kill { node: Node::Hub(1) }, 0), (START, 30_000)]);
    let shown = source(&mut world);
    assert!(!shown.stale && shown.broke_at.is_some(), "{shown:?}");
}

#[test]
fn it_waits_for_no_hub_if_another_has_its_log() {
    let mut world = running(Plan { questions: plan().questions, true_clocks: false, ..calm(2, 2) });
    play(&mut world, &[(WIPE, 3000), (Action::Kill { node: HOME }, 0), (START, 20_000)]);
    let shown = source(&mut world);
    assert!(!shown.stale && shown.broke_at.is_none() && waits(&world).is_empty(), "{shown:?}");
}

#[test]
fn an_empty_disk_waits_for_a_hub_whose_disk_hangs() {
    let (mut world, disk) = (running(plan()), |fault| Action::HubDisk { hub: 0, fault });
    play(&mut world, &[(WIPE, 3000), (disk(DiskFault::Hung), 3000), (START, 60_000), (disk(DiskFault::Well), 60_000)]);
    come_to_rest(&mut world).unwrap();
    assert_eq!(source(&mut world).broke_at, None);
}

/// The roots have heard every hub since the restore. The only one with the readings is down again when the depot comes.
#[test]
fn readings_keep_their_labels_after_a_restore_though_their_hub_is_down_when_another_disk_comes() {
    for loss in [WIPE, RESTORE] {
        let mut world = hushed(Plan { questions: plan().questions, true_clocks: false, ..calm(2, 2) });
        read(&mut world, 0, COLD, 5000);
        play(&mut world, &[(Action::BackupRoots, 5000), (BACKUP, 0), (Action::cut(HOME, Some(Node::Hub(1))), 5000)]);
        let time = now(&world);
        read(&mut world, 0, COLD, 5000);
        play(&mut world, &[(Action::Relabel { depot: 1, sensor: 0 }, 10_000), (CUT, 0), (loss, 0)]);
        play(
            &mut world,
            &[(Action::RestoreRoots, 30_000), (Action::Kill { node: HOME }, 0), (MEND, 0), (START, 90_000)],
        );
        assert_eq!(waits(&world), [("d1", vec!["h0"])], "{loss:?}");
        play(&mut world, &[(Action::Mend { node: HOME }, 0), (Action::Start { node: HOME }, 30_000)]);
        assert_eq!(world.control.state.cursor(1).readings, 2);
        assert_eq!(world.sites[1].log().tip().last[0].map(|it| it.time), Some(time), "it has other labels");
        come_to_rest(&mut world).unwrap();
    }
}
