//! `tiertrack import`: reads a logger's file, shows what it has, and sends it to the sensors' depots.

mod depots;
mod sending;

use std::fs::File;
use std::io::{self, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tiertrack_import::{Choice, DateOrder, Import, Named, Options, Order, Reading, Summary, Turn, Unit, Zone};
use tiertrack_intake::parse::Thousandths;

use self::depots::Depots;
use super::operator::ClientArgs;
use super::operator::text::{confirmed, table};
use crate::utc::rfc3339;

#[derive(clap::Args)]
pub struct Args {
    /// A table with times and values. With no --sensor, --column or --rows, it has the columns sensor, time and value.
    file: PathBuf,
    /// The file has one series of temperatures, which is this sensor's.
    #[arg(long, value_name = "NAME")]
    sensor: Option<String>,
    /// A column, by its number from 1 or by how its heading starts, and its sensor. May be repeated.
    #[arg(long, value_name = "COLUMN=NAME")]
    column: Vec<Named>,
    /// The rows that have each text as a whole cell or as a tag's value, and their sensor. May be repeated.
    #[arg(long, value_name = "TEXT[,TEXT…]=NAME")]
    rows: Vec<Named>,
    /// The zone of the times: a name such as Europe/London, or an offset such as +01:00.
    #[arg(long, allow_hyphen_values = true, help_heading = UNSAID)]
    zone: Option<Zone>,
    /// The order of day, month and year.
    #[arg(long, value_name = "dmy|mdy|ymd", help_heading = UNSAID)]
    dates: Option<DateOrder>,
    /// The unit of the temperatures, which are stored in °C. C leaves any value as it is.
    #[arg(long, value_name = "C|F|K", help_heading = UNSAID)]
    unit: Option<Unit>,
    /// The column of times, if there are several.
    #[arg(long, value_name = "COLUMN", help_heading = UNSAID)]
    time: Option<String>,
    /// Which turn of the hour that comes twice is meant, where the order of the rows does not show it.
    #[arg(long, value_name = "first|second", help_heading = UNSAID)]
    repeated_hour: Option<Turn>,
    /// Go by --zone, --dates and --unit even if the file states others, and take unlike rows as one series.
    #[arg(long, help_heading = UNSAID)]
    overrule: bool,
    // Spares a page for each old excursion. Off because a logger that arrives with a shipment must page for its journey. Turn it
    // on when moving records over from another system: journal/importing-files.md.
    /// Let excursions that ended before their sensor joined the fleet page nobody.
    #[arg(long)]
    history: bool,
    /// Print sensor,time,value in UTC and °C, and send nothing. It needs no network.
    #[arg(long)]
    dry_run: bool,
    /// Send without asking.
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    client: ClientArgs,
}

const UNSAID: &str = "What the file does not say";

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { file, sensor, column, rows, zone, dates, unit, time, repeated_hour, overrule, .. } = args;
    let choice = Choice::new(sensor, column, rows).map_err(anyhow::Error::msg)?;
    let options = Options { choice, time, zone, dates, unit, repeated_hour, overrule };
    let order = if args.dry_run { Order::BySensor } else { Order::NewestFirst };
    let import = read(&file, &options, order).with_context(|| format!("cannot import {}", file.display()))?;
    import.notes.iter().for_each(|note| eprintln!("{note}"));
    if args.dry_run {
        return print(&import);
    }
    let depots = Depots::of(&import.sensors, &args.client)?;
    if !args.yes {
        print!("{}", preview(&import.sensors, &depots));
        let question = format!("Send these {} readings? They cannot be taken back.", import.count());
        ensure!(confirmed(&question)?, "nothing was sent; give --yes to send without being asked");
    }
    sending::send(&import, &depots, args.history)
}

fn read(path: &Path, options: &Options, order: Order) -> anyhow::Result<Import> {
    let mut file = File::open(path)?;
    // It is read more than once, which a pipe does not allow.
    if file.rewind().is_err() {
        let mut copy = tempfile::tempfile()?;
        io::copy(&mut file, &mut copy)?;
        file = copy;
    }
    let progress = bar(file.metadata()?.len(), "Reading {wide_bar} {bytes} of {total_bytes}");
    Ok(Import::read(progress.wrap_read(file), options, order, u64::MAX)?)
}

/// On standard error, if that is a terminal, until it is dropped.
fn bar(length: u64, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear)
}

fn print(import: &Import) -> anyhow::Result<()> {
    let mut out = csv::Writer::from_writer(io::stdout().lock());
    out.write_record(["sensor", "time", "value"])?;
    for reading in import.readings() {
        let Reading { sensor, time, value, .. } = reading?;
        out.write_record([&import.sensors[sensor as usize].sensor, &rfc3339(time), &Thousandths(value).to_string()])?;
    }
    Ok(out.flush()?)
}

fn preview(sensors: &[Summary], depots: &Depots) -> String {
    let row = |(place, it): (usize, &Summary)| {
        let [least, greatest] = [it.least, it.greatest].map(|value| Thousandths(value).to_string());
        let depot = depots.name_for(place).into();
        [it.sensor.clone(), depot, it.count.to_string(), rfc3339(it.first), rfc3339(it.last), least, greatest]
    };
    table(["sensor", "depot", ">readings", "first", "last", ">least", ">greatest"], sensors.iter().enumerate().map(row))
}
