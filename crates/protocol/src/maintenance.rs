//! Maintenance windows, which hold the pages of some sensors' excursions.

use serde::{Deserialize, Serialize};

use crate::Selector;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct MaintenanceWindow {
    pub id: String,
    pub labels: Selector,
    pub from: i64,
    pub to: i64,
    pub note: String,
    /// The name of the token that made it, and when.
    pub by: String,
    pub at: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Maintenance {
    /// It does nothing if there is a window with that id.
    Add(Box<MaintenanceWindow>),
    /// Ends the one with this id now.
    End(String),
}
