//! An amended layout, and a revised outline, are the ones that compiling everything gives.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use tiertrack_query::{
    Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, Layout, Outline, Queries, QueryText, Reviser, Within,
};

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
                // A root signs only for the depots of its own links, so it may have hashed any earlier outline, or none.
                if bound > 0 {
                    prop_assert_eq!(outline.content_hash(&catalog), compiled.content_hash());
                }
            }
        }
    }
}

#[test]
fn a_change_leaves_only_its_own_measures_to_be_hashed() {
    let depot = |name: &str| FleetDepot { name: name.into(), hub: "h".into(), labels: Vec::new() };
    let sensor = |name: &str, depot: &str| FleetSensor { name: name.into(), depot: depot.into(), labels: Vec::new() };
    let mut fleet = Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: vec![depot("a"), depot("b")],
        sensors: vec![sensor("s", "a")],
        ..Fleet::default()
    };
    let above = |limit| QueryText {
        sql: format!("SELECT count(*) FROM latest WHERE value > {limit}"),
        within: Within::Absolute(0.0),
        ..QueryText::default()
    };
    let mut catalog = Catalog::found(&fleet, &(0..20).map(|no| (format!("q{no}"), above(no))).collect()).unwrap();
    let mut outline = Outline::of(&catalog.compiler().layout(0));
    outline.content_hash(&catalog);
    let mut unhashed_after = |change: &dyn Fn(&mut Catalog)| {
        let before = catalog.clone();
        change(&mut catalog);
        outline = Reviser::new(&before, &catalog).revise(0, &outline).unwrap().outline;
        let unhashed = outline.unhashed_measures();
        assert_eq!(outline.content_hash(&catalog), catalog.compiler().layout(0).content_hash());
        unhashed
    };
    fleet.sensors.push(sensor("t", "b"));
    assert_eq!(unhashed_after(&|catalog| drop(catalog.apply(&fleet, 0).unwrap())), 0);
    assert_eq!(unhashed_after(&|catalog| _ = catalog.put_query("new", &above(20), 0).unwrap()), 1);
    assert_eq!(unhashed_after(&|catalog| _ = catalog.put_query("twin", &above(5), 0).unwrap()), 21);
}
