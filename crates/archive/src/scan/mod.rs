//! Reading a whole fleet's readings over a period: each once, in order for each sensor, and with the labels that it was logged under.
//!
//! It goes depot by depot. First it reads a depot's indexes, which say in which blocks each sensor is and how early each block begins. Then it
//! decodes those blocks, each once and on every core. A sensor's readings are given out as soon as no later block could have an earlier one. So
//! it holds a few blocks at a time, however long the period is.

mod plan;
mod tracks;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use tiertrack_query::{Time, Version};
use tiertrack_series::Point;

use self::plan::{Job, Planner};
use self::tracks::Track;
use crate::names::MOVES;
use crate::stays::{Arrivals, ENDS, Ends};
use crate::{Archive, Error, Life, Result, Shortfall, StoredVersions, Subject, Unlabelled};

/// Readings that are given out at once, for each core.
const WAVE: usize = 150_000;
const DEPOTS_AHEAD: usize = 16;

pub struct Scanner {
    archive: Archive,
    lives: HashMap<String, Arc<Life>>,
    versions: StoredVersions,
    arrivals: Arrivals,
    ends: BTreeMap<String, Ends>,
}

/// What a scan must find of a sensor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    Nothing,
    Readings,
    /// And the last one before the period, however old.
    Previous,
}

/// Consecutive readings of one sensor under one set of labels. There is at least one.
pub struct Stretch {
    pub subject: Arc<Subject>,
    /// The reading before them in their stay. At the period's start, it is known only if that was the [`Need`].
    pub previous: Option<Point>,
    /// What that was logged under, if it is other labels than these.
    pub previous_subject: Option<Arc<Subject>>,
    pub points: Vec<Point>,
}

/// What a scan has learnt besides the readings.
#[derive(Debug, Default)]
pub struct Findings {
    pub readings: u64,
    pub depots: BTreeMap<Arc<str>, Shortfall>,
    /// By depot, the sensors that were needed there.
    pub sensors: BTreeMap<Arc<str>, BTreeSet<Arc<str>>>,
    /// An older release archived some of the readings, so they have the labels of the migration.
    pub is_migrated: bool,
    /// Sensors that the fleet's history lacks. Their labels are empty.
    pub undescribed: BTreeSet<Arc<str>>,
    pub unlabelled: Unlabelled,
    /// By depot, the log time up to which the scan had its log.
    pub read_to: BTreeMap<Arc<str>, Time>,
    /// The newest version of the fleet that it knew.
    pub fleet: Option<Version>,
}

impl Archive {
    pub async fn scanner(&self) -> Result<Scanner> {
        self.check_folder().await?;
        let versions = self.stored_versions().await?;
        let lives = self.fleet_history(|_| true).await?.into_iter().map(|(name, life)| (name, life.into())).collect();
        let (arrivals, ends) =
            (self.arrivals(vec![MOVES.into()]).await?, self.ends(ENDS.map(Into::into).into()).await?);
        Ok(Scanner { archive: self.clone(), lives, versions, arrivals, ends })
    }
}

impl Scanner {
    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    pub fn knows_no_sensor(&self) -> bool {
        self.lives.is_empty()
    }

    /// What the fleet has made of a sensor since it was this subject, in order.
    pub fn eras_from(&self, subject: &Subject) -> impl Iterator<Item = &Subject> {
        let life = self.lives.get(&*subject.sensor).into_iter();
        life.flat_map(|life| life.eras.iter().map(|era| &*life.subjects[era.subject]))
            .filter(|it| it.since >= subject.since)
    }

    /// Every label that the fleet has ever had, in order. Of two whose names differ only in case, it has one.
    pub fn labels(&self) -> Vec<String> {
        let subjects = self.lives.values().flat_map(|life| &life.subjects);
        let sets: HashMap<_, _> = subjects.map(|it| (Arc::as_ptr(&it.labels), &it.labels)).collect();
        let names = BTreeSet::from_iter(sets.values().flat_map(|labels| labels.keys()));
        BTreeMap::from_iter(names.into_iter().map(|name| (name.to_ascii_lowercase(), name.clone())))
            .into_values()
            .collect()
    }

    /// Shows `visit` the readings of every sensor that is needed under any of its labels, and the fraction of the work that is done. It fails
    /// if an object that might hold some is damaged.
    pub async fn scan<E: From<Error>>(
        &self,
        period: Range<Time>,
        need: impl Fn(&Subject) -> Need,
        mut visit: impl FnMut(Vec<Stretch>, f64) -> std::result::Result<(), E>,
    ) -> std::result::Result<Findings, E> {
        let (planner, depots) = Planner::new(self, period.clone(), &need).await?;
        let (cores, mut readings) = (std::thread::available_parallelism().map_or(1, usize::from), 0);
        {
            let count = depots.len() as f64;
            let plans = stream::iter(depots).map(|depot| planner.plan(depot)).buffered(DEPOTS_AHEAD);
            let plans = plans.chain(stream::once(async { Ok(planner.plan_for_moved()) }));
            let jobs = plans.enumerate().map(|(done, jobs)| {
                let with_progress = |jobs: Vec<Job>| {
                    let (size, jobs) = (jobs.len() as f64, jobs.into_iter().zip(1..));
                    stream::iter(jobs.map(move |(job, at)| Ok((job, (done as f64 + f64::from(at) / size) / count))))
                };
                jobs.map(with_progress)
            });
            // As tasks, they go on while `visit` has this thread.
            let decoded = jobs.try_flatten().map_ok(|(job, progress): (Job, f64)| {
                let task = tokio::spawn(job.decode(self.archive.clone()));
                async move {
                    Ok::<_, Error>((
                        task.await.unwrap_or_else(|it| std::panic::resume_unwind(it.into_panic()))?,
                        progress,
                    ))
                }
            });
            let mut decoded = pin!(decoded.try_buffered(cores));
            let (mut tracks, mut wave, mut size) = (HashMap::<Arc<str>, Track>::new(), Vec::new(), 0);
            while let Some((sensors, progress)) = decoded.try_next().await? {
                let earlier = wave.len();
                for (place, runs) in sensors {
                    let mut track = tracks.remove(&place.life.name).unwrap_or_default();
                    track.take(runs, place.horizon, &period, &mut wave);
                    tracks.extend((place.horizon < Time::MAX).then(|| (place.life.name.clone(), track)));
                }
                size += wave[earlier..].iter().map(|it: &Stretch| it.points.len()).sum::<usize>();
                if size >= WAVE * cores || wave.len() >= WAVE {
                    readings += std::mem::take(&mut size);
                    visit(std::mem::take(&mut wave), progress.min(1.0))?;
                }
            }
            readings += size;
            visit(wave, 1.0)?;
        }
        Ok(Findings { readings: readings as u64, fleet: self.versions.newest(), ..planner.findings() })
    }
}
