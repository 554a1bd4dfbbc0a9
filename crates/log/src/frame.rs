//! Checksummed frames, and how a torn one is told from a damaged one.
//!
//! A frame is begun only once everything before it is synced. So a bad frame can be a torn write only if no later
//! frame was ever begun, and any sign of a later one proves damage. To make such signs dependable, a frame's header
//! has a checksum of its own that covers its offset and its file's salt: neither readings, nor stale blocks of
//! another file, nor a header in the wrong place can pass for one.

use std::io;

use crate::Fault;

pub const MAGIC: &[u8; 4] = b"TTLG";
/// The next must differ from every earlier one in two bits or more, or it would be repaired as a flipped bit.
pub const VERSION: u8 = 4;
/// Its files have no records but readings, and are otherwise the same. They are read as they are.
const FIRST_READ: u8 = 2;
/// The magic and the version.
pub const PREAMBLE: usize = 5;
pub const HEADER: usize = 12;
/// Holds the largest batch: 250,000 late readings, of at most 71 bytes each with their neighbours.
pub const MAX_PAYLOAD: usize = 17 << 20;

/// Frames `payload`, to be written at `offset`.
pub fn encode(salt: u64, offset: usize, payload: &[u8]) -> Vec<u8> {
    assert!(payload.len() <= MAX_PAYLOAD, "a frame of {} bytes could not be read back", payload.len());
    let mut frame = Vec::with_capacity(HEADER + payload.len());
    frame.extend((payload.len() as u32).to_le_bytes());
    frame.extend(crc32fast::hash(payload).to_le_bytes());
    frame.extend(header_sum(salt, offset, &frame).to_le_bytes());
    frame.extend(payload);
    frame
}

/// The payload of the frame at `offset`, and the offset after it.
pub fn decode(salt: u64, file: &[u8], offset: usize) -> Result<(&[u8], usize), Fault> {
    let (end, sum) = header(salt, file, offset)?;
    let payload = file.get(offset + HEADER..end).ok_or(Fault::Short)?;
    if crc32fast::hash(payload) == sum { Ok((payload, end)) } else { Err(Fault::Checksum) }
}

/// Whether the bad frame at `offset` can be the last write to this file.
pub fn is_torn(salt: u64, file: &[u8], offset: usize) -> bool {
    match header(salt, file, offset) {
        Ok((end, _)) => end >= file.len(),
        Err(_) => {
            file.len() - offset <= HEADER + MAX_PAYLOAD
                && (offset + HEADER..file.len()).all(|later| header(salt, file, later).is_err())
        }
    }
}

/// Starts a file: the preamble and a first frame.
pub fn begin_file(payload: &[u8]) -> Vec<u8> {
    [MAGIC.as_slice(), &[VERSION], &encode(0, PREAMBLE, payload)].concat()
}

/// The payload of a file's first frame, and the offset after it.
pub fn first<'a>(name: &str, file: &'a [u8]) -> io::Result<(&'a [u8], usize)> {
    match file.strip_prefix(MAGIC) {
        Some([VERSION | FIRST_READ, ..]) => decode(0, file, PREAMBLE).map_err(|fault| fault.at(name, PREAMBLE)),
        Some([other, ..]) => Err(Fault::Version(*other).at(name, MAGIC.len())),
        _ => Err(Fault::Foreign.at(name, 0)),
    }
}

/// Whether a version that is not read is one bit from one that is.
pub fn is_flipped_version(version: u8) -> bool {
    [VERSION, FIRST_READ].iter().any(|known| (version ^ known).is_power_of_two())
}

/// Where a file's first frame ends, judging by the start of the file.
pub fn first_end(start: &[u8]) -> Option<usize> {
    header(0, start, PREAMBLE).ok().map(|(end, _)| end)
}

/// The payloads of the whole frames after the first, in a file whose salt may be lost. With each comes whether it directly
/// follows the one before.
///
/// A salt changes every header's checksum by the same amount, so the earliest frame with a good payload stands in for it.
pub fn survivors(file: &[u8]) -> Vec<(bool, &[u8])> {
    let (mut found, mut shift, mut follows) = (Vec::new(), None, false);
    let mut offset = first_end(file).unwrap_or(PREAMBLE + HEADER);
    while let Some(header) = file.get(offset..offset + HEADER) {
        let word = |at: usize| u32::from_le_bytes([header[at], header[at + 1], header[at + 2], header[at + 3]]);
        let own_shift = word(8) ^ header_sum(0, offset, &header[..8]);
        let payload = file[offset + HEADER..].get(..word(0) as usize).filter(|payload| {
            !payload.is_empty() && shift.is_none_or(|shift| shift == own_shift) && crc32fast::hash(payload) == word(4)
        });
        found.extend(payload.map(|payload| (follows, payload)));
        (shift, follows) = (payload.map(|_| own_shift).or(shift), payload.is_some());
        offset += payload.map_or(1, |payload| HEADER + payload.len());
    }
    found
}

/// The frame's end, and the checksum of its payload.
pub fn header(salt: u64, file: &[u8], offset: usize) -> Result<(usize, u32), Fault> {
    let header = file.get(offset..offset + HEADER).ok_or(Fault::Short)?;
    let word = |at: usize| u32::from_le_bytes([header[at], header[at + 1], header[at + 2], header[at + 3]]);
    let len = word(0) as usize;
    if len == 0 || len > MAX_PAYLOAD || word(8) != header_sum(salt, offset, &header[..8]) {
        return Err(Fault::Checksum);
    }
    Ok((offset + HEADER + len, word(4)))
}

fn header_sum(salt: u64, offset: usize, fields: &[u8]) -> u32 {
    let mut sum = crc32fast::Hasher::new();
    sum.update(&salt.to_le_bytes());
    sum.update(&(offset as u64).to_le_bytes());
    sum.update(fields);
    sum.finalize()
}
