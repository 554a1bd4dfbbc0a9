//! A hub's links to depots. A link lies idle until the root places its depot here, or a member asks to resume.
//!
//! A welcome starts a numbered session on a link. Reports count only after that session's opening, so nothing from an
//! older link or an older welcome can be added to a newer one.

pub mod accounts;
pub mod heavy_frames;
mod held;
pub mod presence;
pub mod rivals;

use std::collections::BTreeMap;
use std::sync::Arc;

use tiertrack_query::{DepotId, Time};

use super::Hub;
use super::cohort::member::Member;
use tiertrack_protocol::archival::Legend;
use tiertrack_protocol::backlog::Items;
use tiertrack_protocol::io::PART_BYTES;
use tiertrack_protocol::message::{
    DepotReport, DepotToHub, Home, HubHeartbeat, HubToDepot, HubToRoot, Need, Place, ProcessId, Welcome,
};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{
    ANSWER, BURST_WAIT, CLOCK_GRAIN, GATHER, GIVE_UP, KEEPALIVE, LEND_EVERY, LONG_BACKLOG, LONGEST_WAIT_FOR_SPARE,
    PIECE_TAKES, REDIAL_EVERY,
};
use tiertrack_protocol::validate::Fault;
use tiertrack_protocol::wire::{Decoder, Encoder, WireError};
use tiertrack_protocol::{Conn, DepotConfig, Digest, Peer};

/// Enough for a whole country to fall back on one hub.
const MOST_LINKS: usize = 4096;
/// Messages from one depot in one beat. An honest one sends one, or a few dozen while it catches up.
const MOST_MESSAGES: u32 = 500;
/// No more depots than this arriving in a beat is no storm.
const FEW_ARRIVALS: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// No hello yet.
    New,
    Idle,
    /// Not in the fleet. It is announced again after the next sync or revision.
    Unknown,
    Welcomed,
    /// Its opening has come, or it has been hurried, and the report that follows has not.
    Opened,
    Flowing,
}

pub(crate) struct DepotLink {
    peer: Peer,
    stage: Stage,
    process: ProcessId,
    serial: u64,
    rank: u8,
    has_waiting: bool,
    /// Until when it is told that this hub has no root, on the root's own word.
    stranded_until: Mono,
    /// The hub that it was last told to go to, since this one is retired.
    sent_to: Option<Home>,
    /// It has been told that it is retired, and has this number. Then comes its answer, until that has been passed up.
    retired: Option<(DepotId, Option<Time>)>,
    need: Need,
    /// When it last took back a request, until a place has been passed over for that.
    withdrew_at: Option<Mono>,
    /// When it was called, if it has yet to answer.
    called_at: Option<Mono>,
    /// The depot's config, which is kept after it leaves since it may well come again.
    config: Option<Arc<DepotConfig>>,
    /// Where the root has placed it, until its opening makes it a member.
    place: Option<Place>,
    depot: Option<DepotId>,
    session: u32,
    /// When it was last welcomed or hurried.
    prompted_at: Mono,
    /// It came seeking a hub, in this beat.
    has_just_arrived: bool,
    /// The cursor at which it last said that it has no values, and how often it has said so. If that has not helped, it is waiting
    /// for other depots, and asks again at `retry_at`.
    lost: Option<(Time, u32)>,
    retry_at: Option<Mono>,
    /// It has turned down its config, and waits for `retry_at` too.
    is_held: bool,
    told: News,
    /// When its hello came, and its last message, and the last that came a good while before that.
    hello_at: Mono,
    heard_at: Mono,
    heard_before: Mono,
    /// When it last said that its session goes on.
    alive_at: Mono,
    /// When any bytes last came, which may be only part of a message.
    bytes_at: Mono,
    /// When the challenge was sent that it has yet to answer, and the last that it did.
    challenged_at: Option<Mono>,
    echoed_at: Option<Mono>,
    is_owed_heartbeat: bool,
    /// While a long frame is arriving, when it began or was last answered.
    reassured_at: Option<Mono>,
    /// The beat of its last report, and how many messages came in that beat.
    beat: i64,
    messages: (i64, u32),
    lent_at: Mono,
    /// For the opening that follows it.
    pub legend: Option<Legend>,
    /// It has asked what is held under its name, since it was last told that there may be more.
    pub has_fetched: bool,
    /// Encoded, and waiting for the next heartbeat.
    unsent: Vec<u8>,
    encoder: Encoder<HubToDepot>,
    decoder: Decoder<DepotToHub>,
    /// A beat, and how many more bytes the hub's own thread will decode in it.
    decoding_left: (i64, usize),
}

/// What a depot is told at once when it changes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct News {
    hold: bool,
    no_root: bool,
}

impl DepotLink {
    pub fn name(&self) -> &str {
        &self.peer.name
    }

    pub fn depot(&self) -> Option<DepotId> {
        self.depot
    }

    pub fn session(&self) -> u32 {
        self.session
    }

    pub fn is_flowing(&self) -> bool {
        self.stage == Stage::Flowing
    }

    pub fn was_welcomed(&self) -> bool {
        self.session > 0
    }

    /// Whether the root has placed it here, or does not know it. Either way there is nothing new to say of it.
    pub fn is_arriving(&self, members: &BTreeMap<DepotId, Member>) -> bool {
        let is_unadopted = self.depot.and_then(|depot| members.get(&depot)).is_some_and(|member| !member.is_adopted());
        self.place.is_some() || is_unadopted || self.stage == Stage::Unknown
    }

    pub fn is_unknown(&self) -> bool {
        self.stage == Stage::Unknown
    }

    pub fn speaks_for(&self, depot: DepotId) -> bool {
        self.depot == Some(depot)
    }

    pub fn is_reporting(&self) -> bool {
        matches!(self.stage, Stage::Opened | Stage::Flowing)
    }

    /// Ends the session, if any, of a depot that is here and is to be welcomed again.
    pub fn invite(&mut self) {
        (self.stage, self.depot, self.need) = (Stage::Idle, None, Need::Called(self.has()));
    }

    /// The config that the depot has. One that was content with another hub most likely has the latest.
    fn has(&self) -> Option<Digest> {
        match self.need {
            Need::Standby => self.config.as_ref().map(|config| config.digest),
            Need::Seeking(digest) | Need::Called(digest) => digest,
        }
    }

    fn expires_at(&self) -> Mono {
        let asked_at = self.called_at.or((self.stage == Stage::New).then_some(self.heard_at));
        asked_at.map_or(self.heard_at + 2 * KEEPALIVE, |at| at + GIVE_UP)
    }
}

impl Hub {
    pub(super) fn accept(&mut self, conn: Conn, peer: Peer) {
        if self.revoked.contains(&peer.serial) {
            tracing::warn!(depot = peer.name, "refusing a revoked certificate");
            return self.out.close(conn);
        }
        // A dial that was given up on can still arrive late, so an older link goes only once this one says hello. Dials
        // overlap too, and the depot may have chosen the one before this.
        let unspoken = |link: &DepotLink| link.peer.name == peer.name && link.stage == Stage::New;
        let previous = self.conns(unspoken).pop();
        self.hang_up_on(|other, link| unspoken(link) && Some(other) != previous);
        if self.links.len() >= MOST_LINKS {
            return self.out.close(conn);
        }
        let link = DepotLink {
            peer,
            stage: Stage::New,
            process: 0,
            serial: 0,
            rank: 0,
            has_waiting: false,
            stranded_until: Mono::ZERO,
            sent_to: None,
            retired: None,
            need: Need::Standby,
            withdrew_at: None,
            called_at: None,
            config: None,
            place: None,
            depot: None,
            session: 0,
            prompted_at: Mono::ZERO,
            has_just_arrived: false,
            lost: None,
            retry_at: None,
            is_held: false,
            told: News::default(),
            hello_at: Mono::NEVER,
            heard_at: self.clock,
            heard_before: Mono::LONG_AGO,
            alive_at: Mono::LONG_AGO,
            bytes_at: self.clock,
            challenged_at: None,
            echoed_at: None,
            is_owed_heartbeat: false,
            reassured_at: None,
            beat: -1,
            messages: (0, 0),
            lent_at: Mono::ZERO,
            legend: None,
            has_fetched: false,
            unsent: Vec::new(),
            encoder: Encoder::default(),
            decoder: Decoder::default(),
            decoding_left: (-1, 0),
        };
        self.links.insert(conn, link);
    }

    pub(super) fn receive(&mut self, conn: Conn, bytes: &[u8]) {
        self.links.entry(conn).and_modify(|link| link.bytes_at = self.clock);
        if let Some(decoded) = self.decode_light_frames(conn, bytes) {
            self.hear_decoded(conn, decoded);
        }
    }

    fn hear_decoded(&mut self, conn: Conn, decoded: Result<Vec<(DepotToHub, usize)>, WireError>) {
        if !self.links.contains_key(&conn) {
            return;
        }
        let heard = decoded.map_err(|error| error.to_string()).and_then(|messages| {
            messages.into_iter().try_for_each(|(message, size)| {
                let (total, earns) = match message {
                    DepotToHub::Report(_) => (&mut self.traffic.report, true),
                    DepotToHub::ForArchive(_) | DepotToHub::Totals(_) | DepotToHub::Fetch(_) => {
                        (&mut self.traffic.other, false)
                    }
                    _ => (&mut self.traffic.other, true),
                };
                *total += size as u64;
                self.allowances.earn(if earns { size as u64 } else { 0 });
                self.hear_in_turn(conn, message).map_err(str::to_owned)
            })
        });
        self.close_if_faulty(conn, heard);
        self.reassure(conn);
    }

    pub(super) fn close_if_faulty(&mut self, conn: Conn, heard: Result<(), String>) {
        if let Err(why) = heard {
            tracing::warn!(depot = self.links[&conn].peer.name, why, "closing the link");
            self.hang_up_on(|other, _| other == conn);
        }
    }

    /// A slow link can take longer over one frame than the depot would wait for an answer, so it is answered meanwhile.
    fn reassure(&mut self, conn: Conn) {
        let Some(link) = self.links.get_mut(&conn).filter(|link| link.was_welcomed()) else { return };
        link.reassured_at =
            link.reassured_at.or(Some(self.clock)).filter(|_| link.decoder.buffered() >= PART_BYTES / 2);
        if link.reassured_at.is_some_and(|at| self.clock - at >= PIECE_TAKES) {
            (link.is_owed_heartbeat, link.reassured_at) = (true, Some(self.clock));
            link.depot.and_then(|depot| self.members.get_mut(&depot)).into_iter().for_each(|it| it.hear(self.clock));
        }
    }

    pub(super) fn forget_link(&mut self, conn: Conn) {
        self.end_session(conn);
        self.close_copy(conn);
        // A process that was waiting for this one to go may now be alone.
        if let Some(gone) = self.links.remove(&conn)
            && self.links.values().any(|link| link.name() == gone.name() && link.need != Need::Standby)
        {
            self.announcer.requests.note(self.clock);
        }
    }

    /// A depot that leaves before its adoption was even asked for is none of this hub's business.
    fn end_session(&mut self, conn: Conn) {
        let Some(link) = self.links.get_mut(&conn).filter(|link| link.stage == Stage::Welcomed || link.is_reporting())
        else {
            return;
        };

        let depot = link.depot.take().filter(|depot| self.members.get(depot).is_some_and(Member::is_adoption_unsent));
        if depot.and_then(|depot| self.members.remove(&depot)).is_some() || link.place.take().is_some() {
            self.announcer.repeat(&link.peer.name);
        }
        link.stage = Stage::Idle;
    }

    pub(super) fn conns(&self, is_wanted: impl Fn(&DepotLink) -> bool) -> Vec<Conn> {
        self.links.iter().filter(|(_, link)| is_wanted(link)).map(|(&conn, _)| conn).collect()
    }

    pub(super) fn hang_up_on(&mut self, unwanted: impl Fn(Conn, &DepotLink) -> bool) {
        let conns = self.links.iter().filter(|(conn, link)| unwanted(**conn, link)).map(|(&conn, _)| conn);
        for conn in conns.collect::<Vec<_>>() {
            self.out.close(conn);
            self.forget_link(conn);
        }
    }

    pub(super) fn hear_depot(&mut self, conn: Conn, message: DepotToHub) -> Result<(), Fault> {
        let (clock, beat, horizon) = (self.clock, self.beat(), self.horizon());
        let link = self.links.get_mut(&conn).expect("a link outlives the reading of its messages");
        if clock - link.heard_at >= GATHER {
            link.heard_before = link.heard_at;
        }
        link.heard_at = clock;
        link.messages = (beat, if link.messages.0 == beat { link.messages.1 + 1 } else { 1 });
        if link.messages.1 > MOST_MESSAGES {
            return Err("it is flooding");
        }
        link.is_owed_heartbeat |= match &message {
            DepotToHub::Report(report) => report.wants_heartbeat,
            message => !matches!(
                message,
                DepotToHub::Tell { .. }
                    | DepotToHub::ForArchive(_)
                    | DepotToHub::Legend(_)
                    | DepotToHub::Echo(_)
                    | DepotToHub::Fetch(_)
                    | DepotToHub::Totals(_)
            ),
        };
        let mut member = link.depot.and_then(|depot| self.members.get_mut(&depot));
        match (message, link.stage) {
            (DepotToHub::Hello { process, serial, rank, need, has_waiting }, Stage::New) => {
                (link.process, link.serial, link.rank, link.stage) = (process, serial, rank, Stage::Idle);
                (link.hello_at, link.has_waiting) = (clock, has_waiting);
                self.replace_older_links(conn)?;
                self.hear_need(conn, need, false);
            }
            (DepotToHub::Hello { .. }, _) | (_, Stage::New) => return Err("its hello is out of turn"),
            // One that was sent before the latest welcome arrived says nothing about that session.
            (DepotToHub::Ping { session, need }, stage) if session == link.session => {
                let is_prompt = link.called_at.take().is_some_and(|at| clock - at <= ANSWER);
                self.end_session(conn);
                self.hear_need(conn, need, is_prompt || stage == Stage::Welcomed);
            }
            (DepotToHub::Echo(at), _) => {
                link.echoed_at = link.challenged_at.take_if(|sent| *sent == at).or(link.echoed_at)
            }
            (DepotToHub::LoggedTo(time), _) => link.retired.iter_mut().for_each(|retired| retired.1 = Some(time)),
            (DepotToHub::Alive, _) => {
                link.alive_at = clock;
                member.into_iter().for_each(|member| member.hear(clock));
            }
            (DepotToHub::Opening { session, values, silent }, Stage::Welcomed) if session == link.session => {
                if let Some(member) = member {
                    member.open(values, silent, self.tuning, horizon)?;
                } else if let Some((place, config)) = link.place.clone().zip(link.config.clone()) {
                    let depot = place.depot;
                    let mut member = Member::new(link.peer.name.clone(), place, config, self.tuning, clock);
                    member.open(values, silent, self.tuning, horizon)?;
                    self.members.insert(depot, member);
                    (link.depot, link.place) = (Some(depot), None);
                    self.arrivals.burst.note(clock);
                }
                (link.stage, link.lost, link.lent_at) = (Stage::Opened, None, Mono::ZERO);
                self.open_copy(conn);
                self.open_archive(conn);
            }
            (DepotToHub::Lost { session }, Stage::Welcomed) if session == link.session => {
                // It may still have the cursor from before its backlog, which is the one that the root could hold.
                if member.as_mut().is_some_and(|member| member.drop_backlog()) {
                    link.invite();
                    return Ok(());
                }
                let placed_at = link.place.take().map(|place| place.cursor.time);
                let time = member.as_ref().map(|member| member.cursor().time).or(placed_at);
                let times = link.lost.filter(|lost| Some(lost.0) == time).map_or(0, |lost| lost.1) + 1;
                link.lost = time.map(|time| (time, times));
                link.retry_at = Some(if times <= 2 { clock } else { clock.next_multiple(REDIAL_EVERY) });
                link.invite();
                if let Some(member) = member {
                    member.leave();
                    self.arrivals.burst.note(clock);
                }
            }
            (DepotToHub::Held { session }, Stage::Welcomed) if session == link.session => self.hear_held(conn),
            (DepotToHub::Piece { after, entries, excursions }, Stage::Opened | Stage::Flowing) => {
                let depot = link.depot.ok_or("it is not a member")?;
                member.ok_or("it is not a member")?.hear(clock);
                self.take_piece(depot, after as usize, entries, excursions)?;
                self.post(conn, &HubToDepot::NextPiece, true);
            }
            (DepotToHub::Report(report), Stage::Opened | Stage::Flowing) => self.hear_report(conn, report)?,
            (DepotToHub::Tell { id, samples, truncated }, _) => {
                if let Some(depot) = link.depot {
                    self.hear_response(depot, id, samples, truncated);
                }
            }
            (DepotToHub::Rejections { id, rejections }, _) => {
                link.depot.into_iter().for_each(|depot| self.hear_rejections(depot, id, &rejections));
            }
            (DepotToHub::Fetch(fetch), _) => {
                link.has_fetched = true;
                self.hear_fetch(conn, fetch)?;
            }
            (DepotToHub::Totals(part), _) => self.hear_totals(conn, part)?,
            (DepotToHub::Pending { id, list }, _) => {
                link.depot.into_iter().for_each(|it| self.hear_pending(it, id, &list))
            }
            (DepotToHub::Relayed(message), _) => {
                link.depot.into_iter().for_each(|it| self.relay_up(it, message.clone()))
            }
            (DepotToHub::Legend(legend), _) => self.hear_legend(conn, legend)?,
            (DepotToHub::ForArchive(supplied), _) => self.hear_supplied(conn, supplied)?,
            _ => {} // From before the latest welcome.
        }
        Ok(())
    }

    /// A process keeps its newest link. Of other processes with the same key, only the member's own keeps one.
    fn replace_older_links(&mut self, conn: Conn) -> Result<(), Fault> {
        let DepotLink { peer, process, serial, .. } = &self.links[&conn];
        let (name, process, serial) = (peer.name.clone(), *process, *serial);
        let is_rival = |other: Conn, link: &DepotLink| other != conn && link.name() == name && link.stage != Stage::New;
        if self.links.iter().any(|(&other, it)| is_rival(other, it) && it.process == process && it.serial > serial) {
            return Err("the depot has dialled again since");
        }
        // A depot and a copy of it may both stand by here, and would otherwise take turns at closing each other's links.
        let is_idle_rival = |link: &DepotLink| link.name() == name && link.process != process && link.depot.is_none();
        let spared = self.conns(|link| is_idle_rival(link) && link.stage != Stage::New).pop();
        self.hang_up_on(|other, link| {
            is_rival(other, link) && (link.process == process || (link.depot.is_none() && Some(other) != spared))
        });
        Ok(())
    }

    /// A depot that is slow to answer a call would be no better off here.
    fn hear_need(&mut self, conn: Conn, need: Need, is_prompt: bool) {
        let link = self.links.get_mut(&conn).expect("the caller found it");
        // A withdrawal is as urgent as the request, or the root would move a depot that has found its own hub again.
        let was_seeking = matches!(link.need, Need::Seeking(_));
        if need == Need::Standby && link.need != Need::Standby {
            link.withdrew_at = Some(self.clock);
        }
        link.need = if matches!(need, Need::Called(_)) && !is_prompt { Need::Standby } else { need };
        // An answer to a call is news even if the last was the same, since the root lets the last lapse.
        if matches!(link.need, Need::Called(_)) {
            self.announcer.repeat(link.name());
        }
        let is_holder = |member: &Member| member.is_run_by(link.name(), link.process);
        if (was_seeking || link.need != Need::Standby) && !self.members.values().any(is_holder) {
            self.announcer.requests.note(self.clock);
        }
    }

    fn hear_report(&mut self, conn: Conn, mut report: DepotReport) -> Result<(), Fault> {
        let (clock, beat, horizon, has_spare) = (self.clock, self.beat(), self.horizon(), self.has_spare_budget());
        let pieces = self.links[&conn].depot.and_then(|depot| self.take_pieces(depot));
        let is_overdrawn = pieces.is_none() && self.links[&conn].depot.is_some_and(|it| !self.charge(it, &report));
        let pieces = if is_overdrawn { Some(Items::take_from(&mut report)) } else { pieces };
        let (today, time) = (self.uplink.heartbeat().map_or(0, |it| it.today), report.cursor.time);
        let is_holding = report.behind;
        let link = self.links.get_mut(&conn).expect("the caller found it");
        let member = link.depot.and_then(|depot| Some((depot, self.members.get_mut(&depot)?)));
        let (depot, member) = member.ok_or("it is not a member")?;
        let (was_behind, told_confirmed) = (member.is_behind(), member.told_confirmed());
        member.take_report(depot, (pieces, report), self.tuning, (horizon, today), clock)?;
        // One that has missed the gathering would be two beats old before the next report, with no time left to move.
        let missed_beat = |at: Mono| clock - at >= self.tuning.beat + GATHER / 2;
        let is_straggler = self.schedule.has_reported(beat) && told_confirmed.is_some_and(missed_beat);
        // The beat's own report may have crossed with a hurry, and been taken for the answer to it.
        let is_hurried = link.beat == beat && clock - link.prompted_at < self.tuning.beat;
        if link.stage == Stage::Opened || is_hurried || was_behind || (is_straggler && has_spare) {
            self.arrivals.burst.note(clock);
        }
        link.told.hold |= is_holding;
        (link.stage, link.beat) = (Stage::Flowing, beat);
        if is_holding {
            link.is_owed_heartbeat = true;
            self.post(conn, &HubToDepot::Taken(time), true);
        }
        Ok(())
    }

    /// Welcomes the members that ask to resume. The root need not be asked, since it has them here already.
    pub(super) fn resume_members(&mut self) {
        if self.uplink.active().is_none() {
            return;
        }
        for conn in
            self.conns(|link| link.stage == Stage::Idle && link.need != Need::Standby && link.retry_at.is_none())
        {
            let link = &self.links[&conn];
            let is_ready = |member: &Member| member.is_run_by(link.name(), link.process) && member.can_resume();
            if let Some((&depot, _)) = self.members.iter().find(|(_, member)| is_ready(member)) {
                self.welcome(conn, Some(depot));
            }
        }
    }

    /// Tells a depot to restart from a member's cursor, or else from the place that the root gave.
    pub(super) fn welcome(&mut self, conn: Conn, depot: Option<DepotId>) {
        let link = self.links.get_mut(&conn).expect("the caller found it");
        let has = link.has();
        // One that has never had a config, or only needs a new one, is not recovering from anything.
        if has.is_some() && (depot.is_none() || matches!(link.need, Need::Seeking(_))) {
            self.out.send_tail_probe(conn);
        }
        (link.stage, link.depot, link.session) = (Stage::Welcomed, depot, link.session + 1);
        link.has_just_arrived |= matches!(link.need, Need::Seeking(_));
        (link.need, link.called_at, link.prompted_at) = (Need::Standby, None, self.clock);
        let (cursor, per_depot, home) = match (depot.and_then(|it| self.members.get_mut(&it)), &link.place) {
            (Some(member), _) => {
                member.resume(self.clock);
                link.config = Some(member.config().clone());
                let latest = member.latest();
                (latest.cursor(), latest.spans(self.tuning, true).collect(), member.home().clone())
            }
            (None, Some(place)) => (place.cursor, place.per_depot.clone(), place.home.clone()),
            (None, None) => unreachable!("a depot is welcomed as a member or from a place"),
        };
        let member = depot.and_then(|it| self.members.get(&it));
        let came_through = link.place.as_ref().and_then(|place| place.came_through.clone());
        let staged_through = member.map(|it| it.staged_through).or(link.place.as_ref().map(|it| it.staged_through));
        let staged_through = staged_through.flatten().filter(|&time| time > cursor.time);
        let config = link.config.clone().expect("a member and a place each come with a config");
        let (digest, config) = (config.digest, Some(config).filter(|config| has != Some(config.digest)));
        let (session, tuning, restore_id) = (link.session, self.tuning, self.restore_id);
        let received = depot.or(link.place.as_ref().map(|place| place.depot)).and_then(|it| self.offer_pieces(it));
        let (has_archive, heartbeat) = (self.archive.is_some(), self.make_heartbeat(conn));
        let welcome = Welcome {
            session,
            cursor,
            per_depot,
            digest,
            config,
            home,
            tuning,
            restore_id,
            has_archive,
            heartbeat,
            received,
            is_staging: depot.and_then(|depot| self.members.get(&depot)).is_some_and(Member::is_staging),
            came_through,
            staged_through,
        };
        self.send(conn, &HubToDepot::Welcome(Box::new(welcome)));
    }

    /// Takes a member's new config. The depot is then welcomed again, under it.
    pub(super) fn reconfigure(&mut self, depot: DepotId, config: Arc<DepotConfig>) {
        if let Some(member) = self.members.get_mut(&depot).filter(|member| member.is_adopted()) {
            member.reconfigure(config);
            self.invite(depot);
        }
    }

    /// Has a member welcomed again, if it is here.
    pub(super) fn invite(&mut self, depot: DepotId) {
        self.links.values_mut().filter(|link| link.depot == Some(depot)).for_each(DepotLink::invite);
    }

    /// Forgets a depot that the root says is not in this cohort.
    pub(super) fn dismiss(&mut self, depot: DepotId) {
        self.follow_for_archive(depot);
        let Some(member) = self.members.get(&depot) else { return };
        if member.is_adopted() {
            self.stop_hearing(depot);
        } else {
            // Its adoption was refused, because its cursor had moved. It is still here, and has left its last hub.
            self.invite(depot);
        }
        let member = self.members.remove(&depot).expect("it was there a moment ago");
        let name = member.name().to_owned();
        if !member.is_adopted() {
            // Even if it has gone back, the root must hear that its link here can be tried again.
            self.announcer.repeat(&name);
            self.announcer.requests.note(self.clock);
        }
        if self.links.values().any(|link| link.name() == name && link.need != Need::Standby) {
            self.announcer.requests.note(self.clock);
        }
    }

    /// Ends the session of a member that is leaving, so that the hub's last word of it stands.
    pub(super) fn stop_hearing(&mut self, depot: DepotId) {
        for conn in self.conns(|link| link.depot == Some(depot)) {
            self.end_session(conn);
            self.send(conn, &HubToDepot::Released);
        }
    }

    /// Acts on what a sync or a revision may have changed: revocations and the fleet.
    pub(super) fn review_links(&mut self) {
        let revoked = std::mem::take(&mut self.revoked);
        self.hang_up_on(|_, link| revoked.contains(&link.peer.serial));
        self.revoked = revoked;
        for link in self.links.values_mut().filter(|link| link.stage == Stage::Unknown) {
            link.stage = Stage::Idle;
            self.announcer.forget(Some(&link.peer.name));
            self.announcer.requests.note(self.clock);
        }
    }

    /// Has depots report out of turn when the leader is lost, unless they are about to report anyway. What they
    /// said last is from before the old leader failed, so waiting for the beat would be most of the recovery.
    pub(super) fn hurry_depots(&mut self) {
        let (beat, into_beat) = (self.tuning.beat, self.clock - self.clock.round_down(self.tuning.beat));
        if into_beat >= beat - GATHER / 4 || self.uplink.is_blocked() {
            return;
        }
        for conn in self.conns(|link| link.stage == Stage::Flowing && !link.told.hold) {
            self.links.entry(conn).and_modify(|link| (link.stage, link.prompted_at) = (Stage::Opened, self.clock));
            self.send(conn, &HubToDepot::Hurry);
        }
    }

    pub(super) fn check_links(&mut self, depots: &[DepotId], home: &Option<Home>) {
        for depot in depots {
            self.members.get_mut(depot).zip(home.as_ref()).into_iter().for_each(|(member, home)| member.set_home(home));
        }
        for conn in self.conns(|link| link.depot.is_some_and(|depot| depots.contains(&depot))) {
            self.send(conn, &HubToDepot::CheckLinks(home.clone()));
        }
        let is_here = |member: &Member| self.links.values().any(|link| member.is_run_by(link.name(), link.process));
        let is_gone = |depot: &DepotId| self.members.get(depot).is_some_and(|member| !is_here(member));
        let gone: Vec<_> = depots.iter().copied().filter(is_gone).collect();
        if !gone.is_empty() && self.uplink.is_free() {
            self.uplink.send(&HubToRoot::Gone(gone), &mut self.out);
        }
    }

    /// Tells those of these members that have not heard it where their home is.
    pub(super) fn readdress(&mut self, depots: &[DepotId], home: &Home) {
        for &depot in depots {
            let Some(member) = self.members.get_mut(&depot).filter(|member| member.home() != home) else { continue };
            member.set_home(home);
            for conn in self.conns(|link| link.speaks_for(depot)) {
                self.send(conn, &HubToDepot::CheckLinks(Some(home.clone())));
            }
        }
    }

    /// A retired hub names another to each depot that is counting on it.
    pub(super) fn show_the_way(&mut self) {
        let Some((any, _)) = self.signposts.first() else { return };
        // One that the root has not named may just have been moved, and would take any hub for its home.
        let any = Some(any).filter(|_| self.has_no_root());
        let mut news = Vec::new();
        for (&conn, link) in &mut self.links {
            let is_in_need = link.stage != Stage::New && (link.depot.is_some() || link.need != Need::Standby);
            let named = || self.signposts.iter().find(|it| it.1.contains(&link.peer.name)).map(|it| &it.0).or(any);
            if let Some(home) = is_in_need.then(named).flatten().filter(|&home| link.sent_to.as_ref() != Some(home)) {
                link.sent_to = Some(home.clone());
                news.push((conn, HubToDepot::CheckLinks(Some(home.clone()))));
            }
        }
        news.into_iter().for_each(|(conn, message)| self.send(conn, &message));
    }

    /// Sends members looking for another hub, for long enough to find that their standbys are dead and to dial past them.
    pub(super) fn strand(&mut self, depots: &[DepotId]) {
        let links = self.links.values_mut().filter(|link| link.depot.is_some_and(|depot| depots.contains(&depot)));
        links.for_each(|link| link.stranded_until = self.clock + GIVE_UP);
    }

    /// A depot that has been away waits before it dials its standbys, in case the whole fleet is arriving with it. Only its
    /// hub can see that it came alone. Call once a beat.
    pub(super) fn prompt_standbys(&mut self) {
        let arrived = self.conns(|link| link.has_just_arrived);
        self.links.values_mut().for_each(|link| link.has_just_arrived = false);
        for &conn in arrived.iter().filter(|_| arrived.len() <= FEW_ARRIVALS) {
            self.send(conn, &HubToDepot::CheckLinks(None));
        }
    }

    /// Whether depots have been welcomed or hurried, and may yet report in time to go with the others.
    pub(super) fn is_expecting(&self) -> bool {
        let is_recent = |link: &DepotLink| self.clock - link.prompted_at < BURST_WAIT + GATHER / 4;
        self.links.values().any(|link| matches!(link.stage, Stage::Welcomed | Stage::Opened) && is_recent(link))
    }

    /// Whether a member has had time to answer its last welcome, and has not.
    pub(super) fn ignores_welcome(&self, depot: DepotId) -> bool {
        let is_late =
            |link: &DepotLink| link.stage == Stage::Welcomed && self.clock - link.prompted_at >= ANSWER + GATHER;
        self.links.values().any(|link| link.depot == Some(depot) && is_late(link))
    }

    /// Whether every depot that reported in the last beat has reported in this one.
    pub(super) fn has_gathered(&self) -> bool {
        !self.links.values().any(|link| link.stage == Stage::Flowing && link.beat == self.beat() - 1)
    }

    /// Sends the heartbeats that are owed or have news, and closes links that have gone quiet. Returns when to call again.
    pub(super) fn heartbeat(&mut self) -> Mono {
        let clock = self.clock;
        self.hang_up_on(|_, link| link.expires_at() <= clock);
        let has_news = |link: &DepotLink| link.is_owed_heartbeat || link.told != self.news(link);
        for conn in self.conns(|link| link.stage != Stage::New && has_news(link)) {
            // The depot needs only a lower bound, and a round one is nearly free to send.
            let heartbeat = HubHeartbeat { clock: clock.round_down(CLOCK_GRAIN), ..self.make_heartbeat(conn) };
            self.send(conn, &HubToDepot::Heartbeat(heartbeat));
        }
        self.links.values().map(DepotLink::expires_at).min().unwrap_or(Mono::NEVER)
    }

    /// Whether a member has over an hour of its log to report.
    pub(super) fn is_far_behind(&self, member: &Member) -> bool {
        self.root_time().is_some_and(|time| time > member.cursor().time + LONG_BACKLOG)
    }

    fn news(&self, link: &DepotLink) -> News {
        let is_its_turn = |member: &Member| {
            !self.is_far_behind(member.latest())
                || self.has_spare_budget()
                || self.clock - member.reported_at() >= LONGEST_WAIT_FOR_SPARE
        };
        let waits = |member: &Member| member.must_hold() || (member.is_behind() && !is_its_turn(member));
        let hold = link.depot.and_then(|depot| self.members.get(&depot)).is_some_and(waits);
        News { hold, no_root: self.has_no_root() || link.stage == Stage::Unknown || self.clock < link.stranded_until }
    }

    fn make_heartbeat(&mut self, conn: Conn) -> HubHeartbeat {
        let news = self.news(&self.links[&conn]);
        let link = self.links.get_mut(&conn).expect("it was there a moment ago");
        let mut member = link.depot.and_then(|depot| self.members.get_mut(&depot));
        if let Some(member) = member.as_mut().filter(|_| news.hold || link.told.hold) {
            member.hear(self.clock); // It is not absent for doing as it was told.
        }
        (link.told, link.is_owed_heartbeat) = (news, false);
        let confirmed = member.map_or(-1, |member| member.acknowledged());
        HubHeartbeat {
            clock: self.clock,
            wall_offset: self.wall_offset,
            confirmed,
            hold: news.hold,
            no_root: news.no_root,
        }
    }

    /// Adjusts the slices of the depots that are reporting.
    pub(super) fn lend(&mut self) {
        self.allowances.review_if_due(self.clock, self.tuning, &mut self.members);
        let mut messages = Vec::new();
        for (&conn, link) in self.links.iter_mut().filter(|(_, link)| link.is_reporting()) {
            let Some(depot) = link.depot else { continue };
            let member = self.members.get_mut(&depot).filter(|member| member.is_adopted() && !member.is_parking());
            // The reports that are held back carry their own copy of the loan.
            let Some(member) = member.filter(|member| !member.is_staging()) else { continue };
            let slices = self.allowances.relend(depot, member, self.tuning, self.clock - link.lent_at >= LEND_EVERY);
            if !slices.is_empty() {
                link.lent_at = self.clock;
                messages.push((conn, HubToDepot::Lend { number: member.loan.number, slices }));
            }
        }
        // Unless the root is waiting for this hub to narrow, a loan can share the next heartbeat's packet.
        let can_wait = self.allowances.is_within_latest();
        for (conn, message) in messages {
            self.post(conn, &message, can_wait);
        }
    }

    pub(super) fn reporting_link(&self, depot: DepotId) -> Option<Conn> {
        self.links.iter().find(|(_, link)| link.depot == Some(depot) && link.is_reporting()).map(|(&conn, _)| conn)
    }

    pub(super) fn send(&mut self, conn: Conn, message: &HubToDepot) {
        self.post(conn, message, false);
    }

    fn post(&mut self, conn: Conn, message: &HubToDepot, can_wait: bool) {
        let Some(link) = self.links.get_mut(&conn) else { return };
        let (bytes, is_loan) = (link.encoder.encode(message), matches!(message, HubToDepot::Lend { .. }));
        *(if is_loan { &mut self.traffic.rebalance } else { &mut self.traffic.other }) += bytes.len() as u64;
        link.unsent.extend(bytes);
        if !can_wait {
            self.out.send_in_parts(conn, std::mem::take(&mut link.unsent));
        }
    }
}
