//! Turns any message into a hostile one of the same type, with no knowledge of its fields.
//!
//! In postcard nearly everything is a varint: numbers, flags, variants and the lengths of lists. So a message is cut into
//! varints, some are changed, and the result is kept if it still reads as a message.

use serde::Serialize;
use serde::de::DeserializeOwned;

const HOUR: i64 = 3_600_000;
const DAY: i64 = 24 * HOUR;
/// Changes that keep a time plausible, and most windows aligned.
const STEPS: [i64; 9] = [1, 2, 60_000, HOUR, DAY, 7 * DAY, 30 * DAY, 365 * DAY, 5000 * 365 * DAY];
const WIDTHS: [u32; 9] = [1, 7, 16, 32, 49, 63, 64, 101, 128];
const TRIES: usize = 4;

/// A fuzzer's input, read as a series of choices. It starts again when it runs out.
#[derive(Clone)]
pub struct Choices(std::iter::Cycle<std::vec::IntoIter<u8>>);

impl Choices {
    pub fn new(input: &[u8]) -> Choices {
        Choices(Vec::from(input).into_iter().cycle())
    }

    pub fn of_seed(seed: u64) -> Choices {
        let mut input = [0; 1001];
        fastrand::Rng::with_seed(seed).fill(&mut input);
        Choices::new(&input)
    }

    pub fn below(&mut self, limit: usize) -> usize {
        let bytes = self.0.by_ref().take(if limit > 16 { 2 } else { 1 });
        bytes.fold(0, |number, byte| number << 8 | usize::from(byte)) % limit.max(1)
    }

    pub fn of<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.below(items.len())]
    }
}

pub fn mutate<M: Serialize + DeserializeOwned>(message: &M, choices: &mut Choices) -> Option<M> {
    let bytes = postcard::to_stdvec(message).expect("a message can be serialised");
    (0..TRIES).find_map(|_| postcard::from_bytes(&change_numbers(&bytes, choices)).ok())
}

pub(crate) fn change_numbers(bytes: &[u8], choices: &mut Choices) -> Vec<u8> {
    let mut varints = bytes.split_inclusive(|byte| byte & 0x80 == 0).map(Vec::from).collect();
    (0..=choices.below(2)).for_each(|_| change(&mut varints, choices));
    varints.concat()
}

fn change(varints: &mut Vec<Vec<u8>>, choices: &mut Choices) {
    // The fields at either end would otherwise be lost among the lists between them.
    let near = choices.below(varints.len().min(20));
    let anywhere = choices.below(varints.len());
    let at = choices.of(&[near, varints.len() - 1 - near, anywhere]);
    let old = varints[at].clone();
    let number: u128 = postcard::from_bytes(&old).unwrap_or(0);
    // Signed numbers are stored doubled.
    let step = 2 * choices.of(&STEPS) as u128;
    let new = match choices.below(7) {
        0 => choices.below(4) as u128,
        1 | 2 => number.wrapping_add(step),
        3 => number.saturating_sub(step),
        4 => (u128::MAX >> (128 - choices.of(&WIDTHS))) - choices.below(2) as u128,
        5 => postcard::from_bytes(&varints[choices.below(varints.len())]).unwrap_or(0),
        // Takes it for the length of a list, and repeats what may be the first item.
        _ => {
            let (item, times) = (at + 1..varints.len().min(at + 2 + choices.below(12)), choices.of(&[1, 3, 300]));
            let copies: Vec<_> = (0..times).flat_map(|_| varints[item.clone()].to_vec()).collect();
            varints.splice(item.start..item.start, copies);
            number.wrapping_add(times)
        }
    };
    // A number often stands twice, as both ends of an exact interval do.
    let is_everywhere = old.len() > 1 && choices.below(2) == 0;
    for (_, varint) in varints.iter_mut().enumerate().filter(|(no, it)| *no == at || (is_everywhere && **it == old)) {
        *varint = postcard::to_stdvec(&new).expect("a number can be serialised");
    }
}
