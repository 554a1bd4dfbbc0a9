//! Decoding what a [`Selection`] has found.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryFutureExt, stream};
use object_store::path::Path;
use tiertrack_query::{Record, SensorNo, Time, Version};
use tiertrack_series::Point;

use crate::object::damaged;
use crate::section::{Block, Keys, Order, Part};
use crate::{Archive, Result, Selection, compute};

/// Blocks that are being fetched or decoded at once.
pub(crate) const BLOCKS_AHEAD: usize = 8;

/// A block that may have wanted readings.
pub(crate) struct Source {
    pub path: Path,
    pub depot: Arc<str>,
    pub block: Block,
    /// Fetched already, if its object may be deleted.
    pub bytes: Option<Bytes>,
    pub order: Option<(Arc<OrderSource>, Keys)>,
}

/// The same for a section's order.
pub(crate) struct OrderSource {
    pub path: Path,
    pub depot: Arc<str>,
    pub order: Arc<Order>,
    pub bytes: Option<Bytes>,
}

impl OrderSource {
    /// The log time of each of the `count` readings that a block has for the sensor at one place, and the fleet of its receipt if that
    /// was another. `bytes` are the order's.
    pub fn log_times(
        &self,
        bytes: &[u8],
        (keys, place): (&Keys, usize),
        count: usize,
    ) -> Result<Vec<(Time, Option<Version>)>> {
        // A batch may be in parts. So this has every reading of the last log time, and whether it is the sensor's.
        let (mut times, mut recent, mut recent_at) = (Vec::new(), Vec::new(), -1);
        self.order.read(&self.path, bytes, |batch| {
            if std::mem::replace(&mut recent_at, batch.logged_at) != batch.logged_at {
                recent.clear();
            }
            let own_among_last = |all: &[bool], count: usize| all.iter().rev().take(count).filter(|it| **it).count();
            let before = recent.len();
            recent.extend(batch.all_sensors().map(|it| it == keys.numbers[place]));
            times.resize(times.len() + own_among_last(&recent, recent.len() - before), (batch.logged_at, None));
            for record in &batch.others {
                if let &Record::TakenUnder { fleet, readings } = record {
                    let own = own_among_last(&std::mem::take(&mut recent), readings as usize);
                    times.iter_mut().rev().take(own).for_each(|it| it.1 = Some(fleet));
                }
            }
            Ok(())
        })?;
        let own = times.get(if place == 0 { keys.earlier as usize } else { 0 }..).and_then(|rest| rest.get(..count));
        own.map(Vec::from).ok_or_else(|| damaged(&self.path, "its log order does not fit its readings"))
    }
}

impl Archive {
    /// A part of an object, unless its `bytes` have been fetched already.
    pub(crate) async fn get_part(&self, path: &Path, part: &Part, bytes: &Option<Bytes>) -> Result<Bytes> {
        match bytes {
            Some(bytes) => Ok(bytes.clone()),
            None => self.get_range(path, part.range()).await,
        }
    }
}

/// A reading, and where it counted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub point: Point,
    standing: Standing,
    /// `None` if an older release archived it.
    pub logged_at: Option<Time>,
    pub fleet: Option<Version>,
    pub depot: Arc<str>,
    pub(crate) number: Option<SensorNo>,
    /// The fleet that its receipt named, if it was logged again under another.
    pub(crate) taken_under: Option<Version>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    AsLogged,
    /// As a depot worked it out after a reset or damage.
    Derived,
    Undated,
}

/// Of two rows with one time and value, the lesser is the better witness. One that is stored again after a restore has version 0 of
/// the fleet, if those roots have forgotten its own.
fn rank(row: &Row) -> impl Ord + use<> {
    (row.standing, row.logged_at, Reverse(row.fleet))
}

/// So many readings of a sensor, which its depot refused for one reason.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rejection {
    /// When the depot made a note of them.
    pub logged_at: Time,
    pub depot: Arc<str>,
    pub reason: u8,
    pub count: u32,
    /// The first and last of their own times, and their least and greatest value.
    pub times: (Time, Time),
    pub values: (i64, i64),
}

impl Rejection {
    /// The times that it bears on: its readings' own, unless no true clock gave them those.
    pub fn dates(&self) -> (Time, Time) {
        dates_of_rejected(self.logged_at, self.times)
    }
}

pub(crate) fn dates_of_rejected(logged_at: Time, (first, last): (Time, Time)) -> (Time, Time) {
    const YEAR_2000: Time = 946_684_800_000;
    let is_possible = YEAR_2000 <= first && first <= last && last <= logged_at.saturating_add(60_000);
    if is_possible { (first, last) } else { (logged_at, logged_at) }
}

impl Selection {
    /// A sensor's readings in the period, in order and each once.
    pub fn readings<'a>(&'a self, sensor: &'a str) -> impl Stream<Item = Result<Vec<Point>>> + 'a {
        self.in_order(sensor, move |source| self.points(source, sensor, self.period.clone()), |point| (*point, ()))
    }

    /// The same, each with where and when it was logged.
    pub fn rows<'a>(&'a self, sensor: &'a str) -> impl Stream<Item = Result<Vec<Row>>> + 'a {
        self.in_order(sensor, move |source| self.rows_in(source, sensor), |row| (row.point, rank(row)))
    }

    /// The readings in any order and perhaps repeated, which takes little memory whatever the objects hold.
    pub fn unsorted<'a>(&'a self, sensor: &'a str) -> impl Stream<Item = Result<Vec<Point>>> + 'a {
        let sources = stream::iter(self.sources_of(sensor));
        sources.map(move |source| self.points(source, sensor, self.period.clone())).buffer_unordered(BLOCKS_AHEAD)
    }

    /// The same, each with where and when it was logged.
    pub fn unsorted_rows<'a>(&'a self, sensor: &'a str) -> impl Stream<Item = Result<Vec<Row>>> + 'a {
        let sources = stream::iter(self.sources_of(sensor));
        sources.map(move |source| self.rows_in(source, sensor)).buffer_unordered(BLOCKS_AHEAD)
    }

    /// The sensor's readings that were refused in the period, or are of it, in the order of that.
    pub async fn rejections(&self, sensor: &str) -> Result<BTreeSet<Rejection>> {
        let mut found = BTreeSet::new();
        for source in self.rejected.get(sensor).into_iter().flatten() {
            let OrderSource { path, depot, order, bytes } = &**source;
            let is_wanted = |number: SensorNo| order.rejected.iter().any(|it| it.number == number && it.name == sensor);
            order.read(path, &self.archive.get_part(path, &order.part, bytes).await?, |batch| {
                for record in &batch.others {
                    if let Record::Rejected { sensor, reason, count, first, last, least, greatest } = *record
                        && is_wanted(sensor)
                    {
                        let (logged_at, times, values) = (batch.logged_at, (first, last), (least, greatest));
                        found.insert(Rejection { logged_at, depot: depot.clone(), reason, count, times, values });
                    }
                }
                Ok(())
            })?;
        }
        found.retain(|it| self.touches(it.dates().0, it.dates().1));
        Ok(found)
    }

    /// Sources are in order of their first times, so all that is before the next one's can be given out.
    fn in_order<'a, T: 'a, R: Ord + 'a, F: Future<Output = Result<Vec<T>>> + 'a>(
        &'a self,
        sensor: &str,
        decode: impl FnMut(&'a Arc<Source>) -> F + 'a,
        key: fn(&T) -> (Point, R),
    ) -> impl Stream<Item = Result<Vec<T>>> + 'a {
        let (sources, mut held) = (self.sources_of(sensor), Vec::new());
        stream::iter(sources).map(decode).buffered(BLOCKS_AHEAD).enumerate().map(move |(place, more)| {
            held.extend(more?);
            held.sort_by_key(key);
            held.dedup_by_key(|it| key(it).0);
            let next = sources.get(place + 1).map_or(i64::MAX, |next| next.block.first);
            let rest = held.split_off(held.partition_point(|it| key(it).0.time < next));
            Ok(std::mem::replace(&mut held, rest))
        })
    }

    /// In order of time.
    pub(crate) async fn points(&self, source: &Arc<Source>, sensor: &str, period: Range<i64>) -> Result<Vec<Point>> {
        let runs = self.runs(source, sensor).await?;
        let mut points = Vec::from_iter(runs.into_iter().flat_map(|run| run.1).filter(|it| period.contains(&it.time)));
        points.sort();
        Ok(points)
    }

    /// For each place that the name has in the block, its readings as they are stored.
    async fn runs(&self, source: &Arc<Source>, sensor: &str) -> Result<Vec<(usize, Vec<Point>)>> {
        let bytes = self.archive.get_part(&source.path, &source.block.part, &source.bytes).await?;
        let (source, sensor) = (source.clone(), sensor.to_owned());
        compute(move || {
            let mut found = Vec::<(usize, Vec<Point>)>::new();
            for run in source.block.decode(&source.path, &bytes, source.order.is_none())? {
                match (run?, found.last_mut()) {
                    ((place, _), _) if source.block.sensors[place] > sensor => break,
                    ((place, _), _) if source.block.sensors[place] < sensor => {}
                    ((place, points), Some(last)) if last.0 == place => last.1.extend(points),
                    (run, _) => found.push(run),
                }
            }
            Ok(found)
        })
        .await
    }

    async fn rows_in(&self, source: &Arc<Source>, sensor: &str) -> Result<Vec<Row>> {
        let (depot, period) = (source.depot.clone(), self.period.clone());
        let Some((from, keys)) = source.order.clone() else {
            let (standing, logged_at, fleet) = (Standing::Undated, None, None);
            let row = |point| Row {
                point,
                standing,
                logged_at,
                fleet,
                depot: depot.clone(),
                number: None,
                taken_under: None,
            };
            return self.points(source, sensor, period).map_ok(|it| it.into_iter().map(row).collect()).await;
        };
        let (runs, bytes) = futures_util::try_join!(
            self.runs(source, sensor),
            self.archive.get_part(&from.path, &from.order.part, &from.bytes)
        )?;
        compute(move || {
            let (order, mut rows) = (&from.order, Vec::new());
            let standing = if order.marks.is_empty() { Standing::Derived } else { Standing::AsLogged };
            for (place, points) in runs {
                let (number, times) = (keys.numbers[place], from.log_times(&bytes, (&keys, place), points.len())?);
                for (point, (time, taken_under)) in
                    points.into_iter().zip(times).filter(|it| period.contains(&it.0.time))
                {
                    let (logged_at, fleet) = (Some(time), order.fleets.at(time));
                    rows.push(Row {
                        point,
                        standing,
                        logged_at,
                        fleet,
                        depot: depot.clone(),
                        number: Some(number),
                        taken_under,
                    });
                }
            }
            Ok(rows)
        })
        .await
    }
}
