//! Says what the archive lacks, in the same words for every command.

use std::collections::BTreeMap;
use std::sync::Arc;

use tiertrack_archive::{Aftermath, Selection, Shortfall, Unlabelled};

use super::asker::{Asker, Refusal};
use super::stretch;
use crate::cli::operator::text::some_of;

pub fn tell_of(asker: &Asker, depots: &BTreeMap<Arc<str>, Shortfall>) {
    remarks(depots).into_iter().for_each(|remark| asker.lack(remark));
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

pub fn tell_of_pending(asker: &Asker, aftermath: &Aftermath, is_meant: impl Fn(&str) -> bool) {
    for (sensor, depots) in aftermath.pending.iter().filter(|it| is_meant(it.0)) {
        for (depot, times) in depots {
            let Some((first, &last)) = times.first().zip(times.last()) else { continue };
            let (count, times) = (times.len(), stretch((first - 1, last)));
            asker.lack(format!("{count} readings of {sensor} {times} are pending at {depot}, and are left out."));
        }
    }
}

pub async fn tell_of_lost_uploads(
    asker: &Asker,
    selection: &Selection,
    sensors: impl IntoIterator<Item = &String>,
) -> anyhow::Result<()> {
    let mut lost = BTreeMap::<_, Vec<&str>>::new();
    for sensor in sensors {
        selection.lost_upload(sensor).await?.into_iter().for_each(|times| lost.entry(times).or_default().push(sensor));
    }
    for (times, names) in lost {
        asker.lack(format!(
            "Readings of {} {} may have been uploaded late, in a stretch that is lost.",
            names.join(", "),
            stretch(times)
        ));
    }
    Ok(())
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
    use tiertrack_archive::Ranges;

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
