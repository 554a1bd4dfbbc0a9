//! A revised layout is the one that compiling everything gives.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use tiertrack_query::{Catalog, Queries, QueryText, Reviser, Within};

use crate::random;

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
        for (name, text, bound) in edits {
            let before: Vec<_> = catalog.queries.keys().copied().collect();
            match texts.get(text) {
                Some(asked) => {
                    let text = QueryText { within: Within::Absolute(asked.bound + f64::from(bound)), ..asked.text.clone() };
                    catalog.put_query(&name.to_string(), &text, 0).unwrap();
                }
                None => _ = catalog.delete_query(&name.to_string()),
            }
            let mut reviser = Reviser::new(&catalog, &before);
            let revised: Vec<_> = (0..).zip(&layouts).map(|(depot, old)| reviser.layout(depot, old)).collect();
            prop_assert_eq!(&revised, &catalog.layouts());
            prop_assert!(layouts.iter().zip(&revised).all(|(old, new)| (old == new) == Arc::ptr_eq(old, new)));
            layouts = revised;
        }
    }
}
