//! A node signs with the key of its certificate, so that a hub can pass its words on, or keep them, and cannot make any up.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::RwLock;
use ring::digest::{SHA256, digest};
use ring::signature::{ED25519, UnparsedPublicKey};
use rustls::pki_types::CertificateDer;
use rustls::{RootCertStore, SignatureScheme};
use tiertrack_protocol::signing::{Author, Hash, NoKey, Notary, Purpose, Signature};

use super::verify::Expect;
use super::{Error, Identity, Peer, Role, parse_authorities, public_key};

/// A hub checks its own depots and those of the two hubs that it watches. So many take about 5 MB.
const MOST_SIGNERS: usize = 32_768;

/// A certificate's holder and key.
type Signer = (Peer, [u8; 32]);

/// Each chain that has been checked, by its hash. Checking one is half the cost of checking a signature.
///
/// A signer's certificate may have ended, and its callers see to revocation. So only a change of authorities can outdate these.
#[derive(Default)]
pub(super) struct Signers(RwLock<HashMap<Vec<u8>, Signer>>);

impl Signers {
    fn find(&self, signer: &[u8], recognise: impl Fn(&[CertificateDer]) -> Option<Peer>) -> Option<Signer> {
        let hash = digest(&SHA256, signer);
        if let Some(known) = self.0.read().get(hash.as_ref()) {
            return Some(known.clone());
        }
        let chain = chain_in(signer)?;
        let found = (recognise(&chain)?, public_key(&chain[0])?);
        let mut known = self.0.write();
        if known.len() >= MOST_SIGNERS {
            known.clear();
        }
        known.insert(hash.as_ref().to_vec(), found.clone());
        Some(found)
    }
}

/// No message of TLS and no certificate begins like this.
fn statement(Purpose(purpose): Purpose, hash: &Hash) -> Vec<u8> {
    [b"tiertrack ", purpose.as_bytes(), b"\n", hash].concat()
}

/// Parts a node's certificate from its issuer's, if that follows.
fn chain_in(signer: &[u8]) -> Option<Vec<CertificateDer<'_>>> {
    let (issuer, _) = x509_parser::parse_x509_certificate(signer).ok()?;
    let own = &signer[..signer.len() - issuer.len()];
    Some([own, issuer].into_iter().filter(|it| !it.is_empty()).map(CertificateDer::from).collect())
}

impl Notary for Identity {
    fn name(&self) -> String {
        self.holder().name
    }

    fn sign(&self, purpose: Purpose, hash: &Hash) -> Signature {
        let (holder, own) = self.holder_and_key();
        let key = own.key.choose_scheme(&[SignatureScheme::ED25519]);
        let signed = key.and_then(|key| key.sign(&statement(purpose, hash)).ok());
        let signer = own.cert.iter().flat_map(|certificate| certificate.iter().copied()).collect();
        Signature { serial: holder.serial, signer, bytes: signed.unwrap_or_default().into() }
    }

    fn has_signed(&self, author: Author, purpose: Purpose, hash: &Hash, signature: &Signature) -> bool {
        let signer = self.signers().find(&signature.signer, |chain| self.recognise(chain).ok());
        has_signed(signer, author, (purpose, hash), signature)
    }
}

/// Knows depots' signatures, and has no key. It is for a command that reads the archive.
pub struct Auditor(Arc<RootCertStore>, Signers);

impl Auditor {
    pub fn new(authorities: &str) -> Result<Auditor, Error> {
        Ok(Auditor(parse_authorities(authorities)?.into(), Signers::default()))
    }
}

impl Notary for Auditor {
    fn name(&self) -> String {
        NoKey.name()
    }

    fn sign(&self, purpose: Purpose, hash: &Hash) -> Signature {
        NoKey.sign(purpose, hash)
    }

    fn has_signed(&self, author: Author, purpose: Purpose, hash: &Hash, signature: &Signature) -> bool {
        let expect = Expect { name: None, ..Expect::node(self.0.clone(), Role::Depot, "") };
        let recognise =
            |chain: &[CertificateDer]| expect.check_chain(chain, 0).ok().and(Peer::from_certificate(&chain[0]));
        has_signed(self.1.find(&signature.signer, recognise), author, (purpose, hash), signature)
    }
}

fn has_signed(
    signer: Option<Signer>,
    author: Author,
    (purpose, hash): (Purpose, &Hash),
    signature: &Signature,
) -> bool {
    let Some((holder, key)) = signer else { return false };
    let is_author = match author {
        Author::Root => holder.role == Role::Root,
        Author::Depot(name) => holder.role == Role::Depot && holder.name == name,
    };
    is_author
        && holder.serial == signature.serial
        && UnparsedPublicKey::new(&ED25519, key).verify(&statement(purpose, hash), &signature.bytes).is_ok()
}

#[cfg(test)]
mod tests {
    use super::super::{Authority, CA_FILE, CERT_FILE, KEY_FILE};
    use super::*;

    #[test]
    fn any_node_knows_a_roots_or_a_depots_signature_even_after_a_renewal_by_the_issuer() {
        let (folder, purpose) = (tempfile::tempdir().unwrap(), Purpose("test"));
        let node = |authority: &str, role, name: &str| {
            let own = folder.path().join(format!("{authority}-{role}"));
            Authority::open_or_create(&folder.path().join(authority)).unwrap().issue(role, name, 1, &own).unwrap();
            Identity::load(&own, role, name).unwrap()
        };
        let [root, hub, depot] = [Role::Root, Role::Hub, Role::Depot].map(|role| node("ours", role, "n"));
        let key = public_key(&depot.certificate().into()).unwrap();
        let renewed = root.issuer().unwrap().sign(&depot.holder(), key).unwrap();
        std::fs::write(folder.path().join("ours-depot").join(CERT_FILE), renewed).unwrap();
        let depot = Identity::load(&folder.path().join("ours-depot"), Role::Depot, "n").unwrap();

        let passes_as = |signer: &Identity| {
            let signature = signer.sign(purpose, &[1; 32]);
            [Author::Root, Author::Depot("n"), Author::Depot("other")].map(|author| {
                assert!(!hub.has_signed(author, Purpose("other"), &[1; 32], &signature));
                assert!(!hub.has_signed(author, purpose, &[2; 32], &signature));
                hub.has_signed(author, purpose, &[1; 32], &signature)
            })
        };
        assert_eq!(passes_as(&root), [true, false, false]);
        assert_eq!(passes_as(&depot), [false, true, false]);
        assert_eq!(passes_as(&hub), [false; 3]);
        assert_eq!(passes_as(&node("theirs", Role::Root, "n")), [false; 3]);

        node("theirs", Role::Hub, "n");
        for file in [CA_FILE, CERT_FILE, KEY_FILE] {
            let [from, to] = ["theirs-hub", "ours-hub"].map(|own| folder.path().join(own).join(file));
            std::fs::rename(from, to).unwrap();
        }
        assert_eq!(passes_as(&depot), [false; 3], "a signer is not remembered past its authority");
    }
}
