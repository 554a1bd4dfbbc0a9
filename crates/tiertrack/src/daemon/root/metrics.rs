//! A root's figures for Prometheus, read at the moment of the scrape.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use tiertrack_protocol::answers::{Answer, Answers, Numbers, Row, Source, Status};

use super::Root;
use super::api::nodes::ListedNode;
use super::frame::Shown;
use super::leader::SharedStatus;
use crate::utc::rfc3339;

type Labels = Vec<(String, String)>;

/// Labels that a query's columns must not replace.
const OUR_LABELS: [&str; 2] = ["windows_ago", "partial_since"];

/// Adds the figures that anyone may see.
pub(super) fn register(registry: &mut Registry, root: Root, shared_status: Arc<SharedStatus>) {
    registry.register_collector(Box::new(Figures(move |out: &mut DescriptorEncoder| {
        let status = root.group.status();
        let voters = status.members.iter().filter(|member| member.voter).count();
        for (name, help, value) in [
            ("root_is_leader", "Whether this root leads", root.leads().into()),
            ("root_has_leader", "Whether this root knows of a leader", status.leader.is_some().into()),
            ("root_term", "The Raft term, which rises with each election", status.term),
            ("root_voters", "Members that vote", voters as u64),
            (
                "root_holds_pledge",
                "Whether it can vouch for a rebooted root while the third is down",
                status.vouches_by.is_some().into(),
            ),
            ("root_applied_index", "The last log entry applied", status.applied.unwrap_or(0)),
            ("root_log_entries", "Entries in the log, which snapshots keep short", status.log_entries),
        ] {
            gauge(out, name, help, [(Labels::new(), value as f64)])?;
        }
        let traffic = *shared_status.traffic.lock();
        let help = "Payload to and from the hubs that have links to this root";
        let mut family = out.encode_descriptor("link_bytes", help, None, MetricType::Counter)?;
        for (kind, bytes) in [("report", traffic.report), ("rebalance", traffic.rebalance), ("other", traffic.other)] {
            let labels = [("kind", kind)];
            family.encode_family(&labels)?.encode_counter::<Labels, _, u64>(&bytes, None)?;
        }
        Ok(())
    })));
}

/// Adds the figures that need a token.
pub(super) fn register_answers(registry: &mut Registry, shown: Arc<Shown>, status: Status) {
    registry.register_collector(Box::new(Figures(move |out: &mut DescriptorEncoder| {
        let all = shown.sources.all();
        rows(out, &shown.answers, &all)?;
        sources(out, &all)?;
        let hubs = |value: fn(&tiertrack_protocol::answers::HubStatus) -> f64| {
            status.hubs.iter().map(move |hub| (vec![label("hub", &hub.hub)], value(hub)))
        };
        gauge(out, "root_hub_connected", "Whether the hub has a link to the leader", hubs(|hub| hub.connected.into()))?;
        gauge(
            out,
            "root_hub_throttled",
            "Whether the hub's reports are being slowed",
            hubs(|hub| hub.throttled.into()),
        )?;
        gauge(out, "root_hub_busy", "Whether the hub is short of processor time", hubs(|hub| hub.busy.into()))?;
        gauge(out, "ingress_share_limit", "The most that the share may be", [(Labels::new(), status.limit)])?;
        gauge(out, "ingress_share", "Estimated ingress over raw volume", [(Labels::new(), status.share)])
    })));
}

/// Adds what the roots know of each node. Depots may be out of a scraper's reach.
pub(super) fn register_nodes(registry: &mut Registry, nodes: Vec<ListedNode>) {
    registry.register_collector(Box::new(Figures(move |out: &mut DescriptorEncoder| {
        let ends = nodes.iter().filter_map(|node| {
            let (role, release) = (node.role.to_string(), node.release.as_ref()?);
            let labels = vec![label("node", &node.name), label("role", &role), label("release", release)];
            Some((labels, (node.certificate_expires_at? / 1000) as f64))
        });
        gauge(out, "node_certificate_expiry_seconds", "When the node's certificate ends, in Unix seconds", ends)
    })));
}

fn rows(out: &mut DescriptorEncoder, of_queries: &[Answer], answers: &Answers) -> fmt::Result {
    let mut rows = Vec::new();
    for answer in of_queries {
        // A window's start would make a new series for ever, so windows are counted back from the current one.
        for (ago, window) in answer.rows.chunk_by(|a, b| a.window == b.window).rev().enumerate() {
            // Until its first window starts, a sliding row covers no time at all.
            let begun = window.iter().filter(|row| answer.partial_since(row).is_none_or(|since| since <= answers.time));
            let ours = Vec::from_iter(OUR_LABELS.into_iter().chain(answer.aliases.first().map(|_| "aggregate")));
            rows.extend(begun.map(|row| {
                let group = column_labels(row.group.iter(), &ours).map(|(name, value)| (name, value.into()));
                let since = answer.partial_since(row).map(|since| label("partial_since", &rfc3339(since)));
                let ago = row.window.map(|_| label("windows_ago", &ago.to_string()));
                (
                    [label("query", &answer.query)]
                        .into_iter()
                        .chain(group)
                        .chain(ago)
                        .chain(since)
                        .collect::<Labels>(),
                    row,
                )
            }));
        }
    }
    let mut each = |name, help, value: &dyn Fn(Numbers) -> Option<f64>| {
        let samples = rows.iter().flat_map(|(labels, row)| {
            let own = row.numbers(&[]).filter(|_| row.values.is_empty()).map(|(_, it)| (labels.clone(), it));
            let named = |alias| [&labels[..], &[label("aggregate", alias)]].concat();
            own.chain(row.values.iter().map(move |(alias, &it)| (named(alias), it)))
        });
        gauge(out, name, help, samples.filter_map(|(labels, numbers)| Some((labels, value(numbers)?))))
    };
    each("answer_value", "A row's value", &|it| it.value)?;
    each("answer_low", "The least that the truth can be", &|it| it.low)?;
    each("answer_high", "The most that the truth can be", &|it| it.high)?;
    let mut each = |name, help, value: &dyn Fn(&Row) -> Option<f64>| {
        gauge(out, name, help, rows.iter().filter_map(|(labels, row)| Some((labels.clone(), value(row)?))))
    };
    each("answer_settled", "Whether the window is final and exact", &|row| row.window.map(|_| row.settled.into()))?;
    each("answer_no_readings", "It is zero because no sensor read", &|row| {
        (row.no_readings == Some(true)).then_some(1.0)
    })?;
    each("answer_stale_sources", "Contributing depots that are not current", &|row| Some(row.stale_sources.into()))?;
    each("answer_age_seconds", "How far behind the row's coverage is", &|row| age(answers, row.covered_to))?;
    let since = |it: &Answer| Some((vec![label("query", &it.query)], it.since? as f64 / 1000.0));
    let help = "The start of the first window of a query that was added later, in Unix seconds";
    gauge(out, "answer_since_seconds", help, of_queries.iter().filter_map(since))
}

fn sources(out: &mut DescriptorEncoder, answers: &Answers) -> fmt::Result {
    let mut each = |name, help, value: &dyn Fn(&Source) -> Option<f64>| {
        let sample = |source: &Source| Some((vec![label("depot", &source.depot)], value(source)?));
        gauge(out, name, help, answers.sources.iter().filter_map(sample))
    };
    each("source_stale", "Whether the depot is stale", &|source| Some(source.stale.into()))?;
    each("source_readings", "Readings covered", &|source| Some(source.readings as f64))?;
    each("source_silent_sensors", "Sensors that have gone quiet", &|source| Some(source.silent.len() as f64))?;
    each("source_age_seconds", "How far behind the depot's coverage is", &|source| age(answers, source.covered_to))
}

fn age(answers: &Answers, covered_to: Option<i64>) -> Option<f64> {
    covered_to.map(|time| (answers.time - time) as f64 / 1000.0)
}

fn label(name: &str, value: &str) -> (String, String) {
    (name.into(), value.into())
}

/// Columns and their texts as labels. In a name, `_` stands for each space or sign. One that Prometheus would still refuse, or that would be
/// ours or another column's, is spelled in hex.
pub(super) fn column_labels<'a>(
    columns: impl Iterator<Item = (&'a String, &'a String)> + Clone,
    taken: &[&str],
) -> impl Iterator<Item = (String, &'a str)> {
    let plain = |column: &str| column.replace(|it: char| it.is_ascii() && !it.is_ascii_alphanumeric(), "_");
    columns.clone().map(move |(column, text)| {
        let name = plain(column);
        let is_valid = name.is_ascii() && name.starts_with(|first: char| first.is_ascii_alphabetic());
        let is_shared = name != *column && columns.clone().any(|(other, _)| other != column && plain(other) == name);
        match is_valid && !is_shared && name != "query" && !taken.contains(&&*name) {
            true => (name, text.as_str()),
            false => {
                (column.bytes().fold("_x".into(), |name: String, byte| format!("{name}{byte:02x}")), text.as_str())
            }
        }
    })
}

fn gauge(
    out: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    samples: impl IntoIterator<Item = (Labels, f64)>,
) -> fmt::Result {
    let mut family = out.encode_descriptor(name, help, None, MetricType::Gauge)?;
    samples.into_iter().try_for_each(|(labels, value)| match labels.is_empty() {
        true => family.encode_gauge(&value),
        false => family.encode_family(&labels)?.encode_gauge(&value),
    })
}

struct Figures<F>(F);

impl<F: Fn(&mut DescriptorEncoder) -> fmt::Result + Send + Sync + 'static> Collector for Figures<F> {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        self.0(&mut out)
    }
}

impl<F> fmt::Debug for Figures<F> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Figures")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_column_makes_a_valid_label() {
        let names = |columns: &[&str]| {
            let columns = Vec::from_iter(columns.iter().map(|it| it.to_string()));
            Vec::from_iter(column_labels(columns.iter().zip(&columns), &["past_limit"]).map(|it| it.0)).join(" ")
        };
        assert_eq!(names(&["product_line", "Store No", "cost-centre"]), "product_line Store_No cost_centre");
        assert_eq!(names(&["query", "é", "1", "past limit"]), "_x7175657279 _xc3a9 _x31 _x70617374206c696d6974");
        assert_eq!(names(&["a_b", "a b", "a-b"]), "a_b _x612062 _x612d62");
    }
}
