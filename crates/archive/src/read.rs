//! Finding sensors' readings, by their own times, while hubs go on writing and merging.
//!
//! The levels are read in the order in which readings move through them, so one that moves meanwhile is met again further
//! on. Blocks of the first two levels are fetched at once, because their objects may be deleted. Those of the last can wait
//! until they are wanted, so a record of any length is read in little memory.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use object_store::path::Path;

use crate::leads::Leads;
use crate::names::{AHEAD, DAYS, HOURS, INCOMING, MOVES, Name, SENSORS, arrival, folder, name_of, owner, segment};
use crate::readings::{BLOCKS_AHEAD, OrderSource, Source};
use crate::section::{Block, Coverage, Part, Section};
use crate::stays::{Arrivals, Stay};
use crate::store::{REQUESTS, unless_gone};
use crate::{Archive, Result};

pub enum Wanted {
    /// At whichever depots they have been.
    Sensors(BTreeSet<String>),
    /// Every sensor, while it was at this depot.
    Depot(String),
}

/// The blocks that hold what is wanted, over a period.
pub struct Selection {
    pub(crate) archive: Archive,
    wanted: Wanted,
    pub(crate) period: Range<i64>,
    /// The depots that each wanted sensor is known to have been at. Both are named by their segments.
    depots: BTreeMap<String, BTreeSet<String>>,
    /// By name, the depot that each is at now, where the caller knows.
    pub(crate) homes: BTreeMap<String, String>,
    pub(crate) arrivals: Arrivals,
    /// The stays that those began.
    pub(crate) recorded_stays: BTreeMap<String, Vec<Stay>>,
    /// By depot's segment, a log time that it is archived to, at least.
    pub(crate) archived_to: BTreeMap<String, i64>,
    pub(crate) leads: Leads,
    sources: BTreeMap<String, Vec<Arc<Source>>>,
    /// By sensor, the sections that tell of rejected readings.
    pub(crate) rejected: BTreeMap<String, Vec<Arc<OrderSource>>>,
    /// For each sensor that has been at several depots.
    own_times: BTreeMap<String, OwnTimes>,
    coverage: BTreeMap<String, Coverage>,
    /// For each sensor's segment, pairs of a log time and a time that its readings had reached by then.
    pub(crate) reached: BTreeMap<String, Vec<(i64, i64)>>,
    /// The objects that were logged after the period, and by depot what those that have been opened account for.
    later: Vec<(ObjectMeta, Name)>,
    pub(crate) later_coverage: BTreeMap<String, Coverage>,
}

/// By the place of a source, the first and last time of a sensor's own readings in it, between each two of its moves.
type OwnTimes = BTreeMap<usize, Vec<(i64, i64)>>;

/// What one object has.
#[derive(Default)]
struct Opened {
    found: Vec<Source>,
    rejected: Vec<(String, Arc<OrderSource>)>,
    covered: Vec<(String, Coverage)>,
    /// The wanted sensors that it has at any time, each with its depot, as segments.
    named: Vec<(String, String)>,
    reached: Vec<(String, (i64, i64))>,
}

impl Archive {
    /// It fails if an object that might hold such readings is damaged.
    pub async fn select(&self, wanted: Wanted, period: Range<i64>) -> Result<Selection> {
        self.select_with_homes(wanted, period, BTreeMap::new()).await
    }

    /// The same, given the depots that sensors are at now. The archive learns of a move a little later, and not while it is down.
    pub async fn select_with_homes(
        &self,
        wanted: Wanted,
        period: Range<i64>,
        homes: BTreeMap<String, String>,
    ) -> Result<Selection> {
        self.check_folder().await?;
        let (depots, arrivals, sources, own_times, coverage, reached, later, later_coverage) = Default::default();
        let archive = self.clone();
        let mut selection = Selection {
            archive,
            wanted,
            period,
            depots,
            homes,
            arrivals,
            recorded_stays: BTreeMap::new(),
            archived_to: BTreeMap::new(),
            leads: Leads::default(),
            sources,
            rejected: BTreeMap::new(),
            own_times,
            coverage,
            reached,
            later,
            later_coverage,
        };
        selection.search(vec![INCOMING.into()], true, true).await?;
        let depots: BTreeSet<String> = match &selection.wanted {
            Wanted::Depot(depot) => [segment(depot)].into(),
            Wanted::Sensors(sensors) => {
                let folders: Vec<_> = sensors.iter().map(|sensor| folder(SENSORS, sensor)).collect();
                let lists = stream::iter(folders).map(|folder| self.list(folder));
                for ObjectMeta { location, .. } in lists.buffer_unordered(REQUESTS).try_concat().await? {
                    selection
                        .depots
                        .entry(owner(&location).into())
                        .or_default()
                        .extend(location.filename().map(Into::into));
                }
                selection.arrivals =
                    self.arrivals(sensors.iter().map(|sensor| folder(MOVES, sensor)).collect()).await?;
                // A new sensor has no marker yet, so only the newest objects can say whose log to account for.
                if sensors.iter().any(|sensor| !selection.depots.contains_key(&segment(sensor))) {
                    selection.search(vec![INCOMING.into()], true, false).await?;
                }
                for (sensor, arrivals) in &selection.arrivals {
                    let begun = arrivals.iter().filter(|arrival| arrival.0 < selection.period.end);
                    selection.depots.entry(sensor.clone()).or_default().extend(begun.map(|arrival| arrival.1.clone()));
                }
                for (sensor, depot) in &selection.homes {
                    selection.depots.entry(segment(sensor)).or_default().insert(segment(depot));
                }
                selection.depots.values().flatten().cloned().collect()
            }
        };
        for level in [HOURS, DAYS] {
            let folders = depots.iter().map(|depot| Path::from_iter([level, depot])).collect();
            selection.search(folders, level != DAYS, true).await?;
        }
        selection.leads = self.leads(depots.iter().map(|depot| Path::from_iter([AHEAD, depot])).collect()).await?;
        selection.date_faults(&depots).await?;
        // A depot of which nothing was found accounts for nothing, and must still be named.
        let found: BTreeSet<_> = selection.coverage.keys().map(|depot| segment(depot)).collect();
        for depot in depots.difference(&found) {
            let name = selection.name_of_depot(depot).await?;
            selection.coverage.extend(name.map(|name| (name, Coverage::default())));
        }
        selection.sources.values_mut().for_each(|sources| sources.sort_by_key(|source| source.block.first));
        let has_moved =
            |sensor: &&String| selection.depots.get(&segment(sensor)).is_some_and(|depots| depots.len() > 1);
        let moved = Vec::from_iter(selection.sources.keys().filter(has_moved).cloned());
        let searches = stream::iter(&moved).map(|sensor| selection.find_own_times(sensor));
        let found: Vec<_> = searches.buffered(BLOCKS_AHEAD).try_collect().await?;
        selection.recorded_stays = self.stays(&selection.arrivals, &selection.archived_to).await?;
        selection.own_times = moved.into_iter().zip(found).collect();
        Ok(selection)
    }

    /// The sensors that have ever been at a depot, leaving out those that are new in the last hour.
    pub async fn sensors_at(&self, depot: &str) -> Result<BTreeSet<String>> {
        let (markers, depot) = (self.list(SENSORS).await?, segment(depot));
        let own = markers.iter().filter(|marker| marker.location.filename() == Some(&depot));
        let (mut names, mut long) = (BTreeSet::new(), BTreeSet::new());
        for sensor in own.map(|marker| owner(&marker.location)) {
            match name_of(sensor) {
                Some(name) => names.insert(name),
                None => long.insert(sensor.to_owned()),
            };
        }
        // A marker has only the start of a long name, so the rest is looked for in the depot's objects.
        for level in [HOURS, DAYS] {
            if long.is_empty() {
                break;
            }
            let objects = self.objects(Path::from_iter([level, &depot])).await?;
            let mut rest = objects.iter().rev();
            while let Some((meta, _)) = rest.next().filter(|_| !long.is_empty()) {
                let sections = unless_gone(self.get_index(meta).await)?.into_iter().flat_map(|index| index.0);
                let sensors = sections.flat_map(|section| section.blocks).flat_map(|block| block.sensors);
                names.extend(sensors.filter(|name| long.remove(&segment(name))));
            }
        }
        Ok(names)
    }
}

impl Selection {
    /// A segment has only the start of a long name. The rest is in the caller's fleet, in an arrival there, or in its objects.
    async fn name_of_depot(&self, depot: &str) -> Result<Option<String>> {
        let wanted = if let Wanted::Depot(name) = &self.wanted { Some(name) } else { None };
        let given = || self.homes.values().chain(wanted).find(|name| segment(name) == depot).cloned();
        if let Some(name) = name_of(depot).or_else(given) {
            return Ok(Some(name));
        }
        for (sensor, arrivals) in &self.arrivals {
            for (time, _) in arrivals.iter().filter(|it| it.1 == depot) {
                let name = self.archive.get_bytes(&arrival(sensor, depot, *time)).await?;
                if let Some(name) = str::from_utf8(&name).ok().filter(|name| segment(name) == depot) {
                    return Ok(Some(name.into()));
                }
            }
        }
        for level in [HOURS, DAYS] {
            for (meta, _) in self.archive.objects(Path::from_iter([level, depot])).await? {
                // One that is damaged is not of this period, and another will do.
                let sections = self.archive.get_index(&meta).await.map(|index| index.0).unwrap_or_default();
                if let Some(section) = sections.into_iter().find(|it| segment(&it.depot) == depot) {
                    return Ok(Some(section.depot));
                }
            }
        }
        Ok(None)
    }

    /// Looks for losses after the period, since they may have been late uploads of it. It stops where each sensor has read
    /// past the period, so it misses a loss of back-fill. It passes over objects that cannot be read.
    pub async fn with_later_losses(mut self) -> Selection {
        let mut later = std::mem::take(&mut self.later);
        later.sort_by_key(|(_, name)| *name.logged.start());
        let mut rest = &later[..];
        while let Some((_, next)) = rest.first() {
            let is_past = |&(by, time): &(i64, i64)| by < *next.logged.start() && time >= self.period.end - 1;
            if self.depots.keys().all(|it| self.reached.get(it).is_some_and(|it| it.iter().any(is_past))) {
                break;
            }
            let some = rest.split_off(..rest.len().min(REQUESTS)).unwrap_or_default();
            for opened in join_all(some.iter().map(|(meta, _)| self.open(meta, false))).await.into_iter().flatten() {
                opened.reached.into_iter().for_each(|(sensor, it)| self.reached.entry(sensor).or_default().push(it));
                opened
                    .covered
                    .into_iter()
                    .for_each(|(depot, it)| self.later_coverage.entry(depot).or_default().add(&it));
            }
        }
        self
    }

    /// The sensors that may have readings in the period, rejected ones included.
    pub fn sensors(&self) -> impl Iterator<Item = &str> {
        BTreeSet::from_iter(self.sources.keys().chain(self.rejected.keys())).into_iter().map(String::as_str)
    }

    /// No reading in the selection is earlier than this.
    pub fn first_time(&self) -> Option<i64> {
        self.sources.values().flatten().map(|source| source.block.first.max(self.period.start)).min()
    }

    pub fn depots_of(&self, sensor: &str) -> BTreeSet<&str> {
        self.sources.get(sensor).into_iter().flatten().map(|source| &*source.depot).collect()
    }

    /// The first and last time of each stretch of a sensor's readings, with its depot. Only those of [`Selection::own_times`] are exact.
    pub(crate) fn spans<'a>(&'a self, sensor: &str) -> Vec<(&'a str, i64, i64)> {
        let own = self.own_times.get(sensor);
        let spans = |(place, source): (usize, &'a Arc<Source>)| {
            let times = own.and_then(|own| own.get(&place)).cloned();
            let times = times.unwrap_or_else(|| vec![(source.block.first, source.block.last)]);
            times.into_iter().map(|(first, last)| (&*source.depot, first, last))
        };
        self.sources.get(sensor).into_iter().flatten().enumerate().flat_map(spans).collect()
    }

    /// By depot, the first and last time in the blocks that hold a sensor. They are its own if it has been at several.
    pub(crate) fn times_by_depot(&self, sensor: &str) -> BTreeMap<&str, (i64, i64)> {
        let mut stays = BTreeMap::new();
        for (depot, first, last) in self.spans(sensor) {
            let stay = stays.entry(depot).or_insert((first, last));
            *stay = (stay.0.min(first), stay.1.max(last));
        }
        stays
    }

    /// A block's times are those of all its sensors, and after a merge they span an hour or a day. That would hide the time between
    /// two stays. So this reads the blocks at the ends of a sensor's time at each depot, and those in which it was moved.
    async fn find_own_times(&self, sensor: &str) -> Result<OwnTimes> {
        let moves = Vec::from_iter(self.arrivals.get(&segment(sensor)).into_iter().flatten().map(|it| it.0));
        let has_move = |block: &Block| moves.iter().any(|time| (block.first..=block.last).contains(time));
        let mut sources = Vec::from_iter(self.sources[sensor].iter().enumerate());
        let (mut own, mut stays) = (OwnTimes::new(), BTreeMap::<&str, (i64, i64)>::new());
        for is_backward in [false, true] {
            sources.sort_by_key(|(_, source)| if is_backward { -source.block.last } else { source.block.first });
            for &(place, source) in &sources {
                let (stay, block) = (stays.entry(&source.depot).or_insert((i64::MAX, i64::MIN)), &source.block);
                let is_at_end = if is_backward { block.last > stay.1 } else { block.first < stay.0 };
                if (is_at_end || has_move(block)) && !own.contains_key(&place) {
                    let points = self.points(source, sensor, i64::MIN..i64::MAX).await?;
                    let runs = points.chunk_by(|a, b| !moves.iter().any(|&time| a.time < time && time <= b.time));
                    let runs = Vec::from_iter(runs.map(|run| (run[0].time, run[run.len() - 1].time)));
                    *stay = runs.iter().fold(*stay, |stay, run| (stay.0.min(run.0), stay.1.max(run.1)));
                    own.insert(place, runs);
                }
            }
        }
        Ok(own)
    }

    /// By depot, what the objects that touch the period account for.
    pub fn coverage(&self) -> impl Iterator<Item = (&str, &Coverage)> {
        self.coverage.iter().map(|(depot, coverage)| (depot.as_str(), coverage))
    }

    /// The same, for the depots that a sensor has been at.
    pub fn coverage_of(&self, sensor: &str) -> impl Iterator<Item = (&str, &Coverage)> {
        let depots = self.depots.get(&segment(sensor));
        let has_been_at = move |depot: &str| match self.wanted {
            Wanted::Depot(_) => true,
            Wanted::Sensors(_) => depots.is_some_and(|depots| depots.contains(&segment(depot))),
        };
        self.coverage().filter(move |it| has_been_at(it.0))
    }

    /// In order of their first times.
    pub(crate) fn sources_of(&self, sensor: &str) -> &[Arc<Source>] {
        self.sources.get(sensor).map_or(&[], Vec::as_slice)
    }

    /// Opens the objects that touch the period, or else just the others.
    async fn search(&mut self, folders: Vec<Path>, may_vanish: bool, in_period: bool) -> Result<()> {
        let lists = stream::iter(folders).map(|folder| self.archive.objects(folder));
        let objects: Vec<(ObjectMeta, Name)> = lists.buffer_unordered(REQUESTS).try_concat().await?;
        for (meta, name) in objects.iter().filter(|it| !it.0.location.prefix_matches(&INCOMING.into())) {
            self.note_archived(owner(&meta.location).into(), *name.logged.end());
        }
        let touches = |times: &std::ops::RangeInclusive<i64>| self.touches(*times.start(), *times.end());
        let (objects, others): (Vec<_>, Vec<_>) =
            objects.into_iter().partition(|(_, name)| (touches(&name.read) || touches(&name.logged)) == in_period);
        let end = self.period.end;
        self.later.extend(others.into_iter().filter(|(_, name)| in_period && *name.logged.start() >= end));

        let (mut sources, mut coverage) = (Vec::new(), BTreeMap::<String, Coverage>::new());
        let (mut homes, mut all_reached, mut all_rejected) = (BTreeSet::new(), Vec::new(), Vec::new());
        let mut opened = stream::iter(&objects).map(|(meta, _)| self.open(meta, may_vanish)).buffered(REQUESTS);
        while let Some(outcome) = opened.next().await {
            let Some(Opened { found, rejected, covered, named, reached }) =
                (if may_vanish { unless_gone(outcome)? } else { Some(outcome?) })
            else {
                continue;
            };
            homes.extend(named);
            all_reached.extend(reached);
            all_rejected.extend(rejected);
            sources.extend(found.into_iter().map(Arc::new));
            covered.into_iter().for_each(|(depot, covered)| coverage.entry(depot).or_default().add(&covered));
        }
        drop(opened);
        coverage.iter().for_each(|(depot, covered)| self.note_archived(segment(depot), covered.known_to()));
        coverage.into_iter().for_each(|(depot, covered)| self.coverage.entry(depot).or_default().add(&covered));
        all_reached.into_iter().for_each(|(sensor, it)| self.reached.entry(sensor).or_default().push(it));
        all_rejected.into_iter().for_each(|(sensor, it)| self.rejected.entry(sensor).or_default().push(it));
        for (sensor, depot) in homes {
            self.depots.entry(sensor).or_default().insert(depot);
        }
        for source in sources {
            // After a relabel, two of a block's sensors have one name.
            for sensor in BTreeSet::from_iter(source.block.sensors.iter().filter(|it| self.wanted.has_sensor(it))) {
                self.sources.entry(sensor.clone()).or_default().push(source.clone());
            }
        }
        Ok(())
    }

    /// A log that is ahead accounts for the period in later objects.
    async fn date_faults(&mut self, depots: &BTreeSet<String>) -> Result<()> {
        let ahead = self.period.end..self.leads.log_time_of(self.period.end);
        let own = [HOURS, DAYS].into_iter().flat_map(|level| depots.iter().map(move |it| Path::from_iter([level, it])));
        for folder in Vec::from_iter([INCOMING.into()].into_iter().chain(own).filter(|_| !ahead.is_empty())) {
            let mut objects = self.archive.objects(folder).await?;
            objects.retain(|(_, name)| ahead.contains(name.logged.start()));
            for some in objects.chunks(REQUESTS) {
                for opened in join_all(some.iter().map(|(meta, _)| self.open(meta, false))).await {
                    for (depot, covered) in unless_gone(opened)?.into_iter().flat_map(|it| it.covered) {
                        self.note_archived(segment(&depot), covered.known_to());
                        self.coverage.entry(depot).or_default().add(&covered);
                    }
                }
            }
        }
        for (name, coverage) in &mut self.coverage {
            let depot = segment(name);
            self.leads.date_faults(&depot, coverage, &self.period, self.archived_to.get(&depot).map_or(-1, |&it| it));
        }
        Ok(())
    }

    fn note_archived(&mut self, depot: String, to: i64) {
        self.archived_to.entry(depot).and_modify(|known| *known = to.max(*known)).or_insert(to);
    }

    async fn open(&self, meta: &ObjectMeta, fetch_now: bool) -> Result<Opened> {
        let is_wanted = |sensor: &&String| self.wanted.has_sensor(sensor);
        let has_wanted = |it: &Block| self.touches(it.first, it.last) && it.sensors.iter().any(|it| is_wanted(&it));
        let is_read = |section: &Section| {
            let has_rejected =
                section.rejected().iter().any(|it| self.touches(it.first, it.last) && is_wanted(&&it.name));
            self.wanted.has_depot(&section.depot) && (has_rejected || section.blocks.iter().any(has_wanted))
        };
        let ((sections, start), path) = (self.archive.checked_index(meta, is_read).await?, &meta.location);
        let fetch = async |part: &Part| match part.within(&start) {
            // A copy, so that the rest of what was fetched is freed.
            Some(bytes) if fetch_now => Ok(Some(Bytes::copy_from_slice(&bytes))),
            None if fetch_now => self.archive.get_range(path, part.range()).await.map(Some),
            _ => Ok(None),
        };
        let mut opened = Opened::default();
        for section in sections.into_iter().filter(|it| self.wanted.has_depot(&it.depot) && !it.is_forged) {
            let (depot, known_to) = (Arc::<str>::from(section.depot.as_str()), section.coverage.known_to());
            opened.named.extend(section.sensors().filter(is_wanted).map(|sensor| (segment(sensor), segment(&depot))));
            for block in &section.blocks {
                let wanted = block.sensors.iter().filter(is_wanted);
                opened.reached.extend(wanted.map(|sensor| (segment(sensor), (known_to, block.first))));
            }
            let blocks = Vec::from_iter(section.blocks.iter().enumerate().filter(|(_, block)| has_wanted(block)));
            let rejected = section.rejected().iter().filter(|it| self.touches(it.first, it.last));
            let rejected = Vec::from_iter(rejected.map(|it| &it.name).filter(is_wanted));
            let mut order = None;
            if let Some(own) = section.order.clone().filter(|_| blocks.len() + rejected.len() > 0) {
                let bytes = fetch(&own.part).await?;
                bytes.as_ref().map_or(Ok(()), |bytes| own.part.check(path, bytes))?;
                let source = Arc::new(OrderSource { path: path.clone(), depot: depot.clone(), order: own, bytes });
                opened.rejected.extend(rejected.into_iter().map(|name| (name.clone(), source.clone())));
                order = Some(source);
            }
            for (place, block) in blocks {
                let order = order.as_ref().map(|source| (source.clone(), source.order.keys[place].clone()));
                let (bytes, block) = (fetch(&block.part).await?, block.clone());
                opened.found.push(Source { path: path.clone(), depot: depot.clone(), block, bytes, order });
            }
            opened.covered.push((section.depot, section.coverage));
        }
        Ok(opened)
    }

    pub(crate) fn touches(&self, first: i64, last: i64) -> bool {
        first < self.period.end && last >= self.period.start
    }
}

impl Wanted {
    fn has_sensor(&self, sensor: &str) -> bool {
        !matches!(self, Wanted::Sensors(sensors) if !sensors.contains(sensor))
    }

    fn has_depot(&self, depot: &str) -> bool {
        !matches!(self, Wanted::Depot(wanted) if wanted != depot)
    }
}
