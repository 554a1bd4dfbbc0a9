//! Makes a depot's list that of the roots, for each sensor of which they have heard all that it has.
//!
//! The one thing that they cannot do is silence a siren. An excursion that is open here, and under no id there, stays open.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use tiertrack_protocol::lists::{Entry, Key};
use tiertrack_protocol::notes::DepotNote;
use tiertrack_query::{Extent, Extremes, Log, RuleCaption, RuleId, SensorNo, Time};

use super::{LocalExcursion, Record};
use crate::Depot;
use crate::numbering::Numbering;

/// What the roots list of one depot, by their numbers of its sensors.
pub(in crate::local) struct RootsList {
    pub entries: BTreeMap<Key, Entry>,
    pub rules: BTreeMap<RuleId, Arc<RuleCaption>>,
    /// It lacks those that have ended, and have an earlier start in their ids.
    pub oldest: Time,
    /// It has every event up to this log time.
    pub covered_to: Time,
}

impl LocalExcursion {
    /// Given the log's last break.
    pub(super) fn entry(&self, broke_at: Option<Time>) -> Entry {
        let LocalExcursion { ordinal, extent, limit, listed_at, last_told, reach, .. } = *self;
        Entry { ordinal, extent, limit, listed_at, is_before_break: self.broke_at != broke_at, last_told, reach }
    }
}

impl Record {
    /// The roots' list, if it is the same as this.
    pub fn as_roots_list<L: Log>(&self, depot: &Depot<L>) -> RootsList {
        let (oldest, broke_at) = (self.oldest_kept(), depot.log.tip().facts.broke.map(|it| it.logged_at));
        let kept = || self.0.iter().filter(|(key, it)| key.2 >= oldest || it.extent.end.is_none());
        let entry = |(key, it): (&Key, &LocalExcursion)| {
            Some(((depot.numbering.at_root(key.0)?, key.1, key.2), it.entry(broke_at)))
        };
        let rules = kept().map(|(key, it)| (key.1, it.rule.clone())).collect();
        RootsList { entries: kept().filter_map(entry).collect(), rules, oldest, covered_to: Time::MAX }
    }

    /// The first number of each stay that has news which roots that cover this log time lack.
    pub fn stays_ahead_of(&self, numbering: &Numbering, covered_to: Time) -> BTreeSet<SensorNo> {
        let ahead = self.0.values().filter(|it| it.reshaped_at > covered_to || it.may_repeat);
        ahead.map(|it| numbering.relabels.stay(&it.sensor)[0]).collect()
    }

    /// Leaves alone the stays that are `ahead`. Returns whether anything has changed.
    pub fn adopt<L: Log>(
        record: &mut Arc<Record>,
        (name, depot): (&str, &Depot<L>),
        roots: &RootsList,
        ahead: &BTreeSet<SensorNo>,
    ) -> bool {
        let track = |key: &Key| (depot.numbering.relabels.stay(&key.0)[0], key.1);
        let in_log = |(key, entry): (&Key, &Entry)| Some(((depot.numbering.in_log(key.0)?, key.1, key.2), *entry));
        let theirs = BTreeMap::from_iter(roots.entries.iter().filter_map(in_log));
        let open = BTreeSet::from_iter(theirs.iter().filter(|it| it.1.extent.end.is_none()).map(|it| track(it.0)));
        let may_change = |key: &Key| {
            let sounds = record.0.get(key).is_some_and(|it| it.extent.end.is_none());
            !ahead.contains(&track(key).0) && (!sounds || open.contains(&track(key)))
        };
        let is_compared = |key: &Key, it: &LocalExcursion| {
            (key.2 >= roots.oldest || it.extent.end.is_none()) && depot.numbering.at_root(key.0).is_some()
        };
        let gone = record.0.iter().filter(|(key, it)| !theirs.contains_key(key) && is_compared(key, it));
        let gone = Vec::from_iter(gone.map(|it| *it.0).filter(may_change));
        let differs = |(key, entry): &(&Key, &Entry)| {
            may_change(key) && record.0.get(key).is_none_or(|it| it.entry(None).essence() != entry.essence())
        };
        let new = Vec::from_iter(theirs.iter().filter(differs).filter_map(|(&key, &entry)| {
            Some((key, record.as_the_roots_have_it((name, depot), (key, entry), roots)?))
        }));
        let has_changed = !gone.is_empty() || !new.is_empty();
        if has_changed {
            let record = Arc::make_mut(record);
            gone.iter().for_each(|key| drop(record.0.remove(key)));
            record.0.extend(new);
        }
        has_changed
    }

    pub fn rule_of(&self, id: &str) -> Option<RuleId> {
        self.0.iter().find(|(_, it)| it.id == id && !it.may_repeat).map(|(key, _)| key.1)
    }

    pub fn rules_by_id(&self) -> HashMap<&str, RuleId> {
        self.0.iter().filter(|it| !it.1.may_repeat).map(|(key, it)| (&*it.id, key.1)).collect()
    }

    /// The id of the run that has a note's first reading under the note's version of its rule, unless the note is filed under that.
    pub fn other_id_for(&self, note: &DepotNote, filed_under: &str, numbering: &Numbering) -> Option<&str> {
        let (rule, numbers) = (note.rule_id?, numbering.all_of_name(&note.sensor));
        let of_rule = numbers.iter().flat_map(|&no| self.0.range((no, rule, Time::MIN)..=(no, rule, Time::MAX)));
        let fit = |it: &LocalExcursion| {
            (it.id == note.excursion, it.id == filed_under, it.extent.overlaps(note.from, note.from + 1))
        };
        let shown = of_rule.map(|it| it.1).filter(|it| !it.may_repeat && it.rule.name == note.rule);
        let ((is_named, is_filed, has_its_start), best) = shown.map(|it| (fit(it), it)).max_by_key(|it| it.0)?;
        ((is_named || has_its_start) && !is_filed).then_some(&best.id)
    }

    fn as_the_roots_have_it<L: Log>(
        &self,
        (name, depot): (&str, &Depot<L>),
        (key, Entry { ordinal, extent, limit, listed_at, is_before_break, last_told, reach }): (Key, Entry),
        RootsList { rules, covered_to, .. }: &RootsList,
    ) -> Option<LocalExcursion> {
        let (rule, limit_of_run) =
            (rules.get(&key.1)?.clone(), extent.end.map_or(Time::MAX, |end| end.saturating_add(1)));
        let alike = self.of_stay(&depot.numbering, &key.0);
        let alike = Vec::from_iter(
            alike.filter(|(_, it)| it.rule.name == rule.name && it.extent.overlaps(extent.start, limit_of_run)),
        );
        let own = || alike.iter().filter(|it| it.0.1 == key.1).map(|it| it.1);
        // The roots may have yet to hear how much worse an open one has got.
        let within = own().filter(|it| extent.end.or(it.extent.end).is_none() && it.extent.start >= extent.start);
        let extremes = within.map(|it| it.extent.extremes).fold(extent.extremes, Extremes::merge);
        let (broke_at, ended_at) = (depot.log.tip().facts.broke, extent.end.unwrap_or(Time::MAX).min(*covered_to));
        Some(LocalExcursion {
            id: depot.id_of(name, key, &rule, ordinal)?,
            sensor: key.0,
            extent: Extent { extremes, ..extent },
            is_explained: false,
            listed_at: own().map(|it| it.listed_at).min().unwrap_or(listed_at.min(*covered_to)),
            changed_at: alike.iter().map(|it| it.1.changed_at).max().unwrap_or(ended_at),
            reshaped_at: *covered_to,
            broke_at: if is_before_break { Some(-1) } else { broke_at.map(|it| it.logged_at) },
            reach,
            renewed_at: own().filter_map(|it| it.renewed_at).max(),
            outlasted_at: own().filter_map(|it| it.outlasted_at).max(),
            may_repeat: false,
            is_interrupted: false,
            is_named_by_roots: self.0.get(&key).is_none_or(|it| it.is_named_by_roots || it.ordinal != ordinal),
            rule,
            limit,
            last_told,
            ordinal,
        })
    }
}
