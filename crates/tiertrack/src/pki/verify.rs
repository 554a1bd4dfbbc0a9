//! The one check that both ends of a link make: signed by our authority, not expired, and the node we expect.
//!
//! Signatures and dates are left to rustls. This adds the role and name, in place of the host name that the web checks.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, OtherError, PeerIncompatible, RootCertStore,
    SignatureScheme,
};

use tiertrack_query::Time;

use super::{Peer, Role};

/// Whom one end of a link accepts at the other.
#[derive(Debug)]
pub(super) struct Expect {
    pub authorities: Arc<RootCertStore>,
    /// Issuers that a peer need not send.
    pub issuers: Arc<[CertificateDer<'static>]>,
    pub leniency: Leniency,
    pub roles: Vec<Role>,
    /// A dialler knows which node it called. A listener takes any with one of the roles.
    pub name: Option<String>,
    /// When this node's own certificate ends, in Unix seconds.
    pub own_end: u64,
    /// A time that has certainly come, in Unix seconds, if the node knows of one without its clock.
    pub known_time: Option<u64>,
}

/// What is let pass. Only a connection for enrolment, which carries nothing else, lets anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Leniency {
    None,
    /// A certificate that has ended, or none at all.
    Expired,
    /// Any certificate. The caller checks it later.
    Unchecked,
}

static ALGORITHMS: LazyLock<WebPkiSupportedAlgorithms> =
    LazyLock::new(|| super::provider().signature_verification_algorithms);

#[derive(Debug, thiserror::Error)]
#[error("the certificate is for {0} {1}")]
struct Unexpected(Role, String);

impl Expect {
    /// Exactly this node, by the clock that is given.
    pub fn node(authorities: Arc<RootCertStore>, role: Role, name: &str) -> Self {
        let (roles, name) = (vec![role], Some(name.into()));
        let (issuers, leniency) = (Arc::default(), Leniency::None);
        Self { authorities, issuers, leniency, roles, name, own_end: u64::MAX, known_time: None }
    }

    /// Checks a certificate and those after it, outside a handshake.
    pub fn check_chain(&self, chain: &[CertificateDer<'_>], time: Time) -> Result<(), Error> {
        let (first, rest) = chain.split_first().ok_or(Error::NoCertificatesPresented)?;
        self.check(first, rest, unix_time(time / 1000))
    }

    /// A clock by which this node's own certificate has ended may be years fast, and would keep it from every peer that
    /// could tell it the time. It then goes by the network's time. If its clock is right, that is the same time, so nodes
    /// whose certificates expire together do not let each other in.
    fn credible(&self, now: UnixTime) -> UnixTime {
        let known = self.known_time.filter(|_| now.as_secs() > self.own_end);
        known.map_or(now, |known| now.min(UnixTime::since_unix_epoch(Duration::from_secs(known))))
    }

    fn check(&self, der: &CertificateDer<'_>, chain: &[CertificateDer<'_>], now: UnixTime) -> Result<(), Error> {
        let peer = Peer::from_certificate(der).ok_or(CertificateError::BadEncoding)?;
        let now = match self.leniency {
            Leniency::None => self.credible(now),
            Leniency::Expired => now.min(unix_time(peer.expires)),
            Leniency::Unchecked => return Ok(()),
        };
        // Node certificates have no key usage, so the check for servers serves both ends. One issuer is all that a chain has.
        let (parsed, issuers) =
            (ParsedCertificate::try_from(der)?, [&chain[..chain.len().min(1)], &self.issuers].concat());
        verify_server_cert_signed_by_trust_anchor(&parsed, &self.authorities, &issuers, now, ALGORITHMS.all)?;
        if !self.roles.contains(&peer.role) || self.name.as_ref().is_some_and(|name| *name != peer.name) {
            return Err(CertificateError::Other(OtherError(Arc::new(Unexpected(peer.role, peer.name)))).into());
        }
        Ok(())
    }
}

fn unix_time(seconds: i64) -> UnixTime {
    UnixTime::since_unix_epoch(Duration::from_secs(seconds.try_into().unwrap_or(0)))
}

/// The methods that the two verifier traits have in common.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            der: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature(message, der, signature, &ALGORITHMS)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for Expect {
    fn verify_server_cert(
        &self,
        der: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        _address: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(der, chain, now).map(|()| ServerCertVerified::assertion())
    }

    signature_checks!();
}

impl ClientCertVerifier for Expect {
    fn client_auth_mandatory(&self) -> bool {
        self.leniency == Leniency::None
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        der: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(der, chain, now).map(|()| ClientCertVerified::assertion())
    }

    signature_checks!();
}
