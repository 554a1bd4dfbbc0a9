//! How far the archive has each depot's log. A read of an old period opens no new object, and so learns less than that by itself.

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use tiertrack_query::{Mark, Time};

use crate::names::{INCOMING, owner, segment};
use crate::store::{REQUESTS, unless_gone};
use crate::{Archive, Error, Result, Selection};

impl Archive {
    /// For the depots in each hub's newest object. Any read that begins afterwards has their logs up to these log times and marks.
    pub async fn newest_log_ends(&self) -> Result<BTreeMap<String, (Time, Option<Mark>)>> {
        let mut objects = self.objects(INCOMING).await?;
        objects.sort_by_key(|it| *it.1.logged.end());
        let newest = BTreeMap::from_iter(objects.iter().map(|it| (owner(&it.0.location), &it.0)));
        let index_of = async |meta| match unless_gone(self.get_index(meta).await) {
            Err(Error::Damaged { .. }) => Ok(Vec::new()),
            index => index.map(|it| it.unwrap_or_default().0),
        };
        let sections: Vec<_> = stream::iter(newest.into_values()).map(index_of).buffered(REQUESTS).try_concat().await?;
        let mut found = BTreeMap::new();
        for section in sections {
            let end = (section.coverage.known_to(), section.order.and_then(|it| it.marks.last().copied()));
            found.entry(section.depot).and_modify(|known| *known = end.max(*known)).or_insert(end);
        }
        Ok(found)
    }
}

impl Selection {
    /// By depot, the log time up to which it has the log.
    pub fn read_to(&self) -> impl Iterator<Item = (&str, Time)> {
        self.coverage().map(|(depot, _)| (depot, self.archived_to.get(&segment(depot)).copied().unwrap_or(-1)))
    }
}
