//! Where a sensor has been, and for how long each depot may have gone on logging for it.
//!
//! A depot takes a sensor's readings until it hears that the sensor has left. The roots store each departure with its version, and a hub
//! stores each release that it finds in a depot's log. A stay ends with its release, or if that never came, with the depot's retirement.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use object_store::path::Path;
use tiertrack_query::{Time, Version};

use crate::names::{LEAVING, RELEASED, RETIRED, owner, parse_arrival};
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

/// For each sensor's segment, when it was put at which depot's segment, in order. Only those that have moved have any.
pub(crate) type Arrivals = BTreeMap<String, Vec<(Time, String)>>;

/// The folders that [`Ends`] are read from.
pub(crate) const ENDS: [&str; 3] = [LEAVING, RELEASED, RETIRED];

/// When a sensor that was at a depot at some time was next put at another. Roots that are founded anew give their first depot the time 0 too.
pub(crate) fn left_after(arrivals: &[(Time, String)], depot: &str, time: Time) -> Option<Time> {
    arrivals.iter().find(|next| next.0 > time && next.1 != depot).map(|next| next.0)
}

/// What is stored of the ends of one depot's stays.
#[derive(Default)]
pub(crate) struct Ends {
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
    pub fn of_stay(&self, left: Time, archived_to: Time) -> Time {
        let released = match self.departures.get(&left) {
            Some(&version) => self.releases.range((version, Time::MIN)..).next().map(|it| it.1.max(left)),
            None => (archived_to > left).then_some(left),
        };
        released.or(self.retirements.range(left..).next().copied()).unwrap_or(Time::MAX)
    }

    /// Where the depot's log ends, if it was retired after a sensor `came`. It logs on until it hears of that.
    pub fn closed_after(&self, came: Time, archived_to: Time) -> Time {
        self.retirements.range(came + 1..).next().map_or(Time::MAX, |&retired| retired.max(archived_to))
    }
}

impl Archive {
    pub(crate) async fn list_all(&self, folders: Vec<Path>) -> Result<Vec<ObjectMeta>> {
        stream::iter(folders).map(|folder| self.list(folder)).buffer_unordered(REQUESTS).try_concat().await
    }

    pub(crate) async fn arrivals(&self, folders: Vec<Path>) -> Result<Arrivals> {
        let mut arrivals = Arrivals::new();
        for ObjectMeta { location, .. } in self.list_all(folders).await? {
            arrivals.entry(owner(&location).into()).or_default().extend(parse_arrival(&location));
        }
        arrivals.values_mut().for_each(|own| own.sort_unstable());
        Ok(arrivals)
    }

    /// By depot's segment.
    pub(crate) async fn ends(&self, folders: Vec<Path>) -> Result<BTreeMap<String, Ends>> {
        let mut ends = BTreeMap::<String, Ends>::new();
        for ObjectMeta { location, .. } in self.list_all(folders).await? {
            ends.entry(owner(&location).into()).or_default().note(&location);
        }
        Ok(ends)
    }

    pub(crate) async fn stays(
        &self,
        arrivals: &Arrivals,
        archived_to: &BTreeMap<String, Time>,
    ) -> Result<BTreeMap<String, Vec<Stay>>> {
        let depots =
            BTreeSet::from_iter(arrivals.values().flat_map(|it| it.iter().rev().skip(1)).map(|it| it.1.as_str()));
        let folders = depots.into_iter().flat_map(|depot| ENDS.map(|level| Path::from_iter([level, depot])));
        let ends = self.ends(Vec::from_iter(folders)).await?;
        let stays = |arrivals: &[(Time, String)]| {
            Vec::from_iter(arrivals.iter().map(|(came, depot)| {
                let left = left_after(arrivals, depot, *came);
                let archived_to = archived_to.get(depot).copied().unwrap_or(-1);
                let ended = left.map(|left| ends.get(depot).unwrap_or(&Ends::default()).of_stay(left, archived_to));
                Stay { depot: depot.clone(), came: *came, ended }
            }))
        };
        Ok(arrivals.iter().map(|(sensor, arrivals)| (sensor.clone(), stays(arrivals))).collect())
    }
}
