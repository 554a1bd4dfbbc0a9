//! Finds small damage by its checksum, and undoes it.
//!
//! A CRC is linear, so the difference between the stored and the computed one depends only on what was flipped and
//! where. Running the CRC backward from that difference finds the place, if all the damage is in one byte.
//!
//! Wider damage passes for one flipped bit with odds of 8n in 2³², for a frame of n bytes, and for one wrong byte with 32
//! times those. So a repaired segment must still decode and add up, and whole bytes are tried only where that is a strong
//! check or the frame is short.

use crate::frame::{self, HEADER, MAGIC, PREAMBLE, VERSION};

const POLYNOMIAL: u32 = 0xEDB8_8320;
/// At this length, wider damage passes for one wrong byte once in 4,000 times, before the frame is even decoded.
const SHORT_FRAME: usize = 4096;

/// Repairs the start of a file, up to the end of its first frame, and returns where that is.
pub fn first(file: &mut [u8]) -> Option<usize> {
    let (magic, version) = file.get_mut(..PREAMBLE)?.split_at_mut(MAGIC.len());
    magic.copy_from_slice(MAGIC);
    // Versions are chosen to differ in two bits or more.
    if frame::is_flipped_version(version[0]) {
        version[0] = VERSION;
    }
    frame(0, file, PREAMBLE, false)
}

/// Repairs the frame at `offset`, if it needs that, and returns its end. `is_checked_later` if a wrong guess is sure to be
/// noticed.
pub fn frame(salt: u64, file: &mut [u8], offset: usize, is_checked_later: bool) -> Option<usize> {
    let Ok((end, sum)) = frame::header(salt, file, offset) else { return header(salt, file, offset) };
    let payload = file.get_mut(offset + HEADER..end)?;
    let allows_bytes = is_checked_later || payload.len() <= SHORT_FRAME;
    let mut difference = crc32fast::hash(payload) ^ sum;
    for byte in payload.iter_mut().rev() {
        for _ in 0..8 {
            difference = if difference >> 31 == 1 { (difference ^ POLYNOMIAL) << 1 | 1 } else { difference << 1 };
        }
        if let Some(flips) = u8::try_from(difference).ok().filter(|flips| allows_bytes || flips.count_ones() <= 1) {
            *byte ^= flips;
            return Some(end);
        }
    }
    None
}

/// Both checksums have to match, so every value of every byte can safely be tried.
fn header(salt: u64, file: &mut [u8], offset: usize) -> Option<usize> {
    file.get(offset..offset + HEADER)?;
    for (at, flips) in (offset..offset + HEADER).flat_map(|at| (1..=u8::MAX).map(move |flips| (at, flips))) {
        file[at] ^= flips;
        if let Ok((_, end)) = frame::decode(salt, file, offset) {
            return Some(end);
        }
        file[at] ^= flips;
    }
    None
}
