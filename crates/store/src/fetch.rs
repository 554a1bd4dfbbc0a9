//! Serving a depot's copy back. Whatever cannot be read is lacking, but surely so only if it is damaged.

use std::collections::BTreeSet;

use tiertrack_query::Time;
use tiertrack_records::fetch::{Answer, Ask, End, Filter, TotalsPart, Traced, Tracer};

use crate::Store;
use crate::block::Block;
use crate::index::{Kind, Origins};

/// One answer decodes no more blocks than this, so that a search holds up no write for over about 20 ms.
const MOST_LOADS: usize = 4;

impl Store {
    pub fn fetch(&mut self, depot: &str, origins: &Origins, ask: Ask) -> Answer {
        let failed_loads = self.failed_loads;
        let answer = match ask {
            Ask::Records { end, filter } => self.trace_back(depot, origins, end, filter),
            Ask::NewestTotals { by } => self.find_totals(depot, origins, -1..=by, |_| true),
            Ask::Totals { id, .. } => self.find_totals(depot, origins, id.time..=id.time, |it| it.id == id),
            Ask::Ends { .. } => {
                let blocks = || self.index.of(depot, Kind::Records, origins).flatten();
                let parents = BTreeSet::from_iter(blocks().map(|block| (block.parent.boot, block.parent.count)));
                Answer::ends(blocks().filter(|block| !parents.contains(&block.key())).map(Block::last_record).collect())
            }
        };
        answer.unsure_if(self.failed_loads > failed_loads)
    }

    fn trace_back(&mut self, depot: &str, origins: &Origins, end: End, filter: Filter) -> Answer {
        let (mut tracer, mut unreadable, mut loads) = (Tracer::new(end, filter, Traced::MOST), Vec::new(), 0);
        while let Some(at) = tracer.next_wanted().filter(|_| loads < MOST_LOADS) {
            let held = self.index.holding(depot, origins, at.mark).find(|it| !unreadable.contains(&it.place));
            let Some(&block) = held else {
                match self.index.last_before(depot, origins, at.mark).map(Block::last_record) {
                    Some(earlier) if earlier.time > filter.to => tracer.skip_to(earlier),
                    earlier => return tracer.finish(earlier),
                }
                continue;
            };
            let has_own_times =
                filter.own_times.is_none_or(|it| block.own_times.0 <= it.1 && it.0 <= block.own_times.1);
            if block.last <= filter.after {
                tracer.skip_to(End { time: block.last, ..at });
            } else if block.after > filter.to || !has_own_times {
                tracer.skip_to(End { mark: block.parent, time: block.after });
            } else if let Ok(stretch) = self.load(&block) {
                loads += usize::from(self.is_packed(&block));
                tracer.take(stretch);
            } else {
                unreadable.push(block.place);
            }
        }
        tracer.finish(None)
    }

    fn find_totals(
        &mut self,
        depot: &str,
        origins: &Origins,
        times: std::ops::RangeInclusive<Time>,
        is_wanted: impl Fn(&TotalsPart) -> bool,
    ) -> Answer {
        let blocks = self.index.of(depot, Kind::Totals, origins).flatten();
        let mut blocks = Vec::from_iter(blocks.filter(|block| times.contains(&block.last)).copied());
        blocks.sort_by_key(|block| std::cmp::Reverse(block.last));
        let readable = blocks.iter().take(MOST_LOADS).filter_map(|block| self.load_totals(block).ok());
        readable.map(TotalsPart::whole).find(is_wanted).map_or(Answer::NOTHING, Answer::Totals)
    }
}
