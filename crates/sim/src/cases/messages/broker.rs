//! A broker's persistent session with one depot, as MQTT 3.1.1 describes it.

use std::collections::VecDeque;

use tiertrack_intake::broker::Publication;

/// So many are sent ahead of their acknowledgements.
const IN_FLIGHT: usize = 5;

#[derive(Clone)]
pub struct Queued {
    /// Its place among the oracle's.
    pub message: usize,
    pub topic: String,
    pub payload: String,
    /// Once it has been sent.
    id: Option<u16>,
    is_sent_on_this_connection: bool,
}

/// What a crash goes back to.
#[derive(Clone, Default)]
struct Session {
    queue: VecDeque<Queued>,
    last_id: u16,
}

#[derive(Default)]
pub struct Broker {
    session: Session,
    saved: Session,
    /// It gives each message the lowest id that is free. Otherwise it goes round all of them, as Mosquitto does.
    pub reuses_ids: bool,
}

impl Broker {
    pub fn new(reuses_ids: bool) -> Broker {
        Broker { reuses_ids, ..Broker::default() }
    }

    pub fn publish(&mut self, message: usize, topic: String, payload: String) {
        self.session.queue.push_back(Queued { message, topic, payload, id: None, is_sent_on_this_connection: false });
    }

    pub fn take_queue(&mut self) -> VecDeque<Queued> {
        std::mem::take(&mut self.session.queue)
    }

    pub fn is_empty(&self) -> bool {
        self.session.queue.is_empty()
    }

    pub fn waiting(&self) -> impl Iterator<Item = usize> {
        self.session.queue.iter().map(|it| it.message)
    }

    /// Whatever was on its way in either direction is lost.
    pub fn disconnect(&mut self) {
        self.session.queue.iter_mut().for_each(|it| it.is_sent_on_this_connection = false);
    }

    /// Sends what it may, in order.
    pub fn send(&mut self) -> Vec<(usize, Publication)> {
        let (Session { queue, last_id }, mut sent) = (&mut self.session, Vec::new());
        for place in 0..queue.len().min(IN_FLIGHT) {
            if std::mem::replace(&mut queue[place].is_sent_on_this_connection, true) {
                continue;
            }
            let (is_marked, first) = (queue[place].id.is_some(), if self.reuses_ids { 1 } else { *last_id + 1 });
            if !is_marked {
                *last_id = (first..).find(|&id| queue.iter().all(|it| it.id != Some(id))).expect("few are in flight");
                queue[place].id = Some(*last_id);
            }
            let Queued { message, topic, payload, id, .. } = queue[place].clone();
            let (topic, payload) = (topic.into(), payload.into());
            sent.push((message, Publication { topic, payload, packet_id: id, is_marked, is_retained: false }));
        }
        sent
    }

    pub fn acknowledge(&mut self, id: Option<u16>) {
        self.session.queue.retain(|it| it.id != id);
    }

    pub fn save(&mut self) {
        self.saved = self.session.clone();
    }

    pub fn crash(&mut self) {
        self.session = self.saved.clone();
        self.disconnect();
    }
}
