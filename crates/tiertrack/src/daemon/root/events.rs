//! Server-sent events as bytes, plain or as gzip.
//!
//! With many screens nearly all of a root's work is the kernel's, in sending. Answers are repetitive, so compressing
//! removes most of that, provided that it is not done once for each screen. So each part of an event is deflated by itself, with no
//! memory of the one before, and ends on a byte. Any run of such [`Piece`]s is then one valid deflate stream, and a
//! screen has nothing of its own but the checksum.

use std::io::{self, Write};
use std::sync::Arc;

use axum::http::HeaderMap;
use axum::http::header::ACCEPT_ENCODING;
use bytes::Bytes;
use flate2::write::DeflateEncoder;
use flate2::{Compression, Crc};
use futures_util::{Stream, StreamExt, stream};

use super::memory::{Lease, Pool};

/// Deflate, with no name and no time, from an unknown system (RFC 1952).
const GZIP_HEADER: &[u8] = &[0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];
/// An empty block that is marked as the last.
const LAST_BLOCK: [u8; 2] = [3, 0];
/// A shorter text, as of a view in which nothing has changed, is a stored block. An encoder clears 300 kB before it begins.
const WORTH_DEFLATING: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Coding {
    Plain,
    Gzip,
}

impl Coding {
    /// Gzip only for a client that names it, without a weight of zero.
    pub fn accepted(headers: &HeaderMap) -> Coding {
        let lines = headers.get_all(ACCEPT_ENCODING).iter().filter_map(|line| line.to_str().ok());
        let is_gzip = |offer: &str| {
            let mut parts = offer.split([';', '=']).map(str::trim);
            parts.next().is_some_and(|name| name.eq_ignore_ascii_case("gzip"))
                && parts.nth(1).is_none_or(|weight| weight.parse().is_ok_and(|weight: f32| weight > 0.0))
        };
        if lines.flat_map(|line| line.split(',')).any(is_gzip) { Coding::Gzip } else { Coding::Plain }
    }
}

/// Part of an event, ready for every screen that uses its coding.
pub(super) struct Piece {
    pub bytes: Lease<Vec<u8>>,
    /// Of the text, if it was deflated.
    checksum: Crc,
}

impl Piece {
    pub fn new(text: Vec<u8>, coding: Coding, pool: &Pool) -> Piece {
        let mut checksum = Crc::new();
        if coding == Coding::Plain {
            return Piece { bytes: pool.keep_bytes(text), checksum };
        }
        checksum.update(&text);
        if text.len() < WORTH_DEFLATING {
            let length = text.len() as u16;
            let stored = [&[0][..], &length.to_le_bytes(), &(!length).to_le_bytes(), &text].concat();
            return Piece { bytes: pool.keep_bytes(stored), checksum };
        }
        let mut encoder = DeflateEncoder::new(Vec::new(), Compression::new(2));
        encoder.write_all(&text).and_then(|()| encoder.flush()).expect("a vector takes any bytes");
        // Taken from under the encoder, which would otherwise end the stream.
        Piece { bytes: pool.keep_bytes(std::mem::take(encoder.get_mut())), checksum }
    }
}

/// What joins one screen's pieces into a body.
pub(super) struct Envelope {
    pub coding: Coding,
    checksum: Crc,
}

impl Envelope {
    /// Also gives the body's first bytes.
    pub fn open(coding: Coding) -> (Envelope, Bytes) {
        let header = if coding == Coding::Gzip { GZIP_HEADER } else { &[] };
        (Envelope { coding, checksum: Crc::new() }, header.into())
    }

    pub fn add_all(&mut self, pieces: [Arc<Piece>; 2]) -> impl Stream<Item = io::Result<Bytes>> + Send + use<> {
        stream::iter(pieces.map(|piece| self.add(&piece))).flat_map(Lease::slices)
    }

    fn add(&mut self, piece: &Piece) -> Lease<Vec<u8>> {
        self.checksum.combine(&piece.checksum);
        piece.bytes.clone()
    }

    pub fn close(self) -> Bytes {
        let (sum, length) = (self.checksum.sum().to_le_bytes(), self.checksum.amount().to_le_bytes());
        if self.coding == Coding::Gzip { [&LAST_BLOCK[..], &sum, &length].concat().into() } else { Bytes::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_shared_piece_can_be_read_as_it_comes_and_the_whole_is_valid_gzip() {
        let texts = ["[1]".to_owned(), "[2,2]".repeat(50_000), (0..50_000).map(|n| format!("{n:x}")).collect()];
        let pool = Pool::new(usize::MAX, 1);
        let pieces = texts.each_ref().map(|text| Piece::new(text.clone().into(), Coding::Gzip, &pool));
        let (mut envelope, header) = Envelope::open(Coding::Gzip);
        let (mut reader, mut expected) = (flate2::write::GzDecoder::new(Vec::new()), String::new());
        reader.write_all(&header).unwrap();
        for turn in [1, 0, 2, 1] {
            reader.write_all(&envelope.add(&pieces[turn]).get().unwrap()).and_then(|()| reader.flush()).unwrap();
            expected += &texts[turn];
            assert!(reader.get_ref() == expected.as_bytes());
        }
        reader.write_all(&envelope.close()).unwrap();
        reader.finish().unwrap();
    }

    #[test]
    fn only_a_client_that_asks_gets_gzip() {
        let coding = |line: &str| Coding::accepted(&HeaderMap::from_iter([(ACCEPT_ENCODING, line.parse().unwrap())]));
        assert_eq!(["gzip, deflate, br", "br, GZIP ; q=0.5"].map(coding), [Coding::Gzip; 2]);
        assert_eq!(["", "identity", "*", "gzip;q=0", "br;q=1, gzip;q=0.0"].map(coding), [Coding::Plain; 5]);
    }
}
