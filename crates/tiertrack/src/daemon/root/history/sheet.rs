//! Answers as CSV: one line for each aggregate of each row, with a column for every label that any of the queries is grouped by.

use std::collections::BTreeSet;

use tiertrack_protocol::answers::{Answer, Numbers};
use tiertrack_query::Query;

use crate::sheet;
use crate::utc::rfc3339;

const BEFORE: [&str; 2] = ["query", "window"];
#[rustfmt::skip]
const AFTER: [&str; 10] =
    ["aggregate", "value", "low", "high", "settled", "no_readings", "covered_to", "stale_sources", "partial_since", "lacks"];

pub struct Sheet {
    labels: BTreeSet<String>,
}

impl Sheet {
    pub fn new<'a>(shown: impl Iterator<Item = &'a Query>) -> Sheet {
        Sheet { labels: shown.flat_map(|query| query.columns.clone()).collect() }
    }

    pub fn write(&self, with_header: bool, answers: &[Answer]) -> Vec<u8> {
        let mut csv = csv::Writer::from_writer(Vec::new());
        let mut write = |fields: Vec<String>| {
            csv.write_record(fields.iter().map(|it| sheet::text(it).into_owned())).expect("memory can be written")
        };
        if with_header {
            let labels = sheet::headings(self.labels.iter().map(String::as_str), &[&BEFORE[..], &AFTER].concat());
            write(BEFORE.map(String::from).into_iter().chain(labels).chain(AFTER.map(String::from)).collect());
        }
        for (answer, row) in answers.iter().flat_map(|answer| answer.rows.iter().map(move |row| (answer, row))) {
            for (alias, Numbers { value, low, high }) in row.numbers(&answer.aliases) {
                let times = [row.window, row.covered_to, answer.partial_since(row)];
                let [window, covered_to, since] = times.map(|time| time.map(rfc3339).unwrap_or_default());
                let mut fields = vec![answer.query.clone(), window];
                fields.extend(self.labels.iter().map(|name| row.group.get(name).cloned().unwrap_or_default()));
                fields.push(alias.into());
                fields.extend([value, low, high].map(|number| number.map(|it| it.to_string()).unwrap_or_default()));
                let no_readings = row.no_readings.map(|it| it.to_string()).unwrap_or_default();
                fields.extend([row.settled.to_string(), no_readings, covered_to]);
                fields.extend([row.stale_sources.to_string(), since, row.lacks.join(" ")]);
                write(fields);
            }
        }
        csv.into_inner().expect("memory can be written")
    }
}
