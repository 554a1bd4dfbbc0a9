//! A hub misstates what its depots have told it. The roots cannot tell, but they can have it all counted again.

use tiertrack_protocol::message::HubToRoot;
use tiertrack_query::Mark;

use super::attacks::ToRoot;
use super::lasting_harm::{act, answers};
use super::*;

/// Every settled window and open row, and every excursion.
type Record = (Vec<String>, Vec<String>);

/// For five minutes, a hub that `lies` leaves out its depots' entries and excursions, and names logs that nobody has. It is then replaced.
fn after_a_hub(lies: bool) -> World {
    let sums = Question { bound: Bound::Absolute(0.0), ..Plan::history_question() };
    let questions = [("latest".into(), Question { every: None, ..sums.clone() }), ("sums".into(), sums)];
    let mut world = World::new(Plan::quiet(&[2, 2], 3, questions.into()), false).unwrap();
    (world.feeding, world.forger) = (false, Some(Forger::new(THIEF_HUB)));
    act(&mut world, &[], 10_000);
    let rules = (0..4).map(|number| Action::PutRule { number, seed: number as u64 });
    act(&mut world, &Vec::from_iter(rules), 30_000);
    act(&mut world, &[Action::BackupRoots], 0);
    world.forger().lies = Some(Box::new(ToRoot(move |message: &mut HubToRoot| {
        let HubToRoot::Report(report) = message else { return };
        if lies {
            report.entries.clear();
            for member in &mut report.members {
                member.excursions.clear();
                member.cursor.mark = Some(Mark { boot: 7, count: 1_000_000 });
            }
        }
    })));
    let mut rng = Rng::with_seed(1);
    for _ in 0..15 {
        let values = [(); 12].map(|()| 1000 * rng.i64(-5..15));
        for _ in 0..10 {
            for (place, value) in values.into_iter().enumerate() {
                let (sensor, time) = ((place % 3) as u16, crate::clock::EPOCH + world.now);
                world.send(place / 3, &[tiertrack_query::Reading { sensor, time, value }]).unwrap();
            }
            act(&mut world, &[], 2000);
        }
    }
    world.forger().lies = None;
    act(&mut world, &[Action::Kill { node: THIEF_HUB }, Action::Start { node: THIEF_HUB }], 120_000);
    world
}

fn record(world: &mut World) -> Record {
    let shown = answers(world);
    assert!(shown.sources.iter().all(|source| !source.stale), "{:?}", shown.sources);
    let rows = shown.answers.iter().flat_map(|answer| answer.rows.iter().map(move |row| (&answer.query, row)));
    let rows =
        rows.map(|(query, row)| format!("{query} {:?} {:?} {:?}", row.group, row.window, (row.value, row.settled)));
    let excursions = world.control.state.excursions();
    let excursions = excursions.newest_first(None, false);
    (rows.collect(), excursions.map(|(id, it)| format!("{id:?} {:?} {:?}", it.end, it.extremes)).collect())
}

#[test]
fn a_restore_to_before_a_hub_lied_makes_every_window_and_excursion_true() {
    let [mut honest, mut cheated] = [false, true].map(after_a_hub);
    let (truth, lie) = (record(&mut honest), record(&mut cheated));
    assert!(lie.0 != truth.0 && lie.1.len() < truth.1.len());
    act(&mut honest, &[], 120_000);
    act(&mut cheated, &[Action::RestoreRoots], 120_000);
    assert_eq!(record(&mut cheated), record(&mut honest));
    assert!(answers(&mut cheated).sources.iter().all(|source| source.broke_at.is_none() && source.pending == 0));
}

#[test]
#[should_panic(expected = "its lies stand")]
fn known_issue_what_a_hub_misstated_stands_after_it_is_replaced() {
    assert!(record(&mut after_a_hub(true)) == record(&mut after_a_hub(false)), "its lies stand");
}
