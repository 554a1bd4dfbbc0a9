//! A bound on what replies hold in memory, however many clients there are and however slowly they read.
//!
//! Whatever is kept for a client between two of its reads belongs to a [`Pool`], and the client has only a [`Lease`] on
//! it. When a pool is over its budget the oldest leases are ended, and so are their replies. A new request is never
//! refused for lack of room, so clients that hoard memory cannot lock anyone else out.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures_util::{Stream, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::handle::blocking;
use crate::http::ApiError;

/// A budget stretches to this many of the largest thing in the pool. A screen needs two frames and the change between
/// them, so a fleet of any size can be watched.
const ROOM_FOR_LARGEST: usize = 4;
/// What is copied out for a connection at a time. With hyper's buffer, 1,024 connections hold about 64 MB.
const SLICE: usize = 32 << 10;

pub struct Pool {
    budget: usize,
    /// What is being made is not yet counted, so only a few things are made at once.
    turns: Arc<Semaphore>,
    register: Arc<Mutex<Register>>,
}

/// The leases that hold a value. Thousands of views each take three a second, so nothing here looks at them all.
#[derive(Default)]
struct Register {
    /// By their numbers, which rise, each with its size.
    leases: BTreeMap<u64, (Weak<dyn Evict>, usize)>,
    by_size: BTreeSet<(usize, u64)>,
    held: usize,
    numbered: u64,
}

struct Holding<T> {
    value: Mutex<Option<Arc<T>>>,
    number: u64,
    register: Arc<Mutex<Register>>,
}

/// A value that lasts until every clone is dropped, or its pool needs the room.
pub struct Lease<T>(Arc<Holding<T>>);

/// The lease was ended to make room.
#[derive(Clone, Debug, thiserror::Error)]
#[error("this reply was dropped to make room for newer ones; ask again, and read it promptly")]
pub struct Evicted;

trait Evict: Send + Sync {
    fn evict(&self);
}

impl<T: Send + Sync> Evict for Holding<T> {
    fn evict(&self) {
        self.value.lock().take();
    }
}

impl<T> Drop for Holding<T> {
    fn drop(&mut self) {
        self.register.lock().remove(self.number);
    }
}

impl Register {
    fn remove(&mut self, number: u64) -> Option<Weak<dyn Evict>> {
        let (lease, size) = self.leases.remove(&number)?;
        self.by_size.remove(&(size, number));
        self.held -= size;
        Some(lease)
    }

    fn largest(&self) -> usize {
        self.by_size.last().map_or(0, |it| it.0)
    }
}

impl Pool {
    pub fn new(budget: usize, makers: usize) -> Pool {
        Pool { budget, turns: Arc::new(Semaphore::new(makers)), register: Arc::default() }
    }

    /// Runs work that makes something large, off the async threads. Hanging up does not free its turn before it ends.
    pub async fn in_turn<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let turn = self.turns.clone().acquire_owned().await;
        blocking(move || {
            let _turn = turn;
            work()
        })
        .await
    }

    pub fn keep<T: Send + Sync + 'static>(&self, value: T, size: usize) -> Lease<T> {
        let (value, mut register) = (Mutex::new(Some(Arc::new(value))), self.register.lock());
        let number = register.numbered;
        let lease = Lease(Arc::new(Holding { value, number, register: self.register.clone() }));
        register.leases.insert(number, (Arc::downgrade(&lease.0) as _, size));
        register.by_size.insert((size, number));
        (register.numbered, register.held) = (number + 1, register.held + size);
        let (room, mut evicted) = (self.budget.max(ROOM_FOR_LARGEST * register.largest()), Vec::new());
        while register.held > room
            && let Some(&oldest) = register.leases.keys().next()
        {
            evicted.extend(register.remove(oldest).and_then(|lease| lease.upgrade()));
        }
        // Freeing a large value takes a while, and a lease that is dropped takes the lock.
        drop(register);
        evicted.iter().for_each(|lease| lease.evict());
        lease
    }

    pub fn keep_bytes(&self, mut bytes: Vec<u8>) -> Lease<Vec<u8>> {
        bytes.shrink_to_fit();
        let size = bytes.len();
        self.keep(bytes, size)
    }
}

impl<T> Clone for Lease<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Lease<T> {
    /// The value is outside the budget while it is held, so never hold it while waiting.
    pub fn get(&self) -> Result<Arc<T>, Evicted> {
        self.0.value.lock().clone().ok_or(Evicted)
    }
}

impl Lease<Vec<u8>> {
    /// The bytes for a body. It fails part way if the lease ends, which breaks the connection.
    pub fn slices(self) -> impl Stream<Item = io::Result<Bytes>> + Send + use<> {
        stream::try_unfold((self, 0), async |(lease, sent)| {
            let bytes = lease.get().map_err(io::Error::other)?;
            let end = bytes.len().min(sent + SLICE);
            Ok((sent < end).then(|| (Bytes::copy_from_slice(&bytes[sent..end]), (lease, end))))
        })
    }
}

impl From<Evicted> for ApiError {
    fn from(evicted: Evicted) -> ApiError {
        ApiError::unavailable(evicted)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, StreamExt};

    use super::*;

    #[test]
    fn the_oldest_leases_end_when_the_pool_is_full_and_those_given_back_take_no_room() {
        let pool = Pool::new(100, 1);
        let first = pool.keep((), 10);
        (0..50).for_each(|_| drop(pool.keep((), 10)));
        let mut leases: Vec<_> = (0..9).map(|_| pool.keep((), 10)).collect();
        assert!(first.get().is_ok());
        leases.push(pool.keep((), 20));
        assert!(first.get().is_err());
        assert_eq!(leases.iter().position(|lease| lease.get().is_ok()), Some(1));
    }

    #[test]
    fn a_value_larger_than_the_budget_is_kept_but_not_many_of_them() {
        let pool = Pool::new(100, 1);
        let leases: Vec<_> = (0..9).map(|_| pool.keep((), 1000)).collect();
        assert_eq!(leases.iter().filter(|lease| lease.get().is_ok()).count(), ROOM_FOR_LARGEST);
    }

    #[test]
    fn a_body_whose_lease_ends_fails_and_does_not_just_stop() {
        let pool = Pool::new(0, 1);
        let mut body = Box::pin(pool.keep_bytes(vec![7; 2 * SLICE]).slices());
        assert_eq!(body.next().now_or_never().unwrap().unwrap().unwrap().len(), SLICE);
        let _newer: Vec<_> = (0..ROOM_FOR_LARGEST).map(|_| pool.keep((), 2 * SLICE)).collect();
        assert!(body.next().now_or_never().unwrap().unwrap().is_err());
    }
}
