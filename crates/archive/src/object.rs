//! The bytes of an object: a header, an index, and blocks of readings.
//!
//! The name holds the SHA-256 of the index, and the index holds that of each block. So any part can be checked without
//! fetching the rest, and no byte can change under the same name.

use std::io::{Read, Write};
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use flate2::Compression;
use flate2::read::DeflateDecoder;
use flate2::write::DeflateEncoder;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tiertrack_series::{Decoder, Encoder, LONGEST_RUN, MOST_STRETCHES, Point, Ranges};

use crate::names::{Name, hex};
use crate::{Error, Result};

const MAGIC: &[u8] = b"TTAR";
const VERSION: u8 = 1;
/// The magic, the version and the length of the index.
const HEADER: usize = 9;
const LARGEST_INDEX: u64 = 256 << 20;
/// A block is closed at this many readings: four sensors' days at one a second. To read one sensor is to decode its block,
/// but only sensors in one block can share their timestamps.
const BLOCK_READINGS: u64 = 300_000;

pub(crate) type Digest = [u8; 32];

pub(crate) fn digest(bytes: &[u8]) -> Digest {
    ring::digest::digest(&ring::digest::SHA256, bytes).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// The log times of one depot that are accounted for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// Every reading that counts and was logged then is here.
    pub kept: Ranges,
    /// The depot no longer had these when it came to send them.
    pub lost: Ranges,
}

impl Coverage {
    /// What one hub was told is lost may have been stored by another already.
    pub(crate) fn add(&mut self, other: &Coverage) {
        self.kept = self.kept.union(&other.kept);
        self.lost = self.lost.union(&other.lost).without(&self.kept);
    }

    pub fn all(&self) -> Ranges {
        self.kept.union(&self.lost)
    }

    /// The last time that it accounts for, or -1.
    pub fn known_to(&self) -> i64 {
        self.all().span().map_or(-1, |span| span.1)
    }

    /// Few enough stretches for one section. Too many become one that is lost, which claims less and never more.
    pub(crate) fn bounded(self) -> Coverage {
        if self.is_bounded() {
            self
        } else {
            Coverage { lost: Ranges::from_iter(self.all().span()), ..Self::default() }
        }
    }

    fn is_bounded(&self) -> bool {
        self.lost.len() <= MOST_STRETCHES && self.kept.len() <= MOST_STRETCHES + 1
    }
}

/// Readings of one depot, in order of the sensor's name and then of time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Section {
    pub depot: String,
    pub coverage: Coverage,
    pub blocks: Vec<Block>,
    /// It lists more stretches than any depot has, so its coverage has been dropped. Release 0.2.0 stored such pieces.
    #[serde(skip)]
    pub is_forged: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Block {
    /// A run's key is its sensor's place here.
    pub sensors: Vec<String>,
    /// The earliest and latest time of a reading.
    pub first: i64,
    pub last: i64,
    pub readings: u64,
    length: u32,
    digest: Digest,
    /// Where it starts in the object, which follows from the lengths.
    #[serde(skip)]
    offset: u64,
}

impl Block {
    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.length)
    }

    /// Its bytes, if `start` reaches that far into the object.
    pub fn within(&self, start: &Bytes) -> Option<Bytes> {
        let Range { start: from, end } = self.range();
        (end <= start.len() as u64).then(|| start.slice(from as usize..end as usize))
    }

    /// Each run, with its sensor's name.
    pub fn decode(
        self,
        path: Path,
        bytes: &[u8],
    ) -> Result<impl Iterator<Item = Result<(String, Vec<Point>)>> + use<>> {
        if digest(bytes) != self.digest {
            return Err(damaged(&path, "a block does not match its checksum"));
        }
        Ok(Decoder::new(bytes.to_vec()).map(move |run| {
            let named = run.ok().and_then(|run| Some((self.sensors.get(run.key as usize)?.clone(), run.points)));
            let (sensor, points) = named.ok_or_else(|| damaged(&path, "a block cannot be decoded"))?;
            // Readings are put in order one time after another, so all those of one time must fit in memory.
            if points.len() == LONGEST_RUN && points[0].time == points[LONGEST_RUN - 1].time {
                return Err(damaged(&path, "it has too many readings with one time"));
            }
            Ok((sensor, points))
        }))
    }
}

pub(crate) fn damaged(path: &Path, why: &'static str) -> Error {
    Error::Damaged { name: path.to_string(), why }
}

/// How many bytes of an object, which begins with `start`, are needed to read its index.
pub(crate) fn index_end(path: &Path, start: &[u8]) -> Result<u64> {
    match start.strip_prefix(MAGIC) {
        Some(&[VERSION, a, b, c, d, ..]) => Ok(HEADER as u64 + u64::from(u32::from_le_bytes([a, b, c, d]))),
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
    let mut sections: Vec<Section> =
        postcard::from_bytes(&plain).map_err(|_| damaged(path, "its index is not valid"))?;
    for block in sections.iter_mut().flat_map(|section| &mut section.blocks) {
        block.offset = offset;
        offset = block.range().end;
    }
    if path.filename() != Some(&name(&sections, index).text()) {
        return Err(damaged(path, "it has been renamed"));
    }
    for section in sections.iter_mut().filter(|section| !section.coverage.is_bounded()) {
        (section.coverage, section.is_forged) = (Coverage::default(), true);
    }
    if offset == size { Ok(sections) } else { Err(damaged(path, "it is not as long as its index says")) }
}

fn name(sections: &[Section], index: &[u8]) -> Name {
    fn hull(ranges: impl Iterator<Item = (i64, i64)>) -> RangeInclusive<i64> {
        let (first, last) = ranges.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).unwrap_or_default();
        first..=last
    }
    let logged = sections.iter().filter_map(|section| section.coverage.all().span());
    let read = sections.iter().flat_map(|section| &section.blocks).map(|block| (block.first, block.last));
    Name { logged: hull(logged.map(|(after, to)| (after + 1, to))), read: hull(read), digest: hex(&digest(index)) }
}

/// Makes an object.
#[derive(Default)]
pub(crate) struct Builder {
    sections: Vec<Section>,
    blocks: Vec<u8>,
    open: Option<(Block, Encoder)>,
}

impl Builder {
    pub fn begin_section(&mut self, depot: &str, coverage: Coverage) {
        self.close_block();
        self.sections.push(Section { depot: depot.into(), coverage, blocks: Vec::new(), is_forged: false });
    }

    /// Within a section, calls must be in order of name and then of time.
    pub fn push(&mut self, sensor: &str, points: &[Point]) {
        for run in points.chunks(LONGEST_RUN) {
            let empty = || (Block { first: i64::MAX, last: i64::MIN, ..Block::default() }, Encoder::default());
            let (block, encoder) = self.open.get_or_insert_with(empty);
            if block.sensors.last().is_none_or(|last| last != sensor) {
                block.sensors.push(sensor.into());
            }
            encoder.push(block.sensors.len() as u32 - 1, run);
            (block.first, block.last) = (block.first.min(run[0].time), block.last.max(run[run.len() - 1].time));
            block.readings += run.len() as u64;
            if block.readings >= BLOCK_READINGS {
                self.close_block();
            }
        }
    }

    fn close_block(&mut self) {
        let Some((block, encoder)) = self.open.take() else { return };
        let (bytes, section) = (encoder.finish(), self.sections.last_mut().expect("readings are in a section"));
        section.blocks.push(Block { length: bytes.len() as u32, digest: digest(&bytes), ..block });
        self.blocks.extend(bytes);
    }

    /// The object's path in `folder`, and its bytes.
    pub fn finish(mut self, folder: Path) -> (Path, Bytes) {
        self.close_block();
        let mut deflater = DeflateEncoder::new(Vec::new(), Compression::default());
        let plain = postcard::to_stdvec(&self.sections).expect("an index can be serialised");
        let index = deflater.write_all(&plain).and_then(|()| deflater.finish()).expect("a vector can grow");
        let bytes = [MAGIC, &[VERSION], &(index.len() as u32).to_le_bytes(), &index, &self.blocks].concat();
        (folder.join(name(&self.sections, &index).text()), bytes.into())
    }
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
        let is_sound = |block: &Block| block.within(&bytes).is_some_and(|bytes| digest(&bytes) == block.digest);
        match sections.iter().flat_map(|section| &section.blocks).all(is_sound) {
            true => Ok(Object { path, sections, bytes }),
            false => Err(damaged(&path, "a block does not match its checksum")),
        }
    }

    /// The runs of one of its sections, decoded as they are asked for.
    pub fn runs<'a>(&'a self, section: &'a Section) -> impl Iterator<Item = Result<(String, Vec<Point>)>> + 'a {
        let refusal = section.is_forged.then(|| Err(damaged(&self.path, "it lists too many lost stretches")));
        refusal.into_iter().chain(section.blocks.iter().flat_map(|block| {
            let runs = block.clone().decode(self.path.clone(), &block.within(&self.bytes).unwrap_or_default());
            let (runs, error) = runs.map_or_else(|error| (None, Some(Err(error))), |runs| (Some(runs), None));
            runs.into_iter().flatten().chain(error)
        }))
    }
}
