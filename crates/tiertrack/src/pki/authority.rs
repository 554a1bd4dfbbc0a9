//! The authority, which signs the first certificates of planned nodes, and the roots' [issuer](super::issuer).
//!
//! Every handshake carries two certificates over a metered link. They hold an Ed25519 key, a serial, two short names
//! and two dates, and no extensions. Without the extension that says so, a node's certificate cannot sign another.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rcgen::{BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair, PKCS_ED25519};
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem;
use time::OffsetDateTime;

use super::{
    CA_FILE, CERT_FILE, Error, ISSUER_FILE, ISSUER_KEY_FILE, KEY_FILE, Peer, Role, issuer, read_certificates, read_pem,
};
use crate::files::{self, Readers};

const AUTHORITY_KEY_FILE: &str = "ca-key.pem";
pub(super) const AUTHORITY_LIFE: Duration = Duration::from_secs(20 * 365 * 86_400);

/// The key that every node trusts.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: String,
    folder: PathBuf,
}

impl Authority {
    /// Creates a new authority in `folder`. An existing one is never replaced.
    pub fn create(folder: &Path) -> Result<Self, Error> {
        if folder.join(CA_FILE).exists() {
            return Err(Error::Exists(folder.join(CA_FILE)));
        }
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let certificate = own_params().self_signed(&key)?.pem();
        write(&folder.join(AUTHORITY_KEY_FILE), &key.serialize_pem(), Readers::Owner)?;
        write(&folder.join(CA_FILE), &certificate, Readers::Everyone)?;
        Self::open(folder)
    }

    /// Opens the authority in `folder`.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        let certificate = read_text(&folder.join(CA_FILE))?;
        let issuer = Issuer::new(own_params(), read_key(&folder.join(AUTHORITY_KEY_FILE))?);
        Ok(Self { issuer, certificate, folder: folder.into() })
    }

    /// Opens the authority in `folder`, creating it first if there is none.
    pub fn open_or_create(folder: &Path) -> Result<Self, Error> {
        if folder.join(CA_FILE).exists() { Self::open(folder) } else { Self::create(folder) }
    }

    /// Fills `folder` with all that a node needs for `--tls`: a new key, its certificate and the authority's.
    pub fn issue(&self, role: Role, name: &str, days: i32, folder: &Path) -> Result<Peer, Error> {
        self.issue_until(role, name, after_days(days), folder)
    }

    /// The same, for a certificate that ends at this time.
    pub fn issue_until(&self, role: Role, name: &str, end: OffsetDateTime, folder: &Path) -> Result<Peer, Error> {
        if folder.join(CERT_FILE).exists() {
            return Err(Error::Exists(folder.join(CERT_FILE)));
        }
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        write(&folder.join(KEY_FILE), &key.serialize_pem(), Readers::Owner)?;
        write(&folder.join(CA_FILE), &self.certificate, Readers::Everyone)?;
        self.sign(role, name, rand::random_range(1..1 << 63), &key, end, folder)
    }

    /// Extends the certificate in `folder`. Only that one file changes, so a running node never reads half a renewal.
    /// The key and the serial stay, so one revocation ends every certificate of a stolen key.
    pub fn renew(&self, days: i32, folder: &Path) -> Result<Peer, Error> {
        let Peer { role, name, serial, .. } = Peer::from_folder(folder)?;
        self.sign(role, &name, serial, &read_key(&folder.join(KEY_FILE))?, after_days(days), folder)
    }

    /// Whether the node with this folder trusts only other authorities.
    pub fn is_distrusted_in(&self, folder: &Path) -> bool {
        let (own, trusted) = (read_certificates(&self.folder.join(CA_FILE)), read_certificates(&folder.join(CA_FILE)));
        own.ok().zip(trusted.ok()).is_some_and(|(own, trusted)| !own.iter().any(|it| trusted.contains(it)))
    }

    /// Gives the issuer to a root that has never had one. One whose key was deleted on purpose stays without.
    pub fn equip_root_once(&self, folder: &Path) -> Result<(), Error> {
        if folder.join(ISSUER_FILE).exists() { Ok(()) } else { self.equip_root(folder) }
    }

    /// Puts the issuer in a root's folder, making it first if this authority has none.
    pub fn equip_root(&self, folder: &Path) -> Result<(), Error> {
        static ONE_AT_A_TIME: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
        let _alone = ONE_AT_A_TIME.lock();
        let (certificate, key) = (self.folder.join(ISSUER_FILE), self.folder.join(ISSUER_KEY_FILE));
        if !certificate.exists() {
            let new = KeyPair::generate_for(&PKCS_ED25519)?;
            write(&key, &new.serialize_pem(), Readers::Owner)?;
            write(&certificate, &issuer::own_params().signed_by(&new, &self.issuer)?.pem(), Readers::Everyone)?;
        }
        let (certificate, earlier) =
            (read_text(&certificate)?, read_text(&folder.join(ISSUER_FILE)).unwrap_or_default());
        write(&folder.join(ISSUER_KEY_FILE), &read_text(&key)?, Readers::Owner)?;
        if !earlier.starts_with(&certificate) {
            write(&folder.join(ISSUER_FILE), &(certificate + &earlier), Readers::Everyone)?;
        }
        Ok(())
    }

    fn sign(
        &self,
        role: Role,
        name: &str,
        serial: u64,
        key: &KeyPair,
        end: OffsetDateTime,
        folder: &Path,
    ) -> Result<Peer, Error> {
        if role == Role::Root {
            self.equip_root(folder)?;
        }
        let mut params = params(&format!("{role}/{name}"), end);
        params.serial_number = Some(serial.into());
        write(&folder.join(CERT_FILE), &params.signed_by(key, &self.issuer)?.pem(), Readers::Everyone)?;
        Peer::from_folder(folder)
    }
}

pub(super) fn after(life: Duration) -> OffsetDateTime {
    OffsetDateTime::now_utc() + life
}

fn after_days(days: i32) -> OffsetDateTime {
    OffsetDateTime::now_utc().saturating_add(time::Duration::days(days.into()))
}

pub(super) fn params(common_name: &str, end: OffsetDateTime) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    // Valid since 1970, so that a box whose clock is slow, or was reset by a flat battery, can still connect.
    params.not_before = OffsetDateTime::UNIX_EPOCH;
    params.not_after = end;
    params
}

fn own_params() -> CertificateParams {
    let mut params = params("tiertrack", after(AUTHORITY_LIFE));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(1));
    params
}

pub(super) fn read_text(path: &Path) -> Result<String, Error> {
    fs::read_to_string(path).map_err(|error| Error::Read(path.into(), pem::Error::Io(error)))
}

pub(super) fn read_key(path: &Path) -> Result<KeyPair, Error> {
    Ok(KeyPair::try_from(&read_pem::<PrivateKeyDer>(path)?)?)
}

pub(super) fn write(path: &Path, contents: &str, readers: Readers) -> Result<(), Error> {
    files::replace(path, contents, readers).map_err(|error| Error::Write(path.into(), error))
}
