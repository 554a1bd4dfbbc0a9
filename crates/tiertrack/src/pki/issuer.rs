//! The issuer: a second key, vouched for by the authority, with which the roots sign joins and renewals.
//!
//! It lets the authority's own key stay offline. Every root has the same issuer in its `--tls` folder.

use std::path::Path;
use std::time::Duration;

use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair, PKCS_ED25519, PublicKeyData, SignatureAlgorithm};
use tiertrack_protocol::enrolment::PublicKey;
use time::OffsetDateTime;

use super::authority::{AUTHORITY_LIFE, after, params, read_key, read_text};
use super::{Error, ISSUER_FILE, ISSUER_KEY_FILE, Peer};

const PEM_END: &str = "-----END CERTIFICATE-----\n";

/// Two years and a margin. Nodes renew between half and two thirds of the way through.
pub const DEFAULT_LIFE: &str = "825d";

/// Reads an option that says how long certificates last.
pub fn parse_life(text: &str) -> Result<Duration, String> {
    let life = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    let allowed = Duration::from_secs(10)..=AUTHORITY_LIFE;
    allowed.contains(&life).then_some(life).ok_or_else(|| "it must be from 10s to 7300d".into())
}

pub struct Issuer {
    signer: rcgen::Issuer<'static, KeyPair>,
    certificate: String,
}

impl Issuer {
    /// Opens the issuer in a root's `--tls` folder.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        let all = read_text(&folder.join(ISSUER_FILE))?;
        // Any after the first are earlier issuers, whose certificates are still recognised.
        let certificate = all.split_inclusive(PEM_END).next().unwrap_or_default().to_owned();
        Ok(Self { signer: rcgen::Issuer::new(own_params(), read_key(&folder.join(ISSUER_KEY_FILE))?), certificate })
    }

    /// Certifies that `key` belongs to `node`. Returns that certificate and the issuer's, in PEM.
    pub fn sign(&self, node: &Peer, key: PublicKey) -> Result<String, Error> {
        let expires = OffsetDateTime::from_unix_timestamp(node.expires).map_err(|_| rcgen::Error::Time)?;
        let mut params = params(&format!("{}/{}", node.role, node.name), expires);
        params.serial_number = Some(node.serial.into());
        Ok(params.signed_by(&Ed25519(key), &self.signer)?.pem() + &self.certificate)
    }
}

pub(super) fn own_params() -> CertificateParams {
    let mut params = params("issuer", after(AUTHORITY_LIFE));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params
}

struct Ed25519(PublicKey);

impl PublicKeyData for Ed25519 {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &PKCS_ED25519
    }
}
