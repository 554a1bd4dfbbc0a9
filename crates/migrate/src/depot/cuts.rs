//! Damage at the end of an earlier release's log, after which that went on as if nothing had been there.
//!
//! Its marks do not show it, and the root may have yet to hear of it. So each becomes one of this release's cuts, of which the depot
//! lists as lost whatever lies after the root's cursor.

use std::io;

use tiertrack_log::Disk;
use tiertrack_query::{Logged, Mark, Time};

/// A file's magic number and version, and its first frame's header.
const BEFORE_HEAD: usize = 5 + 12;

/// A segment's number, salt and packing, and its checkpoint's last log time, newest reading, mark and last readings.
type Head = (u64, u64, bool, Option<Time>, Option<Time>, Mark, Vec<Option<Logged>>);

/// The log times `after < logged_at <= to` of each.
pub fn find(disk: &dyn Disk) -> io::Result<Vec<(Time, Time)>> {
    let mut cuts = Vec::new();
    for name in disk.list()? {
        if let Some((after, to)) = name.strip_prefix("cut.").and_then(|times| times.split_once('.')) {
            cuts.extend(after.parse().ok().zip(to.parse().ok()));
        } else if let Some(number) = name.strip_suffix(".gap") {
            match disk.read(&format!("{number}.log"), usize::MAX) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                file => cuts.extend(gap_in_head(&file?)),
            }
        }
    }
    cuts.retain(|(after, to)| after < to);
    Ok(cuts)
}

fn gap_in_head(segment: &[u8]) -> Option<(Time, Time)> {
    let length = u32::from_le_bytes(*segment.get(5..)?.first_chunk()?) as usize;
    let (_, rest) = postcard::take_from_bytes::<Head>(segment.get(BEFORE_HEAD..)?.get(..length)?).ok()?;
    postcard::from_bytes(rest).ok()
}
