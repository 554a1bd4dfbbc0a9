//! Posts a file's readings, newest first, so that no batch bridges a gap to a live reading.
//!
//! They go as JSON, which claims no series. A depot knows those that it has, so any batch may be sent again.

use std::collections::BTreeMap;
use std::io::{self, IsTerminal};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use serde::Deserialize;
use tiertrack_import::{Import, Reading};
use tiertrack_protocol::rejections::TOO_WIDE;

use super::depots::Depots;
use crate::client::{Client, Error, patiently};

/// A depot may hold each reply until the last batch is reported, so large ones go faster. This is about 0.5 MB, zipped.
const BATCH: usize = 100_000;
/// A batch that gets no answer is halved, in case the link is too slow for it, until it is smaller than this.
const LEAST_BATCH: usize = 1000;
const PAUSE: Duration = Duration::from_secs(1);
const MOST_SHOWN: u64 = 20;

#[derive(Deserialize)]
struct Receipt {
    accepted: u64,
    duplicate: u64,
    pending: u64,
    rejected: Vec<Rejection>,
}

#[derive(Deserialize)]
struct Rejection {
    index: usize,
    reason: String,
}

struct Sender<'a> {
    import: &'a Import,
    path: &'static str,
    batch: usize,
    progress: ProgressBar,
    accepted: u64,
    duplicate: u64,
    pending: u64,
    rejected: u64,
}

pub fn send(import: &Import, depots: &Depots, is_history: bool) -> anyhow::Result<()> {
    let path = if is_history { "/api/v1/readings?history=true" } else { "/api/v1/readings" };
    let progress = super::bar(import.count(), "Sending {wide_bar} {human_pos} of {human_len}, {eta} left");
    let mut sender =
        Sender { import, path, batch: BATCH, progress, accepted: 0, duplicate: 0, pending: 0, rejected: 0 };
    let outcome = sender.send_all(depots);
    let Sender { accepted, duplicate, pending, rejected, progress, .. } = sender;
    drop(progress);
    println!("{accepted} accepted, {duplicate} duplicate, {pending} pending, {rejected} rejected");
    outcome.context("the import is not complete; run it again, and nothing will count twice")?;
    ensure!(rejected == 0, "some readings were rejected, and the rest are in");
    Ok(())
}

impl Sender<'_> {
    fn send_all(&mut self, depots: &Depots) -> anyhow::Result<()> {
        let mut readings = self.import.readings().peekable();
        while readings.peek().is_some() {
            let mut shares = BTreeMap::<_, Vec<_>>::new();
            for reading in readings.by_ref().take(BATCH) {
                let reading = reading?;
                shares.entry(depots.name_for(reading.sensor as usize)).or_default().push(reading);
            }
            shares.into_iter().try_for_each(|(depot, share)| self.send_to(depots.client(depot), share))?;
            if !io::stderr().is_terminal() && readings.peek().is_some() {
                eprintln!("Sent {} of {}", self.progress.position(), self.import.count());
            }
        }
        Ok(())
    }

    fn send_to(&mut self, depot: &Client, mut left: Vec<Reading>) -> anyhow::Result<()> {
        while !left.is_empty() {
            let batch = &left[..left.len().min(self.batch)];
            let body = crate::json_batch::of(&self.import.sensors, batch);
            match patiently(|| depot.post_zipped(self.path, &body)) {
                Err(Error::Unreachable(..) | Error::Refused { status: 408 | 413, .. }) if self.batch >= LEAST_BATCH => {
                    self.batch /= 2;
                    sleep(PAUSE);
                }
                reply => {
                    let (sent, again) = (batch.len(), self.note(batch, serde_json::from_value(reply?)?)?);
                    left.splice(..sent, again);
                    // One lost connection must not slow all the rest.
                    self.batch = BATCH.min(self.batch + self.batch / 8);
                }
            }
        }
        Ok(())
    }

    /// Counts a receipt, and gives the readings that the depot wants in another batch.
    fn note(&mut self, batch: &[Reading], receipt: Receipt) -> anyhow::Result<Vec<Reading>> {
        let (mut again, has_advanced) =
            (Vec::new(), receipt.rejected.iter().filter(|it| it.reason == TOO_WIDE).count() < batch.len());
        for Rejection { index, reason } in receipt.rejected {
            let reading = batch.get(index).context("the receipt is for another batch")?;
            if reason == TOO_WIDE && has_advanced {
                again.push(*reading);
                continue;
            }
            self.rejected += 1;
            if self.rejected <= MOST_SHOWN {
                let sensor = &self.import.sensors[reading.sensor as usize].sensor;
                self.progress.suspend(|| eprintln!("line {}, {sensor}: {reason}", reading.line));
            }
        }
        self.accepted += receipt.accepted;
        self.duplicate += receipt.duplicate;
        self.pending += receipt.pending;
        self.progress.inc((batch.len() - again.len()) as u64);
        Ok(again)
    }
}
