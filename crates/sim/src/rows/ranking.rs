//! Checks a ranking as a whole: its rows have one coverage, and over that, nothing that is left out is much better.

use anyhow::{Context, Result, ensure};
use tiertrack_protocol::answers::Row;

use super::{Bound, Ranking, Scene, Watch};

impl Watch {
    pub(super) fn check_ranking(&mut self, ranking: Ranking, rows: &[Row], scene: &Scene) -> Result<()> {
        let whole = self.whole.members.iter().map(|&(depot, _)| (depot, scene.sources[depot].covered_to.unwrap_or(-1)));
        let (coverage, released) = match rows.first() {
            Some(first) => {
                let seen = self.check_coverage(None, first, scene).with_context(|| format!("{first:?}"))?;
                self.seen.insert((None, None), seen.clone());
                (seen.coverage, seen.released)
            }
            // An empty ranking states no coverage, so it can be judged only when it has to be current.
            None if scene.demands_current(&self.whole) => (whole.collect(), scene.released_now()),
            None => return Ok(()),
        };
        let truth = |group| self.truth(group, None, &coverage, released, scene);
        let truths: Vec<Option<f64>> = (0..self.groups.len()).map(truth).collect();

        let sign = if ranking.descending { 1.0 } else { -1.0 };
        let Bound::Absolute(bound) = self.question.bound else { unreachable!("a ranking's bound is absolute") };
        // Where every sensor is retired, a count of zero has no claim to a place.
        let contenders = truths.iter().enumerate().filter_map(|(group, truth)| {
            let is_void = *truth == Some(0.0) && self.last_retirement(&self.groups[group], scene).is_some();
            Some((group, sign * truth.filter(|_| !is_void)?))
        });
        let contenders: Vec<(usize, f64)> = contenders.collect();
        let find = |row: &Row| self.groups.iter().position(|group| group.labels == *row.group);
        let listed: Vec<usize> =
            rows.iter().map(find).collect::<Option<_>>().context("a ranked group has no sensors")?;
        ensure!((1..listed.len()).all(|at| !listed[..at].contains(&listed[at])), "a group is ranked twice: {rows:?}");
        ensure!(rows.is_sorted_by_key(|row| row.value.map(|it| -sign * it)), "a ranking is out of order: {rows:?}");
        let left_out = || contenders.iter().filter(|(group, _)| !listed.contains(group));
        let is_full = rows.len() == ranking.limit;
        ensure!(
            is_full || rows.len() < ranking.limit && left_out().count() == 0,
            "a ranking's length is wrong: {rows:?}"
        );

        for (row, &group) in rows.iter().zip(&listed) {
            let covers = |it: &Row| (it.covered_to, it.stale_sources, it.held, it.coverage.clone());
            ensure!(covers(row) == covers(&rows[0]), "a ranking's rows differ in coverage: {rows:?}");
            let truth = truths[group].with_context(|| format!("a null group is ranked: {row:?}"))?;
            for (watch, row) in self.by_aggregate(row)? {
                let truth = watch.truth(group, None, &coverage, released, scene);
                watch.check_value(&row, truth, false).with_context(|| format!("{row:?}"))?;
            }
            let beats = |by: f64| move |it: &&(usize, f64)| it.1 > sign * truth + by + 1e-6;
            let better = left_out().find(beats(2.0 * bound));
            ensure!(better.is_none(), "a better group is left out: {better:?} beats {row:?}");
            let is_deserved = contenders.iter().filter(beats(0.0)).count() < ranking.limit;
            ensure!(row.certain == Some(false) || row.certain == Some(is_deserved), "a place is not certain: {row:?}");
        }
        Ok(())
    }
}
