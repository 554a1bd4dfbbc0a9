//! Questions about the past, answered from the archive with no node running.
//!
//! Each takes waves of readings from the archive's [`Scanner`](tiertrack_archive::Scanner), and works on a wave with every core. What a
//! query or a rule means is decided by the code that depots use.

mod export;
mod query;
mod rule;
mod silences;

pub use self::export::{Exported, export_parquet};
pub use self::query::{Answer, Question, ask};
pub use self::rule::{Excursion, try_rule};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It says what is wrong with the question, and how to fix it.
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    Archive(#[from] tiertrack_archive::Error),
    #[error("cannot write {}: {}", .0.display(), .1)]
    Write(std::path::PathBuf, std::io::Error),
}

pub type Result<T> = std::result::Result<T, Error>;
