//! An entry's bytes, before they are deflated.
//!
//! Roots that go back to release 0.4.0 stop at the first entry that they cannot decode, but ignore bytes after an entry's end. So an act
//! that they do not know follows a revocation of nothing, and they go on to the changes after it. A change that they would make
//! otherwise follows a kind of act that does not exist, so that they stop there.

use tiertrack_query::{Time, Version};

use super::{Act, Entry, Revocations};

/// In the place of an act's kind.
const RESTS_ON_EDITION: u8 = 127;

impl Act {
    /// A later kind that makes a version of the catalog cannot be passed over, since every change after it rests on that.
    fn is_passed_over_by_release_0_4(&self) -> bool {
        use Act::{CreateToken, Join, LetGo, Released, RevokeAgain, RevokeCertificate, RevokeToken};
        let is_of_access =
            matches!(self, CreateToken { .. } | RevokeToken { .. } | RevokeCertificate { .. } | RevokeAgain(_));
        !(self.changes_catalog() || is_of_access || matches!(self, LetGo { .. } | Join { .. } | Released { .. }))
    }
}

impl Entry {
    /// Whether that release cannot decode it.
    pub fn stops_release_0_4(&self) -> bool {
        self.rests_on_edition || matches!(self.act, Act::Revived { .. })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let Entry { version, time, who, branch, act, rests_on_edition } = self;
        let bytes = match act.is_passed_over_by_release_0_4() {
            _ if *rests_on_edition => postcard::to_stdvec(&(version, time, who, branch, RESTS_ON_EDITION, act)),
            true => postcard::to_stdvec(&(version, time, who, branch, Act::RevokeAgain(Revocations::default()), act)),
            false => postcard::to_stdvec(self),
        };
        bytes.expect("an entry can be serialised")
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Entry> {
        let ((version, time, who, branch), rest) =
            postcard::take_from_bytes::<(Version, Time, String, u64)>(bytes).ok()?;
        if let [RESTS_ON_EDITION, act @ ..] = rest {
            return Some(Entry {
                version,
                time,
                who,
                branch,
                act: postcard::from_bytes(act).ok()?,
                rests_on_edition: true,
            });
        }
        match postcard::take_from_bytes::<Entry>(bytes).ok()? {
            (entry @ Entry { act: Act::RevokeAgain(_), .. }, rest @ [_, ..]) => {
                Some(Entry { act: postcard::from_bytes(rest).ok()?, ..entry })
            }
            (entry, _) => Some(entry),
        }
    }
}
