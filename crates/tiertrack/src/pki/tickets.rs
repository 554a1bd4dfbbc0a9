//! What lets a depot resume TLS at a hub that it has had a link to, so that neither sends its certificates again.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rustls::ClientConfig;
use rustls::client::Resumption;
use rustls::server::ServerSessionMemoryCache;

/// A hub's depots and standbys, and as many tickets again that will never be shown. Each takes about 600 bytes.
const MOST_ISSUED: usize = 16_384;
/// Rustls keeps eight for each address of a hub.
const MOST_HELD: usize = 32;

/// Of one state of a node's files.
#[derive(Default)]
pub(super) struct Tickets {
    /// By hub. Rustls resumes only with the very settings that a ticket was got with.
    held: Mutex<HashMap<String, Arc<ClientConfig>>>,
    issued: Mutex<Option<Arc<ServerSessionMemoryCache>>>,
}

impl Tickets {
    /// The settings that keep this hub's tickets, made from `plain` the first time.
    pub fn for_hub(&self, name: &str, plain: impl FnOnce() -> Arc<ClientConfig>) -> Arc<ClientConfig> {
        let resuming = || {
            let mut config = Arc::unwrap_or_clone(plain());
            config.resumption = Resumption::in_memory_sessions(MOST_HELD);
            Arc::new(config)
        };
        lock(&self.held).entry(name.into()).or_insert_with(resuming).clone()
    }

    pub fn issued(&self) -> Arc<ServerSessionMemoryCache> {
        lock(&self.issued).get_or_insert_with(|| ServerSessionMemoryCache::new(MOST_ISSUED)).clone()
    }

    pub fn void(&self) {
        lock(&self.held).clear();
        lock(&self.issued).take();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
