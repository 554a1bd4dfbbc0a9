//! A change of release 0.4.0 gives the catalog that it gave there, from the roots' log and from the history.

use serde_json::json;
use tiertrack_protocol::history::{Act, Entry};
use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor};
use tiertrack_root::{Change, Command, Outcome, State};

use crate::tests::is_read_by_release_0_4;

const PRESET: &str = "things = { preset = 'the-things-stack' }";
/// 100/255, which is another number once its JSON has been parsed.
const LONG_SCALE: &str = "[own]\nvalues = [{ path = 'fields.v', sensor = 's', scale = 0.39215686274509803, words = { a = 0, count = 1, ignore_tags = 2, unless = 3 } }]\nmeasurement = 'm'\n";

fn fleet(column: &str, text: &str, mappings: &str) -> Fleet {
    Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
        sensor_labels: [column, "top", "slack"].map(String::from).into(),
        sensors: vec![FleetSensor {
            name: "s".into(),
            depot: "d".into(),
            labels: [text, "7", "1"].map(String::from).into(),
        }],
        mappings: mappings.into(),
        ..Fleet::default()
    }
}

fn founded(is_old: bool, mappings: &str) -> State {
    let mut state = State::default();
    is_old.then(|| state.act_as_release_0_4());
    let catalog = Catalog::found(&fleet("client", "typo", mappings), &[].into()).unwrap();
    state.apply(Command::Found { catalog: catalog.into(), tuning: Default::default(), admin: [0; 32], time: 0 });
    state
}

fn apply_mappings(state: &mut State, mappings: &str) {
    let change = Change::ApplyFleet(fleet("client", "typo", mappings).into());
    let outcome = state.change_at_once("operator".into(), 1000, change);
    assert!(!matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
}

/// The catalogs that release 0.4.0 and this one make of these changes. Each history must give its own again, and that release
/// must stop at the last change of this one's, and nowhere else.
fn made_by_each(changes: &[Change]) -> [Catalog; 2] {
    [true, false].map(|is_old| {
        let mut state = founded(is_old, "");
        for change in changes {
            let outcome = state.change_at_once("operator".into(), 1000, change.clone());
            assert!(!matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
        }
        is_old.then(|| state.end_release_0_4());
        let (mut again, entries) = (Catalog::default(), Vec::from_iter(state.history().entries().flatten()));
        for (place, entry) in entries.iter().enumerate() {
            entry.apply_to(&mut again).unwrap();
            let is_new_there = !is_old && place + 1 == entries.len();
            assert!(place == 0 || is_read_by_release_0_4(&entry.to_bytes()) != is_new_there, "{is_old}: {entry:?}");
        }
        assert!(postcard::to_stdvec(&again) == postcard::to_stdvec(state.catalog()), "the history gives another");
        again
    })
}

#[test]
fn an_edit_inside_an_aggregate_made_a_new_query() {
    let put = |condition: &str| {
        let sql = format!("SELECT sum(CASE WHEN {condition} THEN value ELSE 0 END) FROM latest");
        Change::PutQuery { name: "q".into(), text: serde_json::from_value(json!({"sql": sql, "within": 0})).unwrap() }
    };
    let [old, new] = made_by_each(&[put("client = 'a' AND value > 8"), put("value > 8 AND client = 'a'")]);
    assert_eq!(old.query("q").unwrap().0, new.query("q").unwrap().0 + 1);
}

#[test]
fn swapped_operands_made_a_new_rule() {
    let put = |when: &str| Change::PutRule {
        name: "r".into(),
        text: serde_json::from_value(json!({"when": when, "for": "5s"})).unwrap(),
    };
    let [old, new] = made_by_each(&[put("value > top + slack"), put("value > slack + top")]);
    assert_eq!(old.rules.named("r").unwrap().0, new.rules.named("r").unwrap().0 + 1);
}

#[test]
fn a_renamed_column_spoke_for_retired_numbers() {
    let made =
        made_by_each(&["client", "customer"].map(|column| Change::ApplyFleet(fleet(column, "alpha", "").into())));
    let of_first = made.each_ref().map(|catalog| catalog.labels(0, 0).find(|it| it.0 == "customer").unwrap().1);
    assert_eq!(of_first, ["alpha", ""]);
}

#[test]
fn a_preset_had_only_keys_that_its_depots_can_read() {
    let made = made_by_each(&[Change::ApplyFleet(fleet("client", "typo", PRESET).into())]);
    let has = |key| made.each_ref().map(|catalog| format!("{catalog:?}").contains(key));
    assert_eq!([has("f_port"), has("simulated"), has("f_cnt")], [[true; 2], [false, true], [false, true]]);
}

#[test]
fn a_mapping_with_a_long_number_is_replayed_as_it_was() {
    let codec = "codec = { port = 'p', bytes = 'b', decoded = 'd'";
    for (old, present) in [
        (String::new(), String::new()),
        (format!("{codec} }}"), format!("unless = {{ a = 1, count = 'c' }}\n{codec}, count = 'c' }}")),
        (String::new(), "ignore_tags = 'host'".into()),
        (String::new(), "ignore_tags = ['host']\nunless = { a = 1 }".into()),
    ] {
        let mut state = founded(true, &format!("{LONG_SCALE}{old}"));
        let kept = |catalog: &Catalog| (catalog.mappings_of(&catalog.depots[0]), catalog.version);
        let before = kept(state.catalog());
        apply_mappings(&mut state, &format!("{LONG_SCALE}{present}"));
        assert_eq!(kept(state.catalog()), before);
    }
}

#[test]
fn release_0_4_reads_past_a_mapping_with_a_long_number() {
    let mut state = founded(false, "");
    apply_mappings(&mut state, LONG_SCALE);
    let entry = state.history().entries().next_back().flatten().unwrap();
    assert!(matches!(entry.act, Act::Fleet(_)) && is_read_by_release_0_4(&entry.to_bytes()), "{entry:?}");
}

#[test]
fn a_replay_of_release_0_4_takes_no_entry_that_it_could_not_read() {
    let changed = |mappings| {
        let mut state = founded(false, "");
        apply_mappings(&mut state, mappings);
        state.history().clone()
    };
    let (mut revived, act) = (founded(false, "").history().clone(), Act::Revived { depot: 0, sensors: Vec::new() });
    revived.append(&Entry { act, ..changed(LONG_SCALE).entries().next_back().flatten().unwrap() });
    for (history, is_read) in [(changed(PRESET), false), (revived, false), (changed(LONG_SCALE), true)] {
        let last = history.entries().next_back().flatten().unwrap();
        assert_eq!(is_read_by_release_0_4(&last.to_bytes()), is_read, "{last:?}");
        let mut state = founded(true, "");
        state.apply(Command::History(history.blocks().to_vec()));
        assert_eq!(state.history().head() == history.head(), is_read, "{last:?}");
    }
}
