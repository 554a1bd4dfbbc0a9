//! The hub's copy of its depots' logs, and of those of the hubs that it watches.
//!
//! Durability is an input: the hub makes [`Request`]s of its store, and hears the [`Reply`]s later. `reports` holds a depot's
//! report until its records are on disks, and `session` works out `copied_to` and what to ask the depot for. `watchers` passes
//! records on to the hubs that watch this one, and `watched` is the other end of that. `packing` makes those pushes small. `totals` gets what spares a rebuild most of the log.
//! `recall` takes back what a lost disk had of depots that are off.
//!
//! No answer depends on any of it. A disk that fails or hangs makes no report miss its beat, `copied_to` then trails
//! unless a watcher has the records, and the root is told why. Nothing here looks at more depots than the event concerns.

mod authorship;
mod health;
mod packing;
mod recall;
mod reports;
mod session;
mod totals;
mod watched;
mod watchers;

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{ANSWER, GIVE_UP};
use tiertrack_protocol::{Conn, Effects, Event, Now};
use tiertrack_query::{Millis, Stretch};
use tiertrack_records::fetch::{Answer, Ask};
use tiertrack_store::{Health, Origins, Query, Reply, Request, RequestId, Write};

use self::health::Faults;
use self::reports::{Pending, Turn};
pub(crate) use self::session::Fetch;
use self::totals::Collecting;
use self::watched::Watched;
pub(crate) use self::watched::{Ack, Want};
use self::watchers::Watcher;
pub(crate) use self::watchers::{Push, Tip};
use crate::Hub;
use crate::fetch::{Holder, SearchId, WalkId};
use crate::watch::Heard;

/// The longest that a report out of its turn waits for its records to be on disks. A sync and a wired round trip take under 50 ms.
const COPY_WAIT: Duration = Duration::from_millis(250);
/// A disk that has owed an answer for this long is not counted on, since one that hangs may never say so.
const LONGEST_WRITE: Duration = Duration::from_secs(5);
/// How much of a depot's log its home hub and that hub's watchers ask for, if they lack it. For 40 sensors it is 1.2 MB.
const SEED: Millis = 2 * 86_400_000;
/// A store that has this many requests and records waiting has hung, and is given no more. They take about 100 MB.
const MOST_WAITING: usize = 4 << 20;
/// What a request weighs beside its records.
const REQUEST_WEIGHT: usize = 16;

#[derive(Default)]
pub(crate) struct Copying {
    /// This hub's own, if it keeps a copy.
    name: Option<String>,
    /// Its watchers have dialled this run of it by then.
    watched_by: Mono,
    last_id: RequestId,
    requests: Vec<(RequestId, Request)>,
    /// The requests that the store has yet to answer, each with when it was made and its weight.
    unanswered: BTreeMap<RequestId, (Purpose, Mono, usize)>,
    weight: usize,
    /// Those that it was not given, and that fail in the next step.
    turned_away: Vec<Purpose>,
    faults: Faults,
    /// Once the roots have said.
    pub unsigned_to: Option<tiertrack_protocol::authorship::Unsigned>,

    /// By the depot's link.
    turns: BTreeMap<Conn, Turn>,
    /// This hub's own depots' records, until every disk has answered.
    pending: BTreeMap<RequestId, Pending>,
    /// When each is waited for no longer.
    deadlines: BTreeSet<(Mono, RequestId)>,

    /// How far each depot has reported here.
    tips: BTreeMap<String, Tip>,
    totals: BTreeMap<String, Collecting>,
    /// The depots whose last totals the store has failed to keep.
    unkept_totals: BTreeSet<String>,
    /// The store could not be asked for something that a depot may have sought.
    has_failed_a_search: bool,
    watchers: BTreeMap<Conn, Watcher>,
    watched: BTreeMap<Conn, Watched>,
    recalls: recall::Recalls,
}

/// Why a request was made.
#[derive(Clone)]
enum Purpose {
    Tips,
    /// To keep the records of one of this hub's depots, which are [`Pending`] under this number.
    Keep(RequestId),
    /// To find what is lacking of the log in a depot's session.
    Survey(Conn, u32),
    /// To answer a watcher.
    Supply(Conn, String),
    /// To keep what a watched hub has pushed under this number, of this depot.
    KeepWatched(Conn, RequestId, String),
    /// To find what is lacking of a watched hub's depot.
    Check(Conn),
    /// To tell this hub what it has passed on.
    Holdings(String),
    /// To find what is lacking of a log that a watcher holds.
    Recall,
    /// For a piece of the archive, or a question about what that lacks, under this number.
    Archive(RequestId),
    /// To keep this depot's totals.
    KeepTotals(String),
    /// To keep a piece of the refill with this number.
    KeepRefilled(WalkId),
    /// For a search of this hub's own, or of the hub at this link.
    Fetch(Option<Conn>, SearchId),
}

impl Copying {
    pub fn is_named(&self, name: &str) -> bool {
        self.name.as_deref() == Some(name)
    }

    fn next_id(&mut self) -> RequestId {
        self.last_id += 1;
        self.last_id
    }

    fn request(&mut self, clock: Mono, purpose: Purpose, request: Request) {
        let records = match &request {
            Request::Write(Write { totals: Some(totals), .. }) => {
                totals.bytes.len() / size_of::<tiertrack_query::Reading>()
            }
            Request::Write(write) => write.stretches.iter().map(Stretch::len).sum(),
            _ => 0,
        };
        if self.weight >= MOST_WAITING {
            return self.turned_away.push(purpose);
        }
        let id = self.next_id();
        self.weight += records + REQUEST_WEIGHT;
        self.unanswered.insert(id, (purpose, clock, records + REQUEST_WEIGHT));
        self.requests.push((id, request));
    }

    /// Since when the store has owed an answer.
    fn waiting_since(&self) -> Option<Mono> {
        self.unanswered.first_key_value().map(|(_, (_, at, _))| *at)
    }

    /// A store that is late already is not waited for.
    fn is_prompt(&self, clock: Mono) -> bool {
        self.waiting_since().is_none_or(|at| clock - at < COPY_WAIT)
    }
}

impl Hub {
    /// Says that the driver will carry out [`Hub::store_requests`]. Otherwise the hub keeps no copy. Its `name`
    /// tells it which depots are at home here.
    pub fn with_store(mut self, name: &str) -> Hub {
        (self.copy.name, self.copy.watched_by) = (Some(name.to_owned()), self.clock + GIVE_UP + ANSWER);
        self.copy.request(self.clock, Purpose::Tips, Request::Tips);
        Vec::from_iter(self.watch.names().map(str::to_owned)).iter().for_each(|hub| self.read_holdings(hub));
        self
    }

    /// Call after each step. They must be served in order, and each answered once, however long that takes.
    pub fn store_requests(&mut self) -> Vec<(RequestId, Request)> {
        std::mem::take(&mut self.copy.requests)
    }

    /// Call also with no replies, when only the store's health has changed.
    pub fn store_replied(&mut self, now: Now, replies: Vec<(RequestId, Reply)>, health: &Health) -> Effects {
        self.clock = now.mono + self.offset;
        if self.copy.faults.note(self.clock, health) {
            Vec::from_iter(self.copy.watched.keys().copied()).into_iter().for_each(|conn| self.check_all_again(conn));
            self.doubt_totals();
        }
        for (id, reply) in replies {
            let (purpose, _, weight) = self.copy.unanswered.remove(&id).expect("a request is answered once");
            self.copy.weight -= weight;
            self.hear_store(purpose, reply);
        }
        self.step(now, Event::Tick)
    }

    fn hear_store(&mut self, purpose: Purpose, reply: Reply) {
        let (is_written, trace, answer) = match reply {
            Reply::Tips(tips) => return self.hear_tips(tips),
            Reply::Holdings(holdings) => {
                let Purpose::Holdings(hub) = purpose else { unreachable!("nothing else asks for them") };
                return self.tell_holdings(hub, holdings);
            }
            Reply::Read(trace) => (false, Some(trace), None),
            Reply::Fetched(answer) => (false, None, Some(answer)),
            reply => (reply == Reply::Written, None, None),
        };
        if is_written || trace.is_some() {
            self.offer_unsupplied();
        }
        if is_written {
            self.doubt_unkept_totals();
            self.resume_recalls();
        }
        if is_written && std::mem::take(&mut self.copy.has_failed_a_search) {
            self.tell_of_more_copies(None);
        }
        self.copy.has_failed_a_search |= matches!(purpose, Purpose::Fetch(..)) && answer.is_none();
        match purpose {
            Purpose::Tips | Purpose::Holdings(_) => {}
            Purpose::Recall => self.hear_recall_survey(trace),
            Purpose::KeepTotals(depot) => self.copy.unkept_totals.extend((!is_written).then_some(depot)),
            Purpose::KeepRefilled(id) => self.walk_on(id, is_written),
            Purpose::Fetch(None, id) => self.hear_holder(id, Holder::Store, answer.unwrap_or(Answer::UNSURE)),
            Purpose::Fetch(Some(conn), id) => self.answer_peer(conn, id, answer.unwrap_or(Answer::UNSURE)),
            Purpose::Keep(id) => self.hear_kept(id, None, is_written),
            Purpose::Survey(conn, session) => self.hear_survey(conn, session, trace),
            Purpose::Supply(conn, depot) => self.supply(conn, &depot, trace),
            Purpose::KeepWatched(conn, id, depot) => self.hear_kept_for_watched(conn, id, depot, is_written),
            Purpose::Check(conn) => self.hear_check(conn, trace),
            Purpose::Archive(id) => {
                self.hear_tail(id, trace.as_ref());
                self.archive_read(id, trace);
            }
        }
    }

    /// Returns the number that it will be answered under. `None` if there is no store, or it has owed an answer for `patience`.
    pub(crate) fn read_copy(&mut self, query: Query, patience: Duration) -> Option<RequestId> {
        let is_prompt = self.copy.waiting_since().is_none_or(|at| self.clock - at < patience);
        let id = (self.copy.name.is_some() && is_prompt).then(|| self.copy.next_id())?;
        self.copy.request(self.clock, Purpose::Archive(id), Request::Read(query));
        Some(id)
    }

    /// Returns whether there is a store to answer.
    pub(crate) fn fetch_from_store(
        &mut self,
        peer: Option<Conn>,
        id: SearchId,
        depot: &str,
        origins: Origins,
        ask: Ask,
    ) -> bool {
        if self.copy.name.is_some() {
            self.copy.request(
                self.clock,
                Purpose::Fetch(peer, id),
                Request::Fetch { depot: depot.to_owned(), origins, ask },
            );
        }
        self.copy.name.is_some()
    }

    pub(crate) fn keep_refilled(&mut self, id: WalkId, depot: String, stretches: Vec<Stretch>) {
        let write = Write { depot: depot.clone(), origin: None, stretches, totals: None };
        self.copy.request(self.clock, Purpose::KeepRefilled(id), Request::Write(write));
        // The session that wanted these may end before the refill does.
        self.have_watchers_check(&depot);
    }

    /// Call in each step, before any report is made. Returns when to call again.
    pub(crate) fn tend_copy(&mut self) -> Mono {
        for heard in self.watch.take_heard() {
            match heard {
                _ if self.copy.name.is_none() => {}
                Heard::WatcherCame(conn) => {
                    self.greet_watcher(conn);
                    self.greet_peer(conn, None);
                }
                Heard::Watching(conn, hub) => {
                    self.greet_watched(conn, &hub);
                    self.greet_peer(conn, Some(hub));
                }
                Heard::Fetch(conn, message) => self.hear_peer(conn, message),
                Heard::Gone(conn) => {
                    self.copy.watched.remove(&conn);
                    self.forget_watcher(conn);
                    self.forget_peer(conn);
                }
                Heard::Push(conn, hub, push) => self.hear_push(conn, hub, push),
                Heard::Ack(conn, ack) => self.hear_ack(conn, ack),
            }
        }
        self.resume_checks();
        while let Some((_, id)) = self.copy.deadlines.first().copied().filter(|deadline| deadline.0 <= self.clock) {
            self.copy.deadlines.pop_first();
            self.review_write(id);
        }
        for purpose in std::mem::take(&mut self.copy.turned_away) {
            self.hear_store(purpose, Reply::Failed);
        }
        while self.copy.deadlines.first().is_some_and(|deadline| !self.copy.pending.contains_key(&deadline.1)) {
            self.copy.deadlines.pop_first();
        }
        self.copy.deadlines.first().map_or(Mono::NEVER, |deadline| deadline.0)
    }
}
