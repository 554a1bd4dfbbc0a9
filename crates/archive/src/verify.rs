//! Reading a whole archive, to find objects that are damaged or missing.
//!
//! A depot's objects account for all of its log time from the beginning, so a missing one leaves a hole. Only the last ones
//! can vanish without a trace. The root knows how far they should reach.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use futures_util::{StreamExt, stream};
use object_store::path::Path;
use tiertrack_series::Ranges;

use crate::names::{
    ASIDE, DAYS, HOURS, INCOMING, LEAVING, MOVES, RECEIPTS, RETIRED, SENSORS, folder, marker, owner, segment,
};
use crate::object::{Object, damaged};
use crate::omissions::Marks;
use crate::section::Coverage;
use crate::signers::{self, Signers};
use crate::store::unless_gone;
use crate::{Archive, Error, LoggedVersions, Result, compute};

/// Objects that are being fetched or decoded at once.
const OBJECTS_AHEAD: usize = 16;

#[derive(Debug, Default)]
pub struct InquiryResult {
    pub objects: u64,
    pub bytes: u64,
    /// A reading that is stored twice is counted twice.
    pub readings: u64,
    pub depots: BTreeMap<String, Coverage>,
    pub problems: Vec<Problem>,
    marks: BTreeMap<String, Marks>,
    versions: LoggedVersions,
}

#[derive(Debug)]
pub enum Problem {
    /// An object cannot be read.
    Unreadable(Error),
    /// No object accounts for what the depot logged later than `after`, up to and including `to`.
    Hole { depot: String, after: i64, to: i64 },
    /// This object is missing, so a sensor's readings would not be found, or its stay would not be known. An empty one restores it.
    Unmarked(String),
    /// A marker points to this folder of a depot, which has nothing in it.
    Empty(String),
    /// A hub has moved this object here, because one depot's part of it is forged. The other parts were merged.
    SetAside(String),
    /// This object has records under the depot's name that it has not signed.
    Unsigned { name: String, depot: String },
    /// The last records that the depot logged by this time have been taken out, though objects account for it.
    Omitted { depot: String, by: i64 },
    /// What the depot logged within these times is under a change of fleet that no object has.
    Unlabelled { depot: String, after: i64, to: i64 },
}

impl Archive {
    /// `expected` is how far each depot is said to be archived. It must have been learned before this is called.
    pub async fn verify(&self, expected: &BTreeMap<String, i64>) -> Result<InquiryResult> {
        self.check_folder().await?;
        let (mut findings, mut needed) = (InquiryResult::default(), BTreeSet::new());
        // A marker that is written from now on may be of a depot whose folders come too late to be read.
        let marked = self.list(SENSORS).await?;
        let marked: BTreeSet<String> =
            marked.iter().filter_map(|it| Some(it.location.filename()?.to_owned())).collect();
        // Hubs go on writing, so a later level may have readings that are newer than this look at an earlier one. Each
        // hole is therefore looked for again, and is real only if it is still there.
        self.check_levels(None, &mut findings, &mut needed).await?;
        for (checker, (depot, marks)) in self.checker.iter().cycle().zip(&findings.marks) {
            let omissions = marks.omissions(checker.signers.unsigned_to(depot));
            findings.problems.extend(omissions.map(|by| Problem::Omitted { depot: depot.clone(), by }));
        }
        let holes = holes(&findings, expected);
        if !holes.is_empty() {
            let mut again = InquiryResult::default();
            self.check_levels(Some(&holes), &mut again, &mut BTreeSet::new()).await?;
            again.depots.into_iter().for_each(|(depot, found)| findings.depots.entry(depot).or_default().add(&found));
        }
        for (depot, hole) in holes {
            let found = findings.depots.get(&depot).map(Coverage::all).unwrap_or_default();
            let missing = hole.without(&found);
            findings.problems.extend(missing.iter().map(|(after, to)| Problem::Hole {
                depot: depot.clone(),
                after,
                to,
            }));
        }

        findings.problems.extend(self.fleet_history(|_| false).await.err().map(Problem::Unreadable));
        // A change of fleet is stored before any readings under it, so it is looked for after them.
        for (depot, times) in self.stored_versions().await?.lack(&findings.versions) {
            let problem = |(after, to)| Problem::Unlabelled { depot: depot.to_string(), after, to };
            findings.problems.extend(times.span().map(problem));
        }
        let aside = self.list(ASIDE).await?;
        findings.problems.extend(aside.iter().map(|meta| Problem::SetAside(meta.location.to_string())));
        let markers: BTreeSet<Path> = self.list(SENSORS).await?.into_iter().map(|meta| meta.location).collect();
        findings.objects += markers.len() as u64;
        findings.problems.extend(needed.difference(&markers).map(|marker| Problem::Unmarked(marker.to_string())));
        // A receipt is written after its object, so it is looked for first.
        let mut receipts = self.list(RECEIPTS).await?;
        receipts.retain(|meta| crate::names::is_dated(&meta.location));
        let moves =
            self.list(MOVES).await?.into_iter().chain(self.list(LEAVING).await?).chain(self.list(RETIRED).await?);
        let moves = BTreeSet::from_iter(moves.map(|meta| meta.location));
        let gone =
            receipts.iter().map(|it| Path::from_iter(it.location.parts().skip(1))).filter(|it| !moves.contains(it));
        findings.problems.extend(gone.map(|path| Problem::Unmarked(path.to_string())));
        let known: BTreeSet<String> = findings.depots.keys().chain(expected.keys()).map(|it| segment(it)).collect();
        findings.problems.extend(marked.difference(&known).map(|depot| Problem::Empty(format!("{DAYS}/{depot}"))));
        Ok(findings)
    }

    /// Checks the objects of all depots, or only those that could fill some holes. Notes the markers that they need.
    async fn check_levels(
        &self,
        holes: Option<&BTreeMap<String, Ranges>>,
        findings: &mut InquiryResult,
        needed: &mut BTreeSet<Path>,
    ) -> Result<()> {
        for level in [INCOMING, HOURS, DAYS] {
            let folders = match holes {
                _ if level == INCOMING => vec![(level.into(), None)],
                Some(holes) => holes.iter().map(|(depot, hole)| (folder(level, depot), hole.span())).collect(),
                None => self.folders(level).await?.into_iter().map(|folder| (folder, None)).collect(),
            };
            for (folder, span) in folders {
                let mut objects = self.objects(folder).await?;
                objects.retain(|(_, it)| {
                    span.is_none_or(|(after, to)| *it.logged.start() <= to && *it.logged.end() > after)
                });
                let checks = stream::iter(objects).map(async |(meta, _)| {
                    let object = self.get(&meta.location).await?;
                    let checker = self.checker.clone();
                    compute(move || check(object, level, checker.as_ref().map(|it| &*it.signers))).await
                });
                let mut checks = pin!(checks.buffered(OBJECTS_AHEAD));
                while let Some(outcome) = checks.next().await {
                    match unless_gone(outcome) {
                        Err(error @ (Error::Damaged { .. } | Error::Newer { .. })) => {
                            findings.problems.push(Problem::Unreadable(error));
                        }
                        outcome => {
                            if let Some((object, unsigned)) = outcome? {
                                tally(&object, level, findings, needed);
                                findings.problems.extend(unsigned);
                            }
                        }
                    }
                }
            }
        }
        Ok(())
    }
}

fn check(object: Object, level: &str, signers: Option<&dyn Signers>) -> Result<(Object, Vec<Problem>)> {
    let mut unsigned = Vec::new();
    for section in &object.sections {
        object.check(section)?;
        if level != INCOMING && segment(&section.depot) != owner(&object.path) {
            return Err(damaged(&object.path, "it is in another depot's folder"));
        }
        match signers.map_or(Ok(()), |signers| signers::check(&object, section, signers)) {
            Err(Error::Unsigned { name, depot }) => unsigned.push(Problem::Unsigned { name, depot }),
            outcome => outcome?,
        }
    }
    Ok((object, unsigned))
}

fn tally(object: &Object, level: &str, findings: &mut InquiryResult, needed: &mut BTreeSet<Path>) {
    (findings.objects, findings.bytes) = (findings.objects + 1, findings.bytes + object.bytes.len() as u64);
    for section in &object.sections {
        findings.depots.entry(section.depot.clone()).or_default().add(&section.coverage);
        findings.marks.entry(section.depot.clone()).or_default().add(section);
        findings.versions.add_section(section, &(0..i64::MAX));
        findings.readings += section.blocks.iter().map(|block| block.readings).sum::<u64>();
        needed.extend(section.sensors().filter(|_| level != INCOMING).map(|it| marker(it, &section.depot)));
    }
}

fn holes(findings: &InquiryResult, expected: &BTreeMap<String, i64>) -> BTreeMap<String, Ranges> {
    let hole = |depot: &String| {
        let found = findings.depots.get(depot).map(Coverage::all).unwrap_or_default();
        let end = found.span().map(|span| span.1).max(expected.get(depot).copied())?;
        Some((depot.clone(), Ranges::of(-1, end).without(&found))).filter(|(_, hole)| !hole.is_empty())
    };
    findings.depots.keys().chain(expected.keys()).filter_map(hole).collect()
}
