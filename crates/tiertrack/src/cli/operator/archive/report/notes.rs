//! Whose the notes of an excursion are, if it reaches beyond a report's period. The report's own readings cannot show that.

use std::collections::BTreeMap;
use std::pin::pin;

use futures_util::TryStreamExt;
use serde::Deserialize;
use tiertrack_archive::{Ranges, Wanted};
use tiertrack_query::{Millis, Time};

use super::eras::Life;
use super::excursions::Excursion;
use super::section::Sources;
use super::subject::Sensor;
use crate::cli::operator::escape;
use crate::client::Client;

#[derive(Deserialize)]
struct Listed {
    labels: BTreeMap<String, String>,
}

impl Sources<'_> {
    /// Whether both the fleet's history and the readings show all of it to be under the report's labels, with the reading that ended it.
    /// `wait` is how long a reading stands.
    pub async fn is_all_ours(
        &self,
        root: &Client,
        life: &Life,
        excursion: &Excursion,
        wait: Millis,
    ) -> anyhow::Result<bool> {
        let (name, start) = (&life.guises[0].name, excursion.start);
        let end = excursion.end.map_or(Time::MAX, |end| end + 1);
        if life.had_other_labels(self.subject, start..end) {
            return Ok(false);
        }
        // A depot may hear of a relabel late, and a logger may upload after one.
        let read_to = excursion.end.unwrap_or(self.made_at.max(self.period.end)) + 1;
        let wanted = Wanted::Sensors([name.clone()].into());
        let selection = self.asker.archive.select(wanted, (start - wait).max(0)..read_to).await?;
        let (mut rows, mut began_as_ours) = (pin!(selection.rows(name)), false);
        while let Some(rows) = rows.try_next().await? {
            for row in rows {
                let is_ours = life.has_labels_at(self.subject, &row);
                if row.point.time >= start && !is_ours {
                    return Ok(false);
                }
                began_as_ours = if row.point.time <= start { is_ours } else { began_as_ours };
            }
        }
        let doubts = selection.doubts(name);
        let unread = Ranges::of(start, end).within(&doubts.missing.union(&doubts.lost));
        let reach = selection.date_of_reach(name, &doubts);
        if !began_as_ours || unread.is_empty() && end <= reach {
            return Ok(began_as_ours);
        }
        // What the archive lacks may be a later owner's, and it may have yet to hear of that owner.
        // Nor can the root tell of one who had it only for a while, and wrote a note then.
        let has_later_note = excursion.acknowledgements.iter().any(|it| it.at > reach);
        if has_later_note || life.had_other_labels(self.subject, start..Time::MAX) {
            return Ok(false);
        }
        let mut reply = tokio::task::block_in_place(|| root.get(&format!("/api/v1/sensors?sensor={}", escape(name))))?;
        let listed = serde_json::from_value::<Vec<Listed>>(reply["sensors"].take())?.pop();
        Ok(listed.is_some_and(|Listed { labels }| {
            self.subject.has_labels(&Sensor { name: name.clone(), labels, ..Sensor::default() })
        }))
    }
}
