//! Signatures, by which a word can pass through a hub, or rest there, and still be known for its author's.
//!
//! The state machines hold no keys. Each is given a [`Notary`]: a daemon's signs with the key of its certificate, and a simulated node has
//! a [`PretendKey`].

mod pretend;

pub use tiertrack_query::{Hash, Signature, hash_of};

pub use self::pretend::PretendKey;

/// Its limit for the signer is more than any certificate takes, with its issuer's.
pub fn is_of_usual_size(signature: &Signature) -> bool {
    signature.signer.len() <= 2048 && signature.bytes.len() <= 64
}

/// What kind of word a signature is for, so that it cannot be passed off as another. Each is declared beside its word, and is one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Purpose(pub &'static str);

/// Whose signature is expected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Author<'a> {
    /// Any root of this network.
    Root,
    Depot(&'a str),
}

/// A node's own key, and the means to know other nodes' signatures.
pub trait Notary: Send + Sync {
    /// The node that it signs as.
    fn name(&self) -> String;
    fn sign(&self, purpose: Purpose, hash: &Hash) -> Signature;
    /// Whether `author` signed it, with the certificate that it names. That may have ended since.
    fn has_signed(&self, author: Author, purpose: Purpose, hash: &Hash, signature: &Signature) -> bool;
}

/// What a node has until it is given a key. Nobody takes its signature, and it takes nobody's.
pub struct NoKey;

impl Notary for NoKey {
    fn name(&self) -> String {
        String::new()
    }

    fn sign(&self, _: Purpose, _: &Hash) -> Signature {
        Signature::default()
    }

    fn has_signed(&self, _: Author, _: Purpose, _: &Hash, _: &Signature) -> bool {
        false
    }
}
