//! The truth as a set of distinct readings, whatever order they came in and whatever happened to the disks.
//!
//! A reading is its sensor's name and its time. This judge takes the covered readings as a bag, sorts each [stay](stays) by the
//! readings' own times, and works every answer out again from nothing. It keeps no running totals and asks no depot what it
//! doubts, so it has no excuses. That is too slow to do at each command, so it runs once a network is at rest.
//!
//! The product does not yet keep every [`Term`] under every fault. Where the plan has such a fault, a breach is counted under
//! `unmet` in the last line, and `--all-terms` makes it a violation. Anywhere else it is one already.

mod offers;
mod rows;
mod runs;
mod stays;

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Context, Result, ensure};

pub use self::offers::Offers;
use self::stays::Stays;
use super::action::Action;
use super::plan::Plan;
use super::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Term {
    /// A good reading is rejected only if its sensor was sent another value for that time.
    Taken,
    /// No reading counts twice, at one depot or at two.
    Once,
    /// Every acknowledged reading that a working depot's disk still holds has counted.
    Counted,
    /// Settled windows are what SQL gives, with `previous` as its `LAG` by time.
    Windows,
    /// `latest` is each working sensor's newest reading.
    Latest,
    /// Every true run is overlapped by a listed excursion, and readings that came in order give exactly the true runs.
    Runs,
}

impl Plan {
    /// Whether it has a fault under which the product is not yet held to this term.
    fn outruns(&self, term: Term) -> bool {
        use Action::{Damage, Displace, Restore, RestoreRoots, StartCopy, Wipe};
        let has = |test: fn(Action) -> bool| self.steps.iter().any(|step| test(step.1));
        let loses_a_disk = has(|it| {
            matches!(
                it,
                Wipe { .. } | Restore { .. } | Damage { .. } | StartCopy { .. } | Displace { .. } | RestoreRoots
            )
        });
        match term {
            Term::Taken => loses_a_disk || self.unruly_sensors || has(|it| matches!(it, Action::Disorder { .. })),
            Term::Counted => loses_a_disk,
            Term::Once | Term::Windows | Term::Latest | Term::Runs => loses_a_disk || has(Action::corrects),
        }
    }
}

impl World {
    /// Call at rest. Returns the terms that were breached where the product is not yet held to them.
    pub fn judge_distinct_readings(&mut self) -> Result<BTreeSet<Term>> {
        let answers = self.control.answers(self.now, Some(0))?;
        let (roster, truths) = (&self.oracle.roster, &self.oracle.truths);
        let covered =
            || (0..).zip(truths).flat_map(|(depot, it)| it.facts.iter().map(move |fact| (depot, fact.logged)));
        let stays = Stays::new(roster, covered());
        let [windows, latest] = [true, false].map(|is_windowed| {
            let questions = self.oracle.questions().zip(&answers.answers);
            questions.filter(|it| it.0.every.is_some() == is_windowed).try_for_each(|(question, answer)| {
                rows::check(question, answer, &stays).with_context(|| format!("{:?}", question.text()))
            })
        });
        let verdicts = BTreeMap::from([
            (Term::Taken, self.sites.iter().try_for_each(|site| site.offers.check())),
            (Term::Once, stays.check_once()),
            (Term::Counted, self.check_survivors_count(&stays)),
            (Term::Windows, windows),
            (Term::Latest, latest),
            (Term::Runs, self.check_lasting_rules(&stays)),
        ]);
        let mut unmet = BTreeSet::new();
        for (term, verdict) in verdicts.into_iter().filter(|it| it.1.is_err()) {
            if self.plan.demands_all_terms || !self.plan.outruns(term) {
                verdict?;
            }
            unmet.insert(term);
        }
        Ok(unmet)
    }

    fn check_survivors_count(&self, stays: &Stays) -> Result<()> {
        let counted: HashSet<_> = stays.keys().collect();
        for depot in self.oracle.roster.working_depots() {
            for logged in self.oracle.truths[depot].intact() {
                let name = self.oracle.roster.depots[depot].sensors[logged.device].name.as_str();
                ensure!(
                    counted.contains(&(name, logged.reading.time)),
                    "a surviving reading does not count: {logged:?}"
                );
            }
        }
        Ok(())
    }

    /// Those that the network was founded with, and that the plan leaves alone.
    fn check_lasting_rules(&self, stays: &Stays) -> Result<()> {
        let record = self.control.state.excursions();
        for ((name, rule), id) in self.plan.rules.iter().zip(0..) {
            let is_edited = self.plan.steps.iter().any(|step| match step.1 {
                Action::PutRule { number, .. } | Action::DeleteRule { number } => *name == format!("x{number}"),
                _ => false,
            });
            if is_edited {
                continue;
            }
            let listed = record.newest_first(None, false).filter(|it| it.0.rule == id).map(|(id, it)| {
                let listed = runs::Listed { start: id.start, end: it.end, is_cut: it.is_cut };
                (stays.number_of(id.depot as usize, id.sensor.into()), listed)
            });
            let listed = Vec::from_iter(listed);
            for (number, stay) in stays.iter() {
                let own = listed.iter().filter(|it| it.0 == number).map(|it| it.1).collect();
                runs::check(rule, stay, own).with_context(|| format!("{:?} of {}", rule.text(), stay.name()))?;
            }
        }
        Ok(())
    }
}
