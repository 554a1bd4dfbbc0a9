//! The page of the control room and of each depot, served from inside the binary. Its files hold no data, so they need no token.

use std::path::Path;

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::response::IntoResponse;
use axum::routing::get;
use bytes::Bytes;
use reqwest::Url;

/// The page holds a token and shows labels that are any text, so it may load and send nothing elsewhere, but to the reader.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! files {
    ($($name:literal)*) => { [$(($name, include_bytes!(concat!("../../page/", $name)).as_slice())),*] };
}

/// The page must know where it is before anyone has signed in.
pub(super) enum Host {
    Root { reader: Option<Url> },
    Depot,
}

pub(super) fn router(host: Host) -> Router {
    let (mark, policy) = match host {
        Host::Depot => (" data-depot".into(), POLICY.into()),
        Host::Root { reader: None } => (String::new(), POLICY.into()),
        Host::Root { reader: Some(url) } => (
            format!(r#" data-reader="{}""#, maud::html!((url.as_str().trim_end_matches('/'))).into_string()),
            format!("{POLICY}; connect-src 'self' {}", url.origin().ascii_serialization()),
        ),
    };
    let files = files! {
        "index.html" "icon.svg" "style/answers.css" "style/base.css" "style/network.css"
        "api.js" "app.js" "chart.js" "format.js" "live.js" "route.js" "store.js" "trace.js"
        "views/pending.js" "depot.js" "views/maintenance.js" "views/depot.js" "views/import.js" "style/depot.css"
        "views/alarms.js" "views/rejections.js" "views/answers.js" "views/drill.js" "views/editor.js" "views/map.js"
        "views/network.js" "views/overview.js" "views/parts.js" "views/pins.js" "views/rows.js"
        "views/records.js" "views/audit.js" "views/ranking.js" "views/excursions.js" "views/sensors.js" "style/excursions.css"
        "drafts.js" "query-draft.js" "search.js" "sources.js" "sensor-history.js" "trend.js" "views/notes.js" "views/search-box.js"
        "vendor/htm-preact.js" "vendor/inter.woff2" "vendor/uplot.css" "vendor/uplot.js"
    };
    files.into_iter().fold(Router::new(), |router, (name, bytes)| {
        let path = if name == "index.html" { "/".into() } else { format!("/page/{name}") };
        let bytes = if path == "/" { marked(bytes, &mark) } else { Bytes::from_static(bytes) };
        let policy = policy.clone();
        router.route(&path, get(async move || serve(name, bytes, &policy)))
    })
}

fn marked(html: &[u8], mark: &str) -> Bytes {
    String::from_utf8_lossy(html).replacen("<html", &format!("<html{mark}"), 1).into()
}

fn serve(name: &str, bytes: Bytes, policy: &str) -> impl IntoResponse + use<> {
    let kind = match Path::new(name).extension().and_then(|extension| extension.to_str()) {
        Some("html") => "text/html; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "font/woff2",
    };
    let headers = [
        (CONTENT_TYPE, kind),
        (CACHE_CONTROL, "no-cache"),
        (CONTENT_SECURITY_POLICY, policy),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    (headers.map(|(name, text)| (name, text.to_owned())), bytes)
}
