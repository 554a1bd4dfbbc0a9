//! Whether restored roots know their history to be whole, before they have heard every hub.
//!
//! Any one root or hub may have been down during a change, but most roots were not. Until most have shown files of their own, the history may
//! lack a revocation, or the new key of a hub that it has as revoked.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::State;

/// What a root found beside its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Testimony {
    Nothing,
    /// A copy of a hub's history.
    Borrowed,
    Own,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Witnesses {
    /// The root that was restored, for as long as no token is to be taken.
    sole: Option<String>,
    roots: BTreeMap<String, Testimony>,
    has_every_root: bool,
    has_a_hub: bool,
}

impl Witnesses {
    pub fn hear_hub(&mut self) {
        self.has_a_hub = true;
    }
}

impl State {
    /// Call after [`State::branch`], with the root whose history has been taken for all that was revoked.
    pub fn rely_on(&mut self, root: &str) {
        self.gathering.witnesses.iter_mut().for_each(|it| it.sole = Some(root.to_owned()));
    }

    /// That root, while tokens must wait. If most roots have lost their files, any second history will do: nobody could otherwise read an
    /// excursion, or give a hub up, while one hub is away.
    pub fn sole_witness(&self) -> Option<&str> {
        let Witnesses { sole, roots, has_every_root, has_a_hub } = self.gathering.witnesses.as_ref()?;
        let has_second =
            |sole| *has_a_hub || roots.iter().any(|(root, &file)| root != sole && file != Testimony::Nothing);
        sole.as_deref().filter(|&sole| !(*has_every_root && has_second(sole)))
    }

    pub fn wants_witnesses(&self) -> bool {
        self.gathering.witnesses.is_some()
    }

    pub(super) fn hear_witness(&mut self, root: String, file: Testimony, roots: usize) {
        self.gathering.witnesses.take_if(|known| {
            known.roots.entry(root).or_insert(file);
            known.has_every_root = known.roots.len() >= roots;
            2 * known.roots.values().filter(|&&it| it == Testimony::Own).count() > roots
        });
        self.gather();
    }
}
