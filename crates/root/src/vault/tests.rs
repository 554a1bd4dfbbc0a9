//! A leader, a state and a store, in virtual time. The simulator has the same with hubs and depots.

mod quorums;

use std::collections::BTreeMap;

use tiertrack_protocol::message::HubToRoot;
use tiertrack_protocol::time::Mono;
use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub};

use super::*;
use crate::{Change, Command, Forwarded, LeaderClock, LinkEvent, Purpose, State, Testimony};

#[derive(Clone, Default)]
struct Store(BTreeMap<Name, Vec<u8>>);

impl Shelf for Store {
    fn read(&mut self, names: &[Name]) -> Result<Vec<Vec<u8>>, String> {
        Ok(names.iter().map(|name| self.0[name].clone()).collect())
    }
}

impl Store {
    fn names(&self) -> Vec<Name> {
        self.0.keys().copied().collect()
    }

    fn load(&self) -> Result<(State, bool), String> {
        replay(&self.names(), &mut self.clone(), &Default::default())
            .map_err(|why| why.to_string())?
            .ok_or("it is empty".into())
    }
}

struct Rig {
    now: i64,
    state: State,
    shipper: Shipper<i64>,
    store: Store,
    /// What each request takes. They fail without.
    delay: Option<i64>,
    under_way: Vec<(i64, Option<Ticket>, Request)>,
    /// How long each tagged command has waited.
    waits: Vec<i64>,
}

pub(crate) fn founded() -> State {
    founded_at(1)
}

fn founded_at(time: i64) -> State {
    founded_with(&["h"], time)
}

fn founded_with(hubs: &[&str], time: i64) -> State {
    let fleet = Fleet {
        hubs: hubs.iter().map(|&name| FleetHub { name: name.into(), address: None }).collect(),
        depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
        ..Fleet::default()
    };
    let (catalog, mut state) = (Catalog::found(&fleet, &Default::default()).unwrap().into(), State::default());
    state.apply(Command::Found { catalog, tuning: Default::default(), admin: [0; 32], time });
    state
}

impl Rig {
    fn new(state: State, store: Store, delay: i64) -> Rig {
        let (shipper, delay) = (Shipper::new(Mono::ZERO, &state), Some(delay));
        let mut rig = Rig { now: 0, state, shipper, store, delay, under_way: Vec::new(), waits: Vec::new() };
        rig.elect();
        rig
    }

    fn whole(delay: i64) -> Rig {
        let mut rig = Rig::new(founded(), Store::default(), delay);
        rig.run(3000);
        rig.link_hub(false);
        assert_eq!(rig.state.vault(), Standing::Whole);
        rig
    }

    /// What the last leader had sent still lands.
    fn elect(&mut self) {
        self.state.apply(Command::Vault(VaultStep::Reign { group: Some(Heir::group_after(&self.store.names(), 5)) }));
        self.shipper = Shipper::new(Mono::from_millis(self.now), &self.state).with_log_between_states(100);
        self.under_way.iter_mut().for_each(|it| it.1 = None);
    }

    /// There is a tick every 50 ms, and a command that cannot wait every 330.
    fn run(&mut self, millis: i64) {
        for at in self.now..self.now + millis {
            let (now, clock) = (Mono::from_millis(at), LeaderClock { epoch: 1, mono: Mono::from_millis(at) });
            let tick = Command::Tick { clock, root: 1, time: at, is_behind: false, lacks_time: false };
            self.shipper.extend((at % 50 == 0).then_some(tick));
            if at % 330 == 0 {
                self.shipper.push(Command::RootLost(at as u64), Some(at));
            }
            for (_, ticket, request) in Vec::from_iter(self.under_way.extract_if(.., |it| it.0 <= at)) {
                let reply = self.serve(request);
                if let Some(ticket) = ticket {
                    self.shipper.replied(now, ticket, reply);
                }
            }
            for (command, tag) in self.shipper.take_batch(now).into_iter().flatten() {
                self.shipper.applied(&self.state.apply(command));
                self.waits.extend(tag.map(|since| at - since));
            }
            let requests = self.shipper.requests(now).into_iter();
            self.under_way.extend(requests.map(|(ticket, it)| (at + self.delay.unwrap_or(0), Some(ticket), it)));
        }
        self.now += millis;
    }

    fn serve(&mut self, request: Request) -> Reply {
        let object = match request {
            _ if self.delay.is_none() => return Reply::Failed("it is down".into()),
            Request::List => return Reply::Listed(self.store.names()),
            Request::Trim(kept) => return (self.store.0.retain(|name, _| !name.is_expired_by(kept)), Reply::Done).1,
            Request::Write(object) => object,
            Request::WriteState => Object::of_state(&self.state),
        };
        self.store.0.entry(object.name).or_insert(object.to_bytes());
        Reply::Done
    }

    /// The invariant: the vault has all that was applied, or says that it has not, or the history does.
    fn check(&self) {
        let Ok((loaded, is_whole)) = self.store.load() else { return assert_ne!(self.state.vault(), Standing::Whole) };
        let has_all = loaded.vault_position() >= self.state.vault_position();
        assert!(has_all && is_whole || self.state.vault() != Standing::Whole);
        assert!(has_all || !is_whole || !loaded.history().has(self.state.history().head()), "a gap is hidden");
        assert!(loaded.vault_position() != self.state.vault_position() || loaded.version() == self.state.version());
    }

    fn link_hub(&mut self, knows_of_later: bool) {
        self.link(0, knows_of_later);
    }

    fn link(&mut self, hub: u32, knows_of_later: bool) {
        let resumed = HubToRoot::Resumed { unspent: 0, before: None, elapsed: None };
        let said = [HubToRoot::Hello { run: self.state.version(), seeking: None }].into_iter();
        let said = said.chain(knows_of_later.then_some(HubToRoot::KnowsOfLater)).chain([resumed]);
        for (number, message) in (1..).zip(said) {
            let (steps, transit) = (Vec::new(), Default::default());
            let event = LinkEvent::Heard { message, steps, cost: 0, transit, is_timely: true };
            let event = Forwarded { number, hub, conn: 0, on_credit: 0, overhead: 0, event };
            self.shipper.push(Command::Link { root: self.state.version(), clock: Default::default(), event }, None);
        }
        self.run(100);
    }

    fn gaps(&self) -> usize {
        self.state.history().changes().count()
    }
}

#[test]
fn a_command_waits_for_one_write_and_not_for_those_before_it() {
    let mut rig = Rig::whole(100);
    rig.waits.clear();
    rig.run(10_000);
    assert!(rig.waits.iter().all(|wait| (100..=121).contains(wait)), "{:?}", rig.waits);
}

#[test]
fn a_new_leader_waits_for_nothing_more_and_its_predecessors_late_writes_are_passed_over() {
    let mut rig = Rig::whole(600);
    rig.delay = Some(100);
    rig.elect();
    rig.waits.clear();
    rig.run(2000);
    assert!(rig.waits.iter().all(|&wait| wait <= 121), "{:?}", rig.waits);
    rig.under_way.clear();
    rig.elect();
    let (mut loaded, is_whole) = rig.store.load().unwrap();
    loaded.apply(Command::Vault(VaultStep::Reign { group: Some(5) }));
    assert!(is_whole && loaded.snapshot() == rig.state.snapshot() && rig.gaps() == 0);
}

#[test]
fn a_vault_that_fails_hangs_or_is_slow_is_left_within_two_seconds_and_is_whole_after_its_return() {
    for delay in [None, Some(1000), Some(12_000)] {
        let mut rig = Rig::whole(5);
        rig.delay = delay;
        rig.run(60_000);
        assert!(rig.state.vault_failure().is_some() && rig.gaps() == 1, "{delay:?}");
        assert!(rig.waits.iter().all(|&wait| wait <= 2100), "{:?}", rig.waits);
        rig.check();
        rig.delay = Some(5);
        rig.run(30_000);
        assert_eq!((rig.state.vault(), rig.state.vault_failure()), (Standing::Whole, None));
        rig.check();
    }
}

#[test]
fn no_order_of_delays_failures_and_elections_hides_a_gap() {
    for seed in 0..40_u64 {
        let mut rig = Rig::whole(5);
        for step in 0..150_u64 {
            let draw = xxhash_rust::xxh3::xxh3_64(&(seed << 32 | step).to_le_bytes());
            match draw % 8 {
                0 => rig.elect(),
                1 | 2 => {
                    rig.delay = [None, Some(900), Some(2500), Some(1), Some(100), Some(400)][(draw >> 8) as usize % 6]
                }
                _ => {}
            }
            rig.run((draw >> 16) as i64 % 700);
            rig.check();
        }
    }
}

#[test]
fn the_vault_keeps_two_states_and_the_log_since_the_older() {
    let mut rig = Rig::whole(5);
    rig.run(200_000);
    let states = rig.store.0.keys().filter(|name| matches!(name, Name::State(_))).count();
    assert!(states <= 3 && rig.store.0.len() < 700, "{states} of {}", rig.store.0.len());
    rig.check();
}

#[test]
fn each_damaged_or_missing_object_is_named_or_done_without() {
    let mut rig = Rig::whole(5);
    rig.run(15_000);
    let (names, end) = (rig.store.names(), rig.store.load().unwrap().0.vault_position());
    let mut named = 0;
    // That the last object is gone can be known only to whoever wrote it.
    for (name, is_gone) in names.iter().filter(|it| it.end() < end).flat_map(|name| [(name, true), (name, false)]) {
        let mut store = rig.store.clone();
        store.0.entry(*name).and_modify(|bytes| bytes[40] ^= 1);
        store.0.retain(|other, _| other != name || !is_gone);
        match store.load() {
            Ok((state, is_whole)) => assert!(is_whole && state.vault_position() == end, "{name}"),
            Err(why) => named += usize::from(why.contains(&name.to_string())),
        }
    }
    let newest = names.iter().rfind(|name| matches!(name, Name::State(_))).unwrap().end();
    assert_eq!(named, 2 * names.iter().filter(|it| it.end() > newest && it.end() < end).count());
}

#[test]
fn a_vault_that_is_emptied_under_the_leader_is_found_out_and_filled_again() {
    let mut rig = Rig::whole(5);
    rig.store = Store::default();
    rig.run(13_000);
    assert_eq!((rig.state.vault(), rig.gaps()), (Standing::Whole, 1));
    rig.check();
}

fn copy(state: &State) -> State {
    State::restore(&state.snapshot()).unwrap()
}

fn restored(state: &State) -> State {
    let mut state = copy(state);
    state.branch(3);
    state
}

/// Does what a first leader does. There is no `store` if it is away.
fn take_over(mut state: State, store: Option<&Store>, heir: impl Fn(&State) -> Heir) -> State {
    let (names, mut shelf) = (store.map(Store::names), store.cloned().unwrap_or_default());
    loop {
        let entries = heir(&state).inherit(names.as_deref().ok_or("it is down"), &mut shelf, 9, 77).unwrap();
        if entries.is_empty() {
            return state;
        }
        entries.into_iter().flatten().for_each(|command| drop(state.apply(command)));
    }
}

fn inherit(state: State, store: &Store) -> State {
    take_over(state, Some(store), Heir::of)
}

fn reboot(state: &State, store: Option<&Store>) -> State {
    take_over(copy(state), store, |state| Heir::of(state).on_an_unproven_disk())
}

#[test]
fn loaded_roots_write_nothing_until_they_have_heard_the_hubs_and_then_take_the_vault_over() {
    let mut lost = Rig::whole(5);
    let mut heir = Rig::new(inherit(State::default(), &lost.store), lost.store.clone(), 5);
    heir.run(30_000);
    assert!(heir.state.is_resuming() && heir.store.0 == lost.store.0 && heir.state.version() > lost.state.version());
    heir.link_hub(false);
    heir.run(1000);
    assert!(!heir.state.is_resuming() && heir.state.vault() == Standing::Whole && heir.gaps() == 0);
    heir.check();

    lost.store = heir.store.clone();
    lost.run(30_000);
    assert!(lost.state.vault_failure().unwrap().contains("other roots"));
    assert!(lost.store.load().unwrap().0.vault_position() >= heir.state.vault_position());
}

#[test]
fn roots_go_on_from_the_later_of_their_own_state_and_the_vaults() {
    let mut rig = Rig::whole(5);
    let old = copy(&rig.state);
    rig.run(5000);
    assert!(inherit(copy(&old), &rig.store).is_resuming(), "every disk has gone back");
    assert!(inherit(restored(&old), &rig.store).is_resuming());
    assert!(inherit(restored(&rig.state), &rig.store).is_resuming());
    assert!(!inherit(copy(&rig.state), &rig.store).is_resuming(), "they have only restarted");
    rig.delay = None;
    rig.run(5000);
    assert_eq!(inherit(restored(&rig.state), &rig.store).vault(), Standing::Unread, "the backup is from a gap");
}

#[test]
fn roots_that_have_their_own_state_leave_another_networks_vault_alone() {
    let (other, mut own) = (Rig::whole(5), founded());
    own.apply(Command::Vault(VaultStep::Reign { group: None }));
    let mut rig = Rig::new(own, other.store.clone(), 5);
    rig.run(30_000);
    assert!(rig.store.0 == other.store.0 && rig.state.vault_failure().is_some());
}

#[test]
fn a_rehearsal_that_gives_up_every_hub_writes_nothing() {
    let real = Rig::whole(5);
    let mut rehearsal = Rig::new(inherit(State::default(), &real.store), real.store.clone(), 5);
    let change = Change::GiveUpOnHubs(vec!["h".into()]);
    rehearsal.shipper.push(Command::Admin { who: "ann".into(), time: 9, change }, None);
    rehearsal.run(60_000);
    assert!(!rehearsal.state.withholds_answers() && rehearsal.store.0 == real.store.0);
    assert!(rehearsal.state.vault_failure().unwrap().contains("until a hub has linked"));
    rehearsal.link_hub(false);
    rehearsal.run(20_000);
    assert_eq!(rehearsal.state.vault(), Standing::Whole);
}

#[test]
fn a_hub_is_believed_to_know_of_a_later_state_only_at_its_first_link() {
    let lost = Rig::whole(5);
    for is_first in [true, false] {
        let mut heir = Rig::new(inherit(State::default(), &lost.store), lost.store.clone(), 5);
        heir.link_hub(is_first);
        heir.link_hub(!is_first);
        assert_eq!(heir.state.awaits_an_operator(), is_first);
    }
}

#[test]
fn a_disk_from_any_time_before_the_loss_goes_on_from_no_less_than_was_applied() {
    for age in [0, 100, 1000, 5000, 30_000] {
        let mut rig = Rig::whole(5);
        let image = copy(&rig.state);
        rig.run(age);
        let state = reboot(&image, Some(&rig.store));
        assert!(state.vault_position() >= rig.state.vault_position(), "{age}");
        assert_eq!(state.is_resuming(), age > 1000, "a power cut awaits no hub: {age}");
    }
}

#[test]
fn a_disk_that_no_vault_vouches_for_goes_on_once_the_hubs_or_the_vault_do() {
    let (rig, unmounted) = (Rig::whole(5), Store::default());
    for store in [None, Some(&unmounted)] {
        let mut heir = Rig::new(reboot(&rig.state, store), rig.store.clone(), 5);
        heir.delay = None;
        heir.run(10_000);
        assert!(heir.state.withholds_answers() && heir.state.may_have_missed_revocation_of(&[0; 32], 1));
        let by_the_vault = inherit(copy(&heir.state), &rig.store);
        heir.link_hub(false);
        for state in [by_the_vault, heir.state] {
            assert!(!state.withholds_answers() && !state.may_have_missed_revocation_of(&[0; 32], 1));
            assert!(!rig.state.history().has(state.history().head()), "a gap is hidden");
        }
    }
}

#[test]
fn a_vault_that_returns_with_a_failed_leaders_last_commands_needs_no_hub_to_end_a_doubt() {
    let mut rig = Rig::whole(5);
    let mut heir = Rig::new(reboot(&rig.state, None), Store::default(), 5);
    rig.run(500);
    heir.run(3000);
    let state = inherit(heir.state, &rig.store);
    assert!(!state.withholds_answers() && state.recorded_time() >= rig.state.recorded_time());
}

#[test]
fn a_disk_that_a_hub_shows_to_be_old_awaits_the_vault_and_is_an_epoch_if_that_is_empty() {
    let mut rig = Rig::whole(5);
    let mut heir = Rig::new(reboot(&rig.state, None), Store::default(), 5);
    rig.run(1000);
    heir.link_hub(true);
    heir.run(10_000);
    assert!(heir.state.awaits_the_vault() && heir.state.counts_nothing() && heir.store.0.is_empty());
    let [loaded, epoch] = [&rig.store, &heir.store].map(|store| inherit(copy(&heir.state), store));
    assert!(
        loaded.is_resuming() && !loaded.awaits_the_vault() && loaded.vault_position() >= rig.state.vault_position()
    );
    assert!(epoch.awaits_an_operator() && !epoch.counts_nothing());
}

#[test]
fn loaded_roots_take_only_the_operators_token_until_a_file_or_the_hubs_show_what_is_revoked() {
    let lost = Rig::whole(5);
    let state = take_over(State::default(), Some(&lost.store), |state| Heir::of(state).with_founder([1; 32], 9));
    let is_doubted = |state: &State| [0, 1].map(|token| state.may_have_missed_revocation_of(&[token; 32], 1));
    let shown = |file| {
        let mut state = copy(&state);
        state.apply(Command::HistoryShown { root: "r".into(), file, roots: 1 });
        is_doubted(&state)[0]
    };
    assert_eq!([Testimony::Nothing, Testimony::Borrowed, Testimony::Own].map(shown), [true, false, false]);
    let mut heir = Rig::new(state, lost.store, 5);
    heir.link_hub(true);
    assert_eq!(is_doubted(&heir.state), [true, false], "an epoch has begun, but no hub's revocations have been read");
    heir.link_hub(false);
    assert_eq!(is_doubted(&heir.state), [false, false]);
}

#[test]
fn a_founding_gives_no_answer_until_a_hub_has_linked() {
    let mut rig = Rig::new(founded(), Store::default(), 5);
    rig.run(10_000);
    assert!(rig.state.withholds_answers() && !rig.state.bars_changes());
    rig.link_hub(false);
    assert!(!rig.state.withholds_answers());
}

#[test]
fn the_first_foundings_history_or_vault_is_chosen_over_a_mistaken_ones() {
    let real = Rig::whole(5);
    let mut mistaken = Rig::new(founded_at(2), Store::default(), 5);
    mistaken.run(3000);
    let found = |file: &Rig, vault: &Rig| {
        take_over(State::default(), Some(&vault.store), |state| Heir::of(state).with_file(file.state.history().clone()))
    };
    assert!(!found(&real, &mistaken).is_founded(), "the file is ignored");
    assert_eq!(found(&mistaken, &real).founded_at(), Some(1));
    assert_eq!(inherit(restored(&real.state), &mistaken.store).founded_at(), Some(1));
}

#[test]
fn what_other_roots_write_before_they_notice_that_the_vault_is_not_theirs_is_passed_over() {
    let (real, mut mistaken) = (Rig::whole(5), founded_at(2));
    mistaken.apply(Command::Vault(VaultStep::Reign { group: Some(9) }));
    let mut mistaken = Rig::new(mistaken, Store::default(), 5);
    mistaken.run(3000);
    mistaken.store = real.store.clone();
    mistaken.run(20_000);
    assert!(mistaken.store.0.len() > real.store.0.len() && mistaken.state.vault_failure().is_some());
    let (loaded, is_whole) = mistaken.store.load().unwrap();
    assert!(is_whole && loaded.snapshot() == real.store.load().unwrap().0.snapshot());
}

fn upgraded(backup: &State) -> State {
    let mut state = copy(backup);
    assert!(!state.go_on_from_backup(Purpose::Upgrade { may_be_early: true }, backup.history(), 3, 9));
    state
}

#[test]
fn roots_that_are_upgraded_by_a_backup_take_their_vault_over_once_a_hub_has_linked() {
    let mut old = Rig::whole(5);
    let backup = copy(&old.state);
    old.run(3000);
    let mut new = Rig::new(inherit(upgraded(&backup), &old.store), old.store.clone(), 5);
    new.run(3000);
    assert!(!new.state.withholds_answers() && new.store.0 == old.store.0);
    new.link_hub(false);
    new.run(30_000);
    assert_eq!(new.state.vault(), Standing::Whole);
    new.check();
}

#[test]
fn an_upgrades_backup_yields_to_a_vault_that_has_more() {
    let mut old = Rig::whole(5);
    let backup = copy(&old.state);
    let revoke = Change::RevokeCertificate { serial: 77 };
    old.shipper.push(Command::Admin { who: "ann".into(), time: 2, change: revoke }, None);
    old.run(3000);
    let state = inherit(upgraded(&backup), &old.store);
    assert!(state.is_revoked(77) && state.is_resuming());
}
