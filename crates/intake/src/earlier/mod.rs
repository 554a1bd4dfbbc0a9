//! Takes up what releases 0.4.0 and 0.5.0 kept of messages in files beside the log, and deletes those.
//!
//! Each file goes only once the log or the inbox has all that it said. To take one up twice is harmless.

mod stamps;
mod strangers;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use tiertrack_depot::{Depot, IntakeError};
use tiertrack_protocol::Now;
use tiertrack_query::{Log, Time};

use crate::broker::former;
use crate::inbox::Inbox;
use crate::{Files, side_file};

/// Which sensors' readings an earlier release dated, and between which times. They are too many to be stamped.
const UNDATED: &str = "undated-before-0.6";

pub struct Leftovers {
    files: Arc<dyn Files>,
    has_strangers: bool,
    /// They wait for the first config of this release.
    lacks_times: bool,
    has_stamps: bool,
}

impl Leftovers {
    pub fn find<L: Log>(files: &Arc<dyn Files>, depot: &mut Depot<L>, now: Now) -> io::Result<Leftovers> {
        let names = files.list()?;
        let has_any = |wanted: &[&str]| names.iter().any(|name| wanted.contains(&name.as_str()));
        let undated = undated(&**files, depot.date(now).max(depot.log().tip().newest().unwrap_or(0) + 1))?;
        depot.note_undated_before_stamps(undated);
        stamps::carry_over_session(&**files)?;
        Ok(Leftovers {
            files: files.clone(),
            has_strangers: has_any(&strangers::FILES),
            lacks_times: false,
            has_stamps: has_any(&stamps::FILES),
        })
    }

    pub fn move_to_inbox<L: Log>(&mut self, inbox: &mut Inbox, depot: &Depot<L>) -> io::Result<()> {
        let layout =
            depot.layout().filter(|it| self.has_strangers && !(self.lacks_times && it.history.applied.is_empty()));
        if let Some(layout) = layout {
            self.lacks_times = !strangers::move_to(inbox, &*self.files, layout)?;
            if self.lacks_times {
                return Ok(());
            }
            strangers::FILES.iter().try_for_each(|name| self.files.remove(name))?;
            self.has_strangers = false;
        }
        Ok(())
    }

    /// No message may be taken until this has worked.
    pub fn move_to_log<L: Log>(&mut self, depot: &mut Depot<L>, now: Now) -> Result<(), IntakeError> {
        if self.has_stamps {
            depot.log_stamps(now, &stamps::read(&*self.files, depot)?)?;
            stamps::FILES.iter().try_for_each(|name| self.files.remove(name))?;
            self.has_stamps = false;
        }
        Ok(())
    }
}

/// The sound lines of a file.
fn records<T: DeserializeOwned>(files: &dyn Files, name: &str) -> io::Result<Vec<T>> {
    Ok(side_file::decode(&files.read(name)?.unwrap_or_default()).flatten().collect())
}

/// The first call fixes where the earlier release's readings end.
fn undated(files: &dyn Files, end: Time) -> io::Result<Vec<(String, Range<Time>)>> {
    #[derive(Default, Deserialize)]
    struct OfBroker {
        #[serde(default)]
        undated_since: BTreeMap<String, Time>,
    }
    let mut all = records(files, UNDATED)?;
    if all.is_empty() {
        let of_webhooks = BTreeMap::<String, Option<Time>>::from_iter(records(files, "undated")?);
        let of_broker = former::read::<OfBroker>(files)?.unwrap_or_default().undated_since;
        let since = of_webhooks.into_iter().filter_map(|(name, since)| Some((name, since?))).chain(of_broker);
        all.extend(since.map(|(name, since)| (name, since..end)));
        let saved = if all.is_empty() { Ok(()) } else { files.replace(UNDATED, &side_file::encode(&all)) };
        let has_old = files.read("undated")?.is_some();
        if let Err(error) = saved.and_then(|()| if has_old { files.remove("undated") } else { Ok(()) }) {
            tracing::warn!("cannot save which sensors sent no times: {error}");
        }
    }
    Ok(all)
}
