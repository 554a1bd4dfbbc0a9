//! Histories that seeds seldom draw.

use anyhow::Result;
use rayon::prelude::*;
use tiertrack_protocol::rejections::Reason;
use tiertrack_query::{FORMER_MAPPINGS, Log, Time};

use super::devices::{Placing, WAYS, Way};
use super::oracle::counted_in;
use super::scene::Scene;
use crate::action::Action;
use crate::roster::Node;

pub const SITE: Node = Node::Depot(0);

pub fn all_at(place: Option<(usize, usize)>) -> Placing {
    Placing { devices: [place; WAYS.len()], ..Placing::default() }
}

/// The times and values that count at the first depot.
pub fn counted(scene: &Scene) -> Vec<(Time, i64)> {
    counted_in(&scene.world, 0, scene.world.sites[0].log()).unwrap().iter().map(|it| (it.time, it.value)).collect()
}

/// While the first depot is cut off, the devices are put there (0), put elsewhere (1) or retired (2), each time for a new owner and under
/// new mappings. It loses power in one of its writes once it is back.
fn outage(start: usize, steps: [usize; 4], tear: Option<usize>) -> Result<bool> {
    let place = |to: usize, owner| (to < 2).then_some((to, owner));
    let mut scene = Scene::new(0, all_at(place(start % 2, 0)))?;
    if start != 1 {
        scene.apply(all_at(None)).and_then(|()| scene.run_for(8000))?;
    }
    scene.is_shared = true;
    scene.act(Action::cut(SITE, None))?;
    for (no, to) in (1..).zip(steps) {
        scene.apply(Placing { mappings: no as i64, ..all_at(place(to, no)) }).and_then(|()| scene.run_for(4000))?;
        for way in WAYS {
            let (now, message) = (scene.now(), scene.send(way, no as i64, scene.now()));
            if !way.is_by_broker() {
                scene.send_again(message, 500, now + 500);
            }
        }
        scene.run_for(4000)?;
    }
    let mut was_torn = false;
    if let Some(writes) = tear {
        let disk = scene.world.sites[0].disk();
        (disk.fails_in_write, disk.spared_writes) = (Some(writes % 2 == 1), writes / 2);
        scene.act(Action::Mend { node: SITE }).and_then(|()| scene.run_for(12_000))?;
        was_torn = scene.world.sites[0].process.is_none();
    }
    scene.finish()?;
    let owed = scene.messages.iter().filter(|it| it.is_owed && it.excuses.is_empty());
    assert!(owed.count() >= 3 * steps.iter().filter(|&&to| to < 2).count(), "too little was demanded");
    Ok(was_torn)
}

#[test]
fn kept_messages_count_as_at_a_linked_depot_through_every_history_of_four_changes() {
    let failures = (0..243_usize).into_par_iter().filter_map(|no| {
        let (start, steps) = (no / 81, [27, 9, 3, 1].map(|by| no / by % 3));
        outage(start, steps, None).err().map(|error| format!("{start} {steps:?}: {error:.400}"))
    });
    let failures: Vec<_> = failures.collect();
    assert!(failures.is_empty(), "{} fail:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn so_they_do_if_the_power_goes_in_any_write_while_they_are_logged() {
    for steps in [[0, 0, 2, 0], [0, 1, 0, 0], [0, 2, 0, 1]] {
        let torn = (0..).take_while(|&writes| {
            outage(1, steps, Some(writes)).unwrap_or_else(|it| panic!("{steps:?} {writes}: {it}"))
        });
        assert!(torn.count() > 12);
    }
}

/// The depot is cut off, and is then given its devices.
fn unheard() -> Scene {
    let mut scene = Scene::new(0, all_at(None)).unwrap();
    scene.act(Action::cut(SITE, None)).unwrap();
    scene.apply(all_at(Some((0, 1)))).and_then(|()| scene.run_for(4000)).unwrap();
    scene
}

#[test]
fn a_long_queue_without_times_that_was_kept_is_dated_no_later_than_its_arrival() {
    let mut scene = unheard();
    let (at, body) = (scene.world.now, "plc lines=4\n".repeat(70_000));
    scene.doors.get_mut(&SITE).unwrap().post(&mut scene.world.sites[0], at, Way::Lines.form(), (body, None)).unwrap();
    let arrival = scene.now();
    scene.act(Action::Mend { node: SITE }).and_then(|()| scene.run_for(30_000)).unwrap();
    let readings = counted(&scene);
    assert!(
        readings.len() == 70_000 && readings.is_sorted() && readings[69_999].0 <= arrival + 250,
        "{}",
        readings.len()
    );
}

#[test]
fn kept_changed_values_count_though_a_live_message_comes_just_as_the_depot_hears() {
    let mut scene = unheard();
    let time = scene.now();
    [1, 0, 1].into_iter().for_each(|value| _ = scene.send(Way::Changes, value, time));
    scene.run_for(3000).and_then(|()| scene.act(Action::Mend { node: SITE })).unwrap();
    while scene.world.sites[0].process.as_ref().is_some_and(|it| !it.is_working("changes")) {
        scene.world.run_for(1).unwrap();
    }
    scene.send(Way::Changes, 2, time + 900);
    scene.finish().unwrap();
    assert_eq!(counted(&scene), [(time, 1), (time + 1, 0), (time + 2, 1), (time + 900, 2)]);
}

#[test]
fn a_kept_message_whose_mappings_are_forgotten_raises_an_alarm_and_is_not_read_by_others() {
    for changes in [FORMER_MAPPINGS, FORMER_MAPPINGS + 1] {
        let mut scene = unheard();
        scene.send(Way::Timed, 4, scene.now());
        (0..changes).for_each(|_| scene.run_for(3000).and_then(|()| scene.change(|it| it.mappings += 1)).unwrap());
        scene.act(Action::Mend { node: SITE }).and_then(|()| scene.run_for(40_000)).unwrap();
        let source = scene.world.control.answers(scene.world.now, None).unwrap().sources.remove(0);
        let is_read = changes == FORMER_MAPPINGS;
        assert_eq!((source.readings, source.rejecting.contains(&Reason::UnknownSensor)), (is_read.into(), !is_read));
    }
}

#[test]
fn the_inbox_is_emptied_only_once_the_depot_would_have_heard() {
    let mut scene = Scene::new(0, all_at(None)).unwrap();
    let files = |scene: &mut Scene| {
        let names = tiertrack_intake::Files::list(&*scene.door(SITE).files).unwrap();
        names.iter().filter(|name| name.starts_with("inbox.")).count()
    };
    scene.act(Action::cut(SITE, None)).unwrap();
    scene.send(Way::Timed, 4, scene.now());
    scene.run_for(1_200_000).and_then(|()| scene.act(Action::Mend { node: SITE })).unwrap();
    scene.run_for(590_000).unwrap();
    assert_eq!(files(&mut scene), 1);
    scene.run_for(90_000).unwrap();
    assert_eq!(files(&mut scene), 0);
}

/// Posts each group of times and values under no id, with a restart before each.
fn changes_logged(groups: &[&[(Time, i64)]]) -> Vec<(Time, i64)> {
    let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
    let (start, form) = (scene.now(), tiertrack_intake::Form::Published("changes".into(), Vec::new()));
    for group in groups {
        scene.act(Action::Kill { node: SITE }).and_then(|()| scene.act(Action::Start { node: SITE })).unwrap();
        scene.run_for(4000).unwrap();
        let items = Vec::from_iter(group.iter().map(|&(time, value)| Way::Changes.text(value, start + time, 0)));
        let (at, body) = (scene.world.now, format!("[{}]", items.join(",")));
        let receipt =
            scene.doors.get_mut(&SITE).unwrap().post(&mut scene.world.sites[0], at, form.clone(), (body, None));
        assert_eq!(receipt.unwrap().rejected, []);
    }
    counted(&scene).into_iter().map(|(time, value)| (time - start, value)).collect()
}

#[test]
fn each_change_under_one_time_counts_once_however_the_messages_are_grouped() {
    let sent = [(0, 1), (0, 0), (0, 0), (0, 1), (1, 0), (1, 0), (900, 1), (0, 0), (1, 0), (900, 0)];
    for size in 1..=sent.len() {
        let expected = [(0, 1), (1, 0), (2, 1), (3, 0), (900, 1), (901, 0)];
        assert_eq!(changes_logged(&Vec::from_iter(sent.chunks(size))), expected, "{size}");
    }
}

/// The second is equal, and comes so soon that it may be given the very millisecond which the first one's stamp names.
#[test]
fn a_stamp_whose_reading_was_never_logged_does_not_make_another_message_its_repeat() {
    let mut scene = Scene::new(0, all_at(Some((0, 0)))).unwrap();
    let (at, door) = (scene.world.now, scene.doors.get_mut(&SITE).unwrap());
    let site = &mut scene.world.sites[0];
    for (key, is_full) in [("first", true), ("second", false), ("first", false), ("second", false)] {
        (site.disk().full, site.disk().spared_writes) = (is_full, is_full.into());
        let receipt = door.post(site, at, Way::Keyed.form(), (Way::Keyed.text(4, 0, 0), Some(key)));
        assert_eq!(receipt.is_none(), is_full);
    }
    assert_eq!(site.log().tip().readings(), 2);
}
