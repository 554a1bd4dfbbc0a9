//! Judges the runs that only a lack of readings could confirm. A running rule counts that silence from when they were logged, which for
//! a logger's upload is long after their own times.

use std::collections::BTreeMap;

use futures_util::TryStreamExt;
use tiertrack_archive::{Archive, Row, Wanted};
use tiertrack_query::{Millis, SilentRun, Time};

use crate::{Excursion, Result};

/// Runs that start within one such span are looked up together.
const DAY: Millis = 86_400_000;

pub async fn confirmed_by_silence(archive: &Archive, runs: Vec<(Excursion, SilentRun)>) -> Result<Vec<Excursion>> {
    let (mut by_day, mut confirmed) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    runs.into_iter().for_each(|it| by_day.entry(it.0.run.start / DAY).or_default().push(it));
    for runs in by_day.into_values() {
        let times = || runs.iter().flat_map(|(_, run)| run.times());
        let period = times().fold(Time::MAX, Time::min)..times().fold(0, Time::max) + 1;
        let sensors = runs.iter().map(|(it, _)| it.sensor.to_string());
        let selection = archive.select(Wanted::Sensors(sensors.collect()), period).await?;
        for (excursion, run) in runs {
            let rows: Vec<Row> = selection.rows(&excursion.sensor).try_concat().await?;
            let logged_at =
                |time| rows.iter().find(|it| it.point.time == time).and_then(|it| it.logged_at).unwrap_or(time);
            confirmed.extend(run.is_confirmed(run.times().map(logged_at)).then_some(excursion));
        }
    }
    Ok(confirmed)
}
