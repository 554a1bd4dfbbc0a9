//! What has changed in stored types since release 0.3.0, by subject.
//!
//! A step names a type as `shapes/0.3.0.txt` does, and is taken for every value of that type, wherever it is. A type's steps
//! are taken in order, and before those of the types inside it. So a step always finds its parts as 0.3.0 stored them.

mod alarms;
mod archive;
mod catalog;
mod clocks;
mod coverage;
mod excursions;
mod note;
mod numbers;
mod traffic;

use std::collections::HashMap;
use std::sync::LazyLock;

use crate::{Error, Value};

#[allow(dead_code, reason = "a kind of step may be out of use between releases")]
pub enum Step {
    /// These fields are gone.
    Drop(&'static [&'static str]),
    /// From the first name to the second.
    Rename(&'static str, &'static str),
    Rewrite(fn(&mut Value) -> Result<(), Error>),
}

/// Each with its type's name.
type Steps = &'static [(&'static str, Step)];

pub const ALL: [Steps; 9] = [
    alarms::STEPS,
    archive::STEPS,
    catalog::STEPS,
    clocks::STEPS,
    coverage::STEPS,
    excursions::STEPS,
    note::STEPS,
    numbers::STEPS,
    traffic::STEPS,
];

pub fn take(name: &str, value: &mut Value) -> Result<(), Error> {
    static BY_TYPE: LazyLock<HashMap<&str, Vec<&Step>>> = LazyLock::new(|| {
        let mut by_type = HashMap::<_, Vec<_>>::new();
        ALL.into_iter().flatten().for_each(|(name, step)| by_type.entry(*name).or_default().push(step));
        by_type
    });
    BY_TYPE.get(name).into_iter().flatten().try_for_each(|step| match **step {
        Step::Drop(fields) => fields.iter().try_for_each(|field| value.take(field).map(drop)),
        Step::Rename(old, new) => value.take(old).and_then(|field| value.set(new, field)),
        Step::Rewrite(rewrite) => rewrite(value),
    })
}
