//! Restarts a node under libfaketime.

use std::path::Path;

use super::{Network, eventually, now};

pub const YEAR: i64 = 365 * 86_400_000;

/// The environment that has a process's wall clock, and no other, go through libfaketime.
pub fn shim() -> Vec<(&'static str, String)> {
    let library = format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
    assert!(Path::new(&library).exists(), "{library} is missing; install faketime");
    vec![("LD_PRELOAD", library), ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()), ("NO_FAKE_STAT", "1".into())]
}

impl Network {
    /// The same as [`Self::restart_with_clock`], for a root whose machine has rebooted.
    pub fn reboot_with_clock(&mut self, name: &str, error: i64) {
        self.kill(name);
        std::fs::remove_file(tiertrack::daemon::root::kept_time::file(&self.node(name).tls)).unwrap();
        self.restart_with_clock(name, error);
    }

    /// Returns once the node itself has shown that its wall clock is `error` milliseconds out.
    pub fn restart_with_clock(&mut self, name: &str, error: i64) {
        let settings = shim().into_iter().chain([("FAKETIME", format!("{:+}", error / 1000))]);
        let settings = ["env".to_owned()].into_iter().chain(settings.map(|(name, value)| format!("{name}={value}")));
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
