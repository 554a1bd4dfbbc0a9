//! What headings and preambles say. A word that is not known here costs an option or a refusal.

use std::borrow::Cow;

use crate::options::offset;
use crate::zones::is_abbreviation;
use crate::{DateOrder, Unit, Zone};

/// The sign for degrees, and what people type for it.
const DEGREES: [char; 5] = ['°', 'º', '˚', '*', '?'];
/// What decoding leaves of a byte in another encoding.
const LOST: char = char::REPLACEMENT_CHARACTER;
/// What may follow the word that says what a column is.
const QUALIFIERS: &str = "temp temperature point pt high low hi lo upper lower min max value level relative rel absolute abs \
    sensor ch channel deg degc degf degree degrees celsius fahrenheit";
/// Temperatures that no probe has read.
const DERIVED: &str = "dew dewpoint dewpt dp dpt taupunkt dauwpunt rosée rocío alarm alarms alert limit limits threshold set setpoint \
    target index heatindex humidex offset mkt";
const MEASURES: &str = "humidity humidité humidit humedad umidità umidade humid humi hum rh feuchte feuchtigkeit luftfeuchte \
    luftfeuchtigkeit vochtigheid luchtvochtigheid 湿度 moisture battery batt bat batterie vbat voltage volt volts pressure \
    barometer druck luftdruck hpa lux lx light illuminance uv ppm co voc vpd rssi snr signal strength linkquality noise \
    shock tilt acceleration speed direction rain latitude longitude lat lon lng altitude power energy frequency freq";
/// Numbers or texts that tell the time in another way, or count something.
const CALENDAR: &str = "elapsed duration interval uptime year month week weekday wochentag day hour hours minute minutes seconds count counter";
const CODES: &str = "status state zustand alarm alarms alert event events comment comments note notes remark remarks bemerkung \
    kommentar mode flag flags quality error";
const OTHER_UNITS: &str = "lx lux lxh lum hpa kpa pa mbar bar psi inhg mmhg mm mv ma ppm ppb db dbm µg μg ug mw kw kwh wh \
    sec min ms km mph hz rh";

/// Without the words that are garbled. In Shift JIS and its like, a character's second byte may be a letter such as `F`.
fn legible(text: &str) -> Cow<'_, str> {
    if !text.contains(LOST) {
        return text.into();
    }
    let is_legible = |word: &&str| word.matches(LOST).count() < 2;
    text.split_inclusive([' ', '\t', ',', ';', '(', ')'])
        .map(|it| Some(it).filter(is_legible).unwrap_or("- "))
        .collect()
}

/// In lower case. They are split at anything but a letter, and where a capital follows a small letter.
fn words(text: &str) -> Vec<String> {
    let (mut words, mut last) = (Vec::<String>::new(), ' ');
    for letter in legible(text).chars().map(|it| if it == 'º' { '°' } else { it }) {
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

/// Whether a name ends in one of `known`, but for its units and qualifiers. `Fridge alarm high` is an alarm, and `Battery room` a room.
fn ends_in(name: &str, known: &str) -> bool {
    let words = words(name.split(['(', '[', ',']).next().unwrap_or(name));
    words.iter().rfind(|it| it.chars().count() > 1 && !has(it, QUALIFIERS)).is_some_and(|it| has(it, known))
}

/// Whether these are all of its words.
pub fn is(text: &str, names: &[&str]) -> bool {
    names.contains(&words(text).join(" ").as_str())
}

const TIME: &str = "time* date* datum* zeit* uhrzeit heure horodat* fecha hora ora tijd* tid czas epoch unix* ts yyyy utc changed 时间 時間 日時 日期";

pub fn is_of_time(heading: &str) -> bool {
    has(heading, TIME)
}

/// It says that it has times, and nothing more.
pub fn is_only_of_time(heading: &str) -> bool {
    words(heading.split(['(', '[']).next().unwrap_or(heading)).iter().all(|it| has(it, TIME) || has(it, "of day local"))
}

pub fn is_of_zones(heading: &str) -> bool {
    is(heading, &["zone", "time zone", "timezone", "tz", "zeitzone", "utc offset"])
}

pub fn is_of_temperature(heading: &str) -> bool {
    has(heading, "temp* 温度") || is(heading, &["t"]) || unit_in_heading(heading).is_some()
}

/// A dew point, a limit or the like.
pub fn is_derived(heading: &str) -> bool {
    ends_in(heading, DERIVED) || ["min", "max", "minimum", "maximum"].iter().any(|it| heading.eq_ignore_ascii_case(it))
}

pub fn mentions_measure(name: &str) -> bool {
    has(name, MEASURES)
}

/// It measures something that is not in degrees.
pub fn ends_in_measure(name: &str) -> bool {
    // As in `field2(Humidity)`.
    let bracketed = name.split_once('(').map_or("", |it| it.1);
    [MEASURES, CALENDAR, TIME].iter().any(|known| ends_in(name, known)) || ends_in(bracketed, MEASURES)
}

/// After a name, `RH` may be its right-hand side.
pub fn is_plainly_another_measure(name: &str) -> bool {
    ends_in(name, MEASURES) && (!ends_in(name, "rh") || words(name).iter().all(|it| it == "rh" || has(it, QUALIFIERS)))
}

/// A text that is nothing but the unit of another measure.
pub fn is_another_unit(text: &str) -> bool {
    let unit = text.split('/').next().unwrap_or(text).trim_matches([' ', '-']);
    text.contains('%')
        || matches!(unit, "V" | "W" | "g" | "m" | "s")
        || OTHER_UNITS.split(' ').any(|it| it == unit.to_lowercase())
}

pub fn has_another_unit(heading: &str) -> bool {
    // `RH` and `Min` alone are names.
    let is_name = |part: &str| part.len() == heading.len() && part.starts_with(char::is_uppercase) && part.len() > 1;
    heading.contains('%')
        || heading.split(['(', ')', '[', ']', ',']).any(|it| is_another_unit(it) && !is_name(it) && it.trim() != "RH")
}

pub fn is_of_values(heading: &str) -> bool {
    is(heading, &["value", "state", "reading"])
}

pub fn is_of_counter(heading: &str) -> bool {
    let known = ["index", "no", "nr", "n", "row", "record", "table", "sample", "seq", "sequence", "count", "counter"];
    matches!(heading, "#" | "##") || (is(heading, &known) && !heading.contains(char::is_numeric))
}

/// Its numbers are names, and no measurements. `Channel 2` has measurements.
pub fn is_of_identity(heading: &str) -> bool {
    let known = "id serial sn mac address eui uuid guid number no nr channel ch device node logger port";
    let is_last =
        heading.ends_with('#') || is(heading, &["s n"]) || words(heading).last().is_some_and(|it| has(it, known));
    is_last && !heading.contains(char::is_numeric)
}

pub fn is_of_device(heading: &str) -> bool {
    has(heading, "entity sensor device serial logger transmitter probe channel ch node port")
}

/// Its whole numbers are codes.
pub fn is_of_codes(heading: &str) -> bool {
    ends_in(heading, CODES) || is(heading, &["status code", "error code", "alarm code"])
}

/// It says how things stood, or who or what passed the reading on.
pub fn is_of_remarks(heading: &str) -> bool {
    let known = "action mark marker marked door defrost compressor relay fan range valid validity excursion result by staff \
        initials signature";
    let is_name = is_of_identity(heading) || is_of_series(heading, false);
    has(heading, "status state user operator gateway") || (!is_name && (has(heading, CODES) || has(heading, known)))
}

/// A cell that can be no series' name.
pub fn is_state(cell: &str) -> bool {
    let known = "on off open closed ok yes no true false normal alarm pass fail am pm";
    !cell.contains(char::is_numeric) && words(cell).iter().all(|it| has(it, known))
}

pub fn is_of_units(heading: &str) -> bool {
    is(heading, &["unit", "units", "uom", "unit of measurement", "temp unit", "temperature unit", "einheit"])
}

/// Its cells tell one series from another. If they are numbers, it must say that they are no measurements.
pub fn is_of_series(heading: &str, has_numbers: bool) -> bool {
    (is_of_device(heading) || has(heading, "tags name field measurement metric location topic"))
        && !has(heading, "status state alarm* user")
        && (!has_numbers || has(heading, "id serial"))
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
    let text =
        with_lost_degrees(&legible(text)).replace('℃', "°C").replace('℉', "°F").replace("°c", "°C").replace("°f", "°F");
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

/// A lost byte that stands apart from any word, as in `Temp = \u{fffd}C`, was the sign for degrees.
fn with_lost_degrees(text: &str) -> String {
    let stands_apart = |at: usize| !text[..at].ends_with(char::is_alphabetic);
    text.char_indices().map(|(at, it)| if it == LOST && stands_apart(at) { '°' } else { it }).collect()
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

/// The zone that a text names, or else the offset that it ends with. One that goes on, as `(UTC+01:00) Berlin` does, may not
/// mean a fixed offset.
pub fn zone_at_end(text: &str) -> Option<Zone> {
    const BETWEEN: [char; 10] = [' ', '\t', ',', ';', '|', ':', '=', '(', '[', '"'];
    let names = text.split(BETWEEN).map(|it| it.trim_end_matches([')', ']', '.'])).filter(|it| it.contains('/'));
    let text = text.trim_end_matches(|it: char| !it.is_alphanumeric());
    // In `-05:00 GMT`, the offset comes first.
    let before_name = text.strip_suffix("GMT").or(text.strip_suffix("UTC")).map(|it| it.trim_end_matches([' ', '(']));
    let text = before_name.filter(|it| it.ends_with(char::is_numeric) && it.contains(['+', '-'])).unwrap_or(text);
    let starts = text.match_indices(|it| BETWEEN.contains(&it) || it == '_').map(|(at, _)| at + 1);
    let is_zone = |end: &&str| match offset(end) {
        Some(_) => end.len() >= 3 && (end.contains(':') || end.starts_with(char::is_alphabetic)),
        None => end.contains('/'),
    };
    let ends = [0].into_iter().chain(starts).map(|at| &text[at..]).filter(is_zone);
    only(names.filter_map(|it| it.parse::<Zone>().ok())).or_else(|| ends.into_iter().find_map(|end| end.parse().ok()))
}

/// When a report was made, in whatever zone, says nothing of its table.
pub fn is_on_zones(line: &str) -> bool {
    has(line, "zone timezone zeitzone tz times timestamps") || (has(line, "time utc") && has(line, "base offset"))
}

pub fn zone_in_line(line: &str) -> Option<Zone> {
    // In `Time zone: Berlin (UTC+01:00)` the offset is that of a place, whose clocks may change.
    let place =
        line.split_once([':', ',', ';', '=', '\t']).and_then(|(_, value)| Some(value.split_once('(')?.0.trim()));
    let has_place =
        place.is_some_and(|it| it.contains(char::is_alphabetic) && !is_abbreviation(it) && zone_at_end(it).is_none());
    is_on_zones(line).then(|| zone_at_end(line))?.filter(|zone| !has_place || zone.0.to_fixed_offset().is_err())
}

pub fn mentions_summer_time(line: &str) -> bool {
    has(line, "dst daylight sommerzeit") || (has(line, "summer") && has(line, "time"))
}

/// From a pattern such as `dd/MM/yyyy`.
pub fn date_order_in(text: &str) -> Option<DateOrder> {
    let letters = words(&text.to_lowercase()).into_iter().filter_map(|word| match &*word {
        "d" | "dd" | "tt" => Some('d'),
        "m" | "mm" | "mmm" => Some('m'),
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
