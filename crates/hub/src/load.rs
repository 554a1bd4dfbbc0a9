//! Whether this hub is short of time. It says so in each such beat, which is how the root tells it from one that has failed.
//!
//! A hub that is dead, hung or cut off from the roots cannot say it, and one that has merely lost its depots has no cause to.
//! Nor can one that is in the middle of a long step, so its driver may give a few signs of life for it meanwhile.

use tiertrack_protocol::message::HubToRoot;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::GATHER;
use tiertrack_protocol::{Conn, Tuning};

use crate::Hub;

/// What a driver may send during the next step, if that is long.
pub struct SignOfLife {
    pub conn: Conn,
    pub bytes: Vec<u8>,
    pub most: u64,
}

#[derive(Default)]
pub(crate) struct Load {
    beat: i64,
    /// How long its steps took in that beat, and in the one before.
    worked: [std::time::Duration; 2],
    /// It has been woken much too late in this beat.
    was_held_up: bool,
    is_told: bool,
}

impl Load {
    /// Call at the start of each step, with how late that is if the hub has stalled.
    pub fn begin(&mut self, beat: i64, stall: Option<Duration>) {
        if beat != self.beat {
            // A step may have lasted for more than a beat.
            *self = Load { beat, worked: [Default::default(), self.worked[0]], ..Load::default() };
        }
        self.was_held_up |= stall >= Some(GATHER);
    }

    fn is_busy(&self, tuning: Tuning) -> bool {
        self.was_held_up || self.worked.iter().any(|&worked| worked >= tuning.busy_after().to_std())
    }
}

impl Hub {
    /// The driver tells it how long each step took, by the clock and not by the processor, since a shared host takes cores away.
    pub fn worked_for(&mut self, time: std::time::Duration, signs_given: u64) {
        self.load.worked[0] += time;
        self.uplink.pay_for_signs(signs_given);
    }

    pub fn sign_of_life(&self) -> Option<SignOfLife> {
        self.uplink.sign_of_life()
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.load.is_busy(self.tuning)
    }

    /// Call before anything is reported. A hub that is waiting for credit is excused already.
    pub(crate) fn say_if_busy(&mut self) {
        if self.is_busy() && !self.load.is_told && self.uplink.is_free() && !self.uplink.is_blocked() {
            self.load.is_told = true;
            self.uplink.say(&HubToRoot::Busy, &mut self.out);
        }
    }
}
