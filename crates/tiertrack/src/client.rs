//! Calling HTTP APIs: the settings that every client here has, and a blocking client for the command line.

use std::error::Error as _;
use std::io::{self, Read};
use std::time::{Duration, Instant};

use flate2::Compression;
use flate2::bufread::GzEncoder;
use reqwest::blocking::{RequestBuilder, Response};
use reqwest::header::{CONTENT_ENCODING, IF_MATCH};
use reqwest::{Method, Url};
use rustls::{ClientConfig, RootCertStore};
use serde_json::Value;

use crate::http::{DEPOT_HEADER, depots_part};
use crate::pki::provider;

const TIMEOUT: Duration = Duration::from_secs(30);
/// A depot answers 503 while it fetches the log that it needs to judge a reading by.
const PATIENCE: Duration = Duration::from_secs(600);

/// Where every HTTP client starts: no proxy, our cryptography, and the public authorities.
pub fn builder() -> reqwest::ClientBuilder {
    builder_trusting(public_authorities())
}

pub(crate) fn builder_trusting(authorities: RootCertStore) -> reqwest::ClientBuilder {
    let tls = ClientConfig::builder_with_provider(provider().into()).with_safe_default_protocol_versions();
    let tls = tls.expect("the provider has ciphers").with_root_certificates(authorities).with_no_client_auth();
    reqwest::Client::builder().no_proxy().tls_backend_preconfigured(tls)
}

pub(crate) fn public_authorities() -> RootCertStore {
    RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.into() }
}

/// The public authorities, and those of this system's store, or of `SSL_CERT_FILE` and `SSL_CERT_DIR`. It takes some milliseconds.
pub(crate) fn system_authorities() -> RootCertStore {
    let mut authorities = public_authorities();
    authorities.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    authorities
}

pub(crate) fn parse_url(text: &str) -> Result<Url, &'static str> {
    let url = text.parse::<Url>().ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or("give a URL such as http://host:9093")
}

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("no answer from {0}")]
    Unreachable(String, #[source] reqwest::Error),
    #[error("{message} (HTTP {status})")]
    Refused { status: u16, message: String },
    #[error("the token has a character that no token has, such as a curly quote; copy it again")]
    Token,
    #[error("the reply is not JSON")]
    Reply(#[from] serde_json::Error),
}

/// One node's API. Paths start with a slash, and an empty reply reads as `null`.
///
/// Making one blocks too, so asynchronous code does both on another thread.
#[derive(Clone)]
pub struct Client {
    http: reqwest::blocking::Client,
    url: String,
    token: String,
    reason: Option<String>,
}

impl Client {
    /// A client of the API at `url`.
    pub fn new(url: &str, token: &str) -> Self {
        Self::trusting(url, token, public_authorities())
    }

    pub(crate) fn trusting(url: &str, token: &str, authorities: RootCertStore) -> Self {
        let http = reqwest::blocking::ClientBuilder::from(builder_trusting(authorities)).timeout(TIMEOUT).build();
        Self {
            http: http.expect("these settings are valid"),
            url: url.trim_end_matches('/').into(),
            token: token.into(),
            reason: None,
        }
    }

    /// A client of another node, with the same token.
    pub(crate) fn at(&self, url: &str) -> Self {
        Self { url: url.trim_end_matches('/').into(), ..self.clone() }
    }

    pub(crate) fn with_token(self, token: &str) -> Self {
        Self { token: token.into(), ..self }
    }

    /// One that gives this reason with each change.
    pub(crate) fn because(self, reason: Option<String>) -> Self {
        Self { reason, ..self }
    }

    /// One that shows no more of its token than a depot needs.
    pub(crate) fn for_depot(self) -> Self {
        Self { token: depots_part(&self.token).into(), ..self }
    }

    /// Whether the node says that it is a depot. It is shown no token.
    pub(crate) fn is_at_depot(&self) -> Result<bool, Error> {
        let reply = self.http.get(format!("{}/-/healthy", self.url)).send().map_err(|error| self.unreachable(error))?;
        Ok(reply.headers().contains_key(DEPOT_HEADER))
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn get(&self, path: &str) -> Result<Value, Error> {
        self.call(self.request(Method::GET, path))
    }

    pub fn post(&self, path: &str, body: &Value) -> Result<Value, Error> {
        self.call(self.request(Method::POST, path).json(body))
    }

    /// `json` is a text. Only a depot unzips a body.
    pub(crate) fn post_zipped(&self, path: &str, json: &[u8]) -> Result<Value, Error> {
        let mut zipped = Vec::new();
        GzEncoder::new(json, Compression::fast()).read_to_end(&mut zipped).expect("it is in memory");
        self.call(self.request(Method::POST, path).header(CONTENT_ENCODING, "gzip").body(zipped))
    }

    pub fn put(&self, path: &str, body: &Value) -> Result<Value, Error> {
        self.put_if(path, body, None)
    }

    /// Given a revision, it is refused with 412 if what is there has another.
    pub fn put_if(&self, path: &str, body: &Value, revision: Option<&str>) -> Result<Value, Error> {
        let request = self.request(Method::PUT, path).json(body);
        self.call(revision.into_iter().fold(request, |request, it| request.header(IF_MATCH, format!("\"{it}\""))))
    }

    /// Puts `new`, or else deletes. It is refused with 412 unless what is there has the revision `old`, or with none, unless nothing is.
    pub fn replace(&self, path: &str, old: Option<&String>, new: Option<&Value>) -> Result<Value, Error> {
        let request =
            new.map_or_else(|| self.request(Method::DELETE, path), |it| self.request(Method::PUT, path).json(it));
        self.call(match old {
            Some(revision) => request.header(IF_MATCH, format!("\"{revision}\"")),
            None => request.header(reqwest::header::IF_NONE_MATCH, "*"),
        })
    }

    /// `json` is a text. It is refused with 412 unless what is there has this revision.
    pub fn patch_if(&self, path: &str, json: Vec<u8>, revision: &str) -> Result<Value, Error> {
        self.call(self.request(Method::PATCH, path).body(json).header(IF_MATCH, format!("\"{revision}\"")))
    }

    pub fn delete(&self, path: &str) -> Result<Value, Error> {
        self.call(self.request(Method::DELETE, path))
    }

    /// The body of a GET as it arrives, for event streams, CSV and other replies that are not JSON.
    pub fn stream(&self, path: &str) -> Result<impl Read + Send + use<>, Error> {
        self.send(self.request(Method::GET, path)).map(Patient)
    }

    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let mut url = format!("{}{path}", self.url);
        if let Some(reason) = self.reason.as_ref().filter(|_| method != Method::GET) {
            let reason = percent_encoding::utf8_percent_encode(reason, percent_encoding::NON_ALPHANUMERIC);
            url = format!("{url}{}reason={reason}", if path.contains('?') { '&' } else { '?' });
        }
        self.http.request(method, url).bearer_auth(&self.token)
    }

    fn call(&self, request: RequestBuilder) -> Result<Value, Error> {
        let mut reply = Vec::new();
        self.send(request)?.copy_to(&mut reply).map_err(|error| self.unreachable(error))?;
        Ok(if reply.is_empty() { Value::Null } else { serde_json::from_slice(&reply)? })
    }

    fn send(&self, request: RequestBuilder) -> Result<Response, Error> {
        if !self.token.bytes().all(|byte| (b' '..=b'~').contains(&byte)) {
            return Err(Error::Token);
        }
        let response = request.send().map_err(|error| self.unreachable(error))?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let text = response.text().unwrap_or_default();
        let stated = serde_json::from_str::<Value>(&text).ok().and_then(|json| json["error"].as_str().map(Into::into));
        Err(Error::Refused { status: status.as_u16(), message: stated.unwrap_or(text) })
    }

    fn unreachable(&self, error: reqwest::Error) -> Error {
        Error::Unreachable(self.url.clone(), error.without_url())
    }
}

/// Calls again while the node says that it is busy.
pub(crate) fn patiently<T>(mut call: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    let (began, mut is_told) = (Instant::now(), false);
    loop {
        match call() {
            Err(Error::Refused { status: 429 | 503, message }) if began.elapsed() < PATIENCE => {
                if !std::mem::replace(&mut is_told, true) {
                    eprintln!("Waiting: {message}");
                }
                std::thread::sleep(Duration::from_secs(1));
            }
            outcome => return outcome,
        }
    }
}

/// A body that may fall silent for any time, as when a depot searches a year of its log for one sensor.
struct Patient(Response);

impl Read for Patient {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.0.read(buffer) {
                Err(error) if is_own_timeout(&error) => {}
                outcome => return outcome,
            }
        }
    }
}

/// The client's own timeout has nothing behind it, while a connection that timed out has the kernel's error.
fn is_own_timeout(error: &io::Error) -> bool {
    let error = error.get_ref().and_then(|inner| inner.downcast_ref::<reqwest::Error>());
    error.is_some_and(|error| error.is_timeout() && error.source().is_some_and(|cause| cause.source().is_none()))
}
