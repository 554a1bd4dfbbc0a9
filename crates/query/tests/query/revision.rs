//! An amended layout, and a revised outline, are the ones that compiling everything gives.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use tiertrack_query::{Catalog, Layout, Outline, Queries, QueryText, Reviser, Within};

use crate::random;

fn assert_outlines(outline: &Outline, layout: &Layout) {
    assert_eq!((outline.digest(), outline.version), (layout.digest(), layout.version));
    assert_eq!(outline.measures().len(), layout.measures.len());
    assert_eq!(outline.cell_count(), outline.cells().count());
    assert!(outline.most_bytes() >= postcard::to_stdvec(layout).unwrap().len());
    for (no, measure) in outline.measures().zip(&layout.measures) {
        assert!(outline.feeds(no).eq(measure.feeds.iter().map(|feed| feed.cell)));
        assert_eq!(outline.sensors(no), &measure.sensors[..]);
    }
}

proptest! {
    /// Few texts under few names, so that twins come and go. An edit with no text deletes.
    #[test]
    fn revising_gives_what_compiling_does(
        fleet in random::fleet(),
        texts in vec(random::query(), 4),
        edits in vec((0..6_u8, 0..5_usize, 0..3_u8), 1..25),
    ) {
        let mut catalog = Catalog::found(&fleet, &Queries::new()).unwrap();
        let mut layouts = catalog.layouts();
        let mut outlines: Vec<_> = layouts.iter().map(|layout| Outline::of(layout)).collect();
        for (name, text, bound) in edits {
            let before = catalog.clone();
            match texts.get(text) {
                Some(asked) => {
                    let text = QueryText { within: Within::Absolute(asked.bound + f64::from(bound)), ..asked.text.clone() };
                    catalog.put_query(&name.to_string(), &text, 0).unwrap();
                }
                None => _ = catalog.delete_query(&name.to_string()),
            }
            let (mut reviser, deleted) = (Reviser::new(&before, &catalog), catalog.deleted_since(&before));
            for (depot, compiled) in catalog.layouts().into_iter().enumerate() {
                let (layout, outline) = (&mut layouts[depot], &mut outlines[depot]);
                let revised = reviser.revise(depot as u32, outline);
                prop_assert_eq!(revised.is_none(), *layout == compiled);
                if let Some(revised) = revised {
                    let ancestors: Vec<_> = revised.outline.ancestors(outline).map_while(|it| it).collect();
                    prop_assert_eq!(ancestors, revised.kept.unwrap_or_else(|| outline.measures().collect()));
                    *layout = Arc::new(layout.amended(&deleted, revised.amendment).unwrap());
                    *outline = revised.outline;
                }
                prop_assert_eq!(&*layout, &compiled);
                assert_outlines(outline, &compiled);
prop_assert_eq!(outline.content_hash(&catalog), compiled.content_hash());
            }
        }
    }
}
