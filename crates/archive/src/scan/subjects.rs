//! What each sensor has been, and which of those spells make one stay.

use std::sync::Arc;

use tiertrack_query::{Millis, Time};

use crate::{Description, Labels};

/// A sensor under one set of labels.
#[derive(Debug, Default)]
pub struct Subject {
    pub sensor: Arc<str>,
    pub depot: Arc<str>,
    pub labels: Arc<Labels>,
    pub period: Option<Millis>,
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

    pub(super) fn is_in_stay_of(&self, other: &Subject) -> bool {
        (self.stay, &self.depot) == (other.stay, &other.depot)
    }
}

/// All that one name has stood for.
pub(super) struct Life {
    pub name: Arc<str>,
    pub descriptions: Vec<Description>,
    /// One for each of those.
    pub subjects: Vec<Arc<Subject>>,
}

impl Life {
    pub fn new(name: &str, descriptions: Vec<Description>) -> Life {
        let (name, mut stays) = (Arc::<str>::from(name), Vec::new());
        for (place, own) in descriptions.iter().enumerate() {
            let earlier = descriptions[..place].iter().rposition(|earlier| own.carries_on(earlier));
            stays.push(earlier.map_or(place, |earlier| stays[earlier]));
        }
        let subjects = descriptions.iter().zip(&stays).map(|(it, &stay)| {
            let last = &descriptions[stays.iter().rposition(|&other| other == stay).expect("it is in its own stay")];
            let (depot, labels, stay_ended) =
                (it.depot.clone(), it.labels.clone(), last.is_retired.then_some(last.from));
            Arc::new(Subject { sensor: name.clone(), depot, labels, period: it.period, stay, stay_ended })
        });
        Life { subjects: subjects.collect(), name, descriptions }
    }

    /// For readings that the fleet's history does not explain.
    pub fn without_labels(&self, depot: &Arc<str>) -> Subject {
        Subject { sensor: self.name.clone(), depot: depot.clone(), ..Subject::default() }
    }

    pub fn has_moved(&self) -> bool {
        self.descriptions.windows(2).any(|pair| pair[0].depot != pair[1].depot)
    }
}
