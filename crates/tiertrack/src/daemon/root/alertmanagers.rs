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
        let mut all = Vec::<Alertmanager>::new();
        for base in &self.alertmanager {
            let mut next = Alertmanager::new(base.as_str(), client())?;
            // Tenants of one service may differ only in their passwords.
            if all.iter().any(|it| it.name == next.name) {
                next.name = format!("{} (number {})", next.name, all.len() + 1);
            }
            all.push(next);
        }
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Failures are kept by these names.
    #[test]
    fn alertmanagers_at_one_address_have_names_of_their_own() {
        let urls = ["http://am/one", "http://am/two/", "http://a:secret@am", "http://b:secret@am"];
        let args = AlertmanagerArgs {
            alertmanager: urls.map(|it| it.parse().unwrap()).into(),
            alertmanager_ca: None,
            alertmanager_proxy: None,
            escalate_after: Duration::ZERO,
        };
        let names = Vec::from_iter(args.open().unwrap().into_iter().map(|it| it.name));
        assert_eq!(names, ["am:80/one", "am:80/two", "am:80", "am:80 (number 4)"]);
    }
}
