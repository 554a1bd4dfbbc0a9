//! Asks between hubs, over the links on which they watch each other. A hub answers only from its own store.
//!
//! No hub learns anything here that it has not been sent anyway. A watcher may read what depots have given to this hub. A watched hub may
//! read back what it has passed on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tiertrack_protocol::Conn;
use tiertrack_protocol::validate::{check_ask, is_name};
use tiertrack_records::fetch::{Answer, Ask};
use tiertrack_store::Origins;

use super::search::{Holder, SearchId};
use crate::Hub;

/// Asks that wait, either way: a few for each of the links that a hub takes.
const MOST_WAITING: usize = 16_384;
/// What the store may be doing for one hub at once, so that its asks hold up no write for long. A list of ends costs one.
const MOST_WORK: usize = 256;
const WORK_OF_A_READ: usize = 128;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Between {
    Ask { id: SearchId, depot: String, ask: Ask },
    Answer { id: SearchId, answer: Answer },
}

pub(super) type Peers = BTreeMap<Conn, Peer>;

pub(super) struct Peer {
    /// Its name, if this hub watches it. That is also the origin of all that it may read.
    watched: Option<String>,
    /// This hub's asks of it.
    asked: BTreeSet<SearchId>,
    /// Its own, and the work of each that the store has been given.
    waiting: VecDeque<(SearchId, String, Ask)>,
    in_store: VecDeque<usize>,
}

impl Hub {
    pub(crate) fn greet_peer(&mut self, conn: Conn, watched: Option<String>) {
        let (asked, waiting, in_store) = Default::default();
        self.fetching.peers.insert(conn, Peer { watched, asked, waiting, in_store });
        self.tell_of_more_copies(None);
        self.survey_again();
    }

    pub(crate) fn forget_peer(&mut self, conn: Conn) {
        let asked = self.fetching.peers.remove(&conn).map(|peer| peer.asked).unwrap_or_default();
        asked.into_iter().for_each(|id| self.hear_holder(id, Holder::Peer(conn), Answer::NOTHING));
    }

    /// Returns those who were asked.
    pub(super) fn ask_peers(&mut self, id: SearchId, depot: &str, ask: Ask) -> Vec<Holder> {
        let peers = self.fetching.peers.iter_mut().filter(|(_, peer)| peer.asked.len() < MOST_WAITING);
        let ask = |(&conn, peer): (&Conn, &mut Peer)| {
            peer.asked.insert(id);
            self.out.send(conn, Between::Ask { id, depot: depot.to_owned(), ask }.frame());
            Holder::Peer(conn)
        };
        peers.map(ask).collect()
    }

    pub(crate) fn hear_peer(&mut self, conn: Conn, message: Between) {
        let Some(peer) = self.fetching.peers.get_mut(&conn) else { return };
        match message {
            Between::Answer { id, answer } if peer.asked.remove(&id) => {
                self.hear_holder(id, Holder::Peer(conn), answer)
            }
            Between::Answer { .. } => {}
            Between::Ask { id, depot, ask } => {
                let is_fit = is_name(&depot) && check_ask(ask).is_ok() && peer.waiting.len() < MOST_WAITING;
                peer.waiting.extend(is_fit.then_some((id, depot, ask)));
                self.serve_peer(conn);
            }
        }
    }

    fn serve_peer(&mut self, conn: Conn) {
        while let Some(peer) =
            self.fetching.peers.get_mut(&conn).filter(|it| it.in_store.iter().sum::<usize>() < MOST_WORK)
            && let Some((id, depot, ask)) = peer.waiting.pop_front()
        {
            peer.in_store.push_back(if matches!(ask, Ask::Ends { .. }) { 1 } else { WORK_OF_A_READ });
            let origins = Origins::Only(peer.watched.clone());
            if !self.fetch_from_store(Some(conn), id, &depot, origins, ask) {
                self.answer_peer(conn, id, Answer::NOTHING);
            }
        }
    }

    /// The store has answered another hub's ask.
    pub(crate) fn answer_peer(&mut self, conn: Conn, id: SearchId, mut answer: Answer) {
        let Some(peer) = self.fetching.peers.get_mut(&conn) else { return };
        if let Answer::Records(traced) = &mut answer {
            traced.join_proofs();
        }
        peer.in_store.pop_front();
        self.out.send(conn, Between::Answer { id, answer }.frame());
        self.serve_peer(conn);
    }
}
