//! How much to send at a time of what can wait.
//!
//! Each piece waits for the last to arrive, and is sized so that the link carries it in about half a second. So a slow link is
//! never so full that it seems dead, and a report waits behind one piece at most.

use std::ops::RangeInclusive;

use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::PIECE_TAKES;

/// The first piece is the smallest, which takes half a second at 16 kbit/s.
const PIECE_BYTES: RangeInclusive<usize> = 1000..=16_000;
/// But a depot's own records may go in pieces of so many bytes for each of its sensors, which is a beat of them at one reading a
/// second. Otherwise a large one would log more in a round trip than a piece holds, and none of its reports could carry their records.
const BYTES_PER_SENSOR: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct Pace {
    /// The size of the next piece.
    pub bytes: usize,
    /// A size that the link has been seen to carry in time.
    pub proven: usize,
    /// The least time that any piece took, which stands for the round trip.
    quickest: Duration,
    most: usize,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace::from(0)
    }
}

impl Pace {
    /// Starts with pieces of this size.
    pub fn from(bytes: usize) -> Pace {
        let least = *PIECE_BYTES.start();
        Pace { bytes: bytes.max(least), proven: least, quickest: Duration::MAX, most: *PIECE_BYTES.end() }
    }

    pub fn allow_for(&mut self, sensors: usize) {
        self.most = (BYTES_PER_SENSOR * sensors).max(*PIECE_BYTES.end());
    }

    /// A whole piece took this long to be answered.
    pub fn took(&mut self, took: Duration) {
        self.quickest = self.quickest.min(took);
        let was_quick = took - self.quickest < PIECE_TAKES / 2;
        self.proven = if was_quick { self.bytes } else { (self.bytes / 2).max(*PIECE_BYTES.start()) };
        self.bytes = if was_quick { (2 * self.bytes).min(self.most) } else { self.proven };
    }
}
