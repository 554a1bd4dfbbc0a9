//! `copied_to`, which in an honest run is `covered_to`.

use tiertrack_check::violation::Kind::{self, Backward};

use crate::honest::{Run, at};
use crate::{LAST, found};

fn doctored(doctor: impl FnOnce(&mut Run)) -> Vec<Kind> {
    found(|run| {
        run.frames.iter_mut().flat_map(|it| &mut it.sources).for_each(|it| it.copied_to = Some(it.covered_to));
        doctor(run);
    })
}

#[test]
fn accepts_copies_that_keep_up() {
    assert_eq!(doctored(|_| {}), []);
}

#[test]
fn finds_a_copy_that_goes_back_runs_ahead_or_never_begins() {
    assert_eq!(doctored(|run| run.frames[45].sources[0].copied_to = Some(Some(at(40)))), [Backward]);
    assert_eq!(doctored(|run| run.frames[LAST].sources[0].copied_to = Some(Some(at(151)))), [Kind::Copy]);
    assert_eq!(
        doctored(|run| run.frames.iter_mut().for_each(|it| it.sources[0].copied_to = Some(None))),
        [Kind::CopyLate]
    );
}
