//! A range of the log as CSV, in pieces of bounded size and cost.

use std::fmt::Write;
use std::io;

use tiertrack_intake::parse::Thousandths;
use tiertrack_log::Reader;
use tiertrack_query::{Layout, Reading, Time};

/// A piece is cut after this many bytes, or after this many readings were looked at: a few milliseconds.
const PIECE_BYTES: usize = 64 << 10;
const PIECE_READINGS: usize = 16_384;

/// Which readings to show.
#[derive(Clone, clap::Args, serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// The earliest log time, in Unix milliseconds.
    #[arg(long, value_name = "TIME")]
    pub from: Option<i64>,
    /// The latest log time, in Unix milliseconds.
    #[arg(long, value_name = "TIME")]
    pub to: Option<i64>,
    /// Only this sensor.
    #[arg(long, value_name = "NAME")]
    pub sensor: Option<String>,
}

impl Selection {
    pub fn log_times(&self) -> (Time, Time) {
        (self.from.unwrap_or(Time::MIN), self.to.unwrap_or(Time::MAX))
    }
}

/// Each with its log time.
type Rows = Box<dyn Iterator<Item = io::Result<(Time, Reading)>> + Send>;

pub struct Csv {
    readings: Rows,
    /// By sensor number: its name as a CSV field, if it is wanted.
    fields: Vec<Option<String>>,
    all: bool,
    piece: String,
}

impl Csv {
    pub fn new(reader: &Reader, layout: &Layout, selection: Selection) -> io::Result<Csv> {
        Csv::followed_by(reader, Vec::new(), layout, selection)
    }

    /// The same, with `more` rows after those of the log's line.
    pub fn followed_by(
        reader: &Reader,
        more: Vec<(Time, Reading)>,
        layout: &Layout,
        selection: Selection,
    ) -> io::Result<Csv> {
        let (from, to) = selection.log_times();
        let rows = reader.scan(from.saturating_sub(1), to)?.flat_map(|batch| match batch {
            Ok(batch) => Vec::from_iter(batch.counted().map(|reading| Ok((batch.logged_at, reading)))),
            Err(error) => vec![Err(error)],
        });
        let wanted = |name: &&String| selection.sensor.as_ref().is_none_or(|only| only == *name);
        Ok(Csv {
            readings: Box::new(rows.chain(more.into_iter().map(Ok))),
            fields: layout.sensors.iter().map(|sensor| Some(&sensor.name).filter(wanted).map(|n| field(n))).collect(),
            all: selection.sensor.is_none(),
            piece: "logged_at,sensor,time,value\n".into(),
        })
    }
}

impl Iterator for Csv {
    /// A piece may be empty, if none of its readings was wanted.
    type Item = io::Result<String>;

    fn next(&mut self) -> Option<io::Result<String>> {
        let mut seen = 0;
        while seen < PIECE_READINGS && self.piece.len() < PIECE_BYTES {
            let (logged_at, Reading { sensor, time, value }) = match self.readings.next() {
                Some(Ok(row)) => row,
                Some(Err(error)) => return Some(Err(error)),
                None if self.piece.is_empty() => return None,
                None => break,
            };
            seen += 1;
            let value = Thousandths(value);
            let written = match self.fields.get(usize::from(sensor)) {
                Some(Some(name)) => writeln!(self.piece, "{logged_at},{name},{time},{value}"),
                // Only a backup can have a note older than its readings.
                None if self.all => writeln!(self.piece, "{logged_at},#{sensor},{time},{value}"),
                _ => Ok(()),
            };
            written.expect("a string takes any text");
        }
        Some(Ok(std::mem::take(&mut self.piece)))
    }
}

fn field(text: &str) -> String {
    if text.contains([',', '"', '\r', '\n']) { format!("\"{}\"", text.replace('"', "\"\"")) } else { text.to_owned() }
}
