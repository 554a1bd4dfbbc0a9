//! What one depot's gateways have sent it, to tell a rightful rejection from a wrong one.

use std::collections::HashMap;

use anyhow::{Result, bail};
use tiertrack_query::{Reading, SensorNo, Time};

#[derive(Default)]
pub struct Offers {
    /// By device and time, the value that was sent. `None` once there have been two.
    values: HashMap<(SensorNo, Time), Option<i64>>,
    /// The first that was rejected with no cause, and the reason that was given.
    wronged: Option<(Reading, String)>,
}

impl Offers {
    /// Call before the depot has the batch, since it may be logged and never acknowledged.
    pub fn sent(&mut self, batch: &[Reading]) {
        for reading in batch {
            let value = self.values.entry((reading.sensor, reading.time)).or_insert(Some(reading.value));
            value.take_if(|value| *value != reading.value);
        }
    }

    /// Call for each rejected reading whose sensor, value and date were all acceptable.
    pub fn rejected(&mut self, reading: Reading, why: impl ToString) {
        if self.values[&(reading.sensor, reading.time)].is_some() {
            self.wronged.get_or_insert_with(|| (reading, why.to_string()));
        }
    }

    pub(super) fn check(&self) -> Result<()> {
        match &self.wronged {
            Some((reading, why)) => bail!("a distinct reading was rejected: {reading:?}: {why}"),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_second_value_for_one_time_may_be_rejected() {
        let (mut offers, at) = (Offers::default(), |time, value| Reading { sensor: 0, time, value });
        offers.sent(&[at(20, 1), at(20, 2), at(10, 1), at(10, 1)]);
        offers.rejected(at(20, 2), "conflict");
        offers.check().unwrap();
        offers.rejected(at(10, 1), "late");
        assert!(offers.check().unwrap_err().to_string().starts_with("a distinct reading was rejected"));
    }
}
