//! Why something that was stored cannot be read, and where in it.

use std::{fmt, io};

#[derive(Debug, PartialEq)]
pub struct Error {
    why: String,
    /// Innermost first.
    path: Vec<&'static str>,
}

impl Error {
    /// A condition that is nested deeply would otherwise fill the screen.
    const LONGEST_PATH: usize = 12;

    pub fn new(why: impl fmt::Display) -> Error {
        Error { why: why.to_string(), path: Vec::new() }
    }

    pub(crate) fn within(mut self, field: &'static str) -> Error {
        self.path.extend((self.path.len() < Self::LONGEST_PATH).then_some(field));
        self
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.path.is_empty() {
            write!(f, "at {}: ", Vec::from_iter(self.path.iter().rev().copied()).join("."))?;
        }
        f.write_str(&self.why)
    }
}

impl std::error::Error for Error {}

impl serde::de::Error for Error {
    fn custom<T: fmt::Display>(why: T) -> Error {
        Error::new(why)
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> io::Error {
        io::Error::new(io::ErrorKind::InvalidData, error)
    }
}
