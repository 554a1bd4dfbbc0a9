//! The objects that earlier releases left in the vault. Release 0.6.0 was the first to have one.

use tiertrack_root::vault::Earlier;
use tiertrack_root::{Command, State};

use super::{release_of, state_to_replay_on};
use crate::{Release, Value};

pub struct EarlierVault;

impl Earlier for EarlierVault {
    fn reads(&self, format: u8) -> bool {
        release_of(&[format]) == Some(Release::V0_6)
    }

    fn state(&self, snapshot: &[u8]) -> Option<State> {
        state_to_replay_on(snapshot).ok()
    }

    fn commands(&self, list: &[u8]) -> Option<Vec<Command>> {
        Release::V0_6.decode("Commands", list).and_then(Value::read).ok()
    }
}
