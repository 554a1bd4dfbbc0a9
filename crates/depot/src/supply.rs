//! The log on its way to the hubs, which keep a copy of it.
//!
//! A report carries the records that it covers, so they are on a hub's disk before the root counts them. If they would hold the report
//! up for long, it **overtakes** them and goes alone. The hub then asks for what it lacks, as it does for any other stretch, or for
//! all of a log that is new to it. So the depot keeps no account of what has been copied: only the hub knows what its disk has.

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;

use tiertrack_protocol::archival::Supplied;
use tiertrack_protocol::authorship::sign_totals;
use tiertrack_protocol::message::{DepotToHub, Wanted};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{BACKLOG_DELAYS_REPORT, CHUNK_EVERY, PIECE_RETRY, PIECE_TAKES, STALE_AFTER};
use tiertrack_protocol::{Conn, Cursor, Now};
use tiertrack_query::{Base, Batch, Extract, Gap, Log, Mark, Stretch, Time};
use tiertrack_records::Packer;
use tiertrack_records::fetch::{Totals, TotalsId, TotalsPart};
use tiertrack_series::Ranges;

use super::Depot;
use super::holes::REFILLED;
use super::pace::Pace;
use super::read_ahead::{ReadAhead, last_record_before};
use super::salvage::{Part, Salvage};
use super::snapshots::totals_to_bytes;

/// A current depot's report carries about a second of its link. With a beat, and a piece ahead of it, that is half of the time for which the
/// depot stays fresh.
const PIECES_IN_A_REPORT: usize = 2;
/// Records are measured so many at a time, which is about how far an extract can overshoot.
const MEASURED_TOGETHER: usize = 64;
/// A reading takes less than this even with a cold model, so a few need not be measured.
const MOST_READING_BYTES: usize = 16;

/// What a hub wants records for. The first goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    Archive,
    Copy,
}

#[derive(Default)]
pub(super) struct Supplier {
    asked: BTreeMap<(Conn, Purpose), Wanted>,
    next_at: Mono,
    /// The link that `pace` was measured on.
    measured: Conn,
    pace: Pace,
    /// When the last answer left, and the log time that it reached, if it was a whole piece.
    piece: Option<(Mono, Time)>,
    /// The rest of what was read for that.
    ahead: Option<ReadAhead>,
    /// Of the gap that the archive has reached.
    salvage: Option<Salvage>,
    /// The cursor after which a backlog last held up a report. If that report never arrives, the next goes alone.
    delayed_at: Option<Time>,
    /// The log's gaps when it last gave any records.
    passed_over: Ranges,
    /// The link that wants totals, and the offset that it has got to in those which are being sent.
    wants_totals: Option<(Conn, u32)>,
    /// With when their last part left.
    totals: Option<(TotalsPart, Mono)>,
}

impl Supplier {
    pub fn welcomed(&mut self, conn: Conn) {
        self.asked.retain(|asker, _| asker.0 != conn);
        self.ahead = None;
        self.measure(conn);
    }

    fn measure(&mut self, conn: Conn) {
        if std::mem::replace(&mut self.measured, conn) != conn {
            (self.pace, self.piece) = Default::default();
        }
    }

    pub fn ask(&mut self, mono: Mono, asker @ (conn, _): (Conn, Purpose), wanted: Wanted) {
        if let Some((sent_at, _)) = self.piece.take_if(|piece| conn == self.measured && piece.1 == wanted.after) {
            self.pace.took(mono - sent_at);
        }
        self.asked.insert(asker, wanted);
    }

    pub fn ask_for_totals(&mut self, mono: Mono, conn: Conn, rest: Option<(TotalsId, u32)>) {
        self.totals.take_if(|totals| rest.is_none_or(|rest| rest.0 != totals.0.id));
        self.totals.iter().filter(|_| conn == self.measured).for_each(|totals| self.pace.took(mono - totals.1));
        self.wants_totals = Some((conn, rest.filter(|_| self.totals.is_some()).map_or(0, |rest| rest.1)));
    }

    /// Whether so many records should go now. At the usual 4 bytes each, twice as many would be too many for a report to carry.
    pub fn fills_a_report(&self, records: u64) -> bool {
        records as usize * MOST_READING_BYTES >= 2 * PIECES_IN_A_REPORT * self.pace.proven
    }

    /// What the report from one cursor to another carries. The first of a session may end an outage.
    pub fn for_report(
        &mut self,
        log: &dyn Log,
        (from, to): (Cursor, Cursor),
        is_first: bool,
    ) -> io::Result<Option<Extract>> {
        self.pace.allow_for(log.tip().last.len());
        let mut pieces = PIECES_IN_A_REPORT;
        let was_stale = is_first && Duration::between(from.time, to.time) > STALE_AFTER;
        if was_stale && self.delayed_at.replace(from.time) != Some(from.time) {
            pieces = (BACKLOG_DELAYS_REPORT / PIECE_TAKES) as usize;
        }
        let count = |cursor: Cursor| cursor.mark.map_or(0, |mark| mark.count);
        let (records, bytes) = (count(to).saturating_sub(count(from)), pieces * self.pace.proven);
        let is_small = from.mark.is_some() && records <= (bytes / MOST_READING_BYTES) as u64;
        let wanted = Wanted { after: from.time, to: to.time, skip: 0 };
        Ok(Some(extract(log, wanted, (!is_small).then_some(bytes))?).filter(|extract| extract.to == to.time))
    }

    /// The archive must know just where the log has gaps, so an answer for that ends at the start or the end of one.
    fn answer(&mut self, log: &dyn Log, purpose: Purpose, wanted: Wanted) -> io::Result<Supplied> {
        let Wanted { after, to, .. } = wanted;
        let gap = log.gaps().into_iter().find(|gap| purpose == Purpose::Archive && gap.to > after);
        Ok(match gap {
            Some(gap) if gap.after <= after => {
                let salvage = self.salvage.as_ref().filter(|it| it.serves(gap, after));
                let nothing = Part { to: to.min(gap.to), batches: &[], is_whole: false };
                let Part { to, batches, is_whole } = salvage.map_or(nothing, |it| it.part(after, to));
                let mut cutter = Cutter::new(Wanted { to, ..wanted }, is_whole.then_some(self.pace.bytes));
                let _ = batches.iter().try_for_each(|(mark, time, batch)| cutter.take(*mark, batch, || *time));
                let to = if is_whole { cutter.extract.to } else { to };
                Supplied { records: Extract { to, ..cutter.extract }, is_gone: !is_whole }
            }
            _ => {
                let wanted = Wanted { to: gap.map_or(to, |gap| to.min(gap.after)), ..wanted };
                Supplied { records: self.piece_of(log, wanted)?, is_gone: false }
            }
        })
    }

    fn piece_of(&mut self, log: &dyn Log, wanted: Wanted) -> io::Result<Extract> {
        let bytes = Some(self.pace.bytes);
        if !ReadAhead::is_of_use(log) {
            return extract(log, wanted, bytes);
        }
        let kept = self.ahead.take().filter(|ahead| ahead.serves(log, wanted));
        let ahead = kept.map_or_else(|| ReadAhead::read(log, wanted), Ok)?;
        let to = wanted.to.min(ahead.to);
        let mut cutter = Cutter::new(Wanted { to, ..wanted }, bytes);
        let mut batches = ahead.after(wanted.after).iter().take_while(|(_, batch)| batch.logged_at <= to);
        let _ = batches.try_for_each(|(before, batch)| cutter.take(before.mark, batch, || before.time));
        self.ahead = (cutter.extract.to < ahead.to).then_some(ahead);
        Ok(cutter.extract)
    }
}

impl<L: Log> Depot<L> {
    /// Answers a hub that has asked for records. Returns when to call again.
    pub(super) fn supply_if_due(&mut self, now @ Now { mono, .. }: Now) -> Mono {
        self.tell_of_filled_gaps(mono);
        let archived_on = self.archive_link().filter(|&conn| !self.fetches_for_archive(now, conn));
        let Depot { supplier, parents, session, .. } = self;
        supplier.asked.retain(|asker, _| parents.has(asker.0));
        // The uplink is for the hub that it reports to, and there for a backlog's entries first.
        let may_answer = |(conn, purpose): (Conn, Purpose)| {
            session.as_ref().is_none_or(|it| it.conn == conn && !it.is_uploading())
                && (purpose == Purpose::Copy || Some(conn) == archived_on)
        };
        let Some((&(conn, purpose), &wanted)) = supplier.asked.iter().find(|(asker, _)| may_answer(**asker)) else {
            return self.supply_totals_if_due(mono);
        };
        if mono < supplier.next_at {
            return supplier.next_at;
        }
        supplier.measure(conn);
        match supplier.answer(&self.log, purpose, wanted) {
            Ok(mut supplied) => {
                supplier.asked.remove(&(conn, purpose));
                supplier.passed_over = gaps_of(&self.log);
                supplier.piece = (supplied.records.to < wanted.to).then_some((mono, supplied.records.to));
                supplier.next_at = mono + CHUNK_EVERY;
                self.sign(Some(purpose), &mut supplied.records);
                let message = match purpose {
                    Purpose::Archive => DepotToHub::ForArchive(supplied),
                    Purpose::Copy => DepotToHub::Records(supplied.records),
                };
                self.parents.send(mono, conn, message, &mut self.out);
            }
            Err(error) => {
                supplier.next_at = mono + PIECE_RETRY;
                self.note_failure(&error, "cannot read the log for a hub");
            }
        }
        self.supplier.next_at
    }

    /// What a hub asks for the archive is in no copy that it can read. Another hub's may have it, so a gap is sought before it is called gone.
    fn fetches_for_archive(&mut self, now: Now, conn: Conn) -> bool {
        let Some(&Wanted { after, .. }) = self.supplier.asked.get(&(conn, Purpose::Archive)) else { return false };
        let may_be_held = |gap: &Gap| gap.holds(after + 1) && gap.to >= self.clock.at(now).saturating_sub(REFILLED);
        let gap = self.log.gaps().into_iter().find(may_be_held);
        if gap.is_none_or(|gap| self.supplier.salvage.as_ref().is_none_or(|it| !it.serves(gap, after))) {
            self.abandon_salvage();
        }
        let Some(gap) = gap else { return false };
        if self.supplier.salvage.is_none() && self.fetch_from_hubs(now, gap) {
            return true;
        }
        let boot_ends = self.boot_ends_of(self.log.tip());
        let salvage = self.supplier.salvage.get_or_insert_with(|| Salvage::begin(&mut self.fetcher, gap, after));
        salvage.is_fetching(&mut self.fetcher, &boot_ends)
    }

    /// Call when the archive accounts for all up to this log time.
    pub(super) fn end_salvage_by(&mut self, archived_to: Time) {
        if self.supplier.salvage.as_ref().is_some_and(|it| it.ends_by(archived_to)) {
            self.abandon_salvage();
        }
    }

    fn abandon_salvage(&mut self) {
        self.supplier.salvage.take().into_iter().for_each(|it| it.abandon(&mut self.fetcher));
    }

    fn tell_of_filled_gaps(&mut self, mono: Mono) {
        let passed_over = &mut self.supplier.passed_over;
        if let Some(session) = self.session.as_ref().filter(|_| !passed_over.is_empty())
            && !passed_over.without(&gaps_of(&self.log)).is_empty()
        {
            *passed_over = Ranges::default();
            self.parents.send(mono, session.conn, DepotToHub::MoreRecords, &mut self.out);
        }
    }

    /// They can wait for everything else.
    fn supply_totals_if_due(&mut self, mono: Mono) -> Mono {
        let is_free =
            |wants: &(Conn, u32)| self.session.as_ref().is_some_and(|it| it.conn == wants.0 && it.is_current());
        let Some((conn, offset)) = self.supplier.wants_totals.filter(is_free) else { return Mono::NEVER };
        if mono < self.supplier.next_at {
            return self.supplier.next_at;
        }
        let totals =
            self.supplier.totals.take().map(|it| it.0).or_else(|| self.totals_for_a_hub().map(TotalsPart::whole));
        let Some(totals) = totals else { return Mono::NEVER };
        let part = totals.part(offset, self.supplier.pace.bytes);
        (self.supplier.wants_totals, self.supplier.next_at) = (None, mono + CHUNK_EVERY);
        if totals.bytes.len() <= Totals::MOST_BYTES {
            self.supplier.totals = (!part.is_last()).then_some((totals, mono));
            self.parents.send(mono, conn, DepotToHub::Totals(part), &mut self.out);
        } else {
            tracing::warn!(bytes = totals.bytes.len(), "the totals are too large for a hub to keep");
            self.session.iter_mut().for_each(|it| it.owed.end_offer());
        }
        Mono::NEVER
    }

    fn totals_for_a_hub(&self) -> Option<Totals> {
        let offered = self.session.as_ref().and_then(|it| it.owed.offered());
        let (evaluator, cursor) = offered.or(self.snapshots.for_a_hub(self.confirmed))?;
        let totals = Some(totals_to_bytes(*cursor, &evaluator.save()));
        let base = Base { totals, ..self.log.base_at(cursor.time).ok().filter(|base| base.tip.mark == cursor.mark())? };
        let totals =
            || sign_totals(&*self.notary, Totals { time: base.time, mark: base.tip.mark, bytes: base.to_bytes() });
        (base.tip.mark.count > 0 && !base.tip.is_of_hole()).then(totals)
    }
}

fn gaps_of(log: &dyn Log) -> Ranges {
    log.gaps().iter().map(|gap| (gap.after, gap.to)).collect()
}

/// As much of what is wanted as packs into about `most_bytes`, and one message holds. It always has some, if there is any.
pub fn extract(log: &dyn Log, wanted: Wanted, most_bytes: Option<usize>) -> io::Result<Extract> {
    let mut cutter = Cutter::new(wanted, most_bytes);
    log.batches(wanted.after, wanted.to, &mut |mark, batch| {
        cutter.take(mark, batch, || last_record_before(log, batch.logged_at))
    })?;
    Ok(cutter.extract)
}

/// Makes an extract out of the batches that are wanted, in log order.
struct Cutter {
    extract: Extract,
    skip: u64,
    room: Room,
    end: Option<(Mark, Time)>,
}

impl Cutter {
    fn new(Wanted { after, to, skip }: Wanted, most_bytes: Option<usize>) -> Cutter {
        let room = Room { bytes: most_bytes.map(|most| (Packer::default(), most)), records: Extract::MOST };
        Cutter { extract: Extract { after, to, stretches: Vec::new() }, skip, room, end: None }
    }

    /// The batch follows this mark, whose record has the log time that `marked_at` gives.
    fn take(&mut self, mark: Mark, batch: &Batch, marked_at: impl FnOnce() -> Time) -> ControlFlow<()> {
        let Cutter { extract, skip, room, end } = self;
        let skipped = skip.saturating_sub(mark.count).min(batch.len() as u64) as usize;
        let part = batch.part(skipped, room.take(batch, skipped));
        let is_whole = skipped + part.len() == batch.len();
        let parent = match skipped {
            0 => (mark, end.filter(|end| end.0 == mark).map(|end| end.1)),
            _ => (Mark { count: mark.count + skipped as u64, boot: batch.boot }, Some(batch.logged_at)),
        };
        match extract.stretches.last_mut() {
            _ if part.is_empty() => {}
            Some(last) if parent.1.is_some() && last.boot() == part.boot => last.batches.push(part),
            _ => {
                let after = parent.1.unwrap_or_else(marked_at);
                extract.stretches.push(Stretch { parent: parent.0, after, batches: vec![part] });
            }
        }
        *end = Some((mark.after(batch), batch.logged_at));
        if !is_whole {
            extract.to = batch.logged_at - 1;
        }
        if is_whole { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    }
}

/// What is left of an extract's limits. Its size is measured with a cold model, so a link's own does a little better.
struct Room {
    bytes: Option<(Packer, usize)>,
    records: usize,
}

impl Room {
    /// Takes what fits of a batch from this place on, and returns the place where that ends.
    fn take(&mut self, batch: &Batch, from: usize) -> usize {
        let (mut place, end) = (from, batch.len().min(from + self.records));
        match &mut self.bytes {
            None => place = end,
            Some((packer, most)) => {
                while place < end && packer.size() < *most {
                    let next = end.min(place + MEASURED_TOGETHER);
                    packer.push(&batch.part(place, next)).expect("a few records are not too many");
                    place = next;
                }
            }
        }
        self.records -= place - from;
        place
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::validate::check_extract;
    use tiertrack_query::{Heard, MemoryLog, Reading, Record};

    use super::*;

    /// A batch of noisy readings each second, from two boots. One is of 20,000 readings, and some share a log time.
    fn log_of(seconds: Time) -> MemoryLog {
        let (mut log, mut random, mut time) = (MemoryLog::new(), fastrand::Rng::with_seed(1), 0);
        for second in 1..=seconds {
            let readings = (0..if second == 50 { 20_000 } else { 40 }).map(|no| {
                time += 1;
                Reading { sensor: no % 40, time, value: random.i64(0..100) }
            });
            let others = Vec::from_iter((second % 30 == 0).then_some(Record::Heard(Heard::default())));
            let (logged_at, boot) = (1000 * (second - second % 7 / 6), 1 + u64::from(second > 70));
            log.append_batch(Batch { logged_at, boot, readings: readings.collect(), others }).unwrap();
        }
        log
    }

    /// Each record by itself, with the mark before it.
    fn records<'a>(stretches: impl Iterator<Item = &'a Stretch>) -> Vec<(Mark, Batch)> {
        let mut all = Vec::new();
        for stretch in stretches {
            let mut mark = stretch.parent;
            for record in stretch.batches.iter().flat_map(|it| (0..it.len()).map(|place| it.part(place, place + 1))) {
                let next = mark.after(&record);
                all.push((std::mem::replace(&mut mark, next), record));
            }
        }
        all
    }

    fn pieces(log: &MemoryLog, to: Time) -> Vec<Extract> {
        let (mut wanted, mut pieces) = (Wanted { after: -1, to, skip: 0 }, Vec::new());
        while wanted.after < to {
            let piece = pieces.push_mut(extract(log, wanted, Some(1000)).unwrap());
            assert_eq!(check_extract(piece), Ok(()));
            assert!(tiertrack_records::pack(piece.batches()).len() < 1300);
            (wanted.after, wanted.skip) = (piece.to, piece.stretches.last().map_or(0, |it| it.end().count));
        }
        pieces
    }

    #[test]
    fn pieces_of_any_size_make_up_the_log_though_one_batch_is_larger() {
        let log = log_of(100);
        let whole = extract(&log, Wanted { after: -1, to: 100_000, skip: 0 }, None).unwrap();
        assert_eq!(Vec::from_iter(whole.stretches.iter().map(|it| (it.after, it.boot()))), [(-1, 1), (70_000, 2)]);
        assert_eq!((whole.stretches[1].parent, whole.stretches[1].end()), (whole.stretches[0].end(), log.tip().mark));

        let pieces = pieces(&log, 100_000);
        let stretches = Vec::from_iter(pieces.iter().flat_map(|piece| &piece.stretches));
        assert!(pieces.len() > 15 && records(stretches.iter().copied()) == records(whole.stretches.iter()));
        assert!(stretches.windows(2).all(|pair| pair[1].after == pair[0].batches.last().unwrap().logged_at));
    }

    /// Each of 5,000 sensors reads once a second.
    fn large_log(seconds: Time, seed: u64) -> MemoryLog {
        let (mut log, mut random) = (MemoryLog::new(), fastrand::Rng::with_seed(seed));
        for time in (1..=seconds).map(|second| 1000 * second) {
            let readings = (0..5000).map(|sensor| Reading { sensor, time, value: random.i64(0..100) }).collect();
            log.append_batch(Batch { logged_at: time, boot: 1, readings, others: Vec::new() }).unwrap();
        }
        log
    }

    /// Wherever it should not need the log, it is given another.
    #[test]
    fn a_large_log_is_read_once_for_many_pieces() {
        let (log, other, mut supplier) = (large_log(20, 1), large_log(20, 2), Supplier::default());
        let all = Wanted { after: -1, to: 20_000, skip: 0 };
        let (mut wanted, mut stretches, mut reads) = (all, Vec::new(), vec![16_999, -1]);
        while wanted.after < wanted.to {
            let log = if reads.pop_if(|after| *after == wanted.after).is_some() { &log } else { &other };
            let piece = supplier.answer(log, Purpose::Copy, wanted).unwrap().records;
            assert_eq!(check_extract(&piece), Ok(()));
            (wanted.after, wanted.skip) = (piece.to, piece.stretches[0].end().count);
            stretches.extend(piece.stretches);
        }
        let whole = extract(&log, all, None).unwrap();
        assert!(stretches.len() > 50 && records(stretches.iter()) == records(whole.stretches.iter()));
        assert!(stretches.windows(2).all(|pair| pair[1].after == pair[0].batches.last().unwrap().logged_at));
    }

    #[test]
    fn a_large_depots_report_carries_its_records_once_its_link_has_proved_quick() {
        let (log, mut supplier) = (large_log(16, 1), Supplier::default());
        let at = |time| Cursor { time, mark: Some(log.tip_at(time).unwrap().mark), ..Cursor::START };
        let report = (at(1000), at(13_000));
        assert_eq!(supplier.for_report(&log, report, false).unwrap(), None);
        (0..10).for_each(|_| supplier.pace.took(Duration::from_millis(150)));
        assert_eq!(supplier.for_report(&log, report, false).unwrap().map(|it| it.len()), Some(60_000));
    }

    #[test]
    fn what_was_trimmed_or_damaged_shows_in_the_marks() {
        let mut log = log_of(40);
        log.trim(10_000).unwrap();
        log.damage(21_000, 23_000).unwrap();
        let all = extract(&log, Wanted { after: -1, to: 40_000, skip: 0 }, None).unwrap();
        let spans = Vec::from_iter(all.stretches.iter().map(|it| (it.after, it.parent.count, it.end().count)));
        assert_eq!(spans, [(9000, 9 * 40, 21 * 40), (23_000, 23 * 40, 40 * 40 + 1)]);
    }

    #[test]
    fn a_report_waits_for_a_few_seconds_of_records_only_if_it_ends_an_outage_and_only_once() {
        let (log, mut supplier) = (log_of(400), Supplier::default());
        let at = |time| Cursor { time, mark: Some(log.tip_at(time).unwrap().mark), ..Cursor::START };
        let mut carried =
            |from, to, is_first| supplier.for_report(&log, (at(from), at(to)), is_first).unwrap().map(|it| it.len());
        assert_eq!(carried(1000, 3000, false), Some(80));
        assert_eq!(carried(49_000, 51_000, false), None);
        assert_eq!(carried(100_000, 200_000, false), None);
        assert_eq!(carried(100_000, 200_000, true), Some(4003));
        assert_eq!(carried(100_000, 201_000, true), None);
        assert_eq!(carried(1000, 400_000, true), None);
    }
}
