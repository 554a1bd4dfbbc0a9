//! Single stories of `ask`, `rules test` and `export parquet`.

use std::ops::Range;

use tiertrack_query::{Doubt, Reading, Record, Resolved};

use super::past::{MINUTE, Past, assert_has, exported, hour, steady};

/// The lines of the runs, with the times cut down to the day and hour.
fn runs(past: &Past, when: &str, held_for: &str, hours: Range<i64>) -> Vec<String> {
    let (csv, _) =
        past.run(&["rules", "test", "--when", when, "--for", held_for], &(hour(hours.start)..hour(hours.end)));
    csv.lines().skip(1).map(|line| line.replace("2026-12-", "").replace(":00:00.000Z", "")).collect()
}

#[test]
fn a_loggers_silence_confirms_a_run_only_once_an_upload_is_overdue() {
    // An earlier release stored the same founding without the last column.
    let mut past = Past::new("sensor,depot,period s,d0,15m");
    past.found("sensor,depot,period,uploads_every s,d0,15m,6h");
    past.upload("s", hour(20), steady(0..2, 4).chain([(hour(2), 9)]));
    past.archive_to(hour(26));
    assert_eq!(runs(&past, "value > 8", "30m", 0..3), [""; 0]);
    past.archive_to(hour(27));
    assert_eq!(runs(&past, "value > 8", "30m", 0..3), ["s,d0,01T02,,9,9"]);
}

#[test]
fn a_relabel_ends_a_run_whether_or_not_a_reading_follows() {
    let (mut past, when) = (Past::new("sensor,depot,line s,d0,vaccines"), "line = 'vaccines' AND value > 8");
    past.upload("s", hour(2), steady(0..2, 9));
    past.apply(hour(3), "sensor,depot,line s,d0,dairy");
    past.archive_to(hour(4));
    assert_eq!(runs(&past, when, "1h", 0..4), ["s,d0,01T00,01T03,9,9"]);
    assert_eq!(runs(&past, when, "1h", 3..4), [""; 0]);
    past.apply(hour(5), "sensor,depot,line s,d0,vaccines");
    past.upload("s", hour(8), steady(6..8, 10));
    past.archive_to(hour(8));
    assert_eq!(runs(&past, when, "1h", 0..8), ["s,d0,01T00,01T03,9,9", "s,d0,01T06,,10,10"]);
    assert_eq!(runs(&past, "value > 8", "1h", 0..8), ["s,d0,01T00,,9,10"]);
}

#[test]
fn a_run_from_long_before_is_found_though_the_reading_that_ends_it_has_other_labels() {
    let mut past = Past::new("sensor,depot,line s,d0,vaccines");
    past.upload("s", hour(2), steady(0..2, 9));
    past.apply(hour(12), "sensor,depot,line s,d0,dairy");
    past.upload("s", hour(13), [(hour(11), 4)]);
    past.archive_to(hour(13));
    assert_eq!(runs(&past, "line = 'vaccines' AND value > 8", "1h", 10..12), ["s,d0,01T00,01T11,9,9"]);
}

#[test]
fn a_run_that_is_open_at_a_depot_that_went_off_is_listed_whole() {
    let mut past = Past::new("sensor,depot s,d0");
    past.upload("s", hour(12), steady(0..1, 25).chain(steady(1..12, 9)));
    past.archive_to(hour(12));
    for held_for in ["30m", "3h"] {
        assert_eq!(runs(&past, "value > 8", held_for, 13..14), ["s,d0,01T00,,9,25"]);
    }
}

#[test]
fn a_loss_within_a_run_is_named_though_it_is_outside_the_period() {
    let mut past = Past::new("sensor,depot s,d0");
    past.lose("d0", hour(2), hour(4));
    past.upload("s", hour(12), steady(0..2, 9).chain(steady(4..12, 9)));
    past.archive_to(hour(12));
    let (_, remarks) = past.run(&["rules", "test", "--when", "value > 8", "--for", "10h"], &(hour(10)..hour(11)));
    assert_has(&remarks, &["What d0 logged from 2026-12-01T02:00:00.001Z", "was lost"]);
}

#[test]
fn a_new_column_neither_ends_a_stay_again_nor_joins_it_to_a_later_one() {
    let mut past = Past::new("sensor,depot s,d0");
    past.upload("s", hour(2), steady(0..2, 9));
    past.apply(hour(3), "sensor,depot s,d1");
    past.apply(hour(4), "sensor,depot s,d0");
    past.upload("s", hour(6), steady(5..6, 10));
    past.apply(hour(7), "sensor,depot,line s,d0,dairy");
    past.upload("s", hour(8), steady(7..8, 10));
    past.archive_to(hour(9));
    assert_eq!(runs(&past, "value > 8", "1h", 0..9), ["s,d0,01T00,01T03,9,9", "s,d0,01T05,,10,10"]);
}

#[test]
fn a_renamed_column_does_not_give_a_former_owners_readings_to_the_present_one() {
    let mut past = Past::new("sensor,depot,client s,d0,acme");
    past.upload("s", hour(1), steady(0..1, 25));
    past.apply(hour(2), "sensor,depot,client s,d0,bulk");
    past.upload("s", hour(4), steady(3..4, 4));
    past.apply(hour(5), "sensor,depot,customer s,d0,bulk");
    past.archive_to(hour(6));
    let sql = "SELECT customer, max(value) AS most FROM readings GROUP BY customer";
    assert_eq!(past.run(&["ask", sql], &(hour(0)..hour(6))).0, "customer,most\n,25\nbulk,4\n");
}

#[test]
fn every_command_names_a_depot_that_has_not_heard_of_a_move_and_no_longer_one_that_is_retired() {
    let mut past = Past::new("sensor,depot truck,d0 gone,d2");
    past.upload("truck", hour(1), steady(0..1, 4));
    past.upload("gone", hour(1), steady(0..1, 4));
    past.archive_to(hour(1));
    past.cut_off("d0");
    past.close("d2", hour(1) + 1000, "sensor,depot truck,d1");
    past.upload("truck", hour(5), steady(3..5, 4));
    past.archive_to(hour(5));
    let stories = [
        ("truck", 3..4, "What d0 logged from 2026-12-01T03:00:00.000Z to 2026-12-01T03:59:59.999Z"),
        ("gone", 0..4, "What d2 logged from 2026-12-01T01:00:00.001Z to 2026-12-01T01:00:01.000Z"),
    ];
    for (sensor, hours, lacking) in stories {
        let when = format!("sensor = '{sensor}' AND value > 8");
        let sql = format!("SELECT count(*) FROM readings WHERE {when}");
        for command in [&["record", sensor][..], &["ask", &sql], &["rules", "test", "--when", &when, "--for", "5s"]] {
            let (_, remarks) = past.run(command, &(hour(hours.start)..hour(hours.end)));
            assert_eq!(remarks, format!("{lacking} is not archived yet, or is missing.\n"), "{command:?}");
        }
    }
}

/// What `record`, `ask`, `rules test` and `export parquet` all say of the sensor `s`.
fn common_remarks(past: &Past, hours: Range<i64>) -> String {
    let (lake, period) = (tempfile::tempdir().unwrap(), hour(hours.start)..hour(hours.end));
    let (_, remarks) = past.run(&["record", "s"], &period);
    for command in [
        &["ask", "SELECT count(*) FROM readings"][..],
        &["rules", "test", "--when", "value > 8", "--for", "5s"],
        &["export", "parquet", lake.path().to_str().unwrap()],
    ] {
        let (_, own) = past.run(command, &period);
        assert!(own.lines().filter(|it| !it.starts_with("Wrote")).eq(remarks.lines()), "{own}, not {remarks}");
    }
    remarks
}

#[test]
fn every_command_names_pending_readings_until_they_are_settled() {
    let mut past = Past::new("sensor,depot,period s,d0,15m");
    past.upload("s", hour(4), steady(0..2, 4).chain(steady(3..4, 4)));
    past.archive_to(hour(5));
    past.apply(hour(6), "sensor,depot,period s,d1,15m");
    // The second hour has counted at the first depot.
    for (time, value) in steady(2..3, 30_000).chain(steady(3..4, 4000)) {
        past.note("d1", hour(7), Record::Pending { reading: Reading { sensor: 0, time, value }, doubt: Doubt::Move });
    }
    past.archive_to(hour(8));
    let expected = "4 readings of s from 2026-12-01T02:00:00.000Z to 2026-12-01T02:45:00.000Z are pending at d1, and are left out.\n";
    assert_eq!(common_remarks(&past, 0..4), expected);
    assert_has(
        &past.report(&["--sensor", "s"], &(hour(0)..hour(4)))[0],
        &["in no figure: 4", "Readings of that time are pending"],
    );
    past.note(
        "d1",
        hour(300),
        Record::Resolved(Resolved { sensor: 0, kept_at: hour(7), first: hour(2), last: hour(4), count: 8 }),
    );
    past.archive_to(hour(301));
    assert_eq!(common_remarks(&past, 0..4), "");
}

#[test]
fn every_command_names_a_gap_that_a_lost_upload_may_have_left() {
    let mut past = Past::new("sensor,depot s,d0");
    past.upload("s", hour(2), steady(0..2, 4));
    past.archive_to(hour(20));
    past.lose("d0", hour(21), hour(22));
    past.archive_to(hour(23));
    assert_has(&common_remarks(&past, 0..4), &["Readings of s from", "may have been uploaded late"]);
    assert_eq!(common_remarks(&past, 0..2), "");
}

#[test]
fn the_labels_of_an_upgrade_that_was_undone_describe_nothing() {
    let fleet = |kind: &str| format!("sensor,depot,kind s,d0,{kind}");
    for first_try in ["food", "dairy", "fish", "meat"] {
        let mut past = Past::new(&fleet("empty"));
        past.apply(hour(1), &fleet(first_try));
        past.migrate(&fleet("empty"), &fleet("vaccine"));
        past.upload("s", hour(4), steady(3..4, 4));
        past.archive_to(hour(4));
        let (csv, _) = past.run(&["ask", "SELECT kind, count(*) FROM readings GROUP BY kind"], &(hour(0)..hour(4)));
        assert_eq!(csv, "kind,count(*)\nvaccine,4\n");
    }
}

#[test]
fn a_label_is_no_formula_and_takes_no_other_columns_name() {
    let mut past = Past::new("sensor,depot,window,max_c @s,d0,=1+1,-18");
    past.upload("@s", hour(1), steady(0..1, -5));
    past.archive_to(hour(1));
    let sql = r#"SELECT "window", max_c, min(value) AS least FROM readings GROUP BY "window", max_c"#;
    let (csv, _) = past.run(&["ask", sql, "--every", "1h"], &(hour(0)..hour(1)));
    assert_has(&csv, &["window,label_window,max_c,least\n", ",'=1+1,-18,-5\n"]);
    assert_eq!(runs(&past, "value > max_c", "5s", 0..1), ["'@s,d0,01T00,,-5,-5"]);
}

#[test]
fn exports_that_meet_or_overlap_within_a_day_leave_each_reading_once_with_duckdb() {
    let (mut past, lake) = (Past::new("sensor,depot s,d0"), tempfile::tempdir().unwrap());
    past.upload("s", hour(72), steady(0..72, 4));
    past.archive_to(hour(72));
    let mut asked = Vec::new();
    for hours in [8..32, 32..56, 1..3, 60..62, 30..34, 40..41, 8..32] {
        asked.push(hour(hours.start) + MINUTE..hour(hours.end) + MINUTE);
        past.run(&["export", "parquet", lake.path().to_str().unwrap()], asked.last().unwrap());
        let times = steady(0..72, 4).filter(|it| asked.iter().any(|period| period.contains(&it.0)));
        assert_eq!(
            exported(lake.path(), "epoch_ms(time)"),
            Vec::from_iter(times.map(|it| it.0.to_string())),
            "{hours:?}"
        );
    }
}

#[test]
fn a_late_reading_that_follows_a_relabel_does_not_break_the_run_that_it_falls_in() {
    let mut past = Past::new("sensor,depot,line s,d0,dairy");
    past.upload("s", hour(5), steady(0..4, 9).chain(steady(4..5, 4)).filter(|it| it.0 != hour(2)));
    past.apply(hour(6), "sensor,depot,line s,d0,meat");
    past.upload("s", hour(7), [(hour(2), 12)]);
    past.upload("s", hour(12), steady(8..12, 10));
    past.archive_to(hour(12));
    let found = runs(&past, "line IN ('dairy', 'meat') AND value > 8", "3h", 0..12);
    assert_eq!(found, ["s,d0,01T00,01T04,9,12", "s,d0,01T08,,10,10"]);
}

#[test]
fn a_renamed_column_describes_what_a_sensor_read_before_a_move_and_a_new_one_does_not() {
    for (column, text, rows) in [("", "", "customer,most\n,25\n"), (",client", ",acme", "customer,most\nacme,25\n")] {
        let mut past = Past::new(&format!("sensor,depot{column} s,d0{text}"));
        past.upload("s", hour(1), steady(0..1, 25));
        past.apply(hour(2), &format!("sensor,depot{column} s,d1{text}"));
        past.apply(hour(3), "sensor,depot,customer s,d1,acme");
        past.archive_to(hour(4));
        let sql = "SELECT customer, max(value) AS most FROM readings GROUP BY customer";
        assert_eq!(past.run(&["ask", sql], &(hour(0)..hour(4))).0, rows);
    }
}

#[test]
fn every_command_names_pending_readings_that_were_uploaded_a_month_late() {
    let mut past = Past::new("sensor,depot,period s,d0,15m");
    past.upload("s", hour(2), steady(0..2, 4));
    past.apply(hour(6), "sensor,depot,period s,d1,15m");
    past.archive_to(hour(700));
    let reading = Reading { sensor: 0, time: hour(1) + MINUTE, value: 30_000 };
    past.note("d1", hour(720), Record::Pending { reading, doubt: Doubt::Move });
    past.archive_to(hour(721));
    assert_has(&common_remarks(&past, 0..2), &["pending at d1"]);
}

fn without_its_newest_change_of_fleet() -> Past {
    let mut past = Past::new("sensor,depot,line good,d0,vaccines s,d1,empty");
    past.upload("good", hour(2), steady(0..2, 4));
    past.apply(hour(3), "sensor,depot,line good,d0,vaccines s,d1,vaccines");
    past.upload("s", hour(6), steady(4..6, 30));
    past.archive_to(hour(7));
    assert_eq!(past.problems(), 0);
    past.lose_newest_fleet();
    past
}

#[test]
fn verify_finds_that_the_newest_change_of_fleet_is_missing() {
    assert_ne!(without_its_newest_change_of_fleet().problems(), 0, "the archive passes");
}

#[test]
fn every_reader_names_log_whose_change_of_fleet_is_missing() {
    let past = without_its_newest_change_of_fleet();
    let (whole, remark) = (hour(0)..hour(7), "a change of fleet that the archive lacks");
    let ask = ["ask", "SELECT max(value) FROM readings WHERE line = 'vaccines'"];
    let rule = ["rules", "test", "--when", "line = 'vaccines' AND value > 8", "--for", "1m"];
    for hours_later in [0, 48, 48] {
        for command in [&ask[..], &rule] {
            assert_has(&past.run(command, &whole).1, &["d1", remark]);
            assert!(!past.run(command, &(hour(0)..hour(2))).1.contains("d1"));
        }
        assert_has(&past.run(&["report", "--label", "line=vaccines"], &whole).0, &[remark]);
        past.merge(hours_later);
    }
}
