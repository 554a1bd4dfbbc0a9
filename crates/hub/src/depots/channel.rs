//! The bytes of one depot's link, both ways, and how many it may send.

use tiertrack_protocol::Conn;
use tiertrack_protocol::io::{Outbox, PART_BYTES};
use tiertrack_protocol::message::{DepotToHub, HubToDepot};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::PIECE_TAKES;
use tiertrack_protocol::validate::Fault;
use tiertrack_protocol::wire::{Decoder, Encoder, WireError};

/// Messages from one depot in one beat. An honest one sends one, or a few dozen while it catches up.
const MOST_MESSAGES: u32 = 500;

/// Each with its size.
pub(super) type Messages = Result<Vec<(DepotToHub, usize)>, WireError>;

#[derive(Default)]
pub(super) struct Channel {
    encoder: Encoder<HubToDepot>,
    /// Encoded, and waiting for the next message that cannot wait.
    unsent: Vec<u8>,
    decoder: Decoder<DepotToHub>,
    /// What the bytes that it is about to be given came to.
    ahead: Option<Messages>,
    /// A beat, and how many more bytes the hub's own thread will decode in it.
    decoding_left: Option<(i64, usize)>,
    /// A beat, and how many messages came in it.
    messages: (i64, u32),
    /// While a long frame is arriving, when it began or was last answered.
    reassured_at: Option<Mono>,
}

impl Channel {
    /// Returns its size.
    pub fn queue(&mut self, message: &HubToDepot) -> usize {
        let bytes = self.encoder.encode(message);
        self.unsent.extend(&bytes);
        bytes.len()
    }

    pub fn flush(&mut self, conn: Conn, out: &mut Outbox) {
        out.send_in_parts(conn, std::mem::take(&mut self.unsent));
    }

    /// It decodes no more than `most` bytes in a beat, and leaves the next frame over.
    pub fn decode(&mut self, bytes: &[u8], beat: i64, most: usize) -> Messages {
        if let Some(messages) = self.ahead.take() {
            return messages;
        }
        self.decoding_left.take_if(|left| left.0 != beat);
        self.decoder.decode_within(bytes, &mut self.decoding_left.get_or_insert((beat, most)).1)
    }

    /// The next call of [`Channel::decode`] must be for the same bytes.
    pub fn decode_ahead(&mut self, bytes: &[u8], beat: i64, most: usize) {
        self.ahead = Some(self.decode(bytes, beat, most));
    }

    pub fn has_left_over(&self) -> bool {
        self.decoder.has_left_over()
    }

    /// As [`Decoder::lend`].
    pub fn lend(&mut self) -> Option<Decoder<DepotToHub>> {
        self.decoder.lend()
    }

    pub fn take_back(&mut self, lent: Decoder<DepotToHub>) {
        self.decoder.take_back(lent);
    }

    pub fn count_message(&mut self, beat: i64) -> Result<(), Fault> {
        self.messages = (beat, if self.messages.0 == beat { self.messages.1 + 1 } else { 1 });
        if self.messages.1 > MOST_MESSAGES { Err("it is flooding") } else { Ok(()) }
    }

    #[cfg(test)]
    pub fn messages_in_beat(&self) -> u32 {
        self.messages.1
    }

    /// A slow link can take longer over one frame than the depot would wait for an answer. Returns whether to answer it meanwhile.
    pub fn reassure(&mut self, clock: Mono) -> bool {
        self.reassured_at = self.reassured_at.or(Some(clock)).filter(|_| self.decoder.buffered() >= PART_BYTES / 2);
        let is_due = self.reassured_at.is_some_and(|at| clock - at >= PIECE_TAKES);
        if is_due {
            self.reassured_at = Some(clock);
        }
        is_due
    }
}
