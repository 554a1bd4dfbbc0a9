//! What each sensor has been, and when. Every reader of the archive takes a sensor's labels, stays and eras from here.

use std::ops::Range;
use std::sync::Arc;

use tiertrack_query::{Millis, Time};

use crate::fleet::{Description, described_by};
use crate::{Labels, Row};

/// A sensor under one set of labels.
#[derive(Debug, Default)]
pub struct Subject {
    pub sensor: Arc<str>,
    pub depot: Arc<str>,
    pub labels: Arc<Labels>,
    pub period: Option<Millis>,
    pub uploads_every: Option<Millis>,
    /// When the fleet made it so. Readings that were uploaded late may be dated earlier.
    pub since: Time,
    /// Tells its stay from the sensor's others at that depot.
    pub stay: usize,
    /// When a move or a retirement ended that.
    pub stay_ended: Option<Time>,
}

impl Subject {
    /// Its text in any text column. That is empty for a label that it did not have.
    pub fn text(&self, column: &str) -> &str {
        match column {
            "sensor" => &self.sensor,
            "depot" => &self.depot,
            _ => self.labels.iter().find(|(name, _)| name.eq_ignore_ascii_case(column)).map_or("", |(_, text)| text),
        }
    }

    pub fn is_in_stay_of(&self, other: &Subject) -> bool {
        (self.stay, &self.depot) == (other.stay, &other.depot)
    }
}

/// All that one name has stood for.
pub struct Life {
    pub name: Arc<str>,
    pub(crate) descriptions: Vec<Description>,
    /// One for each of those.
    pub subjects: Vec<Arc<Subject>>,
    /// In order. At any other time it was not in the fleet.
    pub eras: Vec<Era>,
}

/// A time for which the fleet had a sensor at one depot, under one set of labels.
pub struct Era {
    /// A place in [`Life::subjects`].
    pub subject: usize,
    /// The present one ends at `Time::MAX`.
    pub times: Range<Time>,
}

impl Life {
    pub(crate) fn new(name: &str, descriptions: Vec<Description>) -> Life {
        let (name, eras, mut stays) = (Arc::<str>::from(name), eras(&descriptions), Vec::new());
        for (place, own) in descriptions.iter().enumerate() {
            let earlier = descriptions[..place].iter().rposition(|earlier| own.carries_on(earlier));
            stays.push(earlier.map_or(place, |earlier| stays[earlier]));
        }
        let subjects = descriptions.iter().zip(&stays).map(|(it, &stay)| {
            let Description { depot, labels, period, uploads_every, from: since, .. } = it.clone();
            let end = eras.iter().rfind(|era| stays[era.subject] == stay).map_or(since, |era| era.times.end);
            let stay_ended = (end < Time::MAX).then_some(end);
            Arc::new(Subject { sensor: name.clone(), depot, labels, period, uploads_every, since, stay, stay_ended })
        });
        Life { subjects: subjects.collect(), name, descriptions, eras }
    }

    /// That of a sensor that the fleet's history lacks.
    pub fn unknown(name: &str) -> Life {
        Life::new(name, Vec::new())
    }

    /// The place of the subject that a reading was logged under. If an older release archived it, that is the one of the migration.
    pub fn subject_of(&self, row: &Row) -> Option<usize> {
        described_by(&self.descriptions, &row.depot, row.number, row.fleet.zip(row.logged_at))
    }

    /// The version of the fleet that a reading's receipt named, if that had the sensor under its number. Otherwise it is some version that has its
    /// labels: that of its log time lacks them if the sensor had been relabelled or brought back by then.
    pub fn fleet_of(&self, row: &Row) -> Option<tiertrack_query::Version> {
        let before_relabel = |place: usize| {
            let own = Some(&self.descriptions[place]).filter(|it| it.is_retired)?;
            let is_heir = |it: &&Description| {
                (it.founded, &it.depot) == (own.founded, &own.depot)
                    && (Some(own.version)..=row.fleet).contains(&Some(it.version))
            };
            self.descriptions.iter().filter(is_heir).find(|it| !it.is_retired)?;
            Some(self.descriptions[..place].iter().rfind(|it| it.has_number_of(own))?.version)
        };
        let has_it = |&fleet: &tiertrack_query::Version| {
            let place = described_by(&self.descriptions, &row.depot, row.number, Some(fleet).zip(row.logged_at));
            place.map(|it| &self.descriptions[it]).is_none_or(|it| it.version <= fleet && !it.is_retired)
        };
        let of_log_time = || row.fleet.map(|fleet| self.subject_of(row).and_then(before_relabel).unwrap_or(fleet));
        row.taken_under.filter(has_it).or_else(of_log_time)
    }

    /// When the fleet's history began. What it says of earlier times is as a migration found it.
    pub fn described_from(&self) -> Option<Time> {
        self.descriptions.first().map(|it| it.founded)
    }

    /// The subjects that a depot was told to take readings under, as against those that only note a retirement.
    pub(crate) fn working(&self) -> impl Iterator<Item = &Arc<Subject>> {
        (0..self.subjects.len()).filter(|&it| has_worked(&self.descriptions, it)).map(|it| &self.subjects[it])
    }

    /// For readings that the fleet's history does not explain.
    pub(crate) fn without_labels(&self, depot: &Arc<str>) -> Subject {
        Subject { sensor: self.name.clone(), depot: depot.clone(), ..Subject::default() }
    }

    pub(crate) fn has_moved(&self) -> bool {
        self.descriptions.windows(2).any(|pair| pair[0].depot != pair[1].depot)
    }
}

/// A migration lists the numbers that are retired already, each from when it was added.
fn has_worked(all: &[Description], place: usize) -> bool {
    !all[place].is_retired || !all[..place].iter().any(|earlier| earlier.has_number_of(&all[place]))
}

/// A number that was retired before a migration lasted until the next was added, at most. With no next, its era is not known.
fn eras(all: &[Description]) -> Vec<Era> {
    let mut places = Vec::from_iter(0..all.len());
    places.sort_by_key(|&place| all[place].from);
    let era = |(turn, &subject): (usize, &usize)| {
        let own = &all[subject];
        let next = places[turn + 1..].iter().find(|&&it| all[it].has_number_of(own) || has_worked(all, it));
        let end = next.map(|&it| all[it].from).or((!own.is_retired).then_some(Time::MAX))?;
        (has_worked(all, subject) && own.from < end).then_some(Era { subject, times: own.from..end })
    };
    places.iter().enumerate().filter_map(era).collect()
}
