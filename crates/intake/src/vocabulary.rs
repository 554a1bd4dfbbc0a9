//! What it takes to parse a message for this depot. It is made anew from each config, and shared between threads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Included, Unbounded};

use tiertrack_mapping::{Mappings, Route};
use tiertrack_query::{Layout, Time, Version};

use crate::parse::KnownLines;

#[derive(Default)]
pub struct Vocabulary {
    pub working: BTreeSet<String>,
    /// Those that have been here, and are not now, each with its last number in the log.
    pub retired: BTreeMap<String, usize>,
    /// When each that has been moved away from here last was.
    pub moved_at: BTreeMap<String, Time>,
    /// When each that has been moved here last was.
    pub came: BTreeMap<String, Time>,
    /// How many numbers the log has for sensors.
    pub numbers: usize,
    pub fleet: Version,
    /// The last version of the fleet that moved one away.
    pub last_move: Version,
    /// The time of the last move, in or out, or zero.
    pub last_moved_at: Time,
    pub mappings: Mappings,
    /// The filters of its former mappings, oldest first, each with the version that replaced those.
    pub former_filters: Vec<(Version, Vec<String>)>,
    /// Those mappings, each with when it was replaced.
    pub former_mappings: Vec<(Time, Mappings)>,
    pub known_lines: KnownLines,
    /// The depot itself has been retired.
    pub is_closed: bool,
}

impl Vocabulary {
    /// `layout` is in the log's numbers.
    pub fn new(layout: &Layout) -> Vocabulary {
        let (history, mut vocabulary) = (&layout.history, Vocabulary::as_of(layout, Version::MAX));
        for (until, texts) in &history.mappings {
            let mappings = Mappings::load(texts.iter().map(|it| &**it)).0;
            vocabulary.former_filters.push((*until, Vec::from_iter(mappings.filters())));
            vocabulary.former_mappings.push((history.time_of(*until), mappings));
        }
        Vocabulary { fleet: layout.fleet, ..vocabulary }
    }

    /// What it would have been under an earlier version of the fleet.
    pub fn as_of(layout: &Layout, fleet: Version) -> Vocabulary {
        let sensors = || layout.sensors.iter().enumerate().filter(|it| it.1.added <= fleet);
        let working = BTreeSet::from_iter(sensors().filter(|it| it.1.is_working_in(fleet)).map(|it| it.1.name.clone()));
        let retired = sensors().filter(|it| !working.contains(&it.1.name)).map(|(no, it)| (it.name.clone(), no));
        let stays = layout.stays.iter().filter_map(|(&no, stay)| {
            layout.sensors.get(usize::from(no)).filter(|it| it.added <= fleet).map(|it| (&it.name, stay))
        });
        let left =
            stays.clone().filter_map(|(name, it)| Some((name, it.left.as_ref().filter(|it| it.version <= fleet)?)));
        let texts = layout.history.mappings.iter().find(|it| fleet < it.0).map_or(&layout.mappings, |it| &it.1);
        let (mappings, problems) = Mappings::load(texts.iter().map(|text| &**text));
        problems.iter().for_each(|problem| tracing::error!("a mapping cannot be used: {problem:.300}"));
        Vocabulary {
            retired: retired.collect(),
            working,
            moved_at: left.clone().map(|(name, it)| (name.clone(), it.moved_at)).collect(),
            last_moved_at: left
                .clone()
                .map(|it| it.1.moved_at)
                .chain(stays.clone().filter_map(|it| it.1.came))
                .fold(0, Time::max),
            came: stays.filter_map(|(name, stay)| Some((name.clone(), stay.came?))).collect(),
            numbers: sensors().next_back().map_or(0, |last| last.0 + 1),
            fleet,
            last_move: left.map(|it| it.1.version).max().unwrap_or(0),
            mappings,
            former_filters: Vec::new(),
            former_mappings: Vec::new(),
            known_lines: KnownLines::default(),
            is_closed: false,
        }
    }

    /// Whether mappings that have been replaced since this time read a topic.
    pub fn has_mapped_since(&self, topic: &str, time: Time) -> bool {
        self.former_mappings.iter().any(|(until, it)| time <= *until && matches!(it.route(topic), Route::Mapped(..)))
    }

    pub fn is_sensor(&self, name: &str) -> bool {
        self.working.contains(name)
    }

    /// When it was last moved here, if it ever was.
    pub fn last_came(&self, name: &str) -> Option<Time> {
        self.came.get(name).copied()
    }

    pub fn has_sensor_starting(&self, start: &str) -> bool {
        self.working.range::<str, _>((Included(start), Unbounded)).next().is_some_and(|name| name.starts_with(start))
    }

    pub fn is_or_was_sensor(&self, name: &str) -> bool {
        self.is_sensor(name) || self.retired.contains_key(name)
    }
}
