//! `tiertrack ask`, `rules test` and `export parquet`: the commands that read a whole fleet's past.

use std::io::{self, Write};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::ensure;
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use tiertrack_archive::{Archive, Findings, Scanner};
use tiertrack_ask::{Answer, Excursion, Exported, Question};
use tiertrack_intake::parse::Thousandths;
use tiertrack_query::{Every, Field, RuleText, Time, Version, Zone};

use super::asker::{Asker, Refusal};
use super::lacks::{self, Read};
use super::unarchived::{Meant, Start};
use super::{ArchiveArgs, any_root, block_on, stretch, time_in};
use crate::cli::operator::ClientArgs;
use crate::cli::operator::text::some_of;
use crate::sheet;
use crate::utc::{self, rfc3339};

#[derive(clap::Args)]
struct Past {
    /// The earliest time of a reading: 2027-01-04, 2027-01-04T09:30:00.000Z, or Unix milliseconds.
    #[arg(long, value_name = "TIME")]
    from: String,
    /// The latest. One at which a day or a window begins is left out, so --from 2027-01-01 --to 2027-02-01 is just January.
    #[arg(long, value_name = "TIME")]
    to: String,
}

#[derive(clap::Args)]
pub struct AskArgs {
    #[command(flatten)]
    asked: Asked,
    #[command(flatten)]
    archive: ArchiveArgs,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(clap::Args)]
pub struct Asked {
    /// A query over `readings`. It needs no bound, and may have any ORDER BY and LIMIT.
    sql: String,
    #[command(flatten)]
    past: Past,
    /// Give rows for each window of this length, such as 1h, 1d, 1w or 1mo.
    #[arg(long, value_name = "LENGTH")]
    every: Option<String>,
    /// The time zone of windows, of local hours, and of a --from or --to that has no offset.
    #[arg(long, default_value = "UTC", value_parser = Zone::named)]
    zone: Zone,
}

#[derive(clap::Args)]
pub struct RuleArgs {
    /// A condition, written like a query's WHERE.
    #[arg(long, value_name = "CONDITION")]
    when: String,
    /// How long it must hold, from 5s to 1d.
    #[arg(long = "for", value_name = "LENGTH")]
    held_for: String,
    #[command(flatten)]
    archive: ArchiveArgs,
    #[command(flatten)]
    past: Past,
}

#[derive(clap::Args)]
pub struct ParquetArgs {
    /// It gets a folder for each day in UTC. What an earlier export wrote for the same times is replaced.
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    #[command(flatten)]
    archive: ArchiveArgs,
    #[command(flatten)]
    past: Past,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn ask(AskArgs { asked, archive, client }: AskArgs) -> anyhow::Result<()> {
    let asker = archive.asker(any_root(&client))?;
    let table = asked.answer(&asker)?;
    table.write_csv(io::stdout().lock())?;
    table.remark_on(&asker)
}

impl Asked {
    pub fn answer(&self, asker: &Asker) -> anyhow::Result<Table> {
        let Asked { sql, past, every, zone } = self;
        let every = every.as_ref().map(|text| Every::parse(text, *zone)).transpose().map_err(Refusal::Mistaken)?;
        let question = Question { sql, period: past.period(*zone, every)?, every, zone: *zone };
        let (answer, start) = read(asker, async |scanner, progress| {
            if !asker.is_at_terminal() && scanner.knows_no_sensor() {
                return Ok(None);
            }
            tiertrack_ask::ask(scanner, &question, |subject| asker.may_see(subject), progress).await.map(Some)
        })?;
        let answer = answer.ok_or_else(|| Refusal::NotYet("the archive does not have the fleet yet".into()))?;
        Ok(Table { answer, start, period: question.period, zone: *zone, own_column: every.map(|_| "window") })
    }
}

pub struct Table {
    answer: Answer,
    start: Start,
    period: Range<Time>,
    zone: Zone,
    own_column: Option<&'static str>,
}

impl Table {
    pub fn remark_on(&self, asker: &Asker) -> anyhow::Result<()> {
        remark_on(asker, &self.start, &self.answer.findings, &self.period)
    }

    pub fn columns(&self) -> Vec<String> {
        let own = self.own_column.map(String::from);
        own.into_iter().chain(sheet::headings(self.answer.headings(), self.own_column.as_slice())).collect()
    }

    pub fn write_csv(&self, out: impl Write) -> anyhow::Result<()> {
        let mut csv = csv::Writer::from_writer(out);
        csv.write_record(self.columns())?;
        for (window, fields) in self.answer.rows() {
            let fields = fields.into_iter().map(|field| match field {
                Field::Null => String::new(),
                Field::Number(number) => number.to_string(),
                Field::Text(text) => sheet::text(text).into(),
            });
            csv.write_record(window.map(|start| utc::in_zone(start, self.zone)).into_iter().chain(fields))?;
        }
        Ok(csv.flush()?)
    }
}

/// As a list of rows, each with its values by column.
impl Serialize for Table {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let columns = self.columns();
        serializer.collect_seq(self.answer.rows().map(|(window, fields)| {
            let fields = fields.into_iter().map(|field| match field {
                Field::Null => serde_json::Value::Null,
                // A count is written without a fraction, as in the CSV.
                Field::Number(number) => number.to_string().parse().unwrap_or_default(),
                Field::Text(text) => text.into(),
            });
            let window = window.map(|start| utc::in_zone(start, self.zone).into());
            serde_json::Map::from_iter(columns.iter().cloned().zip(window.into_iter().chain(fields)))
        }))
    }
}

pub fn try_rule(RuleArgs { when, held_for, archive, past }: RuleArgs, client: ClientArgs) -> anyhow::Result<()> {
    let rule: RuleText = serde_json::from_value(serde_json::json!({ "when": when, "for": held_for }))?;
    let period = past.period(Zone::UTC, None)?;
    let asker = archive.asker(any_root(&client))?;
    let ((found, findings), start) = read(&asker, async |scanner, progress| {
        tiertrack_ask::try_rule(scanner, &rule, period.clone(), progress).await
    })?;
    let mut csv = csv::Writer::from_writer(io::stdout().lock());
    csv.write_record(["sensor", "depot", "start", "end", "min", "max"])?;
    for Excursion { sensor, depot, run } in &found {
        let [min, max] = [run.extremes.min, run.extremes.max].map(|value| Thousandths(value).to_string());
        csv.write_record([
            &*sheet::text(sensor),
            &sheet::text(depot),
            &rfc3339(run.start),
            &run.end.map(rfc3339).unwrap_or_default(),
            &min,
            &max,
        ])?;
    }
    csv.flush()?;
    remark_on(&asker, &start, &findings, &period)
}

pub fn export_parquet(ParquetArgs { folder, archive, past, client }: ParquetArgs) -> anyhow::Result<()> {
    let asked = past.period(Zone::UTC, None)?;
    let asker = archive.asker(any_root(&client))?;
    let (Exported { days, period, findings }, start) = read(&asker, async |scanner, progress| {
        tiertrack_ask::export_parquet(scanner, &folder, asked.clone(), progress).await
    })?;
    if period != asked {
        let times = stretch((period.start - 1, period.end - 1));
        eprintln!("The period overlaps a part of an earlier export, so all readings {times} were exported.");
    }
    eprintln!("Wrote {} readings to {}. Days: {days}.", HumanCount(findings.readings), folder.display());
    remark_on(&asker, &start, &findings, &period)
}

impl Past {
    fn period(&self, zone: Zone, every: Option<Every>) -> anyhow::Result<Range<Time>> {
        let (from, to) = (time_in(zone, "--from", &self.from)?, time_in(zone, "--to", &self.to)?);
        let days = Every::parse("1d", zone).map_err(Refusal::Mistaken)?;
        let begins_another = every.into_iter().chain([days]).any(|every| every.start_of(to) == to);
        let period = from..to + Time::from(!begins_another);
        let fix = "--to must be later than --from; for one day, give the next as --to";
        ensure!(!period.is_empty(), Refusal::Mistaken(fix.into()));
        Ok(period)
    }
}

/// Shows progress on standard error, if that is a terminal.
fn read<T>(
    asker: &Asker,
    work: impl AsyncFnOnce(&Scanner, &dyn Fn(f64)) -> tiertrack_ask::Result<T>,
) -> anyhow::Result<(T, Start)> {
    let bar = ProgressBar::new(1000).with_finish(ProgressFinish::AndClear);
    bar.set_style(ProgressStyle::with_template("Reading the archive {wide_bar} {percent}%, {eta} left")?);
    bar.tick();
    crate::heap::keep_pages();
    block_on(async {
        let (scanner, start) = (asker.archive.scanner().await?, Start::note(asker).await?);
        Ok((work(&scanner, &|done| bar.set_position((1000.0 * done) as u64)).await?, start))
    })
}

/// Says what the result may lack.
fn remark_on(asker: &Asker, start: &Start, findings: &Findings, period: &Range<Time>) -> anyhow::Result<()> {
    let Findings { depots, sensors, undescribed, read_to, fleet, .. } = findings;
    let names = sensors.values().flatten().chain(undescribed).map(|it| &**it).collect();
    let meant = Meant { sensors: names, chosen_in: Some(fleet.unwrap_or(Version::MAX)) };
    let unread = start.ask(asker, meant, period, read_to.iter().map(|it| (&**it.0, *it.1)));
    block_on(async {
        let aftermath = Archive::open(&asker.location)?.aftermath(depots.keys().map(|it| &**it), period).await?;
        lacks::tell_of(asker, Read { period, depots, sensors, aftermath, unread }).await
    })?;
    remark_on_readings(asker, findings);
    lacks::tell_of_labels(asker, &findings.unlabelled)?;
    Ok(())
}

fn remark_on_readings(asker: &Asker, Findings { readings, is_migrated, undescribed, .. }: &Findings) {
    if *readings == 0 {
        asker.note("The archive has no readings of that period from any sensor that could count.");
    }
    if *is_migrated {
        asker.note(
            "Readings that a release before 0.4 archived have the labels that their sensors had at the migration.",
        );
    }
    if !undescribed.is_empty() {
        let names = some_of(&Vec::from_iter(undescribed));
        asker.note(format!("The archive has no labels for {names}, so they are taken to be empty."));
    }
}
