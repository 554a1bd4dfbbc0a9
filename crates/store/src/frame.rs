//! Checksummed frames. A header's own checksum covers the format, the file's number and the offset, so that neither a depot's
//! readings nor stale blocks of another file can pass for one.

use crate::disk::FileNo;

/// A store of another format looks damaged, and is filled again. So a new format needs a migration.
const FORMAT: u8 = 1;
pub const HEADER: usize = 12;

/// Frames `payload`, to be written at `offset`.
pub fn encode(file: FileNo, offset: u64, payload: &[u8]) -> Vec<u8> {
    let len = u32::try_from(payload.len()).expect("no block, index or group of writes comes near 4 GiB");
    let fields = [len.to_le_bytes(), crc32fast::hash(payload).to_le_bytes()].concat();
    [&fields, &header_sum(file, offset, &fields).to_le_bytes()[..], payload].concat()
}

/// The payload of the frame that `bytes` begin with, if it is whole. They were read from `offset`.
pub fn decode(file: FileNo, offset: u64, bytes: &[u8]) -> Option<&[u8]> {
    let (header, rest) = bytes.split_first_chunk::<HEADER>()?;
    let [len, sum, own_sum] = [0, 4, 8].map(|at| u32::from_le_bytes([0, 1, 2, 3].map(|byte| header[at + byte])));
    let payload = rest.get(..len as usize).filter(|_| len > 0 && own_sum == header_sum(file, offset, &header[..8]))?;
    (crc32fast::hash(payload) == sum).then_some(payload)
}

fn header_sum(file: FileNo, offset: u64, fields: &[u8]) -> u32 {
    let mut sum = crc32fast::Hasher::new();
    [&[FORMAT][..], &file.to_le_bytes(), &offset.to_le_bytes(), fields].into_iter().for_each(|part| sum.update(part));
    sum.finalize()
}
