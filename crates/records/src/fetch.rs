//! What can be asked of a copy of a depot's log, whether that is in a hub's store or in the archive.
//!
//! A depot's name may stand for several logs, and one log may be spread over several holders. So a log is read **backward from a
//! mark**. Each answer names the mark before it, and any holder can carry on from there. Nobody keeps an account of a fetch, and no
//! two logs can be spliced.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Batch, Mark, Record, Stretch, Time};

use crate::proof::{count_at, join_proofs, part_at};

/// Where a prefix of a log ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct End {
    pub mark: Mark,
    /// The record with that mark was logged no later than this.
    pub time: Time,
}

impl End {
    pub const START: End = End { mark: Mark { count: 0, boot: 0 }, time: -1 };

    pub fn before(stretch: &Stretch) -> End {
        End { mark: stretch.parent, time: stretch.after }
    }

    pub fn of(stretch: &Stretch) -> End {
        End { mark: stretch.end(), time: stretch.batches.last().map_or(stretch.after, |batch| batch.logged_at) }
    }

    /// Whether the prefix may have records that were logged after this time.
    pub fn is_after(self, time: Time) -> bool {
        self.mark.count > 0 && self.time > time
    }
}

/// Which batches of a log are wanted: those with `after < logged_at <= to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filter {
    pub after: Time,
    pub to: Time,
    /// Only those that have a reading whose own time is from the first of these to the second.
    pub own_times: Option<(Time, Time)>,
}

impl Filter {
    pub fn between(after: Time, to: Time) -> Filter {
        Filter { after, to, own_times: None }
    }

    pub fn admits(self, batch: &Batch) -> bool {
        let has_reading = |(least, most)| own_times(batch).any(|time| least <= time && time <= most);
        self.after < batch.logged_at && batch.logged_at <= self.to && self.own_times.is_none_or(has_reading)
    }
}

/// Those of its readings, whether they are in order, late or pending, and those at which its stamps begin.
pub fn own_times(batch: &Batch) -> impl Iterator<Item = Time> {
    let others = batch.others.iter().filter_map(|record| match record {
        Record::Late { reading, .. } | Record::Pending { reading, .. } => Some(reading),
        _ => None,
    });
    let stamps = batch.stamps().filter(|it| it.count > 0).map(|it| it.time);
    batch.readings.iter().chain(others).map(|reading| reading.time).chain(stamps)
}

/// What a depot saved at a cursor that the root had confirmed. With it, an empty disk needs none of the log before that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub time: Time,
    pub mark: Mark,
    /// Only depots read these.
    pub bytes: Vec<u8>,
}

impl Totals {
    /// A kilobyte for each sensor of the largest depot. They hold its name, its labels, and its part in each query and rule.
    pub const MOST_BYTES: usize = 64 << 20;

    pub fn id(&self) -> TotalsId {
        let (size, sum) = (self.bytes.len() as u32, crc32fast::hash(&self.bytes));
        TotalsId { time: self.time, mark: self.mark, size, sum }
    }
}

/// Two disks may have saved different bytes at one cursor, so parts are joined only under the same id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TotalsId {
    pub time: Time,
    pub mark: Mark,
    pub size: u32,
    pub sum: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TotalsPart {
    pub id: TotalsId,
    pub offset: u32,
    pub bytes: Vec<u8>,
}

impl TotalsPart {
    pub fn whole(totals: Totals) -> TotalsPart {
        TotalsPart { id: totals.id(), offset: 0, bytes: totals.bytes }
    }

    /// The offset of the part that would follow.
    pub fn end(&self) -> u32 {
        self.offset.saturating_add(self.bytes.len() as u32)
    }

    /// As much as it has of `most` bytes from `offset`.
    pub fn part(&self, offset: u32, most: usize) -> TotalsPart {
        let offset = offset.clamp(self.offset, self.end());
        let rest = &self.bytes[(offset - self.offset) as usize..];
        TotalsPart { id: self.id, offset, bytes: rest[..most.min(rest.len())].to_vec() }
    }

    /// Returns whether `next` follows it, and has been added.
    pub fn append(&mut self, next: &TotalsPart) -> bool {
        let follows = next.id == self.id && next.offset == self.end() && !next.bytes.is_empty();
        self.bytes.extend(next.bytes.iter().filter(|_| follows));
        follows
    }

    pub fn is_last(&self) -> bool {
        self.end() >= self.id.size
    }

    /// `None` unless it is all that its id names.
    pub fn into_totals(self) -> Option<Totals> {
        Some(Totals { time: self.id.time, mark: self.id.mark, bytes: self.bytes }).filter(|it| it.id() == self.id)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ask {
    /// The last that the filter admits, of the log that ends here.
    Records {
        end: End,
        filter: Filter,
    },
    /// The newest totals from this log time or before. A depot is sent only their id.
    NewestTotals {
        by: Time,
    },
    Totals {
        id: TotalsId,
        offset: u32,
    },
    /// Where each of the logs ends that it holds under the depot's name. The archive is asked only for those after some log time.
    Ends {
        archived_after: Option<Time>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Records(Traced),
    Totals(TotalsPart),
    Ends(Vec<End>),
    /// Of records, it may hold earlier ones of the same boot. A boot appends to only one log, so those are of that log too.
    Lacking {
        earlier: Option<End>,
        /// Some holder failed to look, and may have it all the same.
        is_unsure: bool,
    },
    /// As [`Answer::Ends`], but some holder failed to look, and may have more.
    SomeEnds(Vec<End>),
}

impl Answer {
    pub const NOTHING: Answer = Answer::Lacking { earlier: None, is_unsure: false };
    pub const UNSURE: Answer = Answer::Lacking { earlier: None, is_unsure: true };
    /// The most ends in one. The newest are kept.
    pub const MOST_ENDS: usize = 64;

    pub fn unsure_if(self, has_failed: bool) -> Answer {
        match self {
            Answer::Lacking { earlier, .. } if has_failed => Answer::Lacking { earlier, is_unsure: true },
            Answer::Ends(ends) if has_failed => Answer::SomeEnds(ends),
            answer => answer,
        }
    }

    pub fn is_unsure(&self) -> bool {
        matches!(self, Answer::Lacking { is_unsure: true, .. } | Answer::SomeEnds(_))
    }

    pub fn ends(mut ends: Vec<End>) -> Answer {
        ends.sort_unstable_by_key(|end| std::cmp::Reverse((end.mark.boot, end.mark.count)));
        ends.dedup_by_key(|end| end.mark.boot);
        ends.sort_by_key(|end| std::cmp::Reverse(end.time));
        ends.truncate(Answer::MOST_ENDS);
        Answer::Ends(ends)
    }
}

/// All that a filter admits of one log, from the end that was asked for back to an earlier one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traced {
    pub back_to: End,
    /// In log order.
    pub stretches: Vec<Stretch>,
}

impl Traced {
    /// The most records that a holder gives at once. A hub packs them in about 3 ms.
    pub const MOST: usize = 16_384;

    /// In records.
    pub fn len(&self) -> usize {
        self.stretches.iter().map(Stretch::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// It is then smaller, and quicker to check. But each later cut makes it larger.
    pub fn join_proofs(&mut self) {
        self.stretches.iter_mut().for_each(|it| it.batches = join_proofs(std::mem::take(&mut it.batches)));
    }

    /// Takes off its last records. What is left answers an ask that carries on from those.
    pub fn split_off(&mut self, mut records: usize) -> Traced {
        let mut stretches = Vec::new();
        while let Some(stretch) = self.stretches.pop_if(|_| records > 0) {
            let kept = stretch.len().saturating_sub(records);
            let count = stretch.parent.count + kept as u64;
            let (head, tail) = split_after(stretch, count);
            records -= tail.len();
            self.stretches.extend((kept > 0).then_some(head));
            stretches.push(tail);
        }
        stretches.reverse();
        let first = stretches.first().filter(|_| !self.stretches.is_empty());
        Traced { back_to: first.map_or(self.back_to, End::before), stretches }
    }

    /// The same for as many as a cold model packs into about so many bytes, and at least one.
    pub fn split_off_bytes(&mut self, most: usize) -> Traced {
        let mut records = (most * 8).clamp(1, Traced::MOST);
        loop {
            let (mut left, mut last) = (records, Vec::<Batch>::new());
            for batch in self.stretches.iter().flat_map(|stretch| &stretch.batches).rev() {
                left -= last.push_mut(batch.part(batch.len().saturating_sub(left), batch.len())).len();
                if left == 0 {
                    break;
                }
            }
            records -= left;
            last.reverse();
            let mut last = join_proofs(last);
            // Fewer records would need the last proof all the same, and a link has the certificate only once.
            last.last_mut().into_iter().for_each(|newest| newest.set_proof(None));
            for record in last.iter_mut().flat_map(|batch| batch.others.last_mut()) {
                if let Record::Proof(proof) = record {
                    proof.signature.signer = Default::default();
                }
            }
            let size = crate::pack(&last).len();
            if size <= most || records <= 1 {
                let mut piece = self.split_off(records);
                piece.join_proofs();
                return piece;
            }
            records = (records * most / size * 9 / 10).max(1);
        }
    }
}

/// Makes the answer to an ask for records, out of a holder's stretches.
pub struct Tracer {
    asked: End,
    filter: Filter,
    at: End,
    /// Newest first.
    stretches: Vec<Stretch>,
    room: usize,
}

impl Tracer {
    /// It takes no more than `most` records.
    pub fn new(end: End, filter: Filter, most: usize) -> Tracer {
        Tracer { asked: end, filter, at: end, stretches: Vec::new(), room: most }
    }

    /// The record that it needs next, unless it has enough.
    pub fn next_wanted(&self) -> Option<End> {
        Some(self.at).filter(|at| at.is_after(self.filter.after) && self.room > 0)
    }

    /// The filter admits nothing of the log after this.
    pub fn skip_to(&mut self, end: End) {
        self.at = end;
    }

    /// Takes a stretch that has the record which it needs next.
    pub fn take(&mut self, stretch: Stretch) {
        let mut stretch = split_after(stretch, self.at.mark.count).0;
        let [first, last] = [self.filter.after, self.filter.to].map(|time| count_at(&stretch, time));
        part_at(&mut stretch, last);
        part_at(&mut stretch, first.max(last.saturating_sub(self.room as u64)));
        let Stretch { parent, after, mut batches } = stretch;
        let (mut taken, mut start) = (Vec::new(), self.at);
        while let Some(mut batch) = batches.pop_if(|batch| self.room > 0 && batch.logged_at > self.filter.after) {
            let (is_admitted, excess) = (self.filter.admits(&batch), batch.len().saturating_sub(self.room));
            if is_admitted && excess > 0 {
                batches.push(batch.part(0, excess));
                batch = batch.part(excess, batch.len());
            }
            let mark = Mark { count: self.at.mark.count - batch.len() as u64, boot: batch.boot };
            self.at =
                batches.last().map_or(End { mark: parent, time: after }, |last| End { mark, time: last.logged_at });
            if is_admitted {
                (self.room, start) = (self.room - batch.len(), self.at);
                taken.push(batch);
            } else {
                self.add(start, std::mem::take(&mut taken));
            }
        }
        self.at.time = batches.last().map_or(after, |last| last.logged_at);
        self.add(start, taken);
    }

    fn add(&mut self, start: End, mut newest_first: Vec<Batch>) {
        newest_first.reverse();
        let stretch = Stretch { parent: start.mark, after: start.time, batches: newest_first };
        self.stretches.extend((!stretch.batches.is_empty()).then_some(stretch));
    }

    /// `earlier` is as in [`Answer::Lacking`], in case it has got nowhere.
    pub fn finish(mut self, earlier: Option<End>) -> Answer {
        if self.at.mark == self.asked.mark && self.at.is_after(self.filter.after) {
            return Answer::Lacking { earlier, is_unsure: false };
        }
        self.stretches.reverse();
        Answer::Records(Traced { back_to: self.at, stretches: self.stretches })
    }
}

/// Consecutive batches of one log, which follow `start`.
pub fn by_boot(mut start: End, batches: Vec<Batch>) -> Vec<Stretch> {
    let mut stretches = Vec::<Stretch>::new();
    for batch in batches.into_iter().filter(|batch| !batch.is_empty()) {
        let End { mark: parent, time: after } = start;
        start = End { mark: parent.after(&batch), time: batch.logged_at };
        match stretches.last_mut().filter(|last| last.boot() == batch.boot) {
            Some(last) => last.batches.push(batch),
            None => stretches.push(Stretch { parent, after, batches: vec![batch] }),
        }
    }
    stretches
}

/// A stretch's batches, each after the mark and the log time that it follows.
pub fn placed(stretch: Stretch) -> impl Iterator<Item = (Mark, Time, Batch)> {
    let mut next = (stretch.parent, stretch.after);
    stretch.batches.into_iter().map(move |batch| {
        let own = (next.0.after(&batch), batch.logged_at);
        let (parent, after) = std::mem::replace(&mut next, own);
        (parent, after, batch)
    })
}

/// The records whose marks count no more than `count`, and the rest.
pub fn split_after(mut stretch: Stretch, count: u64) -> (Stretch, Stretch) {
    part_at(&mut stretch, count);
    let (mut head, mut rest) = (Stretch { batches: Vec::new(), ..stretch }, Vec::new());
    let mut left = usize::try_from(count.saturating_sub(head.parent.count)).unwrap_or(usize::MAX);
    for batch in stretch.batches {
        let (length, kept) = (batch.len(), left.min(batch.len()));
        left -= kept;
        if kept == length {
            head.batches.push(batch);
        } else if kept == 0 {
            rest.push(batch);
        } else {
            head.batches.push(batch.part(0, kept));
            rest.push(batch.part(kept, length));
        }
    }
    let End { mark, time } = End::of(&head);
    (head, Stretch { parent: mark, after: time, batches: rest })
}
