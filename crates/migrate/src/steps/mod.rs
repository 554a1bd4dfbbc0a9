//! What has changed in stored types since release 0.3.0, by subject.
//!
//! A step names a type as the shapes of the last release before it do. It is taken for every value of that type that this or an
//! earlier release stored, wherever it is. A type's steps are taken in order, and before those of the types inside it. So a step
//! always finds its parts as they were stored.

mod alarms;
mod archive;
mod catalog;
mod clocks;
mod coverage;
mod excursions;
mod fleet_history;
mod note;
mod notes;
mod numbers;
mod previous;
mod restores;
mod retirements;
mod since_0_4;
mod since_0_5;
mod since_0_6;
mod traffic;

use std::collections::HashMap;
use std::sync::LazyLock;

use crate::value::StoredAs;
use crate::{Error, Release, Value};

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

/// Each with the last release that needs it.
pub const ALL: &[(Release, Steps)] = &[
    (Release::V0_3, alarms::STEPS),
    (Release::V0_3, archive::STEPS),
    (Release::V0_3, catalog::STEPS),
    (Release::V0_3, clocks::STEPS),
    (Release::V0_3, coverage::STEPS),
    (Release::V0_3, excursions::STEPS),
    (Release::V0_3, note::STEPS),
    (Release::V0_3, numbers::STEPS),
    (Release::V0_3, traffic::STEPS),
    (Release::V0_4, since_0_4::STEPS),
    (Release::V0_5, retirements::STEPS),
    (Release::V0_5, previous::STEPS),
    (Release::V0_5, notes::STEPS),
    (Release::V0_5, restores::STEPS),
    (Release::V0_5, since_0_5::STEPS),
    (Release::V0_5, fleet_history::STEPS),
    (Release::V0_6, since_0_6::STEPS),
];

pub fn take(StoredAs { release, name }: StoredAs, value: &mut Value) -> Result<(), Error> {
    static BY_TYPE: LazyLock<HashMap<&str, Vec<(Release, &Step)>>> = LazyLock::new(|| {
        let mut by_type = HashMap::<_, Vec<_>>::new();
        for &(last, steps) in ALL {
            steps.iter().for_each(|(name, step)| by_type.entry(*name).or_default().push((last, step)));
        }
        by_type
    });
    // A release before the last that had a field may not have had it yet.
    let take_field = |value: &mut Value, field, last| match value.take(field) {
        Err(_) if release < last && last > Release::V0_3 => Ok(None),
        taken => taken.map(Some),
    };
    BY_TYPE.get(name).into_iter().flatten().filter(|(last, _)| release <= *last).try_for_each(|&(last, step)| {
        match *step {
            Step::Drop(fields) => fields.iter().try_for_each(|field| take_field(value, field, last).map(drop)),
            Step::Rename(old, new) => take_field(value, old, last)?.map_or(Ok(()), |field| value.set(new, field)),
            Step::Rewrite(rewrite) => rewrite(value),
        }
    })
}
