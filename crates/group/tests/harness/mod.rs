//! Members in one process, joined by in-memory streams that can be cut.

#![allow(dead_code, reason = "each test program uses a part of this")]

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fs, io};

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tiertrack_group::{Config, Error, Group, Machine, Older, Stream, Transport, Unavailable, Witness};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

/// How long something that must happen may take.
const EVENTUALLY: Duration = Duration::from_secs(60);
/// How long something that must not happen is given the chance to: several elections' worth.
pub const A_WHILE: Duration = Duration::from_secs(4);
pub const SNAPSHOT_EVERY: u64 = 40;
/// A number that is slow to add.
pub const SLOW: u64 = u64::MAX;
/// Adding this panics, half way through.
pub const POISON: u64 = u64::MAX - 1;
/// Adding this panics unless the list so far is 0, 1, 2 and so on.
pub const ASSERTION: u64 = u64::MAX - 2;
/// A digest, which need not cover all of a state, misses an error of this much.
pub const UNSEEN: u64 = 1 << 63;

/// A list of numbers. Adding one gives the new length.
#[derive(Default)]
pub struct List(Vec<u64>, AtomicU64);

impl List {
    /// Makes this copy of the list get the next number wrong.
    pub fn skew(&self, error: u64) {
        self.1.store(error, Ordering::Relaxed);
    }

    pub fn numbers(&self) -> Vec<u64> {
        self.0.clone()
    }
}

impl Machine for List {
    type Command = u64;
    type Output = usize;

    fn apply(&mut self, number: u64) -> usize {
        if number == SLOW {
            std::thread::sleep(Duration::from_millis(500));
        }
        assert!(number != ASSERTION || self.0.iter().copied().eq(0..self.0.len() as u64));
        self.0.push(number + self.1.swap(0, Ordering::Relaxed));
        assert_ne!(number, POISON);
        self.0.len()
    }

    /// It ends the list with a random number, so that no two members make the same.
    fn convert(older: Older) -> io::Result<Vec<u8>> {
        let mut list = older.snapshot.as_deref().map(List::restore).transpose()?.unwrap_or_default();
        for entry in older.entries {
            list.0.extend(postcard::from_bytes::<(u8, Vec<u64>)>(&entry).unwrap().1);
        }
        list.0.push(rand::random_range(1 << 32..1 << 63));
        Ok(list.snapshot()())
    }

    fn snapshot(&self) -> impl FnOnce() -> Vec<u8> + Send + Sync + 'static {
        let numbers = self.0.clone();
        move || postcard::to_stdvec(&numbers).unwrap()
    }

    fn restore(snapshot: &[u8]) -> io::Result<Self> {
        postcard::from_bytes(snapshot).map(|numbers| Self(numbers, AtomicU64::new(0))).map_err(io::Error::other)
    }

    fn digest(&self) -> impl FnOnce() -> u64 + Send + 'static {
        let seen = Vec::from_iter(self.0.iter().map(|number| number % UNSEEN));
        move || crc32fast::hash(&postcard::to_stdvec(&seen).unwrap()).into()
    }
}

#[derive(Default)]
struct Network {
    members: Mutex<BTreeMap<String, Group<List>>>,
    restarts: Mutex<BTreeMap<String, usize>>,
    cut: watch::Sender<BTreeSet<String>>,
    /// What each new stream carries, unless it is zero.
    bytes_per_s: AtomicU64,
    filter: OnceLock<Filter>,
}

/// Says of a piece of a request whether it is lost.
type Filter = Arc<dyn Fn(&[u8]) -> bool + Send + Sync>;

struct Port {
    network: Arc<Network>,
    name: String,
}

impl Transport for Port {
    fn connect<'a>(&'a self, name: &'a str, _: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        Box::pin(async move {
            let member = self.network.members.lock().get(name).cloned().ok_or(io::ErrorKind::ConnectionRefused)?;
            let (ours, theirs) = tokio::io::duplex(1 << 16);
            let theirs = match self.network.bytes_per_s.load(Ordering::Relaxed) {
                0 => theirs,
                rate => slowed(theirs, rate),
            };
            let theirs = match self.network.filter.get() {
                None => theirs,
                Some(is_lost) => filtered(theirs, is_lost.clone()),
            };
            let (from, to, mut cut) = (self.name.clone(), name.to_owned(), self.network.cut.subscribe());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = cut.wait_for(|cut| cut.contains(&from) || cut.contains(&to)) => {}
                    _ = member.serve(&from, theirs) => {}
                }
            });
            Ok(Box::new(ours) as Box<dyn Stream>)
        })
    }
}

/// It takes whatever is written at once, as large buffers would, and passes that on slowly.
fn slowed(stream: DuplexStream, bytes_per_s: u64) -> DuplexStream {
    let ((near, far), (mut into_buffer, mut buffer)) = (tokio::io::duplex(1 << 16), tokio::io::duplex(1 << 24));
    let ((mut requests, mut back), (mut replies, mut on)) = (tokio::io::split(stream), tokio::io::split(near));
    tokio::spawn(async move {
        let trickle = async {
            let mut piece = vec![0; bytes_per_s as usize / 20];
            while let Ok(read @ 1..) = buffer.read(&mut piece).await
                && on.write_all(&piece[..read]).await.is_ok()
            {
                sleep(Duration::from_millis(1000 * read as u64 / bytes_per_s)).await;
            }
        };
        tokio::select! {
            _ = tokio::io::copy(&mut requests, &mut into_buffer) => {}
            _ = tokio::io::copy(&mut replies, &mut back) => {}
            () = trickle => {}
        }
    });
    far
}

/// It breaks at the first request that is lost.
fn filtered(stream: DuplexStream, is_lost: Filter) -> DuplexStream {
    let (near, far) = tokio::io::duplex(1 << 16);
    let ((mut requests, mut back), (mut replies, mut on)) = (tokio::io::split(stream), tokio::io::split(near));
    tokio::spawn(async move {
        let pass = async {
            let mut piece = vec![0; 1 << 16];
            while let Ok(read @ 1..) = requests.read(&mut piece).await
                && !is_lost(&piece[..read])
                && on.write_all(&piece[..read]).await.is_ok()
            {}
        };
        tokio::select! {
            _ = tokio::io::copy(&mut replies, &mut back) => {}
            () = pass => {}
        }
    });
    far
}

/// `None` while it is away.
pub struct Notes(pub Mutex<Option<BTreeSet<String>>>);

impl Notes {
    fn with<T: Send + 'static>(&self, act: impl FnOnce(&mut BTreeSet<String>) -> T) -> BoxFuture<'_, io::Result<T>> {
        Box::pin(std::future::ready(self.0.lock().as_mut().map(act).ok_or(io::ErrorKind::TimedOut.into())))
    }
}

impl Witness for Notes {
    fn add(&self, note: String) -> BoxFuture<'_, io::Result<()>> {
        self.with(|notes| _ = notes.insert(note))
    }

    fn remove(&self, note: String) -> BoxFuture<'_, io::Result<()>> {
        self.with(|notes| _ = notes.remove(&note))
    }

    fn list(&self) -> BoxFuture<'_, io::Result<Vec<String>>> {
        self.with(|notes| notes.iter().cloned().collect())
    }
}

pub struct Cluster {
    pub witness: Arc<Notes>,
    pub names: Vec<String>,
    pub trust_disks: bool,
    pub compare_every: Duration,
    dir: tempfile::TempDir,
    network: Arc<Network>,
    tasks: BTreeMap<String, JoinHandle<Result<(), Error>>>,
}

impl Cluster {
    pub fn stopped(size: usize) -> Self {
        let names = (1..=size).map(|n| format!("r{n}")).collect();
        Self {
            names,
            witness: Arc::new(Notes(Mutex::new(Some(BTreeSet::new())))),
            trust_disks: false,
            compare_every: Duration::from_secs(2),
            dir: tempfile::tempdir().unwrap(),
            network: Arc::default(),
            tasks: BTreeMap::new(),
        }
    }

    pub async fn started(size: usize) -> Self {
        let mut cluster = Self::stopped(size);
        cluster.start_all();
        cluster.expect_everywhere(&[]).await;
        cluster
    }

    pub fn data(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn rollback_marker(&self, name: &str) -> PathBuf {
        self.dir.path().join(format!("{name}.witness"))
    }

    /// Like the root daemon, it starts the member again whenever that asks for it.
    pub fn start(&mut self, name: &str) {
        let peers = self.names.iter().filter(|peer| *peer != name).map(|peer| (peer.clone(), String::new()));
        let (peers, data, rollback_marker) =
            (peers.collect::<BTreeMap<_, _>>(), self.data(name), self.rollback_marker(name));
        let (trust_disk, compare_every) = (self.trust_disks, self.compare_every);
        let (network, own) = (self.network.clone(), name.to_owned());
        let witness = self.witness.clone();
        let launch = move || {
            let stamp = own.as_bytes().to_vec();
            let (group, mut questions, run) = Group::new(Config {
                name: own.clone(),
                peers: peers.clone(),
                advertise: None,
                data: data.clone(),
                rollback_marker: rollback_marker.clone(),
                trust_disk,
                snapshot_every: SNAPSHOT_EVERY,
                compare_every,
                transport: Arc::new(Port { network: network.clone(), name: own.clone() }),
                witness: Some(witness.clone()),
                stamp: Arc::new(move || stamp.clone()),
            });
            let signature = own.clone();
            tokio::spawn(async move {
                while let Some(question) = questions.recv().await {
                    question.reply.send(signature.clone().into()).ok();
                }
            });
            network.members.lock().insert(own.clone(), group);
            run
        };
        let (mut run, network, own) = (launch(), self.network.clone(), name.to_owned());
        let task = tokio::spawn(async move {
            loop {
                match run.await {
                    Err(Error::Restart(_)) => *network.restarts.lock().entry(own.clone()).or_default() += 1,
                    outcome => return outcome,
                }
                // The end of a process would close its streams.
                network.cut.send_modify(|cut| _ = cut.insert(own.clone()));
                sleep(Duration::from_millis(100)).await;
                network.cut.send_modify(|cut| _ = cut.remove(&own));
                run = launch();
            }
        });
        self.tasks.insert(name.into(), task);
        self.cut(name, false);
    }

    pub fn start_all(&mut self) {
        self.names.clone().iter().for_each(|name| self.start(name));
    }

    pub async fn stop(&mut self, name: &str) {
        self.cut(name, true);
        self.network.members.lock().remove(name).unwrap().stop();
        self.tasks.remove(name).unwrap().await.unwrap().unwrap();
    }

    pub async fn stop_all(&mut self) {
        while let Some(name) = self.tasks.keys().next().cloned() {
            self.stop(&name).await;
        }
    }

    pub fn cut(&self, name: &str, cut: bool) {
        self.network.cut.send_if_modified(|names| if cut { names.insert(name.into()) } else { names.remove(name) });
    }

    /// Call before any member starts.
    pub fn slow_links(&self, bytes_per_s: u64) {
        self.network.bytes_per_s.store(bytes_per_s, Ordering::Relaxed);
    }

    /// Call before any member starts.
    pub fn lose_requests(&self, is_lost: impl Fn(&[u8]) -> bool + Send + Sync + 'static) {
        assert!(self.network.filter.set(Arc::new(is_lost)).is_ok());
    }

    /// Leaves a stopped member unable to vouch for its disk, as a reboot of its machine does.
    pub fn reboot(&self, name: &str) {
        fs::remove_file(self.rollback_marker(name)).unwrap();
    }

    /// Makes a stopped member a group of its own, which has this list.
    pub async fn restore(&self, name: &str, list: &[u64]) {
        self.wipe(name);
        let state = postcard::to_stdvec(list).unwrap();
        tiertrack_group::restore(name, &self.data(name), &self.rollback_marker(name), &state).await.unwrap();
    }

    /// How often the member has asked to be started again.
    pub fn restarts(&self, name: &str) -> usize {
        self.network.restarts.lock().get(name).copied().unwrap_or(0)
    }

    pub fn has_set_aside(&self, name: &str) -> bool {
        self.data(name).join("group.old").exists()
    }

    pub fn member(&self, name: &str) -> Group<List> {
        self.network.members.lock()[name].clone()
    }

    /// The confirmed leader's name, then the others'.
    pub async fn ranks(&self) -> Vec<String> {
        let leader = eventually(async || {
            let name = self.tasks.keys().find(|name| {
                !self.network.cut.borrow().contains(*name)
                    && self.member(name).leader().borrow().as_ref().is_some_and(|leader| leader.is_self)
            })?;
            self.member(name).barrier(A_WHILE).await.ok().map(|barrier| String::from_utf8(barrier.stamp).unwrap())
        })
        .await;
        let mut names = self.names.clone();
        names.sort_by_key(|name| *name != leader);
        names
    }

    /// Makes the list `0..length`, by one log entry for each number that it lacks.
    pub async fn grow_to(&self, length: u64) -> Vec<u64> {
        eventually(async || {
            let member = self.member(&self.ranks().await[0]);
            let leader = member.leader().borrow().clone()?;
            member.barrier(A_WHILE).await.ok()?;
            for number in member.read(|list| list.0.len() as u64)..length {
                assert_eq!(member.propose(&leader, &[number]).await.ok()?, [number as usize + 1]);
            }
            Some((0..length).collect())
        })
        .await
    }

    pub async fn read(&self, name: &str) -> Result<Vec<u64>, Unavailable> {
        let member = self.member(name);
        member.barrier(A_WHILE).await.map(|_| member.read(|list| list.0.clone()))
    }

    /// The first answer of every running member must be `expected`.
    pub async fn expect_everywhere(&self, expected: &[u64]) {
        for name in self.tasks.keys() {
            assert_eq!(eventually(async || self.read(name).await.ok()).await, expected, "at {name}");
        }
    }

    /// Waits for each name to have exactly one id, which votes.
    pub async fn healed(&self) {
        eventually(async || {
            let members = self.member(&self.ranks().await[0]).status().members;
            (members.iter().map(|member| &member.name).eq(&self.names) && members.iter().all(|member| member.voter))
                .then_some(())
        })
        .await;
    }

    pub async fn copy_disk(&mut self, name: &str) {
        self.stop(name).await;
        copy(&self.data(name).join("group"), &self.data(name).with_extension("copy"));
        self.start(name);
    }

    /// Copies the disk of a member that is running, at a moment when it is not being written.
    pub fn take_image(&self, name: &str) {
        let (own, image) = (self.data(name).join("group"), self.data(name).with_extension("copy"));
        let log = |folder: &Path| fs::read(folder.join("log.redb")).ok();
        while log(&own) != log(&image) {
            copy(&own, &image);
        }
    }

    pub fn put_copy_back(&self, name: &str) {
        self.wipe(name);
        copy(&self.data(name).with_extension("copy"), &self.data(name).join("group"));
    }

    /// Takes the disk away in one step.
    pub fn wipe(&self, name: &str) {
        let mut bins = (0..u32::MAX).map(|number| self.data(name).with_extension(format!("wiped-{number}")));
        fs::rename(self.data(name), bins.find(|bin| !bin.exists()).unwrap()).unwrap();
    }
}

fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).ok();
    }
}

pub async fn eventually<T>(attempt: impl AsyncFn() -> Option<T>) -> T {
    let attempts = async {
        loop {
            match attempt().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    timeout(EVENTUALLY, attempts).await.expect("it never happened")
}
