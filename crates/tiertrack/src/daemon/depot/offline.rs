//! `tiertrack log`: looks into a depot's folder without changing it, whether or not the depot is running.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use tiertrack_depot::layout_in_note;
use tiertrack_log::{Directory, DiskLog, Reader};
use tiertrack_query::{Gap, Layout, Log, Time};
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
            while let Err(error) = Csv::new(&log.reader(), &layout, selection.clone())
                .and_then(|mut csv| csv.try_for_each(|piece| piece.map(drop)))
            {
                if !log.recover(&error)? {
                    return Err(error.into());
                }
            }
            let reader = log.reader();
            new_damage(&dir, &reader)?
                .iter()
                .for_each(|file| eprintln!("{file} is damaged. What can be saved of it is shown."));
            // A gap at the start may only have been trimmed.
            let damaged = reader.damaged_gaps()?;
            let is_damage = |gap: &Gap| gap.after >= 0 || damaged.iter().any(|(_, it)| it.after < 0 && it.to >= 0);
            for gap in log.gaps().into_iter().filter(is_damage).chain(log.cut_ends()) {
                eprintln!("Damage has taken what was logged from {} to {}.", gap.after + 1, gap.to);
            }
            let mut out = io::stdout().lock();
            match Csv::new(&reader, &layout, selection)?.try_for_each(|piece| out.write_all(piece?.as_bytes())) {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
                outcome => Ok(outcome?),
            }
        }
        Command::Verify { dir } => {
            // This comes first, so that a running depot cannot give it more than the segments have.
            let mended = draft(&dir).map(|log| (log.reader(), log.cut_ends()));
            let reader = Directory::inspect(&dir).and_then(|folder| Reader::open(Arc::new(folder)));
            let reader = reader.with_context(|| cannot_read(&dir))?;
            describe(&dir, &reader)?;
            let (mut readings, mut times) = (0, None);
            for batch in reader.scan(Time::MIN, Time::MAX)? {
                let batch = batch?;
                readings += batch.readings.len();
                times.get_or_insert((batch.logged_at, 0)).1 = batch.logged_at;
            }
            reader.verify_end()?;
            let (mended, cuts) = mended?;
            let damaged = new_damage(&dir, &mended)?;
            anyhow::ensure!(damaged.is_empty(), "{} is damaged at its end", damaged.join(", "));
            let span = times.map(|(first, last)| format!(", logged from {first} to {last}")).unwrap_or_default();
            println!("sound: {readings} readings kept of {} ever logged{span}", reader.tip().readings());
            if let more @ 1.. = mended.tip().readings().saturating_sub(reader.tip().readings()) {
                println!("{more} more are only in a mirror, as they can be in a copy of a running depot's folder");
            }
            for (file, gap) in reader.damaged_gaps()?.into_iter().filter(|(_, gap)| gap.after < gap.to) {
                println!("{file} was damaged, and lacks the readings logged from {} to {}", gap.after + 1, gap.to);
            }
            for gap in cuts {
                println!("its end was once lost, with any readings logged from {} to {}", gap.after + 1, gap.to);
            }
            Ok(())
        }
    }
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
