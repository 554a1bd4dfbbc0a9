//! openraft's types, as this crate fills them in.

use std::any::Any;
use std::fmt;

use bytes::Bytes;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

openraft::declare_raft_types!(pub(crate) Types: D = Batch, R = Outputs, Node = Member);

pub(crate) type Id = u64;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = alias::StoredMembershipOf<Types>;
pub(crate) type Meta = alias::SnapshotMetaOf<Types>;
/// An open file stays readable after a newer snapshot takes its name.
pub(crate) type Snapshot = alias::SnapshotOf<Types, std::fs::File>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub name: String,
    /// Overrides the address that each member was configured with.
    pub address: Option<String>,
}

/// One log entry, encoded: a zero and a list of commands, or a one and a state.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Batch(pub Bytes);

impl Batch {
    /// Calls for a digest of the state. No list of commands is encoded as nothing.
    pub const COMPARE: Self = Self(Bytes::new());

    pub fn of<C: Serialize>(commands: &[C]) -> Self {
        Self(encode(&(0_u8, commands)).into())
    }

    /// A machine's snapshot, which takes the place of the whole state.
    pub fn of_state(state: &[u8]) -> Self {
        Self([&[1], state].concat().into())
    }

    pub fn contents<M: crate::Machine>(&self) -> std::io::Result<Contents<M>> {
        match self.0.split_first() {
            Some((1, state)) => M::restore(state).map(Contents::State),
            _ => decode::<(u8, _)>(&self.0).map(|(_, commands)| Contents::Commands(commands)),
        }
    }
}

pub(crate) enum Contents<M: crate::Machine> {
    Commands(Vec<M::Command>),
    State(M),
}

impl fmt::Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

/// Commands may hold secrets, so their bytes stay out of openraft's logging.
impl fmt::Debug for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// What a batch gave: a `Vec<Machine::Output>`. It never leaves the process, though openraft asks that it could.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outputs {
    #[serde(skip)]
    pub list: Option<Box<dyn Any + Send + Sync>>,
}

pub(crate) fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}

pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> std::io::Result<T> {
    postcard::from_bytes(bytes).map_err(|error| std::io::Error::new(std::io::ErrorKind::InvalidData, error))
}
