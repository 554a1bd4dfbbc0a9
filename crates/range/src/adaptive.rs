//! Adaptive odds for the range coder, and integers on top of them.
//!
//! Encoding and decoding are one operation, [`Odds::code`]: it takes the bit if that is known, and returns it either
//! way. A model written once against it therefore cannot disagree with itself.

use std::hint::select_unpredictable;

use crate::{Direction, RangeCoder, Run};

pub type Coder = RangeCoder<'static>;

/// The chance that a bit is one, in 65,536ths. It learns fast at first, and then settles.
#[derive(Clone, Copy)]
pub struct Odds {
    one: u16,
    seen: u8,
}

impl Default for Odds {
    fn default() -> Odds {
        Odds { one: 1 << 15, seen: 0 }
    }
}

impl Odds {
    /// A decoder ignores `bit`.
    #[inline(always)]
    pub fn code(&mut self, coder: &mut RangeCoder, bit: bool) -> bool {
        self.learn(coder.bit(self.one, bit))
    }

    #[inline(always)]
    fn code_in(&mut self, coder: &mut impl Direction, bit: bool) -> bool {
        self.learn(coder.bit(self.one, bit))
    }

    #[inline(always)]
    fn learn(&mut self, bit: bool) -> bool {
        let shift = (u32::from(self.seen) + 2).ilog2();
        self.seen = self.seen.min(125) + 1;
        // Neither step can reach 0 or 65,536, so both bits always stay possible.
        let (up, down) = (self.one.wrapping_add(!self.one >> shift), self.one.wrapping_sub(self.one >> shift));
        self.one = select_unpredictable(bit, up, down);
        bit
    }
}

/// Learns how large some integers tend to be. Each is coded as: zero or not, sign, length in bits, and those bits.
#[derive(Clone)]
pub struct Integers {
    zero: Odds,
    negative: Odds,
    /// A binary tree over the 64 lengths.
    length: [Odds; 64],
    /// For each length, a tree over the two bits after the leading one. Lower bits are as good as random.
    leading: [[Odds; 4]; 64],
}

impl Default for Integers {
    fn default() -> Integers {
        let even = Odds::default();
        Integers { zero: even, negative: even, length: [even; 64], leading: [[even; 4]; 64] }
    }
}

impl Integers {
    pub fn code(&mut self, coder: &mut RangeCoder, value: i64) -> i64 {
        coder.run(Integer(self, value))
    }
}

struct Integer<'a>(&'a mut Integers, i64);

impl Run for Integer<'_> {
    type Output = i64;

    #[inline(always)]
    fn code(self, coder: &mut impl Direction) -> i64 {
        let Integer(Integers { zero, negative, length, leading }, value) = self;
        if zero.code_in(coder, value == 0) {
            return 0;
        }
        let negative = negative.code_in(coder, value < 0);
        let given = value.unsigned_abs().max(1);
        let mut node = 1;
        for place in (0..6).rev() {
            node = node * 2 + usize::from(length[node].code_in(coder, given.ilog2() >> place & 1 == 1));
        }
        let top = node - 64;
        let mut magnitude = 1_u64;
        for place in (0..top).rev() {
            let bit = given >> place & 1 == 1;
            let bit = match magnitude {
                ..4 => leading[top][magnitude as usize].code_in(coder, bit),
                _ => coder.bit(Odds::default().one, bit),
            };
            magnitude = magnitude << 1 | u64::from(bit);
        }
        select_unpredictable(negative, magnitude.wrapping_neg(), magnitude) as i64
    }
}
