//! A moved sensor's record says what any of its depots has yet to archive.

use tiertrack_protocol::timing::MOVE_NOTICE;

use super::*;

/// A depot may report a move before that takes effect, and a reading of the present would then be pending.
fn move_to(network: &Network, depot: &str, sensors: &str) {
    let version = applied(network, DEPOTS, sensors);
    let in_effect_by = now() + MOVE_NOTICE;
    await_fleet(network, depot, version);
    crate::common::until("the move has taken effect", || now() > in_effect_by);
}

/// No reading in the archive shows that the sensor was at `d1`, and `record` and `report` are given no root.
#[test]
fn a_stay_at_a_depot_that_is_away_is_named_once_the_sensor_has_moved_on() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    let relays = network.relay("d1", ["h1", "h2"]);
    archived(&network, "d1", "t1");
    let (first, _) = archived(&network, "d3", "t3");
    move_to(&network, "d1", &SENSORS.replace("t3,d3", "t3,d1"));
    relays.iter().for_each(|relay| relay.set(Flow::Cut));
    assert!(send(&network, "d1", "t3", now(), 25.0)["logged_at"].is_i64());
    move_to(&network, "d3", SENSORS);
    let (last, _) = archived(&network, "d3", "t3");

    let is_named = remarks(&network, "t3", first, last).contains("What d1 logged");
    let is_incomplete = history(&network, "t3", first, last)["incomplete"] == true;
    assert!(is_named && is_incomplete, "the stay is left out without a word");
    assert!(String::from_utf8_lossy(&with_archive(&network, &["record", "t3"]).stderr).contains("What d1 logged"));
    let text = report(&network, "t3", first, last);
    assert!(text.contains("or is missing") && !text.contains("100.00%"), "{text}");

    relays.iter().for_each(|relay| relay.set(Flow::Open));
    eventually("the reading is archived", || report(&network, "t3", first, last).contains("Greatest 25").then_some(()));
    await_past(&network, "d1", "archived_to", now());
    assert_eq!(remarks(&network, "t3", first, last), "");
    assert_eq!(history(&network, "t3", first, last)["incomplete"], Value::Null);
}

/// `t3` is moved to `d1`, which new roots begin without. That depot is cut off, and logs 25 °C. `report` is given no root or fleet.
fn a_stay_under_new_roots_is_named_while_its_depot_is_away(renew: fn(&mut Network), end: fn(&mut Network)) {
    let mut network = Network::start_with(write_fleet, &QUICK);
    let relays = network.relay("d1", ["h1", "h2"]);
    let (first, _) = archived(&network, "d3", "t3");
    succeeded(network.cli("r1", &["backup", "saved"]));
    move_to(&network, "d1", &SENSORS.replace("t3,d3", "t3,d1"));
    archived(&network, "d1", "t3");
    succeeded(network.cli("r1", &["backup", "newer"]));
    renew(&mut network);
    await_past(&network, "d1", "archived_to", now());
    relays.iter().for_each(|relay| relay.set(Flow::Cut));
    network.await_source("d1", "is stale", |source| source["stale"] == true);
    assert_eq!(send(&network, "d1", "t3", now(), 25.0)["accepted"], 1);
    end(&mut network);
    let last = now();
    ["d2", "d3"].into_iter().for_each(|depot| drop(await_past(&network, depot, "archived_to", last)));
    eventually("the stay is doubted", || report(&network, "t3", first, last).contains("or is missing").then_some(()));

    relays.iter().for_each(|relay| relay.set(Flow::Open));
    await_past(&network, "d1", "archived_to", last);
    let text = report(&network, "t3", first, last);
    assert!(text.contains("Greatest 25") && !text.contains("or is missing"), "{text}");
}

fn move_to_a_third_depot(network: &mut Network) {
    move_to(network, "d2", &SENSORS.replace("t3,d3", "t3,d2"));
    archived(network, "d2", "t3");
}

#[test]
fn a_stay_between_a_restore_and_a_move_to_a_third_depot_is_named_while_its_depot_is_away() {
    a_stay_under_new_roots_is_named_while_its_depot_is_away(restore, move_to_a_third_depot);
}

#[test]
fn so_is_a_stay_between_a_restore_and_the_sensors_retirement() {
    a_stay_under_new_roots_is_named_while_its_depot_is_away(restore, |network| {
        applied(network, DEPOTS, &without(SENSORS, "t3"));
    });
}

#[test]
fn so_is_a_stay_between_founding_the_roots_anew_and_a_move() {
    let found_anew = |network: &mut Network| {
        network.node_mut("r1").command.push("--trust-disk".into());
        network.wipe("r1");
        network.empty_vault();
        network.restart("r1");
        crate::roots::rolling_forward::accept_epoch(network);
    };
    a_stay_under_new_roots_is_named_while_its_depot_is_away(found_anew, move_to_a_third_depot);
}

#[test]
fn so_is_a_stay_between_two_restores() {
    a_stay_under_new_roots_is_named_while_its_depot_is_away(restore, |network| {
        restore_from(network, "newer");
        await_past(network, "d3", "archived_to", now());
        move_to_a_third_depot(network);
    });
}

#[test]
fn a_move_that_is_applied_again_before_restored_roots_have_a_hub_leaves_a_history_whole() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    let sensors = SENSORS.replace("t3,d3", "t3,d1");
    archived(&network, "d3", "t3");
    succeeded(network.cli("r1", &["backup", "saved"]));
    move_to(&network, "d1", &sensors);
    archived(&network, "d1", "t3");
    await_past(&network, "d3", "archived_to", now());
    network.kill("d3");
    let [(first, _), (last, _)] = [(); 2].map(|()| archived(&network, "d1", "t3"));
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    restore(&mut network);
    network.await_ready("r1");
    applied(&network, DEPOTS, &sensors);
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    await_past(&network, "d1", "archived_to", now());
    // The roots rightly doubt it until a hub has stored their moves. `d3` stays dead, so a doubt that rested on it would never end.
    eventually("the history is whole", || {
        history(&network, "t3", first, last + 1)["incomplete"].is_null().then_some(())
    });
}

/// A gateway may fall back to it.
#[test]
fn a_depot_that_has_not_heard_of_a_move_is_doubted_until_it_is_retired() {
    for args in [&QUICK[..], &["--no-archive"]] {
        let mut network = Network::start_with(write_fleet, args);
        let sensors = SENSORS.replace("t3,d3", "t3,d1");
        await_past(&network, "d3", "covered_to", network.log("d3", "t3", 4.0));
        network.kill("d3");
        move_to(&network, "d1", &sensors);
        let first = network.log("d1", "t3", 4.0);
        await_past(&network, "d1", "covered_to", first + 1000);
        let last = network.log("d1", "t3", 4.0);
        await_past(&network, "d1", if args == QUICK { "archived_to" } else { "covered_to" }, last + 1);
        let is_incomplete = || history(&network, "t3", first + 1, last + 1)["incomplete"] == true;
        let is_doubted = || report(&network, "t3", first + 1, last + 1).contains("or is missing");
        assert!(is_incomplete() && (args != QUICK || is_doubted()));

        applied(&network, &without(DEPOTS, "d3"), &without(&sensors, "d3"));
        if args == QUICK {
            let [(from, _), (to, _)] = [(); 2].map(|()| archived(&network, "d1", "t3"));
            eventually("the doubt ends", || {
                (!report(&network, "t3", from + 1, to + 1).contains("or is missing")).then_some(())
            });
            assert!(is_doubted(), "it may have taken readings until it was retired");
        } else {
            eventually("the doubt ends", || (!is_incomplete()).then_some(()));
        }
    }
}

/// The archive has that depot's retirement, but from before the sensor came to it.
#[test]
fn a_depot_that_is_retired_again_after_a_restore_casts_no_doubt_on_later_periods() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    let sensors = without(SENSORS, "d3");
    applied(&network, &without(DEPOTS, "d3"), &sensors);
    succeeded(network.cli("r1", &["backup", "saved"]));
    network.kill("d3");
    move_to(&network, "d1", &SENSORS.replace("t1,d1", "t1,d3"));
    let is_doubted = |network: &Network, from, to| report(network, "t1", from, to).contains("or is missing");
    await_past(&network, "d1", "archived_to", now() + 2000);
    restore(&mut network);
    let retire = || crate::fleet_changes::apply(&network, &without(DEPOTS, "d3"), &sensors, &["--yes"]);
    eventually("the roots have heard every hub, and take a change", || retire().status.success().then_some(()));
    await_past(&network, "d1", "covered_to", now() + 2000);
    let first = network.log("d1", "t1", 4.0);
    await_past(&network, "d1", "covered_to", first + 1000);
    let last = network.log("d1", "t1", 4.0);
    await_past(&network, "d1", "archived_to", last + 1);
    eventually("the doubt ends", || (!is_doubted(&network, first + 1, last + 1)).then_some(()));
}

#[test]
fn an_export_does_not_take_readings_at_an_earlier_depot_for_trimmed_ones() {
    let network = Network::start_with(write_fleet, &QUICK);
    let from = network.log("d3", "t3", 1.0) + 1000;
    await_past(&network, "d3", "covered_to", from);
    move_to(&network, "d1", &SENSORS.replace("t3,d3", "t3,d1"));
    let last = network.log("d1", "t3", 2.0);
    for depot in ["d1", "d3"] {
        await_past(&network, depot, "archived_to", last + 1000);
    }
    let (from, folder) = (from.to_string(), network.path("network"));
    let args = ["export", "readings", "t3", "--from", &from, "--network", folder.to_str().unwrap()];
    let export = crate::common::tiertrack(args);
    let warns = String::from_utf8_lossy(&export.stderr).contains("trimmed");
    assert_eq!(succeeded(export).lines().count(), 2);
    assert!(!warns, "a whole export warns of trimming");
}

/// The export is whole as far as the sensor's first depot goes, and the second has trimmed what came next.
#[test]
fn an_export_warns_of_what_a_later_depot_has_trimmed() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    network.node_mut("d1").command.push("--retention=1s".into());
    network.restart("d1");
    await_past(&network, "d1", "covered_to", now() + 1000);
    let (day, start) = (86_400_000, now() - 10 * 86_400_000);
    await_past(&network, "d3", "archived_to", send(&network, "d3", "t3", start, 4.0)["logged_at"].as_i64().unwrap());
    move_to(&network, "d1", &SENSORS.replace("t3,d3", "t3,d1"));
    // Each batch fills a segment, and is older than the next by more than the day that is kept for `for`.
    for time in [1, 3, 5].map(|days| start + days * day) {
        let kept_at = send(&network, "d1", "t3", time, 25.0)["logged_at"].as_i64();
        network.await_source("d1", "counts it", |it| it["covered_to"].as_i64() > kept_at && it["pending"] == 0);
        let batch = Value::from_iter((0..150_000).map(|n| json!({"sensor": "t1", "time": time + n, "value": 4.0})));
        assert_eq!(network.api("d1").post("/api/v1/readings", &batch).unwrap()["accepted"], 150_000);
    }
    await_past(&network, "d1", "archived_to", now());
    let folder = network.path("network");
    let export = || crate::common::tiertrack(["export", "readings", "t3", "--network", folder.to_str().unwrap()]);
    // A depot trims its log once a minute.
    let is_trimmed = || succeeded(export()).lines().count() < 5;
    for time in [now() + 25_000, now() + 50_000] {
        eventually("it has had its chance", || (now() > time || is_trimmed()).then_some(()));
    }
    eventually("the first batch is dropped", || is_trimmed().then_some(()));
    assert!(
        String::from_utf8_lossy(&export().stderr).contains("trimmed"),
        "an export is silent about trimmed readings"
    );
}

/// Puts the root back from the backup `saved`.
fn restore(network: &mut Network) {
    restore_from(network, "saved");
}

fn restore_from(network: &mut Network, backup: &str) {
    network.wipe("r1");
    network.empty_vault();
    let (data, tls) = (network.node("r1").data.to_str().unwrap(), network.node("r1").tls.to_str().unwrap());
    succeeded(
        network.cli("r1", &["restore", backup, "--name", "r1", "--data", data, "--tls", tls, "--let-coverage-go-back"]),
    );
    network.restart("r1");
}

/// That depot is off, so only the archive has the reading.
#[test]
fn a_history_has_a_stay_that_began_after_the_backup() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    let (first, _) = archived(&network, "d3", "t3");
    succeeded(network.cli("r1", &["backup", "saved"]));
    move_to(&network, "d1", &SENSORS.replace("t3,d3", "t3,d1"));
    let warm = now() + 1500;
    await_past(&network, "d1", "archived_to", send(&network, "d1", "t3", warm, 25.0)["logged_at"].as_i64().unwrap());
    network.kill("d1");
    restore(&mut network);
    await_past(&network, "d3", "covered_to", now());
    let points =
        network.api("r1").get(&format!("/api/v1/history?sensor=t3&from={first}&to={}", warm + 1)).unwrap()["points"]
            .take();
    assert!(points.as_array().unwrap().iter().any(|point| point["max"] == 25.0), "{points}");
}

#[test]
fn with_no_archive_a_history_is_incomplete_from_before_its_sensor_moved() {
    let network = Network::start_with(write_fleet, &["--no-archive"]);
    let first = network.log("d3", "t3", 25.0);
    move_to(&network, "d1", &SENSORS.replace("t3,d3", "t3,d1"));
    let last = network.log("d1", "t3", 4.0);
    assert_eq!(history(&network, "t3", first - MINUTE, last + 1)["incomplete"], true);
    assert_eq!(history(&network, "t3", last - 1, last + 1)["incomplete"], Value::Null);
}
