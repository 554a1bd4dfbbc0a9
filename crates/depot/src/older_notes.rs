//! Reads the notes of earlier releases. Those of 0.1.0 are from before fleets had versions, periods and mappings.

use std::sync::Arc;

use serde::Deserialize;
use tiertrack_query::format::older;
use tiertrack_query::{Floor, Layout, Measure, Predicate, Sensor, Version};

use super::SavedConfig;
use tiertrack_protocol::{DepotConfig, Digest, Token};

/// Format 5, with its nested parts written out in order.
#[derive(Deserialize)]
struct Format5 {
    _digest: Digest,
    version: Version,
    sensors: Vec<(String, Version, Option<Version>)>,
    measures: Vec<Measure>,
    predicates: Vec<Predicate>,
    tokens: Vec<Token>,
    revoked: Arc<[u64]>,
    floor: Floor,
    restore_id: u64,
    names: Vec<String>,
}

/// `None` if there never was such a format.
pub(super) fn read(format: u8, bytes: &[u8]) -> Option<postcard::Result<SavedConfig>> {
    let old = match format {
        6 => return Some(older(|| postcard::from_bytes(bytes))),
        5 => older(|| postcard::from_bytes(bytes)),
        // It ended before `names`, and an empty list is one zero.
        4 => older(|| postcard::from_bytes(&[bytes, &[0]].concat())),
        _ => return None,
    };
    Some(old.map(
        |Format5 { version, sensors, measures, predicates, tokens, revoked, floor, restore_id, names, .. }| {
            let sensors =
                sensors.into_iter().map(|(name, added, retired)| Sensor { name, added, retired, profile: None });
            let layout = Layout { version, sensors: sensors.collect(), measures, predicates, ..Layout::default() };
            let config = DepotConfig::new(layout.into(), tokens, revoked).into();
            let (fleets, period_changes, history, calendar, incarnations) = Default::default();
            SavedConfig {
                config,
                floor,
                restore_id,
                names,
                fleets,
                period_changes,
                history,
                calendar,
                incarnations,
                homes: Vec::new(),
            }
        },
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_of_an_older_format_is_read() {
        let (floor, none) = (Floor { logged_at: 5, time: 6 }, Vec::<u8>::new());
        let config = (9_u64, (2_u32, vec![("t1", 1_u32, Some(2_u32))], &none, &none), &none, vec![3_u64]);
        let four = older(|| postcard::to_stdvec(&(&config, floor, 7_u64))).unwrap();
        let five = older(|| postcard::to_stdvec(&(&config, floor, 7_u64, vec!["t0"]))).unwrap();
        let [four, five] = [(4, four), (5, five)].map(|(format, bytes)| read(format, &bytes).unwrap().unwrap());
        assert_eq!((four.floor, four.restore_id, &*four.config.revoked), (floor, 7, &[3][..]));
        assert_eq!(
            four.config.layout.sensors,
            [Sensor { name: "t1".into(), added: 1, retired: Some(2), profile: None }]
        );
        assert_eq!(five, SavedConfig { names: vec!["t0".into()], ..four });
    }
}
