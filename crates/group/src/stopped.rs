//! The state that a member saves as it stops, with its whole log applied, so that a later release need replay none of that log.
//!
//! It is no snapshot of Raft's, since its last entries may never be committed. Only a conversion reads it, and that takes every entry
//! anyway. It names the last of them, so one that is out of date is never used. Everything here blocks.

use std::path::Path;
use std::{fs, io};

use openraft::EntryPayload;

use crate::Machine;
use crate::data_dir::SNAPSHOT;
use crate::snapshot;
use crate::types::{Batch, Contents, Entry, LogId, Meta};

const FILE: &str = "stopped";

pub(crate) type Look<M> = Box<dyn FnOnce(&M) + Send>;

/// It starts from the snapshot, and not from the running machine, which callers may still be reading. It gives a `look` at the state
/// after one entry.
pub(crate) fn save<M: Machine>(
    folder: &Path,
    entries: Vec<Entry>,
    mut look: Option<(Look<M>, LogId)>,
) -> io::Result<()> {
    let (meta, state) = snapshot::read_if_any(&folder.join(SNAPSHOT)).map_err(io::Error::other)?.unzip();
    let mut meta = meta.unwrap_or_default();
    let applied = meta.last_log_id.map(|it| it.index);
    let mut later = entries.into_iter().filter(|it| Some(it.log_id.index) > applied).peekable();
    if later.peek().is_none() && look.is_none() {
        return Ok(());
    }
    let mut machine = state.map(|state| M::restore(&state)).transpose()?.unwrap_or_default();
    for Entry { log_id, payload } in later {
        look.take_if(|it| it.1 < log_id).into_iter().for_each(|(look, _)| look(&machine));
        meta.last_log_id = Some(log_id);
        if let EntryPayload::Normal(batch) = payload
            && batch != Batch::COMPARE
        {
            match batch.contents::<M>()? {
                Contents::Commands(commands) => commands.into_iter().for_each(|it| drop(machine.apply(it))),
                Contents::State(state) => machine = state,
            }
        }
    }
    look.into_iter().for_each(|(look, _)| look(&machine));
    snapshot::write_to(&folder.join(FILE), &meta, &machine.snapshot()())
}

/// The saved state, if it is whole and ends with this entry.
pub(crate) fn load(folder: &Path, last: Option<LogId>) -> Option<Vec<u8>> {
    let saved = snapshot::read_if_any(&folder.join(FILE));
    let (Meta { last_log_id, .. }, state) = saved.inspect_err(|error| tracing::warn!("{error}")).ok()??;
    (last_log_id == last).then_some(state)
}

/// Gives its room back, once the log is about to go on.
pub(crate) fn discard(folder: &Path) {
    fs::remove_file(folder.join(FILE)).ok();
}
