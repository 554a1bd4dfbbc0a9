//! How far one link has got, from its hello to a flow of reports.
//!
//! A welcome starts a numbered session on a link. Reports count only after that session's opening, so nothing from an
//! older link or an older welcome can be added to a newer one.

use tiertrack_protocol::message::Place;
use tiertrack_protocol::time::Mono;
use tiertrack_query::DepotId;

use super::amendments::Unanswered;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Stage {
    /// No hello yet.
    #[default]
    New,
    Idle,
    /// Not in the fleet. It is announced again after the next sync or revision.
    Unknown,
    Welcomed,
    /// Its opening has come, or it has been hurried, and the report that follows has not.
    Opened,
    Flowing,
}

#[derive(Default)]
pub(super) struct Session {
    stage: Stage,
    number: u32,
    /// Where the root has placed it, until its opening makes it a member.
    place: Option<Place>,
    depot: Option<DepotId>,
    /// When it was last welcomed or hurried.
    prompted_at: Mono,
    /// That of its last report.
    beat: Option<i64>,
    lent_at: Mono,
    pub unanswered: Unanswered,
}

impl Session {
    pub fn stage(&self) -> Stage {
        self.stage
    }

    pub fn number(&self) -> u32 {
        self.number
    }

    pub fn place(&self) -> Option<&Place> {
        self.place.as_ref()
    }

    /// The member that it speaks for.
    pub fn depot(&self) -> Option<DepotId> {
        self.depot
    }

    /// That, or the one that it is about to.
    pub fn welcomed_as(&self) -> Option<DepotId> {
        self.depot.or(self.place().map(|place| place.depot))
    }

    pub fn prompted_at(&self) -> Mono {
        self.prompted_at
    }

    pub fn last_beat(&self) -> Option<i64> {
        self.beat
    }

    pub fn has_reported_in(&self, beat: i64) -> bool {
        self.beat == Some(beat)
    }

    pub fn lent_at(&self) -> Mono {
        self.lent_at
    }

    /// It has said hello, or the fleet has changed since it was found not to be in that.
    pub fn stand_by(&mut self) {
        self.stage = Stage::Idle;
    }

    pub fn disown(&mut self) {
        self.stage = Stage::Unknown;
    }

    pub fn set_place(&mut self, place: Place) {
        self.place = Some(place);
    }

    pub fn take_place(&mut self) -> Option<Place> {
        self.place.take()
    }

    /// As a member, or else at its place.
    pub fn welcome(&mut self, clock: Mono, depot: Option<DepotId>) {
        (self.stage, self.depot, self.number, self.prompted_at) = (Stage::Welcomed, depot, self.number + 1, clock);
        self.unanswered = Unanswered::default();
    }

    #[cfg(test)]
    pub fn pass_for_welcomed(&mut self) {
        self.number += 1;
    }

    /// It has been made a member at its place.
    pub fn join(&mut self) {
        self.depot = self.place.take().map(|place| place.depot);
    }

    pub fn open(&mut self) {
        (self.stage, self.lent_at) = (Stage::Opened, Mono::ZERO);
    }

    pub fn hurry(&mut self, clock: Mono) {
        (self.stage, self.prompted_at) = (Stage::Opened, clock);
    }

    /// With its beat, if another is to be expected in the next.
    pub fn note_report(&mut self, beat: Option<i64>) {
        (self.stage, self.beat) = (Stage::Flowing, beat);
    }

    pub fn note_loan(&mut self, clock: Mono) {
        self.lent_at = clock;
    }

    /// Returns the member that it spoke for.
    pub fn end(&mut self) -> Option<DepotId> {
        self.stage = Stage::Idle;
        self.depot.take()
    }
}
