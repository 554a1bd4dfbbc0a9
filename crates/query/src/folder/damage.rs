//! What a spreadsheet makes of a text that it opens and saves again: `007` becomes `7`, and `1-2` a date.
//!
//! Nothing is put right here, since the result may also be meant. It only tells which text another may have been.

use std::borrow::Cow;

use foldhash::HashMap;
use jiff::ToSpan;

use super::spelling::{difference, likeness};

/// A spreadsheet's numbers have so many digits. It makes zeros of the rest.
const MOST_DIGITS: usize = 15;
/// How each month's name starts, in English, German, French, Spanish, Italian, Portuguese and Dutch.
const MONTHS: [&str; 12] = [
    "jan jän ene gen",
    "feb fév fev",
    "mar mär mrz mrt",
    "apr avr abr",
    "may mai mag mei",
    "jun juin giu",
    "jul juil lug",
    "aug aoû ago",
    "sep set",
    "oct okt ott out",
    "nov",
    "dec dez déc dic",
];

/// What a name looks like, if it looks like nothing that a person would have typed.
pub(super) fn appearance(name: &str) -> Option<&'static str> {
    let is_cut = || name.len() > MOST_DIGITS && is_digits(name) && name[MOST_DIGITS..].bytes().all(|it| it == b'0');
    let is_error =
        || name.ends_with(['!', '?']) || name == "#N/A" || name == "#NV" || name.bytes().all(|it| it == b'#');
    if name.starts_with('#') && is_error() || name.strip_prefix("Err:").is_some_and(is_digits) {
        Some("a spreadsheet's error")
    } else if unguarded(name) != name {
        Some("a text with the marks that keep a spreadsheet from changing it")
    } else if !name.is_ascii() && is_garbled(name) {
        Some("a text that was opened in the wrong encoding")
    } else if name.contains(['\u{a0}', '\u{200b}', '\u{202f}', '\u{feff}']) {
        Some("a text with a space in it that no gateway would send")
    } else if has_exponent(name) {
        Some("a long number that a spreadsheet has rounded")
    } else if is_cut() {
        Some("a long number whose last digits a spreadsheet has made zeros")
    } else if is_formatted_number(name) {
        Some("a number that a spreadsheet has formatted")
    } else {
        is_written_date(name).then_some("a date that a spreadsheet has made of a name such as 1-2")
    }
}

/// The width of a fleet's serial numbers, if most have one. Numbers that count up from one have none.
pub(super) fn width_of_serials<'a>(names: impl Iterator<Item = &'a str>) -> Option<usize> {
    let mut counts = HashMap::<usize, usize>::default();
    let is_serial = |name: &&str| name.bytes().all(|it| it.is_ascii_hexdigit()) && name.contains(char::is_numeric);
    names.filter(is_serial).for_each(|name| *counts.entry(name.len()).or_default() += 1);
    let (&width, &count) = counts.iter().max_by_key(|&(width, count)| (count, width))?;
    let all: usize = counts.values().sum();
    (count >= 2 && 2 * count >= all && (all as f64) < 10_f64.powi(width as i32 - 3)).then_some(width)
}

pub(super) fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit())
}

/// Texts as they should be.
#[derive(Default)]
pub(super) struct Originals<'a> {
    alike: HashMap<Cow<'a, str>, &'a str>,
    /// Those that are not ASCII, by the part that is.
    accented: HashMap<String, &'a str>,
    /// In order.
    numbers: Vec<(f64, &'a str)>,
    /// By their first two numbers.
    dates: HashMap<[u32; 2], &'a str>,
}

impl<'a> FromIterator<&'a str> for Originals<'a> {
    fn from_iter<T: IntoIterator<Item = &'a str>>(texts: T) -> Originals<'a> {
        let mut all = Originals::default();
        for text in texts {
            all.alike.insert(likeness(text), text);
            all.accented.extend((!text.is_ascii()).then(|| (ascii_part(text), text)));
            all.numbers.extend(readings(text).next().map(|number| (number, text)));
            all.dates.extend(date_parts(text).map(|parts| (pair(parts[0], parts[1]), text)));
        }
        all.numbers.sort_by(|a, b| a.0.total_cmp(&b.0));
        all
    }
}

impl<'a> Originals<'a> {
    /// Another text that differs from this only as two ways of typing do, and in what.
    pub fn retyped(&self, text: &str) -> Option<(&'a str, String)> {
        let original = *self.alike.get(&*likeness(text)).filter(|&&it| it != text)?;
        Some((original, format!("differs from it only in {}", difference(text, original))))
    }

    /// Another text that a spreadsheet could have made this of, and how.
    pub fn converted(&self, text: &str) -> Option<(&'a str, String)> {
        let is_misread = is_garbled(text) || text.contains('?');
        let found = [
            (
                self.alike.get(&*likeness(unguarded(text))).copied().filter(|_| unguarded(text) != text),
                "marked as text",
            ),
            (is_misread.then(|| self.accented.get(&ascii_part(text)).copied()).flatten(), "saved in another encoding"),
            (self.number(text), "taken for a number"),
            (self.date(text), "taken for a date"),
        ];
        let (original, how) = found.into_iter().find_map(|(it, how)| Some((it.filter(|&it| it != text)?, how)))?;
        Some((original, format!("is what a spreadsheet makes of it, once it is {how}")))
    }

    fn number(&self, text: &str) -> Option<&'a str> {
        let digits = || text.bytes().take_while(|it| !b"eE".contains(it)).filter(u8::is_ascii_digit).count();
        // `1E+11` has dropped its zeros, and is still right to three digits.
        let exact_digits = if has_exponent(text) { digits().max(3) } else { MOST_DIGITS };
        let has_lost_digits = has_exponent(text) || digits() > MOST_DIGITS && text.ends_with('0');
        let fits =
            |original: &&str| has_lost_digits || digits() <= MOST_DIGITS || original.trim_start_matches('0') == text;
        readings(text).find_map(|number| {
            let unit = 10_f64.powf(number.abs().log10().floor() + 1.0 - exact_digits as f64);
            let slack = if has_lost_digits { unit } else { 0.0 };
            let &(nearest, original) = self.numbers.get(self.numbers.partition_point(|it| it.0 < number - slack))?;
            (nearest <= number + slack).then_some(original).filter(fits)
        })
    }

    fn date(&self, text: &str) -> Option<&'a str> {
        // Without its format, a date is its number of days.
        let days = text.parse::<i32>().ok().filter(|days| (36_526..73_051).contains(days));
        let of_days = days.map(|days| jiff::civil::date(1899, 12, 30) + days.days());
        let parts = match of_days {
            Some(date) => vec![date.day() as u32, date.month() as u32, date.year() as u32],
            None => date_parts(text).filter(|_| is_written_date(text) || text.ends_with(":00"))?,
        };
        let pairs = (0..parts.len()).flat_map(|second| (0..second).map(move |first| (first, second)));
        pairs.into_iter().find_map(|(first, second)| self.dates.get(&pair(parts[first], parts[second])).copied())
    }
}

/// Without the `'` or `="…"` that people put around a number.
fn unguarded(text: &str) -> &str {
    let formula = text.strip_prefix("=\"").and_then(|rest| rest.strip_suffix('"'));
    formula.or(text.strip_prefix('\'').filter(|rest| rest.starts_with(char::is_numeric))).unwrap_or(text)
}

/// Whether it is UTF-8 that was read as Windows' Western code page, or has lost a character.
fn is_garbled(text: &str) -> bool {
    let (bytes, _, is_unmappable) = encoding_rs::WINDOWS_1252.encode(text);
    text.contains(char::REPLACEMENT_CHARACTER) || !text.is_ascii() && !is_unmappable && str::from_utf8(&bytes).is_ok()
}

fn ascii_part(text: &str) -> String {
    text.replace(|it: char| !it.is_ascii() || it == '?', "")
}

fn has_exponent(text: &str) -> bool {
    let is_mantissa = |text: &str| text.split(['.', ',']).all(is_digits);
    let is_exponent = |text: &str| text.strip_prefix(['+', '-']).is_some_and(is_digits);
    text.split_once(['e', 'E']).is_some_and(|(first, second)| is_mantissa(first) && is_exponent(second))
}

/// Such as `1234.00` or `1,234,567`.
fn is_formatted_number(text: &str) -> bool {
    let has_zeros = |(whole, rest): (&str, &str)| whole.len() > 3 && is_digits(whole) && ["0", "00"].contains(&rest);
    let groups = || text.split(',').skip(1);
    text.split_once(['.', ',']).is_some_and(has_zeros)
        || text.split(',').all(is_digits) && groups().count() > 0 && groups().all(|it| it.len() == 3)
}

/// The numbers that it may stand for, with a point or a comma before its decimals or between its thousands.
fn readings(text: &str) -> impl Iterator<Item = f64> {
    let is_numeric = text.bytes().all(|it| it.is_ascii_digit() || b"+-.,eE".contains(&it));
    let has_thousands = text.split(['.', ',']).skip(1).all(|it| it.len() == 3);
    let forms = is_numeric.then(|| [Some(text.replace(',', ".")), has_thousands.then(|| text.replace(['.', ','], ""))]);
    forms.into_iter().flatten().flatten().filter_map(|form| form.parse().ok()).filter(|it: &f64| it.is_finite())
}

/// Its two or three numbers, if it has nothing else but perhaps a month's name in place of one.
fn date_parts(text: &str) -> Option<Vec<u32>> {
    let text = text.strip_suffix(" 00:00:00").or(text.strip_suffix(" 00:00")).unwrap_or(text);
    if text.len() > 20 {
        return None;
    }
    let month = |word: &str| {
        let word = word.to_lowercase();
        let is_it = |start: &str| word.strip_prefix(start).is_some_and(|rest| is_rest_of_month(start, rest));
        MONTHS.iter().position(|starts| starts.split(' ').any(is_it)).map(|no| no as u32 + 1)
    };
    let mut parts = Vec::new();
    for piece in text.split(['-', '/', '.', ':', ' ']).filter(|it| !it.is_empty()) {
        let (word, number) = piece.split_at(piece.find(|it: char| it.is_ascii_digit()).unwrap_or(piece.len()));
        if !word.is_empty() {
            parts.push(month(word)?);
        }
        if !number.is_empty() {
            parts.push(number.parse().ok().filter(|_| number.len() <= 4)?);
        }
    }
    (2..=3).contains(&parts.len()).then_some(parts)
}

/// `MARCH1` and `janv.` are dates, and `market 1` is not.
fn is_rest_of_month(start: &str, rest: &str) -> bool {
    let names =
        "january janv february févr march märz mars april june july august août september october november december";
    rest.is_empty() || names.split(' ').any(|name| name.strip_prefix(start).is_some_and(|end| end.starts_with(rest)))
}

/// Whether it is a date as a spreadsheet writes one: `02-Jan`, `Jan-02`, `1/2/2025` or `2025-01-02`.
fn is_written_date(text: &str) -> bool {
    let is_digit = |it: char| it.is_ascii_digit();
    let could_be = text.starts_with(is_digit) || matches!(text.as_bytes(), [_, _, _, b'-', _, _]);
    let Some(parts) = could_be.then(|| date_parts(text)).flatten() else { return false };
    let has_year = |&part: &u32| (1930..2100).contains(&part);
    match parts[..] {
        _ if text.contains(char::is_alphabetic) => !text.starts_with(char::is_lowercase),
        [year, a, b] | [a, b, year] if has_year(&year) => (1..=12).contains(&a.min(b)) && a.max(b) <= 31,
        [a, b, _] => text.len() == 8 && text.contains('/') && (1..=12).contains(&a.min(b)) && a.max(b) <= 31,
        _ => false,
    }
}

/// The same whichever comes first, and however long a year is written.
fn pair(a: u32, b: u32) -> [u32; 2] {
    let [a, b] = [a, b].map(|part| if part >= 1900 { part % 100 } else { part });
    [a.min(b), a.max(b)]
}
