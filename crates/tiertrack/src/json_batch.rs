//! A file's readings as a body for `POST /api/v1/readings`.

use std::io::Write;

use tiertrack_import::{Reading, Summary};
use tiertrack_intake::parse::Thousandths;

/// Values are written as decimals, and never pass through floating point.
pub fn of(sensors: &[Summary], readings: &[Reading]) -> Vec<u8> {
    let mut body = b"[".to_vec();
    for (place, Reading { sensor, time, value, .. }) in readings.iter().enumerate() {
        body.extend(if place == 0 { &b"{\"sensor\":"[..] } else { b",{\"sensor\":" });
        serde_json::to_writer(&mut body, &sensors[*sensor as usize].sensor).expect("it is text");
        write!(body, ",\"time\":{time},\"value\":{}}}", Thousandths(*value)).expect("it goes to memory");
    }
    body.push(b']');
    body
}
