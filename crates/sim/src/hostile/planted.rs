//! A thief gives a depot false records, totals or readings, as if they were its own or another depot's.

use std::cell::RefCell;
use std::rc::Rc;

use tiertrack_protocol::authorship::{sign_totals, signer_of};
use tiertrack_protocol::message::{DepotToHub, HubToDepot};
use tiertrack_protocol::relay::{Body, Parcel, Point, Relayed};
use tiertrack_protocol::signing::PretendKey;
use tiertrack_query::{Base, Batch, Mark, Reading, Stretch, Time};
use tiertrack_records::fetch::{Answer, End, Totals, TotalsPart, Traced};
use tiertrack_root::{Change, Command};

use super::attacks::{Follows, ToHub};
use super::forger::Lies;
use super::lasting_harm::{act, answers, hushed, hushed_at, hushed_under, read};
use super::*;
use crate::clock::{EPOCH, HOUR};
use crate::hub_disks::DiskFault;

/// Not that of any other simulated node.
const STOLEN: u64 = 7;

struct Fetches<F>(F);

impl<F: FnMut(&mut Answer)> Lies for Fetches<F> {
    fn to_depot(&mut self, message: &mut HubToDepot) {
        if let HubToDepot::Fetched { answer, .. } = message {
            self.0(answer);
        }
    }
}

fn key(serial: u64) -> PretendKey {
    PretendKey::depot(&THIEF_DEPOT.name()).with_serial(serial)
}

fn restart_with_key(world: &mut World, serial: u64) {
    world.sites[0].key = key(serial);
    act(world, &[Action::Kill { node: THIEF_DEPOT }, Action::Start { node: THIEF_DEPOT }], 60_000);
}

fn replace_stolen_key(world: &mut World) {
    let (time, change) = (world.control.time(world.now), Change::RevokeCertificate { serial: STOLEN });
    world.control.administer(world.now, Command::Admin { who: "operator".into(), time, change }, None);
    act(world, &[], 10_000);
    restart_with_key(world, STOLEN + 1);
}

fn lose_disk(world: &mut World) {
    act(world, &[Action::Heal], 30_000);
    act(world, &[Action::Wipe { depot: 0 }, Action::Start { node: THIEF_DEPOT }], 60_000);
}

fn replace_hub(world: &mut World) {
    assert!(world.forger().forged > 0);
    world.forger().lies = None;
    act(world, &[Action::Kill { node: THIEF_HUB }, Action::Start { node: THIEF_HUB }], 90_000);
}

fn counted_and_pending(world: &mut World, depot: usize) -> (u64, u32) {
    let source = answers(world).sources.remove(depot);
    assert!(!source.stale && source.broke_at.is_none(), "{source:?}");
    (source.readings, source.pending)
}

fn highest_after_one_more(world: &mut World) -> Option<f64> {
    read(world, 10_000);
    act(world, &[], 30_000);
    answers(world).answers[0].rows.iter().find_map(|row| row.value)
}

/// Reads 25, and then less until the depot has given a hub its totals.
fn read_until(world: &mut World, has_sent: impl Fn(&mut World) -> bool) {
    read(world, 25_000);
    while !has_sent(world) {
        assert!(world.now < 3 * HOUR, "it has sent no totals");
        read(world, 4000);
    }
}

fn with_9_for_25(mut totals: Totals) -> Totals {
    let [truth, lie] = [25_000_i64, 9000].map(|value| postcard::to_stdvec(&value).unwrap());
    while let Some(at) = totals.bytes.windows(truth.len()).position(|it| it == truth) {
        totals.bytes[at..at + lie.len()].copy_from_slice(&lie);
    }
    totals
}

/// An image of the depot logs a reading, which reaches only a hub. The real disk is then put back. Returns the reading's time.
fn leave_a_reading_at_the_hub(world: &mut World) -> Time {
    let root = Node::Root(0);
    restart_with_key(world, STOLEN);
    act(world, &[Action::Backup { depot: 0 }, Action::Pause { node: root }], 0);
    let time = EPOCH + world.now;
    read(world, 25_000);
    act(world, &[Action::Restore { depot: 0 }, Action::Kill { node: THIEF_HUB }, Action::Kill { node: root }], 0);
    act(world, &[root, THIEF_HUB].map(|node| Action::Start { node }), 30_000);
    assert_eq!(answers(world).sources[0].readings, 0);
    time
}

#[test]
fn a_record_that_a_revoked_key_left_at_a_hub_is_pending_and_turns_away_no_true_one() {
    let mut world = hushed();
    let time = leave_a_reading_at_the_hub(&mut world);
    replace_stolen_key(&mut world);
    assert_eq!(counted_and_pending(&mut world, 0), (0, 1));
    lose_disk(&mut world);
    assert_eq!(counted_and_pending(&mut world, 0), (0, 1));

    world.send(0, &[Reading { sensor: 0, time, value: 12_000 }]).unwrap();
    assert_eq!(highest_after_one_more(&mut world), Some(12.0));
    assert_eq!(counted_and_pending(&mut world, 0), (2, 0));
}

#[test]
fn one_that_an_earlier_key_left_counts_if_that_is_not_revoked() {
    let mut world = hushed();
    leave_a_reading_at_the_hub(&mut world);
    restart_with_key(&mut world, STOLEN + 1);
    assert_eq!(counted_and_pending(&mut world, 0), (1, 0));
}

#[test]
fn what_had_counted_outlives_its_disk_and_the_revocation_of_its_key() {
    let mut world = hushed();
    restart_with_key(&mut world, STOLEN);
    read(&mut world, 25_000);
    act(&mut world, &[Action::Heal], 30_000);
    act(&mut world, &[Action::Wipe { depot: 0 }], 0);
    replace_stolen_key(&mut world);
    assert_eq!(highest_after_one_more(&mut world), Some(25.0));
    assert_eq!(counted_and_pending(&mut world, 0), (2, 0));
}

#[test]
fn a_hub_that_alters_a_lost_disks_records_only_delays_its_depot() {
    let mut world = hushed_under(THIEF_HUB);
    read(&mut world, 25_000);
    world.forger().lies = Some(Box::new(Fetches(|answer: &mut Answer| {
        let Answer::Records(traced) = answer else { return };
        let batches = traced.stretches.iter_mut().flat_map(|stretch| &mut stretch.batches);
        batches.flat_map(|batch| &mut batch.readings).for_each(|reading| reading.value = 9000);
    })));
    lose_disk(&mut world);
    replace_hub(&mut world);
    assert_eq!(highest_after_one_more(&mut world), Some(25.0));
    assert_eq!(counted_and_pending(&mut world, 0), (2, 0));
}

#[test]
fn a_lost_disk_that_a_hub_has_made_up_has_no_readings() {
    let mut world = hushed_under(THIEF_HUB);
    let time = EPOCH + world.now;
    let batches = vec![Batch::of_readings(time, 99, vec![Reading { sensor: 0, time, value: 25_000 }])];
    let stretch = Stretch { parent: Mark::default(), after: -1, batches };
    world.forger().lies = Some(Box::new(Fetches(move |answer: &mut Answer| {
        *answer = match answer {
            Answer::Lacking { .. } => Answer::Records(Traced { back_to: End::START, stretches: vec![stretch.clone()] }),
            _ => Answer::Ends(vec![End::of(&stretch)]),
        }
    })));
    restart_with_key(&mut world, 1);
    assert!(world.forger().forged > 1);
    replace_hub(&mut world);
    assert_eq!(counted_and_pending(&mut world, 0), (0, 0));
}

#[test]
fn a_rebuilt_depot_does_without_totals_that_a_hub_has_altered() {
    // A first run shows what the hub will have.
    let (mut first, sent) = (hushed(), Rc::new(RefCell::new(None)));
    let seen = sent.clone();
    first.forger().lies = Some(Box::new(ToHub(move |message: &mut DepotToHub| {
        if let DepotToHub::Totals(part) = message {
            seen.replace(part.clone().into_totals());
        }
    })));
    read_until(&mut first, |_| sent.borrow().is_some());
    let (truth, mut world) = (sent.take().unwrap(), hushed_under(THIEF_HUB));
    read_until(&mut world, |world| world.now >= first.now);

    let lie = TotalsPart::whole(with_9_for_25(truth.clone()));
    world.forger().lies = Some(Box::new(Fetches(move |answer: &mut Answer| {
        if matches!(answer, Answer::Totals(part) if part.id == truth.id()) {
            *answer = Answer::Totals(lie.clone());
        }
    })));
    lose_disk(&mut world);
    replace_hub(&mut world);
    assert_eq!(highest_after_one_more(&mut world), Some(25.0));
}

/// The thief's totals have a highest reading of 9, where that was 25.
fn with_planted_totals() -> World {
    let mut world = hushed();
    restart_with_key(&mut world, STOLEN);
    world.forger().lies = Some(Box::new(ToHub(|message: &mut DepotToHub| {
        let DepotToHub::Totals(part) = message else { return };
        let unsigned = Base::from_bytes(&part.bytes).unwrap().to_bytes();
        let totals = Totals { bytes: unsigned, ..part.clone().into_totals().unwrap() };
        *part = TotalsPart::whole(sign_totals(&key(STOLEN), with_9_for_25(totals)));
    })));
    read_until(&mut world, |world| world.forger().forged > 0);
    world
}

#[test]
fn a_rebuilt_depot_does_without_totals_that_its_stolen_key_has_signed() {
    for disk_outlives_theft in [false, true] {
        let mut world = with_planted_totals();
        world.forger().lies = None;
        if disk_outlives_theft {
            replace_stolen_key(&mut world);
            lose_disk(&mut world);
        } else {
            act(&mut world, &[Action::Heal], 30_000);
            act(&mut world, &[Action::Wipe { depot: 0 }], 0);
            replace_stolen_key(&mut world);
        }
        assert_eq!(highest_after_one_more(&mut world), Some(25.0), "the highest reading is forgotten");
    }
}

#[test]
fn a_hub_asks_for_new_totals_once_the_key_of_its_own_is_revoked() {
    let (mut world, signers) = (with_planted_totals(), Rc::new(RefCell::new(Vec::new())));
    let seen = signers.clone();
    world.forger().lies = Some(Box::new(ToHub(move |message: &mut DepotToHub| {
        if let DepotToHub::Totals(part) = message {
            seen.borrow_mut().extend(part.clone().into_totals().as_ref().and_then(signer_of));
        }
    })));
    replace_stolen_key(&mut world);
    act(&mut world, &[], 300_000);
    assert_eq!(*signers.borrow(), [STOLEN + 1]);
}

/// The machine is lost, and its key is revoked. Hubs have no log from before its last totals, and there is no archive.
fn replace_machine_with_only_totals_left(mut world: World) -> World {
    world.relays.iter_mut().for_each(|it| it.disk.limits.keep = std::time::Duration::from_secs(5400));
    act(&mut world, &[Action::Kill { node: THIEF_HUB }, Action::Start { node: THIEF_HUB }], 0);
    (0..5000).for_each(|_| read(&mut world, 4000));
    world.forger().lies = None;
    act(&mut world, &[Action::Wipe { depot: 0 }], 0);
    replace_stolen_key(&mut world);
    world
}

#[test]
fn a_lost_machines_true_totals_still_count_if_the_log_before_them_is_gone() {
    let mut world = hushed();
    restart_with_key(&mut world, STOLEN);
    read(&mut world, 25_000);
    let mut world = replace_machine_with_only_totals_left(world);
    assert_eq!(highest_after_one_more(&mut world), Some(25.0));
    assert_eq!(counted_and_pending(&mut world, 0).1, 0);
    assert!(!world.sites[0].disk().gaps().is_empty(), "it had the whole log");
}

#[test]
#[should_panic(expected = "the highest reading is forgotten")]
fn known_issue_a_rebuilt_depot_believes_a_stolen_keys_totals_if_the_log_before_them_is_gone() {
    let mut world = replace_machine_with_only_totals_left(with_planted_totals());
    assert_eq!(highest_after_one_more(&mut world), Some(25.0), "the highest reading is forgotten");
}

#[test]
fn a_depot_with_a_new_key_awaits_no_hub_for_the_log_before_its_break() {
    let mut world = hushed_at(&[1, 1], THIEF_DEPOT);
    restart_with_key(&mut world, STOLEN);
    read(&mut world, 4000);
    act(&mut world, &[Action::Wipe { depot: 0 }], 0);
    for hub in 0..world.relays.len() {
        let (node, lose) = (Node::Hub(hub), Action::HubDisk { hub, fault: DiskFault::Lost });
        act(&mut world, &[Action::Kill { node }, lose, Action::Start { node }], 0);
    }
    act(&mut world, &[Action::Start { node: THIEF_DEPOT }], 90_000);
    read(&mut world, 25_000);
    act(&mut world, &[], 30_000);
    let broke_at = answers(&mut world).sources[0].broke_at;
    assert!(broke_at.is_some());
    act(&mut world, &[Action::Kill { node: Node::Hub(1) }, Action::Wipe { depot: 0 }], 0);
    replace_stolen_key(&mut world);
    let source = answers(&mut world).sources.remove(0);
    assert_eq!((source.stale, source.broke_at, source.readings), (false, broke_at, 2));
    assert_eq!(highest_after_one_more(&mut world), Some(25.0));
}

#[test]
fn a_reading_that_is_passed_on_counts_only_if_its_old_depot_could_have_taken_it() {
    let as_the_root = |parcel| Body::Passed(parcel, vec![Time::MAX]);
    let pass: fn(Parcel) -> Body = Body::Pass;
    let cases = [(1000, pass, (1, 0)), (HOUR, pass, (0, 1)), (HOUR, as_the_root, (0, 0))];
    for (after_move, body, outcome) in cases {
        let mut world = hushed();
        let parcel = Parcel::pack(&[("s0-0", Point { time: EPOCH + world.now + after_move, value: 25_000 })]);
        act(&mut world, &[Action::MoveSensor { depot: 0, sensor: 0, to: 1 }], HOUR);
        let mut lie = Some(DepotToHub::Relayed(Relayed { peer: 1, id: 1, body: body(parcel) }.signed_by(&key(STOLEN))));
        world.forger().lies = Some(Box::new(Follows(move |_: &DepotToHub| lie.take())));
        world.run_for(60_000).unwrap();
        assert_eq!(counted_and_pending(&mut world, 1), outcome);
    }
}
