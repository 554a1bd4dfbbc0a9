//! A store in which nothing is overwritten, for the roots' vault. It is reached as an archive is, and is as wary of proxies.

use bytes::Bytes;
use futures_util::stream::BoxStream;
use md5::{Digest, Md5};
use object_store::path::Path;
use object_store::{PutMode, PutResult};
use tokio::sync::OnceCell;

use crate::store::{failure, unless_gone};
use crate::{Archive, Error, Location, Result};

const PROBE: &str = "probe";
const PROBE_TEXT: Bytes = Bytes::from_static(b"This shows whether the store refuses to overwrite an object.\n");
/// The usual 30 s is too short for an object of hundreds of megabytes. Callers set their own limits.
const LONGEST_REQUEST: (&str, &str) = ("AWS_TIMEOUT", "10m");

pub struct WriteOnce {
    store: Archive,
    is_folder: bool,
    is_checked: OnceCell<()>,
}

impl WriteOnce {
    /// Makes no request. S3's settings are as for [`Archive::open`].
    pub fn open(location: &Location) -> Result<WriteOnce> {
        WriteOnce::open_with(location, crate::store::variables())
    }

    pub fn open_with(location: &Location, variables: impl IntoIterator<Item = (String, String)>) -> Result<WriteOnce> {
        let patience = [(LONGEST_REQUEST.0.to_owned(), LONGEST_REQUEST.1.to_owned())];
        let store = Archive::open_with(location, patience.into_iter().chain(variables))?;
        Ok(WriteOnce { store, is_folder: location.folder().is_some(), is_checked: OnceCell::new() })
    }

    /// Fails with [`Error::Overwrites`] unless the store refuses to create an object twice. Once it has passed, it asks no more.
    pub async fn check(&self) -> Result<()> {
        let probe = async || {
            let path = Path::from(PROBE);
            self.create_unchecked(&path, PROBE_TEXT).await?;
            match self.put(&path, PROBE_TEXT).await? {
                None => Ok(()),
                Some(_) if self.store.has(&path).await? => Err(Error::Overwrites),
                Some(_) => Err(failure(format!("the store took {path}, but does not have it"))),
            }
        };
        self.is_checked.get_or_try_init(probe).await.copied()
    }

    /// Durable when it returns. It may be repeated, even while an earlier try is under way.
    pub async fn create(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.check().await?;
        self.create_unchecked(&name.into(), bytes).await
    }

    pub async fn get(&self, name: &str) -> Result<Bytes> {
        self.store.get_bytes(&name.into()).await
    }

    /// The names in a folder that sort after `start`, in any order. A bucket with versions is slow to pass over what it has deleted,
    /// so start after that.
    pub async fn list(&self, folder: &str, start: &str) -> Result<BoxStream<'static, Result<String>>> {
        self.store.names_after(folder, start).await
    }

    pub async fn delete(&self, name: &str) -> Result<()> {
        self.store.delete(&name.into()).await
    }

    /// Whatever answers for a store that is down may say yes. Most stores prove that they have the bytes by giving their MD5, which
    /// spares a second round trip. Any other is asked for them.
    async fn create_unchecked(&self, path: &Path, bytes: Bytes) -> Result<()> {
        let is_proof = |reply: PutResult| {
            let md5 = || format!("{:032x}", u128::from_be_bytes(Md5::digest(&bytes).into()));
            self.is_folder || reply.e_tag.is_some_and(|tag| tag.trim_matches('"').eq_ignore_ascii_case(&md5()))
        };
        if self.put(path, bytes.clone()).await?.is_some_and(is_proof) {
            return Ok(());
        }
        match unless_gone(self.store.get_bytes(path).await)? {
            Some(found) if found == bytes => Ok(()),
            Some(_) => Err(failure(format!("{path} has other bytes than were written"))),
            None => Err(failure(format!("the store took {path}, but does not have it"))),
        }
    }

    /// `None` if there is such an object already.
    async fn put(&self, path: &Path, bytes: Bytes) -> Result<Option<PutResult>> {
        self.store.send(path, bytes, PutMode::Create).await
    }
}
