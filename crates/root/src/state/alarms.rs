//! Which alarms stand. They are part of the replicated state because the answers alone cannot say: a row that was
//! breached and then lost its data looks like one that never was. So no restart or change of leader forgets one.

pub(super) mod expired;
#[cfg(test)]
mod last_row_tests;
#[cfg(test)]
mod late_tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tiertrack_query::{Catalog, Millis, Time};

use super::alerts::{Account, Alert, AlertId, Cause, Replaced};
use crate::{State, WindowRun};
use tiertrack_protocol::Shared;
use tiertrack_protocol::retention::kept_for;

/// How long a cleared alarm is remembered, so that its end can still be delivered.
pub const ALARM_MEMORY: Millis = 7 * 86_400_000;
/// The history keeps this many ended alarms, which take about 30 MB.
const HISTORY_ENTRIES: usize = 100_000;

/// What a row's alarm stands for once the row has been inside its limit, but could not clear.
pub(crate) const EASED: Cause = 0;

/// What an alarm is about. The gravest sorts first.
///
/// A new kind needs a variant here, a line in [`Trouble::describe`], and a sign in [`crate::alarms`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trouble {
    /// The whole of the row's interval is past its limit.
    Breached(RowName),
    /// Some of it is. This stands whenever `Breached` does.
    PossiblyBreached(RowName),
    /// Readings for a query that has an alarm came too late for any of its rows to show them. It names no group.
    TooLate(RowName),
    /// The named depot is stale.
    Stale(String),
    /// The named depot has silent sensors.
    Silent(String),
    /// A second process is running under the named depot's key.
    Copied(String),
    /// The named hub has no link to the roots.
    HubDown(String),
    /// The named hub has a link, but its own depots all report through other hubs, as they do when it hangs.
    HubBypassed(String),
    /// The named hub's reports are being delayed to stay within the traffic limit.
    HubThrottled(String),
    /// The named root leads, and cannot reach one of its Alertmanagers.
    Undelivered(String),
    /// The named root is not answering, or has just had to set its data aside.
    RootFault(String),
    /// The named depot has set damaged files aside.
    Damaged(String),
    /// The named depot has been rejecting readings.
    Rejecting(String),
    /// The named node's certificate should have been renewed by now.
    DepotExpiring(String),
    HubExpiring(String),
    RootExpiring(String),
    /// Depots that are current through the named hub are not being archived.
    ArchiveBehind(String),
    /// The named depot has lately lost readings of which there is no other copy.
    ReadingsLost(String),
    /// The named depot must break or be let go, and cannot until other depots are back or retired.
    Waiting(String),
    /// The named node's system clock is over 5 s from the network's time.
    DepotClock(String),
    HubClock(String),
    RootClock(String),
    /// The named hub says that the disk for its copy of depots' logs has a fault.
    HubDisk(String),
    /// Depots that are current through the named hub are not being copied to any hub's disk.
    CopyBehind(String),
    /// The named depot has sensors that the catalog cannot account for.
    Held(String),
    /// No change can be made, since the named hub has more of the catalog's history than restored roots, or has yet to link to them.
    HistoryAwaited(String),
    /// The named depot lacks some of its covered log, and nobody in reach holds it.
    Hole(String),
    /// The named depot has long had readings that it cannot judge.
    Pending(String),
    /// The named depot has a sensor that sends only late readings.
    OnlyLate(String),
    /// The named depot has a new excursion, whose report is waiting for the traffic limit or for the roots.
    Unlisted(String),
    /// No answer is given until the named depot has sent again what was covered before a migration.
    CoverageAwaited(String),
    /// The vault lacks some of the roots' log.
    VaultBehind,
    /// No answer is given until an operator accepts a restore that has taken coverage back.
    Epoch,
    /// The named depot has read runs without a part of its log, and nothing will read them again.
    Unread(String),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowName {
    pub query: String,
    pub group: BTreeMap<String, String>,
    /// Where a query has two limits, a certain breach of each is a trouble of its own, so that neither hides the other. A
    /// possible one is not, since a wide interval may touch each in turn.
    pub limit: Option<Side>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Side {
    Above,
    Below,
}

impl Side {
    /// The one that the reason for a row's alarm names.
    pub(crate) fn named_in(reason: &str) -> Option<Side> {
        let (_, limit) = reason.split_once(", with an alarm ")?;
        Some(if limit.starts_with(Side::Above.name()) { Side::Above } else { Side::Below })
    }

    /// Its key in a query's `alarm`.
    pub fn name(self) -> &'static str {
        match self {
            Side::Above => "above",
            Side::Below => "below",
        }
    }
}

impl RowName {
    /// A query as a whole, or the only row of one that has no `GROUP BY`.
    pub fn whole(query: &str) -> RowName {
        RowName { query: query.into(), group: BTreeMap::new(), limit: None }
    }
}

/// How a trouble is shown in the API and sent to Alertmanager.
pub struct Description<'a> {
    /// Its `kind` in the API.
    pub kind: &'static str,
    pub alert_name: &'static str,
    pub severity: &'static str,
    /// Follows the subject's name, to make a sentence.
    pub summary: &'static str,
    pub subject: Subject<'a>,
}

/// The subject of a trouble that is no one root's.
const ALL_ROOTS: &str = "the roots";

/// The row that an alarm is about, or the name of the node.
#[derive(Clone, Copy)]
pub enum Subject<'a> {
    Row(&'a RowName),
    Depot(&'a str),
    Hub(&'a str),
    Root(&'a str),
}

impl Trouble {
    /// A row's trouble under the name of one limit, which stays the same when its query gains or loses the other.
    fn on_side(&self, side: Side) -> Trouble {
        let mut named = self.clone();
        if let Trouble::Breached(row) | Trouble::PossiblyBreached(row) = &mut named {
            row.limit = Some(side);
        }
        named
    }

    pub fn describe(&self) -> Description<'_> {
        use Subject::*;
        let expiring =
            |node| ("expiring", "TiertrackCertificateExpiring", "warning", "has not renewed its certificate", node);
        let clock = |node| ("clock", "TiertrackClockWrong", "warning", "has a wrong clock", node);
        let (kind, alert_name, severity, summary, subject) = match self {
            Self::Breached(row) => ("breached", "TiertrackBreached", "critical", "is past its limit", Row(row)),
            Self::PossiblyBreached(row) => {
                ("possibly_breached", "TiertrackPossiblyBreached", "warning", "may be past its limit", Row(row))
            }
            Self::TooLate(query) => {
                ("too_late", "TiertrackTooLateToJudge", "warning", "had readings too late to judge", Row(query))
            }
            Self::Stale(depot) => ("stale", "TiertrackDepotStale", "warning", "is stale", Depot(depot)),
            Self::Silent(depot) => ("silent", "TiertrackSensorsSilent", "warning", "has silent sensors", Depot(depot)),
            Self::Copied(depot) => ("copied", "TiertrackDepotCopied", "critical", "has a copy running", Depot(depot)),
            Self::Waiting(depot) => {
                ("waiting", "TiertrackDepotWaiting", "critical", "is waiting for other depots", Depot(depot))
            }
            Self::Unlisted(depot) => {
                ("unlisted", "TiertrackExcursionUnlisted", "critical", "has an excursion on the way", Depot(depot))
            }
            Self::Unread(depot) => {
                ("unread", "TiertrackExcursionsUnread", "critical", "may have had an unlisted excursion", Depot(depot))
            }
            Self::Held(depot) => ("held", "TiertrackDepotHeld", "critical", "is held", Depot(depot)),
            Self::HistoryAwaited(hub) => {
                ("catalog", "TiertrackCatalogAwaited", "critical", "is awaited after a restore", Hub(hub))
            }
            Self::CoverageAwaited(depot) => {
                ("coverage", "TiertrackCoverageAwaited", "critical", "is holding up the answers", Depot(depot))
            }
            Self::Epoch => ("coverage", "TiertrackCoverageAwaited", "critical", "give no answers", Root(ALL_ROOTS)),
            Self::VaultBehind => {
                ("vault", "TiertrackVaultBehind", "warning", "are going on without their vault", Root(ALL_ROOTS))
            }
            Self::HubDown(hub) => ("hub_down", "TiertrackHubDown", "warning", "is out of touch", Hub(hub)),
            Self::HubBypassed(hub) => ("hub_bypassed", "TiertrackHubBypassed", "warning", "is not in use", Hub(hub)),
            Self::HubThrottled(hub) => ("hub_throttled", "TiertrackHubThrottled", "warning", "is throttled", Hub(hub)),
            Self::Undelivered(root) => {
                ("undelivered", "TiertrackUndelivered", "critical", "cannot deliver alarms", Root(root))
            }
            Self::RootFault(root) => ("root_fault", "TiertrackRootFault", "warning", "has a fault", Root(root)),
            Self::Pending(depot) => {
                ("pending", "TiertrackReadingsPending", "warning", "has readings that it cannot judge", Depot(depot))
            }
            Self::OnlyLate(depot) => {
                ("only_late", "TiertrackOnlyLateReadings", "warning", "has a sensor that reads only late", Depot(depot))
            }
            Self::Rejecting(depot) => {
                ("rejecting", "TiertrackReadingsRejected", "warning", "is rejecting readings", Depot(depot))
            }
            Self::Damaged(depot) => ("damaged", "TiertrackDepotDamaged", "warning", "has a damaged log", Depot(depot)),
            Self::DepotExpiring(depot) => expiring(Depot(depot)),
            Self::HubExpiring(hub) => expiring(Hub(hub)),
            Self::RootExpiring(root) => expiring(Root(root)),
            Self::DepotClock(depot) => clock(Depot(depot)),
            Self::HubClock(hub) => clock(Hub(hub)),
            Self::RootClock(root) => clock(Root(root)),
            Self::ArchiveBehind(hub) => {
                ("archive_behind", "TiertrackArchiveBehind", "warning", "is behind with the archive", Hub(hub))
            }
            Self::HubDisk(hub) => ("hub_disk", "TiertrackHubDisk", "warning", "has trouble with its disk", Hub(hub)),
            Self::CopyBehind(hub) => {
                ("copy_behind", "TiertrackCopyBehind", "warning", "is behind with its copy", Hub(hub))
            }
            Self::Hole(depot) => ("hole", "TiertrackHole", "critical", "has a hole in its log", Depot(depot)),
            Self::ReadingsLost(depot) => {
                ("readings_lost", "TiertrackReadingsLost", "critical", "has lost readings", Depot(depot))
            }
        };
        Description { kind, alert_name, severity, summary, subject }
    }
}

/// One time that a trouble raised an alarm.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Episode {
    pub raised_at: Time,
    pub cleared_at: Option<Time>,
    /// What was seen when it was raised, or when its causes last changed.
    pub reason: String,
    /// It was raised for a window that had already ended, so the trouble may have been over by then.
    pub is_late: bool,
    /// From the start of the first window that was found past the limit while it stood, to the end of the last.
    pub windows: Option<Range<Time>>,
    pub causes: BTreeSet<Cause>,
    pub alert: Alert,
}

/// The latest episode of each trouble that is present, or has gone within [`ALARM_MEMORY`].
pub type Alarms = BTreeMap<Trouble, Episode>;

/// The alarms, and what is remembered of earlier ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AlarmRecord {
    pub latest: Alarms,
    /// The windows that an alarm has stood for. Judging one of them again raises nothing.
    /// A sliding row has no windows, so it has the moment at which an alarm last stood for a breach, under [`Trouble::on_side`].
    /// Under [`Trouble::TooLate`] it has the times at which it was found too late to have been past a limit.
    reported: BTreeMap<Trouble, RangeSet<Time>>,
    /// Ended episodes in the order that they ended, and how many older ones have been dropped.
    history: Shared<VecDeque<(Trouble, Episode)>>,
    dropped: u64,
    pub(super) replaced: Replaced,
    /// How long each trouble has been seen that is not yet worth an alarm. A new leader carries on from there.
    pub waits: BTreeMap<Trouble, Millis>,
    /// It is from a backup, so an Alertmanager may have alerts that it knows nothing of.
    pub is_restored: bool,
}

/// Changes to the alarms. Applying them twice is the same as once.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdicts {
    pub time: Time,
    /// Each with its reason.
    pub raise: Vec<(Trouble, String)>,
    pub clear: Vec<Trouble>,
    /// Each raises its trouble's alarm, unless that stands or the windows have been reported before.
    pub breaches: Vec<Breach>,
    /// Windows all of whose breaches have now been reported.
    pub judged: Vec<WindowRun>,
    /// For alarms that stand, or that these verdicts raise.
    pub accounts: Vec<Account>,
    /// All of them, if they have changed.
    pub waits: Option<BTreeMap<Trouble, Millis>>,
    /// Alerts that have fired for long enough to page.
    pub paged: Vec<AlertId>,
    /// Alerts whose end an Alertmanager has accepted.
    pub ended: Vec<AlertId>,
    /// Alerts of this network's that an Alertmanager has, and that a restore has made the roots forget.
    #[serde(default)]
    pub recalled: Vec<(Trouble, Episode)>,
}

/// Windows in which one row is past its limit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Breach {
    pub trouble: Trouble,
    pub reason: String,
    pub windows: RangeSet<Time>,
}

impl Episode {
    pub fn stands(&self) -> bool {
        self.cleared_at.is_none()
    }

    /// Whether its row has been inside its limit since, so that it stands for no present breach.
    pub(crate) fn has_eased(&self) -> bool {
        self.causes.iter().eq([&EASED])
    }
}

impl Verdicts {
    pub fn is_empty(&self) -> bool {
        *self == Verdicts { time: self.time, ..Verdicts::default() }
    }
}

impl AlarmRecord {
    /// Whether an alarm has stood for the window that starts at this time.
    pub fn has_reported(&self, trouble: &Trouble, window: Time) -> bool {
        self.reported.get(trouble).is_some_and(|windows| windows.contains(&window))
    }

    /// Whether an alarm for a sliding row's breach has been cleared at this time or since.
    pub(crate) fn has_stood_since(&self, trouble: &Trouble, side: Side, time: Time) -> bool {
        self.reported.get(&trouble.on_side(side)).is_some_and(|moments| moments.overlaps(&(time..Time::MAX)))
    }

    /// Ended episodes, newest first, each with a number that never changes.
    pub fn history(&self) -> impl Iterator<Item = (u64, &Trouble, &Episode)> {
        let numbered = self.history.iter().enumerate().rev();
        numbered.map(|(at, (trouble, episode))| (self.dropped + at as u64, trouble, episode))
    }

    pub fn apply(&mut self, verdicts: Verdicts) {
        let Verdicts { time, raise, clear, breaches, accounts, waits, paged, ended, recalled, .. } = verdicts;
        recalled.into_iter().for_each(|(trouble, episode)| self.recall(trouble, episode, time));
        // The troubles that need a new alert, each with the episode as it was.
        let mut news = BTreeMap::new();
        for (trouble, reason) in raise {
            self.raise(&trouble, reason, time, false, &mut news);
        }
        for Account { trouble, reason, causes, is_news } in accounts {
            let Some(episode) = self.latest.get_mut(&trouble).filter(|episode| episode.stands()) else { continue };
            if is_news && episode.causes != causes {
                news.entry(trouble).or_insert_with(|| Some(episode.clone()));
            }
            (episode.reason, episode.causes) = (reason, causes);
        }
        for Breach { trouble, reason, windows } in breaches {
            let Some((first, last)) = windows.first().zip(windows.last()) else { continue };
            let reported = self.reported.entry(trouble.clone()).or_default();
            if windows.iter().all(|times| reported.gaps(times).next().is_none()) {
                continue;
            }
            let stands_alone = windows.iter().any(|it| !reported.overlaps(&(it.start - 1..it.end + 1)));
            // The last window that it stands for comes again only once its limit has changed.
            let last_known = self.latest.get(&trouble).and_then(|it| Some(it.windows.as_ref()?.end - 1));
            let is_past_new_limit = last_known.is_some_and(|time| windows.contains(&time) && !reported.contains(&time));
            reported.extend(windows.iter().cloned());
            let episode = self.raise(&trouble, reason.clone(), time, true, &mut news);
            // Windows that follow on from those it stands for are the same trouble going on.
            let is_apart = |known: &Range<Time>| {
                stands_alone
                    || is_past_new_limit
                    || windows.iter().any(|it| it.end < known.start || known.end < it.start)
            };
            if !news.contains_key(&trouble) && episode.windows.as_ref().is_none_or(is_apart) {
                news.insert(trouble, Some(episode.clone()));
                episode.reason = reason;
            }
            let known = episode.windows.get_or_insert(first.start..last.end);
            *known = known.start.min(first.start)..known.end.max(last.end);
        }
        for (trouble, before) in news {
            self.renew_alert(&trouble, before, time);
        }
        self.take_deliveries(paged, ended, time);
        if let Some(waits) = waits {
            self.waits = waits;
        }
        for trouble in clear {
            self.latest.get_mut(&trouble).into_iter().for_each(|episode| episode.alert.is_held = false);
            let Some(episode) = self.latest.get_mut(&trouble).filter(|episode| episode.stands()) else { continue };
            // The leader that raised it may have had a faster clock.
            episode.cleared_at = Some(time.max(episode.raised_at + 1));
            episode.causes.clear();
            if self.history.len() == HISTORY_ENTRIES {
                self.history.pop_front();
                self.dropped += 1;
            }
            self.history.push_back((trouble, episode.clone()));
        }
        self.latest.retain(|_, episode| episode.resolved_at().is_none_or(|resolved| time - resolved < ALARM_MEMORY));
    }

    fn raise(
        &mut self,
        trouble: &Trouble,
        reason: String,
        time: Time,
        is_late: bool,
        news: &mut BTreeMap<Trouble, Option<Episode>>,
    ) -> &mut Episode {
        if !self.latest.get(trouble).is_some_and(Episode::stands) {
            news.insert(trouble.clone(), self.latest.remove(trouble));
        }
        let episode = Episode { raised_at: time, reason, is_late, ..Episode::default() };
        self.latest.entry(trouble.clone()).or_insert(episode)
    }
}

impl State {
    pub fn alarms(&self) -> &Alarms {
        &self.alarms.latest
    }

    /// Cheap to take, so that it can be read at length while commands are applied.
    pub fn alarm_record(&self) -> impl std::ops::Deref<Target = AlarmRecord> + Send + Sync + use<> {
        self.alarms.clone()
    }

    /// The ended windows that have yet to be judged as they now are.
    pub fn unjudged_windows(&self) -> Vec<WindowRun> {
        self.backlog.runs(self.version)
    }

    pub(super) fn take_verdicts(&mut self, verdicts: Verdicts) {
        verdicts.judged.iter().for_each(|run| self.backlog.remove(run));
        if !self.excursions.is_awaited() {
            self.alarms.give_up_old_alerts(verdicts.time);
        }
        let ends = verdicts.clear.iter().filter_map(|it| Some((it, self.alarms.latest.get(it)?, verdicts.time)));
        let marks = self.marks_of_sliding(ends.filter(|(_, episode, _)| episode.stands() && !episode.has_eased()));
        self.alarms.reported.extend(marks);
        self.alarms.apply(verdicts);
    }

    /// What `reported` keeps of those among these ends of alarms that are for sliding rows. The last for each row counts.
    fn marks_of_sliding<'a>(
        &self,
        ends: impl Iterator<Item = (&'a Trouble, &'a Episode, Time)>,
    ) -> Vec<(Trouble, RangeSet<Time>)> {
        let mark = |(trouble, episode, time): (&Trouble, &Episode, Time)| {
            let Subject::Row(row) = trouble.describe().subject else { return None };
            self.catalog.query(&row.query)?.1.over?;
            Some((trouble.on_side(Side::named_in(&episode.reason)?), std::iter::once(time..time + 1).collect()))
        };
        ends.filter_map(mark).collect()
    }

    /// Releases up to 0.5.0 knew those only from the history.
    pub(super) fn mark_past_sliding_alarms(&mut self) {
        let ends = self.alarms.history.iter().filter_map(|(trouble, it)| Some((trouble, it, it.cleared_at?)));
        let marks = self.marks_of_sliding(ends);
        self.alarms.reported.extend(marks);
    }

    /// That a window was reported says nothing of another query's windows, nor of what is yet to come under another limit.
    pub(super) fn forget_reports_of_edited(&mut self, before: &Catalog, time: Time) {
        for (id, old) in before.queries.iter().filter(|(_, query)| query.alarm.is_some()) {
            let from = match (old.rule.every, self.catalog.queries.get(id)) {
                (Some(_), None) => Time::MIN,
                (Some(every), Some(new)) if new.alarm != old.alarm && old.over.is_none() => every.start_of(time),
                _ => continue,
            };
            self.alarms.reported.retain(|trouble, windows| {
                if matches!(trouble.describe().subject, Subject::Row(row) if row.query == old.name) {
                    windows.remove(from..Time::MAX);
                }
                !windows.is_empty()
            });
        }
    }

    /// Forgets which windows were reported, once they or their query are no longer kept.
    pub(super) fn tidy_alarms(&mut self) {
        let queries = self.catalog.queries.values().filter(|query| query.alarm.is_some());
        let lengths: BTreeMap<_, _> = queries.filter_map(|it| Some((it.name.as_str(), it.rule.every?))).collect();
        self.alarms.reported.retain(|trouble, windows| {
            let Subject::Row(row) = trouble.describe().subject else { return false };
            let Some(&every) = lengths.get(row.query.as_str()) else { return false };
            windows.remove(Time::MIN..self.ledger.today(every) - kept_for(every) - 3 * every.length());
            !windows.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{AlarmText, Fleet, FleetDepot, FleetHub, FleetSensor, QueryText, Within};

    use super::*;
    use crate::{Change, Command};
    use tiertrack_protocol::Tuning;

    #[test]
    fn a_window_that_was_reported_hides_no_breach_of_a_new_query_or_a_new_limit() {
        const DAY: Millis = 86_400_000;
        const NOON: Time = 20_000 * DAY + DAY / 2;
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
            sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: vec![] }],
            ..Fleet::default()
        };
        let put = |every: &str, limit| {
            let (sql, within) = ("SELECT max(value) FROM readings".into(), Within::Absolute(0.0));
            let (every, alarm) = (Some(every.into()), Some(AlarmText { above: Some(limit), below: None }));
            let text = QueryText { sql, within, every, alarm, ..QueryText::default() };
            Command::Admin { who: "admin".into(), time: NOON, change: Change::PutQuery { name: "q".into(), text } }
        };
        let trouble = Trouble::Breached(RowName::whole("q"));
        for (edit, kept) in
            [(put("24h", 8.0), [true, true]), (put("1d", 20.0), [true, false]), (put("10s", 8.0), [false, false])]
        {
            let (catalog, mut state) = (Catalog::found(&fleet, &Default::default()).unwrap().into(), State::default());
            state.apply(Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time: NOON });
            state.apply(put("1d", 8.0));
            let windows = std::iter::once(NOON - DAY - DAY / 2..NOON + DAY / 2).collect();
            let breaches = vec![Breach { trouble: trouble.clone(), reason: String::new(), windows }];
            state.take_verdicts(Verdicts { time: NOON, breaches, ..Verdicts::default() });
            state.apply(edit);
            assert_eq!([NOON - DAY, NOON].map(|time| state.alarms.has_reported(&trouble, time)), kept);
        }
    }

    #[test]
    fn a_window_raises_one_alarm_however_often_it_is_judged_and_every_alarm_is_in_the_history() {
        let (mut record, trouble) = (AlarmRecord::default(), Trouble::Stale("d1".into()));
        for (time, window) in [(100, 20), (200, 20), (300, 0), (400, 10), (500, 0)] {
            let windows = std::iter::once(window..window + 10).collect();
            let breaches = vec![Breach { trouble: trouble.clone(), reason: String::new(), windows }];
            record.apply(Verdicts { time, breaches, ..Verdicts::default() });
            record.apply(Verdicts { time: time + 50, clear: vec![trouble.clone()], ..Verdicts::default() });
        }
        let history: Vec<_> = record.history().map(|(number, _, it)| (number, it.raised_at)).collect();
        assert_eq!(history, [(2, 400), (1, 300), (0, 100)]);
    }

    #[test]
    fn a_new_limit_is_news_though_the_window_before_was_breached_too() {
        let (mut record, trouble) = (AlarmRecord::default(), Trouble::Stale("d1".into()));
        let report = |record: &mut AlarmRecord, window: Time, reason: &str| {
            let windows = std::iter::once(window..window + 10).collect();
            let breaches = vec![Breach { trouble: trouble.clone(), reason: reason.into(), windows }];
            record.apply(Verdicts { time: 100, breaches, ..Verdicts::default() });
            record.latest[&trouble].reason.clone()
        };
        assert_eq!([report(&mut record, 0, "above 8"), report(&mut record, 10, "still")], ["above 8"; 2]);
        record.reported.values_mut().for_each(|windows| windows.remove(10..Time::MAX));
        assert_eq!([report(&mut record, 10, "above 20"), report(&mut record, 20, "still")], ["above 20"; 2]);
    }
}
