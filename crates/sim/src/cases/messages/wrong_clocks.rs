//! A depot that is cut off starts with a wrong clock, and keeps messages without times for a sensor that it has not heard of.

use anyhow::Result;
use tiertrack_query::Millis;

use super::cases::{SITE, all_at, counted};
use super::devices::Way;
use super::oracle::counted_in;
use super::scene::Scene;
use crate::action::Action;

fn start_alone(place: Option<(usize, usize)>, error: Millis) -> Result<Scene> {
    let mut scene = Scene::new(0, all_at(place))?;
    scene.shares_untimed = true;
    [Action::cut(SITE, None), Action::Kill { node: SITE }].into_iter().try_for_each(|it| scene.act(it))?;
    scene.run_for(error.abs())?;
    [Action::SetClock { node: SITE, error }, Action::Start { node: SITE }]
        .into_iter()
        .try_for_each(|it| scene.act(it))?;
    scene.run_for(8000).map(|()| scene)
}

fn send_ten(scene: &mut Scene) -> Result<()> {
    (0..10).try_for_each(|value| {
        scene.send(Way::Untimed, value, scene.now());
        scene.run_for(500)
    })
}

#[test]
fn those_from_after_it_was_added_count_at_their_true_times() -> Result<()> {
    for error in [-20_000, -45_000, -600_000, 50_000] {
        let mut scene = start_alone(None, error)?;
        scene.apply(all_at(Some((0, 0)))).and_then(|()| scene.run_for(4000))?;
        let from = scene.now();
        send_ten(&mut scene)?;
        scene.act(Action::Mend { node: SITE }).and_then(|()| scene.run_for(90_000))?;
        let counted = counted(&scene);
        assert_eq!(counted.len(), 10, "with an error of {error}");
        assert!(counted.iter().all(|it| (from - 1000..from + 6000).contains(&it.0)), "{from} {error} {counted:?}");
    }
    Ok(())
}

#[test]
fn those_from_before_it_was_moved_count_only_at_its_old_depot() -> Result<()> {
    for error in [25_000, 50_000, 150_000, -45_000] {
        let mut scene = start_alone(Some((1, 0)), error)?;
        send_ten(&mut scene).and_then(|()| scene.run_for(10_000))?;
        scene.apply(all_at(Some((0, 0)))).and_then(|()| scene.run_for(5000))?;
        scene.act(Action::Mend { node: SITE }).and_then(|()| scene.run_for(200_000))?;
        let at_old = counted_in(&scene.world, 1, scene.world.sites[1].log())?;
        assert_eq!((counted(&scene).len(), at_old.len()), (0, 10), "with an error of {error}");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "kept messages are lost")]
fn known_issue_kept_messages_keep_a_wrong_clocks_dates_after_a_second_start() {
    let mut scene = start_alone(None, -45_000).unwrap();
    scene.apply(all_at(Some((0, 0)))).and_then(|()| scene.run_for(4000)).unwrap();
    send_ten(&mut scene).and_then(|()| scene.run_for(2000)).unwrap();
    let actions = [Action::Kill { node: SITE }, Action::Start { node: SITE }, Action::Mend { node: SITE }];
    actions.into_iter().try_for_each(|it| scene.act(it)).and_then(|()| scene.run_for(90_000)).unwrap();
    assert_eq!(counted(&scene).len(), 10, "kept messages are lost");
}
