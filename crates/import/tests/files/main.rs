//! Files as loggers, spreadsheets and other systems write them. Each is read rightly, or refused with what would settle it.

mod doubts;
mod layouts;

use std::io::Cursor;

use jiff::Timestamp;
use tiertrack_import::{Choice, Error, Import, Options, Order, Reading};

/// `said` is the command's options, as `sensor a; zone UTC`.
fn open(file: impl AsRef<[u8]>, said: &str, order: Order) -> Result<Import, Error> {
    let (mut options, mut sensor, mut columns, mut rows) = (Options::default(), None, Vec::new(), Vec::new());
    for (name, text) in said.split("; ").filter_map(|it| it.split_once(' ')) {
        match name {
            "sensor" => sensor = Some(text.into()),
            "column" => columns.push(text.parse().unwrap()),
            "rows" => rows.push(text.parse().unwrap()),
            "zone" => options.zone = Some(text.parse().unwrap()),
            "dates" => options.dates = Some(text.parse().unwrap()),
            "unit" => options.unit = Some(text.parse().unwrap()),
            "time" => options.time = Some(text.into()),
            "repeated-hour" => options.repeated_hour = Some(text.parse().unwrap()),
            "overrule" => options.overrule = true,
            _ => panic!("no option {name}"),
        }
    }
    options.choice = Choice::new(sensor, columns, rows).unwrap();
    Import::read(Cursor::new(file.as_ref()), &options, order, 2_000_000)
}

/// As `a 02-03T10:00:00 4.5`, with the year left out if it is 2026.
#[track_caller]
fn read(file: impl AsRef<[u8]>, said: &str) -> Vec<String> {
    let import =
        open(&file, said, Order::BySensor).unwrap_or_else(|it| panic!("{it}\n{}", file.as_ref().escape_ascii()));
    let show = |Reading { sensor, time, value, .. }| {
        let time = Timestamp::from_millisecond(time).unwrap().to_string().replace("2026-", "").replace('Z', "");
        format!("{} {time} {}", import.sensors[sensor as usize].sensor, value as f64 / 1000.0)
    };
    import.readings().map(|it| show(it.unwrap())).collect()
}

#[track_caller]
fn refused(file: &str, said: &str, parts: &[&str]) {
    let why = open(file, said, Order::BySensor).err().unwrap_or_else(|| panic!("it was read:\n{file}")).to_string();
    assert!(parts.iter().all(|it| why.contains(it)), "{why}");
}

const IN_UTC: &str = "sensor a; zone UTC";
const TWO: [&str; 2] = ["a 02-13T10:00:00 4.5", "a 02-13T10:05:00 -18"];
