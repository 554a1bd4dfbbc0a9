//! A hub's side of drill-down: ask the depots that might know, and send up one merged answer when there is room.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tiertrack_query::{DepotId, Feed, Fold, Key, Predicate, Span};

use super::Hub;
use super::cohort::member::Member;
use crate::inquiry::{LEADING_DEPOTS, Question, Responses, Sample};
use crate::message::{HubToDepot, HubToRoot};
use crate::rejections::Rejections;
use crate::time::Mono;
use crate::timing::{INQUIRY_TIMEOUT, LEAST_FRESHNESS, UNITS_TIMEOUT, WIRED_LOSS};

/// The root limits how many there are.
pub(super) struct PendingInquiry {
    id: u64,
    question: Question,
    opened: Mono,
    awaited: BTreeSet<DepotId>,
    responses: Responses,
}

impl Hub {
    pub(super) fn open_inquiry(&mut self, id: u64, question: Question, depots: Vec<DepotId>) {
        let mut inquiry = PendingInquiry {
            id,
            question,
            opened: self.clock,
            awaited: BTreeSet::new(),
            responses: Responses::default(),
        };
        let (mut asked, mut extremes) = (Vec::new(), Vec::new());
        for depot in depots {
            let Some((conn, member)) = self.reporting_link(depot).zip(self.members.get(&depot)) else {
                inquiry.responses.missing.push(depot);
                continue;
            };
            // What is known of a depot that has fallen behind proves nothing.
            let is_current = self.clock - member.reported_at() <= LEAST_FRESHNESS && !member.is_behind();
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
            self.send(conn, &HubToDepot::Ask { id, question });
        }
        self.inquiries.push(inquiry);
    }

    pub(super) fn hear_response(&mut self, depot: DepotId, id: u64, samples: Vec<Sample>, truncated: bool) {
        if let Some(inquiry) = self.inquiries.iter_mut().find(|inquiry| inquiry.id == id)
            && inquiry.awaited.remove(&depot)
        {
            let responses = &mut inquiry.responses;
            responses.samples.extend(samples.into_iter().map(|sample| (depot, sample)));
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

    /// Returns when to call again.
    pub(super) fn close_inquiries(&mut self) -> Mono {
        let clock = self.clock;
        self.inquiries.retain(|inquiry| clock - inquiry.opened <= INQUIRY_TIMEOUT);
        let is_over = |inquiry: &PendingInquiry| {
            let is_units = matches!(inquiry.question, Question::Units { .. });
            inquiry.awaited.is_empty() || (is_units && clock - inquiry.opened >= UNITS_TIMEOUT)
        };
        if let Some(index) = self.inquiries.iter().position(is_over)
            && self.has_spare_budget()
        {
            let PendingInquiry { id, awaited, mut responses, .. } = self.inquiries.remove(index);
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
    let is_fed = |feed: &Feed| feed.cell == cell && feed.born <= member.cursor().version;
    let (id, measure) = (0..).zip(&layout.measures).find(|(_, it)| it.feeds.iter().any(is_fed))?;
    let has_nulls =
        measure.filter.iter().filter_map(|&no| layout.predicates.get(no as usize)).any(Predicate::has_nulls);
    let is_bucket = measure.rule.fold == Fold::Count && has_nulls;
    (!is_bucket).then(|| (measure.rule.fold, member.interval(Key { id, window: None })))
}
