//! One sensor's part of a report, under one set of labels.

use std::collections::BTreeSet;
use std::future::ready;
use std::ops::Range;
use std::pin::pin;

use anyhow::Context;
use futures_util::TryStreamExt;
use tiertrack_archive::{Aftermath, Doubts, Point, Ranges, Rejection, Selection, Wanted};
use tiertrack_query::{LONGEST_FOR, Millis, Time, rfc3339};

use super::eras::{Life, Share};
use super::excursions::{Excursion, Sight, excursions};
use super::figures::Figures;
use super::rejected::{Spell, has_some_in, may_have_some_in, spells};
use super::subject::{Sensor, Subject};
use crate::cli::operator::archive::asker::Asker;
use crate::cli::operator::archive::unarchived::Unread;

/// How far from the times that a depot lacked a reading is sought. A sensor that was silent for longer leaves the doubt.
const SOUGHT_FOR: Millis = 7 * 86_400_000;

pub struct Section {
    pub sensor: Sensor,
    pub depots: Vec<String>,
    pub figures: Figures,
    /// Why it has less than the whole period, if it has.
    pub why_less: String,
    /// For each of the gaps. With none, nothing was logged.
    pub causes: Vec<Vec<Cause>>,
    /// How far the archive has its depot's log, if a later upload may have filled a gap and the depot could not be asked.
    pub reach: Option<Time>,
    pub rejected: Vec<Spell>,
    /// How many of its readings do not count yet.
    pub pending: usize,
    /// `None` if no root was asked.
    pub excursions: Option<Vec<Excursion>>,
    /// They are in no count.
    pub withdrawn: Vec<Excursion>,
    /// Why there may be more excursions, if there may.
    pub why_fewer: Option<String>,
}

/// What the archive knows about a gap. It judges by log time, which is the readings' own unless they came late.
#[derive(Clone, Copy)]
pub enum Cause {
    OtherLabels,
    Lost,
    Pending,
    Rejected,
    PerhapsRejected,
    NotArchived,
    Uploaded,
    PerhapsUploaded,
    LostIfLate,
}

pub struct Sources<'a> {
    pub asker: &'a Asker,
    pub selection: &'a Selection,
    pub aftermath: &'a Aftermath,
    pub unread: &'a Unread,
    pub sight: &'a Sight,
    pub subject: &'a Subject,
    /// The whole report's.
    pub period: &'a Range<Time>,
    pub made_at: Time,
    /// The fleet may have lost a column of the token's since a sensor was retired.
    pub may_lack_column: bool,
}

impl Sources<'_> {
    pub async fn section(&self, life: &Life, share: Share) -> anyhow::Result<Section> {
        let span = share.span();
        let sensor = self.subject.with_limits(&life.guises[share.guise], &span, self.asker.root.as_ref())?;
        // An era's last reading stands until the next era begins, and no further.
        let (name, period) = (&sensor.name, span.start..self.period.end.min(span.end + 1));
        let (mut excursions, why_fewer) =
            self.excursions(life, &share, &period).await.context("cannot get the excursions from the root")?;
        let mut shared = Vec::from_iter(excursions.iter_mut().flatten().filter(|it| it.is_shared));
        let mut doubts = self.selection.doubts(name);
        doubts.missing = doubts.missing.union(&Ranges::of(self.selection.date_of_reach(name, &doubts), Time::MAX));
        let mut figures = Figures::new(period, sensor.limits, share.longest_wait, &doubts.lost.union(&doubts.missing))
            .beside_others(&doubts.beside_others);

        let mut breaks = share.breaks().into_iter().peekable();
        let mut pass_breaks = |figures: &mut Figures, time: Time| {
            while let Some((times, is_withheld)) = breaks.next_if(|it| it.0.start <= time) {
                if is_withheld { figures.withhold(times) } else { figures.skip(times) }
            }
        };
        let mut readings = pin!(self.selection.readings(name));
        while let Some(points) = readings.try_next().await? {
            for point in points.into_iter().filter(|it| Some(it.time) == share.lead || share.owns(it.time..it.time + 1))
            {
                pass_breaks(&mut figures, point.time);
                figures.add(point);
                shared.iter_mut().for_each(|it| it.add(point));
            }
        }
        pass_breaks(&mut figures, Time::MAX);
        let figures = figures.finish();
        excursions.iter_mut().for_each(|all| all.retain(|it| !figures.is_elsewhere(it.times())));

        let withdrawn = Vec::from_iter(excursions.iter_mut().flat_map(|all| all.extract_if(.., |it| it.withdrawn)));

        let mut notes = Vec::from_iter(self.selection.rejections(name).await?);
        notes.retain(|it| !figures.is_elsewhere(it.dates().0..it.dates().1 + 1));
        let pending =
            self.aftermath.pending.get(name).into_iter().flat_map(|depots| depots.values().flatten().copied());
        let pending =
            BTreeSet::from_iter(pending.filter(|it| figures.period.contains(it) && !figures.is_elsewhere(*it..it + 1)));
        let away = if self.subject.depot.is_some() { "it was not at this depot" } else { "it was not in the fleet" };
        let reasons =
            [share.has_other_labels.then_some("its readings have other labels"), share.was_away.then_some(away)];
        let mut causes = Vec::from_iter(figures.gaps.iter().map(|gap| causes(gap, &share, &doubts, &notes, &pending)));
        let may_be_filled =
            |causes: &[Cause]| !causes.iter().any(|it| matches!(it, Cause::OtherLabels | Cause::NotArchived));
        let is_known = self.unread.is_known_at(|depot| life.has_been_at(depot) || life.guises[0].labels.is_empty());
        let (unarchived, mut reach) = (Vec::from_iter(self.unread.found_of(name)), None);
        for (causes, gap) in causes.iter_mut().zip(&figures.gaps).filter(|it| may_be_filled(it.0)) {
            let within = || unarchived.iter().filter(|it| it.first < gap.end && gap.start <= it.last);
            if within().any(|it| it.sensor.is_some() && (gap.contains(&it.first) || gap.contains(&it.last))) {
                causes.retain(|it| !matches!(it, Cause::LostIfLate));
                causes.push(Cause::Uploaded);
            } else if within().next().is_some() || !is_known && self.asker.root.is_some() {
                causes.push(Cause::PerhapsUploaded);
            }
            reach = Some(doubts.reach).filter(|&reach| reach >= 0 && !is_known);
        }
        let mut rejected = spells(notes, &figures.period, figures.longest_wait);
        for spell in &mut rejected {
            // A section runs on to the next owner's first reading, which is not one that was rejected.
            let times = spell.dates.0..spell.dates.1 + 1;
            spell.is_shared =
                life.had_other_labels(self.subject, times.clone()) || self.may_be_anothers(life, &share, times);
        }
        Ok(Section {
            sensor: sensor.clone(),
            depots: share
                .depots
                .iter()
                .map(|it| it.to_string())
                .chain(self.subject.depot.clone().filter(|_| share.depots.is_empty()))
                .collect(),
            why_less: Vec::from_iter(reasons.into_iter().flatten()).join(", or "),
            causes,
            reach,
            pending: pending.len(),
            rejected,
            figures,
            excursions,
            withdrawn,
            why_fewer: self
                .sight
                .why_fewer(|only| {
                    !(self.may_lack_column && life.is_retired()) && life.is_under(only, self.subject, &share)
                })
                .or(why_fewer),
        })
    }

    /// Whether the sensor may have had labels that the report leaves out, at any of these times.
    fn may_be_anothers(&self, life: &Life, share: &Share, times: Range<Time>) -> bool {
        !share.owns(times) && !life.guises.iter().all(|guise| self.subject.has_labels(guise))
    }

    async fn excursions(
        &self,
        life: &Life,
        share: &Share,
        period: &Range<Time>,
    ) -> anyhow::Result<(Option<Vec<Excursion>>, Option<String>)> {
        let Some(root) = &self.asker.root else { return Ok((None, None)) };
        let (name, depot) = (&life.guises[0].name, self.subject.depot.as_deref());
        let has_had = |depot: &str| share.depots.iter().any(|it| **it == *depot);
        let (mut found, lacking) = tokio::task::block_in_place(|| excursions(root, name, depot, period, has_had))?;
        for it in found.iter_mut().filter(|it| self.may_be_anothers(life, share, it.times())) {
            it.share();
            let is_beyond = it.start < self.period.start || it.times().end > self.period.end;
            let has_notes = it.acknowledgements.iter().any(|note| !note.by.is_empty());
            // What cannot be read outside the period shows nothing, and is no reason to give no report.
            if !(is_beyond && has_notes && self.is_all_ours(root, life, it, share.longest_wait).await.unwrap_or(false))
            {
                it.withhold_notes();
            }
        }
        for (depot, times @ (from, to)) in lacking {
            if !self.is_apart_from(name, times, period).await.unwrap_or(false) {
                let (from, to) = (rfc3339(from), rfc3339(to));
                let why = format!("{depot} still owes, or lacked, a part of its log around {from} to {to}");
                return Ok((Some(found), Some(why)));
            }
        }
        Ok((Some(found), None))
    }

    /// Whether no run that is missing around these times can reach into the period. One may, however long it is, unless the sensor has
    /// a reading in between that is a rule's longest `for` from the period. The log that the depot had would then have confirmed it.
    async fn is_apart_from(
        &self,
        sensor: &str,
        (from, to): (Time, Time),
        period: &Range<Time>,
    ) -> anyhow::Result<bool> {
        let between = match to < period.start {
            true => to..(period.start - LONGEST_FOR).min(to + SOUGHT_FOR),
            false => (period.end + LONGEST_FOR).max(from - SOUGHT_FOR)..from,
        };
        if between.is_empty() {
            return Ok(false);
        }
        let selection = self.asker.archive.select(Wanted::Sensors([sensor.into()].into()), between.clone()).await?;
        let has_one = |points: Vec<Point>| ready(points.iter().any(|it| between.contains(&it.time)));
        Ok(selection.readings(sensor).try_any(has_one).await?)
    }
}

/// Each that bears on any of it, since one would hide the others.
fn causes(
    gap: &Range<Time>,
    share: &Share,
    doubts: &Doubts,
    notes: &[Rejection],
    pending: &BTreeSet<Time>,
) -> Vec<Cause> {
    let touches = |times: &Ranges| !Ranges::of(gap.start, gap.end).within(times).is_empty();
    let (between, is_lost) = (gap.start + 1..gap.end, touches(&doubts.lost));
    let is_rejected = notes.iter().any(|it| has_some_in(it, &between));
    let all = [
        (Cause::OtherLabels, share.withheld.binary_search_by_key(&gap.start, |it| it.start).is_ok()),
        (Cause::Lost, is_lost),
        (Cause::Pending, pending.range(gap.start..=gap.end).next().is_some()),
        (Cause::Rejected, is_rejected),
        (Cause::PerhapsRejected, !is_rejected && notes.iter().any(|it| may_have_some_in(it, &between))),
        (Cause::NotArchived, touches(&doubts.missing)),
        (Cause::LostIfLate, !is_lost && touches(&doubts.lost_if_late)),
    ];
    all.into_iter().filter_map(|(cause, applies)| applies.then_some(cause)).collect()
}
