//! Failures told as scripts: commands, and then the transcript that they must give.
//!
//! A script runs under all of the simulation's checks. To accept a changed transcript, run these tests with
//! `UPDATE_GOLDENFILES=1`, and review the difference as a change to the protocol.

use std::collections::BTreeMap;
use std::error::Error;
use std::fmt::Write;
use std::panic::catch_unwind;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Parser;
use goldenscript::{Argument, Command};
use rayon::prelude::*;
use tiertrack_protocol::Traffic;
use tiertrack_query::Millis;

use super::action::Action;
use super::clock::EPOCH;
use super::plan::Plan;
use super::question::{Aggregate, Bound, Question};
use super::roster::Node;
use super::trial::come_to_rest;
use super::world::World;

/// How often a running script looks for news.
const GLANCE: Millis = 100;

#[derive(Clone, Parser)]
#[command(no_binary_name = true)]
enum Line {
    /// Declare a query over all sensors. Without `every` it is over `latest`.
    Query { name: String, aggregate: Aggregate, within: f64, every: Option<Millis> },
    /// Start a network, with this many depots at each hub.
    Found {
        depots: Vec<usize>,
        // Tests what does not rest on true clocks. Off so that a script's times read as they are. Turn it on for a
        // script about clocks. No gain was measured. See journal/clocks.md.
        /// Clocks drift, and may be set back, so log times need not be true.
        #[arg(long)]
        wrong_clocks: bool,
        #[arg(long, default_value_t = 1)]
        roots: usize,
    },
    /// Cut off a hub and all of its depots.
    CutRegion { hub: usize },
    /// Let seconds pass, and tell what changes at the root.
    Run { seconds: f64 },
    /// Let seconds pass in silence, where the story does not depend on just when things happen.
    Wait { seconds: i64 },
    /// Show what the root says of each depot.
    Depots,
    /// Show which rows are settled or held. The simulation checks their values.
    Rows,
    /// Show every depot's count, and the rows of every window.
    Show,
    /// Show the bytes since the last time.
    Traffic,
    /// Stop the sensors, and demand that everything has been counted once and is back in its place.
    Rest,
    #[command(flatten)]
    Act(Action),
}

#[derive(Default)]
struct Script {
    questions: BTreeMap<String, Question>,
    world: Option<World>,
    /// The last thing said about each subject.
    told: BTreeMap<String, String>,
    /// On the root's links, and on the hubs'.
    counted: [Traffic; 2],
}

impl TryFrom<&Command> for Line {
    type Error = Box<dyn Error>;

    fn try_from(command: &Command) -> Result<Line, Self::Error> {
        let words = command.args.iter().map(|argument| match argument {
            Argument::KeyValue(key, value) if value == "true" => format!("--{key}"),
            Argument::KeyValue(key, value) => format!("--{key}={value}"),
            // A negative number has to be quoted.
            word => word.to_string().replace('"', ""),
        });
        Ok(Line::try_parse_from([command.name.clone()].into_iter().chain(words))?)
    }
}

impl goldenscript::Runner for Script {
    type Command = Line;

    fn run(&mut self, line: &Line, _: &goldenscript::Context) -> Result<String, Box<dyn Error>> {
        Ok(self.obey(line.clone()).map_err(|error| format!("{error:#}"))?)
    }
}

impl Script {
    fn obey(&mut self, line: Line) -> Result<String> {
        match line {
            Line::Query { name, aggregate, within, every } => {
                let (every, bound) = (every.map(|seconds| seconds * 1000), Bound::Absolute(within));
                let question = Question {
                    aggregate,
                    every,
                    over: None,
                    held_for: None,
                    ranking: None,
                    forms: crate::forms::Forms::NONE,
                    condition: None,
                    group_by: vec![],
                    bound,
                };
                self.questions.insert(name, question);
            }
            Line::Found { depots, wrong_clocks, roots } => {
                let plan = Plan::quiet(&depots, 40, self.questions.clone());
                self.world = Some(World::new(Plan { roots, true_clocks: !wrong_clocks, ..plan }, false)?)
            }
            Line::CutRegion { hub } => {
                let world = self.world()?;
                let depots = (0..).zip(&world.oracle.roster.depots).filter(|(_, depot)| depot.home == hub);
                let nodes: Vec<Node> = depots.map(|(number, _)| Node::Depot(number)).chain([Node::Hub(hub)]).collect();
                nodes.into_iter().try_for_each(|node| world.act(Action::cut(node, None)))?;
            }
            Line::Run { seconds } => return self.narrate((seconds * 1000.0).round() as Millis),
            Line::Wait { seconds } => drop(self.narrate(seconds * 1000)?),
            Line::Depots => return self.depots(),
            Line::Rows => return self.rows(false),
            Line::Show => return self.show(),
            Line::Traffic => return self.traffic(),
            Line::Rest => come_to_rest(self.world()?)?,
            Line::Act(action) => self.world()?.act(action)?,
        }
        Ok(String::new())
    }

    fn world(&mut self) -> Result<&mut World> {
        self.world.as_mut().context("the script has not founded a network")
    }

    /// Runs, and gives a line for each change. Subjects that change alike in the same second share one.
    fn narrate(&mut self, millis: Millis) -> Result<String> {
        let mut news: Vec<(i64, String, Vec<String>)> = Vec::new();
        for _ in 0..millis / GLANCE {
            let world = self.world()?;
            world.run_for(GLANCE)?;
            let second = world.now / 1000;
            for (subject, state) in states(world) {
                if self.told.insert(subject.clone(), state.clone()).as_ref() != Some(&state) {
                    match news.iter_mut().find(|line| line.0 == second && line.1 == state) {
                        Some(line) => line.2.push(subject),
                        None => news.push((second, state, vec![subject])),
                    }
                }
            }
        }
        let line = |(second, state, mut subjects): (i64, String, Vec<String>)| {
            subjects.sort_by_key(|subject| (subject.len(), subject.clone()));
            let who = if subjects.len() > 4 { format!("{} depots", subjects.len()) } else { subjects.join(" ") };
            format!("[{second} s] {who}: {state}\n")
        };
        Ok(news.into_iter().map(line).collect())
    }

    fn show(&mut self) -> Result<String> {
        self.world()?.look(true)?;
        let (answers, mut text) = (&self.world()?.shown.0, String::new());
        let readings: u64 = answers.sources.iter().map(|source| source.readings).sum();
        let stale = answers.sources.iter().filter(|source| source.stale).count();
        writeln!(text, "{readings} readings covered, {stale} of {} depots stale", answers.sources.len())?;
        Ok(text + &self.rows(true)?)
    }

    fn depots(&mut self) -> Result<String> {
        let world = self.world()?;
        world.look(true)?;
        let (answers, mut text) = (&world.shown.0, String::new());
        for source in &answers.sources {
            let state = if source.stale { "stale".to_owned() } else { format!("current through {}", source.hub) };
            let notes = [
                (!source.silent.is_empty(), format!(", {} silent", source.silent.len())),
                (source.reset_at.is_some(), ", has lost a disk".to_owned()),
                (!source.lost.is_empty(), ", has lost readings".to_owned()),
                (world.control.state.copied_depots().any(|name| name == source.depot), ", has a copy".to_owned()),
            ];
            let notes: String = notes.into_iter().filter(|note| note.0).map(|note| note.1).collect();
            writeln!(text, "{}: {state}{notes}", source.depot)?;
        }
        answers.retired.iter().try_for_each(|source| writeln!(text, "{}: retired", source.depot))?;
        Ok(text)
    }

    fn rows(&mut self, with_values: bool) -> Result<String> {
        self.world()?.look(true)?;
        let (answers, mut text) = (&self.world()?.shown.0, String::new());
        for (query, row) in answers.answers.iter().flat_map(|a| a.rows.iter().map(move |row| (&a.query, row))) {
            let window = row.window.map_or(String::new(), |start| format!(" from {} s", (start - EPOCH) / 1000));
            match row.value.filter(|_| row.settled) {
                Some(value) if with_values => writeln!(text, "{query}{window}: settled at {value}")?,
                Some(_) => writeln!(text, "{query}{window}: settled")?,
                None => writeln!(text, "{query}{window}: {}", if row.held { "held" } else { "within bound" })?,
            }
        }
        Ok(text)
    }

    fn traffic(&mut self) -> Result<String> {
        let world = self.world()?;
        let add =
            |a: Traffic, b: Traffic| Traffic { report: a.report + b.report, rebalance: a.rebalance + b.rebalance, ..a };
        let roots = world.control.roots.iter().filter_map(|root| Some(root.sessions.as_ref()?.traffic()));
        let hubs = world.relays.iter().filter_map(|relay| Some(relay.process.as_ref()?.traffic()));
        let totals = [roots.fold(Traffic::default(), add), hubs.fold(Traffic::default(), add)];
        let before = std::mem::replace(&mut self.counted, totals);
        let line = |((links, now), before): ((&str, Traffic), Traffic)| {
            let (reports, rebalancing) = (now.report - before.report, now.rebalance - before.rebalance);
            format!(
                "{links}: {:.1} KB of reports, {:.1} KB of rebalancing\n",
                reports as f64 / 1e3,
                rebalancing as f64 / 1e3
            )
        };
        Ok(["hubs to root", "depots to hubs"].into_iter().zip(totals).zip(before).map(line).collect())
    }
}

/// What the root shows of each hub and depot.
fn states(world: &World) -> Vec<(String, String)> {
    let hubs = world.control.state.status().hubs.into_iter().map(|hub| {
        let link = if hub.throttled {
            "throttled"
        } else if hub.connected {
            "linked"
        } else {
            "not linked"
        };
        (hub.hub, format!("{link}, speaks for {}", hub.depots))
    });
    let depots = (0..).map(Node::Depot).zip(&world.shown.0.sources).map(|(depot, source)| {
        (depot.to_string(), if source.stale { "stale".to_owned() } else { format!("current through {}", source.hub) })
    });
    hubs.chain(depots).collect()
}

/// Runs every file in `crates/sim/scripts`, and names all those that fail.
#[test]
fn every_script_gives_its_transcript() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/scripts");
    let paths: Vec<_> = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    let fails = |path: &&PathBuf| catch_unwind(|| goldenscript::run(&mut Script::default(), path).unwrap()).is_err();
    let failed: Vec<_> = paths.par_iter().filter(fails).collect();
    assert!(!paths.is_empty() && failed.is_empty(), "these scripts failed: {failed:?}");
}
