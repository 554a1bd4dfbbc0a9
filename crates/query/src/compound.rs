//! Standing queries that select more than one plain aggregate.
//!
//! Such a query is several [`Query`]s in the catalog, its *parts*. They have one name, one `WHERE` and consecutive ids, and each is tracked as
//! any other query is. Only the root knows that they belong together: it holds a row's cells all at once, and reads the row from them all.
//!
//! `count(DISTINCT column)` is a count that is also grouped by that column. Its bound is relative, so it is known which cells are zero.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::figure::{Figure, Known};
use crate::{Catalog, Cell, Estimate, Fold, Query, QueryId, Span};

/// What the first part of such a query has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Compound {
    pub parts: u32,
    /// Each with its alias.
    pub figures: Vec<(String, Figure)>,
    /// The place of the one that a ranking goes by.
    pub ranked_by: usize,
}

/// What one row's cells come to.
#[derive(Clone, Debug, Default)]
pub struct Readout {
    /// Of the first aggregate. `None` stands for SQL's NULL. An end that is not proved is infinite.
    pub estimate: Option<Estimate>,
    /// Of each of [`Query::aliases`].
    pub values: Vec<Option<Estimate>>,
    /// No depot has said anything of it.
    pub is_blank: bool,
    /// It is as it would be over no readings.
    pub is_empty: bool,
    pub is_exact: bool,
    /// See [`Span::is_superseded`].
    pub is_superseded: bool,
}

impl Readout {
    pub fn has_number(&self) -> bool {
        self.estimate.is_some() || self.values.iter().any(Option::is_some)
    }
}

impl Query {
    pub fn is_compound(&self) -> bool {
        self.part > 0 || self.compound.is_some()
    }

    /// How many parts it has, if it is the first. A plain query is its own one part.
    pub fn parts(&self) -> u32 {
        self.compound.as_ref().map_or(1, |compound| compound.parts)
    }

    /// Whether its first aggregate, which is the one that an alarm watches, depends on this part.
    pub fn is_judged_by(&self, part: u32) -> bool {
        self.compound.as_ref().is_none_or(|it| it.figures[0].1.reads(part as usize))
    }

    /// Whether that aggregate is just what one cell of its first part holds.
    pub fn is_judged_by_one_cell(&self) -> bool {
        let is_first_part = self.compound.as_ref().is_none_or(|it| it.figures[0].1 == Figure::Part(0));
        is_first_part && !self.counts_distinct && self.cells_per_group() == 1
    }

    /// The names of its aggregates, if it has several.
    pub fn aliases(&self) -> impl Iterator<Item = &str> {
        let figures = self.compound.iter().map(|compound| &compound.figures).filter(|all| all.len() > 1);
        figures.flatten().map(|(alias, _)| alias.as_str())
    }

    /// The number of a row that a ranking goes by.
    pub fn merit(&self, readout: &Readout) -> Option<Estimate> {
        *self.compound.as_ref().and_then(|it| readout.values.get(it.ranked_by)).unwrap_or(&readout.estimate)
    }

    /// This part of a row, from its own cells.
    fn read(&self, cells: &[Option<Span>]) -> Readout {
        let (fold, spans) = (self.rule.fold, || cells.iter().flatten());
        let is_superseded = fold.is_extreme() && spans().any(|span| span.is_superseded());
        let estimate = match self.counts_distinct {
            true => Some(Estimate::exact(spans().filter(|span| span.low > 0).count() as f64)),
            false => self.estimate(cells),
        };
        let proved = |estimate: Estimate| match fold {
            Fold::Max if is_superseded => Estimate { low: f64::NEG_INFINITY, ..estimate },
            Fold::Min if is_superseded => Estimate { high: f64::INFINITY, ..estimate },
            _ => estimate,
        };
        Readout {
            estimate: estimate.map(proved),
            values: Vec::new(),
            is_blank: spans().next().is_none(),
            is_empty: estimate == self.estimate(&[None]),
            is_exact: !is_superseded && spans().all(|span| span.width() == 0),
            is_superseded,
        }
    }
}

/// Which cells make each row of a query, whether it is compound or plain.
pub struct RowShape<'a> {
    first: QueryId,
    /// Each part. One that counts distinct texts has its cells for each row.
    parts: Vec<(&'a Query, Vec<Vec<u32>>)>,
    /// The rows by their labels, if there is such a part.
    rows: HashMap<&'a [String], usize>,
}

impl Catalog {
    /// Each query as its author sees it: by its first part.
    pub fn standing(&self) -> impl Iterator<Item = (QueryId, &Query)> {
        self.queries.iter().map(|(&id, query)| (id, query)).filter(|(_, query)| query.part == 0)
    }

    /// The cell that stands for the row that this one is in. Every depot that has a part in the row has one in that.
    pub fn first_of_row(&self, cell: Cell) -> Cell {
        let shape = self.row_shape(cell.query);
        shape.cells(shape.row_of(cell)).next().unwrap_or(cell)
    }

    /// Of the query that has a part with this id.
    pub fn row_shape(&self, id: QueryId) -> RowShape<'_> {
        let first = id - self.queries[&id].part;
        let (whole, mut rows, mut parts) = (&self.queries[&first], HashMap::default(), Vec::new());
        for (_, part) in self.queries.range(first..first + whole.parts()) {
            let mut by_row = Vec::new();
            if part.counts_distinct {
                rows.extend(whole.groups.iter().map(Vec::as_slice).zip(0..));
                by_row.resize(whole.groups.len(), Vec::new());
                for (labels, cell) in part.groups.iter().zip(0..) {
                    let row: usize = rows[&labels[..whole.columns.len()]];
                    by_row[row].push(cell);
                }
            }
            parts.push((part, by_row));
        }
        RowShape { first, parts, rows }
    }
}

impl RowShape<'_> {
    /// The number of the group whose row a cell is in.
    pub fn row_of(&self, cell: Cell) -> usize {
        let (part, cell) = (self.parts[(cell.query - self.first) as usize].0, cell.group as usize);
        match part.counts_distinct {
            true => self.rows[&part.groups[cell][..part.columns.len() - 1]],
            false => cell / part.cells_per_group(),
        }
    }

    /// Part by part. The first stands for the row.
    pub fn cells(&self, row: usize) -> impl Iterator<Item = Cell> {
        self.parts.iter().zip(self.first..).flat_map(move |((part, by_row), query)| {
            let size = if part.counts_distinct { 0 } else { part.cells_per_group() as u32 };
            let own =
                (row as u32 * size..(row as u32 + 1) * size).chain(by_row.get(row).into_iter().flatten().copied());
            own.map(move |group| Cell { query, group })
        })
    }

    /// `spans` are those of [`RowShape::cells`].
    pub fn read(&self, row: usize, mut spans: &[Option<Span>]) -> Readout {
        let Some(Compound { figures, .. }) = &self.parts[0].0.compound else { return self.parts[0].0.read(spans) };
        let mut whole = Readout { is_blank: true, is_empty: true, is_exact: true, ..Readout::default() };
        let known = Vec::from_iter(self.parts.iter().enumerate().map(|(place, (part, by_row))| {
            let size = by_row.get(row).map_or(part.cells_per_group(), Vec::len);
            let cells = spans.split_off(..size).expect("there is a span for each cell");
            let own = part.read(cells);
            whole.is_blank &= own.is_blank;
            whole.is_empty &= own.is_empty;
            whole.is_exact &= own.is_exact || part.counts_distinct || !figures.iter().any(|it| it.1.reads(place));
            whole.is_superseded |= own.is_superseded;
            Known { estimate: own.estimate, span: cells.first().copied().flatten() }
        }));
        let values = Vec::from_iter(figures.iter().map(|(_, figure)| figure.estimate(&known)));
        Readout { estimate: values[0], values: if values.len() > 1 { values } else { Vec::new() }, ..whole }
    }
}
