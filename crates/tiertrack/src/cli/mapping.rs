//! `tiertrack mapping`: runs a depot's own parser on one message, without starting anything.

use std::collections::HashMap;
use std::io::{self};
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use clap::builder::PossibleValuesParser;
use tiertrack_depot::Incoming;
use tiertrack_intake::parse::{self, Precision, Thousandths};
use tiertrack_intake::series::sort_as_if_new;
use tiertrack_intake::vocabulary::Vocabulary;
use tiertrack_mapping::{Captures, Mappings, PRESETS, Route};
use tiertrack_protocol::YEAR_2000;
use tiertrack_query::{FleetSensor, Profile};

use super::operator::text::table;
use crate::{clock, utc};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the readings that a fleet's mappings find in a message. Fails if any would be rejected.
    Try(Trial),
    /// Print what a preset sets.
    Preset {
        #[arg(value_parser = PossibleValuesParser::new(PRESETS.map(|(name, _)| name)))]
        name: String,
    },
}

#[derive(clap::Args)]
pub struct Trial {
    /// The fleet folder, with its mappings.toml.
    dir: PathBuf,
    /// The message. By default, it is read from standard input.
    message: Option<String>,
    /// The MQTT topic that it is published on.
    #[arg(long, required_unless_present_any = ["webhook", "lines"])]
    topic: Option<String>,
    /// The mapping whose webhook it is posted to.
    #[arg(long, value_name = "NAME", conflicts_with = "topic")]
    webhook: Option<String>,
    /// It is line protocol, with timestamps in any unit.
    #[arg(long, conflicts_with_all = ["topic", "webhook"])]
    lines: bool,
    /// Use only this depot's mappings and sensors.
    #[arg(long, value_name = "NAME")]
    depot: Option<String>,
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Try(trial) => try_message(trial),
        Command::Preset { name } => {
            PRESETS.iter().filter(|preset| preset.0 == name).for_each(|preset| print!("{}", preset.1));
            Ok(())
        }
    }
}

fn try_message(Trial { dir, message, topic, webhook, lines, depot }: Trial) -> anyhow::Result<()> {
    let fleet = tiertrack_query::load(&dir)?.0;
    let is_chosen = |name: &String| depot.as_ref().is_none_or(|depot| depot == name);
    ensure!(fleet.depots.iter().any(|it| is_chosen(&it.name)), "the fleet has no such depot");
    let definitions = fleet.mapping_definitions()?;
    let used = definitions.iter().filter(|it| it.depots.as_ref().is_none_or(|depots| depots.iter().any(is_chosen)));
    let (mappings, _) = Mappings::load(used.map(|definition| &*definition.text));
    let profile = |sensor: &FleetSensor| Profile::read(&fleet, &sensor.labels).unwrap_or_default();
    let sensors = fleet.sensors.iter().filter(|it| is_chosen(&it.depot));
    let sensors: HashMap<_, _> = sensors.map(|it| (&*it.name, profile(it))).collect();
    let working = sensors.keys().map(|&name| name.to_owned()).collect();
    let (vocabulary, now) = (Vocabulary { working, mappings, ..Vocabulary::default() }, clock::now().wall.to_time());

    let source = match (topic.as_deref().map(|topic| vocabulary.mappings.route(topic)), webhook) {
        (Some(Route::Mapped(mapping, captures)), _) => Some((mapping, captures)),
        (Some(Route::Ignored(_)), _) => {
            println!("No readings: the topic is in a mapping's `ignore`.");
            return Ok(());
        }
        (Some(Route::Unmapped), _) => bail!("no mapping has a `topic` that matches this one"),
        (None, _) if lines => None,
        (None, name) => {
            let mapping = name.and_then(|name| vocabulary.mappings.webhook(&name));
            Some((mapping.context("no mapping of that name has `webhook = true`")?, Captures::default()))
        }
    };
    let message = match message {
        Some(text) => text.into_bytes(),
        None => io::read_to_string(io::stdin())?.into_bytes(),
    };
    let mut batch = match &source {
        Some((mapping, captures)) => {
            parse::mapped((mapping, captures), &message, now, &vocabulary, &|name, _| vocabulary.is_sensor(name))?
        }
        None => parse::line_protocol(&message, Precision::Auto, now, &vocabulary)?,
    };
    let is_valid = |reading: Incoming| sensors.get(reading.sensor).is_some_and(|it| it.admits(reading.value));
    let refused = sort_as_if_new(&mut batch, &vocabulary, is_valid);

    let (mut rows, mut rejected) = (Vec::new(), 0);
    for (index, item) in batch.iter().enumerate() {
        let (fields, refusal) = match item {
            Ok(reading) => {
                let time = if batch.is_undated(index) { "on arrival".to_owned() } else { utc::rfc3339(reading.time) };
                let is_dated_well = batch.is_undated(index) || (YEAR_2000..=now + 60_000).contains(&reading.time);
                let refusal = match sensors.get(reading.sensor) {
                    None => Some("there is no such sensor"),
                    Some(_) if refused.contains_key(&index) => Some(refused[&index].as_str()),
                    Some(_) if !is_dated_well => Some("it is before 2000, or in the future"),
                    Some(profile) => {
                        (!profile.admits(reading.value)).then_some("it is outside the sensor's valid range")
                    }
                };
                ([reading.sensor.to_owned(), time, Thousandths(reading.value).to_string()], refusal.map(String::from))
            }
            Err(flaw) => (["-"; 3].map(String::from), Some(flaw.to_string())),
        };
        rejected += usize::from(refusal.is_some());
        let [sensor, time, value] = fields;
        rows.push([sensor, time, value, refusal.map_or("accepted".to_owned(), |why| format!("rejected: {why}"))]);
    }
    match rows.is_empty() {
        true => println!("No readings."),
        false => print!("{}", table(["sensor", "time", ">value", "outcome"], rows)),
    }
    if !batch.extras.is_empty() {
        let names = Vec::from_iter(batch.extras.iter().map(|name| name.escape_debug().to_string()));
        println!("Left out, because no value reads them or they are not in sensors.csv: {}.", names.join(", "));
    }
    if (0..batch.iter().len()).any(|index| batch.is_undated(index)) {
        println!("The message has no time, so it would count twice if it were sent twice without an Idempotency-Key.");
    }
    ensure!(rejected == 0, "{rejected} of its readings would be rejected");
    Ok(())
}
