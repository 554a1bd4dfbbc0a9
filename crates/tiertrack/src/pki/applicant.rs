//! A machine that has a key, and no certificate yet.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rcgen::{KeyPair, PKCS_ED25519};
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, RootCertStore};
use tiertrack_protocol::enrolment::{Issued, PublicKey};

use super::authority::{read_key, write};
use super::identity::{client_config, link_provider, write_chain};
use super::verify::{Expect, Leniency};
use super::{CA_FILE, Error, KEY_FILE, Peer, Role, parse_certificates, public_key};
use crate::files::Readers;
use crate::link::protocols;

pub struct Applicant {
    folder: PathBuf,
    key: PublicKey,
}

impl Applicant {
    /// Takes the key in `folder`, or makes one there.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        let path = folder.join(KEY_FILE);
        if !path.exists() {
            write(&path, &KeyPair::generate_for(&PKCS_ED25519)?.serialize_pem(), Readers::Owner)?;
        }
        let key =
            read_key(&path)?.public_key_raw().try_into().map_err(|_| rcgen::Error::UnsupportedSignatureAlgorithm)?;
        Ok(Self { folder: folder.into(), key })
    }

    pub fn public_key(&self) -> PublicKey {
        self.key
    }

    /// Settings for dialling a hub whose certificate cannot be judged yet. Pass that to [`Self::check`] afterwards.
    pub fn client(&self) -> Arc<ClientConfig> {
        let anyone =
            Expect { leniency: Leniency::Unchecked, ..Expect::node(RootCertStore::empty().into(), Role::Hub, "") };
        client_config(link_provider(), anyone, None, vec![protocols::ENROLMENT.into()])
    }

    /// Checks that the issued certificate is for this key and depot, and that `shown` is the named hub's.
    pub fn check(&self, issued: &Issued, depot: &str, hub: &str, shown: &[CertificateDer]) -> Result<(), Error> {
        let authorities = super::parse_authorities(&issued.authorities)?;
        let (authorities, chain) = (Arc::new(authorities), parse_certificates(&issued.chain)?);
        // This machine's clock may never have been set.
        Expect::node(authorities.clone(), Role::Hub, hub).check_chain(shown, issued.time)?;
        Expect::node(authorities, Role::Depot, depot).check_chain(&chain, issued.time)?;
        if public_key(&chain[0]) == Some(self.key) { Ok(()) } else { Err(Error::Unfit) }
    }

    /// Saves what [`Self::check`] has passed.
    pub fn install(&self, issued: &Issued) -> Result<Peer, Error> {
        write(&self.folder.join(CA_FILE), &issued.authorities, Readers::Everyone)?;
        write_chain(&self.folder, &issued.chain, issued.time)?;
        Peer::from_folder(&self.folder)
    }
}
