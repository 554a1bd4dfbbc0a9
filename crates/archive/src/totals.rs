//! Depots' saved totals. Each is an object of its own, whose name is its id, so that a listing finds the newest.
//!
//! They only shorten a rebuild. Nothing accounts for them, and any may be deleted.

use object_store::path::Path;
use tiertrack_query::Mark;
use tiertrack_records::fetch::{Answer, Totals, TotalsId, TotalsPart};

use crate::names::{TOTALS, folder};
use crate::store::unless_gone;
use crate::{Archive, Result};

fn path(depot: &str, TotalsId { time, mark: Mark { count, boot }, size, sum }: TotalsId) -> Path {
    folder(TOTALS, depot).join(format!("{time:013}_{count}_{boot}_{size}_{sum}"))
}

fn parse(path: &Path) -> Option<TotalsId> {
    let [time, count, boot, size, sum] = path.filename()?.split('_').collect::<Vec<_>>()[..] else { return None };
    let mark = Mark { count: count.parse().ok()?, boot: boot.parse().ok()? };
    Some(TotalsId { time: time.parse().ok()?, mark, size: size.parse().ok()?, sum: sum.parse().ok()? })
}

impl Archive {
    pub async fn store_totals(&self, depot: &str, totals: Totals) -> Result<()> {
        self.put(&path(depot, totals.id()), totals.bytes.into()).await
    }

    /// The newest that are wanted and sound.
    pub(crate) async fn find_totals(&self, depot: &str, is_wanted: impl Fn(TotalsId) -> bool) -> Result<Answer> {
        let listed =
            self.list(folder(TOTALS, depot)).await?.into_iter().filter(|it| it.size <= Totals::MOST_BYTES as u64);
        let mut ids = Vec::from_iter(listed.filter_map(|meta| parse(&meta.location)).filter(|&id| is_wanted(id)));
        ids.sort_by_key(|id| std::cmp::Reverse(id.time));
        for id in ids {
            let bytes = unless_gone(self.get_bytes(&path(depot, id)).await)?;
            let totals = bytes.and_then(|bytes| TotalsPart { id, offset: 0, bytes: bytes.into() }.into_totals());
            if let Some(totals) = totals {
                return Ok(Answer::Totals(TotalsPart::whole(totals)));
            }
        }
        Ok(Answer::NOTHING)
    }
}
