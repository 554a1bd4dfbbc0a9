//! A depot's front door: turns what gateways and brokers send into readings, without sockets, disks or clocks.
//!
//! ```text
//!  a request, or a broker's messages ── parse ──▶ Delivery ── Intake::take ──▶ the log, then the inbox ──▶ a reply, or acknowledgements
//!                   on any thread                              on the depot's thread, in one call
//! ```
//!
//! Parsing needs only a [`Vocabulary`]. All that has to come out the same for a repeat is decided in [`Intake::take`], where no other
//! batch can come between: which [`series`] a sensor is, and then, by the depot and from its log, which time each reading has.

pub mod broker;
mod delivery;
mod earlier;
mod files;
mod inbox;
pub mod parse;
pub mod series;
mod side_file;
pub mod vocabulary;

use std::io;
use std::sync::Arc;

use tiertrack_depot::{Depot, IntakeError, Item, Malformed, Receipt, Sending};
use tiertrack_protocol::rejections::Reason;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::{Digest, Now};
use tiertrack_query::{Log, Time};

pub use self::delivery::{Delivery, Form};
use self::earlier::Leftovers;
pub use self::files::{Files, MemoryFiles};
use self::inbox::Inbox;
use self::series::{Holders, Sharing, Sorting};
use self::vocabulary::Vocabulary;

/// It only spares a search of the log at each start.
const STAMP_INDEX: &str = "stamps";
/// After a failure of the disk.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub struct Intake {
    files: Arc<dyn Files>,
    /// It is made from the config that has this digest.
    vocabulary: (Option<Digest>, Arc<Vocabulary>),
    holders: Holders,
    sharing: Sharing,
    inbox: Inbox,
    leftovers: Leftovers,
    /// It logs nothing of its own accord before this.
    rests_until: Mono,
}

/// What has become of a delivery.
pub struct Taken {
    pub receipt: Receipt,
    /// How far the last reading without a time has been dated ahead of its arrival.
    pub lead: Duration,
}

impl Intake {
    /// Call as soon as the depot has been made.
    pub fn open<L: Log>(files: Arc<dyn Files>, depot: &mut Depot<L>, now: Now) -> io::Result<Intake> {
        files.read(STAMP_INDEX)?.into_iter().for_each(|bytes| depot.take_up_stamp_index(&bytes));
        let mut intake = Intake {
            vocabulary: Default::default(),
            holders: Holders::open(&files)?,
            sharing: Sharing::open(&files, depot, now.mono)?,
            inbox: Inbox::open(&files, depot)?,
            leftovers: Leftovers::find(&files, depot, now)?,
            rests_until: now.mono + depot.warm_up(now),
            files,
        };
        if let Err(error) = intake.leftovers.move_to_inbox(&mut intake.inbox, depot) {
            tracing::error!(%error, "cannot take up the messages that an earlier release kept");
        }
        depot.note_kept(now, intake.inbox.progress());
        intake.tend(depot, now);
        Ok(intake)
    }

    /// What messages are to be parsed with.
    pub fn vocabulary(&self) -> &Arc<Vocabulary> {
        &self.vocabulary.1
    }

    /// Call after each step of the depot.
    pub fn tend<L: Log>(&mut self, depot: &mut Depot<L>, now: Now) {
        let digest = depot.config().map(|config| config.digest);
        if let Some(layout) = depot.layout().filter(|_| digest != self.vocabulary.0) {
            self.vocabulary = (digest, Vocabulary { is_closed: depot.is_retired(), ..Vocabulary::new(layout) }.into());
            self.holders.take_up(depot.restore_id(), &layout.history.claims);
        }
        self.sharing.tend(depot, now, &self.vocabulary.1, &mut self.holders);
        if now.mono >= self.rests_until
            && let Err(IntakeError::Log(error)) = self.work(depot, now)
        {
            tracing::error!(%error, "intake cannot use the disk; trying again");
            self.rests_until = now.mono + TRY_AGAIN_AFTER;
        }
    }

    fn work<L: Log>(&mut self, depot: &mut Depot<L>, now: Now) -> Result<(), IntakeError> {
        self.leftovers.move_to_inbox(&mut self.inbox, depot)?;
        let tended = self.inbox.tend(depot, now, &mut self.holders);
        depot.note_kept(now, self.inbox.progress());
        tended.and_then(|()| depot.check_ready())?;
        self.leftovers.move_to_log(depot, now)?;
        depot.follow_stamps(now)?.map_or(Ok(()), |bytes| Ok(self.files.replace(STAMP_INDEX, &bytes)?))
    }

    /// Returns once all is on disk, so that it may be acknowledged. After an error it may be brought again.
    pub fn take<L: Log>(&mut self, depot: &mut Depot<L>, now: Now, delivery: &Delivery) -> Result<Taken, IntakeError> {
        self.tend(depot, now);
        depot.check_ready_for(delivery.origin)?;
        self.leftovers.move_to_log(depot, now)?;
        let (batch, vocabulary) = (&delivery.batch, self.vocabulary.1.clone());
        if delivery.is_older_than(&vocabulary) {
            return Err(IntakeError::Outdated);
        }
        let is_in_doubt = |name| !self.holders.knows(name) && depot.last_time_of(name).is_some();
        if self.sharing.is_waiting() && batch.tagged().any(|(_, it, _)| is_in_doubt(it.sensor)) {
            return Err(IntakeError::AwaitsSeries);
        }
        let sorting = self.holders.sort(batch.tagged(), &vocabulary, |reading| depot.admits(reading))?;
        let outcome = log_all_but(depot, now, delivery, &sorting);
        // A request that is refused must leave no trace.
        match &outcome {
            Ok(taken) => self.holders.take_back(&sorting, |index| !is_among(&taken.receipt.rejected, index), batch),
            Err(IntakeError::Log(_)) => {}
            Err(_) => self.holders.take_back(&sorting, |_| false, batch),
        }
        if let Err(error @ IntakeError::KeyTaken) = &outcome {
            let sensor = batch.iter().flatten().next().map_or("", |reading| reading.sensor);
            depot
                .note_malformed(now, Malformed { why: error.to_string(), excerpt: &format!("a request for {sensor}") });
        }
        let mut taken = outcome?;
        batch.extras.iter().chain(&sorting.extras).for_each(|name| depot.note_unused_field(now, name));
        for (why, excerpt) in &delivery.malformed {
            depot.note_malformed(now, Malformed { why: why.clone(), excerpt });
        }
        self.inbox.keep(depot, now, delivery, (&taken.receipt.rejected, &sorting.unused));
        depot.note_kept(now, self.inbox.progress());
        // A sender is not told of what is unused, so that has no index.
        if delivery.is_request() {
            let rejected = taken.receipt.rejected.iter_mut();
            rejected.for_each(|(index, _)| *index -= sorting.unused.partition_point(|it| it < index));
        }
        Ok(taken)
    }
}

fn is_among(rejected: &[(usize, String)], index: usize) -> bool {
    rejected.binary_search_by_key(&index, |it| it.0).is_ok()
}

/// Logs a delivery without the lines of other series, and as if the depot had itself rejected those that are refused.
fn log_all_but<L: Log>(
    depot: &mut Depot<L>,
    now: Now,
    delivery: &Delivery,
    Sorting { refused, unused, .. }: &Sorting,
) -> Result<Taken, IntakeError> {
    let (batch, arrival) = (&delivery.batch, depot.date(now));
    let (mut items, mut sent): (Vec<Item>, _) = (batch.for_intake().collect(), delivery.sent());
    let mut indexes = None;
    if !(refused.is_empty() && unused.is_empty()) {
        let goes_on = |index: &usize| !refused.contains_key(index) && unused.binary_search(index).is_err();
        let left = indexes.insert(Vec::from_iter((0..items.len()).filter(goes_on)));
        items = left.iter().map(|&index| items[index].clone()).collect();
        sent = left.iter().filter_map(|&index| sent.get(index).copied()).collect();
    }
    let (origin, key, too_wide) = (delivery.origin, delivery.key(), delivery.too_wide);
    let mut receipt = depot.take(
        now,
        Sending { origin, items: &mut items, sent: &sent, key, too_wide, is_history: delivery.is_history },
    )?;
    let undated = items.iter().zip(&sent).filter(|it| it.1.dating == parse::Dating::OnArrival);
    let last: Option<Time> = undated.filter_map(|it| it.0.as_ref().ok().map(|reading| reading.time)).max();
    if let Some(indexes) = indexes {
        let Receipt { rest_from, rejected, pending_items, expected, .. } = &mut receipt;
        let all = rest_from.iter_mut().chain(pending_items).chain(expected);
        all.chain(rejected.iter_mut().map(|it| &mut it.0)).for_each(|index| *index = indexes[*index]);
        for (index, reading, why) in batch.tagged().filter_map(|(at, it, _)| Some((at, it, refused.get(&at)?))) {
            depot.note_rejection(now, Reason::TwoMeasurements, why, reading.sensor);
            rejected.push((index, why.clone()));
        }
        rejected.sort_unstable_by_key(|it| it.0);
    }
    Ok(Taken { receipt, lead: Duration::between(arrival, last.unwrap_or(arrival).max(arrival)) })
}
