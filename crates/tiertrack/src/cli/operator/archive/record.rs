//! `tiertrack record`: one sensor's readings from the archive, as CSV.

use std::io::{self, BufWriter, Write};
use std::pin::pin;

use futures_util::TryStreamExt;
use tiertrack_archive::{Archive, Point, Ranges, Wanted};

use super::{ArchiveArgs, Period, block_on, stretch};
use crate::daemon::depot::parse::Thousandths;
use crate::utc::Rfc3339;

#[derive(clap::Args)]
pub struct Args {
    sensor: String,
    #[command(flatten)]
    archive: ArchiveArgs,
    #[command(flatten)]
    period: Period,
}

pub fn run(Args { sensor, archive, period }: Args) -> anyhow::Result<()> {
    let period = period.range()?;
    block_on(async {
        let wanted = Wanted::Sensors([sensor.clone()].into());
        let selection = Archive::open(&archive.archive)?.select(wanted, period.clone()).await?;
        let mut out = BufWriter::with_capacity(1 << 16, io::stdout().lock());
        writeln!(out, "time,value")?;
        let (mut readings, mut is_empty) = (pin!(selection.readings(&sensor)), true);
        while let Some(points) = readings.try_next().await? {
            is_empty &= points.is_empty();
            for Point { time, value } in points {
                writeln!(out, "{},{}", Rfc3339(time), Thousandths(value))?;
            }
        }
        out.flush()?;

        if is_empty {
            eprintln!("The archive has no readings of {sensor} in that period.");
        }
        let period = Ranges::of(period.start - 1, period.end - 1);
        for (depot, coverage) in selection.coverage_of(&sensor) {
            for lost in coverage.lost.within(&period).iter() {
                eprintln!("What {depot} logged {} was lost before it could be archived.", stretch(lost));
            }
            for hole in coverage.holes().within(&period).iter() {
                eprintln!("What {depot} logged {} was not found. Run `tiertrack archive verify`.", stretch(hole));
            }
        }
        Ok(())
    })
}
