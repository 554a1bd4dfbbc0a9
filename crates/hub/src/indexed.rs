//! A map that finds its values by name and by state, so that no event has to look at them all.
//!
//! A value says which indexes it is in, and under what time. Whoever borrows one mutably leaves it dirty, and the next look-up files it
//! again. So no caller has to remember an index, and none can be out of date.

use std::cell::{Cell, Ref, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use foldhash::HashMap;
use tiertrack_protocol::time::{Duration, Mono};

const MOST_INDEXES: usize = 10;
pub(crate) const ALL_TIME: RangeInclusive<Mono> = Mono::LONG_AGO..=Mono::NEVER;

pub(crate) trait Indexable {
    type Index: Copy + Ord + 'static;
    const INDEXES: &'static [Self::Index];

    /// It never changes, and few values share one.
    fn name(&self) -> &str;

    /// The time that it is filed under, if it is in that index.
    fn time_in(&self, index: Self::Index) -> Option<Mono>;
}

pub(crate) struct Indexed<K, V: Indexable> {
    values: BTreeMap<K, Box<V>>,
    /// Each in order.
    by_name: HashMap<String, Vec<K>>,
    indexes: RefCell<Indexes<K, V::Index>>,
    changed: BTreeSet<K>,
    /// How many times a value has been looked at.
    visits: Cell<u64>,
}

struct Indexes<K, I> {
    filed: BTreeSet<(I, Mono, K)>,
    times: HashMap<K, [Option<Mono>; MOST_INDEXES]>,
    counts: [usize; MOST_INDEXES],
    dirty: Vec<K>,
}

impl<K, V: Indexable> Default for Indexed<K, V> {
    fn default() -> Self {
        const { assert!(V::INDEXES.len() <= MOST_INDEXES) };
        let (values, by_name, changed, visits, filed, times, counts, dirty) = Default::default();
        Indexed { values, by_name, indexes: RefCell::new(Indexes { filed, times, counts, dirty }), changed, visits }
    }
}

impl<K: Copy + Default + Ord + std::hash::Hash, V: Indexable> Indexed<K, V> {
    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    pub fn visits(&self) -> u64 {
        self.visits.get()
    }

    /// For checks that only tests make.
    pub fn uncounted_values(&self) -> impl Iterator<Item = &V> {
        self.values.values().map(|value| &**value)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.values.contains_key(key)
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.visits.update(|count| count + 1);
        self.values.get(key).map(|value| &**value)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.touch(*key);
        self.values.get_mut(key).map(|value| &mut **value)
    }

    /// Does nothing if there is no such value.
    pub fn modify(&mut self, key: K, change: impl FnOnce(&mut V)) {
        self.get_mut(&key).map(change);
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.remove(&key);
        let keys = self.by_name.entry(value.name().to_owned()).or_default();
        keys.insert(keys.partition_point(|&other| other < key), key);
        self.values.insert(key, value.into());
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.touch(*key);
        let value = self.values.remove(key)?;
        let keys = self.by_name.get_mut(value.name()).expect("a name never changes");
        keys.retain(|other| other != key);
        if keys.is_empty() {
            self.by_name.remove(value.name());
        }
        Some(*value)
    }

    pub fn clear(&mut self) {
        *self = Indexed { visits: self.visits.clone(), ..Indexed::default() };
    }

    /// This and the next four visit every value, so they are for work that is done once in a beat or a burst.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> + Clone {
        self.values.iter().map(|(key, value)| (key, &**value)).inspect(|_| self.visits.update(|count| count + 1))
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> + Clone {
        self.iter().map(|(_, value)| value)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.indexes.get_mut().dirty.extend(self.values.keys());
        self.changed = self.values.keys().copied().collect();
        self.values.iter_mut().map(|(key, value)| (key, &mut **value))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.iter_mut().map(|(_, value)| value)
    }

    /// In the order of their keys.
    pub fn named(&self, name: &str) -> impl DoubleEndedIterator<Item = (K, &V)> + use<'_, K, V> {
        self.by_name.get(name).into_iter().flatten().map(|key| (*key, &self[key]))
    }

    /// Those that are filed under these times, in the order of their keys.
    pub fn find(&self, index: V::Index, times: RangeInclusive<Mono>) -> Vec<K> {
        let indexes = self.indexes();
        let filed = indexes.filed.range((index, *times.start(), K::default())..);
        let mut keys = Vec::from_iter(filed.take_while(|it| (it.0, it.1) <= (index, *times.end())).map(|it| it.2));
        keys.sort_unstable();
        keys
    }

    pub fn count(&self, index: V::Index) -> usize {
        V::INDEXES.iter().position(|&it| it == index).map_or(0, |place| self.indexes().counts[place])
    }

    /// The first time that any is filed under, of those from `since` on.
    pub fn first_since(&self, index: V::Index, since: Mono) -> Option<Mono> {
        self.indexes().filed.range((index, since, K::default())..).next().filter(|it| it.0 == index).map(|it| it.1)
    }

    pub fn has_any_after(&self, index: V::Index, time: Mono) -> bool {
        self.first_since(index, time + Duration::from_millis(1)).is_some()
    }

    pub fn first(&self, index: V::Index) -> Option<Mono> {
        self.first_since(index, Mono::LONG_AGO)
    }

    /// Those that may have changed since the last call.
    pub fn take_changed(&mut self) -> BTreeSet<K> {
        let mut changed = std::mem::take(&mut self.changed);
        changed.retain(|key| self.contains_key(key));
        changed
    }

    fn touch(&mut self, key: K) {
        let dirty = &mut self.indexes.get_mut().dirty;
        if dirty.last() != Some(&key) {
            dirty.push(key);
        }
        self.changed.insert(key);
    }

    fn indexes(&self) -> Ref<'_, Indexes<K, V::Index>> {
        let mut indexes = self.indexes.borrow_mut();
        let Indexes { filed, times, counts, dirty } = &mut *indexes;
        for key in dirty.drain(..) {
            let value = self.get(&key);
            for ((&index, old), count) in V::INDEXES.iter().zip(times.entry(key).or_default()).zip(&mut *counts) {
                let new = value.and_then(|value| value.time_in(index));
                if new != *old {
                    *count = *count + usize::from(new.is_some()) - usize::from(old.is_some());
                    std::mem::replace(old, new).map(|time| filed.remove(&(index, time, key)));
                    filed.extend(new.map(|time| (index, time, key)));
                }
            }
            if value.is_none() {
                times.remove(&key);
            }
        }
        drop(indexes);
        self.indexes.borrow()
    }
}

impl<K: Copy + Default + Ord + std::hash::Hash, V: Indexable> std::ops::Index<&K> for Indexed<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the caller knows it to be there")
    }
}
