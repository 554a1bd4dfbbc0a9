//! Storing what a hub's depots have sent. It all goes in one object, since a store charges for each write.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tiertrack_series::{Decoder, MOST_STRETCHES, Moves, Point, Ranges, Upload};

use crate::names::{
    INCOMING, MOVES, RECEIPTS, RETIRED, arrival, folder, owner, parse_arrival, receipt, retirement, segment,
};
use crate::object::{Builder, Coverage};
use crate::store::REQUESTS;
use crate::{Archive, Result, compute};

/// Several times what a depot puts in one piece, with the largest batch that it can log.
const MOST_READINGS: usize = 2 << 20;
/// A sensor's times rise. Only a relabel or a reset lets it repeat one.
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
    pub async fn store(&self, hub: &str, uploads: Vec<Upload>) -> Result<Stored> {
        // A folder that is not there must not be made: it may only be unmounted.
        self.check_folder()?;
        let (folder, count) = (folder(INCOMING, hub), uploads.len());
        let ((path, bytes), refused) = compute(move || {
            let mut builder = Builder::default();
            let refused: Vec<_> = (0..count).filter(|&place| add(&mut builder, &uploads[place]).is_none()).collect();
            (builder.finish(folder), refused)
        })
        .await;
        if refused.len() == count {
            return Ok(Stored { bytes: 0, refused });
        }
        let stored = Stored { bytes: bytes.len() as u64, refused };
        self.put(&path, bytes).await?;
        Ok(stored)
    }

    /// Likewise. Returns whether it had any moves before.
    pub async fn store_moves(&self, Moves { arrivals, homes, retirements, start }: &Moves) -> Result<bool> {
        self.check_folder()?;
        let listed = self.list(MOVES).await?.into_iter().chain(self.list(RETIRED).await?);
        let stored = BTreeSet::from_iter(listed.map(|meta| meta.location));
        let mut paths = stored.clone();
        paths.extend(arrivals.iter().map(|it| arrival(&segment(&it.sensor), &segment(&it.depot), it.time)));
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
        Ok(stored.iter().any(|path| parse_arrival(path).is_some()))
    }
}

/// Decodes the whole piece before it adds any, so that nothing is stored that could not be read back.
fn add(builder: &mut Builder, Upload { depot, sensors, piece }: &Upload) -> Option<()> {
    let (mut series, mut room) = (BTreeMap::<&str, Vec<Point>>::new(), MOST_READINGS);
    for run in Decoder::new(piece.block.clone()) {
        let run = run.ok()?;
        room = room.checked_sub(run.points.len())?;
        series.entry(sensors.get(run.key as usize)?).or_default().extend(run.points);
    }
    series.values_mut().for_each(|points| points.sort());
    let is_stuck = |points: &Vec<Point>| points.chunk_by(|a, b| a.time == b.time).any(|it| it.len() > MOST_AT_ONE_TIME);
    if piece.lost.len() > MOST_STRETCHES || series.values().any(is_stuck) {
        return None;
    }
    let is_dated = |point: &Point| (0..END_OF_TIME).contains(&point.time);
    let whole = Ranges::of(piece.after, piece.to);
    let is_placed = piece.after >= -1 && piece.to < END_OF_TIME && !whole.is_empty();
    if !is_placed || !piece.lost.without(&whole).is_empty() || !series.values().flatten().all(is_dated) {
        return None;
    }
    builder.begin_section(depot, Coverage { kept: whole.without(&piece.lost), lost: piece.lost.clone() });
    series.into_iter().for_each(|(sensor, points)| builder.push(sensor, &points));
    Some(())
}
