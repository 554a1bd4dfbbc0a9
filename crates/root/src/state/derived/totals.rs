//! For each row, the merge of all its open parts.
//!
//! A report changes some hundreds of these, scattered among hundreds of thousands. Groups are numbered from zero, so
//! finding one takes no search.

use foldhash::HashMap;
use smallvec::SmallVec;
use tiertrack_query::{Cell, Key, QueryId, Shared, Span, Time};

/// One cell's windows, in order. There is seldom more than one.
type Windows = SmallVec<[(Option<Time>, Span); 1]>;

/// By query, and then by group. An additive key that adds up to exactly zero is left out. A copy shares each query's totals.
#[derive(Clone, Debug, Default)]
pub(crate) struct Totals(HashMap<QueryId, Shared<Vec<Windows>>>);

impl Totals {
    pub fn get(&self, key: Key<Cell>) -> Option<Span> {
        let windows = self.windows(key.id);
        find(windows, key).ok().map(|at| windows[at].1)
    }

    /// The cell must exist.
    pub fn set(&mut self, key: Key<Cell>, total: Option<Span>) {
        let (groups, group) = (self.0.entry(key.id.query).or_default(), key.id.group as usize);
        if groups.len() <= group {
            groups.resize(group + 1, Windows::new());
        }
        let windows = &mut groups[group];
        match (find(windows, key), total) {
            (Ok(at), Some(total)) => windows[at].1 = total,
            (Ok(at), None) => {
                windows.remove(at);
                windows.shrink_to_fit();
            }
            (Err(at), Some(total)) => {
                windows.reserve_exact(1);
                windows.insert(at, (key.window, total));
            }
            (Err(_), None) => {}
        }
    }

    /// See [`crate::state::read_ahead`].
    pub fn read_ahead(&self, cells: impl Iterator<Item = Cell>) {
        let places = Vec::from_iter(cells.filter_map(|cell| self.0.get(&cell.query)?.get(cell.group as usize)));
        std::hint::black_box(places.iter().map(|windows| windows.capacity()).sum::<usize>());
        places.iter().for_each(|windows| _ = std::hint::black_box(windows.last().map(|it| (it.0, it.1.count))));
    }

    pub fn of_cell(&self, id: Cell) -> impl Iterator<Item = (Key<Cell>, Span)> {
        self.windows(id).iter().map(move |&(window, span)| (Key { id, window }, span))
    }

    pub fn of_query(&self, query: QueryId) -> impl Iterator<Item = (Key<Cell>, Span)> {
        let groups = self.0.get(&query).map_or(0, |groups| groups.len()) as u32;
        (0..groups).flat_map(move |group| self.of_cell(Cell { query, group }))
    }

    pub fn iter(&self) -> impl Iterator<Item = (Key<Cell>, Span)> {
        self.0.iter().flat_map(|(&query, groups)| {
            (0..).zip(groups).flat_map(move |(group, windows)| {
                windows.iter().map(move |&(window, span)| (Key { id: Cell { query, group }, window }, span))
            })
        })
    }

    pub fn forget(&mut self, query: QueryId) {
        self.0.remove(&query);
    }

    fn windows(&self, cell: Cell) -> &[(Option<Time>, Span)] {
        self.0.get(&cell.query).and_then(|groups| groups.get(cell.group as usize)).map_or(&[], SmallVec::as_slice)
    }
}

fn find(windows: &[(Option<Time>, Span)], key: Key<Cell>) -> Result<usize, usize> {
    windows.binary_search_by_key(&key.window, |(window, _)| *window)
}
