//! A root remembers every authority that it has trusted, since the archive keeps what depots signed under each. They admit no node.

use std::io::ErrorKind::NotFound;
use std::path::Path;

use super::authority::{read_text, write};
use super::{CA_FILE, Error, parse_certificates};
use crate::files::Readers;

const FILE: &str = "archive-ca.pem";

/// In PEM. A file that is damaged has none.
pub(super) fn remembered(folder: &Path) -> String {
    read_text(&folder.join(FILE)).ok().filter(|text| super::parse_authorities(text).is_ok()).unwrap_or_default()
}

/// Call when the folder's files have been found to fit together.
pub(super) fn remember(folder: &Path) -> Result<(), Error> {
    let (path, present) = (folder.join(FILE), read_text(&folder.join(CA_FILE))?);
    let is_new = path.metadata().is_err_and(|error| error.kind() == NotFound);
    let former = if is_new { String::new() } else { read_text(&path)? };
    let known = if is_new { Vec::new() } else { parse_certificates(&former)? };
    match parse_certificates(&present)?.iter().all(|authority| known.contains(authority)) {
        true => Ok(()),
        false => write(&path, &format!("{former}{present}\n"), Readers::Everyone),
    }
}
