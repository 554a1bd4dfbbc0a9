//! A depot takes only a config that accounts for its sensors. Given any other it is **held**: it logs on under its own, and reports nothing.
//!
//! That happens only to roots that lack the end of the catalog's history. They may have given its numbers to other sensors.

use std::sync::Arc;

use tiertrack_protocol::message::{DepotToHub, Welcome};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::{Conn, DepotConfig};
use tiertrack_query::{Layout, Log, SensorNo};

use super::Depot;

const WHY: &str =
    "the roots cannot account for this depot's sensors, so it is held; see `A held depot` in the operations guide";

impl<L: Log> Depot<L> {
    /// Turns a welcome down if it must, and returns whether it did.
    pub(super) fn holds(&mut self, mono: Mono, conn: Conn, welcome: &Welcome, config: &DepotConfig) -> bool {
        // A note can be lost, or be older than the log beside it.
        let logged = self.log.tip().facts.last_heard().map_or(0, |heard| heard.lineage);
        if [self.numbering.fingerprint, logged].into_iter().all(|own| config.layout.accounts_for(own))
            || self.was_lied_to(welcome, config)
        {
            return false;
        }
        if self.fault.replace(WHY.to_owned()).as_deref() != Some(WHY) {
            tracing::error!("{WHY}");
        }
        self.parents.send(mono, conn, DepotToHub::Held { session: welcome.session }, &mut self.out);
        true
    }

    /// The same roots never go back, so sensors that they lack were made up by a hub. Those are given up if nothing was logged for them.
    /// And they have only one first fleet, even if their disks are rolled back. So there it is enough that the readings keep their names.
    fn was_lied_to(&self, welcome: &Welcome, config: &DepotConfig) -> bool {
        let lasts = (0..=SensorNo::MAX).zip(self.log.tip().last.iter());
        let read = lasts.filter(|(_, last)| last.is_some()).filter_map(|(no, _)| self.numbering.at_root(no));
        let read = Vec::from_iter(read.map(usize::from));
        let in_use = read.iter().max().map_or(0, |last| last + 1);
        let first_names = |layout: &Layout| {
            let names = read.iter().map(|&no| Some(layout.sensors.get(no)?.name.clone()));
            names.collect::<Option<Vec<_>>>().filter(|_| layout.fleet == 0)
        };
        let own = self
            .config()
            .filter(|_| self.restore_id() == welcome.restore_id && self.log.tip().facts.pending == Default::default());
        own.is_some_and(|own| {
            config.layout.begins_like(&own.layout, in_use)
                || first_names(&own.layout).is_some_and(|names| Some(names) == first_names(&config.layout))
        })
    }

    /// A hub or a root that is behind may know of fewer branches than this depot. Its versions mean the same for all that.
    pub(super) fn with_known_branches(&self, mut config: Arc<DepotConfig>) -> Arc<DepotConfig> {
        let (own, theirs) = (&self.numbering.layout.branches, config.layout.branch());
        if own.iter().rev().skip(1).any(|earlier| earlier.id == theirs) {
            Arc::make_mut(&mut Arc::make_mut(&mut config).layout).branches.clone_from(own);
        }
        config
    }
}
