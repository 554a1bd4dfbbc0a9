//! The leader's rounds of judging alarms.

use std::cell::RefCell;

use anyhow::Result;
use tiertrack_query::Time;
use tiertrack_root::alarms::{Judge, Sign, StateAccess, Surroundings};
use tiertrack_root::{Command, LeaderClock, ReadSnapshot, Reader, Selection, SelectionError, State, Verdicts};

use super::ControlRoom;
use crate::clock::Instant;

struct Leader<'a> {
    state: &'a State,
    reader: RefCell<&'a mut Reader>,
    time: Time,
    clocks: Vec<LeaderClock>,
}

impl StateAccess for Leader<'_> {
    fn read<T>(&self, look: impl FnOnce(&State) -> T) -> T {
        look(self.state)
    }

    fn snapshot(&self, state: &State, selection: &Selection) -> Result<ReadSnapshot, SelectionError> {
        self.reader.borrow_mut().snapshot(state, selection, self.time, &self.clocks)
    }

    fn time(&self) -> Time {
        self.time
    }
}

impl ControlRoom {
    pub fn awaits_verdicts(&self) -> bool {
        self.unapplied().any(|command| matches!(command, Command::Alarms(_)))
    }

    pub fn judge_round(&mut self, at: Instant, judge: &mut Judge) -> Result<Verdicts> {
        let (time, clocks) = (self.time(at), self.leader_clocks(at));
        let around = Surroundings {
            name: String::new(),
            roots: Default::default(),
            clocks: self.judge_clocks(at),
            certificate_warning: 0,
            undelivered: Sign::Absent(time),
        };
        Ok(judge.round(&Leader { state: &self.state, reader: (&mut self.reader).into(), time, clocks }, &around)?)
    }
}
