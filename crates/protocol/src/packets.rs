//! What bytes cost once TLS, TCP and IP have wrapped them. Hubs and the root must estimate this alike.

use tiertrack_query::Millis;

/// TCP and IP headers, and so also a bare acknowledgement.
pub(crate) const ACK_BYTES: u64 = 52;
const RECORD_BYTES: u64 = 22;
const SEGMENT_BYTES: u64 = 1400;
const LEAST_ACK_DELAY: Millis = 40;

/// What a hub sends to finish a TLS handshake, and to close the connection later. That is 990 bytes if no packet is
/// lost. A hub in trouble spends nearly all its budget on handshakes, so the limit's own margin would not cover resent ones.
pub(crate) const HANDSHAKE_BYTES: u64 = 1150;
/// The same with the hello, and the acknowledgements of the sync that answers it.
pub(crate) const GREETING_BYTES: u64 = HANDSHAKE_BYTES + 8 * ACK_BYTES;
/// What a hub keeps back for what cannot wait: acknowledgements, a hello, and word that it is throttled.
pub(crate) const RESERVE_BYTES: u64 = 700;

/// The IP bytes that it takes to send `payload` in one write.
pub(crate) fn ip_bytes(payload: usize) -> u64 {
    let payload = payload as u64 + RECORD_BYTES * (payload as u64).div_ceil(16_384);
    payload + ACK_BYTES * payload.div_ceil(SEGMENT_BYTES)
}

/// The IP bytes that it takes to acknowledge `payload`: at worst, a packet for every second segment, and one for the odd
/// end unless this only `continues` what came a moment ago.
pub(crate) fn ack_bytes(payload: usize, continues: bool) -> u64 {
    (ACK_BYTES * payload as u64).div_ceil(2 * SEGMENT_BYTES) + if continues { 0 } else { ACK_BYTES }
}

/// Whether `payload`, read `gap` after the last, is more of the same flight. A long message is read in chunks, and the
/// reader has other work to do between them, but an acknowledgement is held back for longer than that.
pub(crate) fn is_continuation(payload: usize, gap: Millis) -> bool {
    gap <= if payload as u64 >= 2 * SEGMENT_BYTES { LEAST_ACK_DELAY } else { 1 }
}
