//! A config's measures. Those that are not copies of old ones repeat each other: one query's differ only in their groups and sensors.

use std::sync::Arc;

use foldhash::HashMap;
use tiertrack_query::{Cell, Feed, Measure, SensorNo};

use super::lists::Lists;
use super::{Common, PARTS_PER_ITEM, after_same_start, blank, seen_or_plain};
use crate::wire::coder::{Coder, Field};
use crate::wire::mixer::{Context, context};
use crate::wire::table::Id;

/// How far ahead among the old measures to look for the next new one.
const LOOK_AHEAD: usize = 32;

struct Speller<'a> {
    common: &'a mut Common,
    lists: Lists<'a>,
    /// The list that last came in each situation, and whether that was right about the measure before.
    turns: HashMap<Context, Arc<[SensorNo]>>,
    was_guessed: bool,
}

pub(super) fn code<'a>(
    coder: &mut Coder,
    (common, lists): (&'a mut Common, Lists<'a>),
    old: &[Measure],
    measures: &mut Vec<Measure>,
) {
    let (rest, mut old) = after_same_start(coder, 2, old, measures, parts);
    let mut speller = Speller { common, lists, turns: HashMap::default(), was_guessed: false };
    let (mut count, mut rest, none) = (vec![(); rest.len()], rest.into_iter(), blank());
    coder.list(context!(Field::Layout), &mut count, |coder, ()| {
        let (mut measure, near) = (rest.next().unwrap_or_else(|| none.clone()), &old[..old.len().min(LOOK_AHEAD)]);
        let given = near.iter().position(|old| old.feeds == measure.feeds && *old == measure);
        match (!near.is_empty()).then(|| coder.index(Field::Layout, &[context!(3)], near.len(), given)).flatten() {
            Some(skipped) => {
                coder.afford(parts(&near[skipped]) / PARTS_PER_ITEM);
                (measure, old) = (near[skipped].clone(), &old[skipped + 1..]);
            }
            None => speller.spell(coder, measures.last().unwrap_or(&none), &mut measure),
        }
        measures.push(measure);
    });
    measures.shrink_to_fit();
}

fn parts(measure: &Measure) -> usize {
    measure.feeds.len() + measure.sensors.len() + measure.filter.len()
}

fn first_cell(measure: &Measure) -> Cell {
    measure.feeds.first().map(|feed| feed.cell).unwrap_or_default()
}

impl Speller<'_> {
    fn spell(&mut self, coder: &mut Coder, last: &Measure, measure: &mut Measure) {
        spell_feeds(coder, last, measure);
        let cell = first_cell(measure);
        let is_kin = first_cell(last).query == cell.query;
        let Measure { recipe, tightest, sensors, filter, .. } = measure;
        let on =
            |part: u8, last: u64| [context!(5, part), context!(5, part, is_kin, last), context!(5, part, cell.query)];

        let is_alike = (&*recipe, *tightest, &*filter) == (&last.recipe, last.tightest, &last.filter);
        if is_kin && coder.is(Field::Layout, &[context!(12), context!(12, cell.query)], is_alike) {
            coder.afford(last.filter.len() / PARTS_PER_ITEM);
            (*recipe, *tightest, *filter) = (last.recipe.clone(), last.tightest, last.filter.clone());
        } else {
            seen_or_plain(coder, &on(0, context!(last.rule.fold, last.rule.scale)), &mut self.common.recipes, recipe);
            seen_or_plain(coder, &on(1, last.tightest), &mut self.common.allowances, tightest);
            let (mut predicates, on) = (filter.to_vec(), on(3, last.filter.first().copied().unwrap_or(0).into()));
            coder.list(context!(Field::Layout, 3), &mut predicates, |coder, it| {
                _ = coder.int(Field::Layout, &on, 0, it)
            });
            *filter = predicates[..].into();
        }

        // Queries that group alike go through the same lists in the same order.
        let last_list = context!(last.sensors.first().copied().unwrap_or(0), last.sensors.len());
        let turn = context!(cell.group, last_list, is_kin);
        let on_guess = [context!(8), context!(8, is_kin), context!(8, self.was_guessed), context!(8, cell.query)];
        let guess = self.turns.get(&turn).filter(|&guess| coder.is(Field::Layout, &on_guess, guess == sensors));
        self.was_guessed = guess.map(|guess| sensors.clone_from(guess)).is_some();
        if self.was_guessed {
            coder.afford(sensors.len() / PARTS_PER_ITEM);
        } else {
            self.lists.code(coder, &on(2, last_list), sensors);
            self.turns.insert(turn, sensors.clone());
        }
    }
}

/// Most are those of the last measure, some groups on.
fn spell_feeds(coder: &mut Coder, last: &Measure, measure: &mut Measure) {
    let from = first_cell(last);
    let mut step = first_cell(measure).group.wrapping_sub(from.group);
    let stepped = |step: u32| {
        last.feeds
            .iter()
            .map(move |it| Feed { cell: Cell { group: it.cell.group.wrapping_add(step), ..it.cell }, ..*it })
    };
    let on = [context!(13), context!(13, from.group), context!(13, from.query, from.group)];
    if coder.is(Field::Layout, &on, stepped(step).eq(measure.feeds.iter().copied())) {
        coder.int(Field::Layout, &on, 1, &mut step);
        coder.afford(last.feeds.len());
        measure.feeds = stepped(step).collect();
        return;
    }
    let (mut previous, mut list) =
        (None, Vec::from_iter(measure.feeds.iter().map(|&Feed { cell, born }| (cell, born))));
    coder.list(context!(Field::Layout, 1), &mut list, |coder, (cell, born)| {
        cell.code(coder, context!(Field::Layout, previous.is_some()), previous.unwrap_or(from));
        coder.int(Field::Layout, &[4, context!(4, cell.query)], 0, born);
        previous = Some(*cell);
    });
    measure.feeds = list.into_iter().map(|(cell, born)| Feed { cell, born }).collect();
}
