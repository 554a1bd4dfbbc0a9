//! Fetching the log back from the copies that hubs and the archive hold.
//!
//! Any hub answers a depot about its own log, on any link and with no session. A [`Walk`] knows what one fetch must ask next, and
//! `tries` whom to ask, and when nobody in reach has it. `holders` waits for hubs that are not in reach.
//! `strays` looks for what those copies hold off the log.
//!
//! One ask is out at a time, and its answer takes the link about half a second. So a slow link is never so full that it seems dead. Only
//! once a hub has searched in vain are the others asked together: they probably lack it too, and their answers are of the least size.

mod canvass;
mod holders;
mod strays;
mod tries;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tiertrack_protocol::Conn;
use tiertrack_protocol::authorship::Authorship;
use tiertrack_protocol::fetch::{Awaited, Excuse, Walk};
pub use tiertrack_protocol::fetch::{Fetched, Hole, Want};
use tiertrack_protocol::io::Outbox;
use tiertrack_protocol::message::{DepotToHub, Fetch};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{CHUNK_EVERY, DIAL_EVERY, FETCH_ELSEWHERE, HOLE_AFTER, REDIAL_EVERY};
use tiertrack_protocol::validate::{Fault, check_answer};
use tiertrack_protocol::warrant::Nonce;
use tiertrack_query::{Log, Stretch, Time};
pub use tiertrack_records::fetch::Totals;
use tiertrack_records::fetch::{Answer, End};

use self::canvass::Canvass;
use self::holders::Holders;
use self::strays::Strays;
use self::tries::Tries;
use super::pace::Pace;
use super::parents::{NEAREST, Parents};

/// A depot that can report dials other hubs for what it lacks no more often. Those handshakes come to about 25 kB.
const LOOK_FURTHER_EVERY: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FetchId(u32);

#[derive(Default)]
pub struct Fetcher {
    /// Numbers both fetches and asks.
    last_id: u32,
    running: BTreeMap<FetchId, (Walk, Tries)>,
    done: BTreeMap<FetchId, Fetched>,
    /// Those that have done without a piece which a holder may have, since that gave errors.
    unsure: BTreeSet<FetchId>,
    strays: Strays,
    canvass: Canvass,
    /// Ends are wanted, though the log does not fit yet.
    for_ends: Option<FetchId>,
    /// So many of the first hubs must name theirs.
    ends_reach: usize,
    holders: Holders,
    /// The root has been told of a wait, since there was last nothing to ask for.
    has_told_of_wait: bool,
    /// The latest ask and when it left, until it is answered.
    awaited: Option<(u32, Mono)>,
    next_at: Mono,
    /// The link that last gave a piece, and what it has been seen to carry.
    source: Option<Conn>,
    pace: Pace,
    has_news: bool,
    /// When a fetch last waited out a hole, if that was just now. One welcome can need several, and their waits must not add up.
    waited_at: Option<Mono>,
    /// As in the depot's config.
    pub(super) revoked: Arc<[u64]>,
    /// The totals that the last rebuild passed over, since their key is revoked.
    pub(super) doubted: Option<Totals>,
}

impl Fetcher {
    pub fn start(&mut self, want: Want) -> FetchId {
        // Only a rebuild takes values from the totals that it ends at.
        let revoked = if let Want::Rebuild { .. } = want { self.revoked.clone() } else { Arc::default() };
        self.run(Walk::new(want).doubting(revoked))
    }

    /// For what is not worth waiting for. It does without a piece as soon as every hub in reach lacks it.
    pub(super) fn start_within_reach(&mut self, want: Want) -> FetchId {
        let id = FetchId(self.next_id());
        self.running.insert(id, (Walk::new(want), Tries::hasty()));
        id
    }

    fn run(&mut self, walk: Walk) -> FetchId {
        let id = FetchId(self.next_id());
        self.running.insert(id, (walk, Tries::new(self.waited_at.is_some())));
        id
    }

    fn next_id(&mut self) -> u32 {
        self.last_id = self.last_id.wrapping_add(1);
        self.last_id
    }

    /// `None` until it has finished.
    pub fn take(&mut self, id: FetchId) -> Option<Fetched> {
        let mut fetched = self.done.remove(&id)?;
        self.unsure.remove(&id);
        tiertrack_records::proof::strip(&mut fetched.stretches);
        Some(fetched)
    }

    /// Ask before it is taken.
    pub(super) fn is_unsure(&self, id: FetchId) -> bool {
        self.unsure.contains(&id)
    }

    /// Has a fetch wait for every hub, for as long as the log does not fit.
    pub(super) fn insist(&mut self, id: FetchId) {
        self.running.entry(id).and_modify(|(_, tries)| tries.is_vital = true);
    }

    /// Whether what is being asked for has had to wait for a holder that is out of reach, or gives errors.
    pub(super) fn awaits_a_holder(&self) -> bool {
        self.has_told_of_wait
    }

    pub(super) fn excuse(&mut self, excuse: Excuse) {
        self.holders.excuse(excuse);
    }

    /// Asks every link where the logs in its reach end. The archive is asked for those after this log time. If it `insists`, so is every
    /// hub that another disk may have reported to.
    pub(super) fn seek_ends(&mut self, after: Time, insists: bool) -> FetchId {
        self.rebased(after);
        self.ends_reach = if insists { self.canvass.reach } else { 0 };
        let id = FetchId(self.next_id());
        *self.for_ends.insert(id)
    }

    /// Oldest first. `None` until every link has answered or has had its time, and no hub is awaited.
    pub(super) fn take_ends(&mut self, mono: Mono, parents: &Parents) -> Option<Vec<End>> {
        let ends = self.strays.all_ends(mono, &parents.open()).filter(|_| self.awaited_for_ends(parents).is_empty());
        ends.inspect(|_| self.for_ends = None)
    }

    fn awaited_for_ends(&self, parents: &Parents) -> BTreeSet<String> {
        self.holders
            .among(parents, self.for_ends.map_or(0, |_| self.ends_reach), |hub| !self.strays.heard.contains(hub))
    }

    pub fn cancel(&mut self, id: FetchId) {
        self.for_ends.take_if(|it| *it == id);
        self.running.remove(&id);
        self.done.remove(&id);
        self.unsure.remove(&id);
    }

    /// Records that a hub or the archive holds under this depot's name, and that are not in its log.
    pub fn take_stranded(&mut self) -> Vec<Stretch> {
        self.strays.take()
    }

    /// Call when the log has become another, or the roots have been restored. The archive may hold what followed this log time.
    pub fn rebased(&mut self, at: Time) {
        self.strays.restart(at).into_iter().for_each(|id| self.cancel(id));
    }

    /// Call when another disk turns out to have reported.
    pub(super) fn note_other_disk(&mut self) {
        self.canvass = Canvass::after_a_loss();
    }

    /// Whether more copies have come within reach since the last call, so that a hole is worth fetching again.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// Call when a link opens, or its hub says that it can reach more than before.
    pub(super) fn more_in_reach(&mut self, conn: Conn) {
        self.has_news = true;
        self.strays.ask_again(conn);
    }

    pub(super) fn hear(
        &mut self,
        mono: Mono,
        (conn, hub): (Conn, &str),
        id: u32,
        mut answer: Answer,
        (log, authorship): (&dyn Log, &Authorship),
    ) -> Result<(), Fault> {
        let asked_at = self.awaited.take_if(|awaited| awaited.0 == id).map(|awaited| awaited.1);
        self.strays.has_failed |= answer.is_unsure();
        if let Some(ask) = self.strays.asked(conn, id) {
            check_answer(ask, &answer)?;
            if !answer.is_unsure() {
                self.canvass.note_answer(hub);
                self.strays.heard.insert(hub.to_owned());
            }
            self.strays.hear(conn, answer);
            return Ok(());
        }
        let mut running = self.running.values_mut();
        let Some((ask, walk, tries)) =
            running.find_map(|it| Some((it.1.answered(mono, conn, id)?, &mut it.0, &mut it.1)))
        else {
            return Ok(());
        };
        check_answer(ask, &answer)?;
        if !walk.believes(&answer, authorship) {
            tracing::error!("a hub has a copy that this depot is not known to have signed: see --believe-unsigned-to");
            answer = Answer::UNSURE;
        }
        tries.note_answer((conn, hub), &answer);
        let is_piece = !matches!(&answer, Answer::Records(traced) if traced.is_empty());
        if walk.take(answer, Some(log)) {
            tries.note_progress();
            if self.source.replace(conn) != Some(conn) {
                self.pace = Pace::default();
            }
            // The last piece of anything may be short, and then shows nothing of the link.
            let goes_on = walk.ask().is_some_and(|next| std::mem::discriminant(&next) == std::mem::discriminant(&ask));
            asked_at.filter(|_| is_piece && goes_on).into_iter().for_each(|at| self.pace.took(mono - at));
        }
        self.finish(log);
        Ok(())
    }

    fn finish(&mut self, log: &dyn Log) {
        self.running.values_mut().for_each(|(walk, _)| walk.begin(log));
        for (id, (walk, _)) in self.running.extract_if(.., |_, (walk, _)| walk.ask().is_none()) {
            self.doubted = walk.doubted().cloned().or(self.doubted.take());
            self.done.insert(id, walk.into_fetched());
        }
    }

    /// Asks what is due. Strays are looked for only while the log `fits` the root's cursor. Returns when to call again.
    pub(super) fn tend(
        &mut self,
        mono: Mono,
        (log, fits): (&dyn Log, bool),
        draw_nonce: impl FnOnce() -> Nonce,
        parents: &mut Parents,
        out: &mut Outbox,
    ) -> Mono {
        let retry_at = self.strays.retry_if_due(mono, self.for_ends.is_some());
        let dial_at = if fits { self.canvass.tend(mono, parents, out) } else { Mono::NEVER };
        let mut links = parents.open();
        links.sort_by_key(|&conn| (Some(conn) != self.source, Some(conn) != parents.active()));
        self.waited_at.take_if(|at| links.is_empty() || mono - *at >= HOLE_AFTER / 2);
        for (&id, (walk, tries)) in &mut self.running {
            parents.keep_further_links(mono);
            walk.begin(log);
            if tries.follow_links(mono, &links) {
                walk.seek_totals_again();
            }
            tries.follow_ask(walk.ask());
            if tries.are_exhausted(mono) {
                let is_over = tries.give_up();
                // With no session, a hole makes a break or a loss, which nothing undoes.
                let mut has_awaited = false;
                if is_over && !tries.is_for_newest_totals() {
                    let awaited = self.holders.among(parents, usize::MAX, |hub| !fits && tries.is_in_doubt(hub));
                    has_awaited = !std::mem::replace(&mut tries.awaited, awaited).is_empty();
                    if !tries.awaited.is_empty() {
                        continue;
                    }
                }
                if has_awaited && std::mem::take(&mut tries.may_lack_totals) {
                    // The last to answer may have later totals, which make these records needless.
                    walk.seek_totals_again();
                    tries.follow_ask(walk.ask());
                } else if is_over {
                    self.waited_at = tries.has_waited_out().then_some(mono).or(self.waited_at);
                    self.unsure.extend(tries.has_met_an_error().then_some(id));
                    walk.do_without();
                    tries.follow_ask(walk.ask());
                } else {
                    parents.look_further(mono, mono - if fits { LOOK_FURTHER_EVERY } else { REDIAL_EVERY }, out);
                }
            }
        }
        let was_done = self.done.len();
        self.finish(log);
        let has_results = self.done.len() > was_done;
        let has_strays = fits && self.follow_strays(log);
        let ask_at = self.ask_if_due(mono, (&links, fits || self.for_ends.is_some()), parents, out);
        let is_idle = self.running.is_empty() && self.for_ends.is_none();
        if fits {
            (self.holders, self.doubted) = (Holders::default(), None);
        }
        let has_told = !fits && self.holders.tend(mono, self.all_awaited(parents), draw_nonce, parents, out);
        self.has_told_of_wait = (self.has_told_of_wait || has_told) && !is_idle && !fits;
        let check_at = if is_idle || links.is_empty() { Mono::NEVER } else { mono + DIAL_EVERY };
        if has_results || has_strays { mono } else { ask_at.min(check_at).min(dial_at).min(retry_at) }
    }

    fn all_awaited(&self, parents: &Parents) -> Awaited {
        let for_pieces = BTreeSet::from_iter(self.running.values().flat_map(|(_, tries)| tries.awaited.clone()));
        let lacks_log = !for_pieces.is_empty() || self.ends_reach == NEAREST;
        Awaited { hubs: &for_pieces | &self.awaited_for_ends(parents), lacks_log, ..Awaited::default() }
    }

    fn ask_if_due(
        &mut self,
        mono: Mono,
        (links, wants_ends): (&[Conn], bool),
        parents: &mut Parents,
        out: &mut Outbox,
    ) -> Mono {
        let due = self.running.iter().filter_map(|(&fetch, it)| Some((Some(fetch), it.1.due(mono, links)?)));
        let due = due.min_by_key(|it| it.0 == self.strays.fetch());
        let Some((fetch, (conn, ask))) =
            due.or_else(|| Some((None, self.strays.due(mono, links).filter(|_| wants_ends)?)))
        else {
            return Mono::NEVER;
        };
        let is_scarce = fetch.is_some_and(|fetch| self.running[&fetch].1.was_lacking_before(conn));
        let awaited = self.awaited.filter(|_| !is_scarce);
        let free_at = awaited.map_or(self.next_at, |awaited| awaited.1 + FETCH_ELSEWHERE);
        if mono < free_at {
            return free_at;
        }
        let id = self.next_id();
        match fetch.and_then(|fetch| self.running.get_mut(&fetch)) {
            Some((_, tries)) => tries.note_ask(mono, conn, id),
            None => self.strays.note_ask(mono, conn, id),
        }
        // A link that has been slow to answer, or idle for a while, may no longer carry what it did.
        if awaited.is_some() || mono > self.next_at + 2 * FETCH_ELSEWHERE {
            self.pace = Pace::default();
        }
        (self.awaited, self.next_at) = (Some((id, mono)), mono + CHUNK_EVERY);
        let bytes = if Some(conn) == self.source { self.pace } else { Pace::default() }.bytes as u16;
        parents.send(mono, conn, DepotToHub::Fetch(Fetch { id, ask, bytes }), out);
        mono + FETCH_ELSEWHERE
    }
}
