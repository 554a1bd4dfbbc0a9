//! Answers a depot that compares its list of excursions with this one. See [`tiertrack_protocol::lists`].

use std::ops::Bound::{Excluded, Unbounded};

use tiertrack_protocol::lists::{Entry, Key, ListDifference, ListDigests, ListPart};
use tiertrack_protocol::share::Reach;
use tiertrack_query::{DepotId, Time};

use super::{Excursion, ExcursionId, ExcursionRecord};
use crate::State;

impl ExcursionRecord {
    /// A depot's first excursion after a key, of those that are open or are no older than `oldest`. It steps over the others unread.
    fn next_to_compare(&self, depot: DepotId, oldest: Time, mut after: Key) -> Option<Key> {
        loop {
            let next @ (sensor, rule, start) = *self.index_of(depot)?.range((Excluded(after), Unbounded)).next()?;
            let open = self.open.get(&(depot, sensor, rule)).filter(|open| (start..oldest).contains(open));
            match open {
                _ if start >= oldest => return Some(next),
                Some(&start) => return Some((sensor, rule, start)),
                None => after = (sensor, rule, oldest - 1),
            }
        }
    }
}

impl State {
    pub(in crate::state) fn compare_list(&self, depot: DepotId, theirs: &ListDigests) -> ListDifference {
        let (record, cursor, mut after) = (&*self.excursions, self.cursor(depot), theirs.after);
        let relabels = self.catalog.relabels_at(depot);
        let next = |&key: &Key| record.next_to_compare(depot, theirs.oldest, key);
        let entry = |key @ (sensor, rule, start): Key| {
            let id = ExcursionId { start, depot, sensor, rule };
            let it @ &Excursion { ordinal, limit, listed_at, last_told, .. } = record.get(id)?;
            let (extent, is_before_break) = (it.extent(id), it.broke_at != cursor.broke_at);
            let reach = Some(Reach::of(record.numbers_of(&id, (&self.catalog, &relabels)), sensor));
            Some((key, Entry { ordinal, extent, limit, listed_at, is_before_break, last_told, reach }))
        };
        for part @ &ListPart { through, count, .. } in theirs.parts.iter().take(ListDigests::MOST_PARTS) {
            let keys = std::iter::successors(next(&after), next).take_while(|&key| key <= through);
            let mut own = Vec::from_iter(keys.filter_map(entry).take(ListPart::MOST_ENTRIES + 1));
            if ListPart::of(&own, through) == *part {
                after = through;
                continue;
            } else if usize::from(count) > ListPart::FEW_ENTRIES {
                return ListDifference { cursor, after, through, entries: None, rules: Default::default() };
            }
            own.truncate(ListDifference::MOST_ENTRIES);
            let through = own.get(ListDifference::MOST_ENTRIES - 1).map_or(through, |last| last.0);
            let rules = own.iter().map(|&((_, rule, _), _)| (rule, record.rule(rule).clone())).collect();
            return ListDifference { cursor, after, through, entries: Some(own), rules };
        }
        ListDifference { cursor, after, through: after, entries: Some(Vec::new()), rules: Default::default() }
    }
}
