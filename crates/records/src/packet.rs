//! A few stretches, coded so that they can be read with no model of those before. Hubs pass a report's records on like this.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Batch, Mark, Stretch, Time};
use tiertrack_range::RangeCoder;

use crate::{BatchCoder, Malformed, spend};

/// Of batches, records and the bytes of rare ones. It bounds a reader's work at about a millisecond, however short the packet.
const MOST: usize = 8192;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {
    /// Each stretch's `parent` and `after`, and how many batches it has.
    heads: Vec<(Mark, Time, u32)>,
    bytes: Vec<u8>,
}

impl Packet {
    /// `None` if they are too large.
    pub fn of(stretches: &[Stretch]) -> Option<Packet> {
        let (mut coder, mut model, mut allowance) = (RangeCoder::writer(), BatchCoder::default(), MOST);
        for stretch in stretches {
            spend(&mut allowance, stretch.batches.len() as i64, MOST).ok()?;
            stretch.batches.iter().try_for_each(|it| model.code(&mut coder, it, &mut allowance).map(drop)).ok()?;
        }
        let heads = stretches.iter().map(|it| (it.parent, it.after, it.batches.len() as u32)).collect();
        Some(Packet { heads, bytes: coder.finish() })
    }

    pub fn read(&self) -> Result<Vec<Stretch>, Malformed> {
        let (mut coder, mut model, mut allowance) = (RangeCoder::reader(&self.bytes), BatchCoder::default(), MOST);
        let stretch = |&(parent, after, count): &(Mark, Time, u32)| {
            let places = 0..spend(&mut allowance, count.into(), MOST)?;
            let batches = places.map(|_| model.code(&mut coder, &Batch::default(), &mut allowance));
            Ok(Stretch { parent, after, batches: batches.collect::<Result<_, _>>()? })
        };
        self.heads.iter().map(stretch).collect()
    }
}
