//! Whose request is worked on next. One token can take only half the places, so that it delays no other.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use futures_util::FutureExt;
use parking_lot::Mutex;
use tiertrack_protocol::TokenHash;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub struct Turns {
    all: Arc<Semaphore>,
    each: usize,
    by_token: Mutex<HashMap<TokenHash, Weak<Semaphore>>>,
}

/// It ends when it is dropped.
pub struct Turn {
    pub has_waited: bool,
    _places: [OwnedSemaphorePermit; 2],
}

impl Turns {
    pub fn new(places: usize) -> Turns {
        Turns { all: Semaphore::new(places).into(), each: places / 2, by_token: Mutex::default() }
    }

    pub async fn take(&self, token: TokenHash) -> Turn {
        let own = self.places_of(token);
        let mut places = Box::pin(async {
            [own.acquire_owned().await, self.all.clone().acquire_owned().await]
                .map(|it| it.expect("none is ever closed"))
        });
        match (&mut places).now_or_never() {
            Some(places) => Turn { has_waited: false, _places: places },
            None => Turn { has_waited: true, _places: places.await },
        }
    }

    fn places_of(&self, token: TokenHash) -> Arc<Semaphore> {
        let mut by_token = self.by_token.lock();
        by_token.retain(|_, it| it.strong_count() > 0);
        let own = by_token.get(&token).and_then(Weak::upgrade).unwrap_or_else(|| Semaphore::new(self.each).into());
        by_token.insert(token, Arc::downgrade(&own));
        own
    }
}

#[tokio::test]
async fn a_token_with_many_requests_waits_for_its_own_and_another_does_not() {
    let (turns, [greedy, other]) = (Turns::new(4), [[1; 32], [2; 32]]);
    let (first, _second) = (turns.take(greedy).await, turns.take(greedy).await);
    let mut third = Box::pin(turns.take(greedy));
    assert!((&mut third).now_or_never().is_none());
    assert!(!turns.take(other).await.has_waited);
    drop(first);
    assert!(third.await.has_waited);
}
