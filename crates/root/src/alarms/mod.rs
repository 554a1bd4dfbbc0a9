//! The judge of alarms: the leader reads the state, and proposes what it finds.
//!
//! ```text
//! State, Surroundings -> signs -> Judge -> Verdicts -> Command::Alarms -> State
//! ```
//!
//! A round changes nothing but the [`Judge`]. A new leader inherits every standing alarm, every window that has yet to be
//! judged, and how long the judge has been waiting. So a round that fails, or whose verdicts are lost, costs only time.

mod clocks;
mod copies;
mod history;
mod judge;
mod losses;
mod round;
mod rows;
mod signs;

use std::collections::BTreeMap;

use tiertrack_query::{Millis, Time};

pub use self::history::STOP_WAITING;
pub use self::judge::Judge;
pub use self::signs::{Sign, cause};
use crate::{ClockVerdict, ReadSnapshot, Selection, SelectionError, State, Trouble};

/// The leader's way to its state. Commands may be applied between any two calls.
pub trait StateAccess {
    /// Reports wait meanwhile, so `look` only copies.
    fn read<T>(&self, look: impl FnOnce(&State) -> T) -> T;

    /// Of the state that [`StateAccess::read`] has given.
    fn snapshot(&self, state: &State, selection: &Selection) -> Result<ReadSnapshot, SelectionError>;

    /// The time that answers are given at.
    fn time(&self) -> Time;
}

/// What the leader knows that is not in the replicated state.
pub struct Surroundings {
    /// The leader's name.
    pub name: String,
    /// Each member of the group, with what is wrong with it if anything is.
    pub roots: BTreeMap<String, Option<String>>,
    /// From [`State::judge_clocks`].
    pub clocks: Vec<(Trouble, ClockVerdict)>,
    /// A certificate that ends within this should have been renewed long ago.
    pub certificate_warning: Millis,
    /// Whether the leader is failing to reach an Alertmanager.
    pub undelivered: Sign,
}
