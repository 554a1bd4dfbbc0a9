//! The record of revocations that release 0.3.0 kept beside each root's keys. A backup that is restored must still obey it.
//!
//! ```text
//! | "tiertrack revocations 1\n" | SHA-256 of the rest: 32 bytes | tokens' hashes, certificates' serials, joins, names and foundings (postcard) |
//! ```

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use ring::digest::{SHA256, digest};
use tiertrack_protocol::history::Revocations;
use tiertrack_query::Time;
use tiertrack_root::State;

const HEADING: &[u8] = b"tiertrack revocations 1\n";

/// What the record in a `--tls` folder revokes of the state in a backup, and whether it has followed that network. `None` if it is
/// missing or damaged.
pub fn recorded(tls: &Path, state: &State, snapshot: &[u8]) -> io::Result<Option<(Revocations, bool)>> {
    let path = tls.join("revocations");
    match fs::read(&path) {
        Ok(bytes) => Ok(decode(&bytes, state, snapshot)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))),
    }
}

fn decode(bytes: &[u8], state: &State, snapshot: &[u8]) -> Option<(Revocations, bool)> {
    let (checksum, rest) = bytes.strip_prefix(HEADING)?.split_first_chunk::<32>()?;
    let (tokens, certificates, joins, names, foundings): (_, _, _, BTreeSet<(String, Time)>, BTreeSet<Time>) =
        postcard::from_bytes(rest).ok().filter(|_| digest(&SHA256, rest).as_ref() == checksum)?;
    let mut revoked = Revocations { tokens, certificates, joins };
    // Of a token that release 0.2.0 revoked, only the name and the time are known.
    if !crate::root::recorded_revocations(snapshot) {
        let was_revoked = |name: &str, created_at| names.iter().any(|it| it.0 == name && it.1 >= created_at);
        let ended = state.tokens().filter(|(name, entry)| was_revoked(name, entry.created_at));
        revoked.tokens.extend(ended.map(|(_, entry)| entry.token.hash));
    }
    Some((revoked, state.founded_at().is_none_or(|time| foundings.contains(&time))))
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::{Role, Token};
    use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub};
    use tiertrack_root::{Change, Command};

    use super::*;

    #[test]
    fn a_record_that_cannot_be_read_is_not_taken_for_missing() {
        let tls = tempfile::tempdir().unwrap();
        assert!(recorded(tls.path(), &State::default(), &[]).unwrap().is_none());
        // Reading this gives EIO.
        std::os::unix::fs::symlink("/proc/self/mem", tls.path().join("revocations")).unwrap();
        assert!(recorded(tls.path(), &State::default(), &[]).is_err());
    }

    #[test]
    fn a_backup_of_an_earlier_release_revives_no_token_that_is_known_only_by_name_to_be_revoked() {
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
            ..Fleet::default()
        };
        let (catalog, mut backup) = (Catalog::found(&fleet, &Default::default()).unwrap().into(), State::default());
        backup.apply(Command::Found { catalog, tuning: Default::default(), admin: [0; 32], time: 0 });
        for (name, byte) in [("leaver", 1), ("stayer", 4)] {
            let change = Change::CreateToken { name: name.into(), token: Token::new([byte; 32], Role::Admin) };
            backup.apply(Command::Admin { who: "admin".into(), time: byte.into(), change });
        }

        let (tls, names) = (tempfile::tempdir().unwrap(), vec![("leaver", 9_i64), ("stayer", 3)]);
        let rest = postcard::to_stdvec(&([0_u8; 3], names, vec![0_i64])).unwrap();
        std::fs::write(tls.path().join("revocations"), [HEADING, digest(&SHA256, &rest).as_ref(), &rest].concat())
            .unwrap();
        let (revoked, is_of_network) = recorded(tls.path(), &backup, &[12]).unwrap().unwrap();
        assert_eq!((revoked.tokens, is_of_network), ([[1; 32]].into(), true));
    }
}
