//! How the two ends of a link agree on what to speak.
//!
//! The dialler lists every version that it can speak in its TLS hello (ALPN), and the listener picks the newest that it
//! can speak too. That takes no extra round trip. A node speaks one wire version, so a depot that has yet to be upgraded is
//! refused, and logs on until it has been.

use std::io;

use rustls::AlertDescription;
use tiertrack_protocol::wire::VERSION;

use crate::pki::Role;

/// This program's release.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// A short exchange about a certificate. See [`crate::enrolment`].
pub(crate) const ENROLMENT: &[u8] = b"enrol1";
/// A depot also lists its release, after this. No listener picks it, but the hub reads it and tells the roots.
const RELEASE_MARK: &str = "v";

/// What a node of one role can speak to a node of the other, newest first.
pub(crate) fn spoken(own: Role, other: Role) -> Vec<Vec<u8>> {
    match (own, other) {
        (Role::Root, Role::Root) => vec![format!("group{}", tiertrack_group::WIRE_VERSION).into()],
        _ => vec![format!("tt{VERSION}").into()],
    }
}

/// What a dialler of this role lists.
pub(crate) fn offer(role: Role, mut protocols: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    protocols.extend((role == Role::Depot).then(|| format!("{RELEASE_MARK}{RELEASE}").into()));
    protocols
}

pub(super) fn release_in(offered: &[Vec<u8>]) -> Option<String> {
    offered.iter().find_map(|name| Some(str::from_utf8(name).ok()?.strip_prefix(RELEASE_MARK)?.to_owned()))
}

/// Puts TLS's word for a failure to agree into the operator's.
pub(super) fn explain(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|error| error.downcast_ref()) {
        Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => {
            io::Error::other(format!("it speaks no wire version that release {RELEASE} does; upgrade the older node"))
        }
        _ => error,
    }
}
