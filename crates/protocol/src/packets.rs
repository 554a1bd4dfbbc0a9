//! What bytes cost once TLS, TCP and IP have wrapped them. Hubs and the root must estimate this alike.

/// TCP and IP headers, and so also a bare acknowledgement.
pub const ACK_BYTES: u64 = 52;
const RECORD_BYTES: u64 = 22;
const SEGMENT_BYTES: u64 = 1400;

pub const SYN_BYTES: u64 = 60;
/// What a hub sends to start a TLS handshake, once its SYN has been answered.
pub const CLIENT_HELLO_BYTES: u64 = 400;
/// All that it sends to open a link, say hello and close the link later. That is 1,080 bytes if no packet is lost.
pub const HANDSHAKE_BYTES: u64 = 1250;
/// What a hub that is turned away sends besides: the end of its history, and two acknowledgements.
pub const REFUSAL_BYTES: u64 = 220;

/// A hub dials before any root can grant it credit, so it keeps its dials within a token bucket of this depth and rate,
/// and the root's budget leaves room for them. They are a tenth of a minute's limit, and an eighth of its rate.
pub const DIAL_BURST_BYTES: u64 = 2880;
pub const DIAL_BYTES_PER_S: u64 = 60;

/// From this part of the limit it is in use: hubs may be throttled, and must save up for dials. The contract allows that
/// from 75%, and the rest is for estimates that are too high.
pub const IN_USE_PERCENT: u64 = 80;
/// How far work that can wait may fill the limit.
pub const SPARE_PERCENT: u64 = 65;

/// The IP bytes that it takes to send `payload` in one write.
pub fn ip_bytes(payload: usize) -> u64 {
    let payload = payload as u64 + RECORD_BYTES * (payload as u64).div_ceil(16_384);
    payload + ACK_BYTES * payload.div_ceil(SEGMENT_BYTES)
}

/// The IP bytes that it takes to acknowledge `payload`: at worst, a packet for every second segment and for the odd end.
pub fn ack_bytes(payload: usize) -> u64 {
    ACK_BYTES * (payload as u64).div_ceil(2 * SEGMENT_BYTES)
}
