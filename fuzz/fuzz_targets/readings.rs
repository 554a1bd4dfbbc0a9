//! Parses arbitrary bytes as each kind of body that a depot takes.
#![no_main]

use libfuzzer_sys::fuzz_target;
use tiertrack_intake::parse::{Precision, json, line_protocol};
use tiertrack_intake::vocabulary::Vocabulary;

fuzz_target!(|body: &[u8]| {
    let lines = line_protocol(body, Precision::S, 0, &Vocabulary { working: ["s".into(), "s/t".into()].into(), ..Default::default() });
    for batch in [json(body, None), json(body, Some("s")), lines].iter().flatten() {
        assert!(batch.iter().flatten().all(|reading| reading.value.abs() <= 1_000_000_000_000));
    }
});
