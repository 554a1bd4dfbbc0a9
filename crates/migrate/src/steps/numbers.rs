//! The numbers of a depot's sensors. Restored roots used to give numbers out again, so a log's can differ from the catalog's.

use std::collections::{HashMap, VecDeque};

use tiertrack_query::SensorNo;

use super::{Step, Steps};
use crate::{Error, Value};

pub const STEPS: Steps = &[("SavedConfig", Step::Rewrite(fix_numbers))];

/// The log's number for each of the catalog's, and the names of the log's other sensors.
type Table = (Vec<SensorNo>, Vec<String>);

fn fix_numbers(note: &mut Value) -> Result<(), Error> {
    let (names, known) = (note.take("names")?.read()?, note.take("incarnations")?);
    let at_root = note.get("config.layout.sensors")?.items().map(|sensor| sensor.copy("name"));
    let at_root = at_root.collect::<Result<Vec<String>, _>>()?;
    let ((mut in_log, strays), restore_id): (Table, u64) = if known.get("all")?.items().next().is_none() {
        (by_position(names, &at_root), note.copy("restore_id")?)
    } else {
        let strays = known.get("unknown_at_root")?.items().filter_map(|it| it.items().next().cloned());
        ((known.copy("in_log")?, Value::from_iter(strays).read()?), known.copy("restore_id")?)
    };
    if strays.is_empty() && in_log.is_sorted() {
        in_log.clear();
    }
    note.set("numbers", Value::record([("in_log", Value::from_iter(in_log)), ("strays", Value::from_iter(strays))]))?;

    let layout = note.get_mut("config.layout")?;
    layout.set("branches", Value::List(vec![Value::record([("id", restore_id.into()), ("after", 0.into())])]))?;
    // It has sensors that it had yet to tell restored roots of. No catalog has this lineage, so it is held.
    if known.copy("is_unsettled")? {
        let unknown = Value::from_iter([at_root.len() as u64, u64::MAX]);
        layout.get_mut("labels.lineage")?.set("changes", Value::List(vec![unknown]))?;
    }
    Ok(())
}

/// Before 0.3.0, a name's nth number at the root was its nth in the log. The note had no `names` if the two lists were the same.
fn by_position(mut names: Vec<String>, at_root: &[String]) -> Table {
    let mut free = HashMap::<String, VecDeque<usize>>::new();
    names.iter().enumerate().for_each(|(no, name)| free.entry(name.clone()).or_default().push_back(no));
    let in_log = Vec::from_iter(at_root.iter().map(|name| {
        let known = free.get_mut(name).and_then(VecDeque::pop_front);
        names.extend(known.is_none().then(|| name.clone()));
        known.unwrap_or(names.len() - 1) as SensorNo
    }));
    let mut strays = Vec::from_iter(free.into_values().flatten());
    strays.sort_unstable();
    (in_log, strays.into_iter().map(|no| names[no].clone()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_name_keeps_its_numbers_in_order() {
        let names = |text: &str| Vec::from_iter(text.chars().map(String::from));
        assert_eq!(by_position(Vec::new(), &names("aba")), (vec![0, 1, 2], Vec::new()));
        assert_eq!(by_position(names("axbay"), &names("aabc")), (vec![0, 3, 2, 5], names("xy")));
    }
}
