//! Every value that an earlier release could have stored fits the live types, whether or not any sample has one like it.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tiertrack_depot::SavedConfig;
use tiertrack_protocol::Cursor;
use tiertrack_query::SavedEvaluator;
use tiertrack_root::{Command, State};

use crate::decode::Decoder;
use crate::shape::{Shape, Shapes};
use crate::trace::Tracer;
use crate::{Error, Release, Value, steps};

/// Writes a value of a shape. Every list has one item, every number is zero or one, and variants are drawn at random.
fn make_up(release: Release, shape: &Shape, field: &str, depth: usize, random: &mut SmallRng, bytes: &mut Vec<u8>) {
    let mut each = |shapes: &[&Shape], bytes: &mut Vec<u8>| {
        shapes.iter().for_each(|shape| make_up(release, shape, field, depth, random, bytes));
    };
    match shape {
        Shape::Primitive("f32") => bytes.extend(1_f32.to_le_bytes()),
        Shape::Primitive("f64") => bytes.extend(1_f64.to_le_bytes()),
        Shape::Primitive("text") => {
            let text = if field == "text" { r#"{"sql":"","within":0}"# } else { "a" };
            bytes.extend(postcard::to_stdvec(text).unwrap());
        }
        Shape::Primitive("i64") if field == "stale_after" => bytes.extend(postcard::to_stdvec(&10_000_i64).unwrap()),
        Shape::Primitive("u32") if field == "length" => bytes.push(1),
        Shape::Named("ZoneRules") => bytes.extend(postcard::to_stdvec(&(0_u8, "UTC0")).unwrap()),
        // A range may not be empty.
        Shape::Tuple(pair) if *pair == [Shape::Primitive("i64"), Shape::Primitive("i64")] => bytes.extend([0, 2]),
        Shape::Primitive(_) => bytes.push(0),
        Shape::List(_) if depth > 12 => bytes.push(0),
        Shape::Option(inner) | Shape::List(inner) => {
            bytes.push(1);
            each(&[inner], bytes);
        }
        Shape::Map(key, value) => {
            bytes.push(1);
            each(&[key, value], bytes);
        }
        Shape::Tuple(items) => each(&Vec::from_iter(items), bytes),
        Shape::New(inner) => each(&[inner], bytes),
        Shape::Record(fields) => {
            fields.iter().for_each(|(field, shape)| make_up(release, shape, field, depth, random, bytes))
        }
        Shape::Enum(variants) => {
            // Of 0.3.0, the first is never read into a live type, and the second was never stored.
            let is_read = |variant| release > Release::V0_3 || !["Link", "Older"].contains(&variant);
            let stored = Vec::from_iter((0..).zip(variants).filter(|(_, it)| is_read(it.0)));
            let (number, (_, shape)) = stored.choose(random).unwrap();
            bytes.push(*number);
            make_up(release, shape, field, depth, random, bytes);
        }
        Shape::Named(name) => make_up(release, &release.shapes().0[name], field, depth + 1, random, bytes),
    }
}

fn assert_fits<T: DeserializeOwned>(name: &'static str) {
    for (release, seed) in [Release::V0_3, Release::V0_4, Release::V0_5, Release::V0_6]
        .into_iter()
        .flat_map(|it| (0..2000).map(move |seed| (it, seed)))
    {
        let mut bytes = Vec::new();
        make_up(release, &Shape::Named(name), "", 0, &mut SmallRng::seed_from_u64(seed), &mut bytes);
        if let Err(error) = release.decode(name, &bytes).unwrap().read::<T>() {
            panic!("{name} of release {release:?} cannot be read: {error}\nSee docs/formats/releases.md.");
        }
    }
}

#[test]
fn any_state_fits() {
    assert_fits::<State>("State");
}

#[test]
fn any_command_fits() {
    assert_fits::<Command>("Command");
}

#[test]
fn any_note_and_totals_fit() {
    assert_fits::<SavedConfig>("SavedConfig");
    assert_fits::<(Cursor, SavedEvaluator)>("Totals");
}

#[test]
fn every_step_names_a_stored_struct_or_enum() {
    for &(release, steps) in steps::ALL {
        for (name, _) in steps {
            assert!(matches!(release.shapes().0.get(name), Some(Shape::Record(_) | Shape::Enum(_))), "{name}");
        }
    }
}

#[test]
fn random_bytes_are_read_or_refused_without_a_panic() {
    let mut random = SmallRng::seed_from_u64(0);
    let outcomes = (0..20_000).map(|_| {
        let bytes = Vec::from_iter((0..random.random_range(0..60)).map(|_| random.random_range(0..4_u8).pow(4) * 3));
        Release::V0_3.decode("Commands", &bytes).is_ok()
    });
    assert!((1..20_000).contains(&outcomes.filter(|&it| it).count()));
    let nested = [[8].repeat(100_000), vec![4, 0]].concat();
    assert!(Release::V0_3.decode("Command", &nested).unwrap_err().to_string().contains("nested too deeply"));
}

#[test]
fn a_note_of_an_older_format_is_read() {
    let (floor, none) = ((5_i64, 6_i64), Vec::<u8>::new());
    let config = (9_u64, (2_u32, vec![("t1", 1_u32, Some(2_u32))], &none, &none), &none, vec![3_u64]);
    let four = postcard::to_stdvec(&(4_u8, &config, floor, 7_u64)).unwrap();
    let five = postcard::to_stdvec(&(5_u8, &config, floor, 7_u64, &none)).unwrap();
    let [four, five] = [four, five].map(|old| crate::depot::note(&old).unwrap().unwrap());
    let layout = tiertrack_depot::layout_in_note(&four).unwrap();
    assert_eq!(Vec::from_iter(layout.sensors.iter().map(|it| (&*it.name, it.added, it.retired))), [("t1", 1, Some(2))]);
    assert_eq!((layout.version, &four), (2, &five));
    assert_eq!(crate::depot::note(&four), Ok(None));
}

#[derive(Serialize, Deserialize)]
struct Old {
    id: u32,
    tree: Tree,
    hash: [u8; 4],
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Tree {
    Leaf { weight: f64 },
    Fork(Vec<Tree>),
    Empty,
}

fn stored() -> Value {
    let mut tracer = Tracer::default();
    tracer.trace::<Old>("Old");
    let text = tracer.finish().to_string();
    assert_eq!(
        text,
        "Old = { id: u32, tree: Tree, hash: array<u8, 4> }\n\
         Tree = enum { Leaf: { weight: f64 }, Fork: list<Tree>, Empty: () }\n"
    );
    let old = Old { id: 7, tree: Tree::Fork(vec![Tree::Leaf { weight: 0.5 }, Tree::Empty]), hash: [200; 4] };
    let shapes = Box::leak(Shapes::parse(text.leak()).into());
    Decoder::new(shapes, &postcard::to_stdvec(&old).unwrap(), Release::V0_3).read_all("Old").unwrap()
}

#[test]
fn a_type_may_gain_fields_and_reorder_widen_or_wrap_them_with_no_step() {
    #[derive(Debug, PartialEq, Deserialize)]
    struct Id(u64);
    #[derive(Debug, PartialEq, Deserialize)]
    struct New {
        hash: Vec<u8>,
        #[serde(default)]
        count: u8,
        note: Option<String>,
        id: Option<Id>,
        tree: Tree,
    }
    let tree = Tree::Fork(vec![Tree::Leaf { weight: 0.5 }, Tree::Empty]);
    assert_eq!(stored().read(), Ok(New { hash: vec![200; 4], count: 0, note: None, id: Some(Id(7)), tree }));
}

#[test]
fn a_renamed_field_is_not_lost_in_silence() {
    #[derive(Debug, PartialEq, Deserialize)]
    struct New {
        number: Option<u32>,
        tree: Tree,
        hash: [u8; 4],
    }
    let why = "New has no field for the stored `Old.id`, and no step drops it";
    assert_eq!(stored().read::<New>(), Err(Error::new(why)));
}

const RELEASE: &str = env!("CARGO_PKG_VERSION");
const SHAPES_FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/shapes/", env!("CARGO_PKG_VERSION"), ".txt");

pub fn live_shapes() -> String {
    let mut tracer = Tracer::default();
    tracer.trace::<State>("State");
    tracer.trace::<Vec<Command>>("Commands");
    tracer.trace::<SavedConfig>("SavedConfig");
    tracer.trace::<(Cursor, SavedEvaluator)>("Totals");
    tracer.trace::<tiertrack_protocol::history::Entry>("HistoryEntry");
    tracer.trace::<Vec<tiertrack_query::Record>>("Records");
    format!("# What release {RELEASE} stored. Never change this file.\n\n{}", tracer.finish())
}

#[test]
fn stored_types_have_the_shapes_that_this_release_froze() {
    // A version that has yet to be released has none.
    let is_released = include_str!("../../../CHANGELOG.md").contains(&format!("\n## {RELEASE}\n"));
    if is_released {
        let (frozen, live) = (std::fs::read_to_string(SHAPES_FILE).unwrap(), live_shapes());
        let changed = Vec::from_iter(live.lines().filter(|line| !frozen.contains(line)));
        assert!(live == frozen, "see docs/formats/releases.md, since these have changed: {changed:#?}");
    }
}

/// `packaging/freeze` runs it.
#[test]
#[ignore = "it records the shapes of a release"]
fn record_shapes() {
    let text = live_shapes();
    std::io::Write::write_all(&mut std::fs::File::create_new(SHAPES_FILE).unwrap(), text.as_bytes()).unwrap();
}

#[test]
fn release_0_4_reads_past_the_entries_that_it_does_not_know() {
    use tiertrack_protocol::history::{Act, Entry};
    for act in [
        Act::DeleteRule { name: "warm".into() },
        Act::RevokeAgain(Default::default()),
        Act::Acknowledged { excursions: Vec::new(), titles: String::new(), note: "seen".into(), seen_at: None },
        Act::FleetShown { depot: 0, fleet: 1, at: 5 },
        Act::Upgraded { unsigned_to: 5, ahead: [].into() },
    ] {
        let entry = Entry {
            version: 1,
            time: 2,
            who: "operator".into(),
            branch: 3,
            act,
            edition: tiertrack_query::Edition::Release0_4,
        };
        let bytes = entry.to_bytes();
        assert!(is_read_by_release_0_4(&bytes), "release 0.4.0 cannot read past {entry:?}");
        assert_eq!(format!("{:?}", Entry::from_bytes(&bytes).unwrap()), format!("{entry:?}"));
    }
}

#[test]
fn a_revival_is_known_to_stop_release_0_4_and_not_release_0_5() {
    use tiertrack_protocol::history::{Act, Entry};
    let act = Act::Revived { depot: 0, sensors: Vec::new() };
    let entry = Entry {
        version: 1,
        time: 2,
        who: String::new(),
        branch: 3,
        act,
        edition: tiertrack_query::Edition::Release0_4,
    };
    assert!(entry.stops_release_0_4() && !is_read_by_release_0_4(&entry.to_bytes()));
    assert!(!entry.stops_release_0_5() && Release::V0_5.decode("HistoryEntry", &entry.to_bytes()).is_ok());
}

/// That release ignores what follows an entry.
pub(crate) fn is_read_by_release_0_4(entry: &[u8]) -> bool {
    (1..=entry.len()).any(|end| Release::V0_4.decode("Entry", &entry[..end]).is_ok())
}
