//! Whether a section has just what its depot has signed. Its checksums show nothing of that, since any hub can write any object.

use tiertrack_query::{Stretch, Time};
use tiertrack_records::fetch::{End, by_boot};

use crate::Result;
use crate::log::batches_of;
use crate::object::Object;
use crate::section::Section;

/// Knows the signatures of a network's depots.
pub trait Signers: Send + Sync {
    /// An earlier release archived what was logged by this time.
    fn unsigned_to(&self) -> Time;
    fn has_made(&self, depot: &str, stretches: &[Stretch]) -> bool;
}

pub(crate) fn is_signed(object: &Object, section: &Section, signers: &dyn Signers) -> Result<bool> {
    let Some(&mark) = section.order.as_ref().and_then(|order| order.marks.first()) else {
        return Ok(section.blocks.iter().all(|block| block.last <= signers.unsigned_to()));
    };
    Ok(signers.has_made(&section.depot, &by_boot(End { mark, time: -1 }, batches_of(object, section)?)))
}
