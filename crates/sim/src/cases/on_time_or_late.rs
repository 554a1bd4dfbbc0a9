//! A judge that copies nothing of the product: one story is played with its readings on time, and again with them late. The two must end
//! with the same runs, labels, explanations and windows, at the roots and at the depot.
//!
//! Links stay up, no sensor has a `period`, and nothing is read just after an edit. Otherwise the time of a reading's arrival may matter.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use fastrand::Rng;
use rayon::prelude::*;
use tiertrack_query::{Extent, Extremes, Millis, Reading, RuleId, SensorNo, Time};

use super::fixtures::{all_rows, count, hushed, now, plan};
use crate::action::Action;
use crate::excursions::Rule;
use crate::explanations::Unless;
use crate::pick;
use crate::plan::Plan;
use crate::question::{Aggregate, Column, Condition, Question};
use crate::trial::come_to_rest;
use crate::world::World;

const TURNS: usize = 60;
const TURN: Millis = 2000;
/// Long enough for the depot to hear of an edit, and too short for a sensor to fall silent.
const PAUSE: Millis = 3000;

enum Turn {
    /// A value for each of the second depot's sensors.
    Read([i64; 2]),
    Edit(&'static [Action]),
}

#[derive(Clone, Copy, Debug)]
enum Order {
    OldestFirst,
    NewestFirst,
    Shuffled,
}

/// Which turns' readings wait until the story is over, and how they are then sent.
#[derive(Clone, Copy, Debug)]
struct Backlog {
    /// From this turn on, all but one in so many.
    from: usize,
    but_one_in: usize,
    order: Order,
    batch: usize,
}

struct Story {
    plan: Plan,
    turns: Vec<Turn>,
}

/// What is listed of a run.
#[derive(Debug, PartialEq)]
struct Run {
    /// A cut is dated by when it was learned of, so it has no time here.
    end: Result<Option<Time>, ()>,
    extremes: Option<Extremes>,
    /// Its number, and until when it is explained. One that spans a relabel has the labels of whichever side was listed first.
    labels: Option<(SensorNo, Option<Time>)>,
}

/// By rule, sensor's name and start.
type Runs = BTreeMap<(RuleId, String, Time), Run>;

#[derive(Debug, PartialEq)]
struct Outcome {
    at_roots: Runs,
    at_depot: Runs,
    /// By query, group and window.
    windows: BTreeMap<(usize, String, Option<Time>), Option<f64>>,
}

impl Story {
    fn random(rng: &mut Rng) -> Story {
        let warm = || Condition::Value(Ordering::Greater, 2);
        let of_kind = |kind| Condition::Or([warm(), Condition::Is(Column::Kind, kind)].into());
        let in_region = Condition::And([warm(), Condition::Not(Condition::Is(Column::Region, "").into())].into());
        let conditions = [warm(), of_kind("nothing"), in_region, Condition::random(rng, 1)];
        let rule = |(no, condition)| (format!("x{no}"), Rule { condition, held_for: pick(rng, &[5000, 8000, 19_000]) });
        let rules = conditions.into_iter().enumerate().map(rule).collect();
        let defrost = Condition::Value(Ordering::Greater, 4);
        let unless = Unless { condition: defrost, is_by_kind: rng.bool(), grace: 15_000, at_most: 40_000 };
        let by = |aggregate, column| Question { aggregate, group_by: vec![column], ..count(60_000) };
        let questions = [by(Aggregate::Count, Column::Kind), by(Aggregate::Sum, Column::Region)];
        let questions = ["q0", "q1"].map(String::from).into_iter().zip(questions).collect();
        let plan = Plan { rules, questions, unless: rng.bool().then_some(unless), has_staff: true, ..plan() };

        // The sensors are renumbered by the first edit, so the later ones are of the whole depot.
        let (mut is_warm, mut is_first) = ([false; 2], true);
        let turn = |_| {
            if rng.u32(0..20) == 0 {
                const OF_DEPOT: &[Action] = &[Action::RelabelDepot { depot: 1 }];
                const OF_SENSOR: &[Action] = &[Action::Relabel { depot: 1, sensor: 0 }];
                const AWAY_AND_BACK: &[Action] =
                    &[Action::RetireSensor { depot: 1, sensor: 0 }, Action::BringBackSensor { depot: 1, sensor: 0 }];
                let first = std::mem::take(&mut is_first).then(|| pick(rng, &[OF_DEPOT, OF_SENSOR, AWAY_AND_BACK]));
                return Turn::Edit(first.unwrap_or(OF_DEPOT));
            }
            is_warm = is_warm.map(|was| was ^ (rng.u32(0..if was { 10 } else { 4 }) == 0));
            Turn::Read(is_warm.map(|is| if is { rng.i64(2500..6000) } else { rng.i64(-2000..2000) }))
        };
        let mut turns = Vec::from_iter((0..TURNS).map(turn));
        // No spell is left to end by silence, which goes by log time.
        turns.push(Turn::Read([0; 2]));
        Story { plan, turns }
    }

    fn play(&self, backlog: Option<Backlog>, rng: &mut Rng) -> Result<Outcome> {
        let (mut world, mut held, mut edits) = (hushed(self.plan.clone()), Vec::new(), Vec::new());
        for (no, turn) in self.turns.iter().enumerate() {
            match turn {
                Turn::Read(values) => {
                    let read =
                        [0, 1].map(|it| Reading { sensor: it as SensorNo, time: now(&world), value: values[it] });
                    match backlog.is_some_and(|it| no >= it.from && no % it.but_one_in != it.but_one_in - 1) {
                        true => held.extend(read),
                        false => world.send(1, &read)?,
                    }
                    world.run_for(TURN)?;
                }
                Turn::Edit(actions) => {
                    edits.push(now(&world));
                    actions.iter().try_for_each(|&action| world.act(action).and_then(|()| world.run_for(PAUSE / 2)))?;
                }
            }
        }
        if let Some(Backlog { order, batch, .. }) = backlog {
            match order {
                Order::OldestFirst => {}
                Order::NewestFirst => held.reverse(),
                Order::Shuffled => rng.shuffle(&mut held),
            }
            held.chunks(batch).try_for_each(|it| world.send(1, it).and_then(|()| world.run_for(rng.i64(0..1500))))?;
        }
        world.run_for(70_000)?;
        come_to_rest(&mut world)?;
        Ok(outcome(&mut world, &edits))
    }
}

fn outcome(world: &mut World, edits: &[Time]) -> Outcome {
    let sensors = &world.oracle.roster.depots[1].sensors;
    let run = |rule, sensor: SensorNo, it: Extent| {
        let spans_an_edit = !it.is_cut && edits.iter().any(|at| (it.start..it.limit()).contains(at));
        let is_over = it.end.is_some() && !it.is_cut;
        let run = Run {
            end: if it.is_cut { Err(()) } else { Ok(it.end) },
            extremes: is_over.then_some(it.extremes),
            labels: (!spans_an_edit).then_some((sensor, it.explained_until.filter(|_| is_over))),
        };
        it.withdrawn.is_none().then(|| ((rule, sensors[usize::from(sensor)].name.clone(), it.start), run))
    };
    let record = world.control.state.excursions();
    let at_roots =
        record.newest_first(None, false).filter_map(|(id, it)| run(id.rule, id.sensor, it.extent(id))).collect();
    let id_of = |name: &str| world.control.state.catalog().rules.named(name).expect("no rule is deleted").0;
    let listed = world.sites[1].listing().expect("it has staff").excursions();
    let at_depot = listed.filter_map(|it| run(id_of(&it.rule.name), it.sensor, it.extent)).collect();
    let rows = (0..2).flat_map(|query| all_rows(world, query).into_iter().map(move |row| (query, row)));
    let rows = rows.filter(|(_, row)| row.settled && row.value.is_some_and(|it| it != 0.0));
    let windows = rows.map(|(query, row)| ((query, format!("{:?}", row.group), row.window), row.value)).collect();
    Outcome { at_roots, at_depot, windows }
}

fn demand_alike<K: Ord + std::fmt::Debug, V: PartialEq + std::fmt::Debug>(
    what: &str,
    [due, found]: [&BTreeMap<K, V>; 2],
) -> Result<()> {
    for key in due.keys().chain(found.keys()) {
        ensure!(due.get(key) == found.get(key), "{what}: {key:?} is {:?}, and not {:?}", found.get(key), due.get(key));
    }
    Ok(())
}

/// Returns how many runs were compared.
fn judge(seed: u64) -> Result<usize> {
    let rng = &mut Rng::with_seed(seed.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let story = Story::random(rng);
    let backlog = Backlog {
        from: pick(rng, &[0, TURNS / 4, TURNS / 2]),
        but_one_in: pick(rng, &[2, 4, usize::MAX, usize::MAX]),
        order: pick(rng, &[Order::OldestFirst, Order::OldestFirst, Order::NewestFirst, Order::Shuffled]),
        batch: pick(rng, &[2, 14, 1000]),
    };
    let (on_time, late) = (story.play(None, rng)?, story.play(Some(backlog), rng)?);
    demand_alike("the depot's list differs on time", [&on_time.at_roots, &on_time.at_depot])?;
    demand_alike(&format!("the roots' list differs after {backlog:?}"), [&on_time.at_roots, &late.at_roots])?;
    demand_alike(&format!("the depot's list differs after {backlog:?}"), [&on_time.at_roots, &late.at_depot])?;
    demand_alike(&format!("a window differs after {backlog:?}"), [&on_time.windows, &late.windows])?;
    ensure!(!on_time.windows.is_empty(), "no window was compared");
    Ok(on_time.at_roots.len())
}

fn judge_seeds(seeds: std::ops::Range<u64>) {
    let (mut runs, mut failures) = (0, Vec::new());
    for seed in seeds.clone() {
        match judge(seed) {
            Ok(count) => runs += count,
            Err(error) => failures.push(format!("seed {seed}: {error:#}")),
        }
    }
    assert!(failures.is_empty(), "{} seeds fail:\n{}", failures.len(), failures.join("\n"));
    assert!(runs > 5 * seeds.count(), "only {runs} runs were compared");
}

#[test]
fn readings_come_to_the_same_whether_they_are_on_time_or_late() {
    judge_seeds(0..60);
}

#[test]
#[ignore = "a wider sweep"]
fn readings_come_to_the_same_on_many_more_seeds() {
    (60..660).step_by(20).par_bridge().for_each(|first| judge_seeds(first..first + 20));
}
