//! Takes an [amendment](tiertrack_protocol::amendment). That is to be welcomed at the session's own last cursor, with no opening to send.
//!
//! It never waits for a fresh warrant or for a fetch. If it would have to, the depot asks for a real welcome.

use std::io;
use std::sync::Arc;

use tiertrack_protocol::amendment::Amend;
use tiertrack_protocol::message::DepotToHub;
use tiertrack_protocol::{Conn, Now};
use tiertrack_query::{Log, is_gone};

use super::Depot;

impl<L: Log> Depot<L> {
    pub(super) fn amend(&mut self, now: Now, conn: Conn, amend: Amend) -> io::Result<()> {
        // A session that has just ended is followed by a welcome, which has the new config.
        if self.session.as_ref().is_none_or(|session| session.conn != conn) {
            return Ok(());
        }
        match self.try_to_amend(now, amend) {
            Ok(true) => self.parents.send(now.mono, conn, DepotToHub::Amended, &mut self.out),
            Err(error) if !is_gone(&error) => return Err(error),
            _ => self.end_session(now.mono),
        }
        Ok(())
    }

    /// Returns whether the session goes on.
    fn try_to_amend(&mut self, now: Now, Amend { amendment, loan, warrant }: Amend) -> io::Result<bool> {
        let (Some(session), Some(old)) = (&self.session, self.config().cloned()) else { return Ok(false) };
        let (cursor, restore_id) = (session.cursor, self.restore_id());
        // The pieces of a backlog have measures' numbers in them.
        let is_able = amendment.suits_a_session() && !session.is_uploading() && session.has_periods_of(&self.numbering);
        let config = is_able.then(|| amendment.apply(&old)).flatten().filter(|config| config.layout.is_sound());
        let Some((config, Some(warrant))) =
            config.and_then(|config| self.vouched_for(config.into(), restore_id, warrant.as_deref(), None))
        else {
            return Ok(false);
        };
        let config = self.with_known_branches(config);
        self.take_terms(now.mono, Some(&warrant));
        if self.is_news_to_the_log(&config.layout) {
            self.seal_old_fleet(now, Some((cursor, &config.layout)));
        }
        let is_same_layout = Arc::ptr_eq(&config.layout, &old.layout);
        let numbering = if is_same_layout { self.numbering.clone() } else { self.numbering_for(now, &config.layout)? };
        let is_new_fleet = config.layout.fleet != old.layout.fleet;
        self.fetcher.revoked = config.revoked.clone();
        self.save_note(config, numbering, restore_id)?;
        self.offer_any_branches(now.mono);
        if self.session.is_some() && !is_same_layout {
            self.log_heard_if_possible()?;
            let (numbering, evaluator) = (self.numbering.clone(), self.evaluator_at(cursor, &self.numbering)?);
            self.session.as_mut().expect("it was there a moment ago").amend(numbering, evaluator);
            if is_new_fleet {
                self.send_legend(now.mono);
            }
        }
        Ok(self.session.as_mut().map(|session| session.borrow(loan, &[])).is_some())
    }
}
