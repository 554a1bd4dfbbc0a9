//! The alerts that stand for one excursion.
//!
//! Alertmanager knows an alert by its labels, and reports one whose labels change as resolved. So the alert of one page never changes,
//! and what people have done about it goes in two more: one that inhibits it once somebody has it, and one for a second receiver if nobody
//! does. A route's `group_wait` could not do that, since it is skipped for an alert that started long ago, as any with a long `for` has.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::{Value, json};
use tiertrack_query::{DEFAULT_SEVERITY, Time};
use tiertrack_root::{Excursion, Notice, OwedPage};

use super::contact::period;
use crate::daemon::excursions::ListedExcursion;
use crate::daemon::root::metrics::column_labels;
use crate::utc::rfc3339;

pub const NAMES: [&str; 3] = ["TiertrackExcursion", "TiertrackAcknowledged", "TiertrackUnacknowledged"];
/// Labels that a sensor's own must not replace.
const OUR_LABELS: [&str; 7] = ["alertname", "severity", "excursion", "rule", "sensor", "depot", "noticed_at"];

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Standing {
    pub is_firing: bool,
    pub page: OwedPage,
    /// It has been listed for long enough to have been escalated at some time, and whether it is now.
    is_old: bool,
    is_escalated: bool,
}

impl Standing {
    pub fn of(it: &Excursion, page: OwedPage, (now, escalate_after): (Time, Duration)) -> Standing {
        let is_long_since = |time: Time| u128::try_from(now - time).is_ok_and(|age| age >= escalate_after.as_millis());
        Standing {
            is_firing: page.fires_for(it),
            page,
            is_old: is_long_since(it.listed_at),
            is_escalated: it.end.is_none() && !page.is_held && !page.is_taken && is_long_since(page.since),
        }
    }
}

/// Its own comes first. Another that may ever have fired is there too, resolved if need be. `now` is Alertmanager's.
pub fn alerts(
    it: &ListedExcursion,
    (notice, standing): (&Notice, Standing),
    (start, now): (Time, Time),
    page: &str,
) -> Vec<Value> {
    let Standing { is_firing, page: OwedPage { is_held, is_taken, .. }, is_old, is_escalated } = standing;
    let kinds = [
        (true, is_firing, if is_held { "Held for maintenance: " } else { "" }),
        (it.acknowledged.is_some(), is_firing && is_taken, "Acknowledged: "),
        (is_old, is_escalated, if is_escalated { "Nobody has acknowledged this: " } else { "No longer escalated: " }),
    ];
    let resolved_at = notice.ended_at.max(notice.fired_at).filter(|_| !is_firing && !is_held).unwrap_or(Time::MAX);
    let sent = NAMES.into_iter().zip(kinds).filter(|(_, kind)| kind.0);
    let period = |is_firing: bool| period(start, (!is_firing).then_some(resolved_at), now);
    let labels = |name| labels(name, it, notice, standing.page);
    sent.map(|(name, (_, is_firing, opening))| alert((labels(name), opening), it, period(is_firing), page)).collect()
}

/// As Alertmanager keeps them, which is without those that are empty.
pub fn labels(name: &str, it: &ListedExcursion, notice: &Notice, page: OwedPage) -> Value {
    let (ListedExcursion { id, rule, sensor, depot, .. }, noticed_at) = (it, page.noticed_at.map(rfc3339));
    let ours = [name, notice.severity.as_deref().unwrap_or(DEFAULT_SEVERITY), id, rule, sensor, depot];
    let ours = ours.into_iter().chain(noticed_at.as_deref());
    let mut labels: BTreeMap<_, _> = OUR_LABELS.map(String::from).into_iter().zip(ours).collect();
    labels.extend(column_labels(notice.labels.iter().map(|(name, text)| (name, text)), &OUR_LABELS));
    labels.retain(|_, text| !text.is_empty());
    json!(labels)
}

fn alert(
    (labels, opening): (Value, &str),
    it: &ListedExcursion,
    (starts, ends): (String, String),
    page: &str,
) -> Value {
    let ListedExcursion { id, rule, sensor, depot, .. } = it;
    let (value, start) = (it.with_unit(it.worst()), rfc3339(it.start));
    let limit = match (it.above, it.below) {
        (Some(limit), _) => format!(", above the limit of {}", it.with_unit(limit)),
        (_, Some(limit)) => format!(", below the limit of {}", it.with_unit(limit)),
        _ => String::new(),
    };
    let (state, period) = match it.end.map(rfc3339) {
        _ if it.withdrawn => (" (withdrawn)", why_withdrawn(it)),
        None => ("", format!("It began at {start}.")),
        Some(end) if it.cut => (" (no longer followed)", format!("It began at {start}, and was cut short at {end}.")),
        Some(end) => (" (over)", format!("It began at {start}. It is over: it ended at {end}.")),
    };
    let answer = it.acknowledged.as_ref().map(|last| {
        let earlier = match it.acknowledgements.len() {
            1 => String::new(),
            notes => format!(" (the last of {notes} notes)"),
        };
        format!(" {} has acknowledged it{earlier}: {}", last.by, last.note)
    });
    let sensor_in_url = percent_encoding::utf8_percent_encode(sensor, percent_encoding::NON_ALPHANUMERIC);
    let link = format!("{page}/#/sensors?sensor={sensor_in_url}&excursion={id}");
    json!({
        "labels": labels,
        "annotations": {
            "summary": format!("{opening}{sensor} at {depot} reached {value}{limit}: {rule}{state}"),
            "description": period + answer.as_deref().unwrap_or(""),
            "value": it.worst(),
            "start": start,
            "chart": link,
        },
        "startsAt": starts,
        "endsAt": ends,
        "generatorURL": link,
    })
}

fn why_withdrawn(it: &ListedExcursion) -> String {
    match &it.joined_to {
        Some(other) => format!("Late readings have shown that it is a part of excursion {other}."),
        None => "Late readings have shown that it was not out of range for long enough.".into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_excursion_that_outlasts_a_hold_has_the_whole_wait_before_it_is_escalated() {
        let standing = |page, now| {
            let it = Standing::of(&Excursion::default(), page, (now, Duration::from_millis(30)));
            [it.is_firing, it.is_escalated]
        };
        let free = OwedPage { since: 100, ..OwedPage::default() };
        assert_eq!(standing(OwedPage { is_taken: true, ..free }, 200), [true, false]);
        assert_eq!(standing(OwedPage { is_held: true, ..free }, 200), [false; 2]);
        assert_eq!([129, 130].map(|now| standing(free, now)), [[true, false], [true, true]]);
    }
}
