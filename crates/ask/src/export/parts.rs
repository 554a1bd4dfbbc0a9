//! What an export does with the parts that earlier ones left, so that the folder loses no reading and has none twice.
//!
//! Periods that meet within a day in UTC, as local months do, share that day's folder. A part that is outside the period is kept, and
//! one that is within it is replaced. One that is neither widens the period, and is then replaced too.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use jiff::Timestamp;
use jiff::tz::Offset;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::statistics::Statistics;
use tiertrack_query::Time;

use super::DAYS;
use super::columns::TIME;

pub struct Earlier {
    /// What must be exported.
    pub period: Range<Time>,
    kept: BTreeSet<PathBuf>,
}

impl Earlier {
    pub fn find(export: &Path, mut period: Range<Time>) -> io::Result<Earlier> {
        let edges = [period.start, period.end].into_iter().filter(|&edge| DAYS.start_of(edge) != edge);
        let mut others = Vec::new();
        for day in BTreeSet::from_iter(edges.map(|edge| DAYS.start_of(edge))) {
            for path in parts_in(&folder_of(export, day))? {
                others.push((times_in(&path)?, path));
            }
        }
        while let Some(place) = others.iter().position(|(it, _)| it.start < period.end && period.start < it.end) {
            let (times, _) = others.swap_remove(place);
            period = period.start.min(times.start)..period.end.max(times.end);
        }
        Ok(Earlier { period, kept: others.into_iter().map(|it| it.1).collect() })
    }

    /// Makes the drafts in one day's folder its parts, beside those that are kept.
    pub fn replace(&self, day: &Path, drafts: &[PathBuf]) -> io::Result<()> {
        let mut replaced = &parts_in(day)? - &self.kept;
        let names = (0..).map(|part| day.join(format!("part-{part}.parquet"))).filter(|it| !self.kept.contains(it));
        for (draft, path) in drafts.iter().zip(names) {
            fs::rename(draft, &path)?;
            replaced.remove(&path);
        }
        replaced.into_iter().try_for_each(fs::remove_file)
    }
}

pub fn folder_of(export: &Path, day: Time) -> PathBuf {
    let date = Offset::UTC.to_datetime(Timestamp::from_millisecond(day).unwrap_or(Timestamp::MAX)).date();
    export.join(date.to_string())
}

/// Whatever else is there is not ours.
fn parts_in(day: &Path) -> io::Result<BTreeSet<PathBuf>> {
    let number =
        |path: &Path| path.file_name()?.to_str()?.strip_prefix("part-")?.strip_suffix(".parquet")?.parse::<u32>().ok();
    let mut paths: BTreeSet<_> = match fs::read_dir(day) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => BTreeSet::new(),
        entries => entries?.map(|entry| entry.map(|it| it.path())).collect::<io::Result<_>>()?,
    };
    paths.retain(|path| number(path).is_some());
    Ok(paths)
}

/// From its first reading to just after its last, by its footer.
fn times_in(part: &Path) -> io::Result<Range<Time>> {
    let unreadable = |why: &dyn std::fmt::Display| {
        let part = part.display();
        io::Error::other(format!(
            "cannot tell which times {part} has: {why}. Export the whole of that day, to replace it"
        ))
    };
    let footer = ParquetMetaDataReader::new().parse_and_finish(&File::open(part)?).map_err(|why| unreadable(&why))?;
    let groups = footer.row_groups().iter().map(|group| match group.columns().get(TIME)?.statistics()? {
        Statistics::Int64(times) => Some(*times.min_opt()?..times.max_opt()?.saturating_add(1)),
        _ => None,
    });
    let groups = groups.collect::<Option<Vec<_>>>().into_iter().flatten();
    groups.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).ok_or_else(|| unreadable(&"its footer has none"))
}
