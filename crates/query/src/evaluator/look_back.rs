//! Reads the past for rules and `for` queries that are new, in slices, while the depot goes on without them.
//!
//! A day of 20,000 sensors is 1.7 billion readings, so this can take minutes. Meanwhile the depot evaluates its layout
//! [as far as it has looked back](Layout::looked_back_to), and its cursor says how far that is. A [`LookBack`] goes back from
//! where it began, then forward until it has caught up with that evaluator, and then hands over what it has found. The result is
//! what one pass would have given, so it does not matter where the slices fall, or how often it has to begin again.

use std::collections::BTreeSet;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use super::excursions::RunSearch;
use super::latest::LatestSearch;
use super::{Evaluator, Events, ExcursionEvent, ExcursionFinder, Plan, Unread, Windows};
use crate::{Floor, Gap, Layout, Log, Measure, Monitor, RuleId, Time, Version};

impl Layout {
    /// The version of its first rule or `for` query after `looked_back`.
    pub fn first_to_look_back_for(&self, looked_back: Version) -> Option<Version> {
        let of_queries = self.measures.iter().filter(|it| it.held_for.is_some()).filter_map(born);
        of_queries.chain(self.monitors.iter().map(|it| it.terms.born)).filter(|&born| born > looked_back).min()
    }

    /// Without the rules after a version, and with no sensors in the measures of later `for` queries.
    pub fn looked_back_to(self: &Arc<Layout>, version: Version) -> Arc<Layout> {
        let mut layout = self.clone();
        if self.first_to_look_back_for(version).is_some() {
            let Layout { measures, monitors, .. } = Arc::make_mut(&mut layout);
            monitors.retain(|monitor| monitor.terms.born <= version);
            for measure in measures.iter_mut().filter(|it| it.held_for.is_some() && born(it) > Some(version)) {
                (measure.sensors, measure.filter) = Default::default();
            }
        }
        layout
    }

    pub(super) fn rules(&self) -> BTreeSet<RuleId> {
        self.monitors.iter().map(|monitor| monitor.rule).collect()
    }

    /// Only the `for` queries of these versions, and apart from them the rules.
    fn part(&self, versions: &RangeInclusive<Version>) -> (Arc<Layout>, Vec<Monitor>) {
        let is_in = |it: &&Measure| it.held_for.is_some() && born(it).is_some_and(|born| versions.contains(&born));
        let measures = self.measures.iter().filter(is_in).cloned().collect();
        let monitors = self.monitors.iter().filter(|it| versions.contains(&it.terms.born)).cloned().collect();
        (Layout::new(self.sensors.clone(), measures, self.predicates.clone(), Vec::new()).into(), monitors)
    }
}

fn born(measure: &Measure) -> Option<Version> {
    measure.feeds.first().map(|feed| feed.born)
}

/// It holds a few numbers for each sensor under each rule or query, and the events that it has found.
#[derive(Debug)]
pub struct LookBack {
    versions: RangeInclusive<Version>,
    floor: Floor,
    /// The layout that it was last given.
    layout: Arc<Layout>,
    /// Of the queries. Until `latest_search` is done, its `latest` is not yet known.
    queries: Evaluator,
    latest_search: Option<LatestSearch>,
    /// Of the rules, once `run_search` is done.
    rules: Option<ExcursionFinder>,
    pub(super) run_search: RunSearch,
    events: Events,
}

impl LookBack {
    /// For all of `layout` that is later than `looked_back`. `present` evaluates the rest.
    pub fn new(log: &dyn Log, present: &Evaluator, layout: &Arc<Layout>, looked_back: Version) -> io::Result<LookBack> {
        let (versions, floor, time) = (looked_back + 1..=layout.version, present.floor, present.time);
        let (queries, monitors) = layout.part(&versions);
        let plan = Arc::new(Plan::new(queries)?);
        let latest_search = LatestSearch::new(log, &plan, floor, time, &[present])?;
        let run_search = RunSearch::of_new(log, (&monitors, &plan.relabels), floor, time)?;
        let (windows, finder) = (Windows::new(&plan), ExcursionFinder::default());
        Ok(LookBack {
            versions,
            floor,
            layout: layout.clone(),
            queries: Evaluator { plan, windows, finder, ..present.clone() },
            latest_search: Some(latest_search),
            rules: None,
            run_search,
            events: Events::default(),
        })
    }

    pub fn versions(&self) -> &RangeInclusive<Version> {
        &self.versions
    }

    /// Whether it has read far enough for a [`Preview`](super::Preview) to miss no excursion.
    pub fn has_decided(&self) -> bool {
        self.run_search.has_decided()
    }

    /// What it has done without, given the log's gaps. Call once it has been [handed over](LookBack::hand_over).
    pub fn unread(&self, gaps: &[Gap]) -> BTreeSet<Unread> {
        self.run_search.unread(gaps).chain(self.events.unread.iter().copied()).collect()
    }

    /// Whether it has nothing to do until the depot's evaluator is past `time`.
    pub fn has_reached(&self, layout: &Arc<Layout>, time: Time) -> bool {
        self.latest_search.is_none()
            && Arc::ptr_eq(&self.layout, layout)
            && self.rules.as_ref().is_some_and(|rules| self.queries.time.min(rules.time()) >= time)
    }

    /// Works towards `time` in one pass over about `aim` readings, and returns how many it read. After an error it must be dropped.
    pub fn work(&mut self, log: &dyn Log, layout: &Arc<Layout>, time: Time, aim: u64) -> io::Result<u64> {
        if let Some(search) = self.latest_search.take_if(|search| search.is_done()) {
            self.queries.latest = search.finish()?.into();
        }
        if self.rules.is_none() && self.run_search.is_done() {
            self.rules = Some(self.run_search.clone().finish());
        }
        // Rules come first, since they page.
        let Some(finder) = &mut self.rules else { return self.run_search.step(log, aim) };
        if let Some(search) = &mut self.latest_search {
            return search.step(log, &self.queries.plan, aim);
        }
        if !Arc::ptr_eq(&self.layout, layout) {
            // It has not passed the change, so a sensor that is new has no past to read.
            let (queries, monitors) = layout.part(&self.versions);
            self.queries = self.queries.under(log, &queries)?;
            let rules = (&monitors[..], &self.queries.plan.relabels);
            *finder = ExcursionFinder::at(log, rules, self.floor, finder.time(), &[finder])?;
            self.layout = layout.clone();
        }
        if self.queries.plan.watches.is_empty() {
            self.queries.time = self.queries.time.max(time);
        }
        if self.queries.time < time {
            return Ok(self.queries.advance(log, time, usize::MAX, aim)?.counted);
        }
        finder.advance(log, self.floor, time, aim, &mut self.events)
    }

    /// If it is just where `present` is: that evaluator with all of `layout` up to the last of its versions, and the events that
    /// `present` has missed.
    pub fn hand_over(
        &self,
        log: &dyn Log,
        present: &Evaluator,
        layout: &Arc<Layout>,
    ) -> io::Result<Option<(Evaluator, Vec<ExcursionEvent>)>> {
        let Some(finder) = &self.rules else { return Ok(None) };
        if !self.has_reached(layout, present.time) || self.queries.time.max(finder.time()) > present.time {
            return Ok(None);
        }
        let layout = layout.looked_back_to(*self.versions.end()).filled_as(&present.plan.layout);
        let helper = Evaluator { finder: finder.clone(), ..self.queries.clone() };
        let rules = layout.rules();
        let events = self.events.clone().into_list().into_iter().filter(|event| rules.contains(&event.rule)).collect();
        Ok(Some((present.under_with(log, &layout, &[present, &helper], None)?, events)))
    }
}
