//! Which hubs a depot falls back on. Hubs are numbered in the fleet's order.

/// The root takes about as long over an adoption as a hub takes to open so many depots, quiet ones among them. Adoptions go one after
/// another, and hubs work side by side. So a move of `n` is quickest with the square root of `n` over this many fallbacks.
const DEPOTS_WORTH_AN_ADOPTION: usize = 45;
/// The depots of a hub with so many are dealt among two fallbacks or more.
pub(crate) const LEAST_DEALT: u32 = 4 * DEPOTS_WORTH_AN_ADOPTION as u32;

/// Every hub, in the order in which a depot should try them. `siblings` is how many depots have its home.
///
/// A small hub's depots all have one order, since they move most cheaply together. The hub after their home is always one of
/// their two standbys, because it watches that and so has their copy.
pub fn hubs_in_order(depot: &str, home: usize, siblings: usize, count: usize) -> impl Iterator<Item = usize> + use<> {
    let fallbacks = (siblings / DEPOTS_WORTH_AN_ADOPTION).isqrt().min(count - 1).max(1);
    let first = 1 + (xxhash_rust::xxh3::xxh3_64(depot.as_bytes()) % fallbacks as u64) as usize;
    let steps = [0, first].into_iter().chain((1..count).filter(move |&step| step != first));
    steps.take(count).map(move |step| (home + step) % count)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tiertrack_protocol::watching::watchers_of;

    use super::*;

    #[test]
    fn a_large_hubs_depots_spread_over_eight_fallbacks_and_each_stands_by_at_a_watcher() {
        let mut guests = [0; 100];
        for depot in 0..3000 {
            let order = Vec::from_iter(hubs_in_order(&format!("d{depot}"), 90, 3000, 100));
            assert!(order[0] == 90 && order.len() == 100 && BTreeSet::from_iter(&order).len() == 100);
            assert!(watchers_of(90, 100).any(|watcher| order[1..3].contains(&watcher)));
            guests[order[1]] += 1;
        }
        let fallbacks = guests.into_iter().filter(|&count| count > 0).count();
        assert!(fallbacks == 8 && guests.into_iter().max() < Some(430), "{guests:?}");
    }

    #[test]
    fn a_small_hubs_depots_go_round_the_ring_together() {
        for depot in ["d1", "d2", "d3"] {
            assert!(hubs_in_order(depot, 2, 128, 4).eq([2, 3, 0, 1]) && hubs_in_order(depot, 0, 3000, 1).eq([0]));
        }
    }
}
