//! What headings and preambles say. A word that is not known here costs an option or a refusal.

use crate::options::offset;
use crate::{DateOrder, Unit, Zone};

/// The sign for degrees, what people type for it, and what is left of it in another encoding.
const DEGREES: [char; 6] = ['°', 'º', '˚', '*', '?', char::REPLACEMENT_CHARACTER];

/// In lower case. They are split at anything but a letter, and where a capital follows a small letter.
fn words(text: &str) -> Vec<String> {
    let (mut words, mut last) = (Vec::<String>::new(), ' ');
    for letter in text.chars().map(|it| if it == 'º' { '°' } else { it }) {
        if letter.is_alphabetic() {
            let is_new = !last.is_alphabetic() || (last.is_lowercase() && letter.is_uppercase());
            words.extend(is_new.then(String::new));
            words.last_mut().expect("one has begun").extend(letter.to_lowercase());
        }
        last = letter;
    }
    words
}

/// Whether a word is among `known`, in which a `*` at the end stands for any letters.
fn has(text: &str, known: &str) -> bool {
    let fits =
        |word: &String| known.split(' ').any(|it| it.strip_suffix('*').map_or(word == it, |it| word.starts_with(it)));
    words(text).iter().any(fits)
}

/// Whether these are all of its words.
pub fn is(text: &str, names: &[&str]) -> bool {
    names.contains(&words(text).join(" ").as_str())
}

pub fn is_of_time(heading: &str) -> bool {
    has(
        heading,
        "time* date* datum* zeit* uhrzeit heure horodat* fecha hora ora tijd* tid czas epoch unix* ts yyyy utc changed 时间 時間 日時 日期",
    )
}

pub fn is_of_temperature(heading: &str) -> bool {
    let is_derived =
        has(heading, "dew* taupunkt ros* alarm* alert* limit* threshold set setpoint target index offset mkt");
    !is_derived && (has(heading, "temp* 温度") || is(heading, &["t"]) || unit_in_heading(heading).is_some())
}

/// It measures something that is not in degrees.
pub fn is_of_another_measure(heading: &str) -> bool {
    let known = "humi* hum rh feucht* luftfeucht* batt* volt* pressure hpa lux lx uv ppm rssi";
    (heading.contains('%') || has(heading, known)) && !is_of_temperature(heading)
}

pub fn is_of_values(heading: &str) -> bool {
    is(heading, &["value", "state", "reading"])
}

pub fn is_of_counter(heading: &str) -> bool {
    heading == "#" || is(heading, &["index", "no", "nr", "n", "id", "number", "row", "record", "table"])
}

pub fn is_of_units(heading: &str) -> bool {
    is(heading, &["unit", "units", "uom", "unit of measurement", "temp unit", "temperature unit", "einheit"])
}

/// Its cells tell one series from another. If they are numbers, it must say that they are no measurements.
pub fn is_of_series(heading: &str, has_numbers: bool) -> bool {
    let known = "entity sensor device serial logger transmitter probe channel tags name field measurement metric location topic";
    has(heading, known) && !has(heading, "status state alarm* user") && (!has_numbers || has(heading, "id serial"))
}

/// A cell, or the end of one, that is nothing but a unit.
pub fn unit_alone(text: &str) -> Option<Unit> {
    match words(text).concat().trim_start_matches("degrees").trim_start_matches("degree").trim_start_matches("deg") {
        _ if text.contains(char::is_numeric) => None,
        "" => marked_units(text).first().copied(),
        name => name.parse().ok().or_else(|| named_unit(name)),
    }
}

fn named_unit(word: &str) -> Option<Unit> {
    match word {
        "celsius" | "celcius" | "centigrade" | "degc" | "tempc" => Some(Unit::Celsius),
        "fahrenheit" | "degf" | "tempf" => Some(Unit::Fahrenheit),
        _ => None,
    }
}

/// Those that can be nothing else, wherever they stand.
fn marked_units(text: &str) -> Vec<Unit> {
    let text = text.replace('℃', "°C").replace('℉', "°F").replace("°c", "°C").replace("°f", "°F");
    let after_sign = text.split(DEGREES).skip(1).filter_map(|rest| {
        let (letter, rest) = rest.trim_start().split_at_checked(1)?;
        // What is left of "Kök" or "měsíc" is no unit.
        letter.parse().ok().filter(|_| matches!(letter, "C" | "F") && !rest.starts_with(char::is_alphanumeric))
    });
    let words = words(&text);
    let after_word =
        words.windows(2).filter(|it| has(&it[0], "deg degree degrees grad")).filter_map(|it| it[1].parse().ok());
    after_sign.chain(after_word).chain(words.iter().filter_map(|it| named_unit(it))).collect()
}

/// A lone letter counts only in brackets or after "temperature", since `Fridge F` is a name.
pub fn unit_in_heading(heading: &str) -> Option<Unit> {
    let bracketed =
        heading.split(['(', '[', '（']).skip(1).filter_map(|it| unit_alone(it.split([')', ']', '）']).next()?));
    let words = words(heading);
    let last =
        words.last_chunk().filter(|[before, _]| has(before, "temp* t")).and_then(|[_, letter]| letter.parse().ok());
    let marked = marked_units(heading);
    if marked.is_empty() { only(bracketed.chain(last)) } else { only(marked) }
}

pub fn units_in_line(line: &str) -> Vec<Unit> {
    let words = words(line);
    let stated = words.last_chunk().filter(|[key, _]| has(key, "unit units scale einheit"));
    marked_units(line).into_iter().chain(stated.and_then(|[_, letter]| letter.parse::<Unit>().ok())).collect()
}

/// The zone that a text ends with. One that goes on, as `(UTC+01:00) Berlin` does, may not mean a fixed offset.
pub fn zone_at_end(text: &str) -> Option<Zone> {
    let text = text.trim_end_matches(|it: char| !it.is_alphanumeric());
    let starts = text.match_indices([' ', '\t', ',', ';', '|', ':', '=', '(', '[', '_', '"']).map(|(at, _)| at + 1);
    let is_zone = |end: &&str| match offset(end) {
        Some(_) => end.len() >= 3 && (end.contains(':') || end.starts_with(char::is_alphabetic)),
        None => end.contains('/'),
    };
    [0].into_iter().chain(starts).map(|at| &text[at..]).filter(is_zone).find_map(|end| end.parse().ok())
}

/// When a report was made, in whatever zone, says nothing of its table.
pub fn zone_in_line(line: &str) -> Option<Zone> {
    let is_of_zone =
        has(line, "zone timezone zeitzone tz times timestamps") || (has(line, "time utc") && has(line, "base offset"));
    is_of_zone.then(|| zone_at_end(line))?
}

pub fn mentions_summer_time(line: &str) -> bool {
    has(line, "dst daylight sommerzeit") || (has(line, "summer") && has(line, "time"))
}

/// From a pattern such as `dd/MM/yyyy`.
pub fn date_order_in(text: &str) -> Option<DateOrder> {
    let letters = words(&text.to_lowercase()).into_iter().filter_map(|word| match &*word {
        "d" | "dd" | "tt" => Some('d'),
        "m" | "mm" => Some('m'),
        "yy" | "yyyy" | "jjjj" => Some('y'),
        _ => None,
    });
    let letters = String::from_iter(letters);
    // Minutes come before the date or after it.
    only((0..letters.len()).filter_map(|at| letters.get(at..at + 3)?.parse().ok()))
}

/// What all agree on, if there are any.
pub fn only<T: PartialEq>(all: impl IntoIterator<Item = T>) -> Option<T> {
    let mut all = all.into_iter();
    all.next().filter(|first| all.all(|it| it == *first))
}
