//! Whoever has a hub's access to the archive rewrites a depot's record, and makes every checksum and mark fit.

use std::path::PathBuf;
use std::process::Output;

use tiertrack_archive::{Archive, Location, Piece, Upload};
use tiertrack_query::{Batch, Mark};
use tiertrack_records::fetch::{Answer, Ask, Filter};
use tiertrack_records::proof::part_at_time;

use crate::archive::{QUICK, await_past, with_archive};
use crate::common::{Network, RUNTIME, succeeded, write_fleet};

/// Its hubs have stopped, and `t3` has read 25 and then 3.
struct Scene {
    network: Network,
    location: Location,
    /// All that `d3` has logged, as it has signed it.
    truth: Piece,
    /// The log time of the 25.
    warm_at: i64,
}

impl Scene {
    fn new() -> Scene {
        let mut network = Network::start_with(write_fleet, &QUICK);
        let warm_at = network.log("d3", "t3", 25.0);
        await_past(&network, "d3", "archived_to", warm_at);
        await_past(&network, "d3", "archived_to", network.log("d3", "t3", 3.0));
        ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
        let location = network.folder().network().unwrap().unwrap().archive.unwrap().parse().unwrap();
        let archive = Archive::open(&location).unwrap();
        let fetch = |ask| RUNTIME.block_on(archive.fetch("d3", ask)).unwrap();
        let Answer::Ends(ends) = fetch(Ask::Ends { archived_after: Some(-1) }) else { panic!("it has no log") };
        let (end, to) = (ends[0], RUNTIME.block_on(archive.verify(&[].into())).unwrap().depots["d3"].known_to());
        let Answer::Records(mut log) = fetch(Ask::Records { end, filter: Filter::between(-1, to) }) else {
            panic!("no records")
        };
        log.stretches.iter_mut().for_each(|stretch| part_at_time(stretch, warm_at));
        let batches = log.stretches.into_iter().flat_map(|stretch| stretch.batches).collect();
        let truth = Piece { after: -1, to, marks: Some((Mark::default(), end.mark)), batches, ..Piece::default() };
        Scene { network, location, truth, warm_at }
    }

    fn folder(&self) -> PathBuf {
        self.location.folder().unwrap()
    }

    /// Leaves the archive with no readings but these, under this name.
    fn replace(&self, sensor: &str, piece: Piece) {
        for level in ["incoming", "hours", "days"] {
            std::fs::remove_dir_all(self.folder().join(level)).ok();
        }
        let mut sensors = ["door3", "t3"].map(String::from);
        let number = self.truth.batches.iter().flat_map(Batch::sensors).next().unwrap();
        if sensors[usize::from(number)] != sensor {
            sensors.reverse();
        }
        let sensors = sensors.into();
        let (archive, upload) = (Archive::open(&self.location).unwrap(), Upload { depot: "d3".into(), sensors, piece });
        assert!(RUNTIME.block_on(archive.store("thief", vec![upload])).unwrap().refused.is_empty());
    }

    fn with_4_for_25(&self) -> Piece {
        let mut piece = self.truth.clone();
        piece.batches.iter_mut().flat_map(|it| &mut it.readings).for_each(|it| it.value = it.value.min(4000));
        piece
    }

    fn without_the_25(&self) -> Piece {
        let mut piece = self.truth.clone();
        let gone = Vec::from_iter(piece.batches.extract_if(.., |batch| batch.logged_at <= self.warm_at));
        Piece { marks: piece.marks.map(|(start, end)| (gone.iter().fold(start, Mark::after), end)), ..piece }
    }

    fn by_each_reader(&self, sensor: &str) -> Vec<Output> {
        let (out, from, to) =
            (tempfile::tempdir().unwrap(), (self.warm_at - 60_000).to_string(), self.truth.to.to_string());
        let [report, export] = ["report.html", "export"].map(|name| out.path().join(name).display().to_string());
        let readers: [&[&str]; 5] = [
            &["record", sensor],
            &["report", "--sensor", sensor, "--output", &report],
            &["ask", "SELECT max(value) FROM readings"],
            &["rules", "test", "--when", "value > 8", "--for", "5s"],
            &["export", "parquet", &export],
        ];
        readers.map(|reader| with_archive(&self.network, &[reader, &["--from", &from, "--to", &to]].concat())).into()
    }

    fn verdict(&self) -> String {
        String::from_utf8(with_archive(&self.network, &["archive", "verify"]).stdout).unwrap()
    }
}

#[test]
fn no_reader_takes_a_reading_that_its_depot_did_not_sign_or_signed_for_another_sensor() {
    let scene = Scene::new();
    scene.replace("t3", scene.truth.clone());
    scene.by_each_reader("t3").into_iter().for_each(|output| drop(succeeded(output)));
    assert!(!scene.verdict().contains("d3"), "{}", scene.verdict());

    for (sensor, piece) in [("t3", scene.with_4_for_25()), ("door3", scene.truth.clone())] {
        scene.replace(sensor, piece);
        for Output { status, stderr, .. } in scene.by_each_reader(sensor) {
            let said = String::from_utf8_lossy(&stderr);
            assert!(!status.success() && said.contains("d3 is not known to have signed"), "{sensor}: {said}");
        }
        assert!(scene.verdict().contains("Not signed: incoming/thief/"), "{}", scene.verdict());
    }
}

#[test]
fn what_was_signed_under_an_authority_is_still_read_once_that_has_been_replaced() {
    let scene = Scene::new();
    let (network, issue) = (&scene.network, ["cert", "issue", "--role", "root", "--name", "r1", "--tls", "new"]);
    succeeded(network.cli("r1", &["cert", "init", "--ca", "new-ca"]));
    succeeded(network.cli("r1", &[&issue[..], &["--ca", "new-ca"]].concat()));
    for file in std::fs::read_dir(network.path("new")).unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), network.node("r1").tls.join(file.file_name())).unwrap();
    }
    scene.by_each_reader("t3").into_iter().for_each(|output| drop(succeeded(output)));
}

#[test]
fn verify_finds_that_readings_have_been_taken_out() {
    let scene = Scene::new();
    scene.replace("t3", scene.without_the_25());
    let verdict = scene.verdict();
    assert!(
        verdict.contains("Taken out: no object has the last records that d3") && !verdict.contains("Not signed"),
        "{verdict}"
    );
}

#[test]
#[should_panic(expected = "it says nothing of the 25")]
fn known_issue_only_verify_finds_that_a_hub_has_taken_readings_out() {
    let scene = Scene::new();
    scene.replace("t3", scene.without_the_25());
    let record = with_archive(&scene.network, &["record", "t3", "--to", &scene.truth.to.to_string()]);
    assert!(!record.status.success() || !record.stderr.is_empty(), "it says nothing of the 25");
}
