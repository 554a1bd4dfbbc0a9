//! `tiertrack reader`: `record`, `report` and `ask` over HTTP, for whoever has a token of the roots.
//!
//! It keeps nothing. The roots say whose a token is at each request, and a [process of its own](job) answers it.

pub mod job;
mod reply;
mod turns;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Query, State};
use axum::middleware::map_response;
use axum::response::Response;
use axum::routing::get;
use bytesize::ByteSize;
use serde_json::{Value, json};
use tiertrack_archive::{Archive, Location};
use tiertrack_protocol::Selector;

use self::job::{Job, Limits, Route};
use self::turns::Turns;
use super::operator::ClientArgs;
use super::operator::archive::STATUS;
use crate::client::{self, Client};
use crate::config_file::ConfigArgs;
use crate::http::{self, ApiError, Bearer, HttpArgs, Server, hash_token};
use crate::node;

/// Options of `tiertrack reader`.
#[derive(clap::Args)]
#[command(mut_arg("address", |http| http.default_value("127.0.0.1:8469")))]
pub struct Args {
    #[command(flatten)]
    files: ConfigArgs,
    /// file:///PATH or s3://BUCKET/PREFIX. S3's address and keys are taken from the usual AWS_ variables. It only reads.
    #[arg(long, value_name = "URL", env = "TIERTRACK_ARCHIVE")]
    archive: Location,
    /// The base URL of a root's API. Give each root, and the first that answers is used.
    #[arg(long = "url", value_name = "URL", env = "TIERTRACK_URL", required = true)]
    urls: Vec<String>,
    /// A file that holds a `view` token with no labels, to learn whose signatures to check. Without it, that is TIERTRACK_TOKEN.
    #[arg(long, value_name = "FILE", env = "TIERTRACK_TOKEN_FILE")]
    token_file: Option<std::path::PathBuf>,
    /// The PEM authority behind an https --url, if it is not a public one.
    #[arg(long, value_name = "FILE", env = "TIERTRACK_HTTP_CA")]
    http_ca: Option<std::path::PathBuf>,
    #[command(flatten)]
    http: HttpArgs,
    /// A request that takes longer is refused.
    #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = tiertrack_query::typed_duration)]
    time_limit: Duration,
    /// So is one that needs more memory, or has a larger reply.
    #[arg(long, value_name = "SIZE", default_value = "2GiB")]
    memory_limit: ByteSize,
    /// How many requests are worked on at once. One token may have half of those, and the rest wait.
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u16).range(2..))]
    requests: u16,
}

struct Reader {
    args: Args,
    turns: Turns,
}

/// What a root has said of a request's token.
struct Admission {
    root: ClientArgs,
    only: Selector,
    signers: Value,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    Archive::open(&args.archive)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(async {
        let (stop, server) = (node::stop_signal()?, Server::bind(&args.http)?);
        tracing::info!("serving {} at {}", args.archive, server.address());
        let reader = Arc::new(Reader { turns: Turns::new(args.requests.into()), args });
        tokio::select! {
            () = server.serve(router(reader)) => {}
            () = stop => {}
        }
        Ok(())
    });
    runtime.shutdown_background();
    outcome
}

fn router(reader: Arc<Reader>) -> Router {
    let add = |router: Router<_>, (path, route): (&str, Route)| {
        let handler = move |State(reader), Bearer(token), Query(parameters)| answer(reader, route, token, parameters);
        router.route(path, get(handler).options(reply::to_preflight))
    };
    let routes = [("/api/v1/record", Route::Record), ("/api/v1/report", Route::Report), ("/api/v1/ask", Route::Ask)];
    let no_such_path = async || ApiError::not_found("a reader has only /api/v1/record, /api/v1/report and /api/v1/ask");
    (routes.into_iter().fold(Router::new(), add).with_state(reader))
        .merge(http::operations(http::registry(), || true))
        .fallback(no_such_path)
        .layer(map_response(reply::for_any_page))
}

async fn answer(
    reader: Arc<Reader>,
    route: Route,
    token: String,
    parameters: Vec<(String, String)>,
) -> Result<Response, ApiError> {
    let admit = async || {
        let (reader, token) = (reader.clone(), token.clone());
        tokio::task::spawn_blocking(move || reader.admit(&token)).await.map_err(ApiError::internal)?
    };
    let mut admission = admit().await?;
    let request = route.request(parameters)?;
    let turn = reader.turns.take(hash_token(&token)).await;
    if turn.has_waited {
        // The token may have been revoked meanwhile.
        admission = admit().await?;
    }
    let (Admission { root, only, signers }, args) = (admission, &reader.args);
    let limits = Limits { time: args.time_limit, bytes: args.memory_limit.as_u64() };
    let job = Job {
        archive: args.archive.to_string(),
        url: root.url,
        http_ca: root.http_ca,
        token,
        only,
        signers,
        limits,
        request,
    };
    let (body, remarks) = job.run_apart().await?;
    reply::of(&job.request, body, &remarks)
}

impl Reader {
    fn admit(&self, token: &str) -> Result<Admission, ApiError> {
        let mut failures = Vec::new();
        for url in &self.args.urls {
            let Args { token_file, http_ca, .. } = &self.args;
            let root = ClientArgs {
                url: Some(url.clone()),
                network: None,
                token_file: token_file.clone(),
                http_ca: http_ca.clone(),
            };
            let theirs = root.connect_as(token).map_err(|error| ApiError::internal(format!("{error:#}")))?;
            match theirs.get("/api/v1/whoami") {
                Ok(mut caller) => {
                    let only = serde_json::from_value::<Option<Selector>>(caller["only"].take())
                        .map_err(ApiError::internal)?;
                    return Ok(Admission { signers: signers(&root, theirs)?, root, only: only.unwrap_or_default() });
                }
                Err(client::Error::Refused { status: 401, message }) => {
                    return Err(ApiError { message, ..ApiError::unauthorized() });
                }
                Err(client::Error::Refused { status: 403, message }) => return Err(ApiError::forbidden(message)),
                Err(client::Error::Token) => return Err(ApiError::unauthorized()),
                Err(error) => failures.push(error.to_string()),
            }
        }
        Err(ApiError::unavailable(format!("no root can say whose that token is: {}", failures.join("; "))))
    }
}

/// The part of the root's `status` that says whose signatures to check. Nothing is served without it.
fn signers(root: &ClientArgs, theirs: Client) -> Result<Value, ApiError> {
    let status = root.token().and_then(|own| Ok(theirs.with_token(&own).get(STATUS)?)).map_err(|error| {
        ApiError::unavailable(format!(
            "the reader cannot learn whose signatures to check with its own token: {error:#}"
        ))
    })?;
    let part = |name: &str| &status[name];
    Ok(
        json!({"authorities": part("authorities"), "unsigned_to": part("unsigned_to"), "unsigned_ahead": part("unsigned_ahead")}),
    )
}
