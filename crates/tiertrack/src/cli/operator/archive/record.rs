//! `tiertrack record`: one sensor's readings from the archive, as CSV.

use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use futures_util::TryStreamExt;
use tiertrack_archive::{Point, Ranges, Wanted};
use tiertrack_intake::parse::Thousandths;
use tiertrack_protocol::inquiry::LONGEST_HISTORY;
use tiertrack_query::Time;

use super::{ArchiveArgs, Period, any_root, block_on, homes, shortfalls, uploads};
use crate::cli::operator::ClientArgs;
use crate::sheet;
use crate::utc::Rfc3339;

#[derive(clap::Args)]
pub struct Args {
    sensor: String,
    #[command(flatten)]
    archive: ArchiveArgs,
    #[command(flatten)]
    period: Period,
    /// Add the columns depot, logged_at and fleet: where each reading counted, its log time, and the version of the fleet then.
    #[arg(long)]
    logged: bool,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(Args { sensor, archive, period, logged, client }: Args) -> anyhow::Result<()> {
    let (has_end, period) = (period.to.is_some(), period.range()?);
    let root = any_root(&client);
    let archive = archive.open(root.as_ref())?;
    let homes = homes(root.as_ref(), std::slice::from_ref(&sensor));
    block_on(async {
        let wanted = Wanted::Sensors([sensor.clone()].into());
        let selection = archive.select_with_homes(wanted, period.clone(), homes).await?;
        let selection = selection.with_later_losses().await;
        let mut out = BufWriter::with_capacity(1 << 16, io::stdout().lock());
        let (mut is_empty, mut waits) = (true, LongestWaits::starting_at(period.start));
        let mut print = |out: &mut BufWriter<_>, Point { time, value }| {
            is_empty = false;
            waits.add(time);
            write!(out, "{},{}", Rfc3339(time), Thousandths(value))
        };
        if logged {
            let life = archive.fleet_history(|name| name == sensor).await?.remove(&sensor);
            let life = life.unwrap_or_else(|| tiertrack_archive::Life::unknown(&sensor));
            writeln!(out, "time,value,depot,logged_at,fleet")?;
            let (mut rows, mut depot) = (pin!(selection.rows(&sensor)), (Arc::from(""), String::new()));
            while let Some(rows) = rows.try_next().await? {
                for row in rows {
                    if row.depot != depot.0 {
                        depot = (row.depot.clone(), csv_field(&row.depot)?);
                    }
                    print(&mut out, row.point)?;
                    write!(out, ",{},", depot.1)?;
                    row.logged_at.map_or(Ok(()), |time| write!(out, "{}", Rfc3339(time)))?;
                    write!(out, ",")?;
                    life.fleet_of(&row).map_or(Ok(()), |fleet| write!(out, "{fleet}"))?;
                    writeln!(out)?;
                }
            }
        } else {
            writeln!(out, "time,value")?;
            let mut readings = pin!(selection.readings(&sensor));
            while let Some(points) = readings.try_next().await? {
                points.into_iter().try_for_each(|point| print(&mut out, point).and_then(|()| writeln!(out)))?;
            }
        }
        out.flush()?;

        if is_empty {
            eprintln!("The archive has no readings of {sensor} in that period.");
        }
        if selection.coverage_of(&sensor).next().is_none() {
            eprintln!("It has none at any other time either, so it cannot tell whether some were lost.");
        }
        // What follows the archive's reach is remarked on below.
        waits.add(period.end.min(selection.doubts(&sensor).reach));
        uploads::are_filled(root.as_ref(), &sensor, &waits.longest);
        shortfalls::tell_of_lost_uploads(&selection, [&sensor]).await?;
        shortfalls::tell_of_pending(&selection.aftermath().await?, |name| name == sensor);
        let mut depots = selection.shortfalls(&sensor).await?;
        if !has_end {
            // The record ends where the archive does, but one of its depots may owe a part of that.
            let archived = Ranges::of(-1, depots.values().map(|it| it.known_to).fold(-1, i64::max));
            for (depot, shortfall) in &mut depots {
                let owed = shortfall.missing.within(&archived);
                if owed.is_empty() && !shortfall.missing.is_empty() && shortfall.known_to < period.start {
                    eprintln!("What {depot} logged then is not archived yet, or is missing.");
                }
                shortfall.missing = owed;
            }
        }
        shortfalls::tell_of(&depots);
        Ok(())
    })
}

/// The stretches without a reading in which an upload would most likely belong.
struct LongestWaits {
    last: Time,
    longest: Vec<Range<Time>>,
}

impl LongestWaits {
    const MOST: usize = 3;

    fn starting_at(start: Time) -> LongestWaits {
        LongestWaits { last: start - 1, longest: Vec::new() }
    }

    fn add(&mut self, time: Time) {
        let wait = std::mem::replace(&mut self.last, time).max(time - LONGEST_HISTORY)..time;
        let place = self.longest.partition_point(|it| it.end - it.start >= wait.end - wait.start);
        if place < Self::MOST && wait.start + 1 < wait.end {
            self.longest.insert(place, wait);
            self.longest.truncate(Self::MOST);
        }
    }
}

/// Quoted, if it needs to be.
fn csv_field(text: &str) -> anyhow::Result<String> {
    let mut csv = csv::Writer::from_writer(Vec::new());
    csv.write_record([&*sheet::text(text)])?;
    Ok(String::from_utf8(csv.into_inner()?)?.trim_end_matches('\n').into())
}
