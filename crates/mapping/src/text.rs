//! Text as Windows saves it.

use std::borrow::Cow;

use encoding_rs::{Encoding, UTF_8};

/// A message without its byte order mark, and in UTF-8 if that says UTF-16. Bytes that are not UTF-8 are left for the reader to name.
pub fn unmarked(message: &[u8]) -> Cow<'_, [u8]> {
    match Encoding::for_bom(message).unwrap_or((UTF_8, 0)) {
        (encoding, length) if encoding == UTF_8 => message[length..].into(),
        (encoding, _) => encoding.decode(message).0.into_owned().into_bytes().into(),
    }
}
