//! What the catalog's history costs: `cargo run --release -p tiertrack-root --example history_costs -- DEPOTS SENSORS`.

use std::time::Instant;

use tiertrack_protocol::Tuning;
use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, RuleText};
use tiertrack_root::{Change, Command, State};

const TIME: i64 = 1_800_000_000_000;

fn fleet(depots: usize, sensors: usize) -> Fleet {
    let depot = |no| FleetDepot {
        name: format!("d{no:05}"),
        hub: format!("h{}", no % 100),
        labels: vec![format!("r{}", no % 12)],
    };
    let sensor = |no: usize| FleetSensor {
        name: format!("s{no:07}"),
        depot: format!("d{:05}", no * depots / sensors),
        labels: vec![format!("kind{}", xxhash_rust::xxh3::xxh3_64(&no.to_le_bytes()) % 40)],
    };
    Fleet {
        hubs: (0..100).map(|no| FleetHub { name: format!("h{no}"), address: None }).collect(),
        depot_labels: vec!["region".into()],
        depots: (0..depots).map(depot).collect(),
        sensor_labels: vec!["kind".into()],
        sensors: (0..sensors).map(sensor).collect(),
        ..Fleet::default()
    }
}

/// Applies a command, and then its entry to a copy of the state as it was.
fn measure(what: &str, state: &mut State, command: Command) {
    let (mut copy, known, began) = (state.duplicate(), state.history().blocks().len(), Instant::now());
    state.apply(command);
    let (made, blocks) = (began.elapsed(), state.history().blocks()[known..].to_vec());
    let (bytes, began) = (blocks.iter().map(|block| block.bytes.len()).sum::<usize>(), Instant::now());
    if copy.is_founded() {
        copy.apply(Command::History(blocks));
        assert_eq!(copy.history().head(), state.history().head());
    } else {
        state.begin_history();
    }
    println!("{what}: {bytes} bytes, made in {made:.1?}, and its entry again in {:.1?}", began.elapsed());
}

fn main() {
    let sizes = Vec::from_iter(std::env::args().skip(1).filter_map(|text| text.parse::<usize>().ok()));
    let [depots, sensors] = sizes[..] else { return eprintln!("give the numbers of depots and of sensors") };
    let (mut fleet, mut state) = (fleet(depots, sensors), State::default());
    let catalog = Catalog::found(&fleet, &Default::default()).expect("the fleet is sound").into();
    measure("founding", &mut state, Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time: TIME });
    let admin = |change| Command::Admin { who: "admin".into(), time: TIME, change };
    for count in [1, 1000] {
        fleet
            .sensors
            .iter_mut()
            .step_by((sensors / count).max(1))
            .for_each(|it| it.labels = vec![format!("new{count}")]);
        measure(&format!("{count} relabelled"), &mut state, admin(Change::ApplyFleet(fleet.clone().into())));
    }
    let text = RuleText { when: "kind = 'kind1' AND value > 8".into(), held_for: "30m".into(), ..RuleText::default() };
    measure("a rule", &mut state, admin(Change::PutRule { name: "warm".into(), text }));
    measure("a revocation", &mut state, admin(Change::RevokeCertificate { serial: u64::MAX }));
}
