//! How far a depot has got in leaving the fleet. The catalog says only that it is to.
//!
//! | From | To | When |
//! |---|---|---|
//! | `Listed`, `TurnedUp` | `Shut` | It has reported its retirement |
//! | Any other | `LetGo` | It has nothing left, or has stopped getting on |
//! | `LetGo` | `TurnedUp`, or `Shut` if it was | It has a link, and is in [arrears](super::arrears) |
//!
//! Only being brought back leads to `Listed` again. So a depot that has left the answers' sources never holds up a row again, and its
//! last values, which may be months old, never return to `latest`.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Shared, Version};

use super::departures::LastValues;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Retirement {
    stage: Stage,
    /// See [`tiertrack_protocol::message::Place::latest_from`].
    latest_from: Version,
    /// It was let go together with others, so its part of their open windows is in the ledger. Only it can say how large that is.
    is_in_ledger: bool,
    /// The version that last brought it back after rows had stopped waiting for it, or 0.
    #[serde(default)]
    back_in: Version,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
enum Stage {
    /// It is a source, and rows wait for it.
    #[default]
    Listed,
    /// It may go on reporting, but has no tokens.
    Shut,
    /// It is in no cohort. It has no `values` if a migration has lost track of them.
    LetGo { was_shut: bool, values: Option<Shared<LastValues>> },
    /// It reports again, and keeps its tokens until it has taken what its broker had queued.
    TurnedUp,
}

impl Retirement {
    pub fn is_listed(&self) -> bool {
        matches!(self.stage, Stage::Listed)
    }

    pub fn is_shut(&self) -> bool {
        matches!(self.stage, Stage::Shut | Stage::LetGo { was_shut: true, .. })
    }

    pub fn is_let_go(&self) -> bool {
        matches!(self.stage, Stage::LetGo { .. })
    }

    /// Whether it can report from its cursor without a break.
    pub fn has_values(&self) -> bool {
        !matches!(self.stage, Stage::LetGo { values: None, .. })
    }

    pub fn latest_from(&self) -> Version {
        self.latest_from
    }

    pub fn is_in_ledger(&self) -> bool {
        self.is_in_ledger
    }

    pub(super) fn leave_in_ledger(&mut self) {
        self.is_in_ledger = true;
    }

    /// Returns whether it was there.
    pub(super) fn part_from_ledger(&mut self) -> bool {
        std::mem::take(&mut self.is_in_ledger)
    }

    pub(super) fn values(&self) -> Option<&LastValues> {
        if let Stage::LetGo { values, .. } = &self.stage { values.as_deref() } else { None }
    }

    pub(super) fn values_mut(&mut self) -> Option<&mut Shared<LastValues>> {
        if let Stage::LetGo { values, .. } = &mut self.stage { values.as_mut() } else { None }
    }

    /// Returns whether it had its tokens until now.
    pub(super) fn shut(&mut self) -> bool {
        assert!(!self.is_let_go(), "only a depot that reports can show that it has heard");
        !matches!(std::mem::replace(&mut self.stage, Stage::Shut), Stage::Shut)
    }

    pub(super) fn let_go(&mut self, values: Option<LastValues>) {
        self.stage = Stage::LetGo { was_shut: self.is_shut(), values: values.map(Shared::from) };
    }

    /// For one that was let go, and is to report again while this is the fleet's version. Returns what it had in the answers.
    pub(super) fn take_back(&mut self, fleet: Version) -> Option<Shared<LastValues>> {
        let Stage::LetGo { was_shut, values } = std::mem::take(&mut self.stage) else {
            unreachable!("only a depot that was let go is taken back")
        };
        (self.stage, self.latest_from) = (if was_shut { Stage::Shut } else { Stage::TurnedUp }, fleet);
        values
    }

    pub fn back_in(&self) -> Version {
        self.back_in
    }

    pub(super) fn bring_back(&mut self, version: Version) {
        assert!(!self.is_let_go(), "it is taken back first");
        self.back_in = if self.is_listed() { self.back_in } else { version };
        self.stage = Stage::Listed;
    }
}
