//! Each [`Remnant`] is a file of one frame, and has a copy. A reading is stored as its distance from the one before.

use std::io;

use tiertrack_query::{Logged, Remnant, SensorNo};

use crate::{Damage, Disk, folder};

fn names(sensor: SensorNo) -> [String; 2] {
    [format!("remnant.{sensor}"), format!("remnant.{sensor}.copy")]
}

pub fn write(disk: &dyn Disk, sensor: SensorNo, remnant: &Remnant) -> io::Result<()> {
    let steps = remnant.readings.iter().scan([0i64; 3], |before, it| {
        let now = [it.logged_at.wrapping_sub(it.time), it.time, it.value];
        let before = std::mem::replace(before, now);
        Some([0, 1, 2].map(|field| now[field].wrapping_sub(before[field])))
    });
    let bytes = postcard::to_stdvec(&(remnant.is_whole, Vec::from_iter(steps))).expect("integers always serialise");
    names(sensor).iter().try_for_each(|name| folder::write_note(disk, name, &bytes))
}

pub fn read(disk: &dyn Disk, sensor: SensorNo) -> io::Result<Option<Remnant>> {
    for name in names(sensor) {
        let file = match folder::read_note(disk, &name) {
            Err(error) if Damage::of(&error).is_some() => continue,
            file => file?,
        };
        if let Some((is_whole, steps)) = file.and_then(|it| postcard::from_bytes::<(bool, Vec<[i64; 3]>)>(&it).ok()) {
            let readings = steps.into_iter().scan([0i64; 3], |sum, step| {
                *sum = [0, 1, 2].map(|field| sum[field].wrapping_add(step[field]));
                Some(Logged { logged_at: sum[0].wrapping_add(sum[1]), time: sum[1], value: sum[2] })
            });
            return Ok(Some(Remnant { readings: readings.collect(), is_whole }));
        }
    }
    Ok(None)
}
