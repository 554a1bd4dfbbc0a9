//! What one snapshot says about each trouble: that it is there, that it is not, or that it cannot tell.
//!
//! A trouble is absent only on current data. The signs of nodes are read here, and those of rows in [`super::rows`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use itertools::Itertools;
use tiertrack_protocol::answers::{Answers, HubStatus, Source};
use tiertrack_protocol::enrolment::NodeFacts;
use tiertrack_protocol::rejections::Reason;
use tiertrack_query::{Millis, Time, rfc3339};

use super::losses::{damage, hole, loss, stranding};
use crate::{Cause, State, Trouble};

/// Every depot is stale for a moment after an election, and that should page nobody.
const STALE_FOR: Millis = 5000;
/// Longer than an election or a restart takes.
const HUB_DOWN_FOR: Millis = 10_000;
/// Longer than depots take to go home to a hub that has come back.
const BYPASSED_FOR: Millis = 120_000;
/// A burst is throttled for some seconds by design, and a hub stays named for 20 s after it.
const THROTTLED_FOR: Millis = 30_000;
/// Twice the time within which a new depot or query is promised to be covered.
pub const STARTING_FOR: Millis = 60_000;
/// Longer than a root takes to restart.
const ROOT_FAULT_FOR: Millis = 15_000;
/// What promise 8 allows.
pub(super) const ARCHIVE_LAG: Millis = 120_000;
/// Longer than a depot that is back from an outage usually takes to send its backlog.
pub(super) const ARCHIVE_BEHIND_FOR: Millis = 30_000;
/// Longer than the depots of a failed hub take to move.
const WAITING_FOR: Millis = 30_000;
/// Several times as long as a moved sensor's readings wait while both depots are current.
const PENDING_FOR: Millis = 60_000;
const SENSORS_NAMED: usize = 10;

#[derive(Clone, Debug, PartialEq)]
pub enum Sign {
    /// It is worth an alarm once it has been seen for `patience`.
    Present {
        reason: String,
        patience: Millis,
    },
    /// It is there for several causes, each with its patience. A new one is news, even while the alarm stands.
    Several {
        reason: String,
        causes: BTreeMap<Cause, Millis>,
    },
    /// It is not there in current data, which is covered to this time.
    Absent(Time),
    /// It is not there in data that is not all current. That clears nothing, but makes its return news.
    Eased,
    Unknown,
}

pub fn cause(what: impl Debug) -> Cause {
    crc32fast::hash(format!("{what:?}").as_bytes())
}

/// A trouble that has no sign is about something that no longer exists.
pub struct Signs {
    pub time: Time,
    pub of: BTreeMap<Trouble, Sign>,
    /// Queries that have no rows to judge yet, as one that was just edited has none until its first window.
    pub waiting: Vec<String>,
}

impl Signs {
    #[cfg(test)]
    pub fn read(answers: &Answers, hubs: &[HubStatus]) -> Self {
        Self::read_beside(answers, hubs, |_| true)
    }

    /// That a trouble is absent matters only at a depot that `has_alarm`. Nearly all of a large fleet's signs are left out for that.
    pub fn read_beside(answers: &Answers, hubs: &[HubStatus], has_alarm: impl Fn(&str) -> bool) -> Self {
        let time = answers.time;
        let of_depots = answers.sources.iter().flat_map(|source| {
            let has_alarm = has_alarm(&source.depot);
            let signs = [
                (Trouble::Stale as fn(String) -> Trouble, staleness(source, time)),
                (Trouble::Silent, silence(source, time)),
                (Trouble::Rejecting, rejection(source)),
                (Trouble::ReadingsLost, loss(source)),
                (Trouble::Hole, hole(source)),
                (Trouble::Damaged, damage(source)),
                (Trouble::Pending, pending(source)),
                (Trouble::OnlyLate, only_late(source)),
            ];
            let kept = signs.into_iter().filter(move |(_, sign)| has_alarm || !matches!(sign, Sign::Absent(_)));
            kept.map(|(trouble, sign)| (trouble(source.depot.to_string()), sign))
        });
        let mut signs = Self { time, of: of_depots.collect(), waiting: Vec::new() };
        let stranded = |it: &Source| Some((Trouble::ReadingsLost(it.depot.as_str().into()), stranding(it, time)?));
        signs.of.extend(answers.retired.iter().filter_map(stranded));
        let abandoned = answers.retired.iter().filter(|it| it.pending > 0);
        signs.of.extend(abandoned.map(|it| (Trouble::Pending(it.depot.to_string()), pending_at_retired(it))));
        let is_starting = answers.sources.iter().all(|source| source.covered_to.is_none());
        // For each hub that has a current depot of its own, whether any such depot reports through it.
        let mut is_used = BTreeMap::<&str, bool>::new();
        for source in answers.sources.iter().filter(|source| !source.stale) {
            *is_used.entry(&source.home).or_default() |= source.hub == source.home;
        }
        let homes: BTreeSet<&str> = answers.sources.iter().map(|source| source.home.as_str()).collect();
        let has_archive = answers.sources.iter().any(|source| source.archiving && !source.stale);
        let mut behind = BTreeMap::<&str, Vec<&Source>>::new();
        for source in answers.sources.iter().filter(|source| is_behind(source, has_archive)) {
            for hub in BTreeSet::from([&source.hub, &source.home]) {
                behind.entry(hub).or_default().push(source);
            }
        }
        for hub in hubs {
            let sources = behind.remove(hub.hub.as_str()).unwrap_or_default();
            signs.of.insert(Trouble::ArchiveBehind(hub.hub.clone()), archive_lag(hub, sources, answers.time));
            let bypass =
                bypass(hub, is_used.get(hub.hub.as_str()).copied(), homes.contains(hub.hub.as_str()), answers.time);
            signs.of.insert(Trouble::HubBypassed(hub.hub.clone()), bypass);
            signs.of.insert(Trouble::HubDown(hub.hub.clone()), disconnection(hub, answers.time, is_starting));
            signs.of.insert(Trouble::HubThrottled(hub.hub.clone()), throttling(hub, answers));
        }
        signs
    }

    /// Adds the depots of which a copy is running. The state has already waited to be sure of that.
    pub fn with_copies(mut self, depots: Vec<String>) -> Self {
        let reason = "two processes are running with its key; they take turns, so the readings of each are late";
        let sign = Sign::Present { reason: reason.into(), patience: 0 };
        self.of.extend(depots.into_iter().map(|depot| (Trouble::Copied(depot), sign.clone())));
        self
    }

    /// Adds the depots that can neither break nor be let go, each with those that it is waiting for.
    pub fn with_waits(mut self, waits: Vec<(String, Vec<String>)>) -> Self {
        for (depot, others) in waits {
            let reason = format!(
                "nobody in reach has its log, so its last values are known only in a sum with those of these depots. It stays \
                 stale until they are back or are retired from the fleet: {}",
                others.join(", ")
            );
            let causes = others.iter().map(|other| (cause(("depot", other)), WAITING_FOR)).collect();
            self.of.insert(Trouble::Waiting(depot), Sign::Several { reason, causes });
        }
        self
    }

    /// Says why hubs are behind with the archive, if the roots have yet to choose one.
    pub fn explain_archive_lag(&mut self, awaited: &[&str]) {
        let awaited = awaited.join(", ");
        for it in self.of.iter_mut().filter(|_| !awaited.is_empty()) {
            if let (Trouble::ArchiveBehind(_), Sign::Several { reason, .. }) = it {
                *reason += &format!(
                    ". Nothing is archived until most hubs have named the same archive, and these have not: {awaited}. Start \
                     them with it, or give the roots that --archive"
                );
            }
        }
    }

    /// Adds each root, with what is wrong with it if anything is.
    pub fn with_roots(mut self, roots: &BTreeMap<String, Option<String>>) -> Self {
        for (root, fault) in roots.clone() {
            let sign =
                fault.map_or(Sign::Absent(self.time), |reason| Sign::Present { reason, patience: ROOT_FAULT_FOR });
            self.of.insert(Trouble::RootFault(root), sign);
        }
        self
    }
}

/// When the certificate ends of each working node that has been seen.
pub fn certificate_ends<'a>(state: &State, roots: impl Iterator<Item = &'a String>) -> Vec<(Trouble, Time)> {
    let end = |trouble: fn(String) -> Trouble, name: &String, facts: Option<&NodeFacts>| {
        Some((trouble(name.clone()), facts?.expires * 1000))
    };
    let hubs = (0..).zip(&state.catalog().hubs).filter(|(_, hub)| !hub.retired);
    let depots = (0..).zip(&state.catalog().depots).filter(|(_, depot)| depot.retired_at.is_none());
    let roots = roots.filter_map(|name| end(Trouble::RootExpiring, name, state.root_facts(name)));
    let hubs = hubs.filter_map(|(id, hub)| end(Trouble::HubExpiring, &hub.name, state.hub_facts(id)));
    let depots = depots.filter_map(|(id, depot)| end(Trouble::DepotExpiring, &depot.name, state.depot_facts(id)));
    roots.chain(hubs).chain(depots).collect()
}

pub fn expiry(end: Time, warning: Millis, now: Time) -> Sign {
    match end - now < warning {
        true => Sign::Present { reason: format!("it is valid until {}", rfc3339(end)), patience: STALE_FOR },
        false => Sign::Absent(now),
    }
}

pub fn unlisted(state: &State) -> Vec<(Trouble, Sign)> {
    let awaited = if state.counts_nothing() { "the roots to count again" } else { "the traffic limit" };
    let sign = |at| {
        let reason = format!("it was confirmed at {}, and is waiting for {awaited}", rfc3339(at));
        Sign::Present { reason, patience: STALE_FOR }
    };
    state.depots_with_unlisted_excursions().map(|(depot, at)| (Trouble::Unlisted(depot.into()), sign(at))).collect()
}

pub fn awaited_holders(state: &State) -> Vec<(Trouble, Sign)> {
    let sign = |hubs: Vec<&str>| {
        let reason = format!(
            "it logs on, and stays stale until it learns what these hubs hold of its log: {}. Each is out of its reach, or has \
             a disk or an archive that fails. If that log can be done without, run `tiertrack catalog give-up {}`",
            hubs.join(", "),
            hubs.join(" ")
        );
        Sign::Several { reason, causes: hubs.iter().map(|hub| (cause(("hub", hub)), 0)).collect() }
    };
    state.depots_awaiting_a_holder().map(|(depot, hubs)| (Trouble::Waiting(depot.into()), sign(hubs))).collect()
}

fn staleness(source: &Source, now: Time) -> Sign {
    match source.covered_to {
        None => Sign::Present { reason: "it has never reported".into(), patience: STARTING_FOR },
        Some(time) if source.stale => {
            let reason = format!("its data through {} was {} s behind", source.hub, (now - time) / 1000);
            Sign::Present { reason, patience: STALE_FOR }
        }
        Some(time) => Sign::Absent(time),
    }
}

fn pending(source: &Source) -> Sign {
    if source.pending == 0 {
        return source.covered_to.map_or(Sign::Unknown, Sign::Absent);
    }
    let reason = format!(
        "{} of its readings are kept and do not count yet; see `tiertrack pending list {}`",
        source.pending, source.depot
    );
    Sign::Several { reason, causes: doublings(source.pending).collect() }
}

/// The roots know only how many readings are pending. A few that were left so must not hide thousands more, and each one must not page.
fn doublings(pending: u32) -> impl Iterator<Item = (Cause, Millis)> {
    (0..=pending.max(1).ilog2()).map(|power| (power, PENDING_FOR))
}

/// A retired depot that has pending readings.
fn pending_at_retired(Source { depot, pending, .. }: &Source) -> Sign {
    let reason = format!(
        "it is retired, and {pending} of its readings do not count yet. Keep it running, even with an empty disk, and see \
         `tiertrack pending list {depot}`. Or give them up with `tiertrack pending discard {depot}`"
    );
    Sign::Several { reason, causes: doublings(*pending).chain([(cause("retired"), PENDING_FOR)]).collect() }
}

fn only_late(source: &Source) -> Sign {
    if !source.rejecting.contains(&Reason::OnlyLate) {
        return source.covered_to.filter(|_| !source.stale).map_or(Sign::Unknown, Sign::Absent);
    }
    let reason = format!(
        "its readings count, but `latest` does not follow them; `tiertrack rejections {}` names it",
        source.depot
    );
    Sign::Present { reason, patience: 0 }
}

fn rejection(source: &Source) -> Sign {
    let refused = Vec::from_iter(source.rejecting.iter().filter(|&&reason| reason != Reason::OnlyLate));
    if refused.is_empty() {
        return source.covered_to.filter(|_| !source.stale).map_or(Sign::Unknown, Sign::Absent);
    }
    let reasons = Vec::from_iter(refused.iter().map(|reason| reason.describe())).join("; ");
    let causes = refused.into_iter().map(|reason| (cause(reason), 0)).collect();
    Sign::Several { reason: format!("it refused {reasons}"), causes }
}

/// If the network `has_archive`, a hub that has none is a mistake.
fn is_behind(source: &Source, has_archive: bool) -> bool {
    (source.archiving || has_archive) && source.archived_to < source.covered_to.map(|to| to - ARCHIVE_LAG)
}

/// It is the hub's alarm, so that a store that is down raises forty of them and not 1,500.
///
/// `behind` are those that report through it or are at home there. One that is stale or away raises nothing here, but has
/// not caught up either.
fn archive_lag(hub: &HubStatus, behind: Vec<&Source>, now: Time) -> Sign {
    let current = behind.iter().filter(|source| !source.stale && source.hub == hub.hub);
    match current.min_by_key(|source| source.archived_to) {
        Some(Source { depot, archived_to, .. }) => {
            let reach = archived_to.map_or("not at all".into(), |to| format!("only to {}", rfc3339(to)));
            let reason = format!("{} of its depots were behind, and {depot} was archived {reach}", behind.len());
            Sign::Several { reason, causes: behind.iter().map(|it| (cause(&it.depot), ARCHIVE_BEHIND_FOR)).collect() }
        }
        None if hub.connected && behind.is_empty() => Sign::Absent(now),
        None => Sign::Unknown,
    }
}

fn silence(source: &Source, now: Time) -> Sign {
    if source.stale {
        return Sign::Unknown;
    }
    if source.silent.is_empty() {
        return Sign::Absent(source.covered_to.unwrap_or(now));
    }
    let behind = BTreeSet::from_iter(&source.behind);
    // The last to fall silent are the news.
    let mut quiet = Vec::from_iter(source.silent.keys().filter(|name| !behind.contains(name)));
    quiet.sort_by_cached_key(|&name| Reverse(source.silent[name]));
    let kinds = [("no readings from", quiet), ("only readings that are long out of date from", Vec::from_iter(behind))];
    let describe = |(what, names): (&str, Vec<&String>)| {
        let more = names.len().checked_sub(SENSORS_NAMED + 1).map(|it| format!(" and {} more", it + 1));
        format!("{what} {}{}", names.iter().take(SENSORS_NAMED).join(", "), more.unwrap_or_default())
    };
    let reason = kinds.into_iter().filter(|(_, names)| !names.is_empty()).map(describe).join("; ");
    let patience = |last: &Option<Time>| if last.is_some() { STALE_FOR } else { STARTING_FOR };
    Sign::Several { reason, causes: source.silent.iter().map(|(name, last)| (cause(name), patience(last))).collect() }
}

/// A hub is down if it has had no link for a while. Its depots have moved by then, so this is the only sign of it.
fn disconnection(hub: &HubStatus, now: Time, is_starting: bool) -> Sign {
    let patience = if is_starting { STARTING_FOR } else { HUB_DOWN_FOR };
    match hub.connected {
        true => Sign::Absent(now),
        false => Sign::Present { reason: "it had no link to the roots".into(), patience },
    }
}

/// A hub that hangs keeps its link, since its kernel still answers.
fn bypass(hub: &HubStatus, is_used: Option<bool>, has_depots: bool, now: Time) -> Sign {
    match is_used {
        _ if !hub.connected => Sign::Unknown,
        Some(false) => Sign::Present { reason: "its depots were all using other hubs".into(), patience: BYPASSED_FOR },
        None if has_depots => Sign::Unknown,
        Some(true) | None => Sign::Absent(now),
    }
}

fn throttling(hub: &HubStatus, answers: &Answers) -> Sign {
    if !answers.throttled.contains(&hub.hub) {
        return Sign::Absent(answers.time);
    }
    let reason = "its reports were being delayed to stay within the traffic limit".into();
    Sign::Present { reason, patience: THROTTLED_FOR }
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::answers::Unarchived;
    use tiertrack_protocol::timing::LOSS_STANDS_FOR;

    use super::*;

    #[test]
    fn a_hub_whose_current_depots_have_all_left_it_is_bypassed() {
        let source = |home: &str, hub: &str, stale: bool| {
            let source = serde_json::json!({"depot": "d", "hub": hub, "home": home, "covered_to": 5, "readings": 0,
                                            "stale": stale, "silent": {}, "reset_at": null});
            serde_json::from_value(source).unwrap()
        };
        let sources = vec![
            source("h1", "h1", false),
            source("h1", "h3", false),
            source("h2", "h1", false),
            source("h2", "h2", true),
        ];
        let hubs =
            ["h1", "h2", "h3"].map(|name| HubStatus { hub: name.into(), connected: true, ..HubStatus::default() });
        let signs = Signs::read(&Answers { sources, ..Answers::default() }, &hubs).of;
        let is_bypassed = hubs.map(|hub| matches!(signs[&Trouble::HubBypassed(hub.hub)], Sign::Present { .. }));
        assert_eq!(is_bypassed, [false, true, false]);
    }

    #[test]
    fn only_a_current_depot_that_should_be_archived_can_put_its_hub_behind() {
        let source = |hub: &str, archived_to: Option<Time>, archiving: bool, stale: bool| {
            let source = serde_json::json!({"depot": "d", "hub": hub, "home": hub, "covered_to": 200_000, "readings": 0,
                "stale": stale, "silent": {}, "reset_at": null, "archived_to": archived_to, "archiving": archiving});
            serde_json::from_value(source).unwrap()
        };
        let sources = vec![
            source("h1", Some(79_999), true, false),
            source("h2", None, true, false),
            source("h3", Some(80_000), true, false),
            source("h3", Some(0), true, true),
            source("h4", None, false, false),
        ];
        let hubs = ["h1", "h2", "h3", "h4"].map(|name| HubStatus { hub: name.into(), ..HubStatus::default() });
        let signs = Signs::read(&Answers { sources, ..Answers::default() }, &hubs).of;
        let is_behind = hubs.map(|hub| matches!(signs[&Trouble::ArchiveBehind(hub.hub)], Sign::Several { .. }));
        assert_eq!(is_behind, [true, true, false, true]);
        let unarchived = signs_of(serde_json::json!({"archiving": false, "archived_to": null}));
        assert_eq!(unarchived[&Trouble::ArchiveBehind("h1".into())], Sign::Absent(0));
    }

    /// The signs of one depot, which is at home at `h1`, with some of its fields replaced.
    fn signs_of(changes: serde_json::Value) -> BTreeMap<Trouble, Sign> {
        let mut source = serde_json::json!({"depot": "d", "hub": "h1", "home": "h1", "covered_to": 200_000,
            "readings": 0, "stale": false, "silent": {}, "reset_at": null, "archived_to": 0, "archiving": true});
        source.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        let answers = Answers { sources: vec![serde_json::from_value(source).unwrap()], ..Answers::default() };
        Signs::read(&answers, &[HubStatus { hub: "h1".into(), connected: true, ..HubStatus::default() }]).of
    }

    #[test]
    fn a_hub_is_not_seen_to_recover_because_its_depots_are_stale_or_away() {
        let (stale, away) = (signs_of(serde_json::json!({"stale": true})), signs_of(serde_json::json!({"hub": "h2"})));
        assert_eq!(stale[&Trouble::ArchiveBehind("h1".into())], Sign::Unknown);
        assert_eq!(stale[&Trouble::HubBypassed("h1".into())], Sign::Unknown);
        assert_eq!(away[&Trouble::ArchiveBehind("h1".into())], Sign::Unknown);
    }

    #[test]
    fn each_lost_disk_is_a_loss_of_its_own_even_if_all_that_was_covered_is_archived() {
        let causes = [150_000, 190_000].map(|at| {
            let signs = signs_of(serde_json::json!({"reset_at": at, "archived_to": at}));
            let Sign::Several { causes, .. } = &signs[&Trouble::ReadingsLost("d".into())] else { panic!("{signs:?}") };
            causes.clone()
        });
        assert_ne!(causes[0], causes[1]);

        let source = serde_json::json!({"depot": "d", "hub": "h1", "home": "h1", "covered_to": 7 * LOSS_STANDS_FOR,
            "readings": 0, "stale": false, "silent": {}, "reset_at": 5});
        let back_after = |days| Source {
            resumed_at: Some(days * LOSS_STANDS_FOR),
            ..serde_json::from_value(source.clone()).unwrap()
        };
        assert_eq!([6, 7].map(|days| matches!(loss(&back_after(days)), Sign::Several { .. })), [false, true]);
    }

    #[test]
    fn a_depot_that_is_brought_back_has_lost_only_what_it_names() {
        let is_lost = |reset_at: Time, unarchived| {
            let source = serde_json::json!({"depot": "d", "hub": "h1", "home": "h1", "covered_to": 200_000, "readings": 0,
                "stale": true, "silent": {}, "reset_at": reset_at});
            let source = Source { was_brought_back: true, unarchived, ..serde_json::from_value(source).unwrap() };
            matches!(loss(&source), Sign::Several { .. })
        };
        assert!(!is_lost(199_999, None) && !is_lost(150_000, None));
        assert!(is_lost(150_000, Some(Unarchived { from: 120_001, to: 150_001, noticed_at: 190_000 })));
    }

    #[test]
    fn a_lost_disks_alarm_waits_for_the_first_report_to_say_what_is_gone_unless_that_does_not_come() {
        let sign = |stale| {
            let mut signs = signs_of(serde_json::json!({"reset_at": 199_999, "broke_at": 200_000, "stale": stale}));
            signs.remove(&Trouble::ReadingsLost("d".into())).unwrap()
        };
        assert_eq!(sign(false), Sign::Unknown);
        assert!(matches!(sign(true), Sign::Several { reason, .. } if reason.contains("its disk was lost")));
    }

    #[test]
    fn a_hub_that_is_named_as_throttled_is_a_trouble_of_its_own() {
        let hub = |name: &str| HubStatus { hub: name.into(), connected: true, ..HubStatus::default() };
        let answers = Answers { time: 7, throttled: vec!["h2".into()], ..Answers::default() };
        let signs = Signs::read(&answers, &[hub("h1"), hub("h2")]).of;
        assert_eq!(signs[&Trouble::HubThrottled("h1".into())], Sign::Absent(7));
        assert!(matches!(signs[&Trouble::HubThrottled("h2".into())], Sign::Present { patience: THROTTLED_FOR, .. }));
    }

    #[test]
    fn another_awaited_depot_is_news_and_so_are_twice_as_many_pending_readings() {
        let causes = |sign: &Sign| if let Sign::Several { causes, .. } = sign { causes.len() } else { 0 };
        let pending =
            |count: u32| causes(&signs_of(serde_json::json!({"pending": count}))[&Trouble::Pending("d".into())]);
        assert_eq!([1, 2, 3, 4, 5000].map(pending), [1, 2, 2, 3, 13]);
        let waits = vec![("d".into(), vec!["a".into(), "b".into()])];
        assert_eq!(
            causes(&Signs::read(&Answers::default(), &[]).with_waits(waits).of[&Trouble::Waiting("d".into())]),
            2
        );
    }

    #[test]
    fn a_retired_depots_pending_readings_keep_their_alarm() {
        let stands = |pending: u32| {
            let source = serde_json::json!({"depot": "d", "hub": "h1", "home": "h1", "covered_to": 5, "readings": 0,
                "stale": true, "silent": {}, "reset_at": null, "pending": pending});
            let retired = vec![serde_json::from_value(source).unwrap()];
            let signs = Signs::read(&Answers { time: 9 * LOSS_STANDS_FOR, retired, ..Answers::default() }, &[]).of;
            matches!(signs.get(&Trouble::Pending("d".into())), Some(Sign::Several { .. }))
        };
        assert_eq!([0, 1].map(stands), [false, true]);
    }

    #[test]
    fn a_retired_depot_that_never_hands_over_its_last_readings_has_lost_them() {
        let is_lost = |archived_to: Time, age: Millis| {
            let source = serde_json::json!({"depot": "d", "hub": "h1", "home": "h1", "covered_to": 200_000, "readings": 0,
                "stale": true, "silent": {}, "reset_at": null, "archived_to": archived_to, "archiving": true});
            let retired = vec![serde_json::from_value(source).unwrap()];
            let signs = Signs::read(&Answers { time: 200_000 + age, retired, ..Answers::default() }, &[]).of;
            matches!(signs.get(&Trouble::ReadingsLost("d".into())), Some(Sign::Several { .. }))
        };
        assert_eq!([149_999, 150_000, LOSS_STANDS_FOR].map(|age| is_lost(180_000, age)), [false, true, false]);
        assert!(!is_lost(200_000, 150_000));
    }
}
