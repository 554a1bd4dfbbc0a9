//! Tells of a rule's runs in a way that the roots may hear twice, as they do while a depot looks back.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use super::stretch::Reader;
use super::{ExcursionEvent, ExcursionFinder, Extremes, RunEnd, Stage, Track, has_mark, marked};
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
    /// By whether the readings were posted as history.
    parts: [Part; 2],
    is_split: bool,
    /// The newest number that any event names.
    sensor: SensorNo,
}

#[derive(Default)]
struct Part {
    ranges: Vec<Range<Time>>,
    /// Of the events that any restatement has outdated.
    outdated: Vec<Range<Time>>,
    /// The log time of the last event, which a mark goes by.
    at: Time,
}

impl Touched {
    fn ranges(&self) -> impl Iterator<Item = &Range<Time>> {
        self.parts.iter().flat_map(|it| &it.ranges)
    }
}

/// An old restatement could bring back a run that a later one has disproved. So this takes them out of events that are
/// [repeatable](as_repeatable), with whatever they outdate, and returns one for each stretch as it stands after them all. Those of
/// history come last, so that they list only what no other reading has.
pub fn restated_afresh(
    log: &dyn Log,
    (layout, relabels): (&Layout, &Relabels),
    events: &mut Vec<ExcursionEvent>,
    owner: impl Fn(&ExcursionEvent) -> SensorNo,
) -> io::Result<Vec<ExcursionEvent>> {
    let (mut tracks, is_history) = (BTreeMap::<(RuleId, SensorNo), Touched>::new(), has_mark(events, Stage::History));
    events.reverse();
    events.retain(|event| {
        let (touched, part) = (tracks.entry((event.rule, owner(event))).or_default(), usize::from(is_history(event)));
        (touched.parts[part].at, touched.sensor) =
            (touched.parts[part].at.max(event.at), touched.sensor.max(event.sensor));
        let told = match event.stage {
            Stage::Restated { from, to, is_split } => {
                touched.parts[part].ranges.push(from..to);
                touched.is_split |= is_split;
                return false;
            }
            Stage::Run { .. } => return false,
            Stage::Found { start, end } => start..end.limit(),
            Stage::Ended(end) | Stage::Cut(end) => end - 1..end + 1,
            _ => return true,
        };
        let is_outdated = touched.ranges().any(|it| it.start < told.end && told.start < it.end);
        touched.parts[part].outdated.extend(is_outdated.then_some(told.start..told.start + 1));
        !is_outdated
    });
    events.reverse();
    tracks.retain(|_, it| it.ranges().next().is_some());
    let monitors = if tracks.is_empty() { &[][..] } else { &layout.monitors };
    let (finder, mut restated) = (ExcursionFinder::blank(monitors, relabels, 0), Vec::new());
    for ((rule, _), Touched { parts, is_split, sensor }) in tracks {
        let Some(track) = finder.track_of(rule, sensor) else { continue };
        let (track, changed) = (Track { logged_as: Some(sensor), ..track.clone() }, Changed::default());
        let series = Series::new(log, relabels.stay(&sensor), parts[0].at.max(parts[1].at));
        let reader = Reader::new(&track, &finder.monitors[track.monitor], &series, &changed);
        for (Part { mut ranges, outdated, at }, is_history) in parts.into_iter().zip([false, true]) {
            ranges.extend(outdated);
            ranges.sort_by_key(|it| it.start);
            let events = reader.ranges(&ranges, is_split)?.into_iter().map(|it| ExcursionEvent { at, ..it });
            // They may go under a later number than their marks did.
            restated.extend(marked(events.collect(), Stage::History, |_| is_history));
        }
    }
    Ok(restated)
}
