//! Tables, figures and progress, for people.

use std::io::{self, IsTerminal};

use std::collections::BTreeMap;
use std::time::Duration;

use console::{Alignment, measure_text_width, pad_str};
use indicatif::{ProgressBar, ProgressFinish};
use tiertrack_query::Time;

const NAMES_SHOWN: usize = 8;

/// A heading that starts with `>` is over figures, and its column is set to the right.
pub fn table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let titles = headings.map(|heading| heading.trim_start_matches('>').to_uppercase());
    // Labels and SQL are any text, which must neither break a line nor drive the terminal.
    let rows = rows.into_iter().map(|row| row.map(|cell| cell.replace(char::is_control, " ")));
    let rows: Vec<_> = [titles].into_iter().chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|at| rows.iter().map(|row| measure_text_width(&row[at])).fold(0, usize::max));
    let sides = headings.map(|heading| if heading.starts_with('>') { Alignment::Right } else { Alignment::Left });
    let line = |row: &[String; N]| {
        let cells: Vec<_> = (0..N).map(|at| pad_str(&row[at], widths[at], sides[at], None)).collect();
        format!("{}\n", cells.join("  ").trim_end())
    };
    rows.iter().map(line).collect()
}

/// To a thousandth, as readings are, by `round`.
pub fn number(value: Option<f64>, round: fn(f64) -> f64) -> String {
    value.map_or("-".into(), |value| {
        let is_whole = (value * 1000.0).round() / 1000.0 == value;
        (if is_whole { value } else { round(value * 1000.0) / 1000.0 }).to_string()
    })
}

pub fn group(labels: &BTreeMap<String, String>) -> String {
    labels.iter().map(|(column, value)| format!("{column}={value}")).collect::<Vec<_>>().join(" ")
}

pub fn behind(now: Time, covered_to: Option<Time>) -> String {
    covered_to.map_or("never".into(), |time| format!("{:.1} s", (now - time).max(0) as f64 / 1000.0))
}

/// The first few, and a count of the rest.
pub fn some_of(names: &[impl AsRef<str>]) -> String {
    up_to(NAMES_SHOWN, names)
}

/// The first `most`, and a count of the rest.
pub fn up_to(most: usize, names: &[impl AsRef<str>]) -> String {
    let shown = names.iter().take(most).map(AsRef::as_ref).collect::<Vec<_>>().join(", ");
    match names.len().saturating_sub(most) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

/// Turns on standard error, if that is a terminal, until it is dropped.
pub fn spinner(message: &'static str) -> ProgressBar {
    let spinner = ProgressBar::new_spinner().with_message(message).with_finish(ProgressFinish::AndClear);
    spinner.enable_steady_tick(Duration::from_millis(100));
    spinner
}

/// Reads a yes or a no, after asking if there is somebody to ask.
pub fn confirmed(question: &str) -> io::Result<bool> {
    if io::stdin().is_terminal() {
        eprint!("{question} [y/N] ");
    }
    let mut reply = String::new();
    io::stdin().read_line(&mut reply)?;
    Ok(matches!(reply.trim(), "y" | "Y" | "yes"))
}
