//! Keeps the small fleet's sensors reading, so that none is silent unless the test says so.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use serde_json::json;

use super::{Network, now};

/// Each temperature starts at 4 and each door at 0. They stop when this is dropped.
pub struct Sensors(Arc<Mutex<BTreeMap<String, f64>>>);

impl Sensors {
    pub fn start(network: &Network) -> Self {
        let sensors = Self(Arc::default());
        for depot in 1..=3 {
            let names = [format!("t{depot}"), format!("door{depot}")];
            names.iter().zip([4.0, 0.0]).for_each(|(name, value)| sensors.set(name, value));
            let (api, values) = (network.api(&format!("d{depot}")), Arc::downgrade(&sensors.0));
            thread::spawn(move || {
                while let Some(values) = values.upgrade().map(|values| values.lock().unwrap().clone()) {
                    // A unit that is warm even a millisecond before its defrost is not explained by it.
                    let time = now();
                    let reading = |name| Some(json!({"sensor": name, "time": time, "value": values.get(name)?}));
                    // The test may have killed the depot.
                    api.post("/api/v1/readings", &names.iter().filter_map(reading).collect()).ok();
                    thread::sleep(Duration::from_millis(500));
                }
            });
        }
        sensors
    }

    pub fn set(&self, sensor: &str, value: f64) {
        self.0.lock().unwrap().insert(sensor.into(), value);
    }

    pub fn silence(&self, sensor: &str) {
        self.0.lock().unwrap().remove(sensor);
    }
}
