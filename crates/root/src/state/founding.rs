//! The first entry of the catalog's history: from a fleet folder, from a migrated state, or from the roots that there were before.

use std::sync::Arc;

use tiertrack_protocol::history::{Act, Beginning, Entry, History, StoredToken};
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::{Role, Token, TokenHash, Tuning};
use tiertrack_query::{Catalog, HubId, Time};

use super::State;
use super::earlier::Gathering;
use super::history::HistoryRecord;
use super::restore::Wait;
use crate::vault::VaultStep;
use crate::{Change, Command};

const FOUNDER: &str = "admin";
/// A heartbeat between roots waits behind no more than this.
const PART_BYTES: usize = 1 << 20;

impl Command {
    /// Cuts a [`Command::Found`] of any size into commands that each fit an entry. They do nothing until the last, and a first one starts afresh.
    pub fn founding_parts(&self) -> Vec<Command> {
        let whole = postcard::to_stdvec(self).expect("a command can be serialised");
        in_parts(&whole, |number, is_last, bytes| Command::FoundingPart { number, is_last, bytes })
    }
}

/// `part` is given each one's number, whether it is the last, and its bytes.
pub(super) fn in_parts(whole: &[u8], part: impl Fn(usize, bool, Arc<[u8]>) -> Command) -> Vec<Command> {
    let last = whole.len().div_ceil(PART_BYTES) - 1;
    whole.chunks(PART_BYTES).enumerate().map(|(number, bytes)| part(number, number == last, bytes.into())).collect()
}

impl State {
    /// The commands that found a network. If the root's own `file` shows that it has been founded before, they begin an epoch from that.
    pub fn founding_commands(found: Command, file: &History) -> Vec<Command> {
        let (parts, mut state) = (found.founding_parts(), State::default());
        if !file.whole().is_empty() {
            state.apply(found);
        }
        if !state.is_founded() || !state.roll_forward(file) {
            return parts;
        }
        state.declare_epoch(state.founded_at.unwrap_or(0), "the network has been founded anew");
        VaultStep::parts_of(&state)
    }

    /// Gives the whole, once it has every part.
    pub(super) fn gather_part(&mut self, number: usize, is_last: bool, bytes: Arc<[u8]>) -> Option<Vec<u8>> {
        self.founding_parts.truncate(number);
        if number != self.founding_parts.len() {
            return None;
        }
        self.founding_parts.push(bytes);
        is_last.then(|| std::mem::take(&mut self.founding_parts).concat())
    }

    pub(super) fn take_founding_part(&mut self, number: usize, is_last: bool, bytes: Arc<[u8]>) {
        let whole = if self.is_founded() { None } else { self.gather_part(number, is_last, bytes) };
        if let Some(Ok(Command::Found { catalog, tuning, admin, time })) = whole.as_deref().map(postcard::from_bytes) {
            self.found(*catalog, tuning, admin, time);
        }
    }

    pub(super) fn found(&mut self, mut catalog: Catalog, tuning: Tuning, admin: TokenHash, time: Time) {
        if self.is_founded() {
            return;
        }
        (self.tuning, self.restore_id) = (tuning, time as u64);
        catalog.enter_branch(self.restore_id, 0);
        self.access.add_token(FOUNDER.to_owned(), Token::new(admin, Role::Admin), time);
        catalog.rules.ids = catalog.numbered_to(0);
        self.begin_with(catalog, time);
        self.timeline.fleet_changed(self.catalog.version, time);
        self.begin_history();
        self.history.earlier = Some(Default::default());
    }

    fn begin_with(&mut self, catalog: Catalog, time: Time) {
        (self.founded_at, self.catalog) = (Some(time), catalog.into());
        self.registry.moves.note_founding();
        self.horizon.advance(Duration::ZERO, time);
        self.revise(&Catalog::default(), true);
        self.backlog.follow(&self.catalog, time);
    }

    /// Makes the catalog and the tokens, as they stand, the whole history. The same state always gives the same one.
    pub fn begin_history(&mut self) {
        let Some(time) = self.founded_at else { return };
        self.catalog.extend_lineages();
        self.catalog.enter_branch(self.restore_id, 0);
        let beginning = Beginning {
            catalog: Catalog::clone(&self.catalog),
            fleets: self.timeline.fleets.clone(),
            tokens: self
                .tokens()
                .map(|(name, it)| (name.to_owned(), StoredToken::of(it.token.clone()).0, it.created_at))
                .collect(),
            revocations: self.revocations(),
        };
        self.history = HistoryRecord::default().into();
        self.record(self.entry(String::new(), time, Act::Begin(beginning.into())));
    }

    /// Starts again from the `first` entry of earlier roots' history. To hubs and depots it is a restore, of a backup that covers nothing.
    /// Only the time, the tuning and the founder's token are kept.
    pub(super) fn found_again(&mut self, first: Entry, history: HistoryRecord) {
        let Act::Begin(beginning) = first.act else { return };
        tracing::warn!("this network has been founded before, so its own catalog takes the place of the fleet folder");
        (0..self.hubs.len() as HubId).for_each(|hub| self.disconnect(hub));
        let mut old = std::mem::take(self);
        *self = State {
            version: old.version,
            is_as_release_0_4: old.is_as_release_0_4,
            is_as_release_0_5: old.is_as_release_0_5,
            is_as_release_0_6: old.is_as_release_0_6,
            ticks: old.ticks,
            now: old.now,
            leader: old.leader,
            ticked_at: old.ticked_at,
            restore_id: !old.restore_id,
            horizon: old.horizon,
            ended_to: old.ended_to,
            tuning: old.tuning,
            clock: old.clock,
            vault: std::mem::take(&mut old.vault),
            history: history.into(),
            applied: std::mem::take(&mut old.applied),
            roots: std::mem::take(&mut old.roots),
            ..State::default()
        };
        self.restore.wait = Wait::History;
        self.vault.note_restore();
        self.vault.note_use();
        let Beginning { mut catalog, fleets, tokens, revocations } = *beginning;
        tokens.into_iter().for_each(|(name, token, time)| self.access.add_token(name, token.until(None), time));
        self.recall_joins(&revocations.joins);
        self.access.revoke(revocations);
        if self.is_as_release_0_5 {
            self.restore.gathering = Gathering::after_founding_again(old.history.own.head());
        } else {
            catalog.note_forgotten_moves(|_| fleets.values().copied().fold(first.time, Time::max));
        }
        catalog.history.recall_times(&fleets);
        self.timeline.fleets = fleets;
        let time = old.founded_at.unwrap_or(first.time);
        self.begin_with(catalog, time);
        self.mark_cursors_restored(0);
        if let Some(founder) = old.access.tokens().get(FOUNDER).filter(|it| self.authorize(&it.token.hash).is_none()) {
            let change = Change::CreateToken { name: format!("founded-{time}"), token: founder.token.clone() };
            self.change_at_once("founding".to_owned(), time, change);
        }
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Fleet, FleetDepot, FleetHub, FleetSensor};

    use super::*;

    fn parts(sensors: usize) -> Vec<Command> {
        let sensor = |no| FleetSensor { name: format!("{no:x<150}"), depot: "d".into(), labels: Vec::new() };
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
            sensors: (0..sensors).map(sensor).collect(),
            ..Fleet::default()
        };
        let catalog = Catalog::found(&fleet, &Default::default()).unwrap().into();
        Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time: 1 }.founding_parts()
    }

    #[test]
    fn roots_that_are_founded_anew_learn_how_far_an_earlier_release_left_unsigned_copies() {
        let found = |time| {
            let Command::FoundingPart { bytes, .. } = parts(1).remove(0) else { unreachable!() };
            let Ok(Command::Found { catalog, tuning, admin, .. }) = postcard::from_bytes(&bytes) else {
                unreachable!()
            };
            let mut state = State::default();
            state.apply(Command::Found { catalog, tuning, admin, time });
            state
        };
        for is_from_a_backup in [true, false] {
            let (mut upgraded, mut anew) = (found(1), found(2));
            upgraded.allow_unsigned_copies(5000);
            if is_from_a_backup {
                upgraded.branch(3);
                upgraded.declare_epoch(5000, "it is a test");
            } else {
                upgraded.depots[0].reported.cursor.time = 4000;
                upgraded.tend_hubs(tiertrack_protocol::timing::TICK);
            }
            anew.roll_forward(upgraded.history());
            assert_eq!(anew.unsigned_to(), Some(86_405_000), "from a backup: {is_from_a_backup}");
        }
    }

    /// The roots of a network with two hubs, of which the second is never heard.
    fn founded_with_two_hubs(time: Time) -> State {
        found_with_two_hubs(State::default(), time)
    }

    fn found_with_two_hubs(mut state: State, time: Time) -> State {
        let fleet = Fleet {
            hubs: ["h", "away"].map(|name| FleetHub { name: name.into(), address: None }).into(),
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
            ..Fleet::default()
        };
        let catalog = Catalog::found(&fleet, &Default::default()).unwrap().into();
        state.apply(Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time });
        state
    }

    fn unsigned_to_if_founded_anew(earlier: &State) -> Option<Time> {
        let mut anew = founded_with_two_hubs(2);
        anew.roll_forward(earlier.history());
        anew.unsigned_to()
    }

    #[test]
    fn a_replay_of_release_0_6_stays_one_when_the_roots_take_an_earlier_founding() {
        let mut anew = founded_with_two_hubs(2);
        anew.act_as_release_0_6();
        assert!(anew.roll_forward(founded_with_two_hubs(1).history()));
        assert!(anew.is_as_release_0_6());
    }

    #[test]
    fn an_upgrade_enters_the_history_though_a_hub_is_away() {
        let mut upgraded = founded_with_two_hubs(1);
        upgraded.branch(3);
        upgraded.note_upgrade();
        upgraded.allow_unsigned_copies(5000);
        upgraded.depots[0].reported.cursor.time = 4000;
        upgraded.tend_hubs(tiertrack_protocol::timing::TICK);
        assert_eq!(unsigned_to_if_founded_anew(&upgraded), Some(86_405_000));
    }

    #[test]
    fn roots_that_are_founded_anew_on_a_history_of_0_4_believe_its_copies_only_on_an_operators_word() {
        let mut old = State::default();
        old.act_as_release_0_4();
        let (old, mut of_this_release) = (found_with_two_hubs(old, 1), founded_with_two_hubs(1));
        assert!(old.history().head() == of_this_release.history().head(), "the two could be told apart");
        assert_eq!(unsigned_to_if_founded_anew(&old), None, "a hub's forgeries would pass");

        let mut believe =
            |to| of_this_release.administer("operator".into(), 9000, crate::Change::BelieveUnsignedTo(to));
        assert!(matches!([5000, 100_000_000].map(&mut believe), [crate::Outcome::Done, crate::Outcome::Refused(_)]));
        assert_eq!(of_this_release.warrant(0, None).unwrap().terms.unsigned_to.clone().unwrap().at("d"), 5000);
        of_this_release.depots[0].reported.cursor.time = 4000;
        of_this_release.tend_hubs(tiertrack_protocol::timing::TICK);
        assert_eq!(unsigned_to_if_founded_anew(&of_this_release), Some(5000));
    }

    #[test]
    fn an_upgrade_believes_the_copies_of_a_log_that_is_ahead() {
        let (mut state, three_days) = (State::default(), 3 * 86_400_000);
        state.apply(parts(1).remove(0));
        state.depots[0].reported.cursor.time = three_days;
        state.allow_unsigned_copies(5000);
        let unsigned = state.warrant(0, None).unwrap().terms.unsigned_to.clone().unwrap();
        assert!(unsigned.at("d") >= three_days, "its own copies need a signature");
        assert_eq!(unsigned.at("another"), 86_405_000);
    }

    #[test]
    fn a_founding_in_parts_outlasts_a_snapshot_and_a_leader_that_gave_up_half_way() {
        let mut state = State::default();
        for part in parts(30_000).into_iter().take(4).chain(parts(20_000)) {
            assert!(!state.is_founded());
            state = State::restore(&state.snapshot()).unwrap();
            state.apply(part);
        }
        parts(30_000).into_iter().for_each(|part| drop(state.apply(part)));
        assert_eq!((state.catalog.sensor_count(), state.founding_parts.len()), (20_000, 0));
    }
}
