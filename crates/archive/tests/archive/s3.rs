//! The client against a server on loopback that is as strict as Amazon's in some ways, and lacks what other stores lack.
//!
//! That server also plays the instance metadata service, so no test here reaches any other address.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use futures_util::TryStreamExt;
use tiertrack_archive::{Archive, Compactor, WriteOnce};

use crate::{expected, record, upload};

const KEYS: [(&str, &str); 2] = [("AWS_ACCESS_KEY_ID", "own"), ("AWS_SECRET_ACCESS_KEY", "secret")];
const MODIFIED: (&str, &str) = ("last-modified", "Fri, 01 Jan 2027 00:00:00 GMT");

#[derive(Default)]
struct Bucket {
    /// A default retention, under which a write needs a checksum.
    is_locked: bool,
    refuses_checksums: bool,
    region: Option<&'static str>,
    metadata: Metadata,
    objects: Mutex<BTreeMap<String, Bytes>>,
    /// Of the last request that was signed.
    key_id: Mutex<String>,
    /// Those so far.
    requests: AtomicUsize,
    /// The keys that listings have gone through.
    listed: AtomicUsize,
    /// The requests that do not reach it, and what its proxy says to them.
    outage: Mutex<Option<(Range<usize>, Page)>>,
}

type Page = (StatusCode, &'static str, &'static str);

const PAGES: [Page; 5] = [
    (StatusCode::OK, "text/html", "<html><body>Back in a moment</body></html>"),
    (StatusCode::NOT_FOUND, "text/html", "<html><body>No such site</body></html>"),
    (StatusCode::OK, "application/json", r#"{"status": "maintenance"}"#),
    (StatusCode::OK, "text/plain", ""),
    (StatusCode::OK, "application/xml", "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"),
];

impl Bucket {
    /// Counted from the next request.
    fn fail(&self, outage: Option<(Range<usize>, Page)>) {
        self.requests.store(0, Relaxed);
        *self.outage.lock().unwrap() = outage;
    }
}

#[derive(Default)]
enum Metadata {
    /// As on a laptop, whose packets to that address go nowhere.
    #[default]
    Silent,
    HasRole,
}

async fn answer(
    State(bucket): State<Arc<Bucket>>,
    (method, uri, headers): (Method, Uri, HeaderMap),
    Query(query): Query<BTreeMap<String, String>>,
    body: Bytes,
) -> Response {
    if let Some(path) = uri.path().strip_prefix("/latest/") {
        let role = r#"{"AccessKeyId":"role","SecretAccessKey":"s","Token":"t","Expiration":"2999-01-01T00:00:00Z"}"#;
        return match bucket.metadata {
            Metadata::Silent => std::future::pending().await,
            Metadata::HasRole => if path.ends_with("/hub") { role } else { "hub" }.into_response(),
        };
    }
    let (request, outage) = (bucket.requests.fetch_add(1, Relaxed), bucket.outage.lock().unwrap().clone());
    if let Some((_, (status, kind, page))) = outage.filter(|it| it.0.contains(&request)) {
        return (status, [MODIFIED, ("etag", "1"), ("content-type", kind)], page).into_response();
    }
    let region = bucket.region.unwrap_or("us-east-1");
    let signature = headers.get("authorization").and_then(|it| it.to_str().ok()?.split_once("Credential="));
    let scope = Vec::from_iter(signature.into_iter().flat_map(|it| it.1.split('/')));
    if scope.get(2) != Some(&region) {
        return (StatusCode::MOVED_PERMANENTLY, [("x-amz-bucket-region", region)]).into_response();
    }
    *bucket.key_id.lock().unwrap() = scope[0].into();
    let has_checksum = headers.contains_key("content-md5") || headers.contains_key("x-amz-checksum-sha256");
    let (key, mut objects) = (uri.path().trim_start_matches("/bucket/"), bucket.objects.lock().unwrap());
    let key = key.replace("%3D", "=");
    match method {
        Method::PUT if if has_checksum { bucket.refuses_checksums } else { bucket.is_locked } => {
            StatusCode::BAD_REQUEST.into_response()
        }
        Method::PUT => {
            objects.insert(key, body);
            [("etag", "1")].into_response()
        }
        Method::DELETE => {
            objects.remove(&key);
            StatusCode::NO_CONTENT.into_response()
        }
        Method::GET if query.contains_key("list-type") => {
            let later = objects.iter().filter(|(key, _)| Some(*key) > query.get("start-after"));
            let listed = later.filter(|(key, _)| key.starts_with(&query["prefix"])).map(|(key, bytes)| {
                bucket.listed.fetch_add(1, Relaxed);
                let modified = "<LastModified>2027-01-01T00:00:00Z</LastModified>";
                format!("<Contents><Key>{key}</Key><Size>{}</Size>{modified}</Contents>", bytes.len())
            });
            format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(listed)).into_response()
        }
        Method::GET | Method::HEAD => match objects.get(&key) {
            Some(bytes) => ([MODIFIED, ("etag", "1")], bytes.clone()).into_response(),
            None => StatusCode::NOT_FOUND.into_response(),
        },
        _ => StatusCode::NOT_IMPLEMENTED.into_response(),
    }
}

async fn serve(bucket: Bucket) -> (Arc<Bucket>, String) {
    let (bucket, listener) = (Arc::new(bucket), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (address, routes) = (listener.local_addr().unwrap(), axum::Router::new().fallback(answer));
    tokio::spawn(axum::serve(listener, routes.with_state(bucket.clone())).into_future());
    (bucket, format!("http://{address}"))
}

fn open(address: &str, variables: &[(&str, &str)]) -> tiertrack_archive::Result<Archive> {
    let own = [("AWS_ENDPOINT_URL", address), ("AWS_METADATA_ENDPOINT", address)];
    let variables = own.iter().chain(variables).map(|&(name, value)| (name.into(), value.into()));
    Archive::open_with(&"s3://bucket/cold".parse()?, variables)
}

async fn store_and_read(archive: tiertrack_archive::Result<Archive>) -> tiertrack_archive::Result<Archive> {
    let archive = archive?;
    archive.store("h1", vec![upload("d1", &["a"], 0..1)]).await?;
    assert_eq!(record(&archive, "a").await?, expected("a", 0..1));
    Ok(archive)
}

/// A home folder with these two files in `.aws`.
fn home(credentials: &str, config: &str) -> tempfile::TempDir {
    let home = tempfile::tempdir().unwrap();
    fs::create_dir(home.path().join(".aws")).unwrap();
    fs::write(home.path().join(".aws/credentials"), credentials).unwrap();
    fs::write(home.path().join(".aws/config"), config).unwrap();
    home
}

#[tokio::test]
async fn a_bucket_with_object_lock_takes_every_write() {
    let (_, address) = serve(Bucket { is_locked: true, ..Bucket::default() }).await;
    store_and_read(open(&address, &KEYS)).await.unwrap();
}

#[tokio::test]
async fn checksums_can_be_left_out_for_a_store_that_refuses_them() {
    let (_, address) = serve(Bucket { refuses_checksums: true, ..Bucket::default() }).await;
    let without = [KEYS[0], KEYS[1], ("AWS_REQUEST_CHECKSUM_CALCULATION", "WHEN_REQUIRED")];
    store_and_read(open(&address, &without)).await.unwrap();
}

#[tokio::test]
async fn a_bucket_is_found_in_its_region_when_none_is_given() {
    let (_, address) = serve(Bucket { region: Some("eu-west-2"), ..Bucket::default() }).await;
    store_and_read(open(&address, &KEYS)).await.unwrap();
}

/// A profile's region is where its owner usually works, and need not be the bucket's.
#[tokio::test]
async fn or_when_another_is() {
    let (_, address) = serve(Bucket { region: Some("eu-west-2"), ..Bucket::default() }).await;
    store_and_read(open(&address, &[KEYS[0], KEYS[1], ("AWS_REGION", "us-west-1")])).await.unwrap();
}

#[tokio::test]
async fn merged_objects_are_deleted_from_a_store_that_cannot_delete_in_bulk() {
    let (bucket, address) = serve(Bucket::default()).await;
    let archive = store_and_read(open(&address, &KEYS)).await.unwrap();
    Compactor::new(archive, "h1").run(SystemTime::now()).await.unwrap();
    assert!(bucket.objects.lock().unwrap().keys().all(|key| !key.contains("incoming")));
}

/// Does `work` on an archive of two hours, with an outage at each of its requests in turn. It says how many hours there must then be.
async fn through_every_outage(work: impl AsyncFn(&Archive) -> i64) {
    let (bucket, address) = serve(Bucket::default()).await;
    let archive = store_and_read(open(&address, &KEYS)).await.unwrap();
    archive.store("h1", vec![upload("d1", &["a"], 1..2)]).await.unwrap();
    let before = bucket.objects.lock().unwrap().clone();
    bucket.fail(None);
    work(&archive).await;
    let outages = (0..bucket.requests.load(Relaxed)).flat_map(|first| [1, 2, 1000].map(|count| first..first + count));
    for outage in outages.flat_map(|requests| PAGES.map(|page| (requests.clone(), page))) {
        bucket.objects.lock().unwrap().clone_from(&before);
        bucket.fail(Some(outage.clone()));
        let hours = work(&archive).await;
        bucket.fail(None);
        assert!(record(&archive, "a").await.unwrap().starts_with(&expected("a", 0..hours)), "{outage:?}");
    }
}

#[tokio::test]
async fn what_only_a_proxy_has_answered_does_not_pass_for_stored() {
    let store = async |archive: &Archive| archive.store("h1", vec![upload("d1", &["a"], 2..3)]).await.map_or(2, |_| 3);
    through_every_outage(store).await;
}

#[tokio::test]
async fn a_merge_deletes_nothing_after_a_write_that_stored_nothing() {
    through_every_outage(async |archive| {
        drop(Compactor::new(archive.clone(), "h1").run(SystemTime::now()).await);
        2
    })
    .await;
}

#[tokio::test]
async fn a_record_is_whole_or_fails_whatever_a_proxy_answers_and_wherever_a_listing_is_cut_short() {
    through_every_outage(async |archive| {
        record(archive, "a").await.into_iter().for_each(|found| assert_eq!(found.len(), 120));
        2
    })
    .await;
}

#[tokio::test]
async fn a_profiles_keys_are_used_as_soon_as_they_are_renewed() {
    let (bucket, address) = serve(Bucket::default()).await;
    let keys = |id| format!("[default]\naws_access_key_id={id}\naws_secret_access_key=s\naws_session_token=t\n");
    let home = home(&keys("first"), "");
    let archive = store_and_read(open(&address, &[("HOME", home.path().to_str().unwrap())])).await;
    fs::write(home.path().join(".aws/credentials"), keys("second")).unwrap();
    store_and_read(archive).await.unwrap();
    assert_eq!(*bucket.key_id.lock().unwrap(), "second");
}

#[tokio::test]
async fn keys_come_from_the_variables_or_else_from_the_profile() {
    let (bucket, address) = serve(Bucket::default()).await;
    let home = home(
        "\u{feff}# Saved on Windows\r\n[default]\r\naws_access_key_id=usual\r\naws_secret_access_key = a/b+c\\=\r\n",
        "[default]\ns3 =\n  max_concurrent_requests = 20\n[profile audit]\naws_access_key_id = audit\naws_secret_access_key = s\n",
    );
    let at_home = ("HOME", home.path().to_str().unwrap());
    for (variables, key_id) in [
        (&[at_home][..], "usual"),
        (&[at_home, ("AWS_PROFILE", "audit")], "audit"),
        (&[at_home, ("AWS_ACCESS_KEY_ID", ""), ("AWS_PROFILE", "")], "usual"),
        (&[at_home, ("AWS_PROFILE", "audit"), KEYS[0], KEYS[1]], "own"),
    ] {
        store_and_read(open(&address, variables)).await.unwrap();
        assert_eq!(*bucket.key_id.lock().unwrap(), key_id);
    }
}

#[tokio::test]
async fn a_profile_that_cannot_be_used_is_named() {
    let (_, address) = serve(Bucket { metadata: Metadata::HasRole, ..Bucket::default() }).await;
    let home = home("", "[profile work]\nsso_session = company\n");
    for (profile, advice) in [("work", "export-credentials"), ("mistyped", "there is no profile `mistyped`")] {
        let variables = [("HOME", home.path().to_str().unwrap()), ("AWS_PROFILE", profile)];
        let error = store_and_read(open(&address, &variables)).await.err().unwrap().to_string();
        assert!(error.contains(advice), "{error}");
    }
}

#[tokio::test]
async fn an_instance_role_is_used_where_there_are_no_keys() {
    let (bucket, address) = serve(Bucket { metadata: Metadata::HasRole, ..Bucket::default() }).await;
    store_and_read(open(&address, &[])).await.unwrap();
    assert_eq!(*bucket.key_id.lock().unwrap(), "role");
    assert!(store_and_read(open(&address, &[("AWS_EC2_METADATA_DISABLED", "true")])).await.is_err());
}

#[tokio::test]
async fn a_machine_with_no_credentials_is_told_so_quickly() {
    let ((_, address), began) = (serve(Bucket::default()).await, Instant::now());
    let outcome = tokio::time::timeout(Duration::from_secs(10), store_and_read(open(&address, &[]))).await;
    let error = outcome.expect("it is still waiting").err().unwrap().to_string();
    assert!(error.starts_with("there are no credentials for S3") && error.contains("AWS_PROFILE"), "{error}");
    assert!(began.elapsed() < Duration::from_secs(5));
}

#[tokio::test]
async fn a_listing_from_a_name_spares_the_store_all_before_it() {
    let (bucket, address) = serve(Bucket::default()).await;
    bucket.objects.lock().unwrap().extend((10..99).map(|number| (format!("cold/log/{number}"), Bytes::new())));
    let variables = [("AWS_ENDPOINT_URL", &*address), KEYS[0], KEYS[1]].map(|(name, it)| (name.into(), it.into()));
    let store = WriteOnce::open_with(&"s3://bucket/cold".parse().unwrap(), variables).unwrap();
    let names: Vec<String> = store.list("log", "log/96").await.unwrap().try_collect().await.unwrap();
    assert_eq!((names, bucket.listed.load(Relaxed)), (vec!["log/97".into(), "log/98".into()], 2));
}
