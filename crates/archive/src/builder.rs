//! Making sections and objects.

use std::sync::Arc;

use bytes::Bytes;
use object_store::path::Path;
use tiertrack_query::SensorNo;
use tiertrack_series::{Encoder, LONGEST_RUN, Point};

use crate::object::{Object, assemble};
use crate::section::{Block, Coverage, Keys, Order, Part, Section};

/// A block is closed at this many readings: four sensors' days at one a second. To read one sensor is to decode its block,
/// but only sensors in one block can share their timestamps.
const BLOCK_READINGS: u64 = 300_000;

/// Makes the blocks of one section.
#[derive(Default)]
pub(crate) struct Blocks {
    closed: Vec<(Block, Keys)>,
    bytes: Vec<u8>,
    open: Option<(Block, Keys, Encoder)>,
    /// The last sensor, and how many readings it has had.
    last: Option<(SensorNo, u64)>,
}

impl Blocks {
    /// Calls must be in order of name and number, and then of the log.
    pub fn push(&mut self, name: &str, number: SensorNo, points: &[Point]) {
        for run in points.chunks(LONGEST_RUN) {
            let earlier = self.last.filter(|last| last.0 == number).map_or(0, |last| last.1);
            let (block, keys, encoder) = self.open.get_or_insert_with(|| {
                let block = Block { first: i64::MAX, last: i64::MIN, ..Block::default() };
                (block, Keys { earlier, ..Keys::default() }, Encoder::default())
            });
            if keys.numbers.last() != Some(&number) {
                block.sensors.push(name.into());
                keys.numbers.push(number);
            }
            encoder.push(block.sensors.len() as u32 - 1, run);
            for point in run {
                (block.first, block.last) = (block.first.min(point.time), block.last.max(point.time));
            }
            block.readings += run.len() as u64;
            self.last = Some((number, earlier + run.len() as u64));
            if block.readings >= BLOCK_READINGS {
                self.close();
            }
        }
    }

    fn close(&mut self) {
        let Some((block, keys, encoder)) = self.open.take() else { return };
        let bytes = encoder.finish();
        self.closed.push((Block { part: Part::of(&bytes), ..block }, keys));
        self.bytes.extend(bytes);
    }
}

/// Makes an object.
#[derive(Default)]
pub(crate) struct Builder {
    pub sections: Vec<Section>,
    bytes: Vec<u8>,
}

impl Builder {
    /// Of `order`, it fills in what describes the blocks and the outlines.
    pub fn add(
        &mut self,
        depot: &str,
        coverage: Coverage,
        mut blocks: Blocks,
        (mut order, outlines): (Order, Vec<u8>),
    ) {
        blocks.close();
        self.bytes.extend(blocks.bytes);
        order.part = Part::of(&outlines);
        self.bytes.extend(outlines);
        let (blocks, keys) = blocks.closed.into_iter().unzip();
        let order = Some(Arc::new(Order { keys, destroyed: coverage.destroyed.clone(), ..order }));
        self.sections.push(Section { depot: depot.into(), coverage, blocks, order, is_forged: false });
    }

    /// Takes over a section of another object as it is.
    pub fn copy(&mut self, object: &Object, section: &Section) {
        section.parts().for_each(|part| self.bytes.extend(object.bytes_of(part)));
        self.sections.push(section.clone());
    }

    /// The object's path in `folder`, and its bytes.
    pub fn finish(self, folder: Path) -> (Path, Bytes) {
        assemble(folder, &self.sections, &self.bytes)
    }
}
