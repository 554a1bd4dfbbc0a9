//! The first entry of the catalog's history: from a fleet folder, from a migrated state, or from the roots that there were before.

use tiertrack_protocol::history::{Act, Beginning, Entry};
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::{Role, Token, TokenHash, Tuning};
use tiertrack_query::{Catalog, HubId, Time};

use super::State;
use super::gathering::Gathering;
use super::history::HistoryRecord;
use crate::Change;

const FOUNDER: &str = "admin";

impl State {
    pub(super) fn found(&mut self, mut catalog: Catalog, tuning: Tuning, admin: TokenHash, time: Time) {
        if self.is_founded() {
            return;
        }
        (self.tuning, self.restore_id) = (tuning, time as u64);
        catalog.enter_branch(self.restore_id, 0);
        self.access.add_token(FOUNDER.to_owned(), Token { hash: admin, role: Role::Admin }, time);
        self.begin_with(catalog, time);
        self.keep_rule_numbers();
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
            tokens: self.tokens().map(|(name, it)| (name.to_owned(), it.token.clone(), it.created_at)).collect(),
            revocations: self.revocations(),
            numbered: (self.excursions.numbered_to, (*self.excursions.rule_numbers).clone()),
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
            ticks: old.ticks,
            now: old.now,
            leader: old.leader,
            ticked_at: old.ticked_at,
            restore_id: !old.restore_id,
            horizon: old.horizon,
            ended_to: old.ended_to,
            tuning: old.tuning,
            clock: old.clock,
            history: history.into(),
            gathering: Gathering::after_restore(),
            applied: std::mem::take(&mut old.applied),
            roots: std::mem::take(&mut old.roots),
            ..State::default()
        };
        self.gathering.abandoned = Some(old.history.own.head().first);
        let Beginning { catalog, fleets, tokens, revocations, numbered } = *beginning;
        tokens.into_iter().for_each(|(name, token, time)| self.access.add_token(name, token, time));
        self.recall_joins(&revocations.joins);
        self.access.revoke(revocations);
        self.timeline.fleets = fleets;
        (self.excursions.numbered_to, self.excursions.rule_numbers) = (numbered.0, numbered.1.into());
        let time = old.founded_at.unwrap_or(first.time);
        self.begin_with(catalog, time);
        self.mark_cursors_restored(0);
        if let Some(founder) = old.access.tokens().get(FOUNDER).filter(|it| self.authorize(&it.token.hash).is_none()) {
            let change = Change::CreateToken { name: format!("founded-{time}"), token: founder.token.clone() };
            self.change_at_once("founding".to_owned(), time, change);
        }
    }
}
