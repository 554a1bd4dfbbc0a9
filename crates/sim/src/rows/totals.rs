//! One depot's part in one window of one group, as it was at each log time.

use tiertrack_query::Time;

use crate::question::Tally;

/// What one reading gave, from one log time until a late reading changed that.
#[derive(Clone, Copy)]
struct Term {
    value: i64,
    from: Time,
    until: Option<Time>,
}

#[derive(Clone, Default)]
pub struct Total {
    terms: Vec<Term>,
    /// After each change, with its log time.
    tallies: Vec<(Time, Tally)>,
}

impl Total {
    /// From this log time on, a reading gives `new` and not `old`.
    pub fn replace(&mut self, logged_at: Time, old: Option<i64>, new: Option<i64>) {
        let mut tally = self.tally_at(logged_at);
        if let Some(term) = old.and_then(|old| self.terms.iter_mut().rfind(|it| it.value == old && it.until.is_none()))
        {
            term.until = Some(logged_at);
            tally = self.terms_at(logged_at).map(Tally::of).fold(Tally::EMPTY, Tally::and);
        }
        self.terms.extend(new.map(|value| Term { value, from: logged_at, until: None }));
        self.tallies.push((logged_at, new.map_or(tally, |value| tally.and(Tally::of(value)))));
    }

    pub fn tally_at(&self, time: Time) -> Tally {
        self.tallies[..self.tallies.partition_point(|it| it.0 <= time)].last().map_or(Tally::EMPTY, |it| it.1)
    }

    pub fn terms_at(&self, time: Time) -> impl Iterator<Item = i64> {
        let stands = move |it: &&Term| it.from <= time && it.until.is_none_or(|until| time < until);
        self.terms.iter().filter(stands).map(|it| it.value)
    }

    /// With those that have been taken back.
    pub fn terms_given_by(&self, time: Time) -> impl Iterator<Item = i64> {
        self.terms.iter().filter(move |it| it.from <= time).map(|it| it.value)
    }

    pub fn has_any_left(&self) -> bool {
        self.terms.iter().any(|it| it.until.is_none())
    }

    pub fn has_taken_back(&self) -> bool {
        self.terms.iter().any(|it| it.until.is_some())
    }
}

#[test]
fn a_term_that_is_taken_back_still_stands_at_earlier_log_times() {
    let mut total = Total::default();
    [(10, None, Some(7)), (20, None, Some(3)), (20, Some(7), Some(4))]
        .into_iter()
        .for_each(|it| total.replace(it.0, it.1, it.2));
    assert_eq!([9, 19, 20].map(|time| Vec::from_iter(total.terms_at(time))), [vec![], vec![7], vec![3, 4]]);
}
