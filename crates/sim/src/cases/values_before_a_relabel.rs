//! With a `period`, a value stands until the relabel that cuts its run, though its reading comes after that.

use tiertrack_query::{Millis, Profile, Reading, Time};

use super::fixtures::{COLD, MEND, WARM, hushed, now, plan, play, read};
use super::old_labels::{RELABEL, put_rule};

/// The starts that are listed under a rule of 30 s, once these batches have come after a relabel. All times are from that.
fn starts_after(batches: &[&[(Millis, i64)]]) -> Vec<Time> {
    let mut plan = plan();
    let profile = Profile { period: Some(3_600_000), ..Profile::default() };
    plan.roster.depots[1].sensors[0].profiles = vec![(Some(0), profile)];
    let mut world = hushed(plan);
    put_rule(&mut world, 30_000);
    play(&mut world, &[(MEND, 10_000)]);
    read(&mut world, 0, COLD, 120_000);
    let relabelled_at = now(&world);
    play(&mut world, &[(RELABEL, 60_000)]);
    for batch in batches {
        let readings = batch.iter().map(|&(time, value)| Reading { sensor: 0, time: relabelled_at + time, value });
        world.send(1, &Vec::from_iter(readings)).unwrap();
        world.run_for(40_000).unwrap();
    }
    let record = world.control.state.excursions();
    let listed = record.newest_first(None, false).map(|(id, it)| it.extent(id));
    listed.filter(|it| it.withdrawn.is_none()).map(|it| it.start - relabelled_at).collect()
}

#[test]
fn a_late_value_that_had_stood_until_a_relabel_is_listed() {
    let (warm, cold) = ((-60_000, WARM), (50_000, COLD));
    for batches in [&[&[warm][..]][..], &[&[warm, cold]], &[&[cold], &[warm]], &[&[warm], &[cold]]] {
        assert_eq!(starts_after(batches), [-60_000], "{batches:?}");
    }
}

#[test]
fn a_late_value_does_not_stand_past_a_relabel() {
    assert_eq!(starts_after(&[&[(-5000, WARM), (50_000, COLD)]]), [0; 0]);
}

#[test]
fn a_short_part_that_is_split_off_before_a_relabel_is_not_listed() {
    let (open, split) = ([(-100_000, WARM), (-5000, WARM)], [(-95_000, COLD)]);
    assert_eq!(starts_after(&[&open, &split]), [0; 0]);
    assert_eq!(starts_after(&[&open, &[(50_000, COLD)], &split]), [0; 0]);
}
