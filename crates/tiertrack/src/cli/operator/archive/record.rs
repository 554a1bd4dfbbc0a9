//! `tiertrack record`: one sensor's readings from the archive, as CSV.

use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use futures_util::TryStreamExt;
use tiertrack_archive::{Life, Point, Ranges, Row, Selection, Wanted};
use tiertrack_intake::parse::Thousandths;
use tiertrack_query::{Time, Zone};

use super::asker::{Asker, Refusal};
use super::lacks::{self, Read};
use super::unarchived::{Meant, Start};
use super::{ArchiveArgs, LocalPeriod, any_root, block_on, homes};
use crate::cli::operator::ClientArgs;
use crate::sheet;
use crate::utc::InZone;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    asked: Asked,
    #[command(flatten)]
    archive: ArchiveArgs,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(clap::Args)]
pub struct Asked {
    sensor: String,
    #[command(flatten)]
    period: LocalPeriod,
    /// Add the columns depot, logged_at and fleet: where each reading counted, its log time, and the version of the fleet then.
    #[arg(long)]
    logged: bool,
}

pub fn run(Args { asked, archive, client }: Args) -> anyhow::Result<()> {
    asked.write(&archive.asker(any_root(&client))?, io::stdout().lock())
}

impl Asked {
    pub fn write(&self, asker: &Asker, out: impl Write) -> anyhow::Result<()> {
        let (Asker { archive, .. }, sensor, given) = (asker, &self.sensor, self.period.read()?);
        let (period, (homes, failure)) = (given.range()?, homes(asker, std::slice::from_ref(sensor)));
        let (is_in_fleet, home) = (!homes.is_empty(), homes.get(sensor).cloned());
        block_on(async {
            let is_narrowed = !asker.only().is_all();
            let stored = if is_narrowed { Some(archive.stored_versions().await?) } else { None };
            let (wanted, start) = (Wanted::Sensors([sensor.clone()].into()), Start::note(asker).await?);
            let selection = archive.select_with_homes(wanted, period.clone(), homes).await?;
            let life = match self.logged || is_narrowed {
                true => Some(archive.fleet_history(|name| name == sensor).await?.remove(sensor)),
                false => None,
            };
            let life = life.map(|it| it.unwrap_or_else(|| Life::unknown(sensor)));
            let is_archived = selection.coverage_of(sensor).next().is_some();
            let is_theirs = life.as_ref().map_or(is_archived, |it| it.subjects.iter().any(|it| asker.may_see(it)));
            if !(asker.is_at_terminal() || is_in_fleet || is_theirs) {
                let unknown = Refusal::NotFound(format!("there is no sensor named {sensor}"));
                return Err(failure.map_or(unknown.into(), Into::into));
            }
            if let Some(stored) = stored {
                let depots = selection.coverage_of(sensor).map(|it| it.0).collect();
                lacks::tell_of_labels(asker, &stored.lack(&archive.logged_versions(Some(depots), &period).await?))?;
            }

            let (out, zone) = (BufWriter::with_capacity(1 << 16, out), self.period.zone.zone);
            let mut sheet = Sheet { out, zone, is_empty: true };
            match &life {
                Some(life) => sheet.write_rows(asker, &selection, life, self.logged).await?,
                None => sheet.write_readings(&selection, sensor).await?,
            }
            sheet.out.flush()?;
            if sheet.is_empty {
                asker.note(format!("The archive has no readings of {sensor} in that period."));
            }
            if !is_archived {
                asker.lack("It has none at any other time either, so it cannot tell whether some were lost.");
            }
            let is_own_stay = |depot: &str, times: Range<Time>| {
                let Some(life) = life.as_ref().filter(|_| is_narrowed) else { return true };
                let mut eras =
                    life.eras.iter().filter(|era| era.times.start <= times.end && times.start < era.times.end);
                times.end == Time::MAX && home.as_deref() == Some(depot)
                    || eras.any(|era| {
                        *life.subjects[era.subject].depot == *depot && asker.may_see(&life.subjects[era.subject])
                    })
            };
            let (mut depots, mut end) = (selection.shortfalls_of_stays(sensor, is_own_stay).await?, period.end);
            if given.to.is_none() {
                // The record ends where the archive does, but one of its depots may owe a part of that.
                let archived = Ranges::of(-1, depots.values().map(|it| it.known_to).fold(-1, i64::max));
                end = archived.span().map_or(end, |all| all.1 + 1);
                for (depot, shortfall) in &mut depots {
                    let owed = shortfall.missing.within(&archived);
                    if owed.is_empty() && !shortfall.missing.is_empty() && shortfall.known_to < period.start {
                        asker.lack(format!("What {depot} logged then is not archived yet, or is missing."));
                    }
                    shortfall.missing = owed;
                }
            }
            let meant = Meant { sensors: [&**sensor].into(), chosen_in: None };
            let unread = start.ask(asker, meant, &(period.start..end), selection.read_to());
            let sensors = depots.keys().map(|depot| (depot.clone(), [sensor.as_str().into()].into())).collect();
            let aftermath = selection.aftermath().await?;
            lacks::tell_of(asker, Read { period: &period, depots: &depots, sensors: &sensors, aftermath, unread }).await
        })
    }
}

struct Sheet<W: Write> {
    out: BufWriter<W>,
    zone: Zone,
    is_empty: bool,
}

impl<W: Write> Sheet<W> {
    fn begin_line(&mut self, Point { time, value }: Point) -> io::Result<()> {
        self.is_empty = false;
        write!(self.out, "{},{}", InZone(time, self.zone), Thousandths(value))
    }

    async fn write_readings(&mut self, selection: &Selection, sensor: &str) -> anyhow::Result<()> {
        writeln!(self.out, "time,value")?;
        let mut readings = pin!(selection.readings(sensor));
        while let Some(points) = readings.try_next().await? {
            points.into_iter().try_for_each(|point| self.begin_line(point).and_then(|()| writeln!(self.out)))?;
        }
        Ok(())
    }

    /// It is slower, since it finds where and when each was logged.
    async fn write_rows(
        &mut self,
        asker: &Asker,
        selection: &Selection,
        life: &Life,
        logged: bool,
    ) -> anyhow::Result<()> {
        writeln!(self.out, "time,value{}", if logged { ",depot,logged_at,fleet" } else { "" })?;
        let is_shown = Vec::from_iter(life.subjects.iter().map(|it| asker.may_see(it)));
        let may_see = |row: &Row| match asker.only().is_all() {
            true => Ok(true),
            false => life.subject_of(row).map(|it| is_shown[it]).ok_or_else(Refusal::unknown_labels),
        };
        let (mut rows, mut depot) = (pin!(selection.rows(&life.name)), (Arc::from(""), String::new()));
        while let Some(rows) = rows.try_next().await? {
            for row in rows {
                if !may_see(&row)? {
                    continue;
                }
                self.begin_line(row.point)?;
                if logged {
                    if row.depot != depot.0 {
                        depot = (row.depot.clone(), csv_field(&row.depot)?);
                    }
                    write!(self.out, ",{},", depot.1)?;
                    row.logged_at.map_or(Ok(()), |time| write!(self.out, "{}", InZone(time, self.zone)))?;
                    write!(self.out, ",")?;
                    life.fleet_of(&row).map_or(Ok(()), |fleet| write!(self.out, "{fleet}"))?;
                }
                writeln!(self.out)?;
            }
        }
        Ok(())
    }
}

/// Quoted, if it needs to be.
fn csv_field(text: &str) -> anyhow::Result<String> {
    let mut csv = csv::Writer::from_writer(Vec::new());
    csv.write_record([&*sheet::text(text)])?;
    Ok(String::from_utf8(csv.into_inner()?)?.trim_end_matches('\n').into())
}
