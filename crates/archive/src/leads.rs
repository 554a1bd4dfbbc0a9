//! How far a depot is archived, if its log is ahead. Its log times then run past readings that it has yet to take.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use tiertrack_query::Time;
use tiertrack_series::Dated;

use crate::names::{AHEAD, folder};
use crate::store::REQUESTS;
use crate::{Archive, Result};

/// By depot's segment, the last log time and the date of each piece that was ahead.
#[derive(Default)]
pub(crate) struct Leads(BTreeMap<String, BTreeSet<(Time, Time)>>);

impl Leads {
    fn note(&mut self, path: &Path) -> Option<()> {
        let [AHEAD, depot, name] = path.as_ref().split('/').collect::<Vec<_>>()[..] else { return None };
        let (log_time, date) = name.split_once('_')?;
        self.0.entry(depot.into()).or_default().insert((log_time.parse().ok()?, date.parse().ok()?));
        Some(())
    }

    /// The date of the log time that a depot is archived to, if that is ahead.
    pub fn date_of(&self, depot: &str, log_time: Time) -> Option<Time> {
        let (own, end) = (self.0.get(depot)?, (log_time, Time::MAX));
        own.range((log_time, Time::MIN)..=end).next()?;
        own.range(..=end).map(|it| it.1.min(log_time)).max()
    }
}

impl Archive {
    /// Call before those pieces are stored, so that no reader finds one without its date.
    pub async fn store_dates(&self, dates: &[Dated]) -> Result<()> {
        self.check_folder()?;
        let path = |it: &Dated| folder(AHEAD, &it.depot).join(format!("{:013}_{:013}", it.log_time, it.date));
        let paths = Vec::from_iter(dates.iter().map(path));
        stream::iter(&paths).map(|path| self.put(path, Bytes::new())).buffer_unordered(REQUESTS / 4).try_collect().await
    }

    /// Call after the newest objects have been listed.
    pub(crate) async fn leads(&self, folders: Vec<Path>) -> Result<Leads> {
        let mut leads = Leads::default();
        for meta in self.list_all(folders).await? {
            leads.note(&meta.location);
        }
        Ok(leads)
    }
}
