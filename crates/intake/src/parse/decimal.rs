//! Decimal text to integers and back, without passing through floating point: 1.0005 is a tie, not 1.000499….

use std::fmt;

use tiertrack_query::{MAX_VALUE, Time};

use super::Flaw;

/// A value in thousandths, rounded to the nearest, with ties away from zero.
pub fn value(text: &str) -> Result<i64, Flaw> {
    let (value, _) = scaled(text, 3).ok_or(Flaw::Value)?;
    if value.abs() <= MAX_VALUE { Ok(value) } else { Err(Flaw::Range) }
}

/// A whole number, however it is written: some languages have only floats, and print `1.7e12`.
pub fn time(text: &str) -> Result<Time, Flaw> {
    scaled(text, 0).filter(|&(_, exact)| exact).map(|(time, _)| time).ok_or(Flaw::Time)
}

/// The number times ten to the `places`, rounded and saturated, and whether nothing was rounded away.
fn scaled(text: &str, places: i64) -> Option<(i64, bool)> {
    plain(text.as_bytes(), places as u32).map(|it| (it, true)).or_else(|| scaled_in_full(text, places))
}

/// The same, if it is only some digits, with perhaps a sign and a point, and needs no rounding. It is exact as a float too.
pub(super) fn plain(text: &[u8], places: u32) -> Option<i64> {
    let (sign, digits) = text.strip_prefix(b"-").map_or((1, text), |rest| (-1, rest));
    if !(1..=15).contains(&digits.len()) {
        return None;
    }
    let (mut value, mut decimals) = (0, 0);
    for (at, &byte) in digits.iter().enumerate() {
        match byte {
            b'0'..=b'9' => value = value * 10 + i64::from(byte - b'0'),
            b'.' if decimals == 0 && (1..digits.len() - 1).contains(&at) => decimals = (digits.len() - 1 - at) as u32,
            _ => return None,
        }
    }
    Some(sign * value * 10_i64.pow(places.checked_sub(decimals)?))
}

fn scaled_in_full(text: &str, places: i64) -> Option<(i64, bool)> {
    let (sign, text) = text.strip_prefix('-').map_or((1, text), |rest| (-1, rest));
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let exponent = match exponent.strip_prefix('-') {
        Some(magnitude) => -integer(magnitude)?,
        None => integer(exponent.strip_prefix('+').unwrap_or(exponent))?,
    };
    // How many of the digits stand before the point once it has moved.
    let point = exponent.saturating_add(whole.len() as i64 + places);
    let (mut value, mut round_up, mut exact, mut count) = (0_i64, false, true, 0);
    for digit in whole.chars().chain(fraction.chars()) {
        let digit = digit.to_digit(10)?;
        if count < point {
            value = value.saturating_mul(10).saturating_add(digit.into());
        } else {
            round_up |= count == point && digit >= 5;
            exact &= digit == 0;
        }
        count += 1;
    }
    let zeros = point.saturating_sub(count).clamp(0, 19) as u32;
    let value = value.saturating_mul(10_i64.saturating_pow(zeros)).saturating_add(round_up.into());
    (count > 0).then_some((sign * value, exact))
}

fn integer(digits: &str) -> Option<i64> {
    let step = |sum: i64, digit: char| Some(sum.saturating_mul(10).saturating_add(digit.to_digit(10)?.into()));
    digits.chars().try_fold(0, step).filter(|_| !digits.is_empty())
}

/// Prints a value in thousandths as the shortest decimal that means it exactly.
pub struct Thousandths(pub i64);

impl fmt::Display for Thousandths {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, whole) = (if self.0 < 0 { "-" } else { "" }, self.0.unsigned_abs() / 1000);
        match self.0.unsigned_abs() % 1000 {
            0 => write!(f, "{sign}{whole}"),
            part if part % 100 == 0 => write!(f, "{sign}{whole}.{}", part / 100),
            part if part % 10 == 0 => write!(f, "{sign}{whole}.{:02}", part / 10),
            part => write!(f, "{sign}{whole}.{part:03}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn values_round_on_their_digits() {
        let cases = [
            ("4.25", 4250),
            ("1.0005", 1001),
            ("-1.0005", -1001),
            ("1.00049999999999999999999", 1000),
            ("-0.0004", 0),
            ("5e-4", 1),
            ("5e-5", 0),
            ("1E+9", MAX_VALUE),
            ("999999999.9996", MAX_VALUE),
            ("0e99999999999999999999", 0),
            ("7e-99999999999999999999", 0),
            ("0.00000000000000000000000042e26", 42_000),
        ];
        for (text, expected) in cases {
            assert_eq!(value(text), Ok(expected), "{text}");
        }
        for text in ["1000000000.001", "-1e10", "1e400", "1e99999999999999999999", "18446744073709551617"] {
            assert_eq!(value(text), Err(Flaw::Range), "{text}");
        }
        for text in ["", "-", "\"1\"", "null", "true", "false", "[1]", "1e", "inf", "NaN", "1.2.3"] {
            assert_eq!(value(text), Err(Flaw::Value), "{text}");
        }
    }

    #[test]
    fn times_must_be_whole() {
        assert_eq!(time("1.7989632e12"), Ok(1_798_963_200_000));
        assert_eq!(time("12.0"), Ok(12));
        assert_eq!(time("12.01"), Err(Flaw::Time));
    }

    proptest! {
        #[test]
        fn a_plain_number_is_read_as_any_other(text in "-?[0-9.]{0,17}", places in 0..4_u32) {
            let quick = plain(text.as_bytes(), places);
            prop_assert!(quick.is_none_or(|it| scaled_in_full(&text, places.into()) == Some((it, true))));
        }

        #[test]
        fn what_is_printed_reads_back(thousandths in prop_oneof![-3000..3000_i64, -MAX_VALUE..=MAX_VALUE]) {
            let float = thousandths as f64 / 1000.0;
            prop_assert_eq!(Thousandths(thousandths).to_string(), float.to_string());
            prop_assert_eq!(value(&float.to_string()), Ok(thousandths));
            prop_assert_eq!(value(&format!("{float:e}")), Ok(thousandths));
        }
    }
}
