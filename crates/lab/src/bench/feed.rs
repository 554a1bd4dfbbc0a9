//! The record of what one depot was sent. It holds no values: the seed gives them again.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::client::Api;
use super::gateway::{Gateway, Part};
use super::workload::Workload;
use tiertrack_check::archive::Holdings;
use tiertrack_check::corrections::Step;
use tiertrack_check::fleet::Fleet;
use tiertrack_check::losses::Damage;
use tiertrack_check::record::{Timeline, Watched};
use tiertrack_check::sent::{Batch, Line, Loss, Reading, Sent};
use tiertrack_check::violation::{Kind, Violations};
use tiertrack_check::{LOG_TIME_SLACK, Ms};

/// How much is sent again to a depot whose disk was emptied, unless that is everything.
const RESENT_SECONDS: u32 = 30;

/// What one depot acknowledged. Its feeder holds the lock on it for as long as a batch is in doubt, unless the depot is refusing it.
#[derive(Default, Serialize, Deserialize)]
pub struct Feed {
    pub gateway: Gateway,
    pub posts: Vec<Post>,
    /// The fleet of the depot's newest receipt. Readings are sent under the names that they have in it.
    pub step: Step,
    /// The step that named the readings of each second.
    pub named_by: Vec<Step>,
    /// The number of posts and the next second when the disk was copied.
    copied: Option<(usize, u32)>,
    pub losses: Vec<Loss>,
    /// A copy of the depot that is sent whatever the depot is.
    #[serde(skip)]
    pub clone: Option<Api>,
    pub was_cloned: bool,
    /// Each acknowledged reading's sensor and time, if the trace itself has repeats.
    #[serde(skip)]
    pub acknowledged: HashSet<(usize, Ms)>,
    /// These three are as in [`Sent`].
    pub damage: Option<Damage>,
    pub trimmed_to: Option<Ms>,
    pub log: Option<Vec<Line>>,
    pub last_logged_at: Option<Ms>,
    pub violations: Violations,
    pub mistimed: Vec<(Ms, Ms)>,
    /// Batches that took over a second. More than the faults explain means that the machine could not bear the run.
    pub slow_batches: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Post {
    pub part: Part,
    /// `logged_at`, counted from the time of its first second so that it packs small.
    pub logged_after: Option<Ms>,
    /// Each by its sensor and time.
    pub rejected: Vec<(usize, Ms)>,
    /// The fleet that it was logged under.
    pub step: Step,
    pub has_pending: bool,
}

impl Feed {
    pub fn disk_copied(&mut self) {
        self.copied = Some((self.posts.len(), self.gateway.next_second));
    }

    /// The disk is to be replaced by its copy if one was taken, or else emptied.
    pub fn disk_lost(&mut self, at: Ms) {
        let (copied, second) =
            self.copied.take().unwrap_or((0, self.gateway.next_second.saturating_sub(RESENT_SECONDS)));
        self.losses.push(Loss { at, batches: self.posts.len(), copied });
        self.gateway.send_again_from(second);
    }

    /// Whether another disk than the present one has had its readings.
    pub fn has_had_another_disk(&self) -> bool {
        !self.losses.is_empty() || self.was_cloned
    }

    /// Whether the receipts may not say when each reading counts, and the depot's whole log has not been read.
    pub fn lacks_log(&self, fleet: &Fleet, depot: usize) -> bool {
        let is_needed = self.has_had_another_disk()
            || self.damage.is_some()
            || self.posts.iter().any(|post| post.has_pending)
            || fleet.depots[depot].sensors.iter().any(|&sensor| fleet.is_moved(sensor));
        is_needed && self.log.is_none()
    }

    /// The record with its readings filled in again.
    pub fn replay(&self, workload: &Workload, depot: usize) -> Sent {
        let (mut trace, fleet) = (workload.trace(depot), &workload.fleet);
        let seconds = Vec::from_iter((0..self.gateway.next_second).map(|second| trace.readings(second..second + 1)));
        let fill = |post: &Post| {
            let logged_at = post.logged_after.map(|after| workload.time_of(depot, post.part.seconds.start) + after);
            let mut batch = Batch { logged_at, step: post.step, has_pending: post.has_pending, ..Batch::default() };
            for second in post.part.seconds.clone().map(|second| second as usize) {
                for reading in seconds[second].iter().filter(|it| post.part.has(it.sensor)) {
                    let [named, relabelled] =
                        [self.named_by[second], post.step].map(|it| fleet.fed_by(reading.sensor, it));
                    let sensor = if fleet.is_moved(named) { named } else { relabelled };
                    if !post.rejected.contains(&(named, reading.time)) {
                        batch.taken.push(Reading { sensor, ..*reading });
                    } else if fleet.sensors[sensor].steps.contains(&post.step) {
                        batch.rejected.push(Reading { sensor, ..*reading });
                    }
                }
            }
            batch
        };
        Sent {
            batches: self.posts.iter().map(fill).collect(),
            losses: self.losses.clone(),
            damage: self.damage,
            trimmed_to: self.trimmed_to,
            log: self.log.clone(),
            violations: self.violations.clone(),
            mistimed: self.mistimed.clone(),
            inferred: false,
            archived: None,
        }
    }
}

/// Without a log that it needs, the checker's own truth is cut short, and its verdict would mean nothing. A depot that gave none fails the
/// run, and what the archive has of it is held to its receipts instead, so that the rest can be judged.
pub fn demand_logs(
    feeds: &mut BTreeMap<usize, Feed>,
    fleet: &Fleet,
    archived: impl Fn(usize) -> Option<Holdings>,
    watched: &Watched,
    found: &mut Violations,
) -> Result<()> {
    for (&depot, feed) in feeds.iter_mut().filter(|(depot, feed)| feed.lacks_log(fleet, **depot)) {
        let name = &fleet.depots[depot].name;
        feed.log = archived(depot).and_then(|holdings| as_log(fleet, &holdings));
        ensure!(feed.log.is_some(), "the record cannot be judged, since it lacks the log of {name}");
        found.add(Kind::Progress, watched.end, || format!("{name} did not give its log, so the archive's stands in"));
    }
    // A log is read as the load ends. What hubs held of a lost disk may be logged again after that, if its depot is far behind.
    // But whatever had counted by then must be in the log itself.
    for (&depot, log) in feeds.iter_mut().filter_map(|(depot, feed)| Some((depot, feed.log.as_mut()?))) {
        let covered_to = watched.depots[depot].source_at(watched.end).and_then(|source| source.covered_to);
        let read_to = log.last().map(|line| line.logged_at).max(covered_to);
        let later = archived(depot).and_then(|holdings| as_log(fleet, &holdings));
        log.extend(later.into_iter().flatten().filter(|line| Some(line.logged_at) > read_to));
    }
    Ok(())
}

fn as_log(fleet: &Fleet, Holdings { sensors, log_times }: &Holdings) -> Option<Vec<Line>> {
    let points = sensors.iter().flat_map(|(name, points)| points.iter().map(move |&point| (name, point)));
    let line = |(name, (time, value)): (&String, (Ms, i64))| {
        let logged_at = *log_times.get(name)?.get(&time)?;
        Some(Line { logged_at, name: fleet.sensor(name)?, time, value: value as f64 / 1000.0 })
    };
    let mut log: Vec<_> = points.map(line).collect::<Option<_>>()?;
    log.sort_by_key(|line| (line.logged_at, line.time));
    Some(log)
}

/// Stands in for the record of a depot whose machine was lost. The seed gives its readings, and each second's are taken
/// to have been logged just in time for the first count that included them, unless that was before they were read.
pub fn infer(workload: &Workload, depot: usize, shown: &Timeline) -> Sent {
    let mut counts: Vec<_> =
        shown.sightings.iter().map(|seen| (seen.source.readings, seen.source.covered_to)).collect();
    counts.sort_unstable();
    let (mut trace, mut batches, mut total) = (workload.trace(depot), Vec::new(), 0);
    for second in 0..(workload.plan.length() / 1000) as u32 {
        let taken = trace.readings(second..second + 1);
        total += taken.len() as u64;
        let Some(&(_, logged_at)) = counts.get(counts.partition_point(|count| count.0 < total)) else { break };
        if logged_at < Some(workload.time_of(depot, second) - LOG_TIME_SLACK) {
            break;
        }
        batches.push(Batch { logged_at, taken, ..Batch::default() });
    }
    Sent { batches, inferred: true, ..Sent::default() }
}

#[cfg(test)]
mod tests {
    use tiertrack::workload::generate::Shape;
    use tiertrack_check::record::{Sighting, Source};

    use super::*;

    #[test]
    fn a_record_that_lacks_the_log_of_a_wiped_depot_is_refused_unless_the_archive_stands_in() {
        let dir = tempfile::tempdir().unwrap();
        Shape::new(1, 1).write(dir.path()).unwrap();
        let fleet = Fleet::load(dir.path()).unwrap();
        let mut feeds = BTreeMap::from([0, 1].map(|depot| (depot, Feed::default())));
        let mut found = Violations::default();
        let mut watched =
            Watched { end: 10_000, depots: vec![Timeline::default(), Timeline::default()], ..Watched::default() };
        demand_logs(&mut feeds, &fleet, |_| None, &watched, &mut found).unwrap();

        feeds.get_mut(&1).unwrap().disk_lost(5000);
        let refusal = demand_logs(&mut feeds, &fleet, |_| None, &watched, &mut found).unwrap_err().to_string();
        assert!(refusal.ends_with(&format!("lacks the log of {}", fleet.depots[1].name)), "{refusal}");

        let name = fleet.sensors[fleet.depots[1].sensors[0]].name().to_owned();
        let sensors = vec![(name.clone(), vec![(1000, 4250), (2000, 500)])];
        let log_times = [(name, [(1000, 9000), (2000, 2010)].into())].into();
        let holdings = Holdings { sensors, log_times };
        demand_logs(&mut feeds, &fleet, |_| Some(holdings.clone()), &watched, &mut found).unwrap();
        let log = feeds[&1].log.iter().flatten().map(|line| (line.logged_at, line.time, line.value));
        assert_eq!(Vec::from_iter(log), [(2010, 2000, 0.5), (9000, 1000, 4.25)]);
        assert!(found.to_string().contains("did not give its log"), "{found}");

        feeds.get_mut(&1).unwrap().log.as_mut().unwrap().pop();
        demand_logs(&mut feeds, &fleet, |_| Some(holdings.clone()), &watched, &mut found).unwrap();
        assert_eq!(feeds[&1].log.as_ref().unwrap().len(), 2, "what was logged after the log was read is left out");

        let source = Source { covered_to: Some(9000), ..Source::default() };
        let seen = Sighting { source, first: 9500, last: 9500, from: 9500, until: 9500, received: [9500; 2] };
        watched.depots[1].sightings.push(seen);
        feeds.get_mut(&1).unwrap().log.as_mut().unwrap().pop();
        demand_logs(&mut feeds, &fleet, |_| Some(holdings.clone()), &watched, &mut found).unwrap();
        assert_eq!(feeds[&1].log.as_ref().unwrap().len(), 1, "the archive hides that the log lacks what had counted");
    }
}
