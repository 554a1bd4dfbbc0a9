//! The leader's side of drill-down: which hubs to ask, and what their answers add up to.

use std::collections::BTreeMap;

use tiertrack_query::{Cell, DepotId, Fold, HubId, Key};

use super::unarchived::Tails;
use crate::State;
use crate::command::LinkEvent;

use tiertrack_protocol::Selector;
use tiertrack_protocol::inquiry::{
    History, Inquiry, InquiryError, InquiryResult, LEADING_DEPOTS, LONGEST_HISTORY, MOST_SAMPLES, Point, Question,
    Responses, Unit, Units,
};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::LEAST_FRESHNESS;

/// A row's units, and the fewest that one hub is asked for.
const MOST_UNITS: u16 = 300;
const LEAST_UNITS_A_HUB: u16 = 20;

pub(crate) struct PendingInquiry {
    question: Question,
    only: Selector,
    pub deadline: Mono,
    /// Whether it has gone to the hubs.
    pub is_asked: bool,
    /// The depots asked through each hub that has yet to answer.
    pub awaited: BTreeMap<HubId, Vec<DepotId>>,
    /// The depot, where only one is asked.
    subject: Option<DepotId>,
    responses: Responses,
    /// For [`Question::Unarchived`].
    tails: Tails,
}

impl PendingInquiry {
    pub fn new(state: &State, inquiry: &Inquiry, deadline: Mono) -> Result<PendingInquiry, InquiryError> {
        let (question, mut depots) = state.resolve(inquiry)?;
        let (subject, mut responses) = (depots.first().copied(), Responses::default());
        if let Question::Units { cell, .. } = question {
            responses.truncated = state.keep_leaders(cell, &mut depots);
        }
        let mut awaited: BTreeMap<HubId, Vec<DepotId>> = BTreeMap::new();
        let tails = Tails::of(state, inquiry);
        for depot in tails.depots() {
            match state.hubs_to_search(depot).first().copied() {
                Some(hub) => awaited.entry(hub).or_default().push(depot),
                None => responses.missing.push(depot),
            }
        }
        // The archive may have the sensor from another depot, or from after the backup that this one's cursor is of.
        let has_archive = matches!(question, Question::History { .. })
            && (0..state.catalog.depots.len() as DepotId).any(|depot| state.cursor(depot).archival.to >= 0);
        for depot in depots {
            let cohort = state.depots[depot as usize].cohort.map(|id| &state.cohorts[&id]);
            let own = cohort.filter(|cohort| state.link_of(cohort).is_some()).and_then(|cohort| cohort.hub);
            // Any hub can read the archive of a depot that is away.
            let working =
                (0..).zip(&state.hubs).filter(|(_, record)| has_archive && record.is_connected() && !record.is_down());
            match own.or(working.map(|(hub, _)| hub).next()) {
                Some(hub) => awaited.entry(hub).or_default().push(depot),
                None => responses.missing.push(depot),
            }
        }
        let only = match inquiry {
            Inquiry::History { only, .. } | Inquiry::Latest { only, .. } => only.clone(),
            _ => Selector::default(),
        };
        Ok(PendingInquiry { question, only, deadline, is_asked: false, awaited, subject, responses, tails })
    }

    /// Each hub is asked for its share of the samples, so that a national question costs about what a regional one does.
    pub fn asks(&self, id: u64) -> Vec<(HubId, LinkEvent)> {
        let mut question = self.question;
        match &mut question {
            Question::Units { most, .. } => {
                *most = (*most / self.awaited.len().clamp(1, MOST_UNITS.into()) as u16).max(LEAST_UNITS_A_HUB);
            }
            Question::Unarchived { most, .. } => *most /= self.tails.depots().count().clamp(1, (*most).into()) as u16,
            _ => {}
        }
        let ask = |depots: &[DepotId]| match question {
            Question::Unarchived { .. } => LinkEvent::AskCopy { id, question, tails: self.tails.at(depots) },
            _ => LinkEvent::Ask { id, question, depots: depots.to_vec(), only: self.only.clone() },
        };
        self.awaited.iter().map(|(&hub, depots)| (hub, ask(depots))).collect()
    }

    pub fn hear(&mut self, hub: HubId, responses: Responses) {
        let Some(asked) = self.awaited.remove(&hub) else { return };
        self.responses.rejections = responses.rejections;
        self.responses.pending = responses.pending;
        self.responses.samples.extend(responses.samples.into_iter().filter(|(depot, _)| asked.contains(depot)));
        self.responses.missing.extend(responses.missing.into_iter().filter(|depot| asked.contains(depot)));
        self.responses.truncated |=
            self.question.select(&mut self.responses.samples, |item| item.1) || responses.truncated;
    }

    pub fn close(self, state: &State) -> InquiryResult {
        let Responses { samples, mut missing, truncated, rejections, pending } = self.responses;
        missing.extend(self.awaited.into_values().flatten());
        missing.sort_unstable();
        let name = |depot: DepotId| state.catalog.depots[depot as usize].name.clone();
        let (unreachable, units) = (missing.iter().copied().map(name).collect(), |value: i64| value as f64 / 1000.0);
        match self.question {
            Question::Units { .. } | Question::Latest => {
                let known = samples.into_iter().filter_map(|(depot, sample)| {
                    let sensor =
                        state.catalog.depots[depot as usize].sensors.get(usize::from(sample.sensor))?.name.clone();
                    Some(Unit { depot: name(depot), sensor, value: units(sample.greatest), time: sample.time })
                });
                InquiryResult::Units(Units { units: known.collect(), unreachable, truncated })
            }
            Question::Unarchived { .. } => InquiryResult::Unarchived(self.tails.outcome(state, &samples, &missing)),
            Question::Rejections => InquiryResult::Rejections(rejections),
            Question::Pending(..) => InquiryResult::Pending(pending),
            Question::History { from, to, .. } => {
                let sensor = state.sensor_named_in(self.question, self.subject.as_slice()).zip(self.subject);
                let incomplete =
                    truncated || sensor.is_some_and(|(name, depot)| state.has_unarchived_stay(&name, depot, from, to));
                let points =
                    samples.iter().map(|(_, s)| Point { time: s.time, min: units(s.least), max: units(s.greatest) });
                let depot = self.subject.map(name).unwrap_or_default();
                InquiryResult::History(History { depot, points: points.collect(), unreachable, incomplete })
            }
        }
    }
}

impl State {
    pub(crate) fn sensor_named_in(&self, question: Question, depots: &[DepotId]) -> Option<String> {
        let Question::History { sensor, .. } = question else { return None };
        Some(self.catalog.depots.get(*depots.first()? as usize)?.sensors.get(usize::from(sensor))?.name.clone())
    }

    /// The question, and the depots that it concerns.
    fn resolve(&self, inquiry: &Inquiry) -> Result<(Question, Vec<DepotId>), InquiryError> {
        match inquiry {
            Inquiry::Units { query: name, group } => {
                let (id, query) =
                    self.catalog.query(name).ok_or_else(|| InquiryError::NotFound(format!("query named {name}")))?;
                if query.rule.every.is_some() {
                    return Err(InquiryError::Invalid(format!(
                        "{name} is over windows; only a row over `latest` has units"
                    )));
                }
                let is_it = |&known: &usize| query.group(known).all(|(column, label)| group.get(column) == Some(label));
                let group = (0..query.groups.len()).find(is_it).filter(|_| group.len() == query.columns.len());
                let group = group.ok_or_else(|| InquiryError::NotFound(format!("such group in {name}")))?;
                // Every bucket of a percentile has the same units.
                let cell = Cell { query: id, group: (group * query.cells_per_group()) as u32 };
                let depots = self
                    .index
                    .contributors(cell)
                    .iter()
                    .filter(|&&depot| !self.depots[depot as usize].retirement.is_let_go());
                let lowest = query.rule.fold == Fold::Min;
                Ok((Question::Units { cell, most: MOST_UNITS, lowest }, depots.copied().collect()))
            }
            &Inquiry::Unarchived { from, to, .. } => {
                Ok((Question::Unarchived { from, to, most: MOST_SAMPLES }, Vec::new()))
            }
            Inquiry::Rejections { depot } => match self.index.depots.get(depot) {
                Some(&id) => Ok((Question::Rejections, vec![id])),
                None => Err(InquiryError::NotFound(format!("depot named {depot}"))),
            },
            Inquiry::Pending { depot, action, chosen } => {
                let (depot, chosen) = self.choose_pending(depot, chosen)?;
                Ok((Question::Pending(*action, chosen), vec![depot]))
            }
            Inquiry::Latest { depot, .. } => match self.index.depots.get(depot) {
                Some(&id) => Ok((Question::Latest, vec![id])),
                None => Err(InquiryError::NotFound(format!("depot named {depot}"))),
            },
            &Inquiry::History { ref sensor, from, to, points, ref only } => {
                if from < 0
                    || !(0..=LONGEST_HISTORY).contains(&to.saturating_sub(from))
                    || !(1..=MOST_SAMPLES).contains(&points)
                {
                    let advice = format!("ask for 1 to {MOST_SAMPLES} points, with `to` at most 31 days after `from`");
                    return Err(InquiryError::Invalid(advice));
                }
                // A sensor that has moved is asked for where it works, or else where it was last. A restore takes retired ones back later.
                let named = (0..).zip(self.catalog.depots.iter()).filter_map(|(depot, entry)| {
                    let no = entry.sensors.iter().rposition(|known| known.name == *sensor)?;
                    let is_working = entry.retired_at.is_none()
                        && entry.sensors.iter().any(|it| it.name == *sensor && it.retired.is_none());
                    Some(((is_working, entry.sensors[no].added), (depot, no as u16)))
                });
                let found = named.max().map(|(_, place)| place);
                let found = found.filter(|&(depot, no)| only.admits_sensor(&self.catalog, depot, no));
                let (depot, sensor) = found.ok_or_else(|| InquiryError::NotFound(format!("sensor named {sensor}")))?;
                Ok((Question::History { sensor, from, to, points }, vec![depot]))
            }
        }
    }

    /// Where the root knows each depot's own extreme, leaves only the depots that may lead. Of many it has only a ceiling,
    /// so their hubs choose among those. Returns whether any were dropped.
    fn keep_leaders(&self, cell: Cell, depots: &mut Vec<DepotId>) -> bool {
        let Some(group) =
            self.index.group(cell).filter(|_| self.rule(cell).is_some_and(|r| self.tuning.is_per_depot(r)))
        else {
            return false;
        };
        let measures: BTreeMap<_, _> = self.index.sets[group.set].iter().zip(&group.measures).collect();
        let span = |depot: &DepotId| {
            self.depots[*depot as usize].reported.per_depot.get(Key { id: *measures[depot], window: None })
        };
        let mut lows: Vec<i128> = depots.iter().filter_map(span).map(|span| span.low).collect();
        lows.sort_unstable_by(|a, b| b.cmp(a));
        let last_leader = lows.get(LEADING_DEPOTS - 1).copied();
        // What is known of a depot that has fallen behind proves nothing, so it is asked, and named if it cannot be.
        let newest = depots.iter().map(|&depot| self.cursor(depot).time).max().unwrap_or(0);
        let asked = depots.len();
        depots.retain(|depot| {
            span(depot).map(|span| span.high) >= last_leader || newest > self.cursor(*depot).time + LEAST_FRESHNESS
        });
        depots.len() < asked
    }
}
