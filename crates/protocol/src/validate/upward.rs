//! What a hub says to the root. Whatever passes goes into the replicated log, and is applied by every root at every replay.

use std::collections::BTreeMap;

use super::{Fault, LONGEST_NAME, is_time, require};
use crate::Changes;
use crate::enrolment::MOST_REQUESTS;
use crate::history::{BLOCK_BYTES, BLOCKS_AT_ONCE};
use crate::message::{Adoption, HubReport, HubToRoot, Presence};
use crate::relay::{Parcel, Relayed};

/// Depots named in one message. It is four times as many links as a hub takes.
const MOST_DEPOTS: usize = 16_384;
/// Bytes. It is more than any one message can cost.
const MOST_WANTED: u64 = 1 << 32;
/// The longest path, with every byte escaped.
const LONGEST_URL: usize = 16_384;

pub fn from_hub_to_root(message: &HubToRoot) -> Result<(), Fault> {
    match message {
        HubToRoot::History(blocks) => require(
            blocks.len() <= BLOCKS_AT_ONCE && blocks.iter().all(|block| block.bytes.len() <= BLOCK_BYTES),
            "it sent too much of the history at once",
        ),
        HubToRoot::Presence(changes) => check_presence(changes),
        HubToRoot::BothRunning(pairs) => require(
            pairs.len() <= MOST_DEPOTS && pairs.iter().all(|(name, _)| name.len() <= LONGEST_NAME),
            "it names too many copies",
        ),
        HubToRoot::Fetch(depots) | HubToRoot::Gone(depots) | HubToRoot::Hears(depots) => {
            require(depots.len() <= MOST_DEPOTS && most_repeats(depots.iter()) <= 1, "it names too many depots")
        }
        HubToRoot::WantWarrants(depots) => require(
            depots.len() <= MOST_DEPOTS && depots.keys().all(|name| name.len() <= LONGEST_NAME),
            "it wants too many warrants",
        ),
        HubToRoot::OfferArchiveAt(_, url) => require(url.len() <= LONGEST_URL, "its archive's URL is too long"),
        HubToRoot::Unlisted(depots) => require(depots.len() <= MOST_DEPOTS, "it names too many depots"),
        HubToRoot::Unplaced(depots) => require(
            depots.len() <= MOST_DEPOTS && depots.iter().all(|(name, _)| name.len() <= LONGEST_NAME),
            "it names too many depots",
        ),
        HubToRoot::Suspect(name) => require(name.len() <= LONGEST_NAME, "it suspects a name that is too long"),
        HubToRoot::Awaiting(waits) => require(
            waits.len() <= MOST_DEPOTS && waits.iter().all(|(name, it)| name.len() <= LONGEST_NAME && it.is_bounded()),
            "it names too many that are awaited",
        ),
        HubToRoot::Want(bytes) | HubToRoot::WantBulk(bytes) => {
            require(*bytes <= MOST_WANTED, "it wants more than any message costs")
        }
        HubToRoot::Elapsed(read, ago) | HubToRoot::Resumed { elapsed: Some((read, ago)), .. } => {
            require(is_time(read.as_millis()) && is_time(ago.as_millis()), "its count of the budget's clock is no time")
        }
        HubToRoot::WallClock(time) => require(time.is_none_or(|it| is_time(it.to_time())), "its clock tells no time"),
        HubToRoot::Adopt(adoptions) => check_adoptions(adoptions),
        HubToRoot::Report(report) => check_report(report),
        HubToRoot::Tell { responses, .. } => {
            require(responses.rejections.as_ref().is_none_or(|it| it.is_bounded()), "its rejections are too long")?;
            require(
                responses.pending.as_ref().is_none_or(|it| it.is_bounded()),
                "its list of pending readings is too long",
            )
        }
        HubToRoot::Relayed(messages) => require(
            messages.len() <= Relayed::MOST_AT_ONCE
                && messages.iter().map(|it| it.1.size()).sum::<usize>() <= Parcel::MOST_BYTES,
            "it relays too much at once",
        ),
        HubToRoot::Enrol(requests) => require(
            requests.len() <= MOST_REQUESTS && requests.iter().all(|(_, request)| request.is_bounded()),
            "its requests for certificates are too large",
        ),
        HubToRoot::Facts(nodes) => require(
            nodes.len() <= MOST_DEPOTS
                && nodes.iter().all(|(name, facts)| name.len() <= LONGEST_NAME && facts.is_bounded()),
            "what it says of nodes is too large or malformed",
        ),
        // The others have a fixed size or are never committed.
        _ => Ok(()),
    }
}

fn check_presence(changes: &[Presence]) -> Result<(), Fault> {
    require(changes.len() <= MOST_DEPOTS, "it announces too many depots")?;
    require(changes.iter().all(|it| it.name.len() <= LONGEST_NAME), "it announces a name that is too long")?;
    require(most_repeats(changes.iter().map(|it| &it.name)) <= 2, "it announces one depot three times")
}

fn check_adoptions(adoptions: &[Adoption]) -> Result<(), Fault> {
    let depots = || adoptions.iter().flat_map(|adoption| &adoption.depots).map(|&(depot, _)| depot);
    require(adoptions.iter().all(|adoption| !adoption.depots.is_empty()), "it adopts nobody")?;
    require(depots().count() <= MOST_DEPOTS, "it adopts too many depots")?;
    require(most_repeats(depots()) <= 1, "it adopts one depot twice")?;
    require(most_repeats(adoptions.iter().map(|adoption| adoption.from)) <= 1, "it adopts twice from one cohort")
}

fn check_report(report: &HubReport) -> Result<(), Fault> {
    require(is_time(report.stamp.as_millis()), "its report's stamp is no time")?;
    require(report.members.len().max(report.parked.len()) <= MOST_DEPOTS, "its report has too many depots")?;
    require(is_in_order(&report.changes), "its changes are out of order")?;
    report.members.iter().try_for_each(|member| {
        require(is_in_order(&member.per_depot), "a member's changes are out of order")?;
        require(member.silent.is_sorted_by(|a, b| a.0 < b.0), "a member's sensors are out of order")
    })
}

fn is_in_order<I: Ord>(changes: &Changes<I>) -> bool {
    changes.is_sorted_by(|a, b| a.0 < b.0)
}

fn most_repeats<T: Ord>(items: impl Iterator<Item = T>) -> usize {
    let mut counts = BTreeMap::<T, usize>::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts.into_values().max().unwrap_or(0)
}
