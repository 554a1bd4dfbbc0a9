//! Excursions in the API, as roots and depots both give them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::notes::{Acknowledgement, LONGEST_NOTE};
use tiertrack_protocol::share::Part;
use tiertrack_query::{Extent, Limit, RuleCaption, Time};
use utoipa::{IntoParams, ToSchema};

use crate::http::ApiError;

/// About 350 kB of JSON.
const MOST_LISTED: usize = 1000;
/// A reply ends early once its notes come to this. A thousand excursions with one note each always fit.
const MOST_NOTE_BYTES: usize = 4 * LONGEST_NOTE * MOST_LISTED;

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Filter {
    /// Only those that had not ended before this time.
    from: Option<i64>,
    /// Only those that had started by this time.
    pub to: Option<i64>,
    /// Only those that are open, or with `false`, those that have ended.
    pub open: Option<bool>,
    /// Only those that have been acknowledged, or with `false`, the others that are not withdrawn.
    pub acknowledged: Option<bool>,
    /// Only those that are explained, or with `false`, the others.
    pub explained: Option<bool>,
    /// Only those that late readings have withdrawn, or with `false`, the others.
    pub withdrawn: Option<bool>,
    /// Only the one with this id.
    pub id: Option<String>,
    sensor: Option<String>,
    depot: Option<String>,
    rule: Option<String>,
    /// Have a root name the window that holds each one's page, if any does.
    pub maintenance: Option<bool>,
    /// The `next` of an earlier reply.
    after: Option<String>,
    /// How many to list, up to 1,000, which is the default.
    limit: Option<usize>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct ExcursionList {
    /// Newest first, by their starts.
    pub excursions: Vec<ListedExcursion>,
    /// If there are more, the value for `after`.
    pub next: Option<String>,
    /// After a restore, the depots that have yet to report again. Any of theirs since the backup may be missing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub awaited: Vec<String>,
    /// By depot, the first and the last of some times. An excursion there that reaches into them may be missing, or be listed in part.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, Vec<i64>>)]
    pub lacking: BTreeMap<String, (Time, Time)>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct ListedExcursion {
    /// Never changes.
    pub id: String,
    pub rule: String,
    pub sensor: String,
    pub depot: String,
    /// The time of its first reading.
    pub start: i64,
    /// The time of the first reading that fails the rule, or of whatever cut it.
    pub end: Option<i64>,
    /// It was ended by a lost disk, or by a change to the fleet or the rule.
    pub cut: bool,
    /// Late readings have shown that it is no run of its own. Its `end` is then its `start`.
    #[serde(default)]
    pub withdrawn: bool,
    /// The id of the excursion that it has proved to be a part of, if it is withdrawn for that reason.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub joined_to: Option<String>,
    /// It was posted as history, and ended before its sensor was in the fleet. So it pages nobody, and waits for no note.
    #[serde(default)]
    pub imported: bool,
    /// Values that it has had. They are its extremes once it has ended uncut, and at most 30 s behind before.
    /// They are null for a token that is limited to some sensors, if they may be another's.
    pub min: Option<f64>,
    pub max: Option<f64>,
    /// If false, those are only bounds: late readings have split it, and its part was too long to read again, or has left the log.
    #[serde(default = "yes")]
    pub min_max_exact: bool,
    /// The last of `acknowledgements`.
    pub acknowledged: Option<Acknowledgement>,
    /// Every note, oldest first.
    pub acknowledgements: Vec<Acknowledgement>,
    /// Given if none of those counts any more, since it has outlasted its explanation, or late readings have made it worse.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_new_note: bool,
    /// It lies within a spell of its rule's `unless`, or the grace after that, and so does not page.
    pub explained: bool,
    /// When that ends or ended, as far as is known, if it began within one.
    pub explained_until: Option<i64>,
    /// The id of a maintenance window that holds its page now. A root gives it on request, while it is open.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub maintenance: Option<String>,
    /// Its rule's.
    pub severity: String,
    /// The limit that it is above, or below, if its rule is of that form.
    pub above: Option<f64>,
    pub below: Option<f64>,
    /// Its rule's unit of measure.
    pub unit: Option<String>,
    /// The sensor's and its depot's.
    pub labels: BTreeMap<String, String>,
    /// When the roots learned of it, or at a depot, when it was confirmed.
    pub listed_at: i64,
}

fn yes() -> bool {
    true
}

impl ListedExcursion {
    /// With no labels, no `joined_to` and no `listed_at`.
    pub(super) fn of<'a>(
        id: String,
        subject @ Subject { depot, sensor, rule, extent, is_explained, .. }: Subject,
        limit: Option<Limit>,
        notes: impl Iterator<Item = &'a Acknowledgement>,
    ) -> ListedExcursion {
        let limit = |is_upper| limit.filter(|limit| limit.is_upper == is_upper).map(|limit| units(limit.value));
        let acknowledgements = Vec::from_iter(notes.cloned());
        ListedExcursion {
            id,
            rule: rule.name.clone(),
            sensor: sensor.into(),
            depot: depot.into(),
            start: extent.start,
            end: extent.end,
            cut: extent.is_cut,
            withdrawn: extent.withdrawn.is_some(),
            joined_to: None,
            imported: extent.is_imported,
            min_max_exact: !extent.has_only_bounds,
            min: Some(units(extent.extremes.min)),
            max: Some(units(extent.extremes.max)),
            acknowledged: acknowledgements.last().cloned(),
            needs_new_note: subject.is_waiting() && !acknowledgements.is_empty(),
            acknowledgements,
            explained: is_explained,
            explained_until: extent.explained_until,
            maintenance: None,
            severity: rule.severity().into(),
            above: limit(true),
            below: limit(false),
            unit: rule.unit.clone(),
            labels: BTreeMap::new(),
            listed_at: 0,
        }
    }

    /// The value that is furthest past its limit. If there is no limit, or it has been on both sides of it, either extreme may be
    /// the worse, so it is both.
    pub fn worst(&self) -> String {
        let Some((min, max)) = self.min.zip(self.max) else { return "-".into() };
        match (self.above, self.below) {
            (Some(limit), _) if min >= limit => max.to_string(),
            (_, Some(limit)) if max <= limit => min.to_string(),
            _ if min == max => max.to_string(),
            _ => format!("{min} to {max}"),
        }
    }

    /// Without what may be another's, for the token of this name.
    pub(super) fn narrowed(mut self, part: Part, reader: &str) -> ListedExcursion {
        if !part.is_whole {
            (self.min, self.max) = (None, None);
            for others in self.acknowledgements.iter_mut().chain(&mut self.acknowledged).filter(|it| it.by != reader) {
                (others.by, others.note) = Default::default();
            }
        }
        self
    }

    /// Such as `11.4 °C`.
    pub fn with_unit(&self, value: impl std::fmt::Display) -> String {
        self.unit.as_ref().map_or_else(|| value.to_string(), |unit| format!("{value} {unit}"))
    }
}

pub(super) fn check_may_note(part: Part) -> Result<(), ApiError> {
    let refusal = || ApiError::forbidden("that excursion has gone on under labels that this token lacks");
    (!part.has_passed_on).then_some(()).ok_or_else(refusal)
}

/// The start that an excursion was first listed with.
fn start_in(id: &str) -> Option<Time> {
    id.split('-').next()?.parse().ok()
}

pub(super) fn units(thousandths: i64) -> f64 {
    thousandths as f64 / 1000.0
}

/// What filters and counts look at.
#[derive(Clone, Copy)]
pub(super) struct Subject<'a> {
    pub depot: &'a str,
    pub sensor: &'a str,
    pub rule: &'a RuleCaption,
    pub extent: Extent,
    pub is_explained: bool,
    pub is_acknowledged: bool,
}

impl Subject<'_> {
    fn is_waiting(self) -> bool {
        !self.is_acknowledged && !self.is_explained && self.extent.withdrawn.is_none() && !self.extent.is_imported
    }
}

impl Filter {
    /// Whether it admits only those that wait for a note.
    pub fn wants_only_waiting(&self) -> bool {
        (self.acknowledged, self.explained) == (Some(false), Some(false)) && self.withdrawn != Some(true)
    }

    /// The id of the last on the page before, and the start that it had then. Late readings may have moved that since.
    pub fn after(&self) -> Result<Option<(&str, Time)>, ApiError> {
        let Some(after) = self.after.as_deref() else { return Ok(None) };
        let (id, start) =
            after.split_once('@').map_or((after, start_in(after)), |(id, start)| (id, start.parse().ok()));
        let start = start.ok_or_else(|| ApiError::bad_request("`after` must be the `next` of an earlier page"))?;
        Ok(Some((id, start)))
    }

    /// By all but `id` and `after`.
    pub fn admits(&self, it: Subject) -> bool {
        let is_named = |wanted: &Option<String>, name: &str| wanted.as_ref().is_none_or(|wanted| wanted == name);
        let withdrawn = self.withdrawn.or(self.acknowledged.filter(|&it| !it));
        it.extent.end.zip(self.from).is_none_or(|(end, from)| end >= from)
            && self.to.is_none_or(|to| it.extent.start <= to)
            && self.open.is_none_or(|open| open == it.extent.end.is_none())
            && self.acknowledged.is_none_or(|wanted| wanted == it.is_acknowledged)
            && self.explained.is_none_or(|wanted| wanted == it.is_explained)
            && !(it.extent.is_imported && self.wants_only_waiting())
            && withdrawn.is_none_or(|wanted| wanted == it.extent.withdrawn.is_some())
            && is_named(&self.depot, it.depot)
            && is_named(&self.sensor, it.sensor)
            && is_named(&self.rule, &it.rule.name)
    }

    pub fn first_page(&self, mut found: impl Iterator<Item = ListedExcursion>) -> ExcursionList {
        let (mut excursions, mut note_bytes) = (Vec::new(), 0);
        for it in found.by_ref().take(self.limit.unwrap_or(MOST_LISTED).clamp(1, MOST_LISTED)) {
            note_bytes += it.acknowledgements.iter().map(|it| it.note.len()).sum::<usize>();
            excursions.push(it);
            if note_bytes >= MOST_NOTE_BYTES {
                break;
            }
        }
        let next = found.next().and(excursions.last()).map(|ListedExcursion { id, start, .. }| {
            if start_in(id) == Some(*start) { id.clone() } else { format!("{id}@{start}") }
        });
        ExcursionList { excursions, next, awaited: Vec::new(), lacking: BTreeMap::new() }
    }
}

/// One that is explained, withdrawn or imported needs no acknowledgement.
#[derive(Default, Serialize, ToSchema)]
pub(super) struct ExcursionCounts {
    open: usize,
    open_explained: usize,
    pub open_unacknowledged: usize,
    pub ended_unacknowledged: usize,
    /// How many are open under each rule that has any.
    open_by_rule: BTreeMap<String, usize>,
}

impl<'a> FromIterator<Subject<'a>> for ExcursionCounts {
    fn from_iter<I: IntoIterator<Item = Subject<'a>>>(all: I) -> ExcursionCounts {
        let (mut counts, mut by_rule) = (ExcursionCounts::default(), BTreeMap::<&str, usize>::new());
        for it in all {
            let waiting = usize::from(it.is_waiting());
            if it.extent.end.is_some() {
                counts.ended_unacknowledged += waiting;
                continue;
            }
            counts.open += 1;
            counts.open_explained += usize::from(it.is_explained);
            counts.open_unacknowledged += waiting;
            *by_rule.entry(&it.rule.name).or_default() += 1;
        }
        let open_by_rule = by_rule.into_iter().map(|(name, count)| (name.to_owned(), count)).collect();
        ExcursionCounts { open_by_rule, ..counts }
    }
}

#[derive(Deserialize, ToSchema)]
pub(super) struct Note {
    /// What was found, and what was done. Up to 1,000 characters.
    pub note: String,
    /// When the list was current that it was written from. It stops no page that has fallen due since. By default, now.
    pub seen_at: Option<i64>,
}

#[derive(Deserialize, ToSchema)]
pub(super) struct NoteForMany {
    /// Up to 1,000.
    pub ids: Vec<String>,
    pub note: String,
    /// As for one excursion.
    pub seen_at: Option<i64>,
}

impl NoteForMany {
    pub fn check(&self) -> Result<(), ApiError> {
        if !(1..=MOST_LISTED).contains(&self.ids.len()) {
            return Err(ApiError::bad_request(format!("give 1 to {MOST_LISTED} ids")));
        }
        Acknowledgement::check_words(&self.note).map_err(ApiError::bad_request)
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct RecheckRequest {
    pub sensor: String,
    /// Of its readings' own times, ends included.
    pub from: i64,
    pub to: i64,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct RecheckReply {
    /// The list is right once the depot is covered to this log time.
    pub through: i64,
    /// A request takes a day of readings at most. If there is more, the `from` of the next.
    pub next: Option<i64>,
    /// Readings up to this time were passed over, since nobody in reach has their log.
    pub lacks_to: Option<i64>,
}
