//! A binary range coder that ends a frame in as few bytes as it can.
//!
//! A frame is a fraction in base 256. The decoder reads zeros past its end, so the encoder picks the shortest fraction
//! in its final range, and may pad it with zeros. That matters on the wire, where most frames are a few bytes.
//!
//! The wire format, the depot's log and the archive all rest on this arithmetic, and the last two on [`adaptive`] as well.
//! Archives are never rewritten, so neither may change.

pub mod adaptive;

use std::borrow::Cow;
use std::hint::select_unpredictable;

/// The chance that a bit is one, in 65,536ths. Never zero.
pub type Chance = u16;

/// The range is kept above this, so that every chance has room.
const NARROWEST: u32 = 1 << 24;

pub struct RangeCoder<'a> {
    range: u32,
    end: End<'a>,
}

enum End<'a> {
    /// `low` is the next four bytes of the range's start, and above them a carry into `bytes`, which is made with the next byte.
    Writing { low: u64, bytes: Vec<u8> },
    /// `offset` is how far into the range the frame's fraction lies.
    Reading { offset: u32, input: Input<'a> },
}

struct Input<'a> {
    frame: Cow<'a, [u8]>,
    /// Counts the zeros past the end too.
    read: usize,
}

impl<'a> RangeCoder<'a> {
    pub fn writer() -> Self {
        RangeCoder { range: u32::MAX, end: End::Writing { low: 0, bytes: Vec::new() } }
    }

    pub fn reader(frame: impl Into<Cow<'a, [u8]>>) -> Self {
        let mut input = Input { frame: frame.into(), read: 0 };
        let offset = (0..4).fold(0, |offset, _| input.shift_into(offset));
        RangeCoder { range: u32::MAX, end: End::Reading { offset, input } }
    }

    pub fn is_reading(&self) -> bool {
        matches!(self.end, End::Reading { .. })
    }

    /// Writes `bit` and returns it, or ignores it and returns the one that was written.
    pub fn bit(&mut self, chance: Chance, bit: bool) -> bool {
        self.run(OneBit(chance, bit))
    }

    /// The direction is looked at once, and the state stays in registers until the last bit.
    #[inline(always)]
    fn run<R: Run>(&mut self, run: R) -> R::Output {
        let output;
        match &mut self.end {
            End::Writing { low, bytes } => {
                let mut writer = Writer { range: self.range, low: *low, bytes };
                output = run.code(&mut writer);
                (self.range, *low) = (writer.range, writer.low);
            }
            End::Reading { offset, input } => {
                let mut reader = Reader { range: self.range, offset: *offset, input };
                output = run.code(&mut reader);
                (self.range, *offset) = (reader.range, reader.offset);
            }
        }
        output
    }

    /// The same for eight bits at even odds, in one step.
    pub fn byte(&mut self, byte: u8) -> u8 {
        self.run(OneByte(byte))
    }

    /// How many bytes have been written, but for the last few.
    pub fn written(&self) -> usize {
        if let End::Writing { bytes, .. } = &self.end { bytes.len() } else { 0 }
    }

    /// Whether reading has run past the end, which a frame from [`RangeCoder::finish_in_full`] never makes it do.
    pub fn overran(&self) -> bool {
        matches!(&self.end, End::Reading { input, .. } if input.read > input.frame.len())
    }

    /// What was written, with every byte that a reader will look at.
    pub fn finish_in_full(self) -> Vec<u8> {
        let End::Writing { low, mut bytes } = self.end else { return Vec::new() };
        let low = carry(low, &mut bytes);
        bytes.extend((low as u32).to_be_bytes());
        bytes
    }

    /// What was written, at its shortest.
    pub fn finish(self) -> Vec<u8> {
        let End::Writing { low, mut bytes } = self.end else { return Vec::new() };
        let low = carry(low, &mut bytes);
        let roundest = low.next_multiple_of(1 << 32);
        let point = if roundest < low + u64::from(self.range) { roundest } else { low.next_multiple_of(1 << 24) };
        let last = carry(point, &mut bytes) >> 24;
        bytes.push(last as u8);
        while bytes.pop_if(|byte| *byte == 0).is_some() {}
        bytes
    }
}

/// One direction of a [`RangeCoder`]. A bit is as hard for the processor to guess as for the coder, so none decides a branch.
trait Direction {
    fn bit(&mut self, chance: Chance, bit: bool) -> bool;
    fn byte(&mut self, byte: u8) -> u8;
}

/// Some bits that are coded together.
trait Run {
    type Output;
    fn code(self, coder: &mut impl Direction) -> Self::Output;
}

struct OneBit(Chance, bool);

impl Run for OneBit {
    type Output = bool;

    #[inline(always)]
    fn code(self, coder: &mut impl Direction) -> bool {
        coder.bit(self.0, self.1)
    }
}

struct OneByte(u8);

impl Run for OneByte {
    type Output = u8;

    fn code(self, coder: &mut impl Direction) -> u8 {
        coder.byte(self.0)
    }
}

struct Writer<'a> {
    range: u32,
    low: u64,
    bytes: &'a mut Vec<u8>,
}

impl Writer<'_> {
    #[inline(always)]
    fn widen(&mut self) {
        while self.range < NARROWEST {
            let low = carry(self.low, self.bytes);
            self.bytes.push((low >> 24) as u8);
            (self.range, self.low) = (self.range << 8, (low & 0xff_ffff) << 8);
        }
    }
}

impl Direction for Writer<'_> {
    #[inline(always)]
    fn bit(&mut self, chance: Chance, bit: bool) -> bool {
        let ones = (self.range >> 16) * u32::from(chance);
        self.low = self.low.wrapping_add(select_unpredictable(bit, 0, ones).into());
        self.range = select_unpredictable(bit, ones, self.range.wrapping_sub(ones));
        self.widen();
        bit
    }

    fn byte(&mut self, byte: u8) -> u8 {
        self.range >>= 8;
        self.low += u64::from(byte) * u64::from(self.range);
        self.widen();
        byte
    }
}

struct Reader<'a, 'b> {
    range: u32,
    offset: u32,
    input: &'a mut Input<'b>,
}

impl Reader<'_, '_> {
    #[inline(always)]
    fn widen(&mut self) {
        while self.range < NARROWEST {
            (self.range, self.offset) = (self.range << 8, self.input.shift_into(self.offset));
        }
    }
}

impl Direction for Reader<'_, '_> {
    #[inline(always)]
    fn bit(&mut self, chance: Chance, _: bool) -> bool {
        let ones = (self.range >> 16) * u32::from(chance);
        let bit = self.offset < ones;
        self.offset = select_unpredictable(bit, self.offset, self.offset.wrapping_sub(ones));
        self.range = select_unpredictable(bit, ones, self.range.wrapping_sub(ones));
        self.widen();
        bit
    }

    fn byte(&mut self, _: u8) -> u8 {
        self.range >>= 8;
        let byte = (self.offset / self.range).try_into().unwrap_or(u8::MAX);
        self.offset -= u32::from(byte) * self.range;
        self.widen();
        byte
    }
}

impl Input<'_> {
    #[inline]
    fn shift_into(&mut self, offset: u32) -> u32 {
        self.read += 1;
        offset << 8 | u32::from(self.frame.get(self.read - 1).copied().unwrap_or(0))
    }
}

/// Moves any carry out of `low` and into the bytes already written.
#[inline]
fn carry(low: u64, bytes: &mut [u8]) -> u64 {
    if low >> 32 != 0 {
        for byte in bytes.iter_mut().rev() {
            *byte = byte.wrapping_add(1);
            if *byte != 0 {
                break;
            }
        }
    }
    low & 0xffff_ffff
}
