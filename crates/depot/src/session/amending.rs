//! A session's part in an [amendment](tiertrack_protocol::amendment).

use std::sync::Arc;

use tiertrack_protocol::amendment::Succession;
use tiertrack_query::{Evaluator, OpenCache};

use super::Session;
use crate::filling::Owed;
use crate::numbering::Numbering;

impl Session {
    /// Goes on under another layout, with its `evaluator` at this session's cursor. It keeps what the hub has a copy of. All that it had
    /// worked out since its last report is dropped, as a welcome would.
    pub fn amend(&mut self, numbering: Arc<Numbering>, evaluator: Evaluator) {
        let (layout, cursor) = (&numbering.layout, self.cursor);
        let succession = Succession::new(&self.numbering.layout, layout);
        succession.renumbering.iter().for_each(|renumbering| self.intervals.renumber(renumbering));
        self.slices = succession.slices(layout, &self.slices, self.tuning);
        self.look_back_for = layout.first_to_look_back_for(cursor.looked_back());
        (self.found, self.unread, self.rechecking, self.preview, self.has_looked_back) = Default::default();
        self.owed = Owed::new(cursor.filling, layout, self.owed.granted);
        (self.numbering, self.evaluator, self.open_cache) = (numbering, evaluator, OpenCache::default());
    }
}
