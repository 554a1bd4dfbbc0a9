//! The names of the vault's objects. They say how the objects follow one another, so a listing shows whether the log is whole.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

/// Where the objects are. List them in this order, so that no state is listed whose log has been missed.
pub const FOLDERS: [&str; 2] = ["state", "log"];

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
            ("state", at) => Name::State(Position::parse(at)?),
            ("log", ends) => {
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
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Name::State(at) => write!(formatter, "state/{at}"),
            Name::Log { to, from } => write!(formatter, "log/{to}.after.{from}"),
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

    /// All but the last two states and the log since. The older serves if the newer is damaged.
    pub fn expired(&self) -> Vec<Name> {
        let Some(kept) = self.states().nth(1) else { return Vec::new() };
        let log = self.log.range(..=kept).map(|(&to, &from)| Name::Log { to, from });
        self.states.range(..kept).map(|&at| Name::State(at)).chain(log).collect()
    }
}
