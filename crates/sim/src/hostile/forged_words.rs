//! A hub makes up what only the roots may say to a depot, or says it again when it no longer holds. It is the depot's only hub.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use tiertrack_protocol::amendment::{Amend, ConfigAmendment};
use tiertrack_protocol::inquiry::{self, Inquiry};
use tiertrack_protocol::message::{HubHeartbeat, HubToDepot, Welcome};
use tiertrack_protocol::pending::{Chosen, PendingAction};
use tiertrack_protocol::relay::{Body, Parcel, Point, Relayed};
use tiertrack_protocol::signing::PretendKey;
use tiertrack_protocol::warrant::{Terms, Word};
use tiertrack_protocol::{DepotConfig, END_OF_TIME, Role, Token};
use tiertrack_query::Reading;

use super::attacks::{Heartbeats, Welcomes};
use super::forger::Lies;
use super::*;
use crate::clock::{EPOCH, HOUR};

/// It has a token of its own while that is toggled on.
const DEPOT: usize = 1;
const NODE: Node = Node::Depot(DEPOT);
const TOGGLE: Action = Action::ToggleToken { depot: DEPOT };
const RELINK: Action = Action::Reset { node: NODE };

/// Keeps all that it passes down, and adds what it is told to.
#[derive(Clone, Default)]
struct Thief {
    kept: Rc<RefCell<Vec<HubToDepot>>>,
    to_say: Rc<RefCell<Option<HubToDepot>>>,
}

impl Lies for Thief {
    fn after_to_depot(&mut self, message: &HubToDepot) -> Option<HubToDepot> {
        self.kept.borrow_mut().push(message.clone());
        self.to_say.borrow().clone().filter(|_| matches!(message, HubToDepot::Heartbeat(_)))
    }
}

impl Thief {
    fn last_welcome(&self, world: &World) -> Welcome {
        let config = config(world);
        let welcome = |message: &HubToDepot| match message {
            HubToDepot::Welcome(welcome) if welcome.digest == config.digest => Some(Welcome::clone(welcome)),
            _ => None,
        };
        let last = self.kept.borrow().iter().rev().find_map(welcome).unwrap();
        Welcome { config: Some(config), ..last }
    }

    fn first_amendment(&self) -> Amend {
        let amend = |it: &HubToDepot| if let HubToDepot::Amend(amend) = it { Some(Amend::clone(amend)) } else { None };
        self.kept.borrow().iter().find_map(amend).unwrap()
    }

    /// On every link, again and again, and demands that `holds` all along.
    fn says(&self, world: &mut World, message: HubToDepot, holds: impl Fn(&mut World) -> bool) {
        self.to_say.replace(Some(message));
        throughout(world, holds);
        self.to_say.replace(None);
    }
}

fn watched() -> (World, Thief) {
    let (mut world, thief) = (World::new(Plan::quiet(&[2], 2, [].into()), false).unwrap(), Thief::default());
    world.forger = Some(Forger::new(THIEF_HUB));
    world.forger().lies = Some(Box::new(thief.clone()));
    act(&mut world, &[TOGGLE, RELINK]);
    assert!(has_token(&mut world));
    (world, thief)
}

fn act(world: &mut World, actions: &[Action]) {
    actions.iter().try_for_each(|&action| world.run_for(5000).and_then(|()| world.act(action))).unwrap();
    world.run_for(30_000).unwrap();
}

fn throughout(world: &mut World, holds: impl Fn(&mut World) -> bool) {
    let forged = world.forger().forged;
    for _ in 0..900 {
        world.run_for(100).unwrap();
        assert!(holds(world), "the thief was believed");
    }
    assert!(world.forger().forged > forged, "the thief said nothing");
}

fn config(world: &World) -> Arc<DepotConfig> {
    world.sites[DEPOT].process.as_ref().unwrap().config().cloned().unwrap_or_default()
}

fn has_token(world: &mut World) -> bool {
    config(world).authorize(&[DEPOT as u8; 32]).is_some()
}

fn pending(world: &mut World) -> u32 {
    world.control.state.cursor(DEPOT as u32).pending
}

fn clock_error(world: &mut World) -> Millis {
    let site = &world.sites[DEPOT];
    site.process.as_ref().unwrap().status(site.clock.now(world.now)).log_time - (EPOCH + world.now)
}

#[test]
fn a_revoked_token_is_not_revived_by_the_welcome_that_brought_it() {
    let restart = [Action::Kill { node: NODE }, Action::Start { node: NODE }];
    let wipe = [Action::Wipe { depot: DEPOT }, Action::Start { node: NODE }];
    let restore = [TOGGLE, Action::BackupRoots, Action::RestoreRoots];
    for (before, after) in
        [(&[TOGGLE][..], &[RELINK][..]), (&[TOGGLE], &restart), (&[TOGGLE], &wipe), (&restore, &[RELINK])]
    {
        let (mut world, thief) = watched();
        let old = thief.last_welcome(&world);
        act(&mut world, before);
        world.forger().lies = Some(Box::new(Welcomes(move |welcome: &mut Welcome| {
            let &mut Welcome { session, cursor, heartbeat, .. } = welcome;
            *welcome = Welcome { session, cursor, heartbeat, ..old.clone() };
        })));
        after.iter().try_for_each(|&action| world.act(action)).unwrap();
        throughout(&mut world, |world| !has_token(world));
    }
}

#[test]
fn a_config_is_not_taken_under_a_hubs_signature_or_under_the_warrant_of_another() {
    for signs_itself in [false, true] {
        let (mut world, thief) = watched();
        let (welcome, honest) = (thief.last_welcome(&world), config(&world));
        let forged = DepotConfig::new(honest.layout.clone(), vec![Token::new([7; 32], Role::Admin)], [9].into());
        let mut warrant = welcome.warrant.clone().unwrap();
        if signs_itself {
            let mut terms = Terms { config: Some(forged.content_hash()), ..warrant.terms.clone() };
            terms.edition.changes += 1;
            warrant = terms.sign_for(&NODE.name(), &PretendKey::hub(&THIEF_HUB.name())).into();
        }
        let welcome = Welcome { digest: forged.digest, config: Some(forged.into()), warrant: Some(warrant), ..welcome };
        thief.says(&mut world, HubToDepot::Welcome(welcome.into()), |world| config(world) == honest);
    }
}

#[test]
fn an_amendment_is_not_taken_under_a_hubs_signature_or_under_the_warrant_of_another_or_a_second_time() {
    for lie in ["signs itself", "borrows a warrant", "has no warrant", "repeats"] {
        let (mut world, thief) = watched();
        let (with_token, amend) = (config(&world), thief.first_amendment());
        act(&mut world, &[TOGGLE]);
        let honest = config(&world);
        assert!(!has_token(&mut world) && amend.amendment.apply(&honest).as_ref() == Some(&*with_token));

        let forged = DepotConfig::new(honest.layout.clone(), vec![Token::new([7; 32], Role::Admin)], [].into());
        let amendment =
            ConfigAmendment { digest: forged.digest, tokens: Some(forged.tokens.clone()), ..Default::default() };
        let mut terms = Terms { config: Some(forged.content_hash()), ..amend.warrant.as_ref().unwrap().terms.clone() };
        terms.edition.changes += 2;
        let own = terms.sign_for(&NODE.name(), &PretendKey::hub(&THIEF_HUB.name()));
        let amend = match lie {
            "signs itself" => Amend { amendment, warrant: Some(own.into()), ..amend },
            "borrows a warrant" => Amend { amendment, ..amend },
            "has no warrant" => Amend { amendment, warrant: None, ..amend },
            _ => amend,
        };
        thief.says(&mut world, HubToDepot::Amend(amend.into()), |world| config(world) == honest);
    }
}

#[test]
fn a_hub_cannot_retire_a_depot_even_if_the_roots_once_did() {
    let (mut world, thief) = watched();
    let Welcome { cursor, warrant, .. } = thief.last_welcome(&world);
    thief.says(&mut world, HubToDepot::Retired(cursor.into(), warrant), has_token);

    act(&mut world, &[Action::Retire { node: NODE }]);
    act(&mut world, &[RELINK]);
    let old = thief.kept.borrow().iter().find(|it| matches!(it, HubToDepot::Retired(..))).unwrap().clone();
    assert!(!has_token(&mut world));
    act(&mut world, &[Action::BringBack { node: NODE }]);
    thief.says(&mut world, old, has_token);
}

#[test]
fn a_hub_cannot_pass_a_reading_on_to_a_depot() {
    let (mut world, thief) = watched();
    world.feeding = false;
    let logged = |world: &mut World| world.sites[DEPOT].disk().tip().readings();
    let parcel = Parcel::pack(&[("s1-0", Point { time: EPOCH + world.now + 1, value: 25_000 })]);
    let (relayed, before) = (Relayed { peer: 0, id: 1, body: Body::Pass(parcel) }, logged(&mut world));
    let own = Word::Relayed(&relayed).sign_for(&NODE.name(), &PretendKey::hub(&THIEF_HUB.name()));
    for signature in [None, Some(own)] {
        thief.says(&mut world, HubToDepot::Relayed(relayed.clone(), signature), |world| logged(world) == before);
    }
}

#[test]
fn a_hub_can_neither_make_up_an_order_to_discard_nor_give_an_old_one_again() {
    let (mut world, thief) = watched();
    world.feeding = false;
    // It is to be passed on to a depot that is switched off.
    world.act(Action::Kill { node: Node::Depot(0) }).unwrap();
    let leave_one_pending = |world: &mut World, sensor| {
        act(world, &[Action::cut(NODE, None), Action::MoveSensor { depot: DEPOT, sensor, to: 0 }]);
        world.send(DEPOT, &[Reading { sensor: sensor as u16, time: EPOCH + world.now, value: 1 }]).unwrap();
        act(world, &[Action::Mend { node: NODE }]);
        assert_eq!(pending(world), 1);
    };
    leave_one_pending(&mut world, 0);
    let action = PendingAction::Discard;
    let question = inquiry::Question::Pending(action, Chosen { sensor: None, from: 0, to: END_OF_TIME });
    let made_up = HubToDepot::Ask { id: 1, question, only: Default::default(), mandate: None };
    thief.says(&mut world, made_up, |world| pending(world) == 1);

    let order =
        Inquiry::Pending { depot: NODE.name(), action, chosen: Chosen { sensor: None, from: 0, to: END_OF_TIME } };
    let root = &mut world.control.roots[0];
    let (now, sessions) = (root.clock.now(world.now), root.sessions.as_mut().unwrap());
    sessions.inquire(now, &world.control.state, 2, &order, Duration::ZERO).unwrap();
    world.run_for(8000).unwrap();
    assert_eq!(pending(&mut world), 0);

    let old = thief.kept.borrow().iter().find(|it| matches!(it, HubToDepot::Ask { .. })).unwrap().clone();
    leave_one_pending(&mut world, 1);
    thief.says(&mut world, old, |world| pending(world) == 1);
}

#[test]
fn a_hub_cannot_lead_a_clock_astray_in_one_step_or_in_many() {
    for (first, step) in [(HOUR, 0), (-HOUR, 0), (20_000, 0), (0, 500), (0, -5000)] {
        let (mut world, mut error) = (watched().0, first);
        world.forger().lies = Some(Box::new(Heartbeats(move |heartbeat: &mut HubHeartbeat| {
            error += step;
            heartbeat.wall_offset.iter_mut().for_each(|offset| *offset += Duration::from_millis(error));
        })));
        throughout(&mut world, |world| clock_error(world).abs() <= 2100);
    }
}

#[test]
fn a_hub_cannot_move_the_roots_time_by_moving_its_own_clock() {
    let mut world = watched().0;
    let lie = |heartbeat: &mut HubHeartbeat| heartbeat.clock += Duration::from_millis(HOUR);
    world.forger().lies = Some(Box::new(Heartbeats(lie)));
    throughout(&mut world, |world| clock_error(world).abs() <= 2100);
}
