//! Recorded conversations, which show any change of the wire format, and hold a released version to its bytes.
//!
//! `crates/sim/conversations` has two files for the wire version. `N.bin` holds streams of all four kinds, as that
//! version encoded them. `N.txt` has what the first message of each kind in each stream means. Until that version is released, `packaging/record-conversations`
//! makes them again. If only a name in the code has, run the test with `UPDATE_MEANINGS=1` and read the difference.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{Debug, Write};
use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tiertrack_protocol::enrolment::{Issued, Join, NodeFacts, Reply, Request};
use tiertrack_protocol::inquiry::{Question, Responses, Sample};
use tiertrack_protocol::message::{Arrival, DepotToHub, Home, HubToDepot, HubToRoot, Moves, RootToHub, Sync};
use tiertrack_protocol::wire::{Decoder, Encoder, Message, VERSION};
use tiertrack_protocol::{Conn, Route};

use super::plan::Plan;
use super::roster::Node;
use super::tap::Sent;
use super::trial;
use super::world::World;

const SEEDS: u64 = 40;
/// Messages that are kept after the last new kind in a stream, so that the coder's model has time to learn.
const TAIL: usize = 60;
const LONGEST_MEANING: usize = 400;

/// One direction of one link.
#[derive(Serialize, Deserialize)]
struct Stream {
    direction: Direction,
    steps: Vec<Step>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Direction {
    DepotToHub,
    HubToDepot,
    HubToRoot,
    RootToHub,
}

#[derive(Serialize, Deserialize)]
enum Step {
    Frame(Vec<u8>),
    /// A sync that came the other way, encoded as a stream of its own.
    Heard(Vec<u8>),
}

/// A stream that is being recorded, with the kind of each step.
#[derive(Default)]
struct Recording {
    steps: Vec<(String, Step)>,
    direction: Option<Direction>,
    encoders: (Encoder<DepotToHub>, Encoder<HubToDepot>, Encoder<HubToRoot>, Encoder<RootToHub>),
}

/// Follows the tracer.
#[derive(Default)]
pub struct Recorder {
    open: BTreeMap<(Node, Conn), Recording>,
    closed: Vec<Recording>,
}

impl Recorder {
    pub fn sent(&mut self, node: Node, conn: Conn, sent: &Sent) {
        self.open.entry((node, conn)).or_default().add(sent);
    }

    pub fn heard(&mut self, node: Node, conn: Conn, sync: &Sync) {
        let recording = self.open.entry((node, conn)).or_default();
        recording.encoders.2.note(sync);
        let bytes = Encoder::default().encode(&RootToHub::Sync(Box::new(sync.clone())));
        recording.steps.push(("Sync".into(), Step::Heard(bytes)));
    }

    pub fn close(&mut self, node: Node, conn: Conn) {
        self.closed.extend(self.open.remove(&(node, conn)));
    }
}

impl Recording {
    fn add(&mut self, sent: &Sent) {
        fn frames<M: Message + Debug>(encoder: &mut Encoder<M>, messages: &[M]) -> Vec<(String, Step)> {
            messages.iter().map(|message| (kind(message), Step::Frame(encoder.encode(message)))).collect()
        }
        let (direction, steps) = match sent {
            Sent::Depot(messages) => (Direction::DepotToHub, frames(&mut self.encoders.0, messages)),
            Sent::HubDown(messages) => (Direction::HubToDepot, frames(&mut self.encoders.1, messages)),
            Sent::HubUp(messages) => (Direction::HubToRoot, frames(&mut self.encoders.2, messages)),
            Sent::Root(messages) => (Direction::RootToHub, frames(&mut self.encoders.3, messages)),
        };
        self.direction = Some(direction);
        self.steps.extend(steps);
    }
}

fn kind(message: &impl Debug) -> String {
    format!("{message:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
}

fn folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("conversations")
}

/// The simulation has no certificates, and asks depots no questions.
fn unsimulated() -> [Sent; 4] {
    let (id, question) = (11, Question::History { sensor: 12, from: 13, to: 14, points: 15 });
    let only = tiertrack_protocol::Selector::from_iter([("customer", "acme")]);
    let share = tiertrack_protocol::share::Share { only, others: vec![("d1".into(), 16..17)] };
    let mandate = Some(tiertrack_protocol::warrant::Mandate { time: 30, signature: Default::default() });
    let sample = Sample { sensor: 16, time: 17, least: 18, greatest: 19 };
    let responses = Responses { samples: vec![(20, sample)], missing: vec![21], ..Responses::default() };
    let join = Join { depot: "d1".into(), key: [1; 32], invitation: [2; 32], signature: [[3; 32], [4; 32]] };
    let facts = NodeFacts {
        release: "0.2.0".into(),
        serial_tag: 5,
        watches: vec!["h1".into()],
        expires: 1_870_000_000,
        address: Some("a:1".into()),
        disk: None,
    };
    let hubs = vec![Route { name: "h1".into(), address: "a:1".into() }];
    let home = Home { name: "h1".into(), address: Some("a:1".into()) };
    let issued = Issued { chain: "chain".into(), time: 6, authorities: "authorities".into(), hubs };
    let replies = [Reply::Issued(issued.into()), Reply::Refused("no".into()), Reply::Unavailable("later".into())];
    let requests = vec![(7, Request::Renew(vec![8, 9])), (10, Request::Join(join))];
    let moves = Moves {
        departures: vec![("d2".into(), 24, 25)],
        arrivals: vec![Arrival { sensor: "s1".into(), depot: "d1".into(), time: 25 }],
        homes: vec![(28, "d1".into(), vec!["s2".into()])],
        retirements: vec![("d2".into(), 29)],
        start: Some((28, vec!["d1".into()])),
    };
    [
        Sent::HubUp(vec![
            HubToRoot::Enrol(requests),
            HubToRoot::Facts(vec![("h1".into(), facts)]),
            HubToRoot::Tell { id, responses },
            HubToRoot::MovesStored { fleet: 24, lacks_homes: true },
            HubToRoot::LoggedTo(26, 27),
        ]),
        Sent::Root(vec![
            RootToHub::Enrolled((0..).zip(replies).collect()),
            RootToHub::FactsTaken,
            RootToHub::Ask {
                id,
                question,
                depots: vec![22],
                sensor: Some("s1".into()),
                may_have_moved: true,
                share: share.clone(),
                mandate: mandate.clone(),
            },
            RootToHub::AskCopy {
                id,
                question: Question::Unarchived { from: 30, to: 31, most: 32 },
                tails: vec![tiertrack_protocol::unarchived::Tail {
                    depot: 22,
                    name: "d1".into(),
                    end: tiertrack_query::Mark { count: 33, boot: 34 },
                    after: 35,
                    to: 36,
                    sensors: vec![(0, 37)],
                }],
            },
            RootToHub::Readdressed(vec![23], home.clone()),
            RootToHub::Signposts(vec![(home, vec!["d1".into()])]),
            RootToHub::Moves(24, moves.into()),
            RootToHub::Refused,
        ]),
        Sent::HubDown(vec![
            HubToDepot::Ask { id, question, only: share.only, mandate },
            HubToDepot::Retired(tiertrack_protocol::Cursor::START.into(), None),
        ]),
        Sent::Depot(vec![DepotToHub::Tell { id, samples: vec![sample], truncated: true }, DepotToHub::LoggedTo(27)]),
    ]
}

/// Decodes a stream, checks that this release would send the same bytes, and returns what it means.
fn replay<M: Message + Debug>(stream: &Stream, note: impl Fn(&mut Encoder<M>, &mut Decoder<M>, &Sync)) -> String {
    let (mut encoder, mut decoder) = (Encoder::<M>::default(), Decoder::<M>::default());
    let (mut seen, mut text) = (BTreeSet::new(), format!("{:?}, in {} steps\n", stream.direction, stream.steps.len()));
    for step in &stream.steps {
        match step {
            Step::Heard(bytes) => match &Decoder::default().decode(bytes).unwrap()[..] {
                [(RootToHub::Sync(sync), _)] => note(&mut encoder, &mut decoder, sync),
                other => panic!("a sync was read as {other:?}"),
            },
            Step::Frame(bytes) => {
                let [(message, _)] = &decoder.decode(bytes).unwrap()[..] else {
                    panic!("{bytes:?} is not one message")
                };
                assert!(encoder.encode(message) == *bytes, "this release would send other bytes for {message:?}");
                if seen.insert(kind(message)) {
                    writeln!(text, "  {:.LONGEST_MEANING$}", format!("{message:?}")).unwrap();
                }
            }
        }
    }
    text
}

fn meanings(recording: &Path) -> String {
    let streams: Vec<Stream> = postcard::from_bytes(&fs::read(recording).unwrap()).unwrap();
    let meaning = |stream: &Stream| match stream.direction {
        Direction::DepotToHub => replay::<DepotToHub>(stream, |_, _, _| {}),
        Direction::HubToDepot => replay::<HubToDepot>(stream, |_, _, _| {}),
        Direction::RootToHub => replay::<RootToHub>(stream, |_, _, _| {}),
        Direction::HubToRoot => replay::<HubToRoot>(stream, |encoder, decoder, sync| {
            encoder.note(sync);
            decoder.note(sync);
        }),
    };
    streams.iter().map(meaning).collect()
}

#[test]
fn the_wire_is_spoken_as_it_was_recorded() {
    let recording = folder().join(format!("{VERSION}.bin"));
    assert!(recording.exists(), "run packaging/record-conversations");
    let (meant, file) = (meanings(&recording), recording.with_extension("txt"));
    if std::env::var_os("UPDATE_MEANINGS").is_some() {
        fs::write(&file, &meant).unwrap();
    }
    let recorded = fs::read_to_string(&file).unwrap();
    meant.lines().zip(recorded.lines()).for_each(|(meant, recorded)| assert_eq!(meant, recorded));
    assert_eq!(meant.len(), recorded.len());
}

#[test]
#[ignore = "it writes into the repository; run it with packaging/record-conversations"]
fn record_conversations() {
    let file = folder().join(format!("{VERSION}.bin"));
    let mut recordings = Vec::new();
    for seed in 1..=SEEDS {
        let mut world = World::new(Plan::random(seed), true).unwrap();
        // What was sent is worth recording whether or not the run passed.
        trial::play(&mut world).ok();
        let Recorder { open, closed } = world.take_recorder();
        recordings.extend(closed.into_iter().chain(open.into_values()));
    }
    for sent in unsimulated() {
        recordings.push_mut(Recording::default()).add(&sent);
    }

    // The longest streams come first, and each is kept as far as it has a kind of message that none before it had.
    recordings.sort_by_key(|recording| std::cmp::Reverse(recording.steps.len()));
    let (mut seen, mut streams) = (BTreeSet::new(), Vec::new());
    for Recording { mut steps, direction, .. } in recordings {
        let Some(direction) = direction else { continue };
        let news = steps.iter().enumerate().filter(|(_, (kind, _))| seen.insert((direction, kind.clone())));
        if let Some(&last) = news.map(|(at, _)| at).collect::<Vec<_>>().last() {
            steps.truncate(last + TAIL);
            streams.push(Stream { direction, steps: steps.into_iter().map(|(_, step)| step).collect() });
        }
    }
    fs::create_dir_all(folder()).unwrap();
    fs::write(&file, postcard::to_stdvec(&streams).unwrap()).unwrap();
    fs::write(file.with_extension("txt"), meanings(&file)).unwrap();
}
