//! What a depot shows at `/metrics`.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

#[derive(Clone)]
pub struct Metrics {
    pub accepted: Counter,
    pub duplicate: Counter,
    pub rejected: Counter,
    pub log_failures: Counter,
    pub ingest: Histogram,
    pub connected: Gauge,
    pub confirmed: Gauge,
    pub damaged_files: Gauge,
    pub mqtt_connected: Gauge,
    pub mqtt_messages: Counter,
    pub mqtt_unusable: Counter,
    pub open_excursions: Gauge,
    pub siren_failures: Counter,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Metrics {
        let registry = registry.sub_registry_with_prefix("depot");
        let ingest = Histogram::new(exponential_buckets(0.0005, 4.0, 8));
        registry.register("ingest_seconds", "Time to check, write and sync one batch", ingest.clone());
        let mut gauge = |name, help| {
            let gauge = Gauge::default();
            registry.register(name, help, gauge.clone());
            gauge
        };
        let connected = gauge("connected", "Whether it is reporting to a hub");
        let confirmed = gauge("confirmed_timestamp_seconds", "The log time up to which the root has confirmed it");
        let damaged_files = gauge("damaged_files", "Files that were found damaged, and are still set aside");
        let mqtt_connected = gauge("mqtt_connected", "Whether it is subscribed to its broker");
        let open_excursions = gauge("open_excursions", "Excursions that are open here, and not explained");
        let mut counter = |name, help| {
            let counter = Counter::default();
            registry.register(name, help, counter.clone());
            counter
        };
        Metrics {
            accepted: counter("readings_accepted", "Readings logged"),
            duplicate: counter("readings_duplicate", "Readings that the log already had"),
            rejected: counter("readings_rejected", "Readings refused, each with a reason"),
            log_failures: counter("log_failures", "Writes and reads of the log that failed"),
            mqtt_messages: counter("mqtt_messages", "MQTT messages dealt with"),
            mqtt_unusable: counter("mqtt_unusable", "MQTT messages that were not logged in full"),
            siren_failures: counter("siren_failures", "Attempts to tell a siren that failed"),
            open_excursions,
            ingest,
            connected,
            confirmed,
            damaged_files,
            mqtt_connected,
        }
    }
}
