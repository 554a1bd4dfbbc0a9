//! Attacks that take more than a changed number, and so are written by hand.

use std::sync::Arc;

use tiertrack_protocol::DepotConfig;
use tiertrack_protocol::message::{DepotToHub, HubToDepot, HubToRoot, Presence, Welcome};
use tiertrack_protocol::time::Duration;
use tiertrack_query::{Key, Layout, Sensor, Span};

use super::forger::Lies;
use super::*;

const YEAR: Millis = 365 * DAY;

struct ToHub<F>(F);
struct ToRoot<F>(F);
struct Welcomes<F>(F);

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

/// Restarts the thief in a network at rest, and lets it lie for 40 s.
fn under_attack(thief: Node, lies: impl Lies + 'static) -> World {
    let mut world = network(thief, 1, false).unwrap();
    world.run_for(20_000).unwrap();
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
    let id = layout.measures.iter().position(|measure| measure.rule.every == Some(DAY)).unwrap() as u32;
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
fn a_false_floor_is_undone_by_an_honest_hub() {
    let lie = |welcome: &mut Welcome| {
        let cursor = &mut welcome.cursor;
        (cursor.mark, cursor.newest, cursor.floor.time) = (None, EPOCH + YEAR, EPOCH + YEAR);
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

/// With them, every honest config lacks sensors, and a new sensor has no number left.
#[test]
fn made_up_sensors_do_not_keep_a_depot_from_honest_hubs() {
    let honest = config_of_first_depot();
    let lie = move |welcome: &mut Welcome| {
        let made_up = (3..u16::MAX).map(|no| Sensor { name: no.to_string(), retired: Some(0), ..Sensor::default() });
        rewrite_layout(welcome, &honest, |layout| layout.sensors.extend(made_up));
    };
    let mut world = under_attack(THIEF_HUB, Welcomes(lie));
    assert_eq!(world.sites[0].process.as_ref().unwrap().layout().unwrap().sensors.len(), usize::from(u16::MAX));
    world.act(Action::AddSensor { depot: 0 }).unwrap();
    recover(&mut world).unwrap();
    assert!(world.sites[0].process.as_ref().unwrap().layout().unwrap().sensors.iter().any(|it| it.name == "s0-3"));
}

#[test]
#[should_panic(expected = "a log is still ahead")]
fn known_issue_a_stolen_hub_key_moves_a_log_ahead_for_good() {
    let mut world = under_attack(THIEF_HUB, Welcomes(|welcome: &mut Welcome| welcome.cursor.time += DAY / 2));
    recover(&mut world).unwrap();
    assert!(world.sites[0].disk().last_time() < Some(EPOCH + DAY / 4), "a log is still ahead");
}

#[test]
#[should_panic(expected = "a depot shuns a certificate that no root has revoked")]
fn known_issue_a_stolen_hub_key_can_forge_revocations() {
    let honest = config_of_first_depot();
    let lie = move |welcome: &mut Welcome| {
        let config = DepotConfig::new(honest.layout.clone(), honest.tokens.clone(), [7].into());
        (welcome.digest, welcome.config) = (config.digest, Some(Arc::new(config)));
    };
    let world = under_attack(THIEF_HUB, Welcomes(lie));
    let config = world.sites[0].process.as_ref().unwrap().config().unwrap();
    assert!(config.revoked.is_empty(), "a depot shuns a certificate that no root has revoked");
}
