//! A config, coded against the last one that this link carried.
//!
//! A change leaves nearly all of a config as it was, so that is copied.

mod lists;
mod measures;
mod sensors;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tiertrack_query::{Allowance, Fold, Layout, Measure, Monitor, Predicate, Recipe, Rule, Scale, Site, SiteHistory};

use self::lists::Lists;
use super::coder::{Coder, Field};
use super::mixer::{Context, context};
use crate::{DepotConfig, Digest, Token};

/// How many recipes or other old items are searched for a match.
const MOST_SEEN: usize = 512;
/// A copy is paid for as one item, and one more for this many of its parts.
const PARTS_PER_ITEM: usize = 16;

/// What one hub's configs have alike.
#[derive(Default)]
pub(super) struct Common {
    recipes: Vec<Arc<Recipe>>,
    allowances: Vec<Allowance>,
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
        mut history,
        mut sliding,
    } = Layout::clone(&layout);
    coder.digest(context!(Field::Layout, 9), expected, &mut digest);
    coder.int(Field::Layout, &[1], old.layout.version.into(), &mut version);
    coder.int(Field::Layout, &[context!(Field::Layout, 10)], old.layout.fleet.into(), &mut fleet);
    edited(coder, 3, &old.layout.mappings, &mut mappings, plainly);
    edited(coder, 0, &old.tokens, &mut tokens, plainly);
    let is_same_depot = sensors::code(coder, &old.layout.sensors, &mut sensors);
    edited(coder, 2, &old.layout.predicates, &mut predicates, |coder, fresh| {
        coder.usually(context!(Field::Layout, 6), &common.predicates, fresh);
        if !fresh.is_empty() {
            common.predicates.clone_from(fresh);
        }
    });
    coder.usually(context!(Field::Layout, 7), &old.revoked, &mut revoked);
    coder.usually(context!(Field::Layout, 11), &BTreeMap::new(), &mut ended);
    coder.usually(context!(Field::Layout, 12), &old.layout.lineage, &mut lineage);
    coder.usually(context!(Field::Layout, 14), &old.layout.branches, &mut branches);
    coder.usually(context!(Field::Layout, 13), &old.layout.revived, &mut revived);
    coder.usually(context!(Field::Layout, 20), &old.layout.stale_after, &mut stale_after);
    coder.usually(context!(Field::Layout, 21), &old.layout.sliding, &mut sliding);
    let mut listed = Vec::from_iter(stays);
    edited(coder, 5, &Vec::from_iter(old.layout.stays.clone()), &mut listed, plainly);
    stays = listed.into_iter().collect();
    code_site(coder, &old.layout.site, &mut site);
    code_history(coder, &old.layout, &mut history);
    let mut lists = Lists::new(&site.labels.classes);
    code_monitors(coder, &mut lists, &old.layout.monitors, &mut monitors);
    let old_measures = if is_same_depot { &old.layout.measures[..] } else { &[] };
    measures::code(coder, (common, lists), old_measures, &mut measures);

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
        history,
        sliding,
    });
    *old = config.get_or_insert_with(|| Arc::new(DepotConfig { digest, layout, tokens, revoked })).clone();
}

/// Afterwards `old` has these tokens.
pub(super) fn code_tokens(coder: &mut Coder, old: &mut Arc<DepotConfig>, tokens: &mut Vec<Token>) {
    edited(coder, 0, &old.tokens, tokens, plainly);
    Arc::make_mut(old).tokens.clone_from(tokens);
}

/// The newest of the former mappings are those that the last config had.
fn code_history(coder: &mut Coder, old: &Layout, history: &mut SiteHistory) {
    if coder.is(Field::Layout, &[context!(Field::Layout, 23)], *history == SiteHistory::default()) {
        return;
    }
    let SiteHistory { applied, mappings, mappings_from, claims, stays_parted_to } = history;
    edited(coder, 22, &old.history.applied, applied, plainly);
    edited(coder, 23, &old.history.mappings, mappings, |coder, fresh| {
        coder.list(context!(Field::Layout, 24), fresh, |coder, (until, texts)| {
            coder.int(Field::Layout, &[context!(Field::Layout, 25)], old.fleet.into(), until);
            edited(coder, 24, &old.mappings, texts, plainly);
        });
    });
    let mut versions = (*mappings_from, *stays_parted_to);
    coder.usually(
        context!(Field::Layout, 26),
        &(old.history.mappings_from, old.history.stays_parted_to),
        &mut versions,
    );
    (*mappings_from, *stays_parted_to) = versions;
    edited(coder, 25, &old.history.claims, claims, plainly);
}

fn code_site(coder: &mut Coder, old: &Site, Site { depot, numbered_to, rules, unless, labels }: &mut Site) {
    coder.int(Field::Layout, &[context!(Field::Layout, 20)], old.depot.into(), depot);
    coder.int(Field::Layout, &[context!(Field::Layout, 21)], old.numbered_to.into(), numbered_to);
    edited(coder, 20, &old.rules, rules, plainly);
    edited(coder, 21, &old.unless, unless, plainly);
    coder.usually(context!(Field::Layout, 22), &old.labels, labels);
}

/// Neighbouring depots' differ in little but their sensors.
fn code_monitors(coder: &mut Coder, lists: &mut Lists, old: &[Monitor], monitors: &mut Vec<Monitor>) {
    let (mut rest, old) = after_same_start(coder, 0, old, monitors, |it| it.sensors.len() + bytes_of(&it.predicate));
    let mut sensors = Vec::from_iter(rest.iter_mut().map(|it| std::mem::take(&mut it.sensors))).into_iter();
    let old = Vec::from_iter(old.iter().map(|it| Monitor { sensors: Vec::new(), ..it.clone() }));
    edited(coder, 4, &old, &mut rest, plainly);
    for monitor in &mut rest {
        let mut list = sensors.next().unwrap_or_default().into();
        lists.code(coder, &[context!(9)], &mut list);
        monitor.sensors = list.to_vec();
    }
    monitors.append(&mut rest);
}

/// Codes how many items the two begin with alike, and leaves `new` with just those. Returns the rest of each. `parts` prices a copy.
fn after_same_start<'a, T: Clone + PartialEq>(
    coder: &mut Coder,
    part: u8,
    old: &'a [T],
    new: &mut Vec<T>,
    parts: impl Fn(&T) -> usize,
) -> (Vec<T>, &'a [T]) {
    let alike = old.iter().zip(&*new).take_while(|(old, new)| old == new).count();
    let (rest, alike) = (new.split_off(alike), count_among(coder, part, old.len(), alike));
    if old[..alike].iter().all(|it| coder.afford(1 + parts(it) / PARTS_PER_ITEM)) && coder.is_reading() {
        new.extend_from_slice(&old[..alike]);
    }
    (rest, &old[alike..])
}

/// A count that is likely to be none or `all`.
fn count_among(coder: &mut Coder, part: u8, all: usize, count: usize) -> usize {
    let on = [context!(10, part)];
    if coder.is(Field::Layout, &on, count == all) {
        all
    } else {
        coder.index(Field::Layout, &on, all, Some(count)).unwrap_or(0)
    }
}

fn bytes_of(item: &impl Serialize) -> usize {
    postcard::to_stdvec(item).expect("a config can be serialised").len()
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
    let mut copy = |item: &T| coder.afford(bytes_of(item) / PARTS_PER_ITEM).then(|| item.clone());
    new.extend(places.into_iter().map_while(|place| place.map_or_else(|| fresh.next(), |place| copy(&old[place]))));
}

fn plainly<T: Clone + PartialEq + Serialize + DeserializeOwned>(coder: &mut Coder, items: &mut Vec<T>) {
    coder.usually(context!(Field::Layout), &Vec::new(), items);
}

/// Codes `value` as one that has been `seen`, or else spells it out and remembers it.
fn seen_or_plain<T>(coder: &mut Coder, on: &[Context], seen: &mut Vec<T>, value: &mut T)
where
    T: Clone + PartialEq + Serialize + DeserializeOwned,
{
    if !coder.one_of(Field::Layout, on, seen, value) {
        coder.plain(value);
        seen.truncate(if seen.len() < MOST_SEEN { MOST_SEEN } else { 0 });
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
