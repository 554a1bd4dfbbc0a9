//! `tiertrack archive verify`.

use std::collections::BTreeMap;
use std::io::{self, Write};

use anyhow::ensure;
use tiertrack_archive::{Archive, Problem};
use tiertrack_query::Time;

use super::{ArchiveArgs, STATUS, block_on, stretch};
use crate::cli::operator::ClientArgs;
use crate::cli::operator::text::spinner;
use crate::client::Client;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    archive: ArchiveArgs,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(Args { archive: ArchiveArgs { archive, signers }, client }: Args) -> anyhow::Result<()> {
    let root = client.connect_if_named()?;
    let expected = root.as_ref().map(archived_to).transpose()?;
    let archive = signers.guard(Archive::open(&archive)?, root.as_ref().map(|root| root.get(STATUS)).transpose()?)?;
    let waiting = spinner("Reading the archive");
    let nothing = BTreeMap::new();
    let findings = block_on(async { Ok(archive.verify(expected.as_ref().unwrap_or(&nothing)).await?) })?;
    drop(waiting);

    let mut out = io::stdout().lock();
    for problem in &findings.problems {
        match problem {
            Problem::Unreadable(error) => writeln!(out, "Damaged: {error}"),
            Problem::Hole { depot, after, to } => {
                writeln!(out, "Missing: no sound object has what {depot} logged {}", stretch((*after, *to)))
            }
            Problem::Unmarked(marker) => writeln!(out, "Missing: {marker}. An empty object of that name restores it"),
            Problem::Empty(folder) => writeln!(out, "Missing: every object in {folder}"),
            Problem::Unsigned { name, depot } => {
                writeln!(
                    out,
                    "Not signed: {name} has records that {depot} did not sign, unless under an earlier authority"
                )
            }
            Problem::Omitted { depot, by } => {
                writeln!(out, "Taken out: no object has the last records that {depot} logged {}", stretch((-1, *by)))
            }
            Problem::Unlabelled { depot, after, to } => {
                writeln!(out, "Missing: the change of fleet under which {depot} logged {}", stretch((*after, *to)))
            }
            Problem::SetAside(name) => {
                writeln!(out, "Set aside: {name} has a part that no honest depot sent. Revoke that key, and delete it")
            }
        }?;
    }
    for (depot, coverage) in &findings.depots {
        for lost in coverage.lost.iter() {
            writeln!(out, "Never archived: {depot} lost what it logged {} before it could send it", stretch(lost))?;
        }
    }
    let (objects, bytes, readings, depots) = (findings.objects, findings.bytes, findings.readings, &findings.depots);
    writeln!(out, "Checked {objects} objects of {bytes} bytes, with {readings} readings of {} depots.", depots.len())?;
    if expected.is_none() {
        eprintln!("The newest objects could be missing without a trace. Give --url or --network to check for that.");
    }
    if root.is_none() && !signers.names_an_authority() {
        eprintln!("No signature has been checked. Give a root, or --ca, to find readings that a hub has forged.");
    }
    ensure!(findings.problems.is_empty(), "the archive is damaged or incomplete");
    Ok(())
}

/// How far the root says that each depot is archived, retired ones included.
fn archived_to(root: &Client) -> anyhow::Result<BTreeMap<String, Time>> {
    let answers = root.get("/api/v1/answers")?;
    let sources = ["sources", "retired"].into_iter().filter_map(|list| answers[list].as_array()).flatten();
    Ok(sources.filter_map(|it| Some((it["depot"].as_str()?.into(), it["archived_to"].as_i64()?))).collect())
}
