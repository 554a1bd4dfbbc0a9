//! Reads a CSV file as a spreadsheet saves it. The header decides: the separator is the one that splits it into the two
//! columns that the file must have. Fields are left as they are written, for [`super::spelling`] to tidy.

use std::path::PathBuf;

use csv::StringRecord;

use super::spelling::{names_column, trimmed};
use super::{at, read_text};

const SEPARATORS: [u8; 4] = *b",;\t|";
/// How far down the header is looked for.
const MOST_ROWS_ABOVE: usize = 100;

/// Where the rows of a file were.
#[derive(Default)]
pub(super) struct Table {
    pub path: PathBuf,
    pub header_line: usize,
    pub lines: Vec<usize>,
}

/// What each column of a file is for.
struct Header {
    separator: u8,
    /// How many records come before it.
    above: usize,
    names: StringRecord,
    fixed: [usize; 2],
    /// The other columns that have names.
    others: Vec<usize>,
}

impl Table {
    /// Returns the names of the other columns too, and turns each row's two `fixed` fields and its others into a `T`.
    pub fn read<T>(
        path: PathBuf,
        fixed: [&str; 2],
        problems: &mut Vec<String>,
        row: impl Fn(String, String, Vec<String>) -> T,
    ) -> Option<(Table, Vec<String>, Vec<T>)> {
        let text = read_text(&path).map_err(|problem| problems.push(problem)).ok()?;
        // So many rows would take gigabytes to read.
        if let Err(problem) = crate::fleet::check_size(0, text.lines().count().saturating_sub(MOST_ROWS_ABOVE + 1)) {
            problems.push(at(&path, 1, problem));
            return None;
        }
        let found = SEPARATORS.into_iter().filter_map(|separator| Header::find(&text, separator, fixed));
        let Some(header) = found.min_by_key(|header| header.above) else {
            problems.push(at(&path, 1, no_header(&text, fixed)));
            return None;
        };
        let others = |record: &StringRecord| header.others.iter().map(|&place| record[place].to_owned()).collect();
        let (mut table, mut rows) = (Table { path, ..Table::default() }, Vec::new());
        let (mut records, mut record) = (Records::new(&text, header.separator), StringRecord::new());
        for number in 0.. {
            let Some(line) = records.next(&mut record) else { break };
            let mut filled = record.iter().filter(|field| !trimmed(field).is_empty());
            if number == header.above {
                table.header_line = line;
            } else if filled.nth(usize::from(number < header.above)).is_none() {
                // An empty row, or a title.
            } else if number < header.above {
                problems.push(at(&table.path, line, "this row is above the header; move it below, or delete it"));
            } else if header.is_repeated_by(&record) {
                // Two files have been joined.
            } else if !rows.is_empty() && header.is_rivalled_by(&record, fixed) {
                let problem = "this row is a second header, and differs from the first; give the rows below it the first one's columns, \
                               in that order, and delete it";
                problems.push(at(&table.path, line, problem));
            } else if let Some(problem) = header.flaw_of(&record, records.last_as_written()) {
                problems.push(at(&table.path, line, problem));
            } else {
                table.lines.push(line);
                rows.push(row(record[header.fixed[0]].into(), record[header.fixed[1]].into(), others(&record)));
            }
        }
        Some((table, others(&header.names), rows))
    }
}

impl Header {
    fn find(text: &str, separator: u8, fixed: [&str; 2]) -> Option<Header> {
        let (mut records, mut names) = (Records::new(text, separator), StringRecord::new());
        for above in 0..=MOST_ROWS_ABOVE {
            records.next(&mut names)?;
            if let [Some(first), Some(second)] = fixed.map(|it| names.iter().position(|name| names_column(name, it))) {
                let is_other = |&place: &usize| place != first && place != second && !trimmed(&names[place]).is_empty();
                let others = (0..names.len()).filter(is_other).collect();
                return Some(Header { separator, above, names, fixed: [first, second], others });
            }
        }
        None
    }

    fn is_repeated_by(&self, record: &StringRecord) -> bool {
        record.len() == self.names.len() && self.names.iter().zip(record).all(|(name, field)| is_same(name, field))
    }

    /// A depot may be called `depot` and have a sensor of the kind `sensor`, so it takes more than those two names.
    fn is_rivalled_by(&self, record: &StringRecord, fixed: [&str; 2]) -> bool {
        let has = |name: &str| record.iter().any(|field| is_same(name, field));
        let is_named_so = |name: &str| record.get(self.fixed[0]).is_some_and(|field| is_same(name, field));
        fixed.into_iter().all(has)
            && (fixed.into_iter().any(is_named_so) || self.others.iter().any(|&place| has(&self.names[place])))
    }

    /// The reader takes the next field's opening quote for a missing closing one, and the text after it for more of the same field.
    fn has_unclosed_quote(&self, written: &[u8]) -> bool {
        let pieces = Vec::from_iter(written.split(|&byte| byte == b'"'));
        let ends_field = |after: &[u8]| {
            after.iter().find(|&&it| it != b' ').is_none_or(|it| [self.separator, b'\n', b'\r'].contains(it))
        };
        let spans_lines = |quoted: &[u8]| quoted.iter().any(|byte| b"\n\r".contains(byte));
        pieces[1..].chunks_exact(2).any(|pair| spans_lines(pair[0]) && !ends_field(pair[1]))
    }

    fn flaw_of(&self, record: &StringRecord, written: &[u8]) -> Option<String> {
        let wanted = 1 + self.fixed[0].max(self.fixed[1]).max(self.others.last().copied().unwrap_or(0));
        let separator = char::from(self.separator);
        let is_a_row = |line: &str| line.matches(separator).count() + 1 >= wanted;
        if record.as_slice().contains(['\n', '\r'])
            && (self.has_unclosed_quote(written)
                || record.iter().any(|it| it.split(['\n', '\r']).skip(1).any(is_a_row)))
        {
            return Some("a quote here is not closed, so its field takes in the rows below; close or delete it".into());
        }
        let is_unnamed = |place: usize| !self.fixed.contains(&place) && self.others.binary_search(&place).is_err();
        let stray = (record.len() > self.others.len() + 2)
            .then(|| record.iter().enumerate().find(|&(place, field)| is_unnamed(place) && !trimmed(field).is_empty()));
        match stray.flatten() {
            Some((place, field)) if place < self.names.len() => {
                Some(format!("{field:.40?} is in column {}, which has no name; name it or delete it", place + 1))
            }
            None if record.len() >= wanted => None,
            _ => Some(format!(
                "this row has {} fields; give it {wanted}, separated by {separator:?}, and quote any that holds one, \
                 with no space before the quote",
                record.len()
            )),
        }
    }
}

fn is_same(name: &str, field: &str) -> bool {
    trimmed(name).eq_ignore_ascii_case(trimmed(field))
}

fn no_header(text: &str, [first, second]: [&str; 2]) -> String {
    let advice = format!("a header names the columns `{first}` and `{second}`, between commas, semicolons or tabs");
    match text.split(['\n', '\r']).map(trimmed).find(|line| !line.is_empty()) {
        Some(line) => format!("there is no header, and the file starts with `{line:.60}`; {advice}"),
        None => format!("the file is empty; {advice}"),
    }
}

/// A file's records, with the lines that they start on.
struct Records<'a> {
    text: &'a [u8],
    reader: csv::Reader<&'a [u8]>,
    /// A place in the text, and its line. The reader's own count misses lone carriage returns and skipped lines.
    counted: (usize, usize),
}

impl<'a> Records<'a> {
    fn new(text: &'a str, separator: u8) -> Records<'a> {
        let text = text.as_bytes();
        let reader = csv::ReaderBuilder::new().delimiter(separator).has_headers(false).flexible(true).from_reader(text);
        Records { text, reader, counted: (0, 1) }
    }

    fn next(&mut self, record: &mut StringRecord) -> Option<usize> {
        let stopped = self.reader.position().byte() as usize;
        self.reader.read_record(record).expect("flexible CSV over a string cannot fail").then_some(())?;
        let start = stopped + self.text[stopped..].iter().take_while(|byte| b"\r\n".contains(byte)).count();
        self.counted = (start, self.counted.1 + super::line_ends(&self.text[self.counted.0..start]));
        Some(self.counted.1)
    }

    fn last_as_written(&self) -> &'a [u8] {
        &self.text[self.counted.0..self.reader.position().byte() as usize]
    }
}
