//! A job's result as an HTTP reply.

use std::fs::File;

use axum::Json;
use axum::body::Body;
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use serde_json::json;
use tokio_util::io::ReaderStream;

use super::job::{Form, Request};
use crate::cli::operator::archive::asker::Remarks;
use crate::http::ApiError;

const LACKS: HeaderName = HeaderName::from_static("tiertrack-lacks");
/// Proxies refuse a reply whose head is over 4 kB.
const LONGEST_HEADER: usize = 3000;
const ESCAPED: &AsciiSet = &CONTROLS.add(b'%');
/// A report has a style sheet and no script.
const POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'";

/// `body` is read from where it stands. CSV has nowhere to say what it lacks, so it is then refused unless it was asked for in part.
pub fn of(request: &Request, body: File, Remarks { lacks, .. }: &Remarks) -> Result<Response, ApiError> {
    if request.form == Form::Csv && !request.is_partial && !lacks.is_empty() {
        let error = format!("{} Add partial=true for what there is.", lacks.join(" "));
        return Ok((StatusCode::CONFLICT, Json(json!({"error": error, "lacks": lacks}))).into_response());
    }
    let kind = match request.form {
        Form::Csv => "text/csv; charset=utf-8",
        Form::Json => "application/json",
        Form::Html => "text/html; charset=utf-8",
    };
    let headers = [
        (header::CONTENT_TYPE, kind),
        (header::CACHE_CONTROL, "no-store"),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    let length = [(header::CONTENT_LENGTH, body.metadata().map_err(ApiError::internal)?.len())];
    let lacks = (!lacks.is_empty()).then(|| [(LACKS, as_header(lacks))]);
    let body = Body::from_stream(ReaderStream::with_capacity(tokio::fs::File::from_std(body), 1 << 16));
    Ok((headers, length, lacks, body).into_response())
}

/// In ASCII, with other letters written as in a URL.
fn as_header(lacks: &[String]) -> String {
    let mut text = String::new();
    for (place, lack) in lacks.iter().enumerate() {
        let lack = utf8_percent_encode(lack, ESCAPED).to_string();
        if text.len() + lack.len() > LONGEST_HEADER {
            text += &format!("{} more are named if partial=true is left out.", lacks.len() - place);
            break;
        }
        text = text + &lack + " ";
    }
    text.trim_end().into()
}

/// The page is served by a root, at another address. No request carries a cookie, so any page that has a token may ask.
pub async fn for_any_page(mut response: Response) -> Response {
    let headers = response.headers_mut();
    headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    headers.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, LACKS.into());
    response
}

pub async fn to_preflight() -> impl IntoResponse {
    let headers = [
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type"),
        (header::ACCESS_CONTROL_MAX_AGE, "3600"),
    ];
    (StatusCode::NO_CONTENT, headers)
}

#[test]
fn the_header_is_ascii_and_short_whatever_is_lacking() {
    let header = as_header(&vec!["What Tromsø\n100% logged was lost.".into(); 1000]);
    assert!(header.starts_with("What Troms%C3%B8%0A100%25 logged was lost. What"), "{header}");
    assert!(header.len() < 3100 && header.ends_with("931 more are named if partial=true is left out."), "{header}");
}
