use fastrand::Rng;
use tiertrack_query::{Reading, Record};

use super::*;
use crate::fetch::{End, by_boot, split_after};
use crate::{pack, unpack};

/// So many reports of two batches each. A signature here is just what was signed.
fn signed(rng: &mut Rng, reports: Time, sensors: Range<u16>) -> Stretch {
    let (mut whole, mut chain) =
        (Stretch { parent: Mark { count: 5, boot: 1 }, ..Stretch::default() }, Chain::default());
    for report in 0..reports {
        let batch = |time: Time| {
            let readings = (0..rng.u16(sensors.clone())).map(|sensor| Reading { sensor, time, value: 4000 }).collect();
            Batch {
                others: Vec::from_iter((time % 7 == 0).then_some(Record::Void)),
                ..Batch::of_readings(time, 2, readings)
            }
        };
        let batches = [2 * report, 2 * report + 1].map(batch).into();
        let mut stretch = Stretch { parent: whole.end(), after: 0, batches };
        chain.prove(&mut stretch, report as u64, |hash| Signature { bytes: hash.into(), ..Signature::default() });
        whole.batches.extend(stretch.batches);
    }
    whole
}

fn is_proven(stretch: &Stretch) -> bool {
    runs(stretch).all(|run| run.signed_hash().zip(run.proof).is_some_and(|(hash, it)| hash == *it.signature.bytes))
}

#[test]
fn a_stretch_proves_itself_however_it_is_cut_joined_and_packed() {
    for mut rng in (0..200).map(Rng::with_seed) {
        let mut parts = vec![signed(&mut rng, 80, 1..9)];
        for _ in 0..20 {
            let place = rng.usize(..parts.len());
            let mut part = parts.remove(place);
            if rng.bool() && place < parts.len() {
                part.batches.extend(parts.remove(place).batches);
            }
            part.batches = unpack(&pack(&join_proofs(part.batches))).unwrap();
            let count = rng.u64(part.parent.count..=part.end().count);
            let halves = <[Stretch; 2]>::from(split_after(part, count));
            assert!(halves.iter().all(is_proven));
            parts.splice(place..place, halves.into_iter().filter(|half| !half.is_empty()));
        }
    }
}

#[test]
fn no_record_can_be_changed_added_or_moved() {
    let mut whole = signed(&mut Rng::with_seed(1), 4, 1..4);
    whole.batches = join_proofs(whole.batches);
    let true_leaves = tree::leaves(whole.parent, &whole.batches);
    let (part, mut refused) = (split_after(split_after(whole, 7).1, 17).0, 0);
    for mut choices in tiertrack_mutation::seeds(5000) {
        let Some(forged): Option<Stretch> = tiertrack_mutation::mutate(&part, &mut choices) else { continue };
        let is_true = tree::leaves(forged.parent, &forged.batches).iter().all(|leaf| true_leaves.contains(leaf));
        assert!(is_true || !is_proven(&forged), "{forged:?}");
        refused += usize::from(!is_true);
        part_at(&mut Stretch { batches: join_proofs(forged.batches), ..forged }, 12);
    }
    assert!(refused > 500, "{refused}");
}

#[test]
fn each_boot_of_a_run_that_was_joined_proves_itself() {
    let (mut chain, mut parent, mut batches) = (Chain::default(), Mark::default(), Vec::new());
    for boot in [1, 1, 2, 2] {
        let batch = Batch::of_readings(0, boot, vec![Reading { sensor: 0, time: 0, value: 0 }]);
        let mut stretch = Stretch { parent, after: 0, batches: vec![batch] };
        chain.prove(&mut stretch, parent.count, |hash| Signature { bytes: hash.into(), ..Signature::default() });
        parent = stretch.end();
        batches.extend(stretch.batches);
    }
    assert!(by_boot(End::START, join_proofs(batches)).iter().all(is_proven));
}

#[test]
fn an_hour_of_reports_keeps_one_signature_in_64() {
    let batches = join_proofs(signed(&mut Rng::with_seed(1), 1800, 40..41).batches);
    assert_eq!(batches.iter().filter_map(Batch::proof).count(), 1800_usize.div_ceil(64));
}
