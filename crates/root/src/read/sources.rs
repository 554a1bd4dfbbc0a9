//! The sources at one moment: all of them, those that differ from an earlier moment's, or a summary.

use std::cmp::Reverse;
use std::sync::Arc;

use itertools::{Either, Itertools};
use tiertrack_protocol::Shared;
use tiertrack_protocol::answers::{Answers, HomeSummary, Source, Summary, withheld};
use tiertrack_query::{Catalog, DepotId, HubId, Time};

use super::depots::{DepotView, DepotViews, SilentSensor};
use super::scope::Scope;
use crate::LeaderClock;
use crate::state::derived::index::Index;

/// The most sources that a summary names.
const MOST_NAMED: usize = 100;

/// Cheap to clone.
#[derive(Clone)]
pub struct Sources {
    pub(super) version: u64,
    pub(super) time: Time,
    pub(super) leaders: Vec<LeaderClock>,
    pub(super) catalog: Shared<Catalog>,
    pub(super) index: Shared<Index>,
    /// By hub id.
    pub(super) throttled: Vec<bool>,
    pub(super) spacing: i64,
    pub(super) depots: DepotViews,
    /// The depots that were asked for, in order, unless all were.
    pub(super) only: Option<Vec<DepotId>>,
    pub(super) scope: Option<Arc<Scope>>,
    /// The most silent sensors that a source names.
    pub(super) most_silent: usize,
}

impl Sources {
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn time(&self) -> Time {
        self.time
    }

    /// A copy to keep until the next. If only some depots were asked for, it has nothing of the others.
    pub fn kept(&self) -> Sources {
        let depots = self.only.as_ref().map_or_else(|| self.depots.clone(), |only| self.depots.only(only));
        Sources { depots, ..self.clone() }
    }

    pub fn with_most_silent(&self, most_silent: usize) -> Sources {
        Sources { most_silent, ..self.clone() }
    }

    /// The most bytes that it comes to hold by itself, once every depot has reported again.
    pub fn size(&self) -> usize {
        self.depots.len() * size_of::<DepotView>()
    }

    /// A snapshot without its `answers`.
    pub fn all(&self) -> Answers {
        self.listing(self.ids())
    }

    /// The same without any source.
    pub fn none(&self) -> Answers {
        self.listing([].into_iter())
    }

    /// The same with only the sources that are not as they were.
    pub fn changed_since(&self, old: &Sources) -> Answers {
        self.listing(self.ids().filter(|&id| match (old.depots.get(id as usize), &self.depots[id as usize]) {
            (Some(was), is) if std::ptr::eq(was, is) => {
                (old.is_stale(id), old.silent(id).len()) != (self.is_stale(id), self.silent(id).len())
            }
            (Some(was), is) if (was.cursor.time, was.released) == (is.cursor.time, is.released) => {
                old.source(id) != self.source(id)
            }
            _ => true,
        }))
    }

    pub fn id_of(&self, name: &str) -> Option<DepotId> {
        let is_own = |id: &DepotId| self.scope.as_ref().is_none_or(|it| it.depots.binary_search(id).is_ok());
        self.index.depots.get(name).copied().filter(is_own)
    }

    /// The depots in the fleet that pass a test of their name, their hub's and their home's. In order.
    pub fn find(&self, is_wanted: impl Fn(&str, &str, &str) -> bool) -> Vec<DepotId> {
        let passes = |&id: &DepotId| {
            let [hub, home] = self.hub_and_home(id).map(|hub| self.hub_name(hub));
            !self.depots[id as usize].released && is_wanted(&self.catalog.depots[id as usize].name, hub, home)
        };
        self.ids().filter(passes).collect()
    }

    pub fn summary(&self) -> Summary {
        let of_hub = |hub| HomeSummary { hub: self.hub_name(hub).into(), ..HomeSummary::default() };
        let (mut homes, mut troubled) = (Vec::from_iter((0..self.catalog.hubs.len() as HubId).map(of_hub)), Vec::new());
        for id in self.ids().filter(|&id| !self.depots[id as usize].released) {
            let (depot, [hub, home], is_stale) = (&self.depots[id as usize], self.hub_and_home(id), self.is_stale(id));
            let (silent, is_away) = (self.shown_silent(id).count() as u32, hub != home);
            homes[hub as usize].guests += u32::from(is_away);
            let home = &mut homes[home as usize];
            home.depots += 1;
            home.stale += u32::from(is_stale);
            home.away += u32::from(is_away);
            home.with_silent += u32::from(!is_stale && silent > 0);
            home.silent_sensors += if is_stale { 0 } else { silent };
            home.readings = home.readings.saturating_add(self.readings(id));
            home.covered_to =
                home.covered_to.into_iter().chain(depot.cursor.covered_to().filter(|_| !depot.is_quiet)).min();
            let trouble = [is_stale, silent > 0, is_away];
            troubled.extend(trouble.contains(&true).then_some((Reverse(trouble), id)));
        }
        homes.retain(|home| home.depots + home.guests > 0);
        let worst = troubled.iter().k_smallest(MOST_NAMED).map(|&(_, id)| self.source(id)).collect();
        Summary { homes, troubled: troubled.len(), worst }
    }

    pub fn source(&self, id: DepotId) -> Source {
        let (depot, entry) = (&self.depots[id as usize], &self.catalog.depots[id as usize]);
        let [hub, home] = self.hub_and_home(id).map(|hub| self.hub_name(hub).into());
        let name = |it: &SilentSensor| entry.sensors[usize::from(it.no)].name.to_string();
        let listed = || self.shown_silent(id).take(self.most_silent);
        Source {
            depot: entry.name.as_str().into(),
            hub,
            home,
            covered_to: depot.cursor.covered_to(),
            log: depot.cursor.log.shown(),
            fleet: depot.cursor.fleet,
            looking_back: depot.cursor.reads_the_past(),
            owed: depot.cursor.debt.range(),
            readings: self.readings(id),
            stale: self.is_stale(id),
            stale_after: entry.stale_after,
            silent: listed().map(|it| (name(it), it.since)).collect(),
            behind: listed().filter(|it| it.is_behind).map(name).collect(),
            more_silent: Some(self.shown_silent(id).skip(self.most_silent).count() as u32).filter(|&more| more > 0),
            pending: if self.sees_all_of(id) { depot.cursor.pending } else { u32::MAX },
            has_pending: !self.sees_all_of(id) && depot.cursor.pending > 0,
            hole: depot.cursor.hole,
            unread: depot.cursor.unread.times(),
            broke_at: depot.cursor.broke_at,
            reset_at: depot.cursor.reset_at,
            resumed_at: depot.resumed_at,
            was_brought_back: depot.was_brought_back,
            found_uncounted_at: depot.uncounted.map(|it| it.1),
            lost: depot.lost.iter().copied().chain(depot.uncounted.map(|it| (depot.cursor.time + 1, it.0))).collect(),
            damaged_files: depot.cursor.damaged_files,
            rejecting: depot.cursor.rejecting.iter().collect(),
            copied_to: depot.cursor.copied_to.map(|to| to.clamp(0, depot.cursor.time.max(0))),
            archived_to: Some(depot.cursor.archival.to).filter(|&to| to >= 0),
            archiving: depot.cursor.archival.is_on,
            unarchived: depot.cursor.archival.missed,
        }
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = DepotId> {
        let all = if self.only.is_some() { 0 } else { self.depots.len() as DepotId };
        self.only.iter().flatten().copied().chain(0..all)
    }

    pub(super) fn is_stale(&self, id: DepotId) -> bool {
        self.depots[id as usize].is_stale(self.time, &self.leaders)
    }

    pub(super) fn silent(&self, id: DepotId) -> &[SilentSensor] {
        let depot = &self.depots[id as usize];
        match depot.may_have_silent {
            true => depot.silent.at(&self.catalog, depot.time_for_silence(self.time, &self.leaders)),
            false => &[],
        }
    }

    fn sees_all_of(&self, id: DepotId) -> bool {
        self.scope.as_ref().is_none_or(|it| it.has_all_of(id))
    }

    fn readings(&self, id: DepotId) -> u64 {
        if self.sees_all_of(id) { self.depots[id as usize].cursor.readings } else { withheld() }
    }

    fn shown_silent(&self, id: DepotId) -> impl Iterator<Item = &SilentSensor> {
        let all = self.silent(id).iter();
        match &self.scope {
            Some(scope) => Either::Left(all.filter(move |it| scope.only.admits_sensor(&self.catalog, id, it.no))),
            None => Either::Right(all),
        }
    }

    pub(super) fn hub_and_home(&self, id: DepotId) -> [HubId; 2] {
        let DepotView { via, home, .. } = self.depots[id as usize];
        [via.unwrap_or(home), home]
    }

    fn hub_name(&self, hub: HubId) -> &str {
        &self.catalog.hubs[hub as usize].name
    }

    fn listing(&self, ids: impl Iterator<Item = DepotId>) -> Answers {
        let (retired, working): (Vec<_>, Vec<_>) = ids.partition(|&id| self.depots[id as usize].released);
        let [sources, retired] = [working, retired].map(|ids| ids.into_iter().map(|id| self.source(id)).collect());
        let throttled = self.catalog.hubs.iter().zip(&self.throttled).filter(|hub| *hub.1);
        let throttled = throttled.map(|(hub, _)| hub.name.clone()).collect();
        Answers {
            version: self.version,
            time: self.time,
            throttled,
            spacing: self.spacing,
            sources,
            retired,
            answers: Vec::new(),
        }
    }
}
