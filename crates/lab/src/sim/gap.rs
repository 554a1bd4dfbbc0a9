//! Where the product is known to fall short of the contract's letter.
//!
//! These are not violations, so that new bugs stand out. Nor are they hidden: the last line says how many seeds met each,
//! and each is under "Known limits" in docs/api.md.

use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Gap {
    /// A minute was over the limit, with the handshakes of a hub's fourth or later start in it.
    OverLimitInCrashLoop,
    /// Under a tighter limit than the contract's, a hub may have to save up for a handshake, and cannot say so.
    StaleUnderTightLimit,
    /// A depot's hub failed within seconds of another fault or change, and it was stale before it had moved.
    StaleInDoubleFault,
    /// So it was after a single failure, with `beat` or `pulse` set above the default.
    StaleWithRarePulses,
    /// "It may turn true from 6 s", but over a link that is always slow the root cannot prove how recent a report is.
    StaleEarlyOnSlowLink,
}

pub type Gaps = BTreeSet<Gap>;
