//! What a depot needs in order to list its own excursions as the roots do: names, labels, and how ids are written.
//!
//! No value depends on any of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::fast::RandomState;
use indexmap::IndexSet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::classes::Classes;
use crate::{Catalog, DepotId, ExcursionRule, Monitor, RuleId, Sensor, SensorNo, Unless, Version};

/// That of a rule which states none.
pub const DEFAULT_SEVERITY: &str = "critical";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    pub depot: DepotId,
    /// As in the catalog's [`IdScheme`].
    pub numbered_to: Version,
    /// Of the rules that the depot has monitors for, in order.
    pub rules: Vec<(RuleId, Arc<RuleCaption>)>,
    pub unless: Vec<Unless>,
    pub labels: Arc<SiteLabels>,
}

impl Site {
    pub fn rule(&self, id: RuleId) -> Option<&Arc<RuleCaption>> {
        self.rules.binary_search_by_key(&id, |it| it.0).ok().map(|place| &self.rules[place].1)
    }

    /// Drops all that a depot with the same sensors had `before`. Returns whether its labels are left.
    pub(crate) fn leave_out_known(&mut self, before: &Catalog, after: &Catalog) -> bool {
        let is_news = |id| {
            let [old, new] = [before, after].map(|it| it.rules.get(id).map(|rule| (&rule.text, &rule.unless)));
            old != new
        };
        self.rules.retain(|it| is_news(it.0));
        self.unless.retain(|it| is_news(it.rule));
        if before.schema == after.schema {
            self.labels = Arc::default();
        }
        before.schema != after.schema
    }

    /// Undoes that.
    pub(crate) fn fill_in_from(&mut self, old: &Site, monitors: &[Monitor], has_labels: bool) {
        let (mut rules, mut unless) = (Vec::new(), Vec::new());
        for rule in monitors.chunk_by(|a, b| a.rule == b.rule).map(|own| own[0].rule) {
            let source = if self.rule(rule).is_some() { &*self } else { old };
            rules.extend(source.rule(rule).map(|caption| (rule, caption.clone())));
            unless.extend(source.unless.iter().filter(|it| it.rule == rule).cloned());
        }
        (self.rules, self.unless) = (rules, unless);
        if !has_labels {
            self.labels = old.labels.clone();
        }
    }
}

/// What is shown of a rule, for as long as its excursions are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleCaption {
    pub name: String,
    pub unit: Option<String>,
    /// What stands for it in ids, if not its own number.
    pub stem: Option<String>,
    pub severity: Option<String>,
}

impl RuleCaption {
    pub fn severity(&self) -> &str {
        self.severity.as_deref().unwrap_or(DEFAULT_SEVERITY)
    }

    /// How the id of an excursion ends, if its run has been listed so many times before.
    pub fn in_ids(&self, id: RuleId, ordinal: u32) -> String {
        let stem = self.stem.clone().unwrap_or_else(|| id.to_string());
        if ordinal == 0 { stem } else { format!("{stem}.{ordinal}") }
    }
}

/// The labels of a depot's sensors, and its own. Hubs hold thousands of these, so each text is there once, and all in one string.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteLabels {
    texts: String,
    /// In bytes, of each text in turn.
    lengths: Vec<u32>,
    columns: u32,
    /// A table of texts' numbers. Its first row has the columns' names, and each class of sensors has a row after that.
    cells: Vec<u32>,
    /// By sensor. Nothing but their names tells those of one class apart.
    pub classes: Vec<u16>,
}

impl SiteLabels {
    fn of(catalog: &Catalog, depot: DepotId, classes: &Classes) -> SiteLabels {
        let sensors = classes.firsts.iter().copied();
        let names = Vec::from_iter(sensors.clone().take(1).flat_map(|no| catalog.labels(depot, no)).map(|it| it.0));
        let values = sensors.flat_map(|no| catalog.labels(depot, no)).map(|it| it.1);
        let mut texts = IndexSet::<&str, RandomState>::default();
        SiteLabels {
            columns: names.len() as u32,
            classes: classes.of_sensor.clone(),
            cells: names.into_iter().chain(values).map(|text| texts.insert_full(text).0 as u32).collect(),
            lengths: texts.iter().map(|text| text.len() as u32).collect(),
            texts: texts.into_iter().collect(),
        }
    }

    /// Each sensor's labels by name, in the order of the catalog's numbers.
    pub fn unpacked(&self) -> Vec<BTreeMap<&str, &str>> {
        let mut rest = self.texts.as_str();
        let texts = Vec::from_iter(self.lengths.iter().map_while(|&length| {
            let text;
            (text, rest) = rest.split_at_checked(length as usize)?;
            Some(text)
        }));
        let text = |&cell: &u32| texts.get(cell as usize).copied().unwrap_or_default();
        let mut rows = self.cells.chunks(self.columns.max(1) as usize);
        let names = rows.next().unwrap_or_default();
        let rows = Vec::from_iter(rows);
        let rows = self.classes.iter().map_while(|&class| rows.get(usize::from(class)));
        rows.map(|row| names.iter().map(text).zip(row.iter().map(text)).collect()).collect()
    }
}

/// Which sensors and rules have their numbers in the ids of excursions.
///
/// The sensors that the network was founded with do, as do those that a migration says have had. A later one has a digest of its name and
/// its depot's instead, which holds even if the catalog's history is lost. A name's times rise at one depot, and so the start tells apart
/// the sensors that have had it.
///
/// So it is with rules. A name that the network was founded with keeps that rule's number through every change, and another is a digest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdScheme {
    /// The last version of the catalog that release 0.2.0 made.
    pub numbered_to: Version,
    /// The rules that were in force in that version, or else at the founding.
    pub rule_numbers: BTreeMap<String, RuleId>,
}

impl IdScheme {
    pub fn caption(&self, rule: &ExcursionRule) -> RuleCaption {
        let digest = || format!("r{:08x}", xxh3_64(rule.name.as_bytes()) as u32);
        let stem = || self.rule_numbers.get(&rule.name).map_or_else(digest, u32::to_string);
        RuleCaption {
            name: rule.name.clone(),
            unit: rule.text.unit.clone(),
            stem: (rule.terms.born > self.numbered_to).then(stem),
            severity: rule.text.severity.clone(),
        }
    }
}

pub fn sensor_digest(depot: &str, sensor: &str) -> String {
    format!("{:016x}", xxh3_64_with_seed(sensor.as_bytes(), xxh3_64(depot.as_bytes())))
}

/// What stands for one of a depot's `sensors` in ids, between the start and the rule.
pub fn sensor_in_ids((id, depot): (DepotId, &str), sensors: &[Sensor], no: SensorNo, numbered_to: Version) -> String {
    let is_named = |&(sensor, earlier): &(&Sensor, &[Sensor])| {
        // The successor that a restore gives a sensor is as old as that one.
        let may_share_name = |it: &&Sensor| it.added == sensor.added && it.retired.or(sensor.retired).is_some();
        sensor.added > numbered_to || earlier.iter().filter(may_share_name).any(|it| it.name == sensor.name)
    };
    match sensors.get(..=usize::from(no)).and_then(<[Sensor]>::split_last).filter(is_named) {
        Some((sensor, _)) => sensor_digest(depot, &sensor.name),
        None => format!("{id}-{no}"),
    }
}

impl Catalog {
    /// The scheme in which every sensor up to this version, and every rule that is in force, has its number.
    pub fn numbered_to(&self, version: Version) -> IdScheme {
        let rule_numbers = self.rules.in_force().map(|(id, rule)| (rule.name.clone(), id)).collect();
        IdScheme { numbered_to: version, rule_numbers }
    }
}

/// Makes the sites of one depot after another, which share their captions.
pub(crate) struct SiteCompiler<'a> {
    catalog: &'a Catalog,
    captions: BTreeMap<RuleId, Arc<RuleCaption>>,
}

impl<'a> SiteCompiler<'a> {
    pub fn new(catalog: &'a Catalog) -> SiteCompiler<'a> {
        let captions = catalog.rules.all().map(|(id, rule)| (id, catalog.rules.ids.caption(rule).into()));
        SiteCompiler { catalog, captions: captions.collect() }
    }

    pub fn site(&self, depot: DepotId, classes: &Classes, monitors: &[Monitor]) -> Site {
        let by_rule = || monitors.chunk_by(|a, b| a.rule == b.rule);
        Site {
            depot,
            numbered_to: self.catalog.rules.ids.numbered_to,
            rules: by_rule().map(|own| (own[0].rule, self.captions[&own[0].rule].clone())).collect(),
            unless: by_rule().flat_map(|own| self.catalog.unless_at(depot, own)).collect(),
            labels: SiteLabels::of(self.catalog, depot, classes).into(),
        }
    }
}
