//! Times a power cut to fall within a depot's rebase. That lasts about a second, and begins whenever the depot is welcomed.

use std::fs;
use std::path::{Path, PathBuf};

use crate::bench::clock::Stopwatch;
use tiertrack_check::Ms;

/// What a depot prints as it begins.
const BEGINS: &str = "the log is being fetched";
const LOOK_EVERY: Ms = 20;

/// The depots that have been started on an empty or old disk, and have yet to begin.
#[derive(Default)]
pub struct Rebases(Vec<Awaited>);

struct Awaited {
    /// The place of its power cut in the schedule.
    cut: usize,
    output: PathBuf,
    earlier: usize,
}

impl Rebases {
    /// Call before the depot is started.
    pub fn expect(&mut self, cut: usize, output: &Path) {
        self.0.push(Awaited { cut, output: output.into(), earlier: begun(output) });
    }

    pub fn forget(&mut self, cut: usize) {
        self.0.retain(|it| it.cut != cut);
    }

    /// Waits for `until`, unless one begins first. It then returns that one's power cut.
    pub async fn next(&mut self, clock: Stopwatch, until: Ms) -> Option<usize> {
        while !self.0.is_empty() && clock.elapsed() < until {
            if let Some(place) = self.0.iter().position(|it| begun(&it.output) > it.earlier) {
                return Some(self.0.remove(place).cut);
            }
            clock.reach(until.min(clock.elapsed() + LOOK_EVERY)).await;
        }
        clock.reach(until).await;
        None
    }
}

fn begun(output: &Path) -> usize {
    fs::read_to_string(output).map_or(0, |text| text.matches(BEGINS).count())
}
