//! What a hub does with each message from a depot.

use super::channel::Messages;
use super::{DepotLink, Hello, Stage};
use crate::Hub;
use tiertrack_protocol::Conn;
use tiertrack_protocol::message::{DepotToHub, HubToDepot, Need};
use tiertrack_protocol::validate::Fault;

impl Hub {
    pub(crate) fn receive(&mut self, conn: Conn, bytes: &[u8]) {
        self.links.modify(conn, |link| link.liveness.note_bytes(self.clock));
        if let Some(decoded) = self.decode_light_frames(conn, bytes) {
            self.hear_decoded(conn, decoded);
        }
    }

    pub(super) fn hear_decoded(&mut self, conn: Conn, decoded: Messages) {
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

    pub(crate) fn close_if_faulty(&mut self, conn: Conn, heard: Result<(), String>) {
        if let Err(why) = heard {
            tracing::warn!(depot = self.links[&conn].peer.name, why, "closing the link");
            self.hang_up(vec![conn]);
        }
    }

    fn reassure(&mut self, conn: Conn) {
        let Some(link) = self.links.get_mut(&conn).filter(|link| link.was_welcomed()) else { return };
        if link.channel.reassure(self.clock) {
            link.heartbeats.owe();
            link.depot().and_then(|depot| self.members.get_mut(&depot)).into_iter().for_each(|it| it.hear(self.clock));
        }
    }

    pub(crate) fn hear_depot(&mut self, conn: Conn, message: DepotToHub) -> Result<(), Fault> {
        let (clock, beat) = (self.clock, self.beat());
        let link = self.links.get_mut(&conn).expect("a link outlives the reading of its messages");
        link.liveness.note_message(clock, &message);
        link.channel.count_message(beat)?;
        if wants_heartbeat(&message) {
            link.heartbeats.owe();
        }
        let member = link.depot().and_then(|depot| self.members.get_mut(&depot));
        match (message, link.stage()) {
            (DepotToHub::Hello { process, serial, rank, need, has_waiting }, Stage::New) => {
                link.hello = Hello { process, serial, rank, has_waiting };
                link.session.stand_by();
                self.replace_older_links(conn)?;
                self.hear_need(conn, need, false);
            }
            (DepotToHub::Hello { .. }, _) | (_, Stage::New) => return Err("its hello is out of turn"),
            // One that was sent before the latest welcome arrived says nothing about that session.
            (DepotToHub::Ping { session, need }, stage) if session == link.session() => {
                self.end_session(conn);
                self.hear_need(conn, need, stage == Stage::Welcomed);
            }
            (DepotToHub::LoggedTo(time), _) => link.retired.iter_mut().for_each(|retired| retired.1 = Some(time)),
            (DepotToHub::WantWarrant(nonce), _) => self.wanted_warrants.note(conn, nonce),
            (DepotToHub::Alive, _) => member.into_iter().for_each(|member| member.hear(clock)),
            (DepotToHub::Opening { session, values, silent }, Stage::Welcomed) if session == link.session() => {
                self.hear_opening(conn, values, silent)?
            }
            (DepotToHub::Lost { session }, Stage::Welcomed) if session == link.session() => self.hear_lost(conn),
            (DepotToHub::Held { session }, Stage::Welcomed) if session == link.session() => self.hear_held(conn),
            // It has crossed with an amendment, which its depot will not take.
            (DepotToHub::Piece { .. }, Stage::Opened | Stage::Flowing) if !link.session.unanswered.is_empty() => {
                link.invite()
            }
            (DepotToHub::Piece { after, entries, excursions }, Stage::Opened | Stage::Flowing) => {
                let depot = link.depot().ok_or("it is not a member")?;
                member.ok_or("it is not a member")?.hear(clock);
                self.take_piece(depot, after as usize, entries, excursions)?;
                self.post(conn, &HubToDepot::NextPiece, true);
            }
            (DepotToHub::Report(report), Stage::Opened | Stage::Flowing) => {
                self.check_lead(conn, report.cursor)?;
                self.hear_report(conn, report)?
            }
            (DepotToHub::Unlisted(at), Stage::Opened | Stage::Flowing) => {
                member.into_iter().for_each(|member| member.hear_unlisted(at, clock))
            }
            (DepotToHub::Unlisted(at), Stage::Idle) => self.uplink.hear_unplaced(link.name(), at),
            (DepotToHub::Lead(lead), Stage::Welcomed) => self.hear_lead(conn, lead)?,
            // It may have an excursion.
            (DepotToHub::Report(_), Stage::Idle) if link.is_quiet() => self.chores.queue_welcome(conn, false),
            (DepotToHub::Amended, Stage::Opened | Stage::Flowing) => self.hear_amended(conn)?,
            (DepotToHub::Tell { id, samples, truncated }, _) => {
                if let Some(depot) = link.depot() {
                    self.hear_response(depot, id, samples, truncated);
                }
            }
            (DepotToHub::Rejections { id, rejections }, _) => {
                link.depot().into_iter().for_each(|depot| self.hear_rejections(depot, id, &rejections));
            }
            (DepotToHub::Fetch(fetch), _) => {
                link.has_fetched = true;
                self.hear_fetch(conn, fetch)?;
            }
            (DepotToHub::Awaiting(awaited), Stage::Welcomed) => self.hear_awaiting(conn, awaited)?,
            (DepotToHub::OffersTotals(born), _) => self.hear_offer_of_totals(conn, born),
            (DepotToHub::Totals(part), _) => self.hear_totals(conn, part)?,
            (DepotToHub::Pending { id, list }, _) => {
                link.depot().into_iter().for_each(|it| self.hear_pending(it, id, &list))
            }
            (DepotToHub::Relayed(message), _) => {
                let retired = link.retired_as().filter(|_| message.is_note());
                retired.or(link.depot()).into_iter().for_each(|it| self.relay_up(it, message.clone()))
            }
            (DepotToHub::Legend(legend), _) => self.hear_legend(conn, legend)?,
            (DepotToHub::ForArchive(supplied), _) => self.hear_supplied(conn, supplied)?,
            _ => {} // From before the latest welcome.
        }
        Ok(())
    }

    /// A process keeps its newest link. Of other processes with the same key, only the member's own keeps one.
    fn replace_older_links(&mut self, conn: Conn) -> Result<(), Fault> {
        let DepotLink { peer, hello: Hello { process, serial, .. }, .. } = &self.links[&conn];
        let rivals =
            || self.links.named(&peer.name).filter(|&(other, link)| other != conn && link.stage() != Stage::New);
        if rivals().any(|(_, it)| it.hello.process == *process && it.hello.serial > *serial) {
            return Err("the depot has dialled again since");
        }
        // A depot and a copy of it may both stand by here, and would otherwise take turns at closing each other's links.
        let spared = rivals().rfind(|(_, it)| it.hello.process != *process && it.depot().is_none()).map(|it| it.0);
        let is_unwanted = |&(other, link): &(Conn, &DepotLink)| {
            link.hello.process == *process || (link.depot().is_none() && Some(other) != spared)
        };
        let unwanted = rivals().filter(is_unwanted).map(|it| it.0).collect();
        self.hang_up(unwanted);
        Ok(())
    }

    fn hear_need(&mut self, conn: Conn, need: Need, is_welcomed: bool) {
        let link = self.links.get_mut(&conn).expect("the caller found it");
        // A withdrawal is as urgent as the request, or the root would move a depot that has found its own hub again.
        let was_seeking = link.application.is_seeking();
        link.application.hear_need(self.clock, need, is_welcomed);
        // An answer to a call is news even if the last was the same, since the root lets the last lapse.
        if matches!(link.application.need(), Need::Called(_)) {
            self.announcer.repeat(link.name());
        }
        let link = &self.links[&conn];
        if (was_seeking || link.application.is_asking())
            && self.member_run_by(link.name(), link.hello.process).is_none()
        {
            self.announcer.requests.note(self.clock);
        }
    }
}

fn wants_heartbeat(message: &DepotToHub) -> bool {
    match message {
        DepotToHub::Report(report) => report.wants_heartbeat,
        message => !matches!(
            message,
            DepotToHub::Tell { .. }
                | DepotToHub::ForArchive(_)
                | DepotToHub::Legend(_)
                | DepotToHub::Echo(_)
                | DepotToHub::Lead(_)
                | DepotToHub::Unlisted(_)
                | DepotToHub::WantWarrant(_)
                | DepotToHub::Fetch(_)
                | DepotToHub::Totals(_)
                | DepotToHub::OffersTotals(_)
                | DepotToHub::Amended
        ),
    }
}
