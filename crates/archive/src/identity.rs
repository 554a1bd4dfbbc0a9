//! Which archive a store holds. A URL cannot say: it may be mistyped, or name a share that is not mounted.
//!
//! So an archive has an *id*, the name of an empty object in it. The roots keep the first id that a hub offers, and hubs
//! store only where they find that one. Hubs that start together may each write an id, and all but one are then ignored.

use bytes::Bytes;
use object_store::path::Path;

use crate::names::{DAYS, HOURS, IDS, INCOMING};
use crate::{Archive, Error, Result};

fn object(id: u64) -> Path {
    Path::from_iter([IDS, &format!("{id:016x}")])
}

impl Archive {
    /// Fails unless this is the archive with that id.
    pub async fn check_id(&self, id: u64) -> Result<()> {
        self.check_folder().await?;
        let object = object(id);
        if self.has(&object).await? { Ok(()) } else { Err(Error::Other(object.to_string())) }
    }

    /// An id to offer to roots that have none. An archive that lacks one is given `new`, unless it is empty although
    /// readings have been archived: then they are somewhere else.
    pub async fn id_to_offer(&self, new: u64, has_archived: bool) -> Result<u64> {
        self.check_folder().await?;
        let parse = |path: &Path| u64::from_str_radix(path.filename()?, 16).ok().filter(|&id| object(id) == *path);
        if let Some(id) = self.list(IDS).await?.iter().find_map(|meta| parse(&meta.location)) {
            return self.sync_folder().await.map(|()| id);
        }
        let mut is_used = false;
        for level in [INCOMING, HOURS, DAYS] {
            is_used = is_used || !self.folders(level).await?.is_empty();
        }
        if has_archived && !is_used {
            return Err(Error::Other(object(new).to_string()));
        }
        self.put(&object(new), Bytes::new()).await?;
        Ok(new)
    }
}
