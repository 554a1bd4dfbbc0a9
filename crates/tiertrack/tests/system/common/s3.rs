//! A real S3 server: `rclone serve s3`, which checks signatures and keeps its objects in a folder.

use std::fs;
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{Command, Output, Stdio};

use tempfile::TempDir;
use tiertrack::cli::launch::Ports;
use tiertrack_archive::Archive;

use super::{Group, PROGRAM, outside, until};

const KEY: &str = "access-key";
const SECRET: &str = "secret-key";

pub struct S3 {
    server: Option<Group>,
    address: String,
    _ports: Ports,
    scratch: TempDir,
}

impl S3 {
    pub const URL: &str = "s3://bucket/cold/chain";

    pub fn start() -> S3 {
        let (mut ports, scratch) = (Ports::default(), tempfile::tempdir().unwrap());
        fs::create_dir(scratch.path().join("bucket")).unwrap();
        let address = format!("127.0.0.1:{}", ports.take(1).unwrap());
        let mut s3 = S3 { server: None, address, _ports: ports, scratch };
        s3.restart();
        s3
    }

    pub fn stop(&mut self) {
        self.server = None;
    }

    pub fn restart(&mut self) {
        self.stop();
        let mut command = outside(&["rclone"]);
        command.args(["serve", "s3", "--addr", &self.address, "--auth-key", &format!("{KEY},{SECRET}")]);
        self.server = Some(Group::spawn(command.arg(self.scratch.path()).stderr(Stdio::null())));
        until("rclone listens", || TcpStream::connect(&self.address).is_ok());
    }

    /// Where the server keeps what is under [`Self::URL`].
    pub fn folder(&self) -> PathBuf {
        self.scratch.path().join("bucket/cold/chain")
    }

    pub fn environment(&self) -> [(&'static str, String); 3] {
        let endpoint = format!("http://{}", self.address);
        [("AWS_ENDPOINT_URL", endpoint), ("AWS_ACCESS_KEY_ID", KEY.into()), ("AWS_SECRET_ACCESS_KEY", SECRET.into())]
    }

    pub fn archive(&self) -> Archive {
        let settings = self.environment().map(|(name, value)| (name.into(), value));
        Archive::open_with(&Self::URL.parse().unwrap(), settings).unwrap()
    }

    /// Runs a command that reads this archive.
    pub fn tiertrack(&self, args: &[&str]) -> Output {
        Command::new(PROGRAM).args(args).args(["--archive", Self::URL]).envs(self.environment()).output().unwrap()
    }
}
