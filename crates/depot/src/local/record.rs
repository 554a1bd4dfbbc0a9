//! Applies events to a depot's own list, as the roots do to theirs.

mod adopting;
mod ahead;
mod edited;
mod restating;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::lists::Key;
use tiertrack_protocol::notes::{DepotNote, Sight};
use tiertrack_protocol::share::Reach;
use tiertrack_protocol::timing::CLOCK_TOLERANCE;
use tiertrack_query::{
    ExcursionEvent, Extent, Extremes, Limit, Log, Logged, Millis, Predicate, Restatement, RuleCaption, RuleId, RunEnd,
    Sensor, SensorNo, Spells, Stage, Time, Tip, lag_of, lasted_to, sensor_in_ids,
};

pub(super) use self::adopting::RootsList;
use crate::Depot;
use crate::numbering::Numbering;

/// The newest this many are kept, and any that are open. That is a month of defrosts for 40 units, and about 1.5 MB.
pub(super) const MOST_KEPT: usize = 5000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LocalExcursion {
    pub id: String,
    /// By its number in the log.
    pub sensor: SensorNo,
    pub rule: Arc<RuleCaption>,
    pub extent: Extent,
    pub is_explained: bool,
    /// The limit that it is past, if its rule is of that form.
    pub limit: Option<Limit>,
    /// The log time that confirmed it.
    pub listed_at: Time,
    /// That of its last event.
    pub(super) changed_at: Time,
    /// That of the last which changed what is compared with the roots.
    reshaped_at: Time,
    /// The newest of its sensor's numbers whose values the roots say that it may have.
    pub(super) last_told: Option<SensorNo>,
    /// It outlives its rule.
    pub(super) reach: Option<Reach>,
    /// The log time of the last late readings that opened it again, or moved its start out of a spell.
    renewed_at: Option<Time>,
    /// The log time at which it outlasted its explanation.
    outlasted_at: Option<Time>,
    /// How often its run had been listed before, under rules of the same name.
    ordinal: u32,
    /// The log's last break when it was listed. No run goes on across one.
    broke_at: Option<Time>,
    /// It was found by looking back for a new rule, and may prove to be listed under the old one. It is not shown meanwhile.
    may_repeat: bool,
    /// The list is being made afresh, or its rule has gone. It goes on if its run is found again.
    is_interrupted: bool,
    /// The roots gave it an id that the log would not give again.
    is_named_by_roots: bool,
}

impl LocalExcursion {
    /// How it was shown to someone whose list was this old, now that the list has reached a log time.
    pub(super) fn sight(&self, listed_to: Time, age: Millis) -> Sight {
        let was_explained = self.is_explained || self.outlasted_at > Some(listed_to - age);
        Sight { age, was_explained, was_over: self.extent.end.is_some() }
    }

    /// Whether late readings have undone what the author of a note saw.
    pub(super) fn was_renewed_since(&self, listed_to: Time, sight: Sight) -> bool {
        self.renewed_at > Some(listed_to - sight.age)
    }

    /// Whether a note was written on it, under this id or another, and not on a later part of its run.
    pub(super) fn is_subject_of(&self, note: &DepotNote) -> bool {
        self.id == note.excursion || self.extent.start == note.from || self.id.starts_with(&format!("{}-", note.from))
    }

    /// Than the author of a note saw it, when the list had reached a log time.
    pub(super) fn is_no_worse_than(&self, listed_to: Time, sight: Sight) -> bool {
        let looked_well = sight.was_explained || sight.was_over && self.extent.end.is_none();
        let is_recent = !self.was_renewed_since(listed_to, sight) && self.outlasted_at <= Some(listed_to);
        self.is_explained || is_recent && !looked_well
    }

    /// The log time that the roots must cover before they can page for it as it is now.
    pub(super) fn pages_from(&self) -> Option<Time> {
        (!self.is_explained && self.extent.withdrawn.is_none() && !self.extent.is_imported)
            .then(|| self.renewed_at.max(self.outlasted_at).max(Some(self.listed_at)))?
    }

    /// Its `is_explained` and its `outlasted_at`, given its extent at a log time and how long its sensor's run has then lasted.
    fn explanation(&self, extent: Extent, time: Time, lasted_to: impl Fn() -> Time) -> (bool, Option<Time>) {
        match extent.explained_until {
            None => (false, None),
            Some(_) if extent.is_explained(lasted_to()) => (true, None),
            Some(until) => (false, self.outlasted_at.or_else(|| Some(time - (lasted_to() - until).max(0)))),
        }
    }

    /// For an event at this log time.
    fn reshape(&mut self, at: Time, extent: Extent) {
        let old = self.entry(None).essence();
        // News of a spell is dated by when it is read, which after a restart may be later than a note.
        let has_lost_explanation =
            extent.start != self.extent.start && self.extent.is_explained(at) && !extent.is_explained(at);
        if !self.is_interrupted && (has_lost_explanation || extent.has_come_back_from(self.extent)) {
            self.renewed_at = self.renewed_at.max(Some(at));
        }
        self.extent = extent;
        if self.entry(None).essence() != old {
            self.reshaped_at = self.reshaped_at.max(at);
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Record(
    BTreeMap<Key, LocalExcursion>,
    /// How many were left when room was last made.
    #[serde(skip)]
    usize,
);

/// The numbers that a sensor's runs under a rule go on through.
pub(super) fn run_numbers<'a>(numbering: &'a Numbering, rule: RuleId, sensor: &'a SensorNo) -> &'a [SensorNo] {
    let own = || numbering.layout.monitors.iter().filter(|it| it.rule == rule);
    let goes_on = |a: &SensorNo, b: &SensorNo| own().any(|it| it.sensors.contains(a) && it.sensors.contains(b));
    numbering
        .relabels
        .stay(sensor)
        .chunk_by(goes_on)
        .find(|it| it.contains(sensor))
        .expect("a sensor is in its own stay")
}

fn predicate_of(numbering: &Numbering, (sensor, rule, _): Key) -> Option<&Predicate> {
    let mut monitors = numbering.layout.monitors.iter();
    monitors.find(|it| it.rule == rule && it.sensors.contains(&sensor)).map(|it| &it.predicate)
}

impl<L: Log> Depot<L> {
    /// An excursion's id, if this depot has that `name`.
    fn id_of(&self, name: &str, (sensor, rule, start): Key, caption: &RuleCaption, ordinal: u32) -> Option<String> {
        let (of_root, sensor) = (&self.config()?.layout, self.numbering.at_root(sensor)?);
        let middle = sensor_in_ids((of_root.site.depot, name), &of_root.sensors, sensor, of_root.site.numbered_to);
        Some(format!("{start}-{middle}-{}", caption.in_ids(rule, ordinal)))
    }

    /// By its readings' clock, how long a sensor's open run has lasted at a log time. The log may have leapt past the `date` since its `newest`.
    fn lasted_to(&self, sensor: SensorNo, newest: Option<Logged>, (time, date): (Time, Time)) -> Time {
        let entry = self.numbering.layout.sensors.get(usize::from(self.numbering.relabels.last(sensor)));
        let now = (time - newest.map_or(0, lag_of)).min(date);
        lasted_to(entry.map(Sensor::profile).unwrap_or_default(), now, newest.map_or(Time::MIN, |it| it.time.min(time)))
    }

    /// The log times at which this rule ended, and at which the runs of this sensor under it did.
    fn ends_of(&self, rule: RuleId, sensor: SensorNo) -> [Option<Time>; 2] {
        let terms = self.numbering.layout.monitors.iter().find(|it| it.rule == rule).map(|it| it.terms);
        let last = run_numbers(&self.numbering, rule, &sensor).last().copied().unwrap_or(sensor);
        [terms.and_then(|terms| self.log.tip().facts.heard_at(terms.ended?)), self.retired_at(last)]
    }

    /// Whether an event's rule or its sensor had ended by then.
    fn is_past_its_end(&self, &ExcursionEvent { rule, sensor, at, stage, .. }: &ExcursionEvent) -> bool {
        let [rule_end, retirement] = self.ends_of(rule, sensor).map(|end| end.is_some_and(|end| end < at));
        // A period can confirm a run with no new reading, and so even after its sensor has been retired.
        let has_read = || {
            let (tip, stay) = (self.log.tip(), self.numbering.relabels.stay(&sensor));
            let last = |no: &SensorNo| tip.last_of(*no).map(|it| it.logged_at).max(tip.facts.late.get(no).copied());
            stay.iter().any(|no| last(no) >= Some(at)) && !matches!(stage, Stage::Cut(_))
        };
        rule_end || retirement && !has_read()
    }
}

impl Record {
    pub fn all(&self) -> impl Iterator<Item = &LocalExcursion> {
        self.0.values().filter(|it| !it.may_repeat)
    }

    pub fn get(&self, key: Key) -> Option<&LocalExcursion> {
        self.0.get(&key)
    }

    pub fn open(&self) -> impl Iterator<Item = Key> {
        self.0.iter().filter(|it| it.1.extent.end.is_none()).map(|it| *it.0)
    }

    /// Forgets what was learned from the log after `time`, except for ids that the log would not give again.
    pub fn go_back_to(&mut self, time: Time) {
        self.0.retain(|_, it| it.listed_at <= time || it.is_named_by_roots);
        self.0.values_mut().for_each(|it| it.reshaped_at = it.reshaped_at.min(time));
        for it in self.0.values_mut().filter(|it| it.extent.end.is_none() || it.changed_at > time) {
            let end = if it.listed_at <= time { time } else { it.extent.end.unwrap_or(it.changed_at) };
            if it.extent.withdrawn.is_none() {
                (it.extent.end, it.extent.is_cut) = (Some(end.max(it.extent.start)), true);
            }
            it.is_interrupted = true;
        }
    }

    /// Those of a sensor's runs under a rule that have any time from `from` and before `limit`, in the order of their ids.
    fn overlapping<L: Log>(&self, depot: &Depot<L>, (sensor, rule, from): Key, limit: Time) -> Vec<Key> {
        let broke_at = depot.log.tip().facts.broke.map(|it| it.logged_at);
        let goes_on = |(_, it): &(&Key, &LocalExcursion)| {
            it.extent.is_cut
                || it.extent.withdrawn.is_some()
                || it.is_interrupted
                || it.broke_at != broke_at
                || it.extent.overlaps(from, limit)
        };
        let of_number = |&no: &SensorNo| {
            let earlier = self.0.range((no, rule, Time::MIN)..(no, rule, from)).rev().take_while(goes_on);
            earlier.chain(self.0.range((no, rule, from)..=(no, rule, Time::MAX)).take_while(goes_on))
        };
        let near = run_numbers(&depot.numbering, rule, &sensor).iter().flat_map(of_number);
        let near = near.filter(|(_, it)| it.broke_at == broke_at && it.extent.overlaps(from, limit));
        let mut keys = Vec::from_iter(near.map(|it| *it.0));
        keys.sort_by_key(|key| key.2);
        keys
    }

    fn extents(&mut self, keys: Vec<Key>, at: Time, mut change: impl FnMut(&mut Extent)) {
        for key in keys {
            self.0.entry(key).and_modify(|it| {
                let mut extent = it.extent;
                change(&mut extent);
                it.reshape(at, extent);
                it.changed_at = at;
            });
        }
    }

    /// As [`Record::take`], for those of a group's spells that bear on one sensor's excursions.
    pub fn take_spells<L: Log>(&mut self, site: (&str, &Depot<L>), heading: ExcursionEvent, spells: &Spells) -> bool {
        let stages = spells.bearing_on(self.of_stay(&site.1.numbering, &heading.sensor).map(|it| it.1.extent.start));
        stages.into_iter().filter(|&stage| self.take(site, ExcursionEvent { stage, ..heading }, false)).count() > 0
    }

    /// Returns whether it tells of a run that is not listed just so.
    pub fn take<L: Log>(
        &mut self,
        (name, depot): (&str, &Depot<L>),
        event: ExcursionEvent,
        is_of_new_rule: bool,
    ) -> bool {
        let ExcursionEvent { rule, sensor, at, stage, extremes } = event;
        let (start, end) = match stage {
            Stage::Explained { from, to, .. } | Stage::ExplainedAtMost { from, to, .. } => {
                let mut units = depot.numbering.layout.site.unless.iter();
                let unit = units.find(|it| it.rule == rule && it.sensors.contains(&sensor));
                let own =
                    self.overlapping(depot, (sensor, rule, from), to + 1).into_iter().filter_map(|key| {
                        match unit.is_none_or(|it| it.sensors.contains(&key.0)) {
                            true => Some((key, stage)),
                            false => Some((key, stage.for_another_unit(self.0[&key].extent.start != key.2)?)),
                        }
                    });
                let earlier = self
                    .under_ended_versions(depot, &event)
                    .into_iter()
                    .zip(stage.for_earlier_versions().into_iter().cycle());
                let mut has_changed = false;
                for (key, stage) in Vec::from_iter(own.chain(earlier).filter(|it| from <= self.0[&it.0].extent.start)) {
                    let mut extent = self.0[&key].extent;
                    extent.explain(stage);
                    has_changed |= extent != self.0[&key].extent;
                    self.0.entry(key).and_modify(|it| {
                        it.reshape(at, extent);
                        // It is news to the roots even if this list has it already, as it may from a time when the log had a gap.
                        it.reshaped_at = it.reshaped_at.max(at);
                    });
                }
                // The roots hear of that only if it is in the report that ends the run.
                return has_changed && depot.ends_of(rule, sensor).into_iter().flatten().any(|end| end < at);
            }
            Stage::UploadedTo(_)
            | Stage::Lag(_)
            | Stage::Restated { .. }
            | Stage::Run { .. }
            | Stage::Likewise(_)
            | Stage::History
            | Stage::Belated => {
                return false;
            }
            _ if depot.is_past_its_end(&event) => return false,
            Stage::Confirmed(start) => (start, RunEnd::Open),
            Stage::Found { start, end } => (start, end),
            Stage::Continuing | Stage::Ended(_) | Stage::Cut(_) => {
                let end = if let Stage::Ended(end) | Stage::Cut(end) = stage { Some(end) } else { None };
                let open = self.overlapping(depot, (sensor, rule, Time::MAX - 1), end.map_or(Time::MAX, |it| it + 1));
                self.extents(open, at, |it| {
                    it.extremes = extremes.into_iter().fold(it.extremes, Extremes::merge);
                    (it.end, it.is_cut) = (end, matches!(stage, Stage::Cut(_)));
                });
                return false;
            }
        };
        let (run, key) = (Extent::of_run(start, end, extremes.unwrap_or_default()), (sensor, rule, start));
        let mut keys = self.overlapping(depot, key, end.limit());
        let is_withdrawn = |key: &Key| self.0[key].extent.withdrawn.is_some();
        if keys.is_empty() && self.anchored_in(depot, key, end.limit()).iter().any(is_withdrawn) {
            return self.restate((name, depot), &Restatement::of_one_run(event, start, end), is_of_new_rule);
        }
        // While a rule is followed again, a run is open that has ended before those after it.
        let has_begun = |it: &LocalExcursion| {
            let newest = depot.log.tip_at(at).ok().and_then(|tip| depot.numbering.relabels.newest(sensor, &tip.last));
            it.extent.start <= newest.map_or(at, |it| it.time)
        };
        keys.retain(|key| !self.0[key].is_interrupted || has_begun(&self.0[key]));
        let first = keys.first().copied();
        keys.retain(|key| Some(*key) == first || !self.0[key].is_interrupted || self.0[key].listed_at <= at);
        let resumed = |it: &LocalExcursion| match it.is_interrupted {
            true => Extent { end: Some(it.extent.start), is_cut: false, ..it.extent },
            false => it.extent,
        };
        let mut merged = Vec::from_iter(keys.iter().map(|key| resumed(&self.0[key])));
        let is_merged = run.merge_into(&mut merged);
        let is_news = !is_merged || keys.iter().zip(&merged).any(|(key, extent)| self.0[key].extent != *extent);
        if is_merged {
            for (key, extent) in keys.into_iter().zip(merged) {
                self.0.entry(key).and_modify(|it| {
                    it.reshape(at, extent);
                    (it.changed_at, it.is_interrupted) = (at, false);
                });
            }
        } else if let Some(new) = self.new_excursion((name, depot), key, run, at) {
            self.add(key, LocalExcursion { may_repeat: is_of_new_rule, ..new });
        }
        is_news
    }

    fn new_excursion<L: Log>(
        &self,
        (name, depot): (&str, &Depot<L>),
        key @ (sensor, rule_id, start): Key,
        extent: Extent,
        at: Time,
    ) -> Option<LocalExcursion> {
        let numbering = Some(&depot.numbering).filter(|_| !self.0.contains_key(&key))?;
        let rule = numbering.layout.site.rule(rule_id)?.clone();
        let is_same_run = |(key, it): &(&Key, &LocalExcursion)| {
            key.2 == start && key.1 <= rule_id && it.rule.in_ids(key.1, 0) == rule.in_ids(rule_id, 0)
        };
        let ordinal =
            self.of_stay(numbering, &sensor).filter(is_same_run).map(|it| it.1.ordinal + 1).max().unwrap_or(0);
        Some(LocalExcursion {
            id: depot.id_of(name, key, &rule, ordinal)?,
            limit: extent.extremes.limit_under(predicate_of(numbering, key)?, None),
            broke_at: depot.log.tip().facts.broke.map(|it| it.logged_at),
            sensor,
            rule,
            extent,
            ordinal,
            listed_at: at,
            changed_at: at,
            reshaped_at: at,
            last_told: None,
            reach: None,
            renewed_at: None,
            outlasted_at: None,
            is_explained: false,
            may_repeat: false,
            is_interrupted: false,
            is_named_by_roots: false,
        })
    }

    /// The excursions of an event's sensor under the versions of its rule that had ended by then.
    fn under_ended_versions<L: Log>(&self, depot: &Depot<L>, event: &ExcursionEvent) -> Vec<Key> {
        let name = depot.numbering.layout.site.rule(event.rule).map(|it| &it.name);
        let has_ended = |rule| {
            depot.numbering.layout.site.rule(rule).is_none()
                || depot.ends_of(rule, event.sensor)[0].is_some_and(|end| end < event.at)
        };
        let earlier = |&no: &SensorNo| self.0.range((no, 0, Time::MIN)..(no, event.rule, Time::MIN));
        let earlier = depot.numbering.relabels.stay(&event.sensor).iter().flat_map(earlier);
        earlier.filter(|(key, it)| Some(&it.rule.name) == name && has_ended(key.1)).map(|it| *it.0).collect()
    }

    fn of_stay<'a>(
        &'a self,
        numbering: &'a Numbering,
        sensor: &'a SensorNo,
    ) -> impl Iterator<Item = (&'a Key, &'a LocalExcursion)> {
        let of_number = |&no: &SensorNo| self.0.range((no, 0, Time::MIN)..=(no, RuleId::MAX, Time::MAX));
        numbering.relabels.stay(sensor).iter().flat_map(of_number)
    }

    /// Call once every rule has been followed to `time`, whose `tip` that is. `date` is the true time. It copies the record only if there is something to change.
    pub fn review<L: Log>(
        record: &mut Arc<Record>,
        (name, depot): (&str, &Depot<L>),
        (time, tip): (Time, &Tip),
        date: Time,
    ) {
        let site = &depot.numbering.layout.site;
        let lasted_to = |sensor: SensorNo| {
            depot.lasted_to(
                sensor,
                depot.numbering.relabels.newest(sensor, &tip.last).map(|it| it.logged),
                (time, date),
            )
        };
        let reviewed = |(&key, old): (&Key, &LocalExcursion)| {
            let (mut extent, caption) = (old.extent, site.rule(key.1));
            let cut_at =
                || depot.ends_of(key.1, key.0).into_iter().flatten().min().or(caption.is_none().then_some(time));
            if let Some(end) = extent.end.is_none().then(cut_at).flatten().filter(|&end| end <= time) {
                let end = if end > date + CLOCK_TOLERANCE { date } else { end };
                (extent.end, extent.is_cut) = (Some(end.max(extent.start)), true);
            }
            let (is_explained, outlasted_at) = old.explanation(extent, time, || lasted_to(key.0));
            let rule = caption.unwrap_or(&old.rule);
            // Restored roots may lack a rule until a hub gives it back.
            let is_interrupted = old.is_interrupted || caption.is_none();
            let reach = caption.map(|_| Reach::of(run_numbers(&depot.numbering, key.1, &key.0), key.0)).or(old.reach);
            let was = (old.extent, old.is_explained, old.outlasted_at, old.is_interrupted, old.reach, &old.rule);
            ((extent, is_explained, outlasted_at, is_interrupted, reach, rule) != was).then(|| {
                let rule = rule.clone();
                (key, LocalExcursion { extent, is_explained, outlasted_at, is_interrupted, reach, rule, ..old.clone() })
            })
        };
        let changed = Vec::from_iter(record.0.iter().filter_map(reviewed));
        let doubted = Vec::from_iter(record.0.iter().filter(|it| it.1.may_repeat).map(|it| *it.0));
        if !changed.is_empty() || !doubted.is_empty() || record.surplus().next().is_some() {
            let record = Arc::make_mut(record);
            record.0.extend(changed);
            doubted.into_iter().for_each(|key| record.drop_repeat((name, depot), key));
            record.keep_newest();
        }
    }

    /// A run that a rule and its replacement both find is listed once, unless the change of rule has cut it. The roots differ if they
    /// hear of it first under the new rule, as they may after an outage, and then have the last word.
    fn drop_repeat<L: Log>(&mut self, (name, depot): (&str, &Depot<L>), key: Key) {
        let Some(mut new) = self.0.remove(&key) else { return };
        // A repeat under a rule between the two may just have been dropped.
        if let Some(again) = self.new_excursion((name, depot), key, new.extent, new.listed_at) {
            (new.ordinal, new.id) = (again.ordinal, again.id);
        }
        let is_twin = |(other, it): &(&Key, &LocalExcursion)| {
            other.1 < key.1
                && it.extent.withdrawn == new.extent.withdrawn
                && it.extent.start == new.extent.start
                && it.rule.name == new.rule.name
        };
        match self.of_stay(&depot.numbering, &key.0).filter(is_twin).max_by_key(|it| it.0.1) {
            // The old rule's end may be logged at a time that the list has yet to reach.
            Some((_, old)) if old.extent.end.or(new.extent.end).is_none() => return drop(self.0.insert(key, new)),
            Some((_, old)) if (old.extent.end, old.extent.is_cut) == (new.extent.end, new.extent.is_cut) => return,
            _ => {}
        }
        self.0.insert(key, LocalExcursion { may_repeat: false, ..new });
    }

    fn add(&mut self, key: Key, new: LocalExcursion) {
        self.0.insert(key, new);
        // Making room takes a pass over the list, and makes none while all are open.
        if self.0.len() > 2 * self.1.max(MOST_KEPT) {
            self.keep_newest();
        }
    }

    /// Once the list is full, it keeps none that has ended and has an earlier start than this in its id.
    pub fn oldest_kept(&self) -> Time {
        let Some(surplus) = self.0.len().checked_sub(MOST_KEPT) else { return 0 };
        *Vec::from_iter(self.0.keys().map(|key| key.2)).select_nth_unstable(surplus).1
    }

    fn surplus(&self) -> impl Iterator<Item = Key> {
        let older = |oldest| self.0.iter().filter(move |(key, it)| key.2 < oldest && it.extent.end.is_some());
        (self.0.len() > MOST_KEPT).then(|| self.oldest_kept()).into_iter().flat_map(older).map(|it| *it.0)
    }

    fn keep_newest(&mut self) {
        Vec::from_iter(self.surplus()).iter().for_each(|key| drop(self.0.remove(key)));
        self.1 = self.0.len();
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::{DepotConfig, Now, Route};
    use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, MemoryLog, Reading, RuleText};

    use super::*;
    use crate::Config;

    const T: Time = 1_800_000_000_000;

    /// It has one rule, and its sensor has read each second for 100 s.
    fn depot() -> Depot<MemoryLog> {
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
            sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: vec![] }],
            ..Fleet::default()
        };
        let rule = RuleText { when: "value > 8".into(), held_for: "5s".into(), ..RuleText::default() };
        let catalog = Catalog::found(&fleet, &[].into()).unwrap().with_rules(&[("r".into(), rule)].into()).unwrap();
        let config = DepotConfig::new(catalog.compiler().layout(0).into(), Default::default(), Default::default());
        let mut log = MemoryLog::new();
        for time in (T..T + 100_000).step_by(1000) {
            log.append(time, 1, &[Reading { sensor: 0, time, value: 0 }]).unwrap();
        }
        let (hubs, now) = (vec![Route { name: "h".into(), address: String::new() }], Now::from_millis(0, T + 100_000));
        let settings = Config { hubs, boot: 2, retention: 0, longest_for: 0, look_back: Default::default() };
        let mut depot = Depot::new(settings, log, now).unwrap();
        let numbering = depot.renumber(now, &config.layout).unwrap();
        depot.save_note(config.into(), numbering.into(), 0).unwrap();
        depot
    }

    #[test]
    fn an_excursion_that_is_kept_for_its_id_goes_to_no_earlier_run_when_the_list_is_made_afresh() {
        let (depot, mut record, starts) = (depot(), Record::default(), [10_000, 40_000, 70_000].map(|it| T + it));
        let follow = |record: &mut Record| {
            for start in starts {
                for (at, stage) in [(5000, Stage::Confirmed(start)), (9000, Stage::Ended(start + 9000))] {
                    record.take(("d", &depot), ExcursionEvent { at: start + at, stage, ..Default::default() }, false);
                }
            }
            Vec::from_iter(record.0.iter().map(|(key, it)| (key.2, it.extent.start, it.extent.end)))
        };
        let listed = starts.map(|start| (start, start, Some(start + 9000)));
        assert_eq!(follow(&mut record), listed);
        record.0.values_mut().next_back().unwrap().is_named_by_roots = true;
        record.go_back_to(-1);
        assert_eq!(follow(&mut record), listed);
    }

    #[test]
    fn a_mass_thaw_takes_few_passes_over_the_list() {
        // All zeros are an open excursion with no names.
        let open: LocalExcursion = postcard::from_bytes(&[0; 100]).unwrap();
        let (mut record, mut passes) = (Record::default(), 0);
        for sensor in 0..60_000 {
            record.add((sensor, 0, 0), open.clone());
            passes += usize::from(record.1 == record.0.len());
            assert!(passes <= 3, "after {sensor}");
        }
        assert_eq!((record.all().count(), record.surplus().count()), (60_000, 0));
    }
}
