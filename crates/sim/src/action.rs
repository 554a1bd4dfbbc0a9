//! Everything that can be done to a running network. An action that makes no sense at the time does nothing.

use anyhow::Result;
use fastrand::Rng;
use tiertrack_protocol::{Role, Token};
use tiertrack_query::Millis;
use tiertrack_root::{Change, Command};

use super::clock::EPOCH;
use super::control::VaultFault;
use super::delivery::{Delivery, Disorder};
use super::excursions::Rule;
use super::families::Family;
use super::hub_disks::DiskFault;
use super::net::{Host, Trouble};
use super::oracle::Edit;
use super::question::{LONGEST_FOR, Question};
use super::roster::{Node, Roster};
use super::sensors::Temper;
use super::world::World;

#[derive(Clone, Copy, Debug, PartialEq, clap::Subcommand, serde::Serialize, serde::Deserialize)]
pub enum Action {
    /// Kill a process, so that its connections are closed and dials to it refused. A root keeps the time for its next one.
    Kill {
        node: Node,
    },
    /// Cut a machine's power, so that it is never heard from again. Its next start is a reboot.
    Unplug {
        node: Node,
    },
    Pause {
        node: Node,
    },
    /// Start a dead node, or resume a paused one.
    Start {
        node: Node,
    },
    /// Break all of a node's connections.
    Reset {
        node: Node,
    },
    /// Lose all packets between a node and another, or any other. With a delay, only slow them.
    Cut {
        node: Node,
        other: Option<Node>,
        #[arg(long)]
        delay: Option<Millis>,
        // Tests a node that is heard but cannot hear. Off because a plain cut goes both ways. Turn it on to script that
        // fault. No gain was measured. See journal/simulation.md.
        /// Spare the packets that the node sends.
        #[arg(long)]
        deaf: bool,
        // Tests a node that hears but is not heard. Off because a plain cut goes both ways. Turn it on to script that
        // fault. No gain was measured. See journal/simulation.md.
        /// Spare the packets that it receives.
        #[arg(long)]
        mute: bool,
    },
    /// End every cut that names this node.
    Mend {
        node: Node,
    },
    /// Cut a node's power, or pause it, within some time of the root next hearing that a depot is moving or parked.
    Ambush {
        node: Node,
        within: Millis,
        // Tests a failure that closes no link. Off because the plain fault is a loss of power. Turn it on to script a
        // silent one. No gain was measured. See journal/simulation.md.
        #[arg(long)]
        pause: bool,
    },
    /// Make the leader stand down.
    Depose,
    /// Cut a root off from the other roots for a while, though not from the hubs.
    Isolate {
        root: usize,
        millis: Millis,
    },
    /// Set how wrong a node's wall clock is.
    SetClock {
        node: Node,
        #[arg(allow_negative_numbers = true)]
        error: Millis,
    },
    /// Send `tiertrack clock accept` to a root.
    AcceptClock {
        root: usize,
    },
    /// Restart a depot at once, with its wall clock this wrong.
    Reboot {
        depot: usize,
        error: Millis,
    },
    /// Restart any node at once, with its wall clock wrong by a year or more.
    BootYearsOut {
        node: Node,
        error: Millis,
    },
    /// Cut a depot's power in its next write.
    Tear {
        depot: usize,
        // Tests a write that reached the disk but was never acknowledged. Off because the plain fault loses the write.
        // Turn it on to script the other. No gain was measured. See journal/simulation.md.
        #[arg(long)]
        durable: bool,
    },
    FillDisk {
        depot: usize,
    },
    FreeDisk {
        depot: usize,
    },
    Backup {
        depot: usize,
    },
    /// Kill a depot, and give it its last backup, or else an empty disk.
    Restore {
        depot: usize,
    },
    /// The same, and keep the disk that it had as its backup.
    Swap {
        depot: usize,
    },
    /// Kill a depot, and give it an empty disk.
    Wipe {
        depot: usize,
    },
    /// Start a second machine with a depot's key, and its last backup or else an image of its disk.
    StartCopy {
        depot: usize,
    },
    /// The same at any time, so that it may take the depot's place.
    Displace {
        depot: usize,
    },
    /// Send a depot's readings to its copy as well or instead, from now on.
    FeedCopy {
        depot: usize,
    },
    StopCopy {
        depot: usize,
    },
    /// Have each device that a depot has had send it all of its memory.
    Resend {
        depot: usize,
    },
    /// Have its gateways keep no order from now on.
    Disorder {
        depot: usize,
        disorder: Disorder,
    },
    /// Restart a depot without some batches, which start this far through its log.
    Damage {
        depot: usize,
        percent: u8,
        batches: usize,
    },
    /// The same in the last file of its log, which then ends before them, and with so many good batches after them. With no batches, its
    /// end only looks damaged.
    DamageEnd {
        depot: usize,
        batches: usize,
        spared: usize,
    },
    /// Let every write to the archive fail for a while.
    ArchiveDown {
        millis: Millis,
    },
    /// Do something to a hub's disk.
    HubDisk {
        hub: usize,
        fault: DiskFault,
    },
    BackupRoots,
    /// Have the next restore take the other of the last two backups.
    SwapRootBackups,
    /// Restart every root from their last backup, or else from the fleet files. They keep their vault only if it is whole.
    RestoreRoots,
    /// Destroy every root and found them anew, if their vault is whole.
    LoseRoots,
    SetVault {
        fault: VaultFault,
    },
    Silence {
        depot: usize,
        millis: Millis,
    },
    SetTemper {
        depot: usize,
        temper: Temper,
    },
    /// Let a long time pass in which sensors report now and then, and nothing else runs.
    Outage {
        millis: Millis,
    },
    /// Add or replace a query, with one drawn from this seed.
    PutQuery {
        number: usize,
        seed: u64,
    },
    /// The same, with one that may be a ranking, a percentile or sliding.
    PutRicherQuery {
        number: usize,
        seed: u64,
    },
    /// Puts a query that counts by kind, from some minutes ago.
    CountThePast {
        number: usize,
    },
    DeleteQuery {
        number: usize,
    },
    /// Add or replace a rule, with one drawn from this seed.
    PutRule {
        number: usize,
        seed: u64,
    },
    DeleteRule {
        number: usize,
    },
    AddSensor {
        depot: usize,
    },
    RetireSensor {
        depot: usize,
        sensor: usize,
    },
    /// Give a sensor the next kind.
    Relabel {
        depot: usize,
        sensor: usize,
    },
    /// Give a depot the next region.
    RelabelDepot {
        depot: usize,
    },
    /// Its old depot is still sent its readings too.
    MoveSensor {
        depot: usize,
        sensor: usize,
        to: usize,
    },
    BringBackSensor {
        depot: usize,
        sensor: usize,
    },
    /// Put a retired depot or hub back in the fleet.
    BringBack {
        node: Node,
    },
    /// Give a sensor the period and range that this seed stands for.
    SetProfile {
        depot: usize,
        sensor: usize,
        seed: usize,
    },
    SetStaleAfter {
        depot: usize,
        millis: Millis,
    },
    /// Add a label column that no query uses, or drop it.
    ToggleColumn,
    AddDepot {
        hub: usize,
    },
    AddHub,
    /// Take a depot or a hub out of the fleet. A hub's depots are given to the first.
    Retire {
        node: Node,
    },
    Rehome {
        depot: usize,
        hub: usize,
    },
    /// Create a token for a depot, or revoke it if there is one.
    ToggleToken {
        depot: usize,
    },
    /// Have a sensor that has not yet read send this many minutes of old readings in its first batch.
    UploadHistory {
        depot: usize,
        minutes: i64,
    },
    /// Post a file of a sensor's readings from before the founding as history. This seed says which.
    Import {
        depot: usize,
        sensor: usize,
        seed: u64,
    },
    /// Have a depot's gateway post all that it sends as history from now on, though none of it is.
    CallItHistory {
        depot: usize,
    },
    /// Have a depot read a part of a sensor's past again, which begins so long ago.
    Recheck {
        depot: usize,
        sensor: usize,
        millis: Millis,
    },
    /// End every fault.
    Heal,
}

impl Action {
    pub fn cut(node: Node, other: Option<Node>) -> Action {
        Action::Cut { node, other, delay: None, deaf: false, mute: false }
    }

    /// Whether it can hold up a depot's reports.
    fn is_fault(self) -> bool {
        use Action::{Ambush, Backup, BackupRoots, FreeDisk, Heal, Mend, SetTemper, Silence, Start, StartCopy};
        let is_repair = matches!(self, Start { .. } | Mend { .. } | FreeDisk { .. } | Heal);
        let is_preparation = matches!(self, Ambush { .. } | Backup { .. } | StartCopy { .. } | BackupRoots);
        !is_repair
            && !matches!(self, Action::SetVault { .. })
            && !is_preparation
            && !Family::Imports.has(self)
            && !matches!(self, Silence { .. } | Action::Disorder { .. } | SetTemper { .. } | Action::HubDisk { .. })
    }

    fn is_failure_above_depots(self) -> bool {
        match self {
            Action::Kill { node } | Action::Unplug { node } | Action::Pause { node } | Action::Reset { node } => {
                matches!(node, Node::Hub(_) | Node::Root(_))
            }
            Action::Cut { node, other, .. } => matches!(node, Node::Hub(_)) || other.is_some(),
            action => matches!(action, Action::Depose | Action::Isolate { .. } | Action::LoseRoots),
        }
    }

    /// Its name, for counting what a run exercised.
    pub fn kind(self) -> String {
        format!("{self:?}").chars().take_while(char::is_ascii_alphabetic).collect()
    }
}

impl World {
    pub fn act(&mut self, action: Action) -> Result<()> {
        self.note(format_args!("== {action:?}"));
        let now = self.now;
        if action.is_fault() {
            self.faulted_at = Some(now);
            self.failures =
                if action.is_failure_above_depots() { [Some(now), self.failures[0]] } else { self.failures };
        }
        match action {
            Action::Kill { node } => self.stop(node, Host::Dead),
            Action::Unplug { node } => self.stop(node, Host::Off),
            Action::Pause { node } => self.pause(node),
            Action::Start { node } => self.start(node)?,
            Action::Reset { node } => {
                self.net.reset(now, node);
                let is_hit = |depot| match node {
                    Node::Root(_) => true,
                    _ => node == Node::Depot(depot) || self.net.is_linked(Node::Depot(depot), node),
                };
                self.progress.interrupt(now, is_hit);
            }
            Action::Cut { node, other, delay, deaf, mute } => {
                self.net.troubles.extend((!deaf).then_some(Trouble { from: Some(node), to: other, delay }));
                self.net.troubles.extend((!mute).then_some(Trouble { from: other, to: Some(node), delay }));
            }
            Action::Mend { node } => self.net.troubles.retain(|t| t.from != Some(node) && t.to != Some(node)),
            Action::Ambush { node, within, pause } => {
                self.ambushes.push((within, if pause { Action::Pause { node } } else { Action::Unplug { node } }));
            }
            Action::Depose => self.lose_leader(),
            Action::Isolate { root, millis } => {
                self.control.roots[root].isolated_until = now + millis;
                if self.control.leader == Some(root) {
                    self.lose_leader();
                }
            }
            Action::SetClock { node, error } => self.set_clock(node, error)?,
            Action::AcceptClock { root } => self.control.accept_clock(now, root),
            Action::Reboot { depot, error } => {
                self.stop(Node::Depot(depot), Host::Off);
                self.survey_paths();
                self.put_clock(Node::Depot(depot), error);
                self.start(Node::Depot(depot))?;
            }
            Action::BootYearsOut { node, error } => self.boot_years_out(node, error)?,
            Action::Tear { depot, durable } => self.sites[depot].disk().fails_in_write = Some(durable),
            Action::FillDisk { depot } => (self.sites[depot].disk().full, self.sites[depot].was_full) = (true, true),
            Action::FreeDisk { depot } => self.sites[depot].disk().full = false,
            Action::Backup { depot } => self.sites[depot].backup = Some(self.sites[depot].image()),
            Action::Restore { depot } => {
                self.replace_disk(depot, self.sites[depot].backup.clone().unwrap_or_default())?
            }
            Action::Swap { depot } => {
                let image = self.sites[depot].image();
                let backup = self.sites[depot].backup.replace(image);
                self.replace_disk(depot, backup.unwrap_or_default())?;
            }
            Action::Wipe { depot } => self.replace_disk(depot, Default::default())?,
            Action::StartCopy { depot } => self.start_copy(depot)?,
            Action::Displace { depot } => self.displace(depot)?,
            Action::FeedCopy { depot } => self.copies.get_mut(&depot).into_iter().for_each(|copy| copy.is_fed = true),
            Action::StopCopy { depot } => self.stop_copy(depot),
            Action::Resend { depot } => self.sites[depot].resends = true,
            Action::Damage { depot, percent, batches } => self.damage(depot, percent, batches)?,
            Action::DamageEnd { depot, batches, spared } => self.damage_end(depot, batches, spared)?,
            Action::ArchiveDown { millis } => self.store.down_until = now + millis,
            Action::HubDisk { hub, fault } => self.hit_hub_disk(hub, fault),
            Action::BackupRoots => self.back_up_roots(),
            Action::SwapRootBackups => self.swap_root_backups(),
            Action::RestoreRoots => self.restore_roots()?,
            Action::LoseRoots if self.has_a_whole_vault() => self.lose_roots(None)?,
            Action::LoseRoots => {}
            Action::SetVault { fault } => self.set_vault(fault),
            Action::Silence { depot, millis } => self.sites[depot].sensors.silence(EPOCH + now + millis),
            Action::Disorder { depot, disorder } => {
                self.sites[depot].delivery = Some(Delivery::new(self.plan.seed + depot as u64, disorder));
            }
            Action::SetTemper { depot, temper } => self.sites[depot].sensors.set_temper(temper),
            Action::Outage { millis } => self.outage(millis)?,
            Action::UploadHistory { depot, minutes } => self.sites[depot].sensors.history = minutes,
            Action::Import { depot, sensor, seed } => self.import(depot, sensor, seed)?,
            Action::CallItHistory { depot } => self.sites[depot].sensors.pass_for_history = true,
            Action::Recheck { depot, sensor, millis } => self.recheck(depot, sensor, millis)?,
            Action::Heal => self.heal()?,
            _ => self.administer(action),
        }
        self.survey_paths();
        Ok(())
    }

    fn outage(&mut self, millis: Millis) -> Result<()> {
        let end = self.now + millis;
        while self.now < end {
            self.now += self.rng.i64(4000..12_000);
            (0..self.sites.len()).try_for_each(|depot| self.feed(depot))?;
        }
        self.progress.interrupt(self.now, |_| true);
        self.timekeeping.interrupt();
        self.control.vault.iter_mut().for_each(|vault| vault.well_since = None);
        Ok(())
    }

    fn heal(&mut self) -> Result<()> {
        self.net.troubles.clear();
        self.ambushes.clear();
        self.set_vault(VaultFault::Well);
        self.store.down_until = self.store.down_until.min(self.now);
        self.control.roots.iter_mut().for_each(|root| root.isolated_until = 0);
        self.sprung = None;
        let displaced = (0..self.sites.len()).filter(|&depot| self.has_rival(depot));
        Vec::from_iter(displaced).into_iter().for_each(|depot| self.stop_copy(depot));
        for site in &mut self.sites {
            (site.disk().full, site.disk().fails_in_write) = (false, None);
        }
        (0..self.relays.len()).for_each(|hub| self.hit_hub_disk(hub, DiskFault::Well));
        for node in self.nodes() {
            self.clock(node).wall_error = 0;
            self.start(node)?;
        }
        Ok(())
    }

    /// One operator makes one change at a time, through the leader.
    fn administer(&mut self, action: Action) {
        if !self.control.takes_changes() {
            return;
        }
        let (change, edit) = match action {
            Action::PutQuery { number, .. }
            | Action::PutRicherQuery { number, .. }
            | Action::CountThePast { number } => {
                let mut question = match action {
                    Action::PutQuery { seed, .. } => Question::random(&mut Rng::with_seed(seed)),
                    Action::PutRicherQuery { seed, .. } => self.plan.richer_question(&mut Rng::with_seed(seed)),
                    _ => Question::count_of_the_past(),
                };
                let name = format!("q{number}");
                question.forms.from = question.forms.from.map(|ago| (self.control.time(self.now) - ago).max(0));
                // The root refuses windows if its clock is behind by half of what every depot keeps. That is a day in the
                // product, but seconds here, so the same limit is applied in proportion.
                let is_behind = self.control.time(self.now) < EPOCH + self.now - LONGEST_FOR / 2;
                if question.every.is_some() && is_behind && self.sites.iter_mut().any(|site| site.disk().trimmed) {
                    return;
                }
                let text = self.plan.query_text(&name, &question);
                self.note(format_args!("{name} = {text:?}"));
                (Change::PutQuery { name: name.clone(), text }, Some(Edit::Put(name, question)))
            }
            Action::DeleteQuery { number } => {
                (Change::DeleteQuery { name: format!("q{number}") }, Some(Edit::Delete(format!("q{number}"))))
            }
            Action::PutRule { number, seed } => {
                let (name, rule) = (format!("x{number}"), Rule::random(&mut Rng::with_seed(seed)));
                (
                    Change::PutRule { name: name.clone(), text: self.plan.text_of(&rule) },
                    Some(Edit::Rule(name, Some(rule))),
                )
            }
            Action::DeleteRule { number } => {
                (Change::DeleteRule { name: format!("x{number}") }, Some(Edit::Rule(format!("x{number}"), None)))
            }
            Action::ToggleToken { depot } => {
                let name = Node::Depot(depot).to_string();
                let token = Token::new([depot as u8; 32], Role::Send(name.clone()));
                match self.control.state.authorize(&token.hash) {
                    Some(_) => (Change::RevokeToken { name }, None),
                    None => (Change::CreateToken { name, token }, None),
                }
            }
            _ => {
                let Some(roster) = refleet(self.oracle.roster.clone(), action) else { return };
                // Every other one is sent as a difference.
                let (catalog, fleet) = (self.control.state.catalog(), roster.fleet());
                let patch = (catalog.version % 2 == 1).then(|| catalog.patch_to(&fleet).ok()).flatten();
                let change = patch.map_or_else(|| Change::ApplyFleet(fleet.into()), |it| Change::PatchFleet(it.into()));
                (change, Some(Edit::Fleet(roster)))
            }
        };
        if change.needs_true_time() && self.control.confirmed_time(self.now).is_none() {
            return;
        }
        let time = self.control.time(self.now);
        self.control.administer(self.now, Command::Admin { who: "operator".to_owned(), time, change }, edit);
    }
}

/// The fleet after `action`. The first hub and the first depot always stay.
fn refleet(mut roster: Roster, action: Action) -> Option<Roster> {
    let has_hub = |hub: usize| roster.hubs.get(hub) == Some(&true);
    let has_depot = |depot: usize| !roster.depots[depot].retired;
    match action {
        Action::AddSensor { depot } if has_depot(depot) => roster.add_sensor(depot),
        Action::RetireSensor { depot, sensor } => roster.depots[depot].sensors.get_mut(sensor)?.retired = true,
        Action::AddDepot { hub } if has_hub(hub) => roster.add_depot(hub, 2),
        Action::SetStaleAfter { depot, millis } if has_depot(depot) => {
            roster.depots[depot].stale_after = millis.try_into().ok()?
        }
        Action::AddHub => roster.hubs.push(true),
        Action::Retire { node: Node::Depot(depot @ 1..) } => roster.depots[depot].retired = true,
        Action::Retire { node: Node::Hub(hub @ 1..) } if has_hub(hub) => {
            roster.hubs[hub] = false;
            roster.depots.iter_mut().filter(|depot| depot.home == hub).for_each(|depot| depot.home = 0);
        }
        Action::Rehome { depot, hub } if has_hub(hub) => roster.depots[depot].home = hub,
        _ => roster.correct(action)?,
    }
    Some(roster)
}
