//! Moves allowance to where it saves most, the same way at both levels.
//!
//! Nobody asks for allowance. A parent sees how often each child's value changes and how far it jumps ([`Motion`]),
//! and from that works out how often it would change with any other width. Two rules stop this from thrashing:
//! - A move must be expected to repay its messages [`PAYBACK`] times over, judged on several minutes of data.
//! - It is paid for from [`RebalanceBudget`], which is earned as a small part of the bytes of reports. So even when every
//!   estimate is wrong, rebalancing stays a small part of traffic.
//!
//! Only targets are chosen here, and a bad one costs only bytes. The arithmetic is the four basic operations, which
//! give the same result on every root.

use serde::{Deserialize, Serialize};
use tiertrack_query::Allowance;

use crate::time::Duration;
use crate::timing::REBALANCE_EVERY;

/// How much of a measurement is kept after each period, so that it spans about four minutes.
const KEPT: f32 = 0.875;
/// A value that stood still within its allowance showed nothing of what it would do without it.
const KEPT_IF_UNTESTED: f32 = 0.97;
/// A saving is expected to last as long as it was measured for.
const HORIZON: f32 = 240_000.0;
const PAYBACK: f32 = 4.0;
/// One changed grant, with the value that it forces to be sent: as a number of changes, and in bytes.
const GRANT_CHANGES: f32 = 4.0;
const GRANT_BYTES: u64 = 4;
/// A byte of credit takes this many bytes of reports.
const EARNED_BY: u64 = 50;
const MOST_GRANTS_SAVED_UP: u64 = 2000;
/// Transfers of one size, in one cell and period.
const MOST_TRANSFERS: usize = 8;

/// How one value has moved lately, in the units of its allowance.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Motion {
    changes: f32,
    /// Sums of the squares of jumps, and of the part of each square that was more than it takes to leave the interval.
    squares: f32,
    overshoot: f32,
    periods: f32,
    has_moved: bool,
}

impl Motion {
    /// The value left an interval of this `width`, and the new middle is `jump` from the old.
    pub fn note(&mut self, jump: f32, width: Allowance) {
        let square = (jump * jump).min(1e30);
        self.changes += 1.0;
        self.squares += square;
        self.overshoot += (square - exit_square(width)).max(0.0);
        self.has_moved = true;
    }

    /// Call once in each [`REBALANCE_EVERY`].
    pub fn age(&mut self, width: Allowance) {
        let kept = if std::mem::take(&mut self.has_moved) || width == 0 { KEPT } else { KEPT_IF_UNTESTED };
        for sum in [&mut self.changes, &mut self.squares, &mut self.overshoot] {
            *sum *= kept;
        }
        self.periods = (self.periods + 1.0) * KEPT;
    }

    pub fn is_measured(&self) -> bool {
        self.periods > 1.0
    }

    /// Changes in a millisecond, had it `width`. A random walk needs the square of a distance to cover it. A value that
    /// jumps far past its interval gains little from a slightly wider one, and nothing changes twice in a beat.
    pub fn rate(&self, width: Allowance, beat: Duration) -> f32 {
        let changes = self.squares / (exit_square(width) + self.overshoot / self.changes.max(1e-3));
        (changes / (self.periods.max(1.0) * REBALANCE_EVERY.as_millis() as f32)).min(1.0 / beat.as_millis() as f32)
    }
}

fn exit_square(width: Allowance) -> f32 {
    let distance = width as f32 / 2.0 + 1.0;
    distance * distance
}

/// What may be spent on rebalancing, counted in the bytes of reports that earned it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RebalanceBudget(u64);

impl RebalanceBudget {
    const GRANT: u64 = GRANT_BYTES * EARNED_BY;

    pub fn earn(&mut self, report_bytes: u64) {
        self.0 = (self.0 + report_bytes).min(MOST_GRANTS_SAVED_UP * Self::GRANT);
    }

    fn spend(&mut self, grants: u64) -> bool {
        self.0.checked_sub(grants * Self::GRANT).map(|rest| self.0 = rest).is_some()
    }
}

/// One of those that a cell's allowance is divided among.
pub struct Party {
    pub share: Allowance,
    /// How many grants it takes to change its share.
    pub grants: u64,
}

/// Makes the transfers that pay, and returns whether there were any. The sum of the shares stays the same.
/// `cost(party, share)` is in changes a millisecond.
pub fn improve(
    parties: &mut [Party],
    rebalance_budget: &mut RebalanceBudget,
    cost: impl Fn(usize, Allowance) -> f32,
) -> bool {
    let mean = parties.iter().map(|party| party.share).sum::<Allowance>() / parties.len().max(1) as u64;
    let mut steps = vec![mean.max(2), (mean / 2).max(1), (mean / 4).max(1)];
    steps.dedup();
    let mut improved = false;
    for step in steps {
        for _ in 0..MOST_TRANSFERS {
            let saving = |i: usize, share: Option<Allowance>| Some((i, cost(i, parties[i].share) - cost(i, share?)));
            let best = |a: &(usize, f32), b: &(usize, f32)| a.1.total_cmp(&b.1);
            let takers = (0..parties.len()).filter_map(|i| saving(i, parties[i].share.checked_add(step)));
            let Some((taker, gain)) = takers.max_by(best) else { break };
            let donors = (0..parties.len()).filter(|&i| i != taker);
            let donors = donors.filter_map(|i| saving(i, parties[i].share.checked_sub(step)));
            let Some((donor, loss)) = donors.max_by(best) else { break };

            let grants = parties[taker].grants + parties[donor].grants;
            if (gain + loss) * HORIZON < PAYBACK * GRANT_CHANGES * grants as f32 || !rebalance_budget.spend(grants) {
                break;
            }
            parties[donor].share -= step;
            parties[taker].share += step;
            improved = true;
        }
    }
    improved
}

#[cfg(test)]
mod tests {
    use super::*;

    const BEAT: Duration = Duration::from_secs(2);

    /// Two walks share a width of 40 for an hour, each stepping by `stride(period, party)` at every beat. Returns their
    /// last shares, how many changes they sent, and in how many periods the shares moved.
    fn run(bytes_a_change: u64, stride: impl Fn(i64, usize) -> i64) -> ([Allowance; 2], u64, u64) {
        let mut parties = [20, 20].map(|share| Party { share, grants: 1 });
        let (mut motions, mut rebalance_budget, mut drifts) =
            ([Motion::default(); 2], RebalanceBudget::default(), [0_i64; 2]);
        let (mut changes, mut moves, mut dice) = (0, 0, 1_u64);
        for period in 0..120 {
            for (_, i) in (0..REBALANCE_EVERY / BEAT).flat_map(|beat| [(beat, 0), (beat, 1)]) {
                dice = dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                drifts[i] += stride(period, i) * if dice >> 63 == 0 { 1 } else { -1 };
                if 2 * drifts[i].unsigned_abs() > parties[i].share {
                    motions[i].note(std::mem::take(&mut drifts[i]) as f32, parties[i].share);
                    rebalance_budget.earn(bytes_a_change);
                    changes += 1;
                }
            }
            (0..2).for_each(|i| motions[i].age(parties[i].share));
            moves += u64::from(improve(&mut parties, &mut rebalance_budget, |i, share| motions[i].rate(share, BEAT)));
        }
        (parties.map(|party| party.share), changes, moves)
    }

    #[test]
    fn allowance_goes_to_the_busy_one_and_stays_there() {
        let stride = |_, i| [11, 0][i];
        let ((shares, changes, moves), (_, unpaid_changes, unpaid_moves)) = (run(100, stride), run(0, stride));
        assert!(shares[0] >= 30 && shares[0] + shares[1] == 40, "{shares:?}");
        assert!(changes < unpaid_changes / 2 && moves <= 3, "{changes} of {unpaid_changes}, in {moves} moves");
        assert_eq!(unpaid_moves, 0);
    }

    #[test]
    fn one_that_no_width_could_calm_gives_up_its_share() {
        assert!(run(100, |_, i| [11, 5000][i]).0[0] >= 30);
    }

    #[test]
    fn volatility_that_flips_every_period_is_not_chased() {
        let (_, _, moves) = run(100, |period, i| if period as usize % 2 == i { 11 } else { 0 });
        assert!(moves <= 3, "{moves}");
    }
}
