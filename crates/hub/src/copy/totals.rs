//! Gets each depot's saved totals, for this hub's store, its watchers' and the archive.
//!
//! A rebuild starts from them, and with no archive it has nowhere else to start. So they are renewed at once when they lack a query or
//! a rule, or their key is revoked, before the log since them is too long to fetch, and at least daily. Within that, cost decides: about once an hour.

use std::collections::BTreeSet;

use tiertrack_protocol::authorship::signer_of;
use tiertrack_protocol::fetch::MOST_BETWEEN_TOTALS;
use tiertrack_protocol::message::HubToDepot;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::validate::{Fault, check_totals};
use tiertrack_protocol::{Conn, Cursor};
use tiertrack_query::{Base, Layout, Time, Version};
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
/// So do a quiet depot's. Each hour, they would be a third of its traffic.
const RECORDS_A_BYTE: u64 = 4;
/// But none wait for over a day, which is half of the log that a hub is sure to have.
const MOST_APART: i64 = 24;
/// They are due before their hour only after at least so many records.
const MANY_RECORDS: u64 = 4 << 20;
/// So a stolen key can put 90 MB a day in the archive in this way.
const MOST_BYTES_A_SECOND: u32 = 1000;
/// A hub holds so much of one depot's totals while they arrive, and so much more for each of its sensors.
const MOST_ARRIVING: (usize, usize) = (8 << 20, 4 << 10);
/// A depot answers within a report or two, unless its link is busy with records.
const ASK_AGAIN: Duration = Duration::from_secs(60);

/// What a hub knows of one depot's totals.
#[derive(Default)]
pub(super) struct Collecting {
    own: Own,
    /// The link and session that it last reported in.
    session: (Conn, u32),
    /// The log times between which it has reported to no other hub.
    visit: (Time, Time),
    /// Its terms when that began, for which the hubs before have totals.
    came_under: Terms,
    /// Of its layout: the version of the newest query or rule, and how many sensors it has.
    newest_born: Version,
    sensors: usize,
    asked_at: Option<Mono>,
    /// Whatever a depot says of its log, it gets to store no more often than this, and once for each step of its terms.
    not_before: Mono,
    asked_under: Terms,
    not_archived_before: Mono,
    arriving: Option<TotalsPart>,
    /// Its values have come to rest on log that hubs may have dropped, and the store has no totals that make up for that.
    are_needed: bool,
    /// The last that it sent were.
    are_too_large: bool,
}

/// The newest that this hub's store has.
#[derive(Clone, Copy, Default, PartialEq)]
enum Own {
    #[default]
    Unknown,
    Sought,
    None,
    /// The log began here at about this time, so the store has all of it.
    Begun(Time),
    /// The terms are `None` if they cannot be read. Last comes the serial of their key.
    Some(TotalsId, Option<Terms>, Option<u64>),
}

/// The newest query or rule that some totals have looked back for, and the newest whose past they have.
#[derive(Clone, Copy, Default, PartialEq)]
struct Terms {
    looked_back: Version,
    filled: Version,
}

impl Terms {
    fn of(cursor: Cursor) -> Terms {
        Terms { looked_back: cursor.looked_back(), filled: cursor.filling.filled.born }
    }

    fn include(self, other: Terms) -> bool {
        self.looked_back >= other.looked_back && self.filled >= other.filled
    }
}

impl Own {
    fn is_under(self, keys: &BTreeSet<u64>) -> bool {
        matches!(self, Own::Some(_, _, Some(serial)) if keys.contains(&serial))
    }

    /// A depot's totals begin with their format and their cursor, whose first fields every release has had.
    fn of(whole: &TotalsPart) -> Own {
        let saved = Base::from_bytes(&whole.bytes).and_then(|base| base.totals).unwrap_or_default();
        let head = postcard::from_bytes::<(u8, _)>(&saved).ok();
        let terms = |(time, version, looking_back, filling)| {
            Terms::of(Cursor { time, version, looking_back, filling, ..Cursor::START })
        };
        Own::Some(
            whole.id,
            head.map(|(_, cursor)| terms(cursor)),
            whole.clone().into_totals().as_ref().and_then(signer_of),
        )
    }
}

impl Collecting {
    /// A version that brings no query or rule changes nothing here.
    fn terms_at(&self, cursor: Cursor) -> Terms {
        Terms { looked_back: cursor.looked_back().min(self.newest_born), ..Terms::of(cursor) }
    }

    /// Those of the totals that a rebuild would start from. `None` if it needs none, or they are not known.
    fn saved_terms(&self) -> Option<Terms> {
        match self.own {
            Own::Some(_, terms, _) => terms,
            Own::None => Some(self.came_under),
            Own::Unknown | Own::Sought | Own::Begun(_) => None,
        }
    }

    /// Whether a rebuild at this cursor may need log from before those totals.
    fn is_outdated_at(&self, cursor: Cursor) -> bool {
        self.saved_terms().is_some_and(|terms| !terms.include(self.terms_at(cursor)))
    }

    fn ask(&mut self, clock: Mono) -> HubToDepot {
        self.asked_at = Some(clock);
        HubToDepot::WantTotals(self.arriving.as_ref().map(|part| (part.id, part.end())))
    }
}

impl super::Copying {
    /// Call when a session begins or is amended.
    pub(crate) fn note_layout(&mut self, depot: &str, layout: &Layout) {
        let Some(it) = self.totals.get_mut(depot) else { return };
        let queries = layout.measures.iter().flat_map(|measure| measure.feeds.first()).map(|feed| feed.born);
        it.newest_born = queries.chain(layout.monitors.iter().map(|monitor| monitor.terms.born)).max().unwrap_or(0);
        it.sensors = layout.sensors.len();
    }
}

impl Hub {
    /// Whether the copy would not do to rebuild the depot at this cursor, however many records it had. `copied_to` then waits.
    pub(super) fn needs_totals(&mut self, conn: Conn, cursor: Cursor) -> bool {
        let Some(it) = self.links.get(&conn).and_then(|link| self.copy.totals.get_mut(link.name())) else {
            return false;
        };
        let (filled, day) = (cursor.filling.filled, self.tuning.surely_copied());
        let lacks_past = it.saved_terms().is_some_and(|terms| terms.filled < filled.born);
        it.are_needed = lacks_past && (it.are_needed || filled.from < cursor.time.saturating_sub(day.as_millis()));
        it.are_needed
    }

    /// Call with each report's cursor. To ask at once at any hub but its `home` would make each failover cost a depot its totals.
    pub(super) fn collect_totals(&mut self, conn: Conn, cursor: Cursor, is_home: bool) {
        let (Some(link), every) = (self.links.get(&conn), PIECES_APART * self.tuning.archive_every) else { return };
        let (depot, session, mark) = (link.name(), (conn, link.session()), cursor.mark());
        let Some(it) = self.copy.totals.get_mut(depot) else { return };
        if it.session != session {
            (it.session, it.asked_at) = (session, None);
        }
        it.visit.1 = cursor.time;
        let last = match it.own {
            Own::Unknown => {
                it.own = Own::Sought;
                return self.search_own_store(depot.to_owned(), Ask::NewestTotals { by: cursor.time }, Client::Totals);
            }
            Own::Sought => return,
            Own::None => None,
            Own::Begun(time) => Some(TotalsId { time, ..TotalsId::default() }),
            Own::Some(id, ..) => Some(id),
        };
        let last = last.filter(|last| last.time <= cursor.time && cursor.broke_at.is_none_or(|at| at < last.time));
        if last.is_none() {
            it.own = Own::None;
        }
        let is_due = last.is_none_or(|last| is_due(last, cursor, every, link.is_quiet()));
        let (terms, is_outdated) = (it.terms_at(cursor), it.is_outdated_at(cursor) || it.own.is_under(&self.revoked));
        let is_free = (self.clock >= it.not_before || (is_outdated && terms != it.asked_under))
            && it.asked_at.is_none_or(|at| self.clock - at >= ASK_AGAIN);
        if is_free && mark.count > 0 && (is_outdated || (is_due && (is_home || cursor.time >= it.visit.0 + every))) {
            it.asked_under = if it.arriving.is_none() { terms } else { it.asked_under };
            let ask = it.ask(self.clock);
            self.send(conn, &ask);
        }
    }

    pub(crate) fn hear_offer_of_totals(&mut self, conn: Conn, born: Version) {
        let it = self.copy.totals.get_mut(self.links[&conn].name()).filter(|it| it.session.0 == conn);
        let Some(it) = it.filter(|it| born <= it.newest_born) else { return };
        let has_them = matches!(it.own, Own::Some(_, Some(terms), _) if terms.filled >= born);
        if has_them || it.are_too_large {
            return self.send(conn, &HubToDepot::TotalsTaken(born));
        }
        let is_free = self.clock >= it.not_before || born > it.asked_under.filled;
        if is_free && it.asked_at.is_none_or(|at| self.clock - at >= ASK_AGAIN) {
            it.asked_under.filled = born;
            let ask = it.ask(self.clock);
            self.send(conn, &ask);
        }
    }

    /// Call at the start of a session. A log that begins here needs none for its first hour.
    pub(super) fn expect_totals(&mut self, depot: &str, cursor: Cursor, layout: &Layout) {
        let start = self.root_time().filter(|_| cursor.mark().count == 0);
        let it = self.copy.totals.entry(depot.to_owned()).or_default();
        // Its first cursor is a little behind the root's time.
        it.own = start.map_or(it.own, |time| Own::Begun(time - self.tuning.archive_every - self.tuning.beat));
        if start.is_some() || cursor.time > it.visit.1 {
            (it.visit.0, it.came_under) = (start.unwrap_or(cursor.time), Terms::of(cursor));
        }
        self.copy.note_layout(depot, layout);
    }

    pub(crate) fn hear_own_totals(&mut self, depot: &str, answer: &Answer) {
        let own = if let Answer::Totals(totals) = answer { Own::of(totals) } else { Own::None };
        self.copy.totals.get_mut(depot).into_iter().for_each(|it| it.own = own);
    }

    /// Call when the store has lost something.
    pub(super) fn doubt_totals(&mut self) {
        self.copy.totals.values_mut().for_each(|it| it.own = Own::Unknown);
    }

    /// Call when it has taken a write. Those that it failed to keep are only then worth a depot's link again.
    pub(super) fn doubt_unkept_totals(&mut self) {
        for depot in std::mem::take(&mut self.copy.unkept_totals) {
            self.copy.totals.get_mut(&depot).into_iter().for_each(|it| it.own = Own::Unknown);
        }
    }

    pub(crate) fn hear_totals(&mut self, conn: Conn, part: TotalsPart) -> Result<(), Fault> {
        check_totals(&part)?;
        let depot = self.links[&conn].name().to_owned();
        let is_asked = |it: &&mut Collecting| it.asked_at.is_some() && it.session.0 == conn;
        let Some(it) = self.copy.totals.get_mut(&depot).filter(is_asked) else { return Ok(()) };
        it.are_too_large = part.id.size as usize > MOST_ARRIVING.0 + MOST_ARRIVING.1 * it.sensors;
        if it.are_too_large {
            tracing::warn!(depot, bytes = part.id.size, "its totals are too large to keep");
            return Ok(());
        } else if part.offset == 0 {
            it.arriving = Some(part);
        } else if !it.arriving.as_mut().is_some_and(|arriving| arriving.append(&part)) {
            return Ok(());
        }
        let Some(whole) = it.arriving.take_if(|arriving| arriving.is_last()) else {
            let ask = it.ask(self.clock);
            self.send(conn, &ask);
            return Ok(());
        };
        let period = |id: TotalsId| id.time / (ARCHIVED_APART * PIECES_APART * self.tuning.archive_every).as_millis();
        let is_for_archive = self.clock >= it.not_archived_before
            && !matches!(it.own, Own::Some(last, ..) if period(last) == period(whole.id) && !it.own.is_under(&self.revoked));
        (it.own, it.asked_at, it.not_before) = (Own::of(&whole), None, self.clock + ASK_AGAIN);
        if is_for_archive {
            it.not_archived_before = self.clock + Duration::from_secs((whole.id.size / MOST_BYTES_A_SECOND).into());
        }
        let totals = whole.into_totals().ok_or("its totals do not match their checksum")?;
        if !self.authorship(&depot).has_saved(&totals) {
            self.copy.totals.get_mut(&depot).into_iter().for_each(|it| it.own = Own::Unknown);
            return Err("it has not signed its totals");
        }
        self.push_totals(&depot, &totals);
        if let Some(archive) = self.archive.as_mut().filter(|_| is_for_archive) {
            archive.requests.push(ArchiveRequest::Totals { depot: depot.clone(), totals: totals.clone() });
        }
        let write = Write { depot: depot.clone(), origin: None, stretches: Vec::new(), totals: Some(totals) };
        self.copy.request(self.clock, Purpose::KeepTotals(depot), Request::Write(write));
        Ok(())
    }
}

/// Whether these are to be renewed at this cursor, though they have its queries. `every` is the hour.
fn is_due(last: TotalsId, cursor: Cursor, every: Duration, is_quiet: bool) -> bool {
    let (records, worth) = (cursor.mark().count.saturating_sub(last.mark.count), RECORDS_A_BYTE * u64::from(last.size));
    let is_cheap = (last.size <= SMALL && !is_quiet) || records >= worth;
    let apart = if is_cheap { every } else { MOST_APART * every };
    cursor.time >= last.time + apart || records >= worth.clamp(MANY_RECORDS, MOST_BETWEEN_TOTALS)
}

#[cfg(test)]
mod tests {
    use tiertrack_query::Mark;
    use tiertrack_records::fetch::Totals;

    use super::*;

    #[test]
    fn totals_of_any_size_are_due_before_the_log_since_them_is_too_old_or_too_long() {
        let hour = Duration::from_secs(3600);
        for size in [0, SMALL, SMALL + 1, 1 << 20, Totals::MOST_BYTES as u32] {
            let is_due_at = |time, count| {
                let cursor = Cursor { time, mark: Some(Mark { count, boot: 1 }), ..Cursor::START };
                [false, true].map(|is_quiet| is_due(TotalsId { size, ..TotalsId::default() }, cursor, hour, is_quiet))
            };
            assert_eq!(is_due_at(3_000_000, 1_000_000), [false; 2]);
            assert_eq!(is_due_at(super::super::SEED / 2, 1), [true; 2]);
            assert_eq!(is_due_at(1, MOST_BETWEEN_TOTALS), [true; 2]);
        }
    }
}
