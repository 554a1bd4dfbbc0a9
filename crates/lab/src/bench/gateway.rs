//! What a depot's gateway sends next: the present, its loggers' memories, or what it has sent before.

use std::ops::Range;

use rand::Rng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

/// One sensor in this many is a logger, which keeps its readings while its radio is out.
const LOGGERS: usize = 4;
/// In chaos, the loggers' radio fails once in so many seconds, and for so long.
const RADIO_FAILS_EVERY: u32 = 150;
const RADIO_OUT_FOR: Range<u32> = 2..40;
/// Memories are uploaded in parts of so many seconds, and history is sent again in longer ones.
const UPLOADED_SECONDS: Range<u32> = 1..6;
const RESENT_SECONDS: Range<u32> = 10..60;

/// Late readings replace some of its terms.
pub const SUPERSEDED_QUERY: &str = r#"
[warmest_after_cool]
sql = "SELECT region, max(value) FROM readings WHERE kind = 'temperature' AND previous < 5 GROUP BY region"
every = "30s"
within = 0.5
"#;

/// The readings of one request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub seconds: Range<u32>,
    /// Only the loggers', or only the others'.
    of_loggers: Option<bool>,
}

impl Part {
    pub fn has(&self, sensor: usize) -> bool {
        self.of_loggers.is_none_or(|of_loggers| of_loggers == sensor.is_multiple_of(LOGGERS))
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Gateway {
    pub next_second: u32,
    radio_out: Option<Range<u32>>,
    /// The last goes first.
    owed: Vec<Part>,
    /// All from this second on is to be sent again.
    again_from: Option<u32>,
}

impl Gateway {
    pub fn send_again_from(&mut self, second: u32) {
        self.again_from = Some(self.again_from.map_or(second, |from| from.min(second)));
    }

    /// The radio is back before `last`, which is when the faults end.
    pub fn try_radio(&mut self, last: u32, rng: &mut impl Rng) {
        let out = self.next_second..self.next_second + rng.random_range(RADIO_OUT_FOR);
        if rng.random_ratio(1, RADIO_FAILS_EVERY) && out.end < last {
            self.radio_out.get_or_insert(out);
        }
    }

    pub fn live(&mut self, seconds: u32, rng: &mut impl Rng) -> Part {
        let first = self.next_second;
        if let Some(out) = self.radio_out.take_if(|out| out.end <= first) {
            let memory = Part { seconds: out.start..first, of_loggers: Some(true) };
            self.owe(memory, UPLOADED_SECONDS, rng);
        }
        self.next_second += seconds;
        Part { seconds: first..self.next_second, of_loggers: self.radio_out.as_ref().map(|_| false) }
    }

    /// The next part that is older than what it has sent.
    pub fn older(&mut self, rng: &mut impl Rng) -> Option<Part> {
        if let Some(from) = self.again_from.take() {
            self.owe(Part { seconds: from..self.next_second, of_loggers: None }, RESENT_SECONDS, rng);
        }
        self.owed.pop()
    }

    /// Newest first, oldest first, or shuffled.
    fn owe(&mut self, whole: Part, lengths: Range<u32>, rng: &mut impl Rng) {
        let length = rng.random_range(lengths);
        let part = |first: u32| Part { seconds: first..whole.seconds.end.min(first + length), ..whole.clone() };
        let mut parts = Vec::from_iter(whole.seconds.clone().step_by(length as usize).map(part));
        match rng.random_range(0..3) {
            0 => parts.reverse(),
            1 => parts.shuffle(rng),
            _ => {}
        }
        self.owed.extend(parts);
    }
}

#[test]
fn a_gateway_whose_radio_fails_sends_every_reading_once_and_some_late() {
    use rand::SeedableRng;
    let (mut gateway, mut rng, mut sent) = (Gateway::default(), rand_chacha::ChaCha8Rng::seed_from_u64(1), Vec::new());
    while gateway.next_second < 3030 {
        gateway.try_radio(3000, &mut rng);
        for part in [Some(gateway.live(1, &mut rng)), gateway.older(&mut rng)].into_iter().flatten() {
            sent.extend(
                [0, 1]
                    .into_iter()
                    .filter(|&it| part.has(it))
                    .flat_map(|it| part.seconds.clone().map(move |at| (it, at))),
            );
        }
    }
    assert!(!sent.iter().filter(|it| it.0 == 0).is_sorted() && sent.iter().filter(|it| it.0 == 1).is_sorted());
    sent.sort_unstable();
    assert!(sent.into_iter().eq([0, 1].into_iter().flat_map(|sensor| (0..3030).map(move |second| (sensor, second)))));
}
