//! An entry's bytes, before they are deflated.
//!
//! Roots that go back to release 0.4.0 stop at the first entry that they cannot decode, but ignore bytes after an entry's end. So an act
//! that they do not know follows a revocation of nothing, and they go on to the changes after it. A change that they would make
//! otherwise follows a kind of act that does not exist, so that they stop there.
//!
//! Release 0.5.0 reads the act after such a revocation, and ignores what follows that. So an act that it does not know follows two.

use tiertrack_query::{Edition, Time, Version};

use super::{Act, Entry, Revocations};

/// In the place of an act's kind, for a change that earlier rules would make otherwise.
const EDITIONS: [(u8, Edition); 2] = [(127, Edition::Release0_6), (126, Edition::Present)];
/// Those that release 0.5.0 has end with [`Act::Paged`].
const KINDS_OF_RELEASE_0_5: u8 = 22;

impl Act {
    fn is_known_to_release_0_5(&self) -> bool {
        postcard::to_stdvec(self).expect("an act can be serialised")[0] < KINDS_OF_RELEASE_0_5
    }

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
        self.edition > Edition::Release0_4 || matches!(self.act, Act::Revived { .. }) || self.stops_release_0_5()
    }

    /// Whether that release cannot decode it, or its depots could not read its mappings.
    pub fn stops_release_0_5(&self) -> bool {
        match &self.act {
            _ if self.stops_release_0_6() => true,
            Act::Fleet(edit) => edit.mappings.iter().flatten().any(|it| !it.is_read_by_release_0_5()),
            act => act.changes_catalog() && !act.is_known_to_release_0_5(),
        }
    }

    /// Whether that release cannot decode it.
    pub fn stops_release_0_6(&self) -> bool {
        self.edition > Edition::Release0_6
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let Entry { version, time, who, branch, act, edition } = self;
        let marker = EDITIONS.iter().find(|it| it.1 == *edition).map(|it| it.0);
        let nothing = &Act::RevokeAgain(Revocations::default());
        let bytes = match act.is_passed_over_by_release_0_4() {
            _ if let Some(marker) = marker => postcard::to_stdvec(&(version, time, who, branch, marker, act)),
            true if act.is_known_to_release_0_5() => postcard::to_stdvec(&(version, time, who, branch, nothing, act)),
            true => postcard::to_stdvec(&(version, time, who, branch, nothing, nothing, act)),
            false => postcard::to_stdvec(self),
        };
        bytes.expect("an entry can be serialised")
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Entry> {
        let ((version, time, who, branch), rest) =
            postcard::take_from_bytes::<(Version, Time, String, u64)>(bytes).ok()?;
        if let Some(&(_, edition)) = EDITIONS.iter().find(|it| rest.first() == Some(&it.0)) {
            return Some(Entry { version, time, who, branch, act: postcard::from_bytes(&rest[1..]).ok()?, edition });
        }
        let (mut entry, mut rest) = postcard::take_from_bytes::<Entry>(bytes).ok()?;
        while matches!(entry.act, Act::RevokeAgain(_)) && !rest.is_empty() {
            (entry.act, rest) = postcard::take_from_bytes(rest).ok()?;
        }
        Some(entry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Role, Selector, Token};

    fn entry_of(token: &Token) -> Entry {
        let act = Act::create_token("ann".into(), token.clone());
        Entry { version: 1, time: 2, who: "admin".into(), branch: 3, act, edition: Edition::Release0_4 }
    }

    #[test]
    fn a_token_that_release_0_5_knows_keeps_its_bytes_and_any_other_is_passed_over() {
        let plain = Token { only: Selector::from_iter([("depot", "a")]), ..Token::new([7; 32], Role::View) };
        let stored = [&b"\x01\x04\x05admin\x03\x06\x03ann"[..], &[7; 32], b"\x01\x00\x01\x05depot\x01a"].concat();
        assert_eq!(entry_of(&plain).to_bytes(), stored);

        let several = Token { only: Selector::from_iter([("depot", "a"), ("depot", "b")]), ..plain.clone() };
        for made in [Token { ends_at: Some(9), ..plain }, several, Token::new([7; 32], Role::Audit)] {
            let bytes = entry_of(&made).to_bytes();
            assert!(matches!(postcard::from_bytes::<Entry>(&bytes).unwrap().act, Act::RevokeAgain(_)));
            let Act::Grant { token, ends_at, .. } = Entry::from_bytes(&bytes).unwrap().act else { panic!("{made:?}") };
            assert_eq!(token.until(ends_at), made);
        }
    }
}
