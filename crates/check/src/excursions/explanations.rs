//! An excursion that is `explained` pages nobody, so it must lie within a true spell and its grace.
//!
//! A spell also ends when its sensor falls silent. That goes by log times which a lost receipt hides, so only the simulator judges it.

use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::{Listed, Rule, runs};
use crate::Ms;
use crate::fleet::Fleet;
use crate::history::History;
use crate::questions::duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unless {
    pub when: String,
    pub same: String,
    pub grace: Ms,
    pub at_most: Ms,
}

impl Unless {
    pub(super) fn parse(table: &toml::Value) -> Result<Unless> {
        let text = |key| table.get(key).and_then(toml::Value::as_str);
        Ok(Unless {
            when: text("when").context("an unless has no when")?.into(),
            same: text("same").context("an unless has no same")?.into(),
            grace: duration(text("grace").unwrap_or("0s"))?,
            at_most: duration(text("at_most").unwrap_or("1h"))?,
        })
    }
}

/// One rule's spells at one depot.
pub struct Spells<'a> {
    fleet: &'a Fleet,
    depot: usize,
    same: &'a str,
    /// Each with its sensor, and with its grace.
    all: Vec<(usize, RangeInclusive<Ms>)>,
}

impl<'a> Spells<'a> {
    /// Those of the readings up to either coverage. A rule with no `unless` has none.
    pub fn find(
        fleet: &'a Fleet,
        depot: usize,
        history: &History,
        rule: &'a Rule,
        covered: runs::Covered,
    ) -> Result<Self> {
        let mut spells = Spells { fleet, depot, same: "", all: Vec::new() };
        let Some(Unless { when, same, grace, at_most }) = &rule.unless else { return Ok(spells) };
        let cause = Rule { when: when.clone(), ..rule.clone() };
        for covered_to in [covered.0, covered.1] {
            let each = runs::stretches(fleet, depot, history, &cause, covered_to)?.into_iter();
            spells.all.extend(each.map(|(sensor, it)| (sensor, it.start..=it.end.min(it.start + at_most) + grace)));
        }
        Ok(Spells { same, ..spells })
    }

    pub fn explain(&self, listed: &Listed, lasted_to: Ms) -> bool {
        let (fleet, unit) = (self.fleet, |sensor| self.fleet.label(sensor, self.same));
        let own = || fleet.depots[self.depot].sensors.iter().filter(|&&it| fleet.sensors[it].name() == listed.sensor);
        self.all.iter().any(|(cause, spell)| {
            spell.contains(&listed.start) && lasted_to <= *spell.end() && own().any(|&it| unit(it) == unit(*cause))
        })
    }
}
