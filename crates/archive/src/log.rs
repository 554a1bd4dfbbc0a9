//! Reading a depot's log back, record for record.
//!
//! Several logs may have had one depot's name: a lost disk and its successor, or two forks on each side of a restore. A boot appends
//! to only one, and each section names the mark before it. So going back from a mark meets that log's records and no others.

use std::collections::{BTreeMap, VecDeque};

use futures_util::{StreamExt, stream};
use object_store::path::Path;
use tiertrack_query::{Batch, Mark, Reading, SensorNo, Time};
use tiertrack_series::Point;

use crate::names::{DAYS, HOURS, INCOMING, folder};
use crate::object::{Object, damaged};
use crate::section::Section;
use crate::store::{REQUESTS, unless_gone};
use crate::{Archive, Result, compute};

/// The end of one log.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Tail {
    /// The mark before the first batch. If that is later than was asked for, the archive lacks the record that has it.
    pub parent: Mark,
    pub batches: Vec<Batch>,
    /// What the depot saved among them, by log time.
    pub totals: BTreeMap<Time, Vec<u8>>,
}

impl Archive {
    /// The records that were logged after `after`, in the log that ends at `end`. It holds them all in memory.
    pub async fn tail(&self, depot: &str, end: Mark, after: Time) -> Result<Tail> {
        self.check_folder()?;
        let mut objects = Vec::new();
        for folder in [Path::from(INCOMING), folder(HOURS, depot), folder(DAYS, depot)] {
            let listed = self.objects(folder).await?.into_iter().filter(|(_, name)| *name.logged.end() > after);
            let fetches = stream::iter(listed).map(async |(meta, _)| {
                let is_needed = self.get_index(&meta).await?.0.iter().any(|section| section.depot == depot);
                if is_needed { self.get(&meta.location).await.map(Some) } else { Ok(None) }
            });
            for outcome in fetches.buffered(REQUESTS).collect::<Vec<_>>().await {
                objects.extend(unless_gone(outcome)?.flatten());
            }
        }
        let depot = depot.to_owned();
        compute(move || trace(&objects, &depot, end, after)).await
    }
}

fn trace(objects: &[Object], depot: &str, end: Mark, after: Time) -> Result<Tail> {
    let all = objects.iter().flat_map(|object| object.sections.iter().map(move |section| (object, section)));
    let own = all.filter_map(|(object, it)| Some((object, it, it.order.as_ref().filter(|_| it.depot == depot)?)));
    let (mut tail, mut stretches) = (Tail { parent: end, ..Tail::default() }, Vec::new());
    while let Some((object, section, order)) = own.clone().find(|it| it.2.holds(tail.parent)) {
        let (mut mark, mut parent, mut batches) = (order.marks[0], order.marks[0], Vec::new());
        for batch in batches_of(object, section)? {
            let batch = batch.part(0, usize::try_from(tail.parent.count - mark.count).unwrap_or(usize::MAX));
            mark = mark.after(&batch);
            match batch.logged_at > after {
                true => batches.extend((!batch.is_empty()).then_some(batch)),
                false => parent = mark,
            }
        }
        let last = batches.last().map_or(after, |batch| batch.logged_at);
        let totals =
            order.totals.iter().filter(|it| after < it.0 && (it.0 <= last || order.marks.last() == Some(&mark)));
        tail.totals.extend(totals.map(|(time, part)| (*time, object.bytes_of(part).to_vec())));
        stretches.push(batches);
        tail.parent = parent;
        if parent != order.marks[0] {
            break;
        }
    }
    tail.batches = stretches.into_iter().rev().flatten().collect();
    Ok(tail)
}

/// Puts each reading back in its batch.
fn batches_of(object: &Object, section: &Section) -> Result<Vec<Batch>> {
    let (mut series, mut batches) = (BTreeMap::<SensorNo, VecDeque<Point>>::new(), Vec::new());
    for run in object.runs(section) {
        let (number, points) = run?;
        series.entry(number.unwrap_or_default()).or_default().extend(points);
    }
    let mut next = |sensor: SensorNo| {
        let point = series.get_mut(&sensor).and_then(VecDeque::pop_front);
        let reading = point.map(|Point { time, value }| Reading { sensor, time, value });
        reading.ok_or_else(|| damaged(&object.path, "its log order does not fit its readings"))
    };
    let order = section.order.as_ref().expect("it has marks");
    order.read(&object.path, &object.bytes_of(&order.part), |outline| {
        let mut readings = outline.all_sensors().map(&mut next).collect::<Result<Vec<_>>>()?;
        readings.truncate(outline.sensors.len());
        let others = outline.others.clone();
        batches.push(Batch { logged_at: outline.logged_at, boot: outline.boot, readings, others });
        Ok(())
    })?;
    Ok(batches)
}
