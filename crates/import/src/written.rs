//! A time as it is written, before anything is known of its zone or the order of its date.

use jiff::civil::Date;
use jiff::tz::Offset;

use crate::DateOrder;
use crate::number::split_digits;
use crate::options::offset;
use crate::zones::is_abbreviation;

pub const DAY: i64 = 86_400_000;
/// From 2000 to 2100. It spans less than a factor of 1,000, so a Unix time's size shows its unit.
const UNIX_SECONDS: std::ops::Range<i64> = 946_684_800..4_102_444_800;
const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
const WEEKDAYS: [&str; 7] = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];

#[derive(Clone, Copy)]
pub enum Written<'a> {
    /// In milliseconds.
    Unix(i64),
    /// With the milliseconds since midnight.
    Civil(Day, i64, Suffix<'a>),
}

#[derive(Clone, Copy)]
pub enum Suffix<'a> {
    None,
    Offset(Offset),
    /// Such as `CST`, which several zones share.
    Abbreviation(&'a str),
}

/// A date's three numbers.
#[derive(Clone, Copy)]
pub enum Day {
    /// Year, month and day.
    Plain([i16; 3]),
    /// As they stand, with the year in two digits, or last.
    Unordered([i16; 3], Form),
}

/// How a date is written whose order it does not show. A spreadsheet rewrites those that exist in its own order, and leaves the rest.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Form {
    /// What stands between the numbers. It is none around a month's name.
    pub mark: Option<char>,
    has_century: bool,
}

impl Day {
    pub fn date(self, order: DateOrder) -> Option<Date> {
        let [year, month, day] = match (self, order) {
            (Day::Plain(parts), _) | (Day::Unordered(parts, _), DateOrder::Ymd) => parts,
            (Day::Unordered(_, Form { mark: None, .. }), DateOrder::Mdy) => return None,
            (Day::Unordered([day, month, year], _), DateOrder::Dmy)
            | (Day::Unordered([month, day, year], _), DateOrder::Mdy) => [year, month, day],
        };
        Date::new(if year < 100 { 2000 + year } else { year }, month.try_into().ok()?, day.try_into().ok()?).ok()
    }
}

impl Written<'_> {
    /// None if its date can be read in only one way.
    pub fn form(self) -> Option<Form> {
        if let Written::Civil(Day::Unordered(_, form), ..) = self { Some(form) } else { None }
    }
}

/// How much of a time a cell has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Whole,
    Date,
    Clock,
    Unix,
}

pub fn kind(cell: &str) -> Option<Kind> {
    match parts(cell) {
        Some((Some(_), Some(_), _)) => Some(Kind::Whole),
        Some((Some(_), None, Suffix::None)) => Some(Kind::Date),
        Some((None, Some(_), _)) => Some(Kind::Clock),
        _ => unix(cell).map(|_| Kind::Unix),
    }
}

pub fn parse(text: &str) -> Option<Written<'_>> {
    match parts(text) {
        Some((Some(day), Some(clock), suffix)) => Some(Written::Civil(day, clock, suffix)),
        _ => unix(text).map(Written::Unix),
    }
}

/// The date in a time that is midnight, as a database writes a date.
pub fn date_at_midnight(cell: &str) -> Option<&str> {
    let mut rest = Scanner(cell);
    rest.day()?;
    matches!(parts(cell)?, (_, Some(0), _)).then(|| &cell[..cell.len() - rest.0.len()])
}

/// Whether a text has what looks like a time of day.
pub fn has_clock(text: &str) -> bool {
    text.as_bytes().windows(4).any(|it| it[1] == b':' && [it[0], it[2], it[3]].iter().all(u8::is_ascii_digit))
}

fn unix(text: &str) -> Option<i64> {
    let mut text = Scanner(text);
    let (whole, fraction) = (text.digits().parse::<i64>().ok()?, text.fraction());
    let per_second = [1, 1000, 1_000_000, 1_000_000_000].into_iter().find(|it| UNIX_SECONDS.contains(&(whole / it)))?;
    text.0.is_empty().then(|| if per_second == 1 { whole * 1000 + fraction } else { whole / (per_second / 1000) })
}

fn parts(text: &str) -> Option<(Option<Day>, Option<i64>, Suffix<'_>)> {
    let mut text = Scanner(text);
    let mut clock = text.attempt(|it| it.clock(&[':']));
    let day = text.attempt(Scanner::day);
    if day.is_some() && clock.is_none() {
        clock = text.attempt(|it| {
            it.skip(&['T', 't', ',', '_', '-', '@']);
            it.attempt(|it| it.clock(&[':', '.', '-'])).or_else(|| it.compact_clock())
        });
    }
    // A zone's name in brackets adds nothing to an offset.
    let rest = text.0.split_once('[').filter(|(before, _)| !before.is_empty()).map_or(text.0, |(before, _)| before);
    let suffix = match rest.trim().trim_matches(['(', ')']) {
        "" => Suffix::None,
        rest => offset(rest).map(Suffix::Offset).or(is_abbreviation(rest).then_some(Suffix::Abbreviation(rest)))?,
    };
    Some((day, clock, suffix))
}

#[derive(Clone, Copy)]
struct Scanner<'a>(&'a str);

impl<'a> Scanner<'a> {
    /// Moves on only if `read` succeeds.
    fn attempt<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let mut copy = *self;
        read(&mut copy).inspect(|_| *self = copy)
    }

    fn skip(&mut self, marks: &[char]) {
        self.0 = self.0.trim_start_matches(|it: char| it.is_whitespace() || marks.contains(&it));
    }

    fn mark(&mut self, marks: &[char]) -> Option<char> {
        self.0.chars().next().filter(|it| marks.contains(it)).inspect(|mark| self.0 = &self.0[mark.len_utf8()..])
    }

    fn digits(&mut self) -> &'a str {
        let digits;
        (digits, self.0) = split_digits(self.0);
        digits
    }

    fn number(&mut self, lengths: &[usize]) -> Option<i16> {
        self.attempt(|it| Some(it.digits()).filter(|digits| lengths.contains(&digits.len()))?.parse().ok())
    }

    /// Of a second, cut to milliseconds.
    fn fraction(&mut self) -> i64 {
        let digits = self.attempt(|it| it.mark(&['.', ',']).map(|_| it.digits()).filter(|it| !it.is_empty()));
        digits.unwrap_or("").bytes().zip([100, 10, 1]).map(|(digit, worth)| i64::from(digit - b'0') * worth).sum()
    }

    /// The place from 1 of the name that the next word is, or is short for.
    fn name(&mut self, names: &[&str]) -> Option<i16> {
        let (word, rest) = self.0.split_at(self.0.bytes().take_while(u8::is_ascii_alphabetic).count());
        let is_it = |name: &&str| name.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
        let place = (word.len() >= 3).then(|| names.iter().position(is_it))??;
        self.0 = rest;
        Some(place as i16 + 1)
    }

    fn day(&mut self) -> Option<Day> {
        const BETWEEN: [char; 4] = ['-', '/', '.', ','];
        self.skip(&[',']);
        if self.name(&WEEKDAYS).is_some() {
            self.skip(&BETWEEN);
        }
        if let (8 | 14, Some(b"20")) = (split_digits(self.0).0.len(), self.0.as_bytes().first_chunk()) {
            let parts = [self.0[..4].parse().ok()?, self.0[4..6].parse().ok()?, self.0[6..8].parse().ok()?];
            self.0 = &self.0[8..];
            return Some(Day::Plain(parts)).filter(|it| it.date(DateOrder::Ymd).is_some());
        }
        if let Some(month) = self.name(&MONTHS) {
            self.skip(&BETWEEN);
            let day = self.number(&[1, 2])?;
            self.skip(&BETWEEN);
            return Some(Day::Plain([self.number(&[2, 4])?, month, day]));
        }
        let first = self.number(&[1, 2, 4])?;
        let named = self.attempt(|it| {
            it.skip(&BETWEEN);
            let month = it.name(&MONTHS)?;
            it.skip(&BETWEEN);
            let last = it.number(&[1, 2, 4])?;
            Some(match (first, last) {
                (100.., _) => Day::Plain([first, month, last]),
                (_, 100..) => Day::Plain([last, month, first]),
                _ => Day::Unordered([first, month, last], Form { mark: None, has_century: false }),
            })
        });
        named.or_else(|| {
            let mark = self.mark(&['-', '/', '.', '年'])?;
            self.skip(&[]);
            let second = self.number(&[1, 2])?;
            self.mark(&[mark, '月'])?;
            self.skip(&[]);
            let parts = [first, second, self.number(&[1, 2, 4])?];
            self.mark(&['.', '日']);
            let form = Form { mark: Some(mark), has_century: parts[2] >= 100 };
            Some(if first >= 100 { Day::Plain(parts) } else { Day::Unordered(parts, form) })
        })
    }

    fn clock(&mut self, marks: &[char]) -> Option<i64> {
        let hour = self.number(&[1, 2])?;
        let (mark, minute) = (self.mark(marks)?, self.number(&[2])?);
        let second = self.attempt(|it| it.mark(&[mark]).and_then(|_| it.number(&[2])));
        let fraction = if second.is_some() { self.fraction() } else { 0 };
        let hour = match self.attempt(Scanner::half_of_day) {
            Some(start) => (hour <= 12).then_some(hour % 12 + start)?,
            None => hour,
        };
        since_midnight([hour, minute, second.unwrap_or(0)], fraction)
    }

    fn compact_clock(&mut self) -> Option<i64> {
        let digits = Some(self.digits()).filter(|it| it.len() == 6)?;
        since_midnight(
            [digits[..2].parse().ok()?, digits[2..4].parse().ok()?, digits[4..].parse().ok()?],
            self.fraction(),
        )
    }

    fn half_of_day(&mut self) -> Option<i16> {
        self.skip(&[]);
        let letter = self.mark(&['a', 'A', 'p', 'P'])?;
        self.skip(&['.']);
        self.mark(&['m', 'M'])?;
        self.mark(&['.']);
        Some(if letter.eq_ignore_ascii_case(&'p') { 12 } else { 0 })
    }
}

/// `AM` or `PM`, which some files give a column of its own.
pub fn is_half_of_day(cell: &str) -> bool {
    let mut text = Scanner(cell);
    text.half_of_day().is_some() && text.0.is_empty()
}

/// `24:00` is the end of the day.
fn since_midnight(parts: [i16; 3], fraction: i64) -> Option<i64> {
    let [hour, minute, second] = parts.map(i64::from);
    Some(((hour * 60 + minute) * 60 + second) * 1000 + fraction).filter(|&it| minute < 60 && second < 60 && it <= DAY)
}
