//! What a hub says to a depot. Part of a welcome is saved on the depot's disk, and so outlasts the hub.

use tiertrack_query::{Batch, Span};
use tiertrack_records::fetch::Answer;

use super::{Fault, Horizon, LONGEST_NAME, is_time, require};
use crate::archival::Archived;
use crate::message::{Home, HubHeartbeat, HubToDepot, Wanted, Welcome};
use crate::{Cursor, DepotConfig};

/// A depot cannot know the root's horizon, and goes by its own wall clock. Even a clock that is years out keeps it from
/// being led to a log time that no hub would accept a report of.
pub fn from_hub_to_depot(message: &HubToDepot, horizon: Horizon) -> Result<(), Fault> {
    match message {
        HubToDepot::Welcome(welcome) => check_welcome(welcome, horizon),
        HubToDepot::Heartbeat(heartbeat) => check_heartbeat(heartbeat, horizon),
        HubToDepot::Drain { cursor, .. } | HubToDepot::Retired(cursor, _) => check_cursor(cursor, horizon),
        HubToDepot::CheckLinks(Some(home)) => check_home(home),
        HubToDepot::Archived(Archived { to, missed }) => {
            let ends = missed.iter().flat_map(|&(after, to)| [after, to]);
            require(ends.chain([*to]).all(is_time), "what it has archived is at no time")
        }
        HubToDepot::WantRecords(Wanted { after, to, .. }) | HubToDepot::WantForArchive(Wanted { after, to, .. }) => {
            require(is_time(*after) && is_time(*to) && after <= to, "it wants the records of no range of log time")
        }
        HubToDepot::Fetched { answer: Answer::Records(traced), .. } => {
            let mut batches = traced.stretches.iter().flat_map(|stretch| &stretch.batches);
            require(batches.all(|batch| could_count(batch, horizon)), "its copy has a reading from far in the future")
        }
        _ => Ok(()),
    }
}

/// No hub would take another report from a log that had any other.
fn could_count(batch: &Batch, Horizon(wall): Horizon) -> bool {
    batch.counted().all(|reading| reading.time <= wall.max(batch.logged_at).saturating_add(Horizon::READINGS_AHEAD))
}

fn check_welcome(welcome: &Welcome, horizon: Horizon) -> Result<(), Fault> {
    let Welcome { cursor, per_depot, config, home, tuning, heartbeat, .. } = welcome;
    let is_span = |span: &Span| -Span::LIMIT <= span.low && span.low <= span.high && span.high <= Span::LIMIT;
    require(tuning.is_valid(), "its tuning is not one that a root can have")?;
    check_cursor(cursor, horizon)?;
    let is_in_a_log = |it: crate::CoveredRelease| horizon.admits_log_time(it.time) && it.mark.is_possible();
    require(welcome.release.is_none_or(is_in_a_log), "its release is in no log")?;
    require(super::are_sane_boot_ends(&welcome.boot_ends, *cursor), "its earlier boots are not before its cursor")?;
    require(per_depot.iter().all(|(key, span)| key.window.is_none() && is_span(span)), "its intervals are malformed")?;
    config.as_deref().map_or(Ok(()), check_config)?;
    check_home(home)?;
    check_heartbeat(heartbeat, horizon)
}

fn check_cursor(cursor: &Cursor, horizon: Horizon) -> Result<(), Fault> {
    let is_logged = |time| time >= -1 && horizon.admits_log_time(time);
    require([cursor.time, cursor.newest].into_iter().all(is_logged), "its cursor is at no time")?;
    require(cursor.has_faults_in_its_past(), "its faults are past its cursor")?;
    require(cursor.mark().is_possible(), "its cursor is in no log")?;
    require(cursor.archival.fits(cursor.time), "its archive is past its cursor")
}

/// Hubs send no config to a depot that has its digest. So a false one under a true digest would never be replaced.
fn check_config(DepotConfig { digest, layout, tokens, revoked }: &DepotConfig) -> Result<(), Fault> {
    require(layout.is_sound(), "its layout is malformed")?;
    let of_content = DepotConfig::new(layout.clone(), tokens.clone(), revoked.clone()).digest;
    require(*digest == of_content, "its config does not match its digest")
}

fn check_heartbeat(heartbeat: &HubHeartbeat, horizon: Horizon) -> Result<(), Fault> {
    let wall = heartbeat.wall_offset.unwrap_or_default().at(heartbeat.clock);
    require(
        [heartbeat.clock.as_millis(), wall, heartbeat.confirmed].into_iter().all(is_time),
        "its heartbeat tells no time",
    )?;
    require(horizon.admits_log_time(wall), "its heartbeat is centuries ahead")
}

fn check_home(home: &Home) -> Result<(), Fault> {
    let longest = home.address.as_ref().map_or(0, String::len).max(home.name.len());
    require(longest <= LONGEST_NAME, "its name for the depot's home is too long")
}
