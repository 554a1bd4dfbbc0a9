//! What nodes say to each other. Values here are absolute; [`crate::wire`] makes them small.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Allowance, Cell, DepotId, MeasureNo, Millis, SensorNo, Spans, Time};

use crate::inquiry::{Question, Sample, Testimony};
use crate::{Changes, Charter, Cursor, Digest, Horizon, Silence, Silent, Tracks, Tuning};

/// The depots that one run of one hub speaks for, or one parked depot. Never reused.
pub type CohortId = u64;

/// Random, and new at every start of a depot. It tells a depot from a running copy of its disk.
pub type ProcessId = u32;

/// How often the leader speaks. Each time costs the hub an acknowledgement.
pub(crate) const ROOT_PULSE: Millis = 4000;

/// The unit of [`MemberReport::age`].
pub const AGE_UNIT: Millis = 200;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every message is a report")]
pub enum DepotToHub {
    /// `guest` if this is not the depot's home.
    Hello {
        charter: Option<Digest>,
        guest: bool,
        process: ProcessId,
    },
    /// Answers a welcome: the depot's exact state at that cursor, but for what the welcome gave. Reports carry on from it.
    /// Answered with a pulse.
    Opening {
        session: u32,
        values: Spans<MeasureNo>,
        silent: Silent,
    },
    /// Answers a welcome: that cursor is not a place in this log.
    Lost {
        session: u32,
    },
    Report(DepotReport),
    Tell {
        id: u64,
        samples: Vec<Sample>,
        truncated: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DepotReport {
    pub cursor: Cursor,
    /// A lower bound on the hub's clock when the cursor was sealed.
    pub confirmed: Millis,
    /// How far to extrapolate before applying `changes`.
    pub beats: u32,
    pub changes: Changes<MeasureNo>,
    /// Exact additions to ended windows since the last cursor.
    pub entries: Spans<MeasureNo>,
    pub silent: Vec<(SensorNo, Option<Silence>)>,
    /// The number of the loan that these intervals honour.
    pub loan: u32,
    /// One step of a long catch-up. The next waits for a pulse without `hold`.
    pub behind: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HubToDepot {
    /// Restart from this cursor, with nothing lent. It may come at any time.
    Welcome(Box<Welcome>),
    Pulse(HubPulse),
    /// New slices for some measures, in order.
    Lend {
        number: u32,
        slices: Vec<(MeasureNo, Allowance)>,
    },
    /// Report without waiting for the beat.
    Hurry,
    /// The depot's home has been healthy for a while.
    GoHome(Home),
    Ask {
        id: u64,
        question: Question,
    },
    /// Another process is reporting under this depot's name. The link is then closed.
    Copy,
    /// In place of a welcome: the root says that this depot has been retired from the fleet.
    Retired,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Welcome {
    pub session: u32,
    pub cursor: Cursor,
    /// The root knows that the depot lost its disk, and no older report can move `cursor` any more.
    pub frozen: bool,
    /// The intervals that the root keeps for this depot alone, at `cursor`. If the depot chose new ones instead, nearly
    /// all of them would have to go up to the root again.
    pub direct: Spans<MeasureNo>,
    /// Left out if the depot has it.
    pub charter: Option<Arc<Charter>>,
    pub home: Home,
    pub tuning: Tuning,
    /// As in the hub's last [`Sync`].
    pub lineage: u64,
    /// How long ago the hello came. The rest of the depot's wait was spent on the way, and `pulse` is no older than that.
    pub waited: Millis,
    pub pulse: HubPulse,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    pub name: String,
    pub address: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HubPulse {
    /// The hub's monotonic clock. Beats fall on its multiples of [`Tuning::beat`].
    pub clock: Millis,
    /// The root's wall time less `clock`, if the hub has a root.
    pub wall_offset: Option<Millis>,
    /// The root durably covers the depot to this time.
    pub confirmed: Time,
    /// Do not report until a pulse says otherwise.
    pub hold: bool,
    /// The hub has had no root for a while, so look for another.
    pub adrift: bool,
    /// Reports keep arriving late, here or at the root, so look for a quicker hub.
    pub slow: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HubToRoot {
    /// `run` is random, and names this run of the hub. Answered with a sync, once this root leads.
    Hello {
        run: u64,
    },
    /// Answered with places.
    Lookup(Vec<Lookup>),
    /// Each is taken or refused on its own. Answered with a sync, which shows which.
    Adopt(Vec<Adoption>),
    Report(HubReport),
    /// This and a claim may pass messages that are waiting.
    Throttled(bool),
    /// Dials and handshakes, which the leader does not see, have cost this many more bytes. Zero only tries the link.
    Claim(u64),
    Tell {
        id: u64,
        testimony: Testimony,
    },
    /// Depots are waiting at this hub, which cannot afford to look them up.
    Waiting(Initials),
    /// The hub has its members' charters from before this link, and this is their joint digest. Answered
    /// with [`RootToHub::Held`].
    Holding(Digest),
    /// The hub's own wall clock, in answer to a pulse with [`RootPulse::NO_TIME`].
    WallClock(Time),
}

/// Any number of names in a few bytes: each sets one bit, which other names share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Initials([u8; 15]);

impl Initials {
    pub(crate) fn with(mut self, name: &str) -> Initials {
        let hash = name.bytes().fold(0, |hash, byte| (hash * 10 + usize::from(byte)) % 113);
        self.0[hash / 8] |= 1 << (hash % 8);
        self
    }

    pub(crate) fn may_have(self, name: &str) -> bool {
        self.with(name) == self
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lookup {
    pub name: String,
    /// The charter that the hub has for it.
    pub charter: Option<Digest>,
    /// The depot says that the cursor at this time is not in its log.
    pub lost_at: Option<Time>,
    /// `None` if the hub wants only the charter of a member.
    pub applicant: Option<Applicant>,
}

/// A process that has said hello to a hub, and asks to speak for a depot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applicant {
    pub process: ProcessId,
    /// The depot is the hub's member, and the process that was reporting has no link to it any more.
    pub is_alone: bool,
}

/// The root's answer to an [`Applicant`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Admitted,
    /// Another process has reported lately, and may still be running. Ask again.
    Wait,
    /// Both have been running at once, and the other keeps its place.
    Copy,
}

/// Moves depots out of one cohort and into the sender's, at the cursors that the root already has.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Adoption {
    pub from: Option<CohortId>,
    /// Each depot, and the time of the cursor that it was looked up at.
    pub depots: Vec<(DepotId, Time)>,
    /// Their exact values there, merged. Not needed if nobody stays behind.
    pub values: Option<Spans<Cell>>,
}

/// Applied whole or not at all, and only as the next in its term, because entries add.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HubReport {
    pub term: u64,
    /// Counts from one in each term.
    pub seq: u64,
    /// A lower bound on the root's monotonic clock when this was made.
    pub stamp: Millis,
    /// How far to extrapolate before applying `changes`.
    pub beats: u32,
    /// The members with news, in order.
    pub members: Vec<MemberReport>,
    pub changes: Changes<Cell>,
    pub entries: Spans<Cell>,
    /// Absent members, each leaving with these intervals for a cohort of its own. Answered with a sync.
    pub parked: Vec<(DepotId, Spans<MeasureNo>)>,
    /// The newest grant that the hub and all its members are within.
    pub grant: u64,
    /// Somebody is waiting for the acknowledgement.
    pub ack_now: bool,
}

impl HubReport {
    /// Says the same of every member, with ages that count from about `now` on the root's clock. A report that waited for
    /// budget, or on the way, would otherwise make its depots seem current.
    pub(crate) fn redate(&mut self, now: Millis) {
        let late = u8::try_from(now.saturating_sub(self.stamp).max(0) / AGE_UNIT).unwrap_or(u8::MAX);
        self.stamp += Millis::from(late) * AGE_UNIT;
        self.members.iter_mut().for_each(|member| member.age = member.age.saturating_add(late));
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemberReport {
    pub depot: DepotId,
    pub cursor: Cursor,
    /// It confirmed in no more than this many [`AGE_UNIT`]s before the report's stamp.
    pub age: u8,
    /// Its maxima and minima over `latest`, where those are kept per depot.
    pub direct: Changes<MeasureNo>,
    pub silent: Vec<(SensorNo, Option<Silence>)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RootToHub {
    /// The hub is revoked or not in the fleet.
    Refused,
    /// The pool has paid for this many of the bytes just sent.
    Refund(u64),
    Sync(Box<Sync>),
    /// `None` for a depot that is not in the fleet.
    Places(Vec<(String, Option<Place>)>),
    /// `urgent` if a row is held, or is about to be, until the hub narrows.
    Grants {
        number: u64,
        grants: Vec<(Cell, Allowance)>,
        urgent: bool,
    },
    Pulse(RootPulse),
    Ask {
        id: u64,
        question: Question,
        depots: Vec<DepotId>,
    },
    /// Those of the charters that the hub is holding which the root has too. The next ones come as changes to these.
    Held(Vec<(DepotId, Arc<Charter>)>),
}

/// The root's whole copy of a cohort, in a term never used before. It voids every report in flight, and the hub carries
/// on from it. Bytes from the root cost only acknowledgements, so this spares the hub ever sending a full report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sync {
    pub term: u64,
    /// It is the answer to an adoption.
    pub answers: bool,
    pub tuning: Tuning,
    /// It changes when the roots are restored from a backup or start anew. Only then can a layout lose sensors.
    pub lineage: u64,
    pub horizon: Horizon,
    pub members: BTreeMap<DepotId, Membership>,
    pub tracks: Tracks<Cell>,
    pub grant: u64,
    pub grants: BTreeMap<Cell, Allowance>,
    /// Bytes a second, over any minute.
    pub budget: u64,
    /// What this hub sent in the last minute and was not refunded, as age and bytes, in case it has restarted and forgotten.
    pub spent: Vec<(Millis, u64)>,
    /// What the root believes, which outlasts a link.
    pub throttled: bool,
    /// Serial numbers of revoked certificates.
    pub revoked: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Membership {
    pub standing: Standing,
    pub charter: Digest,
    /// That charter is in the next message, and need not be asked for.
    pub charter_follows: bool,
    /// It has lost its disk or left the fleet, so park it.
    pub evicted: bool,
    /// No report of it has come through this hub yet.
    pub is_new: bool,
}

/// What the root keeps for one depot by itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    pub cursor: Cursor,
    pub direct: Tracks<MeasureNo>,
    pub silent: Silent,
}

impl Standing {
    pub(crate) fn at(cursor: Cursor) -> Standing {
        Standing { cursor, direct: Tracks::default(), silent: Silent::default() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Place {
    /// If the lookup had an applicant. Unless that is admitted, the other fields say nothing.
    pub verdict: Option<(ProcessId, Verdict)>,
    pub depot: DepotId,
    pub cohort: Option<CohortId>,
    /// How many depots are in that cohort, or with no cohort, have the same home. They may be about to arrive too.
    pub peers: u32,
    pub cursor: Cursor,
    pub frozen: bool,
    pub direct: Spans<MeasureNo>,
    pub home: Home,
    pub digest: Digest,
    /// It has left the fleet, and the other fields mean nothing. A name that the root never knew has no place at all.
    pub retired: bool,
    /// Left out if the hub has it.
    pub charter: Option<Arc<Charter>>,
}

impl RootPulse {
    /// The root doubts its own clock, and asks for the hub's.
    pub const NO_TIME: Time = -1;
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RootPulse {
    /// The monotonic clock of the root at this end of the connection.
    pub clock: Millis,
    /// Its wall time, or [`RootPulse::NO_TIME`].
    pub wall: Time,
    /// Reports up to this term and sequence number are durable.
    pub applied: (u64, u64),
    /// This hub's reports keep arriving late.
    pub slow: bool,
    /// The pool has plenty left, so whatever the hub sends will soon be refunded.
    pub ample: bool,
    pub strain: Strain,
    /// Members whose homes are ready to have them back.
    pub recall: Vec<(Home, Vec<DepotId>)>,
}

/// What a hub must give up, because hubs together are near the limit. Each includes the last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Strain {
    #[default]
    Easy,
    /// What can wait for the beat must.
    Thrifty,
    /// Every other beat goes unreported. The hub is then throttled, but its depots are not stale.
    Halved,
}
