//! The crate as its users see it, over made-up histories.

mod against_sqlite;
mod export;
mod history;
