//! The record of excursions.
//!
//! A depot's events come in the report that moves its cursor past them, so each is applied exactly once, and an excursion
//! is listed by the very command that covers what confirms it. Whatever ends a run from outside is decided here, since the
//! depot may have no log left to tell of it: a change of rule, a retirement, or a lost disk.

mod acknowledgements;
mod answers;
#[cfg(test)]
mod any_order_tests;
mod belated;
mod comparing;
#[cfg(test)]
mod cost_tests;
mod cuts;
mod depot_notes;
mod earlier_entries;
mod earlier_merging;
mod earlier_notes;
mod edited_rules;
mod events;
mod explanations;
mod imports;
#[cfg(test)]
mod look_back_tests;
mod maintenance;
mod merging;
mod other_versions;
mod owed;
mod owners;
#[cfg(test)]
mod paging_tests;
mod recalled;
mod restating;
#[cfg(test)]
mod restating_tests;
mod suspended;
mod unread;
mod windows;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Deref};
use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tiertrack_query::{
    DepotId, ExcursionEvent, Extremes, Limit, MAX_ENDED_RULES, Millis, News, Problems, Relabels, RuleId, RuleTerms,
    SensorNo, Shared, Stage, Time, Withdrawal, has_mark, work,
};

pub(super) use self::earlier_entries::RecalledPages;
pub use self::maintenance::MOST_WINDOWS;
use self::merging::BySensor;
use self::owed::AlertHistory;
pub use self::owed::{OwedPage, Pages};
pub(super) use self::recalled::RecalledNotes;
use self::suspended::Suspended;
use self::windows::Windows;
use super::ended_repeats::EndedRepeats;
use super::fair_shares::Excess;
use super::overlaps::Repeat;
use super::paging::Outbox;
use crate::State;
use tiertrack_protocol::Cursor;
pub use tiertrack_protocol::maintenance::{Maintenance, MaintenanceWindow};
pub use tiertrack_protocol::notes::Acknowledgement;
use tiertrack_protocol::notes::DepotNote;
use tiertrack_protocol::share::Reach;
use tiertrack_protocol::time::Mono;
pub use tiertrack_query::RuleCaption;

/// The newest this many are kept, and so is each depot's fair share of this many. They take about 150 MB, or at worst twice that.
const MOST_KEPT: usize = 1_000_000;
/// Excursions are kept in pages by their starts, so that a report copies only one while a snapshot holds the record.
const PAGE: Millis = 600_000;

/// It follows from the depot's log and the catalog, so it is the same at every root. Users see its [text](super::excursion_ids).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ExcursionId {
    pub start: Time,
    pub depot: DepotId,
    pub sensor: SensorNo,
    pub rule: RuleId,
}

/// Where an excursion comes in the list: its id with the start that it has now, and then the start that its id has.
pub type ListPlace = (ExcursionId, Time);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Excursion {
    pub end: Option<Time>,
    pub is_cut: bool,
    pub extremes: Extremes,
    /// The limit that it is past, if its rule is of that form.
    pub limit: Option<Limit>,
    /// When the roots learned of it.
    pub listed_at: Time,
    /// Oldest first.
    pub acknowledgements: Box<[Arc<Acknowledgement>]>,
    /// How often its run had been listed before, under rules of the same name.
    pub(super) ordinal: u32,
    /// Its [start](Excursion::start), if late readings have moved that.
    #[serde(default)]
    widened_to: Option<Time>,
    /// Its depot's last break when it was listed. No run goes on across one.
    #[serde(default)]
    broke_at: Option<Time>,
    /// The newest of its sensor's numbers that an event of it has named, since there were several.
    #[serde(default)]
    last_told: Option<SensorNo>,
    /// Until when the spell that it began in explains it.
    pub explained_until: Option<Time>,
    /// It has not outlasted that.
    #[serde(default)]
    pub is_explained: bool,
    /// It has surely lasted to this time: that of its logger's last upload, or the end of its explanation.
    uploaded_to: Option<Time>,
    #[serde(default)]
    alerts: AlertHistory,
    /// Only while a state is being converted.
    note_dates: Option<Box<earlier_notes::NoteDates>>,
    /// Under release 0.5.0, late readings may have split its run. The last part had lasted its `for` by this time, so no cut ends it sooner.
    #[serde(default)]
    reaches_to: Option<Time>,
    /// Another version of its rule was in force for its run, and explains it no further than this.
    explained_at_most: Option<Time>,
    /// The later version of its rule that was in force for all of its run, and gives it its severity.
    pages_as: Option<RuleId>,
    /// Once its rule has left the catalog, unless that let its run go through the whole stay.
    reach: Option<Reach>,
    /// A move had held up its readings until after the end of its rule.
    #[serde(default)]
    pub is_belated: bool,
    /// Its extremes may be those of a part that late readings have split off.
    #[serde(default)]
    has_only_bounds: bool,
    withdrawn: Option<Withdrawal>,
    /// Its page waits, or has waited, until then, since it is an excursion only by one long step between readings.
    thin_until: Option<Time>,
    /// See [`imports`].
    #[serde(default)]
    pub is_imported: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Page {
    excursions: BTreeMap<ExcursionId, Excursion>,
    unacknowledged: usize,
    /// Those of them that are explained, and so wait for nobody.
    #[serde(default)]
    explained: usize,
}

impl Page {
    fn count(&mut self, excursion: &Excursion, by: isize) {
        if !excursion.is_acknowledged() && !excursion.is_withdrawn() && !excursion.is_imported {
            self.unacknowledged = self.unacknowledged.strict_add_signed(by);
            self.explained = self.explained.strict_add_signed(by * isize::from(excursion.is_explained));
        }
    }

    fn insert(&mut self, id: ExcursionId, excursion: Excursion) {
        self.count(&excursion, 1);
        self.excursions.insert(id, excursion);
    }

    fn remove(&mut self, id: ExcursionId) -> Option<Excursion> {
        self.excursions.remove(&id).inspect(|excursion| self.count(excursion, -1))
    }

    fn waiting(&self) -> usize {
        self.unacknowledged - self.explained
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExcursionRecord {
    pages: BTreeMap<i64, Shared<Page>>,
    /// The start of each that is open.
    open: Shared<BTreeMap<(DepotId, SensorNo, RuleId), Time>>,
    pub(super) rules: Shared<BTreeMap<RuleId, RuleCaption>>,
    pub(super) outbox: Shared<Outbox>,
    count: usize,
    /// Counts every change, so that a reader can tell that there has been none.
    changes: u64,
    /// Runs that are not listed under one rule for now, since they are under another of its name.
    pub(super) repeats: Shared<BTreeMap<(DepotId, SensorNo, RuleId), Repeat>>,
    /// The first covered time at which each retired sensor's depot had the change.
    retired_at: Shared<BTreeMap<(DepotId, SensorNo), Time>>,
    /// Of those whose starts have moved.
    #[serde(default)]
    widened: Shared<BTreeSet<ListPlace>>,
    /// Those with an explanation or an excuse that have changed since it was last judged whether they page.
    #[serde(default)]
    unreviewed: BTreeSet<ExcursionId>,
    /// When each that is open and explained will no longer be. An entry may outlive that.
    #[serde(default)]
    expiring: Shared<BTreeSet<(Time, ExcursionId)>>,
    /// How far the readings of each run that may be explained are behind log time, if they are.
    #[serde(default)]
    lags: Shared<BTreeMap<(DepotId, SensorNo, RuleId), Millis>>,
    /// By when each depot will have got back the room that its notes have used.
    #[serde(default)]
    notes_repaid_at: Shared<BTreeMap<DepotId, Mono>>,
    #[serde(default)]
    maintenance: Shared<Windows>,
    /// By sensor, the notes that were made at depots on runs that are not listed.
    #[serde(default)]
    unmatched_notes: Shared<BTreeMap<String, Vec<(DepotId, DepotNote)>>>,
    /// For each rule that has listed any or yet may, a digest of all that it says but its length. Rules that share one have the same runs.
    #[serde(default)]
    conditions: Shared<BTreeMap<RuleId, u64>>,
    /// The `for` of each of those, unless it had left the catalog before release 0.6.0.
    #[serde(default)]
    lengths: Shared<BTreeMap<RuleId, Millis>>,
    /// Those that only readings which were posted as history have listed or changed.
    #[serde(default)]
    history: Shared<BTreeSet<ExcursionId>>,
    /// What each retired depot had open when it was let go.
    #[serde(default)]
    suspended: Shared<BTreeMap<DepotId, Suspended>>,
    /// Where each depot's note was put that the id which it was written on would not find again, by a digest of the note.
    #[serde(default)]
    placed_notes: Shared<BTreeMap<u64, ExcursionId>>,
    /// When each depot last gave up some runs.
    #[serde(default)]
    given_up_at: Shared<BTreeMap<DepotId, Time>>,
    /// It is made when it is first needed.
    #[serde(skip)]
    by_sensor: OnceLock<BySensor>,
}

impl ExcursionRecord {
    pub fn get(&self, id: ExcursionId) -> Option<&Excursion> {
        work::count(1);
        self.pages.get(&id.start.div_euclid(PAGE))?.excursions.get(&id)
    }

    pub fn rule(&self, id: RuleId) -> &RuleCaption {
        &self.rules[&id]
    }

    /// The version of its rule that an excursion has its severity from.
    pub fn rule_that_pages(&self, id: ExcursionId) -> &RuleCaption {
        self.rule(self.get(id).and_then(|it| it.pages_as).unwrap_or(id.rule))
    }

    pub fn place_of(&self, id: ExcursionId) -> ListPlace {
        (ExcursionId { start: self.get(id).map_or(id.start, |it| it.start(id)), ..id }, id.start)
    }

    /// Those before `before`, newest first. With `only_waiting`, just those that [wait](Excursion::is_waiting), and pages that have none are not read.
    pub fn newest_first(
        &self,
        before: Option<ListPlace>,
        only_waiting: bool,
    ) -> impl Iterator<Item = (ExcursionId, &Excursion)> {
        let pages = self.pages.range(..=before.map_or(i64::MAX, |it| it.0.start.div_euclid(PAGE))).rev();
        let pages = pages.filter(move |(_, page)| !only_waiting || page.waiting() > 0);
        let wanted = (Bound::Unbounded, before.map_or(Bound::Unbounded, |it| Bound::Included(it.0)));
        let unmoved = pages.flat_map(move |(_, page)| page.excursions.range(wanted).rev());
        let unmoved = unmoved.filter(|(_, it)| it.widened_to.is_none()).map(|(&id, it)| ((id, id.start), id, it));
        let moved = self.widened.range((Bound::Unbounded, before.map_or(Bound::Unbounded, Bound::Excluded))).rev();
        let moved = moved.map(|&place| (place, ExcursionId { start: place.1, ..place.0 }));
        let all = unmoved.merge_by(moved.filter_map(|(place, id)| Some((place, id, self.get(id)?))), |a, b| a.0 > b.0);
        let all = all.filter(move |it| Some(it.0) != before).map(|(_, id, it)| (id, it));
        all.filter(move |(_, it)| !only_waiting || it.is_waiting())
    }

    /// In order of depot.
    pub fn open(&self) -> impl Iterator<Item = ExcursionId> {
        self.open.iter().map(|(&(depot, sensor, rule), &start)| ExcursionId { start, depot, sensor, rule })
    }

    /// Those that are explained are left out.
    pub fn unacknowledged(&self) -> usize {
        self.pages.values().map(|page| page.waiting()).sum()
    }

    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// The excursions of a sensor that have one start, under whichever rules.
    pub(super) fn of_same_run(&self, id: ExcursionId) -> impl Iterator<Item = (ExcursionId, &Excursion)> {
        let rules = ExcursionId { rule: 0, ..id }..=ExcursionId { rule: RuleId::MAX, ..id };
        let page = self.pages.get(&id.start.div_euclid(PAGE));
        page.into_iter().flat_map(move |page| page.excursions.range(rules.clone())).map(|(&id, it)| (id, it))
    }

    fn open_at(&self, depot: DepotId) -> impl Iterator<Item = ExcursionId> {
        let own = self.open.range((depot, 0, 0)..=(depot, SensorNo::MAX, RuleId::MAX));
        own.map(|(&(depot, sensor, rule), &start)| ExcursionId { start, depot, sensor, rule })
    }

    fn page(&mut self, id: ExcursionId) -> &mut Page {
        self.changes += 1;
        self.page_at(id)
    }

    fn page_at(&mut self, id: ExcursionId) -> &mut Page {
        self.pages.entry(id.start.div_euclid(PAGE)).or_default()
    }

    fn amend(&mut self, id: ExcursionId) -> &mut Excursion {
        if self.get(id).is_some_and(|it| it.explained_until.is_some() || it.alerts.is_excused) {
            self.unreviewed.insert(id);
        }
        self.page(id).excursions.get_mut(&id).expect("only a listed excursion is amended")
    }

    /// For a change to what its page counts.
    fn recounting(&mut self, id: ExcursionId, change: impl FnOnce(&mut Excursion)) {
        let mut excursion = self.page(id).remove(id).expect("only a listed excursion is amended");
        let was_withdrawn = excursion.is_withdrawn();
        change(&mut excursion);
        if let Some(index) = self.by_sensor.get_mut().filter(|_| excursion.is_withdrawn() != was_withdrawn) {
            index.insert(id, &excursion);
        }
        self.page_at(id).insert(id, excursion);
    }

    fn begin(&mut self, id: ExcursionId, excursion: Excursion) {
        self.by_sensor.get_mut().into_iter().for_each(|index| index.insert(id, &excursion));
        self.page(id).insert(id, excursion);
        self.open.insert((id.depot, id.sensor, id.rule), id.start);
        self.count += 1;
    }

    fn end(&mut self, id: ExcursionId, end: Time, is_cut: bool, now: Time) {
        let excursion = self.amend(id);
        let end = excursion.reaches_to.filter(|_| is_cut).map_or(end, |to| to.max(end));
        // A reading may be dated a minute ahead of whatever cuts its run.
        (excursion.end, excursion.is_cut) = (Some(end.max(excursion.start(id))), is_cut);
        self.open.remove(&(id.depot, id.sensor, id.rule));
        self.outbox.ended(id, now);
    }

    fn keep_newest(&mut self, most: usize) {
        let all = || self.pages.values().flat_map(|page| &page.excursions);
        let mut excess = Excess::by_depot(all().map(|(id, _)| id.depot), most);
        let oldest = all().take(self.count.saturating_sub(most)).filter(|(id, _)| excess.take_one(id.depot));
        for id in Vec::from_iter(oldest.filter(|(_, it)| it.end.is_some()).map(|(&id, _)| id)) {
            let place = self.place_of(id);
            self.widened.remove(&place);
            self.history.remove(&id);
            let dropped = self.page(id).remove(id);
            self.by_sensor.get_mut().zip(dropped).into_iter().for_each(|(index, it)| index.remove(id, &it));
            self.outbox.forget(id);
            self.count -= 1;
        }
        self.pages.retain(|_, page| !page.excursions.is_empty());
        for digest in Vec::from_iter(self.placed_notes.iter().filter(|it| self.get(*it.1).is_none()).map(|it| *it.0)) {
            self.placed_notes.remove(&digest);
        }
    }
}

/// The report that some events came in.
#[derive(Clone, Copy)]
struct Report<'a> {
    depot: DepotId,
    /// The depot's cursor before it.
    before: Cursor,
    relabels: &'a Relabels,
}

impl State {
    /// Cheap to take, so that it can be read at length while commands are applied.
    pub fn excursions(&self) -> impl Deref<Target = ExcursionRecord> + Send + Sync + use<> {
        self.excursions.clone()
    }

    /// Applies the events of a report that has just moved a depot's cursor on from `before`.
    pub(super) fn take_excursions(&mut self, depot: DepotId, before: Cursor, events: &[ExcursionEvent]) {
        let resumed = self.resume_excursions(depot, before);
        let own = (depot, 0, 0)..=(depot, SensorNo::MAX, RuleId::MAX);
        let sensors = &self.catalog.depots[depot as usize].sensors;
        let followed = self.excursions.open.range(own.clone()).map(|it| it.0.1);
        let mut followed = followed.chain(self.excursions.repeats.range(own).map(|it| it.0.1));
        let is_needed = !events.is_empty() || followed.any(|no| sensors[usize::from(no)].retired.is_some());
        let relabels = if is_needed { self.catalog.relabels_at(depot) } else { Relabels::default() };
        let (report, mut ended_repeats) = (Report { depot, before, relabels: &relabels }, EndedRepeats::default());
        // The start of a run may yet move while its depot looks back, so no other is to be taken for its repeat.
        let looked_back = self.cursor(depot).looked_back();
        let is_final =
            |it: &ExcursionEvent| self.catalog.rules.get(it.rule).is_some_and(|it| it.terms.born <= looked_back);
        let (is_history, (belated, timely)) = (has_mark(events, Stage::History), self.part_belated(report, events));
        let (mut first, previewed): (Vec<_>, Vec<_>) = timely.into_iter().partition(is_final);
        // What a rule found while in force goes before all that its replacement finds, as it does if the depot is current.
        let was_in_force =
            |it: &ExcursionEvent| self.catalog.rules.get(it.rule).is_some_and(|rule| Some(it.at) <= rule.ended_at);
        if !self.is_as_release_0_4 {
            first.sort_by_key(|it| if was_in_force(it) { it.rule } else { RuleId::MAX });
        }
        for news in News::of(first.into_iter().chain(previewed)) {
            let is_history = is_history(news.first());
            self.watch_imports(report, (news, is_history), &mut ended_repeats, |state, news, ended| match news {
                News::Event(event) => state.take_event(report, event, ended),
                News::Restatement(told) => state.take_restatement(report, told, ended),
                News::Spells(heading, spells) => state.take_spells(report, heading, &spells, ended),
            });
        }
        self.cut_as_of_report(report, events);
        if !ended_repeats.is_empty() || !self.excursions.repeats.is_empty() {
            let ended_repeats = ended_repeats.into_list();
            let ids = Vec::from_iter(ended_repeats.iter().map(|it| it.0));
            self.review_repeats((depot, &relabels), ended_repeats);
            ids.into_iter().for_each(|id| self.settle_import(id));
            self.cut_as_of_report(report, events);
        }
        self.take_belated(report, belated);
        self.suspend_again(depot, resumed);
        events.iter().for_each(|event| self.note_number(report, event));
        self.note_retirements_shown(depot, before);
        self.note_ends_in_look_back(depot);
        self.note_runs_given_up(depot, before);
        self.expire_explanations(Some(depot));
        self.attach_unmatched_notes(depot, before, events);
    }

    /// The same as [`State::list_excursion`] for one that is over. A later run under its rule may be open already.
    pub(super) fn list_ended_excursion(&mut self, id: ExcursionId, run: Repeat, end: Time, is_cut: bool) {
        let key = (id.depot, id.sensor, id.rule);
        let later = self.excursions.open.get(&key).copied();
        self.list_repeat(id, run);
        if self.excursions.open.get(&key) == Some(&id.start) {
            self.excursions.end(id, end, is_cut, self.ticked_at.unwrap_or(end));
            self.excursions.open.extend(later.filter(|&start| start != id.start).map(|start| (key, start)));
        }
    }

    /// Lists a run, unless it is listed already.
    pub(super) fn list_excursion(&mut self, id: ExcursionId, extremes: Extremes) {
        let Some(rule) = self.catalog.rules.get(id.rule).filter(|_| self.excursions.get(id).is_none()) else { return };
        let broke_at = self.cursor(id.depot).broke_at;
        let namesakes = Vec::from_iter(self.namesakes(id));
        let (listed_at, record) = (self.ticked_at.unwrap_or(id.start), &mut *self.excursions);
        let predicate = self.catalog.predicate_of(rule, id.depot, id.sensor);
        let limit = extremes.limit_under(&predicate, None);
        record.rules.entry(id.rule).or_insert_with(|| self.catalog.rules.ids.caption(rule));
        let ordinal = namesakes.into_iter().map(|id| record.next_ordinal(id)).max().unwrap_or(0);
        record.begin(id, Excursion { extremes, limit, listed_at, ordinal, broke_at, ..Excursion::default() });
        record.raise_alert(&self.catalog, id);
    }

    /// Call after a change of rules, and before layouts are revised, since they lose the rules that this forgets.
    pub(super) fn follow_rules(&mut self) {
        let (depots, index, version) = (&self.depots, &self.index, self.catalog.version);
        let has_left = |id: DepotId| depots[id as usize].retirement.is_let_go();
        // A layout that has an ended rule has its version, once it has been revised.
        let may_have =
            |id, terms: RuleTerms| terms.version() == version || terms.version() <= index.outline(id).version;
        let holds_up = |&id: &DepotId| !self.is_as_release_0_4 && !has_left(id) && self.holds_up_moved_readings(id);
        let holding_up = BTreeSet::from_iter((0..depots.len() as DepotId).filter(holds_up));
        let owes = |id: DepotId, terms| {
            holding_up.contains(&id)
                || !depots[id as usize].reported.cursor.is_past_end_of(terms) && (has_left(id) || may_have(id, terms))
        };
        let is_as_release_0_5 = self.is_as_release_0_5();
        self.excursions.note_conditions(&self.catalog, is_as_release_0_5);
        let before = self.catalog.rules.clone();
        self.catalog.retire_rules(owes, has_left);
        self.keep_reaches(&before);
        for (id, rule) in self.catalog.rules.in_force() {
            self.excursions.rules.entry(id).and_modify(|caption| {
                (caption.unit, caption.severity) = (rule.text.unit.clone(), rule.text.severity.clone())
            });
        }
    }

    /// Refuses one more rule if too many that have ended wait for a depot. Forgetting them would lose its excursions.
    pub(super) fn check_ended_rules(&self) -> Result<(), Problems> {
        if self.catalog.rules.awaited().count() <= MAX_ENDED_RULES {
            return Ok(());
        }
        let working = self.depots.iter().zip(&self.catalog.depots).filter(|(depot, _)| !depot.retirement.is_let_go());
        let last = working.min_by_key(|(depot, _)| depot.reported.cursor.time).map_or("", |(_, entry)| &entry.name);
        Err(Problems(vec![format!(
            "{MAX_ENDED_RULES} rules have ended that depot `{last}` has yet to report its excursions under; connect it, or \
             retire it until it can be"
        )]))
    }

    pub(super) fn tidy_excursions(&mut self, now: Time) {
        if self.excursions.count > MOST_KEPT {
            self.excursions.keep_newest(MOST_KEPT);
        }
        self.tidy_maintenance(now);
        self.tidy_lags();
        self.excursions.outbox.tidy(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_depot_that_makes_up_excursions_pushes_out_only_its_own() {
        let (honest, forged) = ((0..3).map(|start| (2, start)), (0..100).map(|no| (1, 1000 * PAGE + no)));
        assert_eq!(kept_of_ten(honest.chain(forged)), [10, 3]);
    }

    #[test]
    fn a_busy_depot_loses_none_of_the_newest_to_a_quiet_ones_old_excursions() {
        let (old, new) = ((0..20).map(|start| (2, start)), (0..9).map(|no| (1, 1000 * PAGE + no)));
        assert_eq!(kept_of_ten(old.chain(new)), [9, 5]);
    }

    /// How many of these starts at depots 1 and 2 are kept, by a record that is meant for ten.
    fn kept_of_ten(starts: impl Iterator<Item = (DepotId, Time)>) -> [usize; 2] {
        let mut record = ExcursionRecord::default();
        for (depot, start) in starts {
            let (id, extremes) = (ExcursionId { start, depot, sensor: 0, rule: 0 }, Extremes::of(9));
            record.begin(id, Excursion { extremes, ..Excursion::default() });
            record.end(id, start, false, 0);
        }
        record.keep_newest(10);
        [1, 2].map(|depot| record.newest_first(None, false).filter(|(id, _)| id.depot == depot).count())
    }

    #[test]
    fn only_the_oldest_that_have_ended_are_dropped_and_pages_follow_one_another() {
        let (mut record, id) = (ExcursionRecord::default(), |no| ExcursionId {
            start: no * PAGE / 2,
            depot: 1,
            sensor: no as u16,
            rule: 3,
        });
        for no in 0..6 {
            let extremes = Extremes::of(9);
            record.begin(id(no), Excursion { extremes, ..Excursion::default() });
        }
        (1..6).for_each(|no| record.end(id(no), no * PAGE, false, 0));
        let answer = Some(answers::Answer { after: None, weight: answers::Weight::Taken });
        [1, 4, 4].into_iter().for_each(|no| record.recounting(id(no), |it| it.alerts.answer = answer));
        record.keep_newest(3);
        let listed = |before, only| Vec::from_iter(record.newest_first(before, only).map(|(id, _)| id.sensor));
        assert_eq!((listed(None, false), listed(None, true)), (vec![5, 4, 3, 0], vec![5, 3, 0]));
        assert_eq!((listed(Some(record.place_of(id(5))), false), record.unacknowledged()), (vec![4, 3, 0], 3));
        let catalog = Default::default();
        assert_eq!(record.ids_of(&catalog, &[record.text_of(&catalog, id(4))]), Ok(vec![id(4)]));
    }
}
