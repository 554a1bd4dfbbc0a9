//! When a depot starts to doubt the hub that it reports to.
//!
//! A hub that is paused, or behind a proxy that swallows bytes, gives no sign but silence. It answers each report with a
//! pulse, so silence shows as soon as an answer is overdue, and what is overdue is learned as TCP learns it. A hub that
//! is only slow says so itself, since it can see how late reports are. Doubt starts a search and closes nothing, so a
//! mistake costs a handshake.

use tiertrack_query::Millis;

use crate::Tuning;

/// How late any pulse may be: a round trip and two retransmissions on a cellular link.
const OVERDUE: Millis = 1200;
/// What an answer may take beyond the usual: one retransmission, or a hub that is busy with a crowd.
const SLACK: Millis = 450;
/// A poor uplink, of 64 kbit/s.
const BYTES_PER_MILLI: usize = 8;
/// A hub that takes longer than this from hello to welcome is no better than a slow one.
const PROMPT: Millis = 1400;
/// The trouble may be this depot's own. So each attempt to escape a slow hub is followed by a rest, which doubles.
const RESTS: (Millis, Millis) = (5000, 300_000);

pub(super) struct Vigil {
    tuning: Tuning,
    /// The time that an answer takes, smoothed, and how much it varies.
    round_trip: Millis,
    spread: Millis,
    /// When the first message that is still unanswered will have left.
    awaited: Option<Millis>,
    /// The same for the last message, and a time that the hub's clock had reached by then.
    latest: (Millis, Millis),
    slow: bool,
    /// When a welcome came by a path that took seconds. The hub needs several reports to see that for itself.
    suspect_since: Option<Millis>,
    rest: Millis,
    rested_at: Millis,
}

impl Vigil {
    pub fn new() -> Vigil {
        let tuning = Tuning::default();
        Vigil {
            tuning,
            round_trip: 0,
            spread: 0,
            awaited: None,
            latest: (0, Millis::MIN),
            slow: false,
            suspect_since: None,
            rest: 0,
            rested_at: Millis::MIN,
        }
    }

    pub fn pulse(&self) -> Millis {
        self.tuning.pulse()
    }

    pub fn round_trip(&self) -> Millis {
        self.round_trip
    }

    /// Turns to a new link, whose handshake of two round trips took this long, and whose hello and welcome took one.
    pub fn linked(&mut self, mono: Millis, handshake: Millis, round_trip: Millis) {
        if self.is_slow(mono) {
            self.rest(mono);
        }
        self.suspect_since = (round_trip > PROMPT).then_some(mono);
        // Either may have waited out a lost packet or a pause.
        let handshake = handshake.min(round_trip.saturating_mul(2));
        (self.round_trip, self.spread) = (handshake / 2, handshake / 8);
    }

    pub fn welcomed(&mut self, tuning: Tuning) {
        (self.tuning, self.awaited) = (tuning, None);
    }

    pub fn reported(&mut self, mono: Millis, bytes: usize, hub_clock: Millis) {
        if self.tuning.pulse_beats == 1 {
            self.latest = (mono + (bytes / BYTES_PER_MILLI) as Millis, hub_clock);
            self.awaited.get_or_insert(self.latest.0);
        }
    }

    pub fn pulsed(&mut self, mono: Millis, hub_clock: Millis, slow: bool) {
        if let Some(sent) = self.awaited.take() {
            let miss = (mono - sent).clamp(0, OVERDUE) - self.round_trip;
            self.spread += (miss.abs() - self.spread) / 4;
            self.round_trip += miss / 8;
            // A pulse that left before the last message did is no answer to that one.
            self.awaited = (hub_clock < self.latest.1).then_some(self.latest.0);
        }
        self.suspect_since.take_if(|since| (1..=PROMPT).contains(&(mono - *since)));
        self.slow = slow || self.suspect_since.is_some();
        if !self.slow && mono >= self.rested_at.saturating_add(self.rest + RESTS.0) {
            self.rest = 0;
        }
    }

    /// When the hub counts as silent, if it was last `heard` then.
    pub fn silent_at(&self, heard: Millis) -> Millis {
        let answer_at = self.awaited.map_or(Millis::MAX, |sent| sent + self.round_trip + 4 * self.spread + SLACK);
        answer_at.min(heard + self.pulse() + OVERDUE)
    }

    /// Whether to look for a quicker hub.
    pub fn is_slow(&self, mono: Millis) -> bool {
        self.slow && mono >= self.rested_at
    }

    /// Whether a hub that took this long to welcome the depot is worth leaving one that works.
    pub fn is_prompt(&self, waited: Millis) -> bool {
        waited <= PROMPT + if self.slow { 0 } else { self.round_trip }
    }

    pub fn rest(&mut self, mono: Millis) {
        self.rest = (self.rest * 2).clamp(RESTS.0, RESTS.1);
        (self.rested_at, self.suspect_since) = (mono + self.rest, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn patience_after(answers: &[Millis]) -> Millis {
        let mut vigil = Vigil::new();
        vigil.welcomed(Tuning { pulse_beats: 1, ..Tuning::default() });
        for (beat, answer) in (0..).zip(answers.iter().cycle().take(40)) {
            vigil.reported(beat * 2000, 0, 0);
            vigil.pulsed(beat * 2000 + answer, 0, false);
        }
        vigil.reported(80_000, 0, 0);
        vigil.silent_at(80_000) - 80_000
    }

    #[test]
    fn patience_is_short_on_a_steady_link_and_outlasts_a_jittery_ones_answers() {
        assert!(patience_after(&[2]) < 500);
        assert!((550..700).contains(&patience_after(&[150])));
        assert!(patience_after(&[100, 900]) > 1400);
    }

    #[test]
    fn a_late_answer_to_one_report_does_not_pass_for_the_answer_to_the_next() {
        let mut vigil = Vigil::new();
        vigil.reported(0, 0, 50_000);
        vigil.reported(2000, 0, 52_000);
        vigil.pulsed(2100, 50_075, false);
        assert!(vigil.silent_at(2100) < 4000);
        vigil.pulsed(2150, 52_075, false);
        assert!(vigil.silent_at(2150) > 4000);
    }

    #[test]
    fn a_depot_that_is_slow_everywhere_looks_ever_less_often() {
        let (mut vigil, mut looks) = (Vigil::new(), 0);
        for mono in (0..3_600_000).step_by(2000) {
            vigil.pulsed(mono, 0, true);
            looks += u32::from(vigil.is_slow(mono));
            vigil.linked(mono, 300, 150);
        }
        assert!((12..20).contains(&looks), "{looks}");
    }
}
