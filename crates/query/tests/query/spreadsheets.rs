//! Fleet files as spreadsheets and people save them.

use std::fs;

use tempfile::TempDir;
use tiertrack_query::{
    Catalog, Fleet, FleetDiff, Founding, Queries, RuleText, StaleAfter, WrittenFleet, load_catalog, load_founded,
};

const DEPOTS: &str = "depot,hub,region\nleeds,north,yorkshire\nköln,süd,\"rhein, west\"\n";
const SENSORS: &str = "sensor,depot,kind,period\nfridge 1,leeds,temperature,15m\nfridge 2,köln,temperature,\n";
const QUERIES: &str = "[warm]\nsql = \"SELECT count(*) FROM latest WHERE kind = 'temperature'\"\nwithin = 0\n";
const RULES: &str = "[heat]\nwhen = \"kind = 'temperature' AND value > 8\"\nfor = '30m'\n";

fn folder(changed: &[(&str, &[u8])]) -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    let plain = [("depots.csv", DEPOTS), ("sensors.csv", SENSORS), ("queries.toml", QUERIES), ("rules.toml", RULES)];
    for (file, bytes) in plain.map(|(file, text)| (file, text.as_bytes())).iter().chain(changed) {
        fs::write(dir.path().join(file), bytes).unwrap();
    }
    dir
}

/// The fleet and its warnings, or else its problems.
fn read(file: &str, bytes: impl AsRef<[u8]>) -> Result<(Fleet, Vec<String>), Vec<String>> {
    let dir = folder(&[(file, bytes.as_ref())]);
    let prefix = format!("{}/", dir.path().display());
    let shorten = |lines: Vec<String>| lines.iter().map(|line| line.replace(&prefix, "")).collect();
    let founding = Founding::read(dir.path()).map_err(|problems| shorten(problems.0))?;
    let warnings = shorten(founding.warnings());
    Ok((founding.fleet, warnings))
}

fn utf16(text: &str, bytes: fn(u16) -> [u8; 2]) -> Vec<u8> {
    text.encode_utf16().flat_map(bytes).collect()
}

#[test]
fn every_ordinary_way_to_save_a_file_gives_the_same_fleet() {
    let plain = read("sensors.csv", SENSORS).unwrap();
    assert_eq!((plain.0.sensors.len(), &*plain.0.sensor_labels[1], plain.1.len()), (2, "period", 0));
    let texts = [
        SENSORS.replace(',', ";"),
        SENSORS.replace(',', "\t"),
        SENSORS.replace(',', "|"),
        SENSORS.replace("fridge 2", "\u{feff}Sensor,Depot,kind,period\nfridge 2"),
        SENSORS.replace(',', ", "),
        SENSORS.replace(',', "\u{a0} ;").replace('\n', " \r\n"),
        SENSORS.replace('\n', "\r"),
        SENSORS.replace("temperature", " \"temperature\"").replace("fridge 1", "\u{200b}fridge 1"),
        SENSORS.replace("sensor,depot", "Sensor,DEPOT").replace("period", "Period "),
        SENSORS.replace('\n', ",,\n") + ",,,,,\n   \n\n,\n",
        format!("sep=;\nCold stores;;;\n;;;\n{}", SENSORS.replace(',', ";")),
        ",kind,depot,,period,sensor\n,temperature,leeds,,15m,fridge 1\n,temperature,köln,,,fridge 2,,".to_owned(),
    ];
    let marked = format!("\u{feff}{}", SENSORS.replace(',', "\t"));
    let encoded = [marked.clone().into_bytes(), utf16(&marked, u16::to_le_bytes), utf16(&marked, u16::to_be_bytes)];
    for bytes in texts.map(String::into_bytes).into_iter().chain(encoded) {
        assert_eq!(read("sensors.csv", &bytes), Ok(plain.clone()), "{}", String::from_utf8_lossy(&bytes));
    }
    for text in ["Hub;Depot;region\nnorth ;leeds;yorkshire\nsüd;köln;rhein, west", &DEPOTS.replace("north", " north")]
    {
        assert_eq!(read("depots.csv", text), Ok(plain.clone()), "{text}");
    }
    assert_eq!(read("rules.toml", utf16(&format!("\u{feff}{RULES}"), u16::to_le_bytes)), Ok(plain));
}

#[test]
fn padding_makes_no_hub() {
    let (fleet, _) = read("depots.csv", format!("{DEPOTS}york,north ,\nhull, north,\n")).unwrap();
    assert_eq!(Vec::from_iter(fleet.hubs.iter().map(|hub| &*hub.name)), ["north", "süd"]);
    let (fleet, _) = read("hubs.csv", "Address;Hub\n n.example:1 ;north \n").unwrap();
    assert_eq!((fleet.hubs.len(), fleet.hubs[0].address.as_deref()), (2, Some("n.example:1")));
}

#[test]
fn what_cannot_be_read_for_certain_is_refused_with_its_line_and_cause() {
    let sensors = |from, to| ("sensors.csv", SENSORS.replace(from, to).into_bytes());
    let with_hub = |hub| ("depots.csv", format!("{DEPOTS}york,{hub},\n").into_bytes());
    let latin1 = SENSORS.chars().map(|character| character as u8).collect();
    let cases = [
        (("sensors.csv", latin1), 3, "not UTF-8"),
        (("sensors.csv", utf16(&SENSORS.replace('ö', "o"), u16::to_le_bytes)), 1, "not UTF-8"),
        (("sensors.csv", Vec::new()), 1, "is empty"),
        (sensors("sensor,depot", "name,site"), 1, "starts with `name,site,kind,period`"),
        (sensors("sensor,", "a,leeds,door,\nsensor,"), 1, "above the header"),
        (sensors(",period", ","), 2, "\"15m\" is in column 4, which has no name"),
        (sensors("15m", "\"15m"), 2, "quote here is not closed"),
        (sensors("15m", "1,5m"), 2, "has 5 fields; give it 4"),
        (
            sensors("period\nfridge 1,leeds,temperature,15m", "period \r\rfridge 1,leeds,temperature,never"),
            3,
            "`period` is",
        ),
        (sensors("period", "Valid min"), 2, "`valid_min` is \"15m\""),
        (("rules.toml", RULES.replace(" AND", "\u{a0}AND").into_bytes()), 2, "no-break space"),
        (("rules.toml", RULES.replace("heat", "'..'").into_bytes()), 1, "no URL can have this name"),
        (sensors("leeds", "Leeds"), 2, "differs from `leeds` only in capitals"),
        (with_hub("North"), 4, "hub `North` differs from `north` only in capitals"),
        (with_hub("north."), 4, "only in a full stop"),
        (with_hub("ｎｏｒｔｈ"), 4, "typed or encoded"),
        (with_hub("su\u{308}d"), 4, "typed or encoded"),
    ];
    for ((file, bytes), line, cause) in cases {
        let problems = read(file, bytes).unwrap_err();
        let [problem] = &problems[..] else { panic!("{problems:#?}") };
        assert!(problem.starts_with(&format!("{file}:{line}: ")) && problem.contains(cause), "{problem}");
    }
}

#[test]
fn a_joined_file_whose_header_differs_is_refused() {
    for more in [
        "depot,hub,country,region\nyork,north,uk,yorkshire",
        "Hub,Depot,region,country\nnorth,york,yorkshire,uk",
        "region,country,depot,hub\nyorkshire,uk,york,north",
        "depot,hub,region,owner\nyork,north,yorkshire,acme",
    ] {
        let first = "depot,hub,region,country\nleeds,north,yorkshire,uk\nköln,süd,rhein,de";
        let problems = read("depots.csv", format!("{first}\n{more}\n")).unwrap_err();
        assert!(problems[0].starts_with("depots.csv:4: this row is a second header"), "{problems:?}");
    }
    // One such name makes no header.
    assert!(read("depots.csv", format!("{DEPOTS}york,hub,yorkshire\n")).is_ok());
}

#[test]
fn a_label_that_a_rule_nearly_matches_is_named_with_its_line() {
    for (kind, how) in [("Temperature", "capitals"), ("temperature.", "a full stop")] {
        let (_, warnings) =
            read("sensors.csv", format!("{SENSORS}a,leeds,{kind},\nb,leeds,{kind},\nc,köln,{kind},\n")).unwrap();
        let expected = format!(
            "sensors.csv:4: `kind` is '{kind}' for sensor `a` and 2 more, which differs from 'temperature' only in {how}; \
             rule `heat` and 1 more tell them apart"
        );
        assert_eq!(warnings, [expected]);
    }
    let (_, warnings) = read("depots.csv", format!("{DEPOTS}york,north,Yorkshire\n")).unwrap();
    assert!(matches!(&warnings[..], [it] if it.starts_with("depots.csv:4: `region` is 'Yorkshire'")), "{warnings:?}");
}

#[test]
fn a_decimal_comma_is_read_in_a_valid_range_and_named_in_a_label() {
    let with_min = |min| read("sensors.csv", format!("sensor;depot;kind;valid_min\na;leeds;temperature;{min}\n"));
    let (fleet, _) = with_min("\u{2212}40,5").unwrap();
    let catalog = Catalog::found(&fleet, &Queries::new()).unwrap();
    assert_eq!(catalog.depots[0].sensors[0].profile().valid_min, Some(-40_500));
    assert!(
        with_min("1,200").unwrap_err()[0]
            .starts_with("sensors.csv:2: sensor `a`: `valid_min` is \"1,200\", whose comma")
    );

    let (sensors, rules) =
        ("sensor;depot;kind;max_c\na;leeds;temperature;8\nb;leeds;temperature;8,5\n", RULES.replace('8', "max_c"));
    let dir = folder(&[("sensors.csv", sensors.as_bytes()), ("rules.toml", rules.as_bytes())]);
    let warnings = Founding::read(dir.path()).unwrap().warnings();
    assert!(
        warnings[0].contains("sensors.csv:3: rule `heat`: label `max_c` is '8,5'") && warnings[0].ends_with("no comma")
    );
}

#[test]
fn a_rule_that_is_put_later_names_the_labels_that_it_nearly_matches() {
    let (fleet, _) = read("sensors.csv", format!("{SENSORS}a,leeds,Temperature,\n")).unwrap();
    let catalog = Catalog::found(&fleet, &Queries::new()).unwrap();
    let warnings = |when: &str| {
        catalog.rule_warnings(&RuleText { when: when.into(), held_for: "5s".into(), ..RuleText::default() })
    };
    let expected = "`kind` is 'Temperature' for sensor `a`, which differs from 'temperature' only in capitals";
    assert_eq!(warnings("kind IN ('door', 'temperature') AND value > 8"), [expected]);
    assert_eq!(warnings("kind IN ('Temperature', 'temperature') AND value > 8").len(), 0);
}

#[test]
fn a_label_named_uploads_every_stays_one_until_it_is_dropped() {
    let dir = |text: &str| {
        folder(&[("sensors.csv", format!("sensor,depot,kind,uploads_every\na,leeds,door,{text}\n").as_bytes())])
    };
    let written = |text: &str| WrittenFleet::read(dir(text).path()).unwrap().fleet;
    assert!(Founding::read(dir("weekday").path()).is_err() && load_founded(dir("weekday").path(), []).is_ok());
    let stored = Fleet { always_labels: vec!["uploads_every".into()], ..written("weekday") };
    let mut catalog = Catalog::found(&stored, &Queries::new()).unwrap();
    assert!(catalog.apply(&written("weekday"), 0).unwrap().is_empty());
    assert_eq!(catalog.apply(&written("1h"), 0).unwrap().sensors_relabelled, ["a"]);
    assert_eq!(catalog.depots[0].sensors[1].profile().uploads_every, None);

    let mut without = written("");
    (_, _) = (without.sensor_labels.pop(), without.sensors[0].labels.pop());
    catalog.apply(&without, 0).unwrap();
    assert_eq!(catalog.apply(&written("1h"), 0).unwrap().sensors_reconfigured, ["a"]);
    assert_eq!(catalog.depots[0].sensors[1].profile().uploads_every, Some(3_600_000));
}

fn with_stale_after(header: &str, text: &str) -> TempDir {
    folder(&[
        ("depots.csv", format!("depot,hub,region,{header}\nleeds,h1,north,{text}\n").as_bytes()),
        ("sensors.csv", b"sensor,depot,kind\na,leeds,door\n"),
    ])
}

#[test]
fn stale_after_is_no_label_and_an_edit_of_it_restarts_nothing() {
    let written = |text: &str| WrittenFleet::read(with_stale_after(" Stale after", text).path()).unwrap().fleet;
    let mut catalog = load_catalog(with_stale_after("stale_after", "").path()).unwrap();
    assert_eq!(catalog.depots[0].stale_after, StaleAfter::DEFAULT);
    assert_eq!(Vec::from_iter(catalog.labels(0, 0)), [("kind", "door"), ("region", "north")]);

    let (mut replayed, fleet) = (catalog.clone(), catalog.tidy(written(" 5m ")).unwrap());
    let diff = catalog.apply(&fleet, 0).unwrap();
    assert_eq!(diff, FleetDiff { version: 1, depots_reconfigured: vec!["leeds".into()], ..FleetDiff::default() });
    replayed.apply_edit(&catalog.edit_of(fleet, &diff), 0).unwrap();
    assert_eq!(replayed.layouts(), catalog.layouts());
    assert_eq!(catalog.layouts()[0].stale_after.as_millis(), 300_000);

    for text in ["9s", "16m", "300", "lunch"] {
        let problems = load_catalog(with_stale_after("stale_after", text).path()).unwrap_err().to_string();
        assert!(problems.contains("depots.csv:2: depot `leeds`: `stale_after` is"), "{problems}");
    }
}

#[test]
fn a_label_named_stale_after_stays_one_until_it_is_dropped() {
    let written = |header, text| WrittenFleet::read(with_stale_after(header, text).path()).unwrap().fleet;
    assert!(load_founded(with_stale_after("stale_after", "lunch").path(), []).is_ok());
    let stored = Fleet { always_labels: vec!["stale_after".into()], ..written("stale_after", "lunch") };
    let mut catalog = Catalog::found(&stored, &Queries::new()).unwrap();
    assert!(catalog.apply(&written("stale_after", "lunch"), 0).unwrap().is_empty());
    assert_eq!(catalog.apply(&written("stale_after", "5m"), 0).unwrap().depots_relabelled, ["leeds"]);
    assert!(!catalog.depots[0].stale_after.is_quiet());

    catalog.apply(&written("closes", "5m"), 0).unwrap();
    assert_eq!(catalog.apply(&written("stale_after", "5m"), 0).unwrap().depots_reconfigured, ["leeds"]);
}

/// Release 0.3.0 founded a network with the fields as they were written.
#[test]
fn padding_that_a_running_fleet_has_keeps_its_meaning_until_the_file_is_mended() {
    let depots = format!("{DEPOTS}york ,north , x\nhull,North,\n");
    let sensors = "sensor,depot,kind,period \nfridge ,york ,temperature ,often\nfridge,leeds,door,\n";
    let dir = |sensors: &str| folder(&[("depots.csv", depots.as_bytes()), ("sensors.csv", sensors.as_bytes())]);
    let written = |sensors: &str| WrittenFleet::read(dir(sensors).path()).unwrap().fleet;
    let mut catalog = Catalog::found(&written(sensors), &Queries::new()).unwrap();
    assert!(catalog.apply(&written(sensors), 0).unwrap().is_empty());
    assert!(catalog.apply(&written(&sensors.replace("kind", " Kind")), 0).unwrap().is_empty());
    let rule =
        RuleText { when: "kind = 'temperature' AND value > 8".into(), held_for: "5s".into(), ..RuleText::default() };
    assert!(catalog.rule_warnings(&rule)[0].ends_with("differs from 'temperature' only in spaces"));

    let mended = sensors.replace("temperature ", "temperature") + " new ,leeds ,temperature ,\n";
    let diff = catalog.apply(&written(&mended), 0).unwrap();
    assert_eq!((diff.sensors_relabelled, diff.sensors_added), (vec!["fridge ".to_owned()], vec!["new".to_owned()]));
    assert_eq!(catalog.rule_warnings(&rule).len(), 0);

    let nodes = catalog.hubs.iter().map(|hub| &*hub.name).chain(catalog.depots.iter().map(|depot| &*depot.name));
    let again = load_founded(dir(SENSORS).path(), nodes).unwrap();
    assert_eq!((again.hubs, &*again.depots[2].name), (written(sensors).hubs, "york "));
}

#[test]
fn a_quote_that_the_next_row_would_close_is_named_and_a_label_of_two_lines_is_not() {
    let text = |place| format!("sensor,depot,place,kind\na,leeds,{place},temperature\nb,leeds,\"South\",door\n");
    let problems = read("sensors.csv", text("\"North")).unwrap_err();
    assert!(problems[0].starts_with("sensors.csv:2: a quote here is not closed"), "{problems:?}");
    assert_eq!(read("sensors.csv", text("\"North\n\"\"hall\"\"\"")).unwrap().0.sensors.len(), 2);
}

fn warnings_of(sensors: &str) -> Vec<String> {
    read("sensors.csv", sensors).unwrap().1
}

/// Of applying the second `sensors.csv` to a fleet that has the first.
fn warnings_of_change(before: &str, after: &str) -> Vec<String> {
    let [before, after] = [before, after].map(|sensors| folder(&[("sensors.csv", sensors.as_bytes())]));
    let (queries, rules) = tiertrack_query::load_queries_and_rules(after.path()).unwrap();
    let (running, written) = (load_catalog(before.path()).unwrap(), WrittenFleet::read(after.path()).unwrap());
    let warnings = written.compare(&running, (&queries, &rules.unwrap()), false).unwrap().warnings;
    warnings.iter().map(|it| it.replace(&format!("{}/", after.path().display()), "")).collect()
}

fn named(names: &[&str]) -> String {
    format!("sensor,depot,kind\n{}", String::from_iter(names.iter().map(|it| format!("{it:?},leeds,temperature\n"))))
}

#[test]
fn merged_cells_that_leave_sensors_unwatched_are_named() {
    let merged = "sensor,depot,kind\na,leeds,temperature\nb,leeds,\nc,leeds,\n";
    let expected = "sensors.csv:3: `kind` is empty for sensor `b` and 1 more, and no rule and no query watches that; rule `heat` \
                    would, with the 'temperature' above it. Merged cells are saved only in their first row, so fill in each";
    assert_eq!(warnings_of(merged), [expected]);
    assert!(warnings_of("sensor,depot,kind\nb,leeds,\na,leeds,temperature\n")[0].ends_with("fill it in"));
    assert!(read("sensors.csv", merged.replace("c,leeds", "c,")).unwrap_err()[0].contains("merged cells"));
    assert_eq!(warnings_of("sensor,depot,kind,note\na,leeds,temperature,new\nb,leeds,temperature,\n"), [""; 0]);
}

#[test]
fn an_empty_cell_is_named_though_a_query_has_its_sensor_unless_it_is_plainly_meant() {
    let warnings = |depots: &str, sensors: &str, when: &str| {
        let queries = format!("{QUERIES}{}", QUERIES.replace("warm", "doors").replace("temperature", "door"));
        let rules = RULES.replace("value > 8", &format!("{when} AND value > 8"));
        let files =
            [("depots.csv", depots), ("sensors.csv", sensors), ("queries.toml", &queries), ("rules.toml", &rules)];
        Founding::read(folder(&files.map(|(name, text)| (name, text.as_bytes()))).path()).unwrap().warnings()
    };
    let sensors = "sensor,depot,kind,product\na,leeds,temperature,vaccine\nd,leeds,door,\nb,köln,temperature,\n";
    let found = warnings(DEPOTS, sensors, "product = 'vaccine'");
    assert!(
        matches!(&found[..], [it] if it.contains("sensors.csv:4: `product` is empty for sensor `b`, and no rule watches")),
        "{found:?}"
    );
    let found = warnings("depot,hub,region\nleeds,north,n\nköln,north,\n", sensors, "region = 'n'");
    assert!(matches!(&found[..], [it] if it.contains("depots.csv:3: `region` is empty for sensor `b`")), "{found:?}");
}

#[test]
fn a_name_that_a_spreadsheet_has_converted_is_named_before_it_retires_a_sensor() {
    let conversions = [
        ("00417", "417"),
        ("123456789012", "1.23457E+11"),
        ("123456789012", "1,23E+11"),
        ("100000000412", "1E+11"),
        ("28E3", "2.80E+04"),
        ("28E3", "28000"),
        ("89441000300641313004", "89441000300641300000"),
        ("1234567", "1,234,567"),
        ("3.10", "3.1"),
        ("+447700900123", "447700900123"),
        ("00417", "'00417"),
        ("1-2", "02-Jan"),
        ("1-2", "01. Feb"),
        ("3/4", "3/4/2027"),
        ("1-2", "2027-01-02"),
        ("1-2", "46389"),
        ("MARCH1", "1-Mar"),
        ("12:30", "12:30:00"),
        ("fridge-a", "Fridge-a"),
        ("fridge-a", "fridge\u{2013}a"),
        ("fridge a", "fridge  a"),
        ("kühl", "kÃ¼hl"),
        ("kühl", "k?hl"),
    ];
    for (old, new) in conversions {
        let warnings = warnings_of_change(&named(&["x", old]), &named(&["x", new]));
        let expected = format!("sensors.csv:3: sensor `{old}` would be retired, and `{new}` added");
        assert!(matches!(&warnings[..], [it] if it.starts_with(&expected)), "{old} to {new}: {warnings:?}");
    }
    let others = [
        ("00417", "00418"),
        ("1-2", "1-3"),
        ("1-2", "2-1"),
        ("a", "b"),
        ("89441000300641313004", "89441000300641313005"),
    ];
    for (old, new) in others {
        assert_eq!(warnings_of_change(&named(&["x", old]), &named(&["x", new])), [""; 0]);
    }
}

#[test]
fn a_name_that_looks_converted_is_named_in_a_new_fleet_and_not_again() {
    let odd = [
        "1.23457E+11",
        "2,8E+15",
        "02-Jan",
        "Mar-01",
        "01/02/2027",
        "#NAME?",
        "4711.0",
        "kÃ¼hl",
        "89441000300641300000",
    ];
    for name in odd {
        let warnings = warnings_of(&named(&["x", name]));
        assert!(
            matches!(&warnings[..], [it] if it.starts_with("sensors.csv:3: the name of sensor")),
            "{name}: {warnings:?}"
        );
        assert_eq!(warnings_of_change(&named(&[name]), &named(&[name, "y"])), [""; 0]);
    }
    assert!(
        warnings_of(&named(&["10450023", "450024", "10450025"]))[0].contains("`450024` is shorter than the 8 digits")
    );
    let plain =
        ["1", "2", "10", "11", "12", "1-2", "1.2.3", "28E3", "market 1", "out-01", "#3", "kühl", "10.0.0.1", "A1"];
    assert_eq!(warnings_of(&named(&plain)), [""; 0]);
}

#[test]
fn a_label_that_a_spreadsheet_has_converted_is_named() {
    let sensors = |store| format!("sensor,depot,kind,store\na,leeds,temperature,{store}\nb,leeds,temperature,120\n");
    let rules = RULES.replace("value > 8", "store IN ('007', '120') AND value > 8");
    let dir = folder(&[("sensors.csv", sensors("7").as_bytes()), ("rules.toml", rules.as_bytes())]);
    let warnings = Founding::read(dir.path()).unwrap().warnings();
    assert!(
        matches!(&warnings[..], [it] if it.contains("`store` is '7' for sensor `a`, but rule `heat` asks for '007'")),
        "{warnings:?}"
    );
    assert!(
        warnings_of_change(&sensors("007"), &sensors("7"))[0].contains("`store` is '7' for sensor `a`, and was '007'")
    );
    assert_eq!(warnings_of_change(&sensors("007"), &sensors("008")), [""; 0]);
}

#[test]
fn a_relabel_that_takes_a_sensor_out_of_its_last_rule_is_named() {
    let warnings = warnings_of_change(SENSORS, &SENSORS.replace("köln,temperature", "köln,temp"));
    assert_eq!(warnings, ["sensors.csv:3: sensor `fridge 2` would leave rule `heat`, and be in no rule"]);
}
