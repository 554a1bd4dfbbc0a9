//! A depot's records, before a hub keeps them.

use tiertrack_query::{Batch, Extract, MAX_VALUE, Reading, Record, Stretch};

use super::{Fault, is_time, require};

/// No log has as many records, and sums of such counts cannot overflow.
pub(crate) const MOST_RECORDS: u64 = 1 << 56;

/// Whether a log could have given this. Its sensors' numbers are the log's own, so no layout bounds them.
pub fn check_extract(extract: &Extract) -> Result<(), Fault> {
    let Extract { after, to, stretches } = extract;
    require(is_time(*after) && is_time(*to) && after <= to, "its records are of no range of log time")?;
    require(extract.len() <= Extract::MOST, "it sends too many records at once")?;
    check_stretches(stretches)?;
    let mut times = extract.batches().map(|batch| batch.logged_at);
    let mut past = times.clone().filter(|time| time > to);
    require(times.all(|time| time > *after), "its records' log times are out of order")?;
    require(past.next().is_none_or(|first| past.all(|time| time == first)), "its records go on past their range")
}

pub(super) fn check_stretches(stretches: &[Stretch]) -> Result<(), Fault> {
    require(stretches.iter().all(is_one_boot), "a stretch of its records is malformed")?;
    require(stretches.is_sorted_by(|a, b| a.end().count <= b.parent.count), "its stretches are out of order")?;
    let batches = || stretches.iter().flat_map(|stretch| &stretch.batches);
    let times = || batches().map(|batch| batch.logged_at);
    require(times().all(is_time) && times().is_sorted(), "its records' log times are out of order")?;
    require(batches().filter_map(Batch::proof).all(|it| it.names.digests.is_empty()), "its proofs are padded")?;
    require(batches().all(has_sane_readings), "it has logged an impossible reading")
}

fn is_one_boot(stretch: &Stretch) -> bool {
    stretch.parent.count < MOST_RECORDS
        && is_time(stretch.after)
        && stretch.batches.first().is_some_and(|first| stretch.after <= first.logged_at)
        && stretch.batches.iter().all(|batch| !batch.is_empty() && batch.boot == stretch.boot())
        && stretch
            .batches
            .iter()
            .flat_map(|it| it.others.iter().rev().skip(1))
            .all(|it| !matches!(it, Record::Proof(_)))
}

fn has_sane_readings(batch: &Batch) -> bool {
    let is_sane = |reading: &Reading| is_time(reading.time) && reading.value.unsigned_abs() <= MAX_VALUE as u64;
    batch.readings.iter().all(is_sane)
        && batch.others.iter().all(|record| match record {
            Record::Late { reading, before, after } => [reading, after].into_iter().chain(before).all(is_sane),
            Record::Pending { reading, .. } => is_sane(reading),
            &Record::Lost { from, to } | &Record::Reset { at: from, noticed_at: to } => is_time(from) && is_time(to),
            &Record::Break { newest } => is_time(newest),
            _ => true,
        })
}
