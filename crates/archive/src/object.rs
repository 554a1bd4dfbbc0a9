//! The bytes of an object: a header, an index, and the parts that it describes.
//!
//! The name holds the SHA-256 of the index, and the index holds that of each part. So any one can be checked without
//! fetching the rest, and no byte can change under the same name.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use flate2::Compression;
use flate2::read::DeflateDecoder;
use flate2::write::DeflateEncoder;
use object_store::path::Path;
use tiertrack_query::SensorNo;
use tiertrack_series::Point;

use crate::names::{Name, hex};
use crate::section::{Coverage, Order, Part, Section};
use crate::{Error, Result};

const MAGIC: &[u8] = b"TTAR";
const VERSION: u8 = 3;
/// The magic, the version and the length of the index.
const HEADER: usize = 9;
const LARGEST_INDEX: u64 = 256 << 20;

pub(crate) type Digest = [u8; 32];

pub(crate) fn digest(bytes: &[u8]) -> Digest {
    ring::digest::digest(&ring::digest::SHA256, bytes).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

pub(crate) fn damaged(path: &Path, why: &'static str) -> Error {
    Error::Damaged { name: path.to_string(), why }
}

/// How many bytes of an object, which begins with `start`, are needed to read its index.
pub(crate) fn index_end(path: &Path, start: &[u8]) -> Result<u64> {
    match start.strip_prefix(MAGIC) {
        Some(&[1..=VERSION, a, b, c, d, ..]) => Ok(HEADER as u64 + u64::from(u32::from_le_bytes([a, b, c, d]))),
        Some(&[version, ..]) if version > VERSION => Err(Error::Newer { name: path.to_string(), version }),
        _ => Err(damaged(path, "its header is not valid")),
    }
}

/// The index of an object of `size` bytes, which begins with `start`.
pub(crate) fn read_index(path: &Path, start: &[u8], size: u64) -> Result<Vec<Section>> {
    let mut offset = index_end(path, start)?;
    let index = start.get(HEADER..offset as usize).ok_or_else(|| damaged(path, "it is cut short"))?;
    let mut plain = Vec::new();
    if Name::parse(path).is_none_or(|name| name.digest != hex(&digest(index)))
        || DeflateDecoder::new(index).take(LARGEST_INDEX).read_to_end(&mut plain).is_err()
    {
        return Err(damaged(path, "its index does not match its name"));
    }
    let mut sections =
        parse_index(start[MAGIC.len()], &plain).ok_or_else(|| damaged(path, "its index is not valid"))?;
    for part in sections.iter_mut().flat_map(Section::parts_mut) {
        part.offset = offset;
        offset = part.range().end;
    }
    if path.filename() != Some(&name(start[MAGIC.len()], &sections, index).text()) {
        return Err(damaged(path, "it has been renamed"));
    }
    for section in sections.iter_mut().filter(|section| !section.coverage.is_bounded()) {
        (section.coverage, section.is_forged) = (Coverage::default(), true);
    }
    if offset == size { Ok(sections) } else { Err(damaged(path, "it is not as long as its index says")) }
}

pub(crate) fn plain_index(sections: &[Section]) -> Vec<u8> {
    let with_orders = Vec::from_iter(sections.iter().map(|section| (section, &section.order)));
    postcard::to_stdvec(&with_orders).expect("an index can be serialised")
}

pub(crate) fn parse_index(version: u8, plain: &[u8]) -> Option<Vec<Section>> {
    fn whole<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
        postcard::take_from_bytes(bytes).ok().filter(|(_, rest)| rest.is_empty()).map(|it| it.0)
    }
    if version == 1 {
        return whole(plain);
    }
    let with_order = |(section, order): (Section, Option<Arc<Order>>)| {
        let sizes = section.blocks.iter().map(|block| block.sensors.len());
        let fits = order.as_ref().is_none_or(|order| order.keys.iter().map(|keys| keys.numbers.len()).eq(sizes));
        let destroyed = order.as_ref().map(|order| order.destroyed.within(&section.coverage.lost)).unwrap_or_default();
        fits.then_some(Section { order, coverage: Coverage { destroyed, ..section.coverage }, ..section })
    };
    whole::<Vec<_>>(plain)?.into_iter().map(with_order).collect()
}

fn name(version: u8, sections: &[Section], index: &[u8]) -> Name {
    fn hull(ranges: impl Iterator<Item = (i64, i64)>) -> RangeInclusive<i64> {
        let (first, last) = ranges.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).unwrap_or_default();
        first..=last
    }
    let logged = sections.iter().filter_map(|section| section.coverage.all().span());
    let read = sections.iter().flat_map(|section| &section.blocks).map(|block| (block.first, block.last));
    let read = read.chain(sections.iter().flat_map(Section::rejected).map(|it| (it.first, it.last)));
    let read =
        read.chain(sections.iter().filter_map(|section| section.order.as_ref()?.pending).filter(|_| version >= 3));
    Name { logged: hull(logged.map(|(after, to)| (after + 1, to))), read: hull(read), digest: hex(&digest(index)) }
}

/// An object's path in `folder`, and its bytes. `parts` are those of all the sections.
pub(crate) fn assemble(folder: Path, sections: &[Section], parts: &[u8]) -> (Path, Bytes) {
    let mut deflater = DeflateEncoder::new(Vec::new(), Compression::default());
    let index = deflater.write_all(&plain_index(sections)).and_then(|()| deflater.finish()).expect("a vector can grow");
    let full_name = name(VERSION, sections, &index);
    // The versions differ only in names, and release 0.4.0 reads the second.
    let version = if name(2, sections, &index).read == full_name.read { 2 } else { VERSION };
    let bytes = [MAGIC, &[version], &(index.len() as u32).to_le_bytes(), &index, parts].concat();
    (folder.join(full_name.text()), bytes.into())
}

/// A whole object, in memory.
#[derive(Clone)]
pub(crate) struct Object {
    pub path: Path,
    pub sections: Vec<Section>,
    pub bytes: Bytes,
}

impl Object {
    /// Checks every checksum.
    pub fn parse(path: Path, bytes: Bytes) -> Result<Object> {
        let sections = read_index(&path, &bytes, bytes.len() as u64)?;
        let object = Object { path, sections, bytes };
        let mut parts = object.sections.iter().flat_map(Section::parts);
        parts.try_for_each(|part| part.check(&object.path, &object.bytes_of(part)))?;
        drop(parts);
        Ok(object)
    }

    pub fn bytes_of(&self, part: &Part) -> Bytes {
        part.within(&self.bytes).unwrap_or_default()
    }

    /// The runs of one of its sections, decoded as they are asked for. Each has its sensor's number in the log, if that is known.
    pub fn runs<'a>(&'a self, section: &'a Section) -> impl Iterator<Item = Result<(Option<SensorNo>, Vec<Point>)>> {
        let refusal = section.is_forged.then(|| Err(damaged(&self.path, "it lists too many lost stretches")));
        refusal.into_iter().chain(section.blocks.iter().enumerate().flat_map(move |(place, block)| {
            let runs = block.decode(&self.path, &self.bytes_of(&block.part), section.order.is_none());
            let (runs, error) = runs.map_or_else(|error| (None, Some(Err(error))), |runs| (Some(runs), None));
            let number = move |key: usize| section.order.as_ref().map(|order| order.keys[place].numbers[key]);
            runs.into_iter().flatten().chain(error).map(move |run| run.map(|(key, points)| (number(key), points)))
        }))
    }

    /// Decodes all of a section, since a checksum shows only that the bytes are those that were written.
    pub fn check(&self, section: &Section) -> Result<()> {
        let mut counts = BTreeMap::<Option<SensorNo>, u64>::new();
        for run in self.runs(section) {
            let (number, points) = run?;
            *counts.entry(number).or_default() += points.len() as u64;
        }
        if counts.values().sum::<u64>() != section.blocks.iter().map(|block| block.readings).sum::<u64>() {
            return Err(damaged(&self.path, "it does not have as many readings as its index says"));
        }
        let Some(order) = &section.order else { return Ok(()) };
        let (mut mark, mut ordered) = (order.marks.first().copied(), vec![0; 1 << SensorNo::BITS]);
        order.read(&self.path, &self.bytes_of(&order.part), |batch| {
            batch.all_sensors().for_each(|number| ordered[usize::from(number)] += 1);
            mark = mark.map(|mark| batch.mark_after(mark));
            Ok(())
        })?;
        let ordered = (0..=SensorNo::MAX).map(Some).zip(ordered).filter(|it| it.1 > 0);
        match ordered.eq(counts) && mark == order.marks.last().copied() {
            true => Ok(()),
            false => Err(damaged(&self.path, "its log order does not fit its readings")),
        }
    }
}
