//! Damage, as opposed to the ordinary failures of a disk.

use std::io;

use rustix::io::Errno;

/// Bytes that were once synced are wrong or gone. It travels inside an [`io::Error`] of kind `InvalidData`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the log is damaged: {file}, offset {offset}: {fault}")]
pub struct Damage {
    pub file: String,
    pub offset: u64,
    pub fault: Fault,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("the file is missing")]
    Missing,
    #[error("this is not a tiertrack log file")]
    Foreign,
    #[error("it has format version {0}, and this program reads version {known}", known = crate::frame::VERSION)]
    Version(u8),
    #[error("the checksum does not match")]
    Checksum,
    #[error("the file ends too soon")]
    Short,
    #[error("the contents cannot be decoded")]
    Malformed,
    #[error("a time goes backward")]
    Order,
    #[error("it does not join up with the segment next to it")]
    Discontinuous,
    #[error("it overlaps the segment next to it")]
    Overlap,
}

/// The disk failed to read a file, which says nothing of its bytes. It travels inside an [`io::Error`] too.
#[derive(Debug, thiserror::Error)]
#[error(
    "the disk cannot read {file}: {cause}. If that lasts, rename it to {file}.damaged, which gives up what only that file holds"
)]
pub struct Unreadable {
    pub file: String,
    cause: io::Error,
}

impl Unreadable {
    /// Makes one of an error from reading a file, if that is a failure of the disk or of the way to it.
    pub fn naming(file: &str, cause: io::Error) -> io::Error {
        match Errno::from_io_error(&cause) {
            Some(Errno::IO | Errno::BADMSG | Errno::STALE | Errno::TIMEDOUT) => {
                io::Error::other(Unreadable { file: file.into(), cause })
            }
            _ => cause,
        }
    }

    pub fn of(error: &io::Error) -> Option<&Unreadable> {
        error.get_ref()?.downcast_ref()
    }
}

impl Fault {
    pub(crate) fn at(self, file: &str, offset: usize) -> io::Error {
        io::Error::new(io::ErrorKind::InvalidData, Damage { file: file.to_owned(), offset: offset as u64, fault: self })
    }
}

impl Damage {
    /// The damage that an error from the log reports, if that is what it reports.
    pub fn of(error: &io::Error) -> Option<&Damage> {
        error.get_ref()?.downcast_ref()
    }
}
