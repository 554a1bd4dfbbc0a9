//! Finds the groups that a query lacks for some depots, and whether it has room for them.

use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexSet;

use crate::crowding::MAX_BUCKETS_WITH_REVIVED;
use crate::effort::in_shares;
use crate::matcher::{Match, Matcher};
use crate::{Catalog, DepotId, MAX_BUCKETS, Query};

/// Numbers one query's groups.
pub(crate) struct GroupFinder<'a> {
    query: &'a Query,
    /// Once one has not been found by halving: how many of its first groups are in order, and the numbers of the rest.
    later: Option<(usize, HashMap<Vec<&'a str>, usize>)>,
    /// Those that it does not have yet.
    new: IndexSet<Vec<&'a str>, RandomState>,
    /// One of those is for a sensor that is not just revived.
    pub needs_room: bool,
}

impl<'a> GroupFinder<'a> {
    pub fn new(query: &'a Query) -> GroupFinder<'a> {
        GroupFinder { query, later: None, new: IndexSet::default(), needs_room: false }
    }

    pub fn number(&mut self, labels: &[&'a str]) -> u32 {
        let groups: &'a [Vec<String>] = &self.query.groups;
        let compare = |group: &Vec<String>| group.iter().map(String::as_str).cmp(labels.iter().copied());
        let known = groups.binary_search_by(compare).ok().or_else(|| {
            let (sorted, rest) = self.later.get_or_insert_with(|| {
                let sorted = groups.chunk_by(|a, b| a < b).next().map_or(0, <[_]>::len);
                let rest = groups[sorted..].iter().map(|group| group.iter().map(String::as_str).collect());
                (sorted, rest.zip(sorted..).collect())
            });
            groups[..*sorted].binary_search_by(compare).ok().or_else(|| rest.get(labels).copied())
        });
        known.unwrap_or_else(|| groups.len() + self.new.insert_full(labels.to_vec()).0) as u32
    }

    pub fn is_overfull(&self) -> bool {
        self.needs_room && self.query.groups.len() + self.new.len() > self.query.max_groups()
    }
}

impl Catalog {
    /// For each query, the groups of these depots that it lacks, in order; or `None` if with them it would have too many.
    /// It had all those of the sensors in `before`.
    /// A revived sensor's readings are logged already and cannot be refused, so its group may go beyond the usual limits.
    pub(crate) fn new_groups(
        &self,
        queries: &[&Query],
        depots: &[DepotId],
        before: &Catalog,
    ) -> Vec<Option<Vec<Vec<String>>>> {
        let has_buckets = queries.iter().any(|query| query.cells_per_group() > 1);
        let shares = in_shares(depots, |share| {
            let (mut matcher, mut are_crowded) =
                (Matcher::new(self, queries.iter().copied()), vec![false; queries.len()]);
            for &depot in share {
                let mut each = queries.iter().zip(&mut are_crowded);
                let (entry, old) = (&self.depots[depot as usize], before.depots.get(depot as usize));
                // Buckets are counted over a whole depot, and queries take in the old sensors of one that is brought back.
                let old = old
                    .filter(|old| !has_buckets && (old.retired_at, &old.revived) == (entry.retired_at, &entry.revived));
                matcher.scan_from(depot, old.map_or(0, |old| old.sensors.len()), |_, matches| {
                    let (query, is_crowded) = each.next().expect("the matcher has as many queries");
                    *is_crowded |= query.cells_per_group() > 1 && has_too_many_buckets(matches);
                });
            }
            Vec::from_iter(matcher.into_finders().zip(are_crowded))
        });
        let mut all = Vec::from_iter(queries.iter().map(|query| (GroupFinder::new(query), false)));
        for share in shares {
            for ((whole, is_crowded), (part, is_crowded_there)) in all.iter_mut().zip(share) {
                whole.new.extend(part.new);
                whole.needs_room |= part.needs_room;
                *is_crowded |= is_crowded_there;
            }
        }
        let in_order = |mut new: IndexSet<Vec<&str>, _>| {
            new.sort_unstable();
            new.into_iter().map(|labels| labels.into_iter().map(String::from).collect()).collect()
        };
        all.into_iter().map(|(it, is_crowded)| (!it.is_overfull() && !is_crowded).then(|| in_order(it.new))).collect()
    }
}

fn has_too_many_buckets(matches: &[Match]) -> bool {
    let buckets = || matches.chunk_by(|a, b| a.group == b.group);
    buckets().count() > MAX_BUCKETS_WITH_REVIVED
        || buckets().filter(|bucket| bucket.iter().any(|it| !it.is_revived)).count() > MAX_BUCKETS
}
