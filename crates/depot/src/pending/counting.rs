//! How many pending readings an export of the log leaves out.

use std::io;

use tiertrack_query::{Log, Time};

use crate::Depot;

impl<L: Log> Depot<L> {
    /// Those of one sensor or of all, which were kept between these log times, ends included.
    pub fn count_pending(&mut self, name: Option<&str>, (from, to): (Time, Time)) -> io::Result<usize> {
        self.follow_pending()?;
        let wanted =
            self.pending.sensors().filter(|no| name.is_none_or(|name| self.numbering.all_of_name(name).contains(no)));
        let kept = wanted.flat_map(|no| self.pending.within(no, Time::MIN..=Time::MAX));
        Ok(kept.filter(|it| (from..=to).contains(&it.kept_at)).count())
    }
}
