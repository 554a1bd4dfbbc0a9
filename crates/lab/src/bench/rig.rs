//! Gives some nodes a clock and a disk of their own, so that one machine can step the first and cut power to the second.
//!
//! The clock is libfaketime, which reads an offset from a file once a second and leaves the monotonic clock alone, as a
//! real step does. The disk is ext4 in a file. Shutting that down without a flush drops whatever had not been synced,
//! and mounting it again replays its journal, as after a real power cut. Neither changes the program under test.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::client::Node;

/// The file is sparse, so this costs only what is written.
const DISK_BYTES: u64 = 4 << 30;
/// A killed node holds its disk until the kernel has closed its files.
const UNMOUNT_TRIES: usize = 100;

/// One node's clock and disk.
pub struct Rig {
    data: PathBuf,
    image: PathBuf,
    offset: PathBuf,
}

impl Rig {
    /// Moves the data of a node that is not running onto a new disk, in the same place.
    pub fn new(node: &Node) -> Result<Rig> {
        ensure!(Path::new(&library()).exists(), "{} is missing; install libfaketime", library());
        let beside = |extension| node.data.with_added_extension(extension);
        let rig = Rig { data: node.data.clone(), image: beside("image"), offset: beside("clock") };
        rig.set_clock(0.0)?;
        rig.format(&rig.data)?;
        Ok(rig)
    }

    /// Swaps the disk for one that holds what was in `copy`, or nothing if there is no such folder.
    pub fn replace_disk(&self, copy: &Path) -> Result<()> {
        self.unmount()?;
        fs::remove_file(&self.image)?;
        fs::create_dir_all(copy)?;
        self.format(copy)?;
        Ok(fs::remove_dir_all(copy)?)
    }

    /// Makes a process go by this clock.
    pub fn fit(&self, command: &mut Command) {
        command.env("LD_PRELOAD", library()).env("FAKETIME_TIMESTAMP_FILE", &self.offset);
        command.envs(["FAKETIME_CACHE_DURATION", "FAKETIME_DONT_FAKE_MONOTONIC", "NO_FAKE_STAT"].map(|key| (key, "1")));
    }

    pub fn set_clock(&self, seconds_ahead: f64) -> Result<()> {
        let next = self.offset.with_added_extension("next");
        fs::write(&next, format!("{seconds_ahead:+}\n"))?;
        Ok(fs::rename(next, &self.offset)?)
    }

    pub fn cut_power(&self) -> Result<()> {
        run("xfs_io", [OsStr::new("-xc"), "shutdown".as_ref(), self.data.as_ref()])
    }

    pub fn restore_power(&self) -> Result<()> {
        self.unmount()?;
        self.mount()
    }

    fn format(&self, contents: &Path) -> Result<()> {
        File::create(&self.image)?.set_len(DISK_BYTES)?;
        // The usual table of inodes and journal would take 100 MB of the real disk for each node.
        run(
            "mkfs.ext4",
            [OsStr::new("-N4096"), "-Jsize=4".as_ref(), "-qd".as_ref(), contents.as_ref(), self.image.as_ref()],
        )?;
        self.mount()?;
        fs::remove_dir(self.data.join("lost+found"))?;
        Ok(File::open(&self.data)?.sync_all()?)
    }

    fn unmount(&self) -> Result<()> {
        for _ in 1..UNMOUNT_TRIES {
            if run("umount", [self.data.as_ref()]).is_ok() {
                return Ok(());
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        run("umount", [self.data.as_ref()])
    }

    /// Nothing is committed on a timer, so that what is not synced stays at risk.
    fn mount(&self) -> Result<()> {
        run("mount", [OsStr::new("-oloop,commit=3600"), self.image.as_ref(), self.data.as_ref()])
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        let _ = run("umount", [OsStr::new("--lazy"), self.data.as_ref()]);
    }
}

/// libfaketime names two files after each process, and leaves them if it is killed. They would stop the next of that id.
pub fn sweep_after(pid: i32) {
    for name in ["faketime_shm", "sem.faketime_sem"] {
        let _ = fs::remove_file(format!("/dev/shm/{name}_{pid}"));
    }
}

fn library() -> String {
    format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH)
}

fn run<const N: usize>(program: &str, args: [&OsStr; N]) -> Result<()> {
    let output = Command::new(program).args(args).output();
    let output = output.with_context(|| format!("starting `{program}`; install e2fsprogs and xfsprogs"))?;
    ensure!(output.status.success(), "`{program}` {args:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
