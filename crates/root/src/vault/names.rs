//! The names of the vault's objects. They say how the objects follow one another, so a listing shows whether the log is whole.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

/// Where the objects are. List the states first, so that none is listed whose log has been missed.
pub const STATES: &str = "state";
pub const LOG: &str = "log";
/// A reign is written with six digits until then, so that names sort as places do.
const FIRST_LONG_REIGN: u64 = 1_000_000;

/// A place in the roots' log. A later one is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// Names one group of roots, from its founding, its restore or a reboot in doubt. It is the time of that, unless the vault has a later one.
    pub group: u64,
    /// Counts the leaders and the gaps. Only one run of commands is ever written under each.
    pub reign: u64,
    pub commands: u64,
}

impl Position {
    pub(crate) fn writer(self) -> (u64, u64) {
        (self.group, self.reign)
    }

    /// Text that sorts before the name of every object of the log that ends here or later.
    pub fn start_of_listing(self) -> String {
        match self.reign < FIRST_LONG_REIGN / 10 {
            true => format!("{LOG}/{self}"),
            false => format!("{LOG}/{:013}", self.group),
        }
    }

    fn parse(text: &str) -> Option<Position> {
        let numbers: Vec<u64> = text.split('-').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let [group, reign, commands] = numbers.try_into().ok()?;
        Some(Position { group, reign, commands })
    }
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:013}-{:06}-{:012}", self.group, self.reign, self.commands)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    State(Position),
    /// The commands that lead `to` one place `from` another.
    Log {
        to: Position,
        from: Position,
    },
}

impl Name {
    /// `None` for whatever else is in the store.
    pub fn parse(text: &str) -> Option<Name> {
        let name = match text.split_once('/')? {
            (STATES, at) => Name::State(Position::parse(at)?),
            (LOG, ends) => {
                let (to, from) = ends.split_once(".after.")?;
                let (to, from) = (Position::parse(to)?, Position::parse(from)?);
                (from < to).then_some(Name::Log { to, from })?
            }
            _ => return None,
        };
        (name.to_string() == text).then_some(name)
    }

    pub fn end(self) -> Position {
        let (Name::State(to) | Name::Log { to, .. }) = self;
        to
    }

    /// The older of the last two states, which serves if the newer is damaged, or the only one. Nothing before it is ever read.
    pub fn oldest_kept(names: &[Name]) -> Option<Position> {
        Contents::new(names).states().take(2).last()
    }

    /// Whether it is of no use once the vault has this state and a later one.
    pub fn is_expired_by(self, kept: Position) -> bool {
        self.end() <= kept && self != Name::State(kept)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Name::State(at) => write!(formatter, "{STATES}/{at}"),
            Name::Log { to, from } => write!(formatter, "{LOG}/{to}.after.{from}"),
        }
    }
}

/// What a listing has shown.
pub(super) struct Contents {
    states: BTreeSet<Position>,
    /// Each object of the log, from its end to its start.
    log: BTreeMap<Position, Position>,
}

impl Contents {
    pub fn new(names: &[Name]) -> Contents {
        let mut contents = Contents { states: BTreeSet::new(), log: BTreeMap::new() };
        for &name in names {
            match name {
                Name::State(at) => drop(contents.states.insert(at)),
                Name::Log { to, from } => drop(contents.log.insert(to, from)),
            }
        }
        contents
    }

    /// The newest first.
    pub fn states(&self) -> impl Iterator<Item = Position> {
        self.states.iter().rev().copied()
    }

    /// The objects of the log that end after a place, in order, dead ends included.
    pub fn log_after(&self, at: Position) -> impl DoubleEndedIterator<Item = Name> {
        self.log.range(at..).filter(move |it| *it.0 > at).map(|(&to, &from)| Name::Log { to, from })
    }

    /// The furthest that any object goes.
    pub fn end(&self) -> Position {
        self.states.last().max(self.log.keys().next_back()).copied().unwrap_or_default()
    }

    /// The log from a place on, as far as it is unbroken. Where two leaders go on from one place, the earlier had been deposed.
    pub fn chain(&self, start: Position) -> Vec<Name> {
        let next = BTreeMap::from_iter(self.log.range(start..).map(|(&to, &from)| (from, Name::Log { to, from })));
        std::iter::successors(next.get(&start), |name| next.get(&name.end())).copied().collect()
    }

    /// Names what is missing, if the log breaks off at `end` and ought to reach `wanted`.
    pub fn lack(&self, end: Position, wanted: Position) -> String {
        let starts = self.log.range(end..).map(|it| *it.1);
        let to = starts.filter(|&from| from > end && from <= wanted).min().unwrap_or(wanted);
        match self.states.is_empty() {
            true => "it has a log, but nothing under state/".to_owned(),
            false => format!("{} is missing, or several objects in its place", Name::Log { to, from: end }),
        }
    }

    /// The oldest state that is kept, if there is anything before it.
    pub fn due_for_trimming(&self) -> Option<Position> {
        self.states()
            .nth(1)
            .filter(|kept| self.states.first() != Some(kept) || self.log.range(..=kept).next().is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_from_a_place_has_all_the_later_log_however_many_digits_its_reign_has() {
        let reigns = [0, 9, 99_999, 100_000, 999_999, 1_000_000, 2_000_000, 10_000_000];
        let places = Vec::from_iter(reigns.map(|reign| Position { group: 7, reign, commands: reign + 5 }));
        for (first, start) in places.iter().enumerate() {
            for &to in &places[first..] {
                let name = Name::Log { to, from: Position::default() }.to_string();
                assert!(name > start.start_of_listing(), "{name} is not listed from {start}");
            }
        }
    }
}
