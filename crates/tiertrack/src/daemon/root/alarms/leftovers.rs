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
use tiertrack_query::{Catalog, Time};
use tiertrack_root::{Alert, Episode, ExcursionRecord, Hold, Trouble};

use super::contact::period;
use super::excursion_alerts::NAMES;

/// What to send for those of the `firing` alerts that are over. `ours` has the labels of each alarm's alert that the state knows.
/// `forgotten` chooses among the ids of excursions.
pub fn ends<'a>(
    firing: &'a [Value],
    ours: &HashSet<Value>,
    is_restored: bool,
    forgotten: impl FnOnce(Vec<&'a str>) -> HashSet<&'a str>,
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
    let forgotten = forgotten(firing.iter().filter_map(|it| it["labels"]["excursion"].as_str()).collect());
    let is_over = |labels: &Value| match NAMES.iter().any(|name| labels["alertname"] == *name) {
        true => labels["excursion"].as_str().is_some_and(|id| forgotten.contains(id)),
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

/// Those of these excursions that are listed, and of which nothing is to be sent for now.
pub fn forgotten<'a>(catalog: &Catalog, record: &ExcursionRecord, texts: Vec<&'a str>, now: Time) -> HashSet<&'a str> {
    let free = record.notices().filter(|&(id, notice)| record.hold_of(catalog, id, notice, now) != Hold::Held);
    let awaited: HashSet<_> = free.map(|(id, _)| record.text_of(catalog, id)).collect();
    let is_listed = |text: &str| record.ids_of(catalog, &[text.into()]).is_ok_and(|ids| record.get(ids[0]).is_some());
    texts.into_iter().filter(|&text| !awaited.contains(text) && is_listed(text)).collect()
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
        let ends = ends(&firing, &[breach("q", "2")].into(), false, |_| ["over"].into(), 1_800_000_000_000);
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
            let ends = ends(&firing, &[breach(known)].into(), true, |_| [].into(), 1_800_000_000_000);
            assert_eq!(Vec::from_iter(ends.iter().map(|it| it["labels"].clone())), all[..ended], "{known:?}");
        }
    }
}
