//! A finder's tracks, in chunks that its copies share. A depot keeps a copy for each report that the root has yet to confirm, and
//! few tracks change between two of them.

use std::ops::{Index, IndexMut, Range};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Track;
use crate::SensorNo;

const CHUNK: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Track>", into = "Vec<Track>")]
pub(super) struct Tracks {
    chunks: Vec<Arc<[Track]>>,
    /// By sensor, the place after its last.
    ends: Arc<[u32]>,
}

impl Tracks {
    pub fn len(&self) -> usize {
        self.ends.last().map_or(0, |&end| end as usize)
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    #[inline]
    pub fn places_of(&self, sensor: SensorNo) -> Range<usize> {
        let end = |no: SensorNo| self.ends.get(usize::from(no)).map_or(self.len(), |&end| end as usize);
        sensor.checked_sub(1).map_or(0, end)..end(sensor)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Track> {
        self.chunks.iter().flat_map(|chunk| &**chunk)
    }

    /// Shares none of them any longer.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Track> {
        self.chunks.iter_mut().flat_map(Arc::make_mut)
    }

    pub fn change_where(&mut self, is_due: impl Fn(&Track) -> bool, mut change: impl FnMut(&mut Track)) {
        for chunk in self.chunks.iter_mut().filter(|chunk| chunk.iter().any(&is_due)) {
            Arc::make_mut(chunk).iter_mut().filter(|track| is_due(track)).for_each(&mut change);
        }
    }
}

impl From<Vec<Track>> for Tracks {
    fn from(mut tracks: Vec<Track>) -> Tracks {
        tracks.sort_by_key(|track| track.sensor);
        let sensors = tracks.last().into_iter().flat_map(|last| 0..=last.sensor);
        let ends = sensors.map(|sensor| tracks.partition_point(|track| track.sensor <= sensor) as u32).collect();
        Tracks { chunks: tracks.chunks(CHUNK).map(Arc::from).collect(), ends }
    }
}

impl From<Tracks> for Vec<Track> {
    fn from(tracks: Tracks) -> Vec<Track> {
        tracks.iter().cloned().collect()
    }
}

impl Index<usize> for Tracks {
    type Output = Track;

    #[inline]
    fn index(&self, place: usize) -> &Track {
        &self.chunks[place / CHUNK][place % CHUNK]
    }
}

impl IndexMut<usize> for Tracks {
    fn index_mut(&mut self, place: usize) -> &mut Track {
        &mut Arc::make_mut(&mut self.chunks[place / CHUNK])[place % CHUNK]
    }
}

#[cfg(test)]
impl Tracks {
    pub fn chunks_not_shared_with(&self, other: &Tracks) -> usize {
        self.chunks.iter().zip(&other.chunks).filter(|(own, others)| !Arc::ptr_eq(own, others)).count()
    }
}
