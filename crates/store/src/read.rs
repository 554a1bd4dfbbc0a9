//! Reading one log out of all that a depot's name has stood for.
//!
//! It starts at a mark and goes back, since each block names its parent. A boot appends to only one log, so across a gap it can
//! carry on with that boot's earlier records. It cannot if the gap holds the boot's start, and then all the rest is lacking.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Batch, Mark, Stretch, Time};
use tiertrack_records::fetch::{own_times, placed, split_after};
use tiertrack_records::proof::part_at_time;

use crate::Store;
use crate::block::{Block, Place};
use crate::index::{Kind, Origins};

/// Asks for the records with `after < logged_at <= to`, in the log that ends at `end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    pub depot: String,
    pub end: Mark,
    pub after: Time,
    pub to: Time,
    /// Only the batches that have a reading whose own time is from the first of these to the second.
    pub own_times: Option<(Time, Time)>,
    /// It stops at the first new log time after this many records. With zero, only lacks are listed.
    pub most: u64,
}

impl Query {
    /// For everything between two log times.
    pub fn new(depot: &str, end: Mark, after: Time, to: Time) -> Query {
        Query { depot: depot.to_owned(), end, after, to, own_times: None, most: u64::MAX }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    /// In log order.
    pub stretches: Vec<Stretch>,
    /// In log order, and within the query's times. With none, the stretches are the whole answer up to `to`.
    pub lacks: Vec<Lack>,
    /// The query's, unless it stopped for `most`.
    pub to: Time,
    /// Some of this depot's oldest records have been dropped for room, since the store was opened.
    pub is_over_share: bool,
}

/// Records that the store does not hold. Any that the query asked for have `after < logged_at <= to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lack {
    pub after: Time,
    pub to: Time,
    /// The mark of the last.
    pub end: Mark,
}

impl Store {
    /// Whatever cannot be read is lacking.
    pub fn read(&mut self, query: &Query) -> Trace {
        self.read_if_able(query).unwrap_or_else(|partial| partial)
    }

    /// The same, but it is an error if something is lacking that another try may find.
    pub(crate) fn read_if_able(&mut self, query: &Query) -> Result<Trace, Trace> {
        let (mut unreadable, failed_loads) = (Vec::new(), self.failed_loads);
        loop {
            match self.try_to_read(query, &unreadable) {
                Ok(trace) if self.failed_loads > failed_loads => return Err(trace),
                Ok(trace) => return Ok(trace),
                Err(place) => unreadable.push(place),
            }
        }
    }

    /// For each depot that has sent its records here itself, the mark and log time of the latest.
    pub fn tips(&self) -> Vec<(String, Mark, Time)> {
        self.holdings(None).into_iter().map(|it| (it.depot, it.end, it.to)).collect()
    }

    /// What it has of each depot from one origin, as in [`crate::Write`].
    pub fn holdings(&self, origin: Option<&str>) -> Vec<crate::Holding> {
        let shelves = self.index.shelves().iter();
        let theirs = shelves.filter(|(shelf, _)| shelf.origin.as_deref() == origin && shelf.kind == Kind::Records);
        let holdings = theirs.filter_map(|(shelf, blocks)| {
            let (after, last) = (blocks.iter().map(|it| it.after).min()?, blocks.iter().max_by_key(|it| it.last)?);
            Some(crate::Holding { depot: shelf.depot.clone(), end: last.end, after, to: last.last })
        });
        holdings.collect()
    }

    fn try_to_read(&mut self, query: &Query, unreadable: &[Place]) -> Result<Trace, Place> {
        let (blocks, lacks) = self.trace(query, unreadable);
        let is_over_share = self.over_share.contains(&query.depot);
        let mut trace = Trace { stretches: Vec::new(), lacks, to: query.to, is_over_share };
        let (mut taken, mut last_time, mut last) = (0, None, None);
        let has_times = |(least, most): (Time, Time)| query.own_times.is_none_or(|it| least <= it.1 && it.0 <= most);
        let is_wanted = |batch: &Batch| {
            let has_reading = || own_times(batch).any(|time| has_times((time, time)));
            query.after < batch.logged_at && batch.logged_at <= query.to && (query.own_times.is_none() || has_reading())
        };
        let could_match = |(block, _): &(Block, u64)| block.after <= query.to && has_times(block.own_times);
        for (block, count) in blocks.into_iter().filter(|_| query.most > 0).filter(could_match) {
            let mut stretch = split_after(self.load(&block).map_err(|_| block.place)?, count).0;
            for batch in stretch.batches.iter().filter(|batch| is_wanted(batch)) {
                if taken >= query.most && last_time.is_some_and(|last| last < batch.logged_at) {
                    trace.to = batch.logged_at - 1;
                    break;
                }
                (taken, last_time) = (taken + batch.len() as u64, Some(batch.logged_at));
            }
            let to = trace.to;
            [query.after, to].into_iter().for_each(|time| part_at_time(&mut stretch, time));
            for (parent, after, batch) in placed(stretch).filter(|it| it.2.logged_at <= to && is_wanted(&it.2)) {
                let follows = last.replace(parent.after(&batch)) == Some(parent) && parent.boot == batch.boot;
                match trace.stretches.last_mut().filter(|_| follows) {
                    Some(stretch) => stretch.batches.push(batch),
                    None => trace.stretches.push(Stretch { parent, after, batches: vec![batch] }),
                }
            }
            if to < query.to {
                trace.lacks.retain(|lack| lack.after < to);
                trace.lacks.iter_mut().for_each(|lack| lack.to = lack.to.min(to));
                break;
            }
        }
        Ok(trace)
    }

    /// The blocks of the query's log, each with the count up to which it is needed, and the gaps. It reads no file.
    fn trace(&self, query: &Query, unreadable: &[Place]) -> (Vec<(Block, u64)>, Vec<Lack>) {
        let (mut blocks, mut lacks) = (Vec::new(), Vec::new());
        // The record with this mark was logged no later than this.
        let (mut mark, mut by) = (query.end, Time::MAX);
        while mark.count > 0 && by > query.after {
            if let Some(block) =
                self.index.holding(&query.depot, &Origins::All, mark).find(|it| !unreadable.contains(&it.place))
            {
                blocks.push((*block, mark.count));
                (mark, by) = (block.parent, block.after);
                continue;
            }
            // Records may share a log time, so the gap may begin at that of the last one held.
            let earlier = self.index.last_before(&query.depot, &Origins::All, mark);
            let after = earlier.map_or(-1, |block| block.last - 1).max(query.after);
            lacks.extend(Some(Lack { after, to: by.min(query.to), end: mark }).filter(|lack| lack.after < lack.to));
            (mark, by) = earlier.map_or((Mark::default(), -1), |block| (block.end, block.last));
        }
        blocks.reverse();
        lacks.reverse();
        (blocks, lacks)
    }
}
