//! Reads arbitrary segments. A fuzzer would never guess a checksum, so this wraps its bytes in valid frames, as
//! `docs/formats/log.md` draws them, and adds a raw tail.
#![no_main]

use std::io;
use std::sync::Arc;

use libfuzzer_sys::fuzz_target;
use tiertrack_log::{Damage, Disk, DiskFile, Reader, VERSION};

struct Segments(Vec<Vec<u8>>);

impl Disk for Segments {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok((0..self.0.len()).map(|number| format!("{number:010}.log")).collect())
    }

    fn read(&self, name: &str, limit: usize) -> io::Result<Vec<u8>> {
        let file = &self.0[name.trim_end_matches(".log").parse::<usize>().unwrap()];
        Ok(file[..file.len().min(limit)].to_vec())
    }

    fn open(&self, _: &str) -> io::Result<Box<dyn DiskFile>> {
        panic!("a reader never writes")
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        panic!("a reader never writes")
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        panic!("a reader never writes")
    }

    fn sync(&self) -> io::Result<()> {
        panic!("a reader never writes")
    }
}

/// With a salt of zero.
fn push_frame(file: &mut Vec<u8>, payload: &[u8]) {
    let fields = [(payload.len() as u32).to_le_bytes(), crc32fast::hash(payload).to_le_bytes()].concat();
    let covered = [&[0; 8], &(file.len() as u64).to_le_bytes(), &fields[..]].concat();
    file.extend([&fields[..], &crc32fast::hash(&covered).to_le_bytes(), payload].concat());
}

/// Whether it is packed, its checkpoint if that is not empty, its frames' payloads, and its tail.
type Shape<'a> = (bool, Option<&'a [u8]>, Vec<&'a [u8]>, &'a [u8]);

fuzz_target!(|shapes: Vec<Shape>| {
    let files = shapes.into_iter().zip(0..4).map(|((packed, checkpoint, payloads, tail), number)| {
        let mut file = [b"TTLG".as_slice(), &[VERSION]].concat();
        push_frame(&mut file, &[&[number, 0, packed.into()], checkpoint.unwrap_or(&[0; 5])].concat());
        payloads.into_iter().for_each(|payload| push_frame(&mut file, payload));
        [&file, tail].concat()
    });
    let read = Reader::open(Arc::new(Segments(files.collect())))
        .and_then(|reader| reader.scan(i64::MIN, i64::MAX)?.try_for_each(|batch| batch.map(drop)));
    assert!(read.err().is_none_or(|error| Damage::of(&error).is_some()));
});
