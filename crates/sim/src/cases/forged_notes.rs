//! A hub makes up or alters what its depot says to the roots or to another depot.

use tiertrack_protocol::message::HubToRoot;
use tiertrack_protocol::notes::{DepotNote, Sight};
use tiertrack_protocol::relay::{Body, DepotWord, Parcel, Point, Relayed};
use tiertrack_protocol::signing::PretendKey;
use tiertrack_root::{Acknowledgement, Change, Command};

use super::HOME;
use super::fixtures::{DEPOT, now};
use super::on_site::{at_depot, staffed, warm_up, write};
use crate::action::Action;
use crate::hostile::{ToRoot, steal};
use crate::world::World;

const REVOKED: u64 = 7;

fn under_a_thief() -> World {
    let mut world = staffed();
    let (time, change) = (now(&world), Change::RevokeCertificate { serial: REVOKED });
    world.control.administer(world.now, Command::Admin { who: "operator".into(), time, change }, None);
    steal(&mut world, HOME);
    world
}

/// With no signature, and with each that the thief might have.
fn forgeries(body: &Body, peer: u32) -> Vec<Relayed> {
    let (bare, own) = (Relayed { peer, id: 1, body: body.clone() }, DEPOT.name());
    let keys = [PretendKey::hub(&own), PretendKey::depot("d0"), PretendKey::depot(&own).with_serial(REVOKED)];
    keys.iter().map(|key| bare.clone().signed_by(key)).chain([bare.clone()]).collect()
}

fn genuine(body: Body, peer: u32) -> Relayed {
    Relayed { peer, id: 1, body }.signed_by(&PretendKey::depot(&DEPOT.name()))
}

struct Says(Option<Relayed>);

impl crate::hostile::Lies for Says {
    fn after_to_root(&mut self, message: &HubToRoot) -> Option<HubToRoot> {
        let relayed = self.0.take_if(|_| matches!(message, HubToRoot::Report(_)))?;
        Some(HubToRoot::Relayed(vec![(1, relayed)]))
    }
}

fn say(world: &mut World, message: Relayed) {
    world.forger.as_mut().unwrap().lies = Some(Box::new(Says(Some(message))));
    world.run_for(60_000).unwrap();
}

fn notes(world: &World) -> Vec<String> {
    let record = world.control.state.excursions();
    let listed = record.newest_first(None, false);
    listed.flat_map(|(_, it)| it.notes()).map(|it| it.note.clone()).filter(|it| it.starts_with("door")).collect()
}

#[test]
fn a_hub_cannot_make_up_a_note() {
    let mut world = under_a_thief();
    warm_up(&mut world);
    let (time, excursion) = (now(&world), at_depot(&world).remove(0).id);
    let acknowledgement = Acknowledgement { by: "day-shift".into(), at: time, note: "door shut".into() };
    let (sensor, rule, sight) = ("s1-0".into(), "x".into(), Sight::default());
    let note = DepotNote {
        excursion,
        sensor,
        rule,
        from: time,
        to: time,
        listed_to: 0,
        acknowledgement,
        sight,
        rule_id: None,
    };
    let note = Body::Notes(vec![note]);
    for forgery in forgeries(&note, 0) {
        say(&mut world, forgery);
        assert_eq!(notes(&world), [""; 0]);
    }
    say(&mut world, genuine(note, 0));
    assert_eq!(notes(&world), ["door shut"]);
}

#[test]
fn a_hub_that_alters_a_note_only_delays_it() {
    let mut world = under_a_thief();
    warm_up(&mut world);
    world.forger.as_mut().unwrap().lies = Some(Box::new(ToRoot(|message: &mut HubToRoot| {
        let HubToRoot::Relayed(messages) = message else { return };
        for (_, Relayed { body, .. }) in messages {
            if let Body::Signed(signed) = body
                && let DepotWord::Notes(notes) = &mut signed.word
            {
                notes[0].acknowledgement.note = "door shut".into();
            }
        }
    })));
    write(&mut world, "door jammed");
    world.run_for(60_000).unwrap();
    assert_eq!(notes(&world), [""; 0]);
    world.forger.as_mut().unwrap().lies = None;
    world.run_for(60_000).unwrap();
    assert_eq!(notes(&world), ["door jammed"]);
}

#[test]
#[should_panic(expected = "a forged reading has counted")]
fn known_issue_a_hub_can_pass_on_a_reading_in_its_depots_name() {
    let mut world = under_a_thief();
    let pass = Body::Pass(Parcel::pack(&[("s1-0", Point { time: now(&world) + 1000, value: 25_000 })]));
    world.act(Action::MoveSensor { depot: 1, sensor: 0, to: 0 }).and_then(|()| world.run_for(60_000)).unwrap();
    let before = world.control.state.cursor(0).readings;
    for forgery in forgeries(&pass, 0) {
        say(&mut world, forgery);
        assert_eq!(world.control.state.cursor(0).readings, before, "a forged reading has counted");
    }
    say(&mut world, genuine(pass, 0));
    assert_eq!(world.control.state.cursor(0).readings, before + 1);
}
