//! Says what a read of the archive lacks, in the same words for every command.
//!
//! A token that has labels is told only of its own stays. Another owner's depots and troubles are none of its business.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use tiertrack_archive::{Aftermath, Archive, Life, Ranges, Shortfall, Unlabelled, Wanted};
use tiertrack_query::Time;

use super::asker::{Asker, Refusal};
use super::stretch;
use super::unarchived::Unread;
use crate::cli::operator::text::some_of;

/// What a record or a scan has read.
pub struct Read<'a> {
    pub period: &'a Range<Time>,
    pub depots: &'a BTreeMap<Arc<str>, Shortfall>,
    /// By depot, the sensors that were wanted there.
    pub sensors: &'a BTreeMap<Arc<str>, BTreeSet<Arc<str>>>,
    pub aftermath: Aftermath,
    pub unread: Unread,
}

/// Names every way in which the read may lack readings of its period.
pub async fn tell_of(
    asker: &Asker,
    Read { period, depots, sensors, aftermath, unread }: Read<'_>,
) -> anyhow::Result<()> {
    let Aftermath { mut pending, with_losses } = aftermath;
    pending.retain(|name, _| sensors.values().any(|own| own.contains(&**name)));
    let doubted = with_losses.iter().filter_map(|depot| sensors.get(&**depot)).flatten();
    let doubted = BTreeSet::from_iter(doubted.map(|name| name.to_string()));
    // No reading is given from here, so no signature is checked.
    let archive = Archive::open(&asker.location)?;
    let lives = match asker.only().is_all() || pending.is_empty() && doubted.is_empty() {
        true => Default::default(),
        false => archive.fleet_history(|name| pending.contains_key(name) || doubted.contains(name)).await?,
    };

    let mut lost = BTreeMap::<_, Vec<&str>>::new();
    if !doubted.is_empty() {
        let selection =
            archive.select(Wanted::Sensors(doubted.clone()), period.clone()).await?.with_later_losses().await;
        for sensor in &doubted {
            let times = Ranges::from_iter(selection.lost_upload(sensor).await?);
            let own = times.within(&own_times(asker, lives.get(sensor), None));
            own.span().into_iter().for_each(|times| lost.entry(times).or_default().push(sensor));
        }
    }
    for (times, names) in lost {
        let (names, times) = (names.join(", "), stretch(times));
        asker.lack(format!("Readings of {names} {times} may have been uploaded late, in a stretch that is lost."));
    }
    for (sensor, at_depots) in &pending {
        for (depot, times) in at_depots {
            let own = own_times(asker, lives.get(sensor), Some(depot));
            let times = Vec::from_iter(times.iter().filter(|&&it| !own.within(&Ranges::of(it - 1, it)).is_empty()));
            let Some((&first, &&last)) = times.first().zip(times.last()) else { continue };
            let (count, times) = (times.len(), stretch((first - 1, last)));
            asker.lack(format!("{count} readings of {sensor} {times} are pending at {depot}, and are left out."));
        }
    }
    let is_named = |depot: &str, from: Time| {
        depots.get(depot).is_some_and(|it| from > it.known_to && it.missing.span().is_some_and(|all| all.1 >= from))
    };
    remarks(depots).into_iter().chain(unread.remarks(is_named)).for_each(|remark| asker.lack(remark));
    Ok(())
}

/// The times whose readings are the asker's, at one depot or at any. An era stands until the next, and the first for all earlier times.
fn own_times(asker: &Asker, life: Option<&Life>, depot: Option<&str>) -> Ranges {
    let Some(life) = life.filter(|it| !asker.only().is_all() && !it.eras.is_empty()) else {
        return Ranges::of(-1, Time::MAX);
    };
    let subject = |era: &tiertrack_archive::Era| &*life.subjects[era.subject];
    let eras = Vec::from_iter(life.eras.iter().filter(|era| depot.is_none_or(|depot| *subject(era).depot == *depot)));
    let start =
        |place: usize| if place == 0 { -1 } else { eras.get(place).map_or(Time::MAX, |era| era.times.start - 1) };
    (0..eras.len()).filter(|&place| asker.may_see(subject(eras[place]))).map(|it| (start(it), start(it + 1))).collect()
}

/// Gives the remark that it makes, if any. One who sees only some labels is refused instead, since those readings may be another's.
pub fn tell_of_labels(asker: &Asker, depots: &Unlabelled) -> Result<Option<String>, Refusal> {
    let times = depots.values().filter_map(|it| it.span()).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
    let Some(times) = times else { return Ok(None) };
    if !asker.only().is_all() {
        return Err(Refusal::unknown_labels());
    }
    let remark = format!(
        "At least what {} logged {} is under a change of fleet that the archive lacks, so it may be taken for other labels than its own.",
        some_of(&Vec::from_iter(depots.keys())),
        stretch(times)
    );
    asker.lack(&remark);
    Ok(Some(remark))
}

fn remarks(depots: &BTreeMap<Arc<str>, Shortfall>) -> Vec<String> {
    let (mut stretches, mut tails) = (BTreeMap::<_, Vec<&str>>::new(), BTreeMap::new());
    for (depot, shortfall) in depots {
        let lost = shortfall.lost.iter().map(|times| (times, "was lost before it could be archived"));
        let (tail, holes): (Vec<_>, Vec<_>) = shortfall.missing.iter().partition(|times| times.1 > shortfall.known_to);
        let holes = holes.into_iter().map(|times| (times, "was not found. Run `tiertrack archive verify`"));
        lost.chain(holes).for_each(|it| stretches.entry(it).or_default().push(depot));
        // Depots that are merely a minute or two behind are named together.
        for (after, to) in tail {
            let (times, names) = tails.entry((after / 600_000, to)).or_insert(((after, to), Vec::new()));
            times.0 = after.min(times.0);
            names.push(&**depot);
        }
    }
    stretches.extend(tails.into_values().map(|(times, names)| ((times, "is not archived yet, or is missing"), names)));
    let remark = |((times, fate), names): (_, Vec<&str>)| {
        let names = if names.len() == depots.len() { some_of(&names) } else { names.join(", ") };
        format!("What {names} logged {} {fate}.", stretch(times))
    };
    stretches.into_iter().map(remark).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lacking(depot: &str, (after, to): (i64, i64), known_to: i64) -> (Arc<str>, Shortfall) {
        (depot.into(), Shortfall { missing: Ranges::of(after, to), known_to, ..Shortfall::default() })
    }

    #[test]
    fn the_end_of_a_retired_depots_log_is_not_blamed_on_the_archive() {
        let said = remarks(&[lacking("closed", (10, 20), 10), lacking("holed", (30, 90), 95)].into());
        assert!(said[0].starts_with("What closed") && said[0].contains("not archived yet"), "{said:?}");
        assert!(said[1].starts_with("What holed") && said[1].contains("archive verify"), "{said:?}");
    }

    #[test]
    fn each_of_many_depots_that_went_off_together_is_named() {
        let off = (0..50).map(|number| lacking(&format!("d{number}"), (10, 90), 10));
        let said = remarks(&off.chain([lacking("well", (0, 0), 95)]).collect()).concat();
        assert!((0..50).all(|number| said.split([' ', ',']).any(|word| word == format!("d{number}"))), "{said}");
    }
}
