//! Where the product is known to fall short of the contract's letter.
//!
//! These are not violations, so that new bugs stand out. Nor are they hidden: the last line says how many seeds met each,
//! and each is under "Known limits" in docs/api.md.

use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Gap {
    /// A second machine or link failed while a depot was being moved from the first, and it was stale for a few seconds.
    StaleInDoubleFault,
    /// "It may turn true from 6 s", but over a link that is always slow the root cannot prove how recent a report is.
    StaleEarlyOnSlowLink,
}

pub type Gaps = BTreeSet<Gap>;
