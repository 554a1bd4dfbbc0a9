//! Mean kinetic temperature, from exact sums.
//!
//! It is the temperature whose rate of ageing, exp(−10,000 / kelvin), is the mean of the readings' rates. Sums must be whole numbers, so
//! that a depot's part can be taken out again. But the rate spans 56 powers of ten from liquid nitrogen upward. So temperatures are cut into
//! *bands*, each with a mean of its own in its own unit. One band runs from −88 °C to 97 °C, and the others are nearly always empty.

use crate::{Estimate, Span};

/// The activation energy of 83.144 kJ/mol that pharmacopoeias assume, over the gas constant.
const ACTIVATION_KELVIN: f64 = 10_000.0;
const FREEZING_KELVIN: f64 = 273.15;
/// From the hottest down. The last also takes all below −199 °C, with ever less precision.
pub(crate) const BANDS: u8 = 5;
pub(crate) const USUAL_BAND: u8 = 1;
/// The rate at a band's cold end, in its unit. Rounding that moves the result by 0.004 °C at most.
const LEAST_RATE: f64 = 2048.0;
const ROUNDING: f64 = 0.005;
/// How much the rate's logarithm rises across a band. At the hot end the rate is then just under [`crate::MAX_TERM`].
const WIDTH: f64 = 27.0;
/// Below this mean in the last band, which is −201 °C, rounding could move the result by over 0.01 °C.
const LEAST_MEAN: f64 = 32.0;

/// What a reading of so many °C adds to a band's sum. It is NaN if it is in another band, or not above absolute zero.
pub(crate) fn rate(band: u8, degrees: f64) -> f64 {
    let exponent = ACTIVATION_KELVIN / (degrees + FREEZING_KELVIN);
    let is_in = exponent > cold_end(band) - WIDTH && (exponent <= cold_end(band) || band == BANDS - 1);
    // The platform's `exp` may differ in its last bit, and a hub must get just what the depot did.
    if is_in && exponent.is_finite() { LEAST_RATE * libm::exp(cold_end(band) - exponent) } else { f64::NAN }
}

/// In thousandths, a range that has every value in a band.
pub(crate) fn values(band: u8) -> (i64, i64) {
    let value = |exponent: f64| (1000.0 * (ACTIVATION_KELVIN / exponent - FREEZING_KELVIN)) as i64;
    let least = if band == BANDS - 1 { i64::MIN } else { value(cold_end(band)) - 2 };
    (least, value(cold_end(band) - WIDTH).saturating_add(2))
}

fn cold_end(band: u8) -> f64 {
    WIDTH * (f64::from(band) + 1.0)
}

/// By what fraction a band's sum may be out, for the result to be within so many degrees. A fraction moves it by kelvin² / 10,000 times as
/// much, which is under 14 in all bands but the hottest.
pub(crate) fn tolerance(band: u8, degrees: f64) -> f64 {
    if band == 0 { 0.0 } else { ((degrees - ROUNDING) / 16.0).clamp(0.0, 0.1) }
}

/// From each band's sum and count.
pub(crate) fn temperature(bands: impl Iterator<Item = Option<Span>>) -> Option<Estimate> {
    let (mut sums, mut count) = ([0.0; 3], 0.0);
    for (span, band) in bands.zip(0..BANDS) {
        let (span, unit) = (span.unwrap_or_default(), libm::exp(cold_end(BANDS - 1) - cold_end(band)));
        let rounding = span.count as f64 / 2.0;
        let own = [span.low as f64 - rounding, span.middle() as f64, span.high as f64 + rounding];
        sums.iter_mut().zip(own).for_each(|(sum, own)| *sum += own * unit);
        count += span.count as f64;
    }
    let degrees = |sum: f64| ACTIVATION_KELVIN / (cold_end(BANDS - 1) - libm::log(sum / count / LEAST_RATE));
    let [low, value, high] = sums.map(|sum| ((degrees(sum) - FREEZING_KELVIN) * 1e7).round() / 1e7);
    let estimate = if high - low < 1e-6 { Estimate::exact(value) } else { Estimate { low, value, high } };
    (count > 0.0 && sums[1] / count >= LEAST_MEAN).then_some(estimate)
}
