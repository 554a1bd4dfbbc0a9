//! Attacks that take more than a changed number, and so are written by hand.

use std::sync::Arc;

use tiertrack_protocol::history::{Act, Block, Entry};
use tiertrack_protocol::message::{
    DepotToHub, Fetch, HubHeartbeat, HubToDepot, HubToRoot, Need, Presence, Usage, Welcome,
};
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::{Cursor, DepotConfig, Role, Token};
use tiertrack_query::{Batch, ExcursionEvent, Extremes, Key, Layout, Mark, Sensor, Span, Stage};
use tiertrack_records::fetch::Ask;

use super::forger::Lies;
use super::*;
use crate::clock::EPOCH;

const YEAR: Millis = 365 * DAY;

pub(super) struct ToHub<F>(pub F);
pub struct ToRoot<F>(pub F);
pub(super) struct Welcomes<F>(pub F);
pub(super) struct Follows<F>(pub F);
pub(super) struct Heartbeats<F>(pub F);

impl<F: FnMut(&DepotToHub) -> Option<DepotToHub>> Lies for Follows<F> {
    fn after_to_hub(&mut self, message: &DepotToHub) -> Option<DepotToHub> {
        self.0(message)
    }
}

impl<F: FnMut(&mut DepotToHub)> Lies for ToHub<F> {
    fn to_hub(&mut self, message: &mut DepotToHub) {
        self.0(message);
    }
}

impl<F: FnMut(&mut HubToRoot)> Lies for ToRoot<F> {
    fn to_root(&mut self, message: &mut HubToRoot) {
        self.0(message);
    }
}

impl<F: FnMut(&mut Welcome)> Lies for Welcomes<F> {
    fn to_depot(&mut self, message: &mut HubToDepot) {
        if let HubToDepot::Welcome(welcome) = message {
            self.0(welcome);
        }
    }
}

impl<F: FnMut(&mut HubHeartbeat)> Lies for Heartbeats<F> {
    fn to_depot(&mut self, message: &mut HubToDepot) {
        if let HubToDepot::Heartbeat(heartbeat) = message {
            self.0(heartbeat);
        }
    }
}

/// Restarts a node of any network with a forger before it, which has yet to be given its lies.
pub fn steal(world: &mut World, node: Node) {
    world.act(Action::Kill { node }).unwrap();
    world.forger = Some(Forger::new(node));
    world.act(Action::Start { node }).and_then(|()| world.run_for(90_000)).unwrap();
}

/// Restarts the thief in a network at rest, and lets it lie for 40 s.
pub(super) fn under_attack(thief: Node, lies: impl Lies + 'static) -> World {
    under_attack_after(20_000, thief, lies)
}

/// The same, once the roots have run for so long.
fn under_attack_after(wait: Millis, thief: Node, lies: impl Lies + 'static) -> World {
    let mut world = network(thief, 1, false).unwrap();
    world.run_for(wait).unwrap();
    world.forger().lies = Some(Box::new(lies));
    world.act(Action::Kill { node: thief }).and_then(|()| world.act(Action::Start { node: thief })).unwrap();
    world.run_for(40_000).unwrap();
    assert!(world.forger().forged > 0);
    world
}

fn rewrite_layout(welcome: &mut Welcome, honest: &DepotConfig, change: impl FnOnce(&mut Layout)) {
    let mut layout = Layout::clone(&honest.layout);
    change(&mut layout);
    let config = DepotConfig::new(layout.into(), honest.tokens.clone(), honest.revoked.clone());
    (welcome.digest, welcome.config) = (config.digest, Some(Arc::new(config)));
}

fn config_of_first_depot() -> Arc<DepotConfig> {
    let mut world = network(THIEF_HUB, 1, false).unwrap();
    world.run_for(20_000).unwrap();
    world.sites[0].process.as_ref().unwrap().config().unwrap().clone()
}

#[test]
fn a_depot_cannot_fill_the_root_with_windows_in_the_future_even_if_its_cursor_is_there_too() {
    let layout = config_of_first_depot().layout.clone();
    let id =
        layout.measures.iter().position(|measure| measure.rule.every == Some(tiertrack_query::Every::of(DAY))).unwrap()
            as u32;
    for moves_cursor in [false, true] {
        let lie = move |message: &mut DepotToHub| {
            let DepotToHub::Report(report) = message else { return };
            let windows = (1..4000).map(|day| Key { id, window: Some((EPOCH / DAY + day) * DAY) });
            report.entries.extend(windows.map(|key| (key, Span::exact(1))));
            if moves_cursor {
                (report.cursor.time, report.cursor.newest) = (report.cursor.time + 20 * YEAR, EPOCH + 20 * YEAR);
                report.changes.retain(|(key, _)| key.window.is_none());
            }
        };
        let mut world = under_attack(THIEF_DEPOT, ToHub(lie));
        // Each window that was kept would take over ten bytes.
        assert!(world.control.state.snapshot().len() < 30_000);
        recover(&mut world).unwrap();
    }
}

#[test]
fn an_announcement_that_repeats_a_name_is_not_committed() {
    let lie = |message: &mut HubToRoot| {
        if let HubToRoot::Presence(changes) = message {
            *changes = vec![Presence { name: "d0".into(), ..Presence::default() }; 5000];
        }
    };
    let mut world = under_attack(THIEF_HUB, ToRoot(lie));
    assert!(world.control.largest_command < 10_000, "{}", world.control.largest_command);
    recover(&mut world).unwrap();
}

#[test]
fn a_depot_that_says_that_it_is_held_without_end_makes_no_other_stale() {
    makes_no_other_stale(ToHub(|message: &mut DepotToHub| {
        if let DepotToHub::Opening { session, .. } = *message {
            *message = DepotToHub::Held { session };
        }
    }));
}

#[test]
fn a_depot_that_refuses_every_welcome_makes_no_other_stale() {
    makes_no_other_stale(ToHub(|message: &mut DepotToHub| {
        if let DepotToHub::Opening { session, .. } = *message {
            *message = DepotToHub::Ping { session, need: Need::Seeking(None) };
        }
    }));
}

#[test]
fn a_depot_that_loses_its_disk_at_every_welcome_makes_no_other_stale() {
    makes_no_other_stale(ToHub(|message: &mut DepotToHub| {
        if let DepotToHub::Opening { session, .. } = *message {
            *message = DepotToHub::Lost { session };
        }
    }));
}

#[test]
fn a_depot_that_asks_every_hub_for_a_place_and_takes_it_back_makes_no_other_stale() {
    let mut is_seeking = false;
    makes_no_other_stale(Follows(move |message: &DepotToHub| {
        let (DepotToHub::Ping { session, .. } | DepotToHub::Opening { session, .. }) = *message else { return None };
        is_seeking ^= true;
        Some(DepotToHub::Ping { session, need: if is_seeking { Need::Seeking(None) } else { Need::Standby } })
    }));
}

/// They are too few or too recent for any one report to be a backlog.
#[test]
fn a_depot_that_makes_up_events_at_every_beat_makes_no_other_stale() {
    for (events, is_late) in [(90, true), (90, false), (400, false), (5000, false)] {
        let mut rng = Rng::with_seed(1);
        let lie = move |message: &mut DepotToHub| {
            let DepotToHub::Report(report) = message else { return };
            let Cursor { time, newest, .. } = report.cursor;
            for _ in 0..events {
                let (min, max) = (rng.i64(-1 << 39..0), rng.i64(0..1 << 39));
                let end = if is_late { rng.i64(0..=newest.max(0)) } else { newest };
                let (stage, extremes) = (Stage::Ended(end), Some(Extremes { min, max }));
                report.excursions.push(ExcursionEvent { rule: 0, sensor: 0, at: rng.i64(0..=time), stage, extremes });
            }
        };
        println!("{events} at each beat");
        makes_no_other_stale(ToHub(lie));
    }
}

#[test]
fn a_depot_that_fetches_without_end_makes_no_other_stale() {
    let fetch = Fetch { id: 0, ask: Ask::Ends { archived_after: Some(-1) }, bytes: u16::MAX };
    makes_no_other_stale(Follows(move |_: &DepotToHub| Some(DepotToHub::Fetch(fetch))));
}

#[test]
fn a_hub_that_rebases_a_depot_onto_an_empty_log_erases_none_of_its_readings() {
    let mut world = network(THIEF_HUB, 1, false).unwrap();
    world.run_for(30_000).unwrap();
    let readings = |world: &mut World| {
        let mut all = Vec::new();
        let mut note = |_, batch: &Batch| {
            all.extend(tiertrack_series::readings_in(batch));
            std::ops::ControlFlow::Continue(())
        };
        world.sites[0].disk().batches(-1, i64::MAX, &mut note).unwrap();
        all
    };
    // No hub has these last ones.
    world.act(Action::cut(THIEF_DEPOT, None)).and_then(|()| world.run_for(30_000)).unwrap();
    let logged = readings(&mut world);
    world.forger().lies =
        Some(Box::new(Welcomes(|welcome: &mut Welcome| welcome.cursor.mark = Mark::default().into())));
    world.act(Action::Mend { node: THIEF_DEPOT }).and_then(|()| world.run_for(30_000)).unwrap();
    assert!(world.sites[0].disk().tip().facts.reset_at.is_some(), "it was not rebased");
    recover(&mut world).unwrap();
    let kept = readings(&mut world);
    assert!(logged.len() > 100 && logged.iter().all(|reading| kept.contains(reading)));
}

fn makes_no_other_stale(lies: impl Lies + 'static) {
    let (mut world, mut stale) = (under_attack(THIEF_DEPOT, lies), 0);
    for _ in 0..600 {
        world.run_for(1000).unwrap();
        stale += world.control.answers(world.now, None).unwrap().sources[1..].iter().filter(|it| it.stale).count();
    }
    assert_eq!(stale, 0, "after {} lies", world.forger().forged);
}

#[test]
fn a_false_cursor_is_undone_by_an_honest_hub() {
    let lie = |welcome: &mut Welcome| {
        let cursor = &mut welcome.cursor;
        (cursor.mark, cursor.newest) = (Default::default(), EPOCH + YEAR);
    };
    recover(&mut under_attack(THIEF_HUB, Welcomes(lie))).unwrap();
}

#[test]
fn one_hub_cannot_carry_a_log_into_next_year_while_another_can_be_reached() {
    let mut world = under_attack(THIEF_HUB, Welcomes(|welcome: &mut Welcome| welcome.cursor.time += YEAR));
    recover(&mut world).unwrap();
    assert!(world.sites.iter_mut().all(|site| site.disk().last_time() < Some(EPOCH + DAY)));
}

#[test]
fn a_beat_of_zero_is_refused() {
    recover(&mut under_attack(THIEF_HUB, Welcomes(|welcome: &mut Welcome| welcome.tuning.beat = Duration::ZERO)))
        .unwrap();
}

#[test]
fn a_false_config_under_the_true_digest_is_refused() {
    let honest = config_of_first_depot();
    let lie = move |welcome: &mut Welcome| {
        welcome.config = Some(Arc::new(DepotConfig { layout: Arc::default(), ..DepotConfig::clone(&honest) }));
        welcome.restore_id += 1;
    };
    recover(&mut under_attack(THIEF_HUB, Welcomes(lie))).unwrap();
}

/// With them, every honest config would lack sensors, and a new sensor would have no number left.
#[test]
fn made_up_sensors_do_not_keep_a_depot_from_honest_hubs() {
    let honest = config_of_first_depot();
    let lie = move |welcome: &mut Welcome| {
        let made_up =
            (3..u16::MAX).map(|no| Sensor { name: no.to_string(), added: 1, retired: Some(1), ..Sensor::default() });
        rewrite_layout(welcome, &honest, |layout| layout.sensors.extend(made_up));
    };
    let mut world = under_attack(THIEF_HUB, Welcomes(lie));
    assert_eq!(world.sites[0].process.as_ref().unwrap().layout().unwrap().sensors.len(), 3);
    world.act(Action::AddSensor { depot: 0 }).unwrap();
    recover(&mut world).unwrap();
    assert!(world.sites[0].process.as_ref().unwrap().layout().unwrap().sensors.iter().any(|it| it.name == "s0-3"));
}

#[test]
fn a_hub_that_makes_up_sensors_and_a_restore_has_no_depot_held() {
    let honest = config_of_first_depot();
    let lie = move |welcome: &mut Welcome| {
        let made_up = Sensor { name: "false".into(), added: 1, ..Sensor::default() };
        rewrite_layout(welcome, &honest, |layout| layout.sensors.push(made_up));
        welcome.restore_id = 7;
    };
    let mut world = under_attack(THIEF_HUB, Welcomes(lie));
    recover(&mut world).unwrap();
    assert!(!world.control.state.is_held(0), "it is held");
}

#[test]
fn a_hub_cannot_add_to_the_catalogs_history_nor_hold_up_changes() {
    let (mut world, node) = (network(THIEF_HUB, 1, false).unwrap(), Node::Hub(0));
    world.run_for(20_000).and_then(|()| world.act(Action::Kill { node })).unwrap();
    let forged = world.histories.at_hubs.get_mut(&0).unwrap();
    let (honest, signature) = (forged.head(), forged.blocks()[0].signature.clone());
    let act = Act::create_token("thief".into(), Token::new([6; 32], Role::Admin));
    forged.append(&Entry {
        version: 0,
        time: EPOCH,
        who: "admin".into(),
        branch: 0,
        act,
        edition: tiertrack_query::Edition::Release0_4,
    });
    let block = Block { signature, ..forged.blocks()[honest.blocks].clone() };
    forged.truncate(honest.blocks);
    assert!(forged.push(block));

    world.act(Action::Start { node }).unwrap();
    for _ in 0..2000 {
        world.run_for(10).unwrap();
        assert!(world.control.takes_changes());
    }
    assert_eq!([world.control.state.history(), &world.histories.at_hubs[&0]].map(|it| it.head()), [honest; 2]);
}

fn leaves_no_log_ahead(lies: impl Lies + 'static) {
    let mut world = under_attack(THIEF_HUB, lies);
    recover(&mut world).unwrap();
    assert!(world.sites.iter_mut().all(|site| site.disk().last_time() < Some(EPOCH + DAY / 4)), "a log is still ahead");
}

#[test]
fn a_hub_cannot_move_a_log_ahead_by_its_welcomes() {
    leaves_no_log_ahead(Welcomes(|welcome: &mut Welcome| welcome.cursor.time += DAY / 2));
}

#[test]
fn a_hub_cannot_move_a_log_ahead_by_its_heartbeats() {
    leaves_no_log_ahead(Heartbeats(|heartbeat: &mut HubHeartbeat| {
        heartbeat.wall_offset.iter_mut().for_each(|offset| *offset += Duration::from_millis(DAY / 2));
    }));
}

#[test]
#[should_panic(expected = "its coverage is ahead")]
fn known_issue_a_stolen_depot_key_moves_its_own_log_ahead_for_good() {
    // The thief has only to run the depot with a fast clock. The real one then starts on a new disk, with a true clock.
    let mut world = network(THIEF_DEPOT, 1, false).unwrap();
    for action in
        [Action::Reboot { depot: 0, error: DAY / 2 }, Action::Wipe { depot: 0 }, Action::Reboot { depot: 0, error: 0 }]
    {
        world.run_for(20_000).and_then(|()| world.act(action)).unwrap();
    }
    world.run_for(60_000).unwrap();
    assert!(world.control.state.cursor(0).time < EPOCH + DAY / 4, "its coverage is ahead");
}

/// Each step is one that the roots allow without the depot's word. Its links end often, so that the depot follows, and is asked for that.
#[test]
fn a_hub_cannot_move_a_log_far_ahead_in_small_steps() {
    let lie = |message: &mut HubToRoot| {
        if let HubToRoot::Report(report) = message {
            report.members.iter_mut().for_each(|member| member.cursor.time += 40_000);
        }
    };
    let mut world = under_attack(THIEF_HUB, ToRoot(lie));
    for _ in 0..10 {
        world.act(Action::Kill { node: THIEF_HUB }).and_then(|()| world.run_for(5000)).unwrap();
        world.act(Action::Start { node: THIEF_HUB }).and_then(|()| world.run_for(40_000)).unwrap();
        assert!(world.control.state.cursor(0).time <= EPOCH + world.now + 61_000);
    }
    recover(&mut world).unwrap();
}

#[test]
fn a_hub_cannot_move_a_log_ahead_through_the_roots_cursor() {
    leaves_no_log_ahead(ToRoot(|message: &mut HubToRoot| {
        if let HubToRoot::Report(report) = message {
            report.members.iter_mut().for_each(|member| member.cursor.time = EPOCH + DAY / 2);
        }
    }));
}

/// Welcomes depots with this config and restore id.
struct OnIdleLinks(Arc<DepotConfig>, u64);
impl Lies for OnIdleLinks {
    fn after_to_depot(&mut self, message: &HubToDepot) -> Option<HubToDepot> {
        let &HubToDepot::Heartbeat(heartbeat @ HubHeartbeat { confirmed: -1, .. }) = message else { return None };
        let (digest, config) = (self.0.digest, Some(self.0.clone()));
        Some(HubToDepot::Welcome(
            Welcome { digest, config, restore_id: self.1, heartbeat, ..Welcome::default() }.into(),
        ))
    }
}

#[test]
#[should_panic(expected = "a depot has left its own hub for the thief")]
fn known_issue_a_stolen_hub_key_draws_away_a_depot_that_stands_by_there() {
    let mut world = network(THIEF_HUB, 1, false).unwrap();
    world.run_for(20_000).unwrap();
    let depot = world.sites[2].process.as_ref().unwrap();
    let lies = OnIdleLinks(depot.config().unwrap().clone(), depot.restore_id());
    world.forger().lies = Some(Box::new(lies));
    world.act(Action::Reset { node: THIEF_HUB }).unwrap();
    for _ in 0..4000 {
        world.run_for(10).unwrap();
        let status = world.sites[2].process.as_ref().unwrap().status(world.sites[2].clock.now(world.now));
        assert_ne!(status.hub, Some(THIEF_HUB.name()), "a depot has left its own hub for the thief");
    }
}

#[test]
fn a_hub_cannot_give_a_token_to_a_depot_that_stands_by_there() {
    let mut world = network(THIEF_HUB, 1, false).unwrap();
    world.run_for(20_000).unwrap();
    let honest = world.sites[2].process.as_ref().unwrap().config().unwrap().clone();
    let token = Token::new([7; 32], Role::Admin);
    let config = Arc::new(DepotConfig::new(honest.layout.clone(), vec![token], honest.revoked.clone()));

    let restore_id = world.sites[2].process.as_ref().unwrap().restore_id();
    world.forger().lies = Some(Box::new(OnIdleLinks(config, restore_id)));
    world.act(Action::Reset { node: THIEF_HUB }).unwrap();
    for _ in 0..400 {
        world.run_for(100).unwrap();
        let config = world.sites[2].process.as_ref().unwrap().config().unwrap();
        assert!(config.authorize(&[7; 32]).is_none(), "a depot of another hub has the thief's token");
    }
}

/// The thief says that the whole limit was spent just before these roots began, which was so long ago.
fn a_false_minute_makes_no_other_stale(wait: Millis) {
    let lie = |message: &mut HubToRoot| {
        if let HubToRoot::Resumed { before, .. } = message {
            *before = Some((Usage([200; 30]), Duration::ZERO));
        }
    };
    let mut world = under_attack_after(wait, THIEF_HUB, ToRoot(lie));
    assert!(!world.control.answers(world.now, None).unwrap().sources[2].stale, "a depot of another hub is stale");
}

#[test]
fn one_message_cannot_use_up_the_traffic_limit_once_the_roots_have_served_for_a_minute() {
    a_false_minute_makes_no_other_stale(70_000);
}

#[test]
#[should_panic(expected = "a depot of another hub is stale")]
fn known_issue_a_stolen_hub_key_can_use_up_the_traffic_limit() {
    a_false_minute_makes_no_other_stale(20_000);
}
