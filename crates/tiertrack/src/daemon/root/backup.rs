//! A backup: the whole state at one moment, in a file that can found a new group.
//!
//! ```text
//! | "tiertrack backup 1\n" | SHA-256 of the state: 32 bytes | the state, which has a version of its own |
//! ```

use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, ensure};
use ring::digest::{SHA256, digest};
use tiertrack_protocol::{Role as TokenRole, Token};
use tiertrack_root::{Change, Command, Outcome, State, TokenEntry};

use super::revocations;
use crate::files::{self, Readers};
use crate::http::{hash_token, new_token};
use crate::node;
use crate::pki::{Identity, Role};

const HEADING: &[u8] = b"tiertrack backup 1\n";

pub(super) fn seal(snapshot: &[u8]) -> Vec<u8> {
    [HEADING, digest(&SHA256, snapshot).as_ref(), snapshot].concat()
}

pub(crate) fn open(backup: &[u8]) -> anyhow::Result<State> {
    let parts = backup.strip_prefix(HEADING).and_then(<[u8]>::split_first_chunk::<32>);
    let (checksum, state) = parts.context("it is not a backup in format 1, the one that this program reads")?;
    ensure!(digest(&SHA256, state).as_ref() == checksum, "it is damaged or incomplete");
    Ok(tiertrack_migrate::root::state(state)?)
}

#[derive(clap::Args, Debug)]
pub struct RestoreArgs {
    /// A file that `tiertrack backup` wrote.
    pub file: PathBuf,
    /// The root to restore. Stop every root first, and empty their data folders.
    #[arg(long)]
    pub name: String,
    /// That root's data folder.
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// That root's --tls folder.
    #[arg(long, value_name = "DIR")]
    pub tls: PathBuf,
    #[command(flatten)]
    pub tokens: TokenArgs,
}

/// What a restore does about tokens.
#[derive(clap::Args, Debug, Default)]
pub struct TokenArgs {
    /// Make an administrator's token, and write it here. If --tls has no record of revocations, this revokes every other token.
    #[arg(long, value_name = "FILE")]
    new_admin_token: Option<PathBuf>,
    // Keeps the backup's tokens working, so that none has to be handed out again. That gain was not measured. Off
    // because a token that was revoked since would work again. Turn it on when the record is gone and you know that
    // none was. See journal/bugs/restore-revives-revoked.md.
    /// If --tls has no record of revocations, take it that no token has been revoked since the backup.
    #[arg(long)]
    trust_backup: bool,
}

pub fn restore(args: RestoreArgs) -> anyhow::Result<()> {
    Identity::load(&args.tls, Role::Root, &args.name)?;
    let unusable = || format!("cannot use {}", args.file.display());
    let backup = fs::read(&args.file).with_context(unusable)?;
    let mut state = open(&backup).with_context(unusable)?;
    state.branch(rand::random());
    let (has_record, founded_at) = (has_record_of(&state, &args.tls), state.founded_at());
    let needs_record = tiertrack_migrate::root::recorded_revocations(&backup[HEADING.len() + 32..]);
    let (admin, notes) = keep_revoked(&mut state, &args, needs_record)?;
    let (revoked, names) = (state.revocations(), revocations::names_in(&state));
    let (version, state) = (state.version(), state.snapshot());
    let rollback_marker = super::rollback_marker(&args.tls);
    let existing = Existing::in_folder(&args.data);
    node::block_on(async { Ok(tiertrack_group::restore(&args.name, &args.data, &rollback_marker, &state).await?) })?;
    if let Some((path, token)) = args.tokens.new_admin_token.zip(admin) {
        files::replace(&path, token + "\n", Readers::Owner)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    if !has_record {
        revocations::write(&args.tls, &revoked, names, founded_at).context("cannot write the record of revocations")?;
    }
    let beside_keys = [rollback_marker, revocations::path_in(&args.tls)];
    give_to_owner_of(&args.tls, existing.added().chain(beside_keys))
        .context("cannot give the files to the root's user")?;
    notes.iter().for_each(|note| eprintln!("{note}"));
    println!("restored version {version}; start {} as usual, then the other roots on empty disks", args.name);
    Ok(())
}

/// The nearest folder that exists on the way to a path, and what is in it.
struct Existing(PathBuf, Vec<PathBuf>);

impl Existing {
    fn in_folder(path: &Path) -> Existing {
        let folder = path.ancestors().find(|folder| folder.is_dir()).unwrap_or(Path::new("."));
        Existing(folder.into(), entries(folder))
    }

    fn added(self) -> impl Iterator<Item = PathBuf> {
        entries(&self.0).into_iter().filter(move |entry| !self.1.contains(entry))
    }
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

/// The superuser may restore for a root that runs as another user, who owns its keys. No link is followed.
pub(crate) fn give_to_owner_of(keys: &Path, paths: impl Iterator<Item = PathBuf>) -> io::Result<()> {
    let (owner, mut paths) = (keys.metadata()?, Vec::from_iter(paths));
    if !rustix::process::geteuid().is_root() || owner.uid() == 0 {
        return Ok(());
    }
    while let Some(path) = paths.pop() {
        let Ok(found) = path.symlink_metadata() else { continue };
        paths.extend(if found.is_dir() { entries(&path) } else { Vec::new() });
        lchown(&path, Some(owner.uid()), Some(owner.gid()))?;
    }
    Ok(())
}

/// A new machine that has been started once has a record too, but of the network that it founded.
fn has_record_of(state: &State, tls: &Path) -> bool {
    revocations::read(tls).is_some_and(|(.., foundings)| state.founded_at().is_none_or(|it| foundings.contains(&it)))
}

/// Ends what has been revoked or used since the backup, or may have been. Gives the new token if any, and what to tell the operator.
fn keep_revoked(
    state: &mut State,
    args: &RestoreArgs,
    needs_record: bool,
) -> anyhow::Result<(Option<String>, Vec<String>)> {
    let (path, mut notes) = (revocations::path_in(&args.tls), Vec::new());
    let (mut record, names, _) = revocations::read(&args.tls).unwrap_or_default();
    let was_revoked = |(name, entry): &(&str, &TokenEntry)| {
        !needs_record && names.iter().any(|(it, time)| it == name && *time >= entry.created_at)
    };
    record.tokens.extend(state.tokens().filter(was_revoked).map(|(_, entry)| entry.token.hash));
    if !has_record_of(state, &args.tls) {
        let ends_all = args.tokens.new_admin_token.is_some() && !args.tokens.trust_backup;
        ensure!(
            ends_all || args.tokens.trust_backup || !needs_record,
            "{} is missing, damaged or of a network that was founded anew, so whatever was revoked since the backup would \
             work again. Copy that file from another root. If none has it, give --new-admin-token FILE to revoke every \
             token, or --trust-backup to keep them",
            path.display()
        );
        let what = if ends_all { "certificates" } else { "tokens and certificates" };
        notes.push(format!(
            "there is no record of revocations: revoke again the {what} that were revoked since the backup"
        ));
        record.tokens.extend(state.tokens().filter(|_| ends_all).map(|(_, entry)| entry.token.hash));
    }
    let revoked = record.without(&state.revocations());
    let is_admin = |entry: &TokenEntry| entry.token.role == TokenRole::Admin;
    ensure!(
        args.tokens.new_admin_token.is_some()
            || state.tokens().any(|(_, entry)| is_admin(entry) && !revoked.tokens.contains(&entry.token.hash)),
        "every administrator's token in the backup has been revoked since; give --new-admin-token FILE"
    );

    let (time, admin) = (crate::clock::now().wall.to_time(), args.tokens.new_admin_token.as_ref().map(|_| new_token()));
    let create = admin.as_ref().map(|token| Change::CreateToken {
        name: format!("restored-{time}"),
        token: Token { hash: hash_token(token), role: TokenRole::Admin },
    });
    let (is_news, count) = (revoked.count() > 0, revoked.tokens.len() + revoked.certificates.len());
    for change in create.into_iter().chain(is_news.then_some(Change::RevokeAgain(revoked))) {
        let outcome = state.apply(Command::Admin { who: "restore".to_owned(), time, change }).outcome;
        ensure!(outcome == Outcome::Done, "cannot change the backup's tokens: {outcome:?}");
    }
    notes.extend(
        (count > 0).then(|| format!("{count} tokens and certificates are revoked that the backup did not know to be")),
    );
    let invited = state.end_invitations();
    notes.extend(
        invited.iter().map(|depot| format!("the invitation for {depot} has ended, since it may have been used")),
    );
    Ok((admin, notes))
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor};

    use super::*;

    #[test]
    fn a_backup_of_an_earlier_release_revives_no_token_that_is_known_only_by_name_to_be_revoked() {
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
            sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: Vec::new() }],
            ..Fleet::default()
        };
        let (catalog, mut state) = (Catalog::found(&fleet, &Default::default()).unwrap().into(), State::default());
        state.apply(Command::Found { catalog, tuning: Default::default(), admin: [0; 32], time: 0 });
        let change =
            |state: &mut State, time, change| state.apply(Command::Admin { who: "admin".into(), time, change });
        let create = |name: &str, byte| Change::CreateToken {
            name: name.into(),
            token: Token { hash: [byte; 32], role: TokenRole::Admin },
        };
        let revoke = |name: &str| Change::RevokeToken { name: name.into() };
        for (time, it) in (1..).zip([create("leaver", 1), create("stayer", 2), revoke("stayer"), create("stayer", 3)]) {
            change(&mut state, time, it);
        }
        let mut backup = state.duplicate();
        change(&mut state, 9, revoke("leaver"));

        let tls = tempfile::tempdir().unwrap();
        revocations::write(tls.path(), &Default::default(), revocations::names_in(&state), state.founded_at()).unwrap();
        let (file, name, data) = Default::default();
        let args = RestoreArgs { file, name, data, tls: tls.path().into(), tokens: TokenArgs::default() };
        keep_revoked(&mut backup, &args, false).unwrap();
        assert_eq!(Vec::from_iter(backup.tokens().map(|it| it.0)), ["admin", "stayer"]);
    }

    #[test]
    fn a_backup_with_any_bit_flipped_is_refused() {
        let backup = seal(&State::default().snapshot());
        open(&backup).unwrap();
        for bit in 0..8 * backup.len() {
            let mut damaged = backup.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(open(&damaged).is_err(), "bit {bit}");
        }
    }
}
