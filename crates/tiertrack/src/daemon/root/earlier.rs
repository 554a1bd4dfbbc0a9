//! Converts a root's folder with the help of the program that wrote it.
//!
//! Reports to 0.2.0 and 0.3.0 are not replayed, but sent again by depots. One that has lost its disk or been retired cannot, and then only
//! that release knows what had counted. So it is run on a copy of the folder, with keys that no other node trusts, until it has saved its state.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use tiertrack_group::{Error, LoneCopy, Older};

/// As `--version` ends.
const RELEASES: [&str; 2] = [" 0.2.0\n", " 0.3.0\n"];
/// That of both.
const SNAPSHOT_EVERY: u64 = 4000;
const NAME: &str = "replay";
/// A log is as a rule replayed in a second or two.
const PATIENCE: Duration = Duration::from_secs(600);

/// Whether this is a program whose folders may need its help.
pub fn can_help(program: &Path) -> bool {
    let said = Command::new(program).arg("--version").stdin(Stdio::null()).output();
    said.is_ok_and(|said| RELEASES.iter().any(|release| said.stdout.ends_with(release.as_bytes())))
}

/// As [`super::convert`], but a folder that is refused is given to `program`.
pub fn convert(data: &Path, program: &Path) -> anyhow::Result<bool> {
    let refusal = match tiertrack_group::convert(data, |older| super::converted(older, None)) {
        Err(refusal @ Error::Unconvertible { .. }) => refusal,
        outcome => return Ok(outcome?),
    };
    tracing::info!("having {} replay the log in {}", program.display(), data.display());
    let state =
        replay(data, program).with_context(|| format!("{refusal}. Nor could {} replay it", program.display()))?;
    let make = |older| super::converted(Older { snapshot: Some(state), entries: Vec::new(), ..older }, None);
    Ok(tiertrack_group::convert(data, make)?)
}

fn replay(data: &Path, program: &Path) -> anyhow::Result<Vec<u8>> {
    let scratch = tempfile::tempdir()?;
    let (copy, said) =
        (LoneCopy::of(data, &scratch.path().join("data"), NAME, SNAPSHOT_EVERY)?, scratch.path().join("said"));
    let program = program.canonicalize()?;
    let start = |arguments: &str| {
        let mut command = Command::new(&program);
        command.args(arguments.split(' ').map(OsStr::new)).current_dir(&scratch);
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(File::create(&said)?).spawn()
    };
    let last_words = || fs::read_to_string(&said).unwrap_or_default().lines().last().unwrap_or_default().to_owned();
    for arguments in ["cert init --ca ca", &format!("cert issue --ca ca --tls tls --role root --name {NAME}")] {
        ensure!(start(arguments)?.wait()?.success(), "it could not make keys: {}", last_words());
    }
    let ports = "--http 127.0.0.1:0 --listen 127.0.0.1:0 --peer-listen 127.0.0.1:0";
    let (mut root, began) =
        (start(&format!("root --name {NAME} --data data --tls tls --trust-disk {ports}"))?, Instant::now());
    let mut wait = || loop {
        let has_ended = root.try_wait()?.is_some();
        match copy.state()? {
            Some(state) => return Ok(state),
            None if has_ended => bail!("it ended: {}", last_words()),
            None if began.elapsed() > PATIENCE => bail!("it saved no state in {PATIENCE:?}: {}", last_words()),
            None => std::thread::sleep(Duration::from_millis(200)),
        }
    };
    let state = wait();
    root.kill().and_then(|()| root.wait())?;
    state
}
