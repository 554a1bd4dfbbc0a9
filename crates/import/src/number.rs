//! Values. They are kept as exact fractions until they are rounded, once, in °C.

use crate::{Unit, words};

/// A depot's limit, in thousandths.
const GREATEST: i128 = 1_000_000_000_000;

pub struct Number {
    digits: i128,
    scale: i128,
    /// Written after it.
    pub unit: Option<Unit>,
    /// It is like `1,234`.
    pub may_be_thousands: bool,
}

impl Number {
    /// Reads a decimal with a point or a comma, and perhaps an exponent or a unit.
    pub fn parse(cell: &str) -> Option<Number> {
        let (whole, rest) = split_digits(cell.strip_prefix(['+', '-', '−', '–']).unwrap_or(cell));
        let has_comma = rest.starts_with(',');
        let (fraction, rest) = rest.strip_prefix(['.', ',']).map_or(("", rest), split_digits);
        if whole.is_empty() && fraction.is_empty() {
            return None;
        }
        let (exponent, unit) = match rest.trim_start() {
            "" | "%" => (0, None),
            _ if rest.starts_with(['e', 'E']) => (rest[1..].parse::<i8>().ok()?, None),
            rest => (0, Some(words::unit_alone(rest)?)),
        };
        let step = |sum: i128, digit: u8| sum.checked_mul(10)?.checked_add((digit - b'0').into());
        let kept = &fraction[..fraction.len().min(20)];
        let digits = whole.bytes().chain(kept.bytes()).try_fold(0, step)?;
        let (digits, scale) = match kept.len() as i32 - i32::from(exponent) {
            ..-20 => return None,
            places @ -20..0 => (digits.checked_mul(10_i128.pow(places.unsigned_abs()))?, 1),
            places @ 0..=30 => (digits, 10_i128.pow(places.unsigned_abs())),
            _ => (0, 1),
        };
        Some(Number {
            digits: if cell.starts_with(['-', '−', '–']) { -digits } else { digits },
            scale,
            unit,
            may_be_thousands: has_comma && fraction.len() == 3 && whole.len() <= 3 && !whole.starts_with('0'),
        })
    }

    /// Whether its size is over so many thousandths.
    pub fn is_beyond(&self, thousandths: i64) -> bool {
        self.thousandths(Unit::Celsius).is_none_or(|it| it.abs() > thousandths)
    }

    /// In thousandths of °C, with ties away from zero, if that is within a depot's range.
    pub fn thousandths(&self, unit: Unit) -> Option<i64> {
        let (zero, times, over) = match unit {
            Unit::Celsius => (0, 1, 1),
            Unit::Fahrenheit => (32_000, 5, 9),
            Unit::Kelvin => (273_150, 1, 1),
        };
        let above = self.digits.checked_mul(1000)?.checked_sub(zero * self.scale)?.checked_mul(2 * times)?;
        let below = self.scale * over;
        let size = above.checked_abs()?.checked_add(below)? / (2 * below);
        (size <= GREATEST).then(|| (size * above.signum()) as i64)
    }
}

pub fn is_number(cell: &str) -> bool {
    Number::parse(cell).is_some()
}

/// Digits alone.
pub fn is_whole(cell: &str) -> bool {
    !cell.is_empty() && cell.bytes().all(|it| it.is_ascii_digit())
}

/// How many digits follow a number's point or comma.
pub fn decimals(cell: &str) -> usize {
    cell.split_once(['.', ',']).map_or(0, |(_, rest)| split_digits(rest).0.len())
}

/// Whether a cell that is no number says that there was no reading, as `--.-`, `unavailable` and `#DIV/0!` do.
pub fn is_absent(cell: &str) -> bool {
    cell.starts_with('#') || !cell.contains(char::is_numeric)
}

pub fn split_digits(text: &str) -> (&str, &str) {
    text.split_at(text.bytes().take_while(u8::is_ascii_digit).count())
}
