//! Where the log's lines go. Standard error may be a file on a disk that hangs, or a pipe that nobody reads, so a daemon leaves
//! writing it to a thread that does nothing else.

use std::io::{self, Write};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// In bytes. Any more are dropped.
const MOST_WAITING: usize = 1 << 20;
/// For the last lines, as a process ends.
const PATIENCE: Duration = Duration::from_secs(2);

pub static LOG: Lines = Lines::new();

pub struct Lines {
    /// `None` while each is written by whoever logs it.
    waiting: Mutex<Option<Waiting>>,
    changed: Condvar,
}

#[derive(Default)]
struct Waiting {
    bytes: Vec<u8>,
    dropped: u64,
    is_writing: bool,
}

impl Lines {
    const fn new() -> Lines {
        Lines { waiting: Mutex::new(None), changed: Condvar::new() }
    }

    /// From now on no line is waited for. Call [`Lines::finish`] before the process ends.
    pub fn write_apart(&'static self, mut out: impl Write + Send + 'static) -> io::Result<()> {
        let mut waiting = self.waiting.lock();
        std::thread::Builder::new().name("log".into()).spawn(move || {
            loop {
                let Waiting { mut bytes, dropped, .. } = self.next();
                if dropped > 0 {
                    bytes
                        .extend(format!("{dropped} lines were left out, since the log could not be written\n").bytes());
                }
                out.write_all(&bytes).ok();
            }
        })?;
        *waiting = Some(Waiting::default());
        Ok(())
    }

    fn next(&self) -> Waiting {
        let mut waiting = self.waiting.lock();
        waiting.iter_mut().for_each(|it| it.is_writing = false);
        self.changed.notify_all();
        self.changed.wait_while(&mut waiting, |it| it.as_ref().is_none_or(|it| it.bytes.is_empty()));
        waiting.replace(Waiting { is_writing: true, ..Waiting::default() }).unwrap_or_default()
    }

    pub fn finish(&self) {
        let is_busy = |it: &mut Option<Waiting>| it.as_ref().is_some_and(|it| it.is_writing || !it.bytes.is_empty());
        self.changed.wait_while_for(&mut self.waiting.lock(), is_busy, PATIENCE);
    }
}

/// Each write is one line.
impl Write for &Lines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        match &mut *self.waiting.lock() {
            None => return io::stderr().write(line),
            Some(waiting) if waiting.bytes.len() < MOST_WAITING => waiting.bytes.extend(line),
            Some(waiting) => waiting.dropped += 1,
        }
        self.changed.notify_all();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_log_that_nobody_reads_holds_up_no_line_and_says_how_many_it_left_out() {
        static LINES: Lines = Lines::new();
        let ((reader, writer), count) = (io::pipe().unwrap(), 4 * MOST_WAITING / 1000);
        LINES.write_apart(writer).unwrap();
        (0..count).for_each(|no| (&LINES).write_all(format!("{no:0999}\n").as_bytes()).unwrap());
        let (mut lines, mut told, mut notes) = (BufReader::new(reader).lines(), 0, 0);
        while told < count {
            match lines.next().unwrap().unwrap().split_once(' ') {
                Some((dropped, _)) => (told, notes) = (told + dropped.parse::<usize>().unwrap(), notes + 1),
                None => told += 1,
            }
        }
        assert!(told == count && notes > 0);
    }
}
