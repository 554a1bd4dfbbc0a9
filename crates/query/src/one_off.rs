//! A query that is asked once, of readings that are all at hand.
//!
//! It has the SQL, predicates, folds and figures of a standing query, and so the same meaning. It needs no bound, since nothing is sent:
//! a percentile counts each value, and a distinct count keeps each text.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use crate::aggregate::Aggregate;
use crate::alike::Inputs;
use crate::figure::Known;
use crate::sql::{self, Item, Parsed, Schema};
use crate::{Estimate, Fold, Predicate, Sample, Span, Zone};

pub struct OneOff {
    schema: Schema,
    parsed: Parsed,
}

/// What a [`OneOff`] comes to for a sensor under one set of labels.
pub struct Contribution {
    pub group: Vec<String>,
    /// By part, with the sensor's text if that counts distinct ones.
    parts: Vec<(Predicate, Option<String>)>,
    inputs: Inputs,
}

/// What some readings have given to one row, by part.
#[derive(Clone, Debug)]
pub struct Tally(Vec<Gathered>);

#[derive(Clone, Debug)]
enum Gathered {
    Folded(Fold, Option<Span>),
    /// With how often each came.
    Values(BTreeMap<i64, u64>),
    Texts(BTreeSet<String>),
}

/// One item of one row.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Field<'a> {
    Null,
    Number(f64),
    Text(&'a str),
}

impl OneOff {
    pub fn parse(sql: &str, labels: &[String], zone: Zone) -> Result<OneOff, String> {
        let schema = Schema { sensor_labels: labels.to_vec(), ..Schema::default() };
        match sql::parse(sql, &schema, zone)? {
            parsed if parsed.windowed => Ok(OneOff { schema, parsed }),
            _ => Err("`latest` is the present, which only a running network has; select FROM readings".into()),
        }
    }

    pub fn headings(&self) -> impl Iterator<Item = &str> {
        self.parsed.items.iter().map(|(heading, _)| heading.as_str())
    }

    pub fn is_grouped(&self) -> bool {
        !self.parsed.group_by.is_empty()
    }

    /// `text` gives a sensor's text in a column. `None` if none of its readings can count.
    pub fn contribution<'a>(&self, text: impl Fn(&str) -> &'a str) -> Option<Contribution> {
        let group = || self.group_of(&text);
        let text = |label| text(self.schema.name(label));
        let filter = Some(self.parsed.condition.residue(&text)).filter(Predicate::can_hold)?;
        let parts = self.parsed.parts.iter().map(|part| {
            (part.aggregate.terms(part.aggregate.fold(), &filter, &text), part.distinct.map(|it| text(it).to_owned()))
        });
        let parts = Vec::from_iter(parts);
        Some(Contribution { group: group(), inputs: Inputs::of(parts.iter().map(|it| &it.0)), parts })
    }

    /// A reading is the `previous` only of one in its own group.
    pub fn group_of<'a>(&self, text: impl Fn(&str) -> &'a str) -> Vec<String> {
        self.parsed.group_by.iter().map(|&label| text(self.schema.name(label)).to_owned()).collect()
    }

    /// Over no readings.
    pub fn blank(&self) -> Tally {
        Tally(Vec::from_iter(self.parsed.parts.iter().map(|part| match part.aggregate {
            _ if part.distinct.is_some() => Gathered::Texts(BTreeSet::new()),
            Aggregate::Percentile(_) => Gathered::Values(BTreeMap::new()),
            _ => Gathered::Folded(part.aggregate.fold(), None),
        })))
    }

    /// Of consecutive readings of one stay, which come after `previous`. `None` if none satisfies the `WHERE`.
    pub fn tally<S: Copy + Into<Sample>>(
        &self,
        of: &Contribution,
        previous: Option<S>,
        readings: &[S],
    ) -> Option<Tally> {
        let kinds = of.inputs.kinds(previous, readings);
        let failing = kinds.iter().position(|it| of.parts[0].0.holds(it.reading, it.previous))?;
        let mut tally = self.blank();
        for (gathered, (predicate, text)) in tally.0.iter_mut().zip(&of.parts) {
            let terms =
                kinds[failing..].iter().filter_map(|it| Some((predicate.term(it.reading, it.previous)?, it.count)));
            match gathered {
                Gathered::Folded(fold, span) => *span = fold.of_all(terms),
                Gathered::Values(counts) => terms.for_each(|(term, count)| *counts.entry(term).or_default() += count),
                Gathered::Texts(texts) => texts.extend(text.clone()),
            }
        }
        Some(tally)
    }

    /// The rows of these groups, after any `ORDER BY` and `LIMIT`.
    pub fn rows<'a>(&self, groups: impl Iterator<Item = (&'a [String], &'a Tally)>) -> Vec<Vec<Field<'a>>> {
        let Parsed { figures, items, order, limit, .. } = &self.parsed;
        let mut rows = Vec::from_iter(groups.map(|(group, tally)| {
            let known =
                Vec::from_iter(tally.0.iter().zip(&self.parsed.parts).map(|(it, part)| it.read(&part.aggregate)));
            (group, Vec::from_iter(figures.iter().map(|(_, figure)| figure.estimate(&known))))
        }));
        let field = |(group, figures): &(&'a [String], Vec<Option<Estimate>>), item: Item| match item {
            Item::Group(place) => Field::Text(&group[place]),
            Item::Figure(place) => figures[place].map_or(Field::Null, |estimate| Field::Number(estimate.value)),
        };
        rows.sort_by(|a, b| {
            order.iter().fold(Ordering::Equal, |so_far, &(item, descending)| {
                let (a, b) = if descending { (b, a) } else { (a, b) };
                so_far.then_with(|| field(a, item).partial_cmp(&field(b, item)).expect("a figure is finite"))
            })
        });
        let shown = rows.iter().take(limit.unwrap_or(usize::MAX));
        shown.map(|row| items.iter().map(|&(_, item)| field(row, item)).collect()).collect()
    }
}

impl Contribution {
    pub fn reads_previous(&self) -> bool {
        self.inputs.previous
    }
}

impl Tally {
    /// Both must be of one query.
    pub fn add(&mut self, other: Tally) {
        for pair in self.0.iter_mut().zip(other.0) {
            match pair {
                (Gathered::Folded(fold, own), Gathered::Folded(_, other)) => {
                    *own = own.iter().copied().chain(other).reduce(|a, b| fold.merge(a, b));
                }
                (Gathered::Values(own), Gathered::Values(other)) => {
                    other.into_iter().for_each(|(value, count)| *own.entry(value).or_default() += count);
                }
                (Gathered::Texts(own), Gathered::Texts(other)) => own.extend(other),
                _ => unreachable!("the tallies are of different queries"),
            }
        }
    }
}

impl Gathered {
    fn read(&self, aggregate: &Aggregate) -> Known {
        let number = match (self, aggregate) {
            (&Gathered::Folded(fold, span), _) => {
                return Known { estimate: aggregate.estimate(fold, None, &[span]), span };
            }
            (Gathered::Texts(texts), _) => Some(texts.len() as f64),
            (Gathered::Values(counts), Aggregate::Percentile(fraction)) => {
                let index = (fraction * counts.values().sum::<u64>().saturating_sub(1) as f64) as u64;
                let mut ranked = counts.iter().scan(0, |so_far, (value, count)| {
                    *so_far += count;
                    Some((*so_far, *value as f64 / 1000.0))
                });
                ranked.find(|it| it.0 > index).map(|it| it.1)
            }
            (Gathered::Values(_), _) => unreachable!("only a percentile keeps values"),
        };
        Known { estimate: number.map(Estimate::exact), span: None }
    }
}

impl Fold {
    /// What merging [`Fold::of`] each term would give, as many times as it comes with.
    fn of_all(self, terms: impl Iterator<Item = (i64, u64)>) -> Option<Span> {
        match self {
            Fold::Max => terms.map(|it| it.0).max().map(|term| self.of(term)),
            Fold::Min => terms.map(|it| it.0).min().map(|term| self.of(term)),
            Fold::Count => Some(Span::exact(terms.map(|it| i128::from(it.1)).sum())),
            Fold::Sum | Fold::Mean => {
                let (sum, count) = terms.fold((0, 0), |(sum, count), (term, times)| {
                    (sum + i128::from(term) * i128::from(times), count + times)
                });
                Some(Span { count: count as i64 * self.of(0).count, ..Span::exact(sum) })
            }
        }
    }
}
