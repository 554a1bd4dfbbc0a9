//! Guesses each bit from how it went before in several contexts at once.
//!
//! Each context has a counter in one hash table of limited size, so memory is bounded whatever a peer sends, and a
//! collision costs only bits. The counters' opinions are added as log-odds, with weights that are learned too. All of
//! it is integer arithmetic, so both ends of a link agree on any machine.

use std::hint::select_unpredictable;

use tiertrack_range::Chance;

/// A hash of whatever may help to guess a bit.
pub(super) type Context = u64;

/// Makes a [`Context`] from integers.
macro_rules! context {
    ($($part:expr),*) => {{
        let hash = 0;
        $(let hash = $crate::wire::mixer::stir(hash, $part as u64);)*
        hash
    }};
}
pub(super) use context;

pub(super) fn stir(hash: u64, part: u64) -> u64 {
    (hash.rotate_left(26) ^ part).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// A table has so many counters until half of them are taken. That is enough for a link that only stands by.
const FIRST_COUNTERS: usize = 1 << 10;
const COUNTERS_IN_A_CACHE_LINE: usize = 16;

const MOST_CONTEXTS: usize = 7;
/// A counter's weight depends on how much it has seen: nothing, a little, some, or plenty.
const GRADES: usize = 4;
/// A counter averages over about this many bits.
const MEMORY: u8 = 250;
/// A counter is trusted by itself once it has seen this many bits, and gives the other bit less than this chance.
const SEASONED: u8 = 30;
const SURE: Chance = 400;
/// Weights are in 65,536ths.
const WEIGHT_BITS: u32 = 16;
const HEAVIEST: i32 = 4 << WEIGHT_BITS;
/// The learning rate, as a shift: 1/128.
const CAUTION: u32 = 15;

/// Log-odds are in 256ths of a nat, within this.
const SUREST: i32 = 2815;

/// The chance for each log-odds from `-SUREST`.
static CHANCES: [Chance; 2 * SUREST as usize + 1] = {
    /// e^(1/256), in 2^-32.
    const STEP: u128 = 4_311_777_323;
    let (mut table, mut odds, mut i) = ([0; 2 * SUREST as usize + 1], 1_u128 << 32, 0);
    while i <= SUREST as usize {
        let against = ((1 << 48) / (odds + (1 << 32))) as u32;
        (table[SUREST as usize - i], table[SUREST as usize + i]) = (against as Chance, (65_536 - against) as Chance);
        (odds, i) = ((odds * STEP) >> 32, i + 1);
    }
    table
};

/// The log-odds for each sixteen chances.
static LOG_ODDS: [i16; 4096] = {
    let (mut table, mut at, mut i) = ([0; 4096], 0, 0);
    while i < table.len() {
        while (CHANCES[at] as usize) < i * 16 + 8 {
            at += 1;
        }
        (table[i], i) = (at as i16 - SUREST as i16, i + 1);
    }
    table
};

const RATE_BITS: u32 = 14;

/// How far a counter moves after it has seen n bits: 1 / (n + 1.5), which keeps it near their mean.
static RATES: [u16; 256] = {
    let (mut table, mut n) = ([0; 256], 0);
    while n < table.len() {
        (table[n], n) = (((2 << RATE_BITS) / (2 * n + 3)) as u16, n + 1);
    }
    table
};

#[derive(Clone, Copy, Default)]
struct Counter {
    chance: Chance,
    seen: u8,
    /// More bits of its context, to notice most collisions.
    check: u8,
}

impl Counter {
    fn grade(self) -> usize {
        usize::from(self.seen >= 1) + usize::from(self.seen >= 3) + usize::from(self.seen >= 12)
    }

    fn learn(&mut self, bit: bool) {
        let step = miss(self.chance, bit).wrapping_mul(RATES[usize::from(self.seen)].into()) / (1 << RATE_BITS);
        (self.chance, self.seen) = (self.chance.wrapping_add(step as Chance), self.seen.min(MEMORY - 1) + 1);
    }
}

fn miss(chance: Chance, bit: bool) -> i32 {
    i32::from(bit) * i32::from(Chance::MAX) - i32::from(chance)
}

type Weights = [[i32; GRADES]; MOST_CONTEXTS];

#[derive(Clone)]
pub(super) struct Mixer {
    counters: Vec<Counter>,
    /// How many it is to have, and how many more contexts it will meet before it does.
    most: usize,
    room: usize,
    /// One set for each kind of decision, as departures from an even mix.
    weights: Vec<Option<Box<Weights>>>,
}

impl Mixer {
    pub fn new(counters: usize) -> Mixer {
        assert!(counters.is_power_of_two());
        let first = vec![Counter::default(); counters.min(FIRST_COUNTERS)];
        Mixer { counters: first, most: counters, room: FIRST_COUNTERS / 2, weights: Vec::new() }
    }

    /// Makes do with at most this many counters from now on.
    pub fn shrink(&mut self, counters: usize) {
        assert!(counters.is_power_of_two());
        self.most = self.most.min(counters);
        self.counters.truncate(counters);
    }

    /// Reads the table from end to end, unless that would cost more than so many misses. A hub's thousands of tables do not stay in its
    /// cache, and memory gives ten lines in order in the time of one at random.
    pub fn warm_for(&self, misses: usize) {
        if self.counters.len() <= 10 * COUNTERS_IN_A_CACHE_LINE * misses {
            std::hint::black_box(
                self.counters.iter().step_by(COUNTERS_IN_A_CACHE_LINE).fold(0, |all, it| all | it.seen),
            );
        }
    }

    /// Each counter is repeated, so that it is wherever its context will now look.
    #[cold]
    fn grow(&mut self) {
        (self.counters, self.room) = (self.counters.repeat(self.most / self.counters.len()), usize::MAX);
    }

    /// Gives `code` the chance of a one, and learns from the bit that it returns. `contexts` go from general to
    /// specific, and `node` tells apart the bits that share them.
    #[inline]
    pub fn bit(&mut self, kind: usize, node: u64, contexts: &[Context], code: impl FnOnce(Chance) -> bool) -> bool {
        let (size, salt) = (self.counters.len(), context!(kind, node));
        let (place, check) = find(size, salt, 0, contexts[0]);
        let first = &mut self.counters[place];
        // Most bits are routine. Mixing would add little to a counter that is alone or sure, and it is most of the work.
        let is_sure = first.chance.min(Chance::MAX - first.chance) < SURE;
        if first.check == check && first.seen >= SEASONED && (is_sure || contexts.len() == 1) {
            let bit = code(first.chance.max(1));
            first.learn(bit);
            return bit;
        }
        match *contexts {
            [a] => self.mix(kind, salt, [a], code),
            [a, b] => self.mix(kind, salt, [a, b], code),
            [a, b, c] => self.mix(kind, salt, [a, b, c], code),
            [a, b, c, d] => self.mix(kind, salt, [a, b, c, d], code),
            [a, b, c, d, e] => self.mix(kind, salt, [a, b, c, d, e], code),
            [a, b, c, d, e, f] => self.mix(kind, salt, [a, b, c, d, e, f], code),
            _ => self.mix::<MOST_CONTEXTS>(kind, salt, contexts.try_into().expect("no bit has more contexts"), code),
        }
    }

    /// With `N` known, its loops unroll and its look-ups overlap. No sum can overflow, so none is checked.
    #[inline(never)]
    fn mix<const N: usize>(
        &mut self,
        kind: usize,
        salt: u64,
        contexts: [Context; N],
        code: impl FnOnce(Chance) -> bool,
    ) -> bool {
        if self.weights.len() <= kind {
            self.weights.resize(kind + 1, None);
        }
        let (weights, counters) = (self.weights[kind].get_or_insert_default(), &mut self.counters[..]);
        let even = (1 << WEIGHT_BITS) / N as i64;
        let found: [_; N] = std::array::from_fn(|i| {
            let (place, check) = find(counters.len(), salt, i, contexts[i]);
            let old = counters[place];
            (place, Counter { seen: select_unpredictable(old.check == check, old.seen, 0), check, ..old })
        });
        let (mut opinions, mut opinion, mut sum) = ([0; N], 0, 0_i64);
        for (i, (_, counter)) in found.iter().enumerate() {
            // A new context repeats the opinion of the more general one before it.
            opinion = select_unpredictable(counter.seen == 0, opinion, LOG_ODDS[usize::from(counter.chance >> 4)]);
            sum = sum.wrapping_add((even + i64::from(weights[i][counter.grade()])) * i64::from(opinion));
            opinions[i] = i32::from(opinion);
        }
        let chance = CHANCES[(((sum >> WEIGHT_BITS) as i32).clamp(-SUREST, SUREST) + SUREST) as usize];
        let bit = code(chance);

        let (error, mut new) = (miss(chance, bit), 0);
        for (i, &(place, mut counter)) in found.iter().enumerate() {
            let step = error.wrapping_mul(opinions[i]).wrapping_add(1 << (CAUTION - 1)) >> CAUTION;
            let weight = &mut weights[i][counter.grade()];
            *weight = weight.wrapping_add(step).clamp(-HEAVIEST, HEAVIEST);
            new += usize::from(counter.seen == 0);
            counter.chance = select_unpredictable(counter.seen == 0, chance, counter.chance);
            counter.learn(bit);
            counters[place] = counter;
        }
        self.room = self.room.saturating_sub(new);
        if self.room == 0 {
            self.grow();
        }
        bit
    }
}

/// Where the counter for a bit's `nth` context is, in a table of `size`, and its check.
fn find(size: usize, salt: u64, nth: usize, context: Context) -> (usize, u8) {
    let hash = stir(salt.wrapping_add(nth as u64), context);
    ((hash >> 40) as usize & (size - 1), (hash >> 32) as u8)
}
