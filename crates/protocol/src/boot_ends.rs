//! Where the earlier boots of a covered log ended.
//!
//! A cursor's mark names only the last boot. If every copy of the log before it is lost, a disk from an earlier boot could not tell
//! that its own readings have counted. So reports tell the root of each boot's end, and it gives them back after a break.

use tiertrack_query::Mark;

use crate::Cursor;

/// At about 12 bytes each. The readings of an image that is more starts old are pending.
pub const MOST_BOOT_ENDS: usize = 32;

/// The last of `ends` that are before this cursor's mark, oldest first.
pub fn before(cursor: Cursor, ends: impl IntoIterator<Item = Mark>) -> Vec<Mark> {
    let mut ends = Vec::from_iter(ends.into_iter().filter(|end| end.count < cursor.mark().count));
    ends.sort_by_key(|end| end.count);
    ends.dedup();
    ends.split_off(ends.len().saturating_sub(MOST_BOOT_ENDS))
}
