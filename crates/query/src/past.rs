//! A new query's past: the windows from its `from` until it was added.
//!
//! A depot fills those in from its log, one query after another and the newest window first, in portions that ride on its ordinary reports.
//! Its cursor says how far it has [`Filled`]. To the depot that is simply a `since` that moves back, so its values at a cursor are still a
//! function of its log. To the root, the depot has null coverage in the windows before it.

use std::cmp::{Ordering, Reverse};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::query::Flaw;
use crate::{Cell, Every, Layout, Measure, Query, Recipe, Time, Version, Zone};

/// A depot keeps a sliding query's whole past in memory, and sends it at once. That is at most so many cells times windows.
const MOST_AT_ONCE: usize = 200_000;

/// A time as people write it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(untagged, from = "Written")]
pub enum When {
    Millis(i64),
    /// A date, or a date and a time, as in RFC 3339. With no offset it is in the query's zone.
    Text(String),
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "`from` must be a time, such as \"2027-01-04\", or Unix milliseconds")]
enum Written {
    Millis(i64),
    Text(String),
    Bare(toml::value::Datetime),
}

impl From<Written> for When {
    fn from(written: Written) -> When {
        match written {
            Written::Millis(time) => When::Millis(time),
            Written::Text(text) => When::from(text),
            Written::Bare(time) => When::Text(time.to_string()),
        }
    }
}

impl From<String> for When {
    fn from(text: String) -> When {
        text.parse().map_or(When::Text(text), When::Millis)
    }
}

impl std::fmt::Display for When {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            When::Millis(time) => time.fmt(formatter),
            When::Text(text) => text.fmt(formatter),
        }
    }
}

/// How much of their past a depot's cursor covers, for all queries. The greater of two covers more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Filled {
    /// It has all of the queries that were born before this, and none of those born after it.
    pub born: Version,
    /// Of that one, it has the windows from this on.
    pub from: Time,
}

impl Filled {
    pub const NONE: Filled = Filled { born: 0, from: 0 };
    pub const ALL: Filled = Filled { born: Version::MAX, from: 0 };

    /// The first window that it covers of a query that has a past. Until any is filled in, that is `live_from`.
    fn first(self, born: Version, since: Time, live_from: Time) -> Time {
        match born.cmp(&self.born) {
            Ordering::Less => since,
            Ordering::Equal => self.from.min(live_from).max(since),
            Ordering::Greater => live_from,
        }
    }
}

impl Ord for Filled {
    fn cmp(&self, other: &Filled) -> Ordering {
        (self.born, Reverse(self.from)).cmp(&(other.born, Reverse(other.from)))
    }
}

impl PartialOrd for Filled {
    fn partial_cmp(&self, other: &Filled) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// The ended windows that a depot has yet to fill in, of the first query that has any past left.
pub struct Unfilled {
    pub born: Version,
    pub every: Every,
    /// Their starts.
    pub windows: Range<Time>,
    /// They are of a sliding query, and must go at once.
    pub is_whole: bool,
    pub cells: Vec<Cell>,
}

impl Unfilled {
    /// What the depot will have covered once it has sent at least so many.
    pub fn after(&self, count: i64) -> Filled {
        let from = if self.is_whole { Time::MIN } else { self.every.shift(self.windows.end, -count) };
        Filled { born: self.born, from: from.max(self.windows.start) }
    }

    /// Whether reaching `filled` takes any of them.
    pub fn gains_by(&self, filled: Filled) -> bool {
        filled.born == self.born && filled.from < self.windows.end
    }

    /// About how many there are from this one on.
    pub fn count_from(&self, window: Time) -> i64 {
        (self.windows.end - window + self.every.length() / 2).max(0) / self.every.length()
    }
}

impl Query {
    pub fn recipe(&self) -> Recipe {
        Recipe { rule: self.rule, since: self.since, held_for: self.held_for, live_from: self.live_from }
    }

    /// If a depot has yet to fill in some of its past, the first window that it does cover.
    pub fn filled_from(&self, filled: Filled) -> Option<Time> {
        self.recipe().filled_from(self.born, filled)
    }

    /// Whether such a depot has a part in the row that starts with this window.
    pub fn is_filled(&self, filled: Filled, window: Option<Time>) -> bool {
        self.filled_from(filled) <= window
    }

    /// Has it begin with the first window after it was added, as every query did before release 0.4.0.
    pub fn drop_past(&mut self) {
        if let (Some(every), Some(added_at), Some(_)) = (self.rule.every, self.added_at, self.live_from.take()) {
            self.since = Some(every.end_of(added_at));
        }
    }

    /// The first window whose readings are news, so that an alarm may be raised for it alone.
    pub fn news_from(&self) -> Option<Time> {
        let open_when_added = self.rule.every.zip(self.added_at).map(|(every, time)| every.start_of(time));
        self.since.max(open_when_added)
    }
}

/// Gives the parts of a query that is added `now` their first window. No depot has over `most_sensors`.
pub(crate) fn begin(parts: &mut [Query], from: Option<Time>, now: Time, most_sensors: usize) -> Result<(), Flaw> {
    let (Some(every), over) = (parts[0].rule.every, parts[0].over) else { return Ok(()) };
    let refuse = |message: String| Err(Flaw { key: "from", message });
    let since = match (from, over) {
        (Some(from), _) if from > every.end_of(now) => {
            return refuse("`from` is in the future; give a past time".into());
        }
        (_, Some(over)) => {
            let cells: usize = parts.iter().map(|it| it.groups.len().min(most_sensors) * it.cells_per_group()).sum();
            let earliest = every.shift(now, -(over / every.length()).min((MOST_AT_ONCE / cells.max(1)) as i64));
            earliest.max(from.map_or(Time::MIN, |from| every.start_of(from)))
        }
        (Some(from), None) if from < now - every.kept_for() => {
            let hours = every.kept_for() / 3_600_000;
            let kept = if hours < 48 { format!("{hours} hours") } else { format!("{} days", hours / 24) };
            return refuse(format!(
                "`from` is too long ago, since windows of this length are kept for {kept}; use a longer `every`, or \
                 `tiertrack ask`"
            ));
        }
        (from, None) => from.map_or(every.end_of(now), |from| every.start_of(from)),
    };
    let since = since.max(every.end_of(-1));
    // A sliding row has one coverage for all its windows, so a depot is in none of them until it is in all.
    let live_from = (since < every.end_of(now)).then(|| over.map_or(every.end_of(now), |_| Time::MAX));
    parts.iter_mut().for_each(|part| (part.since, part.live_from, part.added_at) = (Some(since), live_from, Some(now)));
    Ok(())
}

impl When {
    pub fn time(&self, zone: Zone) -> Result<Time, String> {
        zone.parse_time(&self.to_string()).map_err(|fix| format!("`from` is \"{self}\"; {fix}"))
    }
}

impl Recipe {
    fn filled_from(&self, born: Version, filled: Filled) -> Option<Time> {
        let (since, live_from) = self.since.zip(self.live_from).filter(|_| self.rule.every.is_some())?;
        Some(filled.first(born, since, live_from)).filter(|&first| first > since)
    }
}

impl Measure {
    pub fn born(&self) -> Version {
        self.feeds.first().map_or(0, |feed| feed.born)
    }

    /// As [`Query::filled_from`].
    pub(crate) fn filled_from(&self, filled: Filled) -> Option<Time> {
        self.recipe.filled_from(self.born(), filled)
    }
}

impl Layout {
    /// A measure of the first query whose past has yet to be filled in.
    pub fn first_to_fill(&self, filled: Filled) -> Option<&Measure> {
        self.measures.iter().filter(|it| it.filled_from(filled).is_some()).min_by_key(|it| it.born())
    }

    pub fn unfilled(&self, filled: Filled, now: Time) -> Option<Unfilled> {
        let first = self.first_to_fill(filled)?;
        let (born, every, is_whole) = (first.born(), first.rule.every?, first.live_from == Some(Time::MAX));
        let feeds = self.measures.iter().flat_map(|it| it.feeds.iter()).filter(|feed| feed.born == born);
        let windows = first.since?..first.filled_from(filled)?.min(every.start_of(now));
        Some(Unfilled { born, every, windows, is_whole, cells: feeds.map(|feed| feed.cell).collect() })
    }

    /// Without the windows that have yet to be filled in.
    pub fn filled_to(self: &Arc<Layout>, filled: Filled) -> Arc<Layout> {
        self.with_first_windows(|measure| measure.filled_from(filled))
    }

    /// Without those that `other` lacks.
    pub(crate) fn filled_as(self: &Arc<Layout>, other: &Layout) -> Arc<Layout> {
        let known = other.measures.iter().filter(|it| it.live_from.is_some());
        let known: foldhash::HashMap<_, _> = known.map(|it| (it.born(), it.since)).collect();
        let first = |it: &Measure| it.live_from.and(*known.get(&it.born()).unwrap_or(&it.live_from));
        self.with_first_windows(|measure| first(measure).filter(|&first| Some(first) > measure.since))
    }

    fn with_first_windows(self: &Arc<Layout>, first: impl Fn(&Measure) -> Option<Time>) -> Arc<Layout> {
        let mut layout = self.clone();
        for (place, first) in self.measures.iter().map(first).enumerate().filter(|it| it.1.is_some()) {
            Arc::make_mut(&mut Arc::make_mut(&mut layout).measures[place].recipe).since = first;
        }
        layout
    }
}
