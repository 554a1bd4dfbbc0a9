//! One depot's gateway: sends its trace, holds each receipt to what it sent, and keeps the record that answers are checked against.
//!
//! The trace says which readings are repeats, so the depot is believed only about when it logged each batch.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use tiertrack::clock;
use tiertrack::workload::sensors::{DepotTrace, Sample};
use tiertrack_depot::{Depot, Incoming, Receipt};
use tiertrack_query::{MemoryLog, Time};

use crate::scale::tally::{Diary, lock};

#[derive(Clone, Copy)]
pub struct Kept {
    /// The sensor's, among its depot's.
    pub place: u32,
    pub thousandths: i32,
    pub time: Time,
}

/// One depot's distinct readings, by the log time of their first receipt.
pub type Ledger = Mutex<Vec<(Time, Box<[Kept]>)>>;

/// Of all gateways.
#[derive(Default)]
pub struct Totals {
    pub sent: AtomicU64,
    pub late: AtomicU64,
    pub repeated: AtomicU64,
    /// To depots that were wiped. The others leave these out.
    pub sent_again: AtomicU64,
    pub wrong_receipts: AtomicU64,
}

pub struct Gateway {
    trace: DepotTrace,
    diary: Arc<Diary>,
    ledger: Arc<Ledger>,
    totals: Arc<Totals>,
    /// Of the trace's next second. The trace begins when the depot first takes readings, and skips none however late the rig is.
    read_at: Option<Time>,
    /// Each with the time that it was due.
    unsent: VecDeque<(Time, Vec<Sample>)>,
    owes_all: bool,
}

impl Gateway {
    pub fn new(trace: DepotTrace, diary: Arc<Diary>, ledger: Arc<Ledger>, totals: Arc<Totals>) -> Gateway {
        Gateway { trace, diary, ledger, totals, read_at: None, unsent: VecDeque::new(), owes_all: false }
    }

    pub fn due_at(&self) -> Time {
        self.read_at.unwrap_or(Time::MAX)
    }

    pub fn send_all_again(&mut self) {
        self.diary.begin_doubt(clock::now().wall.to_time());
        self.owes_all = true;
    }

    /// Sends what is due, and returns whether there was any. What a depot is not ready for waits until the next call.
    pub fn send(&mut self, depot: &mut Depot<MemoryLog>) -> bool {
        let (now, is_ready) = (clock::now().wall.to_time(), depot.check_ready().is_ok());
        if self.read_at.is_none() && is_ready {
            self.unsent.push_back((Time::MIN, self.trace.last_before(now)));
            self.read_at = Some(now);
        }
        while let Some(due) = self.read_at.filter(|&due| due <= now) {
            self.unsent.extend(Some((due, self.trace.step(due))).filter(|batch| !batch.1.is_empty()));
            self.read_at = Some(due + 1000);
        }
        let is_any = is_ready && (self.owes_all || !self.unsent.is_empty());
        if is_any && (!self.owes_all || self.resend(depot)) {
            while let Some((_, samples)) = self.unsent.front()
                && let Some(receipt) = self.post(depot, samples.iter().map(Kept::of))
            {
                let (due, samples) = self.unsent.pop_front().expect("it has just been sent");
                self.record(due, &samples, &receipt);
            }
        }
        is_any
    }

    fn post(&self, depot: &mut Depot<MemoryLog>, readings: impl Iterator<Item = Kept>) -> Option<Receipt> {
        let name = |Kept { place, thousandths, time }| {
            Ok(Incoming { sensor: self.trace.sensor(place as usize), time, value: thousandths.into() })
        };
        depot.ingest(clock::now(), readings.map(name)).ok()
    }

    /// Returns whether all of it now counts.
    fn resend(&mut self, depot: &mut Depot<MemoryLog>) -> bool {
        let all = Vec::from_iter(lock(&self.ledger).iter().flat_map(|batch| batch.1.iter().copied()));
        let Some(receipt) = self.post(depot, all.iter().copied()).filter(|it| it.pending == 0) else { return false };
        self.judge(&receipt, all.len(), receipt.accepted + receipt.duplicate == all.len());
        self.totals.sent_again.fetch_add(all.len() as u64, Relaxed);
        self.diary.end_doubt(receipt.through);
        self.owes_all = false;
        true
    }

    fn record(&self, due: Time, samples: &[Sample], receipt: &Receipt) {
        let new: Box<[Kept]> = samples.iter().filter(|sample| !sample.is_repeat).map(Kept::of).collect();
        let repeats = samples.len() - new.len();
        self.judge(receipt, samples.len(), (receipt.accepted, receipt.duplicate) == (new.len(), repeats));
        self.totals.sent.fetch_add(samples.len() as u64, Relaxed);
        self.totals.repeated.fetch_add(repeats as u64, Relaxed);
        self.totals.late.fetch_add(new.iter().filter(|it| it.time + 1000 <= due).count() as u64, Relaxed);
        if !new.is_empty() {
            let logged_at = receipt.logged_at.unwrap_or(receipt.through);
            self.diary.note(logged_at, new.len() as u64);
            lock(&self.ledger).push((logged_at, new));
        }
    }

    fn judge(&self, receipt: &Receipt, sent: usize, is_right: bool) {
        if !is_right && (self.totals.wrong_receipts.fetch_add(1, Relaxed) + 1).is_power_of_two() {
            eprintln!("{} took {sent} readings as {:.400}", self.trace.depot(), format!("{receipt:?}"));
        }
    }
}

impl Kept {
    fn of(sample: &Sample) -> Kept {
        Kept { place: sample.place as u32, thousandths: (sample.value * 1000.0).round() as i32, time: sample.time }
    }
}
