//! The maintenance windows, and an index by their labels. There may be a thousand of them, and a hundred thousand alerts to match.

use std::collections::{BTreeMap, HashMap};
use std::ops::{Deref, DerefMut};
use std::sync::OnceLock;

use itertools::Itertools;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tiertrack_protocol::Selector;
use tiertrack_query::Time;

use super::MaintenanceWindow;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct Windows {
    all: Vec<MaintenanceWindow>,
    /// It is made when it is first needed after a change.
    #[serde(skip)]
    index: OnceLock<Index>,
}

/// The windows that have the same labels.
#[derive(Clone, Debug)]
pub(super) struct Alike {
    pub labels: Selector,
    pub times: RangeSet<Time>,
    /// Among all the windows, in order.
    pub places: Vec<usize>,
}

#[derive(Clone, Debug, Default)]
struct Index {
    kinds: Vec<Alike>,
    /// Each kind is under the texts of just one of its labels: the one that it shares least with the others.
    by_text: HashMap<String, Vec<usize>>,
    /// The kind that has no labels.
    of_all: Option<usize>,
    times: RangeSet<Time>,
}

impl Index {
    fn of(windows: &[MaintenanceWindow]) -> Index {
        let (mut index, mut kinds) = (Index::default(), BTreeMap::new());
        for (place, window) in windows.iter().enumerate().filter(|it| it.1.from < it.1.to) {
            let blank = || Alike { labels: window.labels.clone(), times: RangeSet::new(), places: Vec::new() };
            let kind = kinds.entry(&window.labels).or_insert_with(blank);
            kind.places.push(place);
            [&mut kind.times, &mut index.times].into_iter().for_each(|it| it.insert(window.from..window.to));
        }
        let uses = kinds.keys().flat_map(|labels| labels.pairs()).map(|it| it.1).counts();
        for (no, labels) in kinds.keys().enumerate() {
            match labels.0.values().min_by_key(|texts| texts.iter().map(|text| uses[&**text]).max()) {
                Some(texts) => texts.iter().for_each(|text| index.by_text.entry(text.clone()).or_default().push(no)),
                None => index.of_all = Some(no),
            }
        }
        Index { kinds: kinds.into_values().collect(), ..index }
    }
}

impl Windows {
    /// When any of them is on.
    pub fn times(&self) -> &RangeSet<Time> {
        &self.index().times
    }

    /// No others can admit a sensor whose labels have only these texts.
    pub fn that_may_admit<'a>(&self, texts: impl Iterator<Item = &'a str>) -> impl Iterator<Item = &Alike> {
        let Index { kinds, by_text, of_all, .. } = self.index();
        texts.filter_map(|text| by_text.get(text)).flatten().chain(of_all).sorted().dedup().map(|&no| &kinds[no])
    }

    fn index(&self) -> &Index {
        self.index.get_or_init(|| Index::of(&self.all))
    }
}

impl Deref for Windows {
    type Target = Vec<MaintenanceWindow>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl DerefMut for Windows {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.index.take();
        &mut self.all
    }
}
