//! A change must give the same catalog each time that it is made, since stored reports name queries, rules and groups by number.
//!
//! So where a later release makes one otherwise, the earlier way is kept, for the commands and entries of the history that were made by it.

use tiertrack_mapping::Definition;

use crate::{Catalog, Fleet, FleetEdit, Problems};

/// Whose rules a change is made by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Edition {
    /// Arithmetic is compared as it is written, a renamed column speaks for all of the past, and presets have fewer keys.
    Release0_4,
    /// Presets have no `device`, and `sent_by` is a label.
    Release0_5,
    /// A new column speaks for all of the past, unless it comes with the drop of one in which that past differed.
    Release0_6,
    #[default]
    Present,
}

impl Catalog {
    /// Later changes are made by these rules. Returns those that were in force, to be put back afterwards. They are not stored.
    pub fn set_edition(&mut self, edition: Edition) -> Edition {
        std::mem::replace(&mut self.edition, edition)
    }

    /// With the presets of its edition.
    pub(crate) fn mappings_in(&self, fleet: &Fleet) -> Result<Vec<Definition>, Problems> {
        let present = fleet.mapping_definitions()?;
        Ok(match self.edition {
            Edition::Release0_4 => present.iter().map(Definition::as_in_release_0_4).collect(),
            Edition::Release0_5 => present.iter().map(Definition::as_in_release_0_5).collect(),
            Edition::Release0_6 | Edition::Present => present,
        })
    }
}

impl FleetEdit {
    /// Only this release's edition is sure to make the same catalog of such a change.
    pub fn adds_a_column(&self) -> bool {
        self.changed_columns
            .iter()
            .any(|it| self.rows.sensor_labels.contains(it) || self.rows.depot_labels.contains(it))
    }

    /// Whether release 0.4.0 might make another catalog of it, or one whose mappings its depots cannot read.
    pub fn rests_on_edition(&self) -> bool {
        let (rows, changed) = (&self.rows, &self.changed_columns);
        let is_there = |column| rows.sensor_labels.contains(column) || rows.depot_labels.contains(column);
        // One that goes from the depots' file to the sensors' is named twice.
        let is_dropped = |column| !is_there(column) || changed.iter().filter(|&it| it == column).count() > 1;
        let may_rename = changed.iter().any(is_there) && changed.iter().any(is_dropped);
        let may_have_senders = rows.sensor_labels.iter().any(|name| crate::senders::is_sent_by(name));
        may_rename || may_have_senders || self.mappings.iter().flatten().any(|it| *it != it.as_in_release_0_4())
    }
}
