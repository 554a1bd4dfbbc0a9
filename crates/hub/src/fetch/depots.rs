//! Answers a depot's asks. It is given only what is held under the name in its certificate.
//!
//! Holders answer in large pieces, and a depot's link takes small ones. So the rest is kept for its next ask.

use std::collections::{BTreeMap, VecDeque};

use tiertrack_protocol::Conn;
use tiertrack_protocol::message::{Fetch, HubToDepot};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::HOLE_AFTER;
use tiertrack_protocol::validate::{Fault, check_ask};
use tiertrack_records::fetch::{Answer, Ask};

use super::search::{Client, Tier};
use crate::Hub;
use crate::depots::DepotLink;

/// Asks from one depot that are unanswered. An honest one has a few, while the archive is slow.
const MOST_ASKS: usize = 16;
/// Cutting and packing take the hub's only thread about half a microsecond a record, so this is a fifth of its time.
const RECORDS_A_MILLISECOND: usize = 400;
/// Of what is kept for next asks. A record takes 24 or more.
const MOST_KEPT_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(super) struct Depots {
    /// By depot, how many of its asks are unanswered.
    asks: BTreeMap<String, usize>,
    /// In the order in which they will be cut and sent.
    found: VecDeque<(String, Conn, Fetch, Answer)>,
    free_at: Mono,
    /// One for each depot at most, oldest first.
    rests: VecDeque<Rest>,
}

struct Rest {
    depot: String,
    ask: Ask,
    answer: Answer,
    bytes: usize,
    kept_at: Mono,
}

impl Depots {
    pub fn note_found(&mut self, depot: String, conn: Conn, fetch: Fetch, answer: Answer) {
        self.found.push_back((depot, conn, fetch, answer));
    }

    pub fn keep(&mut self, kept_at: Mono, depot: String, ask: Ask, answer: Answer) {
        let bytes = match &answer {
            Answer::Records(traced) => traced.len() * size_of::<tiertrack_query::Reading>(),
            Answer::Totals(totals) => totals.bytes.len(),
            Answer::Ends(_) | Answer::SomeEnds(_) | Answer::Lacking { .. } => {
                unreachable!("one holder's ends, or its lack, cannot stand for a whole search")
            }
        };
        self.rests.retain(|rest| rest.depot != depot);
        self.rests.push_back(Rest { depot, ask, answer, bytes, kept_at });
        while self.rests.iter().map(|rest| rest.bytes).sum::<usize>() > MOST_KEPT_BYTES {
            self.rests.pop_front();
        }
    }

    fn take_rest(&mut self, depot: &str, ask: Ask) -> Option<Answer> {
        let answers = |rest: &Rest| match (ask, &rest.answer) {
            (Ask::Totals { id, .. }, Answer::Totals(totals)) => totals.id == id,
            _ => rest.ask == ask,
        };
        let place = self.rests.iter().position(|rest| rest.depot == depot && answers(rest))?;
        self.rests.remove(place).map(|rest| rest.answer)
    }

    /// Returns what the depot is to be sent now.
    fn cut(&mut self, clock: Mono, depot: String, Fetch { ask, bytes, .. }: Fetch, answer: Answer) -> Answer {
        let (piece, work) = match (ask, answer) {
            (Ask::Records { filter, .. }, Answer::Records(mut rest)) => {
                let (piece, work) = (rest.split_off_bytes(bytes.into()), usize::from(bytes));
                if !rest.is_empty() {
                    self.keep(clock, depot, Ask::Records { end: piece.back_to, filter }, Answer::Records(rest));
                }
                let work = if piece.is_empty() { 0 } else { piece.len().max(work) };
                (Answer::Records(piece), work)
            }
            (_, Answer::Totals(totals)) => {
                let part = if let Ask::Totals { offset, .. } = ask {
                    totals.part(offset, bytes.into())
                } else {
                    totals.part(0, 0)
                };
                if !part.is_last() {
                    self.keep(clock, depot, Ask::Totals { id: part.id, offset: part.end() }, Answer::Totals(totals));
                }
                let work = part.bytes.len();
                (Answer::Totals(part), work)
            }
            (_, answer) => (answer, 0),
        };
        self.free_at = clock + Duration::from_millis((work / RECORDS_A_MILLISECOND) as i64);
        piece
    }
}

impl Hub {
    pub(crate) fn hear_fetch(&mut self, conn: Conn, fetch: Fetch) -> Result<(), Fault> {
        check_ask(fetch.ask)?;
        let (depot, depots) = (self.links[&conn].name().to_owned(), &mut self.fetching.depots);
        let asks = depots.asks.entry(depot.clone()).or_default();
        if *asks < MOST_ASKS {
            *asks += 1;
            match depots.take_rest(&depot, fetch.ask) {
                Some(answer) => depots.note_found(depot, conn, fetch, answer),
                None => self.search(depot, fetch.ask, Client::Depot(conn, fetch), Tier::Store..=Tier::Archive),
            }
        }
        Ok(())
    }

    /// Has one depot or all of them ask again what is held under their names.
    pub(crate) fn tell_of_more_copies(&mut self, depot: Option<&str>) {
        let has_fetched = |link: &DepotLink| link.has_fetched;
        for conn in depot.map_or_else(|| self.conns(has_fetched), |depot| self.conns_named(depot, has_fetched)) {
            self.links.modify(conn, |link| link.has_fetched = false);
            self.send(conn, &HubToDepot::MoreCopies);
        }
    }

    /// Returns when to call again.
    pub(super) fn answer_depots(&mut self) -> Mono {
        let clock = self.clock;
        loop {
            let depots = &mut self.fetching.depots;
            depots.rests.pop_front_if(|rest| clock - rest.kept_at > HOLE_AFTER);
            let Some((depot, conn, fetch, answer)) = depots.found.pop_front_if(|_| clock >= depots.free_at) else {
                return if depots.found.is_empty() { Mono::NEVER } else { depots.free_at };
            };
            let others = depots.asks.remove(&depot).filter(|&asks| asks > 1);
            depots.asks.extend(others.map(|asks| (depot.clone(), asks - 1)));
            if self.links.contains_key(&conn) {
                let answer = self.fetching.depots.cut(clock, depot, fetch, answer);
                self.send(conn, &HubToDepot::Fetched { id: fetch.id, answer });
            }
        }
    }
}
