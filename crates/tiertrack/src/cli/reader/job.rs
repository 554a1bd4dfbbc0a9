//! One request, in a process of its own. The kernel then holds it to its limits, and whatever becomes of it, no other request notices.
//!
//! The process reads its [`Job`] from standard input. It writes the result to standard output, and its [`Outcome`] to standard error.

use std::fs::File;
use std::io::{self, BufWriter, Seek, Write};
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::ensure;
use axum::http::StatusCode;
use bytesize::ByteSize;
use clap::{Command, FromArgMatches};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tiertrack_archive::{Archive, Location};
use tiertrack_protocol::Selector;
use tokio::io::AsyncWriteExt;

use crate::cli::operator::ClientArgs;
use crate::cli::operator::archive::asker::{Asker, Manner, Refusal, Remarks};
use crate::cli::operator::archive::signers::SignerArgs;
use crate::cli::operator::archive::{questions, record, report};
use crate::client;
use crate::http::ApiError;

/// The hidden subcommand that calls [`run`].
pub const COMMAND: &str = "reader-job";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Route {
    Record,
    Report,
    Ask,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Form {
    Csv,
    Json,
    Html,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Request {
    route: Route,
    /// As the route's command would be given them.
    words: Vec<String>,
    pub form: Form,
    pub is_partial: bool,
}

impl Route {
    /// Only the parameters that are listed here reach a command, since others name files.
    pub fn request(self, parameters: Vec<(String, String)>) -> Result<Request, ApiError> {
        let (form, subject, options): (_, _, &[&str]) = match self {
            Route::Record => (Form::Csv, Some("sensor"), &["from", "to", "zone"]),
            Route::Report => {
                (Form::Html, None, &["sensor", "depot", "label", "from", "to", "min", "max", "gap", "zone"])
            }
            Route::Ask => (Form::Csv, Some("sql"), &["from", "to", "every", "zone"]),
        };
        let (mut request, mut subjects) =
            (Request { route: self, words: Vec::new(), form, is_partial: false }, Vec::new());
        for (name, text) in parameters {
            match (self, &*name, &*text) {
                (_, "partial", "true" | "false") => request.is_partial = text == "true",
                (Route::Ask, "format", "json") => request.form = Form::Json,
                (Route::Ask | Route::Record, "format", "csv") | (Route::Record, "logged", "false") => {}
                (Route::Record, "logged", "true") => request.words.push("--logged".into()),
                _ if subject == Some(&name) => subjects.push(text),
                _ if options.contains(&&*name) => request.words.push(format!("--{name}={text}")),
                _ => {
                    let names = Vec::from_iter(subject.iter().chain(options).copied()).join(", ");
                    let format = match self {
                        Route::Record => "logged=true, ",
                        Route::Report => "",
                        Route::Ask => "format=json, ",
                    };
                    let fix = format!("`{name}={text}` means nothing here; give {names}, {format}or partial=true");
                    return Err(ApiError::bad_request(fix));
                }
            }
        }
        if let Some(subject) = subject.filter(|_| subjects.len() != 1) {
            return Err(ApiError::bad_request(format!("give `{subject}`, once")));
        }
        request.words.extend(["--".into()].into_iter().chain(subjects));
        Ok(request)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Limits {
    pub time: Duration,
    /// Of memory, and of the result.
    pub bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Job {
    pub archive: String,
    pub url: Option<String>,
    pub http_ca: Option<PathBuf>,
    /// The asker's.
    pub token: String,
    pub only: Selector,
    pub signers: Value,
    pub limits: Limits,
    pub request: Request,
}

/// A refusal has its HTTP status.
type Outcome = Result<Remarks, (u16, String)>;

impl Job {
    /// Gives the whole result, in a file that has no name. Dropping this ends the process.
    pub async fn run_apart(&self) -> Result<(File, Remarks), ApiError> {
        let past = |limit: String| {
            let fix = "ask about a shorter period or fewer sensors, or use the command line";
            ApiError::new(
                StatusCode::UNPROCESSABLE_ENTITY,
                format!("that takes over {limit}, which is this reader's limit; {fix}"),
            )
        };
        let Limits { time, bytes } = self.limits;
        let ended = tokio::time::timeout(time, self.spawn()).await;
        let ended = ended.map_err(|_| past(humantime::format_duration(time).to_string()))?;
        let (body, ended) =
            ended.map_err(|error| ApiError::internal(format!("cannot work on the request: {error}")))?;
        let said = String::from_utf8_lossy(&ended.stderr);
        match serde_json::from_str::<Outcome>(said.lines().last().unwrap_or_default()) {
            Ok(Ok(remarks)) => Ok((body, remarks)),
            Ok(Err((status, why))) => {
                let why = ["from", "to", "zone", "every", "gap", "label"]
                    .iter()
                    .fold(why, |why, it| why.replace(&format!("--{it}"), it));
                Err(ApiError::new(StatusCode::from_u16(status).map_err(ApiError::internal)?, why))
            }
            Err(_) if is_out_of_room(ended.status, &said) => Err(past(ByteSize(bytes).to_string())),
            Err(_) => {
                tracing::error!("a request failed ({}): {said}", ended.status);
                Err(ApiError::internal("the request failed; the reader's log says why"))
            }
        }
    }

    async fn spawn(&self) -> io::Result<(File, std::process::Output)> {
        let mut body = tempfile::tempfile()?;
        let mut command = tokio::process::Command::new(crate::node::own_program());
        command.arg(COMMAND).stdin(Stdio::piped()).stdout(body.try_clone()?).stderr(Stdio::piped()).kill_on_drop(true);
        // A backtrace takes memory, and can hang for lack of it.
        let mut child = command.env_remove("RUST_BACKTRACE").spawn()?;
        child.stdin.take().expect("it is piped").write_all(&serde_json::to_vec(self)?).await?;
        let ended = child.wait_with_output().await?;
        body.rewind()?;
        Ok((body, ended))
    }

    fn work(self) -> anyhow::Result<Remarks> {
        let Job { archive, url, http_ca, token, only, signers, request, .. } = self;
        ensure!(signers["authorities"].is_string(), "the root has not said whose signatures to check");
        let location: Location = archive.parse()?;
        let asker = Asker {
            archive: SignerArgs::default().guard(Archive::open(&location)?, Some(signers))?,
            location,
            root: Some(ClientArgs { url, network: None, token_file: None, http_ca }.connect_as(&token)?),
            manner: Manner::ByToken { only, remarks: Default::default() },
        };
        let mut out = BufWriter::with_capacity(1 << 16, io::stdout().lock());
        match request.route {
            Route::Record => request.parse::<record::Asked>()?.write(&asker, &mut out)?,
            Route::Report => out.write_all(report::page(request.parse()?, &asker)?.as_bytes())?,
            Route::Ask => {
                let rows = request.parse::<questions::Asked>()?.answer(&asker)?;
                rows.remark_on(&asker)?;
                match request.form {
                    Form::Json => serde_json::to_writer(
                        &mut out,
                        &Rows { columns: rows.columns(), rows, remarks: asker.remarks() },
                    )?,
                    _ => rows.write_csv(&mut out)?,
                }
            }
        }
        out.flush()?;
        Ok(asker.remarks())
    }
}

#[derive(Serialize)]
struct Rows {
    columns: Vec<String>,
    rows: questions::Table,
    #[serde(flatten)]
    remarks: Remarks,
}

impl Request {
    fn parse<T: clap::Args + FromArgMatches>(&self) -> Result<T, Refusal> {
        let command = T::augment_args(Command::new("").no_binary_name(true).disable_help_flag(true));
        command.try_get_matches_from(&self.words).and_then(|it| T::from_arg_matches(&it)).map_err(|error| {
            let text = error.to_string();
            let cause = text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
            Refusal::Mistaken(Vec::from_iter(cause.lines().map(str::trim)).join(" "))
        })
    }
}

/// Rust aborts when it is refused memory, and panics when that is for a thread.
fn is_out_of_room(status: std::process::ExitStatus, said: &str) -> bool {
    status.signal() == Some(Signal::XFSZ.as_raw())
        || ["memory allocation of", "Cannot allocate memory", "WouldBlock", "temporarily unavailable"]
            .iter()
            .any(|it| said.contains(it))
}

/// Does the job that is on standard input.
pub fn run() -> anyhow::Result<()> {
    let job: Job = serde_json::from_reader(io::stdin().lock())?;
    let Limits { time, bytes } = job.limits;
    // Otherwise the others would wait for a thread that has failed.
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::abort()
    }));
    for (resource, most) in [(Resource::Data, bytes), (Resource::Fsize, bytes), (Resource::Core, 0)] {
        let maximum = getrlimit(resource).maximum;
        setrlimit(resource, Rlimit { current: Some(maximum.map_or(most, |it| it.min(most))), maximum })?;
    }
    // The reader ends it at that time, unless it has been killed itself.
    std::thread::spawn(move || {
        std::thread::sleep(2 * time);
        std::process::exit(1)
    });
    let outcome: Outcome = job.work().map_err(|error| (status_of(&error).as_u16(), format!("{error:#}")));
    Ok(writeln!(io::stderr(), "{}", serde_json::to_string(&outcome)?)?)
}

fn status_of(error: &anyhow::Error) -> StatusCode {
    use tiertrack_archive::Error::{Store, Unreachable};
    let of_archive =
        |error: &_| matches!(error, &Store(_) | &Unreachable(_)).then_some(StatusCode::SERVICE_UNAVAILABLE);
    let of_cause = |cause: &(dyn std::error::Error + 'static)| match (
        cause.downcast_ref(),
        cause.downcast_ref(),
        cause.downcast_ref(),
    ) {
        (Some(Refusal::Mistaken(_)), ..) | (_, Some(tiertrack_ask::Error::Refused(_)), _) => {
            Some(StatusCode::BAD_REQUEST)
        }
        (Some(Refusal::NotFound(_)), ..) => Some(StatusCode::NOT_FOUND),
        (Some(Refusal::NotYet(_)), ..) => Some(StatusCode::CONFLICT),
        (_, Some(tiertrack_ask::Error::Archive(error)), _) => of_archive(error),
        (.., Some(client::Error::Refused { status: 401, .. })) => Some(StatusCode::UNAUTHORIZED),
        (.., Some(_)) => Some(StatusCode::SERVICE_UNAVAILABLE),
        _ => cause.downcast_ref().and_then(of_archive),
    };
    error.chain().find_map(of_cause).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR)
}
