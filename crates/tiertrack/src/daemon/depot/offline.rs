//! `tiertrack log`: looks into a depot's folder without changing it, whether or not the depot is running.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use tiertrack_depot::{layout_in_note, pending_in};
use tiertrack_log::{Directory, DiskLog, Reader};
use tiertrack_query::{Layout, Log, Time};
use tracing::subscriber::{NoSubscriber, set_default};

use super::csv::{Csv, Selection};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the readings as CSV.
    Dump {
        /// The depot's --data folder.
        dir: PathBuf,
        #[command(flatten)]
        selection: Selection,
    },
    /// Send a depot the readings that `dump` printed. Those that it has already are duplicates.
    Send {
        /// A file with the output of `dump`.
        file: PathBuf,
        #[command(flatten)]
        client: crate::cli::operator::ClientArgs,
    },
    /// Read every segment, and name the file and offset of any damage.
    Verify {
        /// The depot's --data folder.
        dir: PathBuf,
    },
}

pub fn run(command: Command) -> anyhow::Result<()> {
    // What a draft logs about its repairs is not true of the folder.
    let _quiet = set_default(NoSubscriber::new());
    match command {
        Command::Dump { dir, selection } => {
            let mut log = draft(&dir)?;
            let layout = describe(&dir, &log.reader())?;
            // Damage is dealt with first, since that can change what comes just before it.
            let pending = loop {
                let csv = Csv::new(&log.reader(), &layout, selection.clone());
                match csv.and_then(|mut csv| csv.try_for_each(|it| it.map(drop))).and_then(|()| pending_in(&log)) {
                    Err(error) if log.recover(&error)? => {}
                    outcome => break outcome?,
                }
            };
            let reader = log.reader();
            new_damage(&dir, &reader)?
                .iter()
                .for_each(|file| eprintln!("{file} is damaged. What can be saved of it is shown."));
            absences(&log)?.iter().for_each(|absence| eprintln!("{absence}"));
            let mut out = io::stdout().lock();
            let left = log.branches().into_iter().map(|id| log.branch(id)).collect::<io::Result<Vec<_>>>()?.concat();
            let (from, to) = selection.log_times();
            let left = left.iter().filter(|batch| from <= batch.logged_at);
            let left = left.flat_map(|batch| batch.counted().map(|reading| (batch.logged_at, reading)));
            // A pending reading has yet to get the log time that it will count at, so no `from` is too late for it.
            let more = Vec::from_iter(left.chain(pending).filter(|row| row.0 <= to));
            match Csv::followed_by(&reader, more, &layout, selection)?
                .try_for_each(|piece| out.write_all(piece?.as_bytes()))
            {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
                outcome => Ok(outcome?),
            }
        }
        Command::Send { file, client } => {
            anyhow::ensure!(
                client.url.is_some() && client.network.is_none(),
                "give the depot's own address with --url"
            );
            super::sending::send(&file, &client.connect()?.for_depot())
        }
        Command::Verify { dir } => {
            // This comes first, so that a running depot cannot give it more than the segments have.
            let mended = draft(&dir).and_then(|log| Ok((log.reader(), absences(&log)?)));
            let reader = Directory::inspect(&dir).and_then(|folder| Reader::open(Arc::new(folder)));
            let reader = reader.with_context(|| cannot_read(&dir))?;
            describe(&dir, &reader)?;
            let (mut readings, mut times) = (0, None);
            for batch in reader.scan(Time::MIN, Time::MAX)? {
                let batch = batch?;
                readings += batch.counted().count();
                times.get_or_insert((batch.logged_at, 0)).1 = batch.logged_at;
            }
            reader.verify_end()?;
            let (mended, absences) = mended?;
            let damaged = new_damage(&dir, &mended)?;
            anyhow::ensure!(damaged.is_empty(), "{} is damaged at its end", damaged.join(", "));
            let span = times.map(|(first, last)| format!(", logged from {first} to {last}")).unwrap_or_default();
            println!("sound: {readings} readings kept{span}");
            if let more @ 1.. = mended.tip().readings().saturating_sub(reader.tip().readings()) {
                println!("{more} more are only in a mirror, as they can be in a copy of a running depot's folder");
            }
            absences.iter().for_each(|absence| println!("{absence}"));
            Ok(())
        }
    }
}

/// A sentence for each part of the log that is not in its place.
fn absences(log: &DiskLog) -> io::Result<Vec<String>> {
    let mut absences = Vec::new();
    for gap in log.gaps() {
        let cause =
            if log.damaged_files() > 0 { "damaged, trimmed or never fetched" } else { "trimmed or never fetched" };
        absences.push(format!(
            "This folder lacks what was logged from {} to {}: it was {cause}.",
            gap.after + 1,
            gap.to
        ));
    }
    for cut in log.cuts() {
        let to = if cut.is_open { "the end".to_owned() } else { cut.to.to_string() };
        absences.push(format!("Damage has taken what was logged from {} to {to}.", cut.after + 1));
    }
    let lost = log.tip().facts.lost.iter();
    absences.extend(lost.map(|(from, to)| format!("Damage has taken what was logged from {from} to {to}.")));
    if !log.branches().is_empty() {
        absences.push("Some readings wait to be logged again. A dump has them last, and may have them twice.".into());
    }
    if let count @ 1.. = log.tip().facts.pending.count() {
        absences.push(format!("{count} readings are pending, and do not count yet. A dump has them last."));
    }
    Ok(absences)
}

fn cannot_read(dir: &Path) -> String {
    format!("cannot read {}", dir.display())
}

fn draft(dir: &Path) -> anyhow::Result<DiskLog> {
    Directory::inspect(dir).and_then(|folder| DiskLog::draft(Arc::new(folder))).with_context(|| cannot_read(dir))
}

/// The files that a draft has set aside, and that the depot has not.
fn new_damage(dir: &Path, draft: &Reader) -> io::Result<Vec<String>> {
    Ok(draft.damaged_files()?.into_iter().filter(|file| !dir.join(format!("{file}.damaged")).exists()).collect())
}

fn describe(dir: &Path, reader: &Reader) -> anyhow::Result<Arc<Layout>> {
    let describe = || {
        let note = reader.note()?;
        let note = note.as_deref().map(tiertrack_migrate::depot::note).transpose()?.flatten().or(note);
        anyhow::ensure!(note.is_some() || reader.tip().mark.count > 0, "there is no log here");
        Ok(note.as_deref().map(layout_in_note).transpose()?.unwrap_or_default())
    };
    describe().with_context(|| cannot_read(dir))
}
