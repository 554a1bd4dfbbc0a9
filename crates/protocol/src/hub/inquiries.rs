//! A hub's side of drill-down: ask the depots that might know, and send up one merged answer when there is room.

use std::collections::BTreeSet;

use tiertrack_query::{DepotId, Fold, Key, Millis, Span};

use super::Hub;
use super::member::Member;
use crate::inquiry::{PATIENCE, Question, Sample, Testimony};
use crate::message::{HubToDepot, HubToRoot};
use crate::timing::WIRED_LOSS;

/// How long depots have to say which units they have. History may take all of [`PATIENCE`].
const UNITS_WITHIN: Millis = 2000;

/// The root limits how many there are.
pub(super) struct Hearing {
    id: u64,
    question: Question,
    opened: Millis,
    awaited: BTreeSet<DepotId>,
    testimony: Testimony,
}

impl Hub {
    pub(super) fn open_hearing(&mut self, id: u64, question: Question, depots: Vec<DepotId>) {
        let mut hearing =
            Hearing { id, question, opened: self.clock, awaited: BTreeSet::new(), testimony: Testimony::default() };
        for depot in depots {
            match self.reporting_link(depot).zip(self.members.get(&depot)) {
                Some((_, member)) if has_nothing(member, question) => {}
                Some((conn, _)) => {
                    hearing.awaited.insert(depot);
                    self.send(conn, &HubToDepot::Ask { id, question });
                }
                None => hearing.testimony.missing.push(depot),
            }
        }
        self.hearings.push(hearing);
    }

    pub(super) fn hear_witness(&mut self, depot: DepotId, id: u64, samples: Vec<Sample>, truncated: bool) {
        if let Some(hearing) = self.hearings.iter_mut().find(|hearing| hearing.id == id)
            && hearing.awaited.remove(&depot)
        {
            let testimony = &mut hearing.testimony;
            testimony.samples.extend(samples.into_iter().map(|sample| (depot, sample)));
            testimony.truncated |= hearing.question.select(&mut testimony.samples, |item| item.1) || truncated;
        }
    }

    /// Returns when to call again.
    pub(super) fn close_hearings(&mut self) -> Millis {
        let clock = self.clock;
        self.hearings.retain(|hearing| clock - hearing.opened <= PATIENCE);
        let is_over = |hearing: &Hearing| {
            let is_units = matches!(hearing.question, Question::Units { .. });
            hearing.awaited.is_empty() || (is_units && clock - hearing.opened >= UNITS_WITHIN)
        };
        if let Some(index) = self.hearings.iter().position(is_over)
            && self.has_spare_budget()
        {
            let Hearing { id, awaited, mut testimony, .. } = self.hearings.remove(index);
            testimony.missing.extend(awaited);
            self.uplink.send(&HubToRoot::Tell { id, testimony }, &mut self.out);
        }
        if self.hearings.is_empty() { Millis::MAX } else { clock + WIRED_LOSS }
    }
}

/// A count that is exactly zero needs no question, which spares most cellular links.
fn has_nothing(member: &Member, question: Question) -> bool {
    let Question::Units { cell, .. } = question else { return false };
    (0..).zip(&member.charter.layout.measures).any(|(id, measure)| {
        measure.rule.fold == Fold::Count
            && measure.feeds.iter().any(|feed| feed.cell == cell && feed.born <= member.cursor.version)
            && member.tracks.get(Key { id, window: None }).unwrap_or_default() == Span::ZERO
    })
}
