//! The end of a stay at the depot that its sensor has left.
//!
//! A depot that hears of a move late may have logged readings that are dated after it. The root has covered none of those. So the
//! depot rebases just before the first, and intake keeps them as pending this time. A covered log then never holds a reading that does
//! not count, and nothing that reads a log has to know of moves. All before that stays as it is, since earlier roots may have counted it.
//!
//! After a restore, a release that had been covered may be in another disk's log. The depot rebases onto that, as it would have without
//! the restore. If nobody has it, the depot releases before their first reading past the cursor, so that all are passed on and checked.
//! So it does where the root has imposed a release, while the depot was retired and away.

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;

use tiertrack_protocol::message::Welcome;
use tiertrack_protocol::pending::Wait;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{REDIAL_EVERY, RELEASE_WAIT};
use tiertrack_protocol::{CoveredRelease, Cursor, Now};
use tiertrack_query::{Log, Record, SensorNo, Time, Version};

use super::stays_of;
use crate::Depot;
use crate::rebase::{Rebuilding, Switch};

#[derive(Default)]
pub struct Releasing {
    /// If it has a broker: that has no more messages from before the depot heard of this version.
    queue_taken: Option<Version>,
    /// When it stops waiting for the broker, for the stays that had ended by each version.
    until: BTreeMap<Version, Mono>,
    /// It is done with its broker for the stays that had ended by this version, though their release may wait for checks.
    pub(super) drained: Version,
    /// After a failure.
    retry_at: Mono,
    /// It has sought this one's log. If that was not found, or had to be left again, another try would end the same way.
    sought: Option<CoveredRelease>,
}

impl Releasing {
    pub(super) fn has_broker(&self) -> bool {
        self.queue_taken.is_some()
    }
}

impl<L: Log> Depot<L> {
    /// Call if it has a broker: with zero at the start, and then whenever it has taken all that was queued when it heard of a fleet.
    /// Call again with the same at each sign that the queue goes on, and it waits for the broker afresh.
    pub fn note_queue_taken(&mut self, fleet: Version) {
        (self.releasing.queue_taken, self.releasing.until) = (Some(fleet), BTreeMap::new());
    }

    /// Returns when to call again.
    pub(super) fn release_if_due(&mut self, now: Now) -> Mono {
        let Some(version) = self.last_unreleased(Version::MAX) else {
            self.releasing.until.clear();
            return Mono::NEVER;
        };
        let Releasing { queue_taken, until, .. } = &mut self.releasing;
        until.entry(version).or_insert(now.mono + RELEASE_WAIT);
        let waited_for = until.iter().filter(|it| *it.1 <= now.mono).map(|it| *it.0).max();
        let next_at = until.values().copied().find(|&at| now.mono < at).unwrap_or(Mono::NEVER);
        let done_to = queue_taken.map_or(version, |fleet| fleet.max(waited_for.unwrap_or(0)));
        let Some(version) = self.last_unreleased(done_to.saturating_add(1)) else { return next_at };
        if self.releasing.has_broker() && self.dates_for_a_leaver(now) {
            return now.mono + REDIAL_EVERY;
        }
        if now.mono >= self.releasing.retry_at && self.session.is_some() && self.check_can_settle().is_ok() {
            self.releasing.drained = version;
            match self.release_what_is_checked(now, version) {
                Ok(true) => return now.mono,
                Ok(false) => {}
                Err(error) => {
                    self.note_failure(&error, "cannot release the sensors that have moved away");
                    self.releasing.retry_at = now.mono + 2 * REDIAL_EVERY;
                }
            }
        }
        now.mono + REDIAL_EVERY
    }

    /// The last version before this one that ended a stay which has yet to be released.
    fn last_unreleased(&self, before: Version) -> Option<Version> {
        let versions = self.numbering.layout.departures().map(|it| it.version);
        versions.filter(|&it| self.log.tip().facts.released < it && it < before).max()
    }

    /// Releases the stays that ended by this version, and before any whose own readings are being checked. Returns whether there were any.
    fn release_what_is_checked(&mut self, now: Now, by: Version) -> io::Result<bool> {
        self.follow_pending()?;
        let checked = self.all_waits(now).filter(|it| it.1 == Wait::MovedHere);
        let ends = checked.filter_map(|(no, _, times)| self.stay_that_checks(no, &times)?.1.left.as_ref());
        let Some(version) = self.last_unreleased(ends.map(|it| it.version).fold(by + 1, Version::min)) else {
            return Ok(false);
        };
        self.log_records(now, vec![Record::Release(version)]).map(|()| true)
    }

    /// Whether a sensor whose messages have no times is to leave at a time that has yet to come. Until then they belong here.
    fn dates_for_a_leaver(&self, now: Now) -> bool {
        let stays = self.numbering.layout.stays.iter();
        let leaving = stays.filter(|it| it.1.left.as_ref().is_some_and(|left| self.date(now) <= left.moved_at));
        leaving
            .map(|(&no, _)| self.name_of(no))
            .any(|name| self.last_time_of(name).is_some_and(|time| self.was_dated_here(name, time).unwrap_or(true)))
    }

    fn named_release(&self, Welcome { cursor, release, .. }: &Welcome) -> Option<CoveredRelease> {
        release.filter(|it| cursor.released < it.version && it.version <= self.numbering.layout.fleet)
    }

    /// The release that a welcome names, unless this log goes on from the cursor to its place.
    pub(crate) fn missing_release(&self, welcome: &Welcome) -> io::Result<Option<CoveredRelease>> {
        match self.named_release(welcome) {
            Some(it) if it.time > welcome.cursor.time && self.has_place(cursor_of(it, welcome.cursor))? => Ok(None),
            release => Ok(release),
        }
    }

    /// Call if no release is missing. Rebases at the place of one that earlier roots imposed, unless the log has kept to it since.
    /// Returns whether it did.
    pub(crate) fn take_up_imposed_release(&mut self, welcome: &Welcome) -> io::Result<bool> {
        let Some(release) = self.named_release(welcome) else { return Ok(false) };
        let place = cursor_of(release, welcome.cursor);
        let is_own = self.log.tip_at(release.time).is_ok_and(|tip| tip.facts.released >= release.version);
        if is_own {
            return Ok(false);
        }
        let Some(switch) = self.switch_for_moves(place, Some(release))? else { return Ok(false) };
        self.rebase(switch, place)?;
        Ok(true)
    }

    /// Takes the next step towards the log that has a release. Returns whether there was one.
    pub(crate) fn rebuild_to_release(&mut self, now: Now, cursor: Cursor, release: CoveredRelease) -> io::Result<bool> {
        let may_follow = release.time > cursor.time && release.broke_at == cursor.broke_at;
        if !may_follow || self.releasing.sought == Some(release) {
            return Ok(false);
        }
        let step = self.rebuild(now, cursor_of(release, cursor))?;
        if !matches!(step, Rebuilding::Fetching) {
            self.releasing.sought = Some(release);
        }
        Ok(!matches!(step, Rebuilding::Impossible))
    }

    /// The switch that is needed if the log goes on from `cursor` with a reading that must not count here, or might yet for lack of a
    /// `missing` release. It keeps as much of the line as it can.
    pub(crate) fn switch_for_moves(
        &self,
        cursor: Cursor,
        missing: Option<CoveredRelease>,
    ) -> io::Result<Option<Switch>> {
        let over_by = missing.map_or(0, |it| it.version);
        let end = self.log.last_time().unwrap_or(-1).max(cursor.time);
        let kept_to = self.first_to_outrun_a_move(cursor, over_by)?.map(|time| time - 1);
        let kept_to = kept_to.or((self.log.tip().facts.released < over_by).then_some(end));
        let records = Vec::from_iter(missing.map(|it| Record::Release(it.version)));
        Ok(kept_to.map(|time| Switch { records, ..Switch::at(time) }))
    }

    /// The first log time after `cursor` with a reading from after its sensor left, or of a stay that had ended by version `over_by`.
    fn first_to_outrun_a_move(&self, cursor: Cursor, over_by: Version) -> io::Result<Option<Time>> {
        // The latest time that each number's readings may have.
        let (mut limits, numbering) = (BTreeMap::<SensorNo, Time>::new(), &self.numbering);
        let firsts = numbering
            .layout
            .stays
            .iter()
            .filter(|it| it.1.left.as_ref().is_some_and(|it| it.version > cursor.released));
        for sensor in firsts.filter_map(|(&no, _)| numbering.layout.sensors.get(usize::from(no))) {
            for (numbers, stay) in stays_of(numbering, &sensor.name) {
                let limit = stay.left.as_ref().map(|left| if left.version <= over_by { -1 } else { left.moved_at });
                limits.extend(numbers.iter().filter_map(|&no| Some((no, limit?))));
            }
        }
        let last = |no: SensorNo| self.log.tip().last.get(usize::from(no)).copied().flatten();
        if !limits.iter().any(|(&no, &limit)| last(no).is_some_and(|last| last.time > limit)) {
            return Ok(None);
        }
        let mut first = None;
        self.log.batches(cursor.time, self.log.last_time().unwrap_or(-1), &mut |_, batch| {
            let outruns = batch.counted().any(|it| limits.get(&it.sensor).is_some_and(|&limit| it.time > limit));
            first = outruns.then_some(batch.logged_at);
            if outruns { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        Ok(first)
    }
}

fn cursor_of(release: CoveredRelease, earlier: Cursor) -> Cursor {
    Cursor { time: release.time, mark: Some(release.mark), ..earlier }
}
