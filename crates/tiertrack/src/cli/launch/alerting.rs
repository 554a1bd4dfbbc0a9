//! The options about pages and sirens that `up` and `deploy` pass on to their nodes.

use std::path::PathBuf;

use reqwest::Url;
use serde::{Deserialize, Serialize};

use crate::client::parse_url;
use crate::pki::Role;

#[derive(clap::Args, Clone, Debug, Default, Serialize, Deserialize)]
#[command(next_help_heading = "Pages and sirens")]
#[serde(default)]
pub struct Alerting {
    /// An Alertmanager for the roots to deliver alarms to. May be repeated.
    #[arg(long = "alertmanager", value_name = "URL", value_parser = url)]
    alertmanagers: Vec<String>,
    /// The PEM authority behind an https Alertmanager, where it is on the roots' machines.
    #[arg(long, value_name = "FILE", value_parser = |text: &str| std::path::absolute(text))]
    alertmanager_ca: Option<PathBuf>,
    /// An HTTP proxy for the roots to reach the Alertmanagers through.
    #[arg(long, value_name = "URL", value_parser = url)]
    alertmanager_proxy: Option<String>,
    /// How long an open excursion may go unacknowledged before it is escalated. The default is 15m.
    #[arg(long, value_name = "DURATION", value_parser = |text: &str| tiertrack_query::typed_duration(text).map(|_| text.to_owned()))]
    escalate_after: Option<String>,
    /// Where each depot posts its open excursions. `{depot}` stands for its name. May be repeated.
    #[arg(long, value_name = "URL", value_parser = url)]
    alarm_webhook: Vec<String>,
    /// The MQTT broker of each depot. `{depot}` stands for its name.
    #[arg(long, value_name = "HOST:PORT")]
    mqtt: Option<String>,
    /// The topic on which each depot publishes its open excursions. `{depot}` stands for its name.
    #[arg(long, value_name = "TOPIC", requires = "mqtt")]
    alarm_topic: Option<String>,
}

/// Keeps the text as it was given.
fn url(text: &str) -> Result<String, &'static str> {
    parse_url(&text.replace("{depot}", "depot")).map(|_: Url| text.to_owned())
}

impl Alerting {
    /// Each flag for a node, with its value.
    pub(super) fn options(&self, role: Role, name: &str) -> Vec<(&'static str, String)> {
        let ca = self.alertmanager_ca.as_ref().map(|path| path.display().to_string());
        let all = [
            (Role::Root, "--alertmanager", &self.alertmanagers[..]),
            (Role::Root, "--alertmanager-ca", ca.as_slice()),
            (Role::Root, "--alertmanager-proxy", self.alertmanager_proxy.as_slice()),
            (Role::Root, "--escalate-after", self.escalate_after.as_slice()),
            (Role::Depot, "--alarm-webhook", &self.alarm_webhook),
            (Role::Depot, "--mqtt", self.mqtt.as_slice()),
            (Role::Depot, "--alarm-topic", self.alarm_topic.as_slice()),
        ];
        let own = all.into_iter().filter(|it| it.0 == role);
        own.flat_map(|(_, flag, values)| values.iter().map(move |value| (flag, value.replace("{depot}", name))))
            .collect()
    }
}
