//! How many pending readings an export of the log leaves out.

use std::io;

use tiertrack_query::{Log, Time};

use crate::Depot;

impl<L: Log> Depot<L> {
    /// Those of one sensor or of all, which were kept between these log times, ends included.
    pub fn count_pending(&mut self, name: Option<&str>, (from, to): (Time, Time)) -> io::Result<usize> {
        self.follow_pending()?;
        let is_wanted = |no: &_| name.is_none_or(|name| self.numbering.all_of_name(name).contains(no));
        let kept =
            self.pending.sensors().filter(is_wanted).flat_map(|no| self.pending.within(no, Time::MIN..=Time::MAX));
        let kept = kept.chain(self.pending.suspect().iter().copied().filter(|it| is_wanted(&it.sensor)));
        Ok(kept.filter(|it| (from..=to).contains(&it.kept_at)).count())
    }
}
