//! Where a sensor has been, and for how long each depot may have gone on logging for it.
//!
//! A depot takes a sensor's readings until it hears that the sensor has left. The roots store each departure with its version, and a hub
//! stores each release that it finds in a depot's log. A stay ends with its release, or if that never came, with the depot's retirement.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use object_store::path::Path;
use tiertrack_query::{Time, Version};

use crate::names::{LEAVING, RELEASED, RETIRED, owner};
use crate::store::REQUESTS;
use crate::{Archive, Result};

/// In log time.
#[derive(Clone, Debug)]
pub(crate) struct Stay {
    /// Its segment.
    pub depot: String,
    pub came: Time,
    /// `None` while the sensor is there, and `Time::MAX` if it has left and the depot may not know.
    pub ended: Option<Time>,
}

/// What is stored of the ends of one depot's stays.
#[derive(Default)]
struct Ends {
    departures: BTreeMap<Time, Version>,
    releases: BTreeSet<(Version, Time)>,
    retirements: BTreeSet<Time>,
}

impl Ends {
    fn note(&mut self, path: &Path) -> Option<()> {
        match path.as_ref().split('/').collect::<Vec<_>>()[..] {
            [LEAVING, _, version, time] => _ = self.departures.insert(time.parse().ok()?, version.parse().ok()?),
            [RELEASED, _, version, time] => _ = self.releases.insert((version.parse().ok()?, time.parse().ok()?)),
            [RETIRED, _, time] => _ = self.retirements.insert(time.parse().ok()?),
            _ => {}
        }
        Some(())
    }

    /// Earlier releases stored no departures, and nor do roots that were founded anew with the sensor elsewhere. The depot is then taken
    /// to have heard at once, if it is `archived_to` a later time.
    fn of_stay(&self, left: Time, archived_to: Time) -> Time {
        let released = match self.departures.get(&left) {
            Some(&version) => self.releases.range((version, Time::MIN)..).next().map(|it| it.1.max(left)),
            None => (archived_to > left).then_some(left),
        };
        released.or(self.retirements.range(left..).next().copied()).unwrap_or(Time::MAX)
    }
}

impl Archive {
    /// `arrivals` has, for each sensor, when it was put at which depot, in order.
    pub(crate) async fn stays(
        &self,
        arrivals: &BTreeMap<String, Vec<(Time, String)>>,
        archived_to: &BTreeMap<String, Time>,
    ) -> Result<BTreeMap<String, Vec<Stay>>> {
        let depots =
            BTreeSet::from_iter(arrivals.values().flat_map(|it| it.iter().rev().skip(1)).map(|it| it.1.as_str()));
        let folders = depots
            .into_iter()
            .flat_map(|depot| [LEAVING, RELEASED, RETIRED].map(|level| Path::from_iter([level, depot])));
        let lists = stream::iter(Vec::from_iter(folders)).map(|folder| self.list(folder));
        let mut ends = BTreeMap::<String, Ends>::new();
        for ObjectMeta { location, .. } in lists.buffer_unordered(REQUESTS).try_concat().await? {
            ends.entry(owner(&location).into()).or_default().note(&location);
        }
        let stays = |arrivals: &[(Time, String)]| {
            Vec::from_iter(arrivals.iter().map(|(came, depot)| {
                // Roots that are founded anew give their first depot the time 0 too.
                let left = arrivals.iter().find(|next| next.0 > *came && next.1 != *depot).map(|next| next.0);
                let archived_to = archived_to.get(depot).copied().unwrap_or(-1);
                let ended = left.map(|left| ends.get(depot).unwrap_or(&Ends::default()).of_stay(left, archived_to));
                Stay { depot: depot.clone(), came: *came, ended }
            }))
        };
        Ok(arrivals.iter().map(|(sensor, arrivals)| (sensor.clone(), stays(arrivals))).collect())
    }
}
