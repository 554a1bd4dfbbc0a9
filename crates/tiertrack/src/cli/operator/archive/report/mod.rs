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
use tiertrack_query::{Millis, Time, Version};

use self::eras::{Life, keeps_columns};
use self::excursions::Sight;
use self::section::{Section, Sources};
use self::subject::{Sensor, Subject};
use super::asker::{Asker, Refusal};
use super::unarchived::{Meant, Start};
use super::{ArchiveArgs, LocalPeriod, NamedZone, Period, block_on, homes, lacks};
use crate::cli::operator::ClientArgs;
use crate::cli::operator::text::spinner;
use crate::clock;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    asked: Asked,
    #[command(flatten)]
    archive: ArchiveArgs,
    /// The file to write. Without it, the report goes to standard output.
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(clap::Args)]
pub struct Asked {
    #[command(flatten)]
    subject: Subject,
    #[command(flatten)]
    period: LocalPeriod,
    /// The longest wait between readings that is not a gap. Without it, twice the sensor's period and 10 s.
    #[arg(long, value_name = "DURATION", value_parser = tiertrack_query::typed_duration)]
    gap: Option<Duration>,
}

struct Report {
    title: String,
    archive: String,
    period: Range<Time>,
    zone: NamedZone,
    made_at: Time,
    sections: Vec<Section>,
    /// Some readings have the labels of a migration, since an older release archived them.
    is_migrated: bool,
    /// What it lacks, beside what its sections say.
    lacks: Vec<String>,
    /// The labels of the token that the excursions were looked up with.
    only: Selector,
}

pub fn run(Args { asked, archive, output, client }: Args) -> anyhow::Result<()> {
    let page = page(asked, &archive.asker(client.connect_if_named()?)?)?;
    match output {
        Some(path) => fs::write(&path, page).with_context(|| format!("cannot write {}", path.display())),
        None => Ok(io::stdout().write_all(page.as_bytes())?),
    }
}

pub fn page(Asked { subject, period, gap }: Asked, asker: &Asker) -> anyhow::Result<String> {
    let subject = subject.with_one_depot()?.within(asker.only());
    let (zone, period, made_at) = (period.zone.clone(), period.read()?, clock::now().wall.to_time());
    let asked = Period { to: period.to.or(Some(made_at)), ..period }.range()?;
    let gap = gap.map(|gap| gap.as_millis() as Millis);
    let sight = asker.root.as_ref().map(Sight::of).transpose().context("cannot get the excursions from the root")?;
    let sight = sight.unwrap_or_default();
    let (opened, (homes, failure)) = (&asker.archive, homes(asker, subject.sensors_without_fleet()));
    let in_fleet = Vec::from_iter(homes.keys().cloned());
    let waiting = spinner("Reading the archive");
    let report = block_on(async {
        let (stored, begun) = (opened.stored_versions().await?, Start::note(asker).await?);
        let (selection, lives) = subject.select(opened, asked.clone(), gap, homes).await?;
        let selection = selection.with_later_losses().await;
        let none_fits = || Refusal::NotFound(format!("no sensor fits: {subject}"));
        let is_known = |life: &Life| {
            let Sensor { name, labels, .. } = &life.guises[0];
            !labels.is_empty() || in_fleet.contains(name) || selection.coverage_of(name).next().is_some()
        };
        // The roots have it under the token's labels, and the archive has yet to hear of that.
        let is_unheard_of = |name: &String| !lives.iter().any(|life| life.guises[0].name == *name);
        ensure!(!in_fleet.iter().any(is_unheard_of), Refusal::unknown_labels());
        if !(asker.is_at_terminal() || lives.iter().any(is_known)) {
            return Err(failure.map_or(none_fits().into(), Into::into));
        }
        let start = period.from.or(selection.first_time());
        let fix = "the archive has no such readings; give --from to report that as a gap";
        let period = start.ok_or_else(|| Refusal::Mistaken(fix.into()))?..asked.end;
        let is_narrow = subject.is_by_name() || subject.depot.is_some();
        let depots = is_narrow.then(|| selection.coverage().map(|it| it.0).collect());
        let unlabelled = stored.lack(&opened.logged_versions(depots, &period).await?);
        let remark_on_labels = lacks::tell_of_labels(asker, &unlabelled)?;
        let sensors = lives.iter().map(|it| &*it.guises[0].name).collect();
        let chosen_in = (!subject.is_by_name()).then(|| stored.newest().unwrap_or(Version::MAX));
        let mut unread = begun.ask(asker, Meant { sensors, chosen_in }, &period, selection.read_to());
        unread.keep_depots(|depot| subject.has_depot(depot));
        let (mut sections, mut is_migrated) = (Vec::new(), false);
        let aftermath = selection.aftermath().await?;
        let may_lack_column = lives.iter().any(Life::is_retired) && !keeps_columns(opened, &sight.only).await?;
        let sources = Sources {
            asker,
            selection: &selection,
            aftermath: &aftermath,
            unread: &unread,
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
        ensure!(!sections.is_empty(), none_fits());
        // The words are the same for a sensor that is another's, and for one that does not exist.
        let left_out = subject.sensors.iter().filter(|name| !sections.iter().any(|it| it.sensor.name == **name));
        let left_out =
            left_out.map(|name| format!("There is no sensor named {name} with {} in that period.", asker.only()));
        let remarks = Vec::from_iter(left_out.chain(unread.remarks(|_, _| false)));
        remarks.iter().for_each(|remark| asker.lack(remark));
        Ok(Report {
            title: subject.to_string(),
            archive: if asker.is_at_terminal() { asker.location.to_string() } else { "the archive".into() },
            period,
            zone,
            made_at,
            sections,
            is_migrated,
            lacks: remark_on_labels.into_iter().chain(remarks).collect(),
            only: sight.only.clone(),
        })
    })?;
    drop(waiting);
    if let Some(why) = report.sections.iter().find_map(|it| it.why_fewer.as_ref()) {
        asker.lack(format!("Some excursions may be missing, since {why}."));
    }
    Ok(html::page(&report).into_string())
}
