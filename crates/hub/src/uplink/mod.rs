//! A hub's links to the roots: an active one, and an idle one to another root.
//!
//! Any root takes a link, and forwards to the leader. The root makes a link the active one by sending a sync on it, so
//! the hub never has to find the leader or judge a root. It only keeps two links in place, and says on them when it has
//! no active one that works.
//!
//! Every byte that goes up passes through here. Messages spend [`Credit`], and dials spend a token bucket.

pub mod bulk;
pub mod schedule;
mod signs;
mod spacing;
mod spreading;
mod unlisted;

use serde::{Deserialize, Serialize};

use tiertrack_protocol::clock::{DRIFT, PeerClock};
use tiertrack_protocol::credit::{Credit, OVERDRAFT};
use tiertrack_protocol::history::Head;
use tiertrack_protocol::io::Outbox;
use tiertrack_protocol::message::{HubToRoot, NameFilter, RootHeartbeat, RootToHub, Sync, Usage};
use tiertrack_protocol::packets::{
    CLIENT_HELLO_BYTES, DIAL_BURST_BYTES, DIAL_BYTES_PER_S, HANDSHAKE_BYTES, IN_USE_PERCENT, SYN_BYTES, ip_bytes,
};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{
    ANSWER, DIAL_EVERY, DIAL_LIFE, GATHER, GIVE_UP, LEADERLESS, MINUTE, PATIENT_DIALS, REDIAL_EVERY, REFUSED_WAIT,
    ROOT_TO_HUB_HEARTBEAT, STALE_AFTER, TIMELY, UNHEARD_EVERY, WIRED_LOSS,
};
use tiertrack_protocol::wire::{self, Decoder, Encoder};
use tiertrack_protocol::{Conn, Route};

/// Each with its size.
pub(crate) type FromRoot = Result<Vec<(RootToHub, usize)>, wire::WireError>;

/// Beyond this much of the limit, full dial buckets may not fit in the rest.
const FULL_PERCENT: u64 = 90;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Dialling,
    Handshaking,
    Open,
}

struct RootLink {
    /// An index into [`Uplink::roots`].
    root: usize,
    conn: Conn,
    stage: Stage,
    is_patient: bool,
    /// When it was dialled, or last heard from.
    heard_at: Mono,
    /// When its root last granted credit, or said that it had none to spare.
    served_at: Mono,
    /// When the oldest unanswered ping was sent, and whether the last said that the hub is seeking.
    asked_at: Option<Mono>,
    told_seeking: bool,
    /// Its last heartbeat.
    heartbeat: Option<RootHeartbeat>,
    clock: Option<PeerClock>,
    /// A first answer may have waited out a pause, and would make reports look old. So a late one is asked for again.
    late_answers: u8,
    is_timed: bool,
    /// How long its last ping took to be answered.
    round_trip: Duration,
    /// What has been taken from the dial bucket for it.
    dial_cost: u64,
    credit: Credit,
    /// The rest of a message that is waiting for credit, and what that will cost.
    held: (Vec<u8>, u64),
    /// Part of that message has gone.
    is_half_sent: bool,
    /// The depots that the root knows to be waiting behind it, and when it may be told of more.
    unheard: NameFilter,
    unheard_at: Mono,
    unlisted: unlisted::Unlisted,
    /// How much of what its root has repaid is back in the dial bucket.
    repaid: u64,
    encoder: Encoder<HubToRoot>,
    decoder: Decoder<RootToHub>,
}

/// What the roots last said had been used of the limit, which roots those were, and the version of their state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Minute {
    synced: (u64, u64),
    usage: Usage,
    #[serde(default)]
    version: u64,
}

pub(super) struct Uplink {
    run: u64,
    /// What the hub has of the catalog's history.
    pub history: Head,
    started_at: Mono,
    roots: Vec<Route>,
    /// At most one for each root.
    links: Vec<RootLink>,
    active: Option<Conn>,
    /// The restore id and generation of the last sync, and what was left of the credit when its link ended.
    synced: (u64, u64),
    unspent: u64,
    /// The same of an earlier run, until this one is synced.
    synced_earlier: Option<(u64, u64)>,
    /// What the last heartbeat on an active link said had been used of the limit, and when.
    usage: (Usage, Mono),
    /// The same from before the last restore, which restored roots leave out until they have heard it.
    handed_on: (Usage, Mono),
    /// When it last found that the roots had been restored, and the time before.
    restored_at: [Mono; 2],
    /// The last that a heartbeat gave of the roots' state. It shows later roots that theirs is old.
    version: u64,
    /// The last reading of the budget's clock that a root with a leader gave, and when.
    budget_clock: Option<(Mono, Mono)>,
    /// How far past its credit it may go without asking: one second of its share.
    overdraft: u64,
    /// Since when it has been waiting for credit.
    blocked_at: Option<Mono>,
    /// The next root to dial, and when the last was.
    turn: usize,
    dialled_at: Mono,
    /// When it may next try to go back to its own root, and until when it awaits that root's sync.
    return_at: Mono,
    returning_until: Mono,
    /// Dials that have ended without a link since the last that made one.
    failed_dials: usize,
    /// The dial bucket, in thousandths of a byte, and when it was last filled.
    tokens: (u64, Mono),
}

impl Uplink {
    pub fn new(roots: Vec<Route>, run: u64, clock: Mono) -> Uplink {
        assert!(!roots.is_empty(), "a hub needs a root");
        // Hubs start at different roots, so that the failure of one touches only some of them.
        let (turn, tokens) = (spreading::own_root(run, roots.len()), (1000 * DIAL_BURST_BYTES, clock));
        let links = Vec::new();
        Uplink {
            run,
            history: Head::default(),
            started_at: clock,
            roots,
            links,
            active: None,
            synced: (0, 0),
            unspent: 0,
            synced_earlier: None,
            usage: (Usage::default(), clock),
            handed_on: (Usage::default(), clock),
            restored_at: [Mono::LONG_AGO; 2],
            version: 0,
            budget_clock: None,
            overdraft: 0,
            blocked_at: None,
            turn,
            dialled_at: Mono::LONG_AGO,
            return_at: Mono::NEVER,
            returning_until: Mono::LONG_AGO,
            failed_dials: 0,
            tokens,
        }
    }

    /// How many bytes the dial bucket lacks.
    pub fn dial_debt(&self) -> u64 {
        DIAL_BURST_BYTES.saturating_sub(self.tokens.0 / 1000)
    }

    /// Carries on with the bucket that an earlier run left so long ago.
    pub fn inherit_debt(&mut self, bytes: u64, age: Duration) {
        let repaid = DIAL_BYTES_PER_S.saturating_mul(age.max(Duration::ZERO).as_millis() as u64);
        self.tokens.0 -= (1000 * bytes.min(DIAL_BURST_BYTES)).saturating_sub(repaid).min(self.tokens.0);
    }

    /// With its age.
    pub fn minute(&self, clock: Mono) -> (Minute, Duration) {
        let synced = self.synced_earlier.unwrap_or(self.synced);
        (Minute { synced, usage: self.usage.0, version: self.version }, clock - self.usage.1)
    }

    pub fn inherit_minute(&mut self, minute: Minute, age: Duration) {
        (self.synced_earlier, self.version) = (Some(minute.synced), minute.version);
        self.usage = (minute.usage, self.started_at - age.clamp(Duration::ZERO, 2 * MINUTE));
    }

    pub fn wait_before_dialling(&mut self, wait: Duration) {
        self.dialled_at = self.started_at + wait;
    }

    pub fn active(&self) -> Option<Conn> {
        self.active
    }

    pub fn root(&self) -> Option<&str> {
        Some(&self.roots[self.link()?.root].name)
    }

    /// The last heartbeat on the active link.
    pub fn heartbeat(&self) -> Option<&RootHeartbeat> {
        self.link()?.heartbeat.as_ref()
    }

    /// A lower bound on the clock of the root at the other end, once it is known well enough.
    pub fn root_clock(&self) -> Option<PeerClock> {
        self.link().filter(|link| link.is_timed)?.clock
    }

    /// Whether a message may be sent. It is held if it turns out to cost more than the balance.
    pub fn is_free(&self) -> bool {
        self.link().is_some_and(|link| link.held.0.is_empty())
    }

    /// Whether the hub is waiting for credit.
    pub fn is_blocked(&self) -> bool {
        self.link().is_some_and(|link| !link.held.0.is_empty() || link.credit.is_blocked())
    }

    /// How long it has been.
    pub fn blocked_for(&self, clock: Mono) -> Duration {
        self.blocked_at.map_or(Duration::ZERO, |at| clock - at)
    }

    /// Whether a root with budget to spare has let the hub's credit run out, and granted none for long since. One that works does not.
    pub fn is_ignored(&self, clock: Mono) -> bool {
        let link = self.link().filter(|link| link.heartbeat.as_ref().is_some_and(|heartbeat| heartbeat.has_spare));
        link.zip(self.blocked_at).is_some_and(|(link, at)| clock - at.max(link.served_at) >= LEADERLESS)
    }

    /// Until when the active link can be taken to have led to a leader. One that has fallen silent earns no more time by ending.
    pub fn rooted_at(&self, clock: Mono) -> Option<Mono> {
        let link = self.link().filter(|link| link.heartbeat.as_ref().is_some_and(|heartbeat| heartbeat.has_leader))?;
        Some(if self.is_ignored(clock) { clock - LEADERLESS } else { clock.min(link.heard_at + ROOT_TO_HUB_HEARTBEAT) })
    }

    /// Sends a message on the active link, which must be free. Returns what it costs.
    pub fn send(&mut self, message: &HubToRoot, out: &mut Outbox) -> u64 {
        let Some(link) = self.links.iter_mut().find(|link| Some(link.conn) == self.active) else { return 0 };
        assert!(link.held.0.is_empty(), "one message is held at a time");
        let bytes = link.encoder.encode(message);
        let cost = ip_bytes(bytes.len());
        if link.credit.covers(cost, self.overdraft) {
            link.credit.spent += cost;
            link.credit.note(message, cost);
            out.send(link.conn, bytes);
            return cost;
        }
        link.say(&HubToRoot::Want(cost), out);
        link.held = (bytes, cost);
        link.credit.note(message, cost);
        (link.unheard, link.unheard_at) = (NameFilter::default(), Mono::NEVER);
        link.release(out);
        cost
    }

    /// Sends a message of a few bytes that needs no credit, and is safe to leave out if the link is busy.
    pub fn say(&mut self, message: &HubToRoot, out: &mut Outbox) {
        let link = self.links.iter_mut().find(|link| Some(link.conn) == self.active && link.held.0.is_empty());
        link.into_iter().for_each(|link| link.say(message, out));
    }

    /// Answers a root that does not have this hub in its fleet, and so gives it no credit.
    pub fn say_as_outsider(&mut self, conn: Conn, message: &HubToRoot, out: &mut Outbox) {
        let link = self.links.iter_mut().find(|link| link.conn == conn && self.active != Some(conn));
        link.into_iter().for_each(|link| out.send(conn, link.encoder.encode(message)));
    }

    /// Now and then, while a message has been held for longer than a root takes to answer.
    pub fn is_due_to_say_what_waits(&mut self, clock: Mono) -> bool {
        let is_holding = |link: &&mut RootLink| Some(link.conn) == self.active && !link.held.0.is_empty();
        let Some(link) = self.links.iter_mut().find(is_holding) else { return false };
        link.unheard_at = if link.unheard_at == Mono::NEVER { clock + LEADERLESS } else { link.unheard_at };
        let is_due = clock >= link.unheard_at && link.credit.covers(0, OVERDRAFT);
        link.unheard_at = if is_due { clock + UNHEARD_EVERY } else { link.unheard_at };
        is_due
    }

    /// Names the depots that are `asking`, unless the root knows.
    pub fn tell_of_unheard<'a>(&mut self, asking: impl Iterator<Item = &'a str>, out: &mut Outbox) {
        let Some(link) = self.links.iter_mut().find(|link| Some(link.conn) == self.active) else { return };
        let depots = asking.fold(link.unheard, NameFilter::with);
        if std::mem::replace(&mut link.unheard, depots) != depots {
            link.say(&HubToRoot::Unheard(depots), out);
        }
    }

    pub fn reached(&mut self, conn: Conn) {
        if let Some(link) = self.links.iter_mut().find(|link| link.conn == conn) {
            link.stage = Stage::Handshaking;
            link.pay(&mut self.tokens.0, 2 * SYN_BYTES + CLIENT_HELLO_BYTES);
        }
    }

    pub fn connected(&mut self, clock: Mono, conn: Conn, out: &mut Outbox) {
        let seeking = self.seeking();
        if let Some(link) = self.links.iter_mut().find(|link| link.conn == conn) {
            (link.stage, link.heard_at) = (Stage::Open, clock);
            (link.asked_at, link.told_seeking) = (Some(clock), seeking.is_some());
            link.pay(&mut self.tokens.0, HANDSHAKE_BYTES);
            self.failed_dials = 0;
            out.send(conn, link.encoder.encode(&HubToRoot::Hello { run: self.run, seeking }));
        }
        // Dials race while no root answers, and the bucket may have had enough for only one to win.
        let tokens = self.tokens.0 / 1000;
        self.close_where(clock, out, |link| link.stage != Stage::Open && link.dial_cost + tokens < HANDSHAKE_BYTES);
    }

    pub fn closed(&mut self, clock: Mono, conn: Conn) {
        let Some(link) = self.links.extract_if(.., |link| link.conn == conn).next() else { return };
        if self.active.take_if(|active| *active == conn).is_some() {
            self.unspent = link.credit.balance();
        }
        self.failed_dials += usize::from(link.stage != Stage::Open);
        // A dial that is refused at once has not sent its second SYN.
        if link.stage == Stage::Dialling && clock - link.heard_at < ANSWER {
            self.tokens.0 += 1000 * SYN_BYTES;
        }
    }

    /// Becomes a new run, as a restart would.
    pub fn start_afresh(&mut self, clock: Mono, out: &mut Outbox) {
        self.run = self.run.wrapping_add(1);
        self.close_where(clock, out, |_| true);
    }

    pub fn answer_probe(&mut self, clock: Mono, out: &mut Outbox) {
        let link = self.links.iter_mut().find(|link| Some(link.conn) == self.active && link.held.0.is_empty());
        link.into_iter().for_each(|link| link.ping(clock, None, out));
    }

    /// The active link's round trip, if that was slow when last measured. It is then measured again.
    pub fn slow_round_trip(&mut self, clock: Mono, out: &mut Outbox) -> Option<Duration> {
        let round_trip = self.link().map(|link| link.round_trip).filter(|&it| it > GATHER)?;
        self.answer_probe(clock, out);
        Some(round_trip)
    }

    /// Asks the idle link for a sign of life. It is replaced if it gives none.
    pub fn check_standby(&mut self, clock: Mono, out: &mut Outbox) {
        let seeking = self.seeking();
        for link in self.links.iter_mut().filter(|link| Some(link.conn) != self.active && link.is_answering(clock)) {
            link.ping(clock, seeking, out);
        }
    }

    /// Of the active link's frames it decodes no more than `most` bytes, and leaves the rest over.
    pub fn decode(&mut self, clock: Mono, conn: Conn, bytes: &[u8], most: usize) -> FromRoot {
        let Some(link) = self.links.iter_mut().find(|link| link.conn == conn) else { return Ok(Vec::new()) };
        link.heard_at = clock;
        link.decoder.decode_within(bytes, &mut if self.active == Some(conn) { most } else { usize::MAX })
    }

    /// As [`Decoder::lend_all`].
    pub fn lend(&mut self) -> Option<(Conn, Decoder<RootToHub>)> {
        self.links.iter_mut().find_map(|link| Some((link.conn, link.decoder.lend_all()?)))
    }

    /// Returns whether the link is still there.
    pub fn take_back(&mut self, conn: Conn, lent: Decoder<RootToHub>) -> bool {
        self.links.iter_mut().find(|link| link.conn == conn).map(|link| link.decoder.take_back(lent)).is_some()
    }

    /// Returns the messages that are for the hub: those on the active link, which a sync may have just changed, and those for a hub that is not in the fleet.
    pub fn receive(&mut self, clock: Mono, conn: Conn, decoded: FromRoot, out: &mut Outbox) -> Vec<RootToHub> {
        let mut messages = Vec::new();
        let heard = decoded.map_err(|error| error.to_string()).and_then(|decoded| {
            decoded.into_iter().try_for_each(|(message, _)| self.hear(clock, conn, message, &mut messages, out))
        });
        if let Err(why) = heard {
            tracing::warn!(why, "closing a link to a root");
            self.close_where(clock, out, |link| link.conn == conn);
        }
        messages
    }

    fn hear(
        &mut self,
        clock: Mono,
        conn: Conn,
        message: RootToHub,
        messages: &mut Vec<RootToHub>,
        out: &mut Outbox,
    ) -> Result<(), String> {
        if let RootToHub::Sync(sync) = &message {
            if self.active != Some(conn) {
                // The root gave up on this link, and has since synced another.
                if self.seeking().is_none() && sync.restore_id == self.synced.0 && sync.generation < self.synced.1 {
                    return Err("its sync is out of date".to_owned());
                }
                self.activate(clock, conn, sync, out);
                messages.extend(self.heartbeat().cloned().map(RootToHub::Heartbeat));
            }
            self.synced = (sync.restore_id, sync.generation);
        }
        let link = self.links.iter_mut().find(|link| link.conn == conn).expect("a link outlives its messages");
        match &message {
            RootToHub::Sync(sync) => link.encoder.note(sync),
            RootToHub::Heartbeat(heartbeat) => link.on_heartbeat(clock, heartbeat, out),
            RootToHub::Signposts(_) | RootToHub::WantProof(_) if self.active != Some(conn) => {
                messages.push(message.clone())
            }
            RootToHub::WantHead => link.say(&HubToRoot::HasHistory(self.history), out),
            RootToHub::Refused => {
                // The budget leaves room for it to come back this often.
                self.dialled_at = clock + REFUSED_WAIT;
                return Err("the root says that this hub is revoked or not in the fleet".to_owned());
            }
            _ => {}
        }
        if self.active == Some(conn) {
            let is_heartbeat = matches!(message, RootToHub::Heartbeat(_));
            if let Some((read, ago)) = is_heartbeat.then(|| link.lost_time(clock, &mut self.budget_clock)).flatten() {
                link.say(&HubToRoot::Elapsed(read, ago), out);
            }
            if let RootToHub::Heartbeat(heartbeat) = &message {
                self.version = heartbeat.version.unwrap_or(self.version);
                self.note_usage(clock);
            }
            messages.push(message);
        }
        Ok(())
    }

    fn activate(&mut self, clock: Mono, conn: Conn, sync: &Sync, out: &mut Outbox) {
        let last = self.active;
        self.close_where(clock, out, |link| Some(link.conn) == last);
        (self.active, self.overdraft) = (Some(conn), sync.share / 60);
        self.put_off_return(clock);
        let link = self.links.iter_mut().find(|link| link.conn == conn).expect("the caller found it");
        // Roots that have been restored do not know what was sent in the last minute.
        let (restore_id, generation) = self.synced_earlier.take().unwrap_or(self.synced);
        let is_news = sync.restore_id != restore_id || sync.generation < generation;
        if is_news && self.synced.1 > 0 {
            self.restored_at = [clock, self.restored_at[0]];
        }
        self.budget_clock.take_if(|_| is_news);
        self.handed_on = if is_news { self.usage } else { self.handed_on };
        // What the hub said on its first link to them may have been overtaken by its next hello.
        let before = Some((self.handed_on.0, clock - self.handed_on.1)).filter(|it| it.0.after(it.1).percent() > 0);
        let elapsed = link.lost_time(clock, &mut self.budget_clock);
        if sync.known_to.is_some_and(|known| self.version > known) {
            link.say(&HubToRoot::KnowsOfLater, out);
        }
        if self.history != sync.history {
            link.say(&HubToRoot::HasHistory(self.history), out);
        }
        link.say(&HubToRoot::Resumed { unspent: std::mem::take(&mut self.unspent), before, elapsed }, out);
        self.note_usage(clock);
    }

    /// Takes the word of the active link's last heartbeat. That may have waited out a pause, and the minute has moved on since.
    fn note_usage(&mut self, clock: Mono) {
        let said = self.heartbeat().map(|heartbeat| heartbeat.usage).unwrap_or_default();
        let said_at = clock - self.link().map_or(Duration::ZERO, RootLink::delay);
        self.usage = (self.whole_usage(said, said_at), said_at);
    }

    /// What a root has `said`, with the minute before a restore if that cannot be in it yet.
    fn whole_usage(&self, said: Usage, clock: Mono) -> Usage {
        let before = self.handed_on.0.after(clock - self.handed_on.1);
        match said.percent() < before.percent() {
            true => Usage(std::array::from_fn(|part| said.0[part].saturating_add(before.0[part]))),
            false => said,
        }
    }

    /// Pings, dials and closes whatever is due, and returns when to call again.
    pub fn tend(&mut self, clock: Mono, out: &mut Outbox) -> Mono {
        let active = self.active;
        self.close_where(clock, out, |link| link.expires_at(Some(link.conn) == active).is_some_and(|at| at <= clock));

        // Credit that is queued behind words from long ago would come sooner on a new link.
        let has_waited = self.blocked_at.is_some_and(|at| clock - at >= GIVE_UP) && self.is_blocked();
        self.close_where(clock, out, |link| has_waited && Some(link.conn) == active && link.delay() > 2 * GIVE_UP);
        // A root that goes on having budget to spare and granting none does not hear this hub, though the hub hears it.
        let blocked_at = self.blocked_at.filter(|_| has_waited).unwrap_or(Mono::NEVER);
        let is_unheard = |link: &RootLink| {
            link.heartbeat.as_ref().is_some_and(|heartbeat| heartbeat.has_spare)
                && link.heard_at.saturating_since(link.served_at.max(blocked_at)) >= GIVE_UP
        };
        self.close_where(clock, out, |link| Some(link.conn) == active && is_unheard(link));
        self.blocked_at = self.blocked_at.or(Some(clock)).filter(|_| self.is_blocked());

        self.refill_bucket(clock);

        let seeking = self.seeking();
        for link in self.links.iter_mut().filter(|link| Some(link.conn) != active && link.stage == Stage::Open) {
            let is_quiet = link.asked_at.is_none() && clock - link.heard_at >= 2 * REDIAL_EVERY;
            // While the active root only lacks a leader, it is worth leaving only for one that has.
            if seeking.is_some() && (!link.told_seeking || is_quiet) && (active.is_none() || link.works(clock)) {
                self.tokens.0 = self.tokens.0.saturating_sub(1000 * ip_bytes(0));
                link.ping(clock, seeking, out);
            }
            link.told_seeking &= seeking.is_some();
        }

        let wanted = self.roots.len().min(2);
        let is_proven = |link: &&RootLink| link.works(clock) && link.asked_at.is_none();
        let is_returning = self.return_to_own_root(clock, out);
        if let Some(active) = active.filter(|_| seeking.is_none() && !is_returning)
            && let Some(standby) = self.links.iter().filter(is_proven).map(|link| link.conn).find(|&it| it != active)
        {
            self.close_where(clock, out, |link| link.conn != active && link.conn != standby);
        }
        let is_hoped_for =
            |link: &&RootLink| link.works(clock) || (link.stage != Stage::Open && clock - link.heard_at < ANSWER);
        let hoped_for = self.links.iter().filter(is_hoped_for).count();
        let is_unlinked = |root: &usize| self.links.iter().all(|link| link.root != *root);
        let next = (self.turn..self.roots.len()).chain(0..self.turn).find(is_unlinked);
        // A root that has stopped looks just like one that has no credit to give, and only another root can tell the hub which.
        let is_in_doubt = |link: &RootLink| clock - link.heard_at >= ROOT_TO_HUB_HEARTBEAT / 2;
        let is_urgent = hoped_for == 0 || (self.is_blocked() && self.link().is_some_and(is_in_doubt));
        if let Some(root) = next.filter(|_| hoped_for < wanted)
            && self.may_dial(clock, is_urgent)
        {
            self.dial(root, clock, out);
        }
        let is_settled =
            seeking.is_none() && self.links.len() == wanted && self.links.iter().filter(is_proven).count() == wanted;
        self.failed_dials = if is_settled { 0 } else { self.failed_dials };
        let silent_at = self.link().and_then(|link| link.expires_at(true));
        silent_at.filter(|_| is_settled).unwrap_or(clock + WIRED_LOSS / 2)
    }

    fn dial(&mut self, root: usize, clock: Mono, out: &mut Outbox) {
        let is_patient = self.failed_dials % PATIENT_DIALS == PATIENT_DIALS - 1;
        let mut link = RootLink { is_patient, ..RootLink::new(root, out.dial(&self.roots[root]), clock) };
        link.pay(&mut self.tokens.0, 2 * SYN_BYTES);
        self.links.push(link);
        (self.turn, self.dialled_at) = ((root + 1) % self.roots.len(), clock);
    }

    fn refill_bucket(&mut self, clock: Mono) {
        // Roots that have just been restored may repay what the minute before has no room for.
        let may_be_full =
            clock.saturating_since(self.restored_at[0]) < MINUTE && self.used_percent(clock) >= FULL_PERCENT;
        let link = self.links.iter_mut().find(|link| Some(link.conn) == self.active && !may_be_full);
        let repaid = link.map_or(0, RootLink::take_repayment);
        // Dials that fail are never counted by a root, so they are made up for slowly while it has none to spare.
        let rate = if self.heartbeat().is_none_or(|heartbeat| heartbeat.has_spare || !heartbeat.has_leader) {
            DIAL_BYTES_PER_S
        } else {
            DIAL_BYTES_PER_S / 8
        };
        let earned = 1000 * repaid + rate * (clock - self.tokens.1).as_millis() as u64;
        self.tokens = ((self.tokens.0 + earned).min(1000 * DIAL_BURST_BYTES), clock);
    }

    /// The fuller the bucket, the quicker the pace, so a long outage leaves enough in it for the handshake that ends it. A
    /// standby link is never paid for with the last of it, and is not pursued for long.
    fn may_dial(&self, clock: Mono, is_urgent: bool) -> bool {
        let (tokens, since) = (self.tokens.0 / 1000, clock.saturating_since(self.dialled_at));
        let is_ample = tokens >= DIAL_BURST_BYTES - HANDSHAKE_BYTES - 4 * SYN_BYTES;
        // A hub that has only just started may be in a crash loop, and have no disk to keep its bucket on.
        let may_be_looping = clock - self.started_at < STALE_AFTER && self.used_percent(clock) >= IN_USE_PERCENT / 2;
        match is_urgent {
            false if tokens < 2 * HANDSHAKE_BYTES || may_be_looping => false,
            false if self.failed_dials >= self.roots.len() => since >= 2 * REDIAL_EVERY,
            _ if is_ample => since >= DIAL_EVERY / 2,
            _ => tokens >= HANDSHAKE_BYTES && since >= 2 * DIAL_EVERY,
        }
    }

    /// How much of the limit is in use, as far as the hub knows.
    fn used_percent(&self, clock: Mono) -> u64 {
        // Each restore also forgets what was spent after the last heartbeat, and several in a minute outgrow the margin for that.
        let forgotten = if clock.saturating_since(self.restored_at[1]) < MINUTE { 100 - IN_USE_PERCENT } else { 0 };
        forgotten + self.heartbeat().map_or(0, |_| self.usage.0.percent())
    }

    /// The last generation that the hub knows of, if it has no active link that works.
    fn seeking(&self) -> Option<u64> {
        self.heartbeat().is_none_or(|heartbeat| !heartbeat.has_leader).then_some(self.synced.1)
    }

    fn link(&self) -> Option<&RootLink> {
        self.links.iter().find(|link| Some(link.conn) == self.active)
    }

    fn close_where(&mut self, clock: Mono, out: &mut Outbox, unwanted: impl Fn(&RootLink) -> bool) {
        for conn in self.links.iter().filter(|link| unwanted(link)).map(|link| link.conn).collect::<Vec<_>>() {
            out.close(conn);
            self.closed(clock, conn);
        }
    }
}

impl RootLink {
    fn new(root: usize, conn: Conn, clock: Mono) -> RootLink {
        RootLink {
            root,
            conn,
            stage: Stage::Dialling,
            is_patient: false,
            heard_at: clock,
            served_at: clock,
            asked_at: None,
            told_seeking: false,
            heartbeat: None,
            clock: None,
            late_answers: 0,
            is_timed: false,
            round_trip: Duration::ZERO,
            dial_cost: 0,
            credit: Credit::default(),
            held: (Vec::new(), 0),
            is_half_sent: false,
            unheard: NameFilter::default(),
            unheard_at: Mono::NEVER,
            unlisted: Default::default(),
            repaid: 0,
            encoder: Encoder::default(),
            decoder: Decoder::default(),
        }
    }

    /// Takes from the dial bucket what brings this link's cost up to `total`.
    fn pay(&mut self, tokens: &mut u64, total: u64) {
        *tokens = tokens.saturating_sub(1000 * (total - std::mem::replace(&mut self.dial_cost, total)));
    }

    fn take_repayment(&mut self) -> u64 {
        let repaid = self.heartbeat.as_ref().map_or(0, |heartbeat| heartbeat.repaid);
        repaid.saturating_sub(std::mem::replace(&mut self.repaid, repaid)).min(DIAL_BURST_BYTES)
    }

    fn say(&mut self, message: &HubToRoot, out: &mut Outbox) {
        let bytes = self.encoder.aside(message);
        let cost = ip_bytes(bytes.len());
        self.credit.spent += cost;
        self.credit.note(message, cost);
        out.send(self.conn, bytes);
    }

    /// Pings are paid for outside the link's credit, since an idle link has none.
    fn ping(&mut self, clock: Mono, seeking: Option<u64>, out: &mut Outbox) {
        (self.asked_at, self.told_seeking) = (self.asked_at.or(Some(clock)), seeking.is_some());
        out.send(self.conn, self.encoder.aside(&HubToRoot::Ping { seeking }));
    }

    fn on_heartbeat(&mut self, clock: Mono, heartbeat: &RootHeartbeat, out: &mut Outbox) {
        self.clock.get_or_insert(PeerClock::new(heartbeat.clock, clock)).hear(heartbeat.clock, clock);
        let is_grant = heartbeat.granted > self.credit.granted;
        self.credit.granted = self.credit.granted.max(heartbeat.granted);
        let had_spare = self.heartbeat.replace(heartbeat.clone()).is_some_and(|last| last.has_spare);
        self.served_at = if is_grant || !had_spare || !heartbeat.has_spare { clock } else { self.served_at };
        self.round_trip = self.asked_at.map_or(self.round_trip, |at| clock - at);
        if let Some(asked_at) = self.asked_at.take().filter(|_| !self.is_timed) {
            self.late_answers += 1;
            self.is_timed = clock - asked_at <= TIMELY || self.late_answers > 1 || !self.held.0.is_empty();
            if !self.is_timed {
                let told_seeking = self.told_seeking;
                self.ping(clock, None, out);
                self.told_seeking = told_seeking;
            }
        }
        self.release(out);
    }

    /// How much longer than the quickest its last heartbeat took to come.
    fn delay(&self) -> Duration {
        let both = self.clock.zip(self.heartbeat.as_ref());
        both.map_or(Duration::ZERO, |(root, heartbeat)| root.at(self.heard_at).saturating_since(heartbeat.clock))
    }

    /// Replaces the `last` reading of the budget's clock. Returns that one and its age, if the clock has stood still since.
    fn lost_time(&self, clock: Mono, last: &mut Option<(Mono, Mono)>) -> Option<(Mono, Duration)> {
        let reads = self.heartbeat.as_ref().filter(|heartbeat| heartbeat.has_leader)?.budget_clock?;
        let (read, at) = last.replace((reads, clock))?;
        let (ago, moved) = (clock - at, reads.saturating_since(read).max(Duration::ZERO));
        (moved < ago - self.delay().min(ago) - LEADERLESS).then_some((read, ago - ago / DRIFT))
    }

    /// Sends as much of the held message as the balance allows.
    fn release(&mut self, out: &mut Outbox) {
        let ((bytes, cost), balance) = (&mut self.held, self.credit.balance());
        if bytes.is_empty() {
            return;
        }
        if balance >= *cost {
            self.credit.spent += *cost;
            let rest = std::mem::take(bytes);
            out.send(self.conn, if std::mem::take(&mut self.is_half_sent) { wire::part(&rest) } else { rest });
        } else if balance > 0 && bytes.len() > 1 {
            let part = (balance as usize).min(bytes.len() - 1);
            (self.credit.spent, *cost) = (self.credit.spent + part as u64, *cost - part as u64);
            self.is_half_sent = true;
            out.send(self.conn, wire::part(bytes.drain(..part).as_slice()));
        }
    }

    fn is_answering(&self, clock: Mono) -> bool {
        self.stage == Stage::Open && self.asked_at.is_none_or(|at| clock - at < ANSWER)
    }

    fn works(&self, clock: Mono) -> bool {
        self.is_answering(clock) && self.heartbeat.as_ref().is_none_or(|heartbeat| heartbeat.has_leader)
    }

    fn expires_at(&self, is_active: bool) -> Option<Mono> {
        match self.stage {
            Stage::Dialling => Some(self.heard_at + if self.is_patient { GIVE_UP } else { DIAL_LIFE }),
            Stage::Handshaking => Some(self.heard_at + if self.is_patient { 2 * GIVE_UP } else { GIVE_UP }),
            Stage::Open if is_active => Some(self.heard_at + ROOT_TO_HUB_HEARTBEAT + GIVE_UP / 2),
            Stage::Open => Some(self.asked_at?.max(self.heard_at) + GIVE_UP),
        }
    }
}

#[test]
fn a_hub_that_waits_for_credit_leaves_its_root_only_if_that_has_spare() {
    for has_spare in [false, true] {
        let (route, later) = (Route { name: "r1".into(), address: String::new() }, Mono::ZERO + GIVE_UP + ANSWER);
        let (mut uplink, mut out) = (Uplink::new(vec![route.clone()], 1, Mono::ZERO), Outbox::default());
        let (conn, heartbeat) = (out.dial(&route), RootHeartbeat { has_spare, has_leader: true, ..Default::default() });
        let link = RootLink { stage: Stage::Open, heartbeat: Some(heartbeat), ..RootLink::new(0, conn, Mono::ZERO) };
        (uplink.links, uplink.active, uplink.blocked_at) = (vec![link], Some(conn), Some(Mono::ZERO));
        // Not yet a whole message.
        uplink.decode(later, conn, &[], usize::MAX).unwrap();
        uplink.tend(later, &mut out);
        assert_eq!(uplink.active.is_none(), has_spare);
    }
}
