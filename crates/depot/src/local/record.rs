//! Applies events to a depot's own list, as the roots do to theirs.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_query::{
    ExcursionEvent, Extent, Extremes, Limit, Log, Monitor, RuleCaption, RuleId, RunEnd, Sensor, SensorNo, Stage, Time,
    Tip, lasted_to, sensor_in_ids,
};

use super::previewed::Sent;
use crate::Depot;
use crate::numbering::Numbering;

/// The newest this many are kept, and any that are open. That is a month of defrosts for 40 units, and about 1.5 MB.
pub(super) const MOST_KEPT: usize = 5000;

/// With the start that its id has.
type Key = (SensorNo, RuleId, Time);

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
    /// How often its run had been listed before, under rules of the same name.
    ordinal: u32,
    /// The log's last break when it was listed. No run goes on across one.
    broke_at: Option<Time>,
    /// It was found by looking back for a new rule, and may prove to be listed under the old one. It is not shown meanwhile.
    may_repeat: bool,
    /// The list is being made afresh, or its rule has gone. It goes on if its run is found again.
    is_interrupted: bool,
    naming: Naming,
    /// Of the roots that its depot had when it was listed.
    pub(super) restore_id: u64,
    /// Its twin under the rule that its own replaced, as that was before this took its id.
    displaced: Option<Box<(Key, LocalExcursion)>>,
}

impl LocalExcursion {
    pub(super) fn was_previewed(&self) -> bool {
        self.naming != Naming::Own
    }
}

/// Where the start in an id comes from.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Naming {
    Own,
    /// A preview that may yet prove lost.
    Previewed,
    Confirmed,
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

impl<L: Log> Depot<L> {
    /// The log times at which this rule ended, and at which the runs of this sensor under it did.
    fn ends_of(&self, rule: RuleId, sensor: SensorNo) -> [Option<Time>; 2] {
        let terms = self.numbering.layout.monitors.iter().find(|it| it.rule == rule).map(|it| it.terms);
        let last = run_numbers(&self.numbering, rule, &sensor).last().copied().unwrap_or(sensor);
        [terms.and_then(|terms| self.log.tip().facts.heard_at(terms.ended?)), self.retired_at(last)]
    }
}

impl Record {
    pub fn all(&self) -> impl Iterator<Item = &LocalExcursion> {
        self.0.values().filter(|it| !it.may_repeat)
    }

    /// Forgets what was learned from the log after `time`, except for ids that the log would not give again.
    pub fn go_back_to(&mut self, time: Time) {
        self.0.retain(|_, it| it.listed_at <= time || it.naming == Naming::Confirmed);
        for it in self.0.values_mut().filter(|it| it.extent.end.is_none() || it.changed_at > time) {
            let end = if it.listed_at <= time { time } else { it.extent.end.unwrap_or(it.changed_at) };
            (it.extent.end, it.extent.is_cut, it.is_interrupted) = (Some(end.max(it.extent.start)), true, true);
        }
    }

    /// Those of a sensor's runs under a rule that have any time from `from` and before `limit`, in the order of their ids.
    fn overlapping<L: Log>(&self, depot: &Depot<L>, (sensor, rule, from): Key, limit: Time) -> Vec<Key> {
        let broke_at = depot.log.tip().facts.broke.map(|it| it.logged_at);
        let goes_on = |(_, it): &(&Key, &LocalExcursion)| {
            it.extent.is_cut || it.is_interrupted || it.broke_at != broke_at || it.extent.overlaps(from, limit)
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
                change(&mut it.extent);
                it.changed_at = at;
            });
        }
    }

    pub fn take<L: Log>(&mut self, (name, depot): (&str, &Depot<L>), event: ExcursionEvent, is_of_new_rule: bool) {
        let ExcursionEvent { rule, sensor, at, stage, extremes } = event;
        let [rule_end, retirement] = depot.ends_of(rule, sensor).map(|end| end.is_some_and(|end| end < at));
        // A period can confirm a run with no new reading, and so even after its sensor has been retired.
        let has_read = || {
            let (tip, stay) = (depot.log.tip(), depot.numbering.relabels.stay(&sensor));
            let last = |no: &SensorNo| tip.last_of(*no).map(|it| it.logged_at).max(tip.facts.late.get(no).copied());
            stay.iter().any(|no| last(no) >= Some(at)) && !matches!(stage, Stage::Cut(_))
        };
        let (start, end) = match stage {
            Stage::Explained { from, to, .. } | Stage::ExplainedAtMost { from, to, .. } => {
                let mut keys = self.overlapping(depot, (sensor, rule, from), to + 1);
                keys.retain(|key| from <= self.0[key].extent.start);
                return keys
                    .into_iter()
                    .for_each(|key| _ = self.0.entry(key).and_modify(|it| it.extent.explain(stage)));
            }
            Stage::UploadedTo(_) => return,
            _ if rule_end || retirement && !has_read() => return,
            Stage::Confirmed(start) => (start, RunEnd::Open),
            Stage::Found { start, end } => (start, end),
            Stage::Continuing | Stage::Ended(_) | Stage::Cut(_) => {
                let end = if let Stage::Ended(end) | Stage::Cut(end) = stage { Some(end) } else { None };
                let open = self.overlapping(depot, (sensor, rule, Time::MAX - 1), end.map_or(Time::MAX, |it| it + 1));
                return self.extents(open, at, |it| {
                    it.extremes = extremes.into_iter().fold(it.extremes, Extremes::merge);
                    (it.end, it.is_cut) = (end, matches!(stage, Stage::Cut(_)));
                });
            }
        };
        let (run, key) = (Extent::of_run(start, end, extremes.unwrap_or_default()), (sensor, rule, start));
        // Its id is taken if its first reading once began an excursion, and then came to end that one. The two are joined.
        let mut keys =
            self.overlapping(depot, (sensor, rule, start - Time::from(self.0.contains_key(&key))), end.limit());
        // While a rule is followed again, a run is open that has ended before those after it.
        let first = keys.first().copied();
        keys.retain(|key| Some(*key) == first || !self.0[key].is_interrupted || self.0[key].listed_at <= at);
        let resumed = |it: &LocalExcursion| match it.is_interrupted {
            true => Extent { end: Some(it.extent.start), is_cut: false, ..it.extent },
            false => it.extent,
        };
        let mut merged = Vec::from_iter(keys.iter().map(|key| resumed(&self.0[key])));
        if run.merge_into(&mut merged) {
            for (key, extent) in keys.into_iter().zip(merged) {
                self.0.entry(key).and_modify(|it| (it.extent, it.changed_at, it.is_interrupted) = (extent, at, false));
            }
        } else if let Some(new) = self.new_excursion((name, depot), key, run, at) {
            self.add(key, LocalExcursion { may_repeat: is_of_new_rule, ..new });
        }
    }

    fn new_excursion<L: Log>(
        &self,
        (name, depot): (&str, &Depot<L>),
        key @ (sensor, rule_id, start): Key,
        extent: Extent,
        at: Time,
    ) -> Option<LocalExcursion> {
        let (of_root, numbering) = (&depot.config().filter(|_| !self.0.contains_key(&key))?.layout, &depot.numbering);
        let (site, mut monitors) = (&of_root.site, numbering.layout.monitors.iter());
        let predicate = &monitors.find(|it| it.rule == rule_id && it.sensors.contains(&sensor))?.predicate;
        let rule = site.rule(rule_id)?.clone();
        let is_same_run = |(key, it): &(&Key, &LocalExcursion)| {
            key.2 == start && key.1 <= rule_id && it.rule.in_ids(key.1, 0) == rule.in_ids(rule_id, 0)
        };
        let ordinal =
            self.of_stay(numbering, &sensor).filter(is_same_run).map(|it| it.1.ordinal + 1).max().unwrap_or(0);
        let middle = sensor_in_ids((site.depot, name), &of_root.sensors, numbering.at_root(sensor)?, site.numbered_to);
        Some(LocalExcursion {
            id: format!("{start}-{middle}-{}", rule.in_ids(rule_id, ordinal)),
            limit: predicate.limit_passed_by(extent.extremes.max).or(predicate.limit_passed_by(extent.extremes.min)),
            broke_at: depot.log.tip().facts.broke.map(|it| it.logged_at),
            sensor,
            rule,
            extent,
            ordinal,
            listed_at: at,
            changed_at: at,
            is_explained: false,
            may_repeat: false,
            is_interrupted: false,
            naming: Naming::Own,
            restore_id: depot.restore_id(),
            displaced: None,
        })
    }

    /// Gives a run the id that it has at the roots, if this is the first that they have heard of it. Returns whether that is news.
    pub fn name_as_previewed<L: Log>(&mut self, (name, depot): (&str, &Depot<L>), sent: Sent) -> bool {
        let keys = self.overlapping(depot, (sent.sensor, sent.rule, sent.start), sent.start + 1);
        let found = keys.into_iter().find(|key| self.0[key].naming != Naming::Confirmed);
        let Some((old_key, mut old)) = found.and_then(|key| self.0.remove_entry(&key)) else { return false };
        let key = (sent.sensor, sent.rule, if sent.is_lost { old.extent.start } else { sent.start });
        let naming = if sent.time < depot.confirmed && !sent.is_lost { Naming::Confirmed } else { Naming::Previewed };
        // The roots take a report's previews after its other events, so they have heard of the twin first after all.
        let twin = old.displaced.take_if(|twin| naming == Naming::Confirmed && twin.1.listed_at <= sent.time);
        if let Some((key, twin)) = twin.as_deref() {
            let listed = self.0.entry(*key).or_insert_with(|| twin.clone());
            (listed.ordinal, listed.id) = (twin.ordinal, twin.id.clone());
        }
        let is_renamed = twin.is_some() || key.2 > old_key.2 || key != old_key && old.naming == Naming::Previewed;
        let new = self.new_excursion((name, depot), key, old.extent, old.listed_at).filter(|_| is_renamed);
        let (key, id, ordinal) = new.map_or((old_key, old.id.clone(), old.ordinal), |it| (key, it.id, it.ordinal));
        let is_news = (key, naming) != (old_key, old.naming);
        self.0.insert(key, LocalExcursion { id, ordinal, naming, ..old });
        is_news
    }

    /// The excursion that has a reading at `start`, and the start in its id. One that is interrupted may be of another line, and is left out.
    pub fn run_at(&self, numbering: &Numbering, (sensor, rule, start): Key) -> Option<(Time, &LocalExcursion)> {
        let of_number = |&no: &SensorNo| {
            let before = self.0.range((no, rule, Time::MIN)..=(no, rule, start)).next_back();
            before.into_iter().chain(self.0.range((no, rule, start + 1)..=(no, rule, Time::MAX)).next())
        };
        let mut near = run_numbers(numbering, rule, &sensor).iter().flat_map(of_number);
        let (key, it) = near.find(|(_, it)| it.extent.overlaps(start, start + 1))?;
        (!it.is_interrupted).then_some((key.2, it))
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
        let heard_at = |it: &Monitor| Some((it.rule, depot.log.tip().facts.heard_at(it.terms.ended?)?));
        let rule_ends = BTreeMap::from_iter(depot.numbering.layout.monitors.iter().filter_map(heard_at));
        let lasted_to = |sensor: SensorNo| {
            let last = depot.numbering.relabels.newest(sensor, &tip.last);
            let entry = depot.numbering.layout.sensors.get(usize::from(last.map_or(sensor, |it| it.sensor)));
            let profile = entry.map(Sensor::profile).unwrap_or_default();
            lasted_to(profile, time.min(date), last.map_or(Time::MIN, |it| it.time.min(time)))
        };
        let reviewed = |(&key, old): (&Key, &LocalExcursion)| {
            let (mut extent, caption) = (old.extent, site.rule(key.1));
            let cut_at =
                || depot.ends_of(key.1, key.0).into_iter().flatten().min().or(caption.is_none().then_some(time));
            if let Some(end) = extent.end.is_none().then(cut_at).flatten().filter(|&end| end <= time) {
                (extent.end, extent.is_cut) = (Some(end.max(extent.start)), true);
            }
            // A hub with an older config has the depot follow a rule past its end. The roots get no more of that than they have.
            if let Some((&end, covered_to)) = rule_ends.get(&key.1).zip(depot.ends_came_at)
                && old.changed_at > end.max(covered_to)
                && (extent.end > Some(end) || old.listed_at > end.max(covered_to))
            {
                (extent.end, extent.is_cut) = (extent.end.min(Some(end.max(extent.start))), true);
            }
            let is_explained = extent.explained_until.is_some() && extent.is_explained(lasted_to(key.0));
            let rule = caption.unwrap_or(&old.rule);
            // Restored roots may lack a rule until a hub gives it back.
            let is_interrupted = old.is_interrupted || caption.is_none();
            ((extent, is_explained, is_interrupted, rule)
                != (old.extent, old.is_explained, old.is_interrupted, &old.rule))
                .then(|| {
                    (key, LocalExcursion { extent, is_explained, is_interrupted, rule: rule.clone(), ..old.clone() })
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

    /// A run that a rule and its replacement both find is listed once, unless the change of rule has cut it at the roots. It has not
    /// if they hear of it first under the new rule, as they may after an outage.
    fn drop_repeat<L: Log>(&mut self, (name, depot): (&str, &Depot<L>), key: Key) {
        let Some(mut new) = self.0.remove(&key) else { return };
        // A repeat under a rule between the two may just have been dropped.
        if let Some(again) = self.new_excursion((name, depot), key, new.extent, new.listed_at) {
            (new.ordinal, new.id) = (again.ordinal, again.id);
        }
        let is_twin = |(other, it): &(&Key, &LocalExcursion)| {
            other.1 < key.1 && it.extent.start == new.extent.start && it.rule.name == new.rule.name
        };
        match self.of_stay(&depot.numbering, &key.0).filter(is_twin).max_by_key(|it| it.0.1) {
            // The old rule's end may be logged at a time that the list has yet to reach.
            Some((_, old)) if old.extent.end.or(new.extent.end).is_none() => return drop(self.0.insert(key, new)),
            Some((_, old)) if (old.extent.end, old.extent.is_cut) == (new.extent.end, new.extent.is_cut) => return,
            Some((&other, old)) if old.extent.is_cut && old.listed_at > depot.rules_came_at.max(new.listed_at) => {
                (new.ordinal, new.id) = (old.ordinal, old.id.clone()).min((new.ordinal, new.id));
                new.displaced = self.0.remove_entry(&other).map(Box::new);
            }
            // They end apart, so both are listed, and the roots number them in the order in which they hear of them.
            Some((&other, old))
                if old.ordinal < new.ordinal && old.listed_at > depot.rules_came_at.max(new.listed_at) =>
            {
                let renamed = LocalExcursion { ordinal: new.ordinal, id: new.id, ..old.clone() };
                (new.ordinal, new.id) = (old.ordinal, old.id.clone());
                new.displaced = self.0.insert(other, renamed).map(|old| Box::new((other, old)));
            }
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

    /// The oldest that have ended, once there are too many.
    fn surplus(&self) -> impl Iterator<Item = Key> {
        let oldest = (self.0.len() > MOST_KEPT).then(|| {
            let mut starts = Vec::from_iter(self.0.values().map(|it| it.extent.start));
            *starts.select_nth_unstable(self.0.len() - MOST_KEPT).1
        });
        let older = |oldest| self.0.iter().filter(move |(_, it)| it.extent.start < oldest && it.extent.end.is_some());
        oldest.into_iter().flat_map(older).map(|it| *it.0)
    }

    fn keep_newest(&mut self) {
        Vec::from_iter(self.surplus()).iter().for_each(|key| drop(self.0.remove(key)));
        self.1 = self.0.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
