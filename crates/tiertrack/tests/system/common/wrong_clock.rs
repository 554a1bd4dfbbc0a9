//! Restarts a node under libfaketime.

use std::path::Path;

use super::{Network, eventually, now};

pub const YEAR: i64 = 365 * 86_400_000;

impl Network {
    /// Returns once the node itself has shown that its wall clock is `error` milliseconds out.
    pub fn restart_with_clock(&mut self, name: &str, error: i64) {
        let library = format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
        assert!(Path::new(&library).exists(), "{library} is missing; install faketime");
        let settings = [
            "env".to_owned(),
            format!("LD_PRELOAD={library}"),
            format!("FAKETIME={:+}", error / 1000),
            "FAKETIME_DONT_FAKE_MONOTONIC=1".to_owned(),
            "NO_FAKE_STAT=1".to_owned(),
        ];
        let command = self.node(name).command.clone();
        self.node_mut(name).command.splice(..0, settings);
        self.restart(name);
        self.node_mut(name).command = command;

        let wall: f64 = eventually("the node shows its clock", || {
            let text = std::io::read_to_string(self.api(name).stream("/metrics").ok()?).ok()?;
            text.lines().find_map(|line| line.strip_prefix("tiertrack_wall_clock_seconds ")?.parse().ok())
        });
        assert!(((wall * 1000.0) as i64 - now() - error).abs() < 60_000, "the wrong clock did not reach {name}");
        // libfaketime leaves these behind when it is killed, and they would stop the next process with that id.
        for file in ["faketime_shm", "sem.faketime_sem"] {
            std::fs::remove_file(format!("/dev/shm/{file}_{}", self.node(name).pid.unwrap())).ok();
        }
    }
}

/// The error of a clock that has just started from 1970.
pub fn unset() -> i64 {
    60_000 - now()
}
