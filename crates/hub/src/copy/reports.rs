//! Holds each report until its records are on two hubs' disks, or on the only one in reach.
//!
//! The link's later messages wait behind it, and only then does the rest of the hub hear any of them. So to the protocol the wait
//! is just a slower link, and it needs no new case. A disk that is late already is not waited for, so waits do not add up.
//!
//! A depot whose reports keep missing the gathering of the beat is overdue, and is moved. So the wait ends with that, or else after [`COPY_WAIT`].
//! The report then goes on with a `copied_to` that trails.

use std::collections::VecDeque;

use tiertrack_protocol::Conn;
use tiertrack_protocol::message::{DepotReport, DepotToHub, HubToDepot};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::validate::Fault;
use tiertrack_query::{Extract, Stretch, Time};
use tiertrack_store::{Request, RequestId, Trace, Write};

use super::session::{Fetch, Part, Session};
use super::watchers::Watcher;
use super::{COPY_WAIT, LONGEST_WRITE, Purpose};
use crate::Hub;

/// As many messages as a depot may send in a beat.
const MOST_BEHIND: usize = 500;

/// Even at the end of a gathering, a report waits this long, or `copied_to` would trail for want of a sync and a wired round trip.
const LEAST_WAIT: Duration = Duration::from_millis(50);

/// One depot's link.
#[derive(Default)]
pub(super) struct Turn {
    session: Option<Session>,
    /// The report that is being held, and the write that it waits for.
    held: Option<(RequestId, Box<DepotReport>)>,
    behind: VecDeque<DepotToHub>,
}

/// Records on their way to this hub's disk and its watchers'.
pub(super) struct Pending {
    conn: Conn,
    session: u32,
    came_at: Mono,
    /// Until enough disks have them, or all have failed.
    part: Option<Part>,
    /// Who has yet to answer, with `None` for this hub's own disk, and whether each is worth waiting for.
    awaited: Vec<(Option<Conn>, bool)>,
    copies: u8,
    /// When its report goes on without it.
    held_until: Mono,
}

impl Hub {
    /// Every message from a depot comes through here.
    pub(crate) fn hear_in_turn(&mut self, conn: Conn, message: DepotToHub) -> Result<(), Fault> {
        if let Some(turn) = self.copy.turns.get_mut(&conn).filter(|turn| turn.held.is_some()) {
            turn.behind.push_back(message);
            return if turn.behind.len() > MOST_BEHIND { Err("it is flooding") } else { Ok(()) };
        }
        match message {
            DepotToHub::Report(report) if self.session(conn).is_some() => self.hold(conn, report),
            DepotToHub::Records(records) => {
                self.check_records(conn, &records)?;
                self.hear_depot(conn, DepotToHub::Records(Extract::default()))?;
                if let Some(part) = self.session(conn).and_then(|session| session.take_answer(&records)) {
                    // Without the start of a boot, a watcher could not trace the log to what it lacks before that.
                    let joins_boots =
                        records.stretches.iter().any(|it| it.parent.count > 0 && it.parent.boot != it.boot());
                    self.keep(conn, part, records.stretches);
                    if joins_boots {
                        let depot = self.links[&conn].name().to_owned();
                        self.have_watchers_check(&depot);
                    }
                    self.ask_if_due(conn);
                }
                Ok(())
            }
            DepotToHub::MoreRecords => {
                self.session(conn).into_iter().for_each(Session::survey_again);
                let depot = self.links[&conn].name().to_owned();
                self.mend_archive(&depot);
                self.hear_depot(conn, DepotToHub::MoreRecords)
            }
            message => self.hear_depot(conn, message),
        }
    }

    /// Call when a depot has shown that its log fits the cursor that it was welcomed at.
    pub(crate) fn open_copy(&mut self, conn: Conn) {
        let link = &self.links[&conn];
        let Some(member) = link.depot().and_then(|depot| self.members.get(&depot)).filter(|_| self.copy.name.is_some())
        else {
            return;
        };
        let cursor = member.latest().cursor();
        let session = Session::open(link.session(), cursor);
        let (depot, layout) = (link.name().to_owned(), member.config().layout.clone());
        self.expect_totals(&depot, cursor, &layout);
        self.introduce(conn, cursor);
        self.copy.turns.entry(conn).or_default().session = Some(session);
        self.survey_if_due(conn);
    }

    pub(crate) fn close_copy(&mut self, conn: Conn) {
        self.copy.turns.remove(&conn);
    }

    /// Whether the copy is going to get what its depot logged just after this log time.
    pub(crate) fn copy_fetch(&mut self, conn: Conn, after: Time) -> Fetch {
        self.session(conn).map_or(Fetch::None, |session| session.fetch(after))
    }

    /// The link's session, unless that has ended.
    fn session(&mut self, conn: Conn) -> Option<&mut Session> {
        let link = self.links.get(&conn).filter(|link| link.is_reporting())?;
        self.copy.turns.get_mut(&conn)?.session.as_mut().filter(|session| session.number == link.session())
    }

    fn hold(&mut self, conn: Conn, mut report: DepotReport) -> Result<(), Fault> {
        let records = report.records.take();
        records.as_ref().map_or(Ok(()), |records| self.check_records(conn, records))?;
        self.note_tip(conn, report.cursor);
        let needs_totals = self.needs_totals(conn, report.cursor);
        self.session(conn).into_iter().for_each(|session| session.await_totals(needs_totals));
        let part = self.session(conn).and_then(|session| session.advance(report.cursor, records.as_ref()));
        let write = part.zip(records).and_then(|(part, records)| self.keep(conn, part, records.stretches));
        match write.filter(|id| self.holds_up_report(&self.copy.pending[id])) {
            Some(id) => {
                self.copy.turns.entry(conn).or_default().held = Some((id, report.into()));
                Ok(())
            }
            None => self.pass_on(conn, report),
        }
    }

    fn pass_on(&mut self, conn: Conn, mut report: DepotReport) -> Result<(), Fault> {
        self.session(conn).into_iter().for_each(|session| report.cursor.copied_to = session.copied_to());
        let cursor = report.cursor;
        self.hear_depot(conn, DepotToHub::Report(report))?;
        self.survey_if_due(conn);
        self.collect_totals(conn, cursor, self.is_home_of(conn));
        self.ask_if_due(conn);
        Ok(())
    }

    /// Returns the number of the write, unless there is nothing to write.
    fn keep(&mut self, conn: Conn, part: Part, stretches: Vec<Stretch>) -> Option<RequestId> {
        let (clock, depot) = (self.clock, self.links[&conn].name().to_owned());
        let session = self.session(conn)?;
        if stretches.is_empty() {
            session.end(clock, part, true);
            return None;
        }
        let (session, id) = (session.number, self.copy.next_id());
        let mut awaited = self.push_to_watchers(id, &depot, &stretches);
        awaited.push((None, self.copy.is_prompt(clock)));
        let gathered_at = Some(self.gathered_at()).filter(|&at| at > clock);
        let held_until = gathered_at.map_or(clock + COPY_WAIT, |at| at.max(clock + LEAST_WAIT));
        let held_until = if self.links[&conn].is_quiet() { clock + QUIET_WAIT } else { held_until };
        let pending = Pending { conn, session, came_at: clock, part: Some(part), awaited, copies: 0, held_until };
        self.copy.deadlines.extend(self.next_review(&pending).map(|at| (at, id)));
        self.copy.pending.insert(id, pending);
        self.copy.request(
            clock,
            Purpose::Keep(id),
            Request::Write(Write { depot, origin: None, stretches, totals: None }),
        );
        Some(id)
    }

    /// When a watcher, or else this hub's own disk, will no longer count as one that can be reached.
    fn out_of_reach_at(&self, watcher: Option<Conn>) -> Mono {
        match watcher {
            Some(conn) => {
                self.copy.watchers.get(&conn).map_or(Mono::LONG_AGO, Watcher::hung_at).min(self.watch.silent_at(conn))
            }
            None => self.copy.waiting_since().unwrap_or(self.clock) + LONGEST_WRITE,
        }
    }

    fn holds_up_report(&self, pending: &Pending) -> bool {
        let is_expected = |&(who, is_prompt): &(_, bool)| is_prompt && self.clock < self.out_of_reach_at(who);
        pending.part.is_some() && self.clock < pending.held_until && pending.awaited.iter().any(is_expected)
    }

    fn next_review(&self, pending: &Pending) -> Option<Mono> {
        let times = pending.awaited.iter().map(|awaited| self.out_of_reach_at(awaited.0));
        times.chain([pending.held_until, pending.came_at + LONGEST_WRITE]).filter(|&at| at > self.clock).min()
    }

    /// A watcher has answered, or else this hub's own disk.
    pub(super) fn hear_kept(&mut self, id: RequestId, watcher: Option<Conn>, is_kept: bool) {
        let Some(pending) = self.copy.pending.get_mut(&id) else { return };
        pending.awaited.retain(|awaited| awaited.0 != watcher);
        pending.copies += u8::from(is_kept);
        let (clock, conn, number) = (self.clock, pending.conn, pending.session);
        if let Some(session) = self.session(conn).filter(|session| session.number == number) {
            match (is_kept, watcher) {
                (true, _) => session.note_kept(watcher.is_none()),
                (false, None) => session.note_own_failure(clock),
                (false, Some(_)) => {}
            }
        }
        self.settle(id);
    }

    /// Call at each of a write's deadlines.
    pub(super) fn review_write(&mut self, id: RequestId) {
        self.settle(id);
        let unsettled = self.copy.pending.get(&id).filter(|pending| pending.part.is_some());
        let next = unsettled.and_then(|pending| self.next_review(pending));
        self.copy.deadlines.extend(next.map(|at| (at, id)));
    }

    /// Tells the session if the outcome is known, and lets the report go if there is nothing more to wait for.
    fn settle(&mut self, id: RequestId) {
        let Some(mut pending) = self.copy.pending.remove(&id) else { return };
        let (clock, conn, number) = (self.clock, pending.conn, pending.session);
        let may_get_more = pending.awaited.iter().any(|awaited| clock < self.out_of_reach_at(awaited.0));
        let is_kept = pending.copies > u8::from(may_get_more);
        let is_overdue = clock >= pending.came_at + LONGEST_WRITE;
        if let Some(part) = pending.part.take_if(|_| is_kept || is_overdue || pending.awaited.is_empty()) {
            pending.part = (!is_kept).then(|| part.overdue());
            self.session(conn).filter(|it| it.number == number).into_iter().for_each(|it| it.end(clock, part, is_kept));
            if self.copy.turns.get(&conn).is_some_and(|turn| turn.held.is_none()) {
                let copied_to = self.session(conn).and_then(|session| session.copied_to());
                self.show_copied_to(conn, copied_to);
            }
        }
        let is_held = self.holds_up_report(&pending);
        if !pending.awaited.is_empty() {
            self.copy.pending.insert(id, pending);
        }
        if !is_held {
            self.release(conn, id);
        }
        self.ask_if_due(conn);
    }

    fn release(&mut self, conn: Conn, id: RequestId) {
        let Some(turn) = self.copy.turns.get_mut(&conn) else { return };
        let Some((_, report)) = turn.held.take_if(|held| held.0 == id) else { return };
        let behind = std::mem::take(&mut turn.behind);
        let heard = self
            .pass_on(conn, *report)
            .and_then(|()| behind.into_iter().try_for_each(|it| self.hear_in_turn(conn, it)));
        self.close_if_faulty(conn, heard.map_err(str::to_owned));
    }

    fn is_home_of(&self, conn: Conn) -> bool {
        let member = self.links.get(&conn).and_then(|link| self.members.get(&link.depot()?));
        member.is_some_and(|member| Some(&member.home().name) == self.copy.name.as_ref())
    }

    /// Call when another hub has come within reach. It may have what no depot could give.
    pub(crate) fn survey_again(&mut self) {
        self.copy.turns.values_mut().flat_map(|turn| &mut turn.session).for_each(Session::survey_again);
    }

    /// Other hubs have given what they have of what a survey found to be lacking.
    pub(crate) fn hear_refilled(&mut self, conn: Conn, number: u32) {
        if let Some(session) = self.session(conn).filter(|session| session.number == number) {
            session.note_refilled();
            self.survey_if_due(conn);
            let depot = self.links[&conn].name().to_owned();
            self.mend_archive(&depot);
        }
    }

    fn survey_if_due(&mut self, conn: Conn) {
        let Some(link) = self.links.get(&conn) else { return };
        let (clock, damaged, depot, number) =
            (self.clock, self.copy.faults.damaged(), link.name().to_owned(), link.session());
        let is_home = self.is_home_of(conn);
        if let Some(query) = self.session(conn).and_then(|session| session.survey(clock, &depot, is_home, damaged)) {
            self.copy.request(clock, Purpose::Survey(conn, number), Request::Read(query));
        }
    }

    pub(super) fn hear_survey(&mut self, conn: Conn, number: u32, trace: Option<Trace>) {
        let clock = self.clock;
        let is_watched = self.copy.watchers.keys().any(|&watcher| clock < self.out_of_reach_at(Some(watcher)));
        if let Some(session) = self.session(conn).filter(|session| session.number == number) {
            session.take_survey(clock, trace, is_watched);
            self.ask_if_due(conn);
        }
    }

    /// Never before a session's first report, which ends an outage and must have the link to itself.
    fn ask_if_due(&mut self, conn: Conn) {
        let (clock, has_reported) = (self.clock, self.links.get(&conn).is_some_and(|link| link.is_flowing()));
        let is_watched = clock >= self.copy.watched_by;
        if let Some((number, lacks)) =
            self.session(conn).filter(|_| is_watched).and_then(|it| Some((it.number, it.take_refill(clock)?)))
        {
            self.refill(self.links[&conn].name().to_owned(), Some((conn, number)), &lacks);
        }
        let session = self.session(conn).filter(|_| has_reported);
        if let Some(wanted) = session.and_then(|session| session.next_ask(clock, clock - COPY_WAIT)) {
            self.send(conn, &HubToDepot::WantRecords(wanted));
        }
    }
}

/// Nobody gathers a quiet depot's report, and to go without its records would cost it another. It doubts its hub after twice this.
const QUIET_WAIT: Duration = Duration::from_secs(1);
