//! A root's folder of release 0.4.0 or later.
//!
//! Its commands mean here what they meant there, so all are applied again, hubs' reports too. That keeps what no depot could send
//! twice, such as a retired depot's last report. The state takes a report only as the next of its generation. Should it not take
//! one, it waits for those depots to send that again, so coverage never moves back.

use std::collections::BTreeMap;

use tiertrack_query::{DepotId, Millis};
use tiertrack_root::vault::VaultStep;
use tiertrack_root::{Command, Reached, State};

use super::{end_release, state_to_replay_on};
use crate::{Error, Release, Value};

/// How far reports have taken each depot, by their generation.
type Claims = BTreeMap<(DepotId, u64), Reached>;

pub(super) fn replay(
    release: Release,
    snapshot: Option<&[u8]>,
    entries: &[Vec<u8>],
    restore_id: Option<u64>,
) -> Result<State, Error> {
    let (mut made, mut claims) = (begin(release, snapshot)?, Claims::new());
    for entry in entries {
        match entry.split_first() {
            Some((0, commands)) => {
                for command in release.decode("Commands", commands)?.items() {
                    note_claims(&mut claims, &made, command)?;
                    match command.clone().read()? {
                        Command::Vault(VaultStep::Part { number, is_last, bytes }) => {
                            if let Some(loaded) = made.gather_snapshot(number, is_last, bytes) {
                                (made, claims) = (begin(release, Some(&loaded))?, Claims::new());
                            }
                        }
                        command => drop(made.apply(command)),
                    }
                }
            }
            // What that release had made of an older folder.
            Some((1, converted)) => (made, claims) = (begin(release, Some(converted))?, Claims::new()),
            _ => return Err(Error::new("an entry of its log is of no known kind")),
        }
    }
    end_release(&mut made, release);
    let unreached = unreached(&made, claims);
    match restore_id {
        _ if unreached.is_empty() => {}
        Some(restore_id) => {
            made.branch(restore_id);
            made.note_upgrade();
        }
        None => made.await_depots(unreached),
    }
    Ok(made)
}

fn begin(release: Release, snapshot: Option<&[u8]>) -> Result<State, Error> {
    let mut state = snapshot.map(state_to_replay_on).transpose()?.unwrap_or_default();
    state.act_as_release_0_6();
    if release <= Release::V0_5 {
        state.act_as_release_0_5();
    }
    if release == Release::V0_4 {
        state.act_as_release_0_4();
    }
    Ok(state)
}

/// Call before the command is applied.
fn note_claims(claims: &mut Claims, state: &State, command: &Value) -> Result<(), Error> {
    let Some(link) = command.of_variant("Link") else { return Ok(()) };
    let Some(heard) = link.get("event.event")?.of_variant("Heard") else { return Ok(()) };
    let Some(report) = heard.get("message")?.of_variant("Report") else { return Ok(()) };
    let generation = report.copy("generation")?;
    for member in report.get("members")?.items() {
        let (covered_to, archived_to) = (member.copy("cursor.time")?, member.copy("cursor.archival.to")?);
        claims.insert((member.copy("depot")?, generation), Reached { covered_to, archived_to });
    }
    for step in heard.get("steps")?.items() {
        let depot = step.copy("depot")?;
        let Some(taken) = taken(state, depot) else { continue };
        let claim = claims.entry((depot, generation)).or_insert(taken);
        claim.covered_to = claim.covered_to.wrapping_add(step.copy::<Millis>("time")?);
        claim.archived_to = claim.archived_to.wrapping_add(step.copy::<Millis>("archived_to")?);
    }
    Ok(())
}

/// How far the state has a depot, if that is one which can still report.
fn taken(state: &State, depot: DepotId) -> Option<Reached> {
    state.catalog().depots.get(depot as usize).filter(|entry| entry.retired_at.is_none())?;
    let cursor = state.cursor(depot);
    Some(Reached { covered_to: cursor.time, archived_to: cursor.archival.to })
}

fn unreached(state: &State, claims: Claims) -> BTreeMap<DepotId, Reached> {
    // Only a depot's latest generation stays. What was void in an earlier one has been reported again since.
    let mut latest = BTreeMap::new();
    latest.extend(claims.into_iter().map(|((depot, _), claim)| (depot, claim)));
    latest.retain(|&depot, claim| taken(state, depot).is_some_and(|taken| taken.covered_to < claim.covered_to));
    latest
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor};

    use super::*;

    #[test]
    fn a_move_that_the_upgrade_to_0_4_forgot_gets_its_stays() {
        let fleet = |depot: &str| Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: ["old", "new"].map(|name| FleetDepot { name: name.into(), hub: "h".into(), labels: vec![] }).into(),
            sensors: vec![FleetSensor { name: "s".into(), depot: depot.into(), labels: vec![] }],
            ..Fleet::default()
        };
        let mut catalog = Catalog::found(&fleet("old"), &[].into()).unwrap();
        catalog.apply_verbatim(&fleet("new"), 0).unwrap();
        let found = Command::Found { catalog: catalog.into(), tuning: Default::default(), admin: [0; 32], time: 0 };
        let state = replay(Release::V0_4, None, &[postcard::to_stdvec(&(0_u8, vec![found])).unwrap()], None).unwrap();
        assert!(!state.catalog().depots[1].stays.is_empty(), "its new depot would not ask the old one");
    }
}
