//! Finds the alerts that are over, and that an Alertmanager still has.
//!
//! The replicated state forgets an alert some minutes after any one Alertmanager has had its end. Only that leader knows of another
//! that missed it. So a new leader asks each what it has. Other networks may send there too, so an alert is ended only if its
//! excursion or its trouble is one of ours.
//!
//! After a restore, an alert that the state does not know may be newer than the backup, and its trouble may still be there. So restored
//! roots end one only if a later alert has taken its place. Otherwise they take it back, and judge it as any other. Its link says which
//! network sent it and what about, which labels could not do without making every standing alert a new one.

use std::collections::{HashMap, HashSet};

use reqwest::Url;
use serde_json::{Value, json};
use tiertrack_query::Time;
use tiertrack_root::{Alert, Episode, ExcursionId, Pages, Trouble};

use super::contact::{Fingerprint, period};
use super::excursion_alerts::{NAMES, labels};
use crate::daemon::excursions::ListedExcursion;

/// What to send for those of the `firing` alerts that are over. `ours` has the labels of each alarm's alert that the state knows.
/// `is_page_over` is given the labels of each excursion's alert.
pub fn ends(
    firing: &[Value],
    ours: &HashSet<Value>,
    is_restored: bool,
    is_page_over: impl Fn(&Value) -> bool,
    now: Time,
) -> Vec<Value> {
    let trouble = |labels: &Value| {
        let mut labels = labels.clone();
        labels.as_object_mut().map(|it| it.remove("noticed_at"));
        labels
    };
    // These texts sort as their times do.
    let mut newest = HashMap::<_, Option<&str>>::new();
    for labels in ours {
        let at = newest.entry(trouble(labels)).or_default();
        *at = labels["noticed_at"].as_str().max(*at);
    }
    let is_replaced = |labels: &Value| {
        newest.get(&trouble(labels)).is_some_and(|&at| !is_restored || labels["noticed_at"].as_str() < at)
    };
    let is_over = |labels: &Value| match NAMES.iter().any(|name| labels["alertname"] == *name) {
        true => is_page_over(labels),
        false => !ours.contains(labels) && is_replaced(labels),
    };
    let end = |alert: &Value| {
        let start = alert["startsAt"].as_str().and_then(|it| crate::utc::parse(it).ok());
        let (starts, ends) = period(start.unwrap_or(now), Some(now), now);
        json!({"labels": alert["labels"], "annotations": alert["annotations"], "startsAt": starts, "endsAt": ends})
    };
    firing.iter().filter(|it| is_over(&it["labels"])).map(end).collect()
}

/// An alarm's link to the page. A network is known by when it was founded, which no restore changes.
pub fn link(page: &str, network: Option<Time>, trouble: &Trouble) -> String {
    let about = serde_json::to_string(trouble).expect("a trouble can be serialised");
    let about = percent_encoding::utf8_percent_encode(&about, percent_encoding::NON_ALPHANUMERIC);
    format!("{}/?network={}&about={about}#/alarms", page.trim_end_matches('/'), network.unwrap_or(0))
}

/// Those of the `firing` alerts that this network sent, and whose labels are not `known`.
pub fn recalled(firing: &[Value], known: &HashSet<Value>, network: Option<Time>) -> Vec<(Trouble, Episode)> {
    let time = |text: &Value| crate::utc::parse(text.as_str()?).ok();
    let recall = |alert: &Value| {
        let link: Url = alert["generatorURL"].as_str()?.parse().ok()?;
        let parts: HashMap<_, _> = link.query_pairs().collect();
        let about = parts.get("about").filter(|_| parts.get("network").and_then(|it| it.parse().ok()) == network)?;
        let episode = Episode {
            raised_at: time(&alert["startsAt"])?,
            reason: alert["annotations"]["description"].as_str()?.into(),
            alert: Alert { noticed_at: time(&alert["labels"]["noticed_at"]), ..Alert::default() },
            ..Episode::default()
        };
        Some((serde_json::from_str(about).ok()?, episode))
    };
    firing.iter().filter(|it| !known.contains(&it["labels"])).filter_map(recall).collect()
}

/// Tells the alerts that the pager looks after from those that nobody does.
pub struct Excursions<'a> {
    pages: &'a Pages,
    tended: HashSet<Fingerprint>,
}

impl Excursions<'_> {
    pub fn new(pages: &Pages, now: Time) -> Excursions<'_> {
        let free = pages.owed(now).filter(|(.., page)| !page.is_held).filter_map(|(id, notice, page)| {
            let listed = ListedExcursion::new(&pages.catalog, &pages.record, id, pages.record.get(id)?);
            Some(NAMES.map(|name| Fingerprint::of(&labels(name, &listed, notice, page))))
        });
        Excursions { pages, tended: free.flatten().collect() }
    }

    /// Its excursion is listed, and is to have no alert for now, or one with other labels.
    pub fn is_over(&self, labels: &Value) -> bool {
        self.is_listed(labels) == Some(true) && !self.tended.contains(&Fingerprint::of(labels))
    }

    /// It is of one of our depots, and its excursion is not listed.
    pub fn is_unlisted(&self, labels: &Value) -> bool {
        self.is_listed(labels) == Some(false) && self.pages.catalog.depots.iter().any(|it| labels["depot"] == it.name)
    }

    fn is_listed(&self, labels: &Value) -> Option<bool> {
        let Pages { catalog, record, .. } = self.pages;
        let ids = record.ids_of(catalog, &[labels["excursion"].as_str()?.into()]);
        // Ids have only numbers for some depots, so another network may have the same.
        let is_ours = |id: ExcursionId| labels["depot"] == catalog.depots[id.depot as usize].name;
        Some(ids.is_ok_and(|ids| record.get(ids[0]).is_some() && is_ours(ids[0])))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_our_own_alerts_that_are_over_are_ended() {
        let breach =
            |query: &str, at: &str| json!({"alertname": "TiertrackBreached", "query": query, "noticed_at": at});
        let excursion = |id: &str| json!({"alertname": "TiertrackExcursion", "excursion": id});
        let all = [breach("q", "1"), excursion("over"), breach("q", "2"), breach("another's", "1"), excursion("open")];
        let firing = Vec::from_iter(all.iter().map(|labels| json!({"labels": labels})));
        let ends = ends(&firing, &[breach("q", "2")].into(), false, |it| it["excursion"] == "over", 1_800_000_000_000);
        assert_eq!(Vec::from_iter(ends.iter().map(|it| it["labels"].clone())), all[..2]);
    }

    #[test]
    fn restored_roots_do_not_end_an_alert_that_is_newer_than_their_backup() {
        let breach = |at: Option<&str>| match at {
            Some(at) => json!({"alertname": "TiertrackBreached", "noticed_at": at}),
            None => json!({"alertname": "TiertrackBreached"}),
        };
        let all = [None, Some("1"), Some("3")].map(breach);
        for (known, ended) in [(None, 0), (Some("2"), 2), (Some("4"), 3)] {
            let firing = Vec::from_iter(all.iter().map(|labels| json!({"labels": labels})));
            let ends = ends(&firing, &[breach(known)].into(), true, |_| false, 1_800_000_000_000);
            assert_eq!(Vec::from_iter(ends.iter().map(|it| it["labels"].clone())), all[..ended], "{known:?}");
        }
    }
}
