//! The entries of the root's replicated log, and what applying one yields.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Catalog, Fleet, FleetDiff, HubId, Problems, QueryId, QueryText, Time};

use crate::message::{HubToRoot, RootToHub};
use crate::{Token, Tuning};

/// More than a routine report takes on the wire. A hub's first can take twenty times as much.
const ORDINARY_BYTES: usize = 500;

/// Names one connection from a hub, across all leaders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkId {
    /// Random, and new with each [`super::Gate`]. It also names the monotonic clock that the link's stamps are on.
    pub epoch: u64,
    pub conn: crate::Conn,
}

/// Round-trips through postcard. It carries every time and random number that applying it needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Founds the network. Does nothing if it is founded already.
    Found {
        catalog: Box<Catalog>,
        tuning: Tuning,
        admin: crate::TokenHash,
        time: Time,
    },
    Admin {
        who: String,
        time: Time,
        change: Change,
    },
    /// From the gate, every [`super::TICK`], with an estimate of each hub's IP bytes since the last.
    Tick {
        epoch: u64,
        time: Time,
        traffic: Vec<(HubId, u64)>,
    },
    /// From the gate: a message, and its size on the wire.
    Heard {
        hub: HubId,
        link: LinkId,
        message: HubToRoot,
        bytes: u32,
    },
    /// From the gate: a link has closed.
    Left {
        hub: HubId,
        link: LinkId,
    },
    Alarms(super::Verdicts),
}

impl Command {
    /// Whether nobody is waiting for its result. The first report of a term may be the end of a recovery.
    pub fn is_routine(&self) -> bool {
        match self {
            Command::Heard { message: HubToRoot::Report(report), .. } => report.seq > 1 && !report.ack_now,
            command => matches!(command, Command::Tick { .. }),
        }
    }

    /// About how many ordinary reports could be applied in the time that this takes.
    pub fn weight(&self) -> usize {
        match self {
            Command::Heard { message: HubToRoot::Adopt(_), .. } => 16,
            Command::Heard { bytes, .. } => 1 + *bytes as usize / ORDINARY_BYTES,
            _ => 1,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    PutQuery {
        name: String,
        #[serde(with = "as_json")]
        text: QueryText,
    },
    DeleteQuery {
        name: String,
    },
    ApplyFleet(Box<Fleet>),
    CreateToken {
        name: String,
        token: Token,
    },
    RevokeToken {
        name: String,
    },
    RevokeCertificate {
        serial: u64,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    #[default]
    Done,
    Fleet(Box<FleetDiff>),
    NotFound,
    Refused(Problems),
    /// The query as it was put, which a later change may already have replaced.
    Query {
        id: QueryId,
        since: Option<Time>,
    },
}

/// Hand each one to [`super::Gate::applied`], in order, if this root leads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Applied {
    /// For [`Command::Admin`].
    pub outcome: Outcome,
    pub(crate) mail: Vec<(LinkId, Mail)>,
    pub(crate) ticked: bool,
    /// Its mail is the syncs that follow an operator's change.
    pub(crate) administered: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Mail {
    Send(RootToHub),
    Acknowledge { applied: (u64, u64), now: bool },
    Refund(u64),
    Close,
}

/// A query's text has fields of no fixed type, which postcard cannot hold.
mod as_json {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use tiertrack_query::QueryText;

    pub fn serialize<S: Serializer>(text: &QueryText, serializer: S) -> Result<S::Ok, S::Error> {
        serde_json::to_string(text).map_err(serde::ser::Error::custom)?.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<QueryText, D::Error> {
        serde_json::from_str(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
