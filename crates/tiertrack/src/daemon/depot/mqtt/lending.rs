//! Lends the readings' connection to the siren, at a broker that allows the depot only one.
//!
//! Such a broker names a session after the user or the certificate, whatever id a client gives. Mosquitto does with
//! `use_username_as_clientid`. A second connection would throw out the first, and a clean one would erase the queue.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use parking_lot::Mutex;
use rumqttc::{Packet, Publish, QoS};
use tokio::sync::{mpsc, oneshot, watch};

use super::HungUp;
use super::framing::{Outgoing, Terms};

/// Mosquitto hangs up once it has refused a message, which costs the readings a second. So no message that is as long is tried for this time.
const AFTER_REFUSAL: Duration = Duration::from_secs(60);

#[derive(Debug, thiserror::Error)]
#[error("the broker gives all of the depot's connections one session")]
pub struct OneSession;

type Reply = oneshot::Sender<anyhow::Result<()>>;

/// Where the two ends meet.
#[derive(Default)]
pub struct Lending {
    loans: watch::Sender<Option<Borrowed>>,
    refusal: Arc<Mutex<Option<Refusal>>>,
}

struct Refusal {
    bytes: usize,
    at: Instant,
    why: String,
}

/// The siren's end.
#[derive(Clone)]
pub struct Borrowed {
    pub terms: Terms,
    messages: mpsc::Sender<(Publish, Reply)>,
    refusal: Arc<Mutex<Option<Refusal>>>,
}

/// The readings' end. The loan ends when this is dropped.
pub struct Lent {
    messages: mpsc::Receiver<(Publish, Reply)>,
    unanswered: HashMap<u16, Reply>,
    sent: u8,
}

impl Lending {
    pub fn lend(&self, terms: Terms) -> Lent {
        let (sender, messages) = mpsc::channel(1);
        self.loans.send_replace(Some(Borrowed { terms, messages: sender, refusal: self.refusal.clone() }));
        Lent { messages, unanswered: HashMap::new(), sent: 0 }
    }

    /// Waits until the readings have a connection.
    pub async fn borrow(&self) -> anyhow::Result<Borrowed> {
        let mut loans = self.loans.subscribe();
        let loan = loans.wait_for(|loan| loan.as_ref().is_some_and(|it| !it.messages.is_closed())).await?;
        loan.clone().context(HungUp)
    }
}

impl Borrowed {
    pub async fn publish(&self, message: Publish) -> anyhow::Result<()> {
        let ((reply, outcome), bytes) = (oneshot::channel(), message.payload.len());
        if let Some(last) =
            self.refusal.lock().as_ref().filter(|it| it.bytes <= bytes && it.at.elapsed() < AFTER_REFUSAL)
        {
            bail!("{}", last.why);
        }
        self.messages.send((message, reply)).await.ok().context(HungUp)?;
        let note = |error: &anyhow::Error| {
            *self.refusal.lock() = Some(Refusal { bytes, at: Instant::now(), why: error.to_string() })
        };
        outcome.await.context(HungUp)?.inspect_err(note)
    }

    pub async fn ended(&self) {
        self.messages.closed().await;
    }
}

impl Lent {
    /// What the siren has to publish.
    pub fn packet(&mut self) -> Option<Outgoing> {
        let (mut message, reply) = self.messages.try_recv().ok()?;
        if message.qos == QoS::AtMostOnce {
            reply.send(Ok(())).ok();
        } else {
            // Subscriptions count their ids up from one.
            self.sent = self.sent.wrapping_add(1);
            message.pkid = u16::MAX - u16::from(self.sent);
            self.unanswered.insert(message.pkid, reply);
        }
        Some(Outgoing::Plain(Packet::Publish(message)))
    }

    pub fn answered(&mut self, pkid: u16, outcome: anyhow::Result<()>) {
        self.unanswered.remove(&pkid).map(|reply| reply.send(outcome));
    }
}
