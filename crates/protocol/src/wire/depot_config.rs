//! A config, coded against the last one that this link carried.
//!
//! A new query leaves nearly every measure as it was, so those are copied. The rest repeat each other: few rules and
//! few sets of sensors occur, and each query has the same rule at every depot.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tiertrack_query::{Cell, Feed, Fold, Layout, Measure, Predicate, Recipe, Rule, Scale, Sensor, SensorNo, Site};

use super::coder::{Coder, Field};
use super::mixer::{Context, context};
use super::name;
use super::table::Id;
use crate::{DepotConfig, Digest};

/// How far ahead among the old measures to look for the next new one.
const LOOK_AHEAD: usize = 32;
/// How many rules, sets of sensors or other old items are searched for a match.
const MOST_SEEN: usize = 512;
/// A copy is paid for as one item, and one more for this many of its parts.
const PARTS_PER_ITEM: usize = 16;

/// What one hub's configs have alike.
#[derive(Default)]
pub(super) struct Common {
    recipes: Vec<Arc<Recipe>>,
    predicates: Vec<Predicate>,
}

/// Afterwards `old` is the newest. `expected` is a guess at its digest.
pub(super) fn code(
    coder: &mut Coder,
    common: &mut Common,
    old: &mut Arc<DepotConfig>,
    expected: Digest,
    config: &mut Option<Arc<DepotConfig>>,
) {
    if !coder.is(Field::Layout, &[0], config.is_some()) {
        return;
    }
    let DepotConfig { mut digest, layout, mut tokens, mut revoked } = config.as_deref().cloned().unwrap_or_default();
    let Layout {
        mut version,
        mut fleet,
        mut mappings,
        mut sensors,
        mut measures,
        mut predicates,
        mut monitors,
        mut ended,
        mut revived,
        mut lineage,
        mut branches,
        mut stays,
        mut stale_after,
        mut site,
    } = Layout::clone(&layout);
    coder.digest(context!(Field::Layout, 9), expected, &mut digest);
    coder.int(Field::Layout, &[1], old.layout.version.into(), &mut version);
    coder.int(Field::Layout, &[context!(Field::Layout, 10)], old.layout.fleet.into(), &mut fleet);
    edited(coder, 3, &old.layout.mappings, &mut mappings, plainly);
    edited(coder, 0, &old.tokens, &mut tokens, plainly);
    edited(coder, 1, &old.layout.sensors, &mut sensors, numbered);
    edited(coder, 2, &old.layout.predicates, &mut predicates, |coder, fresh| {
        coder.usually(context!(Field::Layout, 6), &common.predicates, fresh);
        if !fresh.is_empty() {
            common.predicates.clone_from(fresh);
        }
    });
    edited(coder, 4, &old.layout.monitors, &mut monitors, plainly);
    coder.usually(context!(Field::Layout, 7), &old.revoked, &mut revoked);
    coder.usually(context!(Field::Layout, 11), &BTreeMap::new(), &mut ended);
    coder.usually(context!(Field::Layout, 12), &old.layout.lineage, &mut lineage);
    coder.usually(context!(Field::Layout, 14), &old.layout.branches, &mut branches);
    coder.usually(context!(Field::Layout, 13), &old.layout.revived, &mut revived);
    coder.usually(context!(Field::Layout, 20), &old.layout.stale_after, &mut stale_after);
    let mut listed = Vec::from_iter(stays);
    edited(coder, 5, &Vec::from_iter(old.layout.stays.clone()), &mut listed, plainly);
    stays = listed.into_iter().collect();
    code_site(coder, &old.layout.site, &mut site);
    let recipes =
        Some(std::mem::take(&mut common.recipes)).filter(|recipes| recipes.len() < MOST_SEEN).unwrap_or_default();
    let mut speller = Measures { recipes, ..Measures::default() };
    speller.code(coder, &old.layout.measures, &mut measures);
    common.recipes = speller.recipes;

    let layout = Arc::new(Layout {
        version,
        fleet,
        mappings,
        sensors,
        measures,
        predicates,
        monitors,
        ended,
        revived,
        lineage,
        branches,
        stays,
        stale_after,
        site,
    });
    *old = config.get_or_insert_with(|| Arc::new(DepotConfig { digest, layout, tokens, revoked })).clone();
}

fn code_site(coder: &mut Coder, old: &Site, Site { depot, numbered_to, rules, unless, labels }: &mut Site) {
    coder.int(Field::Layout, &[context!(Field::Layout, 20)], old.depot.into(), depot);
    coder.int(Field::Layout, &[context!(Field::Layout, 21)], old.numbered_to.into(), numbered_to);
    edited(coder, 20, &old.rules, rules, plainly);
    edited(coder, 21, &old.unless, unless, plainly);
    coder.usually(context!(Field::Layout, 22), &old.labels, labels);
}

/// Codes where in `old` each item is, and then the items that are not there.
fn edited<T: Clone + PartialEq + Serialize + DeserializeOwned>(
    coder: &mut Coder,
    part: u8,
    old: &[T],
    new: &mut Vec<T>,
    spell: impl FnOnce(&mut Coder, &mut Vec<T>),
) {
    let (mut next, mut fresh, mut places) = (0, Vec::new(), Vec::new());
    for item in std::mem::take(new) {
        let place = (next..old.len()).chain(0..next).take(MOST_SEEN).find(|&place| old[place] == item);
        match place {
            Some(place) => next = place + 1,
            None => fresh.push(item),
        }
        places.push(place);
    }
    let mut next = 0_usize;
    coder.list(context!(Field::Layout, 4, part), &mut places, |coder, place| {
        let step = place.map(|place| (place + old.len() - next) % old.len());
        let step = coder.index(Field::Layout, &[context!(2, part)], old.len(), step);
        *place = step.map(|step| (next + step) % old.len());
        next = place.map_or(next, |place| place + 1);
    });
    spell(coder, &mut fresh);
    let mut fresh = fresh.into_iter();
    let mut copy = |item: &T| {
        let size = postcard::to_stdvec(item).expect("a config can be serialised").len();
        coder.afford(size / PARTS_PER_ITEM).then(|| item.clone())
    };
    new.extend(places.into_iter().map_while(|place| place.map_or_else(|| fresh.next(), |place| copy(&old[place]))));
}

fn plainly<T: Clone + PartialEq + Serialize + DeserializeOwned>(coder: &mut Coder, items: &mut Vec<T>) {
    coder.usually(context!(Field::Layout), &Vec::new(), items);
}

/// Sensors are mostly numbered in turn. Those that are not go together, so that they can be deflated.
fn numbered(coder: &mut Coder, sensors: &mut Vec<Sensor>) {
    let follows = |no: usize| no > 0 && successor(&sensors[no - 1]).as_ref() == Some(&sensors[no]);
    let mut flags: Vec<bool> = (0..sensors.len()).map(follows).collect();
    let mut others = sensors.drain(..).zip(&flags).filter(|(_, follows)| !**follows).map(|it| it.0).collect();
    let on = context!(Field::Layout, 5);
    coder.list(on, &mut flags, |coder, follows| *follows = coder.is(Field::Layout, &[on], *follows));
    plainly(coder, &mut others);
    let mut others = others.into_iter();
    for follows in flags {
        let Some(sensor) = (if follows { sensors.last().and_then(successor) } else { others.next() }) else { return };
        sensors.push(sensor);
    }
}

/// The like of a sensor, with the next number at the end of its name.
fn successor(sensor: &Sensor) -> Option<Sensor> {
    Some(Sensor { name: name::stepped(&sensor.name, 1)?, ..sensor.clone() })
}

#[derive(Default)]
struct Measures {
    recipes: Vec<Arc<Recipe>>,
    sets: Vec<Arc<[SensorNo]>>,
    /// The set that last came in each situation, and whether that was right about the measure before.
    turns: BTreeMap<Context, Arc<[SensorNo]>>,
    was_guessed: bool,
    /// The first cell of the measure before, and hashes of its other parts.
    cell: Cell,
    last: [u64; 4],
}

impl Measures {
    fn code(&mut self, coder: &mut Coder, mut old: &[Measure], measures: &mut Vec<Measure>) {
        let mut list: Vec<Option<Measure>> = std::mem::take(measures).into_iter().map(Some).collect();
        coder.list(context!(Field::Layout), &mut list, |coder, measure| {
            let near = &old[..old.len().min(LOOK_AHEAD)];
            let given = near.iter().position(|old| Some(old) == measure.as_ref());
            match coder.index(Field::Layout, &[context!(3, near.is_empty())], near.len(), given) {
                Some(skipped) => {
                    let copy = &near[skipped];
                    coder.afford((copy.feeds.len() + copy.sensors.len() + copy.filter.len()) / PARTS_PER_ITEM);
                    self.cell = copy.feeds.first().map_or(self.cell, |feed| feed.cell);
                    (*measure, old) = (Some(copy.clone()), &old[skipped + 1..]);
                }
                None => self.spell(coder, measure.get_or_insert_with(blank)),
            }
        });
        *measures = list.into_iter().flatten().collect();
        measures.shrink_to_fit();
    }

    fn spell(&mut self, coder: &mut Coder, measure: &mut Measure) {
        let Measure { recipe, tightest, feeds, sensors, filter } = measure;
        let mut previous = None::<Feed>;
        let mut list: Vec<_> = feeds.iter().map(|&Feed { cell, born }| (cell, born)).collect();
        coder.list(context!(Field::Layout, 1), &mut list, |coder, (cell, born)| {
            cell.code(coder, context!(Field::Layout, previous.is_some()), previous.map_or(self.cell, |feed| feed.cell));
            coder.int(Field::Layout, &[4, context!(4, cell.query)], 0, born);
            previous = Some(Feed { cell: *cell, born: *born });
        });
        *feeds = list.into_iter().map(|(cell, born)| Feed { cell, born }).collect();
        let cell = feeds.first().map_or(self.cell, |feed| feed.cell);
        let is_kin = std::mem::replace(&mut self.cell, cell).query == cell.query;
        let last = self.last;
        let on =
            |part: usize| [context!(5, part), context!(5, part, is_kin, last[part]), context!(5, part, cell.query)];

        if !coder.one_of(Field::Layout, &on(0), &self.recipes, recipe) {
            coder.plain(recipe);
            remember(&mut self.recipes, recipe);
        }
        coder.int(Field::Layout, &on(1), 0, tightest);

        // Queries that group alike go through the same sets in the same order.
        let turn = context!(cell.group, last[2], is_kin);
        let guess = self.turns.get(&turn);
        let on_guess = [context!(8), context!(8, is_kin), context!(8, self.was_guessed), context!(8, cell.query)];
        let guess = guess.filter(|&guess| coder.is(Field::Layout, &on_guess, guess == sensors));
        self.was_guessed = guess.map(|guess| sensors.clone_from(guess)).is_some();
        if self.was_guessed || coder.one_of(Field::Layout, &on(2), &self.sets, sensors) {
            coder.afford(sensors.len() / PARTS_PER_ITEM);
        } else {
            let (mut set, mut previous) = (sensors.to_vec(), 0);
            coder.list(context!(Field::Layout, 2), &mut set, |coder, sensor| {
                coder.int(Field::Layout, &[6, context!(6, previous)], previous.into(), sensor);
                previous = *sensor;
            });
            *sensors = set.into();
            remember(&mut self.sets, sensors);
        }
        if self.turns.len() < MOST_SEEN {
            self.turns.insert(turn, sensors.clone());
        }
        let mut predicates = filter.to_vec();
        coder.list(context!(Field::Layout, 3), &mut predicates, |coder, predicate| {
            coder.int(Field::Layout, &on(3), 0, predicate);
        });
        *filter = predicates[..].into();
        let (set, predicate) = (sensors.first().copied().unwrap_or(0), filter.first().copied().unwrap_or(0));
        let rule = context!(recipe.rule.fold, recipe.rule.scale, recipe.rule.every.map_or(0, |it| it.length()));
        self.last = [rule, *tightest, context!(set, sensors.len()), predicate.into()];
    }
}

fn remember<T: Clone>(seen: &mut Vec<T>, value: &T) {
    if seen.len() < MOST_SEEN {
        seen.push(value.clone());
    }
}

fn blank() -> Measure {
    let rule = Rule { fold: Fold::Count, scale: Scale::Flat, every: None };
    let (feeds, sensors, filter) = Default::default();
    Measure {
        recipe: Arc::new(Recipe { rule, since: None, held_for: None, live_from: None }),
        tightest: 0,
        feeds,
        sensors,
        filter,
    }
}
