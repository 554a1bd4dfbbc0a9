//! `record`, `report`, `ask`, `rules test` and `export parquet`, on archives of fleets that change.

mod agreement;
mod depots_log;
mod past;
mod questions;
mod reports;
