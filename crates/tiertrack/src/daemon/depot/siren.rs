//! Tells a siren beside the depot which excursions are open and not explained, by webhook and by MQTT.
//!
//! What is sent is the whole state, and never an event. So only the newest matters, a receiver that was away needs no backlog, and it is
//! sent at every start. Each receiver has a task of its own, and none can hold up another, or the depot.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Response, Url};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::listing::describe;
use super::mqtt::Broker;
use super::task::Handle;
use crate::client::{builder_trusting, parse_url, system_authorities};
use crate::daemon::excursions::ListedExcursion;
use crate::daemon::supervisor::Supervisor;

/// A receiver that has not answered in this time is tried again.
const TIMEOUT: Duration = Duration::from_secs(5);
/// One such request at a time is left open for so long, since a slow receiver may drop one whose sender has hung up.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_millis(500);
/// Linux goes on sending what a closed socket holds for up to 15 minutes.
const RESENT_FOR: Duration = Duration::from_secs(20 * 60);

#[derive(clap::Args, Clone, Debug)]
#[group(id = "siren_options")]
#[command(next_help_heading = "Siren")]
pub struct Args {
    /// Post the open excursions to this URL whenever they change, until it answers 2xx. May be repeated.
    #[arg(long, value_name = "URL", value_parser = parse_url)]
    alarm_webhook: Vec<Url>,
    /// Publish the same, retained, on this topic of the --mqtt broker.
    #[arg(long, value_name = "TOPIC", requires = "broker", value_parser = parse_topic)]
    pub alarm_topic: Option<String>,
}

fn parse_topic(text: &str) -> Result<String, &'static str> {
    (!text.is_empty() && rumqttc::valid_topic(text)).then(|| text.to_owned()).ok_or("give a topic with no + or #")
}

/// It is empty until the depot knows.
pub type State = watch::Receiver<Bytes>;

pub fn start(args: Args, task: &Handle, broker: Option<&Arc<Broker>>, supervisor: &Supervisor) -> anyhow::Result<()> {
    let (sender, state) = watch::channel(Bytes::new());
    for url in args.alarm_webhook {
        let authorities = if url.scheme() == "https" { system_authorities() } else { rustls::RootCertStore::empty() };
        // A redirect would turn the POST into a GET, whose 200 says nothing of the siren.
        let client = builder_trusting(authorities).timeout(LONGEST_WAIT).redirect(reqwest::redirect::Policy::none());
        let (client, name) = (client.build()?, url.origin().ascii_serialization());
        let overdue = Arc::<Mutex<_>>::default();
        let post = move |state| post_each(client.clone(), url.clone(), state, overdue.clone());
        tokio::spawn(supervisor.duty("a siren", keep_telling(name, task.clone(), state.clone(), post)));
    }
    if let Some((topic, broker)) = args.alarm_topic.zip(broker.cloned()) {
        let (name, clock) = (broker.address.clone(), task.log_clock());
        let publish = move |state| broker.clone().publish_each(topic.clone(), clock(), state);
        tokio::spawn(supervisor.duty("a siren", keep_telling(name, task.clone(), state.clone(), publish)));
    }
    drop(state);
    if !sender.is_closed() {
        tokio::spawn(supervisor.duty("sirens", follow(task.clone(), sender)));
    }
    Ok(())
}

async fn follow(task: Handle, sender: watch::Sender<Bytes>) {
    let mut listings = task.listings();
    listings.mark_changed();
    while listings.changed().await.is_ok() {
        let Some(listing) = listings.borrow_and_update().clone() else { continue };
        let open = describe(&listing, |it| it.extent.end.is_none() && !it.is_explained);
        // A siren is hushed by this field.
        let open =
            open.map(|it| ListedExcursion { acknowledged: it.acknowledged.filter(|_| !it.needs_new_note), ..it });
        let body = Bytes::from(serde_json::json!({ "open": Vec::from_iter(open) }).to_string());
        sender.send_if_modified(|old| std::mem::replace(old, body.clone()) != body);
    }
}

/// `tell` sends the present state and then each new one, until that fails.
async fn keep_telling<F>(name: String, task: Handle, mut state: State, tell: impl Fn(State) -> F)
where
    F: Future<Output = anyhow::Result<Infallible>>,
{
    state.wait_for(|body| !body.is_empty()).await.ok();
    for failures in 1_u64.. {
        let Err(error) = tell(state.clone()).await;
        task.metrics.siren_failures.inc();
        if failures.is_power_of_two() {
            tracing::warn!(failures, "cannot tell the siren at {name}: {error:#}; trying again");
        }
        sleep(RETRY).await;
    }
}

type Request = AbortOnDropHandle<reqwest::Result<Response>>;

/// The requests that got no answer in time.
#[derive(Default)]
struct Overdue {
    last_at: Option<Instant>,
    left_open: Option<Request>,
}

impl Overdue {
    fn add(&mut self, request: Request) {
        self.last_at = Some(Instant::now());
        if self.left_open.as_ref().is_none_or(Request::is_finished) {
            self.left_open = Some(request);
        }
    }
}

/// A receiver may still act on an overdue request, and after the one that replaced it. So the state is repeated while it might.
async fn post_each(
    client: reqwest::Client,
    url: Url,
    mut state: State,
    overdue: Arc<Mutex<Overdue>>,
) -> anyhow::Result<Infallible> {
    loop {
        let body = state.borrow_and_update().clone();
        let request = client.post(url.clone()).header(CONTENT_TYPE, "application/json").body(body).send();
        let mut request = Request::new(tokio::spawn(request));
        let outdated = async {
            sleep(2 * RETRY).await;
            state.changed().await
        };
        tokio::select! {
            reply = &mut request => {
                let reply = reply?;
                if reply.as_ref().is_err_and(|error| !error.is_connect()) {
                    overdue.lock().add(request);
                }
                // The URL may hold a password.
                let status = reply.map_err(reqwest::Error::without_url)?.status();
                ensure!(status.is_success(), "it answered {status}");
                overdue.lock().left_open = None;
            }
            () = sleep(TIMEOUT) => {
                overdue.lock().add(request);
                bail!("it has not answered in {TIMEOUT:?}");
            }
            changed = outdated => {
                changed?;
                overdue.lock().add(request);
                continue;
            }
        }
        let may_be_undone = overdue.lock().last_at.is_some_and(|at| at.elapsed() < RESENT_FOR);
        tokio::select! {
            changed = state.changed() => changed?,
            () = sleep(TIMEOUT), if may_be_undone => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The server drops a request whose sender hangs up, as many do.
    #[tokio::test]
    async fn a_receiver_that_is_slower_than_the_changes_hears_of_them() {
        let (sender, mut bodies) = tokio::sync::mpsc::unbounded_channel();
        let (states, state) = watch::channel(Bytes::from("warm"));
        let receive = async move |body: String| {
            states.send_replace("warmer".into());
            sleep(TIMEOUT + RETRY).await;
            sender.send(body).unwrap();
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(receive)).into_future());
        tokio::spawn(post_each(crate::client::builder().build().unwrap(), url, state, Arc::default()));
        assert_eq!(tokio::time::timeout(LONGEST_WAIT, bodies.recv()).await.unwrap().unwrap(), "warm");
    }

    #[tokio::test]
    async fn the_state_is_repeated_while_a_request_that_was_given_up_may_yet_land() {
        let (sender, mut bodies) = tokio::sync::mpsc::unbounded_channel();
        let receive = async move |body: String| {
            sender.send(body.clone()).unwrap();
            if body == "clear" {
                std::future::pending::<()>().await;
            }
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(receive)).into_future());
        let (states, state) = watch::channel(Bytes::from("clear"));
        tokio::spawn(post_each(crate::client::builder().build().unwrap(), url, state, Arc::default()));
        assert_eq!(bodies.recv().await.unwrap(), "clear");
        states.send_replace("warm".into());
        for _ in 0..3 {
            assert_eq!(tokio::time::timeout(RESENT_FOR / 10, bodies.recv()).await.unwrap().unwrap(), "warm");
        }
    }
}
