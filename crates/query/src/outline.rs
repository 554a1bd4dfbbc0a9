//! What the root keeps of a layout: which cells each measure feeds, and over which sensors.
//!
//! It has no predicates and no pointers, so it is a fifth of the size, and copying one is a `memcpy`. The layout itself
//! is compiled again whenever a hub needs the whole of it.

use foldhash::HashMap;

use crate::{Cell, Layout, Measure, MeasureNo, Predicate, SensorNo, Version};

#[derive(Clone, Debug, Default)]
pub struct Outline {
    /// The layout's own.
    pub version: Version,
    /// No less than its predicates take, and those of its monitors. A deleted query's may still be counted, so roots can differ.
    pub predicate_bytes: (usize, usize),
    /// The two parts of [`Layout::digest`].
    pub(crate) head_digest: u64,
    pub(crate) measures_digest: u64,
    pub(crate) measures: Vec<Brief>,
    /// Every measure's cells, one measure after another.
    pub(crate) cells: Vec<Cell>,
    /// The different lists of sensors, each after its length.
    pub(crate) lists: Vec<SensorNo>,
}

/// One measure of an [`Outline`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Brief {
    /// Twins have the same.
    pub identity: u64,
    /// Where its sensors start in `lists`, and where its cells end in `cells`.
    pub list: u32,
    pub end: u32,
}

impl Outline {
    pub fn of(layout: &Layout) -> Outline {
        let (identities, (lists, places)) = (layout.identities(), with_lists(&[], &layout.measures));
        let mut cells = Vec::with_capacity(layout.measures.iter().map(|measure| measure.feeds.len()).sum());
        let briefs = layout.measures.iter().zip(&identities).zip(places).map(|((measure, &identity), list)| {
            cells.extend(measure.feeds.iter().map(|feed| feed.cell));
            Brief { identity, list, end: cells.len() as u32 }
        });
        let measures = briefs.collect();
        let (head_digest, measures_digest) = (layout.head_digest(), layout.measures_digest(&identities));
        let predicate_bytes = predicate_bytes(layout);
        Outline { version: layout.version, predicate_bytes, head_digest, measures_digest, measures, cells, lists }
    }

    /// That of its layout.
    pub fn digest(&self) -> u64 {
        self.head_digest.wrapping_add(self.measures_digest)
    }

    pub fn measures(&self) -> std::ops::Range<MeasureNo> {
        0..self.measures.len() as MeasureNo
    }

    /// The cells that a measure feeds, in order. There are none only if there is no such measure.
    pub fn feeds(&self, measure: MeasureNo) -> &[Cell] {
        let Some(brief) = self.measures.get(measure as usize) else { return &[] };
        let start = measure.checked_sub(1).map_or(0, |before| self.measures[before as usize].end);
        &self.cells[start as usize..brief.end as usize]
    }

    /// Every cell that the depot has a part in, once.
    pub fn cells(&self) -> &[Cell] {
        &self.cells
    }

    /// The sensors that can contribute to one of its measures.
    pub fn sensors(&self, measure: MeasureNo) -> &[SensorNo] {
        list_at(&self.lists, self.measures[measure as usize].list as usize)
    }

    /// For each of its measures, the measure of an earlier outline that fed any of the same cells. Measures split when a
    /// sensor is added but never join, so there is only one.
    pub fn ancestors(&self, old: &Outline) -> impl Iterator<Item = Option<MeasureNo>> {
        let fed_by: HashMap<Cell, MeasureNo> =
            old.measures().flat_map(|no| old.feeds(no).iter().map(move |&cell| (cell, no))).collect();
        self.measures().map(move |no| self.feeds(no).iter().find_map(|cell| fed_by.get(cell).copied()))
    }
}

pub(crate) fn predicate_bytes(layout: &Layout) -> (usize, usize) {
    let of_monitors = layout.monitors.iter().map(|monitor| 40 + monitor.predicate.most_bytes());
    let of_causes = layout.site.unless.iter().flat_map(|it| &it.causes).map(|cause| 20 + cause.1.most_bytes());
    let of_monitors = of_monitors.chain(of_causes).sum();
    (layout.predicates.iter().map(Predicate::most_bytes).sum(), of_monitors)
}

fn list_at(lists: &[SensorNo], place: usize) -> &[SensorNo] {
    &lists[place + 1..][..usize::from(lists[place])]
}

/// Adds to `old` the lists that it lacks, and says where each measure's is.
pub(crate) fn with_lists(old: &[SensorNo], measures: &[Measure]) -> (Vec<SensorNo>, Vec<u32>) {
    let (mut lists, mut known, mut place) = (old.to_vec(), HashMap::default(), 0);
    while place < old.len() && !measures.is_empty() {
        known.insert(list_at(old, place), place as u32);
        place += 1 + usize::from(old[place]);
    }
    let places = measures.iter().map(|measure| {
        *known.entry(&measure.sensors[..]).or_insert_with(|| {
            lists.push(measure.sensors.len() as SensorNo);
            lists.extend(measure.sensors.iter());
            (lists.len() - measure.sensors.len() - 1) as u32
        })
    });
    let places = places.collect();
    lists.shrink_to_fit();
    (lists, places)
}
