//! Refusals that a person who knows the file may overrule.
//!
//! One `--overrule` answers them all, so each that it has answered is named in the preview.

use std::cell::RefCell;
use std::collections::BTreeMap;

use crate::Error;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    Zone,
    Dates,
    Unit,
    Series,
    Cells,
    Cold,
}

pub struct Doubts {
    overrule: bool,
    /// The first of each kind.
    overruled: RefCell<BTreeMap<Doubt, String>>,
}

impl Doubts {
    pub fn new(overrule: bool) -> Doubts {
        Doubts { overrule, overruled: RefCell::default() }
    }

    /// Refuses the file, with `why` and `advice`, unless that is overruled.
    pub fn raise(&self, doubt: Doubt, line: u64, why: impl FnOnce() -> String, advice: &str) -> Result<(), Error> {
        if !self.overrule {
            return Err(Error::Line(line, format!("{}; {advice}", why())));
        }
        self.overruled.borrow_mut().entry(doubt).or_insert_with(|| format!("Overruled on line {line}: {}.", why()));
        Ok(())
    }

    pub fn notes(&self) -> Vec<String> {
        self.overruled.borrow().values().cloned().collect()
    }
}
