//! What a depot on an idle link wants of this hub, and when the root is to hear of that.

use tiertrack_protocol::Digest;
use tiertrack_protocol::message::Need;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{ANSWER, HELD_RETRY, LEADERLESS, REDIAL_EVERY};
use tiertrack_query::Time;

#[derive(Default)]
pub(super) struct Application {
    need: Need,
    /// It has taken back a request, and no place has been passed over for that.
    withdrawal: Option<Withdrawal>,
    /// When it was called, if it has yet to answer.
    called_at: Option<Mono>,
    /// The cursor at which it last said that it has no values, and how often it has said so. If that has not helped, it is waiting
    /// for other depots, and asks again at `retry_at`.
    lost: Option<(Time, u32)>,
    retry_at: Option<Mono>,
    /// It has turned down its config, and waits for `retry_at` too.
    is_held: bool,
    /// It came seeking a hub, in this beat.
    has_just_arrived: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Withdrawal {
    /// It waits at this hub, for credit or with a burst. The request may too.
    Untold,
    SentAt(Mono),
}

impl Application {
    pub fn need(&self) -> Need {
        self.need
    }

    pub fn is_asking(&self) -> bool {
        self.need != Need::Standby
    }

    pub fn is_seeking(&self) -> bool {
        matches!(self.need, Need::Seeking(_))
    }

    /// Whether it is asking, and not waiting to.
    pub fn is_due(&self) -> bool {
        self.is_asking() && self.retry_at.is_none()
    }

    pub fn called_at(&self) -> Option<Mono> {
        self.called_at
    }

    pub fn retry_at(&self) -> Option<Mono> {
        self.retry_at
    }

    pub fn lost_at(&self) -> Option<Time> {
        self.lost.map(|lost| lost.0)
    }

    /// A depot that is slow to answer a call would be no better off here.
    pub fn hear_need(&mut self, clock: Mono, need: Need, is_welcomed: bool) {
        let is_prompt = self.called_at.take().is_some_and(|at| clock - at <= ANSWER) || is_welcomed;
        if need == Need::Standby && self.is_asking() {
            self.withdrawal = Some(Withdrawal::Untold);
        }
        self.need = if matches!(need, Need::Called(_)) && !is_prompt { Need::Standby } else { need };
    }

    /// It is to be welcomed again, and has this config.
    pub fn invite(&mut self, config: Option<Digest>) {
        self.need = Need::Called(config);
    }

    /// Returns whether to send it the call, which is timed from `called_at`.
    pub fn call(&mut self, clock: Mono, called_at: Mono) -> bool {
        match &mut self.retry_at {
            // It has a hole, and is here waiting to ask again. It must say that afresh, since it may be a copy that has gone.
            Some(retry_at) => (*retry_at, self.lost) = (clock, None),
            None => self.called_at = self.called_at.or(Some(called_at)),
        }
        self.retry_at.is_none()
    }

    pub fn has_untold_withdrawal(&self) -> bool {
        self.withdrawal == Some(Withdrawal::Untold)
    }

    /// All that the hub has to say of its links has left.
    pub fn note_told(&mut self, clock: Mono) {
        if self.has_untold_withdrawal() {
            self.withdrawal = Some(Withdrawal::SentAt(clock));
        }
    }

    /// Whether a place that the root sent at this time may answer a request that has been taken back.
    pub fn take_withdrawal(&mut self, placed_at: Mono) -> bool {
        self.withdrawal.take().is_some_and(|it| !matches!(it, Withdrawal::SentAt(at) if placed_at - at >= LEADERLESS))
    }

    pub fn note_welcome(&mut self) {
        self.has_just_arrived |= self.is_seeking();
        (self.need, self.called_at) = (Need::Standby, None);
    }

    pub fn has_just_arrived(&self) -> bool {
        self.has_just_arrived
    }

    pub fn forget_arrival(&mut self) {
        self.has_just_arrived = false;
    }

    pub fn note_opening(&mut self) {
        self.lost = None;
    }

    /// It has no values at the cursor with this time.
    pub fn note_lost(&mut self, clock: Mono, time: Option<Time>) {
        let times = self.lost.filter(|lost| Some(lost.0) == time).map_or(0, |lost| lost.1) + 1;
        self.lost = time.map(|time| (time, times));
        self.retry_at = Some(if times <= 2 { clock } else { clock.next_multiple(REDIAL_EVERY) });
    }

    /// If it says so once more, it will ask again at once.
    pub fn forgive_losses(&mut self) {
        self.lost.iter_mut().for_each(|(_, times)| *times = 1);
    }

    pub fn note_held(&mut self, clock: Mono) {
        // All are tried at once, so that they share their messages.
        (self.is_held, self.retry_at) = (true, Some(clock.next_multiple(HELD_RETRY)));
    }

    pub fn retry_if_held(&mut self, clock: Mono) {
        if std::mem::take(&mut self.is_held) {
            self.retry_at = self.retry_at.map(|_| clock);
        }
    }

    pub fn end_wait(&mut self) {
        self.retry_at = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_withdrawal_stands_until_the_root_has_had_time_to_hear_it_however_long_it_waited_to_be_sent() {
        let is_passed_over = |sent_at: Option<i64>, placed_at: i64| {
            let mut application = Application::default();
            [Need::Seeking(None), Need::Standby]
                .into_iter()
                .for_each(|need| application.hear_need(Mono::ZERO, need, false));
            sent_at.into_iter().for_each(|at| application.note_told(Mono::from_millis(at)));
            application.take_withdrawal(Mono::from_millis(placed_at))
        };
        assert!(is_passed_over(None, 9000) && is_passed_over(Some(8000), 9000) && !is_passed_over(Some(0), 9000));
    }
}
