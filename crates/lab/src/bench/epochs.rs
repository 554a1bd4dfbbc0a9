//! The operator of roots that have no vault. It learns of an epoch from its alarm, and accepts it while depots are still reporting again.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use reqwest::Method;
use serde_json::Value;
use tiertrack_check::observer::Event;
use tokio::time::sleep;

use super::client::Api;
use super::clock::now;
use super::watcher::Watcher;

const ASK_EVERY: Duration = Duration::from_millis(300);
/// Long enough for some depot to report again, and for a new excursion of its to page.
const ACCEPT_AFTER: Duration = Duration::from_secs(20);

/// Runs until it is dropped. It asks one root after another.
pub async fn accept_each(watcher: Arc<Watcher>) {
    let mut is_accepting = false;
    for root in watcher.roots.iter().cycle() {
        match has_alarm(root).await {
            Some(true) if is_accepting => drop(root.call(Method::POST, "/api/v1/migration/restore").send().await),
            Some(true) => {
                watcher.epochs.fetch_add(1, SeqCst);
                watcher.tell(Event::Epoch { at: now() }).await;
                sleep(ACCEPT_AFTER).await;
                watcher.tell(Event::Accepting { at: now() }).await;
                is_accepting = true;
            }
            Some(false) => is_accepting = false,
            None => {}
        }
        sleep(ASK_EVERY).await;
    }
}

async fn has_alarm(root: &Api) -> Option<bool> {
    let alarms: Value = root.get("/api/v1/alarms").await.ok()?.parse().ok()?;
    Some(alarms["active"].as_array()?.iter().any(|alarm| alarm["kind"] == "coverage"))
}
