//! What nodes say to each other. Values here are absolute; [`crate::wire`] makes them small.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_query::{
    Allowance, Amendment, Cell, DepotId, ExcursionEvent, Extract, Mark, MeasureNo, QueryId, SensorNo, Spans, Time,
    Version,
};
use tiertrack_records::fetch::{Answer, Ask, TotalsId, TotalsPart};
pub use tiertrack_series::{Arrival, Moves};

use crate::amendment::{Amend, ConfigAmendment};
use crate::archival::{Archived, Legend, Supplied};
use crate::credit::Spacing;
use crate::cursor::LostRange;
use crate::enrolment::{self, NodeFacts, RequestId};
use crate::history::{Block, Head};
use crate::inquiry::{Question, Responses, Sample};
use crate::pending::PendingList;
use crate::rejections::Rejections;
use crate::relay::{CoveredLog, Relayed};
use crate::signing::Signature;
use crate::time::{ClockOffset, Duration, Mono, Wall};
use crate::warrant::{Lead, Mandate, Nonce, Warrant};
use crate::{Changes, Cursor, DepotConfig, Digest, Horizon, Intervals, Renumbering, Silence, Silent, Token, Tuning};

/// The depots that one run of one hub speaks for, or one parked depot. Never reused.
pub type CohortId = u64;

/// Random, and new at every start of a depot. It tells a depot from a running copy of its disk.
pub type ProcessId = u32;

/// The unit of [`MemberReport::age`].
pub const AGE_UNIT: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every message is a report")]
pub enum DepotToHub {
    /// The first message on a link. `rank` is the hub's place in the depot's list, with its home at zero. Of two links
    /// from one process, the one with the greater `serial` is the newer. Answered with a heartbeat.
    Hello {
        process: ProcessId,
        serial: u64,
        rank: u8,
        need: Need,
        /// As in [`Applicant`].
        has_waiting: bool,
    },
    /// The link is idle, and any session up to this one is over. Answered with a heartbeat.
    Ping {
        session: u32,
        need: Need,
    },
    /// The session goes on, though the depot has nothing that it may report, or is still fetching what it needs to answer its welcome.
    /// Answered with a heartbeat.
    Alive,
    /// Answers a welcome: the depot's exact state at that cursor, but for what the welcome gave. Reports carry on from it.
    /// Answered with a heartbeat.
    Opening {
        session: u32,
        values: Spans<MeasureNo>,
        silent: Silent,
    },
    /// Answers a welcome: nobody in reach has the log that the values at that cursor depend on. The root then makes a break.
    Lost {
        session: u32,
    },
    Report(DepotReport),
    Tell {
        id: u64,
        samples: Vec<Sample>,
        /// There were more. Or, of a history, the log no longer has all of its period.
        truncated: bool,
    },
    /// Answers [`Question::Rejections`].
    Rejections {
        id: u64,
        rejections: Rejections,
    },
    /// Answers [`HubToDepot::WantForArchive`].
    ForArchive(Supplied),
    /// Part of the next report, which is a backlog that the hub should stage. It comes `after` so many of its entries and
    /// events. Answered with [`HubToDepot::NextPiece`] and a heartbeat.
    Piece {
        after: u32,
        entries: Spans<MeasureNo>,
        excursions: Vec<ExcursionEvent>,
    },
    /// Answers a welcome: its config does not account for the sensors that this depot has.
    Held {
        session: u32,
    },
    /// Answers [`HubToDepot::Challenge`], with its time.
    Echo(Mono),
    /// Answers [`HubToDepot::Retired`], with the log time of its last reading, or one past the cursor if that is of another log.
    LoggedTo(Time),
    /// Answers [`HubToDepot::WantRecords`], with as much of the start of that as its link carries in about half a second.
    Records(Extract),
    /// Comes just before an opening, if the hub has an archive. It may come again.
    Legend(Legend),
    Relayed(Relayed),
    /// Answers [`Question::Pending`].
    Pending {
        id: u64,
        list: PendingList,
    },
    /// On any link. Answered with [`HubToDepot::Fetched`].
    Fetch(Fetch),
    /// Answers [`HubToDepot::WantTotals`].
    Totals(TotalsPart),
    /// A gap in its log has been filled, so it may have what it could not give before.
    MoreRecords,
    /// On any link. Answered with [`HubToDepot::Warrant`], once a root has.
    WantWarrant(Nonce),
    /// Follows a welcome, if the depot's log may be ahead of the roots' time.
    Lead(Lead),
    /// Repeated while it holds a welcome for them. Answered with [`HubToDepot::Excused`], if the root excuses any.
    Awaiting(crate::fetch::Awaited),
    /// While it holds its reports, or has long had no session: an excursion should page once it is covered to this log time.
    Unlisted(Time),
    /// It has totals with the past of the query that was born in this version, and reports none of that until they are taken. Repeated
    /// at each beat.
    OffersTotals(tiertrack_query::Version),
    /// Answers [`HubToDepot::Amend`]: all that follows is under that config. A new fleet's legend comes just before it.
    Amended,
}

/// Asks for part of what is held under the depot's own name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    pub id: u32,
    pub ask: Ask,
    /// About how much of an answer its link can take.
    pub bytes: u16,
}

/// The records with `after < logged_at <= to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    pub after: Time,
    pub to: Time,
    /// Those whose marks count no more than this are left out. It carries on from an extract that ended within a log time.
    pub skip: u64,
}

/// What a depot wants of the hub at the other end of an idle link. The digest is of the config that it has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    /// Nothing, unless the root moves it here.
    #[default]
    Standby,
    /// It has no hub that works.
    Seeking(Option<Digest>),
    /// It was called, and is ready to come.
    Called(Option<Digest>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DepotReport {
    pub cursor: Cursor,
    /// A lower bound on the hub's clock when the cursor was sealed.
    pub confirmed: Mono,
    /// How far to extrapolate before applying `changes`.
    pub beats: u32,
    pub changes: Changes<MeasureNo>,
    /// Exact additions to ended windows since the last cursor.
    pub entries: Spans<MeasureNo>,
    /// Those that incur or pay its [debt](crate::debt). They are for tumbling windows alone, as `entries` of an owed window are for sliding ones.
    pub paid: Spans<MeasureNo>,
    /// Up to so many of its events pay that too.
    pub paid_events: u32,
    /// The depot is ready to pay more, if it is given leave. This is how many runs would be next, or else how many entries are left.
    pub offer: Option<u32>,
    /// What has happened since the last cursor.
    pub excursions: Vec<ExcursionEvent>,
    pub silent: Vec<(SensorNo, Option<Silence>)>,
    /// The number of the loan that these intervals honour.
    pub loan: u32,
    /// One step of a long catch-up. The next waits for a heartbeat without `hold`.
    pub behind: bool,
    /// Answer with a heartbeat.
    pub wants_heartbeat: bool,
    /// What was found destroyed since the last cursor, before it could count.
    pub lost: Vec<LostRange>,
    /// The last mark of each boot that another has followed since the last cursor.
    pub boot_ends: Vec<Mark>,
    /// All since the last cursor. `None` if they would have held the report up, and the hub must then ask for them.
    pub records: Option<Extract>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HubToDepot {
    /// Restart from this cursor, with nothing lent. It may come at any time.
    Welcome(Box<Welcome>),
    Heartbeat(HubHeartbeat),
    /// New slices for some measures, in order.
    Lend {
        number: u32,
        slices: Vec<(MeasureNo, Allowance)>,
    },
    /// Report without waiting for the beat. A quiet depot reports at the next beat.
    Hurry,
    /// The root would move the depot to this hub, if the link works. Answered with a ping.
    Call,
    /// The root has lost sight of one of the depot's idle links, or would like one to this home. Try them all.
    CheckLinks(Option<Home>),
    /// The depot is no longer this hub's member, so its session is over.
    Released,
    Ask {
        id: u64,
        question: Question,
        /// The answer leaves out what was logged under other labels.
        only: crate::Selector,
        /// If the question changes anything.
        mandate: Option<Mandate>,
    },
    /// Another process has this depot's place, until its turn is over. The link is then closed.
    Copy,
    /// In place of a welcome: the root says that this depot has been retired from the fleet, and is covered up to this cursor.
    Retired(Box<Cursor>, Option<Arc<Warrant>>),
    Archived(Archived),
    /// Follows [`HubToDepot::Retired`]: pieces will be asked for, up to the root's last cursor.
    Drain {
        cursor: Box<Cursor>,
        /// As in the root's [`Drain`].
        sensors: Arc<[String]>,
    },
    NextPiece,
    /// The report that ends at this log time, and was `behind`, has come. Heartbeats from now on say whether to hold after it.
    Taken(Time),
    /// Another process has this depot's name. Show that this one is still running at this time on the hub's clock.
    Challenge(Mono),
    /// Answered with one [`DepotToHub::Records`], on any link. It replaces any that has yet to be, and a welcome cancels it.
    WantRecords(Wanted),
    /// The same for the archive, which does not wait for the copy's asks.
    WantForArchive(Wanted),
    /// For new totals, or for those with this id from this offset.
    WantTotals(Option<(TotalsId, u32)>),
    Fetched {
        id: u32,
        answer: Answer,
    },
    /// More may be within this hub's reach than when the depot last fetched from it.
    MoreCopies,
    /// A root has signed it, unless it is the hub's own word that it could not deliver another.
    Relayed(Relayed, Option<Signature>),
    /// Answers [`DepotToHub::WantWarrant`]. A heartbeat follows.
    Warrant(Arc<Warrant>),
    /// As in [`RootToHub::Excused`].
    Excused(crate::fetch::Excuse),
    /// Answers [`DepotToHub::OffersTotals`], once it has those or will not take them.
    TotalsTaken(tiertrack_query::Version),
    /// Go on with the session under a new config. A depot that cannot answers with a ping.
    Amend(Box<Amend>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Welcome {
    pub session: u32,
    pub cursor: Cursor,
    /// The intervals that the root keeps for this depot alone, at `cursor`. If the depot chose new ones instead, nearly
    /// all of them would have to go up to the root again.
    pub per_depot: Spans<MeasureNo>,
    /// Of the config to report under. A depot that lacks it answers with a ping.
    pub digest: Digest,
    /// Left out if the depot is thought to have it.
    pub config: Option<Arc<DepotConfig>>,
    pub home: Home,
    pub tuning: Tuning,
    /// As in the hub's last [`Sync`].
    pub restore_id: u64,
    pub has_archive: bool,
    pub heartbeat: HubHeartbeat,
    pub received: Option<Received>,
    /// The hub is staging a backlog of this depot's, which would have to be sent again to another.
    pub is_staging: bool,
    /// As in the [`Place`].
    pub came_through: Option<String>,
    /// The root has not been told of the cursor's `reset_at`, so a later one must not take its place.
    pub has_untold_reset: bool,
    /// As in the [`Place`].
    pub boot_ends: Vec<Mark>,
    /// As in the [`Place`].
    pub release: Option<crate::CoveredRelease>,
    /// As in the [`Place`]. A first report that ends just there makes the same backlog again.
    pub staged_through: Option<Time>,
    /// As in the [`Place`].
    pub latest_from: tiertrack_query::Version,
    /// For the config and `restore_id`.
    pub warrant: Option<Arc<Warrant>>,
}

/// The start of a backlog that the depot was sending when its last session ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Received {
    pub items: usize,
    pub digest: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    pub name: String,
    pub address: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HubHeartbeat {
    /// The hub's monotonic clock. Beats fall on its multiples of [`Tuning::beat`].
    pub clock: Mono,
    /// The root's wall time less `clock`, if the hub has a root.
    pub wall_offset: Option<ClockOffset>,
    /// The root durably covers the depot to this time.
    pub confirmed: Time,
    /// Do not report until a heartbeat says otherwise.
    pub hold: bool,
    /// The hub has had no root for a while, so look for another.
    pub no_root: bool,
    /// How much of a new query's past the depot may send. It says nothing of other queries.
    pub may_fill: tiertrack_query::Filled,
    pub may_pay: Option<crate::debt::Grant>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HubToRoot {
    /// The first message on a link. `run` is random, and names this run of the hub. It is also a ping.
    Hello {
        run: u64,
        seeking: Option<u64>,
    },
    /// Answered with a heartbeat, by whichever root it reaches. A hub that has no link that works is `seeking`, and gives the
    /// last generation that it knows of. The root makes a link active by sending a sync on it.
    Ping {
        seeking: Option<u64>,
    },
    /// Answers a link's first sync, with what was left of the credit on the last link.
    Resumed {
        unspent: u64,
        /// If the roots have been restored or founded anew, what their predecessors last said, and how long ago.
        before: Option<(Usage, Duration)>,
        /// As in [`HubToRoot::Elapsed`].
        elapsed: Option<(Mono, Duration)>,
    },
    /// The next message costs this much, which is more than the hub's balance.
    Want(u64),
    /// These depots are asking for places, behind a message that is waiting for credit.
    Unheard(NameFilter),
    /// These members confirmed excursions at these log times, and the report of that is waiting for credit.
    Unlisted(Vec<(DepotId, Time)>),
    /// Changes to the depots that have links to this hub, and are not its members.
    Presence(Vec<Presence>),
    /// Asks for these members' configs. Answered with places.
    Fetch(Vec<DepotId>),
    /// Each is taken or refused on its own. Answered with a sync, which shows which.
    Adopt(Vec<Adoption>),
    Report(HubReport),
    /// The hub's own wall clock, while it is far from the roots' time or they have [none](RootHeartbeat::NO_TIME). `None` says that it
    /// agrees again. That is said only once, and a reading that was delayed would pass for a slow clock.
    WallClock(Option<Wall>),
    /// This other hub, which the sender watches, has fallen silent.
    Suspect(String),
    /// A beat has passed with nothing that can be reported. The stamp is as in a report, if the hub knows it yet.
    Idle(Option<Mono>),
    Tell {
        id: u64,
        responses: Responses,
    },
    /// Joins and renewals. The root at this link answers them itself.
    Enrol(Vec<(RequestId, enrolment::Request)>),
    /// What this hub and the depots that dialled it run, by name.
    Facts(Vec<(String, NodeFacts)>),
    /// The answer to [`RootToHub::CheckLinks`], if the processes that reported for these members have hung up.
    Gone(Vec<DepotId>),
    /// The id of this hub's archive, for roots that know of none. Answered with the one that they keep, once they have chosen.
    OfferArchive(u64),
    /// A retired depot is archived to this time, but for anything that it has lost between those two.
    Drained {
        depot: DepotId,
        to: Time,
        lost: Option<(Time, Time)>,
    },
    /// All the depots that the hub has welcomed and hears, though they are not confirming in. It stands until the next on this link.
    Hears(Vec<DepotId>),
    /// Pairs of processes that the hub has heard running at once, by their depot's name.
    BothRunning(Vec<(String, [ProcessId; 2])>),
    /// These depots have answered the configs with these tags with [`DepotToHub::Held`].
    Held(Vec<(DepotId, u16)>),
    /// Comes just before [`HubToRoot::Resumed`], unless the hub has the very history that the sync named.
    HasHistory(Head),
    /// Answers [`RootToHub::WantHistory`] and [`RootToHub::WantProof`].
    History(Vec<Block>),
    /// The budget's clock has fallen behind since a heartbeat gave this reading of it, so long ago.
    Elapsed(Mono, Duration),
    /// The hub cannot carry on with the cohort that it was synced, and has dropped its members. Answered with the sync of a new one.
    Afresh,
    /// The archive has the moves up to this version of the fleet.
    MovesStored {
        fleet: Version,
        /// The archive had moves already, and these came without the homes of all sensors.
        lacks_homes: bool,
    },
    /// Answers [`RootToHub::WantValues`], with what an opening at the cursor of this time has, under the config of this digest.
    Values {
        depot: DepotId,
        time: Time,
        digest: Digest,
        values: Spans<MeasureNo>,
    },
    /// As in [`DepotToHub::LoggedTo`].
    LoggedTo(DepotId, Time),
    /// Each after the depot that it is from.
    Relayed(Vec<(DepotId, Relayed)>),
    /// For the depots with these names. Answered with [`RootToHub::Warrants`].
    WantWarrants(BTreeMap<String, Nonce>),
    /// Of the depot with this name. It comes before any cursor that needs it.
    Lead(String, Lead),
    /// The same as [`HubToRoot::OfferArchive`], from a hub that has a URL for it.
    OfferArchiveAt(u64, String),
    /// The archive has readings and no fleet, as when it has been started again.
    ArchiveLacksFleet,
    /// As in [`DepotToHub::Awaiting`], each after its depot.
    Awaiting(Vec<(String, crate::fetch::Awaited)>),
    /// Comes before [`HubToRoot::Resumed`], if a heartbeat has given a later version than [`Sync::known_to`].
    KnowsOfLater,
    /// Asks for up to so many bytes of [`RootHeartbeat::bulk`]. One grant answers it.
    WantBulk(u64),
    /// The hub is short of time, so its depots' reports may be waiting to be read. It says so once in each such beat.
    Busy,
    /// The hub is in the middle of a long step, and still computing. Another of its threads says so for it.
    Working,
    /// As in [`DepotToHub::Unlisted`], each after the name of a depot that has no place. It is only for roots that give no version yet.
    Unplaced(Vec<(String, Time)>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Presence {
    pub name: String,
    /// `None` if its link has ended.
    pub link: Option<Standby>,
}

/// Stands for a few names in eight bytes, and may be taken to have others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameFilter(u64);

impl NameFilter {
    pub fn with(self, name: &str) -> NameFilter {
        let hash = xxhash_rust::xxh3::xxh3_64(name.as_bytes());
        NameFilter(self.0 | 1 << (hash % 64) | 1 << (hash >> 58))
    }

    pub fn may_have(self, name: &str) -> bool {
        self.with(name) == self
    }
}

/// A depot's idle link to a hub.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standby {
    /// As in its hello.
    pub rank: u8,
    /// The [`tag`] of the config that the hub has for it.
    pub config: Option<u16>,
    pub request: Option<Request>,
}

/// Enough of a digest to guess whether a hub has a config. A hub that is given the wrong one asks again.
pub fn tag(digest: Digest) -> u16 {
    digest as u16
}

/// A depot asks to be welcomed. The root decides.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub applicant: Applicant,
    /// It has answered a call, or was in the middle of a move to this hub.
    pub is_invited: bool,
    /// It says that its values at the cursor of this time cannot be worked out.
    pub lost_at: Option<Time>,
    /// This hub has yet to turn it away, so the request does not show that it has dialled again.
    pub is_first: bool,
}

/// A process that has said hello to a hub, and asks to speak for a depot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applicant {
    pub process: ProcessId,
    /// The depot is the hub's member, and the process that was reporting has no link to it any more.
    pub is_alone: bool,
    /// It holds readings that it does not know to have counted.
    pub has_waiting: bool,
}

/// The root's answer to an [`Applicant`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Admitted,
    /// Another process has reported lately, and may still be running.
    Wait,
    /// Both have been running at once, and the other keeps its place for now.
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

/// Names the entries and events between two of a depot's cursors, which are too many for one report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BacklogId {
    pub depot: DepotId,
    /// The time of the later cursor.
    pub through: Time,
    pub digest: u64,
}

/// What a report has to do with the backlog that the root keeps aside for its hub.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Staging {
    #[default]
    None,
    /// Its entries and events are the next piece of this one, which replaces any other. They bring it to this many.
    Keep(BacklogId, usize),
    /// It covers this one, so those count with its own.
    Publish(BacklogId),
}

/// Applied whole or not at all, and only as the next in its generation, because entries add.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HubReport {
    pub generation: u64,
    /// Counts from one in each generation.
    pub seq: u64,
    /// How many of this generation's [`Revision`]s it was written under.
    pub revisions: u64,
    /// A lower bound on the root's monotonic clock when this was made.
    pub stamp: Mono,
    /// How far to extrapolate before applying `changes`.
    pub beats: u32,
    /// The members with news, in order.
    pub members: Vec<MemberReport>,
    pub changes: Changes<Cell>,
    pub entries: Spans<Cell>,
    pub staging: Staging,
    /// Only in a piece of a backlog, whose depot they are of.
    pub excursions: Vec<ExcursionEvent>,
    /// Absent members, each leaving with these intervals for a cohort of its own. Answered with a sync.
    pub parked: Vec<(DepotId, Spans<MeasureNo>)>,
    /// The newest grant that the hub and all its members are within.
    pub grant: u64,
    /// Somebody is waiting for the acknowledgement.
    pub ack_now: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemberReport {
    pub depot: DepotId,
    pub cursor: Cursor,
    /// It confirmed in no more than this many [`AGE_UNIT`]s before the report's stamp.
    pub age: u16,
    /// Its maxima and minima over `latest`, where those are kept per depot.
    pub per_depot: Changes<MeasureNo>,
    /// What has happened between the cursor that the root holds and this one.
    pub excursions: Vec<ExcursionEvent>,
    pub silent: Vec<(SensorNo, Option<Silence>)>,
    /// As in the [`DepotReport`]s since the cursor that the root holds.
    pub lost: Vec<LostRange>,
    /// Likewise.
    pub boot_ends: Vec<Mark>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RootToHub {
    /// The hub is revoked or not in the fleet.
    Refused,
    Sync(Box<Sync>),
    /// Depots to welcome, and the configs that the hub has asked for. `None` for a depot that is not in the fleet.
    Places(Vec<(String, Option<Place>)>),
    /// `urgent` if a row is held, or is about to be, until the hub narrows.
    Grants {
        number: u64,
        grants: Vec<(Cell, Allowance)>,
        urgent: bool,
    },
    Heartbeat(RootHeartbeat),
    Ask {
        id: u64,
        question: Question,
        depots: Vec<DepotId>,
        /// The name of a history's sensor, by which the archive knows it.
        sensor: Option<String>,
        /// It may have been at another depot, though this one's layout does not show that.
        may_have_moved: bool,
        share: crate::share::Share,
        mandate: Option<Mandate>,
    },
    /// Pass [`HubToDepot::Call`] to these depots.
    Call(Vec<String>),
    /// Pass [`HubToDepot::CheckLinks`] to these members.
    CheckLinks(Vec<DepotId>, Option<Home>),
    /// The root at the other end of the hub's idle link has fallen silent.
    CheckStandby,
    Revise(Revision),
    /// The catalog's history is the first so many of the hub's blocks, and then these. They come before any config that rests on them.
    History(usize, Vec<Block>),
    /// Asks for some of the blocks that follow the first so many.
    WantHistory(usize),
    /// The roots want no more of this hub's history.
    HistoryTaken,
    /// Another hub suspects this one. Answered with a ping.
    Probe,
    Enrolled(Vec<(RequestId, enrolment::Reply)>),
    /// The hub's last facts are in the state.
    FactsTaken,
    /// The id of the network's archive.
    Archive(u64),
    /// Answered only if the hub can work them out from a copy of the depot's log.
    WantValues(Box<WantValues>),
    /// Follows the place of a retired depot that is covered further than it is archived.
    Drain(Box<Drain>),
    /// The root does not hear this hub, and knows of no other for these members. They must look for one.
    Stranded(Vec<DepotId>),
    /// Answers [`HubToRoot::Awaiting`], each after its depot.
    Excused(Vec<(String, crate::fetch::Excuse)>),
    /// These depots need no place at this hub after all. It is too late for any that have been welcomed.
    Withdrawn(std::collections::BTreeSet<String>),
    /// Follows a sync: the home of these members, whose address has changed at some time. The hub may have missed that.
    Readdressed(Vec<DepotId>, Home),
    /// Comes before [`RootToHub::Refused`], if the hub is retired: where the depots that it last spoke for should go. Any other should
    /// go to the first.
    Signposts(Vec<(Home, Vec<String>)>),
    /// What the archive may lack of sensors' moves, up to this version of the fleet. Answered with [`HubToRoot::MovesStored`].
    Moves(Version, Box<Moves>),
    Relayed(Box<Delivery>),
    /// There is none for a name that the root has never known.
    Warrants(Vec<(DepotId, Option<Arc<Warrant>>)>),
    /// Comes before [`RootToHub::Refused`], if the hub is not in the fleet. Answered with [`HubToRoot::HasHistory`].
    WantHead,
    /// Follows that, if the roots lack that history. Answered with its [`crate::history::History::proof`] after so many blocks.
    WantProof(usize),
    /// For the configs that the hub holds in case these depots have to come.
    AmendStandbys(Vec<(String, ConfigAmendment)>),
    /// For [`Question::Unarchived`]. Answered with [`HubToRoot::Tell`].
    AskCopy {
        id: u64,
        question: Question,
        tails: Vec<crate::unarchived::Tail>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delivery {
    pub to: DepotId,
    pub message: Relayed,
    /// If it is a check, the hub can answer from this in the depot's place.
    pub log: Option<Box<CoveredLog>>,
    /// `None` only until the root that sends it has signed it.
    pub signature: Option<Signature>,
}

impl RootToHub {
    pub fn relayed(to: DepotId, message: Relayed, log: Option<Box<CoveredLog>>) -> RootToHub {
        RootToHub::Relayed(Delivery { to, message, log, signature: None }.into())
    }

    /// Where it has room for warrants, each after its depot.
    pub fn warrants(&mut self) -> Vec<(DepotId, &mut Option<Arc<Warrant>>)> {
        match self {
            RootToHub::Places(places) => {
                places.iter_mut().flat_map(|it| &mut it.1).map(|place| (place.depot, &mut place.warrant)).collect()
            }
            RootToHub::Revise(revision) => revision.members.iter_mut().map(|it| (it.depot, &mut it.warrant)).collect(),
            RootToHub::Warrants(warrants) => warrants.iter_mut().map(|(depot, warrant)| (*depot, warrant)).collect(),
            _ => Vec::new(),
        }
    }
}

/// Asks for the exact values of a depot that is retired or absent, at its last cursor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WantValues {
    pub name: String,
    pub depot: DepotId,
    pub cursor: Cursor,
    /// It has only its digest until the root has compiled it.
    pub config: Arc<DepotConfig>,
}

/// What a hub needs to take a retired depot's last pieces for the archive.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Drain {
    pub name: String,
    pub depot: DepotId,
    pub cursor: Cursor,
    /// By number.
    pub sensors: Arc<[String]>,
}

/// What an operator's change means for one hub. It voids nothing, and the hub takes it up when it likes, but in order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Revision {
    pub deleted: Vec<QueryId>,
    /// Serial numbers of all revoked certificates.
    pub revoked: Arc<[u64]>,
    /// Those whose configs change.
    pub members: Vec<MemberRevision>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemberRevision {
    pub depot: DepotId,
    /// Of its new config.
    pub digest: Digest,
    pub layout: LayoutChange,
    /// What the root has done to the intervals that it keeps for this depot alone.
    pub renumbering: Option<Renumbering>,
    /// Left out if they are as they were.
    pub tokens: Option<Vec<Token>>,
    /// For its new config.
    pub warrant: Option<Arc<Warrant>>,
}

impl MemberRevision {
    /// `None` if it replaces the whole config.
    pub fn amendment(&self, deleted: &[QueryId], revoked: &Arc<[u64]>) -> Option<ConfigAmendment> {
        let layout = match &self.layout {
            LayoutChange::None => None,
            LayoutChange::Amended(amendment) => Some((deleted.to_vec(), amendment.clone())),
            LayoutChange::Replaced(_) => return None,
        };
        Some(ConfigAmendment {
            digest: self.digest,
            layout,
            tokens: self.tokens.clone(),
            revoked: Some(revoked.clone()),
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum LayoutChange {
    #[default]
    None,
    Amended(Box<Amendment>),
    /// Its sensors have changed, so this is its whole config. `None` only until the root has compiled that.
    Replaced(Option<Arc<DepotConfig>>),
}

/// The root's whole copy of a cohort, in a generation never used before. It voids every report in flight, and the hub carries
/// on from it. Bytes from the root cost only acknowledgements, so this spares the hub ever sending a full report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sync {
    pub generation: u64,
    /// It is the answer to an adoption.
    pub answers: bool,
    pub tuning: Tuning,
    /// It changes when the roots are restored from a backup or start anew.
    pub restore_id: u64,
    /// The catalog's history, as it was when this link was made active.
    pub history: Head,
    /// If the roots' state may be an old one, the last [`RootHeartbeat::version`] that it accounts for.
    pub known_to: Option<u64>,
    pub horizon: Horizon,
    pub members: BTreeMap<DepotId, Membership>,
    /// If it has this list of depots that are not members, then any that it does not name at all is just as the hub last reported.
    pub gone: Option<std::collections::BTreeSet<DepotId>>,
    pub intervals: Intervals<Cell>,
    pub grant: u64,
    pub grants: BTreeMap<Cell, Allowance>,
    /// The backlog that the root is keeping aside, and how many of its entries have been sent.
    pub staged: Option<(BacklogId, usize)>,
    /// An even part of what all hubs may send in a minute, in bytes.
    pub share: u64,
    /// Serial numbers of revoked certificates.
    pub revoked: Vec<u64>,
    /// The id of the network's archive, once a hub has offered one.
    pub archive: Option<u64>,
    /// The process that has each member's place. A place may have been lost with a link.
    pub holders: BTreeMap<DepotId, ProcessId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Membership {
    pub reported: ReportedState,
    pub config: Digest,
    /// It must break, or has left the fleet, so park it.
    pub evicted: bool,
}

/// What the root keeps for one depot by itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReportedState {
    pub cursor: Cursor,
    pub per_depot: Intervals<MeasureNo>,
    pub silent: Silent,
}

impl ReportedState {
    pub fn at(cursor: Cursor) -> ReportedState {
        ReportedState { cursor, per_depot: Intervals::default(), silent: Silent::default() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Place {
    /// The process to welcome, or to refuse. `None` if this is only a config: a member's new one, or that of a depot which stands by.
    pub verdict: Option<(ProcessId, Verdict)>,
    pub depot: DepotId,
    pub cohort: Option<CohortId>,
    /// How many depots are in that cohort, or with no cohort, have the same home. They may be about to arrive too.
    pub peers: u32,
    /// How many of that cohort are quiet. They come in their own time, and are not waited for.
    pub quiet_peers: u32,
    pub cursor: Cursor,
    pub per_depot: Spans<MeasureNo>,
    pub home: Home,
    pub digest: Digest,
    /// It has left the fleet, and no other field but `cursor` and `warrant` means anything. A name that the root never knew has no place at all.
    pub retired: bool,
    /// It only brings up to date a move that is under way here.
    pub is_renewal: bool,
    /// Left out if the hub has it.
    pub config: Option<Arc<DepotConfig>>,
    /// The hub that its covered log last came through, if that is another.
    pub came_through: Option<String>,
    /// If it has had a break: the last marks of its covered log's earlier boots, oldest first. No copy of that log may be left to tell them.
    pub boot_ends: Vec<Mark>,
    /// One that had been covered before a restore, and that `cursor` is short of.
    pub release: Option<crate::CoveredRelease>,
    /// The time of the cursor that ends a backlog of its own, if the root has part of that.
    pub staged_through: Option<Time>,
    /// Its values over `latest` are those of this version of the fleet, until its cursor has a later one. So the sensors of a retired depot
    /// that was let go stay out, though its log has yet to hear that they are retired.
    pub latest_from: tiertrack_query::Version,
    /// Left out of a refusal, and of the config of a depot that stands by.
    pub warrant: Option<Arc<Warrant>>,
}

/// What has been spent or granted in each [`Usage::PART`] of the last minute, the latest first, in 200ths of a minute's limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage(pub [u8; 30]);

impl Usage {
    /// Restored roots have to date each part at its end, so every restore may keep a byte in the minute for this much longer.
    pub const PART: Duration = Duration::from_secs(2);

    /// What is certainly still in the minute, so much later.
    pub fn after(self, time: Duration) -> Usage {
        let parts = (time.as_millis().max(0) as usize).div_ceil(Self::PART.as_millis() as usize);
        Usage(std::array::from_fn(|part| part.checked_sub(parts).map_or(0, |earlier| self.0[earlier])))
    }

    pub fn percent(self) -> u64 {
        self.0.into_iter().map(u64::from).sum::<u64>() / 2
    }
}

impl RootHeartbeat {
    /// The leader doubts its own clock, and asks for the hub's.
    pub const NO_TIME: Time = -1;
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RootHeartbeat {
    /// The monotonic clock of the root at this end of the connection.
    pub clock: Mono,
    /// The leader's wall time, or [`RootHeartbeat::NO_TIME`].
    pub wall: Time,
    /// Reports up to this generation and sequence number are durable.
    pub applied: (u64, u64),
    /// The total of the IP bytes that the hub may send on this link.
    pub granted: u64,
    /// The part of that which is for backlogs and history.
    pub bulk: u64,
    pub spacing: Spacing,
    /// The network has budget to spare for work that can wait.
    pub has_spare: bool,
    pub usage: Usage,
    /// This root is in touch with a leader, or was until a moment ago.
    pub has_leader: bool,
    /// The time that the root counts back from when it forgets old windows. It never moves back.
    pub today: Time,
    /// Counts the leaders that there have been, and the next if this root has lost the last.
    pub leaders: u64,
    /// The budget's clock, which stands still while there is no leader.
    pub budget_clock: Option<Mono>,
    /// The total of the bytes that it may put back in its dial bucket.
    pub repaid: u64,
    /// That of the root's state, once it has no more use for the last that this hub was given.
    pub version: Option<u64>,
}
