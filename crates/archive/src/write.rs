//! Storing pieces of a hub's depots' logs. It all goes in one object, since a store charges for each write.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use tiertrack_query::{Names, Reading, Record, SensorNo, Time};
use tiertrack_series::{MOST_STRETCHES, Moves, OrderWriter, Outline, Point, Ranges, Upload, readings_in};

use crate::builder::{Blocks, Builder};
use crate::merge::widen;
use crate::names::{
    INCOMING, LEAVING, MOVES, RECEIPTS, RETIRED, arrival, departure, folder, owner, parse_arrival, receipt, release,
    retirement, segment,
};
use crate::readings::dates_of_rejected;
use crate::section::{Coverage, Order, Rejected};
use crate::store::REQUESTS;
use crate::{Archive, Result, compute};

/// Only a reset lets a sensor repeat a time.
const MOST_AT_ONE_TIME: usize = 64;
/// The year 10889, beyond which no node accepts a time.
const END_OF_TIME: i64 = 1 << 48;

#[derive(Debug, PartialEq, Eq)]
pub struct Stored {
    pub bytes: u64,
    /// The places of the uploads that were malformed, and were left out.
    pub refused: Vec<usize>,
}

impl Archive {
    /// Durable when it returns. Repeating it does no harm.
    pub async fn store(&self, hub: &str, uploads: impl Into<Arc<[Upload]>>) -> Result<Stored> {
        self.check_folder().await?;
        let uploads = uploads.into();
        let (folder, count) = (folder(INCOMING, hub), uploads.len());
        let ((path, bytes), refused, releases) = compute(move || {
            let (mut builder, mut releases) = (Builder::default(), Vec::new());
            let refused: Vec<_> =
                (0..count).filter(|&place| add(&mut builder, &mut releases, &uploads[place]).is_none()).collect();
            (builder.finish(folder), refused, releases)
        })
        .await;
        if refused.len() == count {
            return Ok(Stored { bytes: 0, refused });
        }
        let stored = Stored { bytes: bytes.len() as u64, refused };
        self.put(&path, bytes).await?;
        for path in releases {
            self.put(&path, Bytes::new()).await?;
        }
        Ok(stored)
    }

    /// Likewise. Returns whether it had any moves before.
    pub async fn store_moves(&self, Moves { arrivals, homes, departures, retirements, start }: &Moves) -> Result<bool> {
        self.check_folder().await?;
        let listed =
            self.list(MOVES).await?.into_iter().chain(self.list(LEAVING).await?).chain(self.list(RETIRED).await?);
        let stored = BTreeSet::from_iter(listed.map(|meta| meta.location));
        let mut paths = stored.clone();
        paths.extend(arrivals.iter().map(|it| arrival(&segment(&it.sensor), &segment(&it.depot), it.time)));
        paths.extend(departures.iter().map(|(depot, version, time)| departure(depot, *version, *time)));
        paths.extend(retirements.iter().map(|(depot, time)| retirement(&segment(depot), *time)));
        let mut known = BTreeMap::<String, BTreeSet<(i64, String)>>::new();
        for (path, arrival) in paths.iter().filter_map(|path| Some((path, parse_arrival(path)?))) {
            known.entry(owner(path).into()).or_default().insert(arrival);
        }
        if let Some((time, depots)) = start {
            // Any other depot has left the fleet by now, though these roots may never have known it.
            let depots = BTreeSet::from_iter(depots.iter().map(|depot| segment(depot)));
            paths.extend(
                known.values().flatten().filter(|it| !depots.contains(&it.1)).map(|it| retirement(&it.1, *time)),
            );
        }
        for (time, depot, sensors) in homes {
            let depot = segment(depot);
            for sensor in sensors.iter().map(|sensor| segment(sensor)) {
                if known.get(&sensor).and_then(|it| it.iter().rfind(|it| it.0 <= *time)).is_some_and(|it| it.1 != depot)
                {
                    paths.insert(arrival(&sensor, &depot, *time));
                }
            }
        }
        // A path has only the start of a long name, and that depot may have stored nothing else.
        let names = arrivals.iter().map(|it| &it.depot).chain(homes.iter().map(|it| &it.1));
        let names = BTreeMap::from_iter(names.map(|name| (segment(name), Bytes::from(name.clone()))));
        let name = |path| parse_arrival(path).and_then(|it| names.get(&it.1).cloned()).unwrap_or_default();
        let writes = stream::iter(paths.difference(&stored)).map(|path| self.put(path, name(path)));
        writes.buffer_unordered(REQUESTS / 4).try_collect::<()>().await?;
        let written = BTreeSet::from_iter(self.list(RECEIPTS).await?.into_iter().map(|meta| meta.location));
        let receipts = Vec::from_iter(
            paths
                .iter()
                .filter(|path| crate::names::is_dated(path))
                .map(receipt)
                .filter(|path| !written.contains(path)),
        );
        let writes = stream::iter(&receipts).map(|path| self.put(path, Bytes::new()));
        writes.buffer_unordered(REQUESTS / 4).try_collect::<()>().await?;
        self.sync_folder().await?;
        Ok(stored.iter().any(|path| parse_arrival(path).is_some()))
    }

    /// Returns a test of whether it has a move of the sensor of some name. Only the homes of those are of use to it.
    pub async fn moved_sensors(&self) -> Result<impl Fn(&str) -> bool + use<>> {
        let moved = BTreeSet::from_iter(self.list(MOVES).await?.iter().map(|meta| owner(&meta.location).to_owned()));
        Ok(move |name: &str| moved.contains(&segment(name)))
    }
}

/// Checks the whole piece before it adds any, so that nothing is stored that could not be read back.
fn add(builder: &mut Builder, releases: &mut Vec<Path>, Upload { depot, sensors, piece }: &Upload) -> Option<()> {
    let (whole, batches) = (Ranges::of(piece.after, piece.to), &piece.batches);
    let is_placed = piece.after >= -1 && piece.to < END_OF_TIME && !whole.is_empty();
    let is_within = |time: &Time| piece.after < *time && *time <= piece.to;
    let mut log_times = batches.iter().map(|batch| &batch.logged_at);
    let is_sound = is_placed
        && (piece.lost.len() <= MOST_STRETCHES && piece.lost.without(&whole).is_empty())
        && (log_times.clone().is_sorted() && log_times.all(is_within))
        && (piece.fleets.0.len() <= MOST_STRETCHES && piece.fleets.0.is_sorted_by_key(|it| it.0));
    if !is_sound {
        return None;
    }

    let name = |number: SensorNo| sensors.get(usize::from(number)).filter(|name| !name.is_empty());
    let mut order = Order { fleets: piece.fleets.between(piece.after, piece.to), ..Order::default() };
    order.marks.extend(piece.marks.map(|marks| marks.0));
    let (mut series, mut outlines) = (vec![Vec::new(); sensors.len()], OrderWriter::default());
    let (mut rejected, mut names) = (BTreeMap::new(), Names::default());
    for batch in batches.iter().filter(|batch| !batch.is_empty()) {
        let mut outline = Outline::of(batch);
        if let Some(Record::Proof(proof)) = outline.others.last_mut() {
            if names.hash != proof.names.hash {
                names = proof.names.spelled_out(sensors);
            }
            proof.names = names.clone();
        }
        outlines.push(outline).ok()?;
        for Reading { sensor, time, value } in readings_in(batch) {
            series.get_mut(usize::from(sensor))?.push(Point { time, value });
        }
        for record in &batch.others {
            if let Record::Pending { reading, .. } = record {
                order.note_pending((reading.time, reading.time));
            }
            if let Record::Rejected { sensor: number, first, last, .. } = *record
                && let Some(name) = name(number).cloned()
            {
                let (first, last) = dates_of_rejected(batch.logged_at, (first, last));
                widen(&mut rejected, Rejected { number, name, first, last });
            }
        }
        if let Some(mark) = order.marks.last().map(|mark| mark.after(batch)) {
            order.note_mark(mark);
        }
    }
    let outlines = outlines.finish().ok()?;
    order.rejected = rejected.into_values().collect();
    let series = series.iter().zip(0..=SensorNo::MAX).filter(|(points, _)| !points.is_empty());
    let series = series.map(|(points, number)| Some((name(number).filter(|_| are_sane(points))?, number, points)));
    let mut series: Vec<_> =
        series.collect::<Option<_>>().filter(|_| order.marks.last() == piece.marks.map(|it| it.1).as_ref())?;
    series.sort_unstable_by_key(|&(name, number, _)| (name, number));

    // The last speaks for any before it.
    let mut records =
        batches.iter().flat_map(|batch| batch.others.iter().map(|record| (batch.logged_at, record))).rev();
    releases.extend(records.find_map(|(logged_at, record)| match record {
        Record::Release(version) => Some(release(depot, *version, logged_at)),
        _ => None,
    }));
    let mut blocks = Blocks::default();
    series.into_iter().for_each(|(name, number, points)| blocks.push(name, number, points));
    let (destroyed, lost) = (piece.destroyed.within(&whole), piece.lost.union(&piece.destroyed).within(&whole));
    let coverage = Some(Coverage { kept: whole.without(&lost), lost, destroyed }).filter(Coverage::is_bounded)?;
    builder.add(depot, coverage, blocks, (order, outlines));
    Some(())
}

fn are_sane(points: &[Point]) -> bool {
    let mut times = Vec::from_iter(points.iter().map(|point| point.time));
    times.sort_unstable();
    times.chunk_by(|a, b| a == b).all(|same| same.len() <= MOST_AT_ONE_TIME && (0..END_OF_TIME).contains(&same[0]))
}
