//! Changes of depot in a catalog that has no stays, as one from before release 0.4.0.

use tiertrack_query::Catalog;

use crate::{DEPOTS, fleet};

#[test]
fn a_sensor_that_was_moved_and_then_relabelled_gets_the_stays_of_its_move() {
    let with = |truck, fridge| fleet(&DEPOTS, &[truck, fridge]);
    let mut catalog = Catalog::found(&with("truck d1 t a", "fridge d2 t a"), &[].into()).unwrap();
    let mut moved = catalog.apply_verbatim(&with("truck d2 t a", "fridge d2 t a"), 10).unwrap();
    catalog.note_moves(&mut moved, |_| 10);
    catalog.apply_verbatim(&with("truck d2 t b", "fridge d2 t b"), 20).unwrap();
    catalog.note_earlier_moves(|depot| [500, 900][depot as usize]);

    let [old, new] = [0, 1].map(|depot| Vec::from_iter(catalog.depots[depot].stays.clone()));
    let ([(0, left)], [(1, came)]) = (&old[..], &new[..]) else { panic!("{old:?} and {new:?}") };
    assert_eq!(left.left.as_ref().map(|it| (it.moved_at, it.now_at.0)), Some((500, 1)));
    assert_eq!((came.came, &came.earlier), (Some(500), &[(0, 500)].into()));
}
