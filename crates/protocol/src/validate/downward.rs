//! What a hub says to a depot. Part of a welcome is saved on the depot's disk, and so outlasts the hub.

use tiertrack_query::Span;

use super::{Fault, Horizon, LONGEST_NAME, has_sane_losses, is_time, require};
use crate::archival::Archived;
use crate::message::{Home, HubHeartbeat, HubToDepot, Wanted, Welcome};
use crate::past::{MOST_ERAS, MOST_STARTS};
use crate::{Cursor, DepotConfig, Era, Past};

/// A depot cannot know the root's horizon, and goes by its own wall clock. Even a clock that is years out keeps it from
/// being led to a log time that no hub would accept a report of.
pub fn from_hub_to_depot(message: &HubToDepot, horizon: Horizon) -> Result<(), Fault> {
    match message {
        HubToDepot::Welcome(welcome) => check_welcome(welcome, horizon),
        HubToDepot::Heartbeat(heartbeat) => check_heartbeat(heartbeat, horizon),
        HubToDepot::Drain { cursor, past, .. } => {
            check_cursor(cursor, horizon).and_then(|()| check_past(past.as_deref(), **cursor))
        }
        HubToDepot::CheckLinks(Some(home)) => check_home(home),
        HubToDepot::Archived(Archived { to, supplied, missed }) => {
            let ends = supplied.iter().chain(missed).flat_map(|&(after, to)| [after, to]);
            require(ends.chain([*to]).all(is_time), "what it has archived is at no time")
        }
        HubToDepot::WantRecords(Wanted { after, to, .. }) | HubToDepot::WantPiece { after, to } => {
            require(is_time(*after) && is_time(*to) && after <= to, "it wants the records of no range of log time")
        }
        _ => Ok(()),
    }
}

fn check_welcome(welcome: &Welcome, horizon: Horizon) -> Result<(), Fault> {
    let Welcome { cursor, per_depot, config, home, tuning, heartbeat, .. } = welcome;
    let is_span = |span: &Span| -Span::LIMIT <= span.low && span.low <= span.high && span.high <= Span::LIMIT;
    require(tuning.is_valid(), "its tuning is not one that a root can have")?;
    check_cursor(cursor, horizon)?;
    check_past(welcome.past.as_deref(), *cursor)?;
    require(welcome.trail.as_ref().is_none_or(|trail| trail.fits()), "its trail is too long")?;
    require(per_depot.iter().all(|(key, span)| key.window.is_none() && is_span(span)), "its intervals are malformed")?;
    config.as_deref().map_or(Ok(()), check_config)?;
    check_home(home)?;
    check_heartbeat(heartbeat, horizon)
}

fn check_cursor(cursor: &Cursor, horizon: Horizon) -> Result<(), Fault> {
    let is_logged = |time| time >= -1 && horizon.admits_log_time(time);
    require([cursor.time, cursor.newest].into_iter().all(is_logged), "its cursor is at no time")?;
    require((-1..=cursor.time).contains(&cursor.floor.logged_at), "its floor is past its cursor")?;
    require((-1..=cursor.newest).contains(&cursor.floor.time), "its floor is past its newest reading")?;
    require(has_sane_losses(*cursor), "its losses are at no time")?;
    require(cursor.archival.fits(cursor.time), "its archive is past its cursor")
}

fn check_past(past: Option<&Past>, cursor: Cursor) -> Result<(), Fault> {
    let eras = past.map_or(&[][..], |past| &past.0);
    require(eras.len() <= MOST_ERAS && eras.iter().all(|era| is_before(era, cursor)), "its past is not past")
}

fn is_before(era: &Era, cursor: Cursor) -> bool {
    let log_times = [era.floor.logged_at, era.end, era.archived_to].into_iter().chain(era.marks.iter().map(|it| it.1));
    era.marks.len() <= MOST_STARTS
        && era.harm.fits(cursor.time)
        && era.tally.as_ref().is_none_or(|tally| tally.fits())
        && era.firsts.as_ref().is_none_or(|firsts| firsts.fits())
        && log_times.into_iter().all(|time| (-1..=cursor.time).contains(&time))
        && era.lasts.values().chain([&era.newest]).all(|time| (-1..=cursor.newest).contains(time))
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
