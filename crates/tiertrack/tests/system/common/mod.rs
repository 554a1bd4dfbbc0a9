//! A small real network for a test to drive and break.

mod browser;
mod keys;
mod network;
mod s3;
mod sensors;
pub mod wrong_clock;

use std::ffi::OsStr;
use std::fmt::Debug;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::sync::LazyLock;
use std::time::{Duration, Instant};
use std::{fs, thread};

pub use browser::Browser;
pub use keys::Keys;
pub use network::Network;
use rustix::process::{Pid, Signal, kill_process_group};
pub use s3::S3;
pub use sensors::Sensors;
use tiertrack::client;
pub use tiertrack::relay::{Flow, Relay};
use tokio::runtime::Runtime;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tiertrack");
/// Twice the time within which the network promises progress.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// For the parts of a test that need one, such as relays.
pub static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap());

/// `d1` and `d2` are at home on `h1`, and `d3` on `h2`.
pub const DEPOTS: &str = "depot,hub,region\nd1,h1,north\nd2,h1,north\nd3,h2,south\n";
/// Depot `dN` has the temperature sensor `tN` and the door sensor `doorN`.
pub const SENSORS: &str = "sensor,depot,kind\n\
    t1,d1,temperature\ndoor1,d1,door\nt2,d2,temperature\ndoor2,d2,door\nt3,d3,temperature\ndoor3,d3,door\n";
/// All exact, so that a test can compare for equality.
pub const QUERIES: &str = r#"
[total]
sql = "SELECT sum(value) FROM latest WHERE kind = 'temperature'"
within = 0

[warm_units]
sql = "SELECT region, count(*) FROM latest WHERE kind = 'temperature' AND value > 8 GROUP BY region"
within = 0

[readings]
sql = "SELECT count(*) FROM readings"
every = "10s"
within = 0
"#;

/// Writes the fleet above. A test may then replace any of its files.
pub fn write_fleet(folder: &Path) {
    fs::create_dir_all(folder).unwrap();
    for (name, text) in [("depots.csv", DEPOTS), ("sensors.csv", SENSORS), ("queries.toml", QUERIES)] {
        fs::write(folder.join(name), text).unwrap();
    }
}

/// A process in a group of its own. Dropping it kills the group, and so all that the process started.
///
/// The second process is a watchman in the same group. It waits on a pipe from the test, so the group ends even if the
/// test is killed before it can drop anything.
pub struct Group(pub Child, Child);

impl Group {
    pub fn spawn(command: &mut Command) -> Self {
        Self::adopt(command.stdin(Stdio::null()).process_group(0).spawn().unwrap())
    }

    /// Takes charge of a process that already leads a group.
    pub fn adopt(leader: Child) -> Self {
        let mut watchman = Command::new("sh");
        watchman.args(["-c", "read _; kill -KILL 0"]).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let watchman = watchman.process_group(leader.id().cast_signed()).spawn().unwrap();
        Self(leader, watchman)
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        kill_process_group(Pid::from_child(&self.0), Signal::KILL).ok();
        self.0.wait().ok();
        self.1.wait().ok();
    }
}

/// A command for an outside program, which distributions give different names.
#[track_caller]
pub fn outside(names: &[&str]) -> Command {
    let is_installed = |name: &&&str| Command::new(name).arg("--version").output().is_ok();
    let Some(name) = names.iter().find(is_installed) else {
        panic!("{} is not installed; ./test leaves out the tests that need it", names[0]);
    };
    Command::new(name)
}

/// Runs `tiertrack` to its end.
pub fn tiertrack(args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Output {
    Command::new(PROGRAM).args(args).output().unwrap()
}

/// The standard output of a command that must have succeeded.
#[track_caller]
pub fn succeeded(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Tries until `attempt` gives something, or fails the test after [`PATIENCE`].
#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(100));
    }
}

/// Waits until `condition` holds, or fails the test after [`PATIENCE`].
#[track_caller]
pub fn until(what: &str, mut condition: impl FnMut() -> bool) {
    eventually(what, || condition().then_some(()));
}

/// The HTTP status of a call that must have been refused.
#[track_caller]
pub fn refusal(outcome: Result<impl Debug, client::Error>) -> u16 {
    match outcome {
        Err(client::Error::Refused { status, .. }) => status,
        other => panic!("expected a refusal, got {other:?}"),
    }
}

/// Unix milliseconds.
pub fn now() -> i64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64
}

/// The names and data of server-sent events, until the stream ends.
pub fn events(stream: impl std::io::Read) -> impl Iterator<Item = (String, serde_json::Value)> {
    let mut lines = std::io::BufRead::lines(std::io::BufReader::new(stream)).map_while(Result::ok);
    std::iter::from_fn(move || {
        let (name, data, _blank) = (lines.next()?, lines.next()?, lines.next()?);
        Some((name.strip_prefix("event: ")?.into(), serde_json::from_str(data.strip_prefix("data: ")?).unwrap()))
    })
}

/// A client that sends no token.
pub fn bare_client() -> reqwest::blocking::Client {
    reqwest::blocking::ClientBuilder::from(client::builder()).build().unwrap()
}

/// An address that stays free until it is used. A port that the kernel chose could go to any outgoing connection meanwhile.
pub fn free_address() -> std::net::SocketAddr {
    use std::sync::{LazyLock, Mutex};
    static PORTS: LazyLock<Mutex<tiertrack::cli::launch::Ports>> = LazyLock::new(Mutex::default);
    ([127, 0, 0, 1], PORTS.lock().unwrap().take(1).unwrap()).into()
}
