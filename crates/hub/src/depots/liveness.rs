//! What one link shows of whether its process is still running.

use tiertrack_protocol::message::DepotToHub;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::GATHER;

pub(super) struct Liveness {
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
}

impl Liveness {
    pub fn new(clock: Mono) -> Liveness {
        Liveness {
            hello_at: Mono::NEVER,
            heard_at: clock,
            heard_before: Mono::LONG_AGO,
            alive_at: Mono::LONG_AGO,
            bytes_at: clock,
            challenged_at: None,
            echoed_at: None,
        }
    }

    pub fn note_bytes(&mut self, clock: Mono) {
        self.bytes_at = clock;
    }

    pub fn note_message(&mut self, clock: Mono, message: &DepotToHub) {
        if clock - self.heard_at >= GATHER {
            self.heard_before = self.heard_at;
        }
        self.heard_at = clock;
        match message {
            DepotToHub::Hello { .. } => self.hello_at = clock,
            DepotToHub::Alive => self.alive_at = clock,
            DepotToHub::Echo(at) => self.echoed_at = self.challenged_at.take_if(|sent| sent == at).or(self.echoed_at),
            _ => {}
        }
    }

    pub fn hello_at(&self) -> Mono {
        self.hello_at
    }

    pub fn heard_at(&self) -> Mono {
        self.heard_at
    }

    pub fn alive_at(&self) -> Mono {
        self.alive_at
    }

    pub fn bytes_at(&self) -> Mono {
        self.bytes_at
    }

    /// Returns whether to send one, as it should unless one is unanswered.
    pub fn challenge(&mut self, clock: Mono) -> bool {
        let is_free = self.challenged_at.is_none();
        self.challenged_at.get_or_insert(clock);
        is_free
    }

    /// Whether it has answered a challenge that was sent no earlier than this.
    pub fn has_echoed_since(&self, since: Mono) -> bool {
        self.echoed_at >= Some(since)
    }

    /// Whether each has gone on talking since the other's hello. The last words of a dead process can come late, but not
    /// with a pause between them.
    pub fn runs_beside(&self, other: &Liveness) -> bool {
        self.heard_before >= other.hello_at && other.heard_before >= self.hello_at
    }
}
