//! Keeps each message in which something was passed over.
//!
//! Its sensor may have been added or moved here, or a mapping changed, while the depot was cut off, and no broker or gateway sends a message again that has been
//! acknowledged. So it goes on disk before that. When the depot hears of those it [waits](Depot::awaits_kept) while the inbox is read
//! as a [branch]. A message is forgotten once the depot has been in touch with the roots for so long that it would have heard.
//!
//! The files are `inbox.NUMBER.KNOWN.MAPPED`, with how many sensors the depot knew of and the version of its mappings, and `inbox`, which
//! has the [`Marks`].

mod branch;
mod entry;
mod forerunners;
mod redating;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_depot::{Depot, IntakeError, KeptReading};
use tiertrack_protocol::Now;
use tiertrack_protocol::rejections::Reason;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_query::{Log, MessageId, Time, Version};

use self::branch::{Branch, News};
pub use self::entry::{Entry, Part, Verdicts};
use self::forerunners::Forerunners;
use self::redating::OwnClock;
use crate::delivery::{Delivery, Ids};
use crate::series::Holders;
use crate::{Files, side_file};

/// A change of fleet reaches a depot within seconds of its first report, unless its hub is throttled or the roots are being restored.
const WOULD_HAVE_HEARD: Duration = Duration::from_secs(600);
/// One file is read at each step, in some tens of milliseconds.
const FILE_BYTES: usize = 1 << 20;
const MOST_BYTES: usize = 64 << 20;
/// So many readings share a sync and a log time.
const AT_ONCE: usize = 2048;
const LOOK_EVERY: Duration = Duration::from_millis(500);
const MARKS: &str = "inbox";
const NOT_KEPT: &str =
    "this sensor was put here before the depot heard, and not all that it may have sent since could be kept and read";

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Marks {
    /// The messages have been read for the log's first so many sensors.
    read_to: usize,
    /// And by the mappings of this version.
    #[serde(default)]
    mapped: Version,
    /// Some that arrived by this time have been given up early.
    dropped_to: Option<Time>,
}

struct File {
    number: u64,
    known: usize,
    /// An earlier release did not say.
    mapped: Option<Version>,
    bytes: usize,
    /// The latest time of any of its entries.
    latest: Time,
    /// [`Inbox::heard_for`] when it was begun, and when it was last written to. One that an earlier process began is not written to.
    begun: Option<Duration>,
    written: Duration,
    /// Until its arrivals have been [corrected](redating).
    dated_by: Option<OwnClock>,
}

impl File {
    fn name(&self) -> String {
        let mapped = self.mapped.map(|it| format!(".{it}")).unwrap_or_default();
        format!("{MARKS}.{}.{}{mapped}", self.number, self.known)
    }
}

/// How far the inbox has got with new sensors.
struct Offer {
    branch: Branch,
    forerunners: Forerunners,
    /// The number of the next file to be read, and then what is left to be logged.
    next: u64,
    readings: Option<VecDeque<(Version, KeptReading)>>,
}

pub struct Inbox {
    disk: Arc<dyn Files>,
    /// Oldest first.
    files: VecDeque<File>,
    marks: Marks,
    /// For how long the roots have been hearing the depot since it started, and how much of that was before the last drop.
    heard_for: Duration,
    dropped_after: Duration,
    looked_at: Option<Mono>,
    /// The last id that it has given to a message without one.
    drawn: u32,
    offer: Option<Offer>,
    /// What dated the last that were kept, and the last that were given up, unless the roots had confirmed it.
    dated_by: Option<OwnClock>,
    dropped_by: Option<OwnClock>,
}

impl Inbox {
    pub fn open<L: Log>(disk: &Arc<dyn Files>, depot: &Depot<L>) -> io::Result<Inbox> {
        let mut files = Vec::new();
        for name in disk.list()? {
            let Some((number, known)) = name.strip_prefix("inbox.").and_then(|it| it.split_once('.')) else { continue };
            let (known, mapped) = known.split_once('.').map_or((known, None), |it| (it.0, Some(it.1.parse())));
            let (Ok(number), Ok(known), Ok(mapped)) = (number.parse(), known.parse(), mapped.transpose()) else {
                continue;
            };
            let bytes = disk.read(&name)?.map_or(0, |file| file.len());
            files.push(File {
                number,
                known,
                mapped,
                bytes,
                latest: Time::MAX,
                begun: None,
                written: Duration::ZERO,
                dated_by: None,
            });
        }
        files.sort_by_key(|it| it.number);
        let marks = side_file::decode(&disk.read(MARKS)?.unwrap_or_default()).flatten().last().unwrap_or_default();
        let (heard_for, dropped_after, drawn) = (Duration::ZERO, Duration::ZERO, depot.log_id().0);
        let (disk, files) = (disk.clone(), files.into());
        Ok(Inbox {
            disk,
            files,
            marks,
            heard_for,
            dropped_after,
            looked_at: None,
            drawn,
            offer: None,
            dated_by: None,
            dropped_by: None,
        })
    }

    /// See [`Depot::note_kept`].
    pub fn progress(&self) -> Option<(usize, Version)> {
        Some((self.read_to()?, self.files.iter().map(|it| self.mapped_by(it)).min().unwrap_or(Version::MAX)))
    }

    fn mapped_by(&self, file: &File) -> Version {
        file.mapped.unwrap_or(Version::MAX).max(self.marks.mapped)
    }

    fn read_to(&self) -> Option<usize> {
        let of_dropped = self.marks.dropped_to.map(|_| self.marks.read_to);
        self.files.iter().map(|it| it.known.max(self.marks.read_to)).chain(of_dropped).min()
    }

    /// Returns once they are synced. A failure must not hold back the acknowledgement of the readings that came with them.
    pub fn keep<L: Log>(&mut self, depot: &Depot<L>, now: Now, delivery: &Delivery, verdicts: Verdicts) {
        let (arrival, known) = (depot.date(now), depot.layout().map_or(0, |layout| layout.sensors.len()));
        let entry = |message| Entry::of((delivery, message), arrival, verdicts, |name| depot.is_working(name));
        let mut entries = Vec::from_iter(delivery.messages.iter().filter_map(entry));
        for entry in &mut entries {
            self.drawn = self.drawn.wrapping_add(1);
            entry.ids = entry.ids.or_drawn(self.drawn, arrival);
        }
        let mapped = depot.layout().map(|layout| layout.history.last_remapping());
        self.dated_by = OwnClock::of(depot, now);
        if let Err(error) = self.add((known, mapped), &entries) {
            if self.marks.dropped_to.is_none() {
                tracing::warn!("cannot keep the messages of sensors that may have been put here: {error}");
            }
            self.note_drop(known, arrival);
        }
    }

    /// Adds some that were read when the depot had so many sensors, and the mappings of this version.
    pub fn add(&mut self, (known, mapped): (usize, Option<Version>), entries: &[Entry]) -> io::Result<()> {
        let Some(latest) = entries.iter().map(|it| it.latest).max() else { return Ok(()) };
        let is_young = |begun| self.heard_for < begun + WOULD_HAVE_HEARD / 4;
        if !self.files.back().is_some_and(|it| {
            (it.known, it.mapped) == (known, mapped)
                && it.bytes < FILE_BYTES
                && it.begun.is_some_and(is_young)
                && it.dated_by.is_some() == self.dated_by.is_some()
        }) {
            let (number, written) = (self.files.back().map_or(0, |last| last.number + 1), self.heard_for);
            self.files.push_back(File {
                number,
                known,
                mapped,
                bytes: 0,
                latest,
                begun: Some(written),
                written,
                dated_by: self.dated_by,
            });
        }
        let (file, bytes) = (self.files.back_mut().expect("one has been begun"), side_file::encode(entries));
        (file.latest, file.written) = (file.latest.max(latest), self.heard_for);
        self.disk.append(&file.name(), &bytes)?;
        file.bytes += bytes.len();
        while self.files.iter().map(|it| it.bytes).sum::<usize>() > MOST_BYTES {
            let entries = self.entries_in(&self.files[0])?.into_iter().flatten();
            self.note_drop(self.files[0].known, entries.map(|it| it.arrival).max().unwrap_or(latest));
            self.forget_oldest()?;
        }
        Ok(())
    }

    /// Some that were read when the depot had so many sensors, and came by this time, are gone.
    pub fn note_drop(&mut self, known: usize, time: Time) {
        let read_to = self.read_to().unwrap_or(known).min(known.max(self.marks.read_to));
        (self.dropped_after, self.dropped_by) = (self.heard_for, self.dropped_by.or(self.dated_by));
        self.mark(Marks { read_to, dropped_to: self.marks.dropped_to.max(Some(time)), ..self.marks });
    }

    /// Without these the messages are only offered again at the next start, and their ids show them to be repeats.
    fn mark(&mut self, marks: Marks) {
        if std::mem::replace(&mut self.marks, marks) != marks
            && let Err(error) = self.disk.replace(MARKS, &side_file::encode(&[marks]))
        {
            tracing::debug!("cannot save how far the inbox has been read: {error}");
        }
    }

    fn forget_oldest(&mut self) -> io::Result<()> {
        self.files.front().map_or(Ok(()), |file| self.disk.remove(&file.name())).map(|()| _ = self.files.pop_front())
    }

    /// `None` stands for any that are damaged or gone. One that is torn at the end was never acknowledged.
    fn entries_in(&self, file: &File) -> io::Result<Vec<Option<Entry>>> {
        let Some(bytes) = self.disk.read(&file.name())? else {
            return Ok((file.bytes > 0).then_some(None).into_iter().collect());
        };
        let mut entries = Vec::from_iter(side_file::decode(&bytes));
        entries.pop_if(|last| last.is_none() && !bytes.ends_with(b"]}]}"));
        Ok(entries)
    }

    /// Does a slice of the work of offering, if the depot waits for that, and otherwise forgets what it can.
    pub fn tend<L: Log>(&mut self, depot: &mut Depot<L>, now: Now, holders: &mut Holders) -> Result<(), IntakeError> {
        if self.redate_a_file(depot, now)? {
            return Ok(());
        }
        if depot.awaits_kept() {
            // The roots may have no time to give, and what has been offered must stay as it is.
            self.files.iter_mut().for_each(|it| it.dated_by = None);
            return self.offer_slice(depot, now, holders);
        }
        let Some(last) = self.looked_at.replace(now.mono).filter(|_| self.read_to().is_some()) else { return Ok(()) };
        if now.mono < last + LOOK_EVERY {
            self.looked_at = Some(last);
        } else if depot.status(now).is_heard {
            self.heard_for += (now.mono - last).min(4 * LOOK_EVERY);
            // The last messages before a queue show where that begins.
            while self.files.front().is_some_and(|it| it.written + WOULD_HAVE_HEARD <= self.heard_for)
                && !depot.is_behind_broker(now)
            {
                self.forget_oldest()?;
            }
            if self.dropped_after + WOULD_HAVE_HEARD <= self.heard_for {
                self.mark(Marks { dropped_to: None, ..self.marks });
            }
        }
        Ok(())
    }

    fn offer_slice<L: Log>(
        &mut self,
        depot: &mut Depot<L>,
        now: Now,
        holders: &mut Holders,
    ) -> Result<(), IntakeError> {
        let layout = depot.layout().ok_or(IntakeError::NotAdmitted)?.clone();
        let offer = self.offer.take().filter(|it| it.branch.is_for(&layout));
        let mut offer = offer.unwrap_or_else(|| {
            let forerunners = Forerunners::new(&layout, depot.stays_since(self.read_to().unwrap_or(usize::MAX)));
            Offer { branch: Branch::new(layout.clone()), forerunners, next: 0, readings: None }
        });
        // After a failure here it begins again.
        if offer.readings.is_none() && self.read_next_file(depot, now, holders, &mut offer)? {
            self.offer = Some(offer);
            return Ok(());
        }
        let offer = self.offer.insert(offer);
        let readings = offer.readings.get_or_insert_with(|| {
            let readings = offer.branch.take_readings(depot);
            offer.forerunners.leave_out(&layout, readings.iter().map(|it| it.1));
            readings.into()
        });
        if let Some(&(fleet, _)) = readings.front() {
            let some = Vec::from_iter(readings.iter().take(AT_ONCE).take_while(|it| it.0 == fleet).map(|it| it.1));
            depot.offer_kept(now, fleet, &some)?;
            readings.drain(..some.len());
        }
        if readings.is_empty() {
            offer.forerunners.marks().chunks(AT_ONCE).try_for_each(|some| depot.mark_kept(now, some))?;
            let lost_to = offer.branch.unread_to.max(self.marks.dropped_to);
            for no in Vec::from_iter(depot.stays_since(self.read_to().unwrap_or(usize::MAX))) {
                let sensor = &layout.sensors[usize::from(no)];
                if Some(layout.history.time_of(sensor.added)) <= lost_to {
                    depot.note_rejection(now, Reason::UnknownSensor, NOT_KEPT, &sensor.name);
                }
            }
            self.offer = None;
            self.mark(Marks { read_to: layout.sensors.len(), mapped: layout.history.last_remapping(), ..self.marks });
        }
        Ok(())
    }

    /// Returns whether there are more.
    fn read_next_file<L: Log>(
        &self,
        depot: &mut Depot<L>,
        now: Now,
        holders: &mut Holders,
        Offer { branch, forerunners, next, .. }: &mut Offer,
    ) -> io::Result<bool> {
        let files = self.files.iter().filter(|it| it.number >= *next);
        let news_of =
            |it: &File| branch.news(depot.stays_since(it.known.max(self.marks.read_to)).next(), self.mapped_by(it));
        let with_news = files.filter_map(|it| Some((it, news_of(it)?)));
        let is_wanted =
            |(file, news): &(&File, News)| branch.may_be_for(file.latest, *news) || forerunners.are_wanted();
        let wanted = Vec::from_iter(with_news.filter(is_wanted).take(2));
        let Some(&(file, news)) = wanted.first() else { return Ok(false) };
        let mut has_lost_one = false;
        for entry in self.entries_in(file)? {
            let Some(entry) = entry else {
                has_lost_one = true;
                continue;
            };
            // It came no later than the next.
            branch.unread_to = branch.unread_to.max(std::mem::take(&mut has_lost_one).then_some(entry.arrival));
            forerunners.read(&entry);
            if branch.may_be_for(entry.latest, news) {
                branch.read((depot, now), holders, &entry, news)?;
            }
        }
        branch.unread_to = branch.unread_to.max(has_lost_one.then_some(file.latest));
        *next = file.number + 1;
        Ok(wanted.len() > 1)
    }
}

impl Ids {
    /// A kept message has an id even if its sender gave none, so that it counts once however often the inbox is read.
    pub(crate) fn or_drawn(self, number: u32, at: Time) -> Ids {
        let or = |own, drawn| if own == MessageId::None { drawn } else { own };
        let timed = MessageId::Packet { id: number as u16, hash: (number >> 16) as u16 };
        Ids { timed: or(self.timed, timed), untimed: or(self.untimed, MessageId::drawn(number, at)), ..self }
    }
}
