//! Takes out of a fleet what a spreadsheet does not show: the spaces around a field, and how a column's name was typed.
//!
//! Releases up to 0.3.0 took every field as it was written, and a running fleet may hold such texts. To trim one would retire
//! or relabel a sensor, so a text that the fleet already has in that very place is kept.

use std::borrow::Cow;

use foldhash::{HashMap, HashSet};
use icu_normalizer::ComposingNormalizerBorrowed;

use crate::fleet::Place;
use crate::{Catalog, Fleet, Problems, Profile, StaleAfter};

/// Spaces of every kind, and the marks without width that come with text that is pasted.
fn is_blank(character: char) -> bool {
    character.is_whitespace() || matches!(character, '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{2060}' | '\u{feff}')
}

/// A field without its padding. CSV takes a quote that follows a space for part of the text, so such quotes go too.
pub(crate) fn trimmed(field: &str) -> &str {
    let text = field.trim_matches(is_blank);
    let unquoted = text.strip_prefix('"').and_then(|text| text.strip_suffix('"'));
    unquoted.filter(|_| field.starts_with(is_blank)).map_or(text, |text| text.trim_matches(is_blank))
}

fn is_padded(field: &str) -> bool {
    let is_plain = |end: Option<&u8>| end.is_none_or(u8::is_ascii_graphic);
    !(is_plain(field.as_bytes().first()) && is_plain(field.as_bytes().last())) && trimmed(field).len() != field.len()
}

/// The same for texts that a reader would take for one: it ignores capitals, spacing, the width of letters, how accents are
/// encoded, the kind of dash or apostrophe, and a closing full stop.
pub(crate) fn likeness(text: &str) -> Cow<'_, str> {
    if text.bytes().all(|byte| byte.is_ascii_graphic() && !byte.is_ascii_uppercase()) && !text.ends_with('.') {
        return text.into();
    }
    let plain = |character| match character {
        '\u{2010}'..='\u{2015}' | '\u{2212}' => '-',
        '\u{2018}' | '\u{2019}' => '\'',
        other => other,
    };
    let text: String =
        ComposingNormalizerBorrowed::new_nfkc().normalize(text).to_lowercase().chars().map(plain).collect();
    let words = Vec::from_iter(text.split(is_blank).filter(|word| !word.is_empty())).join(" ");
    words.trim_end_matches('.').to_owned().into()
}

/// Whether a header stands for one of the columns that have a fixed name, as `Valid min` does for `valid_min`.
pub(crate) fn names_column(header: &str, column: &str) -> bool {
    likeness(trimmed(header)).replace([' ', '-'], "_") == column
}

/// How a running fleet spells what it has.
#[derive(Default)]
pub(crate) struct Spellings<'a> {
    /// Every hub and depot.
    nodes: HashSet<&'a str>,
    columns: Vec<&'a str>,
    /// Those of the columns that are the sensors' own, and the rest.
    sensor_labels: &'a [String],
    depot_labels: &'a [String],
    padded_sensors: HashSet<&'a str>,
    /// A sensor or a depot, a column, and its text there.
    padded_labels: HashSet<[&'a str; 3]>,
}

impl<'a> Spellings<'a> {
    pub fn of_nodes(names: impl IntoIterator<Item = &'a str>) -> Spellings<'a> {
        Spellings { nodes: names.into_iter().collect(), ..Spellings::default() }
    }

    /// It knows only of the sensors that have padding in `fleet`.
    pub fn of(catalog: &'a Catalog, fleet: &Fleet) -> Spellings<'a> {
        let (of_depots, of_sensors) = (&catalog.schema.depot_labels, &catalog.schema.sensor_labels);
        let mut known = Spellings::of_nodes(catalog.hubs.iter().map(|hub| &*hub.name));
        (known.sensor_labels, known.depot_labels) = (of_sensors, of_depots);
        known.columns.extend(of_depots.iter().chain(of_sensors).map(String::as_str));
        let mut note = |owner: &'a str, columns: &'a [String], texts: &'a [String]| {
            let padded = columns.iter().zip(texts).filter(|(_, text)| is_padded(text));
            known.padded_labels.extend(padded.map(|(column, text)| [owner, column, text]));
        };
        for depot in catalog.depots.iter() {
            known.nodes.insert(&depot.name);
            note(&depot.name, of_depots, &depot.labels);
        }
        let padded = fleet.sensors.iter().filter(|it| it.labels.iter().chain([&it.name]).any(|text| is_padded(text)));
        for (id, no) in catalog.places_of(padded.flat_map(|it| [&it.name, trimmed(&it.name)])) {
            let (depot, no) = (&catalog.depots[id as usize], usize::from(no));
            let sensor = &depot.sensors[no];
            known.padded_sensors.extend(Some(&*sensor.name).filter(|name| is_padded(name)));
            if sensor.retired.is_none() {
                note(&sensor.name, of_sensors, &catalog.label_sets[depot.label_sets[no] as usize]);
            }
        }
        known
    }

    /// Trims all that these do not have, and returns the hubs that look like slips.
    pub fn tidy(&self, fleet: &mut Fleet) -> Vec<(Place, String)> {
        fleet
            .depot_labels
            .iter_mut()
            .for_each(|header| *header = self.column(header, &[StaleAfter::COLUMN]).to_owned());
        let fixed = [&Profile::COLUMNS[..], &[crate::senders::SENT_BY]].concat();
        fleet.sensor_labels.iter_mut().for_each(|header| *header = self.column(header, &fixed).to_owned());
        let is_known = |name: &&String| Profile::has_column(name) && self.sensor_labels.contains(name);
        fleet.always_labels.extend(fleet.sensor_labels.iter().filter(is_known).cloned());
        let is_known =
            |name: &&String| name.eq_ignore_ascii_case(StaleAfter::COLUMN) && self.depot_labels.contains(name);
        fleet.always_labels.extend(fleet.depot_labels.iter().filter(is_known).cloned());
        let node = |name: &mut String| trim_unless(name, |name| self.nodes.contains(name));
        let labels = |owner: &str, columns: &[String], texts: &mut [String]| {
            for (column, text) in columns.iter().zip(texts) {
                trim_unless(text, |text| self.padded_labels.contains(&[owner, column, text]));
            }
        };
        // Two homes that differ only in their padding are one hub.
        let mut written = HashMap::default();
        fleet.hubs.retain_mut(|hub| {
            let as_written = hub.name.clone();
            node(&mut hub.name);
            hub.address = hub.address.as_deref().map(trimmed).filter(|it| !it.is_empty()).map(String::from);
            let first = written.entry(hub.name.clone()).or_insert_with(|| as_written.clone());
            *first == as_written || hub.address.is_some()
        });
        for depot in &mut fleet.depots {
            [&mut depot.name, &mut depot.hub].into_iter().for_each(node);
            labels(&depot.name, &fleet.depot_labels, &mut depot.labels);
        }
        for sensor in &mut fleet.sensors {
            trim_unless(&mut sensor.name, |name| self.padded_sensors.contains(name));
            node(&mut sensor.depot);
            labels(&sensor.name, &fleet.sensor_labels, &mut sensor.labels);
        }
        self.hubs_alike(fleet)
    }

    fn column<'b>(&'b self, header: &'b str, fixed: &[&'b str]) -> &'b str {
        let known = |is_it: &dyn Fn(&str) -> bool| self.columns.iter().copied().find(|column| is_it(column));
        known(&|column| column == header)
            .or_else(|| known(&|column| column.eq_ignore_ascii_case(trimmed(header))))
            .or_else(|| fixed.iter().copied().find(|column| names_column(header, column)))
            .unwrap_or(trimmed(header))
    }

    /// To name a hub in `depots.csv` is enough to make one, so nothing else would notice such a slip.
    fn hubs_alike(&self, fleet: &Fleet) -> Vec<(Place, String)> {
        let mut first = HashMap::default();
        let flaw = |(row, hub): (usize, &'_ crate::FleetHub)| {
            let (name, other) = (&hub.name, *first.entry(likeness(&hub.name).into_owned()).or_insert(row));
            let other = &fleet.hubs[other].name;
            let are_running = self.nodes.contains(&**name) && self.nodes.contains(&**other);
            (name != other && !are_running).then(|| {
                let how = difference(name, other);
                (
                    Place::Hub(row),
                    format!("hub `{name}` differs from `{other}` only in {how}; spell them alike, or rename one"),
                )
            })
        };
        fleet.hubs.iter().enumerate().filter_map(flaw).collect()
    }
}

fn trim_unless(field: &mut String, is_kept: impl FnOnce(&str) -> bool) {
    if is_padded(field) && !is_kept(field) {
        *field = trimmed(field).to_owned();
    }
}

/// What tells apart two texts of one [`likeness`], which may well be invisible.
pub(crate) fn difference(a: &str, b: &str) -> &'static str {
    let unspaced = |text: &str| text.replace(is_blank, "");
    if a.to_lowercase() == b.to_lowercase() {
        "capitals"
    } else if unspaced(a) == unspaced(b) {
        "spaces"
    } else if a.trim_end_matches('.') == b.trim_end_matches('.') {
        "a full stop"
    } else {
        "how its characters are typed or encoded"
    }
}

impl Catalog {
    /// What a fleet means to this catalog, given as its files have it.
    pub fn tidy(&self, mut fleet: Fleet) -> Result<Fleet, Problems> {
        let flaws = Spellings::of(self, &fleet).tidy(&mut fleet);
        Problems::check(flaws.into_iter().map(|(_, flaw)| flaw)).map(|()| fleet)
    }
}
