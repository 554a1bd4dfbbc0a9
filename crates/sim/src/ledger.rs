//! What has become of each distinct reading in the network. A reading is its sensor's name and its time, wherever it is sent.

use anyhow::{Result, bail, ensure};
use foldhash::{HashMap, HashSet};
use tiertrack_query::{Doubt, Time};

use super::roster::SensorId;

pub type Key = (SensorId, Time);

/// One of the values that a reading has been sent with.
#[derive(Clone, Copy)]
struct Value {
    value: i64,
    /// In how many records.
    written: u32,
}

#[derive(Clone, Default)]
pub struct Ledger {
    sent: HashMap<Key, Vec<Value>>,
    /// The log time of each one's first record, unless that was pending.
    first_logged_at: HashMap<Key, Option<Time>>,
    /// What the covered logs have, as readings that count and as pending ones.
    counted: HashMap<Key, i64>,
    kept: HashMap<Key, Doubt>,
    /// What counted at roots that have since been restored.
    once_counted: HashSet<Key>,
}

impl Ledger {
    /// Call before a depot has it, since it may be logged and never acknowledged.
    pub fn send(&mut self, key: Key, value: i64) {
        let values = self.sent.entry(key).or_default();
        if values.iter().all(|it| it.value != value) {
            values.push(Value { value, written: 0 });
        }
    }

    /// A pending reading has no log time yet.
    pub fn write(&mut self, key: Key, value: i64, logged_at: Option<Time>) -> Result<()> {
        self.first_logged_at.entry(key).or_insert(logged_at);
        match self.sent.get_mut(&key).into_iter().flatten().find(|it| it.value == value) {
            Some(sent) => sent.written += 1,
            None => bail!("a reading was logged that was never sent: {key:?} is {value}"),
        }
        Ok(())
    }

    pub fn first_logged_at(&self, key: Key) -> Option<Time> {
        *self.first_logged_at.get(&key)?
    }

    /// The values that any disk has had for it.
    pub fn written(&self, key: Key) -> impl Iterator<Item = i64> {
        self.sent.get(&key).into_iter().flatten().filter(|it| it.written > 0).map(|it| it.value)
    }

    pub fn count(&mut self, key: Key, value: i64) -> Result<()> {
        ensure!(self.counted.insert(key, value).is_none(), "a reading counts twice: {key:?}");
        Ok(())
    }

    pub fn keep(&mut self, key: Key, doubt: Doubt) {
        self.kept.insert(key, doubt);
    }

    /// The value that it counts with.
    pub fn counted(&self, key: Key) -> Option<i64> {
        self.counted.get(&key).copied()
    }

    /// Whether a covered log has had it as pending.
    pub fn was_kept(&self, key: Key) -> bool {
        self.kept.contains_key(&key)
    }

    pub fn once_counted(&self, key: Key) -> bool {
        self.once_counted.contains(&key)
    }

    /// Those that have been pending and do not count yet, each with the last reason.
    pub fn pending(&self) -> Vec<(Key, Doubt)> {
        let uncounted = self.kept.iter().filter(|it| !self.counted.contains_key(it.0));
        let mut pending = Vec::from_iter(uncounted.map(|(&key, &doubt)| (key, doubt)));
        pending.sort_unstable_by_key(|it| it.0);
        pending
    }

    /// How many of the readings that count have been logged more than once.
    pub fn logged_again(&self) -> usize {
        self.counted.keys().filter(|key| self.sent[key].iter().any(|it| it.written > 1)).count()
    }

    pub fn ever_pending(&self) -> usize {
        self.kept.len()
    }

    pub fn go_back_to(&mut self, then: Ledger) {
        self.once_counted.extend(std::mem::replace(&mut self.counted, then.counted).into_keys());
        self.kept = then.kept;
    }
}
