//! `tiertrack rules`.

use serde_json::{Value, json, to_value};
use tiertrack_query::{RuleText, UnlessText};

use super::archive::questions;
use super::audit::Why;
use super::text::table;
use super::{Output, addressable, escape};
use crate::daemon::root::api::rules::{RuleList, StandingRule};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    change: Option<Change>,
    #[command(flatten)]
    why: Why,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Change {
    /// Add or replace a rule. Changing anything but its unit, its severity or its wording cuts its open excursions.
    Put {
        #[arg(value_parser = addressable)]
        name: String,
        /// A condition, written like a query's WHERE.
        #[arg(long, value_name = "CONDITION")]
        when: String,
        /// How long it must hold, from 5s to 1d.
        #[arg(long = "for", value_name = "LENGTH")]
        held_for: String,
        /// The unit of measure to show beside values.
        #[arg(long)]
        unit: Option<String>,
        /// One word for its alerts to be routed by. By default, critical.
        #[arg(long, value_name = "WORD")]
        severity: Option<String>,
        #[command(flatten)]
        unless: Box<Unless>,
        /// Refuse if someone has changed it since it had this revision, which `--json` lists.
        #[arg(long, value_name = "REVISION")]
        if_revision: Option<String>,
    },
    /// Delete a rule. Its excursions stay listed.
    Delete { name: String },
    /// Try a rule on the archive, and print the excursions that it would have found, as CSV.
    Test(questions::RuleArgs),
}

#[derive(clap::Args)]
struct Unless {
    /// Explain an excursion, so that it does not page, while another sensor of its unit satisfies this.
    #[arg(long, value_name = "CONDITION", requires = "same")]
    unless: Option<String>,
    /// The label that the sensors of one unit have alike.
    #[arg(long, value_name = "LABEL", requires = "unless")]
    same: Option<String>,
    /// How long an excursion may outlast such a spell. By default, not at all.
    #[arg(long, value_name = "LENGTH", requires = "unless")]
    grace: Option<String>,
    /// The longest that a spell lasts. By default, 1h.
    #[arg(long, value_name = "LENGTH", requires = "unless")]
    at_most: Option<String>,
}

impl Unless {
    fn text(self) -> Option<UnlessText> {
        Some(UnlessText { when: self.unless?, same: self.same?, grace: self.grace, at_most: self.at_most })
    }
}

fn line(StandingRule { name, text, .. }: StandingRule) -> [String; 3] {
    let unless = text.unless.map(|it| format!(", unless {} with the same {}", it.when, it.same));
    let severity = text.severity.map(|it| format!(" ({it})"));
    [name, text.held_for, [text.when].into_iter().chain(unless).chain(severity).collect()]
}

pub fn run(Args { change, why, output }: Args) -> anyhow::Result<()> {
    if let Some(Change::Test(args)) = change {
        return questions::try_rule(args, output.client);
    }
    let (client, path) =
        (output.client.connect()?.because(why.reason), |name: &str| format!("/api/v1/rules/{}", escape(name)));
    let warn =
        |rule: &StandingRule| rule.warnings.iter().for_each(|it| eprintln!("warning: rule `{}`: {it}", rule.name));
    match change {
        None => output.print(client.get("/api/v1/rules")?, |RuleList { rules }| {
            rules.iter().for_each(warn);
            table(["rule", ">for", "when"], rules.into_iter().map(line))
        }),
        Some(Change::Put { name, when, held_for, unit, severity, unless, if_revision }) => {
            let text = to_value(RuleText { when, held_for, unit, severity, unless: unless.text() })?;
            output.print(client.put_if(&path(&name), &text, if_revision.as_deref())?, |saved| {
                warn(&saved);
                format!("Saved {name}.\n")
            })
        }
        Some(Change::Test(_)) => unreachable!("it needs no root, and is done above"),
        Some(Change::Delete { name }) => {
            client.delete(&path(&name))?;
            output.print(json!({ "deleted": name }), |_: Value| format!("Deleted {name}.\n"))
        }
    }
}
