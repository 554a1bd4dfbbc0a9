//! What a depot does with each event on its links.

use std::io;

use tiertrack_protocol::inquiry::Question;
use tiertrack_protocol::message::{DepotToHub, HubHeartbeat, HubToDepot, Need};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::{Conn, Event, Horizon, Now, validate};
use tiertrack_query::Log;

use super::Depot;
use super::retirement::Farewell;
use super::standing::Standing;
use super::supply::Purpose;

impl<L: Log> Depot<L> {
    pub(super) fn handle(&mut self, now: Now, event: Event) -> io::Result<()> {
        let config = self.digest();
        match event {
            Event::Tick => {}
            Event::Accepted(conn, _) => self.out.close(conn),
            Event::Connected(conn) => {
                self.parents.connected(now.mono, conn, config, self.has_waiting(), &mut self.out);
                self.fetcher.more_in_reach(conn);
            }
            Event::Reached(conn) => self.parents.reached(now.mono, conn, &mut self.out),
            Event::Closed(conn) => self.parents.closed(conn),
            Event::Received(conn, bytes) => {
                for message in self.parents.receive(now.mono, conn, bytes, &mut self.out) {
                    if let Err(why) = validate::from_hub_to_depot(&message, Horizon(now.wall.to_time())) {
                        self.close_faulty(now.mono, conn, why);
                    }
                    // What came after a message that closed the link is not heard.
                    if self.parents.has(conn) {
                        self.screen(now, conn, message)?;
                    }
                }
            }
        }
        self.follow_active_link();
        Ok(())
    }

    pub(super) fn close_faulty(&mut self, mono: Mono, conn: Conn, why: validate::Fault) {
        tracing::error!(why, "closing the link to a hub");
        self.parents.hang_up(mono, conn, &mut self.out);
    }

    pub(super) fn follow_active_link(&mut self) {
        self.session.take_if(|session| Some(session.conn) != self.parents.active());
        self.held_welcome.take_if(|held| Some(held.conn) != self.parents.active());
    }

    /// Takes a message that has been [screened](super::trust).
    pub(super) fn hear(&mut self, now: Now, conn: Conn, message: HubToDepot) -> io::Result<()> {
        self.wake_for(now.mono, &message);
        match message {
            HubToDepot::Welcome(welcome) => {
                let doubted_since = self.parents.doubted_since(now.mono, conn);
                self.welcomed(now, conn, *welcome)?;
                doubted_since.into_iter().for_each(|since| self.parents.go_on_doubting(conn, since));
            }
            HubToDepot::Amend(amend) => self.amend(now, conn, *amend)?,
            HubToDepot::Heartbeat(heartbeat) => self.on_heartbeat(now, conn, heartbeat),
            HubToDepot::Lend { number, slices } => {
                if let Some(session) = self.session.as_mut().filter(|session| session.conn == conn) {
                    session.borrow(number, &slices);
                }
            }
            HubToDepot::Hurry if self.is_quiet() => {}
            HubToDepot::Hurry => self.session.iter_mut().filter(|s| s.conn == conn).for_each(|s| s.hurry(now.mono)),
            HubToDepot::Relayed(message, _) => self.hear_relayed(now, conn, message),
            HubToDepot::Ask { id, question: Question::Pending(action, chosen), .. } => {
                self.hear_pending_order(now, (conn, id), action, chosen)
            }
            HubToDepot::Ask { id, question, only, .. } => {
                self.session.iter_mut().for_each(|s| s.drill_down.ask(id, question, only.clone()))
            }
            // Word from one hub may be older than a welcome from another.
            HubToDepot::Copy if self.session.is_some() || self.held_welcome.is_some() => {}
            HubToDepot::Copy => {
                tracing::error!(
                    "another process is reporting with this depot's key; switch off the one that is a copy"
                );
                if !self.standing.is_offering() {
                    self.enter(Standing::Refused);
                }
                self.parents.hang_up(now.mono, conn, &mut self.out);
            }
            HubToDepot::Retired(cursor, warrant) => {
                self.note_edition(warrant.as_deref());
                let restore_id = warrant.map_or(self.restore_id(), |it| it.terms.restore_id);
                self.farewell = Some(Farewell { conn, restore_id, covered_to: cursor.time });
                self.retire(now, conn, *cursor)?
            }
            HubToDepot::Warrant(_) => {}
            HubToDepot::Call if self.parents.active() == Some(conn) => {}
            HubToDepot::Call => {
                let config = self.digest();
                let can_come = self.session.as_ref().is_some_and(|session| !session.is_held_up);
                let need = self.parents.need(now.mono, config);
                let need = if need == Need::Standby && can_come { Need::Called(config) } else { need };
                self.parents.ping(now.mono, conn, need, &mut self.out);
            }
            HubToDepot::CheckLinks(home) => {
                self.parents.check_links(now.mono, conn, home.as_ref(), &mut self.out);
                if self.note.as_ref().is_some_and(|note| note.homes != self.parents.homes()) {
                    self.save_note_again()?;
                }
            }
            HubToDepot::Released if self.parents.active() == Some(conn) => self.seek_again(now.mono, conn),
            HubToDepot::Released => {}
            HubToDepot::Challenge(at) => self.parents.send(now.mono, conn, DepotToHub::Echo(at), &mut self.out),
            HubToDepot::Drain { cursor, sensors } => self.drain(now.mono, conn, *cursor, &sensors)?,
            HubToDepot::NextPiece => {
                self.session.iter_mut().filter(|s| s.conn == conn).for_each(|s| s.piece_taken(now.mono))
            }
            HubToDepot::Taken(to) => {
                self.session.iter_mut().filter(|s| s.conn == conn).for_each(|s| s.report_taken(to))
            }
            HubToDepot::WantRecords(wanted) => self.supplier.ask(now.mono, (conn, Purpose::Copy), wanted),
            HubToDepot::TotalsTaken(born) => {
                self.session.iter_mut().filter(|it| it.conn == conn).for_each(|it| it.owed.note_totals_taken(born));
            }
            HubToDepot::WantTotals(rest) => self.supplier.ask_for_totals(now.mono, conn, rest),
            HubToDepot::Fetched { id, answer } => {
                let authorship = self.authorship();
                let hub = self.parents.hub_at(conn).expect("only an open link is heard");
                if let Err(why) = self.fetcher.hear(now.mono, (conn, hub), id, answer, (&self.log, &authorship)) {
                    self.close_faulty(now.mono, conn, why);
                }
            }
            HubToDepot::Excused(excuse) if self.parents.active() == Some(conn) => self.fetcher.excuse(excuse),
            HubToDepot::Excused(_) => {}
            HubToDepot::MoreCopies => self.fetcher.more_in_reach(conn),
            HubToDepot::WantForArchive(wanted) => self.supplier.ask(now.mono, (conn, Purpose::Archive), wanted),
            HubToDepot::Archived(archived) => self.hear_archived(conn, archived),
        }
        Ok(())
    }

    /// Whether it holds records that it does not know to be covered. A copy that has none needs no turn, unless it is empty or
    /// was told that it is retired, and so can take no readings until it has had one.
    fn has_waiting(&self) -> bool {
        let tip = self.log.tip();
        let mut times = tip.last.iter().flatten().map(|last| last.logged_at).chain(tip.facts.last_at);
        self.log.last_time().is_none() || self.is_retired() || times.any(|time| time > self.confirmed)
    }

    pub(super) fn end_session(&mut self, mono: Mono) {
        if let Some(conn) = self.session.as_ref().map(|session| session.conn) {
            self.seek_again(mono, conn);
        }
    }

    pub(super) fn seek_again(&mut self, mono: Mono, conn: Conn) {
        let need = Need::Seeking(self.digest());
        self.parents.ping(mono, conn, need, &mut self.out);
        self.session = None;
    }

    pub(super) fn on_heartbeat(&mut self, now: Now, conn: Conn, heartbeat: HubHeartbeat) {
        self.parents.on_heartbeat(now.mono, conn, heartbeat);
        self.set_clock(now, conn, heartbeat);
        let root_time = self.root_time_by(now.mono, conn, &heartbeat);
        let is_timely = self.parents.clock(conn).is_some_and(|(_, is_timely)| is_timely);
        if let Some(session) = self.session.as_mut().filter(|session| session.conn == conn) {
            session.on_heartbeat(now.mono, heartbeat);
            self.confirmed = self.confirmed.max(heartbeat.confirmed.min(self.sealed));
            self.snapshots.forget_before(self.confirmed);
            if let Some(time) = root_time {
                self.root_time = time;
                self.steer_clock(now, time, is_timely);
            }
        } else if let Some(time) = root_time.filter(|_| self.session.is_none() && !heartbeat.no_root) {
            // A wait for a welcome counts towards the time that the root must insist, or the two would add up.
            self.steer_clock(now, time, is_timely);
        }
    }

    pub(super) fn set_clock(&mut self, now: Now, conn: Conn, heartbeat: HubHeartbeat) {
        if let Some(time) = self.root_time_by(now.mono, conn, &heartbeat) {
            self.clock.set(now, time);
        }
    }
}
