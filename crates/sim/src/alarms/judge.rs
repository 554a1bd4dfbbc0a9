//! Which alarms must be raised and which must not, from the words of the manual. It takes the answers as true, since they have judges of their own.
//!
//! "`breached`: the whole interval is past the limit. `possibly_breached`: any of it is." "Every window is judged, however late it is filled in."
//! A sliding row that reads `elapsed` is "`possibly_breached` at once, and `breached` once it has been past a limit for 60 s".
//! "Only current data" clears one, and the row must be inside its limit for 5 s. Too few readings are "not raised at all unless the row had a sensor".

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use tiertrack_protocol::answers::{Answer, Answers, Row, Source};
use tiertrack_query::{Millis, QueryId, Time};
use tiertrack_root::{Episode, RowName, Side, State, Trouble, Verdicts};

use super::Limits;
use crate::clock::Instant;
use crate::oracle::Oracle;
use crate::plan::Plan;
use crate::question::{Aggregate, Question};

/// The manual's waits: for a stale depot or a silent sensor, for a stale row, and for what has never reported or late readings could undo.
const NODE_WAIT: Millis = 5000;
const ROW_WAIT: Millis = 10_000;
const LONG_WAIT: Millis = 60_000;
/// Some rounds, and an election.
const SLACK: Millis = 10_000;
/// What each further election may cost a wait, beside the time in which nobody leads.
const LOST_TO_AN_ELECTION: Millis = 2000;
const INSIDE_FOR: Millis = 5000;
/// The 5 s that a new sensor is given, and a round or two.
const WARM_UP: Millis = 10_000;
/// Rounds that are further apart than this, by either clock, show nothing of the time between.
const LONGEST_GAP: Millis = 5000;

type Group = BTreeMap<String, String>;

pub struct Scene<'a> {
    pub at: Instant,
    pub answers: &'a Answers,
    pub state: &'a State,
    pub oracle: &'a Oracle,
    pub plan: &'a Plan,
}

/// A query that has limits.
struct Watched<'a> {
    answer: &'a Answer,
    question: &'a Question,
    limits: Limits,
    /// The groups that have a sensor in the fleet.
    working: BTreeSet<Group>,
}

impl<'a> Scene<'a> {
    fn watched(&self) -> BTreeMap<&'a str, Watched<'a>> {
        let roster = self.oracle.roster_at_roots();
        let watch = |answer: &'a Answer| {
            let (question, &limits) = (self.oracle.question(&answer.query), self.plan.limits.get(&answer.query)?);
            let sensors = roster.working_depots().flat_map(|depot| &roster.depots[depot].sensors);
            let groups = sensors.filter(|it| !it.retired).filter_map(|it| question.group_of(&it.labels));
            let named = |texts| question.group_by.iter().map(|column| column.name().to_owned()).zip(texts).collect();
            let watched = Watched { answer, question, limits, working: groups.map(named).collect() };
            question.ranking.is_none().then_some((answer.query.as_str(), watched))
        };
        self.answers.answers.iter().filter_map(watch).collect()
    }

    /// Whether a row has the whole window of a depot that had a sensor in it by its end.
    fn is_finished_somewhere(&self, query: &Watched, row: &Row, end: Time) -> bool {
        let texts = Vec::from_iter(query.question.group_by.iter().map(|column| row.group[column.name()].clone()));
        let mut listed = self.answers.sources.iter().chain(&self.answers.retired);
        listed.any(|source| {
            let depot: usize = source.depot[1..].parse().expect("it is named by its number");
            let mut sensors = self.oracle.roster_at_roots().depots[depot].sensors.iter().enumerate();
            row.coverage.get(source.depot.as_str()).copied().unwrap_or(source.covered_to) >= Some(end)
                && sensors.any(|(number, sensor)| {
                    query.question.group_of(&sensor.labels).as_ref() == Some(&texts)
                        && self.oracle.added_at((depot, number)) < Some(end)
                })
        })
    }

    fn source(&self, depot: &str) -> Option<&Source> {
        self.answers.sources.iter().find(|it| it.depot == depot)
    }
}

impl Watched<'_> {
    fn tumbles(&self) -> bool {
        self.question.every.is_some() && self.question.over.is_none()
    }

    /// Oldest first.
    fn rows(&self, group: &Group) -> impl DoubleEndedIterator<Item = &Row> {
        self.answer.rows.iter().filter(move |row| *row.group == *group)
    }

    /// That `limit`, or either.
    fn is_past(&self, row: &Row, certainly: bool, limit: Option<Side>) -> bool {
        let (low, high) = (row.low.unwrap_or(f64::MIN), row.high.unwrap_or(f64::MAX));
        let (least, most) = if certainly { (low, high) } else { (high, low) };
        let above = self.limits.above.filter(|_| limit != Some(Side::Below));
        let below = self.limits.below.filter(|_| limit != Some(Side::Above));
        row.value.is_some() && (above.is_some_and(|it| least > it) || below.is_some_and(|it| most < it))
    }

    /// Whether more readings could bring it back inside its limits. It says so only of the plainer aggregates.
    fn may_be_undone(&self, row: &Row) -> bool {
        match self.question.aggregate {
            Aggregate::Avg | Aggregate::Share(_) | Aggregate::Percentile(_) | Aggregate::Kinetic => true,
            Aggregate::Count | Aggregate::Max => !self.is_past(row, false, Some(Side::Above)),
            Aggregate::Min => !self.is_past(row, false, Some(Side::Below)),
            _ => false,
        }
    }

    /// The alarms that a row which does not tumble calls for. With two limits there is one for either, which the alarm of each will do for.
    fn troubles(&self, row: &Row) -> Vec<Trouble> {
        let name = |limit| RowName { query: self.answer.query.clone(), group: (*row.group).clone(), limit };
        let sides = self.limits.above.and(self.limits.below).map(|_| [Some(Side::Above), Some(Side::Below)]);
        let certain = sides.into_iter().flatten().chain([None]).filter(|&limit| self.is_past(row, true, limit));
        let possible = self.is_past(row, false, None).then(|| Trouble::PossiblyBreached(name(None)));
        certain.map(|limit| Trouble::Breached(name(limit))).chain(possible).collect()
    }

    fn wait_of(&self, trouble: &Trouble) -> Millis {
        let sql = || self.question.text().sql;
        let may_be_undone = matches!(trouble, Trouble::Breached(_))
            && self.question.over.is_some()
            && ["previous", "elapsed"].iter().any(|column| sql().contains(column));
        if may_be_undone { LONG_WAIT } else { ROW_WAIT }
    }

    fn end_of(&self, row: &Row) -> Option<Time> {
        row.window_end.or(Some(row.window? + self.question.every?))
    }
}

fn breach_of(trouble: &Trouble) -> Option<(&RowName, bool)> {
    match trouble {
        Trouble::Breached(row) => Some((row, true)),
        Trouble::PossiblyBreached(row) => Some((row, false)),
        _ => None,
    }
}

/// A stretch of rounds in all of which a group had a sensor and had been reported on, or in all of which it had no sensor.
struct Stretch {
    is_present: bool,
    from: Time,
    to: Time,
    /// The critical alarms that it raised.
    raised: BTreeSet<Trouble>,
}

#[derive(Default)]
pub struct Judge {
    /// The last round's instant and time.
    last: (Instant, Time),
    /// The first round of each leader, and how long there had been none.
    elections: Vec<(Instant, Millis)>,
    coverage: BTreeMap<String, Option<Time>>,
    stretches: BTreeMap<(QueryId, Group), Vec<Stretch>>,
    /// Since when each trouble has been seen in every round, with no alarm, and the longest that it has had to wait.
    unraised: BTreeMap<Trouble, (Instant, Millis)>,
    /// In these rounds, when each row that does not tumble was last past a limit, and last not certainly past any.
    past_at: BTreeMap<Trouble, Instant>,
    inside_at: BTreeMap<(String, Group), Instant>,
    /// Of rows.
    raised: u64,
    cleared: u64,
    late_windows: u64,
}

impl Judge {
    /// Call before the first round of a new leader.
    pub fn note_election(&mut self, at: Instant) {
        self.elections.push((at, at - self.last.0));
    }

    pub fn check_round(&mut self, verdicts: &Verdicts, scene: &Scene) -> Result<()> {
        let (watched, time) = (scene.watched(), scene.answers.time);
        let last = std::mem::replace(&mut self.last, (scene.at, time));
        let coverage = scene.answers.sources.iter().map(|it| (it.depot.to_string(), it.covered_to));
        let before = std::mem::replace(&mut self.coverage, coverage.collect());
        // In an epoch coverage goes back, and the roots forget when depots first reported after their backup.
        if time < last.1 || self.coverage.iter().any(|(depot, to)| before.get(depot).is_some_and(|it| to < it)) {
            self.stretches.clear();
        }
        let follows_on = scene.at - last.0 <= LONGEST_GAP && (0..=LONGEST_GAP).contains(&(time - last.1));
        watched.values().for_each(|query| self.follow_groups(query, time, follows_on));
        self.follow_rows(&watched, scene.at, follows_on);
        self.check_raised(verdicts, &watched, scene)?;
        self.check_windows(verdicts, &watched, scene)?;
        self.check_cleared(verdicts, &watched, scene)?;
        self.check_none_is_missed(&watched, scene, follows_on)
    }

    fn follow_groups(&mut self, query: &Watched, time: Time, follows_on: bool) {
        for row in BTreeMap::from_iter(query.answer.rows.iter().map(|row| (&row.group, row))).into_values() {
            let is_present = query.working.contains(&*row.group);
            let stretches = self.stretches.entry((query.answer.id, (*row.group).clone())).or_default();
            match stretches.last_mut().filter(|it| it.is_present == is_present && it.to >= time - LONGEST_GAP) {
                _ if is_present && row.covered_to.is_none() => {}
                Some(stretch) if follows_on => stretch.to = time,
                _ => stretches.push(Stretch { is_present, from: time, to: time, raised: BTreeSet::new() }),
            }
        }
    }

    fn follow_rows(&mut self, watched: &BTreeMap<&str, Watched>, at: Instant, follows_on: bool) {
        if !follows_on {
            (self.past_at, self.inside_at) = Default::default();
        }
        for query in watched.values().filter(|it| !it.tumbles()) {
            for row in &query.answer.rows {
                if !query.is_past(row, true, None) {
                    self.inside_at.insert((query.answer.query.clone(), (*row.group).clone()), at);
                }
                if self.is_full(query, row) {
                    self.past_at.extend(query.troubles(row).into_iter().map(|trouble| (trouble, at)));
                }
            }
        }
    }

    fn was(&self, is_present: bool, query: &Watched, row: &Row, (from, to): (Time, Time)) -> bool {
        let mut stretches = self.stretches.get(&(query.answer.id, (*row.group).clone())).into_iter().flatten();
        stretches.any(|it| it.is_present == is_present && it.from + WARM_UP <= from && to <= it.to)
    }

    fn check_raised(&mut self, verdicts: &Verdicts, watched: &BTreeMap<&str, Watched>, scene: &Scene) -> Result<()> {
        for (trouble, reason) in &verdicts.raise {
            let is_false = match trouble {
                Trouble::Stale(depot) => !scene.source(depot).is_some_and(|it| it.stale),
                Trouble::Silent(depot) => scene.source(depot).is_none_or(|it| it.silent.is_empty()),
                _ => false,
            };
            ensure!(!is_false, "a false alarm is raised: {trouble:?}, {reason}");
            let Some((name, certainly)) = breach_of(trouble) else { continue };
            let query = &watched[name.query.as_str()];
            self.raised += 1;
            if query.question.over.is_some() && !query.working.contains(&name.group) {
                // Its last row is not among the answers.
                let stretch =
                    self.stretches.get_mut(&(query.answer.id, name.group.clone())).and_then(|it| it.last_mut());
                let has_stood =
                    |it: &Stretch| scene.state.alarms().get(trouble).is_some_and(|last| last.raised_at >= it.from);
                let is_again =
                    stretch.is_some_and(|it| certainly && has_stood(it) & !it.raised.insert(trouble.clone()));
                ensure!(!is_again, "a group that has left raises its alarm again: {trouble:?}, {reason}");
                continue;
            }
            let is_past = query.rows(&name.group).any(|row| query.is_past(row, certainly, name.limit));
            ensure!(is_past || query.tumbles(), "a false alarm is raised: {trouble:?}, {reason}");
            let reads_two =
                matches!(query.question.aggregate, Aggregate::Elapsed | Aggregate::Weighted | Aggregate::Rise);
            let inside_at = self.inside_at.get(&(name.query.clone(), name.group.clone()));
            let is_early = inside_at.is_some_and(|at| scene.at - at < LONG_WAIT - SLACK);
            ensure!(
                !(certainly && reads_two && query.question.over.is_some() && is_early),
                "an alarm does not wait for late readings: {trouble:?}, {reason}, inside at {inside_at:?}"
            );
        }
        Ok(())
    }

    fn check_windows(&mut self, verdicts: &Verdicts, watched: &BTreeMap<&str, Watched>, scene: &Scene) -> Result<()> {
        for breach in &verdicts.breaches {
            let (name, certainly) = breach_of(&breach.trouble).expect("only rows have windows");
            let query = &watched[name.query.as_str()];
            for row in query.rows(&name.group).filter(|row| row.window.is_some_and(|it| breach.windows.contains(&it))) {
                ensure!(query.is_past(row, certainly, name.limit), "a false alarm is raised: {breach:?}, for {row:?}");
                let (start, end) = row.window.zip(query.end_of(row)).expect("it has a window");
                let is_short = query.question.aggregate == Aggregate::Count && row.low < query.limits.below;
                let is_for_absence = is_short && self.was(false, query, row, (start, end));
                ensure!(!is_for_absence, "a group is too low while it had no sensor: {breach:?}, for {row:?}");
                ensure!(
                    row.settled || !query.may_be_undone(row) || scene.is_finished_somewhere(query, row, end),
                    "a window that no depot has finished raises an alarm: {breach:?}, for {row:?}"
                );
                self.late_windows += u64::from(end + 2 * WARM_UP < verdicts.time);
            }
        }
        Ok(())
    }

    fn check_cleared(&mut self, verdicts: &Verdicts, watched: &BTreeMap<&str, Watched>, scene: &Scene) -> Result<()> {
        for trouble in verdicts.clear.iter().filter(|it| scene.state.alarms().get(it).is_some_and(Episode::stands)) {
            let lacks_proof = match trouble {
                Trouble::Stale(depot) => scene.source(depot).is_some_and(|it| it.stale),
                Trouble::Silent(depot) => scene.source(depot).is_some_and(|it| it.stale || !it.silent.is_empty()),
                _ => false,
            };
            ensure!(!lacks_proof, "an alarm is cleared with no proof: {trouble:?}");
            let Some((name, _)) = breach_of(trouble) else { continue };
            let Some(query) = watched.get(name.query.as_str()).filter(|it| it.working.contains(&name.group)) else {
                continue;
            };
            self.cleared += 1;
            let row = query.rows(&name.group).next_back();
            let is_current = row.is_some_and(|it| !it.held && it.stale_sources == 0 && it.covered_to.is_some());
            // Coverage moves by a report at a time, and so may gain a few seconds on the rounds.
            let is_past = self.past_at.get(trouble).is_some_and(|at| scene.at - at < INSIDE_FOR / 2);
            ensure!(is_current && !is_past, "an alarm is cleared with no proof: {trouble:?}, by {row:?}");
        }
        Ok(())
    }

    /// Whether the group has been there for all of a row that does not tumble.
    fn is_full(&self, query: &Watched, row: &Row) -> bool {
        let (now, filled_from) = (self.last.1, query.answer.since.map_or(Time::MIN, |since| since + WARM_UP));
        row.window.is_none_or(|start| start >= filled_from)
            && self.was(true, query, row, (row.window.unwrap_or(now), now))
    }

    fn check_none_is_missed(
        &mut self,
        watched: &BTreeMap<&str, Watched>,
        scene: &Scene,
        follows_on: bool,
    ) -> Result<()> {
        let of_depots = scene.answers.sources.iter().filter_map(|it| {
            let (depot, wait) = (it.depot.to_string(), |has_reported| if has_reported { NODE_WAIT } else { LONG_WAIT });
            match it.stale {
                true => Some((Trouble::Stale(depot), wait(it.covered_to.is_some()))),
                false => it.silent.values().min().map(|last| (Trouble::Silent(depot), wait(last.is_some()))),
            }
        });
        let of_rows = watched.values().filter(|it| !it.tumbles()).flat_map(|query| {
            let troubles =
                query.answer.rows.iter().filter(|row| self.is_full(query, row)).flat_map(|row| query.troubles(row));
            troubles.map(|trouble| (query.wait_of(&trouble), trouble)).map(|(wait, trouble)| (trouble, wait))
        });
        let standing = scene.state.alarms().iter().filter(|it| it.1.stands()).flat_map(|(trouble, _)| {
            let of_either =
                if let Trouble::Breached(row) = trouble { Some(RowName { limit: None, ..row.clone() }) } else { None };
            of_either.map(Trouble::Breached).into_iter().chain([trouble.clone()])
        });
        let standing = BTreeSet::from_iter(standing);
        let unraised = of_depots.chain(of_rows).filter(|it| !standing.contains(&it.0)).map(|(trouble, wait)| {
            let (since, longest) =
                self.unraised.get(&trouble).copied().filter(|_| follows_on).unwrap_or((scene.at, wait));
            (trouble, (since, longest.max(wait)))
        });
        self.unraised = unraised.collect();
        let lost_since = |since: Instant| {
            let further = self.elections.iter().filter(|it| it.0 > since).skip(1);
            further.map(|it| it.1 + LOST_TO_AN_ELECTION).sum::<Millis>()
        };
        let missed =
            self.unraised.iter().find(|(_, (since, wait))| scene.at - since > wait + SLACK + lost_since(*since));
        ensure!(missed.is_none(), "an alarm is missed: {missed:?}");
        Ok(())
    }

    pub fn check_no_window_is_missed(&self, scene: &Scene) -> Result<()> {
        let record = scene.state.alarm_record();
        for query in scene.watched().values().filter(|it| it.tumbles()) {
            for row in query.answer.rows.iter().filter(|row| row.settled && query.is_past(row, true, None)) {
                let (start, end) = row.window.zip(query.end_of(row)).expect("it has a window");
                // A window is judged 15 s after its end at the latest.
                if self.was(true, query, row, (start, end + 2 * WARM_UP)) {
                    let mut episodes = record.latest.iter().chain(record.history().map(|it| (it.1, it.2)));
                    let stood_for_it = episodes.any(|(trouble, episode)| {
                        matches!(trouble, Trouble::Breached(it)
                            if it.query == query.answer.query && it.group == *row.group && query.is_past(row, true, it.limit))
                            && episode.windows.as_ref().is_some_and(|windows| windows.contains(&start))
                    });
                    ensure!(stood_for_it, "a window's alarm is missed: {}, {row:?}", query.answer.query);
                }
            }
        }
        Ok(())
    }

    pub fn outcomes(&self) -> [(&'static str, u64); 3] {
        [("alarms_raised", self.raised), ("alarms_cleared", self.cleared), ("windows_breached_late", self.late_windows)]
    }
}
