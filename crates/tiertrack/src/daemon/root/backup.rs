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
use tiertrack_protocol::history::{History, Revocations};
use tiertrack_protocol::{Role as TokenRole, Token};
use tiertrack_root::{Change, Outcome, Purpose, State, TokenEntry};

use crate::daemon::history_file::HistoryFile;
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
    Ok(tiertrack_migrate::root::state_of_backup(state, crate::clock::now().wall.to_time())?)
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
    // Spares a second command. Off because answers then cover less than they had, and windows that were settled are open again, with
    // nobody having seen that the vault was not whole. Turn it on where there is no vault. See journal/epochs.md.
    /// If there is no whole vault, answer all the same. Without this, answers then get 503 until `migrate --call-it-a-restore`.
    #[arg(long)]
    pub let_coverage_go_back: bool,
    /// The backup was taken just before the roots were stopped. Coverage stood still by then if it shows no hub as linked.
    #[arg(skip)]
    pub is_upgrade: bool,
    #[command(flatten)]
    pub tokens: TokenArgs,
}

/// What a restore does about tokens.
#[derive(clap::Args, Debug, Default)]
pub struct TokenArgs {
    /// Make an administrator's token, and write it here. If --tls has no history of the catalog, this revokes every other token.
    #[arg(long, value_name = "FILE")]
    new_admin_token: Option<PathBuf>,
    // Keeps the backup's tokens working, so that none has to be handed out again. That gain was not measured. Off
    // because a token that was revoked since would work again. Turn it on when the record is gone and you know that
    // none was. See journal/bugs/restore-revives-revoked.md.
    /// Take it that no token has been revoked since the backup, but for those in the history that --tls has, if any.
    #[arg(long)]
    trust_backup: bool,
}

pub fn restore(args: RestoreArgs) -> anyhow::Result<()> {
    Identity::load(&args.tls, Role::Root, &args.name)?;
    let unusable = || format!("cannot use {}", args.file.display());
    let backup = fs::read(&args.file).with_context(unusable)?;
    let mut state = open(&backup).with_context(unusable)?;
    let (snapshot, file) = (&backup[HEADING.len() + 32..], HistoryFile::open(&args.tls)?.1);
    let (revoked, has_record) = recorded_revocations(&state, snapshot, &file, &args.tls)?;
    let (invited, time) = (state.end_invitations(), crate::clock::now().wall.to_time());
    let purpose = match args.is_upgrade {
        true => Purpose::Upgrade { may_be_early: args.let_coverage_go_back },
        false => Purpose::Restore,
    };
    let is_last = !state.go_on_from_backup(purpose, &file, rand::random(), time);
    if args.let_coverage_go_back {
        state.accept_epoch("restore".to_owned(), time);
    } else if args.is_upgrade && !is_last {
        eprintln!(
            "the roots went on after this backup, so unless they have a whole vault, answers get 503 until `{}`",
            tiertrack_root::alarms::STOP_WAITING
        );
    }
    let needs_record = tiertrack_migrate::root::recorded_revocations(snapshot);
    let (admin, notes) = keep_revoked(&mut state, &args, revoked, (has_record, needs_record))?;
    if has_record && !is_last && !args.tokens.trust_backup {
        state.await_witnesses();
    }
    let (version, state) = (state.version(), state.snapshot());
    let rollback_marker = super::rollback_marker(&args.tls);
    let existing = Existing::in_folder(&args.data);
    node::block_on(async { Ok(tiertrack_group::restore(&args.name, &args.data, &rollback_marker, &state).await?) })?;
    if let Some((path, token)) = args.tokens.new_admin_token.zip(admin) {
        files::replace(&path, token + "\n", Readers::Owner)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let beside_keys = [rollback_marker, HistoryFile::path_in(&args.tls)];
    give_to_owner_of(&args.tls, existing.added().chain(beside_keys))
        .context("cannot give the files to the root's user")?;
    notes.iter().for_each(|note| eprintln!("{note}"));
    invited.iter().for_each(|depot| eprintln!("the invitation for {depot} has ended, since it may have been used"));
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

/// All that the root's own history has as revoked, and whether that is of this network: a new machine that has been started once has a
/// history too, but of the network that it founded.
fn recorded_revocations(state: &State, snapshot: &[u8], own: &History, tls: &Path) -> io::Result<(Revocations, bool)> {
    let [founded_at, of_backup] =
        [own, state.history()].map(|it| it.entries().next().flatten().map(|first| first.time));
    let (earlier, has_earlier) = tiertrack_migrate::revocations::recorded(tls, state, snapshot)?.unwrap_or_default();
    Ok((own.revocations().with(earlier), has_earlier || founded_at == of_backup))
}

/// Ends what has been revoked since the backup, or may have been. Gives the new token if any, and what to tell the operator.
fn keep_revoked(
    state: &mut State,
    args: &RestoreArgs,
    mut record: Revocations,
    (has_record, needs_record): (bool, bool),
) -> anyhow::Result<(Option<String>, Vec<String>)> {
    let (path, mut notes) = (HistoryFile::path_in(&args.tls), Vec::new());
    if !has_record {
        let ends_all = args.tokens.new_admin_token.is_some() && !args.tokens.trust_backup;
        ensure!(
            ends_all || args.tokens.trust_backup || !needs_record,
            "{} is missing, damaged or of a network that was founded anew, so whatever was revoked since the backup would \
             work again until a hub is heard. Copy that file from another root or a hub. If none has it, give \
             --new-admin-token FILE to revoke every token, or --trust-backup to keep them",
            path.display()
        );
        let what = if ends_all { "certificates" } else { "tokens and certificates" };
        notes.push(format!(
            "this root has no history of the catalog: if no hub has one, revoke again the {what} that were revoked since the backup"
        ));
        record.tokens.extend(state.tokens().filter(|_| ends_all).map(|(_, entry)| entry.token.hash));
    }
    let revoked = record.without(&state.revocations());
    let is_admin = |entry: &TokenEntry| entry.token.administers_for_good();
    ensure!(
        args.tokens.new_admin_token.is_some()
            || state.tokens().any(|(_, entry)| is_admin(entry) && !revoked.tokens.contains(&entry.token.hash)),
        "every administrator's token in the backup has been revoked since; give --new-admin-token FILE"
    );

    let (time, admin) = (crate::clock::now().wall.to_time(), args.tokens.new_admin_token.as_ref().map(|_| new_token()));
    let create = admin.as_ref().map(|token| Change::CreateToken {
        name: format!("restored-{time}"),
        token: Token::new(hash_token(token), TokenRole::Admin),
    });
    let (is_news, count) = (revoked != Revocations::default(), revoked.tokens.len() + revoked.certificates.len());
    for change in create.into_iter().chain(is_news.then_some(Change::RevokeAgain(revoked))) {
        let outcome = state.change_at_once("restore".to_owned(), time, change);
        ensure!(outcome == Outcome::Done, "cannot change the backup's tokens: {outcome:?}");
    }
    notes.extend(
        (count > 0).then(|| format!("{count} tokens and certificates are revoked that the backup did not know to be")),
    );
    Ok((admin, notes))
}

#[cfg(test)]
mod tests {

    use super::*;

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
