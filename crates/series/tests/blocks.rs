//! Blocks give back what was put in, and no bytes can make a decoder panic.

use proptest::collection::vec;
use proptest::prelude::*;
use tiertrack_series::{Decoder, Encoder, LONGEST_RUN, Point, Ranges, Run};

fn encode(runs: &[Run]) -> Vec<u8> {
    let mut encoder = Encoder::default();
    runs.iter().for_each(|run| encoder.push(run.key, &run.points));
    encoder.finish()
}

fn runs() -> impl Strategy<Value = Vec<Run>> {
    let number = || prop_oneof![-3..3_i64, (-50..50_i64).prop_map(|it| it * 100), any::<i64>(), Just(i64::MIN)];
    let points = vec((number(), number()).prop_map(|(time, value)| Point { time, value }), 1..40);
    vec((any::<u32>(), points).prop_map(|(key, points)| Run { key, points }), 0..6)
}

proptest! {
    #[test]
    fn any_runs_come_back(runs in runs()) {
        prop_assert_eq!(Decoder::new(encode(&runs)).collect::<Result<Vec<_>, _>>(), Ok(runs));
    }

    #[test]
    fn damaged_blocks_end_without_a_panic(runs in runs(), place: usize, flip in 1..=255_u8, noise: Vec<u8>) {
        let mut block = encode(&runs);
        let place = place % block.len();
        block[place] ^= flip;
        Decoder::new(block).take(50).for_each(drop);
        Decoder::new(noise).take(50).for_each(drop);
    }

    #[test]
    fn ranges_are_sets(one in vec((0..30_i64, 0..30_i64), 0..5), other in vec((0..30_i64, 0..30_i64), 0..5)) {
        let has = |list: &[(i64, i64)], time| list.iter().any(|&(after, to)| after < time && time <= to);
        let set = |keep: &dyn Fn(i64) -> bool| (0..30).filter(|&it| keep(it)).map(|it| (it - 1, it)).collect::<Ranges>();
        let (a, b) = (Ranges::from(one.clone()), Ranges::from(other.clone()));
        prop_assert_eq!(a.union(&b), set(&|time| has(&one, time) || has(&other, time)));
        prop_assert_eq!(a.within(&b), set(&|time| has(&one, time) && has(&other, time)));
        prop_assert_eq!(a.without(&b), set(&|time| has(&one, time) && !has(&other, time)));
    }
}

#[test]
fn a_long_series_is_cut_into_runs() {
    let points: Vec<_> = (0..LONGEST_RUN as i64 + 5).map(|it| Point { time: it * 1000, value: it % 7 }).collect();
    let runs: Vec<_> = Decoder::new(encode(&[Run { key: 3, points: points.clone() }])).map(Result::unwrap).collect();
    assert_eq!(runs.iter().map(|run| (run.key, run.points.len())).collect::<Vec<_>>(), [(3, LONGEST_RUN), (3, 5)]);
    assert_eq!(runs.into_iter().flat_map(|run| run.points).collect::<Vec<_>>(), points);
}
