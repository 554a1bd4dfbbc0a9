//! A running node's own key and certificate, and the TLS settings made from them.
//!
//! The settings offer one of everything (TLS 1.3, X25519, Ed25519, one cipher) and no server name, because
//! every byte of a handshake is metered. The files are looked at before each handshake, so a renewal needs no restart.

use std::io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{fmt, fs};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::gauge::ConstGauge;
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, UnixTime, pem};
use rustls::server::NoServerSessionStorage;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, CommonState, HandshakeKind, RootCertStore, ServerConfig};
use tiertrack_query::Time;

use super::authority::{read_text, write};
use super::notary::Signers;
use super::tickets::Tickets;
use super::verify::{Expect, Leniency};
use super::{
    CA_FILE, CERT_FILE, Error, ISSUER_FILE, ISSUER_KEY_FILE, Issuer, KEY_FILE, Peer, Role, former, parse_certificates,
    public_key, read_authorities, read_certificates, read_pem,
};
use crate::files::Readers;
use crate::link::protocols;

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A handshake that began before an authority was removed is still judged by it, and may take 10 s.
const HANDSHAKES_END_WITHIN: Duration = Duration::from_secs(12);
const ONLY_TLS13: &str = "the provider has a TLS 1.3 cipher";

/// A node's `--tls` folder. Clones share it.
#[derive(Clone)]
pub struct Identity(Arc<Shared>);

struct Shared {
    folder: PathBuf,
    provider: Arc<CryptoProvider>,
    current: Mutex<(Stamps, Loaded)>,
    network_time: OnceLock<Box<dyn Fn() -> Option<Time> + Send + Sync>>,
    trust: Mutex<Trust>,
}

/// Follows which authorities have been taken out of `ca.pem`.
struct Trust {
    /// As of the last time that the files fitted together. Damage removes none.
    authorities: Arc<RootCertStore>,
    looked_at: Instant,
    /// When the last removal was noticed, until it counts.
    removed_at: Option<Instant>,
    removals: u64,
}

impl Trust {
    fn new(loaded: &Loaded) -> Mutex<Trust> {
        let authorities = loaded.authorities.clone();
        Mutex::new(Trust { authorities, looked_at: Instant::now(), removed_at: None, removals: 0 })
    }
}

/// Tells whether any of the files has been replaced or rewritten.
type Stamps = [Option<(u64, SystemTime)>; 5];

#[derive(Clone)]
struct Loaded {
    holder: Peer,
    /// When the certificate's file was written, in Unix seconds.
    installed: u64,
    key: CertifiedKey,
    authorities: Arc<RootCertStore>,
    /// Only a root has any.
    issuers: Arc<[CertificateDer<'static>]>,
    damage: Option<Arc<str>>,
    tickets: Arc<Tickets>,
    /// Those that these authorities have been found to vouch for.
    signers: Arc<Signers>,
}

impl Identity {
    /// Loads `folder`, whose certificate must be for this role and name.
    pub fn load(folder: &Path, role: Role, name: &str) -> Result<Self, Error> {
        let provider = link_provider();
        let (stamps, loaded) = (stamps(folder), read(folder, role, name, &provider)?);
        let (trust, current) = (Trust::new(&loaded), Mutex::new((stamps, loaded)));
        Ok(Self(Arc::new(Shared { folder: folder.into(), provider, current, network_time: OnceLock::new(), trust })))
    }

    /// The same for a node that must start even if a file is damaged. Until that is mended it has a made-up key, which no
    /// peer accepts, and it trusts nobody. Files that are missing, or are another node's, are still an error.
    pub fn load_even_if_damaged(folder: &Path, role: Role, name: &str) -> Result<Self, Error> {
        let (provider, stamps) = (link_provider(), stamps(folder));
        let loaded = match read(folder, role, name, &provider) {
            Err(error) if is_damage(folder, &error, &provider) => stand_in(role, name, &provider, unusable(error))?,
            outcome => outcome?,
        };
        let (trust, current) = (Trust::new(&loaded), Mutex::new((stamps, loaded)));
        Ok(Self(Arc::new(Shared { folder: folder.into(), provider, current, network_time: OnceLock::new(), trust })))
    }

    /// Whether it has had a certificate that it could read.
    pub fn has_certificate(&self) -> bool {
        !self.current().authorities.is_empty()
    }

    /// Says where to find the latest time that the network is known to have reached. Peers are judged at that time if this
    /// machine's clock is past the end of its own certificate. While it gives `None`, listeners go by the clock all the same.
    pub fn set_network_time(&self, source: impl Fn() -> Option<Time> + Send + Sync + 'static) {
        assert!(self.0.network_time.set(Box::new(source)).is_ok(), "a node has one source of the network's time");
    }

    /// Grows when an authority has been taken out of `ca.pem`. Every link that was open before then must end, since that
    /// authority may have let it in. Cheap to call often.
    pub fn removals(&self) -> u64 {
        let mut trust = self.0.trust.lock().unwrap_or_else(PoisonError::into_inner);
        if trust.looked_at.elapsed() >= LOOK_EVERY {
            trust.looked_at = Instant::now();
            if let Loaded { authorities, damage: None, .. } = self.current() {
                if !trust.authorities.roots.iter().all(|old| authorities.roots.contains(old)) {
                    trust.removed_at = Some(Instant::now());
                }
                trust.authorities = authorities;
            }
            if trust.removed_at.take_if(|time| time.elapsed() >= HANDSHAKES_END_WITHIN).is_some() {
                trust.removals += 1;
            }
        }
        trust.removals
    }

    /// What this node's current certificate says.
    pub fn holder(&self) -> Peer {
        self.current().holder
    }

    pub(super) fn holder_and_key(&self) -> (Peer, CertifiedKey) {
        let Loaded { holder, key, .. } = self.current();
        (holder, key)
    }

    pub(super) fn signers(&self) -> Arc<Signers> {
        self.current().signers
    }

    /// What is wrong with its files, if they cannot be read or do not fit together.
    pub fn damage(&self) -> Option<Arc<str>> {
        self.current().damage
    }

    /// Its current certificate, in DER.
    pub fn certificate(&self) -> Vec<u8> {
        self.current().key.cert[0].to_vec()
    }

    /// When it got that certificate.
    pub fn installed(&self) -> Time {
        Time::try_from(self.current().installed).unwrap_or(0).saturating_mul(1000)
    }

    /// See [`Self::set_network_time`].
    pub fn network_time(&self) -> Option<Time> {
        self.0.network_time.get().and_then(|source| source())
    }

    /// Saves a renewal that a root signed at `time`. It came through a hub, so it must prove to be for the same node, key
    /// and serial number, and to end no sooner.
    pub fn install(&self, pem: &str, time: Time) -> Result<(), Error> {
        let (Loaded { holder, key, authorities, .. }, chain) = (self.current(), parse_certificates(pem)?);
        Expect::node(authorities, holder.role, &holder.name).check_chain(&chain, time)?;
        let extends = |new: Peer| new.serial == holder.serial && new.expires >= holder.expires;
        if !Peer::from_certificate(&chain[0]).is_some_and(extends) || public_key(&chain[0]) != public_key(&key.cert[0])
        {
            return Err(Error::Unfit);
        }
        write_chain(&self.0.folder, pem, time)
    }

    /// Whose certificate begins this chain, if it was issued in this network. It may have ended.
    pub fn recognise(&self, chain: &[CertificateDer<'_>]) -> Result<Peer, Error> {
        let expect = self.expect(&self.current(), &[Role::Root, Role::Hub, Role::Depot], None, Leniency::Expired);
        expect.check_chain(chain, 0)?;
        Peer::from_certificate(&chain[0]).ok_or(Error::Unfit)
    }

    /// Whether a chain in PEM was issued in this network, for this role and name. Its end is not judged.
    pub fn is_issued_to(&self, pem: &str, role: Role, name: &str) -> bool {
        let expect = Expect::node(self.current().authorities, role, name);
        parse_certificates(pem).is_ok_and(|chain| expect.check_chain(&chain, 0).is_ok())
    }

    /// A root's issuer.
    pub fn issuer(&self) -> Result<Issuer, Error> {
        Issuer::open(&self.0.folder)
    }

    /// The authorities that this node trusts, in PEM.
    pub fn authorities(&self) -> Result<String, Error> {
        read_text(&self.0.folder.join(CA_FILE))
    }

    /// The same, with all that this root has trusted before.
    pub fn authorities_of_archive(&self) -> String {
        former::remembered(&self.0.folder) + &self.authorities().unwrap_or_default()
    }

    /// Settings for dialling exactly this node.
    pub fn client(&self, role: Role, name: &str) -> Arc<ClientConfig> {
        let Loaded { holder, tickets, .. } = self.current();
        let plain = || self.client_speaking(role, name, protocols::spoken(holder.role, role));
        // Past the end of its certificate, the settings depend on the network's time.
        let is_valid = u64::try_from(holder.expires).is_ok_and(|end| UnixTime::now().as_secs() < end);
        if holder.role == Role::Depot && is_valid { tickets.for_hub(name, plain) } else { plain() }
    }

    /// A resumed handshake shows no certificates, and those of the first may have ended since.
    pub fn check_if_resumed(&self, tls: &CommonState, roles: &[Role], name: Option<&str>) -> Result<(), rustls::Error> {
        if tls.handshake_kind() != Some(HandshakeKind::Resumed) {
            return Ok(());
        }
        let (loaded, now) = (self.current(), Time::try_from(UnixTime::now().as_secs() * 1000).unwrap_or(Time::MAX));
        let expect = self.expect(&loaded, roles, name.map(Into::into), Leniency::None);
        // The handshake has already issued the next ticket.
        expect.check_chain(tls.peer_certificates().unwrap_or_default(), now).inspect_err(|_| loaded.tickets.void())
    }

    /// The same, offering these protocols.
    pub fn client_speaking(&self, role: Role, name: &str, protocols: Vec<Vec<u8>>) -> Arc<ClientConfig> {
        let mut loaded = self.current();
        // Roots whose certificates have all ended must be able to renew one another.
        let is_renewing = (loaded.holder.role, role) == (Role::Root, Role::Root) && protocols == [protocols::ENROLMENT];
        let leniency = if is_renewing { Leniency::Expired } else { Leniency::None };
        let expect = self.expect(&loaded, &[role], Some(name.into()), leniency);
        // What hubs send to roots is metered, and roots have the issuer's certificate already.
        if (loaded.holder.role, role) == (Role::Hub, Role::Root) {
            loaded.key.cert.truncate(1);
        }
        client_config(
            self.0.provider.clone(),
            expect,
            Some(loaded.key),
            protocols::offer(loaded.holder.role, protocols),
        )
    }

    /// Settings for a port that admits any node with one of these roles. For `enrolment` it also admits those that have expired,
    /// and strangers.
    pub fn server(&self, roles: &[Role], enrolment: bool) -> Arc<ServerConfig> {
        let loaded = self.current();
        let (leniency, protocols) = match enrolment {
            true => (Leniency::Expired, vec![protocols::ENROLMENT.into()]),
            false => (Leniency::None, protocols::spoken(loaded.holder.role, roles[0])),
        };
        let mut config = ServerConfig::builder_with_provider(self.0.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect(ONLY_TLS13)
            .with_client_cert_verifier(Arc::new(self.expect(&loaded, roles, None, leniency)))
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(loaded.key)));
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        if roles.contains(&Role::Depot) && !enrolment {
            config.session_storage = loaded.tickets.issued();
            config.send_tls13_tickets = 1;
        }
        config.alpn_protocols = protocols;
        Arc::new(config)
    }

    fn expect(&self, loaded: &Loaded, roles: &[Role], name: Option<String>, leniency: Leniency) -> Expect {
        let Loaded { authorities, issuers, holder, installed, .. } = loaded.clone();
        let own_end = holder.expires.try_into().unwrap_or(0);
        let known_time = self.network_time().map(|time| installed.max((time / 1000).try_into().unwrap_or(0)));
        // A node that knows no time at all must still be able to dial one that does.
        let known_time = known_time.or(name.is_some().then_some(installed));
        Expect { authorities, issuers, leniency, roles: roles.to_vec(), name, own_end, known_time }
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
                Err(error) => {
                    tracing::warn!("keeping the old certificate: {error}");
                    loaded.damage = Some(unusable(error));
                }
            }
        }
        loaded.clone()
    }
}

pub(super) fn link_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![ring::kx_group::X25519],
        ..super::provider()
    })
}

pub(super) fn client_config(
    provider: Arc<CryptoProvider>,
    expect: Expect,
    key: Option<CertifiedKey>,
    protocols: Vec<Vec<u8>>,
) -> Arc<ClientConfig> {
    let builder = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect(ONLY_TLS13)
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(expect));
    let mut config = match key {
        Some(key) => builder.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(key))),
        None => builder.with_no_client_auth(),
    };
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    config.alpn_protocols = protocols;
    Arc::new(config)
}

/// The file's time is taken as one that has certainly come, so it is set from the root's clock and not from this machine's.
pub(super) fn write_chain(folder: &Path, pem: &str, time: Time) -> Result<(), Error> {
    let (path, time) = (folder.join(CERT_FILE), UNIX_EPOCH + Duration::from_millis(time.try_into().unwrap_or(0)));
    write(&path, pem, Readers::Everyone)?;
    fs::File::open(&path).and_then(|file| file.set_modified(time)).map_err(|error| Error::Write(path, error))
}

fn stamps(folder: &Path) -> Stamps {
    [CA_FILE, CERT_FILE, KEY_FILE, ISSUER_FILE, ISSUER_KEY_FILE].map(|file| {
        let metadata = fs::metadata(folder.join(file)).ok()?;
        Some((metadata.ino(), metadata.modified().ok()?))
    })
}

fn read(folder: &Path, role: Role, name: &str, provider: &CryptoProvider) -> Result<Loaded, Error> {
    let holder = Peer::from_folder(folder)?;
    if holder.role != role || holder.name != name {
        return Err(Error::WrongNode { folder: folder.into(), found: holder, role, name: name.into() });
    }
    let chain = read_certificates(&folder.join(CERT_FILE))?;
    let key = CertifiedKey::from_der(chain, read_pem(&folder.join(KEY_FILE))?, provider)?;
    let authorities = read_authorities(&folder.join(CA_FILE))?;
    let installed = fs::metadata(folder.join(CERT_FILE)).map_or(u64::MAX, |file| file.mtime().try_into().unwrap_or(0));
    let issuers = read_certificates(&folder.join(ISSUER_FILE)).unwrap_or_default().into();
    let mut loaded = Loaded {
        holder,
        installed,
        key,
        authorities: Arc::new(authorities),
        issuers,
        damage: None,
        tickets: Arc::default(),
        signers: Arc::default(),
    };
    if let Err(why) = check_fit(folder, &loaded) {
        loaded.damage = Some(report_damage(&why));
    } else if role == Role::Root
        && let Err(error) = former::remember(folder)
    {
        tracing::warn!(%error, "cannot note the authority: once it is replaced, readers of the archive will need --ca");
    }
    Ok(loaded)
}

fn report_damage(why: &str) -> Arc<str> {
    let damage = format!("a file in the --tls folder is damaged: {why}; restore it, or issue the node anew");
    tracing::error!("{damage}");
    damage.into()
}

fn unusable(error: Error) -> Arc<str> {
    let files =
        if matches!(error, Error::Tls(_)) { format!(" ({KEY_FILE}, {CERT_FILE} or {CA_FILE})") } else { String::new() };
    report_damage(&format!("{:#}{files}", anyhow::Error::from(error)))
}

/// Tells damage from a mistake in setting the node up. A flipped bit can also make a certificate name another node.
fn is_damage(folder: &Path, error: &Error, provider: &CryptoProvider) -> bool {
    match error {
        Error::Read(_, pem::Error::Io(error)) => !matches!(error.kind(), NotFound | PermissionDenied | NotADirectory),
        Error::WrongNode { found, .. } => {
            read(folder, found.role, &found.name, provider).is_ok_and(|loaded| loaded.damage.is_some())
        }
        _ => true,
    }
}

fn stand_in(role: Role, name: &str, provider: &CryptoProvider, damage: Arc<str>) -> Result<Loaded, Error> {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
    let chain = vec![rcgen::CertificateParams::default().self_signed(&key)?.der().clone()];
    let key = CertifiedKey::from_der(chain, PrivatePkcs8KeyDer::from(key.serialize_der()).into(), provider)?;
    let (holder, authorities) =
        (Peer { name: name.into(), role, serial: 0, expires: 0 }, RootCertStore::empty().into());
    Ok(Loaded {
        holder,
        installed: 0,
        key,
        authorities,
        issuers: Arc::default(),
        damage: Some(damage),
        tickets: Arc::default(),
        signers: Arc::default(),
    })
}

/// A flipped bit can leave a file readable, and show only as handshakes that fail. Dates are not judged here.
fn check_fit(folder: &Path, Loaded { holder, key, authorities, .. }: &Loaded) -> Result<(), String> {
    let expect = Expect::node(authorities.clone(), holder.role, &holder.name);
    expect.check_chain(&key.cert, 0).map_err(|error| format!("{CA_FILE} does not vouch for {CERT_FILE} ({error})"))?;
    if !folder.join(ISSUER_KEY_FILE).exists() {
        return Ok(());
    }
    let sign_and_check = || {
        let chain = Issuer::open(folder)?.sign(holder, public_key(&key.cert[0]).ok_or(Error::Unfit)?)?;
        Ok(expect.check_chain(&parse_certificates(&chain)?, 0)?)
    };
    let describe = |error: Error| format!("{ISSUER_FILE} and {ISSUER_KEY_FILE} cannot sign for {CA_FILE} ({error})");
    sign_and_check().map_err(describe)
}

/// The metric that shows when a node's own certificate ends.
impl Collector for Identity {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let gauge = ConstGauge::new(self.holder().expires);
        let help = "When this node's certificate ends, in Unix seconds.";
        gauge.encode(encoder.encode_descriptor("certificate_expiry_seconds", help, None, gauge.metric_type())?)
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Identity").field(&self.0.folder).finish()
    }
}
