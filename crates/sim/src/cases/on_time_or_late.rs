//! A judge that copies nothing of the product: one story is played with its readings on time, and again with them late. The two must end
//! with the same runs, labels, explanations and windows, at the roots and at the depot.
//!
//! It is also played with a rule edited in the middle of the backlog. What the old version has listed must still be true by that.
//!
//! Links stay up, no sensor has a `period`, and nothing is read just after an edit. Otherwise the time of a reading's arrival may matter.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rayon::prelude::*;
use tiertrack_query::{Extent, Extremes, Millis, Reading, RuleId, SensorNo, Time};
use tiertrack_root::Change;

use super::fixtures::{all_rows, change, count, hushed, now, plan};
use crate::action::Action;
use crate::excursions::Rule;
use crate::explanations::Unless;
use crate::oracle::Edit;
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
    /// What is done to the first rule once so many hundredths of it have been sent.
    edit: Option<(RuleEdit, usize)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum RuleEdit {
    For(Millis),
    Limit(i64),
    Delete,
    /// It is deleted, another rule is edited, and it is put again.
    PutAgain,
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

/// By the names of the rule and the sensor, and by start.
type Runs = BTreeMap<(String, String, Time), Run>;

#[derive(Debug, PartialEq)]
struct Outcome {
    at_roots: Runs,
    at_depot: Runs,
    /// Those of the first version of the first rule.
    of_first_version: Runs,
    /// How many runs the roots list under two versions.
    twice: usize,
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
        if let Some(Backlog { order, batch, edit, .. }) = backlog {
            match order {
                Order::OldestFirst => {}
                Order::NewestFirst => held.reverse(),
                Order::Shuffled => rng.shuffle(&mut held),
            }
            let (first, rest) = held.split_at(edit.map_or(0, |it| it.1) * held.len() / 100);
            for (part, edit) in [(first, edit), (rest, None)] {
                for readings in part.chunks(batch) {
                    world.send(1, readings).and_then(|()| world.run_for(rng.i64(0..1500)))?;
                }
                edit.into_iter().try_for_each(|(edit, _)| self.edit_rule(&mut world, edit))?;
            }
        }
        world.run_for(70_000)?;
        come_to_rest(&mut world)?;
        outcome(&mut world, &edits)
    }

    fn edit_rule(&self, world: &mut World, edit: RuleEdit) -> Result<()> {
        let own = self.plan.rules["x0"].clone();
        let put = |world: &mut World, name: &str, rule: Option<Rule>| {
            let request = match &rule {
                Some(rule) => Change::PutRule { name: name.into(), text: self.plan.text_of(rule) },
                None => Change::DeleteRule { name: name.into() },
            };
            let now = world.control.time(world.now);
            change(world, now, request, Edit::Rule(name.into(), rule));
        };
        match edit {
            RuleEdit::For(held_for) => put(world, "x0", Some(Rule { held_for, ..own })),
            RuleEdit::Limit(it) => {
                put(world, "x0", Some(Rule { condition: Condition::Value(Ordering::Greater, it), ..own }))
            }
            RuleEdit::Delete => put(world, "x0", None),
            RuleEdit::PutAgain => {
                for (name, rule) in [("x0", None), ("x1", None), ("x0", Some(own))] {
                    world.run_for(6000)?;
                    put(world, name, rule);
                }
            }
        }
        Ok(())
    }
}

fn outcome(world: &mut World, edits: &[Time]) -> Result<Outcome> {
    let sensors = &world.oracle.roster.depots[1].sensors;
    let run = |rule: &str, sensor: SensorNo, it: Extent| {
        let spans_an_edit = !it.is_cut && edits.iter().any(|at| (it.start..it.limit()).contains(at));
        let is_over = it.end.is_some() && !it.is_cut;
        let run = Run {
            end: if it.is_cut { Err(()) } else { Ok(it.end) },
            extremes: is_over.then_some(it.extremes),
            labels: (!spans_an_edit).then_some((sensor, it.explained_until.filter(|_| is_over))),
        };
        it.withdrawn.is_none().then(|| ((rule.to_owned(), sensors[usize::from(sensor)].name.clone(), it.start), run))
    };
    let record = world.control.state.excursions();
    let of_rules = |wanted: &dyn Fn(RuleId) -> bool| {
        let listed = record.newest_first(None, false).filter(|it| wanted(it.0.rule));
        Vec::from_iter(listed.filter_map(|(id, it)| run(&record.rule(id.rule).name, id.sensor, it.extent(id))))
    };
    let (all, of_first_version) = (of_rules(&|_| true), of_rules(&|rule| rule == 0).into_iter().collect());
    let (count, at_roots) = (all.len(), Runs::from_iter(all));
    let (twice, listed) =
        (count - at_roots.len(), world.sites[1].listing().context("the depot has no list")?.excursions());
    let at_depot = listed.filter_map(|it| run(&it.rule.name, it.sensor, it.extent)).collect();
    let rows = (0..2).flat_map(|query| all_rows(world, query).into_iter().map(move |row| (query, row)));
    let rows = rows.filter(|(_, row)| row.settled && row.value.is_some_and(|it| it != 0.0));
    let windows = rows.map(|(query, row)| ((query, format!("{:?}", row.group), row.window), row.value)).collect();
    Ok(Outcome { at_roots, at_depot, of_first_version, twice, windows })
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
        edit: None,
    };
    let (on_time, late) = (story.play(None, rng)?, story.play(Some(backlog), rng)?);
    demand_alike("the depot's list differs on time", [&on_time.at_roots, &on_time.at_depot])?;
    demand_alike(&format!("the roots' list differs after {backlog:?}"), [&on_time.at_roots, &late.at_roots])?;
    demand_alike(&format!("the depot's list differs after {backlog:?}"), [&on_time.at_roots, &late.at_depot])?;
    demand_alike(&format!("a window differs after {backlog:?}"), [&on_time.windows, &late.windows])?;
    ensure!(on_time.twice + late.twice == 0, "a run is listed twice after {backlog:?}");
    ensure!(!on_time.windows.is_empty(), "no window was compared");
    let edits = [RuleEdit::For(6000), RuleEdit::For(18_000), RuleEdit::Limit(3), RuleEdit::Delete, RuleEdit::PutAgain];
    let (edit, after) = (pick(rng, &edits), rng.usize(0..100));
    let edited = Backlog { edit: Some((edit, after)), ..backlog };
    let lists_as_readily = match edit {
        RuleEdit::For(held_for) => held_for <= story.plan.rules["x0"].held_for,
        _ => edit == RuleEdit::PutAgain,
    };
    story
        .play(Some(edited), rng)
        .and_then(|it| judge_edit(&on_time, &it, lists_as_readily))
        .context(format!("{edited:?}"))?;
    Ok(on_time.at_roots.len())
}

/// If the new version `lists_as_readily` as the old, every run must be under one of the two.
fn judge_edit(on_time: &Outcome, edited: &Outcome, lists_as_readily: bool) -> Result<()> {
    for (key, run) in &edited.of_first_version {
        let due = on_time.at_roots.get(key);
        ensure!(due == Some(run), "an ended rule has {key:?} as {run:?}, and not {due:?}");
    }
    for (key, run) in on_time.of_first_version.iter().filter(|_| lists_as_readily) {
        let found = edited.at_roots.get(key);
        ensure!(found == Some(run), "neither version has {key:?} as {run:?}, but {found:?}");
    }
    ensure!(edited.twice == 0 || !lists_as_readily, "{} runs are listed twice", edited.twice);
    Ok(())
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
