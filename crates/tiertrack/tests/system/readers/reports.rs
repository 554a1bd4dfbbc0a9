//! Single stories of `report`.

use std::ops::Range;

use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};
use tiertrack_protocol::rejections::Reason;
use tiertrack_query::{Record, Time};

use super::past::{MINUTE, Past, assert_has, hour, steady};
use crate::common::{RUNTIME, tiertrack};

const DEPOT_HEADER: &str = "tiertrack-depot";
const ACME: &str = "sensor,depot,customer,period s,d0,acme,15m";
const BULK: &str = "sensor,depot,customer,period s,d0,bulk,15m";

/// From 9 to 30 degrees in these hours, with one note.
fn excursion(hours: Range<i64>) -> Value {
    json!({"rule": "heat", "start": hour(hours.start), "end": hour(hours.end), "cut": false, "min": 9, "max": 30,
        "acknowledgements": [{"by": "annika", "at": 0, "note": "Stock destroyed"}]})
}

/// A root that lists these for a token with those labels.
fn root_with(excursions: &[Value], only: Value) -> Router {
    Router::new()
        .route("/api/v1/excursions", get(Json(json!({"next": null, "excursions": excursions}))))
        .route("/api/v1/whoami", get(Json(json!({"name": "ben", "role": "view", "only": only}))))
}

/// Its URL, and a token's file.
fn serve(node: Router) -> (String, tempfile::NamedTempFile) {
    let listener = RUNTIME.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let (url, token) = (format!("http://{}", listener.local_addr().unwrap()), tempfile::NamedTempFile::new().unwrap());
    RUNTIME.spawn(axum::serve(listener, node).into_future());
    std::fs::write(&token, "token").unwrap();
    (url, token)
}

fn report_from(node: Router, past: &Past, subject: [&str; 2], period: &Range<Time>) -> Vec<String> {
    let (url, token) = serve(node);
    past.report(&[subject, ["--url", &url], ["--token-file", token.path().to_str().unwrap()]].concat(), period)
}

/// The only section of one customer's report, with a root that lists an excursion in these hours.
fn with_excursion(past: &Past, customer: &str, hours: Range<i64>, period: &Range<Time>) -> String {
    let (root, label) = (root_with(&[excursion(hours)], json!({})), format!("customer={customer}"));
    let [section] = report_from(root, past, ["--label", &label], period).try_into().unwrap();
    section
}

/// It reads 30 for four hours, and then 9 for four more, as the fleet has it next.
fn handed_over(next: &str) -> Past {
    let mut past = Past::new(ACME);
    past.upload("s", hour(4) - 1, steady(0..4, 30));
    past.apply(hour(4), next);
    past.upload("s", hour(8), steady(4..8, 9));
    past
}

#[test]
fn a_report_quotes_no_note_that_may_be_another_customers() {
    let (mut past, whole) = (handed_over(BULK), hour(0)..hour(8));
    past.archive_to(hour(8));
    for (customer, own) in [("acme", 1..3), ("bulk", 5..7)] {
        let section = with_excursion(&past, customer, 3..6, &whole);
        assert!(!section.contains("Stock") && !section.contains("annika"), "{section}");
        assert_has(&section, &["Excursions: 1", "in this section 1970-01-01 00:00:00 Withheld"]);
        assert_has(&with_excursion(&past, customer, own, &whole), &["annika", "Stock destroyed"]);
    }
}

/// Whether a customer's report on these hours quotes the note. The root has the sensor as its `owner`'s now.
fn quotes(past: &Past, customer: &str, hours: Range<i64>, excursion: Value, owner: &str) -> bool {
    let sensors = Json(json!({"sensors": [{"labels": {"customer": owner}}]}));
    let root = root_with(&[excursion], json!({})).route("/api/v1/sensors", get(sensors));
    let (label, period) = (format!("customer={customer}"), hour(hours.start)..hour(hours.end));
    let [section] = report_from(root, past, ["--label", &label], &period).try_into().unwrap();
    assert_has(&section, &["Excursions: 1"]);
    assert_eq!(section.contains("annika"), section.contains("Stock"));
    section.contains("Stock")
}

fn open_since(start: i64) -> Value {
    let mut open = excursion(start..start);
    open["end"] = Value::Null;
    open
}

#[test]
fn a_report_quotes_a_customers_own_note_on_an_excursion_that_reaches_beyond_its_period() {
    let mut past = handed_over(BULK);
    past.archive_to(hour(8));
    assert!(quotes(&past, "bulk", 0..7, open_since(5), "bulk"));
    assert!(quotes(&past, "bulk", 0..6, excursion(5..7), "bulk"));
    assert!(quotes(&past, "bulk", 6..8, excursion(4..7), "bulk"));
    assert!(quotes(&past, "acme", 0..2, excursion(1..3), "bulk"));
}

#[test]
fn a_report_quotes_no_note_of_an_excursion_that_may_be_anothers_beyond_its_period() {
    let mut past = handed_over(BULK);
    past.archive_to(hour(8));
    assert!(!quotes(&past, "acme", 0..2, excursion(1..5), "bulk"));
    assert!(!quotes(&past, "acme", 0..2, excursion(1..4), "bulk"), "the next owner's reading ended it");
    assert!(!quotes(&past, "acme", 0..2, open_since(1), "acme"), "it has been another's in between");
    assert!(!quotes(&past, "bulk", 6..8, excursion(3..7), "bulk"));
    assert!(!quotes(&past, "bulk", 0..7, open_since(5), "next"), "the archive has yet to hear of a handover");
    let mut noted_lately = open_since(5);
    noted_lately["acknowledgements"][0]["at"] = hour(9).into();
    assert!(!quotes(&past, "bulk", 0..7, noted_lately, "bulk"), "it may have been handed over and back since");

    for is_archived in [true, false] {
        let mut past = Past::new(ACME);
        past.upload("s", hour(2) - 1, steady(0..2, 30));
        past.archive_to(hour(2));
        past.apply(hour(4), BULK);
        past.upload("s", hour(5), steady(2..4, 30));
        if is_archived {
            past.archive_to(hour(8));
        }
        assert!(!quotes(&past, "acme", 0..2, excursion(1..3), "bulk"), "its end was uploaded under the next owner");
    }
}

#[test]
fn a_report_does_not_deny_a_retired_sensors_excursions_once_its_tokens_column_is_gone() {
    for (column, count) in [("customer", "Excursions: 0"), ("client", "Excursions: unknown")] {
        let mut past = Past::new(&format!("{ACME} t,d0,acme,15m"));
        past.upload("s", hour(4) - 1, steady(0..4, 30));
        past.apply(hour(4), "sensor,depot,customer,period t,d0,acme,15m");
        past.apply(hour(5), &format!("sensor,depot,{column},period t,d0,acme,15m u,d0,acme,15m"));
        past.archive_to(hour(8));
        let root = root_with(&[], json!({"customer": "acme"}));
        assert_has(&report_from(root, &past, ["--sensor", "s"], &(hour(0)..hour(4)))[0], &[count]);
    }
}

#[test]
fn a_report_has_no_rejected_value_that_may_be_another_customers() {
    let (mut past, reason) = (handed_over(BULK), Reason::InvalidValue as u8);
    let (first, last) = (hour(4) - MINUTE, hour(4) + MINUTE);
    past.note(
        "d0",
        hour(8),
        Record::Rejected { sensor: 1, reason, count: 3, first, last, least: 0, greatest: 777_000 },
    );
    past.archive_to(hour(8));
    assert_has(&past.report(&["--sensor", "s"], &(hour(0)..hour(8)))[1], &["0 to 777"]);
    let [section] = past.report(&["--label", "customer=bulk"], &(hour(0)..hour(8))).try_into().unwrap();
    assert!(section.contains("Withheld") && !section.contains("777"), "{section}");
}

#[test]
fn a_report_does_not_deny_excursions_that_its_token_cannot_see() {
    let (by_name, whole) = (["--sensor", "s"], hour(0)..hour(8));
    let counts = |sections: Vec<String>| {
        let count = |it: &String| it.split("Excursions: ").nth(1).unwrap().split(" Rule").next().unwrap().to_owned();
        Vec::from_iter(sections.iter().map(count))
    };
    let lacks = |count, only| format!("{count} Some may be missing, since the token sees only sensors with {only}.");
    let [mut relabelled, mut moved] = [BULK, &ACME.replace("d0", "d1")].map(handed_over);
    relabelled.archive_to(hour(8));
    moved.archive_to(hour(8));

    let found = report_from(root_with(&[], json!({"customer": "bulk"})), &relabelled, by_name, &whole);
    assert_eq!(counts(found), [lacks("unknown", "customer=bulk"), "0".into()]);
    let at_d1 = || root_with(&[excursion(5..6)], json!({"depot": "d1"}));
    assert_eq!(counts(report_from(at_d1(), &moved, by_name, &whole)), [lacks("at least 1", "depot=d1")]);
    assert_eq!(counts(report_from(at_d1(), &moved, ["--depot", "d1"], &whole)), ["1"]);
    assert_eq!(counts(report_from(root_with(&[], json!({"sensor": "s"})), &moved, by_name, &whole)), ["0"]);

    let depot = root_with(&[], json!({})).route("/-/healthy", get(([(DEPOT_HEADER, "d1")], "")));
    assert_has(&report_from(depot, &moved, by_name, &whole)[0], &["Excursions: unknown", "a depot was asked"]);
}

#[test]
fn an_excursion_whose_values_the_root_withholds_has_those_of_its_section() {
    let (mut past, mut narrowed) = (handed_over(BULK), excursion(3..6));
    past.archive_to(hour(8));
    (narrowed["min"], narrowed["max"]) = (Value::Null, Value::Null);
    narrowed["acknowledgements"] = json!([{"by": "", "at": 0, "note": ""}]);
    let root = root_with(&[narrowed], json!({"customer": "bulk"}));
    let sections = report_from(root, &past, ["--sensor", "s"], &(hour(0)..hour(8)));
    assert_has(&sections[1], &["9 to 9 in this section 1970-01-01 00:00:00 Withheld"]);
}

#[test]
fn days_that_were_uploaded_after_a_relabel_are_a_gap_for_the_former_owner() {
    // The first two are of days before the network began.
    for (start, uploaded, on_record) in
        [(-240, 72, "30.00%"), (-240, 0, "No readings in this period"), (0, 72, "30.00%")]
    {
        let (mut past, end) = (Past::new(ACME), start + 240);
        past.upload("s", hour(72), steady(start..start + uploaded, 4));
        past.apply(hour(241), BULK);
        past.upload("s", hour(242), steady(start + uploaded..end, 9));
        past.archive_to(hour(243));
        let section = with_excursion(&past, "acme", start + 100..end, &(hour(start)..hour(end)));
        assert_has(&section, &[on_record, "logged under other labels", "None of its readings is in this section"]);
        assert!(!section.contains("9 to 30") && !section.contains("Stock"), "{section}");
    }
}

#[test]
fn a_report_has_no_value_of_the_last_customers() {
    let mut past = Past::new(ACME);
    past.upload("s", hour(2), steady(0..2, 30).chain([(hour(2), 30)]));
    past.apply(hour(2) + MINUTE, BULK);
    past.upload("s", hour(4), steady(2..3, 9).skip(1).chain(steady(3..4, 4)));
    past.archive_to(hour(4));
    let section = with_excursion(&past, "bulk", 0..3, &(hour(2) + 2 * MINUTE..hour(4)));
    assert_has(&section, &["Greatest 9 ", "Time above 8 45 min", "9 to 9 in this section"]);
    let section = with_excursion(&past, "acme", 0..3, &(hour(0)..hour(4)));
    assert_has(
        &section,
        &[
            "30 to 30 in this section",
            "to 2026-12-01 02:15:00. For the rest of the period, its readings have other labels",
        ],
    );
}

#[test]
fn a_depots_report_has_what_a_new_logger_uploaded_of_the_time_before() {
    let mut past = Past::new(ACME);
    past.apply(hour(25), &format!("{ACME} new,d0,acme,15m spare,d0,acme,15m"));
    past.upload("new", hour(26), steady(0..24, 15));
    past.archive_to(hour(27));
    let [new, old] = past.report(&["--depot", "d0"], &(hour(0)..hour(24))).try_into().unwrap();
    assert_has(&new, &["new depot d0", "Readings 96 Period on record 100.00%"]);
    assert_has(&old, &["s depot d0", "No readings in this period"]);
    let [new, _, spare] = past.report(&["--depot", "d0"], &(hour(0)..hour(27))).try_into().unwrap();
    assert_has(&new, &["3 h 15 min in gaps"]);
    assert_has(&spare, &["covers only 2026-12-02 01:00:00 to"]);
}

#[test]
fn a_depots_report_has_a_moved_sensor_for_just_the_time_that_it_was_there() {
    let mut past = Past::new(ACME);
    past.upload("s", hour(4) - 1, steady(0..4, 4));
    past.apply(hour(4), &ACME.replace("d0", "d1"));
    past.upload("s", hour(10) - 1, steady(6..10, 12));
    past.apply(hour(10), ACME);
    past.upload("s", hour(12), steady(10..12, 5));
    past.archive_to(hour(12));
    let at_d0 =
        ["Greatest 5 ", "Readings 24 Period on record 100.00%", "For 6 h 0 min in between, it was not at this depot"];
    let at_d1 = ["Least 12 ", "2 h 0 min in gaps", "covers only 2026-12-01 04:00:00 to 2026-12-01 10:00:00"];
    for (depot, expected) in [("d0", at_d0), ("d1", at_d1)] {
        for subject in [["--depot", depot], ["--label", &format!("depot={depot}")]] {
            let [section] = past.report(&subject, &(hour(0)..hour(12))).try_into().unwrap();
            assert_has(&section, &expected);
        }
    }
}

/// A depot joins rejections that are days apart if it has very many. Release 0.4.0 always did.
#[test]
fn a_gap_is_blamed_on_rejections_only_if_one_is_known_to_be_of_its_time() {
    let stories = [
        (2, hour(1), "The depot logged nothing from it at that time. Excursions"),
        (3, hour(1), "may be of that time. Rejected readings, which are in no figure above: up to 1"),
        (
            2,
            hour(31),
            "The depot rejected readings of that time. They are listed below. Rejected readings, which are in no figure above: 1",
        ),
    ];
    for (count, first, expected) in stories {
        let (mut past, reason) = (Past::new(ACME), Reason::InvalidValue as u8);
        past.upload("s", hour(72), steady(0..30, 4).chain(steady(35..72, 4)));
        past.note(
            "d0",
            hour(72),
            Record::Rejected { sensor: 0, reason, count, first, last: hour(70), least: 0, greatest: 0 },
        );
        past.archive_to(hour(72));
        assert_has(&past.report(&["--sensor", "s"], &(hour(24)..hour(48)))[0], &[expected]);
    }
}

/// A root with no excursions, for which a depot has read runs without a part of its log in these hours.
fn root_lacking(depot: &str, hours: Range<i64>) -> Router {
    let list = json!({"next": null, "excursions": [], "lacking": {depot: [hour(hours.start), hour(hours.end)]}});
    Router::new()
        .route("/api/v1/excursions", get(Json(list)))
        .route("/api/v1/whoami", get(Json(json!({"name": "ben", "role": "view"}))))
}

#[test]
fn a_report_warns_of_any_run_that_may_be_missing_from_it_however_far_that_reaches() {
    // The sensor reads only for an hour at a time, as a door might. A run may stand in between.
    let mut past = Past::new(ACME);
    [0, 100, 200].into_iter().for_each(|at| past.upload("s", hour(at + 1), steady(at..at + 1, 4)));
    past.archive_to(hour(300));
    let warns = |depot, lacks: Range<i64>, at: i64| {
        let sections = report_from(root_lacking(depot, lacks), &past, ["--sensor", "s"], &(hour(at)..hour(at + 1)));
        assert_ne!(sections[0].contains("d0 still owes, or lacked, a part"), sections[0].contains("Excursions: 0"));
        sections[0].contains("Excursions: unknown")
    };
    assert!(warns("d0", 99..102, 100) && !warns("d1", 99..102, 100));
    assert!(warns("d0", 2..3, 100) && warns("d0", 198..199, 100), "it read nothing in between");
    assert!(!warns("d0", 2..3, 200) && !warns("d0", 198..199, 0), "its readings in between part the two");
}

#[test]
fn the_command_says_what_the_list_lacks() {
    let (url, token) = serve(root_lacking("d0", 2..3));
    let output = tiertrack(["excursions", "--url", &url, "--token-file", token.path().to_str().unwrap()]);
    let said = "this may lack excursions of d0 around 2026-12-01T02:00:00";
    assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains(said), "{output:?}");
}
