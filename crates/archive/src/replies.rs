//! Turns away replies that the S3 client would take for more than they are.
//!
//! It reads any markup as an empty listing, a listing that was cut short as a whole one, and any page as an object. A proxy in front
//! of a store that is down sends such pages, with any status.

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use quick_xml::events::Event;
use serde::Deserialize;

#[derive(Debug, thiserror::Error)]
enum Unfit {
    #[error("the reply is a web page. The store may be down behind a proxy")]
    Page,
    #[error("the reply is not a listing. The store may be down behind a proxy")]
    NoListing,
    #[error(
        "the reply lists buckets, and not this one's objects. With AWS_VIRTUAL_HOSTED_STYLE_REQUEST, AWS_ENDPOINT must name the bucket"
    )]
    Buckets,
    #[error("the store cut a listing short, and gave no token to go on from. It must support ListObjectsV2")]
    CutShort,
}

#[derive(Debug)]
pub(crate) struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Wary(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Wary(HttpClient);

#[async_trait]
impl HttpService for Wary {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let (is_get, is_list) = (request.method() == "GET", query.split('&').any(|it| it == "list-type=2"));
        let reply = self.0.execute(request).await?;
        let is_html = reply.headers().get("content-type").is_some_and(|it| it.as_bytes().starts_with(b"text/html"));
        if !reply.status().is_success() || !(is_list || is_get && is_html) {
            return Ok(reply);
        }
        let (head, body) = reply.into_parts();
        let body = body.bytes().await?;
        let verdict = match body.trim_ascii_start() {
            _ if is_list => check_listing(&body),
            // Some stores give that type to anything.
            [b'<', ..] => Err(Unfit::Page),
            _ => Ok(()),
        };
        verdict.map_err(|unfit| HttpError::new(HttpErrorKind::Decode, unfit))?;
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

fn check_listing(body: &[u8]) -> Result<(), Unfit> {
    #[derive(Default, Deserialize)]
    #[serde(default, rename_all = "PascalCase")]
    struct End {
        is_truncated: bool,
        next_continuation_token: String,
    }

    let mut reader = quick_xml::Reader::from_reader(body);
    loop {
        match reader.read_event() {
            Ok(Event::Start(root) | Event::Empty(root)) => match root.local_name().as_ref() {
                "ListAllMyBucketsResult" | "ListAllMyDirectoryBucketsResult" | "ListBucketsResult" => {
                    return Err(Unfit::Buckets);
                }
                // Stores differ in the rest of its name.
                name if name.starts_with("ListBucket") || name.starts_with("ListObjects") => break,
                _ => return Err(Unfit::NoListing),
            },
            Ok(Event::Decl(_) | Event::Comment(_) | Event::Text(_)) => {}
            _ => return Err(Unfit::NoListing),
        }
    }
    let end: End = quick_xml::de::from_reader(body).map_err(|_| Unfit::NoListing)?;
    if end.is_truncated && end.next_continuation_token.is_empty() { Err(Unfit::CutShort) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_list_of_objects_is_a_listing() {
        let check = |root: &str| check_listing(format!("<?xml version='1.0'?><{root} xmlns='s3'></{root}>").as_bytes());
        assert!(
            ["ListBucketResult", "ListBucketV2Result", "ListObjectsV2Output"]
                .into_iter()
                .all(|root| check(root).is_ok())
        );
        assert!(matches!(check("ListAllMyBucketsResult"), Err(Unfit::Buckets)));
        assert!(matches!(check("ListMultipartUploadsResult"), Err(Unfit::NoListing)));
    }
}
