//! What the first leader of a group goes on from: its own state, or the vault's.
//!
//! It only reads. So roots that are restored as a drill, and never hear from the hubs, leave the vault as it was.

use tiertrack_protocol::history::{History, Revocations, head_of};
use tiertrack_protocol::{Role, Token, TokenHash};
use tiertrack_query::Time;

use super::names::Contents;
use super::object::{Claim, Earlier, read_log, read_state};
use super::shipper::WINDOW;
use super::{Name, Position, Standing, Unusable, VaultStep};
use crate::{Command, State};

/// The vault, for reading. Errors are sentences for the operator.
pub trait Shelf {
    /// The bytes of each, in order.
    fn read(&mut self, names: &[Name]) -> Result<Vec<Vec<u8>>, String>;

    /// With none, an earlier release's objects are refused.
    fn earlier(&self) -> Option<&'static dyn Earlier> {
        None
    }
}

/// What matters here of the leader's own state.
pub struct Heir {
    /// `None` if it has not been founded.
    standing: Option<Standing>,
    position: Position,
    writer: (u64, u64),
    ran_at: Option<Time>,
    /// How its history begins.
    network: u64,
    tokens: Vec<(String, Token)>,
    revocations: Revocations,
    accepts_an_epoch: bool,
    is_resuming: bool,
    /// Whether the operator vouches for all its tokens.
    trusts_its_tokens: bool,
    disk: Disk,
    /// The root's own file of the catalog's history.
    file: History,
    /// For the state of an upgrade, which should be the last.
    upgraded: Option<Extent>,
}

/// How far a state has got in all that users see.
struct Extent {
    history: History,
    covered_to: Vec<Time>,
}

impl Extent {
    fn of(state: &State) -> Extent {
        let covered_to = state.catalog().depot_ids().into_iter().map(|depot| state.cursor(depot).time).collect();
        Extent { history: state.history().clone(), covered_to }
    }

    fn includes(&self, other: &Extent) -> bool {
        self.history.has(other.history.head()) && self.covered_to.iter().zip(&other.covered_to).all(|it| it.0 >= it.1)
    }
}

/// What is known of the disk that a state is from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Disk {
    Proven,
    /// It may be an old copy.
    Unproven,
    /// The roots have been waiting for word on that, so their log has moved on.
    Doubted {
        is_old: bool,
    },
}

/// Commands, as the entries that they are to be proposed in.
pub type Entries = Vec<Vec<Command>>;

fn alone(step: VaultStep) -> Entries {
    vec![vec![Command::Vault(step)]]
}

fn in_place_of_all(state: &State) -> Entries {
    VaultStep::parts_of(state).into_iter().map(|part| vec![part]).collect()
}

impl Heir {
    pub fn of(state: &State) -> Heir {
        let doubted = state.doubted_place();
        let (position, writer) = doubted.unwrap_or((state.vault_position(), state.vault_writer()));
        Heir {
            standing: state.is_founded().then(|| doubted.map_or(state.vault(), |_| Standing::Whole)),
            position,
            writer,
            trusts_its_tokens: !state.is_founded() || state.vault() == Standing::Unread && !state.awaits_witnesses(),
            disk: doubted.map_or(Disk::Proven, |_| Disk::Doubted { is_old: state.awaits_the_vault() }),
            is_resuming: state.is_resuming(),
            ran_at: state.recorded_time(),
            network: state.history().head().first,
            tokens: state.tokens().map(|(name, it)| (name.to_owned(), it.token.clone())).collect(),
            revocations: state.revocations(),
            accepts_an_epoch: state.vault() == Standing::Unread && !state.awaits_an_operator(),
            file: History::default(),
            upgraded: state.is_an_untried_upgrade().then(|| Extent::of(state)),
        }
    }

    pub fn with_file(self, file: History) -> Heir {
        Heir { file, ..self }
    }

    /// For a root that cannot show its disk to be no old copy, and has heard no leader since it started.
    pub fn on_an_unproven_disk(self) -> Heir {
        let is_in_doubt = self.is_resuming || self.disk != Disk::Proven;
        if is_in_doubt || self.needs_the_vault() { self } else { Heir { disk: Disk::Unproven, ..self } }
    }

    /// With the token that it would have been founded with.
    pub fn with_founder(mut self, hash: TokenHash, time: Time) -> Heir {
        self.tokens.push((format!("founded-{time}"), Token::new(hash, Role::Admin)));
        self
    }

    /// Whether it must wait for a vault that cannot be read. Roots that have their state go on without.
    pub fn needs_the_vault(&self) -> bool {
        matches!(self.standing, None | Some(Standing::Unread))
    }

    /// Whether the vault may have a later state than its own, by a listing.
    fn may_be_behind(&self, contents: &Contents) -> bool {
        // A leader that failed leaves up to a window of commands that were never applied.
        let unapplied = if self.disk == (Disk::Doubted { is_old: true }) { 0 } else { WINDOW };
        let of_last_leader = contents.log_after(self.position).filter(|it| it.end().writer() == self.writer);
        let has_later_state = contents.states().next() > Some(self.position);
        match self.standing {
            Some(Standing::Whole) => {
                contents.end().writer() > self.writer || of_last_leader.count() > unapplied || has_later_state
            }
            _ => (self.needs_the_vault() || self.upgraded.is_some()) && contents.end() > Position::default(),
        }
    }

    /// Whether the vault has all that these roots have, so that it would have any more that they once had.
    fn is_within(&self, contents: &Contents) -> bool {
        self.standing == Some(Standing::Whole)
            && contents.end().group == self.writer.0
            && contents.end() >= self.position
    }

    /// Whether a listing tells roots that doubt their disks what to go on from.
    pub fn is_settled_by(&self, names: &[Name]) -> bool {
        let contents = &Contents::new(names);
        self.disk == Disk::Doubted { is_old: true } || self.is_within(contents) || self.may_be_behind(contents)
    }

    /// A number for a group that begins now.
    pub fn group_after(names: &[Name], time: Time) -> u64 {
        (Contents::new(names).end().group + 1).max(time.max(0) as u64)
    }

    /// What the roots must do before they go on. Ask again once that has been applied, until there is nothing. `listed` is all that
    /// the vault has, or why that is not known. `restore_id` is random.
    pub fn inherit(
        &self,
        listed: Result<&[Name], &str>,
        shelf: &mut impl Shelf,
        time: Time,
        restore_id: u64,
    ) -> Result<Entries, Unusable> {
        let names = match listed {
            Err(why) if self.needs_the_vault() => return Err(Unusable::Store(why.to_owned())),
            listed => listed.unwrap_or_default(),
        };
        let contents = &Contents::new(names);
        if self.may_be_behind(contents)
            && let Some(state) = self.load(names, shelf, time, restore_id)?
        {
            return Ok(in_place_of_all(&state));
        }
        // Its log has moved on since the doubt began, so the tail cannot simply be proposed. Once anything has counted, it is a dead end.
        if self.disk == (Disk::Doubted { is_old: false })
            && self.is_resuming
            && self.is_within(contents)
            && contents.end().writer() == self.writer
            && !contents.chain(self.position).is_empty()
            && let Some((mut state, true)) = replay(names, shelf, &History::default())?
            && state.vault_position() > self.position
        {
            state.apply(Command::Vault(VaultStep::Doubt(time)));
            return Ok(in_place_of_all(&state));
        }
        Ok(match self.disk {
            Disk::Unproven if self.is_within(contents) => self.tail(contents, shelf)?,
            Disk::Unproven if self.standing != Some(Standing::None) => alone(VaultStep::Doubt(time)),
            Disk::Doubted { .. } if listed.is_ok() && self.is_settled_by(names) => alone(VaultStep::EndOfDoubt),
            _ => Vec::new(),
        })
    }

    /// The last leader's commands that the disk lacks. They may never have been applied, or the disk may be from just before them.
    fn tail(&self, contents: &Contents, shelf: &mut impl Shelf) -> Result<Entries, Unusable> {
        let chain = contents.chain(self.position).into_iter();
        let names = Vec::from_iter(chain.take_while(|it| it.end().writer() == self.writer));
        let log = names.iter().zip(shelf.read(&names).map_err(Unusable::Store)?);
        log.map(|(&name, bytes)| Ok(read_log(name, &bytes, shelf.earlier())?.commands)).collect()
    }

    /// Whether the vault's state is of a founding that should not have been, and an operator has brought the network's own history.
    fn is_mistaken(&self, state: &State) -> bool {
        let first = state.history().head().first;
        let begun_at = |history: &History| history.entries().next().flatten().map(|it| it.time);
        let has_earlier_file = || {
            self.file.head().first != first
                && begun_at(&self.file).is_some_and(|at| Some(at) < begun_at(state.history()))
        };
        let is_in_question = state.doubts_its_founding() || state.awaits_an_operator() || state.bars_changes();
        is_in_question && (self.standing.is_some() && self.network != first || has_earlier_file())
    }

    /// The vault's state, ready to go on from, unless the roots' own is as good.
    fn load(
        &self,
        names: &[Name],
        shelf: &mut impl Shelf,
        time: Time,
        restore_id: u64,
    ) -> Result<Option<State>, Unusable> {
        let Some((mut state, is_whole)) = replay(names, shelf, &self.file)? else { return Ok(None) };
        let is_anothers = !self.needs_the_vault() && state.history().head().first != self.network;
        // A backup of roots that had no vault has no place in its log. It may be from after they went back to an earlier release.
        let is_older = match self.position.group {
            0 => state.recorded_time() < self.ran_at,
            _ => state.vault_position() < self.position,
        };
        let (file, own) = (head_of(self.file.whole()), state.history().head());
        let lacks_some = file.first == own.first && !state.history().has(file);
        // The roots had been shown a longer history, and an operator has chosen that.
        let is_given_up = lacks_some && !self.file.has(own) && state.bars_changes() && self.needs_the_vault();
        // The old roots ticked on after an upgrade's backup. To load that would only make answers wait for hubs.
        let adds_nothing = self.upgraded.as_ref().is_some_and(|own| own.includes(&Extent::of(&state)));
        if is_anothers || is_older || adds_nothing || is_given_up || self.is_mistaken(&state) {
            return Ok(None);
        }
        let hashes = self.tokens.iter().map(|it| it.1.hash);
        let brought = hashes.filter(|hash| self.trusts_its_tokens || state.authorize(hash).is_none()).collect();
        state.go_on_from_the_vault(Heir::group_after(names, time), time, brought, self.accepts_an_epoch);
        let roll_forward = |state: &mut State| {
            state.roll_forward(&self.file);
            state.carry_over(&self.tokens, &self.revocations, time);
        };
        match is_whole && !lacks_some {
            true => state.carry_over(&self.tokens, &self.revocations, time),
            false => {
                state.turn_into_epoch(restore_id, time, "the vault was behind when the roots were lost", roll_forward)
            }
        }
        Ok(Some(state))
    }
}

/// The state as far as the vault has it, and whether that is all that counted, for all that the vault can say.
///
/// Commands that were written just before a gap were applied after it. If their entries part from a root's `file`, they are left out.
pub fn replay(names: &[Name], shelf: &mut impl Shelf, file: &History) -> Result<Option<(State, bool)>, Unusable> {
    let contents = &Contents::new(names);
    let newest_state = contents.states().next().unwrap_or_default();
    let last = contents.log_after(newest_state).next_back();
    let claim =
        last.map(|name| read_log(name, &read_one(shelf, name)?, shelf.earlier()).map(|it| it.claim)).transpose()?;
    // A group that has a whole vault has a state in it. So this one's was another, and this vault was put in its place.
    if let (Some(Claim::WholeTo(_)), Some(stray)) = (claim, last.map(|it| it.end().group))
        && contents.states().next().is_some_and(|it| it.group < stray)
    {
        return replay(&Vec::from_iter(names.iter().copied().filter(|it| it.end().group != stray)), shelf, file);
    }
    let wanted = if let Some(Claim::WholeTo(to)) = claim { to.max(newest_state) } else { newest_state };
    let mut first_failure = None;
    for start in contents.states().take(2) {
        match replay_from(start, wanted, contents, shelf, file) {
            Ok(state) => {
                first_failure.inspect(|why| tracing::warn!("in the vault, {why}; using the state before it"));
                let is_passed =
                    claim == Some(Claim::Behind) && last.is_some_and(|it| it.end() > state.vault_position());
                let is_whole = matches!(state.vault(), Standing::Whole | Standing::Loaded { .. }) && !is_passed;
                return Ok(Some((state, is_whole)));
            }
            Err(why @ Unusable::Damaged(Name::State(_))) if first_failure.is_none() => first_failure = Some(why),
            Err(why @ Unusable::Store(_)) => return Err(why),
            Err(why) => return Err(first_failure.unwrap_or(why)),
        }
    }
    let lack = (wanted > Position::default()).then(|| Unusable::Missing(contents.lack(Position::default(), wanted)));
    first_failure.or(lack).map_or(Ok(None), Err)
}

fn replay_from(
    start: Position,
    wanted: Position,
    contents: &Contents,
    shelf: &mut impl Shelf,
    file: &History,
) -> Result<State, Unusable> {
    let chain = contents.chain(start);
    let end = chain.last().map_or(start, |name| name.end());
    if end < wanted {
        return Err(Unusable::Missing(contents.lack(end, wanted)));
    }
    let (first, log) = (read_one(shelf, Name::State(start))?, shelf.read(&chain).map_err(Unusable::Store)?);
    // Also gives how many objects leave a history that the file begins with.
    let apply = |count: usize| {
        let mut state = read_state(Name::State(start), &first, shelf.earlier())?;
        let mut fitting = file.has(state.history().head()).then_some(0);
        for (applied, (&name, bytes)) in (1..=count).zip(chain.iter().zip(&log)) {
            state.replay_reign(name.end().reign);
            let logged = read_log(name, bytes, shelf.earlier())?;
            state.follow_release(logged.is_earlier);
            logged.commands.into_iter().for_each(|command| drop(state.apply(command)));
            if state.vault_position() != name.end() {
                return Err(Unusable::Damaged(name));
            }
            fitting = if file.has(state.history().head()) { Some(applied) } else { fitting };
        }
        state.follow_release(false);
        Ok((state, fitting))
    };
    match apply(chain.len())? {
        (state, Some(count)) if count < chain.len() && !state.history().has(head_of(file.whole())) => {
            Ok(apply(count)?.0)
        }
        (state, _) => Ok(state),
    }
}

fn read_one(shelf: &mut impl Shelf, name: Name) -> Result<Vec<u8>, Unusable> {
    shelf.read(&[name]).map_err(Unusable::Store)?.pop().ok_or(Unusable::Damaged(name))
}
