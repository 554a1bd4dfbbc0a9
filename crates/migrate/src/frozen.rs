//! Hubs and the archive keep records, the history's entries and logs' facts as they were written, and nothing converts those. A hub also
//! reads the first fields of the cursor at the head of a depot's totals. So the live types must still read their bytes.

use std::collections::BTreeSet;

use crate::Release;
use crate::shape::{Shape, Shapes};
use crate::tests::live_shapes;

/// So many of a cursor's fields.
const READ_BY_HUBS: usize = 4;

struct Comparison {
    live: &'static Shapes,
    seen: BTreeSet<(&'static str, &'static str)>,
}

impl Comparison {
    fn assert_reads(&mut self, old: &Shape, live: &Shape, within: &str) {
        let named = |old: &'_ [(_, Shape)], live: &'_ [(_, Shape)]| {
            assert!(old.iter().zip(live).all(|(old, live)| old.0 == live.0), "{within} has been reordered");
            Vec::from_iter(old.iter().zip(live).map(|(old, live)| (old.1.clone(), live.1.clone())))
        };
        let parts = match (old.clone(), live.clone()) {
            (Shape::Named(old), Shape::Named(live)) => {
                if self.seen.insert((old, live)) {
                    self.assert_reads(&Release::V0_6.shapes().0[old], &self.live.0[live], old);
                }
                return;
            }
            (Shape::Primitive(old), Shape::Primitive(live)) if old == live => return,
            (Shape::Option(old), Shape::Option(live)) | (Shape::List(old), Shape::List(live)) => vec![(*old, *live)],
            (Shape::Map(key, old), Shape::Map(live_key, live)) => vec![(*key, *live_key), (*old, *live)],
            (Shape::Tuple(old), Shape::Tuple(live)) if old.len() == live.len() => old.into_iter().zip(live).collect(),
            (Shape::Record(old), Shape::Record(live)) if old.len() == live.len() => named(&old, &live),
            (Shape::Enum(old), Shape::Enum(live)) if old.len() <= live.len() => named(&old, &live),
            _ => panic!("{within} had {old}, and now has {live}. See docs/formats/releases.md."),
        };
        parts.iter().for_each(|(old, live)| self.assert_reads(old, live, within));
    }
}

#[test]
fn what_is_never_converted_has_gained_only_variants_at_the_end() {
    let mut comparison =
        Comparison { live: Box::leak(Shapes::parse(live_shapes().leak()).into()), seen: BTreeSet::new() };
    for name in ["Records", "HistoryEntry", "Facts"] {
        comparison.assert_reads(&Shape::Named(name), &Shape::Named(name), name);
    }
    let [old, live] = [Release::V0_6.shapes(), comparison.live].map(|shapes| match &shapes.0["Cursor"] {
        Shape::Record(fields) => Shape::Record(fields[..READ_BY_HUBS].into()),
        other => panic!("a cursor is {other}"),
    });
    comparison.assert_reads(&old, &live, "Cursor");
    assert!(comparison.seen.contains(&("Catalog", "Catalog")));
}
