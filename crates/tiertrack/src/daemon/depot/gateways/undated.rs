//! Which sensors' messages come without times, and since when. See [`Depot::note_undated`].
//!
//! It outlasts a restart, since the other depot of a move may pass on its own readings of the same messages days later.

use std::collections::HashMap;
use std::path::Path;

use tiertrack_depot::Depot;
use tiertrack_log::DiskLog;
use tiertrack_query::Time;

use super::side_file::SideFile;

pub struct Undated {
    file: SideFile,
    since: HashMap<String, Option<Time>>,
}

impl Undated {
    pub fn open(data: &Path, depot: &mut Depot<DiskLog>) -> Undated {
        let mut since = HashMap::<String, _>::new();
        let file = SideFile::open(data.join("undated"), |_, (name, it)| _ = since.insert(name, it));
        since.iter().for_each(|(name, &time)| depot.note_undated(name.clone(), time));
        Undated { file, since }
    }

    /// What cannot be saved is still news at the sensor's next message.
    pub fn note(&mut self, depot: &mut Depot<DiskLog>, sensors: Vec<(String, Option<Time>)>) {
        let mut news = HashMap::<String, Option<Time>>::new();
        for (name, time) in sensors {
            let was_undated = news.get(&name).or(self.since.get(&name)).is_some_and(Option::is_some);
            if depot.has_had(&name) && was_undated != time.is_some() {
                depot.note_undated(name.clone(), time);
                news.insert(name, time);
            }
        }
        if news.is_empty() {
            return;
        }
        match self.file.append(&Vec::from_iter(&news)) {
            Ok(()) => self.since.extend(news),
            Err(error) => return tracing::warn!("cannot save which sensors send no times: {error}"),
        }
        self.file.compact(self.since.iter());
    }
}
