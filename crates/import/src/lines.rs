//! From bytes to lines, and from a line to its cells.
//!
//! Lines come first, and not a CSV reader's records, because a preamble may open a quote that never closes.

use std::collections::VecDeque;
use std::io::{BufRead, BufReader, Read, Seek};

use csv_core::{ReaderBuilder, Terminator};
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};

use crate::Error;

pub const SEPARATORS: [char; 4] = ['\t', ';', ',', '|'];
const LONGEST_LINE: usize = 1 << 20;
/// How many line breaks a quoted cell may hold.
const MOST_BREAKS: usize = 8;

pub struct Lines<R> {
    text: BufReader<DecodeReaderBytes<R, Vec<u8>>>,
    bytes: Vec<u8>,
    is_after_return: bool,
    ahead: VecDeque<String>,
    given: u64,
    /// Whether the last line that was read ends with the file, and not with a line break.
    is_cut: bool,
}

impl<R: Read + Seek> Lines<R> {
    pub fn from_start(mut file: R) -> Result<Self, Error> {
        file.rewind()?;
        let text = DecodeReaderBytesBuilder::new().encoding(Some(encoding_rs::UTF_8)).bom_override(true).build(file);
        let text = BufReader::with_capacity(64 << 10, text);
        Ok(Lines { text, bytes: Vec::new(), is_after_return: false, ahead: VecDeque::new(), given: 0, is_cut: false })
    }

    /// Puts the next line in `line`, with any that a quoted cell runs on to, and gives its number.
    pub fn next(&mut self, line: &mut String) -> Result<Option<u64>, Error> {
        match self.ahead.pop_front() {
            Some(next) => *line = next,
            None if self.read(line)? => {}
            None => return Ok(None),
        }
        let (number, breaks) = (self.given + 1, if has_odd_quotes(line) { self.breaks_in_quote()? } else { 0 });
        self.ahead.drain(..breaks).for_each(|rest| line.extend([" ", &rest]));
        self.given = number + breaks as u64;
        Ok(Some(number))
    }

    /// Whether the line that was given last has a line break.
    pub fn has_end(&self) -> bool {
        !self.is_cut || !self.ahead.is_empty()
    }

    /// How many lines on the open quote closes, at the end of a cell. It is 0 if it does not.
    fn breaks_in_quote(&mut self) -> Result<usize, Error> {
        let mut line = String::new();
        while self.ahead.len() < MOST_BREAKS && self.read(&mut line)? {
            self.ahead.push_back(line.clone());
        }
        let Some(place) = self.ahead.iter().position(|it| it.replace("\"\"", "").contains('"')) else { return Ok(0) };
        let last = self.ahead[place].replace("\"\"", "");
        let ends_cell = last.split_once('"').is_some_and(|(_, rest)| rest.is_empty() || rest.starts_with(SEPARATORS));
        Ok(if ends_cell && has_odd_quotes(&last) { place + 1 } else { 0 })
    }

    fn read(&mut self, line: &mut String) -> Result<bool, Error> {
        if std::mem::take(&mut self.is_after_return) && self.text.fill_buf()?.starts_with(b"\n") {
            self.text.consume(1);
        }
        self.bytes.clear();
        loop {
            let buffer = self.text.fill_buf()?;
            let (end, length) = (memchr::memchr2(b'\n', b'\r', buffer), buffer.len());
            self.bytes.extend_from_slice(&buffer[..end.unwrap_or(length)]);
            self.is_after_return = end.is_some_and(|end| buffer[end] == b'\r');
            self.text.consume(end.map_or(length, |end| end + 1));
            if self.bytes.len() > LONGEST_LINE {
                let number = self.given + self.ahead.len() as u64 + 1;
                return Err(Error::Line(number, "it is over 1 MiB long; save the table as CSV".into()));
            }
            if end.is_some() || length == 0 {
                line.clear();
                line.push_str(str::from_utf8(&self.bytes).expect("it has been decoded"));
                self.is_cut |= end.is_none() && !line.is_empty();
                return Ok(end.is_some() || !line.is_empty());
            }
        }
    }
}

pub fn has_odd_quotes(line: &str) -> bool {
    memchr::memchr_iter(b'"', line.as_bytes()).count() % 2 == 1
}

/// A line's cells, without the space around them. Those past its end are empty.
#[derive(Clone, Default)]
pub struct Cells {
    text: String,
    ends: Vec<usize>,
}

impl Cells {
    pub fn get(&self, column: usize) -> &str {
        let Some(&end) = self.ends.get(column) else { return "" };
        self.text[column.checked_sub(1).map_or(0, |before| self.ends[before])..end].trim()
    }

    pub fn width(&self) -> usize {
        self.ends.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> + Clone {
        (0..self.width()).map(|column| self.get(column))
    }

    pub fn filled(&self) -> usize {
        self.iter().filter(|cell| !cell.is_empty()).count()
    }
}

pub struct Splitter {
    reader: csv_core::Reader,
    separator: char,
}

impl Splitter {
    pub fn new(separator: char) -> Splitter {
        // No text has this byte, so a line is always one record.
        let reader = ReaderBuilder::new().delimiter(separator as u8).terminator(Terminator::Any(0xff)).build();
        Splitter { reader, separator }
    }

    pub fn split(&mut self, line: &str, cells: &mut Cells) {
        // A quote counts only at the very start of a cell.
        let tight = line
            .contains(" \"")
            .then(|| line.replace(&format!("{} \"", self.separator), &format!("{}\"", self.separator)));
        let line = tight.as_deref().unwrap_or(line).as_bytes();
        let mut text = std::mem::take(&mut cells.text).into_bytes();
        text.resize(line.len() + 1, 0);
        cells.ends.resize(memchr::memchr_iter(self.separator as u8, line).count() + 2, 0);
        self.reader.reset();
        let (_, _, length, count) = self.reader.read_record(line, &mut text, &mut cells.ends);
        let (_, _, _, last) = self.reader.read_record(&[], &mut text[length..], &mut cells.ends[count..]);
        text.truncate(length);
        cells.ends.truncate(count + last);
        cells.text = String::from_utf8(text).expect("only quotes and separators were taken out");
    }
}
