//! The logs of earlier releases' roots replay to what those releases had made of them.
//!
//! Each file in `logs` has a snapshot, the entries after it, and the state that its release had by the last. If this fails after a change
//! to [`State::apply`], keep the old way where [`State::is_as_release_0_6`]. Never change the files.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use tiertrack_root::vault::{Earlier, Name, Shelf, replay};
use tiertrack_root::{Selection, State};

use super::{EarlierVault, state, state_of_folder};

/// The state that this release replays, and the one that was recorded.
fn replayed_and_recorded(file: &Path) -> [State; 2] {
    let (version, snapshot, entries, last): (u64, Option<Vec<u8>>, Vec<_>, Vec<u8>) =
        postcard::from_bytes(&fs::read(file).unwrap()).unwrap();
    [state_of_folder(version, snapshot.as_deref(), &entries, None), state(&last)]
        .map(|made| made.unwrap_or_else(|why| panic!("{} is refused: {why}", file.display())))
}

fn logs() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("logs")
}

/// All that users can see of it, a line for each thing.
fn shown(state: &State) -> Vec<String> {
    let (catalog, record, time) = (state.catalog(), state.excursions(), state.recorded_time().unwrap_or(0));
    let mut lines = vec![format!("version {}, catalog {}", state.version(), catalog.version)];
    lines.push(format!("awaited {:?}", Vec::from_iter(state.depots_to_catch_up())));
    lines.extend(catalog.depot_ids().into_iter().map(|depot| format!("cursor {depot} {:?}", state.cursor(depot))));
    let everything = Selection { from: Some(0), ..Selection::default() };
    for answer in state.read_snapshot(&everything, time, &[]).into_iter().flat_map(|it| it.answers().answers) {
        lines.extend(answer.rows.iter().map(|row| format!("row {} {row:?}", answer.query)));
    }
    for (id, it) in record.newest_first(None, false) {
        let (name, span) = (record.text_of(catalog, id), (it.start(id), it.end, it.is_cut));
        lines.push(format!("excursion {name} {span:?} {:?}, explained: {}", it.extremes, it.is_explained));
        lines.extend(it.acknowledgements.iter().map(|note| format!("note {name} {note:?}")));
    }
    lines.extend(state.pages().owed(time).map(|(id, _, page)| format!("page {id:?} {page:?}")));
    lines.extend(state.audit().map(|it| format!("audit {:?}", it.entry())));
    lines
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let all = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    all.flat_map(|it| if it.is_dir() { files_in(&it) } else { vec![it] }).collect()
}

fn difference(file: &Path) -> Option<String> {
    let [replayed, recorded] = replayed_and_recorded(file).each_ref().map(shown).map(BTreeSet::from_iter);
    let (gained, lost) = (&replayed - &recorded, &recorded - &replayed);
    (replayed != recorded).then(|| format!("{} has gained {gained:#?} and lost {lost:#?}", file.display()))
}

/// `LOGS` may name another folder of such files.
#[test]
fn every_recorded_log_replays_to_the_same_cursors_answers_excursions_and_notes() {
    let files = files_in(&std::env::var_os("LOGS").map_or_else(logs, PathBuf::from));
    let differences = Vec::from_iter(files.iter().filter_map(|file| difference(file)));
    assert!(differences.is_empty(), "{}\n{} of {} differ", differences.join("\n"), differences.len(), files.len());
}

#[test]
fn the_recorded_logs_have_something_of_each_kind_to_compare() {
    for release in ["0.4.0", "0.5.0", "0.6.0"] {
        let lines = shown(&replayed_and_recorded(&logs().join(release).join("restored"))[0]);
        for (kind, least) in [("cursor", 4), ("row", 30), ("excursion", 5), ("note", 4), ("audit", 10)] {
            assert!(
                lines.iter().filter(|line| line.starts_with(kind)).count() >= least,
                "{release} {kind}: {lines:#?}"
            );
        }
    }
}

#[test]
fn roots_of_release_0_5_that_were_waiting_after_a_restore_begin_an_epoch() {
    assert!(replayed_and_recorded(&logs().join("0.5.0/waiting")).iter().all(State::awaits_an_operator));
}

struct Folder(PathBuf);

impl Shelf for Folder {
    fn read(&mut self, names: &[Name]) -> Result<Vec<Vec<u8>>, String> {
        Ok(names.iter().map(|name| fs::read(self.0.join(name.to_string())).unwrap()).collect())
    }

    fn earlier(&self) -> Option<&'static dyn Earlier> {
        Some(&EarlierVault)
    }
}

/// The program of 0.6.0 wrote it, and was killed. Its one state is from the founding. The figures are from that root's last answers.
#[test]
fn the_vault_of_roots_of_0_6_that_crashed_replays_to_all_that_they_had_shown() {
    let folder = logs().with_file_name("vaults").join("0.6.0");
    let name = |file: &PathBuf| Name::parse(file.strip_prefix(&folder).unwrap().to_str().unwrap()).unwrap();
    let names = Vec::from_iter(files_in(&folder).iter().map(name));
    let (state, is_whole) = replay(&names, &mut Folder(folder), &Default::default()).unwrap().unwrap();
    assert!(is_whole && !state.is_as_release_0_6() && state.version() >= 100);
    assert_eq!(Some(state.vault_position()), names.iter().map(|name| name.end()).max());
    let covered = [0, 1].map(|depot| (state.cursor(depot).time, state.cursor(depot).readings));
    assert_eq!(covered, [(1_799_615_980_713, 13), (1_799_615_979_390, 21)]);
    assert!(state.is_revoked(77) && state.tokens().any(|(name, _)| name == "screen") && state.catalog().version == 3);
    let shown = shown(&state).join("\n");
    let excursion = "excursion 1799615967678-0-0-r248b3fe9 (1799615967678, Some(1799615975737), false)";
    assert!([excursion, "shut the door", "row top"].iter().all(|it| shown.contains(it)), "{shown}");
}
