//! A running node's own key and certificate, and the TLS settings made from them.
//!
//! The settings offer one of everything (TLS 1.3, X25519, Ed25519, one cipher) and no server name or tickets, because
//! every byte of a handshake is metered. The files are looked at before each handshake, so a renewal needs no restart.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::SystemTime;

use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::server::NoServerSessionStorage;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tiertrack_query::Time;

use super::verify::Expect;
use super::{CA_FILE, CERT_FILE, Error, KEY_FILE, Peer, Role, read_authorities, read_pem};

const ONLY_TLS13: &str = "the provider has a TLS 1.3 cipher";

/// A node's `--tls` folder. Clones share it.
#[derive(Clone)]
pub struct Identity(Arc<Shared>);

struct Shared {
    folder: PathBuf,
    provider: Arc<CryptoProvider>,
    current: Mutex<(Stamps, Loaded)>,
    network_time: OnceLock<Box<dyn Fn() -> Option<Time> + Send + Sync>>,
}

/// Tells whether any of the three files has been replaced or rewritten.
type Stamps = [Option<(u64, SystemTime)>; 3];

#[derive(Clone)]
struct Loaded {
    holder: Peer,
    /// When the certificate's file was written, in Unix seconds.
    installed: u64,
    key: Arc<SingleCertAndKey>,
    authorities: Arc<RootCertStore>,
}

impl Identity {
    /// Loads `folder`, whose certificate must be for this role and name.
    pub fn load(folder: &Path, role: Role, name: &str) -> Result<Self, Error> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![ring::kx_group::X25519],
            ..super::provider()
        });
        let current = Mutex::new((stamps(folder), read(folder, role, name, &provider)?));
        Ok(Self(Arc::new(Shared { folder: folder.into(), provider, current, network_time: OnceLock::new() })))
    }

    /// Says where to find the latest time that the network is known to have reached. Peers are judged at that time if this
    /// machine's clock is past the end of its own certificate. While it gives `None`, listeners go by the clock all the same.
    pub fn set_network_time(&self, source: impl Fn() -> Option<Time> + Send + Sync + 'static) {
        assert!(self.0.network_time.set(Box::new(source)).is_ok(), "a node has one source of the network's time");
    }

    /// What this node's current certificate says.
    pub fn holder(&self) -> Peer {
        self.current().holder
    }

    /// Settings for dialling exactly this node.
    pub fn client(&self, role: Role, name: &str) -> Arc<ClientConfig> {
        let (key, expect) = self.parts(&[role], Some(name.into()));
        let mut config = ClientConfig::builder_with_provider(self.0.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect(ONLY_TLS13)
            .dangerous()
            .with_custom_certificate_verifier(expect)
            .with_client_cert_resolver(key);
        config.resumption = Resumption::disabled();
        config.enable_sni = false;
        Arc::new(config)
    }

    /// Settings for a port that admits any node with one of these roles.
    pub fn server(&self, roles: &[Role]) -> Arc<ServerConfig> {
        let (key, expect) = self.parts(roles, None);
        let mut config = ServerConfig::builder_with_provider(self.0.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect(ONLY_TLS13)
            .with_client_cert_verifier(expect)
            .with_cert_resolver(key);
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Arc::new(config)
    }

    fn parts(&self, roles: &[Role], name: Option<String>) -> (Arc<SingleCertAndKey>, Arc<Expect>) {
        let Loaded { key, authorities, holder, installed } = self.current();
        let own_end = holder.expires.try_into().unwrap_or(0);
        let network_time = self.0.network_time.get().and_then(|source| source());
        let known_time = network_time.map(|time| installed.max((time / 1000).try_into().unwrap_or(0)));
        // A node that knows no time at all must still be able to dial one that does.
        let known_time = known_time.or(name.is_some().then_some(installed));
        let algorithms = self.0.provider.signature_verification_algorithms;
        (key, Arc::new(Expect { authorities, algorithms, roles: roles.to_vec(), name, own_end, known_time }))
    }

    /// The files as they are now or, if those are unusable, as they last were when usable.
    fn current(&self) -> Loaded {
        let Shared { folder, provider, current, .. } = &*self.0;
        let (seen, loaded) = &mut *current.lock().unwrap_or_else(PoisonError::into_inner);
        let now = stamps(folder);
        if *seen != now {
            *seen = now;
            match read(folder, loaded.holder.role, &loaded.holder.name, provider) {
                Ok(renewed) => {
                    tracing::info!(serial = renewed.holder.serial, "loaded a new certificate");
                    *loaded = renewed;
                }
                Err(error) => tracing::warn!("keeping the old certificate: {error}"),
            }
        }
        loaded.clone()
    }
}

fn stamps(folder: &Path) -> Stamps {
    [CA_FILE, CERT_FILE, KEY_FILE].map(|file| {
        let metadata = fs::metadata(folder.join(file)).ok()?;
        Some((metadata.ino(), metadata.modified().ok()?))
    })
}

fn read(folder: &Path, role: Role, name: &str, provider: &CryptoProvider) -> Result<Loaded, Error> {
    let holder = Peer::from_folder(folder)?;
    if holder.role != role || holder.name != name {
        return Err(Error::WrongNode { folder: folder.into(), found: holder, role, name: name.into() });
    }
    let chain = vec![read_pem(&folder.join(CERT_FILE))?];
    let key = CertifiedKey::from_der(chain, read_pem(&folder.join(KEY_FILE))?, provider)?;
    let authorities = read_authorities(&folder.join(CA_FILE))?;
    let installed = fs::metadata(folder.join(CERT_FILE)).map_or(u64::MAX, |file| file.mtime().try_into().unwrap_or(0));
    Ok(Loaded { holder, installed, key: Arc::new(key.into()), authorities: Arc::new(authorities) })
}
