//! What the archive's readers ask, to learn whether they have had every reading that has counted.

use axum::body::Bytes;
use axum::extract::State;
use axum::response::Response;
use tiertrack_protocol::Selector;
use tiertrack_protocol::inquiry::Inquiry;
use tiertrack_protocol::unarchived::{ArchiveRead, DepotRead, Unarchived};
use tiertrack_query::{Catalog, DepotId, Mark, Sensor, SensorNo, runs_of};

use super::inquiries::respond;
use super::{Refusal, ScopedViewer, parse};
use crate::daemon::root::Root;
use crate::http::ApiError;

/// It goes by every number that the token may see, former and retired ones too.
fn inquiry(catalog: &Catalog, only: &Selector, read: &ArchiveRead) -> Inquiry {
    let (admits, named) = (catalog.having(&only.0), catalog.places_of(read.sensors.iter().map(String::as_str)));
    // A version that these roots have not reached is another history's.
    let is_new = |it: &Sensor| {
        read.changed_after.is_some_and(|known| u64::from(it.added) > known || known > u64::from(catalog.version))
    };
    let depots = (0..=DepotId::MAX).zip(catalog.depots.iter()).filter_map(|(id, depot)| {
        let has_all = read.depots.contains(&depot.name);
        let is_meant = |&(no, sensor): &_| has_all || is_new(sensor) || named.binary_search(&(id, no)).is_ok();
        let meant = (0..=SensorNo::MAX).zip(depot.sensors.iter()).filter(is_meant).map(|it| it.0);
        let sensors = Some(runs_of(meant.filter(|&no| admits(id, no)))).filter(|it| !it.is_empty())?;
        let mark = read.marks.get(&depot.name).map(|&[count, boot]| Mark { count, boot });
        Some(DepotRead { depot: id, sensors, to: read.read_to.get(&depot.name).map(|&time| time.max(-1)), mark })
    });
    let furthest = read.read_to.values().copied().fold(-1, i64::max);
    Inquiry::Unarchived { from: read.from, to: read.to, depots: depots.collect(), furthest }
}

/// The readings of a period that have counted, and are past what has been read of the archive. It changes nothing.
#[utoipa::path(post, path = "/api/v1/unarchived", operation_id = "find_unarchived", request_body = ArchiveRead,
    responses((status = 200, body = Unarchived), (status = "default", body = Refusal)))]
pub(super) async fn find(
    State(root): State<Root>,
    ScopedViewer(viewer): ScopedViewer,
    body: Bytes,
) -> Result<Response, ApiError> {
    let (read, only) = (parse::<ArchiveRead>(&body)?, viewer.only.clone());
    let catalog = root.glance(|state| state.shared_catalog()).await;
    let inquiry = viewer.scan(&root, move || inquiry(&catalog, &only, &read)).await?;
    root.inquire(inquiry, viewer.since).await.map(respond)
}
