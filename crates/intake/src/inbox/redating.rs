//! Corrects the arrivals of messages that were kept before the depot had heard the roots' time.
//!
//! An arrival is compared with the roots' time of a change of fleet, so a clock that started wrong would put a message on the wrong side
//! of that. The clock runs evenly until it is steered, so its error then is its error throughout. The files are written again before
//! any is offered, since a message must have the same id each time that it is.

use std::io;

use tiertrack_depot::Depot;
use tiertrack_protocol::Now;
use tiertrack_protocol::time::ClockOffset;
use tiertrack_query::{Log, MessageId, Millis, Time};

use super::branch::CLOCKS_APART;
use super::{Entry, File, Inbox, Marks};
use crate::side_file;

/// The clock of this process, while no root had confirmed it.
#[derive(Clone, Copy)]
pub struct OwnClock {
    started_at: Time,
    offset: ClockOffset,
}

impl OwnClock {
    /// `None` once the roots' time has been heard.
    pub fn of<L: Log>(depot: &Depot<L>, now: Now) -> Option<OwnClock> {
        Some(OwnClock { started_at: depot.alone_since()?, offset: ClockOffset::new(depot.date(now), now.mono) })
    }

    /// A time from before the start is an earlier process's, which was no later than the true start.
    fn correct(self, time: Time, behind: Millis) -> Time {
        if time >= self.started_at { time.saturating_add(behind) } else { time.min(self.started_at + behind) }
    }

    fn redate(self, entry: &mut Entry, behind: Millis) {
        let correct = |time| self.correct(time, behind);
        entry.arrival = correct(entry.arrival);
        // That may be a time which the message states.
        entry.latest = entry.latest.max(entry.arrival);
        if let MessageId::Delivery { settled_to, at, age, .. } = &mut entry.ids.untimed {
            (*settled_to, *at, *age) = (correct(*settled_to), correct(*at), age.map(correct));
        }
    }
}

impl Inbox {
    /// Corrects one file, if the roots' time has been heard. Returns whether there was one.
    pub(super) fn redate_a_file<L: Log>(&mut self, depot: &Depot<L>, now: Now) -> io::Result<bool> {
        // A word that may have been late is gone by only if the files are needed now.
        let unchecked = || (depot.awaits_kept() && depot.alone_since().is_none()).then(|| depot.date(now));
        let Some(date) = depot.checked_date(now).or_else(unchecked) else { return Ok(false) };
        let error_of =
            |clock: OwnClock| Some((clock, date - clock.offset.at(now.mono))).filter(|it| it.1.abs() > CLOCKS_APART);
        if let Some((clock, behind)) = self.dropped_by.take().and_then(error_of) {
            let dropped_to = self.marks.dropped_to.map(|time| time.max(clock.correct(time, behind)));
            self.mark(Marks { dropped_to, ..self.marks });
        }
        self.files.iter_mut().for_each(|it| it.dated_by = it.dated_by.filter(|&clock| error_of(clock).is_some()));
        let first = self.files.iter().enumerate().find_map(|(no, it)| Some((no, error_of(it.dated_by?)?)));
        let Some((no, (clock, behind))) = first else { return Ok(false) };
        let File { known, latest, .. } = self.files[no];
        let read = self.entries_in(&self.files[no])?;
        let latest = latest.max(clock.correct(latest, behind));
        if read.iter().any(Option::is_none) {
            self.note_drop(known, latest);
        }
        let mut entries = Vec::from_iter(read.into_iter().flatten());
        entries.iter_mut().for_each(|entry| clock.redate(entry, behind));
        let (file, bytes) = (&mut self.files[no], side_file::encode(&entries));
        self.disk.replace(&file.name(), &bytes)?;
        (file.dated_by, file.latest, file.bytes) = (None, latest, bytes.len());
        Ok(true)
    }
}
