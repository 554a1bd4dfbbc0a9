//! `tiertrack token`.

use anyhow::bail;
use clap::{Subcommand, ValueEnum};
use serde_json::{from_value, to_value};
use tiertrack_protocol::Role;

use super::audit::Why;
use super::{ClientArgs, label};
use crate::daemon::root::api::access::{NewToken, Secret, TokenList};
use crate::utc::rfc3339;

#[derive(Subcommand)]
pub enum Command {
    /// Make a token and print it. It cannot be shown again.
    Create {
        /// Who or what it is for. The audit log uses this name.
        name: String,
        #[arg(long)]
        role: RoleName,
        /// The depot that a `send` token is good at.
        #[arg(long, required_if_eq("role", "send"))]
        depot: Option<String>,
        /// Let it see only the sensors that have this label. They must have every label that is named, with any of the texts that it is given.
        #[arg(long, value_name = "LABEL=TEXT", value_parser = label)]
        only: Vec<(String, String)>,
        /// How long it lasts, such as 12h or 90d. By default, until it is revoked.
        #[arg(long, value_name = "DURATION")]
        expires: Option<String>,
        #[command(flatten)]
        why: Why,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// List the tokens' names and roles.
    List {
        // Gives output that a program can parse. Off because people read tables more easily. Turn it on in scripts. No
        // gain was measured, and the journal has no entry for it.
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// Revoke a token, at the roots at once and at each depot when it next hears from them.
    Revoke {
        name: String,
        #[command(flatten)]
        why: Why,
        #[command(flatten)]
        client: ClientArgs,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum RoleName {
    /// Send readings to one depot, and read its log.
    Send,
    /// Read answers, queries, status and depots' logs.
    View,
    /// Read, and acknowledge excursions. With --only, also add and end maintenance of those sensors.
    Acknowledge,
    /// Read, and read the audit log too.
    Audit,
    /// Do anything.
    Admin,
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Create { name, role, depot, only, expires, why, client } => {
            let role = match (role, depot) {
                (RoleName::Send, Some(depot)) => Role::Send(depot),
                (RoleName::View, None) => Role::View,
                (RoleName::Acknowledge, None) => Role::Acknowledge,
                (RoleName::Audit, None) => Role::Audit,
                (RoleName::Admin, None) => Role::Admin,
                _ => bail!("--depot goes with --role send, and with no other"),
            };
            let asked = to_value(NewToken { name, role, only: only.into_iter().collect(), expires })?;
            let Secret { token, warnings } =
                from_value(client.connect()?.because(why.reason).post("/api/v1/tokens", &asked)?)?;
            warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
            println!("{token}");
        }
        Command::List { json: true, client } => println!("{}", client.connect()?.get("/api/v1/tokens")?),
        Command::List { json: false, client } => {
            let TokenList { tokens } = from_value(client.connect()?.get("/api/v1/tokens")?)?;
            let width = tokens.iter().map(|token| token.name.len()).max().unwrap_or(0);
            for token in tokens {
                let role = match token.role {
                    Role::Send(depot) => format!("send to {depot}"),
                    other => other.name().into(),
                };
                let only = if token.only.is_all() { String::new() } else { format!(", only {}", token.only) };
                let until = token.ends_at.map(|end| format!(", until {}", rfc3339(end))).unwrap_or_default();
                println!("{:width$}  {role}{only}{until}", token.name);
            }
        }
        Command::Revoke { name, why, client } => {
            client.connect()?.because(why.reason).delete(&format!("/api/v1/tokens/{name}"))?;
            println!("revoked {name}");
        }
    }
    Ok(())
}
