//! Finds records that have been taken out of the archive, though its objects account for their times.
//!
//! Each signed record names the mark before it. So some section must have the record with the mark that another starts from.

use std::collections::BTreeMap;

use tiertrack_query::{Mark, Time};
use tiertrack_series::Ranges;

use crate::section::Section;

/// What one depot's sections say of its marks.
#[derive(Debug, Default)]
pub(crate) struct Marks {
    /// By boot, the counts of the records that are held.
    held: BTreeMap<u64, Ranges>,
    /// The last log time of each section that has readings or other records.
    ends: Vec<Time>,
    /// The log time before each section that has records, and the mark there.
    starts: Vec<(Time, Mark)>,
    kept: Ranges,
    /// By any one section, whatever another fork of the log has.
    lost: Ranges,
}

impl Marks {
    pub fn add(&mut self, section: &Section) {
        let (coverage, marks) = (&section.coverage, section.order.as_ref().map_or(&[][..], |order| &order.marks));
        let Some((after, to)) = coverage.all().span() else { return };
        (self.kept, self.lost) = (self.kept.union(&coverage.kept), self.lost.union(&coverage.lost));
        for pair in marks.windows(2) {
            let held = self.held.entry(pair[1].boot).or_default();
            *held = held.union(&Ranges::of(pair[0].count as i64, pair[1].count as i64));
        }
        self.ends.extend((marks.len() > 1 || !section.blocks.is_empty()).then_some(to));
        self.starts.extend((marks.len() > 1 && marks[0].count > 0).then(|| (after, marks[0])));
    }

    /// The log times before which records are missing. An earlier release's marks, up to `unsigned_to`, need not join up.
    pub fn omissions(&self, unsigned_to: Time) -> impl Iterator<Item = Time> {
        let is_held = |Mark { boot, count }| {
            let mut held = self.held.get(&boot).into_iter().flat_map(Ranges::iter);
            held.any(|(after, to)| after < count as i64 && count as i64 <= to)
        };
        self.starts.iter().filter(move |it| !is_held(it.1)).map(|it| it.0).filter(move |&time| {
            let last = self.ends.iter().copied().filter(|&end| end <= time).max().unwrap_or(-1);
            // A loss may begin in the log time of the last record before it.
            let has_loss = !self.lost.within(&Ranges::of(last - 1, time)).is_empty();
            last >= unsigned_to && Ranges::of(last, time).without(&self.kept).is_empty() && !has_loss
        })
    }
}

#[test]
fn a_loss_within_the_log_time_of_the_last_record_is_no_omission() {
    use crate::section::{Coverage, Order};

    let omissions = |lost: Ranges| {
        let mut marks = Marks::default();
        for ((after, to), counts) in [((-1, 10), [0, 5]), ((10, 20), [7, 9])] {
            let (whole, ends) = (Ranges::of(after, to), counts.map(|count| Mark { count, boot: 1 }).into());
            let coverage = Coverage { kept: whole.without(&lost), lost: lost.within(&whole), ..Coverage::default() };
            let order = Some(Order { marks: ends, ..Order::default() }.into());
            marks.add(&Section { depot: "d1".into(), coverage, blocks: Vec::new(), order, is_forged: false });
        }
        marks.omissions(-1).count()
    };
    assert_eq!([Ranges::of(9, 10), Ranges::of(8, 9), Ranges::default()].map(omissions), [0, 1, 1]);
}
