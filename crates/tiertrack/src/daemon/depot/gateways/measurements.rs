//! Keeps two measurements under one tag from counting as one sensor.
//!
//! To InfluxDB, `temperature,sensor=fridge` and `humidity,sensor=fridge` are two series. Nothing in them says which the fleet's
//! `fridge` is. So the first that comes has the sensor, and any other is rejected, until a mapping says which is meant. What
//! each sensor has come under goes on disk before the reading is logged.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::Path;

use tiertrack_depot::Incoming;

use super::side_file::SideFile;
use crate::daemon::depot::parse::{Batch, Origin, Series};
use crate::daemon::depot::vocabulary::Vocabulary;

/// For each sensor. A device measures only a few things.
const MOST_SERIES: usize = 16;

pub struct Measurements {
    file: SideFile,
    /// By sensor: those that a mapping has read, newest first, and then the others in the order that they came.
    series: HashMap<String, Vec<Series>>,
}

/// What [`Measurements::sort`] has made of a batch.
pub struct Sorting {
    pub refused: Refused,
    /// The sensors that had come under no series before.
    newly_given: HashSet<String>,
}

/// The items that are to be rejected, by index, with the reasons.
pub type Refused = HashMap<usize, String>;

enum Verdict {
    Read,
    /// It is known to be something else than its sensor's reading.
    Unused,
    Refused(String),
}

impl Measurements {
    pub fn open(data: &Path) -> Measurements {
        let mut series = HashMap::new();
        let file = SideFile::open(data.join("measurements"), |_, (name, it)| _ = series.insert(name, it));
        Measurements { file, series }
    }

    /// Takes out of the batch what is unused. A reading gives its series the sensor only if it `is_valid` for that sensor.
    pub fn sort(
        &mut self,
        batch: &mut Batch,
        vocabulary: &Vocabulary,
        is_valid: impl Fn(Incoming) -> bool,
    ) -> io::Result<Sorting> {
        let (refused, updated) = sort(batch, &self.series, vocabulary, is_valid);
        let is_new = |name: &&String| self.series.get(*name).is_none_or(Vec::is_empty);
        let newly_given = updated.iter().map(|(name, _)| name).filter(is_new).cloned().collect();
        self.save(updated)?;
        Ok(Sorting { refused, newly_given })
    }

    /// Frees each sensor that was given to a series whose readings were then all rejected.
    pub fn take_back(&mut self, Sorting { mut newly_given, .. }: Sorting, batch: &Batch, rejected: &[(usize, String)]) {
        if newly_given.is_empty() {
            return;
        }
        for (index, reading, _) in batch.tagged() {
            if rejected.binary_search_by_key(&index, |it| it.0).is_err() {
                newly_given.remove(reading.sensor);
            }
        }
        if let Err(error) = self.save(newly_given.into_iter().map(|name| (name, Vec::new())).collect()) {
            tracing::warn!("cannot save the measurements of sensors: {error}");
        }
    }

    fn save(&mut self, updated: Vec<(String, Vec<Series>)>) -> io::Result<()> {
        if !updated.is_empty() {
            self.file.append(&updated)?;
            self.series.extend(updated);
            self.file.compact(self.series.iter());
        }
        Ok(())
    }
}

/// What a depot that has had no lines yet would refuse of a batch, by index. It takes out what is unused.
pub fn sort_as_if_new(batch: &mut Batch, vocabulary: &Vocabulary, is_valid: impl Fn(Incoming) -> bool) -> Refused {
    sort(batch, &HashMap::new(), vocabulary, is_valid).0
}

/// Also returns the series of each sensor that there is news of.
fn sort(
    batch: &mut Batch,
    series_of: &HashMap<String, Vec<Series>>,
    vocabulary: &Vocabulary,
    is_valid: impl Fn(Incoming) -> bool,
) -> (Refused, Vec<(String, Vec<Series>)>) {
    let (mut refused, mut updated) = (HashMap::new(), HashMap::<&str, Vec<Series>>::new());
    let (mut unused, mut names) = (Vec::new(), Batch::default());
    // What a mapping says comes first, wherever it stands in the batch.
    let mapped = batch.tagged().filter(|it| it.2.series.is_mapped);
    for (index, reading, origin) in mapped.chain(batch.tagged().filter(|it| !it.2.series.is_mapped)) {
        let (sensor, series) = (reading.sensor, &origin.series);
        let known = updated.get(sensor).or(series_of.get(sensor)).map_or(&[][..], Vec::as_slice);
        let verdict = judge(sensor, origin, known, vocabulary);
        let is_news = match verdict {
            Verdict::Read => !known.contains(series) && is_valid(reading),
            Verdict::Unused => false,
            Verdict::Refused(_) => (1..MOST_SERIES).contains(&known.len()) && !known.contains(series),
        };
        if is_news {
            let mut all = known.to_vec();
            all.truncate(MOST_SERIES - 1);
            all.insert(if series.is_mapped { 0 } else { all.len() }, series.clone());
            updated.insert(sensor, all);
        }
        match verdict {
            Verdict::Read => {}
            Verdict::Refused(why) => _ = refused.insert(index - unused.len(), why),
            Verdict::Unused => {
                let part = series.named_field().unwrap_or(&series.measurement);
                names.note_extra(&[sensor, "/", part].concat());
                unused.push(index);
            }
        }
    }
    let updated = Vec::from_iter(updated.into_iter().map(|(name, all)| (name.to_owned(), all)));
    if !unused.is_empty() {
        batch.remove(&unused);
        batch.extras.append(&mut names.extras);
    }
    (refused, updated)
}

fn judge(sensor: &str, Origin { series, meant }: &Origin, known: &[Series], vocabulary: &Vocabulary) -> Verdict {
    if series.is_mapped || meant.is_empty() && known.first() == Some(series) || !vocabulary.is_sensor(sensor) {
        return Verdict::Read;
    }
    if known.iter().any(|it| it.measurement != series.measurement && meant.contains(&it.measurement)) {
        return Verdict::Unused;
    }
    // A mapping may also say which is meant by reading the other as something else.
    let is_given_up = |it: &Series| !it.is_mapped && vocabulary.mappings.list(&it.measurement);
    let is_own = |it: &Series| (&it.measurement, &it.field) == (&series.measurement, &series.field);
    match (known.iter().find(|it| is_own(it) || !is_given_up(it)), meant.first()) {
        (None, None) => Verdict::Read,
        (Some(first), _) if is_own(first) => Verdict::Read,
        (Some(first), _) if first.measurement == series.measurement && first.named_field().is_none() => Verdict::Unused,
        (Some(first), _) => Verdict::Refused(format!(
            "{sensor:.40} has come as {first}, so {series} is left out; say in mappings.toml which is meant"
        )),
        (None, Some(listed)) => Verdict::Refused(format!(
            "a mapping reads {sensor:.40} from `{listed:.30}`, so {series} is left out; list it there if it is meant"
        )),
    }
}
