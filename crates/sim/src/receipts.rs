//! Holds a depot to its receipts: each reading gets the verdict that it deserves, and then counts as promised.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, ensure};
use foldhash::HashMap;
use tiertrack_depot::Receipt;
use tiertrack_protocol::answers::Source;
use tiertrack_protocol::timing::CLOCK_TOLERANCE;
use tiertrack_query::{Reading, Record, Time};

use super::clock::{EPOCH, Instant};
use super::gap::{Gap, Gaps};
use super::ledger::{Key, Ledger};
use super::roster;
use super::truth::{Line, YEAR_2000};

/// One batch that a depot has answered.
pub struct Exchange<'a> {
    pub batch: &'a [Reading],
    pub receipt: &'a Receipt,
    /// What it wrote meanwhile.
    pub lines: &'a [&'a Line],
    /// The number of the newest reading that a sensor's stay had in order before that.
    pub newest_number: &'a dyn Fn(usize) -> Option<usize>,
    pub entry: &'a roster::Depot,
    /// The time that it goes by.
    pub clock: Time,
    pub at: Instant,
}

impl Exchange<'_> {
    fn key(&self, reading: Reading) -> Key {
        (self.entry.sensors[usize::from(reading.sensor)].id, reading.time)
    }

    /// The sensor that a reading is of, in the receipt's version of the fleet. `None` if there is none, or the value is outside its range.
    pub fn sensor_for(&self, reading: Reading) -> Option<usize> {
        let (sensors, fleet) = (&self.entry.sensors, self.receipt.fleet);
        let no = self.entry.named(&sensors[usize::from(reading.sensor)].name, fleet)?;
        sensors[no].profile_in(fleet).admits(reading.value).then_some(no)
    }

    /// Checks each verdict, and returns the readings that were not rejected. `ledger` has taken in the lines.
    pub fn check(&self, ledger: &Ledger, gaps: &mut Gaps) -> Result<Vec<(Key, i64)>> {
        let Exchange { batch, receipt, clock, .. } = *self;
        let named = |&line: &'_ &'_ Line| line.reading().map(|it| ((self.key(it), it.value), (it, line.clone())));
        let mut written = HashMap::from_iter(self.lines.iter().filter_map(named));
        let rejected = HashMap::from_iter(receipt.rejected.iter().map(|it| (it.0, &it.1)));
        let (mut accepted, mut kept, mut taken) = (0, 0, Vec::new());
        for (index, &reading) in batch.iter().enumerate() {
            let (key, sensor) = (self.key(reading), self.sensor_for(reading));
            if let Some(why) = rejected.get(&index) {
                let is_bad = sensor.is_none() || ledger.written(key).any(|value| value != reading.value);
                let is_misdated = !(YEAR_2000..=clock + 60_000).contains(&reading.time);
                ensure!(is_bad || is_misdated, "a good reading was rejected: {reading:?}: {why}");
                // Clocks that are called true are up to a second out.
                let is_true = (clock + 60_001..=EPOCH + self.at + 58_000).contains(&reading.time);
                gaps.extend((is_true && !is_bad).then_some(Gap::RejectedByWrongClock));
                continue;
            }
            ensure!(reading.time >= YEAR_2000, "a reading from before 2000 was not rejected: {reading:?}");
            let is_written = ledger.written(key).any(|value| value == reading.value);
            ensure!(is_written, "a new reading was not logged: {reading:?}: {receipt:?}");
            taken.push((key, reading.value));
            match written.remove(&(key, reading.value)) {
                Some((_, line)) if line.is_pending() => kept += 1,
                Some((logged, line)) => {
                    self.check_accepted(logged, &line, sensor)?;
                    accepted += 1;
                }
                None => {}
            }
        }
        let total = receipt.accepted + receipt.duplicate + receipt.pending;
        ensure!(
            (accepted, taken.len()) == (receipt.accepted, total) && kept <= receipt.pending,
            "a receipt miscounts: {accepted} were logged and {kept} kept, of {}: {receipt:?}",
            taken.len()
        );
        Ok(taken)
    }

    fn check_accepted(&self, logged: Reading, line: &Line, sensor: Option<usize>) -> Result<()> {
        let (no, receipt) = (usize::from(logged.sensor), self.receipt);
        // A depot that has heard of a move may take what is dated before it, until it has reported that.
        let is_queued = self.entry.sensors[no].moved_at >= Some(logged.time);
        ensure!(sensor.is_some() || is_queued, "a reading that its fleet refuses was logged: {line:?}: {receipt:?}");
        if let Some(present) = sensor {
            let has_own_labels = self.has_own_labels(logged, line, present);
            ensure!(has_own_labels, "a reading lacks the labels of its time: {line:?}: {receipt:?}");
        }
        let is_as_told = (Some(line.logged_at), line.fleet) == (receipt.logged_at, receipt.fleet);
        ensure!(
            is_as_told && line.logged_at <= receipt.through,
            "a receipt is not what was logged: {line:?}: {receipt:?}"
        );
        Ok(())
    }

    /// Its neighbours' labels go first, since "a depot that has yet to hear of a change goes on under the old labels".
    fn has_own_labels(&self, logged: Reading, line: &Line, present: usize) -> bool {
        let (no, due) = (usize::from(logged.sensor), self.entry.number_at(present, logged.time));
        let (least, most) = match line.record {
            Err(Record::Late { before, after, .. }) => (before.map_or(0, |it| it.sensor.into()), after.sensor.into()),
            _ => ((self.newest_number)(no).unwrap_or(0), usize::MAX),
        };
        // A depot does not believe a change that is dated ahead of its own clock.
        let date = self.clock.min(line.logged_at).min(EPOCH + self.at);
        let is_in_doubt = self.entry.sensors[due].retired_at > Some(date + CLOCK_TOLERANCE / 2);
        no == if least <= most { due.clamp(least, most) } else { due } || is_in_doubt && (due..=present).contains(&no)
    }
}

/// By `log`, each reading that was taken, with its `through`.
#[derive(Clone, Default)]
pub struct Receipts(BTreeMap<String, VecDeque<(Time, Key, i64)>>);

impl Receipts {
    pub fn note(&mut self, receipt: &Receipt, taken: &[(Key, i64)]) {
        let open = self.0.entry(receipt.log.to_string()).or_default();
        open.extend(taken.iter().map(|&(key, value)| (receipt.through, key, value)));
    }

    /// "Once the source has that `log`, and `covered_to` >= `through`, all that was accepted or a duplicate has counted, or is pending."
    pub fn check(&mut self, source: &Source, ledger: &Ledger) -> Result<()> {
        let Some(open) = source.log.as_ref().and_then(|log| self.0.get_mut(log.as_str())) else { return Ok(()) };
        while let Some((through, key, value)) = open.pop_front_if(|it| Some(it.0) <= source.covered_to) {
            ensure!(
                ledger.counted(key) == Some(value) || ledger.was_kept(key),
                "a receipt is covered, but has not counted: {key:?} is {value} through {through}, at {source:?}"
            );
        }
        Ok(())
    }
}
