//! A depot's own excursions in the form that a root gives.

use std::cmp::Reverse;

use tiertrack_depot::{Listing, LocalExcursion};
use tiertrack_query::{SensorNo, Time};

use crate::daemon::excursions::{ListedExcursion, Subject};

/// Those that are wanted, newest first.
pub fn describe(
    listing: &Listing,
    is_wanted: impl Fn(&LocalExcursion) -> bool,
) -> impl Iterator<Item = ListedExcursion> {
    describe_for(listing, "", is_wanted)
}

/// The same, for the token of this name.
pub fn describe_for(
    listing: &Listing,
    reader: &str,
    is_wanted: impl Fn(&LocalExcursion) -> bool,
) -> impl Iterator<Item = ListedExcursion> {
    let (mut wanted, labels) = (Vec::from_iter(listing.excursions().filter(|it| is_wanted(it))), listing.labels());
    wanted.sort_by_key(|&it| Reverse(place(it, it.extent.start)));
    wanted.into_iter().filter_map(move |it| {
        let part = listing.part_of(it)?;
        let whole = ListedExcursion {
            labels: labels(part.sensor).into_iter().map(|(name, text)| (name.into(), text.into())).collect(),
            listed_at: it.listed_at,
            joined_to: listing.joined_to(it).map(|it| it.id.clone()),
            ..ListedExcursion::of(it.id.clone(), subject(listing, it), it.limit, listing.notes_on(&it.id))
        };
        Some(whole.narrowed(part, reader))
    })
}

/// Where it comes in the list while it has this start.
pub fn place(it: &LocalExcursion, start: Time) -> (Time, SensorNo, &str) {
    (start, it.sensor, &it.id)
}

pub fn subject<'a>(listing: &'a Listing, it: &'a LocalExcursion) -> Subject<'a> {
    Subject {
        depot: &listing.depot,
        sensor: listing.name_of(it.sensor),
        rule: &it.rule,
        extent: it.extent,
        is_explained: it.is_explained,
        is_acknowledged: listing.is_acknowledged(it),
    }
}
