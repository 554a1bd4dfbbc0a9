//! An object's bytes.
//!
//! ```text
//! | "tiertrack vault\n" | XXH3-128 of its name and the rest: 16 bytes | the state's format: 1 byte | its content, deflated |
//! ```

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use super::{Name, Position};
use crate::state::SNAPSHOT_VERSION;
use crate::{Command, State};

const HEADING: &[u8] = b"tiertrack vault\n";
/// The quickest. Commands wait for it.
const DEFLATE_LEVEL: u8 = 1;

/// What the writer of some commands knew of the vault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Claim {
    /// It had everything up to here. So a break before that is damage, and a later one is only a write that never landed.
    WholeTo(Position),
    /// It lacked commands that had counted.
    Behind,
    /// Nothing had counted since it was loaded.
    Loaded,
}

#[derive(Debug, thiserror::Error)]
pub enum Unusable {
    #[error("{0}")]
    Store(String),
    #[error("{0} is damaged")]
    Damaged(Name),
    #[error("{0} has format {1}, and this release reads {SNAPSHOT_VERSION}; run the release that wrote it")]
    Release(Name, u8),
    #[error("{0}")]
    Missing(String),
}

/// Something to be written. The slow part is left for [`Object::to_bytes`].
pub struct Object {
    pub name: Name,
    content: Box<dyn FnOnce() -> Vec<u8> + Send + Sync>,
}

impl Object {
    pub(super) fn of_log(name: Name, claim: Claim, commands: &[&Command]) -> Object {
        let content = postcard::to_stdvec(&(claim, commands)).expect("a command can be serialised");
        Object { name, content: Box::new(|| content) }
    }

    /// Call between two batches. Commands wait as they do for a snapshot.
    pub fn of_state(state: &State) -> Object {
        Object { name: Name::State(state.vault_position()), content: Box::new(state.capture()) }
    }

    pub fn to_bytes(self) -> Vec<u8> {
        let deflated = deflate(&(self.content)());
        [HEADING, &checksum(self.name, SNAPSHOT_VERSION, &deflated), &[SNAPSHOT_VERSION], &deflated].concat()
    }
}

/// Reads the contents of objects that an earlier release wrote.
pub trait Earlier {
    fn reads(&self, format: u8) -> bool;
    fn state(&self, snapshot: &[u8]) -> Option<State>;
    fn commands(&self, list: &[u8]) -> Option<Vec<Command>>;
}

/// An object of the log.
pub(super) struct Logged {
    pub claim: Claim,
    pub commands: Vec<Command>,
    /// Its commands mean what they did to an earlier release.
    pub is_earlier: bool,
}

pub(super) fn read_log(name: Name, bytes: &[u8], earlier: Option<&dyn Earlier>) -> Result<Logged, Unusable> {
    let (content, earlier) = content(name, bytes, earlier)?;
    let (claim, list) = postcard::take_from_bytes(&content).map_err(|_| Unusable::Damaged(name))?;
    let commands = earlier.map_or_else(|| postcard::from_bytes(list).ok(), |earlier| earlier.commands(list));
    Ok(Logged { claim, commands: commands.ok_or(Unusable::Damaged(name))?, is_earlier: earlier.is_some() })
}

/// An earlier release's state is ready for that release's commands.
pub(super) fn read_state(name: Name, bytes: &[u8], earlier: Option<&dyn Earlier>) -> Result<State, Unusable> {
    let (content, earlier) = content(name, bytes, earlier)?;
    let state = earlier.map_or_else(|| State::restore(&content).ok(), |earlier| earlier.state(&content));
    let mut state = state.ok_or(Unusable::Damaged(name))?;
    state.follow_release(earlier.is_some());
    Ok(state)
}

/// With `earlier`, if it is needed.
fn content<'a>(
    name: Name,
    bytes: &[u8],
    earlier: Option<&'a dyn Earlier>,
) -> Result<(Vec<u8>, Option<&'a dyn Earlier>), Unusable> {
    match bytes.strip_prefix(HEADING).and_then(<[u8]>::split_first_chunk) {
        Some((sum, [format, deflated @ ..])) if *sum == checksum(name, *format, deflated) => {
            let earlier = earlier.filter(|it| it.reads(*format));
            if *format != SNAPSHOT_VERSION && earlier.is_none() {
                return Err(Unusable::Release(name, *format));
            }
            Ok((inflate(deflated).ok_or(Unusable::Damaged(name))?, earlier))
        }
        _ => Err(Unusable::Damaged(name)),
    }
}

fn checksum(name: Name, format: u8, deflated: &[u8]) -> [u8; 16] {
    let mut hasher = Xxh3Default::new();
    [name.to_string().as_bytes(), &[format], deflated].into_iter().for_each(|part| hasher.update(part));
    hasher.digest128().to_le_bytes()
}

pub(crate) fn deflate(plain: &[u8]) -> Vec<u8> {
    miniz_oxide::deflate::compress_to_vec(plain, DEFLATE_LEVEL)
}

pub(crate) fn inflate(deflated: &[u8]) -> Option<Vec<u8>> {
    miniz_oxide::inflate::decompress_to_vec(deflated).ok()
}
