//! The second copy of every reading, in an object store.
//!
//! ```text
//! incoming/HUB/…         a minute of all one hub's depots         merged within the hour into
//! hours/DEPOT/…          an hour of one depot                     merged after a day into
//! days/DEPOT/…           a day of one depot                       never changed or deleted
//! totals/DEPOT/…         what a depot saved, so that a rebuild needs none of its log before that
//! sensors/SENSOR/DEPOT   says where to look for a sensor
//! moves/SENSOR/DEPOT/T   says when the fleet put it there, if it has been at several
//! retired/DEPOT/T        says when a depot left the fleet
//! receipts/…             says that one of those two was stored
//! fleet/…                one change of the fleet, with the labels of the sensors that it touched
//! id/ID                  says which archive this is
//! aside/…                objects with a forged part               kept for the operator
//! ```
//!
//! **The archive is the union of its objects.** An object is written once, under a name that comes from its content, and
//! is deleted only after all that it holds has been written one level down. Readers look at the levels in that same order,
//! and drop repeats. So any number of hubs may write and merge at once, and die at any point, with no lock and no
//! conditional write: the worst that can happen is that a reading is stored twice.
//!
//! Each object also says which stretches of a depot's log it accounts for. They must join up, which is how a missing
//! object is found. It keeps every record of those stretches, in log order and under their marks, so that a log can be read
//! back as it was. `docs/formats/archive.md` draws the bytes.

mod aftermath;
mod builder;
mod compact;
mod doubts;
mod fleet;
mod folder;
#[cfg(test)]
mod forgeries;
#[cfg(test)]
mod garbled;
mod identity;
mod leads;
mod life;
mod log;
mod merge;
mod names;
mod object;
mod omissions;
mod reach;
mod read;
mod readings;
mod replies;
mod s3;
mod scan;
mod section;
mod signers;
mod stays;
mod store;
mod totals;
mod unsynced;
mod verify;
mod versions;
mod write;
mod write_once;

pub use tiertrack_series::{Arrival, Dated, Fleets, Moves, Piece, Point, Ranges, Upload};

pub use self::aftermath::Aftermath;
pub use self::compact::Compactor;
pub use self::doubts::{Doubts, Shortfall};
pub use self::fleet::{FleetChange, FleetHistory, Labels};
pub use self::life::{Era, Life, Subject};
pub use self::read::{Selection, Wanted};
pub use self::readings::{Rejection, Row};
pub use self::scan::{Findings, Need, Scanner, Stretch};
pub use self::section::Coverage;
pub use self::signers::Signers;
pub use self::store::{Archive, Location};
pub use self::verify::{InquiryResult, Problem};
pub use self::versions::{LoggedVersions, StoredVersions, Unlabelled};
pub use self::write::Stored;
pub use self::write_once::WriteOnce;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Location(String),
    #[error("cannot use the archive: {0}")]
    Store(object_store::Error),
    #[error("cannot reach S3: {0}")]
    Unreachable(reqwest::Error),
    #[error(
        "there are no credentials for S3. Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or name a profile of ~/.aws in \
         AWS_PROFILE, or give this machine an instance role"
    )]
    NoCredentials,
    #[error(
        "this is not the network's archive, which has the object {0}. Check --archive, and that a share is mounted. \
         Only if that archive is lost for good, make an empty object of that name here"
    )]
    Other(String),
    #[error(
        "the store overwrites an object that it is told to create only if absent (If-None-Match). Use one that refuses, such as \
         Amazon S3 or MinIO"
    )]
    Overwrites,
    #[error("the object {name} is damaged: {why}")]
    Damaged { name: String, why: &'static str },
    #[error(
        "the object {name} has records that {depot} is not known to have signed. If the network's authority has been replaced \
         since, give the earlier one with --ca. Otherwise a hub has forged them: see SECURITY.md"
    )]
    Unsigned { name: String, depot: String },
    #[error("the object {name} has format {version}, which is from a later release")]
    Newer { name: String, version: u8 },
}

impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Error {
        Error::Store(error)
    }
}

pub type Result<T> = std::result::Result<T, Error>;

/// Runs work that takes the processor for a while, without holding up requests.
async fn compute<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(outcome) => outcome,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and will drop the caller too.
        Err(Err(_)) => std::future::pending().await,
    }
}
