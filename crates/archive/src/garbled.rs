//! Whoever can write to the store can give any bytes a true checksum. No such object may panic the hubs that merge it, or a reader.

use std::sync::Arc;
use std::time::SystemTime;

use futures_util::TryStreamExt;
use object_store::memory::InMemory;
use tiertrack_mutation::{Choices, garble, seeds};
use tiertrack_query::{Batch, Doubt, Mark, Reading, Record, Time};
use tiertrack_records::fetch::{Ask, End, Filter};

use crate::names::{INCOMING, folder};
use crate::object::{Object, assemble, parse_index, plain_index};
use crate::section::{Part, Section};
use crate::{Archive, Compactor, Fleets, Piece, Result, Upload, Wanted};

const START: Time = 1_798_761_600_000;
const MINUTE: Time = 60_000;
const RECORDS_A_MINUTE: u64 = 15;

fn upload(minute: i64) -> Upload {
    let batch = |step: i64| {
        let logged_at = START + minute * MINUTE + step * 1000;
        let reading = |sensor, age| Reading { sensor, time: logged_at - age, value: 4000 + step * 100 };
        let others = vec![
            Record::Late { reading: reading(1, 500_000), before: None, after: reading(1, 0) },
            Record::Pending { reading: reading(0, 7), doubt: Doubt::Move },
            Record::Rejected { sensor: 1, reason: 5, count: 2, first: START, last: START, least: 9, greatest: 9 },
        ];
        Batch { logged_at, boot: 1, readings: vec![reading(0, 0), reading(1, 0)], others }
    };
    let [after, to] = [minute, minute + 1].map(|it| START + it * MINUTE);
    let marks = [minute, minute + 1].map(|it| Mark { count: it as u64 * RECORDS_A_MINUTE, boot: 1 });
    let (fleets, batches) = (Fleets(vec![(0, 1), (after + 1500, 2)]), (1..=3).map(batch).collect());
    let piece = Piece { after, to, marks: Some(marks.into()), fleets, batches, ..Piece::default() };
    Upload { depot: "d1".into(), sensors: ["a".into(), "b".into()].into(), piece }
}

/// The sections and parts of an object whose index, or one of whose parts, is garbled.
fn forge(object: &Object, choices: &mut Choices) -> Option<(Vec<Section>, Vec<u8>)> {
    let (mut sections, all) = (object.sections.clone(), object.sections.iter().flat_map(Section::parts));
    let mut parts = Vec::from_iter(all.map(|part| object.bytes_of(part).to_vec()));
    let place = choices.below(3 * parts.len());
    match parts.get_mut(place) {
        Some(part) => *part = garble(part, choices),
        None => sections = parse_index(2, &garble(&plain_index(&sections), choices))?,
    }
    sections.iter_mut().flat_map(Section::parts_mut).zip(&parts).for_each(|(part, bytes)| *part = Part::of(bytes));
    Some((sections, parts.concat()))
}

/// Reads it in every way, and says how many of those worked.
async fn read(archive: &Archive) -> usize {
    let selection = async |sensor: &str| archive.select(Wanted::Sensors([sensor.into()].into()), 0..Time::MAX).await;
    let rows = async |sensor| -> Result<_> { selection(sensor).await?.rows(sensor).try_concat().await };
    let rejections = async |sensor| selection(sensor).await?.rejections(sensor).await;
    let end = End { mark: Mark { count: 3 * RECORDS_A_MINUTE, boot: 1 }, time: Time::MAX };
    let outcomes = [
        rows("a").await.is_ok(),
        rows("b").await.is_ok(),
        rejections("b").await.is_ok(),
        archive.fetch("d1", Ask::Records { end, filter: Filter::between(-1, Time::MAX) }).await.is_ok(),
        archive.fetch("d1", Ask::Ends { archived_after: Some(-1) }).await.is_ok(),
        archive.verify(&Default::default()).await.is_ok(),
    ];
    outcomes.into_iter().filter(|&it| it).count()
}

#[tokio::test]
async fn a_garbled_object_with_true_checksums_panics_no_reader_and_no_merge() {
    for mut choices in seeds(1500) {
        let (archive, forged_minute) = (Archive::in_store(Arc::new(InMemory::new())), choices.of(&[0, 1, 2]));
        assert!(archive.store("h1", vec![upload(forged_minute)]).await.unwrap().refused.is_empty());
        let honest = archive.get(&archive.list(INCOMING).await.unwrap()[0].location).await.unwrap();
        let Some((sections, parts)) = forge(&honest, &mut choices) else { continue };

        let (archive, keeps_honest) = (Archive::in_store(Arc::new(InMemory::new())), choices.below(2) == 0);
        for minute in (0..3).filter(|&minute| keeps_honest || minute != forged_minute) {
            archive.store("h1", vec![upload(minute)]).await.unwrap();
        }
        assert_eq!(read(&archive).await, 6);
        let (path, bytes) = assemble(folder(INCOMING, "h1"), &sections, &parts);
        archive.put(&path, bytes).await.unwrap();
        read(&archive).await;
        Compactor::new(archive.clone(), "h1").run(SystemTime::now()).await.unwrap();
        read(&archive).await;
    }
}
