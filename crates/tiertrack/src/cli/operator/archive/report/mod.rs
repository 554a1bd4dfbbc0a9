//! `tiertrack report`: one printable HTML file for an auditor, made from the archive.
//!
//! It must never make missing data look like compliance. So a sensor with no readings is listed, so is every gap and every
//! reading that was rejected, and where excursions were not looked up it says so.

mod chart;
mod eras;
mod figures;
mod html;
mod rejected;
mod subject;

use std::fs;
use std::io::{self, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::TryStreamExt;
use serde::Deserialize;
use tiertrack_archive::{Archive, Doubts, Point, Ranges, Selection};
use tiertrack_query::{Millis, Time};

use self::figures::{Figures, longest_wait, usual_wait};
use self::rejected::{Spell, spells};
use self::subject::{Sensor, Subject};
use super::{ArchiveArgs, Period, block_on, homes};
use crate::cli::operator::text::spinner;
use crate::cli::operator::{ClientArgs, escape};
use crate::client::Client;
use crate::clock;

/// A sensor's period is guessed from this many of its first readings.
const READINGS_TO_GUESS_FROM: usize = 1000;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    subject: Subject,
    #[command(flatten)]
    archive: ArchiveArgs,
    #[command(flatten)]
    period: Period,
    /// The longest wait between readings that is not a gap. Without it, twice the sensor's period and 10 s.
    #[arg(long, value_name = "DURATION", value_parser = tiertrack_query::typed_duration)]
    gap: Option<Duration>,
    /// The file to write. Without it, the report goes to standard output.
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    client: ClientArgs,
}

struct Report {
    title: String,
    archive: String,
    period: Range<Time>,
    made_at: Time,
    sections: Vec<Section>,
    /// Some readings have the labels of a migration, since an older release archived them.
    is_migrated: bool,
}

/// One sensor's part of a report.
struct Section {
    sensor: Sensor,
    depots: Vec<String>,
    figures: Figures,
    /// One for each of the gaps.
    causes: Vec<Cause>,
    rejected: Vec<Spell>,
    /// `None` if no root was asked.
    excursions: Option<Vec<Excursion>>,
}

/// What the archive knows about a gap. It judges by log time, which is the readings' own unless they came late.
#[derive(Clone, Copy)]
enum Cause {
    NothingLogged,
    Rejected,
    Lost,
    LostIfLate,
    NotArchived,
}

#[derive(Deserialize)]
struct Excursion {
    rule: String,
    start: Time,
    end: Option<Time>,
    cut: bool,
    min: f64,
    max: f64,
    acknowledgements: Vec<Acknowledgement>,
}

#[derive(Deserialize)]
struct Acknowledgement {
    by: String,
    at: Time,
    note: String,
}

pub fn run(Args { subject, archive, period, gap, output, client }: Args) -> anyhow::Result<()> {
    let (root, made_at) = (client.connect_if_named()?, clock::now().wall.to_time());
    let asked = Period { to: period.to.or(Some(made_at)), ..period }.range()?;
    let gap = gap.map(|gap| gap.as_millis() as Millis);
    let homes = homes(root.as_ref(), subject.sensors_without_fleet());
    let waiting = spinner("Reading the archive");
    let mut report = block_on(async {
        let (selection, lives) = subject.select(&Archive::open(&archive.archive)?, asked.clone(), gap, homes).await?;
        let selection = selection.with_later_losses().await;
        let start = period.from.or(selection.first_time());
        let period = start.context("the archive has no such readings; give --from to report that as a gap")?..asked.end;
        let (mut sections, mut is_migrated) = (Vec::new(), false);
        for life in lives {
            let (eras, has_migrated) = life.eras(&selection, &period, gap).await?;
            is_migrated |= has_migrated;
            for (guise, eras) in eras.into_iter().filter(|era| subject.has_labels(&life.guises[era.0])) {
                let is_expected = eras.iter().any(|era| subject.expects(&life, era));
                let section =
                    section(&selection, subject.with_limits(&life.guises[guise])?, &eras, &period, gap).await?;
                sections.extend((is_expected || section.figures.readings > 0).then_some(section));
            }
        }
        ensure!(!sections.is_empty(), "no sensor fits: {subject}");
        Ok(Report {
            title: subject.to_string(),
            archive: archive.archive.to_string(),
            period,
            made_at,
            sections,
            is_migrated,
        })
    })?;
    if let Some(root) = root {
        for section in &mut report.sections {
            let found = excursions(&root, &section.sensor.name, subject.depot.as_deref(), &section.figures.period);
            let mut found = found.context("cannot get the excursions from the root")?;
            found.retain(|it| !section.figures.is_elsewhere(it.start..it.end.unwrap_or(Time::MAX)));
            section.excursions = Some(found);
        }
    }
    drop(waiting);
    let page = html::page(&report).into_string();
    match output {
        Some(path) => fs::write(&path, page).with_context(|| format!("cannot write {}", path.display())),
        None => Ok(io::stdout().write_all(page.as_bytes())?),
    }
}

async fn section(
    selection: &Selection,
    sensor: Sensor,
    eras: &[Range<Time>],
    whole: &Range<Time>,
    gap: Option<Millis>,
) -> anyhow::Result<Section> {
    let (name, era) = (sensor.name.clone(), eras[0].start..eras[eras.len() - 1].end);
    // An era's last reading stands until the next era begins, and no further. One from before the report may stand as that starts.
    let period = era.start..whole.end.min(era.end + 1);
    let own = if era.start == whole.start { 0..era.end } else { era };
    let others = Vec::from_iter(eras.windows(2).map(|pair| pair[0].end..pair[1].start));
    let is_own = |time: Time| {
        let other = others.get(others.partition_point(|it| it.end <= time));
        own.contains(&time) && other.is_none_or(|it| time < it.start)
    };
    let readings = selection.readings(&name).map_ok(|all| all.into_iter().filter(|point| is_own(point.time)));
    let (mut readings, mut first) = (pin!(readings), Vec::new());
    while first.len() < READINGS_TO_GUESS_FROM
        && let Some(points) = readings.try_next().await?
    {
        first.extend(points);
    }
    let usual = sensor.period.or_else(|| usual_wait(&first[..first.len().min(READINGS_TO_GUESS_FROM)]));
    let Doubts { lost, lost_if_late, missing, reach, beside_others } = selection.doubts(&name);
    let missing = missing.union(&Ranges::of(reach, Time::MAX));
    let mut figures = Figures::new(period, sensor.limits, gap.unwrap_or(longest_wait(usual)), &lost.union(&missing))
        .beside_others(&beside_others);
    let mut others = others.iter().cloned().peekable();
    let mut add = |point: Point| {
        while let Some(other) = others.next_if(|it| it.start <= point.time) {
            figures.skip(other);
        }
        figures.add(point);
    };
    first.into_iter().for_each(&mut add);
    while let Some(points) = readings.try_next().await? {
        points.for_each(&mut add);
    }
    others.for_each(|other| figures.skip(other));
    let figures = figures.finish();
    let mut rejections = selection.rejections(&name).await?;
    rejections.retain(|it| !figures.is_elsewhere(it.dates().0..it.dates().1 + 1));
    let rejected = spells(rejections, &figures.period, figures.longest_wait);

    let cause = |times: &Range<Time>| match Ranges::of(times.start, times.end) {
        gap if !gap.within(&lost).is_empty() => Cause::Lost,
        _ if rejected.iter().any(|spell| spell.touches(times)) => Cause::Rejected,
        gap if !gap.within(&missing).is_empty() => Cause::NotArchived,
        gap if !gap.within(&lost_if_late).is_empty() => Cause::LostIfLate,
        _ => Cause::NothingLogged,
    };
    let depots = selection.depots_of(&name).into_iter().map(String::from).collect();
    let causes = figures.gaps.iter().map(cause).collect();
    Ok(Section { sensor, depots, causes, figures, rejected, excursions: None })
}

/// Oldest first.
fn excursions(
    root: &Client,
    sensor: &str,
    depot: Option<&str>,
    period: &Range<Time>,
) -> anyhow::Result<Vec<Excursion>> {
    let path = format!("/api/v1/excursions?sensor={}&from={}&to={}", escape(sensor), period.start, period.end - 1);
    let path = path + &depot.map(|depot| format!("&depot={}", escape(depot))).unwrap_or_default();
    let (mut found, mut after) = (Vec::new(), String::new());
    loop {
        let mut reply = root.get(&format!("{path}{after}"))?;
        found.extend(serde_json::from_value::<Vec<Excursion>>(reply["excursions"].take())?);
        after = match &reply["next"] {
            serde_json::Value::Null => break,
            next => format!("&after={}", escape(&next.as_str().map_or_else(|| next.to_string(), String::from))),
        };
    }
    // One that only touches an end of the period belongs to the next report, or to the last.
    let (first, last) = (period.start, period.end - 1);
    found.retain(|it| first == last || (it.start < last && it.end.is_none_or(|end| end > first || it.start == first)));
    found.reverse();
    Ok(found)
}
