//! The one string that a new depot needs.
//!
//! ```text
//! "tt1-" base64url( postcard(depot, secret, digest of the authorities, some hubs) | 4 bytes of its SHA-256 )
//! ```
//!
//! The secret is the seed of a signing key, and is never sent. The joiner signs its name and its own public key with it,
//! so whoever sees or relays the request learns nothing with which to put another key in its place.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ring::digest::{SHA256, digest};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};
use tiertrack_protocol::Route;
use tiertrack_protocol::enrolment::{Join, PublicKey};

const PREFIX: &str = "tt1-";
/// It only tells a mistake in copying from a refusal.
const CHECKSUM_BYTES: usize = 4;

#[derive(Clone, Serialize, Deserialize)]
pub struct Invitation {
    pub depot: String,
    pub secret: [u8; 32],
    /// By this the joiner knows the network's authorities when it is sent them.
    pub authorities: [u8; 32],
    /// Where to ask.
    pub hubs: Vec<Route>,
}

impl Invitation {
    /// What the roots keep.
    pub fn public_key(&self) -> PublicKey {
        self.signer().public_key().as_ref().try_into().expect("an Ed25519 key has 32 bytes")
    }

    /// Asks for a certificate for `key`.
    pub fn sign(&self, key: PublicKey) -> Join {
        let signature = self.signer().sign(&statement(&self.depot, key, self.authorities));
        let signature = signature.as_ref().as_chunks().0.try_into().expect("an Ed25519 signature has 64 bytes");
        Join { depot: self.depot.clone(), key, invitation: self.public_key(), signature }
    }

    fn signer(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&self.secret).expect("any 32 bytes are a seed")
    }
}

/// Whether the holder of the invitation that `join` names has signed it, for a network with these authorities.
pub fn is_signed(join: &Join, authorities: &str) -> bool {
    let statement = statement(&join.depot, join.key, authorities_digest(authorities));
    UnparsedPublicKey::new(&ED25519, join.invitation).verify(&statement, join.signature.as_flattened()).is_ok()
}

/// The same for each retry, and different for any other key, which is how the roots tell the two apart.
pub fn serial_for(join: &Join) -> u64 {
    let digest = sha256(&[join.invitation, join.key].concat());
    (u64::from_be_bytes(*digest.first_chunk().expect("it has 32 bytes")) >> 1).max(1)
}

pub fn authorities_digest(pem: &str) -> [u8; 32] {
    sha256(pem.as_bytes())
}

fn statement(depot: &str, key: PublicKey, authorities: [u8; 32]) -> Vec<u8> {
    [b"tiertrack join 1\n", &authorities[..], &key, depot.as_bytes()].concat()
}

fn sha256(bytes: &[u8]) -> [u8; 32] {
    digest(&SHA256, bytes).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let body = postcard::to_stdvec(self).map_err(|_| fmt::Error)?;
        write!(f, "{PREFIX}{}", URL_SAFE_NO_PAD.encode([&body, &sha256(&body)[..CHECKSUM_BYTES]].concat()))
    }
}

impl FromStr for Invitation {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim().strip_prefix(PREFIX).ok_or("that is not an invitation; one starts with tt1-")?;
        let read = || {
            let bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
            let (body, checksum) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
            postcard::from_bytes(body)
                .ok()
                .filter(|it: &Self| sha256(body).starts_with(checksum) && !it.hubs.is_empty())
        };
        read().ok_or("the invitation is incomplete or mistyped; copy it again")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn invitation() -> Invitation {
        let hubs = vec![Route { name: "h1".into(), address: "example.org:8471".into() }];
        Invitation { depot: "d1".into(), secret: [7; 32], authorities: authorities_digest("ours"), hubs }
    }

    #[test]
    fn a_relay_cannot_change_the_key_the_name_or_the_network() {
        let join = invitation().sign([1; 32]);
        assert!(is_signed(&join, "ours"));
        assert!(!is_signed(&join, "theirs"));
        assert!(!is_signed(&Join { key: [2; 32], ..join.clone() }, "ours"));
        assert!(!is_signed(&Join { depot: "d2".into(), ..join }, "ours"));
    }

    #[test]
    fn the_first_format_is_still_written_and_signed_alike() {
        let text = "tt1-AmQxBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBweuC-yenTPFY1S9YSyKYBCEAyT8W5eGzgoYtpazBLCTlwECaDEQZXhhbXBs\
                    ZS5vcmc6ODQ3MWUu0sU";
        assert_eq!(invitation().to_string(), text);
        let ask = postcard::to_stdvec(&crate::enrolment::Ask::Join(invitation().sign([1; 32]))).unwrap();
        assert_eq!(URL_SAFE_NO_PAD.encode(sha256(&ask)), "vETQK4nOjwZNhn0Fm31CM84JHi6CNXFN_Q5DFh9x54M");
    }

    #[test]
    fn any_slip_in_copying_is_noticed() {
        let text = invitation().to_string();
        assert_eq!(format!(" {text}\n").parse::<Invitation>().unwrap().secret, [7; 32]);
        for at in 0..text.len() {
            let other = if &text[at..=at] == "A" { "B" } else { "A" };
            assert!([&text[..at], other, &text[at + 1..]].concat().parse::<Invitation>().is_err(), "{at}");
            assert!(text[..at].parse::<Invitation>().is_err(), "{at}");
        }
    }
}
