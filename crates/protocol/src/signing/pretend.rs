//! Stands in for a key where thousands of nodes share a process, as in the simulator.
//!
//! Its signatures are as long as real ones and compress as badly, and take a hundredth of the time. Anybody could forge one, so a test's thief
//! must be given only the keys that it has stolen.

use std::sync::Arc;

use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::{Author, Hash, Notary, Purpose, Signature};

const CERTIFICATE_BYTES: usize = 330;
const SIGNATURE_BYTES: usize = 64;

#[derive(Clone)]
pub struct PretendKey {
    name: String,
    serial: u64,
    certificate: Arc<[u8]>,
    real_roots: Option<Arc<dyn Notary>>,
}

impl PretendKey {
    pub fn root() -> PretendKey {
        PretendKey::new("root", "")
    }

    pub fn hub(name: &str) -> PretendKey {
        PretendKey::new("hub", name)
    }

    pub fn depot(name: &str) -> PretendKey {
        PretendKey::new("depot", name)
    }

    pub fn with_serial(self, serial: u64) -> PretendKey {
        PretendKey { serial, ..self }
    }

    /// For a node under real roots, whose signatures `notary` knows.
    pub fn under_roots_of(self, notary: Arc<dyn Notary>) -> PretendKey {
        PretendKey { real_roots: Some(notary), ..self }
    }

    fn new(role: &str, name: &str) -> PretendKey {
        let certificate = noise(format!("{role}/{name}").as_bytes(), CERTIFICATE_BYTES);
        PretendKey { name: name.to_owned(), serial: u64::MAX, certificate, real_roots: None }
    }
}

impl Notary for PretendKey {
    fn name(&self) -> String {
        self.name.clone()
    }

    fn sign(&self, purpose: Purpose, hash: &Hash) -> Signature {
        let statement = [&self.certificate[..], &self.serial.to_le_bytes(), purpose.0.as_bytes(), hash].concat();
        Signature { serial: self.serial, signer: self.certificate.clone(), bytes: noise(&statement, SIGNATURE_BYTES) }
    }

    fn has_signed(&self, author: Author, purpose: Purpose, hash: &Hash, signature: &Signature) -> bool {
        let key = match (author, &self.real_roots) {
            (Author::Root, Some(real)) => return real.has_signed(author, purpose, hash, signature),
            (Author::Root, None) => PretendKey::root(),
            (Author::Depot(name), _) => PretendKey::depot(name),
        };
        *signature == key.with_serial(signature.serial).sign(purpose, hash)
    }
}

/// So many bytes that look random, and follow from `source`.
fn noise(source: &[u8], length: usize) -> Arc<[u8]> {
    let seed = xxh3_64(source);
    let parts = (0..length.div_ceil(16)).map(|part| xxh3_128_with_seed(&[part as u8], seed).to_le_bytes());
    Vec::from_iter(parts).as_flattened()[..length].into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_holds_only_for_its_author_purpose_hash_and_serial() {
        let (purpose, reader) = (Purpose("test"), PretendKey::hub("h"));
        let signature = PretendKey::depot("d").with_serial(7).sign(purpose, &[1; 32]);
        assert!(reader.has_signed(Author::Depot("d"), purpose, &[1; 32], &signature));
        assert!(!reader.has_signed(Author::Depot("e"), purpose, &[1; 32], &signature));
        assert!(!reader.has_signed(Author::Root, purpose, &[1; 32], &signature));
        assert!(!reader.has_signed(Author::Depot("d"), Purpose("other"), &[1; 32], &signature));
        assert!(!reader.has_signed(Author::Depot("d"), purpose, &[2; 32], &signature));
        assert!(!reader.has_signed(Author::Depot("d"), purpose, &[1; 32], &Signature { serial: 8, ..signature }));
    }
}
