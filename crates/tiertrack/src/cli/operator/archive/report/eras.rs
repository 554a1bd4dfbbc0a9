//! Divides a sensor's record where its labels changed, so that each reading is judged by those that it was logged under.

use std::ops::Range;
use std::pin::pin;

use futures_util::TryStreamExt;
use tiertrack_archive::{Description, Row, Selection};
use tiertrack_query::{Millis, Time};

use super::figures::{SLOWEST, longest_wait};
use super::subject::Sensor;

/// All that one name has stood for.
pub struct Life {
    /// No two are alike, and there is at least one.
    pub guises: Vec<Sensor>,
    descriptions: Vec<Description>,
    /// The place in `guises` of each of those.
    guise_of: Vec<usize>,
    /// That of the fleet folder, if one was given and has the sensor.
    in_folder: Option<usize>,
}

/// A guise, and the parts of the period that are under it, in order. Back-fill under new labels can make very many.
pub type Eras = (usize, Vec<Range<Time>>);

/// A guise, and the first and last of some consecutive readings under it.
type Run = (usize, Time, Time);

impl Life {
    pub fn new(name: &str, descriptions: Vec<Description>, in_folder: Option<&Sensor>) -> Life {
        let mut life = Life { guises: Vec::new(), descriptions, guise_of: Vec::new(), in_folder: None };
        for Description { depot, labels, period, .. } in life.descriptions.clone() {
            // The folder may have columns that were never applied.
            let mut sensor = Sensor { name: name.into(), period, ..in_folder.cloned().unwrap_or_default() };
            sensor.labels.extend((*labels).clone().into_iter().chain([("depot".into(), depot.to_string())]));
            let guise = life.add(sensor);
            life.guise_of.push(guise);
        }
        life.in_folder = in_folder.map(|sensor| life.add(sensor.clone()));
        if life.guises.is_empty() {
            life.guises.push(Sensor { name: name.into(), ..Sensor::default() });
        }
        life
    }

    /// A move alone divides no record.
    fn add(&mut self, sensor: Sensor) -> usize {
        let is_alike = |other: &Sensor| {
            let [own, others] = [&sensor, other].map(|it| it.labels.iter().filter(|(column, _)| *column != "depot"));
            own.eq(others) && sensor.period == other.period
        };
        let place = self.guises.iter().position(is_alike).unwrap_or(self.guises.len());
        self.guises.splice(place..self.guises.len().min(place + 1), [sensor]);
        place
    }

    /// The depots that the fleet had it at during a period.
    pub fn depots_in(&self, period: &Range<Time>) -> impl Iterator<Item = &str> {
        let all = self.in_force();
        let ends = Vec::from_iter(all.iter().skip(1).map(|it| it.0).chain([Time::MAX]));
        let during = all.into_iter().zip(ends).filter(|((from, _), until)| *from < period.end && *until > period.start);
        let described = during.filter_map(|((_, place), _)| Some(&*self.descriptions[place?].depot));
        let in_folder = self.in_folder.filter(|_| self.descriptions.is_empty());
        described.chain(in_folder.map(|guise| self.guises[guise].labels["depot"].as_str()))
    }

    /// The description that the fleet gave it from each time on, or none while it was retired.
    fn in_force(&self) -> Vec<(Time, Option<usize>)> {
        let mut places = Vec::from_iter(0..self.descriptions.len());
        places.sort_by_key(|&place| self.descriptions[place].from);
        let at_once = places.chunk_by(|&a, &b| self.descriptions[a].from == self.descriptions[b].from);
        let working = |places: &[usize]| places.iter().copied().rfind(|&it| !self.descriptions[it].is_retired);
        at_once.map(|places| (self.descriptions[places[0]].from, working(places))).collect()
    }

    fn guise_at(&self, row: &Row) -> usize {
        let described = row.described_by(&self.descriptions).map(|place| self.guise_of[place]);
        self.in_folder.filter(|_| row.logged_at.is_none()).or(described).or(self.in_folder).unwrap_or(0)
    }

    /// In order of their starts. Also whether any reading has the labels of a migration.
    pub async fn eras(
        &self,
        selection: &Selection,
        period: &Range<Time>,
        gap: Option<Millis>,
    ) -> anyhow::Result<(Vec<Eras>, bool)> {
        let (mut runs, mut is_migrated) = (Vec::<Run>::new(), false);
        let mut rows = pin!(selection.rows(&self.guises[0].name));
        while let Some(rows) = rows.try_next().await? {
            for row in rows.iter().filter(|row| period.contains(&row.point.time)) {
                let (guise, time) = (self.guise_at(row), row.point.time);
                match runs.last_mut().filter(|run| run.0 == guise) {
                    Some(run) => run.2 = time,
                    None => runs.push((guise, time, time)),
                }
                is_migrated |= row.logged_at.is_none() && self.in_folder.is_none() && !self.descriptions.is_empty();
            }
            if self.guises.len() == 1 && !runs.is_empty() {
                break;
            }
        }
        let changes = self.in_force().into_iter().filter_map(|(from, place)| Some((from, self.guise_of[place?])));
        let stands_for = |guise: usize| gap.unwrap_or(longest_wait(self.guises[guise].period.or(Some(SLOWEST))));
        Ok((by_guise(divide(period, &runs, &Vec::from_iter(changes), stands_for)), is_migrated))
    }
}

/// The readings decide, since a depot may hear of a change late. Only within a gap does the time of the change itself.
fn divide(
    period: &Range<Time>,
    runs: &[Run],
    changes: &[(Time, usize)],
    stands_for: impl Fn(usize) -> Millis,
) -> Vec<(usize, Range<Time>)> {
    let between = |after: Time, before: Time| changes.iter().copied().filter(move |it| after < it.0 && it.0 < before);
    let at_start = changes.iter().rfind(|it| it.0 <= period.start).or(changes.first()).map_or(0, |it| it.1);
    let first = runs.first().filter(|run| between(period.start, run.1).next().is_none());
    let (mut starts, mut last) = (vec![(period.start, first.map_or(at_start, |run| run.0))], None::<Run>);
    for next in runs.iter().copied().map(Some).chain([None]) {
        let (after, before) = (last.map_or(period.start, |run| run.2), next.map_or(period.end, |run| run.1));
        if last.zip(next).is_none_or(|(run, _)| before - after > stands_for(run.0)) {
            starts.extend(between(after, before));
        }
        starts.extend(next.map(|run| (run.1, run.0)));
        last = next;
    }
    starts.dedup_by_key(|it| it.1);
    let ends = starts.iter().skip(1).map(|it| it.0).chain([period.end]);
    starts.iter().zip(ends).map(|(&(start, guise), end)| (guise, start..end)).collect()
}

fn by_guise(eras: Vec<(usize, Range<Time>)>) -> Vec<Eras> {
    let mut all = Vec::<Eras>::new();
    for (guise, era) in eras {
        match all.iter_mut().find(|it| it.0 == guise) {
            Some((_, own)) => own.push(era),
            None => all.push((guise, vec![era])),
        }
    }
    all
}

#[test]
fn a_record_is_divided_at_the_first_reading_under_new_labels_or_in_a_gap_at_the_change() {
    let eras = |runs: &[Run]| divide(&(0..100), runs, &[(-5, 0), (50, 1)], |_| 10);
    assert_eq!(eras(&[(0, 1, 60), (1, 62, 99)]), [(0, 0..62), (1, 62..100)], "the depot heard late");
    assert_eq!(eras(&[(0, 1, 20), (1, 80, 99)]), [(0, 0..50), (1, 50..100)]);
    assert_eq!(eras(&[]), [(0, 0..50), (1, 50..100)], "neither owner's silence is hidden");
    assert_eq!(eras(&[(0, 1, 20), (1, 22, 30)]), [(0, 0..22), (1, 22..100)], "they were uploaded afterwards");
    assert_eq!(eras(&[(0, 1, 99)]), [(0, 0..100)], "the depot has yet to hear");
}

#[test]
fn back_fill_under_new_labels_makes_one_section_for_each_set_of_labels() {
    let runs = [(0, 1, 1), (1, 2, 9), (0, 10, 10), (1, 11, 19)];
    let sections = by_guise(divide(&(0..100), &runs, &[(-5, 0), (50, 1)], |_| 10));
    assert_eq!(sections, [(0, vec![0..2, 10..11]), (1, vec![2..10, 11..100])]);
}
