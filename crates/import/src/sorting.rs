//! Sorts any number of readings in bounded memory: sorted runs in a temporary file, merged as they are read.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;

use crate::{Error, Summary, quoted};

/// 16 MiB of readings. Ten million make 20 runs.
const RUN: usize = 1 << 19;
/// How many of a run are read back at once: 32 KiB.
const PIECE: usize = 1 << 10;
const STORED: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reading {
    /// Its place in [`Import::sensors`](crate::Import::sensors).
    pub sensor: u32,
    /// Unix milliseconds.
    pub time: i64,
    /// Thousandths.
    pub value: i64,
    pub line: u64,
}

impl Reading {
    fn to_bytes(self) -> [[u8; 8]; 4] {
        [self.sensor.into(), self.time, self.value, self.line as i64].map(i64::to_le_bytes)
    }

    fn from_bytes(bytes: &[u8; STORED]) -> Reading {
        let [sensor, time, value, line] = std::array::from_fn(|at| i64::from_le_bytes(bytes.as_chunks().0[at]));
        Reading { sensor: sensor as u32, time, value, line: line as u64 }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Order {
    /// A sensor at a time, each oldest first.
    BySensor,
    /// All sensors together, so that each window is amended once.
    NewestFirst,
}

impl Order {
    fn key(self, it: &Reading) -> (i64, i64, u64) {
        match self {
            Order::BySensor => (it.sensor.into(), it.time, it.line),
            Order::NewestFirst => (-it.time, it.sensor.into(), it.line),
        }
    }
}

pub struct Sorter {
    order: Order,
    most: u64,
    /// Whole runs, one after another.
    file: Option<File>,
    runs: usize,
    last: Vec<Reading>,
}

impl Sorter {
    pub fn new(order: Order, most: u64) -> Sorter {
        Sorter { order, most, file: None, runs: 0, last: Vec::new() }
    }

    pub fn push(&mut self, reading: Reading) -> Result<(), Error> {
        if (self.runs * RUN + self.last.len()) as u64 == self.most {
            return Err(Error::TooMany(self.most));
        }
        if self.last.len() == RUN {
            let failure =
                |error: io::Error| io::Error::other(format!("cannot sort in a temporary file; see TMPDIR: {error}"));
            self.store_run().map_err(failure)?;
        }
        self.last.push(reading);
        Ok(())
    }

    /// `names` are the sensors', by the numbers that their readings were pushed with.
    pub fn finish(mut self, names: Vec<String>) -> Sorted {
        self.last.sort_unstable_by_key(|it| self.order.key(it));
        Sorted { sorter: self, names }
    }

    fn store_run(&mut self) -> io::Result<()> {
        self.last.sort_unstable_by_key(|it| self.order.key(it));
        let file = self.file.take().map_or_else(tempfile::tempfile, Ok)?;
        let mut writer = BufWriter::with_capacity(PIECE * STORED, self.file.insert(file));
        self.last.drain(..).try_for_each(|it| writer.write_all(it.to_bytes().as_flattened()))?;
        self.runs += 1;
        writer.flush()
    }
}

pub struct Sorted {
    sorter: Sorter,
    names: Vec<String>,
}

type Run<'a> = Box<dyn Iterator<Item = io::Result<Reading>> + 'a>;

impl Sorted {
    pub fn summarize(&self) -> Result<Vec<Summary>, Error> {
        let (first, last, least, greatest) = (i64::MAX, i64::MIN, i64::MAX, i64::MIN);
        let empty = |name: &String| Summary { sensor: name.clone(), count: 0, first, last, least, greatest };
        let mut all = Vec::from_iter(self.names.iter().map(empty));
        for reading in self.readings() {
            let Reading { sensor, time, value, .. } = reading?;
            let it = &mut all[sensor as usize];
            (it.count, it.first, it.last) = (it.count + 1, it.first.min(time), it.last.max(time));
            (it.least, it.greatest) = (it.least.min(value), it.greatest.max(value));
        }
        Ok(all)
    }

    /// Without repeats. Two values for one sensor and time are an error: a depot would keep whichever came first.
    pub fn readings(&self) -> impl Iterator<Item = Result<Reading, Error>> {
        let mut last: Option<Reading> = None;
        self.merged().filter_map(move |next| match (last, next) {
            (_, Err(error)) => Some(Err(error.into())),
            (Some(last), Ok(it)) if (last.sensor, last.time) == (it.sensor, it.time) => {
                (last.value != it.value).then(|| {
                    let (name, line) = (quoted(&self.names[it.sensor as usize]), last.line);
                    let advice =
                        "if they are two series, choose with --rows; if the clocks went back, give --zone a name";
                    Err(Error::Line(
                        it.line,
                        format!("{name} has another value for the same time on line {line}; {advice}"),
                    ))
                })
            }
            (_, Ok(it)) => Some(Ok(*last.insert(it))),
        })
    }

    fn merged(&self) -> impl Iterator<Item = io::Result<Reading>> {
        let Sorter { order, file, runs, last, .. } = &self.sorter;
        let stored = file.iter().flat_map(|file| (0..*runs).map(move |run| stored_run(file, run)));
        let mut runs = Vec::from_iter(stored.chain([Box::new(last.iter().copied().map(Ok)) as Run]));
        // The runs whose next reading is not among the `heads`.
        let (mut heads, mut due) = (BinaryHeap::new(), Vec::from_iter(0..runs.len()));
        std::iter::from_fn(move || {
            while let Some(run) = due.pop() {
                match runs[run].next() {
                    Some(Ok(it)) => heads.push(Reverse((order.key(&it), run, it))),
                    Some(error) => return Some(error),
                    None => {}
                }
            }
            let Reverse((_, run, reading)) = heads.pop()?;
            due.push(run);
            Some(Ok(reading))
        })
    }
}

fn stored_run(file: &File, run: usize) -> Run<'_> {
    let mut piece = vec![[0; STORED]; PIECE];
    Box::new((0..RUN).map(move |at| {
        if at % PIECE == 0 {
            file.read_exact_at(piece.as_flattened_mut(), ((run * RUN + at) * STORED) as u64)?;
        }
        Ok(Reading::from_bytes(&piece[at % PIECE]))
    }))
}
