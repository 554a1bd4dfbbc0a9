//! What the daemon needs for the choices that it makes before intake: a way to the roots' [claims](tiertrack_protocol::claims), and
//! what is known of a sensor's times.

use std::io;

use tiertrack_protocol::Now;
use tiertrack_protocol::claims::Claims;
use tiertrack_protocol::relay::{Body, Relayed};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::READING_AHEAD;
use tiertrack_query::{Found, Log, Time, Version};

use crate::intake::Item;
use crate::{Depot, IntakeError, Origin, Receipt};

impl<L: Log> Depot<L> {
    pub fn can_ask_roots(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.has_reported || self.closes_on_kept())
    }

    /// Logs readings that were acknowledged before the depot heard of their sensors. Like the others in their messages, they are
    /// from before any relabel that it has heard of since.
    pub fn ingest_kept<'a>(
        &mut self,
        now: Now,
        batch: impl IntoIterator<Item = Item<'a>>,
    ) -> Result<Receipt, IntakeError> {
        self.follow_cuts(now);
        self.check_ready()?;
        let first_number = |item: &Item| {
            let last = self.numbering.all_of_name(item.as_ref().ok()?.sensor).last()?;
            Some(self.numbering.relabels.stay(last)[0])
        };
        let items = Vec::from_iter(batch);
        // One that has no number is rejected before that is looked at.
        let numbers = Vec::from_iter(items.iter().map(|item| first_number(item).unwrap_or(0)));
        let (draft, receipt) = self.judge_batch(now, Origin::Broker, (&items, &numbers), true)?;
        self.log_draft(now, None, draft, receipt)
    }

    /// Sends the roots a message, and returns its id. Nobody repeats it.
    pub fn ask_roots(&mut self, mono: Mono, body: Body) -> u64 {
        let id = self.next_relay_id();
        self.send_relayed(mono, Relayed { peer: 0, id, body });
        id
    }

    /// The last reply to a message about claims, with its id.
    pub fn take_claims(&mut self) -> Option<(u64, Claims)> {
        self.heard_claims.take()
    }

    /// When a version of the fleet was applied, if that is the last that the roots were asked with [`Body::WantApplied`].
    pub fn applied_at(&self, fleet: Version) -> Option<Time> {
        self.heard_applied.filter(|it| it.0 == fleet).map(|it| it.1)
    }

    /// A later reading is rejected. That is further ahead while the depot's own clock may be slow.
    pub fn takes_readings_to(&self, now: Now) -> Time {
        self.clock.doubtful(now).end + READING_AHEAD
    }

    /// The values that are pending under a name, in each millisecond from `time` until one has none.
    pub fn pending_from(&mut self, name: &str, time: Time) -> io::Result<Vec<i64>> {
        self.follow_pending()?;
        Ok((time..).map_while(|time| self.pending_value(name, time)).collect())
    }

    /// When the reading with this name and time was logged, if this disk has it.
    pub fn logged_at(&self, name: &str, time: Time) -> io::Result<Option<Time>> {
        Ok(match self.log.find(self.numbering.all_of_name(name), time)? {
            Found::There(reading) => Some(reading.logged_at),
            Found::Lacks(_) | Found::Absent => None,
        })
    }
}
