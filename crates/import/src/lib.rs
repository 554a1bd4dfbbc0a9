//! Reads the table in a file that a logger or another system has exported.
//!
//! It knows no vendor. The table is where the most lines have a time and a number, and the lines above it are its headings
//! and its preamble. A zone, a unit or an order of dates comes from the file or from the [`Options`], and is never guessed.
//! An option is obeyed in every row, or the file is refused. So is one that may hide a second series, or whose form changes.
//!
//! An import cannot be taken back, so the whole file is read and checked before any reading is handed out. Memory stays
//! bounded, since readings are sorted in a temporary file.

mod columns;
mod dates;
mod doubts;
mod filter;
mod likeness;
mod lines;
mod local;
mod number;
mod options;
mod roles;
mod rows;
mod sorting;
mod table;
mod values;
mod words;
mod written;
mod zones;

use std::io::{self, Read, Seek};

use columns::Columns;
use doubts::Doubts;
use likeness::Context;
use local::Localizer;
pub use options::{Choice, DateOrder, Named, Options, Turn, Unit, Zone};
use rows::Rows;
pub use sorting::{Order, Reading};
use sorting::{Sorted, Sorter};
use table::Table;
use values::Values;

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
    /// What was passed over or overruled, and then each choice, as sentences for whoever confirms the import.
    pub notes: Vec<String>,
    sorted: Sorted,
}

impl Import {
    /// Reads a file of up to `most` readings, and puts them in `order`.
    pub fn read(mut file: impl Read + Seek, options: &Options, order: Order, most: u64) -> Result<Import, Error> {
        let table = Table::find(&mut file, options)?;
        let doubts = Doubts::new(options.overrule);
        let columns = Columns::choose(&table, options, &doubts)?;
        let context = Context { table: &table, columns: &columns, doubts: &doubts };
        let dates = dates::order(context, options.dates, Rows::new(&mut file, context)?)?;
        let (mut rows, mut values) = (Rows::new(&mut file, context)?, Values::new(context, options.unit));
        let (mut localizer, mut sorter) = (Localizer::new(context, options, dates), Sorter::new(order, most));
        rows.for_each(|row| values.of(row, |entry| localizer.place(row, entry, &mut sorter)).map(|()| true))?;
        let names = values.finish()?;
        localizer.finish(&mut sorter)?;
        let mut notes = Vec::from_iter(values.passed_over().chain(rows.notes()).chain(doubts.notes()));
        notes.extend(values.choices().chain(columns.left_out(&table)).chain([localizer.choices()]));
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

/// How often something was passed over, and the first line on which it was.
#[derive(Default)]
struct Tally(Option<(u64, u64)>);

impl Tally {
    fn add(&mut self, line: u64) {
        self.0.get_or_insert((0, line)).0 += 1;
    }

    fn note(&self, what: &str) -> Option<String> {
        self.0.map(|(count, first)| format!("{what} were passed over: {count}, from line {first}."))
    }
}

/// A file's text in a message, which it must neither flood nor use to drive a terminal.
fn quoted(text: &str) -> String {
    format!("\"{:.60}\"", text.replace(char::is_control, " "))
}
