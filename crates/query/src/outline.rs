//! What the root keeps of a layout: which cells each measure feeds, and over which sensors.
//!
//! A national fleet's depots have parts in 40 million cells, so those are packed. The layout itself is compiled again whenever a hub
//! needs the whole of it.
//!
//! ```text
//! a measure, in varints   | where its list of sensors is | its form | for each cell: its query, less the last cell's | its group |
//! ```

use std::sync::{Arc, OnceLock};

use foldhash::fast::RandomState;
use foldhash::{HashMap, HashMapExt};
use indexmap::IndexSet;
use ring::digest::{Context, SHA256};
use serde::Serialize;
use xxhash_rust::xxh3::Xxh3Default;

use crate::content_hash::{HalfHash, Hash, HashedMeasures};
use crate::digest::{Identity, hash_of_list, whole_digest};
use crate::{Catalog, Cell, DepotId, Layout, Measure, MeasureNo, Predicate, SensorNo, Version};

#[derive(Clone, Debug, Default)]
pub struct Outline {
    /// The layout's own.
    pub version: Version,
    pub(crate) fleet: Version,
    pub head: OutlineHead,
    pub(crate) body: Arc<Body>,
}

/// Sums up everything in a layout but its measures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OutlineHead {
    pub working_sensors: usize,
    /// The last version that added or retired a sensor.
    pub sensors_version: Version,
    pub(crate) version: Version,
    digest: u64,
    pub(crate) hash: Hash,
    bytes: usize,
}

/// An outline that holds whenever its catalog's last change of fleet is made, so it can be worked out beforehand.
pub struct UndatedOutline {
    outline: Outline,
    hashers: HeadHashers,
    /// It has the end of the head.
    rest: Layout,
}

/// What they have taken in of a layout's head.
#[derive(Clone)]
struct HeadHashers {
    digest: Xxh3Default,
    hash: Context,
    bytes: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Body {
    /// The measures' part of [`Layout::digest`].
    pub digest: u64,
    /// That of the newest query that it feeds.
    pub born: Version,
    /// No less than its predicates and filters take, and than its measures have sensors. A deleted query's may still be counted, so roots can differ.
    pub weight: (usize, usize),
    /// The different lists of sensors, each after its length.
    pub lists: Vec<SensorNo>,
    /// The different [`Identity::form`]s.
    pub forms: Vec<u64>,
    /// For each of those, what goes into [`Layout::content_hash`].
    pub form_hashes: Vec<HalfHash>,
    pub measures: Packed,
    /// All its measures, once this root has signed for them.
    pub hashed: OnceLock<HashedMeasures>,
    /// Its first measures, if those are an earlier body's.
    pub inherited: Option<HashedMeasures>,
}

/// Measures, one after another.
#[derive(Debug, Default)]
pub(crate) struct Packed {
    bytes: Vec<u8>,
    ends: Vec<u32>,
    cells: usize,
}

/// Where a measure's list and form are in a [`Body`]. Twins have the same.
pub(crate) type Places = [u32; 2];

/// The cells that one measure feeds, in order.
#[derive(Clone, Debug)]
pub struct Feeds<'a> {
    rest: &'a [u8],
    query: u32,
}

impl Iterator for Feeds<'_> {
    type Item = Cell;

    #[inline]
    fn next(&mut self) -> Option<Cell> {
        self.query += take_varint(&mut self.rest)?;
        Some(Cell { query: self.query, group: take_varint(&mut self.rest)? })
    }

    fn count(self) -> usize {
        self.rest.iter().filter(|&&byte| byte < 0x80).count() / 2
    }
}

impl Outline {
    pub fn of(layout: &Layout) -> Outline {
        Outline::with_head(layout, OutlineHead::of(layout))
    }

    fn with_head(layout: &Layout, head: OutlineHead) -> Outline {
        let identities = layout.identities();
        let (mut body, places) = Body::default().with_room_for(layout, &identities);
        for (measure, places) in layout.measures.iter().zip(places) {
            body.measures.push(places, measure.feeds.iter().map(|feed| feed.cell));
        }
        body.digest = layout.measures_digest(&identities);
        Outline { version: layout.version, fleet: layout.fleet, head, body: body.finish() }
    }

    /// That of its layout.
    pub fn digest(&self) -> u64 {
        whole_digest((self.version, self.fleet), self.head.digest, self.body.digest)
    }

    pub fn measures(&self) -> std::ops::Range<MeasureNo> {
        self.body.measures.numbers()
    }

    /// The cells that a measure feeds. There are none only if there is no such measure.
    #[inline]
    pub fn feeds(&self, measure: MeasureNo) -> Feeds<'_> {
        self.body.measures.get(measure).1
    }

    /// Every cell that the depot has a part in, once.
    pub fn cells(&self) -> impl Iterator<Item = Cell> + Clone {
        self.measures().flat_map(|measure| self.feeds(measure))
    }

    pub fn cell_count(&self) -> usize {
        self.body.measures.cells
    }

    /// The sensors that can contribute to one of its measures.
    pub fn sensors(&self, measure: MeasureNo) -> &[SensorNo] {
        list_at(&self.body.lists, self.body.measures.get(measure).0[0] as usize)
    }

    /// No less than its layout takes when serialised.
    pub fn most_bytes(&self) -> usize {
        let Body { weight, lists, measures, .. } = &*self.body;
        2 * self.head.bytes + weight.0 + 3 * lists.len() + 100 * measures.ends.len() + 15 * measures.cells
    }

    /// No less than the sensors of all its measures together.
    pub fn most_members(&self) -> usize {
        self.body.weight.1
    }

    /// For each of its measures, the measure of an earlier outline that fed any of the same cells. Measures split when a
    /// sensor is added but never join, so there is only one.
    pub fn ancestors(&self, old: &Outline) -> impl Iterator<Item = Option<MeasureNo>> {
        let mut fed_by = HashMap::with_capacity(old.cell_count());
        old.measures().for_each(|no| fed_by.extend(old.feeds(no).map(|cell| (cell, no))));
        self.measures().map(move |no| self.feeds(no).find_map(|cell| fed_by.get(&cell).copied()))
    }
}

impl OutlineHead {
    pub(crate) fn of(layout: &Layout) -> OutlineHead {
        HeadHashers::new().with(&layout.head()).finish(OutlineHead::unhashed(layout))
    }

    fn unhashed(layout: &Layout) -> OutlineHead {
        let working_sensors = layout.sensors.iter().filter(|sensor| sensor.retired.is_none()).count();
        let (sensors_version, version) = (layout.sensors_version(), layout.head_version());
        OutlineHead { working_sensors, sensors_version, version, ..OutlineHead::default() }
    }
}

impl UndatedOutline {
    pub fn of(mut layout: Layout) -> UndatedOutline {
        let outline = Outline::with_head(&layout, OutlineHead::unhashed(&layout));
        let hashers = HeadHashers::new().with(&layout.head().0);
        (layout.monitors, layout.measures, layout.predicates) = Default::default();
        UndatedOutline { outline, hashers, rest: layout }
    }

    /// It has the measures, and a wrong digest.
    pub fn undated(&self) -> &Outline {
        &self.outline
    }

    /// `catalog` is the one that it was compiled from, but for the times of the last change of fleet and the claims that went with that.
    pub fn dated(&self, catalog: &Catalog, depot: DepotId) -> Outline {
        let (stays, history) = (catalog.depots[depot as usize].stays.clone(), catalog.history_of(depot));
        let hashers = self.hashers.clone().with(&Layout { stays, history, ..self.rest.clone() }.head().1);
        Outline { head: hashers.finish(self.outline.head), ..self.outline.clone() }
    }
}

impl HeadHashers {
    fn new() -> HeadHashers {
        HeadHashers { digest: Xxh3Default::new(), hash: Context::new(&SHA256), bytes: 0 }
    }

    fn with(mut self, part: &impl Serialize) -> HeadHashers {
        let bytes = postcard::to_stdvec(part).expect("a layout can be serialised");
        self.digest.update(&bytes);
        self.hash.update(&bytes);
        HeadHashers { bytes: self.bytes + bytes.len(), ..self }
    }

    fn finish(self, head: OutlineHead) -> OutlineHead {
        let hash = self.hash.finish().as_ref().try_into().expect("it has 32 bytes");
        OutlineHead { digest: self.digest.digest(), hash, bytes: self.bytes, ..head }
    }
}

impl Body {
    /// One with no measures yet, that has the lists and forms of a layout too. Also returns the places of that layout's measures.
    pub fn with_room_for(&self, layout: &Layout, identities: &[Identity]) -> (Body, Vec<Places>) {
        let (lists, at) = with_lists(&self.lists, &layout.measures, identities);
        let mut forms = IndexSet::<u64, RandomState>::from_iter(self.forms.iter().copied());
        let (mut form_hashes, hash_form) = (self.form_hashes.clone(), layout.form_hasher());
        let places = at.into_iter().zip(identities).zip(&layout.measures).map(|((list, identity), measure)| {
            let (form, is_new) = forms.insert_full(identity.form);
            form_hashes.extend(is_new.then(|| hash_form(measure)));
            [list, form as u32]
        });
        let places = places.collect();
        let (mut born, mut weight) = (self.born, self.weight);
        weight.0 += layout.predicates.iter().map(Predicate::most_bytes).sum::<usize>();
        for Measure { feeds, sensors, filter, .. } in &layout.measures {
            born = feeds.iter().fold(born, |born, feed| born.max(feed.born));
            weight = (weight.0 + 5 * filter.len(), weight.1 + sensors.len());
        }
        let (old, more) = (&self.measures, layout.measures.len());
        let (bytes, ends) =
            (Vec::with_capacity(old.bytes.len() + 12 * more), Vec::with_capacity(old.ends.len() + more));
        let (forms, measures) = (forms.into_iter().collect(), Packed { bytes, ends, cells: 0 });
        (Body { digest: self.digest, born, weight, lists, forms, form_hashes, measures, ..Body::default() }, places)
    }

    pub fn hashed_so_far(&self) -> Option<&HashedMeasures> {
        self.hashed.get().or(self.inherited.as_ref())
    }

    pub fn identity(&self, [list, form]: Places) -> Identity {
        let sensors = hash_of_list(&mut Vec::new(), list_at(&self.lists, list as usize));
        Identity { form: self.forms[form as usize], sensors }
    }

    pub fn finish(mut self) -> Arc<Body> {
        self.measures.bytes.shrink_to_fit();
        self.measures.ends.shrink_to_fit();
        self.forms.shrink_to_fit();
        self.form_hashes.shrink_to_fit();
        self.into()
    }
}

impl Packed {
    pub fn numbers(&self) -> std::ops::Range<MeasureNo> {
        0..self.ends.len() as MeasureNo
    }

    #[inline]
    pub fn get(&self, measure: MeasureNo) -> (Places, Feeds<'_>) {
        let mut rest =
            self.ends.get(measure as usize).map_or(&[][..], |&end| &self.bytes[self.start(measure)..end as usize]);
        let places = [(); 2].map(|()| take_varint(&mut rest).unwrap_or(0));
        (places, Feeds { rest, query: 0 })
    }

    #[inline]
    fn start(&self, measure: MeasureNo) -> usize {
        measure.checked_sub(1).map_or(0, |before| self.ends[before as usize] as usize)
    }

    pub fn push(&mut self, places: Places, cells: impl Iterator<Item = Cell>) {
        places.into_iter().for_each(|place| self.push_varint(place));
        let mut last = 0;
        for Cell { query, group } in cells {
            self.push_varint(query - std::mem::replace(&mut last, query));
            self.push_varint(group);
            self.cells += 1;
        }
        self.ends.push(self.bytes.len() as u32);
    }

    pub fn copy_from(&mut self, other: &Packed, measures: std::ops::Range<MeasureNo>) {
        let (start, at) = (other.start(measures.start), self.bytes.len() as u32);
        let bytes = &other.bytes[start..other.start(measures.end)];
        self.cells += Feeds { rest: bytes, query: 0 }.count() - measures.len();
        self.bytes.extend_from_slice(bytes);
        let ends = &other.ends[measures.start as usize..measures.end as usize];
        self.ends.extend(ends.iter().map(|end| end.wrapping_add(at.wrapping_sub(start as u32))));
    }

    fn push_varint(&mut self, mut number: u32) {
        while number >= 0x80 {
            self.bytes.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.bytes.push(number as u8);
    }
}

#[inline]
fn take_varint(bytes: &mut &[u8]) -> Option<u32> {
    let mut number = 0;
    for shift in [0, 7, 14, 21, 28] {
        let byte = *bytes.split_off_first()?;
        number |= u32::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            break;
        }
    }
    Some(number)
}

fn list_at(lists: &[SensorNo], place: usize) -> &[SensorNo] {
    &lists[place + 1..][..usize::from(lists[place])]
}

/// Adds to `old` the lists that it lacks, and says where each measure's is.
fn with_lists(old: &[SensorNo], measures: &[Measure], identities: &[Identity]) -> (Vec<SensorNo>, Vec<u32>) {
    let (mut lists, mut known, mut place, mut buffer) = (old.to_vec(), HashMap::new(), 0, Vec::new());
    let starts = foldhash::HashSet::from_iter(
        measures.iter().filter(|_| !old.is_empty()).map(|it| (it.sensors.len(), it.sensors.first())),
    );
    while place < old.len() {
        let list = list_at(old, place);
        known.extend(
            starts.contains(&(list.len(), list.first())).then(|| (hash_of_list(&mut buffer, list), place as u32)),
        );
        place += 1 + list.len();
    }
    let places = measures.iter().zip(identities).map(|(measure, identity)| {
        *known.entry(identity.sensors).or_insert_with(|| {
            lists.push(measure.sensors.len() as SensorNo);
            lists.extend_from_slice(&measure.sensors);
            (lists.len() - measure.sensors.len() - 1) as u32
        })
    });
    let places = places.collect();
    lists.shrink_to_fit();
    (lists, places)
}
