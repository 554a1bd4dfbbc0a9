//! Which of our alerts an Alertmanager is keeping from its receivers, by its own list of groups.
//!
//! An alert is muted if every group that it is in is silenced or in its quiet hours. An inhibited one is not, since another
//! pages in its place.

use std::collections::{BTreeMap, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Instant;

use serde::Deserialize;
use serde_json::Value;

/// Stands for an alert's labels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fingerprint(u64);

impl Fingerprint {
    /// Alertmanager drops a label that is empty.
    pub fn of(labels: &Value) -> Fingerprint {
        let texts = labels.as_object().into_iter().flatten().filter_map(|(name, text)| Some((name, text.as_str()?)));
        let mut hasher = DefaultHasher::new();
        BTreeMap::from_iter(texts.filter(|(_, text)| !text.is_empty())).hash(&mut hasher);
        Fingerprint(hasher.finish())
    }
}

/// One item of the reply to `GET /api/v2/alerts/groups`.
#[derive(Deserialize)]
pub struct Group {
    #[serde(default)]
    alerts: Vec<Listed>,
}

#[derive(Deserialize)]
struct Listed {
    labels: Value,
    status: Status,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Status {
    silenced_by: Vec<String>,
    /// The time intervals. Releases before 0.28 leave it out.
    muted_by: Option<Vec<String>>,
}

#[derive(Clone, Debug, Default)]
pub enum Muting {
    /// No alert has been waiting to page.
    #[default]
    Unasked,
    /// It has not given its list, as behind a proxy that lets only alerts through.
    Hidden,
    Watched(Watch),
}

#[derive(Clone, Debug)]
pub struct Watch {
    since: Instant,
    pub listed_at: Instant,
    pub shows_quiet_hours: bool,
    muted_at: HashMap<Fingerprint, Instant>,
}

impl Watch {
    /// Since when an alert is known not to have been muted.
    pub fn heard_since(&self, alert: Fingerprint) -> Instant {
        self.muted_at.get(&alert).copied().unwrap_or(self.since)
    }
}

impl Muting {
    /// What is known after a request at `at`. One that fails, after others that did not, teaches nothing.
    pub fn after(&self, groups: Option<Vec<Group>>, at: Instant) -> Muting {
        let last = if let Muting::Watched(watch) = self { Some(watch) } else { None };
        let Some(groups) = groups else { return last.cloned().map_or(Muting::Hidden, Muting::Watched) };
        let (mut is_muted, mut shows_quiet_hours) = (HashMap::new(), true);
        for Listed { labels, status } in groups.into_iter().flat_map(|group| group.alerts) {
            shows_quiet_hours &= status.muted_by.is_some();
            let is_muted_here = !status.silenced_by.is_empty() || status.muted_by.is_some_and(|it| !it.is_empty());
            *is_muted.entry(Fingerprint::of(&labels)).or_insert(true) &= is_muted_here;
        }
        let when = |(alert, is_muted)| Some((alert, if is_muted { at } else { *last?.muted_at.get(&alert)? }));
        let (since, muted_at) = (last.map_or(at, |it| it.since), is_muted.into_iter().filter_map(when).collect());
        Muting::Watched(Watch { since, listed_at: at, shows_quiet_hours, muted_at })
    }
}
