//! Whether the roots stand behind a welcome, or behind word of a retirement.
//!
//! Either is saved, and outlasts the hub that brought it. So is the time of a welcome's cursor, since a log never goes back.

use std::sync::Arc;

use tiertrack_protocol::message::{HubToDepot, Need, Welcome};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::warrant::{Terms, Warrant, Word};
use tiertrack_protocol::{Conn, DepotConfig, Now};
use tiertrack_query::Log;

use crate::Depot;

/// A warrant that has just been asked for, and whose signature has been checked.
#[derive(Clone, Copy)]
pub(crate) struct Fresh<'a> {
    pub warrant: &'a Arc<Warrant>,
    /// It was asked for after the depot took its config. So it is the later of the two, whatever their editions say.
    pub is_newest: bool,
}

impl<L: Log> Depot<L> {
    /// If it is, it is left with no warrant but one that holds, and with no time that is not believed.
    pub(super) fn is_warranted(&self, now: Now, conn: Conn, message: &mut HubToDepot, fresh: Option<Fresh>) -> bool {
        match message {
            HubToDepot::Welcome(welcome) => self.is_welcome_warranted(now, conn, welcome, fresh),
            HubToDepot::Retired(_, warrant) => {
                let found = self.current_warrants(warrant, fresh, true).find(|it| it.terms.is_retired).cloned();
                found.map(|found| *warrant = Some(found)).is_some()
            }
            _ => true,
        }
    }

    fn is_welcome_warranted(&self, now: Now, conn: Conn, welcome: &mut Welcome, fresh: Option<Fresh>) -> bool {
        let own = self.config();
        let sent = welcome.config.as_ref().or(self.parents.last_config(conn)).filter(|it| it.digest == welcome.digest);
        let Some(config) = sent.or(own.filter(|it| it.digest == welcome.digest)).cloned() else {
            return true; // It will only ask for the config.
        };
        let Some((config, warrant)) = self.vouched_for(config, welcome.restore_id, welcome.warrant.as_deref(), fresh)
        else {
            return false;
        };
        let covered = warrant.iter().chain(fresh.map(|it| it.warrant)).map(|it| it.terms.covered_to);
        let logged_to = self.sealed.max(self.log.last_time().unwrap_or(-1)).max(self.clock.at(now));
        let reached = covered.fold(logged_to.max(self.trust.time.latest(now.mono)), Ord::max);
        let believes_time = self.believes_time(now.mono, conn, &welcome.heartbeat);
        if welcome.cursor.time > reached || !believes_time && fresh.is_none() {
            return false;
        }
        welcome.heartbeat.wall_offset.take_if(|_| !believes_time);
        (welcome.warrant, welcome.config) = (warrant, sent.and(Some(config)));
        true
    }

    /// The config to take for one that has come with the `given` warrant, and the warrant that holds. The depot's own needs none.
    pub(crate) fn vouched_for(
        &self,
        mut config: Arc<DepotConfig>,
        restore_id: u64,
        given: Option<&Warrant>,
        fresh: Option<Fresh>,
    ) -> Option<(Arc<DepotConfig>, Option<Arc<Warrant>>)> {
        let (own, hash) = (self.config(), config.content_hash());
        let same =
            own.filter(|own| Arc::ptr_eq(own, &config) || own.digest == config.digest && own.content_hash() == hash);
        let given = given.map(|it| it.clone().with_config(Some(hash)).into());
        let current = self.current_warrants(&given, fresh, same.is_some() || config.is_retired());
        let warrant = current.filter(|it| (it.terms.config, it.terms.restore_id) == (Some(hash), restore_id)).last();
        match (warrant, same.filter(|_| self.restore_id() == restore_id)) {
            (None, None) => return None,
            (None, Some(own)) => config = own.clone(),
            // A depot keeps its own branches for as long as it is sent no config.
            (Some(_), _) if own.is_some_and(|own| Arc::ptr_eq(own, &config)) => {}
            (Some(warrant), _) if warrant.terms.branches == config.layout.branches => {}
            (Some(warrant), _) => {
                Arc::make_mut(&mut Arc::make_mut(&mut config).layout).branches.clone_from(&warrant.terms.branches)
            }
        }
        Some((config, warrant.cloned()))
    }

    /// Of the one that came with a message and any fresh one, those that are known to be no older than the depot's config.
    /// Within one edition a retired depot loses and regains its tokens, so a tie will do only for what `gives_nothing`.
    fn current_warrants<'a>(
        &self,
        given: &'a Option<Arc<Warrant>>,
        fresh: Option<Fresh<'a>>,
        gives_nothing: bool,
    ) -> impl Iterator<Item = &'a Arc<Warrant>> + use<'a, L> {
        let follows = |&Terms { restore_id, edition, nonce, .. }: &Terms| {
            let own = self.trust.edition;
            match &self.note {
                None => nonce == Some(self.trust.process.into()),
                Some(_) if restore_id != self.restore_id() => edition.time > own.time,
                Some(_) if edition.changes == own.changes => gives_nothing,
                Some(_) => edition.changes > own.changes && edition.time >= own.time,
            }
        };
        let is_signed = |it: &Warrant| self.is_from_a_root(Word::Warrant(&it.terms), &it.signature);
        let given = given.as_ref().filter(|it| follows(&it.terms) && is_signed(it));
        given.into_iter().chain(fresh.filter(|it| it.is_newest || follows(&it.warrant.terms)).map(|it| it.warrant))
    }

    /// Call before saving what a screened message has brought. The note is not written again for a mere later time.
    pub(crate) fn note_edition(&mut self, warrant: Option<&Warrant>) {
        let is_news =
            |it: &&Terms| (it.restore_id, it.edition.changes) != (self.restore_id(), self.trust.edition.changes);
        if let Some(terms) = warrant.map(|it| &it.terms).filter(is_news) {
            self.trust.edition = terms.edition;
        }
    }

    /// The hub may only be behind, and has by now been told what it lacked.
    pub(super) fn turn_down(&mut self, mono: Mono, conn: Conn, message: &HubToDepot) {
        let HubToDepot::Welcome(welcome) = message else {
            return self.close_faulty(mono, conn, "it says that this depot is retired, and the roots do not");
        };
        tracing::warn!(hub = self.parents.hub_at(conn), "the roots do not vouch for a welcome's config or cursor");
        self.parents.config(conn, welcome);
        let need = match self.parents.active() == Some(conn) {
            true => Need::Seeking(self.digest()),
            false => self.parents.need(mono, self.digest()),
        };
        self.parents.ping(mono, conn, need, &mut self.out);
    }
}
