//! Folders of a root of 0.3.0, which had no snapshot when `d3` lost its disk or was retired. That depot had logged 4, 23 and 24, and the last
//! two were an excursion. No depot is run here, so whatever counts has come from the root's own log.

use tiertrack_root::{Command, LeaderClock, Selection, State};

use super::{copy, samples_folder};

fn converted(sample: &str) -> State {
    let (data, mut state) = (tempfile::tempdir().unwrap(), None);
    copy(&samples_folder().join("0.3.0/last-reports").join(sample), data.path());
    tiertrack_group::convert(data.path(), |older| {
        let made =
            tiertrack_migrate::root::state_of_folder(older.version, older.snapshot.as_deref(), &older.entries, None);
        Ok(state.insert(made?).snapshot())
    })
    .unwrap();
    State::restore(&state.unwrap().snapshot()).unwrap()
}

#[test]
fn what_a_depot_had_reported_before_it_lost_its_disk_or_was_retired_outlives_the_upgrade() {
    for sample in ["reset", "retired"] {
        let mut state = converted(sample);
        let time = state.recorded_time().unwrap();
        state.apply(Command::Tick {
            clock: LeaderClock::default(),
            root: 1,
            time,
            is_behind: false,
            lacks_time: false,
        });
        let all = Selection { from: Some(time - 300_000), ..Selection::default() };
        let total = |query: &str, selection: &Selection| -> f64 {
            let answers = state.read_snapshot(selection, time, &[]).unwrap().answers().answers;
            answers.iter().filter(|it| it.query == query).flat_map(|it| &it.rows).filter_map(|row| row.value).sum()
        };
        assert_eq!(
            ["n", "sum", "max", "l"].map(|query| total(query, &Selection::default())),
            [3.0, 51.0, 24.0, 0.0],
            "{sample}"
        );
        assert_eq!((total("ten", &all), state.cursor(2).readings), (3.0, 3), "{sample}");
        assert!(
            state.excursions().newest_first(None, false).map(|(id, it)| (id.depot, it.is_cut)).eq([(2, true)]),
            "{sample}"
        );
        assert!(state.is_catching_up(), "{sample}");
    }
}
