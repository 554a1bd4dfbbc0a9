//! What the kernel says that this process's threads are doing.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fmt, fs};

/// Each one's name, its state as in `ps`, and the kernel's function that it waits in.
pub struct Threads(Vec<(String, char, String)>);

impl Threads {
    pub fn of(threads: impl IntoIterator<Item = (String, char, String)>) -> Threads {
        Threads(threads.into_iter().collect())
    }

    /// All but the caller's.
    pub fn now() -> Threads {
        let own = fs::read_link("/proc/thread-self").unwrap_or_default();
        let all = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        Threads::of(all.filter(|it| Some(&*it.file_name()) != own.file_name()).filter_map(|it| read(&it.path())))
    }

    pub fn wait_for_a_disk(&self) -> bool {
        self.0.iter().any(|it| it.1 == 'D')
    }
}

fn read(folder: &Path) -> Option<(String, char, String)> {
    let stat = fs::read_to_string(folder.join("stat")).ok()?;
    let (name, rest) = stat.split_once('(')?.1.rsplit_once(") ")?;
    Some((name.to_owned(), rest.chars().next()?, fs::read_to_string(folder.join("wchan")).unwrap_or_default()))
}

impl fmt::Display for Threads {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let describe = |(name, state, place): &(String, char, String)| match state {
            'R' => format!("`{name}` is computing"),
            'D' => format!("`{name}` waits for a disk in {place}"),
            _ => format!("`{name}` waits in {place}"),
        };
        let busiest_first = BTreeSet::from_iter(self.0.iter().map(|it| (!matches!(it.1, 'R' | 'D'), describe(it))));
        write!(formatter, "of its threads, {}", Vec::from_iter(busiest_first.into_iter().map(|it| it.1)).join(", "))
    }
}
