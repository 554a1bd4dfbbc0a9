//! `/api/v1/webhooks/NAME`: a gateway posts its own messages, and one of the fleet's mappings reads them.

use axum::extract::{Path, Request, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use tiertrack_intake::parse;
use tiertrack_mapping::Captures;
use tiertrack_query::Time;

use super::access::MaySend;
use super::readings::{Key, Receipt, log_batch};
use super::{Api, body};
use crate::daemon::depot::strangers::Form;
use crate::http::ApiError;

/// Log the readings that a mapping finds in a message
///
/// Returns once they are on disk. Sending a message again is safe only if it carries its own time, or an `Idempotency-Key`.
#[utoipa::path(post, path = "/api/v1/webhooks/{name}", params(("name" = String, Path, description = "A table of mappings.toml"), Key),
    request_body(content = String, content_type = "application/json"),
    responses(
        (status = 200, body = Receipt),
        (status = 400, description = "The mapping can read nothing in the message"),
        (status = 404, description = "This depot has no such mapping with `webhook = true`"),
        (status = 507, description = "The disk is full. Nothing was logged"),
))]
pub async fn receive(
    State(api): State<Api>,
    _: MaySend,
    Path(name): Path<String>,
    request: Request,
) -> Result<impl IntoResponse, ApiError> {
    let vocabulary = api.task.vocabulary();
    let Some(mapping) = vocabulary.mappings.webhook(&name).cloned() else {
        let why = "this depot has no mapping of that name with `webhook = true`";
        api.task.note_malformed(why.to_owned(), format!("a post to the webhook {name:.100}")).await;
        return Err(ApiError::new(StatusCode::NOT_FOUND, why));
    };
    let now = api.task.time_for_readings().await?;
    let read_with = vocabulary.clone();
    let parse = move |body: &[u8]| {
        let source = (&mapping, &Captures::default());
        let was_here = |name: &str, time: Option<Time>| Some(&time.unwrap_or(now)) <= vocabulary.moved_at.get(name);
        let is_meant = |name: &str, time| vocabulary.is_sensor(name) || was_here(name, time);
        let mut batch = parse::mapped(source, body, now, &vocabulary, &is_meant)?;
        // A device goes on sending a field that has been retired, so that is an error only if it has no other reading.
        if batch.has_found_nothing() && !vocabulary.retired.is_empty() {
            batch = parse::mapped(source, body, now, &vocabulary, &|name, _| vocabulary.is_or_was_sensor(name))?;
        }
        batch.parts = vec![batch.take_part(body)];
        Ok(batch)
    };
    let (batch, account) = body::read_batch(&api, request, parse).await?;
    // The kept ones are older, and so have been without times for longer.
    api.strangers.admit(&api.task).await;
    api.task
        .note_undated(batch.as_strangers().map(|it| (it.sensor.clone(), it.is_undated().then_some(now))).collect())
        .await;
    api.strangers
        .keep_from((&api.task, &read_with), Form::Webhook(name), batch, |batch| log_batch(&api, batch, account))
        .await
}
