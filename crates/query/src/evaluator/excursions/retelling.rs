//! Tells of a rule's runs in a way that the roots may hear twice, as they do while a depot looks back.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use super::stretch::Reader;
use super::{ExcursionEvent, ExcursionFinder, Extremes, RunEnd, Stage, Track};
use crate::evaluator::series::{Changed, Series};
use crate::{Layout, Log, Relabels, RuleId, SensorNo, Time};

/// Rewrites events so that the root may have had any of them already, with later starts: each run is [found](Stage::Found) whole, and
/// so merges only with itself. `track` names the run that an event is of. Restatements are left for [`restated_afresh`].
pub fn as_repeatable<K: Ord>(events: Vec<ExcursionEvent>, track: impl Fn(&ExcursionEvent) -> K) -> Vec<ExcursionEvent> {
    let (mut list, mut open) = (Vec::<ExcursionEvent>::new(), BTreeMap::<K, Vec<usize>>::new());
    let lasts = BTreeMap::from_iter(events.iter().map(&track).zip(0..));
    for (mut event, no) in events.into_iter().zip(0_usize..) {
        let (places, is_continuing) = (open.entry(track(&event)).or_default(), event.stage == Stage::Continuing);
        let end = match event.stage {
            Stage::Confirmed(start) | Stage::Found { start, end: RunEnd::Open } => {
                event.stage = Stage::Found { start, end: RunEnd::Open };
                places.push(list.len());
                None
            }
            Stage::Ended(time) => Some(RunEnd::At(time)),
            Stage::Cut(time) => Some(RunEnd::Cut(time)),
            Stage::Restated { to, .. } => {
                places.retain(|&place| list[place].stage.run().is_some_and(|(start, _)| start >= to));
                None
            }
            _ => None,
        };
        if let Some(&place) = places.first().filter(|_| is_continuing || end.is_some()) {
            list[place].extremes = list[place].extremes.into_iter().chain(event.extremes).reduce(Extremes::merge);
            if is_continuing {
                continue;
            }
        }
        if let Some(end) = end {
            for place in places.drain(..) {
                if let Stage::Found { end: open, .. } = &mut list[place].stage {
                    *open = end;
                }
            }
        }
        // It names no reading, so the root would take it for news of whichever run it has open.
        if !is_continuing || lasts[&track(&event)] == no {
            list.push(event);
        }
    }
    list
}

/// What one track's restatements have touched.
#[derive(Default)]
struct Touched {
    ranges: Vec<Range<Time>>,
    /// Of the events that they have outdated.
    outdated: Vec<Range<Time>>,
    is_split: bool,
    /// The log time of the track's last event, and the newest number that any names.
    last: (Time, SensorNo),
}

/// An old restatement could bring back a run that a later one has disproved. So this takes them out of events that are
/// [repeatable](as_repeatable), with whatever they outdate, and returns one for each stretch as it stands after them all.
pub fn restated_afresh(
    log: &dyn Log,
    (layout, relabels): (&Layout, &Relabels),
    events: &mut Vec<ExcursionEvent>,
    owner: impl Fn(&ExcursionEvent) -> SensorNo,
) -> io::Result<Vec<ExcursionEvent>> {
    let mut tracks = BTreeMap::<(RuleId, SensorNo), Touched>::new();
    events.reverse();
    events.retain(|event| {
        let touched = tracks.entry((event.rule, owner(event))).or_default();
        touched.last = (touched.last.0.max(event.at), touched.last.1.max(event.sensor));
        let told = match event.stage {
            Stage::Restated { from, to, is_split } => {
                touched.ranges.push(from..to);
                touched.is_split |= is_split;
                return false;
            }
            Stage::Run { .. } => return false,
            Stage::Found { start, end } => start..end.limit(),
            Stage::Ended(end) | Stage::Cut(end) => end - 1..end + 1,
            _ => return true,
        };
        let is_outdated = touched.ranges.iter().any(|it| it.start < told.end && told.start < it.end);
        touched.outdated.extend(is_outdated.then_some(told.start..told.start + 1));
        !is_outdated
    });
    events.reverse();
    tracks.retain(|_, it| !it.ranges.is_empty());
    let monitors = if tracks.is_empty() { &[][..] } else { &layout.monitors };
    let (finder, mut restated) = (ExcursionFinder::blank(monitors, relabels, 0), Vec::new());
    for ((rule, _), Touched { mut ranges, outdated, is_split, last: (at, sensor) }) in tracks {
        let mut own = finder.places_in_stay(sensor).into_iter().map(|place| &finder.tracks[place]);
        let Some(track) = own.find(|it| finder.monitors[it.monitor].rule == rule && it.follows(sensor)) else {
            continue;
        };
        let (track, series) =
            (Track { logged_as: Some(sensor), ..track.clone() }, Series::new(log, relabels.stay(&sensor), at));
        ranges.extend(outdated);
        ranges.sort_by_key(|it| it.start);
        let changed = Changed::default();
        restated
            .extend(Reader::new(&track, &finder.monitors[track.monitor], &series, &changed).ranges(&ranges, is_split)?);
    }
    Ok(restated)
}
