//! Keeps two series of line protocol from counting as one sensor.
//!
//! To InfluxDB, lines that differ in their measurement, their field or any tag are two series. Nothing in `temperature,sensor=fridge` and
//! `humidity,sensor=fridge` says which the fleet's `fridge` is. So the first that comes has the sensor, and any other is rejected, until a mapping
//! says which is meant.
//!
//! A series is remembered as one of its lines. Whether it still names the sensor, and whether a mapping chooses it, is found by reading that
//! line again. So only a change of the fleet that bears on that line can free its sensor.
//!
//! The same goes for two devices that a mapping gives one name. The first has the sensor, unless the fleet's `sent_by` names another.

mod claimed;
mod holders;
mod sharing;
#[cfg(test)]
mod tests;
mod untagged;

use std::collections::{BTreeSet, HashMap};

use tiertrack_depot::Incoming;
use tiertrack_protocol::claims::Claim;

use self::holders::Held;
pub(crate) use self::holders::Holders;
pub(crate) use self::sharing::Sharing;
use crate::parse::{Batch, Naming, Origin, origin_of};
use crate::vocabulary::Vocabulary;

/// For each sensor. A device measures only a few things.
const MOST_RIVALS: usize = 16;

/// The items that are to be rejected, by index, with the reasons.
pub type Refused = HashMap<usize, String>;

/// What has been made of a batch's series.
#[derive(Default)]
pub(crate) struct Sorting {
    pub refused: Refused,
    /// The indexes of the items that are known to be something else than their sensors' readings, in order, and names for those.
    pub unused: Vec<usize>,
    pub extras: BTreeSet<String>,
    /// The sensors that have been given to another series, as they were before.
    given: HashMap<String, Held>,
}

enum Verdict {
    Read,
    /// It is read, and has the sensor from now on.
    Takes,
    /// It is known to be something else than its sensor's reading.
    Unused,
    Refused(String),
}

/// What a depot that has had no lines yet would refuse of a batch, by index. It takes out what is unused.
pub fn sort_as_if_new(batch: &mut Batch, vocabulary: &Vocabulary, is_valid: impl Fn(Incoming) -> bool) -> Refused {
    let Sorting { refused, unused, mut extras, .. } = sort(batch.tagged(), &Default::default(), vocabulary, is_valid).0;
    batch.remove(&unused);
    batch.extras.append(&mut extras);
    refused.into_iter().map(|(index, why)| (index - unused.partition_point(|&it| it < index), why)).collect()
}

/// Also returns each sensor that there is news of. A reading gives its series the sensor only if it `is_valid` for that sensor.
fn sort<'a>(
    tagged: impl Iterator<Item = (usize, Incoming<'a>, &'a Origin)> + Clone,
    known: &foldhash::HashMap<String, Held>,
    vocabulary: &Vocabulary,
    is_valid: impl Fn(Incoming) -> bool,
) -> (Sorting, Vec<(String, Held)>) {
    let (mut refused, mut updated, free) = (Refused::new(), HashMap::<&str, Held>::new(), Held::default());
    let (mut unused, mut names, mut line) = (Vec::new(), Batch::default(), String::new());
    // The surest come first, wherever they stand in the batch.
    let named = |naming| tagged.clone().filter(move |it| it.2.naming == naming);
    for (index, reading, origin) in [Naming::Chosen, Naming::Plain, Naming::Beside].into_iter().flat_map(named) {
        let sensor = reading.sensor;
        origin.write_line(&mut line);
        let held = updated.get(sensor).or_else(|| known.get(sensor)).unwrap_or(&free);
        if let Some(why) = refusal_of_device(sensor, origin, held, vocabulary) {
            refused.insert(index, why);
            continue;
        }
        let is_unopposed = origin.meant.is_empty() || held.rivals.is_empty();
        let is_device = origin.device().is_some();
        let seen_since = if is_device { held.seen_since } else { vocabulary.last_came(sensor) };
        if is_unopposed && held.seen_since == seen_since && held.claimed().rival_of(&line) == Some(&line) {
            continue;
        }
        let line = line.clone();
        match judge(sensor, origin, held, vocabulary) {
            Verdict::Takes if is_valid(reading) => {
                let turn = held.claim.as_ref().map_or(0, |claim| claim.turn.saturating_add(1));
                let claim = Some(Claim { line: held.claimed().with(&line), turn });
                let rivals = if is_device { held.rivals.clone() } else { Vec::new() };
                updated.insert(sensor, Held { claim, seen_since, rivals, ..Held::default() });
            }
            Verdict::Read if held.seen_since != seen_since => {
                _ = updated.insert(sensor, Held { seen_since, ..held.clone() })
            }
            Verdict::Takes | Verdict::Read => {}
            Verdict::Refused(why) => {
                if held.claim.is_some() && held.rivals.len() < MOST_RIVALS && !held.rivals.contains(&line) {
                    updated.insert(sensor, Held { rivals: [&held.rivals[..], &[line]].concat(), ..held.clone() });
                }
                refused.insert(index, why);
            }
            Verdict::Unused => {
                let part = origin.series.named_field().filter(|&field| field != sensor);
                names.note_extra(&[sensor, "/", part.unwrap_or(&origin.series.key.measurement)].concat());
                unused.push(index);
            }
        }
    }
    let updated = Vec::from_iter(updated.into_iter().map(|(name, held)| (name.to_owned(), held)));
    unused.sort_unstable();
    (Sorting { refused, unused, extras: names.extras, given: HashMap::new() }, updated)
}

fn refusal_of_device(sensor: &str, new: &Origin, held: &Held, vocabulary: &Vocabulary) -> Option<String> {
    let (device, named) = (new.device()?, vocabulary.mappings.device_of(sensor));
    let holder = held.claimed().device.and_then(|line| origin_of(line, sensor, vocabulary));
    let meant = named.or(holder.as_ref().and_then(Origin::device)).filter(|&meant| meant != device)?;
    let how = if named.is_some() { "is to be sent by" } else { "has come from" };
    Some(format!(
        "{sensor:.40} {how} device {meant:.32}, so {device:.32} is left out; name the right one under `sent_by` in sensors.csv"
    ))
}

fn judge(sensor: &str, new: &Origin, held: &Held, vocabulary: &Vocabulary) -> Verdict {
    // Any other device has been refused.
    if new.device().is_some() {
        return Verdict::Takes;
    }
    let (series, read) = (&new.series, |line: &str| origin_of(line, sensor, vocabulary));
    let holder = match (held.claimed().series, &held.untagged) {
        (Some(line), _) => read(line),
        (None, Some(untagged)) if untagged.may_be(series) => return Verdict::Takes,
        (None, untagged) => untagged.iter().flat_map(|it| it.lines(sensor, series)).find_map(|line| read(&line)),
    };
    let mut known = holder.iter().cloned().chain(held.rivals.iter().filter_map(|line| read(line)));
    if !new.meant.is_empty() && known.any(|it| it.naming == Naming::Chosen) {
        return Verdict::Unused;
    }
    let Some(holder) = holder else {
        let left_out = series.beside(series);
        return match new.meant.first() {
            Some(listed) => Verdict::Refused(format!(
                "a mapping reads {sensor:.40} from `{listed:.30}`, so {left_out} is left out; list it there if it is meant"
            )),
            None if new.naming == Naming::Beside => Verdict::Refused(format!(
                "{left_out} came beside other fields, and may be {sensor:.40}; say in mappings.toml which fields are meant"
            )),
            None => Verdict::Takes,
        };
    };
    let first = &holder.series;
    let is_other_field = first.field != series.field;
    match (holder.naming, new.naming) {
        _ if first == series => Verdict::Read,
        // A sensor that has moved comes through its new depot's gateway.
        _ if held.seen_since < vocabulary.last_came(sensor) && first.is_alike_but_for_host(series) => Verdict::Takes,
        (Naming::Plain | Naming::Beside, Naming::Chosen) => Verdict::Takes,
        (Naming::Chosen, Naming::Plain) if first.field == sensor && !is_other_field => Verdict::Unused,
        (_, Naming::Beside) if is_other_field => Verdict::Unused,
        (_, Naming::Plain) if first.key == series.key && first.named_field().is_none() => Verdict::Unused,
        _ => {
            let remedy = match first.key.measurement == series.key.measurement && !is_other_field {
                true => "choose with `unless`, or join them with `ignore_tags`, in mappings.toml",
                false => "say in mappings.toml which is meant",
            };
            let (first, second) = (first.beside(series), series.beside(first));
            Verdict::Refused(format!("{sensor:.40} has come as {first}, so {second} is left out; {remedy}"))
        }
    }
}
