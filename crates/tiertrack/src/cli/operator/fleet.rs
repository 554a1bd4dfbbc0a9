//! `tiertrack fleet`.

mod closing;
mod export;

use std::collections::BTreeMap;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::Subcommand;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, from_value, to_value};
use tiertrack_query::{Difference, FleetDiff, QueryText, RuleText, Version, WrittenFleet, load_queries_and_rules};
use tiertrack_root::{CatalogCopy, Item};

use self::export::Exported;
use super::audit::Why;
use super::text::{confirmed, up_to};
use super::{ClientArgs, escape};
use crate::client::{Client, Error};
use crate::daemon::root::api::fleet::MOST_FLEET_BYTES;
use crate::daemon::root::revision;

/// Names listed for each kind of change. The rest are counted.
const NAMES_SHOWN: usize = 20;
/// How often a folder is compared again because someone else's change came first.
const ATTEMPTS: usize = 5;

#[derive(Subcommand)]
pub enum Command {
    /// Show how a fleet folder differs from the running fleet, and then make it the fleet. Queries and rules are only compared, unless asked for.
    Apply {
        dir: PathBuf,
        // Needs nobody at the terminal. Off because a wrong folder retires depots and sensors. Turn it on in scripts.
        // No gain was measured. See journal/correcting-a-fleet.md.
        /// Do not ask first.
        #[arg(long)]
        yes: bool,
        // Changes nothing. Off because the command is there to apply the folder. Turn it on to review a change first.
        // No gain was measured. See journal/correcting-a-fleet.md.
        /// Only show the difference.
        #[arg(long, conflicts_with = "yes")]
        dry_run: bool,
        // Lets the folder be the one record of them. Off because it undoes what was done on the page or through the API, and
        // a changed query loses its windows. Turn it on if only the file is ever edited. See journal/fleet-files.md.
        /// Also add, change and delete queries, so that they are those of queries.toml.
        #[arg(long)]
        queries: bool,
        // The same, and a changed rule cuts its open excursions.
        /// Also add, change and delete rules, so that they are those of rules.toml.
        #[arg(long)]
        rules: bool,
        #[command(flatten)]
        why: Why,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// Write the running fleet, queries, rules and mappings as a fleet folder. A file that this changes is kept as NAME.bak.
    Export {
        dir: PathBuf,
        #[command(flatten)]
        client: ClientArgs,
    },
}

pub fn run(command: Command) -> anyhow::Result<()> {
    let (dir, yes, dry_run, queries, rules, why, client) = match command {
        Command::Export { dir, client } => return export::run(&dir, &fetch(&client.connect()?, None)?),
        Command::Apply { dir, yes, dry_run, queries, rules, why, client } => {
            (dir, yes, dry_run, queries, rules, why, client)
        }
    };
    let (written, mut exported) = (WrittenFleet::read(&dir)?, Exported::read(&dir)?);
    let (queries_in_file, rules_in_file) = load_queries_and_rules(&dir)?;
    ensure!(!rules || rules_in_file.is_some(), "{} has no rules.toml", dir.display());
    let client = client.connect()?.because(why.reason);
    // This comes first, so that its version is no later than what is compared.
    let mut running = fetch(&client, exported.as_ref())?;
    if exported.as_mut().is_some_and(|it| it.go_back_to_what_is_shared(&running)) {
        running = fetch(&client, exported.as_ref())?;
    }
    let (mut queries_then, _) = Edits::running::<QueryText>(&client, "queries")?;
    let (mut rules_then, running_warnings) = Edits::running::<RuleText>(&client, "rules")?;
    let files = [
        Edits::between("queries", &mut queries_then, Some(queries_in_file), queries)?,
        Edits::between("rules", &mut rules_then, rules_in_file, rules)?,
    ];
    let has_edits = files.iter().any(Edits::will_be_made);
    let difference = written.compare(&running.catalog, (&queries_then, &rules_then), has_edits)?;
    let (planned, mut exported) = (difference.diff.clone(), exported.filter(|it| it.is_of(&running)));
    let edited = files[0].wanted().map(Item::Query).chain(files[1].wanted().map(Item::Rule));
    exported.as_ref().map_or(Ok(()), |it| it.check(&dir, &running, running.items_in(&planned).chain(edited)))?;
    closing::check(&planned)?;
    let is_idle = planned.is_empty() && !has_edits;
    let warnings = if is_idle { &running_warnings } else { &difference.warnings };
    warnings.iter().chain(&closing::warning(&planned)).for_each(|warning| eprintln!("warning: {warning}"));

    print!("{}", describe(&planned));
    files.iter().for_each(|edits| print!("{}", edits.describe()));
    if is_idle {
        let what = if files.iter().all(Edits::is_empty) { "nothing to change" } else { "nothing was applied" };
        println!("{what}; the fleet is at version {}", planned.version);
    }
    if dry_run {
        return Ok(());
    }
    ensure!(is_idle || yes || confirmed("Apply?")?, "nothing was changed; to apply it, answer `y` or give --yes");
    let compared_at = running.catalog.version;
    let mut version = compared_at;
    if !planned.is_empty() {
        let made = send(&client, &dir, exported.as_ref(), running, difference)?;
        report(&made, planned);
        version = made.version;
    }
    exported.iter_mut().for_each(|it| it.note_current(&dir, "fleet", version));
    for edits in files.iter().filter(|edits| edits.will_be_made() || edits.is_empty()) {
        if edits.will_be_made() {
            edits.make(&client)?;
        }
        if let Some(exported) = &mut exported {
            let now = edits.will_be_made().then(|| fetch(&client, Some(exported))).transpose()?;
            let version =
                now.filter(|now| edits.are_alone(now, compared_at)).map_or(compared_at, |it| it.catalog.version);
            exported.note_current(&dir, edits.kind, version);
        }
    }
    Ok(())
}

fn fetch(client: &Client, exported: Option<&Exported>) -> anyhow::Result<CatalogCopy> {
    let (since, mut bytes) = (exported.map(|it| format!("?since={}", it.oldest())).unwrap_or_default(), Vec::new());
    client.stream(&format!("/api/v1/fleet/copy{since}"))?.read_to_end(&mut bytes)?;
    CatalogCopy::from_bytes(&bytes).context("cannot read the running fleet; use the same release as the roots")
}

fn send(
    client: &Client,
    dir: &Path,
    exported: Option<&Exported>,
    mut running: CatalogCopy,
    mut difference: Difference,
) -> anyhow::Result<FleetDiff> {
    for attempt in 1.. {
        let (body, most) = (serde_json::to_vec(&difference.patch)?, MOST_FLEET_BYTES >> 20);
        ensure!(
            body.len() <= MOST_FLEET_BYTES,
            "the difference is over {most} MiB, so nothing was changed; apply it in steps"
        );
        match client.patch_if("/api/v1/fleet", body, &running.catalog.fleet_version.to_string()) {
            Err(Error::Refused { status: 412, .. }) if attempt < ATTEMPTS => running = fetch(client, exported)?,
            outcome => return Ok(from_value(outcome?)?),
        }
        difference = WrittenFleet::read(dir)?.compare(&running.catalog, (&BTreeMap::new(), &BTreeMap::new()), false)?;
        exported.map_or(Ok(()), |it| it.check(dir, &running, running.items_in(&difference.diff)))?;
    }
    unreachable!("the last attempt returns")
}

fn report(made: &FleetDiff, planned: FleetDiff) {
    if *made != (FleetDiff { version: made.version, moved_at: made.moved_at, ..planned }) {
        print!("someone else changed the fleet meanwhile, so the change was:\n{}", describe(made));
    }
    if !made.depots_retired.is_empty() {
        println!("windows that lack a retired depot's data name it under `lacks` in the answers");
    }
    if !made.sensors_relabelled.is_empty() || !made.depots_relabelled.is_empty() {
        println!("readings that are dated before now keep the old labels, even if they are sent or imported later");
    }
    if let Some(time) = made.moved_at {
        println!("moved_at is {time} ({}); later readings count at the new depots", crate::utc::rfc3339(time));
    }
    println!("applied as version {}", made.version);
}

/// How `queries.toml` or `rules.toml` differs from what is running.
#[derive(Default)]
struct Edits {
    /// `queries` or `rules`, which names the file, the option and the API's path.
    kind: &'static str,
    is_wanted: bool,
    added: Vec<String>,
    changed: Vec<String>,
    deleted: Vec<String>,
    /// Of those that are added or changed.
    texts: BTreeMap<String, Value>,
    /// Of the running ones, as they were compared.
    revisions: BTreeMap<String, String>,
}

impl Edits {
    /// Those that the roots have, by name, and their warnings.
    fn running<T: DeserializeOwned>(client: &Client, kind: &str) -> anyhow::Result<(BTreeMap<String, T>, Vec<String>)> {
        let listed: Vec<Listed<T>> = from_value(client.get(&format!("/api/v1/{kind}"))?[kind].take())?;
        let warnings = listed.iter().flat_map(|it| it.warnings.iter().map(|text| format!("`{}`: {text}", it.name)));
        let warnings = warnings.collect();
        Ok((listed.into_iter().map(|it| (it.name, it.text)).collect(), warnings))
    }

    /// If they are wanted, it leaves `running` as it will then be.
    fn between<T: PartialEq + Serialize>(
        kind: &'static str,
        running: &mut BTreeMap<String, T>,
        file: Option<BTreeMap<String, T>>,
        is_wanted: bool,
    ) -> anyhow::Result<Edits> {
        let revisions = running.iter().map(|(name, text)| (name.clone(), revision(text))).collect();
        let mut edits = Edits { kind, is_wanted, revisions, ..Edits::default() };
        let Some(file) = file else { return Ok(edits) };
        for (name, text) in file.iter().filter(|&(name, text)| running.get(name) != Some(text)) {
            if running.contains_key(name) { &mut edits.changed } else { &mut edits.added }.push(name.clone());
            edits.texts.insert(name.clone(), to_value(text)?);
        }
        edits.deleted.extend(running.keys().filter(|name| !file.contains_key(*name)).cloned());
        if is_wanted {
            *running = file;
        }
        Ok(edits)
    }

    fn is_empty(&self) -> bool {
        self.texts.is_empty() && self.deleted.is_empty()
    }

    fn will_be_made(&self) -> bool {
        self.is_wanted && !self.is_empty()
    }

    /// The names of those that will be made.
    fn wanted(&self) -> impl Iterator<Item = String> {
        self.texts.keys().chain(&self.deleted).filter(|_| self.is_wanted).cloned()
    }

    /// Whether no other of their kind has been changed since a version.
    fn are_alone(&self, now: &CatalogCopy, since: Version) -> bool {
        now.changes.iter().filter(|(version, _)| *version > since).all(|(_, item)| match (self.kind, item) {
            ("queries", Item::Query(name)) | ("rules", Item::Rule(name)) => self.wanted().any(|own| own == *name),
            _ => true,
        })
    }

    fn describe(&self) -> String {
        let Edits { kind, added, changed, deleted, .. } = self;
        let indent = if self.is_wanted { "" } else { "  " };
        let lists = [("+ add", added), ("~ change", changed), ("- delete", deleted)].into_iter();
        let line =
            |(what, names): (&str, &Vec<String>)| format!("{indent}{what} {kind}: {}\n", up_to(NAMES_SHOWN, names));
        let lines: String = lists.filter(|(_, names)| !names.is_empty()).map(line).collect();
        match self.is_wanted || self.is_empty() {
            true => lines,
            false => {
                format!("{kind}.toml differs from the running {kind}, and is not applied. --{kind} would:\n{lines}")
            }
        }
    }

    /// Deletes last, so that a refusal leaves nothing unwatched.
    fn make(&self, client: &Client) -> anyhow::Result<()> {
        let path = |name: &str| format!("/api/v1/{}/{}", self.kind, escape(name));
        let failure = || format!("{}.toml is only partly applied; mend it, and apply again", self.kind);
        for (name, text) in &self.texts {
            client.replace(&path(name), self.revisions.get(name), Some(text)).with_context(failure)?;
        }
        for name in &self.deleted {
            client.replace(&path(name), self.revisions.get(name), None).with_context(failure)?;
        }
        println!("applied {}.toml", self.kind);
        Ok(())
    }
}

#[derive(Deserialize)]
struct Listed<T> {
    name: String,
    #[serde(default)]
    warnings: Vec<String>,
    #[serde(flatten)]
    text: T,
}

fn describe(diff: &FleetDiff) -> String {
    let arrows = |moves: &[(String, String, String)]| {
        Vec::from_iter(moves.iter().map(|(name, old, new)| format!("{name} ({old} -> {new})")))
    };
    let (rehomed, moved) = (arrows(&diff.depots_rehomed), arrows(&diff.sensors_moved));
    let kinds = [
        ("+ add columns", &diff.columns_added),
        ("- drop columns", &diff.columns_dropped),
        ("~ change mappings", &diff.mappings_changed),
        ("+ add hubs", &diff.hubs_added),
        ("+ bring back hubs", &diff.hubs_brought_back),
        ("~ readdress hubs", &diff.hubs_readdressed),
        ("- retire hubs", &diff.hubs_retired),
        ("+ add depots", &diff.depots_added),
        ("+ bring back depots", &diff.depots_brought_back),
        ("~ relabel depots", &diff.depots_relabelled),
        ("~ rehome depots", &rehomed),
        ("~ change stale_after of", &diff.depots_reconfigured),
        ("- retire depots", &diff.depots_retired),
        ("+ add sensors", &diff.sensors_added),
        ("+ bring back sensors", &diff.sensors_brought_back),
        ("~ relabel sensors", &diff.sensors_relabelled),
        ("~ move sensors", &moved),
        ("~ change the periods, uploads, ranges or devices of", &diff.sensors_reconfigured),
        ("- retire sensors", &diff.sensors_retired),
    ];
    let line = |(what, names): (&str, &Vec<String>)| format!("{what}: {}\n", up_to(NAMES_SHOWN, names));
    let reach = "  A new column describes each sensor back to its last relabel or move, and further only where it copies a text that the sensor had.\n  \
                 If a sensor changes hands, relabel it before you add a column of owners.\n";
    let reach = (!diff.columns_added.is_empty()).then(|| reach.to_owned());
    kinds.into_iter().filter(|(_, names)| !names.is_empty()).map(line).chain(reach).collect()
}
