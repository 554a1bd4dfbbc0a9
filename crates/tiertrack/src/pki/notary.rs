//! A root signs the catalog's history with its own key, so that a hub can keep it and cannot add to it.

use ring::signature::{ED25519, UnparsedPublicKey};
use rustls::SignatureScheme;
use rustls::pki_types::CertificateDer;
use tiertrack_protocol::history::{Hash, Notary, Signature};

use super::{Identity, Role, public_key};

/// No message of TLS and no certificate begins like this.
fn statement(hash: &Hash) -> Vec<u8> {
    [b"tiertrack history 1\n", &hash[..]].concat()
}

impl Notary for Identity {
    fn sign(&self, hash: &Hash) -> Signature {
        let (holder, own) = self.holder_and_key();
        let signed = own.key.choose_scheme(&[SignatureScheme::ED25519]).and_then(|it| it.sign(&statement(hash)).ok());
        let signer = own.cert.first().map_or(&[][..], |certificate| certificate).into();
        Signature { serial: holder.serial, signer, bytes: signed.unwrap_or_default().into() }
    }

    fn has_signed(&self, hash: &Hash, Signature { serial, signer, bytes }: &Signature) -> bool {
        let certificate = CertificateDer::from(&signer[..]);
        let is_signed_by = |key| UnparsedPublicKey::new(&ED25519, key).verify(&statement(hash), bytes).is_ok();
        self.recognise(&certificate).is_ok_and(|holder| (holder.role, holder.serial) == (Role::Root, *serial))
            && public_key(&certificate).is_some_and(is_signed_by)
    }
}
