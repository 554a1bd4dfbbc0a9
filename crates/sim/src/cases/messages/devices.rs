//! Devices, the gateways that they send through, and the fleet that names them.

use serde_json::json;
use tiertrack_intake::Form;
use tiertrack_intake::parse::Precision;
use tiertrack_query::{Fleet, FleetSensor, Time};

/// How a device's messages reach a depot, and what tells their repeats.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Way {
    /// From a broker, with times of their own.
    Timed,
    /// The same, but several values may come under one time.
    Changes,
    /// From a broker, with no times.
    Untimed,
    /// To a webhook with no times, under keys.
    Keyed,
    /// To a webhook. Each may be heard again under another time.
    Frames,
    /// As a field of a line with no timestamp, under keys.
    Lines,
}

pub const WAYS: [Way; 6] = [Way::Timed, Way::Changes, Way::Untimed, Way::Keyed, Way::Frames, Way::Lines];

impl Way {
    pub fn sensor(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    pub fn is_by_broker(self) -> bool {
        matches!(self, Way::Timed | Way::Changes | Way::Untimed)
    }

    /// Only a request has one.
    pub fn form(self) -> Form {
        if self == Way::Lines { Form::Lines(Precision::Ms) } else { Form::Webhook(self.sensor()) }
    }

    /// `count` is its frame's.
    pub fn text(self, value: i64, time: Time, count: usize) -> String {
        let name = self.sensor();
        match self {
            Way::Timed | Way::Changes => json!({"at": time, name: value}).to_string(),
            Way::Untimed | Way::Keyed => json!({name: value}).to_string(),
            Way::Frames => {
                json!({"at": time, "n": count, "port": 1, "bytes": value.to_string(), "object": {name: value}})
                    .to_string()
            }
            Way::Lines => format!("plc {name}={value}"),
        }
    }
}

/// Where each way's device is and who owns it, if it is in the fleet. Each version of the mappings adds its number in thousandths.
#[derive(Clone, Default)]
pub struct Placing {
    pub devices: [Option<(usize, usize)>; WAYS.len()],
    pub mappings: i64,
    /// The field `probe` is read as the timed device.
    pub reads_probe: bool,
    /// This depot is retired.
    pub closed: Option<usize>,
}

impl Placing {
    pub fn fleet(&self, mut base: Fleet) -> Fleet {
        let kind = base.sensor_labels.iter().position(|it| it == "kind").expect("a fleet has kinds");
        for (way, (depot, owner)) in WAYS.into_iter().zip(self.devices).filter_map(|(way, it)| Some((way, it?))) {
            let mut labels = base.sensors[0].labels.clone();
            labels[kind] = format!("owner{owner}");
            base.sensors.push(FleetSensor { name: way.sensor(), depot: format!("d{depot}"), labels });
        }
        if let Some(name) = self.closed.map(|depot| format!("d{depot}")) {
            base.depots.retain(|it| it.name != name);
            base.sensors.retain(|it| it.depot != name);
        }
        let values =
            |path| format!("values = [{{ path = '{path}', sensor = '{{key}}', offset = 0.{:03} }}]", self.mappings);
        let (plain, of_frames, of_lines) = (values("*"), values("object.*"), values("fields.*"));
        let probe = if self.reads_probe { "{ path = 'probe', sensor = 'timed' }, " } else { "" };
        let of_timed = plain.replacen('[', &format!("[{probe}"), 1);
        let codec = "codec = { port = 'port', bytes = 'bytes', decoded = 'object', count = 'n' }";
        base.mappings = format!(
            "timed = {{ topic = 'timed', time = 'at', {of_timed} }}
            changes = {{ topic = 'changes', time = 'at', time_may_repeat = true, {plain} }}
            untimed = {{ topic = 'untimed', {plain} }}
            keyed = {{ webhook = true, {plain} }}
            frames = {{ webhook = true, time = 'at', {codec}, {of_frames} }}
            lines = {{ measurement = 'plc', {of_lines} }}"
        );
        base
    }
}
