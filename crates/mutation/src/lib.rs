//! Hostile variants of good values and bytes, for tests of whatever reads them. Noise alone seldom gets past a decoder's first check.

mod values;

use std::ops::Range;

pub use self::values::{Choices, mutate};

/// The choices for each of the first `count` seeds. `HOSTILE_SEEDS=FIRST..END` runs others. A test that fails has printed its seed last.
pub fn seeds(count: u64) -> impl Iterator<Item = Choices> {
    seed_range(count).inspect(|seed| println!("seed {seed}")).map(Choices::of_seed)
}

pub fn seed_range(count: u64) -> Range<u64> {
    let Ok(range) = std::env::var("HOSTILE_SEEDS") else { return 0..count };
    let parse = |(first, end): (&str, &str)| Some(first.parse().ok()?..end.parse().ok()?);
    range.split_once("..").and_then(parse).expect("HOSTILE_SEEDS should be FIRST..END")
}

/// Good bytes with a few changes, or now and then bytes that owe nothing to them.
pub fn garble(good: &[u8], choices: &mut Choices) -> Vec<u8> {
    let mut bytes = if choices.below(16) == 0 { noise(200, choices) } else { good.to_vec() };
    for _ in 0..choices.of(&[1, 1, 2, 4]) {
        let start = choices.below(bytes.len());
        let part = start..bytes.len().min(start + 1 + choices.below(16));
        match choices.below(10) {
            _ if bytes.is_empty() => bytes = noise(16, choices),
            0 | 1 => bytes[start] ^= 1 << choices.below(8),
            2 => bytes[part].fill(choices.of(&[0, 0xff])),
            3 => drop(bytes.splice(part, noise(16, choices))),
            4 => drop(bytes.splice(start..start, bytes[part].to_vec())),
            5 => bytes.truncate(start),
            _ => bytes = values::change_numbers(&bytes, choices),
        }
    }
    bytes
}

fn noise(most: usize, choices: &mut Choices) -> Vec<u8> {
    (0..choices.below(most + 1)).map(|_| choices.below(256) as u8).collect()
}
