//! Dates the pieces of a log that is ahead, so that no reader takes their log times for how far the depot is archived.

use tiertrack_protocol::timing::CLOCK_TOLERANCE;
use tiertrack_query::Time;
use tiertrack_series::{Dated, Upload, readings_in};

#[derive(Clone, Copy, Default)]
pub(super) struct Lead {
    /// The last cursor that was ahead of the network's time, and when it was first seen.
    last: Option<(Time, Time)>,
}

impl Lead {
    pub fn follow(&mut self, cursor: Time, now: Time) {
        if cursor > now + CLOCK_TOLERANCE && self.last.is_none_or(|it| it.0 < cursor) {
            self.last = Some((cursor, now));
        }
    }

    /// A piece may be stored long after it was logged, so it is dated by its last reading if it has any.
    pub fn date(mut self, Upload { depot, piece, .. }: &Upload, now: Time) -> Option<Dated> {
        let by_cursor = self.last.filter(|it| piece.to <= it.0).map(|(cursor, seen_at)| piece.to - (cursor - seen_at));
        self.follow(piece.to, now);
        let (_, seen_at) = self.last.filter(|it| piece.to <= it.0)?;
        let times = piece.batches.iter().flat_map(readings_in).map(|it| it.time);
        let date = times.filter(|&time| time <= seen_at).max().or(by_cursor).unwrap_or(0);
        Some(Dated { depot: depot.clone(), log_time: piece.to, date: date.max(0) })
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Batch, Reading};
    use tiertrack_series::Piece;

    use super::*;

    fn date(lead: Lead, to: Time, times: &[Time], now: Time) -> Option<Time> {
        let readings = times.iter().map(|&time| Reading { sensor: 0, time, value: 0 }).collect();
        let piece = Piece { to, batches: vec![Batch::of_readings(to, 1, readings)], ..Piece::default() };
        lead.date(&Upload { depot: "d".into(), sensors: [].into(), piece }, now).map(|it| it.date)
    }

    #[test]
    fn a_piece_is_dated_if_its_log_was_ahead_however_late_it_is_stored() {
        let mut lead = Lead::default();
        lead.follow(101_000, 100_000);
        assert_eq!(date(lead, 101_000, &[99_000], 100_000), None);
        assert_eq!(date(lead, 700_000, &[99_000, 699_000], 160_000), Some(99_000));
        [100_000, 160_000].into_iter().for_each(|now| lead.follow(700_000, now));
        assert_eq!(date(lead, 700_000, &[99_000, 699_000], 900_000), Some(99_000));
        assert_eq!(date(lead, 690_000, &[], 900_000), Some(90_000));
        assert_eq!(date(lead, 890_000, &[889_000], 900_000), None);
    }
}
