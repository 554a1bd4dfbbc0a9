//! Divides a sensor's record where its labels changed, so that each reading is judged by those that it was logged under.
//!
//! Where there are readings they decide, since a depot may hear of a change late, and a logger may upload after one. Where there are
//! none, the fleet's eras do.

use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use anyhow::ensure;
use futures_util::TryStreamExt;
use tiertrack_archive::{self as archive, Archive, Point, Ranges, Row, Selection};
use tiertrack_protocol::Selector;
use tiertrack_query::{Millis, Time};

use super::figures::{longest_wait, usual_wait};
use super::subject::{Sensor, Subject};
use crate::cli::operator::archive::asker::Refusal;

/// A sensor's period is guessed from this many of its first readings.
const READINGS_TO_GUESS_FROM: usize = 1000;

/// All that one name has stood for.
pub struct Life {
    /// No two are alike, and there is at least one.
    pub guises: Vec<Sensor>,
    past: archive::Life,
    /// The place in `guises` of each of its subjects.
    guise_of: Vec<usize>,
    /// That of the fleet folder, if one was given and has the sensor.
    in_folder: Option<usize>,
    /// A move alone divides a record only for someone who may not see every depot.
    is_divided_by_moves: bool,
}

/// What one section of a report has of a sensor's record.
pub struct Share {
    pub guise: usize,
    /// The parts of the period that are under this guise, in order. Back-fill under new labels can make very many.
    pub own: Vec<Range<Time>>,
    /// Those in which the fleet had it so, but whose readings have labels that the report leaves out.
    pub withheld: Vec<Range<Time>>,
    /// The time of the last reading before the period, if that is under this guise.
    pub lead: Option<Time>,
    /// The longest that is not a gap.
    pub longest_wait: Millis,
    pub depots: BTreeSet<Arc<str>>,
    /// Whether any of the period is under other labels, and whether the sensor was out of the depot or the fleet for any.
    pub has_other_labels: bool,
    pub was_away: bool,
}

/// A guise, and the first and last of some consecutive readings under it. The fleet changed nothing between those.
type Run = (usize, Time, Time);

/// The guise that the fleet gave a sensor from a time on, or none if it was away.
type Change = (Time, Option<usize>);

/// What a pass over a sensor's readings finds.
#[derive(Default)]
struct Survey {
    runs: Vec<Run>,
    /// The guise and time of the last before the period.
    lead: Option<(usize, Time)>,
    /// By guise, its first readings and their depots.
    seen: Vec<(Vec<Point>, BTreeSet<Arc<str>>)>,
    /// An older release archived some.
    has_undated: bool,
}

impl Life {
    pub fn new(past: archive::Life, in_folder: Option<&Sensor>, is_divided_by_moves: bool) -> Life {
        let (name, subjects) = (past.name.to_string(), past.subjects.clone());
        let mut life = Life { guises: Vec::new(), past, guise_of: Vec::new(), in_folder: None, is_divided_by_moves };
        for subject in subjects {
            // The folder may have columns that were never applied.
            let mut sensor =
                Sensor { name: name.clone(), period: subject.period, ..in_folder.cloned().unwrap_or_default() };
            sensor
                .labels
                .extend((*subject.labels).clone().into_iter().chain([("depot".into(), subject.depot.to_string())]));
            let guise = life.add(sensor);
            life.guise_of.push(guise);
        }
        life.in_folder = in_folder.map(|sensor| life.add(sensor.clone()));
        if life.guises.is_empty() {
            life.guises.push(Sensor { name, ..Sensor::default() });
        }
        life
    }

    fn add(&mut self, sensor: Sensor) -> usize {
        let is_alike = |other: &Sensor| {
            let [own, others] =
                [&sensor, other].map(|it| it.labels.iter().filter(|it| self.is_divided_by_moves || it.0 != "depot"));
            own.eq(others) && sensor.period == other.period
        };
        let place = self.guises.iter().position(is_alike).unwrap_or(self.guises.len());
        self.guises.splice(place..self.guises.len().min(place + 1), [sensor]);
        place
    }

    /// The depots that the fleet had it at during a period.
    pub fn depots_in(&self, period: &Range<Time>) -> impl Iterator<Item = &str> {
        let during = self.past.eras.iter().filter(|era| era.times.start < period.end && era.times.end > period.start);
        let in_folder = self.in_folder.filter(|_| self.past.subjects.is_empty());
        let described = during.map(|era| &*self.past.subjects[era.subject].depot);
        described.chain(in_folder.map(|guise| self.guises[guise].labels["depot"].as_str()))
    }

    /// Whether the fleet had it under labels that the report leaves out, at any of these times.
    pub fn had_other_labels(&self, subject: &Subject, times: Range<Time>) -> bool {
        let mut during = self.past.eras.iter().filter(|era| era.times.start < times.end && era.times.end > times.start);
        during.any(|era| !subject.has_labels(&self.guises[self.guise_of[era.subject]]))
    }

    /// Whether the fleet's history shows that a reading was logged under the report's labels.
    pub fn has_labels_at(&self, subject: &Subject, row: &Row) -> bool {
        let described = self.past.subject_of(row).filter(|_| row.logged_at.is_some());
        described.is_some_and(|place| subject.has_labels(&self.guises[self.guise_of[place]]))
    }

    pub fn has_been_at(&self, depot: &str) -> bool {
        self.past.subjects.iter().any(|it| *it.depot == *depot)
    }

    pub fn is_retired(&self) -> bool {
        self.past.eras.last().is_some_and(|era| era.times.end < Time::MAX)
    }

    /// Whether the fleet's history shows that all of a share is under a token's labels. A fleet folder cannot show that.
    pub fn is_under(&self, only: &Selector, subject: &Subject, share: &Share) -> bool {
        let (span, subjects) = (share.span(), &self.past.subjects);
        let mut depots = BTreeSet::from_iter(self.depots_in(&span).filter(|depot| subject.has_depot(depot)));
        depots.extend(share.depots.iter().map(|it| &**it));
        let alike = subjects.iter().zip(&self.guise_of).filter(|it| *it.1 == share.guise);
        let mut own = alike.map(|it| it.0).filter(|it| depots.contains(&*it.depot)).peekable();
        // The roots forget what a sensor had in a column that is dropped.
        let mut since = self.past.eras.iter().filter(|era| era.times.end > span.start);
        own.peek().is_some()
            && own.all(|it| only.admits(&it.depot, &self.past.name, it.labels.iter().map(|it| (&**it.0, &**it.1))))
            && since.all(|era| has_columns(&subjects[era.subject], only))
    }

    /// In order, from the beginning of time. There are none if the fleet's history is silent. A sensor that is asked for by name is never away.
    /// One that the network began with, or that has readings from before it was added, was until then what it first was.
    fn changes(&self, subject: &Subject, first_read: Option<Time>) -> Vec<Change> {
        let added = self.past.eras.first().map(|era| era.times.start);
        let was_there =
            |&added: &Time| Some(added) <= self.past.described_from() || first_read.is_some_and(|it| it < added);
        let (mut changes, mut reached) = (Vec::new(), added.filter(was_there).unwrap_or(Time::MIN));
        for era in &self.past.eras {
            changes.extend((reached < era.times.start).then_some((reached, None)));
            let is_here = subject.has_depot(&self.past.subjects[era.subject].depot);
            changes.push((era.times.start, is_here.then_some(self.guise_of[era.subject])));
            reached = era.times.end;
        }
        changes.extend((!changes.is_empty()).then_some((reached, None)));
        changes.retain(|it| it.1.is_some() || !subject.is_by_name());
        changes.dedup_by_key(|it| it.1);
        changes.first_mut().into_iter().for_each(|first| first.0 = Time::MIN);
        changes
    }

    fn guise_at(&self, row: &Row) -> usize {
        let described = self.past.subject_of(row).map(|place| self.guise_of[place]);
        self.in_folder.filter(|_| row.logged_at.is_none()).or(described).or(self.in_folder).unwrap_or(0)
    }

    async fn survey(
        &self,
        selection: &Selection,
        subject: &Subject,
        period: &Range<Time>,
        changes: &[Change],
    ) -> anyhow::Result<Survey> {
        let (name, era_at) = (&self.guises[0].name, |time: Time| changes.partition_point(|it| it.0 <= time));
        let stays_so = era_at(period.start) == era_at(period.end) && in_force(changes, period.start) != Some(None);
        let is_undivided = stays_so && self.guises.len() == 1 && selection.depots_of(name).len() == 1;
        let mut found = Survey { seen: vec![Default::default(); self.guises.len()], ..Survey::default() };
        let mut rows = pin!(selection.rows(name));
        while let Some(rows) = rows.try_next().await? {
            for row in rows {
                ensure!(subject.only.is_all() || self.past.subject_of(&row).is_some(), Refusal::unknown_labels());
                let (guise, time) = (self.guise_at(&row), row.point.time);
                let (first, depots) = &mut found.seen[guise];
                first.extend((first.len() < READINGS_TO_GUESS_FROM).then_some(row.point));
                if time < period.start {
                    found.lead = Some((guise, time));
                    continue;
                }
                match found.runs.last_mut().filter(|run| run.0 == guise && era_at(run.2) == era_at(time)) {
                    Some(run) => run.2 = time,
                    None => found.runs.push((guise, time, time)),
                }
                found.has_undated |= row.logged_at.is_none();
                depots.insert(row.depot);
            }
            if is_undivided && !found.runs.is_empty() && found.seen[0].0.len() == READINGS_TO_GUESS_FROM {
                break;
            }
        }
        Ok(found)
    }

    /// Those that the report is about, in order of their starts. Also whether any reading has the labels of a migration.
    pub async fn shares(
        &self,
        selection: &Selection,
        subject: &Subject,
        period: &Range<Time>,
        gap: Option<Millis>,
    ) -> anyhow::Result<(Vec<Share>, bool)> {
        let Survey { runs, lead, seen, has_undated } =
            self.survey(selection, subject, period, &self.changes(subject, None)).await?;
        let mut changes = self.changes(subject, lead.map(|it| it.1).or(runs.first().map(|run| run.1)));
        if let Some((guise, migration)) = self.in_folder.filter(|_| has_undated).zip(self.past.described_from()) {
            let (later, then) = (changes.partition_point(|it| it.0 <= migration), in_force(&changes, migration));
            changes[..later].iter_mut().for_each(|it| it.1 = it.1.and(Some(guise)));
            changes.splice(later..later, then.map(|guise| (migration, guise)));
        }
        let usual = self.guises.iter().zip(&seen).map(|(guise, seen)| guise.period.or_else(|| usual_wait(&seen.0)));
        let waits = Vec::from_iter(usual.map(|usual| gap.unwrap_or(longest_wait(usual))));
        let (found, due) = (divide(period, &runs, &changes, &waits), divide(period, &[], &changes, &waits));

        let is_shown = |guise: usize| subject.has_labels(&self.guises[guise]);
        let hidden = times_of(&found, |guise| !is_shown(guise));
        let shares = seen.into_iter().enumerate().filter(|it| is_shown(it.0)).map(|(guise, (_, depots))| {
            let (own, withheld) =
                (times_of(&found, |it| it == guise), times_of(&due, |it| it == guise).within(&hidden));
            Share {
                guise,
                own: own.iter().map(|(start, end)| start..end).collect(),
                withheld: withheld
                    .iter()
                    .filter(|it| it.1 - it.0 > waits[guise])
                    .map(|(start, end)| start..end)
                    .collect(),
                lead: lead.filter(|it| it.0 == guise && found[0].0 == Some(guise)).map(|it| it.1),
                longest_wait: waits[guise],
                depots,
                has_other_labels: found.iter().any(|it| it.0.is_some_and(|other| other != guise)),
                was_away: found.iter().any(|it| it.0.is_none()),
            }
        });
        let mut shares = Vec::from_iter(shares.filter(|it| !it.span().is_empty()));
        shares.sort_by_key(|it| it.span().start);
        Ok((shares, has_undated && self.in_folder.is_none() && !self.past.subjects.is_empty()))
    }
}

impl Share {
    /// From its first part to its last.
    pub fn span(&self) -> Range<Time> {
        let parts = self.own.iter().chain(&self.withheld).cloned();
        parts.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default()
    }

    /// Whether one of its own parts has all of these times.
    pub fn owns(&self, times: Range<Time>) -> bool {
        let part = self.own.get(self.own.partition_point(|it| it.end <= times.start));
        part.is_some_and(|it| it.start <= times.start && times.end <= it.end)
    }

    /// The rest of its span, in order, each with whether it is withheld.
    pub fn breaks(&self) -> Vec<(Range<Time>, bool)> {
        let parts = Ranges::from_iter(self.own.iter().chain(&self.withheld).map(|it| (it.start, it.end)));
        let others = Ranges::from_iter(parts.span()).without(&parts);
        let mut all = Vec::from_iter(others.iter().map(|(start, end)| (start..end, false)));
        all.extend(self.withheld.iter().map(|it| (it.clone(), true)));
        all.sort_by_key(|it| it.0.start);
        all
    }
}

fn has_columns(sensor: &archive::Subject, only: &Selector) -> bool {
    let columns = || sensor.labels.keys().map(String::as_str).chain(["depot", "sensor"]);
    only.0.keys().all(|column| columns().any(|it| it.eq_ignore_ascii_case(column)))
}

/// Whether the fleet is known to have a token's columns still. A retired sensor's own eras do not show that one was dropped.
pub async fn keeps_columns(archive: &Archive, only: &Selector) -> anyhow::Result<bool> {
    if has_columns(&archive::Subject::default(), only) {
        return Ok(true);
    }
    let history = archive.fleet_history(|_| true).await?;
    let present = history.values().filter_map(|life| {
        life.eras.last().filter(|era| era.times.end == Time::MAX).map(|era| &life.subjects[era.subject])
    });
    Ok(present.max_by_key(|it| it.since).is_some_and(|it| has_columns(it, only)))
}

/// `None` if the fleet's history is silent.
fn in_force(changes: &[Change], time: Time) -> Option<Option<usize>> {
    changes[..changes.partition_point(|it| it.0 <= time)].last().map(|it| it.1)
}

fn times_of(eras: &[(Option<usize>, Range<Time>)], is_meant: impl Fn(usize) -> bool) -> Ranges {
    eras.iter().filter(|it| it.0.is_some_and(&is_meant)).map(|(_, times)| (times.start, times.end)).collect()
}

/// The whole period, in order. `waits` has, by guise, the longest that is not a gap.
fn divide(
    period: &Range<Time>,
    runs: &[Run],
    changes: &[Change],
    waits: &[Millis],
) -> Vec<(Option<usize>, Range<Time>)> {
    let (mut starts, mut last) = (Vec::new(), None::<Run>);
    for next in runs.iter().copied().map(Some).chain([None]) {
        let (from, before) = (last.map_or(period.start, |run| run.2 + 1), next.map_or(period.end, |run| run.1));
        let between = || changes.iter().copied().filter(|it| from < it.0 && it.0 < before);
        let near = last.or(next).map(|run| run.0);
        let is_gap = near.is_none_or(|guise| before - from >= waits[guise]);
        // One change between two readings takes effect with a reading.
        if is_gap || between().count() > usize::from(last.and(next).is_some()) {
            starts.push((from, in_force(changes, from).unwrap_or(near.or(Some(0)))));
            starts.extend(between());
        } else {
            starts.push((from, near));
        }
        starts.extend(next.map(|run| (run.1, Some(run.0))));
        last = next;
    }
    starts.dedup_by_key(|it| it.1);
    let ends = starts.iter().skip(1).map(|it| it.0).chain([period.end]);
    starts.iter().zip(ends).map(|(&(start, guise), end)| (guise, start..end)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: Option<usize> = Some(0);
    const NEW: Option<usize> = Some(1);

    fn eras(runs: &[Run]) -> Vec<(Option<usize>, Range<Time>)> {
        divide(&(0..100), runs, &[(-5, OLD), (50, NEW)], &[10; 2])
    }

    #[test]
    fn a_record_is_divided_at_the_first_reading_under_new_labels_or_in_a_gap_at_the_change() {
        assert_eq!(
            eras(&[(0, 1, 48), (0, 52, 60), (1, 62, 99)]),
            [(OLD, 0..62), (NEW, 62..100)],
            "the depot heard late"
        );
        assert_eq!(eras(&[(0, 1, 20), (1, 80, 99)]), [(OLD, 0..50), (NEW, 50..100)]);
        assert_eq!(eras(&[]), [(OLD, 0..50), (NEW, 50..100)], "neither owner's silence is hidden");
        assert_eq!(eras(&[(0, 1, 48), (0, 52, 99)]), [(OLD, 0..100)], "the depot has yet to hear");
    }

    #[test]
    fn back_fill_has_the_new_labels_and_the_silence_after_it_those_of_its_time() {
        assert_eq!(eras(&[(0, 1, 20), (1, 22, 30)]), [(OLD, 0..22), (NEW, 22..31), (OLD, 31..50), (NEW, 50..100)]);
        let found = eras(&[(0, 1, 1), (1, 2, 9), (0, 10, 10), (1, 11, 19)]);
        let [old, new] = [0, 1].map(|guise| Vec::from_iter(times_of(&found, |it| it == guise).iter()));
        assert_eq!((old, new), (vec![(0, 2), (10, 11), (20, 50)], vec![(2, 10), (11, 20), (50, 100)]));
    }

    #[test]
    fn a_sensor_is_away_however_briefly_and_though_its_last_reading_follows_its_move() {
        let changes = [(-5, OLD), (22, None), (26, OLD), (50, None)];
        let found = divide(&(0..100), &[(0, 1, 20), (0, 28, 49), (0, 51, 51)], &changes, &[10]);
        assert_eq!(found, [(OLD, 0..22), (None, 22..26), (OLD, 26..52), (None, 52..100)]);
    }
}
