//! Gets each depot's saved totals about once an hour, for this hub's store, its watchers' and the archive.
//!
//! They only shorten a rebuild, so nothing waits for them. Any that are lost on the way are replaced by the next.

use tiertrack_protocol::message::HubToDepot;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::validate::{Fault, check_totals};
use tiertrack_protocol::{Conn, Cursor};
use tiertrack_query::Time;
use tiertrack_records::fetch::{Answer, Ask, TotalsId, TotalsPart};
use tiertrack_store::{Request, Write};

use super::Purpose;
use crate::fetch::Client;
use crate::{ArchiveRequest, Hub};

/// They are due after so many of the archive's pieces, which is an hour.
const PIECES_APART: i64 = 60;
/// The archive gets one in so many, since each is an object of its own.
const ARCHIVED_APART: i64 = 6;
/// Those of 40 sensors are smaller than this, and cost their link under 2 B/s.
const SMALL: u32 = 16 << 10;
/// Larger ones wait for so many records for each of their bytes, so that they cost less than the log which they stand for.
const RECORDS_A_BYTE: u64 = 4;
/// So do a quiet depot's, for up to a day. Each hour, they would be a third of its traffic.
const QUIET_APART: i64 = 24;
/// So a stolen key can put 90 MB a day in the archive in this way.
const MOST_BYTES_A_SECOND: u32 = 1000;
/// A depot answers at its next cursor that the root confirms, unless its link is busy with records.
const ASK_AGAIN: Duration = Duration::from_secs(60);

/// What a hub knows of one depot's totals.
#[derive(Default)]
pub(super) struct Collecting {
    own: Own,
    /// The link and session that it last reported in, and the log time at which that began.
    session: ((Conn, u32), Time),
    asked_at: Option<Mono>,
    /// Whatever a depot says of its log, it gets to store no more often than this.
    not_before: Mono,
    arriving: Option<TotalsPart>,
}

/// The newest that this hub's store has.
#[derive(Clone, Copy, Default, PartialEq)]
enum Own {
    #[default]
    Unknown,
    Sought,
    Known(Option<TotalsId>),
}

impl Hub {
    /// Call with each report's cursor. To ask at once at any hub but its `home` would make each failover cost a depot its totals.
    pub(super) fn collect_totals(&mut self, conn: Conn, cursor: Cursor, is_home: bool) {
        let (Some(link), every) = (self.links.get(&conn), PIECES_APART * self.tuning.archive_every) else { return };
        let (depot, session, mark) = (link.name(), (conn, link.session()), cursor.mark());
        let Some(it) = self.copy.totals.get_mut(depot) else { return };
        if it.session.0 != session {
            (it.session, it.asked_at) = ((session, cursor.time), None);
        }
        let is_due = match it.own {
            Own::Unknown => {
                it.own = Own::Sought;
                return self.search_own_store(depot.to_owned(), Ask::NewestTotals { by: cursor.time }, Client::Totals);
            }
            Own::Sought => false,
            Own::Known(Some(last)) if last.time <= cursor.time && cursor.broke_at.is_none_or(|at| at < last.time) => {
                let records = mark.count.saturating_sub(last.mark.count);
                let is_cheap =
                    last.size <= SMALL && (!link.is_quiet() || cursor.time >= last.time + QUIET_APART * every);
                cursor.time >= last.time + every && (is_cheap || records >= RECORDS_A_BYTE * u64::from(last.size))
            }
            Own::Known(_) => {
                it.own = Own::Known(None);
                true
            }
        };
        let is_free = self.clock >= it.not_before && it.asked_at.is_none_or(|at| self.clock - at >= ASK_AGAIN);
        if is_due && is_free && mark.count > 0 && (is_home || cursor.time >= it.session.1 + every) {
            it.asked_at = Some(self.clock);
            let rest = it.arriving.as_ref().map(|part| (part.id, part.end()));
            self.send(conn, &HubToDepot::WantTotals(rest));
        }
    }

    /// Call at the start of a session. A log that begins here needs none for its first hour.
    pub(super) fn expect_totals(&mut self, depot: &str, cursor: Cursor) {
        let start = self.root_time().filter(|_| cursor.mark().count == 0);
        let it = self.copy.totals.entry(depot.to_owned()).or_default();
        // Its first cursor is a little behind the root's time.
        let begun = |time: Time| {
            Own::Known(Some(TotalsId {
                time: time - self.tuning.archive_every - self.tuning.beat,
                ..TotalsId::default()
            }))
        };
        it.own = start.map_or(it.own, begun);
    }

    pub(crate) fn hear_own_totals(&mut self, depot: &str, answer: &Answer) {
        let id = if let Answer::Totals(totals) = answer { Some(totals.id) } else { None };
        self.copy.totals.get_mut(depot).into_iter().for_each(|it| it.own = Own::Known(id));
    }

    /// Call when the store has lost something.
    pub(super) fn doubt_totals(&mut self) {
        self.copy.totals.values_mut().for_each(|it| it.own = Own::Unknown);
    }

    pub(crate) fn hear_totals(&mut self, conn: Conn, part: TotalsPart) -> Result<(), Fault> {
        check_totals(&part)?;
        let depot = self.links[&conn].name().to_owned();
        let is_asked = |it: &&mut Collecting| it.asked_at.is_some() && it.session.0.0 == conn;
        let Some(it) = self.copy.totals.get_mut(&depot).filter(is_asked) else { return Ok(()) };
        if part.offset == 0 {
            it.arriving = Some(part);
        } else if !it.arriving.as_mut().is_some_and(|arriving| arriving.append(&part)) {
            return Ok(());
        }
        let Some(whole) = it.arriving.take_if(|arriving| arriving.is_last()) else {
            it.asked_at = Some(self.clock);
            let rest = it.arriving.as_ref().map(|part| (part.id, part.end()));
            self.send(conn, &HubToDepot::WantTotals(rest));
            return Ok(());
        };
        let period = |id: TotalsId| id.time / (ARCHIVED_APART * PIECES_APART * self.tuning.archive_every).as_millis();
        let is_for_archive =
            !matches!(it.own, Own::Known(Some(last)) if last.size > 0 && period(last) == period(whole.id));
        (it.own, it.asked_at) = (Own::Known(Some(whole.id)), None);
        it.not_before = self.clock + ASK_AGAIN.max(Duration::from_secs((whole.id.size / MOST_BYTES_A_SECOND).into()));
        let totals = whole.into_totals().ok_or("its totals do not match their checksum")?;
        self.push_totals(&depot, &totals);
        if let Some(archive) = self.archive.as_mut().filter(|_| is_for_archive) {
            archive.requests.push(ArchiveRequest::Totals { depot: depot.clone(), totals: totals.clone() });
        }
        let write = Write { depot, origin: None, stretches: Vec::new(), totals: Some(totals) };
        self.copy.request(self.clock, Purpose::KeepTotals, Request::Write(write));
        Ok(())
    }
}
