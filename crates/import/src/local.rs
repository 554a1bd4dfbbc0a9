//! From times as they are written to UTC: the order of dates, the zone, and the hour that comes twice.

use std::io::{Read, Seek};

use jiff::civil::{DateTime, Time};
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use jiff::{SignedDuration, Timestamp};

use crate::columns::Entry;
use crate::rows::{Row, Rows};
use crate::sorting::Sorter;
use crate::table::Table;
use crate::written::{Day, Suffix, Written};
use crate::{DateOrder, Error, Options, Reading, Turn, quoted, words};

/// Rows of a repeated hour wait in memory, at 56 bytes each, until it has ended.
const MOST_WAITING: usize = 1_000_000;
/// No depot takes a reading from before this. A logger whose clock was never set writes them.
const YEAR_2000: i64 = 946_684_800_000;

/// The order that is given or stated, or else the only one in which all of the dates exist.
/// It is none if the first row needs no order, which spares most files a second reading.
pub fn date_order(
    table: &Table,
    options: &Options,
    mut rows: Rows<impl Read + Seek>,
) -> Result<Option<DateOrder>, Error> {
    let formats = table.preamble.iter().map(String::as_str).filter(|line| line.to_lowercase().contains("format"));
    let stated = words::only(table.heading_parts(table.time[0]).chain(formats).filter_map(words::date_order_in));
    if let Some(order) = options.dates {
        return match stated.filter(|&it| it != order && !options.overrule) {
            Some(it) => Err(table.refusal(format!(
                "the file says that its dates are {}; leave out --dates, or add --overrule",
                it.word()
            ))),
            None => Ok(Some(order)),
        };
    }
    let mut orders = stated.map_or(vec![DateOrder::Dmy, DateOrder::Mdy, DateOrder::Ymd], |it| vec![it]);
    // The first row that each pair of orders reads differently.
    let mut doubts: Vec<([DateOrder; 2], u64, String)> = Vec::new();
    let mut is_needed = false;
    rows.for_each(|row| {
        if let Written::Civil(day @ Day::Unordered(_), ..) = row.time {
            is_needed = true;
            orders.retain(|&it| day.date(it).is_some());
            for pair in
                orders.iter().enumerate().flat_map(|(at, &one)| orders[..at].iter().map(move |&other| [other, one]))
            {
                if day.date(pair[0]) != day.date(pair[1]) && doubts.iter().all(|it| it.0 != pair) {
                    doubts.push((pair, row.line, quoted(row.time_text)));
                }
            }
            if orders.is_empty() {
                return Err(row.refusal(format!(
                    "{} is no date in an order that fits the rows above; see --dates",
                    quoted(row.time_text)
                )));
            }
        }
        Ok(is_needed && orders.len() > 1)
    })?;
    match doubts.into_iter().find(|(pair, ..)| pair.iter().all(|it| orders.contains(it))) {
        None => Ok(is_needed.then_some(orders[0]).or(stated)),
        Some((_, line, text)) => {
            let options = Vec::from_iter(orders.iter().map(|it| format!("--dates {}", it.word()))).join(" or ");
            Err(Error::Line(line, format!("{text} can be read as more than one date; give {options}")))
        }
    }
}

/// What a time may be, in Unix milliseconds.
#[derive(Clone, Copy)]
enum Instant {
    Once(i64),
    Twice([i64; 2]),
}

pub struct Localizer<'a> {
    options: &'a Options,
    dates: Option<DateOrder>,
    stated: Option<TimeZone>,
    /// Whether the zone that is given has been held against the one that is stated.
    is_compared: bool,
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
    pub fn new(table: &Table, options: &'a Options, dates: Option<DateOrder>) -> Self {
        let in_headings =
            words::only(table.time.iter().flat_map(|&it| table.heading_parts(it)).filter_map(words::zone_at_end));
        // Beside a word on summer time, an offset may be only the winter's.
        let has_summer = table.preamble.iter().any(|line| words::mentions_summer_time(line));
        let above = words::only(table.preamble.iter().filter_map(|line| words::zone_in_line(line)));
        let stated =
            in_headings.or(above.filter(|zone| !has_summer || zone.0.iana_name().is_some_and(|it| it.contains('/'))));
        let stated = stated.map(|it| it.0).filter(|_| !(options.overrule && options.zone.is_some()));
        Localizer { options, dates, stated, is_compared: false, series: Vec::new(), waiting: 0 }
    }

    pub fn place(&mut self, row: &Row, entry: Entry, sorter: &mut Sorter) -> Result<(), Error> {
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

    pub fn finish(mut self, sorter: &mut Sorter) -> Result<(), Error> {
        (0..self.series.len()).try_for_each(|series| self.settle(series, None, sorter))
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
            Day::Unordered(_) => refusal(&format!("is no date in the order {}; see --dates", order.word())),
        })?;
        let at = |offset: Offset| offset.to_timestamp(local).expect("the year is in range");
        if let Suffix::Offset(offset) = suffix {
            return Ok(Instant::Once(at(offset).as_millisecond()));
        }
        let zone = self.zone(local).map_err(refusal)?;
        let times = match zone.to_ambiguous_timestamp(local).offset() {
            AmbiguousOffset::Unambiguous { offset } => [at(offset); 2],
            AmbiguousOffset::Fold { before, after } => [at(before), at(after)],
            AmbiguousOffset::Gap { .. } => {
                return Err(refusal(
                    "was skipped when the clocks went forward; if the logger kept its time, give --zone its offset, such as +00:00",
                ));
            }
        };
        if let Suffix::Abbreviation(name) = suffix {
            let fitting = times.into_iter().find(|&it| zone.to_offset_info(it).abbreviation() == name);
            let time =
                fitting.ok_or_else(|| refusal("is in another zone; give --zone its name, such as America/Chicago"))?;
            return Ok(Instant::Once(time.as_millisecond()));
        }
        let times = times.map(Timestamp::as_millisecond);
        Ok(if times[0] == times[1] { Instant::Once(times[0]) } else { Instant::Twice(times) })
    }

    /// A logger's offset is that of its zone when it was started, so only the first row need agree with a zone that is given.
    fn zone(&mut self, local: DateTime) -> Result<&TimeZone, &'static str> {
        let given = self.options.zone.as_ref().map(|it| &it.0);
        if let (false, Some(given), Some(stated)) = (self.is_compared, given, &self.stated)
            && given.to_timestamp(local).ok() != stated.to_timestamp(local).ok()
        {
            return Err("is in a zone that the file states, and --zone is another; leave that out, or add --overrule");
        }
        self.is_compared = true;
        let zone = self.stated.as_ref().or(given);
        zone.ok_or("has no zone; give --zone a name such as Europe/London, or an offset such as +01:00 if the logger ignores summer time")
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
