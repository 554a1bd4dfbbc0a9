//! Works out anew which seeds and plans fail, after a change of timing.
//!
//! A failure that is only late is taken as it is. Any other is shrunk, kept as an open plan, and listed among the known issues. A change
//! of timing leaves the rate of failures as it was, so a rise beyond chance is a regression.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use rayon::prelude::*;

use super::expected::{self, Entry, Expected, is_late};
use super::kept::Kept;
use super::pinned::{self, Subject, World};
use super::shrink::shrink;
use super::trial::Failure;

pub const PAGE: &str = "docs/known-issues/untraced-seeds.md";
/// For all plans together. One that takes longer is kept with more steps than it needs.
const SHRINKING: Duration = Duration::from_secs(60);
/// A rise is beyond chance if it is less likely than this. About five counts are large enough to be tested, so one draw in 50 or so
/// raises a false alarm.
const CHANCE: f64 = 0.005;
const ALL_LATE: &str = "all that are late";
const ALL_WORSE: &str = "all that are more than late";
/// The totals of the last release. Each draw is held to these as well as to the last draw, so that small rises cannot add up.
/// Lower them at a release, and never raise them.
const RELEASED: [(&str, usize); 2] = [(ALL_LATE, 15), (ALL_WORSE, 3)];

pub fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

/// Writes the files that change into `folder`. Returns whether there is no regression.
pub fn run(seeds: u64, folder: &Path) -> Result<bool> {
    let mut subjects = pinned::seeds();
    subjects.extend(pinned::open_plans()?.into_iter().chain(pinned::fixed_plans()?));
    subjects.extend((0..seeds).map(|seed| Subject { name: expected::seed_name(seed), world: World::Seed(seed) }));
    let failures: Vec<(&Subject, Failure)> = subjects
        .par_iter()
        .with_max_len(1)
        .flat_map_iter(|it| it.failures().into_iter().map(move |why| (it, why)))
        .collect();

    let (before, deadline) = (Expected::built_in(), Instant::now() + SHRINKING);
    // The worlds of one seed often fail alike, and one plan stands for them all.
    let wrong = failures.iter().filter(|it| !is_late(&it.1.violation.kind));
    let wrong = BTreeMap::from_iter(wrong.map(|(subject, it)| ((subject.name.as_str(), &it.violation.kind), it)));
    let kept = wrong.into_par_iter().map(|(key, failure)| Ok((key, keep(key.0, failure, &before, folder, deadline)?)));
    let kept: BTreeMap<_, String> = kept.collect::<Result<_>>()?;

    let entry = |(subject, failure): &(&Subject, Failure)| {
        let kept_as = kept.get(&(subject.name.as_str(), &failure.violation.kind)).cloned();
        Entry { subject: subject.name.clone(), kind: failure.violation.kind.clone(), kept_as }
    };
    let after = Expected(failures.iter().map(entry).collect());
    write(&folder.join("crates/sim/expected.csv"), &after.to_csv()?)?;
    write(&folder.join(PAGE), page(&fs::read_to_string(in_repository(PAGE))?, &after).as_bytes())?;

    let mut regressions = compare(&before, &after);
    for (subject, failure) in &failures {
        let kind = &failure.violation.kind;
        let is_back = matches!(&subject.world, World::Fixed(kept) if kept.kind == *kind && !is_late(kind));
        if is_back && !before.0.iter().any(|it| it.subject == subject.name && it.kind == *kind) {
            regressions.push(format!("{} fails as it did before its fix", subject.name));
        }
    }
    kept.iter()
        .for_each(|((subject, kind), name)| println!("{subject} is more than late: {kind}. It is kept as {name}"));
    regressions.iter().for_each(|it| println!("REGRESSION: {it}"));
    Ok(regressions.is_empty())
}

/// Sees to it that a failure has an open plan, and returns the name that it is kept under.
fn keep(subject: &str, failure: &Failure, before: &Expected, folder: &Path, deadline: Instant) -> Result<String> {
    let kind = failure.violation.kind.clone();
    let Some(plan) = failure.plan.clone() else { return Ok(subject.to_owned()) };
    let earlier = before.0.iter().filter(|it| it.subject == subject && it.kind == kind);
    if let Some(name) = earlier.filter_map(|it| it.kept_as.clone()).find(|it| pinned::folder("open").join(it).exists())
    {
        return Ok(name);
    }
    let kept = shrink(Kept { kind, plan }, &|| Instant::now() < deadline);
    let plans = folder.join("crates/sim/plans/open");
    fs::create_dir_all(&plans)?;
    // An open plan of the same name may be of another bug.
    let names = (0..).map(|more| kept.file_name().replace(".json", &format!("{}.json", "b".repeat(more))));
    let mut names = names.filter(|it| !pinned::folder("open").join(it).exists());
    let name = names.find(|it| fs::File::create_new(plans.join(it)).is_ok()).expect("the names have no end");
    kept.write(&plans.join(&name)).map(|()| name)
}

fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    path.parent().map(fs::create_dir_all).transpose()?;
    Ok(fs::write(path, bytes)?)
}

/// The known issue's page, whose last lines are a list. A plan stays in that for as long as it is open, whether or not its seed still fails.
fn page(old: &str, expected: &Expected) -> String {
    let (items, prose): (Vec<&str>, Vec<&str>) = old.lines().partition(|line| line.starts_with("- "));
    let has_left = |name: &str| name.ends_with(".json") && !pinned::folder("open").join(name).exists();
    let items = items.into_iter().filter(|item| !item.split('`').nth(1).is_some_and(has_left)).map(str::to_owned);
    let new = expected.0.iter().filter_map(|it| Some(format!("- `{}`: {}", it.kept_as.as_ref()?, it.kind)));
    let items: String = BTreeSet::from_iter(items.chain(new)).into_iter().map(|item| format!("\n{item}")).collect();
    format!("{}\n{items}", prose.join("\n").trim_end()).trim_end().to_owned() + "\n"
}

/// Prints how many subjects fail in each way, before and after, and returns the rises that are beyond chance.
fn compare(before: &Expected, after: &Expected) -> Vec<String> {
    let mut counts: BTreeMap<(u8, &str), [BTreeSet<&str>; 2]> = BTreeMap::new();
    for (when, expected) in [before, after].into_iter().enumerate() {
        for Entry { subject, kind, .. } in &expected.0 {
            let total = if is_late(kind) { (1, ALL_LATE) } else { (3, ALL_WORSE) };
            for row in [(total.0 - 1, kind.as_str()), total] {
                counts.entry(row).or_default()[when].insert(subject);
            }
        }
    }
    println!("before  after");
    let mut rises = Vec::new();
    for ((_, kind), [before, after]) in
        counts.iter().map(|(row, subjects)| (row, subjects.each_ref().map(BTreeSet::len)))
    {
        println!("{before:>6} {after:>6}  {kind}");
        rises.extend(is_beyond_chance(before, after).then(|| format!("{kind}: from {before} to {after}")));
        let released = RELEASED.iter().find(|it| it.0 == *kind && is_beyond_chance(it.1, after));
        rises.extend(released.map(|(_, then)| format!("{kind}: from {then} in the last release to {after}")));
    }
    rises
}

/// If the rate is the same, each of the failures is as likely to be in one draw as in the other. So this is the tail of a binomial.
fn is_beyond_chance(before: usize, after: usize) -> bool {
    let all = (before + after) as f64;
    let mut ln_chance = all * 0.5_f64.ln();
    let mut tail = 0.0;
    for fewer in (0..=before).map(|it| it as f64) {
        tail += ln_chance.exp();
        ln_chance += ((all - fewer) / (fewer + 1.0)).ln();
    }
    tail < CHANCE
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_rise_is_beyond_chance() {
        let least = |before| (0..).find(|&after| is_beyond_chance(before, after)).unwrap();
        assert_eq!([0, 3, 8, 18].map(least), [8, 15, 24, 39]);
    }

    #[test]
    fn small_rises_do_not_add_up() {
        let lost = |seed| Entry { subject: expected::seed_name(seed), kind: "lost".into(), kept_as: None };
        let draw = |seeds| Expected((0..seeds).map(lost).collect());
        assert_eq!(compare(&draw(3), &draw(6)), [""; 0]);
        assert_eq!(compare(&draw(39), &draw(40)).len(), 1);
    }

    #[test]
    fn the_page_gains_what_is_more_than_late_and_loses_only_plans_that_are_no_longer_open() {
        let entry = |kept_as: Option<&str>| Entry {
            subject: "seed 1".into(),
            kind: "lost".into(),
            kept_as: kept_as.map(Into::into),
        };
        let old = "# Title\n\nWords.\n\n- `gone.json`: lost\n- `seed 2`: lost\n";
        let new = page(old, &Expected(vec![entry(None), entry(Some("new.json"))]));
        assert_eq!(new, "# Title\n\nWords.\n\n- `new.json`: lost\n- `seed 2`: lost\n");
    }
}
