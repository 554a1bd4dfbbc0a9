//! Who is who: the authority, the certificates it signs, and the TLS settings that check them.
//!
//! A certificate says one thing: this key belongs to the node with this role and name. It never holds an address, so
//! nodes may move or sit behind a proxy. Both ends of every link check the other's certificate against the authority
//! and against the role that they expect there. Nothing above this module believes a name that a peer merely claims.

mod applicant;
mod authority;
mod former;
mod identity;
mod issuer;
mod notary;
mod tickets;
mod verify;

use std::fmt;
use std::io;
use std::path::{Path, PathBuf};

pub use applicant::Applicant;
pub use authority::Authority;
use clap::ValueEnum;
pub use identity::Identity;
pub use issuer::{DEFAULT_LIFE, Issuer, parse_life};
pub use notary::Auditor;
use rustls::RootCertStore;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::{self, PemObject};
use serde::{Deserialize, Serialize};

/// [`DEFAULT_LIFE`] in days.
pub const DEFAULT_DAYS: i32 = 825;

/// The files in a node's `--tls` folder.
const CA_FILE: &str = "ca.pem";
const CERT_FILE: &str = "cert.pem";
const KEY_FILE: &str = "key.pem";
/// Roots have these too, and so does the authority's folder.
const ISSUER_FILE: &str = "issuer.pem";
const ISSUER_KEY_FILE: &str = "issuer-key.pem";

/// A node's level in the tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Root,
    Hub,
    Depot,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Root => "root",
            Self::Hub => "hub",
            Self::Depot => "depot",
        })
    }
}

/// What a certificate says about its holder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub name: String,
    pub role: Role,
    /// What a revocation refers to.
    pub serial: u64,
    /// When the certificate ends, in Unix seconds.
    pub expires: i64,
}

impl Peer {
    /// Reads a certificate, whose subject is `CN=role/name`. This does not check who signed it.
    pub fn from_certificate(der: &CertificateDer<'_>) -> Option<Self> {
        let (_, certificate) = x509_parser::parse_x509_certificate(der).ok()?;
        let (role, name) = certificate.subject().iter_common_name().next()?.as_str().ok()?.split_once('/')?;
        Some(Self {
            name: name.into(),
            role: Role::from_str(role, false).ok()?,
            serial: u64::try_from(&certificate.serial).ok()?,
            expires: certificate.validity().not_after.timestamp(),
        })
    }

    /// Reads the certificate in a node's `--tls` folder.
    pub fn from_folder(folder: &Path) -> Result<Self, Error> {
        let path = folder.join(CERT_FILE);
        Self::from_certificate(&read_pem(&path)?).ok_or(Error::NotANode(path))
    }
}

/// Why certificates could not be made or loaded.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read {0}")]
    Read(PathBuf, #[source] pem::Error),
    #[error("cannot write {0}")]
    Write(PathBuf, #[source] io::Error),
    #[error("{0} already exists, and replacing it would lock out whatever relies on it")]
    Exists(PathBuf),
    #[error("{0} does not name a node; make it with `tiertrack cert issue`")]
    NotANode(PathBuf),
    #[error("the certificate in {folder} is for {} {}, not {role} {name}", found.role, found.name)]
    WrongNode { folder: PathBuf, found: Peer, role: Role, name: String },
    #[error("the certificate that was sent is not one for this node's key")]
    Unfit,
    #[error("cannot make a certificate")]
    Sign(#[from] rcgen::Error),
    #[error("the key and certificates do not fit together")]
    Tls(#[from] rustls::Error),
}

pub(crate) fn read_pem<T: PemObject>(path: &Path) -> Result<T, Error> {
    T::from_pem_file(path).map_err(|error| Error::Read(path.into(), error))
}

pub(crate) fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(|error| Error::Read(path.into(), error))
}

fn parse_certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>, Error> {
    CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>().map_err(|_| Error::Unfit)
}

/// The Ed25519 key that a certificate is for.
pub(crate) fn public_key(der: &CertificateDer<'_>) -> Option<[u8; 32]> {
    let (_, certificate) = x509_parser::parse_x509_certificate(der).ok()?;
    certificate.public_key().subject_public_key.as_ref().try_into().ok()
}

fn parse_authorities(pem: &str) -> Result<RootCertStore, Error> {
    authorities_of(parse_certificates(pem)?)
}

pub(crate) fn read_authorities(path: &Path) -> Result<RootCertStore, Error> {
    authorities_of(read_certificates(path)?)
}

fn authorities_of(certificates: Vec<CertificateDer<'static>>) -> Result<RootCertStore, Error> {
    let mut authorities = RootCertStore::empty();
    for certificate in certificates {
        authorities.add(certificate)?;
    }
    Ok(authorities)
}

/// The cryptography behind every TLS connection.
#[expect(deprecated, reason = "ring has no post-quantum key exchange; SECURITY.md says why we do without")]
pub(crate) fn provider() -> rustls::crypto::CryptoProvider {
    rustls::crypto::ring::default_provider()
}
