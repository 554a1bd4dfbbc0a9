//! Flags, integers and lists, written and read by the same calls.
//!
//! Every method takes its value by `&mut`. A writer codes it and leaves it as it was, and a reader overwrites it. So a
//! message's format is one function, and the two ends cannot come to disagree.
//!
//! Well-guessed bits cost almost nothing, so a short frame could stand for any amount of work and memory. Each byte
//! therefore pays for a fixed amount, and a writer pads a frame that is too good. A reader that runs out, or meets
//! anything impossible, notes the failure and reads only empty lists from then on.

use std::mem::discriminant;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tiertrack_query::Batch;
use tiertrack_range::{Chance, RangeCoder};
use tiertrack_records::BatchCoder;

use super::mixer::{Context, Mixer, context};

/// Work is counted in guessed bits.
const WORK_PER_BYTE: usize = 1024;
/// So a byte makes at most 16 items.
const WORK_PER_ITEM: usize = 64;
/// Plain data counts as one item for this many bytes, which is about the least that an item can take.
const PLAIN_BYTES_PER_ITEM: usize = 4;
/// A record takes little more memory than this, and about as much work. So a byte makes at most 64.
const WORK_PER_RECORD: usize = 16;
/// Of the leading bits of an integer, this many are guessed. The rest are as good as random.
const GUESSED_BITS: u32 = 10;
/// Plain data shorter than this is not worth deflating.
const WORTH_DEFLATING: usize = 48;

/// What is being coded. Each has its own weights in the mixer.
#[derive(Clone, Copy)]
pub(super) enum Field {
    Variant,
    Flag,
    Length,
    Plain,
    Clock,
    Serial,
    Depot,
    Age,
    Cursor,
    NewKey,
    Moved,
    Stirred,
    More,
    Window,
    Present,
    Width,
    Count,
    Zeros,
    FirstValue,
    Rest,
    Value,
    Amount,
    Layout,
    Ceiling,
    Excursion,
    Records,
}

/// The parts of an integer, which differ in how well they can be guessed.
#[derive(Clone, Copy)]
enum Stage {
    Zero,
    Sign,
    Length,
    Digits,
}

pub struct Coder<'a> {
    range: RangeCoder<'a>,
    mixer: &'a mut Mixer,
    work: usize,
    most_work: usize,
    items_left: usize,
    failed: bool,
}

impl<'a> Coder<'a> {
    pub(super) fn writer(mixer: &'a mut Mixer) -> Self {
        let range = RangeCoder::writer();
        Coder { range, mixer, work: 0, most_work: usize::MAX, items_left: usize::MAX, failed: false }
    }

    pub(super) fn reader(mixer: &'a mut Mixer, frame: &'a [u8], most_items: usize) -> Self {
        let (range, most_work) = (RangeCoder::reader(frame), (frame.len() + 1).saturating_mul(WORK_PER_BYTE));
        Coder { range, mixer, work: 0, most_work, items_left: most_items, failed: false }
    }

    pub(super) fn is_reading(&self) -> bool {
        self.range.is_reading()
    }

    pub(super) fn fail(&mut self) {
        self.failed = true;
    }

    pub(super) fn has_failed(&self) -> bool {
        self.failed || self.work > self.most_work
    }

    pub(super) fn shrink(&mut self, counters: usize) {
        self.mixer.shrink(counters);
    }

    /// Call before a list of so many slots, each of which looks at a few counters.
    pub(super) fn expect_slots(&mut self, slots: usize) {
        self.mixer.warm_for(2 * slots);
    }

    /// The frame that was written.
    pub(super) fn finish(self) -> Vec<u8> {
        let mut frame = self.range.finish();
        frame.resize(frame.len().max(self.work / WORK_PER_BYTE), 0);
        frame
    }

    /// Pays for `items` more, and returns whether they may be made.
    pub(super) fn afford(&mut self, items: usize) -> bool {
        self.work = self.work.saturating_add(items.saturating_mul(WORK_PER_ITEM));
        self.failed |= items > self.items_left;
        self.items_left = self.items_left.saturating_sub(items);
        !self.has_failed()
    }

    fn bit(&mut self, field: Field, stage: Stage, node: u64, contexts: &[Context], bit: bool) -> bool {
        self.work = self.work.saturating_add(1);
        let kind = field as usize * (Stage::Digits as usize + 1) + stage as usize;
        // The likelier bit takes the low end of the range, so a frame ends with its last surprise.
        let likelier = |range: &mut RangeCoder, chance: Chance| match chance {
            ..0x8000 => !range.bit(chance.wrapping_neg(), !bit),
            _ => range.bit(chance, bit),
        };
        !self.has_failed() && self.mixer.bit(kind, node, contexts, |chance| likelier(&mut self.range, chance))
    }

    /// Returns the flag, where that is handier than having it overwritten.
    pub(super) fn is(&mut self, field: Field, contexts: &[Context], flag: bool) -> bool {
        self.bit(field, Stage::Zero, 1, contexts, flag)
    }

    /// The low `bits` of `value`, at even odds.
    pub(super) fn raw(&mut self, bits: u32, value: u128) -> u128 {
        (0..bits).rev().fold(0, |read, place| read << 1 | u128::from(self.range.bit(1 << 15, value >> place & 1 == 1)))
    }

    /// A hash, which is either as expected or random.
    pub(super) fn digest(&mut self, on: Context, expected: u64, digest: &mut u64) {
        let is_expected = self.is(Field::Flag, &[on], *digest == expected);
        *digest = if is_expected { expected } else { self.raw(64, (*digest).into()) as u64 };
    }

    /// Codes how far `value` is from `guess`, and returns that.
    pub(super) fn int<T>(&mut self, field: Field, contexts: &[Context], guess: i128, value: &mut T) -> i128
    where
        T: Copy + Into<i128> + TryFrom<i128>,
    {
        let miss = self.signed(field, contexts, (*value).into().wrapping_sub(guess));
        match guess.wrapping_add(miss).try_into() {
            Ok(read) => *value = read,
            Err(_) => self.fail(),
        }
        miss
    }

    /// Zero or not, the sign, the length of the length in unary, the length, and the digits after the leading one.
    fn signed(&mut self, field: Field, contexts: &[Context], value: i128) -> i128 {
        if !self.bit(field, Stage::Zero, 0, contexts, value != 0) {
            return 0;
        }
        let negative = self.bit(field, Stage::Sign, 0, contexts, value < 0);
        let given = value.unsigned_abs().max(1);
        let (length, mut class) = (given.ilog2(), 0);
        while class < 7 && self.bit(field, Stage::Length, context!(negative, class), contexts, length >> class != 0) {
            class += 1;
        }
        let mut read = u32::from(class > 0);
        for place in (0..class.max(1) - 1).rev() {
            let node = context!(negative, class, read);
            read = read << 1 | u32::from(self.bit(field, Stage::Length, node, contexts, length >> place & 1 == 1));
        }
        let (length, unguessed, mut magnitude) = (read, read.saturating_sub(GUESSED_BITS), 1_u128);
        for place in (unguessed..length).rev() {
            let node = context!(negative, length, magnitude);
            let digit = self.bit(field, Stage::Digits, node, contexts, given >> place & 1 == 1);
            magnitude = magnitude << 1 | u128::from(digit);
        }
        let magnitude = (magnitude << unguessed | self.raw(unguessed, given)) as i128;
        if negative { magnitude.wrapping_neg() } else { magnitude }
    }

    /// Which of `count` things is meant, if any.
    pub(super) fn index(
        &mut self,
        field: Field,
        contexts: &[Context],
        count: usize,
        index: Option<usize>,
    ) -> Option<usize> {
        let mut number = index.map_or(-1, |index| index as i64);
        self.int(field, contexts, 0, &mut number);
        self.failed |= number >= count as i64;
        usize::try_from(number).ok().filter(|&index| index < count)
    }

    /// Codes `value` as one of `likely`, or returns false, and then the caller must spell it out.
    pub(super) fn one_of<T: Clone + PartialEq>(
        &mut self,
        field: Field,
        on: &[Context],
        likely: &[T],
        value: &mut T,
    ) -> bool {
        let index = self.index(field, on, likely.len(), likely.iter().position(|likely| likely == value));
        index.map(|index| value.clone_from(&likely[index])).is_some()
    }

    /// Codes which of `blanks` has the variant of `message`. A reader's becomes that blank, for its fields to be read
    /// into. Any other variant is coded whole, and then this returns false.
    pub(super) fn variant<M: Serialize + DeserializeOwned, const N: usize>(
        &mut self,
        blanks: [M; N],
        message: &mut M,
    ) -> bool {
        let given = blanks.iter().position(|blank| discriminant(blank) == discriminant(message));
        let blank = self.index(Field::Variant, &[0], N, given).and_then(|index| blanks.into_iter().nth(index));
        match blank {
            Some(blank) if self.is_reading() => *message = blank,
            Some(_) => {}
            None => {
                self.plain(message);
                return false;
            }
        }
        true
    }

    /// Codes a length, and then each item.
    pub(super) fn list<T: Default>(
        &mut self,
        on: Context,
        items: &mut Vec<T>,
        mut each: impl FnMut(&mut Self, &mut T),
    ) {
        let mut length = items.len() as u32;
        self.int(Field::Length, &[on], 0, &mut length);
        for index in 0..length as usize {
            if !self.afford(1) {
                break;
            }
            items.resize_with(items.len().max(index + 1), T::default);
            each(self, &mut items[index]);
        }
    }

    /// A batch of a depot's records, which have a model of their own.
    pub(super) fn batch(&mut self, model: &mut BatchCoder, batch: &mut Batch) {
        let allowed = self.items_left.min(self.most_work.saturating_sub(self.work) / WORK_PER_RECORD);
        let mut left = allowed;
        match model.code(&mut self.range, batch, &mut left) {
            Ok(read) => *batch = read,
            Err(_) => self.fail(),
        }
        self.items_left -= allowed - left;
        self.work = self.work.saturating_add((allowed - left) * WORK_PER_RECORD);
    }

    /// Anything that is too rare to be worth a model: postcard, deflated if that helps.
    pub(super) fn plain<T: Serialize + DeserializeOwned>(&mut self, value: &mut T) {
        let plain = postcard::to_stdvec(value).expect("messages can be serialised");
        let deflated = (plain.len() >= WORTH_DEFLATING).then(|| miniz_oxide::deflate::compress_to_vec(&plain, 6));
        let deflated = deflated.filter(|deflated| deflated.len() < plain.len());

        let mut size = plain.len() as u32;
        self.int(Field::Plain, &[0], 0, &mut size);
        let mut length = deflated.as_ref().map_or(size, |deflated| deflated.len() as u32);
        let is_deflated = self.is(Field::Plain, &[0], deflated.is_some());
        if is_deflated {
            self.int(Field::Plain, &[1], 0, &mut length);
        } else {
            length = size;
        }
        if !self.afford(size.max(length) as usize / PLAIN_BYTES_PER_ITEM) {
            return;
        }
        let mut bytes = deflated.unwrap_or(plain);
        bytes.resize(length as usize, 0);
        bytes.iter_mut().for_each(|byte| *byte = self.range.byte(*byte));
        if self.is_reading() {
            let inflate =
                |bytes: Vec<u8>| miniz_oxide::inflate::decompress_to_vec_with_limit(&bytes, size as usize).ok();
            let plain = if is_deflated { inflate(bytes) } else { Some(bytes) };
            match plain.and_then(|plain| postcard::from_bytes(&plain).ok()) {
                Some(read) => *value = read,
                None => self.fail(),
            }
        }
    }

    /// Something that is nearly always `usual`.
    pub(super) fn usually<T>(&mut self, on: Context, usual: &T, value: &mut T)
    where
        T: Clone + PartialEq + Serialize + DeserializeOwned,
    {
        if self.is(Field::Flag, &[0, on], value == usual) {
            value.clone_from(usual);
        } else {
            self.plain(value);
        }
    }
}
