//! The vault: a store whose requests take a while, fail, or land long after they were given up, and the leader's [`Shipper`].
//!
//! A request outlives the leader that made it, so a deposed leader's writes land among its successor's.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, ensure};
use fastrand::Rng;
use tiertrack_query::Millis;
use tiertrack_root::vault::{
    Heir, Name, Object, Position, Reply, Request, Shelf, Shipper, Standing, Ticket, VaultStep, replay,
};
use tiertrack_root::{Command, Reader, State};

use super::{ControlRoom, Proposal};
use crate::clock::{EPOCH, Instant, NEVER};
use crate::oracle::Edit;

/// So that a run of a minute or two has several states.
const LOG_BETWEEN_STATES: usize = 60;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, clap::ValueEnum)]
pub enum VaultFault {
    Well,
    /// Each request fails.
    Down,
    /// Each write is carried out, and is said to have failed.
    Ungrateful,
    /// Each request takes up to 0.6 s longer, or 2.5 s, or 14 s.
    Slow,
    Slower,
    Hung,
}

#[derive(Clone, Default)]
pub struct Objects(BTreeMap<Name, Vec<u8>>);

impl Objects {
    fn names(&self) -> Vec<Name> {
        self.0.keys().copied().collect()
    }
}

impl Shelf for Objects {
    fn read(&mut self, names: &[Name]) -> Result<Vec<Vec<u8>>, String> {
        Ok(names.iter().map(|name| self.0[name].clone()).collect())
    }
}

type LeftOver = (u64, Vec<(Command, Option<Edit>)>);

pub struct Vault {
    rng: Rng,
    /// What a request takes at most, when all is well.
    delay: Millis,
    pub fault: VaultFault,
    pub objects: Objects,
    /// By when each is carried out. It has no ticket if its leader has gone.
    under_way: BTreeMap<(Instant, u64), (Option<Ticket>, Request)>,
    pub(super) shipper: Option<Shipper<Edit>>,
    wake_at: Instant,
    /// By group and reign, what its leader had not seen applied, and how many commands came before that.
    left_over: BTreeMap<(u64, u64), LeftOver>,
    /// The state that the last load found, and its place.
    last_loaded: Option<(Position, Vec<u8>)>,
    /// What the roots have had since they lost their disks, until a leader has read the vault. It comes with whether that was whole.
    pub restored: Option<(Heir, bool)>,
    /// Since when it has had a leader, and no fault.
    pub well_since: Option<Instant>,
    pub loads: u64,
}

impl Vault {
    pub fn new(seed: u64, delay: Millis) -> Vault {
        Vault {
            rng: Rng::with_seed(seed ^ 0x7a_017),
            delay,
            fault: VaultFault::Well,
            objects: Objects::default(),
            under_way: BTreeMap::new(),
            shipper: None,
            wake_at: NEVER,
            left_over: BTreeMap::new(),
            last_loaded: None,
            restored: None,
            well_since: None,
            loads: 0,
        }
    }

    pub fn next_due(&self) -> Instant {
        self.under_way.keys().next().map_or(NEVER, |it| it.0).min(self.wake_at)
    }

    /// An operator gives the roots an empty one.
    pub fn replace(&mut self) {
        (self.objects, self.under_way, self.restored) = Default::default();
    }

    fn send(&mut self, at: Instant, ticket: Ticket, request: Request) {
        let more = self.rng.i64(
            0..=match self.fault {
                VaultFault::Slow => 600,
                VaultFault::Slower => 2500,
                VaultFault::Hung => 14_000,
                _ => 0,
            },
        );
        let lands_at = at + self.rng.i64(self.delay / 2..=self.delay) + more;
        self.under_way.insert((lands_at, self.rng.u64(..)), (Some(ticket), request));
    }

    fn carry_out(&mut self, request: Request, state: Option<&State>) -> Reply {
        let object = match (request, state) {
            _ if self.fault == VaultFault::Down => return Reply::Failed("it is down".into()),
            (Request::List, _) => return Reply::Listed(self.objects.names()),
            (Request::Trim(kept), _) => {
                self.objects.0.retain(|name, _| !name.is_expired_by(kept));
                return Reply::Done;
            }
            (Request::Write(object), _) => object,
            (Request::WriteState, Some(state)) => Object::of_state(state),
            (Request::WriteState, None) => return Reply::Failed("its leader has gone".into()),
        };
        let (name, bytes) = (object.name, object.to_bytes());
        let is_log = matches!(name, Name::Log { .. });
        let has_it = *self.objects.0.entry(name).or_insert_with(|| bytes.clone()) == bytes;
        assert!(has_it || !is_log, "one name has been given to two objects: {name}");
        if has_it && self.fault != VaultFault::Ungrateful {
            Reply::Done
        } else {
            Reply::Failed("it has timed out".into())
        }
    }
}

fn is_gap(command: &Command) -> bool {
    matches!(command, Command::Vault(VaultStep::Gap { .. }))
}

impl ControlRoom {
    /// The shift slips its notes into the log behind the leader's back, so it stays away. Notes that depots send are still made.
    pub fn with_vault(mut self, vault: Option<Vault>) -> ControlRoom {
        (self.shift.is_away, self.vault) = (vault.is_some(), vault);
        self
    }

    /// Restored roots refuse every request until they have read the vault, whose state may yet replace theirs.
    pub fn gives_backups(&self) -> bool {
        self.vault.as_ref().is_none_or(|it| it.restored.is_none())
    }

    pub fn is_about_to_leave_the_vault(&self) -> bool {
        self.proposed.iter().any(|it| is_gap(&it.command))
    }

    /// Call when anything has happened to the shipper. As in the daemon, one entry is in flight at a time.
    pub(super) fn ship(&mut self, at: Instant) {
        let Some((vault, leader)) = self.vault.as_mut().zip(self.leader) else { return };
        let (Some(shipper), clock) = (&mut vault.shipper, self.roots[leader].clock) else { return };
        let now = clock.now(at).mono;
        if self.proposed.is_empty() {
            let commits_at = at + self.rng.i64(self.commit_delay / 8..=self.commit_delay / 2);
            let batch = shipper.take_batch(now).into_iter().flatten();
            self.proposed.extend(batch.map(|(command, edit)| Proposal { commits_at, command, edit }));
        }
        let requests = shipper.requests(now);
        vault.wake_at = clock.instant_of(shipper.due_at(), at).max(at + 1);
        requests.into_iter().for_each(|(ticket, request)| vault.send(at, ticket, request));
    }

    /// Call at [`Vault::next_due`].
    pub fn serve_vault(&mut self, at: Instant) {
        let Some(vault) = &mut self.vault else { return };
        vault.wake_at = NEVER;
        while let Some(first) = vault.under_way.first_entry().filter(|it| it.key().0 <= at) {
            let (ticket, request) = first.remove();
            let reply = vault.carry_out(request, ticket.map(|_| &self.state));
            if let Some(((ticket, shipper), leader)) = ticket.zip(vault.shipper.as_mut()).zip(self.leader) {
                shipper.replied(self.roots[leader].clock.now(at).mono, ticket, reply);
            }
        }
        self.ship(at);
    }

    /// Call as the leader is lost, in place of dropping some of what it has proposed. An entry commits whole, or not at all.
    pub(super) fn lose_shipper(&mut self) {
        let Some((shipper, vault)) = self.vault.as_mut().and_then(|it| Some((it.shipper.take()?, it))) else { return };
        let proposed = self.proposed.iter().map(|it| (it.command.clone(), it.edit.clone()));
        let left = (
            self.state.vault_position().commands,
            proposed.chain(shipper.held().filter(|it| !is_gap(&it.0)).cloned()).collect(),
        );
        vault.left_over.insert(self.state.vault_writer(), left);
        vault.under_way.values_mut().for_each(|it| it.0 = None);
        (vault.wake_at, vault.well_since) = (NEVER, None);
        self.proposed.truncate(if self.rng.bool() { 0 } else { usize::MAX });
    }

    /// Call before the sequencer is made.
    pub(super) fn begin_reign(&mut self, at: Instant, leader: usize) {
        let Some(vault) = &self.vault else { return };
        let group = Some(Heir::group_after(&vault.objects.names(), EPOCH + at));
        self.apply(Command::Vault(VaultStep::Reign { group }));
        let shipper = Shipper::new(self.roots[leader].clock.now(at).mono, &self.state);
        self.vault.as_mut().expect("it is there").shipper = Some(shipper.with_log_between_states(LOG_BETWEEN_STATES));
    }

    /// Proposes what a whole vault has beyond the lost roots' state, so that the judges see each of those commands. Returns
    /// whether there was none. The vault's state must then be the very same.
    pub fn follow_the_vault(&mut self, at: Instant) -> Result<bool> {
        let vault = self.vault.as_mut().context("there is no vault")?;
        let loaded = replay(&vault.objects.names(), &mut vault.objects, &Default::default())
            .map_err(|why| anyhow!("a vault is unusable: {why}"))?;
        let (mut loaded, _) = loaded.filter(|it| it.1).context("a whole vault is not taken for whole")?;
        let end = loaded.vault_position();
        if matches!(self.state.vault(), Standing::Loaded { .. }) && end <= self.state.vault_position() {
            // A write of the first roots may have landed since their heirs loaded the vault. Nothing counted at those.
            let overtaken = vault.last_loaded.take_if(|it| it.0.group == end.group && it.0 < end);
            let Some((_, snapshot)) = overtaken else { return Ok(true) };
            (self.state, self.reader) = (State::restore(&snapshot)?, Reader::default());
        }
        let own = self.state.vault_position();
        ensure!(end >= own, "a whole vault lacks a command: it goes to {end}, and not {own}");
        if end > own {
            let (before, left) =
                vault.left_over.get(&(end.group, end.reign)).context("a vault has what no leader shipped")?;
            let tail = &left[(own.commands - before) as usize..(end.commands - before) as usize];
            self.proposed.extend(tail.iter().cloned().map(|(command, edit)| Proposal {
                commits_at: at,
                command,
                edit,
            }));
        }
        let reign = if end > own { end.reign } else { self.state.vault_writer().1 };
        [&mut loaded, &mut self.state].into_iter().for_each(|state| state.replay_reign(reign));
        (self.snapshot, self.journal) = (self.state.snapshot(), Vec::new());
        ensure!(end > own || loaded.digest()() == self.state.digest()(), "a vault has another state: at {end}");
        vault.last_loaded = Some((own, self.snapshot.clone()));
        Ok(end == own)
    }

    /// Call while no root is running. Every disk is put back from an image, and the first leader settles what to go on from.
    #[cfg(test)]
    pub fn start_from_an_image(&mut self, at: Instant, image: &[u8]) -> Result<()> {
        (self.state, self.proposed) = (State::restore(image)?, Default::default());
        self.state.apply(Command::Vault(VaultStep::Reboot));
        self.consult_the_vault(at, Heir::on_an_unproven_disk)
    }

    /// Whether the leader would take over again, since the vault can now settle a doubt of the disks.
    #[cfg(test)]
    pub fn has_word_from_the_vault(&self) -> bool {
        let vault =
            self.vault.as_ref().filter(|it| it.fault != VaultFault::Down && self.state.doubted_place().is_some());
        vault.is_some_and(|it| Heir::of(&self.state).is_settled_by(&it.objects.names()))
    }

    /// Call while there is no leader.
    #[cfg(test)]
    pub fn consult_the_vault(&mut self, at: Instant, heir: fn(Heir) -> Heir) -> Result<()> {
        let vault = self.vault.as_mut().context("there is no vault")?;
        let names = vault.objects.names();
        let listed = if vault.fault == VaultFault::Down { Err("it is down") } else { Ok(&*names) };
        loop {
            let entries = heir(Heir::of(&self.state)).inherit(listed, &mut vault.objects, EPOCH + at, 7)?;
            if entries.is_empty() {
                (self.snapshot, self.journal, self.reader) = (self.state.snapshot(), Vec::new(), Reader::default());
                return Ok(());
            }
            entries.into_iter().flatten().for_each(|command| drop(self.state.apply(command)));
        }
    }

    /// The first leader after a restore reads the vault. Returns whether that has given it a state.
    pub fn load_the_vault(&mut self, at: Instant) -> Result<bool> {
        let vault = self.vault.as_mut().context("there is no vault")?;
        let ((heir, _), names) = (vault.restored.take().context("no disk was lost")?, vault.objects.names());
        let parts = heir.inherit(Ok(&names), &mut vault.objects, EPOCH + at, vault.rng.u64(1..));
        let parts = parts.map_err(|why| anyhow!("a vault is unusable: {why}"))?;
        let has_state = !parts.is_empty();
        self.next_file = None;
        vault.loads += u64::from(has_state);
        parts.into_iter().flatten().for_each(|part| drop(self.state.apply(part)));
        (self.snapshot, self.journal, self.reader) = (self.state.snapshot(), Vec::new(), Reader::default());
        Ok(has_state)
    }
}
