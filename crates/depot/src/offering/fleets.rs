//! The version of the fleet that each reading's receipt named. The line may have heard of later ones by the time that it is logged again.

use tiertrack_query::{Batch, Log, Mark, Record, Stretch, Version};

/// The version that a batch says its readings were taken under.
pub(super) fn taken_under(batch: &Batch) -> Option<Version> {
    batch.others.iter().find_map(|it| if let Record::TakenUnder { fleet, .. } = it { Some(*fleet) } else { None })
}

/// Has each batch say that, given the `fleet` that its own log had before the first. Returns the one that it had after the last.
pub(super) fn note_fleets(batches: &mut [Batch], mut fleet: Option<Version>) -> Option<Version> {
    for batch in batches {
        if let (Some(fleet), None) = (fleet, taken_under(batch)) {
            batch.others.push(Record::TakenUnder { fleet, readings: batch.counted().count() as u32 });
        }
        for record in &batch.others {
            match record {
                Record::Heard(heard) => fleet = Some(heard.fleet),
                Record::Inherited(facts) => fleet = facts.last_heard().map(|it| it.fleet).or(fleet),
                _ => {}
            }
        }
    }
    fleet
}

/// Where the last stray ended, and its fleet there.
#[derive(Default)]
pub(super) struct StrayFleet(Option<(Mark, Version)>);

impl StrayFleet {
    /// A stray goes on from the last one, or from the line. If that part of the line cannot be read, its fleet stays unknown.
    pub fn batches_of(&mut self, mut stretch: Stretch, line: &dyn Log) -> Vec<Batch> {
        let on_the_line =
            || line.tip_at(stretch.after).ok().filter(|it| it.mark == stretch.parent)?.facts.fleet_at(stretch.after);
        let before = self.0.filter(|it| it.0 == stretch.parent).map(|it| it.1).or_else(on_the_line);
        self.0 = Some(stretch.end()).zip(note_fleets(&mut stretch.batches, before));
        stretch.batches
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Heard, MemoryLog, Reading};

    use super::*;

    fn heard(logged_at: i64, boot: u64, fleet: Version) -> Batch {
        Batch { logged_at, boot, readings: vec![], others: vec![Record::Heard(Heard { fleet, ..Heard::default() })] }
    }

    fn reading(time: i64) -> Batch {
        Batch::of_readings(time, 2, vec![Reading { sensor: 0, time, value: 0 }])
    }

    #[test]
    fn strays_have_the_fleet_of_their_own_log_and_not_the_lines_at_that_time() {
        let (mut line, mut strays) = (MemoryLog::new(), StrayFleet::default());
        line.append_batch(heard(10, 1, 3)).unwrap();
        let first =
            Stretch { parent: line.tip().mark, after: 10, batches: vec![reading(30), heard(31, 2, 4), reading(32)] };
        line.append_batch(heard(20, 1, 7)).unwrap();
        let mut offered_before = reading(41);
        offered_before.others.push(Record::TakenUnder { fleet: 1, readings: 1 });
        let next = Stretch { parent: first.end(), after: 32, batches: vec![reading(40), offered_before] };
        let apart = Stretch { parent: Mark { count: 9, boot: 2 }, after: 50, batches: vec![reading(60)] };
        let batches = [first, next, apart].into_iter().flat_map(|it| strays.batches_of(it, &line));
        let fleets = Vec::from_iter(batches.filter(|it| !it.readings.is_empty()).map(|it| taken_under(&it)));
        assert_eq!(fleets, [Some(3), Some(4), Some(4), Some(1), None]);
    }
}
