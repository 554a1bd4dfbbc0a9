//! `tiertrack report`: one printable HTML file for an auditor, made from the archive.
//!
//! It must never make missing data look like compliance. So a sensor with no readings is listed, so is every gap and every
//! reading that was rejected, and where excursions were not looked up, or not all of them, it says so.

mod chart;
mod eras;
mod excursions;
mod figures;
mod html;
mod notes;
mod rejected;
mod section;
mod subject;

use std::fs;
use std::io::{self, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use tiertrack_protocol::Selector;
use tiertrack_query::{Millis, Time};

use self::eras::{Life, keeps_columns};
use self::excursions::Sight;
use self::section::{Section, Sources};
use self::subject::Subject;
use super::{ArchiveArgs, Period, block_on, homes};
use crate::cli::operator::ClientArgs;
use crate::cli::operator::text::spinner;
use crate::clock;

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
    remark_on_labels: Option<String>,
    /// The labels of the token that the excursions were looked up with.
    only: Selector,
}

pub fn run(Args { subject, archive, period, gap, output, client }: Args) -> anyhow::Result<()> {
    let subject = subject.with_one_depot()?;
    let (root, made_at) = (client.connect_if_named()?, clock::now().wall.to_time());
    let asked = Period { to: period.to.or(Some(made_at)), ..period }.range()?;
    let gap = gap.map(|gap| gap.as_millis() as Millis);
    let sight = root.as_ref().map(Sight::of).transpose().context("cannot get the excursions from the root")?;
    let sight = sight.unwrap_or_default();
    let homes = homes(root.as_ref(), subject.sensors_without_fleet());
    let opened = archive.open(root.as_ref())?;
    let waiting = spinner("Reading the archive");
    let report = block_on(async {
        let stored = opened.stored_versions().await?;
        let (selection, lives) = subject.select(&opened, asked.clone(), gap, homes).await?;
        let selection = selection.with_later_losses().await;
        let start = period.from.or(selection.first_time());
        let period = start.context("the archive has no such readings; give --from to report that as a gap")?..asked.end;
        let is_narrow = subject.is_by_name() || subject.depot.is_some();
        let depots = is_narrow.then(|| selection.coverage().map(|it| it.0).collect());
        let unlabelled = stored.lack(&opened.logged_versions(depots, &period).await?);
        let remark_on_labels = super::shortfalls::remark_on_labels(&unlabelled).inspect(|it| eprintln!("{it}"));
        let (mut sections, mut is_migrated) = (Vec::new(), false);
        let aftermath = selection.aftermath().await?;
        let may_lack_column = lives.iter().any(Life::is_retired) && !keeps_columns(&opened, &sight.only).await?;
        let sources = Sources {
            archive: &opened,
            selection: &selection,
            aftermath: &aftermath,
            root: root.as_ref(),
            sight: &sight,
            subject: &subject,
            period: &period,
            made_at,
            may_lack_column,
        };
        for life in lives {
            let (shares, has_migrated) = life.shares(&selection, &subject, &period, gap).await?;
            is_migrated |= has_migrated;
            for share in shares {
                let is_expected = !share.withheld.is_empty() || subject.expects(&life, &share.span());
                let section = sources.section(&life, share).await?;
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
            remark_on_labels,
            only: sight.only.clone(),
        })
    })?;
    drop(waiting);
    if let Some(why) = report.sections.iter().find_map(|it| it.why_fewer.as_ref()) {
        eprintln!("Some excursions may be missing, since {why}.");
    }
    let page = html::page(&report).into_string();
    match output {
        Some(path) => fs::write(&path, page).with_context(|| format!("cannot write {}", path.display())),
        None => Ok(io::stdout().write_all(page.as_bytes())?),
    }
}
