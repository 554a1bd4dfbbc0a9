//! Worlds in which depots are slow to look back, and are given new rules and `for` queries just before each fault.
//!
//! Logs here are short, so at the product's pace a depot has looked back before its first report.

use fastrand::Rng;
use tiertrack_depot::Pace;
use tiertrack_protocol::time::Duration;

use super::action::Action;
use super::pick;
use super::plan::{Ending, Plan};
use super::question::Question;

/// Reports wait for it as they do in the product, so that it is excused for no more than it must be.
const SLOW: Pace = Pace { slice: 24, passes: 1, before_report: 1, rest: Duration::from_millis(300) };

impl Plan {
    /// One seed in three has such a world, made from one of its others.
    pub fn with_look_backs(others: &[Plan]) -> Option<Plan> {
        let rng = &mut Rng::with_seed(others.first()?.seed ^ 0x100c_bac6);
        let mut plan = others[rng.usize(0..others.len())].clone();
        (plan.ending != Ending::Calm && !plan.steps.is_empty() && rng.u32(0..3) == 0).then_some(())?;
        let is_long = |step: &(_, Action)| matches!(step.1, Action::Outage { .. } | Action::UploadHistory { .. });
        plan.look_back = Pace { slice: if plan.steps.iter().any(is_long) { 20_000 } else { SLOW.slice }, ..SLOW };
        for _ in 0..rng.u32(2..=8) {
            let at = (plan.steps[rng.usize(0..plan.steps.len())].0 - pick(rng, &[300, 1500, 3000, 5000])).max(0);
            let put = match rng.bool() {
                true => Action::PutRule { number: rng.usize(0..4), seed: rng.u64(..) },
                false => Action::PutQuery { number: rng.usize(0..4), seed: seed_of_query_with_for(rng) },
            };
            plan.steps.push((at, put));
        }
        plan.steps.sort_by_key(|step| step.0);
        Some(plan)
    }
}

fn seed_of_query_with_for(rng: &mut Rng) -> u64 {
    let has_for = |&seed: &u64| Question::random(&mut Rng::with_seed(seed)).held_for.is_some();
    std::iter::repeat_with(|| rng.u64(..)).find(has_for).expect("the draws never end")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::clock::EPOCH;
    use crate::excursions::Rule;
    use crate::question::Column;
    use crate::roster::Node;
    use crate::world::World;

    fn seed_where(is_wanted: impl Fn(&mut Rng) -> bool) -> u64 {
        (0..).find(|&seed| is_wanted(&mut Rng::with_seed(seed))).expect("some seed has it")
    }

    /// One depot has ten minutes of readings, and has just been given a rule that they all break and a query with a `for`. It
    /// takes about 25 s to look back. The oracle sees to it that the depot is never stale, and that its excursions are right.
    fn looking_back() -> World {
        let questions = BTreeMap::from([("q0".to_owned(), Plan::history_question())]);
        let mut world = World::new(Plan { look_back: SLOW, ..Plan::quiet(&[1, 0], 3, questions) }, false).unwrap();
        world.run_for(600_000).unwrap();
        let labels = world.oracle.roster.depots[0].sensors[0].labels.clone();
        let always_holds = |rng: &mut Rng| {
            let condition = Rule::random(rng).condition;
            (-6..=14).all(|halves| condition.holds(&labels, halves * 500, None) == Some(true))
        };
        let is_by_kind = |rng: &mut Rng| {
            let question = Question::random(rng);
            question.held_for.is_some() && question.condition.is_none() && question.group_by == [Column::Kind]
        };
        world.act(Action::PutRule { number: 0, seed: seed_where(always_holds) }).unwrap();
        world.run_for(3000).unwrap();
        world.act(Action::PutQuery { number: 1, seed: seed_where(is_by_kind) }).unwrap();
        world.run_for(3000).unwrap();
        assert!(world.shown.0.sources[0].looking_back);
        world
    }

    /// Returns the start of each excursion, and whether it is cut.
    fn finish(mut world: World) -> Vec<(i64, bool)> {
        while world.shown.0.sources[0].looking_back {
            assert!(world.now < 700_000);
            world.run_for(500).unwrap();
        }
        world.run_for(40_000).unwrap();
        let record = world.control.state.excursions();
        record.newest_first(None, false).map(|(id, it)| (it.start(id) - EPOCH, it.is_cut)).collect()
    }

    #[test]
    fn a_depot_stays_current_while_it_looks_back_and_says_what_it_lacks() {
        let mut world = looking_back();
        for _ in 0..10 {
            world.run_for(500).unwrap();
            let (answers, source) = (&world.shown.0, &world.shown.0.sources[0]);
            assert!(source.looking_back && Some(answers.time - 3500) < source.covered_to, "{source:?}");
            let rows = |name: &str| &answers.answers.iter().find(|it| it.query == name).unwrap().rows;
            assert!(rows("q0").iter().all(|row| row.covered_to == source.covered_to));
            assert!(rows("q1").iter().all(|row| row.covered_to.is_none()));
        }
        let listed = finish(world);
        assert!(!listed.is_empty() && listed.iter().all(|&(start, is_cut)| start < 10_000 && !is_cut), "{listed:?}");
    }

    /// Each comes sooner than it could begin again and finish.
    #[test]
    fn moves_and_changes_do_not_make_it_begin_again() {
        let mut world = looking_back();
        for round in 0..6 {
            world.act(Action::Rehome { depot: 0, hub: (round + 1) % 2 }).unwrap();
            world.act(Action::Reset { node: Node::Depot(0) }).unwrap();
            world.run_for(8000).unwrap();
        }
        assert!(!world.shown.0.sources[0].looking_back);
    }

    /// The sensor's new labels give the query a group that is new to the depot, whose coverage must not move back.
    #[test]
    fn a_sensor_that_is_relabelled_meanwhile_has_its_run_listed_and_cut() {
        let mut world = looking_back();
        world.act(Action::Relabel { depot: 0, sensor: 0 }).unwrap();
        world.run_for(6000).unwrap();
        assert!(world.shown.0.sources[0].looking_back);
        assert_eq!(finish(world).iter().filter(|&&(start, is_cut)| start < 10_000 && is_cut).count(), 1);
    }

    /// The runs have lasted ten minutes, and readings of them after the rule's start are covered.
    #[test]
    fn an_excursion_is_listed_before_its_start_is_found_and_keeps_its_id() {
        let mut world = looking_back();
        assert!(world.shown.0.sources[0].covered_to > Some(EPOCH + 602_000));
        let open = Vec::from_iter(world.control.state.excursions().open());
        assert!(!open.is_empty(), "an excursion is covered and not listed");
        world.run_for(60_000).unwrap();
        assert!(world.control.state.excursions().open().eq(open));
        assert!(finish(world).iter().all(|&(start, _)| start < 10_000));
    }

    #[test]
    fn a_disk_that_is_lost_while_its_depot_looks_back_takes_no_excursion() {
        let mut world = looking_back();
        world.act(Action::Wipe { depot: 0 }).unwrap();
        world.act(Action::Start { node: Node::Depot(0) }).unwrap();
        assert!(finish(world).iter().any(|&(start, _)| start < 10_000), "an excursion is missing");
    }

    #[test]
    fn a_depot_that_restarts_meanwhile_looks_back_again() {
        let mut world = looking_back();
        world.act(Action::Kill { node: Node::Depot(0) }).unwrap();
        world.act(Action::Start { node: Node::Depot(0) }).unwrap();
        assert!(finish(world).iter().any(|&(start, _)| start < 10_000));
    }
}
