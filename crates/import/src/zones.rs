//! The zone that a file states, held against the one that is given.

use std::collections::HashSet;
use std::sync::LazyLock;

use jiff::Timestamp;
use jiff::tz::{self, Offset, TimeZone};

use crate::table::Table;
use crate::words;

/// Each abbreviation in the database of zones, with each offset that it has in a January or a July.
static ABBREVIATIONS: LazyLock<HashSet<(String, Offset)>> = LazyLock::new(|| {
    let seasons = [1_768_478_400, 1_784_116_800].map(|it| Timestamp::from_second(it).expect("they are in 2026"));
    let of = |zone: TimeZone| {
        seasons.map(|time| zone.to_offset_info(time)).map(|it| (it.abbreviation().to_owned(), it.offset()))
    };
    tz::db().available().filter_map(|name| TimeZone::get(name.as_str()).ok()).flat_map(of).collect()
});

/// What the headings of the times say, or else a column of zones, or else the lines above the table.
#[derive(Default)]
pub struct Stated {
    pub zone: Option<TimeZone>,
    /// Such as `CST`, which several zones share. Each time is in one of them.
    pub abbreviations: Vec<String>,
}

impl Stated {
    pub fn in_table(table: &Table) -> Stated {
        let headings = || table.time.iter().flat_map(|&it| table.heading_parts(it));
        let columns = (0..table.width()).filter(|&it| table.is_headed(it, words::is_of_zones));
        let names = columns.flat_map(|it| table.filled_cells(it)).filter(|it| it.contains('/'));
        // Beside a word on summer time, an offset may be only the winter's.
        let has_summer = table.preamble.iter().any(|line| words::mentions_summer_time(line));
        let above = || table.preamble.iter().map(String::as_str).filter(|line| words::is_on_zones(line));
        let in_headings =
            Stated::new(words::only(headings().filter_map(words::zone_at_end)).map(|it| it.0), headings());
        if in_headings.zone.is_some() || !in_headings.abbreviations.is_empty() {
            return in_headings;
        }
        let zone =
            words::only(names).and_then(words::zone_at_end).or(words::only(above().filter_map(words::zone_in_line)));
        let zone =
            zone.map(|it| it.0).filter(|zone| !has_summer || zone.iana_name().is_some_and(|it| it.contains('/')));
        Stated::new(zone, above().filter(|_| !has_summer))
    }

    fn new<'a>(zone: Option<TimeZone>, texts: impl Iterator<Item = &'a str>) -> Stated {
        let all = texts.filter(|_| zone.is_none()).flat_map(|it| it.split(|it: char| !it.is_alphabetic()));
        let mut abbreviations = Vec::from_iter(all.filter(|it| is_known(it)).map(String::from));
        // Alone, these are the start of an offset.
        if abbreviations.iter().all(|it| it == "UTC" || it == "GMT") {
            abbreviations.clear();
        }
        Stated { zone, abbreviations }
    }
}

/// By its shape alone.
pub fn is_abbreviation(word: &str) -> bool {
    (3..=5).contains(&word.len()) && word.bytes().all(|it| it.is_ascii_uppercase())
}

pub fn is_known(word: &str) -> bool {
    is_abbreviation(word) && ABBREVIATIONS.iter().any(|it| it.0 == word)
}

/// Whether `zone` may be called so at that time.
pub fn is_called(zone: &TimeZone, time: Timestamp, abbreviation: &str) -> bool {
    zone.to_offset_info(time).abbreviation() == abbreviation
        || zone.to_fixed_offset().is_ok_and(|offset| ABBREVIATIONS.contains(&(abbreviation.into(), offset)))
}

/// For a message.
pub fn name(zone: &TimeZone) -> String {
    zone.iana_name().map_or_else(|| format!("UTC{}", zone.to_offset(Timestamp::UNIX_EPOCH)), String::from)
}
