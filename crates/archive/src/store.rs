//! Where an archive is, and the few requests that are made of it.

use std::ffi::OsString;
use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutResult};
use tokio::sync::OnceCell;
use url::Url;

use crate::names::Name;
use crate::object::{Object, damaged, index_end, read_index};
use crate::s3::Bucket;
use crate::section::Section;
use crate::signers::Checker;
use crate::unsynced::Unsynced;
use crate::{Error, Result, compute, folder};

/// Requests in flight at once. A store answers each in tens of milliseconds, however little is asked for.
pub(crate) const REQUESTS: usize = 64;
/// The first request for an index asks for this much, which is enough for a hub of 3,000 sensors.
const USUAL_INDEX: u64 = 16 << 10;

/// `file:///PATH` or `s3://BUCKET[/PREFIX]`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location(Url);

impl Location {
    pub fn of_folder(path: &std::path::Path) -> Result<Location> {
        let url = std::path::absolute(path).ok().and_then(|path| Url::from_file_path(path).ok());
        url.map(Location).ok_or_else(|| Error::Location(format!("{} cannot be written as a URL", path.display())))
    }

    pub fn folder(&self) -> Option<PathBuf> {
        self.0.to_file_path().ok().filter(|_| self.0.scheme() == "file")
    }

    /// Whether it is the other, or under it. It goes by the names alone.
    pub fn is_within(&self, other: &Location) -> bool {
        let path = |it: &Location| Path::from_url_path(it.0.path()).unwrap_or_default();
        (self.0.scheme(), self.0.host()) == (other.0.scheme(), other.0.host())
            && path(self).prefix_matches(&path(other))
    }
}

impl FromStr for Location {
    type Err = Error;

    fn from_str(text: &str) -> Result<Location> {
        // A password in a URL would be on a command line, where other users can read it.
        let is_bucket = |url: &Url| url.scheme() == "s3" && url.has_host() && url.authority().find('@').is_none();
        let is_usable = |it: &Location| (it.folder().is_some() || is_bucket(&it.0)) && it.0.query().is_none();
        let location = Url::parse(text).ok().map(Location).filter(is_usable);
        location.ok_or_else(|| Error::Location("write it as file:///ABSOLUTE/PATH or s3://BUCKET/PREFIX".into()))
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Clone)]
pub struct Archive {
    store: Arc<OnceCell<Arc<dyn ObjectStore>>>,
    /// And the prefix in it. The first request finds out how to reach it.
    bucket: Option<Arc<(Bucket, Path)>>,
    folder: Option<PathBuf>,
    unsynced: Option<Arc<Unsynced>>,
    lacks_ranges: Arc<AtomicBool>,
    pub(crate) checker: Option<Arc<Checker>>,
}

impl Archive {
    /// Makes no request, so it succeeds while the store is down. S3's settings come from `AWS_` variables and `~/.aws`.
    pub fn open(location: &Location) -> Result<Archive> {
        Archive::open_with(location, variables())
    }

    /// The same, with the variables given.
    pub fn open_with(location: &Location, variables: impl IntoIterator<Item = (String, String)>) -> Result<Archive> {
        let prefix = Path::from_url_path(location.0.path()).map_err(|error| Error::Location(error.to_string()))?;
        if let folder @ Some(_) = location.folder() {
            let files = PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix);
            let unsynced = folder.clone().map(|root| Arc::new(Unsynced::new(root)));
            return Ok(Archive { folder, unsynced, ..Archive::in_store(Arc::new(files)) });
        }
        let bucket = Bucket::new(location.0.host_str().unwrap_or_default(), variables)?;
        let (store, folder, unsynced, lacks_ranges) = Default::default();
        Ok(Archive { store, bucket: Some(Arc::new((bucket, prefix))), folder, unsynced, lacks_ranges, checker: None })
    }

    /// An archive in any store.
    pub fn in_store(store: Arc<dyn ObjectStore>) -> Archive {
        Archive {
            store: Arc::new(store.into()),
            bucket: None,
            folder: None,
            unsynced: None,
            lacks_ranges: Arc::default(),
            checker: None,
        }
    }

    pub(crate) async fn client(&self) -> Result<&Arc<dyn ObjectStore>> {
        let connect = async || {
            let (bucket, prefix) = self.bucket.as_deref().expect("any other store is there from the start");
            Ok(Arc::new(PrefixStore::new(bucket.connect().await?, prefix.clone())) as Arc<dyn ObjectStore>)
        };
        self.store.get_or_try_init(connect).await
    }

    /// A share may never answer, so even this look is kept off the thread that would time it out.
    pub(crate) async fn check_folder(&self) -> Result<()> {
        let Some(root) = self.folder.clone() else { return Ok(()) };
        compute(move || folder::check(&root)).await
    }

    /// Call before taking an object that is listed for one that has been stored.
    pub(crate) async fn sync_folder(&self) -> Result<()> {
        let Some(unsynced) = &self.unsynced else { return Ok(()) };
        unsynced.sync().await
    }

    /// Every write goes through here. `None` if the mode forbids overwriting, and there is such an object. That is durable too.
    pub(crate) async fn send(&self, path: &Path, bytes: Bytes, mode: PutMode) -> Result<Option<PutResult>> {
        // A folder that is not there must not be made: it may only be unmounted.
        self.check_folder().await?;
        let write = self.unsynced.as_ref().map(|it| it.begin(path));
        let reply = match self.client().await?.put_opts(path, bytes.into(), mode.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => None,
            outcome => Some(outcome?),
        };
        // Whoever made an object that was there already may have yet to sync it.
        if let Some(write) = write.filter(|_| reply.is_some()) {
            write.succeed();
        }
        self.sync_folder().await.map(|()| reply)
    }

    /// Durable when it returns. Whatever answers for a store that is down may say yes, so the object is then asked for.
    pub(crate) async fn put(&self, path: &Path, bytes: Bytes) -> Result<()> {
        self.send(path, bytes.clone(), PutMode::Overwrite).await?;
        let is_there = match bytes.is_empty() {
            true => self.has(path).await?,
            false => unless_gone(self.get_bytes(path).await)? == Some(bytes),
        };
        if is_there { Ok(()) } else { Err(failure(format!("the store took {path}, but does not have it"))) }
    }

    /// It goes by a listing, since that is the only reply which shows that it is the store's.
    pub(crate) async fn has(&self, path: &Path) -> Result<bool> {
        let (folder, _) = path.as_ref().rsplit_once('/').unwrap_or_default();
        let folder = Path::parse(folder).map_err(object_store::Error::from)?;
        Ok(self.list(folder).await?.iter().any(|meta| meta.location == *path))
    }

    pub(crate) async fn delete(&self, path: &Path) -> Result<()> {
        unless_gone(self.client().await?.delete(path).await.map_err(Error::from)).map(drop)
    }

    /// Everything under a folder, in order of name.
    pub(crate) async fn list(&self, folder: impl Into<Path>) -> Result<Vec<ObjectMeta>> {
        let folder = folder.into();
        let mut found: Vec<_> = match self.folder.clone() {
            Some(root) => compute(move || folder::list_all(&root, folder)).await?,
            None => self.client().await?.list(Some(&folder)).try_collect().await?,
        };
        found.sort_unstable_by(|a, b| a.location.cmp(&b.location));
        Ok(found)
    }

    /// The names directly in a folder that sort after `start`, in any order. A bucket spends no time on the others.
    pub(crate) async fn names_after(&self, folder: &str, start: &str) -> Result<BoxStream<'static, Result<String>>> {
        let (folder, start) = (Path::from(folder), start.to_owned());
        let names = match self.folder.clone() {
            Some(root) => stream::iter(compute(move || folder::names(&root, &folder)).await?).map(Ok).boxed(),
            None => {
                let listed = self.client().await?.list_with_offset(Some(&folder), &start.as_str().into());
                listed.map_ok(|meta| meta.location.into()).err_into().boxed()
            }
        };
        Ok(names.try_filter(move |name| std::future::ready(*name > start)).fuse().boxed())
    }

    pub(crate) async fn get_bytes(&self, path: &Path) -> Result<Bytes> {
        Ok(self.unless_listed(path, self.client().await?.get(path).await).await?.bytes().await?)
    }

    /// Word that an object is gone is believed only if a listing agrees.
    async fn unless_listed<T>(&self, path: &Path, outcome: object_store::Result<T>) -> Result<T> {
        if matches!(outcome, Err(object_store::Error::NotFound { .. })) && !matches!(self.has(path).await, Ok(false)) {
            return Err(failure(format!("the store does not give {path}, and does not show that it is gone")));
        }
        Ok(outcome?)
    }

    /// The objects of readings under a folder. Whatever else is there is not ours.
    pub(crate) async fn objects(&self, folder: impl Into<Path>) -> Result<Vec<(ObjectMeta, Name)>> {
        let named = |meta: ObjectMeta| Name::parse(&meta.location).map(|name| (meta, name));
        Ok(self.list(folder).await?.into_iter().filter_map(named).collect())
    }

    /// The folders that are directly in one.
    pub(crate) async fn folders(&self, folder: &str) -> Result<Vec<Path>> {
        let folder = Path::from(folder);
        Ok(match self.folder.clone() {
            Some(root) => compute(move || folder::list(&root, &folder)).await?.folders,
            None => self.client().await?.list_with_delimiter(Some(&folder)).await?.common_prefixes,
        })
    }

    pub(crate) async fn get(&self, path: &Path) -> Result<Object> {
        Object::parse(path.clone(), self.get_bytes(path).await?)
    }

    /// Some servers, rclone among them, answer a request for a range with the wrong status. They are asked for the whole.
    pub(crate) async fn get_range(&self, path: &Path, range: std::ops::Range<u64>) -> Result<Bytes> {
        if !range.is_empty() && !self.lacks_ranges.load(Relaxed) {
            match self.client().await?.get_range(path, range.clone()).await {
                Err(error) if error.to_string().contains("non-partial response") => {
                    self.lacks_ranges.store(true, Relaxed)
                }
                outcome => return self.unless_listed(path, outcome).await,
            }
        }
        let whole = self.get_bytes(path).await?;
        let part = whole.get(range.start as usize..range.end as usize);
        part.map(Bytes::copy_from_slice).ok_or_else(|| damaged(path, "it is cut short"))
    }

    /// An object's index, and as much of the start of the object as was fetched with it.
    pub(crate) async fn get_index(&self, meta: &ObjectMeta) -> Result<(Vec<Section>, Bytes)> {
        let mut start = self.get_range(&meta.location, 0..meta.size.min(USUAL_INDEX)).await?;
        let end = index_end(&meta.location, &start)?.min(meta.size);
        if end > start.len() as u64 {
            start = self.get_range(&meta.location, 0..end).await?;
        }
        Ok((read_index(&meta.location, &start, meta.size)?, start))
    }
}

pub(crate) fn variables() -> impl Iterator<Item = (String, String)> {
    let text = |(name, value): (OsString, OsString)| name.into_string().ok().zip(value.into_string().ok());
    std::env::vars_os().filter_map(text)
}

pub(crate) fn failure(why: String) -> Error {
    Error::Store(object_store::Error::Generic { store: "store", source: why.into() })
}

/// An object that was listed may have been merged into the next level since.
pub(crate) fn unless_gone<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(Error::Store(object_store::Error::NotFound { .. })) => Ok(None),
        outcome => outcome.map(Some),
    }
}
