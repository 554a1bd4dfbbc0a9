//! Making a file durable after a sync of it has failed.
//!
//! Some file systems find that they are full only at a sync. The pages that they could not write then stay in the cache, where
//! they can be read, and no later sync writes them. A database that is opened again would build on them. So they are all
//! written again first. That changes no byte, and so a crash in the middle does no harm.

use redb::{BackendError, StorageBackend};

const PAGE: usize = 4096;

pub(crate) fn rewrite(file: &impl StorageBackend) -> Result<(), BackendError> {
    let (length, mut chunk) = (file.len()?, vec![0; 256 * PAGE]);
    for start in (0..length).step_by(chunk.len()) {
        chunk.truncate((length - start).min(chunk.len() as u64) as usize);
        file.read(start, &mut chunk)?;
        // No page that is in use is all zeros, and a hole would take up room.
        let pages = chunk.chunks(PAGE).zip((start..).step_by(PAGE));
        pages.filter(|(page, _)| page.iter().any(|&byte| byte != 0)).try_for_each(|(page, at)| file.write(at, page))?;
    }
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::sync::Arc;

    use parking_lot::Mutex;
    use redb::{Database, ReadableDatabase, ReadableTableMetadata, TableDefinition};

    use super::*;

    const ROWS: TableDefinition<u64, &[u8]> = TableDefinition::new("rows");

    #[derive(Debug, Default)]
    struct Pages {
        cached: Vec<u8>,
        durable: Vec<u8>,
        dirty: Vec<std::ops::Range<usize>>,
        /// How many more syncs succeed, if the disk is about to be full.
        syncs_left: Option<usize>,
    }

    /// A file whose failed sync leaves its pages clean, as on Linux.
    #[derive(Clone, Debug, Default)]
    struct CachedFile(Arc<Mutex<Pages>>);

    impl StorageBackend for CachedFile {
        fn len(&self) -> Result<u64, BackendError> {
            Ok(self.0.lock().cached.len() as u64)
        }

        fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
            out.copy_from_slice(&self.0.lock().cached[offset as usize..][..out.len()]);
            Ok(())
        }

        fn set_len(&self, len: u64) -> Result<(), BackendError> {
            let Pages { cached, durable, dirty, .. } = &mut *self.0.lock();
            [cached, durable].into_iter().for_each(|bytes| bytes.resize(len as usize, 0));
            dirty.retain(|range| range.end <= len as usize);
            Ok(())
        }

        fn sync_data(&self) -> Result<(), BackendError> {
            let Pages { cached, durable, dirty, syncs_left } = &mut *self.0.lock();
            let dirty = std::mem::take(dirty);
            if std::mem::replace(syncs_left, syncs_left.map(|left| left.saturating_sub(1))) == Some(0) {
                return Err(io::Error::from(io::ErrorKind::StorageFull).into());
            }
            dirty.into_iter().for_each(|range| durable[range.clone()].copy_from_slice(&cached[range]));
            Ok(())
        }

        fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
            let (mut pages, range) = (self.0.lock(), offset as usize..offset as usize + data.len());
            pages.cached[range.clone()].copy_from_slice(data);
            pages.dirty.push(range);
            Ok(())
        }
    }

    fn open(file: &CachedFile) -> Result<Database, redb::Error> {
        let mut builder = Database::builder();
        Ok(builder.set_check_integrity_on_open(true).create_with_backend(file.clone())?)
    }

    fn insert(database: &Database, keys: std::ops::Range<u64>) -> Result<(), redb::Error> {
        let transaction = database.begin_write()?;
        for key in keys {
            transaction.open_table(ROWS)?.insert(key, &[7; 1000][..])?;
        }
        Ok(transaction.commit()?)
    }

    fn rows(database: &Database) -> Option<u64> {
        database.begin_read().ok()?.open_table(ROWS).ok()?.len().ok()
    }

    /// Whether a commit outlasts a power cut, if the one before it failed after so many syncs and the member restarted.
    fn is_durable_after_a_failed_sync(syncs: usize, is_rewritten: bool) -> bool {
        let file = CachedFile::default();
        let database = open(&file).unwrap();
        insert(&database, 0..100).unwrap();
        insert(&database, 0..100).unwrap();
        file.0.lock().syncs_left = Some(syncs);
        insert(&database, 100..110).ok();
        drop(database);
        file.0.lock().syncs_left = None;

        let database = open(&file).unwrap();
        if is_rewritten {
            rewrite(&file).unwrap();
        }
        insert(&database, 110..111).unwrap();
        let durable = file.0.lock().durable.clone();
        let rebooted = CachedFile(Arc::new(Mutex::new(Pages { cached: durable.clone(), durable, ..Pages::default() })));
        open(&rebooted).ok().and_then(|it| rows(&it)) == rows(&database)
    }

    #[test]
    fn what_is_committed_after_a_failed_sync_outlasts_a_power_cut() {
        let outcomes = |is_rewritten| [0, 1, 2].map(|syncs| is_durable_after_a_failed_sync(syncs, is_rewritten));
        assert_eq!(outcomes(true), [true; 3]);
        assert_ne!(outcomes(false), [true; 3]);
    }
}
