//! A hub's side of drill-down: ask the depots that might know, and send up one merged answer when there is room.

use std::collections::BTreeSet;

use tiertrack_query::{DepotId, Fold, Key, Predicate, Span};

use super::Hub;
use super::cohort::member::Member;
use crate::inquiry::{Question, Responses, Sample};
use crate::message::{HubToDepot, HubToRoot};
use crate::time::Mono;
use crate::timing::{INQUIRY_TIMEOUT, UNITS_TIMEOUT, WIRED_LOSS};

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
        for depot in depots {
            match self.reporting_link(depot).zip(self.members.get(&depot)) {
                Some((_, member)) if has_nothing(member, question) => {}
                Some((conn, _)) => {
                    inquiry.awaited.insert(depot);
                    self.send(conn, &HubToDepot::Ask { id, question });
                }
                None => inquiry.responses.missing.push(depot),
            }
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

/// A count that is exactly zero needs no question, which spares most cellular links. A percentile's bucket is a count too,
/// but its row's units are also in the other buckets.
fn has_nothing(member: &Member, question: Question) -> bool {
    let Question::Units { cell, .. } = question else { return false };
    let layout = &member.config().layout;
    (0..).zip(&layout.measures).any(|(id, measure)| {
        measure.rule.fold == Fold::Count
            && measure.feeds.iter().any(|feed| feed.cell == cell && feed.born <= member.cursor().version)
            && member.interval(Key { id, window: None }).unwrap_or_default() == Span::ZERO
            && !measure.filter.iter().filter_map(|&no| layout.predicates.get(no as usize)).any(Predicate::has_nulls)
    })
}
