//! The same job done with redb, for comparison. It has no shares, expiry or search, which could only add to its costs.

use std::collections::BTreeMap;
use std::fs;
use std::panic::catch_unwind;
use std::path::Path;
use std::time::Duration;

use fastrand::Rng;
use redb::{Database, Durability, ReadableDatabase, ReadableTable, TableDefinition};
use tiertrack_query::{Mark, Stretch, Time};
use tiertrack_store::{Query, Write};

use crate::Candidate;

/// By depot, boot and last count.
const BLOCKS: TableDefinition<(&str, u64, u64), &[u8]> = TableDefinition::new("blocks");
/// Groups of writes in the order that they came, so that a commit touches few pages.
const INBOX: TableDefinition<u64, &[u8]> = TableDefinition::new("inbox");
/// About as often as the store makes a table.
const PACK_EVERY: Duration = Duration::from_secs(60);

pub struct Redb {
    database: Database,
    /// Otherwise each report is one row.
    has_inbox: bool,
    groups: u64,
    waiting: BTreeMap<String, Stretch>,
    packed_at: Duration,
}

impl Redb {
    pub fn open(folder: &Path, has_inbox: bool) -> Redb {
        let database = Database::builder().set_cache_size(32 << 20).create(folder.join("copy.redb")).unwrap();
        let mut redb = Redb { database, has_inbox, groups: 0, waiting: BTreeMap::new(), packed_at: Duration::ZERO };
        if let Ok(inbox) = redb.database.begin_read().unwrap().open_table(INBOX) {
            inbox.iter().unwrap().for_each(|row| redb.remember(postcard::from_bytes(row.unwrap().1.value()).unwrap()));
        }
        redb
    }

    fn remember(&mut self, group: Vec<(String, Stretch)>) {
        for (depot, stretch) in group {
            let empty = Stretch { batches: Vec::new(), ..stretch };
            self.waiting.entry(depot).or_insert(empty).batches.extend(stretch.batches);
        }
    }
}

fn put(table: &mut redb::Table<(&str, u64, u64), &[u8]>, depot: &str, stretch: &Stretch) {
    let row = postcard::to_stdvec(&(stretch.parent, stretch.after, tiertrack_records::pack(&stretch.batches))).unwrap();
    table.insert((depot, stretch.boot(), stretch.end().count), &row[..]).unwrap();
}

impl Candidate for Redb {
    fn keep(&mut self, writes: Vec<Write>) {
        let group = Vec::from_iter(writes.into_iter().map(|mut write| (write.depot, write.stretches.remove(0))));
        let transaction = self.database.begin_write().unwrap();
        if self.has_inbox {
            self.groups += 1;
            transaction
                .open_table(INBOX)
                .unwrap()
                .insert(self.groups, &postcard::to_stdvec(&group).unwrap()[..])
                .unwrap();
            self.remember(group);
        } else {
            let mut blocks = transaction.open_table(BLOCKS).unwrap();
            group.iter().for_each(|(depot, stretch)| put(&mut blocks, depot, stretch));
        }
        transaction.commit().unwrap();
    }

    fn tidy(&mut self, uptime: Duration) -> bool {
        if !self.has_inbox || uptime < self.packed_at + PACK_EVERY {
            return false;
        }
        let mut transaction = self.database.begin_write().unwrap();
        transaction.set_durability(Durability::None).unwrap();
        let mut blocks = transaction.open_table(BLOCKS).unwrap();
        std::iter::from_fn(|| self.waiting.pop_first())
            .take(100)
            .for_each(|(depot, stretch)| put(&mut blocks, &depot, &stretch));
        drop(blocks);
        if self.waiting.is_empty() {
            transaction.delete_table(INBOX).unwrap();
            self.packed_at = uptime;
        }
        transaction.commit().unwrap();
        !self.waiting.is_empty()
    }

    fn find(&mut self, query: &Query) -> usize {
        let count =
            |stretch: &Stretch| stretch.batches.iter().filter(|it| it.logged_at > query.after).map(|it| it.len()).sum();
        let (mut found, mut mark, mut by) =
            self.waiting.get(&query.depot).map_or((0, query.end, Time::MAX), |it| (count(it), it.parent, it.after));
        let blocks = self.database.begin_read().unwrap().open_table(BLOCKS).unwrap();
        while mark.count > 0 && by > query.after {
            let row = blocks.get((&query.depot[..], mark.boot, mark.count)).unwrap().unwrap();
            let (parent, after, packed): (Mark, Time, Vec<u8>) = postcard::from_bytes(row.value()).unwrap();
            found += count(&Stretch { parent, after, batches: tiertrack_records::unpack(&packed).unwrap() });
            (mark, by) = (parent, after);
        }
        found
    }
}

/// Spoils 512 bytes of a database that was closed cleanly, in many places, and counts what reading it all then gives.
pub fn damage(folder: &Path, rng: &mut Rng) {
    let (path, row) = (folder.join("copy.redb"), |count: u64| [count as u8; 100]);
    let database = Database::create(&path).unwrap();
    let transaction = database.begin_write().unwrap();
    let mut blocks = transaction.open_table(BLOCKS).unwrap();
    (0..20_000).for_each(|count| drop(blocks.insert(("d", 0, count), &row(count)[..]).unwrap()));
    drop(blocks);
    transaction.commit().unwrap();
    drop(database);
    let (whole, mut outcomes) = (fs::read(&path).unwrap(), BTreeMap::<&str, u32>::new());
    std::panic::set_hook(Box::new(|_| {}));
    for _ in 0..300 {
        let (mut bytes, sector) = (whole.clone(), rng.usize(..whole.len() / 512) * 512);
        rng.fill(&mut bytes[sector..sector + 512]);
        fs::write(&path, bytes).unwrap();
        let read = catch_unwind(|| -> Result<bool, redb::Error> {
            let database = std::mem::ManuallyDrop::new(Database::create(&path)?);
            let blocks = database.begin_read()?.open_table(BLOCKS)?;
            (0..20_000).try_fold(true, |is_right, count| {
                Ok(blocks.get(("d", 0, count))?.is_some_and(|it| it.value() == row(count)) && is_right)
            })
        });
        fs::remove_file(&path).unwrap();
        let outcome = read.map_or("panic", |read| {
            read.map_or("error", |is_right| if is_right { "right" } else { "wrong in silence" })
        });
        *outcomes.entry(outcome).or_default() += 1;
    }
    println!("{outcomes:?}");
}
