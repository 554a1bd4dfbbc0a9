//! The entries of the root's replicated log, and what applying one yields.

use serde::{Deserialize, Serialize};
use tiertrack_query::{
    Catalog, DepotId, Fleet, FleetDiff, FleetPatch, HubId, Problems, QueryId, QueryText, RuleId, RuleText, Time,
    Version,
};

use super::state::budget::Grant;
use super::state::configs::Draft;
use super::{Acknowledgement, ExcursionId, LeaderClock};
use tiertrack_protocol::history::{Block, Head, Revocations, as_json};
use tiertrack_protocol::inquiry::{Question, Responses};
use tiertrack_protocol::message::HubToRoot;
use tiertrack_protocol::pending::{Chosen, PendingAction};
use tiertrack_protocol::time::{Duration, Mono, Wall};
use tiertrack_protocol::{Conn, Token, Tuning};

/// Names one run of one root's [`super::Sessions`]. It is random.
pub type RootId = u64;

/// Names one connection from a hub, across all roots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkId {
    pub root: RootId,
    pub conn: Conn,
}

/// Round-trips through postcard. It carries every time and random number that applying it needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Founds the network. Does nothing if it is founded already.
    Found {
        catalog: Box<Catalog>,
        tuning: Tuning,
        admin: tiertrack_protocol::TokenHash,
        time: Time,
    },
    Admin {
        who: String,
        time: Time,
        change: Change,
    },
    /// From the leader, which is `root`, every [`tiertrack_protocol::timing::TICK`]. It `is_behind` if its earlier ticks are still waiting.
    Tick {
        clock: LeaderClock,
        root: RootId,
        time: Time,
        is_behind: bool,
        /// The roots have yet to choose a time, so `time` is only carried on from when they last ran.
        #[serde(default)]
        lacks_time: bool,
    },
    /// Something has happened on one of a root's links. The leader's `clock` read at least this much by then.
    Link {
        root: RootId,
        clock: LeaderClock,
        event: Forwarded,
    },
    /// The leader has stopped hearing from a root.
    RootLost(RootId),
    Alarms(super::Verdicts),
    Registry(super::RegistryChange),
    Delivered(super::Delivered),
    /// What an operator asked for. It is made only if its token is still good, and, if it was tried out first, only if the
    /// catalog still has the version that it was tried on.
    Vetted {
        token: tiertrack_protocol::TokenHash,
        tried_on: Option<Version>,
        command: Box<Command>,
        /// For the audit log. It may be empty.
        #[serde(default)]
        reason: String,
    },
    /// From the leader, when most roots' clocks have called for a step, or the roots had no time. See [`crate::Timekeeper`].
    SetTime(Time),
    /// [`Command::HistoryOf`], as release 0.4.0 logged it.
    History(Vec<Block>),
    /// One of the [`Command::founding_parts`].
    FoundingPart {
        number: usize,
        is_last: bool,
        bytes: std::sync::Arc<[u8]>,
    },
    /// In a log of release 0.5.0: blocks from a root's file of the catalog's history.
    HistoryOf(Head, Vec<Block>),
    /// One of so many `roots` has had made again all that its file revokes.
    HistoryShown {
        root: String,
        file: super::Testimony,
        roots: usize,
    },
    Vault(crate::vault::VaultStep),
    /// A root's file of the catalog's history has entries that the state lacks.
    LongerHistory(Head),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forwarded {
    /// Counts from one for each root.
    pub number: u64,
    pub hub: HubId,
    pub conn: Conn,
    /// The IP bytes that the hub has sent on the link since its last event: those that it had credit for, and its
    /// handshake, pings and acknowledgements.
    pub on_credit: u32,
    /// It is below zero where the kernel's count has shown earlier estimates to be too high.
    pub overhead: i32,
    pub event: LinkEvent,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LinkEvent {
    /// A message, its cost in IP bytes, and for a report, at most how long it was on its way. It `is_timely` unless a root
    /// may have kept it or its hub waiting.
    Heard {
        message: HubToRoot,
        /// They stand for more members of a report.
        #[serde(default)]
        steps: Vec<crate::steps::Step>,
        cost: u32,
        transit: Duration,
        is_timely: bool,
    },
    /// The hub has had credit, and has said nothing for longer than a working hub would.
    Silent,
    /// Only bytes.
    Metered,
    Closed,
    /// An operator at this root has a question for the hub's depots, wherever its link is.
    Ask {
        id: u64,
        question: Question,
        depots: Vec<DepotId>,
        #[serde(default)]
        only: tiertrack_protocol::Selector,
    },
    /// It is of no hub of the fleet, and no link.
    Outsider(Box<crate::state::restore::Proof>),
    /// A hub of this name has dialled, and is not in the fleet.
    TurnedAway(String),
    /// As [`LinkEvent::Ask`], of the hub's copy.
    AskCopy {
        id: u64,
        question: Question,
        tails: Vec<tiertrack_protocol::unarchived::Tail>,
    },
}

impl Command {
    /// This command, without the conditions that [`Command::Vetted`] puts on it.
    pub fn inner(&self) -> &Command {
        if let Command::Vetted { command, .. } = self { command } else { self }
    }

    pub fn inner_mut(&mut self) -> &mut Command {
        if let Command::Vetted { command, .. } = self { command } else { self }
    }

    /// The message from a hub, if this is one.
    pub fn message(&self) -> Option<&HubToRoot> {
        match self {
            Command::Link { event: Forwarded { event: LinkEvent::Heard { message, .. }, .. }, .. } => Some(message),
            _ => None,
        }
    }

    /// Whether nobody is waiting for its result. The first report of a generation may be the end of a recovery.
    pub fn is_routine(&self) -> bool {
        match self.message() {
            Some(HubToRoot::Report(report)) => report.seq > 1 && !report.ack_now,
            Some(HubToRoot::Presence(changes)) => {
                changes.iter().all(|it| it.link.is_none_or(|it| it.request.is_none()))
            }
            Some(message) => matches!(message, HubToRoot::Idle(_) | HubToRoot::Hears(_) | HubToRoot::Facts(_)),
            None => match self {
                // A hub that has spent credit may be waiting for more.
                Command::Link { event, .. } => matches!(event.event, LinkEvent::Metered) && event.on_credit == 0,
                command => matches!(command, Command::Tick { .. } | Command::Delivered(_) | Command::Alarms(_)),
            },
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
    PutRule {
        name: String,
        text: RuleText,
    },
    DeleteRule {
        name: String,
    },
    Acknowledge {
        ids: Vec<ExcursionId>,
        note: String,
        /// As in a [`tiertrack_protocol::notes::GivenNote`].
        seen_at: Option<Time>,
    },
    /// What a root knows to have been revoked, though the history lacks it.
    RevokeAgain(Revocations),
    /// Accepts an epoch. After a migration, answers at once though depots have yet to send again what had been covered.
    CallItARestore,
    /// A [`Change::Maintain`] in a log of release 0.4.0, whose hubs have a history without it.
    Maintenance(crate::Maintenance),
    /// Wait no longer for what these hubs have of the catalog's history.
    GiveUpOnHubs(Vec<String>),
    /// Makes this root's system clock the network's time. The command is dated by that clock.
    AcceptClock {
        root: String,
    },
    /// Records that a depot is about to be told to accept or discard some pending readings.
    SettlePending {
        depot: String,
        action: PendingAction,
        chosen: Chosen<String>,
    },
    PatchFleet(Box<FleetPatch>),
    Maintain(crate::Maintenance),
    /// Take changes that the release before the upgrade could not read.
    NoGoingBack,
    /// Ask for no signature on what was logged by this time.
    BelieveUnsignedTo(Time),
}

impl Change {
    pub fn is_of_the_fleet(&self) -> bool {
        matches!(self, Change::ApplyFleet(_) | Change::PatchFleet(_))
    }

    /// Whether its time decides, for good, which readings are counted or watched.
    pub fn needs_true_time(&self) -> bool {
        match self {
            Change::PutQuery { text, .. } => text.every.is_some(),
            change => matches!(change, Change::PutRule { .. } | Change::DeleteRule { .. }),
        }
    }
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
    /// The same for a rule.
    Rule {
        id: RuleId,
        since: Option<Time>,
    },
    /// That of the first excursion that was named.
    Acknowledged(Acknowledgement),
    /// Its token has ended or been revoked since the request began.
    Unauthorized,
    /// Another change has been made since it was tried out.
    Overtaken,
    /// These hubs may have changes that the roots lack, so no other can be made yet.
    Awaiting(Vec<String>),
    /// This many pending readings were given up with no word from their depot.
    WrittenOff(u32),
    /// The release before the upgrade could not read it, and the operator may yet go back to that.
    MayGoBack,
}

/// Every root hands each one to [`super::Sessions::applied`], in order.
#[derive(Clone, Debug, Default)]
pub struct Applied {
    /// For [`Command::Admin`].
    pub outcome: Outcome,
    /// The state's version afterwards.
    pub(crate) version: u64,
    pub(crate) vault: (crate::vault::Position, crate::vault::Standing, crate::vault::Title),
    /// The hubs that are sent a packet at once, until credit has been put in it.
    pub(crate) addressed: std::collections::BTreeSet<HubId>,
    pub(crate) mail: Vec<(LinkId, Mail)>,
    pub(crate) ticked: Option<LeaderClock>,
    /// How many hubs the fleet had at that tick.
    pub(crate) hubs: usize,
    pub(crate) time_set: Option<TimeSet>,
    /// The number of a root's event that has been applied, or a root whose links the state no longer knows.
    pub(crate) heard: Option<(RootId, u64)>,
    pub(crate) disowned: Option<RootId>,
    /// A hub's answer to the inquiry with this id.
    pub(crate) responses: Option<(u64, HubId, Responses)>,
    /// A hub's system clock unless that is right, and the leader's monotonic one when that arrived.
    pub(crate) wall_clock: Option<(HubId, Option<Wall>, Mono)>,
}

#[derive(Clone, Debug)]
pub(crate) struct TimeSet {
    pub time: Time,
    /// The root whose clock an operator has accepted.
    pub accepted_from: Option<String>,
}

#[derive(Clone, Debug)]
pub(crate) enum Mail {
    Send(Draft),
    Acknowledge {
        applied: (u64, u64),
        now: bool,
        /// The hub is to hear as soon as there is budget to spare. A backlog's pieces wait for bulk instead.
        awaits_spare: bool,
    },
    Credit(Grant),
    /// The hub has so many blocks of the history, and is to be sent the rest as it grows. With `None` it is to be left with its own.
    History(Option<usize>),
    Close,
}
