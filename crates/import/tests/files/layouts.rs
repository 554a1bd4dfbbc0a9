//! Tables, times, values and units in their many forms.

use std::fmt::Write;
use std::io::Cursor;

use tiertrack_import::{Error, Import, Options, Order};

use crate::{IN_UTC, TWO, open, read, refused};

#[test]
fn the_table_is_found_in_any_layout() {
    for file in [
        "Time,Temp (C)\n2026-02-13 10:00,4.5\n2026-02-13 10:05,-18",
        "sep=;\rDatum;Uhrzeit;Temperatur [°C];Feuchte [%rF]\r13.02.2026;10:00;4,5;50\r13.02.2026;10:05;−18;51\r;;;\r",
        "Trip: \"north\nAll in degrees Celsius\nStart,2026-02-13 10:00\n\nNo,Date,Time,Value\n1,2026/02/13,10:00:00, 4.5\n2,2026/02/13,10:05:00,-18\nMean,,,-6.75\n",
        "\"Time\", \"RH, %\", \"Temp, °F\", \"Dew point, °F\"\n2/13/2026 10:00 AM, 50, 40.1, 3\n2/13/2026 10:05 AM, 50, -0.4, 3\n",
        "Time|ch1|ch2\n|lx|°C\n\n13 Feb 2026 10:00|7|4.5\n13 Feb 2026 10:05|8|-18\n",
        "Temp unit: C\nMarks:\n\tNumber\tT\tTime\n\t1\t7.5\t2026-02-13 10:01\nData:\n\tTime\tT\tOut\n\t2026-02-13 09:55\t--.-\tx\n\t2026-02-13 10:00\t+4.5\n\t2026-02-13 10:05\t-18\tx\nKey: 12\n",
        "2026-02-13T10:05:00Z,-18°C\n2026-02-13T11:00:00+01:00,4.5 °C\n",
        "note,Time,Temp °C\n\"two\nlines\",2026-02-13 10:00,4.5\n,2026-02-13 10:05,-1.8e1\n,2026-02-13 10:05,-18\n",
        "Time zone,UTC\nMätt;Värde (°C)\n2026-02-13 10:00;4,5\n2026-02-13 10:05;-18\n",
        "serial,timestamp,temp_c\n1700000001,1770976800,4.5\n1700000001,1770977100.0,-18\n",
        ",Time,1,2\nS/N,,000123,000123\nProperty,,Temperature °C,Humidity\n1,2026-02-13 10:00,4.5,50\n2,2026-02-13 10:05,-18,51\n",
        "Time,Temp (K)\n2026-02-13 10:00,277.65\n\nTEMP (K),TIME\n255.15,2026-02-13 10:05\n",
        "Date,Time,AM/PM,Temp (C),Elapsed\n2026-02-13,10:00,AM,4.5,00:00\n2026-02-13,10:05,AM,-18,00:05\n",
    ] {
        assert_eq!(read(file, IN_UTC), TWO, "{file}");
    }
}

#[test]
fn the_encoding_does_not_matter() {
    let file = "Time\tTemp (°F)\r\n2026-02-13 10:00\t40.1\r\n2026-02-13 10:05\t-0.4\r\n";
    let windows = Vec::from_iter(file.chars().map(|it| it as u8));
    let wide = Vec::from_iter(format!("\u{feff}{file}").encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [windows, wide, format!("\u{feff}{file}").into()] {
        assert_eq!(read(&bytes, IN_UTC), TWO);
        assert_eq!(read(&bytes, "column temp (°F)=a; zone UTC"), TWO);
    }
}

#[test]
fn each_way_to_write_a_time_reads_the_same() {
    for time in [
        "2026-02-13T00:05:00.0009Z",
        "13/02/2026 12:05 a.m.",
        "Fri, 13 Feb 2026 01:05:00 +0100",
        "February 13, 2026 12:05:00 AM",
        "00:05:00 13.02.2026",
        "13-Feb-2026 0:05",
        "13.2.2026 00.05.00",
        "20260213T000500Z",
        "20260213000500",
        "2026年2月13日 00:05",
        "2026-02-12 7:05 PM GMT-5",
        "2026-02-13T05:35+05:30[Asia/Kolkata]",
        "1770941100000",
        "1770941100000999999",
    ] {
        assert_eq!(read(format!("Time;Temp (C)\n{time};4\n"), IN_UTC), ["a 02-13T00:05:00 4"], "{time}");
    }
    assert_eq!(read("Time;Temp (C)\n2026-02-13 24:00;4\n", IN_UTC), ["a 02-14T00:00:00 4"]);
}

#[test]
fn a_value_is_rounded_once_with_ties_away_from_zero() {
    for (cell, value) in [
        ("1.0005", "1.001"),
        ("-0.0125", "-0.013"),
        ("4.00049999999999997", "4"),
        ("32.0009 F", "0.001"),
        ("4,402", "4.402"),
    ] {
        assert_eq!(
            read(format!("Time;Temp (C)\n1770976800;{cell}\n"), "sensor a"),
            [format!("a 02-13T10:00:00 {value}")]
        );
    }
    for cell in ["about 4", ">70", "4.5-", "1e30", "1.234,5", "４", &"9".repeat(60)] {
        refused(&format!("Time;Temp (C)\n1770976800;4\n1770976900;{cell}\n"), "sensor a", &["line 3"]);
    }
    refused("sensor,time,value\na,1770976800,\"1,234\"\n", "", &["line 2", "thousands"]);
}

#[test]
fn the_order_of_dates_is_settled_by_any_row_or_asked_for() {
    let file = |last| format!("Time,Temp (C)\n{}{last} 10:00,5\n", "03/02/2026 10:00,4\n".repeat(20_000));
    assert_eq!(read(file("13/02/2026"), IN_UTC)[0], "a 02-03T10:00:00 4");
    assert_eq!(read(file("03/13/2026"), IN_UTC)[0], "a 03-02T10:00:00 4");
    assert_eq!(read(file("04/02/2026").replace("Time", "Time (dd/MM/yyyy hh:mm)"), IN_UTC)[0], "a 02-03T10:00:00 4");
    refused(&file("04/02/2026"), IN_UTC, &["line 2", "--dates dmy or --dates mdy"]);
    refused(&file("13/02/2026"), "sensor a; zone UTC; dates mdy", &["line 20002", "--dates"]);
    refused("Time,Temp (C)\n2026-02-01 10:00,4\n03/02/2026 10:00,4\n", IN_UTC, &["line 3", "--dates"]);
    refused("Time,Temp (C)\n13/02/26 10:00,4\n", IN_UTC, &["--dates dmy or --dates ymd"]);
    refused("Time,Temp (C)\n13/02/2026 10:00,4\n02/14/2026 10:00,4\n", IN_UTC, &["line 3", "--dates"]);
}

#[test]
fn a_zone_is_stated_or_given_and_never_guessed() {
    let file = |above: &str, heading: &str| format!("{above}\n{heading};Temp (C)\n2026-07-01 12:00;4\n");
    for (above, heading) in
        [("Time zone;UTC+02:00", "Time"), ("", "Date Time, GMT+2"), ("Timezone: Europe/Berlin", "Time")]
    {
        assert_eq!(read(file(above, heading), "sensor a"), ["a 07-01T10:00:00 4"]);
        assert_eq!(read(file(above, heading), "sensor a; zone Europe/Paris"), ["a 07-01T10:00:00 4"]);
        refused(&file(above, heading), IN_UTC, &["--zone", "--overrule"]);
        assert_eq!(read(file(above, heading), "sensor a; zone UTC; overrule yes"), ["a 07-01T12:00:00 4"]);
    }
    for above in
        ["Zone: 0.00", "Created 2026-07-02 09:00 UTC", "Time zone: (UTC+01:00) Berlin", "Time zone: UTC+1\nDST: on"]
    {
        refused(&file(above, "Time"), "sensor a", &["--zone"]);
    }
    let abbreviated = "Time,Temp (C)\n2026-11-01 01:30 CST,4\n";
    assert_eq!(read(abbreviated, "sensor a; zone America/Chicago"), ["a 11-01T07:30:00 4"]);
    refused(abbreviated, "sensor a; zone Europe/London", &["--zone"]);
}

#[test]
fn the_hour_that_comes_twice_goes_by_the_order_of_the_rows() {
    const LONDON: &str = "sensor a; zone Europe/London";
    let file =
        |rows: &[&str]| rows.iter().fold("Time,Temp (C)\n".to_owned(), |file, row| file + "2026-10-25 " + row + "\n");
    let mut rows = ["00:30,1", "01:00,2", "01:30,", "01:00,4", "01:30,5", "02:00,6"];
    let truth =
        ["a 10-24T23:30:00 1", "a 10-25T00:00:00 2", "a 10-25T01:00:00 4", "a 10-25T01:30:00 5", "a 10-25T02:00:00 6"];
    assert_eq!(read(file(&rows), LONDON), truth);
    rows.reverse();
    assert_eq!(read(file(&rows), LONDON), truth);
    assert_eq!(read(file(&["00:00,4", "01:00,4", "01:00,4"]), LONDON)[2], "a 10-25T01:00:00 4");
    for rows in [&["00:30,1", "01:30,2", "02:30,3"][..], &["00:30,1", "01:00,2", "01:00,3", "01:30,4", "01:30,5"]] {
        refused(&file(rows), LONDON, &["line 3", "--repeated-hour", "--zone"]);
    }
    assert_eq!(read(file(&["01:30,2"]), &format!("{LONDON}; repeated-hour second")), ["a 10-25T01:30:00 2"]);
    refused("Time,Temp (C)\n2026-03-29 01:30,4\n", LONDON, &["line 2", "skipped", "--zone"]);
}

#[test]
fn a_unit_is_stated_or_given_and_only_temperatures_are_converted() {
    let file = "Time,Fridge F,Humidity\n1770976800,41,50\n";
    refused(file, "sensor a", &["line 2", "--unit"]);
    let (both, with_percent) = ("column 2=a; column Hum=b; unit F", file.replace("Humidity", "Humidity (%)"));
    assert_eq!(read(with_percent, both), ["a 02-13T10:00:00 5", "b 02-13T10:00:00 50"]);
    refused(file, both, &["Humidity", "--overrule", "--unit C"]);
    refused("Time,K\u{fffd}k\n1770976800,280\n", "sensor a", &["--unit"]);
    refused("Time,T1 (K)\n1770976800,4\n", "sensor a", &["--unit"]);
    refused("Time,Value,Unit\n1770976800,4,A\n1770976900,4,F\n", "rows F=a", &["--unit"]);
    refused("Limits 2°C (35.6°F)\nTime,Temp\n1770976800,41\n", "sensor a", &["--unit"]);
    refused("Time,Temp (°F)\n1770976800,41\n", "sensor a; unit C", &["--overrule"]);
    assert_eq!(read("Time,Value,Unit\n1770976800,40.1,°F\n1770977100,-18,C\n", "sensor a"), TWO);
}

#[test]
fn two_series_are_never_one_sensor() {
    refused("Time,Temp (C),Temp (C)\n1770976800,4,5\n", "sensor a", &["--column"]);
    refused("Time,Temp (C),Temp (C)\n1770976800,4,5\n", "column Temp=a", &["its number"]);
    refused("Time,Temp (C),Count\n1770976800,,5\n", "sensor a", &["--column"]);
    refused("Time,Temp (C)\n1770976800,4\n1770976800,5\n", "sensor a", &["line 3", "line 2"]);
    let long = "name,tags,time,value\ncold,\"site=n,at=x\",1770976800,4.5\ncold,\"site=n,at=y\",1770976900,9\nname,tags,host,time,value\ncold,\"site=n,at=x\",h,1770977100,-18\n";
    assert_eq!(read(long, "rows cold,x=a; unit C"), TWO);
    refused(long, "sensor a; unit C", &["line 3", "--rows"]);
    refused(long, "rows n=a; unit C", &["line 3", "--rows"]);
    refused(long, "rows x=a; rows at=x=b; unit C", &["line 2", "two sensors"]);
    refused(long, "rows z=a; unit C", &["--rows \"z\""]);
    refused(long, "", &["--sensor", "--column", "--rows"]);
}

#[test]
fn the_time_is_the_column_that_varies_or_else_is_asked_for() {
    let file = "_start,_time,_value\n2026-02-13T00:00:00Z,2026-02-13T10:00:00Z,4.5\n2026-02-13T00:00:00Z,2026-02-13T10:05:00Z,-18\n";
    assert_eq!(read(file, "sensor a; unit C"), TWO);
    let file =
        "Received,Measured,Temp (C)\n2026-02-13 11:00,2026-02-13 10:00,4.5\n2026-02-13 12:00,2026-02-13 10:05,-18\n";
    refused(file, IN_UTC, &["--time"]);
    assert_eq!(read(file, "sensor a; zone UTC; time Meas"), TWO);
    assert_eq!(
        read("logged_at,sensor,time,value\n1780000000000,a,1770976800000,4.5\n1780000000001,a,1770977100000,-18\n", ""),
        TWO
    );
}

#[test]
fn nothing_that_may_be_a_reading_is_dropped_in_silence() {
    let file = |middle| format!("Time,Note,Temp (C)\n2026-02-13 10:00,,4.5\n{middle}\n2026-02-13 10:05,,-18\n");
    for middle in [
        "2026-02-30 10:00,,4",
        "2026-02-13,,4",
        "#####,,4",
        ",,4",
        "2026-02-13 10:01,,4,5",
        "2026-02-13 10:01,\"door,4",
        "Time,Note,Temp (F)",
        "1999-01-01 10:00,,4",
    ] {
        refused(&file(middle), IN_UTC, &["line 3"]);
    }
    refused("Time,Temp (C)\n#####,4\n2026-02-13 10:05,5\n", IN_UTC, &["line 2"]);
    refused(
        "Zone: UTC\nTime,Temp (C)\n2026-02-13 10:00,4\nZone: UTC+1\nTime,Temp (C)\n2026-02-13 12:00,5\n",
        "sensor a",
        &["line 4"],
    );
    let import =
        open(file("2026-02-13 10:01,,n/a") + "\nAlarm time,Minutes\n2026-02-13 10:05,7\n", IN_UTC, Order::BySensor)
            .unwrap();
    assert_eq!(import.count(), 2);
    assert!(
        import.notes[0].ends_with("1, from line 3.") && import.notes[1].ends_with("1, from line 7."),
        "{:?}",
        import.notes
    );
}

#[test]
fn what_has_no_table_is_refused_by_its_cause() {
    refused("Date,Min,Max\n2026-02-13,2.5,7\n", IN_UTC, &["daily summary"]);
    refused("Time,Temp (C)\n46066.41667,4\n", IN_UTC, &["day numbers"]);
    refused("PK\x03\x04\0\0", IN_UTC, &["CSV"]);
    refused(&"x".repeat(2 << 20), IN_UTC, &["line 1", "1 MiB"]);
    refused("", IN_UTC, &["no table"]);
}

#[test]
fn more_readings_than_memory_holds_come_out_newest_first_and_once() {
    const COUNT: i64 = 600_000;
    let mut file = "sensor,time,value\n".to_owned();
    // 7,919 is prime, so this visits every second twice, far apart.
    for second in (0..2 * COUNT).map(|it| it * 7919 % COUNT) {
        writeln!(file, "s{},{},{second}", second % 3, 1_770_000_000 + second).unwrap();
    }
    let import = open(&file, "", Order::NewestFirst).unwrap();
    let found = import.readings().map(Result::unwrap).map(|it| (it.time / 1000 - 1_770_000_000, it.value / 1000));
    assert!(found.eq((0..COUNT).rev().map(|it| (it, it))));
    let first = &import.sensors[0];
    assert_eq!((&*first.sensor, first.count, first.least, first.greatest), ("s0", 200_000, 0, 599_997_000));
    assert!(matches!(Import::read(Cursor::new(file), &Options::default(), Order::BySensor, 9), Err(Error::TooMany(9))));
}

#[test]
fn no_cut_or_changed_byte_makes_it_panic() {
    let file =
        "Zone: UTC+1\n\"No\",Date,Time,\"Temp, °F\"\n1,13/02/26,10:00 PM,4.5e1\n2,13 Feb 2026,10:05,−3 ℃\n".as_bytes();
    let mut read = 0;
    for at in 0..file.len() {
        for byte in b"\",;\n:9 \xb0\0[(" {
            let changed = [&file[..at], &[*byte], &file[at + 1..]].concat();
            read += [&changed, &file[..at], &changed[at..]]
                .iter()
                .filter(|it| open(it, "sensor a; dates dmy", Order::BySensor).is_ok())
                .count();
        }
    }
    assert!(read > 100, "most must get as far as the rows: {read}");
}
