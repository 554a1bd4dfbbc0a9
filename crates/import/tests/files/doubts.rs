//! An option is obeyed in every row, or the file is refused. So is one that may hide a second series, or whose form changes.
//! Beside each refusal stand the ordinary files that it must spare.

use tiertrack_import::Order;

use crate::{IN_UTC, TWO, open, read, refused};

const IN_C: &str = "sensor a; zone UTC; unit C";

/// A row for each of `rows`, a minute apart, with its time first.
fn table(headings: &str, rows: &[&str]) -> String {
    let line = |(minute, row)| format!("2026-02-13 10:{minute:02},{row}\n");
    format!("Time,{headings}\n") + &rows.iter().enumerate().map(line).collect::<String>()
}

#[track_caller]
fn values(file: impl AsRef<[u8]>, said: &str) -> String {
    Vec::from_iter(read(file, said).iter().map(|it| it.rsplit(' ').next().unwrap())).join(" ")
}

fn notes(file: &str, said: &str) -> String {
    open(file, said, Order::BySensor).unwrap().notes.join("\n")
}

#[test]
fn a_zone_that_is_given_is_held_against_the_stated_one_in_every_row() {
    let file = "\"Time, GMT -0600\",Temp (C)\n2026-03-08 01:30,4\n2026-03-08 03:30,5\n";
    refused(file, "sensor a; zone America/Chicago", &["line 3", "UTC-06", "--overrule"]);
    assert_eq!(read(file, "sensor a")[1], "a 03-08T09:30:00 5");
    assert_eq!(read(file, "sensor a; zone America/Chicago; overrule yes")[1], "a 03-08T08:30:00 5");
}

#[test]
fn a_name_beats_the_offset_beside_it_and_a_place_fixes_no_offset() {
    let file = |zone: &str| format!("Time zone: {zone}\nTime,Temp (C)\n2026-07-01 12:00,4\n");
    for zone in ["Europe/Berlin (UTC+01:00)", "+02:00 GMT", "CEST (UTC+02:00)"] {
        assert_eq!(read(file(zone), "sensor a"), ["a 07-01T10:00:00 4"], "{zone}");
    }
    refused(&file("Berlin (UTC+01:00)"), "sensor a", &["--zone"]);
    assert_eq!(read(file("Berlin (UTC+01:00)"), "sensor a; zone Europe/Berlin"), ["a 07-01T10:00:00 4"]);
}

#[test]
fn an_abbreviation_or_a_column_of_zones_holds_for_each_row() {
    let file = |heading: &str| format!("{heading},Temp (C)\n2026-07-13 10:00,4\n");
    for heading in ["Date-Time (MST)", "Time zone: MST\nTime"] {
        refused(&file(heading), "sensor a; zone America/Denver", &["MST", "--zone", "--overrule"]);
        for zone in ["America/Phoenix", "-07:00", "-07:00; overrule yes"] {
            assert_eq!(read(file(heading), &format!("sensor a; zone {zone}")), ["a 07-13T17:00:00 4"]);
        }
    }
    for heading in ["Time (MST/MDT)", "DATE TIME (LOCAL)", "Time (ISO)"] {
        assert_eq!(read(file(heading), "sensor a; zone America/Denver"), ["a 07-13T16:00:00 4"]);
    }
    refused(&table("Time zone,Temp (C)", &["Europe/Berlin,4"]), IN_UTC, &["Europe/Berlin", "--overrule"]);
    assert_eq!(read(table("Time zone,Temp (C)", &["+01:00,4"]), IN_UTC), ["a 02-13T09:00:00 4"]);
    assert_eq!(read(table("Zone,Temp (C)", &["COLD,4"]), IN_UTC), ["a 02-13T10:00:00 4"]);
}

#[test]
fn two_short_numbers_around_a_months_name_have_no_order() {
    let file = |dates: [&str; 2]| format!("Time,Temp (C)\n{} 12:00,4\n{} 13:00,5\n", dates[0], dates[1]);
    let (year_first, day_first) = (file(["26-Feb-13", "26-Feb-14"]), file(["13-Feb-26", "14-Feb-26"]));
    assert_eq!(read(&year_first, "sensor a; zone UTC; dates ymd"), read(&day_first, IN_UTC));
    refused(&year_first, IN_UTC, &["--dates dmy or --dates ymd"]);
    refused(&file(["13-Feb-26"; 2]), IN_UTC, &["--dates dmy or --dates ymd"]);
    assert_eq!(read(file(["13-Feb-26"; 2]).replace("Time", "DD-MMM-YY"), IN_UTC)[0], "a 02-13T12:00:00 4");
    refused(&day_first, "sensor a; zone UTC; dates mdy", &["line 2", "--dates"]);
}

#[test]
fn the_first_reading_fixes_how_dates_are_written() {
    for dates in [["08/31/26", "2009-01-26"], ["2009-01-26", "09/13/26"], ["08/31/26", "09/01/2026"]] {
        let file = format!("Time,Temp (C)\n{} 10:00,4\n{} 10:00,5\n", dates[0], dates[1]);
        refused(&file, IN_UTC, &["line 3", "line 2", "rewritten"]);
        refused(&file, "sensor a; zone UTC; dates mdy; overrule yes", &["line 3", "rewritten"]);
    }
    assert_eq!(read("Time,Temp (C)\n13 Feb 2026 10:00,4.5\n2026-02-13T10:05Z,-18\n", IN_UTC), TWO);
}

#[test]
fn dates_at_midnight_take_the_times_beside_them() {
    let file = "Date,Time,Temp (C)\n2026-02-13 00:00:00,10:00,4.5\n2026-02-13T00:00:00.000,10:05,-18\n";
    assert_eq!(read(file, IN_UTC), TWO);
    let other = file.replace("Time", "Checked");
    refused(&other, IN_UTC, &["--time"]);
    assert_eq!(read(&other, "sensor a; zone UTC; time Checked"), TWO);
    let daily = "Date,Time in alarm,Temp (C)\n2026-02-13 00:00,01:30,4\n";
    assert_eq!(read(daily, "sensor a; zone UTC; time Date"), ["a 02-13T00:00:00 4"]);
}

#[test]
fn a_name_exempts_no_column_from_the_unit() {
    for name in ["Freezer RH", "Battery room"] {
        let file = table(name, &["-0.4"]);
        refused(&file, "column 2=a; zone UTC; unit F", &[name, "--overrule"]);
        refused(&format!("All in °F\n{file}"), "column 2=a; zone UTC", &[name, "--unit"]);
        assert_eq!(values(&file, "column 2=a; zone UTC; unit F; overrule yes"), "-18");
    }
    assert_eq!(values(table("Temp (°F),Fridge humidity", &["41,50"]), "column 2=a; column 3=b; zone UTC"), "5 50");
    assert_eq!(values(table("Air (hPa)", &["990"]), "column 2=a; zone UTC; unit F; overrule yes"), "990");
}

#[test]
fn the_second_byte_of_a_japanese_character_is_no_unit() {
    // "Firmware" and "café", in Shift JIS.
    let words: [&[u8]; 2] = [b"\x83\x74\x83\x40\x81\x5b\x83\x80\x83\x45\x83\x46\x83\x41", b"\x83\x4a\x83\x74\x83\x46"];
    for word in words {
        let above = [word, b",1.04\nTime,\x89\xb7\x93\x78(\x81\x8e)\n2026-02-13 10:00,4\n"].concat();
        for file in [above, [b"Time,", word, b"\n2026-02-13 10:00,4\n"].concat()] {
            assert!(open(&file, IN_UTC, Order::BySensor).err().unwrap().to_string().contains("--unit"));
            assert_eq!(values(&file, IN_C), "4");
        }
    }
    assert_eq!(values(b"Temperature = \xb0F\nTime,Temperature\n2026-02-13 10:00,41\n", IN_UTC), "5");
    assert_eq!(values(b"Time,\"Temp, \xb0F (S/N: 1)\"\n2026-02-13 10:00,41\n", IN_UTC), "5");
}

#[test]
fn numbers_that_nothing_explains_may_be_the_sensors() {
    for name in ["Dewar 1 temp (°C)", "Rostock (°C)", "Target store (°C)", "Battery room", "Probe", "Ch 2", "Value"]
    {
        for cell in ["-190", "4"] {
            let row = format!("{cell},21");
            refused(&table(&format!("{name},Room temp (°C)"), &[&row, &row]), IN_C, &["--column"]);
        }
    }
    let late = table("Probe temp,Room temp", &[",21"]) + &"2026-02-13 11:00,,21\n".repeat(10_000);
    refused(&(late + "2026-02-13 12:00,4,21\n"), IN_C, &["line 10003", "--column"]);
}

#[test]
fn a_column_that_shows_what_it_is_needs_no_option() {
    for (heading, cells) in [
        ("Dew Point (°C)", ["1.5", "1.6", "1.4"]),
        ("Fridge alarm high", ["8", "8", "8"]),
        ("Humidité relative", ["50", "51", "50"]),
        ("Air (kPa)", ["99.1", "99.3", "99.2"]),
        ("Dairy 2", ["1", "2", "3"]),
        ("Raw", ["20481", "20483", "20470"]),
        ("Heater", ["0", "1", "1"]),
        ("field2(Humidity)", ["50", "51", "50"]),
        ("Action taken", ["None", "Reset", "None"]),
        ("entry_id", ["7", "9", "12"]),
        ("MessageGUID", ["a1f", "07c", "e52"]),
        ("Channel", ["2", "2", "2"]),
        ("Gateway ID", ["901", "902", "901"]),
        ("Status", ["Fine", "Warm", "Fine"]),
        ("Checked by", ["AB", "CD", "AB"]),
        ("Tür", ["open", "closed", "open"]),
        ("Air", ["1013 hPa", "1012 hPa", "1013 hPa"]),
        ("Ereignis", ["Start", "", ""]),
        ("Received", ["2026-02-13 11:00", "2026-02-13 11:01", "2026-02-13 11:02"]),
    ] {
        let rows = [0, 1, 2].map(|at| format!("{at}.5,{}", cells[at]));
        let file = table(&format!("Temp (C),{heading}"), &rows.each_ref().map(String::as_str));
        assert_eq!(values(file, IN_UTC), "0.5 1.5 2.5", "{heading}");
    }
    assert_eq!(values(table("Fridge", &["1", "2", "3"]), IN_C), "1 2 3");
    let unheaded = table("", &["4,2201,0", "5,2200,1", "6,2201,0", "7,2200,1"]).replace("Time,\n", "");
    assert_eq!(values(unheaded, "column 2=a; zone UTC; unit C"), "4 5 6 7");
}

#[test]
fn a_column_that_changes_may_tell_two_series_apart() {
    for (heading, [one, other]) in [
        ("channel", ["1", "2"]),
        ("id", ["57", "203"]),
        ("Series", ["fridge", "freezer"]),
        ("key", ["temperature", "humidity"]),
        ("Gerät", ["10001", "10002"]),
        ("Shelf", ["0", "1"]),
    ] {
        let (first, second) = (format!("{one},4.7"), format!("{other},-18.2"));
        let file = table(&format!("{heading},Temp (C)"), &[&first, &second, &first, &second]);
        for said in [IN_UTC, "column Temp=a; zone UTC"] {
            refused(&file, said, &["line 3", "two series", "--rows"]);
        }
        assert_eq!(values(&file, &format!("rows {one}=a; zone UTC")), "4.7 4.7");
    }
    let trip = table("Town,Temp (C)", &["Ulm,4", "Linz,5"]);
    assert!(notes(&trip, "sensor a; zone UTC; overrule yes").contains("Overruled on line 3: \"Ulm\" and \"Linz\""));
    refused(&table("Value,Unit", &["4,°C", "55,%"]), IN_UTC, &["line 3", "two series"]);
    let logger = |serial: &str, row| format!("Serial: {serial}\nTime,Temp (C)\n2026-02-13 {row}\n");
    assert_eq!(read(logger("A1", "10:00,4.5") + &logger("A1", "10:05,-18"), IN_UTC), TWO);
    refused(&(logger("A1", "10:00,4.5") + &logger("B2", "10:05,-18")), IN_UTC, &["line 4", "another logger"]);
}

#[test]
fn a_text_of_rows_is_no_measurement_and_keeps_to_one_column() {
    let file = table("id,channel,temp_C,humidity", &["57,1,4.7,80", "1,2,-18.2,57", "57,1,4.8,80", "1,2,57,60"]);
    assert_eq!(values(&file, "rows 57=a; zone UTC"), "4.7 4.8");
    refused(&file, "rows 1=a; zone UTC", &["line 3", "HEADING=TEXT"]);
    assert_eq!(values(&file, "rows channel=1=a; zone UTC"), "4.7 4.8");
}

#[test]
fn rows_choose_their_own_column() {
    let thermostat = "climate.room,cool,2026-02-13T09:00:00Z,9.5,cooling,4\n";
    for count in [1, 10_000] {
        let file = format!(
            "entity_id,state,last_changed,current_temperature,hvac_action,temperature\n{}\
             sensor.fridge,4.5,2026-02-13T10:00:00Z\nsensor.fridge,-18,2026-02-13T10:05:00Z\n",
            thermostat.repeat(count)
        );
        assert_eq!(read(&file, "rows sensor.fridge=a; unit C"), TWO);
        refused(&file, "rows climate.room=a; unit C", &["current_temperature", "--rows TEXT,HEADING"]);
        assert_eq!(values(&file, "rows climate.room,current_temperature=a; unit C"), "9.5");
    }
    assert_eq!(values(table("device,temp (C),state", &["x,4.5,1", "y,9,0"]), "rows x=a; zone UTC"), "4.5");
}

#[test]
fn a_row_with_a_cell_too_few_or_too_many_is_refused() {
    let weather = |row| table("Temp (C),Humidity,Pressure", &["-18.5,55,993", "-18.5,55,993", row]);
    refused(&weather("993"), IN_UTC, &["line 4", "lacks a cell", "--overrule"]);
    refused(weather("-1").trim_end(), IN_UTC, &["line 4", "lacks a cell"]);
    assert_eq!(values(weather("-18.5,,"), IN_UTC), "-18.5 -18.5 -18.5");
    for rows in [["8", "8,9"], ["8,9", "8"], ["8,0", "8,9"]] {
        refused(&table("Temp (C),Comment", &rows), "column Temp=a; zone UTC", &["decimal comma"]);
    }
    assert_eq!(values(table("Temp (C),RH,Serial", &["4,50,900042", "5,51"]), IN_UTC), "4 5");
    let cut = table("Temp (C)", &["-18.5", "-18.0", "-18.5", "-1"]);
    refused(cut.trim_end(), IN_UTC, &["line 5", "cut off"]);
    assert_eq!(values(&cut, IN_UTC), "-18.5 -18 -18.5 -1");
}

#[test]
fn a_value_below_absolute_zero_is_no_reading() {
    for (unit, good, code) in [("C", "5", "-275"), ("F", "41", "-888.88")] {
        let file = table(&format!("Temp (°{unit})"), &[good, code, good]);
        assert_eq!(values(&file, IN_UTC), "5 5");
        assert!(notes(&file, IN_UTC).contains("Values below absolute zero were passed over: 1, from line 3."));
    }
    let other = table("Flow", &["-500"]);
    refused(&other, "column 2=a; zone UTC; unit C", &["line 2", "--overrule"]);
    assert_eq!(values(&other, "column 2=a; zone UTC; unit C; overrule yes"), "-500");
}

#[test]
fn the_notes_name_each_choice() {
    assert_eq!(
        notes("When;RH (%);Temp (°F)\n13.02.2026 10:00;50;41", "sensor a; zone Europe/Berlin"),
        "Line 2 has no end, so check that the file was not cut off.\n\
         \"a\" is from the column 3 \"Temp (°F)\", in °F.\n\
         Columns of numbers that are left out: 2 \"RH (%)\".\n\
         Times are from the column 1 \"When\", in Europe/Berlin, with dates as dmy."
    );
}

#[test]
fn a_summary_or_a_short_row_of_units_may_stand_above_the_rows() {
    let summary = "##\tChart\tvan\t\n#D\tData:\t2\t13.02.2026 10:00\t13.02.2026 10:05\n\
                   1\t13.02.2026 10:00\t4,5\n2\t13.02.2026 10:05\t-18\n";
    assert_eq!(read(summary, "column 3=a; zone UTC; unit C"), TWO);
    let headings = "Time,Temperature,Dew Point,Data Type,Notes\nyyyy-MM-dd hh:mm a,°F,°F\n";
    let units = format!("{headings}2026-02-13 10:00 AM,40.1,3,point\n2026-02-13 10:05 AM,-0.4,3,point\n");
    assert_eq!(read(&units, "column Temperature=a; zone UTC"), TWO);
    assert_eq!(read(&units, IN_UTC), TWO);
}

#[test]
fn a_time_that_cannot_be_read_is_quoted_and_never_passed_over() {
    refused("Time,Temp (C)\n2026-02-13 03:00 odp.,4\n", IN_UTC, &["line 2", "2026-02-13 03:00 odp."]);
    refused("Time;Temp (C)\nSep 30 2026 10:00;4\nOkt 1 2026 10:00;5\n", IN_UTC, &["line 3", "Okt 1"]);
    refused("Time;Temp (C)\nMär 31 2026 10:00;4\nApr 1 2026 10:00;5\n", IN_UTC, &["line 2", "Mär 31"]);
}

#[test]
fn a_column_of_units_is_only_its_own_values() {
    for other in ["1003,hPa", "55.5,%"] {
        let row = format!("39.2,{other}");
        let rows = [&*row; 2];
        assert_eq!(values(table("Temperature,Other,Unit", &rows), "sensor a; zone UTC; unit F"), "4 4");
        assert_eq!(values(table("Temp (°F),Other,Unit", &rows), "sensor a; zone UTC"), "4 4");
    }
    let wide = table("Value,Unit,Value,Unit", &["55.5,%RH,39.2,DEGREE F"; 2]);
    assert_eq!(values(wide, "column 2=a; column 4=b; zone UTC"), "55.5 55.5 4 4");
}

#[test]
fn two_measurements_of_one_named_sensor_may_be_two_series() {
    let file = table("sensor,measurement,value", &["a,temperature,4.1", "a,humidity,55"]);
    refused(&file, "zone UTC", &["two series", "--overrule"]);
    assert_eq!(values(table("sensor,depot,value", &["a,d1,4.1", "a,d2,4.2"]), "zone UTC"), "4.1 4.2");
}
