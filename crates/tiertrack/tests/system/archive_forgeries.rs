//! Whoever has a hub's access to the archive rewrites a depot's record, and makes every checksum and mark fit.

use tiertrack_archive::{Archive, Piece, Upload};
use tiertrack_query::Mark;
use tiertrack_records::fetch::{Answer, Ask, Filter};

use crate::archive::{QUICK, await_past, with_archive};
use crate::common::{Network, RUNTIME, succeeded, write_fleet};

#[test]
fn verify_names_an_object_with_a_reading_that_its_depot_did_not_sign() {
    let mut network = Network::start_with(write_fleet, &QUICK);
    await_past(&network, "d3", "archived_to", network.log("d3", "t3", 25.0));
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    let url = network.folder().network().unwrap().unwrap().archive.unwrap();
    let archive = Archive::open(&url.parse().unwrap()).unwrap();
    let fetch = |ask| RUNTIME.block_on(archive.fetch("d3", ask)).unwrap();
    let Answer::Ends(ends) = fetch(Ask::Ends { archived_after: Some(-1) }) else { panic!("it has no log") };
    let (end, to) = (ends[0], ends[0].time);
    let Answer::Records(log) = fetch(Ask::Records { end, filter: Filter::between(-1, to) }) else {
        panic!("no records")
    };

    let store_with = |hub: &str, value: i64| {
        let mut batches = Vec::from_iter(log.stretches.iter().flat_map(|stretch| stretch.batches.clone()));
        batches.iter_mut().flat_map(|batch| &mut batch.readings).for_each(|reading| reading.value = value);
        let piece = Piece { after: -1, to, marks: Some((Mark::default(), end.mark)), batches, ..Piece::default() };
        let upload = Upload { depot: "d3".into(), sensors: vec!["t3".into(); 8].into(), piece };
        assert!(RUNTIME.block_on(archive.store(hub, vec![upload])).unwrap().refused.is_empty());
        with_archive(&network, &["archive", "verify"])
    };
    succeeded(store_with("honest", 25_000));
    let verdict = store_with("thief", 4000);
    let findings = String::from_utf8_lossy(&verdict.stdout);
    assert!(!verdict.status.success() && findings.contains("Not signed: incoming/thief/"), "{findings}");
}
