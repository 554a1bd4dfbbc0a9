//! Which blocks a scan decodes, and in what order.
//!
//! As for one sensor, the levels are read in the order in which readings move through them, and what may be deleted is fetched at once.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use object_store::path::Path;
use tiertrack_query::Time;
use tiertrack_series::{Point, Ranges};

use super::tracks::Run;
use super::{Findings, Need, Scanner};
use crate::fleet::described_by;
use crate::leads::Leads;
use crate::names::{AHEAD, DAYS, HOURS, INCOMING, Name, name_of, owner, segment};
use crate::readings::{OrderSource, Source};
use crate::section::{Coverage, Section};
use crate::stays::{Ends, left_after};
use crate::store::{REQUESTS, unless_gone};
use crate::{Archive, Life, LoggedVersions, Result, Shortfall, StoredVersions, Subject, compute};

const HOUR: Time = 3_600_000;

pub(super) struct Planner<'a> {
    archive: &'a Archive,
    ends: &'a BTreeMap<String, Ends>,
    leads: Leads,
    stored: &'a StoredVersions,
    logged: RefCell<LoggedVersions>,
    /// Readings of the period were logged before this, unless they came late.
    logged_by: Time,
    period: Range<Time>,
    need: &'a dyn Fn(&Subject) -> Need,
    /// For each sensor in the fleet's history.
    needs: HashMap<&'a str, (&'a Arc<Life>, Need)>,
    /// Those of sensors that have been at several depots. They come last, so that a reading which is at two is given once.
    moved: RefCell<Vec<Job>>,
    findings: RefCell<Findings>,
}

/// A depot that may have sensors that are needed.
pub(super) struct Depot {
    segment: String,
    name: Arc<str>,
    /// The most that any of them needs.
    need: Need,
    /// When it got each of them, and when that was moved away.
    stays: BTreeSet<(Time, Option<Time>)>,
    sections: Vec<Opened>,
}

/// One depot's part of one object.
struct Opened {
    depot: Arc<str>,
    coverage: Coverage,
    blocks: Vec<Arc<Source>>,
}

/// One block to decode.
pub(super) struct Job {
    source: Arc<Source>,
    /// The log times of its section: after the first, and up to the second.
    logged: (Time, Time),
    /// In order.
    places: Vec<Place>,
}

/// One of a block's sensors.
pub(super) struct Place {
    place: usize,
    pub life: Arc<Life>,
    need: Need,
    /// No reading of this sensor that is yet to be decoded is earlier.
    pub horizon: Time,
}

impl<'a> Planner<'a> {
    pub async fn new(
        scanner: &'a Scanner,
        period: Range<Time>,
        need: &'a dyn Fn(&Subject) -> Need,
    ) -> Result<(Planner<'a>, Vec<Depot>)> {
        let (archive, mut needs, mut known) = (&scanner.archive, HashMap::new(), HashMap::new());
        let mut findings = Findings::default();
        for (name, life) in &scanner.lives {
            needs.insert(name.as_str(), (life, life.subjects.iter().map(|it| need(it)).max().unwrap_or(Need::Nothing)));
            let arrivals = scanner.arrivals.get(&segment(name));
            for subject in life.working() {
                let (own, of_depot) =
                    (need(subject), known.entry(&subject.depot).or_insert((Need::Nothing, BTreeSet::new())));
                let left = arrivals.and_then(|all| left_after(all, &segment(&subject.depot), subject.since));
                of_depot.0 = of_depot.0.max(own);
                if own > Need::Nothing {
                    of_depot.1.insert((subject.since, left));
                    findings.sensors.entry(subject.depot.clone()).or_default().insert(life.name.clone());
                }
            }
        }
        let mut depots = BTreeMap::from_iter(known.into_iter().map(|(name, (need, stays))| {
            (segment(name), Depot { name: name.clone(), need, stays, ..Depot::unknown(&segment(name)) })
        }));
        let (ends, moved, findings) = (&scanner.ends, RefCell::default(), findings.into());
        let mut newest = archive.objects(INCOMING).await?;
        let leads = archive.leads(vec![AHEAD.into()]).await?;
        let (stored, logged, logged_by) = (&scanner.versions, RefCell::default(), leads.log_time_of(period.end));
        let planner = Planner { archive, ends, leads, stored, logged, logged_by, period, need, needs, moved, findings };
        let is_needed = |depot: &str| depots.get(&segment(depot)).is_none_or(|it| it.need > Need::Nothing);
        newest.retain(|(_, name)| planner.may_matter(name, Need::Previous));
        for section in planner.open(&newest, true, &is_needed).await? {
            depots.entry(segment(&section.depot)).or_insert_with_key(|it| Depot::unknown(it)).sections.push(section);
        }
        for folder in [archive.folders(HOURS).await?, archive.folders(DAYS).await?].concat() {
            depots.entry(owner(&folder).into()).or_insert_with_key(|it| Depot::unknown(it));
        }
        let (needed, spared): (Vec<_>, Vec<_>) = depots.into_values().partition(|depot| depot.need > Need::Nothing);
        // A change that is missing may have given the wanted labels to a depot that seems to have none.
        let versions =
            archive.last_versions(spared.into_iter().map(|it| it.segment).collect(), &planner.period).await?;
        planner.logged.borrow_mut().extend(versions);
        Ok((planner, needed))
    }

    pub async fn plan(&self, Depot { segment, name, need, stays, mut sections }: Depot) -> Result<Vec<Job>> {
        let mut hours = self.archive.objects(Path::from_iter([HOURS, &segment])).await?;
        let last_logged = |objects: &[(_, Name)]| objects.iter().map(|it| *it.1.logged.end()).fold(-1, Time::max);
        let hours_reach = last_logged(&hours);
        hours.retain(|(_, name)| self.may_matter(name, need));
        sections.extend(self.open(&hours, true, &|_| true).await?);
        let mut others = self.archive.objects(Path::from_iter([DAYS, &segment])).await?;
        let days = Vec::from_iter(others.extract_if(.., |(_, name)| self.may_matter(name, Need::Readings)));
        sections.extend(self.open(&days, false, &|_| true).await?);

        let mut coverage = Coverage::default();
        sections.iter().for_each(|section| coverage.add(&section.coverage));
        let known_to = coverage.known_to().max(hours_reach).max(last_logged(&others));
        self.leads.date_faults(&segment, &mut coverage, &self.period, known_to);
        let date = self.leads.date_of(&segment, known_to);
        let due = self.due(&segment, &stays, date.unwrap_or(known_to));
        let shortfall = Shortfall::new(&coverage, &due, known_to, date);
        let name = sections.first().map_or(name, |section| section.depot.clone());
        self.findings.borrow_mut().read_to.insert(name.clone(), known_to);
        self.findings.borrow_mut().depots.insert(name, shortfall);

        let jobs = self.jobs(sections).filter(|job| job.source.block.first < self.period.end);
        let (mut jobs, earlier): (Vec<_>, Vec<_>) = jobs.partition(|job| job.source.block.last >= self.period.start);
        jobs.iter().for_each(|job| job.note(&mut self.findings.borrow_mut()));
        others.retain(|(_, name)| self.may_matter(name, need));
        jobs.extend(self.lead_in(&jobs, earlier, others).await?);
        for Job { source, logged, places } in &mut jobs {
            let places = Vec::from_iter(places.extract_if(.., |place| place.life.has_moved()));
            self.moved.borrow_mut().extend((!places.is_empty()).then(|| Job {
                source: source.clone(),
                logged: *logged,
                places,
            }));
        }
        Ok(self.in_order(jobs))
    }

    /// Call after every depot's plan has been made.
    pub fn plan_for_moved(&self) -> Vec<Job> {
        self.in_order(self.moved.take())
    }

    pub fn findings(self) -> Findings {
        Findings { unlabelled: self.stored.lack(&self.logged.into_inner()), ..self.findings.into_inner() }
    }

    /// The log times of the period at which a depot may have taken readings in any of these stays.
    fn due(&self, depot: &str, stays: &BTreeSet<(Time, Option<Time>)>, known_to: Time) -> Ranges {
        let none = Ends::default();
        let ends = self.ends.get(depot).unwrap_or(&none);
        let stays = stays.iter().map(|&(came, left)| {
            let released = left.map_or(Time::MAX, |left| ends.of_stay(left, known_to));
            (came - 1, released.min(ends.closed_after(came, known_to)))
        });
        Ranges::from_iter(stays).within(&Ranges::of(self.period.start - 1, self.period.end - 1))
    }

    fn may_matter(&self, name: &Name, need: Need) -> bool {
        let touches = |times: &RangeInclusive<Time>, end| *times.start() < end && *times.end() >= self.period.start;
        touches(&name.read, self.period.end)
            || touches(&name.logged, self.logged_by)
            || need == Need::Previous && (1..self.period.start).contains(name.read.end())
    }

    async fn open(
        &self,
        objects: &[(ObjectMeta, Name)],
        may_vanish: bool,
        is_needed: &dyn Fn(&str) -> bool,
    ) -> Result<Vec<Opened>> {
        let open = async |meta: &ObjectMeta| {
            let is_read = |section: &Section| is_needed(&section.depot) && !section.blocks.is_empty();
            let ((mut sections, mut bytes), path) = (self.archive.checked_index(meta, is_read).await?, &meta.location);
            sections.iter().for_each(|section| self.logged.borrow_mut().add_section(section, &self.period));
            sections.retain(|section| !section.is_forged && is_needed(&section.depot));
            if may_vanish && !sections.is_empty() && (bytes.len() as u64) < meta.size {
                bytes = self.archive.get_bytes(path).await?;
            }
            let whole = may_vanish.then_some(&bytes);
            Ok(Vec::from_iter(sections.into_iter().map(|section| {
                let depot = Arc::<str>::from(section.depot);
                let order = section.order.map(|order| {
                    let bytes = whole.and_then(|whole| order.part.within(whole));
                    Arc::new(OrderSource { path: path.clone(), depot: depot.clone(), order, bytes })
                });
                let blocks = section.blocks.into_iter().enumerate().map(|(place, block)| {
                    let order = order.as_ref().map(|source| (source.clone(), source.order.keys[place].clone()));
                    let bytes = whole.and_then(|whole| block.part.within(whole));
                    Arc::new(Source { path: path.clone(), depot: depot.clone(), block, bytes, order })
                });
                Opened { blocks: blocks.collect(), depot, coverage: section.coverage }
            })))
        };
        let opened = stream::iter(objects).map(|(meta, _)| open(meta)).buffered(REQUESTS);
        opened.map(|it| if may_vanish { unless_gone(it).map(Option::unwrap_or_default) } else { it }).try_concat().await
    }

    /// For each block that has a sensor that is needed.
    fn jobs(&self, sections: Vec<Opened>) -> impl Iterator<Item = Job> {
        let of_block = |source: Arc<Source>, logged| {
            let places = source.block.sensors.iter().enumerate().map(|(place, name)| {
                let (life, need) = self.needs.get(name.as_str()).map(|it| (it.0.clone(), it.1)).unwrap_or_else(|| {
                    let life = Life::unknown(name);
                    let need = (self.need)(&life.without_labels(&source.depot));
                    (life.into(), need)
                });
                Place { place, life, need, horizon: Time::MAX }
            });
            Job { places: places.filter(|place| place.need > Need::Nothing).collect(), source, logged }
        };
        let jobs = sections.into_iter().flat_map(move |Opened { coverage, blocks, .. }| {
            let logged = coverage.all().span().unwrap_or_default();
            blocks.into_iter().map(move |source| of_block(source, logged))
        });
        jobs.filter(|job| !job.places.is_empty())
    }

    /// The blocks that may have the last reading before the period of a sensor in `jobs` that needs it. They are among `earlier`, or in the
    /// `unopened` objects. A block's times are those of all its sensors, so it shows only that each has a reading as new as its first.
    async fn lead_in(
        &self,
        jobs: &[Job],
        mut earlier: Vec<Job>,
        mut unopened: Vec<(ObjectMeta, Name)>,
    ) -> Result<Vec<Job>> {
        let places = jobs.iter().flat_map(|job| &job.places).filter(|place| place.need == Need::Previous);
        let mut as_new_as: HashMap<_, _> = places.map(|place| (&*place.life.name, Time::MIN)).collect();
        unopened.sort_by_key(|(_, name)| *name.read.end());
        let mut seen = 0;
        for at_once in (0..).map(|round| 1 << u32::min(round, REQUESTS.ilog2())) {
            for job in &earlier[std::mem::replace(&mut seen, earlier.len())..] {
                for place in &job.places {
                    as_new_as
                        .get_mut(&*place.life.name)
                        .into_iter()
                        .for_each(|it| *it = job.source.block.first.max(*it));
                }
            }
            let oldest = as_new_as.values().copied().min().unwrap_or(Time::MAX);
            let useless = unopened.partition_point(|(_, name)| *name.read.end() < oldest);
            let next = unopened.split_off(useless.max(unopened.len().saturating_sub(at_once)));
            if next.is_empty() {
                break;
            }
            earlier.extend(self.jobs(self.open(&next, false, &|_| true).await?));
        }
        for Job { source, places, .. } in &mut earlier {
            places.retain(|place| as_new_as.get(&*place.life.name).is_some_and(|&time| time <= source.block.last));
        }
        Ok(earlier)
    }

    /// By the hour that they begin near, and then as they were logged. So a section's blocks stay together, unless one has late readings.
    fn in_order(&self, mut jobs: Vec<Job>) -> Vec<Job> {
        jobs.retain(|job| !job.places.is_empty());
        jobs.sort_by_key(|job| ((job.source.block.first.max(self.period.start) + HOUR / 2) / HOUR, job.logged));
        let mut horizons = HashMap::new();
        for Job { source, places, .. } in jobs.iter_mut().rev() {
            for place in places.iter_mut().rev() {
                let horizon = horizons.entry(place.life.name.clone()).or_insert(Time::MAX);
                (place.horizon, *horizon) = (*horizon, source.block.first.min(*horizon));
            }
        }
        jobs
    }
}

impl Depot {
    /// One that the fleet's history lacks.
    fn unknown(segment: &str) -> Depot {
        let (name, stays) = (name_of(segment).as_deref().unwrap_or(segment).into(), [(0, None)].into());
        Depot { segment: segment.into(), name, need: Need::Previous, stays, sections: Vec::new() }
    }
}

impl Job {
    /// Which of a sensor's descriptions was in force at a log time.
    fn described_at(&self, place: &Place, logged_at: Time) -> Option<usize> {
        let order = self.source.order.as_ref();
        let fleet = order.and_then(|(from, _)| from.order.fleets.at(logged_at)).zip(Some(logged_at));
        described_by(&place.life.descriptions, &self.source.depot, order.map(|it| it.1.numbers[place.place]), fleet)
    }

    fn note(&self, findings: &mut Findings) {
        findings.is_migrated |= self.source.order.is_none();
        let unknown = self.places.iter().filter(|place| self.described_at(place, self.logged.1).is_none());
        findings.undescribed.extend(unknown.map(|place| place.life.name.clone()));
    }

    /// Whether a sensor's description changed within the section, and its number did not. It does when a column is dropped.
    fn changes(&self, place: &Place) -> bool {
        self.described_at(place, self.logged.0 + 1) != self.described_at(place, self.logged.1)
    }

    pub async fn decode(self, archive: Archive) -> Result<Vec<(Place, Vec<Run>)>> {
        let Source { path, block, bytes, order, .. } = &*self.source;
        let bytes = archive.get_part(path, &block.part, bytes).await?;
        let outlines = match order.as_ref().filter(|_| self.places.iter().any(|place| self.changes(place))) {
            Some((from, _)) => archive.get_part(path, &from.order.part, &from.bytes).await?,
            None => Default::default(),
        };
        compute(move || {
            let Source { path, block, order, .. } = &*self.source;
            let mut stored = vec![Vec::new(); self.places[self.places.len() - 1].place + 1];
            for run in block.decode(path, &bytes, order.is_none())? {
                let (place, points) = run?;
                let Some(runs) = stored.get_mut(place) else { break };
                runs.push(points);
            }
            let runs = self.places.iter().map(|it| self.labelled(it, std::mem::take(&mut stored[it.place]), &outlines));
            let runs = runs.collect::<Result<Vec<_>>>()?;
            Ok(self.places.into_iter().zip(runs).collect())
        })
        .await
    }

    /// `stored` has a sensor's readings as they were logged.
    fn labelled(&self, place: &Place, stored: Vec<Vec<Point>>, outlines: &[u8]) -> Result<Vec<Run>> {
        let run = |described: Option<usize>, mut points: Vec<Point>| {
            if !points.is_sorted_by(|a, b| a.time < b.time) {
                points.sort();
                points.dedup();
            }
            let unknown = || place.life.without_labels(&self.source.depot).into();
            (described.map_or_else(unknown, |it| place.life.subjects[it].clone()), points)
        };
        let Some((from, keys)) = self.source.order.as_ref().filter(|_| self.changes(place)) else {
            return Ok(stored.into_iter().map(|points| run(self.described_at(place, self.logged.1), points)).collect());
        };
        let points = stored.concat();
        let times = from.log_times(outlines, (keys, place.place), points.len())?;
        let all = Vec::from_iter(
            points.into_iter().zip(times).map(|(point, (time, _))| (self.described_at(place, time), point)),
        );
        Ok(all
            .chunk_by(|a, b| a.0 == b.0)
            .map(|alike| run(alike[0].0, alike.iter().map(|it| it.1).collect()))
            .collect())
    }
}
