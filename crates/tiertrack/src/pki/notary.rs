//! A node signs with the key of its certificate, so that a hub can pass its words on, or keep them, and cannot make any up.

use std::sync::Arc;

use ring::signature::{ED25519, UnparsedPublicKey};
use rustls::pki_types::CertificateDer;
use rustls::{RootCertStore, SignatureScheme};
use tiertrack_protocol::signing::{Author, Hash, NoKey, Notary, Purpose, Signature};

use super::verify::Expect;
use super::{Error, Identity, Peer, Role, parse_authorities, public_key};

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
        has_signed(|chain| self.recognise(chain).ok(), author, (purpose, hash), signature)
    }
}

/// Knows depots' signatures, and has no key. It is for a command that reads the archive.
pub struct Auditor(Arc<RootCertStore>);

impl Auditor {
    pub fn new(authorities: &str) -> Result<Auditor, Error> {
        Ok(Auditor(parse_authorities(authorities)?.into()))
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
        has_signed(recognise, author, (purpose, hash), signature)
    }
}

fn has_signed(
    recognise: impl Fn(&[CertificateDer]) -> Option<Peer>,
    author: Author,
    (purpose, hash): (Purpose, &Hash),
    signature: &Signature,
) -> bool {
    let Some(chain) = chain_in(&signature.signer) else { return false };
    let is_author = |holder: &Peer| match author {
        Author::Root => holder.role == Role::Root,
        Author::Depot(name) => holder.role == Role::Depot && holder.name == name,
    };
    let is_signed_by =
        |key| UnparsedPublicKey::new(&ED25519, key).verify(&statement(purpose, hash), &signature.bytes).is_ok();
    recognise(&chain).is_some_and(|holder| is_author(&holder) && holder.serial == signature.serial)
        && public_key(&chain[0]).is_some_and(is_signed_by)
}

#[cfg(test)]
mod tests {
    use super::super::{Authority, CERT_FILE};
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
    }
}
