//! What another program makes of an export.

use std::process::Command;

use tiertrack_ask::export_parquet;

use crate::history::{END, HOUR, History, START, history};

#[tokio::test]
async fn an_export_has_each_reading_once_in_its_days_folder_with_duckdb() {
    let History { scanner, db, folder: _archive } = history(&mut fastrand::Rng::with_seed(3)).await;
    let (out, from) = (tempfile::tempdir().unwrap(), START + 30 * HOUR);
    for _ in 0..2 {
        assert_eq!(export_parquet(&scanner, out.path(), from..END, drop).await.unwrap().days, 13);
    }
    let sql = "SELECT concat_ws('|', filename[:10], sensor, depot, epoch_ms(time), value, kind, max_c, label_Time)
               FROM read_parquet('*/*.parquet', filename = true) WHERE sensor >= 's1' ORDER BY sensor, time";
    let read = Command::new("duckdb").args(["-list", "-noheader", "-c", sql]).current_dir(&out).output().unwrap();
    let truth =
        "SELECT group_concat(concat_ws('|', date(at / 1000, 'unixepoch'), sensor, depot, at, value, kind, max_c,
                                               'zone ' || substr(depot, 2)), char(10) ORDER BY sensor, at)
                 FROM log WHERE at >= ? AND at < ? AND sensor >= 's1'";
    let truth: String = db.query_row(truth, [from, END], |row| row.get(0)).unwrap();
    assert_eq!(String::from_utf8_lossy(&read.stdout).trim_end(), truth, "{}", String::from_utf8_lossy(&read.stderr));
}
