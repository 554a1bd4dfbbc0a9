//! The time by which a depot ends tokens: the last that it heard from the roots, and as long as it has run since.
//!
//! Its wall clock and its log time can both be ahead, and would then lock the staff out of a depot that is cut off. This clock can only
//! be behind, by the time that the depot was off. It is saved, so that a restart brings no token back.

use std::io;

use tiertrack_protocol::Token;
use tiertrack_protocol::time::{ClockOffset, Mono};
use tiertrack_query::{Log, Millis, Time};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Depot, SideFiles};

/// The time, and its checksum. Without it, tokens last until the roots are heard again.
const FILE: &str = "token-time";
/// While a token has yet to end. A restart adds up to this much to its life.
const SAVE_EVERY: Millis = 60_000;

pub struct TokenClock {
    offset: ClockOffset,
    saved: Time,
}

fn to_bytes(time: Time) -> Vec<u8> {
    [time.to_le_bytes(), xxh3_64(&time.to_le_bytes()).to_le_bytes()].concat()
}

impl TokenClock {
    pub fn open(files: &dyn SideFiles, mono: Mono) -> io::Result<TokenClock> {
        let read =
            |bytes: Vec<u8>| Some(Time::from_le_bytes(*bytes.first_chunk()?)).filter(|&it| to_bytes(it) == bytes);
        let saved = files.read(FILE)?.and_then(read).unwrap_or(0);
        Ok(TokenClock { offset: ClockOffset::new(saved, mono), saved })
    }

    /// Takes the roots' time, if the depot has heard it since it started. Returns its own.
    pub fn follow<L: Log>(&mut self, depot: &Depot<L>, mono: Mono) -> ClockOffset {
        if let Some(time) = depot.clock.roots_time(mono) {
            self.offset = ClockOffset::new(time, mono);
        }
        self.offset
    }

    /// Writes nothing unless one of these tokens would be judged otherwise after a restart.
    pub fn save_if_due(&mut self, tokens: &[Token], mono: Mono, files: &mut dyn SideFiles) -> io::Result<()> {
        let (time, saved) = (self.offset.at(mono), self.saved);
        let is_due = |end| (end <= time) != (end <= saved) || time < end && (time - saved).abs() >= SAVE_EVERY;
        if tokens.iter().filter_map(|token| token.ends_at).any(is_due) {
            files.replace(FILE, &to_bytes(time))?;
            self.saved = time;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::{Now, Role};

    use super::*;

    const T: Time = 1_800_000_000_000;

    /// Every version of the file.
    #[derive(Default)]
    struct Writes(Vec<Vec<u8>>);

    impl SideFiles for Writes {
        fn read(&self, _: &str) -> io::Result<Option<Vec<u8>>> {
            Ok(self.0.last().cloned())
        }

        fn replace(&mut self, _: &str, bytes: &[u8]) -> io::Result<()> {
            self.0.push(bytes.into());
            Ok(())
        }

        fn remove(&mut self, _: &str) -> io::Result<()> {
            unreachable!("it is never removed")
        }
    }

    /// Runs a depot that is cut off, and returns the time that it starts again with.
    fn run(files: &mut Writes, ends_at: Option<Time>, seconds: Millis) -> Time {
        let (mono, tokens) =
            (|at| Now::from_millis(at, 0).mono, [Token { ends_at, ..Token::new([1; 32], Role::View) }]);
        let mut clock = TokenClock::open(files, mono(0)).unwrap();
        (0..=seconds).for_each(|second| clock.save_if_due(&tokens, mono(second * 1000), files).unwrap());
        TokenClock::open(files, mono(0)).unwrap().offset.at(mono(0))
    }

    #[test]
    fn the_time_that_it_has_run_adds_up_over_restarts_and_an_ended_token_stays_ended() {
        let (mut files, end) = (Writes(vec![to_bytes(T)]), Some(T + 150_000));
        assert_eq!(run(&mut files, end, 70), T + 60_000);
        assert_eq!(run(&mut files, end, 70), T + 120_000);
        assert_eq!(run(&mut files, end, 31), T + 150_000);
    }

    #[test]
    fn nothing_is_written_unless_a_token_has_yet_to_end() {
        let mut files = Writes(vec![to_bytes(T)]);
        assert_eq!([None, Some(T)].map(|end| run(&mut files, end, 600)), [T; 2]);
        assert_eq!(files.0.len(), 1);
    }

    #[test]
    fn a_damaged_file_ends_no_token() {
        let mut files = Writes(vec![to_bytes(T)]);
        files.0[0][6] ^= 1;
        assert_eq!(run(&mut files, None, 0), 0);
    }
}
