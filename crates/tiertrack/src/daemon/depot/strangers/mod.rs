//! Keeps the readings of **strangers**: sensors that the depot does not have, as far as it knows.
//!
//! One may have been added or moved here while the depot was cut off, and no broker or gateway sends a message again that has been
//! acknowledged. So their [messages](Message) go on disk before that, and are read again for intake when the depot hears of the change. They are forgotten once it has been in
//! touch with the roots for so long that it would have heard.
//!
//! Only those count that came after the change. A move's time is in the config, and the roots are asked for an addition's.

mod dates;
mod spacing;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tiertrack_depot::IntakeError;
use tiertrack_intake::kept::CLOCKS_APART;
pub use tiertrack_intake::kept::{Form, Message, Part, Stranger};
use tiertrack_intake::parse::Batch;
use tiertrack_intake::vocabulary::Vocabulary;
use tiertrack_protocol::rejections::Reason;
use tiertrack_query::{Time, Version};
use tokio::sync::Mutex;

use self::dates::Dates;
use self::spacing::Spacing;
use super::gateways::KeyUse;
use super::gateways::side_file::SideFile;
use super::mqtt;
use super::task::Handle;

/// A change of fleet reaches a depot within seconds of its first report, unless its hub is throttled or the roots are being restored.
const WOULD_HAVE_HEARD: Duration = Duration::from_secs(600);
/// The newer of two files takes the older's place then, or at this size.
const FILE_BYTES: u64 = 32 << 20;
const NAMES: [&str; 2] = ["strangers.old", "strangers"];
/// So many readings share a sync, and hold up a report by only a few milliseconds.
const AT_ONCE: usize = 4096;
const TEND_EVERY: Duration = Duration::from_millis(500);
const ASK_EVERY: Duration = Duration::from_secs(2);
const NO_ROOM: &str =
    "this sensor was put here before the depot heard, and there was no room to keep all that it may have sent";

#[derive(Serialize, Deserialize)]
enum Record {
    /// With the time of their arrival.
    Kept(Time, Vec<Message>),
    /// Intake has had those before this that belonged here, when these were the last moves that had brought their sensors.
    Admitted(BTreeMap<String, Option<Time>>),
    /// Some that arrived by this time have been given up early.
    Dropped(Time),
    /// Intake has had those before this whose sensors these versions of the fleet added.
    Added(BTreeSet<Version>),
}

struct Files {
    data: PathBuf,
    older: SideFile,
    newer: SideFile,
    /// The last arrival in each.
    ends: [Option<Time>; 2],
    dropped_to: Option<Time>,
    /// For how long the roots have been hearing the depot since the older was closed.
    heard_for: Duration,
    /// None that belongs here by this is waiting.
    searched_with: Arc<Vocabulary>,
    /// When versions of the fleet were applied, and those whose times some still wait for.
    applied: BTreeMap<Version, Time>,
    awaited: BTreeSet<Version>,
    asked_at: Option<Instant>,
}

struct Waiting {
    /// In the order in which they came.
    strangers: Vec<Stranger>,
    /// The versions that have added the sensors of any that are kept, whether or not those turn out to belong here.
    additions: BTreeSet<Version>,
}

impl Files {
    /// Shows `dates` the times that have been given.
    fn open(data: &Path, dates: &mut Dates) -> Files {
        let (mut ends, mut dropped_to) = ([None; 2], None);
        let [older, newer] = [0, 1].map(|no| {
            SideFile::open(data.join(NAMES[no]), |_, record| match record {
                Record::Kept(arrival, messages) => {
                    ends[no] = Some(arrival);
                    for (time, mut message) in messages.into_iter().filter_map(|it| Some((it.time?, it))) {
                        dates.give(&mut message, arrival, Some(time));
                    }
                }
                Record::Dropped(time) => dropped_to = Some(time),
                Record::Admitted(_) | Record::Added(_) => {}
            })
        });
        let (heard_for, searched_with, applied, awaited, asked_at) = Default::default();
        Files {
            data: data.into(),
            older,
            newer,
            ends,
            dropped_to,
            heard_for,
            searched_with,
            applied,
            awaited,
            asked_at,
        }
    }

    fn is_empty(&self) -> bool {
        self.older.length() + self.newer.length() == 0 && self.dropped_to.is_none()
    }

    fn keep(&mut self, arrival: Time, messages: Vec<Message>) -> io::Result<()> {
        let mut records = vec![Record::Kept(arrival, messages)];
        if self.newer.length() >= FILE_BYTES {
            self.dropped_to = self.dropped_to.max(self.ends[0]);
            records.extend(self.dropped_to.map(Record::Dropped));
            self.forget_older()?;
        }
        self.ends[1] = Some(arrival);
        self.newer.append(&records)
    }

    fn forget_older(&mut self) -> io::Result<()> {
        // It has no file until something is written.
        self.newer.append::<Record>(&[])?;
        self.newer.move_to(&mut self.older)?;
        (self.ends, self.heard_for) = ([self.ends[1], None], Duration::ZERO);
        Ok(())
    }

    /// Those that belong here, and that intake has not had.
    fn waiting(&self, vocabulary: &Vocabulary) -> io::Result<Waiting> {
        // With the version that added its sensor, unless a move brought that.
        let mut kept = Vec::<(Stranger, Option<Version>)>::new();
        let (mut additions, mut spacing) = (BTreeSet::new(), Spacing::default());
        for (name, _) in NAMES.into_iter().zip([&self.older, &self.newer]).filter(|(_, file)| file.length() > 0) {
            // To open it waits out a disk's errors, and every new message would wait too.
            io::copy(&mut std::fs::File::open(self.data.join(name))?, &mut io::sink())?;
            SideFile::open(self.data.join(name), |_, record| match record {
                Record::Kept(at, messages) => {
                    for message in messages {
                        let first = kept.len();
                        for it in
                            message.newcomers(at, vocabulary).into_iter().filter(|it| !spacing.is_repeat(it, &message))
                        {
                            if it.belongs_here(at, vocabulary) {
                                kept.push((it, None));
                            } else if let Some(added) = it.added_in(vocabulary) {
                                additions.insert(added);
                                let came_by = it.time.max(at + CLOCKS_APART);
                                kept.extend(
                                    self.applied
                                        .get(&added)
                                        .filter(|&&time| time <= came_by)
                                        .map(|_| (it, Some(added))),
                                );
                            }
                        }
                        kept[first..].iter_mut().for_each(|it| spacing.place(&mut it.0, &message));
                    }
                }
                Record::Admitted(by) => {
                    kept.retain(|(it, added)| {
                        added.is_some() || by.get(&it.sensor).is_none_or(|&came| came <= it.came)
                    });
                }
                Record::Added(done) => {
                    kept.retain(|it| it.1.is_none_or(|added| !done.contains(&added)));
                    additions.retain(|added| !done.contains(added));
                }
                Record::Dropped(_) => {}
            });
        }
        Ok(Waiting { strangers: kept.into_iter().map(|it| it.0).collect(), additions })
    }

    /// Returns whether the roots have said when a version was applied that some wait for.
    async fn hear_of_additions(&mut self, task: &Handle) -> bool {
        let Some(&fleet) = self.awaited.first() else { return false };
        let may_ask = self.asked_at.is_none_or(|at| at.elapsed() >= ASK_EVERY);
        self.asked_at = may_ask.then(Instant::now).or(self.asked_at);
        let Some(time) = task.applied_at(fleet, may_ask).await else { return false };
        self.asked_at = None;
        self.applied.insert(fleet, time);
        true
    }
}

#[derive(Clone)]
pub struct Strangers {
    files: Arc<Mutex<Files>>,
    dates: Arc<std::sync::Mutex<Dates>>,
    failures: Arc<AtomicU64>,
}

impl Strangers {
    pub fn open(data: &Path) -> Strangers {
        let mut dates = Dates::default();
        let files = Files::open(data, &mut dates);
        Strangers { files: Arc::new(files.into()), dates: Arc::new(dates.into()), failures: Arc::default() }
    }

    /// See [`Dates::give`].
    pub fn date(&self, message: &mut Message, now: Time, before: Option<Time>) -> Time {
        self.dates.lock().unwrap_or_else(std::sync::PoisonError::into_inner).give(message, now, before)
    }

    /// Has `log` log a request, and keeps what may have strangers. Those of a request with a key get the time that is logged under that.
    pub async fn keep_from<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        (task, read_with): (&Handle, &Vocabulary),
        form: Form,
        mut batch: Batch,
        log: impl FnOnce(Batch) -> F,
    ) -> Result<T, E> {
        let Batch { key, lacks_strangers, lacks_parts_from, .. } = batch;
        let (parts, removed) = (std::mem::take(&mut batch.parts), batch.removed.clone());
        batch.may_keep_undated = parts.iter().flat_map(|part| &part.strangers).any(Stranger::is_undated);
        // A key under which nothing is logged may come again with another body.
        let id = key.map(|it| it.key as u64 ^ it.body);
        let mut message = Message { time: None, id, is_new: false, form, fleet: read_with.fleet, parts };
        self.date(&mut message, task.date(), None);
        self.admit(task).await;
        let reply = log(batch).await?;
        let unused = removed.get().map_or(&[][..], Vec::as_slice);
        message.parts.iter_mut().for_each(|part| part.leave_out(unused));
        if let Some(key) = key.filter(|_| message.parts.iter().any(Part::is_worth_keeping)) {
            match task.look_up(key, false).await {
                Ok(KeyUse::Repeat(dates)) => _ = self.date(&mut message, dates.time, Some(dates.time)),
                // Nothing was logged, and a repeat would be dated anew.
                _ => message.time = None,
            }
        }
        if lacks_strangers || lacks_parts_from.is_some_and(|first| unused.last() >= Some(&first)) {
            self.files.lock().await.dropped_to = Some(task.date());
        }
        self.keep(task, read_with, vec![message]).await;
        Ok(reply)
    }

    /// Returns once they are synced. A failure must not hold back the acknowledgement of the readings that came with them.
    pub async fn keep(&self, task: &Handle, read_with: &Vocabulary, mut messages: Vec<Message>) {
        messages.iter_mut().for_each(|it| it.parts.retain(Part::is_worth_keeping));
        messages.retain(|it| !it.parts.is_empty());
        if messages.is_empty() {
            return;
        }
        for it in messages.iter_mut().flat_map(|it| &mut it.parts).flat_map(|part| &mut part.strangers) {
            (it.came, it.fleet) = (read_with.last_came(&it.sensor), read_with.fleet);
        }
        let (mut files, now) = (self.files.clone().lock_owned().await, task.date());
        if files.searched_with.fleet != read_with.fleet {
            files.searched_with = Arc::default();
        }
        let keep = move || {
            if let Err(error) = files.keep(now, messages)
                && files.dropped_to.replace(now).is_none()
            {
                tracing::warn!("cannot keep the readings of sensors that may have been moved here: {error}");
            }
        };
        task.background.run(keep).await;
    }

    /// Logs those that have turned out to belong here. Call before any newer reading is logged, so that they are in order.
    /// After a failure, which that reading need not wait for, they are kept for the next try. Returns whether none is left.
    pub async fn admit(&self, task: &Handle) -> bool {
        let Err(error) = self.try_to_admit(task).await else { return true };
        if (self.failures.fetch_add(1, Relaxed) + 1).is_power_of_two() {
            tracing::warn!("cannot log the kept readings of sensors that have been moved here: {error}; trying again");
        }
        false
    }

    async fn try_to_admit(&self, task: &Handle) -> Result<(), IntakeError> {
        let (mut files, vocabulary) = (self.files.clone().lock_owned().await, task.vocabulary());
        let (has_heard, last) = (files.hear_of_additions(task).await, files.searched_with.clone());
        let is_as_it_was =
            Arc::ptr_eq(&last, &vocabulary) || (&last.came, &last.added) == (&vocabulary.came, &vocabulary.added);
        if is_as_it_was && !has_heard {
            if last.fleet != vocabulary.fleet {
                task.note_kept_logged(vocabulary.clone(), files.awaited.is_empty()).await;
            }
            files.searched_with = vocabulary;
            return Ok(());
        }
        let (waiting, mut files, vocabulary) =
            task.background.run(move || (files.waiting(&vocabulary), files, vocabulary)).await;
        let Waiting { strangers: waiting, mut additions } = waiting?;
        let undated = waiting.iter().rev().filter(|it| it.is_undated()).map(|it| (it.sensor.clone(), Some(it.time)));
        task.note_undated(BTreeMap::from_iter(undated).into_iter().collect()).await;
        for some in waiting.chunks(AT_ONCE) {
            let mut batch = Batch::default();
            batch.was_kept = true;
            some.iter().try_for_each(|it| batch.push_stranger(it, &vocabulary)).expect("a batch has room for so many");
            mqtt::log(task, batch).await?;
        }
        for (name, times) in vocabulary.came.iter().filter(|it| files.searched_with.came.get(it.0) != Some(it.1)) {
            if times.last() <= files.dropped_to.as_ref() {
                task.note_rejection(Reason::UnknownSensor, NO_ROOM, name.clone()).await;
            }
        }
        for (name, versions) in &vocabulary.added {
            let is_news = |it: &Version| files.dropped_to.is_some() && (*it > last.fleet || files.awaited.contains(it));
            if let Some(version) = versions.last().copied().filter(is_news) {
                additions.insert(version);
                if files.applied.get(&version).is_some_and(|&time| Some(time) <= files.dropped_to) {
                    task.note_rejection(Reason::UnknownSensor, NO_ROOM, name.clone()).await;
                }
            }
        }
        let (done, awaited): (BTreeSet<_>, _) = additions.into_iter().partition(|it| files.applied.contains_key(it));
        files.awaited = awaited;
        let by = BTreeMap::from_iter(waiting.iter().map(|it| (it.sensor.clone(), vocabulary.last_came(&it.sensor))));
        task.note_kept_logged(vocabulary.clone(), files.awaited.is_empty()).await;
        files.searched_with = vocabulary;
        if !by.is_empty() {
            // Without this record they are only offered again at the next start, as duplicates.
            task.background.run(move || files.newer.append(&[Record::Admitted(by), Record::Added(done)])).await.ok();
        }
        Ok(())
    }

    /// Admits and forgets them while no message comes. It goes on for good.
    pub async fn tend(self, task: Handle) {
        loop {
            tokio::time::sleep(TEND_EVERY).await;
            let is_empty = self.files.lock().await.is_empty();
            if !task.is_ready() || !self.admit(&task).await || is_empty || !task.status().await.is_heard {
                continue;
            }
            let mut files = self.files.clone().lock_owned().await;
            files.heard_for += TEND_EVERY;
            if files.heard_for >= WOULD_HAVE_HEARD {
                (files.dropped_to, files.heard_for) = (None, Duration::ZERO);
                if let Err(error) = task.background.run(move || files.forget_older()).await {
                    tracing::warn!("cannot delete the readings of other depots' sensors: {error}");
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_depot::Incoming;
    use tiertrack_intake::parse::Dating;

    use super::*;

    const MINUTE: Time = 60_000;

    fn van(time: Time, came: Option<Time>) -> Message {
        let van = Stranger { came, ..Stranger::new(Incoming { sensor: "van", time, value: 4 }, Dating::Stated) };
        let parts = vec![Part::new(b"", (&Batch::default(), 0), vec![van], true)];
        Message { time: None, id: None, is_new: false, form: Form::Webhook("gone".into()), fleet: 0, parts }
    }

    fn after_moves(came: &[Time], left: Option<Time>) -> Vocabulary {
        Vocabulary {
            working: left.is_none().then(|| "van".to_owned()).into_iter().collect(),
            moved_at: left.map(|time| ("van".to_owned(), time)).into_iter().collect(),
            came: [("van".to_owned(), came.to_vec())].into(),
            ..Vocabulary::default()
        }
    }

    #[test]
    fn those_wait_that_came_during_a_stay_of_which_the_depot_had_not_heard_until_they_are_admitted() {
        let dir = tempfile::tempdir().unwrap();
        let mut files = Files::open(dir.path(), &mut Dates::default());
        // The third is from the logger's memory.
        for (arrival, time) in [(1, 1), (3, 3), (3, 0), (5, 5), (7, 7)] {
            files.keep(arrival * MINUTE, vec![van(time * MINUTE, None)]).unwrap();
        }
        let minutes = |came: &[Time], left| {
            Vec::from_iter(
                Files::open(dir.path(), &mut Dates::default())
                    .waiting(&after_moves(came, left))
                    .unwrap()
                    .strangers
                    .iter()
                    .map(|it| it.time / MINUTE),
            )
        };
        assert_eq!(minutes(&[2 * MINUTE], None), [3, 0, 5, 7]);
        assert_eq!(minutes(&[2 * MINUTE], Some(4 * MINUTE)), [3, 0]);
        assert_eq!(minutes(&[2 * MINUTE, 6 * MINUTE], None), [3, 0, 5, 7]);

        files.newer.append(&[Record::Admitted([("van".into(), Some(2 * MINUTE))].into())]).unwrap();
        files.keep(9 * MINUTE, vec![van(9 * MINUTE, Some(2 * MINUTE))]).unwrap();
        assert!(minutes(&[2 * MINUTE], None).is_empty());
        assert_eq!(minutes(&[2 * MINUTE, 8 * MINUTE], None), [9]);
    }

    #[test]
    fn a_changed_value_is_left_out_only_if_its_broker_marks_it_as_a_repeat() {
        let dir = tempfile::tempdir().unwrap();
        let mut files = Files::open(dir.path(), &mut Dates::default());
        for (id, value, is_new) in
            [(1, 1, true), (2, 0, true), (1, 1, false), (2, 0, false), (1, 1, true), (3, 0, false)]
        {
            let mut message = Message { id: Some(id), is_new, ..van(MINUTE, None) };
            let it = &mut message.parts[0].strangers[0];
            (it.value, it.dating) = (value, Dating::Repeatable);
            files.keep(MINUTE, vec![message]).unwrap();
        }
        let waiting = files.waiting(&after_moves(&[0], None)).unwrap().strangers;
        assert_eq!(Vec::from_iter(waiting.iter().map(|it| it.value)), [1, 0, 1, 0]);
    }

    #[test]
    fn readings_without_times_keep_their_order_through_a_repeat_and_a_restart() {
        let dir = tempfile::tempdir().unwrap();
        let keep = |strangers: &Strangers, value, now, before| {
            let mut message = van(0, None);
            let it = &mut message.parts[0].strangers[0];
            (it.value, it.dating) = (value, Dating::OnArrival);
            let time = strangers.date(&mut message, now, before);
            strangers.files.blocking_lock().keep(now, vec![message]).unwrap();
            time - MINUTE
        };
        let strangers = Strangers::open(dir.path());
        assert_eq!([0, 1, 2].map(|value| keep(&strangers, value, MINUTE, None)), [0, 1, 2]);
        assert_eq!(keep(&strangers, 0, MINUTE, Some(MINUTE)), 0);
        assert_eq!(keep(&strangers, 3, MINUTE, None), 3);
        assert_eq!(keep(&Strangers::open(dir.path()), 4, MINUTE + 1, None), 4);
    }

    #[test]
    #[should_panic(expected = "intake would reject it")]
    fn known_issue_a_long_kept_queue_without_times_is_dated_too_far_ahead() {
        use tiertrack_protocol::timing::READING_AHEAD;
        let dir = tempfile::tempdir().unwrap();
        let strangers = Strangers::open(dir.path());
        let queue = Vec::from_iter((0..READING_AHEAD.as_millis() + 100).map(|_| {
            let mut message = van(0, None);
            message.parts[0].strangers[0].dating = Dating::OnArrival;
            strangers.date(&mut message, MINUTE, None);
            message
        }));
        let mut files = strangers.files.blocking_lock();
        files.keep(MINUTE, queue).unwrap();
        let last = files.waiting(&after_moves(&[0], None)).unwrap().strangers.pop().unwrap();
        assert!(last.time <= MINUTE + READING_AHEAD, "intake would reject it");
    }

    #[test]
    fn a_file_that_cannot_be_read_is_an_error() {
        let dir = tempfile::tempdir().unwrap();
        let (mut files, path) = (Files::open(dir.path(), &mut Dates::default()), dir.path().join(NAMES[1]));
        files.keep(MINUTE, vec![van(MINUTE, None)]).unwrap();
        std::fs::remove_file(&path).and_then(|()| std::fs::create_dir(&path)).unwrap();
        assert!(files.waiting(&after_moves(&[0], None)).is_err());
    }

    #[test]
    fn each_outlasts_one_change_of_files_and_not_two() {
        let dir = tempfile::tempdir().unwrap();
        let mut files = Files::open(dir.path(), &mut Dates::default());
        files.keep(MINUTE, vec![van(MINUTE, None)]).unwrap();
        for count in [1, 0, 0] {
            files.forget_older().unwrap();
            assert_eq!(
                Files::open(dir.path(), &mut Dates::default())
                    .waiting(&after_moves(&[0], None))
                    .unwrap()
                    .strangers
                    .len(),
                count
            );
        }
    }
}
