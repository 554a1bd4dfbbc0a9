//! Finds a lost disk that restored roots cannot see, from what hubs [remember](tiertrack_protocol::Reported).
//!
//! If a mark was reported after the roots' backup and is not in this log, then this disk is an image, and it **parted** from
//! the true one where some boot ended. The roots are told of the log up to there, and then that the rest is lost, just as for
//! a reset that they have forgotten. Nothing counts differently for it, since this disk has all that these roots have covered.
//! If the hub that knows comes only after they have been told of more, the reset is late, and the lost disk's time is listed as lost.
//!
//! A memory cannot grow stale. It is passed over if the roots' backup is the newer, or the disk has been settled since, or the
//! roots have had a reset after the parting. And a disk that was never lost has every mark that was reported from it.

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;

use tiertrack_query::{Log, Mark, Time, is_gone};
use tiertrack_series::Ranges;

use super::Depot;
use super::settlement::{MOST_BOOTS, Search, Settlement};
use tiertrack_protocol::message::Welcome;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::RECALL_WAIT;
use tiertrack_protocol::{Conn, Cursor, LostRange, Reported, ReportedMark};

#[derive(Default)]
pub(super) struct Recall {
    by_hub: BTreeMap<String, Reported>,
    /// The restore id of the roots that all of that has been looked into for.
    judged_for: Option<u64>,
    was_welcomed: bool,
}

impl Recall {
    fn marks(&self) -> impl Iterator<Item = &ReportedMark> {
        self.by_hub.values().flat_map(|reported| &reported.0)
    }

    /// The time of the first cursor that is remembered to have had a reading.
    pub fn had_read_by(&self) -> Option<Time> {
        self.marks().filter(|known| known.mark.count > 0).map(|known| known.seen_at).min()
    }

    /// What the archive has of the log that `cursor` is a place in, though restored roots may not know it.
    pub fn archived(&self, cursor: Cursor) -> Ranges {
        let is_its_own = |known: &&ReportedMark| {
            known.floor == cursor.floor
                && cursor.mark.is_some_and(|mark| known.mark.boot == mark.boot && known.mark.count >= mark.count)
        };
        let end = cursor.after_loss().time;
        self.marks().filter(is_its_own).map(|known| (known.archived.0, known.archived.1.min(end))).collect()
    }
}

impl<L: Log> Depot<L> {
    pub(super) fn hear_reported(&mut self, conn: Conn, reported: Reported) -> io::Result<()> {
        self.recall.by_hub.extend(self.parents.hub_at(conn).map(|hub| (hub.to_owned(), reported)));
        self.recall.judged_for = None;
        let Some(cursor) = self.session.as_ref().map(|session| session.cursor) else { return Ok(()) };
        if self.find_partings(cursor)? { self.save_history() } else { Ok(()) }
    }

    /// Call with each welcome, before the note is changed. A disk that no roots have seen since it started may be an image,
    /// and the hub that knows may not be the one that welcomes it.
    pub(super) fn ask_other_hubs(&mut self, mono: Mono, welcome: &Welcome) {
        let is_restored = self.note.as_ref().is_some_and(|note| note.restore_id != welcome.restore_id);
        if !std::mem::replace(&mut self.recall.was_welcomed, true) && is_restored {
            self.parents.canvass(mono, mono + RECALL_WAIT, &mut self.out);
        }
    }

    /// Returns whether it found any, which are then in the history.
    pub(super) fn find_partings(&mut self, cursor: Cursor) -> io::Result<bool> {
        let Some((restore_id, from)) = self.history.restored().filter(|it| self.recall.judged_for != Some(it.0)) else {
            return Ok(false);
        };
        let mut has_found = false;
        for known in self.recall.marks().filter(|known| known.restore_id != restore_id && known.seen_at > from) {
            if self.history.accounts_for(known) {
                continue;
            }
            let parting = match self.parting(known, from) {
                Err(error) if is_gone(&error) => None,
                outcome => outcome?,
            };
            // A new disk under new roots is a new depot.
            if let Some(time) = parting.filter(|&time| time.max(from) >= 0) {
                if let Some((first, last)) = self.covered_in_vain(cursor, (time.max(from), known.seen_at)) {
                    // The lost disk has a mark for each of its boots.
                    let (floor, range) = self.history.late_parting.get_or_insert((cursor.floor, (first, last)));
                    if (*floor, range.0) == (cursor.floor, first) {
                        range.1 = range.1.max(last);
                    }
                }
                let time = self.history.settlement(cursor.floor).map_or(time, |it| it.counted_at(time)).max(from);
                tracing::warn!(
                    after = time,
                    "this disk lacks readings that were reported before the roots were restored"
                );
                self.history.add_parting(known.mark.boot, time);
                has_found = true;
            }
        }
        self.recall.judged_for = Some(restore_id);
        Ok(has_found)
    }

    /// The log time after a parting that `cursor` has passed, as far as the lost disk is known to have had it and this one has nothing.
    fn covered_in_vain(&self, cursor: Cursor, (parting, mut to): (Time, Time)) -> Option<LostRange> {
        let settled_to = self.history.settlement(cursor.floor).map_or(cursor.floor.logged_at, Settlement::end);
        (settled_to <= parting && parting < cursor.time.min(to)).then_some(())?;
        let searched = self.log.replay(parting, to, &mut |logged_at, _| {
            to = logged_at - 1;
            ControlFlow::Break(())
        });
        (searched.is_ok() && parting < to).then_some((parting + 1, to))
    }

    /// If this log lacks a mark, the last log time of what it shares with the one that had it. The roots have it up to `from`.
    fn parting(&self, known: &ReportedMark, from: Time) -> io::Result<Option<Time>> {
        let search = Search { log: &self.log, gaps: self.log.gaps() };
        if known.mark.count == 0 || search.near(known.seen_at)?.1.mark == known.mark {
            return Ok(None);
        }
        let (ends, covered) = (boot_ends(&search)?, search.near(from)?.1.mark);
        let is_known = |boot| self.recall.marks().any(|it| it.mark.boot == boot && it.seen_at <= known.seen_at);
        let own = ends.iter().find(|end| end.0.boot == known.mark.boot);
        let shared = own.or(ends.iter().find(|end| end.0.boot == covered.boot || is_known(end.0.boot)));
        let (mark, time) = shared.copied().unwrap_or((covered, from));
        let is_damaged =
            search.gaps.iter().chain(&self.log.cut_ends()).any(|it| it.to > time && it.after < known.seen_at);
        let may_be_unseen = own.is_none() && (ends.len() == MOST_BOOTS || !search.gaps.is_empty());
        let is_whole = mark.boot == self.boot
            || (shared.is_none() && ends.len() == MOST_BOOTS)
            || (mark.count >= known.mark.count && (own.is_some() || may_be_unseen));
        // Damage is listed for itself. And if these roots cover what came after the parting, they were backed up after it.
        Ok(Some(time).filter(|_| !is_whole && !is_damaged && mark.count >= covered.count))
    }
}

/// The last mark of each of a log's latest boots, with its log time, newest first.
fn boot_ends(search: &Search) -> io::Result<Vec<(Mark, Time)>> {
    let (mut ends, mut end) = (Vec::<(Mark, Time)>::new(), search.log.last_time().unwrap_or(-1));
    while ends.len() < MOST_BOOTS {
        let mark = search.near(end)?.1.mark;
        if mark.count == 0 || ends.last().is_some_and(|later| later.0 == mark) {
            break;
        }
        ends.push((mark, search.first(0, end, |tip| tip.mark.count >= mark.count)?));
        end = search.first(0, end, |tip| tip.mark.boot == mark.boot)? - 1;
    }
    Ok(ends)
}
