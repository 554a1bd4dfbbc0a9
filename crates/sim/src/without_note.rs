//! Checks that a depot's values depend on nothing but its log and the catalog.
//!
//! Two new processes start on copies of its disk, and one of them finds no note. Both are welcomed at a cursor that
//! the depot once reported. They must open with the same values there, and report the same entries and events from there on.
//! A third finds no totals either.

use anyhow::{Result, ensure};
use tiertrack_depot::{Config, Depot};
use tiertrack_protocol::debt::{Debt, Outage};
use tiertrack_protocol::message::{DepotReport, DepotToHub, HubHeartbeat, HubToDepot, Welcome};
use tiertrack_protocol::signing::PretendKey;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::warrant::{Edition, Terms};
use tiertrack_protocol::wire::{Decoder, Encoder};
use tiertrack_protocol::{Cursor, Effect, Event, Now};
use tiertrack_query::{Log, Millis, Time};

use super::action::Action;
use super::disk::Disk;
use super::roster::Node;
use super::world::World;

/// After its start a depot waits 3 s for its sensors, before it reports.
const FIRST_REPORT_WITHIN: Millis = 5000;

impl World {
    /// Tries about so many of each depot's cursors, and returns how many it has compared.
    pub fn check_values_without_notes(&mut self, most: usize) -> Result<u64> {
        // Which of the restored roots' sensors is which of the log's is known only to the note.
        if self.plan.steps.iter().any(|step| matches!(step.1, Action::RestoreRoots)) {
            return Ok(0);
        }
        let mut compared = 0;
        for (site, truth) in self.sites.iter().zip(&self.oracle.truths) {
            let Some(depot) = site.process.as_ref().filter(|it| it.check_ready().is_ok()) else { continue };
            let status = depot.status(site.clock.now(self.now));
            let start = depot.log().last_time().unwrap_or(0).max(status.log_time) + 2000;
            let cursors = Vec::from_iter(truth.reports().iter().map(|it| &it.cursor).filter(|it| truth.covers(**it)));
            // A new process may judge pending readings before its first report, or after it.
            if cursors.is_empty() || depot.log().tip().facts.pending.count() > 0 {
                continue;
            }
            for &cursor in cursors.iter().step_by(cursors.len().div_ceil(most)) {
                let with = answers(depot, depot.log().copy(), (*cursor, None, false), start)?;
                let without = answers(depot, depot.log().copy_without_note(false), (*cursor, None, false), start)?;
                // Until a full disk has logged a change of profile, only its note has the former one to log with it.
                let is_unheard =
                    depot.log().tip().facts.last_heard().map(|it| it.fleet) < depot.layout().map(|it| it.fleet);
                let are_same = |a: &[_], b: &[_]| a == b || is_unheard && without_marks(a) == without_marks(b);
                ensure!(
                    are_same(&with, &without),
                    "values depend on a note: at {cursor:?}, {with:?} against {without:?}"
                );
                compared += u64::from(without.len() == 2);

                // Saved totals can stand in for readings that are gone. They also spare the root events that it has had.
                let bare = answers(depot, depot.log().copy_without_note(true), (*cursor, None, false), start)?;
                if bare.len() == 2 || depot.log().gaps().is_empty() {
                    // Events take up room in a step of a catch-up, so both are made to stop where the shorter did.
                    let until = reported_to(&with).zip(reported_to(&bare)).filter(|it| it.0 > it.1).map(|it| it.1);
                    // Their number also decides whether a debt is worth its cost, so if one owes, both are made to.
                    let must_owe = debts(&with) != debts(&bare);
                    let again = |disk| answers(depot, disk, (*cursor, until, must_owe), start);
                    let both = match until.is_some() || must_owe {
                        true => [again(depot.log().copy())?, again(depot.log().copy_without_note(true))?],
                        false => [with, bare],
                    };
                    let [with, bare] = both.map(without_events);
                    ensure!(
                        are_same(&with, &bare),
                        "values depend on totals: at {cursor:?}, {with:?} against {bare:?}"
                    );
                }
            }
        }
        Ok(compared)
    }
}

/// The opening and the first report of a process that starts on `disk` at a log time, as far as it gets.
fn answers(
    like: &Depot<Disk>,
    disk: Disk,
    (cursor, until, must_owe): (Cursor, Option<Time>, bool),
    start: i64,
) -> Result<Vec<DepotToHub>> {
    let config = like.config().expect("it is ready").clone();
    let mut now = Now::from_millis(0, start);
    let hubs = vec![Node::Hub(0).route()];
    let mut depot = Depot::new(
        Config { hubs, boot: 1, retention: Millis::MAX / 2, longest_for: 0, look_back: Default::default() },
        disk,
        now,
    )?
    .owing_readily(must_owe)
    .with_notary(PretendKey::depot(&like.notary().name()));
    let heartbeat =
        HubHeartbeat { clock: now.mono, wall_offset: Some(now.wall_offset()), confirmed: -1, ..Default::default() };
    let (digest, restore_id) = (config.digest, like.restore_id());
    let welcome = Welcome {
        cursor,
        staged_through: until,
        latest_from: 0,
        digest,
        restore_id,
        config: Some(config),
        heartbeat,
        ..Welcome::default()
    };
    let welcome = Encoder::default().encode(&warranted(&depot, welcome));

    let (mut decoder, mut answers) = (Decoder::default(), Vec::new());
    let ticks = (0..FIRST_REPORT_WITHIN / 500).map(|_| Event::Tick);
    for (step, event) in
        [Event::Tick, Event::Connected(1), Event::Received(1, &welcome)].into_iter().chain(ticks).enumerate()
    {
        let elapsed = Duration::from_millis(if step > 2 { 500 } else { 0 });
        now = Now { mono: now.mono + elapsed, wall: now.wall + elapsed };
        for effect in depot.step(now, event).actions {
            let Effect::Send(1, bytes) = effect else { continue };
            answers.extend(decoder.decode(&bytes)?.into_iter().filter_map(|(message, _)| of_values(message)));
        }
    }
    answers.truncate(2);
    Ok(answers)
}

/// A welcome that has a config, for a depot whose boot is 1. The roots vouch for it as their latest, but for those of later sessions.
pub fn warranted(depot: &Depot<Disk>, welcome: Welcome) -> HubToDepot {
    let config = welcome.config.as_ref().expect("it has a config");
    let terms = Terms {
        config: Some(config.content_hash()),
        branches: config.layout.branches.clone(),
        restore_id: welcome.restore_id,
        edition: Edition { changes: u64::MAX / 2 + u64::from(welcome.session), time: Time::MAX },
        covered_to: welcome.cursor.time,
        nonce: Some(1),
        ..Terms::default()
    };
    let warrant = Some(terms.sign_for(&depot.notary().name(), &PretendKey::root()).into());
    HubToDepot::Welcome(Welcome { warrant, ..welcome }.into())
}

fn reported_to(answers: &[DepotToHub]) -> Option<Time> {
    answers.iter().find_map(|it| if let DepotToHub::Report(report) = it { Some(report.cursor.time) } else { None })
}

fn debts(answers: &[DepotToHub]) -> Option<usize> {
    answers
        .iter()
        .find_map(|it| if let DepotToHub::Report(it) = it { Some(it.cursor.debt.outages().count()) } else { None })
}

fn of_values(message: DepotToHub) -> Option<DepotToHub> {
    match message {
        DepotToHub::Opening { .. } | DepotToHub::Piece { .. } => Some(message),
        DepotToHub::Report(DepotReport { cursor, changes, entries, excursions, silent, .. }) => {
            Some(DepotToHub::Report(DepotReport { cursor, changes, entries, excursions, silent, ..Default::default() }))
        }
        _ => None,
    }
}

fn without_marks(messages: &[DepotToHub]) -> Vec<DepotToHub> {
    let mut messages = messages.to_vec();
    for message in &mut messages {
        if let DepotToHub::Report(report) = message {
            report.cursor.mark = None;
        }
    }
    messages
}

/// Owed runs are events too.
fn without_events(mut messages: Vec<DepotToHub>) -> Vec<DepotToHub> {
    for message in &mut messages {
        if let DepotToHub::Report(DepotReport { excursions, .. }) | DepotToHub::Piece { excursions, .. } = message {
            excursions.clear();
        }
        if let DepotToHub::Report(DepotReport { cursor: Cursor { debt, .. }, .. }) = message {
            *debt = debt.outages().map(|it| Outage { runs: (it.to, it.to), ..it }).fold(Debt::NONE, Debt::with);
        }
    }
    messages
}
