//! A real S3 server, which checks signatures. `rclone serve s3` keeps its objects as files in a folder. MinIO honours create-if-absent.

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
    is_minio: bool,
    pub address: String,
    _ports: Ports,
    scratch: TempDir,
}

impl S3 {
    pub const URL: &str = "s3://bucket/cold/chain";

    pub fn start() -> S3 {
        S3::start_either(false)
    }

    pub fn start_minio() -> S3 {
        S3::start_either(true)
    }

    fn start_either(is_minio: bool) -> S3 {
        let (mut ports, scratch) = (Ports::default(), tempfile::tempdir().unwrap());
        fs::create_dir(scratch.path().join("bucket")).unwrap();
        let address = format!("127.0.0.1:{}", ports.take(1).unwrap());
        let mut s3 = S3 { server: None, is_minio, address, _ports: ports, scratch };
        s3.restart();
        s3
    }

    pub fn stop(&mut self) {
        self.server = None;
    }

    pub fn restart(&mut self) {
        self.stop();
        let mut command = outside(&[if self.is_minio { "minio" } else { "rclone" }]);
        if self.is_minio {
            command.args(["server", "--quiet", "--address", &self.address]).env("HOME", self.scratch.path());
            command.envs([("MINIO_ROOT_USER", KEY), ("MINIO_ROOT_PASSWORD", SECRET)]);
            command.envs([("MINIO_BROWSER", "off"), ("MINIO_UPDATE", "off")]).stdout(Stdio::null());
        } else {
            command.args(["serve", "s3", "--addr", &self.address, "--auth-key", &format!("{KEY},{SECRET}")]);
        }
        self.server = Some(Group::spawn(command.arg(self.scratch.path()).stderr(Stdio::null())));
        until("the server listens", || TcpStream::connect(&self.address).is_ok());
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
