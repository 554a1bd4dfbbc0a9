//! How far a depot is archived, if its log is ahead. Its log times then run past readings that it has yet to take.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use tiertrack_query::Time;
use tiertrack_series::{Dated, Ranges};

use crate::names::{AHEAD, folder};
use crate::store::REQUESTS;
use crate::{Archive, Coverage, Result};

/// A log that is ahead loses one part in so many of the time that passes.
const SLEW: Time = 20;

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

    /// A log time that no depot was past at this date.
    pub fn log_time_of(&self, date: Time) -> Time {
        let leads = self.0.values().flatten().filter(is_dated).map(|it| (it.0 - it.1, it.1.abs_diff(date)));
        let near = leads.filter(|&(lead, apart)| lead > 0 && apart / SLEW as u64 <= lead as u64);
        date.saturating_add(near.map(|it| it.0).max().unwrap_or(0))
    }

    /// Has a depot's coverage show what is lost or missing at its dates too. It must have every object that was logged from the start
    /// of the period to [`Leads::log_time_of`] its end.
    pub fn date_faults(&self, depot: &str, coverage: &mut Coverage, period: &Range<Time>, known_to: Time) {
        let Some(pieces) = self.0.get(depot) else { return };
        let dated = |times: &Ranges| Ranges::from_iter(times.iter().map(|it| dates_around(pieces, it)));
        let seen = Ranges::of(period.start - 1, known_to.min(self.log_time_of(period.end) - 1));
        let (lost, missing) = (dated(&coverage.lost), dated(&seen.without(&coverage.all())));
        coverage.kept = coverage.kept.without(&lost).without(&missing);
        coverage.lost = coverage.lost.union(&lost);
    }
}

/// A hub writes zero for a piece that it cannot date.
fn is_dated(piece: &&(Time, Time)) -> bool {
    piece.1 > 0
}

/// Two dates that enclose a stretch of a log. They are its own times if the log was not ahead.
fn dates_around(pieces: &BTreeSet<(Time, Time)>, (after, to): (Time, Time)) -> (Time, Time) {
    let next = |time| pieces.range((time, Time::MAX)..).find(is_dated);
    let before = pieces.range(..=(after, Time::MAX)).rfind(is_dated);
    let forwards = before.map(|&(end, date)| date + (after - end) + (after - end) / SLEW).filter(|&it| it < after);
    // The lead may have begun within the same piece.
    let backwards = next(after).filter(|it| it.1 < after).map(|&(end, date)| date - (end - after) * SLEW / (SLEW - 1));
    let first = forwards.into_iter().chain(backwards).min().map_or(after, |it| it.max(before.map_or(-1, |it| it.1)));
    (first, next(to).map(|it| it.1).filter(|&date| date > first).map_or(to, |date| date.min(to)))
}

impl Archive {
    /// Call before those pieces are stored, so that no reader finds one without its date.
    pub async fn store_dates(&self, dates: &[Dated]) -> Result<()> {
        self.check_folder().await?;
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
