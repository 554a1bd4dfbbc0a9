//! An evaluator in a form that can be written to disk.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Evaluator, ExcursionFinder, Latest, Plan, Windows};
use crate::{Floor, Layout, Shared, Time};

/// All of an [`Evaluator`] but what it derives from its layout.
#[derive(Serialize, Deserialize)]
pub struct SavedEvaluator {
    layout: Arc<Layout>,
    floor: Floor,
    time: Time,
    latest: Shared<Latest>,
    windows: Windows,
    finder: ExcursionFinder,
}

impl Evaluator {
    pub fn save(&self) -> SavedEvaluator {
        let Evaluator { plan, floor, time, latest, windows, finder } = self.clone();
        SavedEvaluator { layout: plan.layout.clone(), floor, time, latest, windows, finder }
    }

    /// An empty disk gets these from a hub, so nothing is indexed before it is checked.
    pub fn load(
        SavedEvaluator { layout, floor, time, mut latest, windows, finder }: SavedEvaluator,
    ) -> io::Result<Evaluator> {
        let plan = Arc::new(Plan::new(layout)?);
        if !(latest.fits(&plan) && windows.fits(&plan) && finder.fits(plan.layout.sensors.len())) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the saved totals do not fit their layout"));
        }
        latest.number_previous(&plan);
        let finder = finder.with_relabels(&plan.relabels);
        Ok(Evaluator { plan, floor, time, latest, windows, finder })
    }
}
