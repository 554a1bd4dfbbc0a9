//! The excursions that a rule would have found in a period.
//!
//! A run may begin long before the period, or end long after it. So a margin is read on either side, and then ever wider ones for just those
//! sensors whose runs reach its edge, or that have no reading in it.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::mem::replace;
use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use tiertrack_archive::{Findings, Need, Point, Ranges, Scanner, Shortfall, Stretch, Subject};
use tiertrack_query::{FoundRun, Millis, Profile, RuleText, RuleTrial, RunFinder, SilentRun, Time};

use crate::silences::confirmed_by_silence;
use crate::{Error, Result};

const FIRST_MARGIN: Millis = 2 * 3_600_000;
/// A sensor with no reading this near to the period is taken to be dead. It is 341 days.
const LONGEST_SILENCE: Millis = FIRST_MARGIN << 12;
/// No reading counts at a depot that is dated this long after its sensor was moved away. The true bound is about a minute.
const AFTER_A_MOVE: Millis = 3_600_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Excursion {
    pub sensor: Arc<str>,
    pub depot: Arc<str>,
    pub run: FoundRun,
}

/// Follows one stay of one sensor.
#[derive(Default)]
struct Follower {
    /// Under which it last read, and when.
    last: Option<(Arc<Subject>, Time)>,
    finder: Option<RunFinder>,
    /// `finder` is the first, and there are readings before those that it has had.
    has_joined_late: bool,
    interrupted: Option<Interrupted>,
    runs: Vec<FoundRun>,
    silent: Vec<SilentRun>,
    /// A run that reaches the period may go on beyond what was read.
    needs_more: bool,
}

/// A run that readings under other labels have followed. If its own labels come back, those were only late, and were logged after a relabel.
struct Interrupted {
    subject: Arc<Subject>,
    finder: RunFinder,
    has_joined_late: bool,
    /// Where it is cut otherwise.
    end: Time,
    /// The readings since, which satisfy the rule under its labels and their own, each lot with the one before.
    since: Vec<(Option<Point>, Vec<Point>)>,
}

/// Those that overlap the period, whole, and in order of start. The findings cover them as well as the period.
/// `progress` is told the fraction of the work that is done.
pub async fn try_rule(
    scanner: &Scanner,
    text: &RuleText,
    period: Range<Time>,
    mut progress: impl FnMut(f64),
) -> Result<(Vec<Excursion>, Findings)> {
    let rule = RuleTrial::new(text, &scanner.labels()).map_err(Error::Refused)?;
    let (mut found, mut all_findings) = (Vec::new(), Findings::default());
    let (mut margin, mut only) = (FIRST_MARGIN, None::<BTreeSet<Arc<str>>>);
    while only.as_ref().is_none_or(|sensors| !sensors.is_empty()) {
        let expected = RefCell::new(BTreeSet::new());
        let need = |subject: &Subject| {
            if only.as_ref().is_some_and(|it| !it.contains(&subject.sensor)) || finder(&rule, subject).is_none() {
                return Need::Nothing;
            }
            let may_span = margin < LONGEST_SILENCE && subject.stay_ended.is_none_or(|ended| ended > period.start);
            expected.borrow_mut().extend(may_span.then(|| stay_of(subject)));
            Need::Previous
        };
        let (read, mut followers) = ((period.start - margin).max(0)..period.end.saturating_add(margin), HashMap::new());
        let scan = scanner.scan(read.clone(), need, |wave, done| {
            let mut due = HashMap::<_, (Follower, Vec<_>)>::new();
            for stretch in wave {
                let stay = due.entry(stay_of(&stretch.subject));
                stay.or_insert_with_key(|stay| (followers.remove(stay).unwrap_or_default(), Vec::new()))
                    .1
                    .push(stretch);
            }
            followers.par_extend(due.into_par_iter().map(|(stay, (mut follower, stretches))| {
                stretches.into_iter().for_each(|stretch| follower.add((&rule, scanner), stretch, &period));
                (stay, follower)
            }));
            progress(done);
            Ok::<_, Error>(())
        });
        let findings = scan.await?;
        followers.values_mut().for_each(|follower| follower.finish((&rule, scanner), &findings, read.end, &period));
        let silent = expected.take().into_iter().filter(|stay| !followers.contains_key(stay));
        let cut_off = followers.iter().filter(|it| it.1.needs_more).map(|it| it.0.clone());
        let unfinished = BTreeSet::from_iter(silent.chain(cut_off).map(|(sensor, ..)| sensor));
        let (mut new, mut unconfirmed) = (Vec::new(), Vec::new());
        for ((sensor, depot, _), follower) in followers.into_iter().filter(|it| !unfinished.contains(&it.0.0)) {
            let overlaps = |run: &FoundRun| run.start < period.end && run.end.is_none_or(|end| end > period.start);
            let excursion = |run| Excursion { sensor: sensor.clone(), depot: depot.clone(), run };
            new.extend(follower.runs.into_iter().filter(overlaps).map(excursion));
            unconfirmed.extend(
                follower.silent.into_iter().filter(|it| overlaps(&it.found)).map(|it| (excursion(it.found), it)),
            );
        }
        new.extend(confirmed_by_silence(scanner.archive(), unconfirmed).await?);
        add_findings(&mut all_findings, findings, &period, &new);
        found.append(&mut new);
        (margin, only) = (margin.saturating_mul(16), Some(unfinished));
    }
    found.sort_by(|a, b| (a.run.start, &a.sensor).cmp(&(b.run.start, &b.sensor)));
    Ok((found, all_findings))
}

/// Of what one scan lacked in its margins, only that matters which lies within a run.
fn add_findings(all: &mut Findings, of_scan: Findings, period: &Range<Time>, found: &[Excursion]) {
    let mut runs = HashMap::<_, Vec<_>>::new();
    found.iter().for_each(|it| runs.entry(&it.depot).or_default().push(it.run));
    for (depot, Shortfall { lost, missing, known_to }) in of_scan.depots {
        let runs = runs.get(&depot).into_iter().flatten().map(|run| (run.start, run.end.unwrap_or(known_to)));
        let matters = Ranges::from_iter(runs.chain([(period.start - 1, period.end - 1)]));
        let own = all.depots.entry(depot).or_default();
        *own = Shortfall {
            lost: lost.within(&matters).union(&own.lost),
            missing: missing.within(&matters).union(&own.missing),
            known_to,
        };
    }
    of_scan.sensors.into_iter().for_each(|(depot, own)| all.sensors.entry(depot).or_default().extend(own));
    // The first scan had the least of the archive.
    of_scan.read_to.into_iter().for_each(|(depot, time)| _ = all.read_to.entry(depot).or_insert(time));
    all.fleet = of_scan.fleet;
    all.readings = all.readings.max(of_scan.readings);
    all.is_migrated |= of_scan.is_migrated;
    for (depot, times) in of_scan.unlabelled {
        let own = all.unlabelled.entry(depot).or_default();
        *own = own.union(&times);
    }
    all.undescribed.extend(of_scan.undescribed);
}

fn stay_of(subject: &Subject) -> (Arc<str>, Arc<str>, usize) {
    (subject.sensor.clone(), subject.depot.clone(), subject.stay)
}

fn finder(rule: &RuleTrial, subject: &Subject) -> Option<RunFinder> {
    let profile = Profile { period: subject.period, uploads_every: subject.uploads_every, ..Profile::default() };
    rule.finder(|column| subject.text(column), profile)
}

fn can_tell_apart(rule: &RuleTrial, a: &Subject, b: &Subject) -> bool {
    rule.columns().any(|column| a.text(column) != b.text(column))
}

type Trial<'a> = (&'a RuleTrial, &'a Scanner);

/// When the fleet ended a subject's runs: by a change to a label that the rule reads, or with its stay.
fn cut_at((rule, scanner): Trial, subject: &Subject) -> Option<Time> {
    let mut later = scanner.eras_from(subject).filter(|it| it.is_in_stay_of(subject));
    later.find(|it| can_tell_apart(rule, subject, it)).map(|it| it.since).or(subject.stay_ended)
}

fn is_cut_between(trial: Trial, a: &Subject, b: &Subject) -> bool {
    can_tell_apart(trial.0, a, b) || cut_at(trial, a) != cut_at(trial, b)
}

impl Interrupted {
    /// Whether it would have gone on through these readings, had they had its labels.
    fn outlasts(&self, rule: &RuleTrial, previous: Option<Point>, points: &[Point]) -> bool {
        self.finder.open_since().and_then(|_| finder(rule, &self.subject)).is_some_and(|mut probe| {
            probe.add(previous, points);
            probe.first_failure().is_none()
        })
    }
}

impl Follower {
    fn add(&mut self, trial: Trial, Stretch { subject, previous, points, .. }: Stretch, period: &Range<Time>) {
        match self.last.take() {
            None => {
                (self.finder, self.has_joined_late) = (finder(trial.0, &subject), previous.is_some());
                // Whatever labels this reading has, it may end a run under others.
                self.needs_more |= self.has_joined_late && points[0].time > period.start;
            }
            Some((earlier, _)) if Arc::ptr_eq(&earlier, &subject) => {}
            Some((earlier, last)) => {
                let next = finder(trial.0, &subject);
                if let Some(mut run) = self.interrupted.take_if(|it| !is_cut_between(trial, &it.subject, &subject)) {
                    run.since.iter().for_each(|(previous, points)| run.finder.add(*previous, points));
                    (self.finder, self.has_joined_late) = (Some(run.finder), run.has_joined_late);
                } else if is_cut_between(trial, &earlier, &subject) {
                    // The depot may have heard of the change late, or have been sent older readings afterwards.
                    let end = cut_at(trial, &earlier).unwrap_or(Time::MAX).clamp(last, points[0].time);
                    self.cut_interrupted(period);
                    let (own, has_joined_late) = (replace(&mut self.finder, next), self.has_joined_late);
                    // These may be the labels that come back, to a run that began before what was read.
                    self.has_joined_late &= own.as_ref().is_some_and(|it| it.first_failure().is_none());
                    self.interrupted = own.map(|finder| Interrupted {
                        subject: earlier,
                        finder,
                        has_joined_late,
                        end,
                        since: Vec::new(),
                    });
                } else if let Some((own, next)) = self.finder.as_mut().zip(next) {
                    own.carry_on_as(next);
                }
            }
        }
        self.finder.iter_mut().for_each(|finder| finder.add(previous, &points));
        let all_hold = self.finder.as_ref().is_some_and(|it| it.first_failure().is_none());
        match &mut self.interrupted {
            Some(run) if all_hold && run.outlasts(trial.0, previous, &points) => {
                run.since.push((previous, points.clone()))
            }
            _ => self.cut_interrupted(period),
        }
        self.last = Some((subject, points[points.len() - 1].time));
    }

    fn finish(&mut self, trial: Trial, findings: &Findings, read_to: Time, period: &Range<Time>) {
        let Some((subject, last)) = self.last.clone() else { return };
        let known_to = findings.depots.get(&subject.depot).map_or(-1, |depot| depot.known_to);
        // After a relabel or a retirement, readings count as before until the depot hears.
        let has_left = |ended| {
            ended + AFTER_A_MOVE < read_to
                && trial.1.eras_from(&subject).any(|next| next.since == ended && next.depot != subject.depot)
        };
        let may_go_on = known_to >= read_to - 1 && !subject.stay_ended.is_some_and(has_left);
        let finders = self.finder.iter().chain(self.interrupted.iter().map(|it| &it.finder));
        self.needs_more |= may_go_on && finders.filter_map(RunFinder::open_since).any(|it| it < period.end);
        self.cut_interrupted(period);
        let cut = cut_at(trial, &subject).map(|cut| cut.max(last));
        if let Some(finder) = self.finder.take() {
            self.close((finder, self.has_joined_late), cut.unwrap_or(Time::MAX).min(known_to).max(last), cut, period);
        }
    }

    fn cut_interrupted(&mut self, period: &Range<Time>) {
        if let Some(Interrupted { finder, has_joined_late, end, .. }) = self.interrupted.take() {
            self.close((finder, has_joined_late), end, Some(end), period);
        }
    }

    fn close(
        &mut self,
        (finder, has_joined_late): (RunFinder, bool),
        silent_to: Time,
        cut: Option<Time>,
        period: &Range<Time>,
    ) {
        let holds_to = finder.first_failure().or(cut);
        self.needs_more |= has_joined_late && holds_to.is_none_or(|it| it > period.start);
        let (runs, silent) = finder.finish(silent_to, cut);
        self.runs.extend(runs);
        self.silent.extend(silent);
    }
}
