//! Every reading of a period as Parquet, in a folder for each day.
//!
//! Row groups are encoded on every core, and then appended to their day's file. Files get their names only once all are whole.

mod columns;
mod parts;
mod runs;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use parquet::file::writer::SerializedFileWriter;
use rayon::prelude::*;
use tiertrack_archive::{Findings, Need, Scanner, Stretch};
use tiertrack_query::{Every, Time};

use self::columns::{Columns, RowGroup};
use self::parts::{Earlier, folder_of};
use crate::{Error, Result};

const DAYS: Every = Every::of(86_400_000);
/// A row group is closed at this many rows, unless so many are waiting over all days.
const GROUP_ROWS: usize = 150_000;
const MOST_WAITING: usize = 16_000_000;
/// An open file keeps a few kilobytes for each row group. All are closed once there are this many, and further parts begun.
const MOST_GROUPS: usize = 20_000;

pub struct Exported {
    pub days: usize,
    /// It is wider than was asked for if that began or ended within an earlier export's part.
    pub period: Range<Time>,
    pub findings: Findings,
}

struct Export<'a> {
    folder: &'a Path,
    columns: Columns,
    /// By day, with their number of rows.
    waiting: BTreeMap<Time, (Vec<Stretch>, usize)>,
    open: BTreeMap<Time, SerializedFileWriter<BufWriter<Appender>>>,
    /// By day, the files that have been begun.
    drafts: BTreeMap<Time, Vec<PathBuf>>,
}

/// Opens its file for each write, since an export of years has more days than a process may have files open.
struct Appender(PathBuf);

/// It replaces the parts that earlier exports wrote for the same times, and keeps the others. `progress` is told the fraction of the work that is done.
pub async fn export_parquet(
    scanner: &Scanner,
    folder: &Path,
    period: Range<Time>,
    mut progress: impl FnMut(f64),
) -> Result<Exported> {
    let cannot_write = |error| Error::Write(folder.into(), error);
    fs::create_dir_all(folder).map_err(cannot_write)?;
    let earlier = Earlier::find(folder, period).map_err(cannot_write)?;
    let (waiting, open, drafts) = Default::default();
    let mut export = Export { folder, columns: Columns::new(scanner.labels()), waiting, open, drafts };
    let scan = scanner.scan(
        earlier.period.clone(),
        |_| Need::Readings,
        |wave, done| export.add(wave).map_err(cannot_write).inspect(|()| progress(done)),
    );
    let findings = scan.await?;
    Ok(Exported { days: export.finish(&earlier).map_err(cannot_write)?, period: earlier.period, findings })
}

impl Export<'_> {
    fn add(&mut self, wave: Vec<Stretch>) -> io::Result<()> {
        let mut full = Vec::new();
        for (day, stretch) in wave.into_par_iter().flat_map_iter(by_day).collect::<Vec<_>>() {
            let (stretches, rows) = self.waiting.entry(day).or_default();
            *rows += stretch.points.len();
            stretches.push(stretch);
            if *rows >= GROUP_ROWS {
                full.extend(self.waiting.remove_entry(&day));
            }
        }
        if self.waiting.values().map(|(stretches, rows)| rows + 4 * stretches.len()).sum::<usize>() > MOST_WAITING {
            full.extend(std::mem::take(&mut self.waiting));
        }
        self.write(full)
    }

    fn write(&mut self, groups: Vec<(Time, (Vec<Stretch>, usize))>) -> io::Result<()> {
        let columns = &self.columns;
        let encoded = groups.into_par_iter().map(|(day, (stretches, _))| Ok((day, columns.encode(&stretches)?)));
        for (day, chunks) in encoded.collect::<io::Result<Vec<(Time, RowGroup)>>>()? {
            let mut file = self.open.remove(&day).map_or_else(|| self.begin(day), Ok)?;
            let mut group = file.next_row_group()?;
            chunks.into_iter().try_for_each(|(bytes, about)| group.append_column(&bytes, about))?;
            group.close()?;
            self.open.insert(day, file);
        }
        let groups: usize = self.open.values().map(|file| file.flushed_row_groups().len()).sum();
        if groups > MOST_GROUPS { self.close_all() } else { Ok(()) }
    }

    fn begin(&mut self, day: Time) -> io::Result<SerializedFileWriter<BufWriter<Appender>>> {
        let (folder, drafts) = (folder_of(self.folder, day), self.drafts.entry(day).or_default());
        let path = folder.join(format!("part-{}.draft", drafts.len()));
        fs::create_dir_all(folder)?;
        File::create(&path)?;
        drafts.push(path.clone());
        Ok(self.columns.file(BufWriter::with_capacity(1 << 17, Appender(path)))?)
    }

    fn close_all(&mut self) -> io::Result<()> {
        std::mem::take(&mut self.open).into_values().try_for_each(|file| file.into_inner()?.flush())
    }

    /// Returns how many days there are.
    fn finish(mut self, earlier: &Earlier) -> io::Result<usize> {
        let rest = std::mem::take(&mut self.waiting);
        self.write(rest.into_iter().collect())?;
        self.close_all()?;
        self.drafts.iter().try_for_each(|(&day, drafts)| earlier.replace(&folder_of(self.folder, day), drafts))?;
        Ok(std::mem::take(&mut self.drafts).len())
    }
}

impl Drop for Export<'_> {
    fn drop(&mut self) {
        // The error that stopped the export is the one to report.
        self.drafts.values().flatten().for_each(|draft| drop(fs::remove_file(draft)));
    }
}

fn by_day(Stretch { subject, mut points, .. }: Stretch) -> impl Iterator<Item = (Time, Stretch)> {
    let mut days = Vec::new();
    while let Some(day) = points.last().map(|last| DAYS.start_of(last.time)) {
        let points = match points.partition_point(|point| point.time < day) {
            0 => std::mem::take(&mut points).into_boxed_slice().into(),
            first => points.split_off(first),
        };
        days.push((day, Stretch { subject: subject.clone(), previous: None, previous_subject: None, points }));
    }
    days.into_iter().rev()
}

impl Write for Appender {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        File::options().append(true).open(&self.0)?.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        File::options().append(true).open(&self.0)?.sync_all()
    }
}
