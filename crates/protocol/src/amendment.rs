//! A change of config that a depot takes in the middle of its session.
//!
//! Most edits leave a depot's sensors and rules as they are. Its hub then passes on the few bytes that the root sent, and both ends make
//! the same changes to what they share: the intervals follow their measures, and so do the slices. The depot says when it has, so
//! **each report is read under the config that it was written under.** Whatever does not fit ends the session, and a welcome follows.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Allowance, Amendment, Layout, Measure, MeasureNo, QueryId};

use crate::depot_config::ancestors;
use crate::warrant::Warrant;
use crate::{DepotConfig, Digest, Renumbering, Token, Tuning};

/// Makes one config of another. What it leaves out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ConfigAmendment {
    /// Of the outcome.
    pub digest: Digest,
    /// With the queries that are deleted.
    pub layout: Option<(Vec<QueryId>, Box<Amendment>)>,
    pub tokens: Option<Vec<Token>>,
    pub revoked: Option<Arc<[u64]>>,
}

impl ConfigAmendment {
    /// `None` if it is meant for another config.
    pub fn apply(&self, old: &DepotConfig) -> Option<DepotConfig> {
        let layout = match &self.layout {
            Some((deleted, amendment)) => Arc::new(old.layout.amended(deleted, Amendment::clone(amendment))?),
            None => old.layout.clone(),
        };
        let (tokens, revoked) = (self.tokens.as_ref().unwrap_or(&old.tokens), self.revoked.as_ref());
        Some(DepotConfig::new(layout, tokens.clone(), revoked.unwrap_or(&old.revoked).clone()))
            .filter(|config| config.digest == self.digest)
    }

    /// Whether a session can take it. A change of sensors, rules or mappings may need the log to be brought to the cursor afresh.
    pub fn suits_a_session(&self) -> bool {
        self.layout.as_ref().is_none_or(|(_, amendment)| amendment.keeps_head())
            && self.tokens.as_ref().is_none_or(|tokens| !tokens.is_empty())
    }
}

/// What a hub sends.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Amend {
    pub amendment: ConfigAmendment,
    /// The number of the loan that [`Succession::slices`] gives.
    pub loan: u32,
    /// For the new config.
    pub warrant: Option<Arc<Warrant>>,
}

/// How the measures of one layout follow from those of the last.
pub struct Succession {
    /// For each new measure, the old one that had its values.
    pub ancestors: Vec<Option<MeasureNo>>,
    pub renumbering: Option<Renumbering>,
    old_version: tiertrack_query::Version,
}

impl Succession {
    pub fn new(old: &Layout, new: &Layout) -> Succession {
        let ancestors = ancestors(old, new);
        let renumbering = Renumbering::of(ancestors.iter().copied(), old.measures.len());
        Succession { ancestors, renumbering, old_version: old.version }
    }

    /// The slices that follow from the `old` ones. A measure that feeds a new query starts afresh, since nothing is granted for that yet.
    pub fn slices(&self, new: &Layout, old: &[Allowance], tuning: Tuning) -> Vec<Allowance> {
        let is_as_lent = |measure: &Measure| {
            !tuning.is_per_depot(measure.rule) && measure.feeds.iter().all(|feed| feed.born <= self.old_version)
        };
        let slice = |(measure, ancestor): (&Measure, &Option<MeasureNo>)| {
            ancestor.filter(|_| is_as_lent(measure)).map_or(tuning.own_slice(measure), |no| old[no as usize])
        };
        new.measures.iter().zip(&self.ancestors).map(slice).collect()
    }
}
