//! The alerts that stand for one excursion.
//!
//! Alertmanager knows an alert by its labels, and reports one whose labels change as resolved. So the excursion's own alert never changes,
//! and what people have done about it goes in two more: one that inhibits it once somebody has it, and one for a second receiver if nobody
//! does. A route's `group_wait` could not do that, since it is skipped for an alert that started long ago, as any with a long `for` has.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::{Value, json};
use tiertrack_query::{DEFAULT_SEVERITY, Time};
use tiertrack_root::{Excursion, Hold, Notice};

use super::contact::period;
use crate::daemon::excursions::ListedExcursion;
use crate::daemon::root::metrics::label_name;
use crate::utc::rfc3339;

pub const NAMES: [&str; 3] = ["TiertrackExcursion", "TiertrackAcknowledged", "TiertrackUnacknowledged"];
/// Labels that a sensor's own must not replace.
const OUR_LABELS: [&str; 6] = ["alertname", "severity", "excursion", "rule", "sensor", "depot"];

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Standing {
    pub is_firing: bool,
    /// By maintenance.
    pub is_held: bool,
    pub is_acknowledged: bool,
    /// It has been listed for long enough to have been escalated at some time, and whether it is now.
    is_old: bool,
    is_escalated: bool,
}

impl Standing {
    pub fn of(it: &Excursion, notice: &Notice, hold: Hold, (now, escalate_after): (Time, Duration)) -> Standing {
        let free_since = if let Hold::FreeSince(time) = hold { time } else { Time::MAX };
        let is_long_since = |time: Time| u128::try_from(now - time).is_ok_and(|age| age >= escalate_after.as_millis());
        // A note from while it was explained or held does not show that anyone knows it has outlasted that.
        let (is_held, is_acknowledged) = (hold == Hold::Held, it.notes().any(|note| note.at >= free_since));
        Standing {
            is_firing: !is_held && (it.end.is_none() || notice.fired_at.is_none()),
            is_held,
            is_acknowledged,
            is_old: is_long_since(it.listed_at),
            is_escalated: it.end.is_none() && !is_acknowledged && is_long_since(it.listed_at.max(free_since)),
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
    let Standing { is_firing, is_held, is_acknowledged, is_old, is_escalated } = standing;
    let kinds = [
        (true, is_firing, if is_held { "Held for maintenance: " } else { "" }),
        (it.acknowledged.is_some(), is_firing && is_acknowledged, "Acknowledged: "),
        (is_old, is_escalated, if is_escalated { "Nobody has acknowledged this: " } else { "No longer escalated: " }),
    ];
    let resolved_at = notice.ended_at.max(notice.fired_at).filter(|_| !is_firing && !is_held).unwrap_or(Time::MAX);
    let sent = NAMES.into_iter().zip(kinds).filter(|(_, kind)| kind.0);
    let period = |is_firing: bool| period(start, (!is_firing).then_some(resolved_at), now);
    sent.map(|(name, (_, is_firing, opening))| alert((name, opening), it, notice, period(is_firing), page)).collect()
}

fn alert(
    (name, opening): (&str, &str),
    it: &ListedExcursion,
    notice: &Notice,
    (starts, ends): (String, String),
    page: &str,
) -> Value {
    let ListedExcursion { id, rule, sensor, depot, .. } = it;
    let ours = [name, notice.severity.as_deref().unwrap_or(DEFAULT_SEVERITY), id, rule, sensor, depot];
    let mut labels: BTreeMap<_, _> = OUR_LABELS.map(String::from).into_iter().zip(ours).collect();
    labels.extend(notice.labels.iter().map(|(name, text)| (label_name(name, &OUR_LABELS), text.as_str())));

    let (value, start) = (it.with_unit(it.worst()), rfc3339(it.start));
    let limit = match (it.above, it.below) {
        (Some(limit), _) => format!(", above the limit of {}", it.with_unit(limit)),
        (_, Some(limit)) => format!(", below the limit of {}", it.with_unit(limit)),
        _ => String::new(),
    };
    let (state, period) = match it.end.map(rfc3339) {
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

#[cfg(test)]
mod tests {
    use tiertrack_root::Acknowledgement;

    use super::*;

    #[test]
    fn an_excursion_that_outlasts_a_hold_needs_a_new_note_and_has_the_whole_wait_before_it_is_escalated() {
        let mut it = Excursion::default();
        it.acknowledgements = [Acknowledgement { by: "shift".into(), at: 50, note: "a defrost".into() }.into()].into();
        let standing = |hold, now| {
            let it = Standing::of(&it, &Notice::default(), hold, (now, Duration::from_millis(30)));
            [it.is_firing, it.is_acknowledged, it.is_escalated]
        };
        assert_eq!(standing(Hold::FreeSince(Time::MIN), 200), [true, true, false]);
        assert_eq!(standing(Hold::Held, 90), [false; 3]);
        assert_eq!(
            [129, 130].map(|now| standing(Hold::FreeSince(100), now)),
            [[true, false, false], [true, false, true]]
        );
    }
}
