//! Names that end in a number, as those of depots and sensors mostly do.

use super::coder::{Coder, Field};
use super::mixer::context;

/// Longer names count as having no number, which bounds the work that a few bits can ask for.
const LONGEST_NUMBERED: usize = 64;

fn split(name: &str) -> Option<(&str, u32)> {
    let (stem, digits) = name.split_at(name.trim_end_matches(|c: char| c.is_ascii_digit()).len());
    Some((stem, digits.parse().ok().filter(|_| name.len() <= LONGEST_NUMBERED)?))
}

/// `name` with `step` added to its number, which keeps its leading zeros.
pub(super) fn stepped(name: &str, step: i32) -> Option<String> {
    let (stem, number) = split(name)?;
    Some(format!("{stem}{:01$}", number.checked_add_signed(step)?, name.len() - stem.len()))
}

/// Codes `name` as a step from `previous`, if it is one.
pub(super) fn code(coder: &mut Coder, previous: &str, name: &mut String) {
    let on = [context!(Field::Plain, Field::Depot)];
    let step = split(name).zip(split(previous)).and_then(|((_, to), (_, from))| to.checked_signed_diff(from));
    let step = step.filter(|&step| stepped(previous, step).as_ref() == Some(name));
    if !coder.is(Field::Flag, &on, step.is_some()) {
        return coder.plain(name);
    }
    let mut step = step.unwrap_or(0);
    coder.int(Field::Depot, &on, 1, &mut step);
    match stepped(previous, step) {
        Some(read) => *name = read,
        None => coder.fail(),
    }
}
