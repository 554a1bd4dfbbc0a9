//! A note, kept outside the data folder, of the log's last mark. An old copy of that folder looks perfectly valid from inside.
//!
//! It is written once a batch is on disk, so it never claims too much, and need not be synced. A depot can do without it.
//! The file is one line of text of constant length: `count boot time checksum`.

use std::fs::{self, File, OpenOptions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use tiertrack_protocol::depot::Depot;
use tiertrack_query::{Log, Mark, Time};

pub struct Witness {
    file: Option<File>,
    noted: Option<Mark>,
}

impl Witness {
    /// Tells a depot that has just started what was last noted. Two processes may share a key, so each data folder has its own file.
    pub fn consult(tls: &Path, data: &Path, depot: &mut Depot<impl Log>) -> Witness {
        let data = std::path::absolute(data).unwrap_or_else(|_| data.to_owned());
        let path = tls.join(format!("witness.{:08x}", crc32fast::hash(data.as_os_str().as_bytes())));
        let file = OpenOptions::new().write(true).create(true).truncate(false).open(&path);
        let file = file.inspect_err(|error| tracing::warn!("cannot write {}: {error}", path.display())).ok();
        // One that cannot be written may be of a log that was replaced long ago.
        if let Some(noted) = file.as_ref().and_then(|_| parse(&fs::read_to_string(&path).ok()?)) {
            depot.hear_witness(noted);
        }
        Witness { file, noted: None }
    }

    pub fn follow(&mut self, depot: &Depot<impl Log>) {
        let news = depot.for_witness().filter(|it| Some(it.0) != self.noted);
        if let Some((file, (mark, time))) = self.file.as_ref().zip(news)
            && file.write_all_at(line(mark, time).as_bytes(), 0).is_ok()
        {
            self.noted = Some(mark);
        }
    }
}

fn line(Mark { count, boot }: Mark, time: Time) -> String {
    let note = format!("{count:020} {boot:020} {time:020}");
    format!("{note} {:08x}\n", crc32fast::hash(note.as_bytes()))
}

fn parse(text: &str) -> Option<(Mark, Time)> {
    let mut words = text.split(' ');
    let mark = Mark { count: words.next()?.parse().ok()?, boot: words.next()?.parse().ok()? };
    let time = words.next()?.parse().ok()?;
    (line(mark, time) == text).then_some((mark, time))
}
