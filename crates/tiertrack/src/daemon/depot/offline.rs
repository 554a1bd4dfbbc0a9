//! `tiertrack log`: looks into a depot's folder without changing it, whether or not the depot is running.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use tiertrack_log::{Directory, Reader};
use tiertrack_protocol::depot::{LogOrder, layout_in_note, log_order_in_note};
use tiertrack_query::{Layout, Time};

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
    match command {
        Command::Dump { dir, selection } => {
            let (reader, layout, order) = open(&dir)?;
            let mut out = io::stdout().lock();
            match Csv::new(&reader, &layout, &order, selection)?.try_for_each(|piece| out.write_all(piece?.as_bytes()))
            {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
                outcome => Ok(outcome?),
            }
        }
        Command::Verify { dir } => {
            let (reader, ..) = open(&dir)?;
            let (mut readings, mut times) = (0, None);
            for batch in reader.scan(Time::MIN, Time::MAX)? {
                let batch = batch?;
                readings += batch.readings.len();
                times.get_or_insert((batch.logged_at, 0)).1 = batch.logged_at;
            }
            let span = times.map(|(first, last)| format!(", logged from {first} to {last}")).unwrap_or_default();
            println!("sound: {readings} readings kept of {} ever logged{span}", reader.tip().mark.count);
            for (file, gap) in reader.damaged_gaps()?.into_iter().filter(|(_, gap)| gap.after < gap.to) {
                println!("{file} was damaged, and lacks the readings logged from {} to {}", gap.after + 1, gap.to);
            }
            Ok(())
        }
    }
}

fn open(dir: &Path) -> anyhow::Result<(Reader, Arc<Layout>, LogOrder)> {
    let open = || {
        let reader = Reader::open(Arc::new(Directory::inspect(dir)?))?;
        let note = reader.note()?;
        anyhow::ensure!(note.is_some() || reader.tip().mark.count > 0, "there is no log here");
        let order = note.as_deref().map(log_order_in_note).transpose()?.unwrap_or_default();
        Ok((reader, note.as_deref().map(layout_in_note).transpose()?.unwrap_or_default(), order))
    };
    open().with_context(|| format!("cannot read {}", dir.display()))
}
