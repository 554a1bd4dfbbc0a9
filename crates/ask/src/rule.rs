//! The excursions that a rule would have found in a period.
//!
//! A run may begin long before the period, or end long after it. So a margin is read on either side, and then ever wider ones for just those
//! sensors whose runs reach its edge, or that have no reading in it.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use tiertrack_archive::{Findings, Need, Ranges, Scanner, Stretch, Subject};
use tiertrack_query::{FoundRun, Millis, RuleText, RuleTrial, RunFinder, Time};

use crate::{Error, Result};

const FIRST_MARGIN: Millis = 2 * 3_600_000;
/// A sensor with no reading this near to the period is taken to be dead. It is 341 days.
const LONGEST_SILENCE: Millis = FIRST_MARGIN << 12;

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
    runs: Vec<FoundRun>,
    /// A run that reaches the period may go on beyond what was read.
    needs_more: bool,
}

/// Those that overlap the period, whole, and in order of start. `progress` is told the fraction of the work that is done.
pub async fn try_rule(
    scanner: &Scanner,
    text: &RuleText,
    period: Range<Time>,
    mut progress: impl FnMut(f64),
) -> Result<(Vec<Excursion>, Findings)> {
    let rule = RuleTrial::new(text, &scanner.labels()).map_err(Error::Refused)?;
    let (mut found, mut first_findings) = (Vec::new(), None);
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
                stretches.into_iter().for_each(|stretch| follower.add(&rule, stretch, &period));
                (stay, follower)
            }));
            progress(done);
            Ok::<_, Error>(())
        });
        let findings = scan.await?;
        followers.values_mut().for_each(|follower| follower.finish(&findings, read.end, &period));
        let silent = expected.take().into_iter().filter(|stay| !followers.contains_key(stay));
        let cut_off = followers.iter().filter(|it| it.1.needs_more).map(|it| it.0.clone());
        let unfinished = BTreeSet::from_iter(silent.chain(cut_off).map(|(sensor, ..)| sensor));
        for ((sensor, depot, _), follower) in followers.into_iter().filter(|it| !unfinished.contains(&it.0.0)) {
            let overlaps = |run: &FoundRun| run.start < period.end && run.end.is_none_or(|end| end > period.start);
            let runs = follower.runs.into_iter().filter(overlaps);
            found.extend(runs.map(|run| Excursion { sensor: sensor.clone(), depot: depot.clone(), run }));
        }
        first_findings.get_or_insert(findings);
        (margin, only) = (margin.saturating_mul(16), Some(unfinished));
    }
    found.sort_by(|a, b| (a.run.start, &a.sensor).cmp(&(b.run.start, &b.sensor)));
    let (mut findings, asked) = (first_findings.unwrap_or_default(), Ranges::of(period.start - 1, period.end - 1));
    for depot in findings.depots.values_mut() {
        (depot.lost, depot.missing) = (depot.lost.within(&asked), depot.missing.within(&asked));
    }
    Ok((found, findings))
}

fn stay_of(subject: &Subject) -> (Arc<str>, Arc<str>, usize) {
    (subject.sensor.clone(), subject.depot.clone(), subject.stay)
}

fn finder(rule: &RuleTrial, subject: &Subject) -> Option<RunFinder> {
    rule.finder(|column| subject.text(column), subject.period.is_some())
}

impl Follower {
    fn add(&mut self, rule: &RuleTrial, Stretch { subject, previous, points }: Stretch, period: &Range<Time>) {
        if self.last.as_ref().is_none_or(|(last, _)| !Arc::ptr_eq(last, &subject)) {
            let next = finder(rule, &subject);
            if !self.finder.as_mut().zip(next.as_ref()).is_some_and(|(own, next)| own.carry_on_as(next)) {
                self.close(points[0].time, true, period);
                self.finder = next;
                self.has_joined_late = previous.is_some() && self.last.is_none();
            }
        }
        self.finder.iter_mut().for_each(|finder| finder.add(previous, &points));
        self.last = Some((subject, points[points.len() - 1].time));
    }

    fn finish(&mut self, findings: &Findings, read_to: Time, period: &Range<Time>) {
        let Some((subject, last)) = self.last.clone() else { return };
        let known_to = findings.depots.get(&subject.depot).map_or(-1, |depot| depot.known_to);
        let ended = subject.stay_ended.filter(|&ended| ended < read_to);
        let open_since = self.finder.as_ref().and_then(RunFinder::open_since);
        self.needs_more |= ended.is_none() && known_to >= read_to - 1 && open_since.is_some_and(|it| it < period.end);
        self.close(ended.unwrap_or(known_to).max(last), ended.is_some(), period);
    }

    fn close(&mut self, time: Time, is_cut: bool, period: &Range<Time>) {
        let Some(finder) = self.finder.take() else { return };
        let holds_to = finder.first_failure().unwrap_or(time);
        self.needs_more |= self.has_joined_late && holds_to > period.start;
        self.runs.extend(finder.finish(time, is_cut));
    }
}
