//! Asks a running system what it knows, and sets that beside the truth once the run is over.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::Serialize;

use super::WARM_UP;
use super::system::{Shown, System};
use super::truth::{Score, Truth};
use crate::bench::clock::{Stopwatch, now};
use crate::bench::schedule::Target;
use crate::bench::workload::Workload;
use tiertrack_check::Ms;
use tiertrack_check::questions::Question;

/// Neither is a multiple or a fraction of a round interval, so that the looks fall at every phase of one.
const COVERAGE_EVERY: Ms = 370;
const ANSWERS_EVERY: Ms = 9_700;
/// The windows that are judged. An hour's does not fit in a run.
const MINUTE: Ms = 60_000;
/// The query whose value is given in each look, as an example.
const EXAMPLE: &str = "SELECT sum(value) FROM latest WHERE kind = 'pallets'";

pub fn example(questions: &[Question]) -> Result<usize> {
    questions.iter().position(|question| question.definition.sql == EXAMPLE).context(EXAMPLE)
}

pub struct Observer {
    pub system: System,
    pub workload: Arc<Workload>,
    pub questions: Arc<Vec<Question>>,
}

/// Times are in seconds from the start of the load.
#[derive(Serialize)]
pub struct Seen {
    /// How old the answers were, over every look and every depot whose link had been up since a warm-up before.
    age_p50_ms: Ms,
    age_p99_ms: Ms,
    /// All the queries over `latest`, about every 10 s.
    looks: Vec<Look>,
    /// Every one-minute window, as it is answered at the end of the run.
    windows: Vec<Window>,
}

#[derive(Serialize)]
struct Look {
    at_s: Ms,
    depots_down: usize,
    pallets: Option<f64>,
    true_pallets: Option<f64>,
    #[serde(flatten)]
    score: Score,
}

#[derive(Serialize)]
struct Window {
    from_s: Ms,
    #[serde(flatten)]
    score: Score,
}

/// The answers to several questions, at a time or for the window that begins then.
type Asked = (Ms, Vec<Vec<Shown>>);

/// What a system said, still to be judged.
pub struct Heard {
    ages: Vec<Ms>,
    /// Each with how many depots the system knew to be absent.
    looks: Vec<(Asked, usize)>,
    windows: Vec<Asked>,
}

impl Observer {
    pub async fn listen(&self) -> Result<Heard> {
        let (ages, looks) = tokio::join!(self.ages(), self.looks());
        Ok(Heard { ages: ages?, looks: looks?, windows: self.windows().await? })
    }

    /// Takes every core, so the network should have been stopped. Each thread follows the truth through its own stretch.
    pub fn judge(&self, Heard { ages, looks, windows }: Heard) -> Result<Seen> {
        let stretch = |count: usize| count.div_ceil(rayon::current_num_threads()).max(1);
        let (looks, windows) = rayon::join(
            || looks.par_chunks(stretch(looks.len())).map(|it| self.judge_looks(it)).collect::<Result<Vec<_>>>(),
            || windows.par_chunks(stretch(windows.len())).map(|it| self.judge_windows(it)).collect::<Result<Vec<_>>>(),
        );
        Ok(Seen {
            age_p50_ms: ages[ages.len() / 2],
            age_p99_ms: ages[ages.len() * 99 / 100],
            looks: looks?.into_iter().flatten().collect(),
            windows: windows?.into_iter().flatten().collect(),
        })
    }

    fn with_window(&self, every: Option<Ms>) -> Vec<usize> {
        (0..self.questions.len()).filter(|&id| self.questions[id].every == every).collect()
    }

    fn moments(&self, every: Ms) -> impl Iterator<Item = Ms> {
        (WARM_UP..self.workload.plan.length()).step_by(every as usize)
    }

    /// Sorted, and not empty. A depot that the answers leave out is as old as the run.
    async fn ages(&self) -> Result<Vec<Ms>> {
        let (Workload { fleet, schedule, start, .. }, mut ages) = (&*self.workload, Vec::new());
        let clock = Stopwatch::new(*start);
        for at in self.moments(COVERAGE_EVERY) {
            clock.reach(at).await;
            let (asked, mut connected) = (now(), vec![true; fleet.depots.len()]);
            for planned in schedule.iter().filter(|it| (it.during.start..it.during.end + WARM_UP).contains(&at)) {
                if let Target::Depot(depot) = planned.target {
                    connected[depot] = false;
                }
            }
            let coverage = self.system.coverage(fleet).await?.into_iter().zip(connected);
            ages.extend(coverage.filter(|it| it.1).map(|(covered, _)| asked - covered.unwrap_or(*start)));
        }
        ensure!(!ages.is_empty(), "no depot stayed connected");
        ages.sort_unstable();
        Ok(ages)
    }

    async fn looks(&self) -> Result<Vec<(Asked, usize)>> {
        let (clock, asked, mut looks) = (Stopwatch::new(self.workload.start), self.with_window(None), Vec::new());
        for at in self.moments(ANSWERS_EVERY) {
            clock.reach(at).await;
            let answers = (now(), self.system.rows(&self.questions, &asked, None).await?);
            looks.push((answers, self.system.depots_down().await?));
        }
        Ok(looks)
    }

    /// Those that lie between the warm-up and the last fault's end.
    async fn windows(&self) -> Result<Vec<Asked>> {
        let Workload { start, plan, .. } = &*self.workload;
        let (asked, mut windows) = (self.with_window(Some(MINUTE)), Vec::new());
        for minute in (start + WARM_UP) / MINUTE + 1..(start + plan.restore_at()) / MINUTE {
            windows.push((minute * MINUTE, self.system.rows(&self.questions, &asked, Some(minute * MINUTE)).await?));
        }
        Ok(windows)
    }

    fn score(&self, truth: &Truth, every: Option<Ms>, answers: &[Vec<Shown>]) -> Result<Score> {
        let mut score = Score::default();
        for (id, shown) in self.with_window(every).into_iter().zip(answers) {
            score.add(&self.questions[id], shown, &truth.answer(&self.questions[id])?);
        }
        Ok(score)
    }

    fn judge_looks(&self, looks: &[(Asked, usize)]) -> Result<Vec<Look>> {
        let (mut truth, asked) = (Truth::new(&self.workload)?, self.with_window(None));
        let id = example(&self.questions)?;
        let example = asked.partition_point(|&asked| asked < id);
        let judge = |&((time, ref answers), depots_down): &(Asked, usize)| {
            truth.load_latest(time)?;
            Ok(Look {
                at_s: (time - self.workload.start) / 1000,
                depots_down,
                pallets: answers[example].first().and_then(|row| row.value),
                true_pallets: truth.answer(&self.questions[asked[example]])?[0],
                score: self.score(&truth, None, answers)?,
            })
        };
        looks.iter().map(judge).collect()
    }

    fn judge_windows(&self, windows: &[Asked]) -> Result<Vec<Window>> {
        let mut truth = Truth::new(&self.workload)?;
        let judge = |&(from, ref answers): &Asked| {
            truth.load_window(from..from + MINUTE)?;
            Ok(Window {
                from_s: (from - self.workload.start) / 1000,
                score: self.score(&truth, Some(MINUTE), answers)?,
            })
        };
        windows.iter().map(judge).collect()
    }
}
