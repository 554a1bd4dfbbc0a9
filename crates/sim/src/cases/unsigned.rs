//! Plans in which a release that signed nothing has left copies of a log.

use tiertrack_depot::SavedConfig;
use tiertrack_query::Log;

use super::resets::{DEPOT, START, network, play};
use crate::action::Action;
use crate::clock::{DAY, EPOCH};

/// Its log is not ahead when it links, so no cursor shows how far it was.
#[test]
fn upgraded_roots_learn_from_a_depot_how_far_its_log_had_gone_ahead() {
    let (mut world, lead) = (network(true), EPOCH + 3 * DAY);
    world.control.state.allow_unsigned_copies(EPOCH);
    world.control.state.expect_unsigned_leads();
    play(&mut world, &[(Action::Kill { node: DEPOT }, 0)]);
    let mut note: SavedConfig = postcard::from_bytes(&world.sites[1].log().note().unwrap()[1..]).unwrap();
    note.left_unsigned_to = Some(lead);
    world.sites[1].disk().save_note(&note.to_bytes()).unwrap();
    play(&mut world, &[(START, 30_000)]);
    assert_eq!(Vec::from_iter(world.control.state.unsigned_ahead().clone()), [("d1".to_owned(), lead)]);
}
