//! Stretches of log time in which acknowledged batches may have been cut off the end of the log.
//!
//! Nothing says how far such damage ran, so a stretch lasts until whatever is logged next. It is not a gap in a segment, since
//! it may be no more than a torn write: tips pass over it, and a mark shows whether anything that was covered is gone.
//!
//! Each is an empty file. It is `cut` before the bytes are cut off, `cut.AFTER` once the log is open, and at last `cut.AFTER.TO`.

use std::io;

use tiertrack_query::{Gap, Time};

use crate::{Disk, folder};

const NAME: &str = "cut";

#[derive(Default)]
pub struct Cuts {
    pub ended: Vec<Gap>,
    /// Where the one begins that has no end yet.
    pub open: Option<Time>,
}

pub fn begin(disk: &dyn Disk) -> io::Result<()> {
    folder::replace(disk, NAME, &[])
}

impl Cuts {
    pub fn find(disk: &dyn Disk, last_time: Time) -> io::Result<Cuts> {
        if disk.list()?.iter().any(|name| name == NAME) {
            disk.rename(NAME, &format!("{NAME}.{last_time}")).and_then(|()| disk.sync())?;
        }
        let mut cuts = Cuts::default();
        for name in disk.list()? {
            let Some(times) = name.strip_prefix(NAME).and_then(|rest| rest.strip_prefix('.')) else { continue };
            match Vec::from_iter(times.split('.').map(str::parse))[..] {
                [Ok(after)] => cuts.open = cuts.open.max(Some(after)),
                [Ok(after), Ok(to)] if after < to => {
                    cuts.ended.push(Gap { after, to, newest: -1, end: Default::default() })
                }
                _ => {}
            }
        }
        Ok(cuts)
    }

    pub fn add(&mut self, disk: &dyn Disk, to: Time) -> io::Result<()> {
        folder::replace(disk, &format!("{NAME}.{}.{to}", to - 1), &[])?;
        self.ended.push(Gap { after: to - 1, to, newest: -1, end: Default::default() });
        Ok(())
    }

    /// Call once something has been logged just after `to`. If the new name does not last, the next start works it out again.
    pub fn end(&mut self, disk: &dyn Disk, to: Time) {
        let Some(after) = self.open.take() else { return };
        let renamed = disk.rename(&format!("{NAME}.{after}"), &format!("{NAME}.{after}.{to}"));
        if let Err(error) = renamed.and_then(|()| disk.sync()) {
            tracing::warn!(%error, "cannot record where the damage at the log's end stops");
        }
        self.ended.extend((after < to).then_some(Gap { after, to, newest: -1, end: Default::default() }));
    }
}
