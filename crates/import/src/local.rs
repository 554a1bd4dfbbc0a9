//! From times as they are written to UTC: the zone, and the hour that comes twice.

use jiff::civil::{DateTime, Time};
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use jiff::{SignedDuration, Timestamp};

use crate::doubts::Doubt;
use crate::likeness::Context;
use crate::rows::Row;
use crate::sorting::Sorter;
use crate::values::Entry;
use crate::words;
use crate::written::{Day, Form, Suffix, Written};
use crate::zones::{self, Stated};
use crate::{DateOrder, Error, Options, Reading, Turn, quoted};

/// Rows of a repeated hour wait in memory, at 56 bytes each, until it has ended.
const MOST_WAITING: usize = 1_000_000;
/// No depot takes a reading from before this. A logger whose clock was never set writes them.
const YEAR_2000: i64 = 946_684_800_000;

/// What a time may be, in Unix milliseconds.
#[derive(Clone, Copy)]
enum Instant {
    Once(i64),
    Twice([i64; 2]),
}

pub struct Localizer<'a> {
    context: Context<'a>,
    options: &'a Options,
    dates: Option<DateOrder>,
    stated: Stated,
    /// That of the first reading's date, and its line. Every other must have the same.
    form: Option<(Option<Form>, u64)>,
    /// Whether any time has needed a zone.
    is_local: bool,
    series: Vec<Repeated>,
    waiting: usize,
}

/// One series' rows in the hour that comes twice.
#[derive(Default)]
struct Repeated {
    /// The time of the row before them.
    before: Option<i64>,
    rows: Vec<([i64; 2], Entry, u64)>,
}

impl<'a> Localizer<'a> {
    pub fn new(context: Context<'a>, options: &'a Options, dates: Option<DateOrder>) -> Self {
        let stated = Stated::in_table(context.table);
        Localizer { context, options, dates, stated, form: None, is_local: false, series: Vec::new(), waiting: 0 }
    }

    pub fn place(&mut self, row: &Row, entry: Entry, sorter: &mut Sorter) -> Result<(), Error> {
        if entry.value.is_some() {
            self.check_form(row)?;
        }
        let instant = match self.instant(row) {
            Err(_) if entry.value.is_none() => return Ok(()),
            instant => instant?,
        };
        if self.series.len() <= entry.series {
            self.series.resize_with(entry.series + 1, Repeated::default);
        }
        match instant {
            Instant::Once(time) => {
                self.settle(entry.series, Some(time), sorter)?;
                put(sorter, time, entry, row.line)
            }
            Instant::Twice(_) if self.waiting == MOST_WAITING => Err(row.refusal(format!(
                "over {MOST_WAITING} readings are in the hour that comes twice; split the file by sensor"
            ))),
            Instant::Twice(times) => {
                self.waiting += 1;
                self.series[entry.series].rows.push((times, entry, row.line));
                Ok(())
            }
        }
    }

    pub fn finish(&mut self, sorter: &mut Sorter) -> Result<(), Error> {
        (0..self.series.len()).try_for_each(|series| self.settle(series, None, sorter))
    }

    /// A note on the column of times, their zone and the order of their dates.
    pub fn choices(&self) -> String {
        let table = self.context.table;
        let zone = self
            .zone()
            .filter(|_| self.is_local)
            .map_or("each with its own offset".into(), |it| format!("in {}", zones::name(it)));
        let order = self.dates.filter(|_| matches!(self.form, Some((Some(_), _))));
        let order = order.map_or(String::new(), |it| format!(", with dates as {}", it.word()));
        format!("Times are from the column {}, {zone}{order}.", table.list(&table.time))
    }

    fn check_form(&mut self, row: &Row) -> Result<(), Error> {
        let (form, line) = *self.form.get_or_insert((row.time.form(), row.line));
        if form == row.time.form() {
            return Ok(());
        }
        Err(row.refusal(format!(
            "{} is not written as the date on line {line} is, so no --dates fits both; a spreadsheet may have rewritten \
             some. Import the logger's own file, or give each part a file of its own",
            quoted(row.time_text)
        )))
    }

    fn instant(&mut self, row: &Row) -> Result<Instant, Error> {
        let refusal = |why: &str| row.refusal(format!("{} {why}", quoted(row.time_text)));
        let (day, clock, suffix) = match row.time {
            Written::Unix(time) => return Ok(Instant::Once(time)),
            Written::Civil(day, clock, suffix) => (day, clock, suffix),
        };
        let order = self.dates.or(matches!(day, Day::Plain(_)).then_some(DateOrder::Ymd));
        let order = order.ok_or_else(|| refusal("is not written as the first row's time is; give --dates"))?;
        let local = day
            .date(order)
            .and_then(|it| it.to_datetime(Time::midnight()).checked_add(SignedDuration::from_millis(clock)).ok());
        let local = local.filter(|it| it.year() < 9999).ok_or_else(|| match day {
            Day::Plain(_) => refusal("is no date"),
            Day::Unordered(..) => refusal(&format!("is no date in the order {}; see --dates", order.word())),
        })?;
        let at = |offset: Offset| offset.to_timestamp(local).expect("the year is in range");
        if let Suffix::Offset(offset) = suffix {
            return Ok(Instant::Once(at(offset).as_millisecond()));
        }
        self.is_local = true;
        let zone = self.zone().ok_or_else(|| refusal(
            "has no zone; give --zone a name such as Europe/London, or an offset such as +01:00 if the logger ignores summer time",
        ))?;
        self.compare_zones(row, local, zone)?;
        let mut times = match zone.to_ambiguous_timestamp(local).offset() {
            AmbiguousOffset::Unambiguous { offset } => [at(offset); 2],
            AmbiguousOffset::Fold { before, after } => [at(before), at(after)],
            AmbiguousOffset::Gap { .. } => {
                return Err(refusal(
                    "was skipped when the clocks went forward; if the logger kept its time, give --zone its offset, such as +00:00",
                ));
            }
        };
        let names = match suffix {
            Suffix::Abbreviation(name) => vec![name],
            _ => self.stated.abbreviations.iter().map(String::as_str).collect(),
        };
        match times.map(|time| names.is_empty() || names.iter().any(|name| zones::is_called(zone, time, name))) {
            [true, true] => {}
            [true, false] => times[1] = times[0],
            [false, true] => times[0] = times[1],
            [false, false] => {
                let why = || {
                    format!("{} is in {}, says the file, and --zone is not", quoted(row.time_text), names.join(" or "))
                };
                let advice = "give --zone that zone's name or offset, or add --overrule";
                self.context.doubts.raise(Doubt::Zone, row.line, why, advice)?;
            }
        }
        let times = times.map(Timestamp::as_millisecond);
        Ok(if times[0] == times[1] { Instant::Once(times[0]) } else { Instant::Twice(times) })
    }

    fn zone(&self) -> Option<&TimeZone> {
        self.options.zone.as_ref().map(|it| &it.0).or(self.stated.zone.as_ref())
    }

    /// One logger keeps the offset that it states, and another follows the clocks, so agreeing at first proves nothing.
    fn compare_zones(&self, row: &Row, local: DateTime, zone: &TimeZone) -> Result<(), Error> {
        let offsets = |zone: &TimeZone| zone.to_ambiguous_timestamp(local).offset();
        let Some(stated) = self.stated.zone.as_ref().filter(|it| offsets(it) != offsets(zone)) else { return Ok(()) };
        let why = || {
            format!(
                "{} is in {}, as the file states, and --zone is then another",
                quoted(row.time_text),
                zones::name(stated)
            )
        };
        let advice = "leave out --zone if the logger kept to what it states, or else add --overrule";
        self.context.doubts.raise(Doubt::Zone, row.line, why, advice)
    }

    /// Dates the rows that wait, now that the next time of their series is known.
    fn settle(&mut self, series: usize, after: Option<i64>, sorter: &mut Sorter) -> Result<(), Error> {
        let Repeated { before, rows } =
            std::mem::replace(&mut self.series[series], Repeated { before: after, rows: Vec::new() });
        let Some(&(_, _, line)) = rows.iter().find(|it| it.1.value.is_some()) else {
            self.waiting -= rows.len();
            return Ok(());
        };
        self.waiting -= rows.len();
        let times = Vec::from_iter(rows.iter().map(|it| it.0[0]));
        let given = self.options.repeated_hour.map(|turn| vec![turn; rows.len()]);
        let turns = turns(before, &times, after).or(given).ok_or_else(|| {
            let why = "its time came twice when the clocks went back, and the order of the rows does not show which is meant; \
                       give --repeated-hour first or second, or give --zone an offset if the logger ignores summer time";
            Error::Line(line, why.into())
        })?;
        rows.into_iter()
            .zip(turns)
            .try_for_each(|((times, entry, line), turn)| put(sorter, times[turn as usize], entry, line))
    }
}

/// The turn of each time in a repeated hour. They are known if the rows run one way, but for one step where the clocks went back.
fn turns(before: Option<i64>, times: &[i64], after: Option<i64>) -> Option<Vec<Turn>> {
    let running = |(way, turns): (i64, [Turn; 2])| {
        let is_in_order = |earlier: i64, later: i64| (later - earlier) * way > 0;
        let fits =
            before.is_none_or(|it| is_in_order(it, times[0])) && after.is_none_or(|it| is_in_order(times[0], it));
        let step = words::only((1..times.len()).filter(|&at| !is_in_order(times[at - 1], times[at])))?;
        // One time twice in a row is a step of an hour only for a logger that reads hourly.
        let is_step = times[step - 1] != times[step] || times.len() == 2;
        (fits && is_step).then(|| Vec::from_iter((0..times.len()).map(|at| turns[usize::from(at >= step)])))
    };
    words::only([(1, [Turn::First, Turn::Second]), (-1, [Turn::Second, Turn::First])].into_iter().filter_map(running))
}

fn put(sorter: &mut Sorter, time: i64, Entry { sensor, value, .. }: Entry, line: u64) -> Result<(), Error> {
    match value {
        Some(_) if time < YEAR_2000 => Err(Error::Line(line, "its time is before 2000, which no depot takes".into())),
        Some(value) => sorter.push(Reading { sensor, time, value, line }),
        None => Ok(()),
    }
}
