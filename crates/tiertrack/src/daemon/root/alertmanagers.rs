//! Which Alertmanagers a root has, and how it reaches them.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use reqwest::{Proxy, Url};

use super::alarms::Alertmanager;
use crate::client::{builder_trusting, parse_url, system_authorities};
use crate::pki::read_authorities;

#[derive(clap::Args, Clone, Debug)]
pub(super) struct AlertmanagerArgs {
    /// An Alertmanager to deliver alarms to. Repeat it for each of a cluster, and give the same to every root.
    #[arg(long, value_name = "URL", value_parser = parse_url)]
    alertmanager: Vec<Url>,
    /// The PEM authority behind an https Alertmanager, if it is neither a public one nor one that this system trusts.
    #[arg(long, value_name = "FILE")]
    alertmanager_ca: Option<PathBuf>,
    /// An HTTP proxy to reach the Alertmanagers through. No proxy is taken from the environment.
    #[arg(long, value_name = "URL", value_parser = parse_url)]
    alertmanager_proxy: Option<Url>,
    /// Send a second alert, TiertrackUnacknowledged, for an excursion that is still open and has no note after this long.
    #[arg(long, value_name = "DURATION", default_value = "15m", value_parser = tiertrack_query::typed_duration)]
    pub escalate_after: Duration,
}

impl AlertmanagerArgs {
    pub fn open(&self) -> anyhow::Result<Vec<Alertmanager>> {
        let mut authorities = system_authorities();
        if let Some(path) = &self.alertmanager_ca {
            authorities.roots.extend(read_authorities(path).context("cannot use --alertmanager-ca")?.roots);
        }
        // The URL may hold a password.
        let proxy = self.alertmanager_proxy.clone().map(Proxy::all).transpose().map_err(reqwest::Error::without_url)?;
        let client = || proxy.iter().cloned().fold(builder_trusting(authorities.clone()), |it, proxy| it.proxy(proxy));
        self.alertmanager.iter().map(|base| Alertmanager::new(base.as_str(), client())).collect()
    }
}
