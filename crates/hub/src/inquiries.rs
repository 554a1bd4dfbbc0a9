//! A hub's side of drill-down: ask the depots that might know, and send up one merged answer when there is room.
//!
//! A history comes from the depot's log, which is quick and up to date. The archive is asked as well if that log may lack
//! some of it, or the depot is slow or away.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tiertrack_protocol::unarchived::Tail;
use tiertrack_protocol::warrant::Mandate;
use tiertrack_query::{DepotId, Fold, Key, Measure, Predicate, Span, Time};
use tiertrack_store::{RequestId, Trace};

use super::archive::TailSearch;
use super::cohort::member::Member;
use super::{ArchiveRequest, Hub, Recorded};
use tiertrack_protocol::Cursor;
use tiertrack_protocol::inquiry::{LEADING_DEPOTS, Question, Responses, Sample, Stretches};
use tiertrack_protocol::message::{HubToDepot, HubToRoot};
use tiertrack_protocol::pending::PendingList;
use tiertrack_protocol::rejections::Rejections;
use tiertrack_protocol::share::Share;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{
    ASK_ARCHIVE_AFTER, HISTORY_TIMEOUT, INQUIRY_TIMEOUT, LEAST_FRESHNESS, UNITS_TIMEOUT, WIRED_LOSS,
};

/// The root limits how many there are.
pub(super) struct PendingInquiry {
    id: u64,
    question: Question,
    opened: Mono,
    awaited: BTreeSet<DepotId>,
    responses: Responses,
    history: Option<History>,
    search: Option<TailSearch>,
}

struct History {
    depot: DepotId,
    stretches: Stretches,
    share: Share,
    /// The sensor's name, until the archive has been asked.
    sensor: Option<String>,
    /// The sensor was added after the fleet began, or the roots were restored, so it may have been at another depot.
    may_have_moved: bool,
    /// The depot's, if it is a member.
    name: Option<String>,
    is_awaiting_archive: bool,
    /// The depot may not have what it logged up to this time.
    left_to_archive: Time,
    recorded: Option<Recorded>,
}

impl History {
    /// Whether some of the period may be in neither the depot's answer nor the archive's.
    fn is_incomplete(&self, has_depot_answered: bool, depot_lacks_some: bool) -> bool {
        let (period, was_archive_asked) = (self.stretches.period(), self.sensor.is_none());
        let last = period.end - 1;
        match &self.recorded {
            _ if has_depot_answered && !depot_lacks_some && !self.may_have_moved => false,
            None => depot_lacks_some || was_archive_asked,
            Some(Recorded { lacks_some: true, .. }) => true,
            Some(it) if !has_depot_answered => it.date < last,
            // The archive has not seen it come here, so it cannot tell when the earlier depot's part ends.
            Some(it) if !it.depots.is_empty() && it.depots.iter().all(|it| Some(it) != self.name.as_ref()) => {
                it.date < last
            }
            Some(it) if depot_lacks_some => it.reach < self.left_to_archive.max(period.start).min(last),
            // Only an earlier depot's part is in question.
            Some(it) => it.reach < self.left_to_archive.min(last) && self.left_to_archive >= period.start,
        }
    }
}

impl Hub {
    pub(super) fn open_inquiry(
        &mut self,
        id: u64,
        (question, mandate): (Question, Option<Mandate>),
        depots: Vec<DepotId>,
        (sensor, may_have_moved): (Option<String>, bool),
        share: Share,
    ) {
        let history = Stretches::of(question).zip(depots.first()).map(|(stretches, &depot)| {
            let mut sensors = self.members.get(&depot).into_iter().flat_map(|member| &member.config().layout.sensors);
            let may_have_moved = may_have_moved || sensors.any(|it| Some(&it.name) == sensor.as_ref() && it.added > 0);
            let cursor = self.members.get(&depot).map_or(Cursor::START, |member| member.cursor());
            let missed_to = cursor.archival.missed.map_or(-1, |lost| lost.to + 1);
            let left_to_archive = cursor.archival.to.max(missed_to).max(cursor.broke_at.unwrap_or(-1));
            History {
                depot,
                stretches,
                share: share.clone(),
                sensor,
                may_have_moved,
                name: self.members.get(&depot).map(|member| member.name().to_owned()),
                is_awaiting_archive: false,
                left_to_archive,
                recorded: None,
            }
        });
        let (awaited, responses) = Default::default();
        let mut inquiry =
            PendingInquiry { id, question, opened: self.clock, awaited, responses, history, search: None };
        let (mut asked, mut extremes) = (Vec::new(), Vec::new());
        for depot in depots {
            let Some((conn, member)) = self.reporting_link(depot).zip(self.members.get(&depot)) else {
                inquiry.responses.missing.push(depot);
                continue;
            };
            // What is known of a depot that has fallen behind proves nothing.
            let is_current =
                self.clock - member.reported_at() <= LEAST_FRESHNESS + member.rest(self.tuning) && !member.is_behind();
            match part_in(member, question) {
                // A count that is exactly zero needs no question, which spares most cellular links.
                Some((Fold::Count, None | Some(Span::ZERO))) => {}
                Some((Fold::Max | Fold::Min, span)) if is_current => {
                    extremes.push((Reverse(span.map(|span| span.high)), (depot, conn)));
                }
                _ => asked.push((depot, conn)),
            }
        }
        extremes.sort_unstable();
        inquiry.responses.truncated = extremes.len() > LEADING_DEPOTS;
        for (depot, conn) in asked.into_iter().chain(extremes.into_iter().take(LEADING_DEPOTS).map(|it| it.1)) {
            inquiry.awaited.insert(depot);
            self.send(conn, &HubToDepot::Ask { id, question, only: share.only.clone(), mandate: mandate.clone() });
        }
        self.inquiries.push(inquiry);
    }

    pub(super) fn open_copy_inquiry(&mut self, id: u64, question: Question, tails: Vec<Tail>) {
        let Question::Unarchived { from, to, most } = question else { return };
        let ((awaited, responses, history), search) =
            (Default::default(), Some(TailSearch::new((from, to), most, tails)));
        self.inquiries.push(PendingInquiry { id, question, opened: self.clock, awaited, responses, history, search });
    }

    /// `None` if the copy's disk has failed.
    pub(super) fn hear_tail(&mut self, id: RequestId, trace: Option<&Trace>) {
        self.inquiries.iter_mut().filter_map(|it| it.search.as_mut()).for_each(|search| search.hear(id, trace));
    }

    fn ask_copy(&mut self) {
        let mut inquiries = std::mem::take(&mut self.inquiries);
        inquiries.iter_mut().filter_map(|it| it.search.as_mut()).for_each(|search| self.search_tails(search));
        self.inquiries = inquiries;
    }

    pub(super) fn hear_response(&mut self, depot: DepotId, id: u64, samples: Vec<Sample>, truncated: bool) {
        if let Some(inquiry) = self.inquiries.iter_mut().find(|inquiry| inquiry.id == id)
            && inquiry.awaited.remove(&depot)
        {
            let responses = &mut inquiry.responses;
            match &mut inquiry.history {
                Some(history) => history.stretches.merge(samples),
                None => responses.samples.extend(samples.into_iter().map(|sample| (depot, sample))),
            }
            responses.truncated |= inquiry.question.select(&mut responses.samples, |item| item.1) || truncated;
        }
    }

    pub(super) fn hear_rejections(&mut self, depot: DepotId, id: u64, rejections: &Rejections) {
        if let Some(inquiry) = self.inquiries.iter_mut().find(|it| it.id == id && it.question == Question::Rejections)
            && rejections.is_bounded()
            && inquiry.awaited.remove(&depot)
        {
            inquiry.responses.rejections = Some(rejections.clone().into());
        }
    }

    pub(super) fn hear_pending(&mut self, depot: DepotId, id: u64, list: &PendingList) {
        if let Some(inquiry) = self.inquiries.iter_mut().find(|it| it.id == id)
            && list.is_bounded()
            && inquiry.awaited.remove(&depot)
        {
            inquiry.responses.pending = Some(list.clone().into());
        }
    }

    pub(super) fn hear_archive(&mut self, id: u64, recorded: Option<Recorded>) {
        for history in self.inquiries.iter_mut().filter(|inquiry| inquiry.id == id).filter_map(|it| it.history.as_mut())
        {
            (history.is_awaiting_archive, history.recorded) = (false, recorded.clone());
            history.stretches.merge(recorded.as_ref().map(|it| it.samples.clone()).unwrap_or_default());
        }
    }

    fn ask_archive(&mut self) {
        for PendingInquiry { id, opened, awaited, responses, history, .. } in &mut self.inquiries {
            let Some((history, archive)) = history.as_mut().zip(self.archive.as_mut()) else { continue };
            let is_slow = !awaited.is_empty() && self.clock - *opened >= ASK_ARCHIVE_AFTER;
            let is_needed = is_slow || history.may_have_moved || responses.truncated || !responses.missing.is_empty();
            if let Some(sensor) = history.sensor.take_if(|_| is_needed) {
                archive.requests.push(ArchiveRequest::History {
                    id: *id,
                    sensor,
                    stretches: history.stretches.clone(),
                    share: history.share.clone(),
                });
                history.is_awaiting_archive = true;
            }
        }
    }

    /// Returns when to call again.
    pub(super) fn close_inquiries(&mut self) -> Mono {
        let clock = self.clock;
        self.inquiries.retain(|inquiry| clock - inquiry.opened <= INQUIRY_TIMEOUT);
        self.ask_archive();
        self.ask_copy();
        let is_over = |inquiry: &PendingInquiry| match &inquiry.history {
            Some(history) if inquiry.awaited.is_empty() && !history.is_awaiting_archive => true,
            Some(_) => clock - inquiry.opened >= HISTORY_TIMEOUT,
            None if let Some(search) = &inquiry.search => search.is_done() || clock - inquiry.opened >= HISTORY_TIMEOUT,
            None if inquiry.awaited.is_empty() => true,
            None if matches!(inquiry.question, Question::Pending(..)) => clock - inquiry.opened >= HISTORY_TIMEOUT,
            None => clock - inquiry.opened >= UNITS_TIMEOUT,
        };
        if let Some(index) = self.inquiries.iter().position(is_over)
            && self.has_spare_budget()
        {
            let PendingInquiry { id, awaited, responses, history, search, .. } = self.inquiries.remove(index);
            let mut responses = search.map_or(responses, TailSearch::responses);
            if let Some(history) = history {
                responses.samples.extend(history.stretches.samples().map(|sample| (history.depot, sample)));
                let has_answered = awaited.is_empty() && responses.missing.is_empty();
                responses.truncated = history.is_incomplete(has_answered, responses.truncated);
            }
            responses.missing.extend(awaited);
            self.uplink.send(&HubToRoot::Tell { id, responses }, &mut self.out);
        }
        if self.inquiries.is_empty() { Mono::NEVER } else { clock + WIRED_LOSS }
    }
}

/// How the row in question is folded, and the member's interval in it. A percentile's bucket is a count, but says nothing
/// of the row's units in other buckets.
fn part_in(member: &Member, question: Question) -> Option<(Fold, Option<Span>)> {
    let (Question::Units { cell, .. }, layout) = (question, &member.config().layout) else { return None };
    let is_fed = |(_, measure): &(_, &Measure)| {
        measure.feeds.iter().any(|feed| feed.cell == cell && member.cursor().covered().has_feed(feed, measure))
    };
    let (id, measure) = (0..).zip(&layout.measures).find(is_fed)?;
    let has_nulls =
        measure.filter.iter().filter_map(|&no| layout.predicates.get(no as usize)).any(Predicate::has_nulls);
    let is_bucket = measure.rule.fold == Fold::Count && has_nulls;
    (!is_bucket).then(|| (measure.rule.fold, member.interval(Key { id, window: None })))
}
