//! Keeps which series each sensor is. See [`tiertrack_protocol::claims`].

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use tiertrack_protocol::claims::{Claim, Claims, first_of};
use tiertrack_protocol::relay::{Body, Parcel};
use tiertrack_query::DepotId;

use super::State;

/// By sensor.
pub(super) type ClaimRecord = BTreeMap<String, Claim>;

impl State {
    /// The reply to a message about claims. A depot hears only of sensors that it has had, and can replace a claim only while it has its sensor.
    pub(super) fn exchange_claims(&mut self, depot: DepotId, body: Body) -> Claims {
        let catalog = self.catalog.clone();
        let mut is_there = BTreeMap::<&str, bool>::new();
        for sensor in catalog.depots[depot as usize].sensors.iter() {
            *is_there.entry(&sensor.name).or_default() |= sensor.retired.is_none();
        }
        let mut names = Vec::new();
        match body {
            Body::Claim(claims) => {
                for (sensor, claim) in claims {
                    let Some((&name, &is_there)) = is_there.get_key_value(&*sensor) else { continue };
                    if self.claims.get(name).is_none_or(|kept| is_there && kept.turn < claim.turn) {
                        self.claims.insert(sensor, claim);
                    }
                    names.push(name);
                }
            }
            Body::WantClaims { after } => {
                names.extend(is_there.range::<str, _>((Excluded(&*after), Unbounded)).map(|(&name, _)| name));
            }
            _ => {}
        }
        let kept = names.into_iter().filter_map(|name| Some((name.to_owned(), self.claims.get(name)?.clone())));
        first_of(kept, Parcel::MOST_BYTES)
    }
}
