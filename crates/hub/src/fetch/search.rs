//! Finds the answer to one ask. Each tier of holders is asked only if the last could not settle it, and is given a limited time.
//!
//! A holder that answers after that has its depot ask again. Its answer then stands for that holder alone, and the others are asked afresh.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use tiertrack_protocol::Conn;
use tiertrack_protocol::message::Fetch;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{HOLE_AFTER, LONGEST_SEARCH, RECENT_TOTALS, SEARCH_A_DISK};
use tiertrack_protocol::validate::check_answer;
use tiertrack_records::fetch::{Answer, Ask};
use tiertrack_store::Origins;

use super::WalkId;
use crate::{ArchiveRequest, Hub};

/// Reading the archive is slow and is paid for, so one depot may have only so many asks there.
const MOST_IN_ARCHIVE: usize = 3;

pub(crate) type SearchId = u64;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Client {
    Depot(Conn, Fetch),
    Walk(WalkId),
    /// To learn how old this hub's own totals of the depot are.
    Totals,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Tier {
    Store,
    Peers,
    Archive,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Holder {
    Store,
    Peer(Conn),
    Archive,
}

#[derive(Default)]
pub(super) struct Searches {
    last_id: SearchId,
    running: BTreeMap<SearchId, Search>,
    /// When each is to go on to its next tier.
    due: BTreeSet<(Mono, SearchId)>,
    /// What the archive has yet to answer, though the search may have ended.
    in_archive: BTreeMap<SearchId, Asked>,
    /// The disks that a depot's search has stopped waiting for. Each answers in the end, or its link closes.
    late: BTreeMap<(SearchId, Holder), Asked>,
    /// Oldest first.
    late_answers: VecDeque<LateAnswer>,
}

struct Asked {
    depot: String,
    ask: Ask,
    client: Client,
}

/// One that does not settle its ask. It serves only the link that asked: a later process of that depot may have lost what its holder has
/// taken since.
struct LateAnswer {
    conn: Conn,
    ask: Ask,
    holder: Holder,
    answer: Answer,
    came_at: Mono,
}

struct Search {
    depot: String,
    ask: Ask,
    client: Client,
    /// The next is last.
    tiers: Vec<Tier>,
    /// Of the present tier. A late answer from an earlier one is still taken.
    awaited: Vec<Holder>,
    due_at: Mono,
    best: Answer,
    /// Those whose late answers to the last search are in `best`. They are not waited for again.
    answered: Vec<Holder>,
    /// One that does not seem to be the depot's own. If there is no other, a depot is given it, and judges for itself.
    doubtful: Option<Answer>,
}

impl Search {
    fn add(&mut self, answer: Answer) {
        let is_unsure = self.best.is_unsure() || answer.is_unsure();
        let best = match (std::mem::replace(&mut self.best, Answer::NOTHING), answer) {
            (Answer::Ends(known) | Answer::SomeEnds(known), Answer::Ends(more) | Answer::SomeEnds(more)) => {
                Answer::ends([known, more].concat())
            }
            (Answer::Totals(known), Answer::Totals(other)) if other.id.time > known.id.time => Answer::Totals(other),
            (Answer::Lacking { earlier: known, .. }, Answer::Lacking { earlier, .. }) => {
                let earlier = known.into_iter().chain(earlier).max_by_key(|end| end.mark.count);
                Answer::Lacking { earlier, is_unsure }
            }
            (Answer::Lacking { .. }, answer) | (answer, _) => answer,
        };
        self.best = best.unsure_if(is_unsure);
    }

    fn asked(&self) -> Asked {
        Asked { depot: self.depot.clone(), ask: self.ask, client: self.client }
    }

    fn is_settled(&self) -> bool {
        settles(self.ask, &self.best)
    }
}

/// Whether no other holder could add to this answer.
fn settles(ask: Ask, answer: &Answer) -> bool {
    match (ask, answer) {
        (Ask::NewestTotals { by }, Answer::Totals(totals)) => totals.id.time >= by - RECENT_TOTALS,
        _ => matches!(answer, Answer::Records(_) | Answer::Totals(_)),
    }
}

impl Hub {
    /// The client hears the outcome in a later call.
    pub(super) fn search(&mut self, depot: String, ask: Ask, client: Client, tiers: RangeInclusive<Tier>) {
        let (searches, due_at) = (&mut self.fetching.searches, self.clock);
        searches.last_id += 1;
        let tiers = [Tier::Archive, Tier::Peers, Tier::Store].into_iter().filter(|tier| tiers.contains(tier)).collect();
        let (awaited, answered, best) = (Vec::new(), Vec::new(), Answer::NOTHING);
        let mut search = Search { depot, ask, client, tiers, awaited, due_at, best, answered, doubtful: None };
        let is_own = |it: &&LateAnswer| it.ask == ask && matches!(client, Client::Depot(conn, _) if conn == it.conn);
        for late in searches.late_answers.iter().filter(is_own) {
            search.add(late.answer.clone());
            search.answered.push(late.holder);
        }
        searches.running.insert(searches.last_id, search);
        searches.due.insert((due_at, searches.last_id));
    }

    pub(crate) fn search_own_store(&mut self, depot: String, ask: Ask, client: Client) {
        self.search(depot, ask, client, Tier::Store..=Tier::Store);
    }

    pub(crate) fn hear_holder(&mut self, id: SearchId, holder: Holder, answer: Answer) {
        // What is in its own store was checked as it came.
        let search = self.fetching.searches.running.get(&id).filter(|_| holder != Holder::Store);
        let is_doubtful = search.is_some_and(|it| !self.authorship(&it.depot).allows(it.ask, &answer));
        let searches = &mut self.fetching.searches;
        let asked = if holder == Holder::Archive {
            searches.in_archive.remove(&id)
        } else {
            searches.late.remove(&(id, holder))
        };
        let Some(search) = searches.running.get_mut(&id) else {
            if let Some(asked) = asked.filter(|asked| check_answer(asked.ask, &answer).is_ok()) {
                self.hear_late_answer(asked, holder, answer);
            }
            return;
        };
        match check_answer(search.ask, &answer) {
            Ok(()) if is_doubtful => search.doubtful = Some(answer),
            Ok(()) => search.add(answer),
            Err(why) => tracing::warn!(depot = search.depot, why, "passing over a copy"),
        }
        search.awaited.retain(|&other| other != holder);
        if search.is_settled() || search.awaited.is_empty() {
            searches.due.remove(&(std::mem::replace(&mut search.due_at, self.clock), id));
            searches.due.insert((self.clock, id));
        }
    }

    /// Its depot will ask again, and may never wait long enough for another read.
    fn hear_late_answer(&mut self, Asked { depot, ask, client }: Asked, holder: Holder, answer: Answer) {
        if !matches!(answer, Answer::Lacking { earlier: None, .. }) {
            self.tell_of_more_copies(Some(&depot));
        }
        if settles(ask, &answer) {
            self.fetching.depots.keep(self.clock, depot, ask, answer);
        } else if let Client::Depot(conn, _) = client
            && !matches!(answer, Answer::Lacking { .. })
        {
            let late_answers = &mut self.fetching.searches.late_answers;
            late_answers.retain(|it| (it.conn, it.holder) != (conn, holder) || it.ask != ask);
            late_answers.push_back(LateAnswer { conn, ask, holder, answer, came_at: self.clock });
        }
    }

    /// Returns when to call again.
    pub(super) fn tend_searches(&mut self) -> Mono {
        while self.fetching.searches.late_answers.pop_front_if(|it| self.clock - it.came_at > HOLE_AFTER).is_some() {}
        while let Some((_, id)) = self.fetching.searches.due.first().copied().filter(|due| due.0 <= self.clock) {
            self.fetching.searches.due.pop_first();
            let mut search = self.fetching.searches.running.remove(&id).expect("only a search that is running is due");
            // A depot that has to be sure asks each other hub itself.
            if search.awaited.iter().any(|holder| !matches!(holder, Holder::Peer(_))) {
                search.add(Answer::UNSURE);
            }
            let is_settled = search.is_settled();
            if !is_settled && matches!(search.client, Client::Depot(..)) {
                let disks = search.awaited.iter().filter(|&&holder| holder != Holder::Archive);
                self.fetching.searches.late.extend(disks.map(|&holder| ((id, holder), search.asked())));
            }
            let Some(tier) = search.tiers.pop().filter(|_| !is_settled) else {
                self.end_search(search);
                continue;
            };
            search.awaited = self.ask_tier(id, tier, &mut search);
            let patience = if tier == Tier::Archive { LONGEST_SEARCH - 2 * SEARCH_A_DISK } else { SEARCH_A_DISK };
            search.due_at = if search.awaited.is_empty() { self.clock } else { self.clock + patience };
            self.fetching.searches.due.insert((search.due_at, id));
            self.fetching.searches.running.insert(id, search);
        }
        self.fetching.searches.due.first().map_or(Mono::NEVER, |due| due.0)
    }

    /// Returns those who will answer.
    fn ask_tier(&mut self, id: SearchId, tier: Tier, search: &mut Search) -> Vec<Holder> {
        let (depot, ask) = (&*search.depot, search.ask);
        match tier {
            Tier::Store if search.answered.contains(&Holder::Store) => Vec::new(),
            Tier::Archive if search.answered.contains(&Holder::Archive) => Vec::new(),
            Tier::Store => {
                Vec::from_iter(self.fetch_from_store(None, id, depot, Origins::All, ask).then_some(Holder::Store))
            }
            Tier::Peers => {
                self.ask_peers(id, depot, ask).into_iter().filter(|peer| !search.answered.contains(peer)).collect()
            }
            Tier::Archive => {
                let asked = &mut self.fetching.searches.in_archive;
                let may_ask = ask != Ask::Ends { archived_after: None };
                let Some(archive) = self.archive.as_mut().filter(|_| may_ask) else { return Vec::new() };
                if asked.values().filter(|it| it.depot == depot).count() >= MOST_IN_ARCHIVE {
                    search.add(Answer::UNSURE);
                    return Vec::new();
                }
                asked.insert(id, search.asked());
                archive.requests.push(ArchiveRequest::Fetch { id, depot: depot.to_owned(), ask });
                vec![Holder::Archive]
            }
        }
    }

    fn end_search(&mut self, Search { depot, client, best, doubtful, .. }: Search) {
        match client {
            Client::Depot(conn, fetch) => {
                let answer = doubtful.filter(|_| matches!(best, Answer::Lacking { .. })).unwrap_or(best);
                self.fetching.depots.note_found(depot, conn, fetch, answer);
            }
            Client::Walk(id) => self.hear_step(id, best),
            Client::Totals => self.hear_own_totals(&depot, &best),
        }
    }
}
