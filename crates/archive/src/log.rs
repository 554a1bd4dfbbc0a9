//! Reading a depot's log back, record for record.
//!
//! Several logs may have had one depot's name: a lost disk and its successor, or two forks on each side of a restore. A boot appends
//! to only one, and each section names the mark before it. So going back from a mark meets that log's records and no others.

use std::collections::{BTreeMap, VecDeque};

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use object_store::path::Path;
use tiertrack_query::{Batch, Extract, Mark, Reading, Record, SensorNo, Time};
use tiertrack_records::fetch::{Answer, Ask, End, Filter, Tracer, by_boot};
use tiertrack_series::{Point, readings_in};

use crate::names::{DAYS, HOURS, INCOMING, folder};
use crate::object::{Object, damaged};
use crate::section::Section;
use crate::store::{REQUESTS, unless_gone};
use crate::{Archive, Error, Result, compute};

/// A section that is a run of some log, as its object's index tells it.
struct Run {
    path: Path,
    section: Section,
    /// The log times that it accounts for.
    after: Time,
    to: Time,
}

impl Run {
    fn holds(&self, mark: Mark) -> bool {
        self.section.order.as_ref().is_some_and(|order| order.holds(mark))
    }

    fn marks(&self) -> &[Mark] {
        self.section.order.as_ref().map_or(&[], |order| &order.marks)
    }

    /// The last record of each boot.
    fn ends(&self) -> impl Iterator<Item = End> {
        self.marks().iter().skip(1).map(|&mark| End { mark, time: self.to })
    }
}

impl Archive {
    /// What is damaged is lacking.
    pub async fn fetch(&self, depot: &str, ask: Ask) -> Result<Answer> {
        self.check_folder().await?;
        match ask {
            Ask::Records { end, filter } => self.trace_back(depot, end, filter).await,
            Ask::NewestTotals { by } => self.find_totals(depot, |it| it.time <= by).await,
            Ask::Totals { id, .. } => self.find_totals(depot, |it| it == id).await,
            Ask::Ends { archived_after } => {
                let runs = self.runs(depot, archived_after.unwrap_or(Time::MAX), Time::MAX).await?;
                Ok(Answer::ends(runs.try_concat().await?.iter().flat_map(Run::ends).collect()))
            }
        }
    }

    /// Those in each object that accounts for some log time after the first of these and up to the second, newest first.
    async fn runs(&self, depot: &str, after: Time, to: Time) -> Result<impl Stream<Item = Result<Vec<Run>>>> {
        let mut listed = Vec::new();
        for folder in [Path::from(INCOMING), folder(HOURS, depot), folder(DAYS, depot)] {
            listed.extend(self.objects(folder).await?);
        }
        listed.retain(|(_, name)| *name.logged.end() > after && *name.logged.start() <= to);
        listed.sort_by_key(|(_, name)| std::cmp::Reverse(*name.logged.end()));
        Ok(stream::iter(listed).map(move |(meta, _)| self.runs_in(meta, depot)).buffered(REQUESTS))
    }

    async fn runs_in(&self, meta: ObjectMeta, depot: &str) -> Result<Vec<Run>> {
        let sections = unless_lost(self.get_index(&meta).await)?.map(|index| index.0).unwrap_or_default();
        let run = |section: Section| {
            let (after, to) = section.coverage.all().span().filter(|_| section.depot == depot)?;
            Some(Run { path: meta.location.clone(), section, after, to })
        };
        Ok(sections.into_iter().filter_map(run).collect())
    }

    async fn trace_back(&self, depot: &str, end: End, filter: Filter) -> Result<Answer> {
        let mut unseen = std::pin::pin!(self.runs(depot, -1, end.time).await?.fuse());
        let (mut tracer, mut seen) = (Tracer::new(end, filter, Extract::MOST), Vec::<Run>::new());
        while let Some(at) = tracer.next_wanted() {
            if let Some(place) = seen.iter().position(|run| run.holds(at.mark)) {
                self.follow(&mut tracer, at, filter, seen.swap_remove(place)).await?;
            } else if let Some(more) = unseen.try_next().await? {
                seen.extend(more);
            } else {
                let ends = seen
                    .iter()
                    .flat_map(|run| run.ends().map(|end| (End { time: end.time.min(at.time), ..end }, run.after)));
                let earlier = ends.filter(|(end, _)| end.mark.boot == at.mark.boot && end.mark.count < at.mark.count);
                match earlier.max_by_key(|(end, _)| end.mark.count) {
                    Some((earlier, after)) if after >= filter.to => tracer.skip_to(earlier),
                    earlier => return Ok(tracer.finish(earlier.map(|it| it.0))),
                }
            }
        }
        Ok(tracer.finish(None))
    }

    /// Takes the tracer back over a run that holds the record which it is `at`.
    async fn follow(&self, tracer: &mut Tracer, at: End, filter: Filter, run: Run) -> Result<()> {
        let start = End { mark: run.marks()[0], time: run.after.min(at.time) };
        let pending = run.section.order.as_ref().and_then(|order| order.pending);
        let spans = run.section.blocks.iter().map(|block| (block.first, block.last)).chain(pending);
        let has_own_times = |(least, most)| spans.clone().any(|it| it.0 <= most && least <= it.1);
        if run.to <= filter.after {
            tracer.skip_to(End { time: run.to, ..at });
        } else if run.after >= filter.to || !filter.own_times.is_none_or(has_own_times) {
            tracer.skip_to(start);
        } else if let Some(object) = unless_lost(self.get(&run.path).await)? {
            let mut batches =
                unless_lost(compute(move || batches_of(&object, &run.section)).await)?.unwrap_or_default();
            for record in batches.iter_mut().flat_map(|batch| batch.others.last_mut()) {
                if let Record::Proof(proof) = record {
                    proof.names.digests = Default::default();
                }
            }
            for stretch in by_boot(start, batches).into_iter().rev() {
                let holds = |at: &End| stretch.parent.count < at.mark.count && at.mark.count <= stretch.end().count;
                if tracer.next_wanted().filter(holds).is_some_and(|at| at.mark.boot == stretch.boot()) {
                    tracer.take(stretch);
                }
            }
        }
        Ok(())
    }
}

fn unless_lost<T>(outcome: Result<T>) -> Result<Option<T>> {
    if matches!(outcome, Err(Error::Damaged { .. })) { Ok(None) } else { unless_gone(outcome) }
}

/// Puts each reading back in its batch.
pub(crate) fn batches_of(object: &Object, section: &Section) -> Result<Vec<Batch>> {
    let (mut series, mut batches) = (BTreeMap::<SensorNo, VecDeque<Point>>::new(), Vec::new());
    for run in object.runs(section) {
        let (number, points) = run?;
        series.entry(number.unwrap_or_default()).or_default().extend(points);
    }
    let misfit = || damaged(&object.path, "its log order does not fit its readings");
    let mut next = |sensor: SensorNo| {
        let point = series.get_mut(&sensor).and_then(VecDeque::pop_front);
        let reading = point.map(|Point { time, value }| Reading { sensor, time, value });
        reading.ok_or_else(misfit)
    };
    let order = section.order.as_ref().expect("it has marks");
    order.read(&object.path, &object.bytes_of(&order.part), |outline| {
        let mut readings = outline.all_sensors().map(&mut next).collect::<Result<Vec<_>>>()?;
        let (late, others) = (readings.split_off(outline.sensors.len()), outline.others.clone());
        let batch = batches.push_mut(Batch { logged_at: outline.logged_at, boot: outline.boot, readings, others });
        // Readers take a late reading from its block, and a proof is of its record.
        readings_in(batch).skip(outline.sensors.len()).eq(late).then_some(()).ok_or_else(misfit)
    })?;
    series.values().all(VecDeque::is_empty).then_some(batches).ok_or_else(misfit)
}
