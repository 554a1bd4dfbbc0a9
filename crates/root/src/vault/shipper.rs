//! Stands between the leader's commands and Raft. It makes batches of them, and lets none be proposed until the vault has it.
//!
//! ```text
//!            a write fails or is slow: the gap enters the history
//!   Whole ─────────────────────────────────────────────────────────▶ Behind ◀──┐
//!     ▲                                                                │       │ a failure
//!     └── a state has landed ── Mending: commands are written, ◀── a listing ──┘
//!                               and do not wait
//! ```
//!
//! Writes overlap, so a command waits for one write, and not for those before it as well.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tiertrack_protocol::time::{Duration, Mono};

use super::names::Contents;
use super::object::Claim;
use super::{Name, Object, Position, Standing, Title, VaultStep};
use crate::{Applied, Command, State};

/// Commands in one entry of the log. Nothing can read the state while an entry is applied.
const MOST_IN_BATCH: usize = 64;
/// Batches that have been written and not applied. At [`SLOW`] a write, that is still 1,400 commands a second.
pub(super) const WINDOW: usize = 16;
/// Routine reports are proposed no more often than this. Each entry costs a sync on every root, and snapshots are counted
/// in entries, so one for each of 400 reports a second would mean a snapshot every ten seconds.
const ROUTINE_SPACING: Duration = Duration::from_millis(25);
/// The same with a vault, which may charge for each write.
const ROUTINE_WRITE_SPACING: Duration = Duration::from_millis(100);
/// What cannot wait is written at once, or this long after a batch that is still under way.
const URGENT_WRITE_SPACING: Duration = Duration::from_millis(20);
/// A depot stays fresh for 6.8 s, of which a beat and its gathering take 2.7. A move is given up after 3 s.
const LONGEST_WRITE: Duration = Duration::from_secs(2);
/// A move takes up to four commits in a row, and has those 3 s. So writes may take longer than this only now and then.
const SLOW: Duration = Duration::from_millis(700);
const MOST_SLOW_IN_A_ROW: u32 = 8;
/// How long after a failure the vault is tried again, at first and at most. It is whole within a minute of its return.
const RETRY: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(16));
/// How often a listing is checked, for objects that have gone and for other roots' writes.
const SURVEY_EVERY: Duration = Duration::from_secs(10);
/// Objects of the log after which a state is written: two minutes of a busy network, and ten of ticks alone.
const LOG_BETWEEN_STATES: usize = 1200;
/// After a load, nothing counts for up to this long while the first state is written.
const LONGEST_FIRST_STATE: Duration = Duration::from_secs(10);

/// Something for the driver to do. It must answer each, with a failure if the store does not.
pub enum Request {
    /// Only if there is no such object, or it has the same bytes.
    Write(Object),
    /// The same, for an [`Object::of_state`] of this moment or a later one.
    WriteState,
    /// It may leave out the log before [`Name::oldest_kept`].
    List,
    /// Delete all that [is expired by](Name::is_expired_by) this state.
    Trim(Position),
}

pub enum Reply {
    Done,
    Listed(Vec<Name>),
    Failed(String),
}

/// Ties a [`Reply`] to its [`Request`].
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    failures: u64,
    job: Job,
}

#[derive(Clone, Copy, Debug)]
enum Job {
    Log(Position),
    State,
    /// With how far the vault must go.
    Survey(Position),
    Trim,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mode {
    /// There is no vault.
    Off,
    Behind,
    /// The first batch that is written goes on `from` there. A state is worth sending once that has landed promptly.
    Trying {
        from: Position,
    },
    Mending {
        since: Mono,
    },
    Whole,
}

type Batch<T> = Vec<(Command, Option<T>)>;

/// Make one for each reign, once its [`VaultStep::Reign`] has been applied, and give it every command of that reign. `T` goes
/// with a command, for whoever awaits its outcome.
pub struct Shipper<T> {
    mode: Mode,
    /// The commands that have no place yet, and when the last batch was made.
    queue: VecDeque<(Command, Option<T>)>,
    batched_at: Mono,
    /// The batches that have not been taken, each with its start and end.
    batches: VecDeque<(Position, Position, Batch<T>)>,
    /// The end of the last batch, and the group and reign of the next.
    position: Position,
    writer: (u64, u64),
    /// The ends of the batches that have not been applied.
    unapplied: VecDeque<Position>,
    /// The writes that have yet to land, by their ends, each with its start and when it began.
    writes: BTreeMap<Position, (Position, Mono)>,
    slow_in_a_row: u32,
    /// As of the last command that was applied.
    applied: Position,
    standing: Standing,
    title: Title,
    former_groups: BTreeSet<u64>,
    /// `NEVER` while a listing, or what follows from it, is under way.
    survey_at: Mono,
    is_trimming: bool,
    retry: Duration,
    /// How many there have been. Replies from before the last are of no interest.
    failures: u64,
    trouble: Option<String>,
    log_between_states: usize,
    requests: Vec<(Ticket, Request)>,
}

impl<T> Shipper<T> {
    pub fn new(now: Mono, state: &State) -> Shipper<T> {
        let mode = match state.vault() {
            Standing::None | Standing::Unread => Mode::Off,
            Standing::Whole => Mode::Whole,
            Standing::Behind | Standing::Loaded { .. } => Mode::Behind,
        };
        Shipper {
            mode,
            queue: state
                .has_yet_to_ask_hubs()
                .then_some((Command::Vault(VaultStep::AskHubs), None))
                .into_iter()
                .collect(),
            batched_at: Mono::LONG_AGO,
            batches: VecDeque::new(),
            position: state.vault_position(),
            writer: state.vault_writer(),
            unapplied: VecDeque::new(),
            writes: BTreeMap::new(),
            slow_in_a_row: 0,
            applied: state.vault_position(),
            standing: state.vault(),
            title: state.title_to_the_vault(),
            former_groups: state.former_vault_groups().clone(),
            survey_at: now,
            is_trimming: false,
            retry: RETRY.0,
            failures: 0,
            trouble: None,
            log_between_states: LOG_BETWEEN_STATES,
            requests: Vec::new(),
        }
    }

    /// For short runs, which would otherwise see one state only.
    pub fn with_log_between_states(self, objects: usize) -> Shipper<T> {
        Shipper { log_between_states: objects, ..self }
    }

    pub fn push(&mut self, command: Command, tag: Option<T>) {
        self.queue.push_back((command, tag));
    }

    pub fn extend(&mut self, commands: impl IntoIterator<Item = Command>) {
        self.queue.extend(commands.into_iter().map(|command| (command, None)));
    }

    /// Every command that has yet to be taken.
    pub fn held(&self) -> impl Iterator<Item = &(Command, Option<T>)> {
        self.batches.iter().flat_map(|it| &it.2).chain(&self.queue)
    }

    /// The next batch to propose, as one entry. Call only when the last has been applied, and before [`Shipper::requests`].
    pub fn take_batch(&mut self, now: Mono) -> Option<Batch<T>> {
        self.watch_the_clock(now);
        if self.batches.is_empty() && self.batch_due_at() <= now {
            self.make_batch(now);
        }
        // Raft may be slower than the vault, so all that have landed go together.
        let (landed_to, mut entry) =
            (if self.mode == Mode::Whole { self.landed_to() } else { self.position }, Vec::new());
        while let Some(next) =
            self.batches.pop_front_if(|it| it.1 <= landed_to && entry.len() + it.2.len() <= MOST_IN_BATCH)
        {
            entry.extend(next.2);
        }
        (!entry.is_empty()).then_some(entry)
    }

    /// Call after anything else has been called, and at [`Shipper::due_at`].
    pub fn requests(&mut self, now: Mono) -> Vec<(Ticket, Request)> {
        self.watch_the_clock(now);
        while self.mode == Mode::Whole && self.batch_due_at() <= now {
            self.make_batch(now);
        }
        if self.survey_due_at() <= now {
            self.survey_at = Mono::NEVER;
            self.ask(Job::Survey(self.landed_to()), Request::List);
        }
        if let Mode::Trying { from } = self.mode
            && self.landed_to().min(self.applied) > from
        {
            self.mode = Mode::Mending { since: now };
            self.ask(Job::State, Request::WriteState);
        }
        std::mem::take(&mut self.requests)
    }

    pub fn due_at(&self) -> Mono {
        let may_batch = self.mode == Mode::Whole || self.unapplied.is_empty();
        let batch_at = if may_batch { self.batch_due_at() } else { Mono::NEVER };
        batch_at.min(self.survey_due_at()).min(self.overdue_at()).min(self.first_state_due_at())
    }

    /// Call with the result of each of its commands.
    pub fn applied(&mut self, applied: &Applied) {
        (self.applied, self.standing, self.title) = applied.vault;
        while self.unapplied.pop_front_if(|end| *end <= self.applied).is_some() {}
    }

    pub fn replied(&mut self, now: Mono, ticket: Ticket, reply: Reply) {
        match (ticket.job, reply) {
            (Job::Trim, reply) => {
                self.is_trimming = false;
                if let Reply::Failed(why) = reply {
                    tracing::warn!("cannot delete the vault's old objects, so it is growing: {why}");
                }
            }
            _ if ticket.failures != self.failures => {}
            (_, Reply::Failed(why)) => self.fail(now, why),
            (Job::Log(end), _) => self.hear_landed(now, end),
            (Job::Survey(wanted), Reply::Listed(names)) => self.survey(now, wanted, &Contents::new(&names)),
            (Job::State, _) if self.mode != Mode::Whole => {
                (self.mode, self.survey_at, self.trouble) = (Mode::Whole, now + SURVEY_EVERY, None);
                tracing::info!("the vault is whole");
                self.push(Command::Vault(VaultStep::Whole), None);
            }
            (Job::State | Job::Survey(_), _) => self.survey_at = now + SURVEY_EVERY,
        }
    }

    fn hear_landed(&mut self, now: Mono, end: Position) {
        let Some((_, began)) = self.writes.remove(&end) else { return };
        self.slow_in_a_row = if now - began > SLOW { self.slow_in_a_row + 1 } else { 0 };
        let most = if matches!(self.mode, Mode::Trying { .. }) { 1 } else { MOST_SLOW_IN_A_ROW };
        if self.slow_in_a_row >= most {
            self.fail(now, format!("its writes take over {} ms", SLOW.as_millis()));
        }
    }

    fn survey(&mut self, now: Mono, wanted: Position, contents: &Contents) {
        let state = contents.states().next();
        let is_anothers = state.is_some_and(|it| it.group != self.writer.0);
        if is_anothers && self.title == Title::Unproven {
            return self.fail(now, "these roots leave it to those that wrote it, until a hub has linked".into());
        }
        let is_strange = is_anothers && state.is_some_and(|it| !self.former_groups.contains(&it.group));
        if is_strange && self.title == Title::None || contents.end().writer() > self.writer {
            return self.fail(now, "other roots have written to it. Give these an empty one of their own".into());
        }
        if self.mode == Mode::Behind {
            self.mode = Mode::Trying { from: self.position };
            return;
        }
        let start = state.unwrap_or_default();
        let chain = contents.chain(start);
        let end = chain.last().map_or(start, |name| name.end());
        if state.is_none() || end < wanted {
            return self.fail(now, contents.lack(end, wanted));
        }
        self.retry = RETRY.0;
        if let Some(kept) = contents.due_for_trimming()
            && !std::mem::replace(&mut self.is_trimming, true)
        {
            self.ask(Job::Trim, Request::Trim(kept));
        }
        if chain.len() >= self.log_between_states {
            self.ask(Job::State, Request::WriteState);
        } else {
            self.survey_at = now + SURVEY_EVERY;
        }
    }

    fn watch_the_clock(&mut self, now: Mono) {
        if self.overdue_at() <= now {
            self.fail(now, format!("a write has taken over {} ms", LONGEST_WRITE.as_millis()));
        }
        if self.first_state_due_at() <= now {
            self.declare_gap();
        }
    }

    /// The batches that have not been taken get new places, after the gap. What has been written of them is a dead end.
    fn fail(&mut self, now: Mono, why: String) {
        if self.trouble.as_ref() != Some(&why) {
            tracing::warn!("the vault is behind: {why}");
            self.push(Command::Vault(VaultStep::Failed(why.clone())), None);
        }
        while let Some((from, _, batch)) = self.batches.pop_back() {
            self.position = from;
            self.unapplied.pop_back();
            batch.into_iter().rev().for_each(|command| self.queue.push_front(command));
        }
        self.queue.retain(|it| !matches!(it.0, Command::Vault(VaultStep::Whole)));
        self.writer.1 += u64::from(self.mode == Mode::Whole);
        if self.mode == Mode::Whole || matches!(self.standing, Standing::Loaded { .. }) {
            self.declare_gap();
        }
        self.writes.clear();
        (self.mode, self.trouble, self.slow_in_a_row) = (Mode::Behind, Some(why), 0);
        (self.failures, self.survey_at, self.retry) =
            (self.failures + 1, now + self.retry, (2 * self.retry).min(RETRY.1));
    }

    fn declare_gap(&mut self) {
        self.standing = Standing::Behind;
        self.queue.retain(|it| !matches!(it.0, Command::Vault(VaultStep::Gap { .. })));
        self.queue.push_front((Command::Vault(VaultStep::Gap { reign: self.writer.1 }), None));
    }

    fn make_batch(&mut self, now: Mono) {
        let batch = Vec::from_iter(self.queue.drain(..self.queue.len().min(MOST_IN_BATCH)));
        let ((group, reign), from) = (self.writer, self.position);
        let to = Position { group, reign, commands: from.commands + batch.len() as u64 };
        let claim = match self.mode {
            Mode::Off | Mode::Behind => None,
            Mode::Whole => Some(Claim::WholeTo(self.landed_to())),
            _ if matches!(self.standing, Standing::Loaded { .. }) => Some(Claim::Loaded),
            _ => Some(Claim::Behind),
        };
        if let Some(claim) = claim {
            let object = Object::of_log(Name::Log { to, from }, claim, &Vec::from_iter(batch.iter().map(|it| &it.0)));
            self.writes.insert(to, (from, now));
            self.ask(Job::Log(to), Request::Write(object));
        }
        (self.position, self.batched_at) = (to, now);
        self.unapplied.push_back(to);
        self.batches.push_back((from, to, batch));
    }

    fn ask(&mut self, job: Job, request: Request) {
        self.requests.push((Ticket { failures: self.failures, job }, request));
    }

    /// Every write up to here has landed.
    fn landed_to(&self) -> Position {
        self.writes.values().next().map_or(self.position, |it| it.0)
    }

    fn batch_due_at(&self) -> Mono {
        let is_urgent = self.queue.len() >= MOST_IN_BATCH || !self.queue.iter().all(|it| it.0.is_routine());
        self.batched_at
            + match self.mode {
                _ if self.queue.is_empty() || self.unapplied.len() >= WINDOW => return Mono::NEVER,
                _ if is_urgent && (self.unapplied.is_empty() || self.queue.len() >= MOST_IN_BATCH) => Duration::ZERO,
                Mode::Off | Mode::Behind => ROUTINE_SPACING,
                _ if is_urgent => URGENT_WRITE_SPACING,
                _ => ROUTINE_WRITE_SPACING,
            }
    }

    fn survey_due_at(&self) -> Mono {
        let may_write = self.mode != Mode::Off
            && self.standing != Standing::Loaded { has_heard_hubs: false }
            && self.title != Title::Doubted;
        // The next leader would take the same reign, if this one's had not been committed.
        if may_write && self.applied.writer() == self.writer { self.survey_at } else { Mono::NEVER }
    }

    fn overdue_at(&self) -> Mono {
        self.writes.values().next().map_or(Mono::NEVER, |it| it.1 + LONGEST_WRITE)
    }

    fn first_state_due_at(&self) -> Mono {
        match (self.mode, self.standing) {
            (Mode::Mending { since }, Standing::Loaded { .. }) => since + LONGEST_FIRST_STATE,
            _ => Mono::NEVER,
        }
    }
}
