//! A small file that follows something in a node's memory. A thread of its own writes it, so a disk that hangs holds up nothing else.
//!
//! It counts as saved only once it has been written, and a write that fails is tried again.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

const RETRY: Duration = Duration::from_secs(2);
/// For a disk that works, as a node starts. One that takes longer is done without.
pub const AT_A_START: Duration = Duration::from_secs(3);
/// For one that works, in a step or at a stop. A hub that is silent for much longer is probed.
pub const BRIEFLY: Duration = Duration::from_millis(200);

/// `None` only if there is no such file. It waits out the disk's own failures, and any other error names the file.
pub fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match crate::unreadable::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))),
        Ok(bytes) => Ok(Some(bytes)),
    }
}

/// For a file that a node may do without: `None` also if it cannot be read, or not soon.
pub fn read_hint(path: &Path) -> Option<Vec<u8>> {
    let ((sender, outcome), own) = (mpsc::channel(), path.to_owned());
    std::thread::spawn(move || sender.send(std::fs::read(own)));
    let outcome = outcome.recv_timeout(AT_A_START).unwrap_or_else(|late| Err(io::Error::other(late)));
    if let Some(error) = outcome.as_ref().err().filter(|it| it.kind() != io::ErrorKind::NotFound) {
        tracing::warn!(%error, "doing without {}", path.display());
    }
    outcome.ok()
}

/// Replaces a file without a sync, which is enough for what means nothing after a reboot.
pub fn write_hint(path: &Path, bytes: &impl AsRef<[u8]>) -> io::Result<()> {
    let draft = path.with_extension("new");
    path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
    std::fs::write(&draft, bytes).and_then(|()| std::fs::rename(&draft, path))
}

pub struct KeptFile<T>(Arc<(Mutex<Progress<T>>, Condvar)>);

struct Progress<T> {
    /// Only the newest is written.
    next: Option<T>,
    is_saved: bool,
    /// A write has failed or been slow since it was last saved, so it is not worth waiting for.
    is_behind: bool,
    is_dropped: bool,
}

impl<T: Send + 'static> KeptFile<T> {
    /// The log says what is at `stake` when it cannot be written.
    pub fn new(
        path: PathBuf,
        stake: &'static str,
        mut write: impl FnMut(&Path, &T) -> io::Result<()> + Send + 'static,
    ) -> io::Result<KeptFile<T>> {
        let progress = Progress { next: None, is_saved: true, is_behind: false, is_dropped: false };
        let shared = Arc::new((Mutex::new(progress), Condvar::new()));
        let (file, name) = (KeptFile(shared.clone()), path.file_name().unwrap_or_default().to_string_lossy());
        std::thread::Builder::new().name(name.into()).spawn(move || {
            let (mut progress, changed, mut has_failed) = (shared.0.lock(), &shared.1, false);
            loop {
                changed.wait_while(&mut progress, |it| it.next.is_none() && !it.is_dropped);
                let Some(value) = progress.next.take().filter(|_| !progress.is_dropped) else { return };
                let outcome = MutexGuard::unlocked(&mut progress, || write(&path, &value));
                if let (Err(error), false) = (&outcome, std::mem::replace(&mut has_failed, outcome.is_err())) {
                    tracing::warn!(%error, "cannot write {}, so {stake}", path.display());
                }
                progress.is_saved = !has_failed && progress.next.is_none();
                progress.is_behind = has_failed || progress.is_behind && !progress.is_saved;
                changed.notify_all();
                if has_failed {
                    changed.wait_while_for(&mut progress, |it| it.next.is_none() && !it.is_dropped, RETRY);
                    progress.next.get_or_insert(value);
                }
            }
        })?;
        Ok(file)
    }
}

impl<T> KeptFile<T> {
    pub fn set(&self, value: T) {
        let mut progress = self.0.0.lock();
        (progress.next, progress.is_saved) = (Some(value), false);
        self.0.1.notify_all();
    }

    /// Returns whether the last value is saved. A disk that hangs is waited for only once.
    pub fn await_saved(&self, patience: Duration) -> bool {
        let mut progress = self.0.0.lock();
        self.0.1.wait_while_for(&mut progress, |it| !it.is_saved && !it.is_behind, patience);
        progress.is_behind = !progress.is_saved;
        progress.is_saved
    }
}

impl<T> Drop for KeptFile<T> {
    fn drop(&mut self) {
        self.await_saved(BRIEFLY);
        self.0.0.lock().is_dropped = true;
        self.0.1.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FOR_EVER: Duration = Duration::from_secs(3600);

    /// Each write tells its value, and then waits to be told whether it works.
    fn file() -> (KeptFile<u8>, mpsc::Receiver<u8>, mpsc::Sender<bool>) {
        let ((tell, writes), (answer, answers)) = (mpsc::channel(), mpsc::channel::<bool>());
        let write = move |_: &Path, value: &u8| {
            tell.send(*value).unwrap();
            answers.recv().unwrap().then_some(()).ok_or(io::ErrorKind::StorageFull.into())
        };
        (KeptFile::new("file".into(), "nothing", write).unwrap(), writes, answer)
    }

    #[test]
    fn a_write_that_fails_is_not_saved_and_is_tried_again() {
        let (file, writes, answer) = file();
        answer.send(false).unwrap();
        file.set(1);
        assert!(!file.await_saved(FOR_EVER));
        answer.send(true).unwrap();
        assert_eq!(Vec::from_iter(writes.iter().take(2)), [1, 1]);
    }

    #[test]
    fn a_write_that_hangs_is_waited_for_once_and_is_followed_by_the_newest_value() {
        let (file, writes, answer) = file();
        file.set(1);
        assert_eq!((writes.recv(), file.await_saved(BRIEFLY)), (Ok(1), false));
        (2..=3).for_each(|value| file.set(value));
        assert!(!file.await_saved(FOR_EVER));
        (0..2).for_each(|_| answer.send(true).unwrap());
        assert_eq!(writes.recv(), Ok(3));
    }

    #[test]
    fn only_a_file_that_is_not_there_is_absent() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(read(&folder.path().join("none")).unwrap(), None);
        assert!(read(folder.path()).is_err());
    }
}
