//! Reads the table in a file that a logger or another system has exported.
//!
//! It knows no vendor. The table is where the most lines have a time and a number, and the lines above it are its headings
//! and its preamble. A zone, a unit or an order of dates comes from the file or from the [`Options`], and is never guessed.
//!
//! An import cannot be taken back, so the whole file is read and checked before any reading is handed out. Memory stays
//! bounded, since readings are sorted in a temporary file.

mod columns;
mod lines;
mod local;
mod number;
mod options;
mod rows;
mod sorting;
mod table;
mod words;
mod written;

use std::io::{self, Read, Seek};

use columns::Columns;
use local::Localizer;
pub use options::{Choice, DateOrder, Named, Options, Turn, Unit, Zone};
use rows::Rows;
pub use sorting::{Order, Reading};
use sorting::{Sorted, Sorter};
use table::Table;

/// Why a file was not read.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It names the option that would settle it, if there is one.
    #[error("line {0}: {1}")]
    Line(u64, String),
    #[error("{0}")]
    File(String),
    #[error("the file has over {0} readings")]
    TooMany(u64),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// What a file has of one sensor. Times are Unix milliseconds, and values are thousandths.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    pub sensor: String,
    pub count: u64,
    pub first: i64,
    pub last: i64,
    pub least: i64,
    pub greatest: i64,
}

/// A file that has been read to its end.
pub struct Import {
    /// In the order in which they first have a value. A [`Reading`] has its sensor's place in this.
    pub sensors: Vec<Summary>,
    /// What was passed over, as sentences for whoever confirms the import.
    pub notes: Vec<String>,
    sorted: Sorted,
}

impl Import {
    /// Reads a file of up to `most` readings, and puts them in `order`.
    pub fn read(mut file: impl Read + Seek, options: &Options, order: Order, most: u64) -> Result<Import, Error> {
        let table = Table::find(&mut file, options)?;
        let columns = Columns::choose(&table, options)?;
        let dates = local::date_order(&table, options, Rows::new(&mut file, &table, &columns)?)?;
        let (mut rows, mut values) = (Rows::new(&mut file, &table, &columns)?, columns.values(options));
        let (mut localizer, mut sorter) = (Localizer::new(&table, options, dates), Sorter::new(order, most));
        rows.for_each(|row| values.of(row, |entry| localizer.place(row, entry, &mut sorter)).map(|()| true))?;
        localizer.finish(&mut sorter)?;
        let (names, mut notes) = values.finish()?;
        notes.extend(rows.passed_over());
        let sorted = sorter.finish(names);
        Ok(Import { sensors: sorted.summarize()?, notes, sorted })
    }

    /// Each reading once, even if the file repeats it.
    pub fn readings(&self) -> impl Iterator<Item = Result<Reading, Error>> {
        self.sorted.readings()
    }

    pub fn count(&self) -> u64 {
        self.sensors.iter().map(|it| it.count).sum()
    }
}

/// A file's text in a message, which it must neither flood nor use to drive a terminal.
fn quoted(text: &str) -> String {
    format!("\"{:.60}\"", text.replace(char::is_control, " "))
}
