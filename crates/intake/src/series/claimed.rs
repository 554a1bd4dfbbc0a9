//! The text of a claim. Lines and a device are no rivals, since a device's past may be uploaded as lines. So a claim has room for one of
//! each: a series' line, and after a line break the device's.

use crate::parse::DEVICE;

#[derive(Clone, Copy, Default)]
pub(super) struct Claimed<'a> {
    pub series: Option<&'a str>,
    pub device: Option<&'a str>,
}

impl<'a> Claimed<'a> {
    pub fn of(text: &'a str) -> Claimed<'a> {
        match text.split_once('\n') {
            _ if text.starts_with(DEVICE) => Claimed { series: None, device: Some(text) },
            Some((series, device)) => Claimed { series: Some(series), device: Some(device) },
            None => Claimed { series: Some(text), device: None },
        }
    }

    /// Its line of the same kind as this one.
    pub fn rival_of(self, line: &str) -> Option<&'a str> {
        if line.starts_with(DEVICE) { self.device } else { self.series }
    }

    /// Its text, with this line in the place of its rival.
    pub fn with(self, line: &str) -> String {
        let new = Claimed::of(line);
        Vec::from_iter([new.series.or(self.series), new.device.or(self.device)].into_iter().flatten()).join("\n")
    }
}
