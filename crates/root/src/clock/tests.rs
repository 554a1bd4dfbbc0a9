use tiertrack_query::Millis;

use super::*;

const T: Time = 1_800_000_000_000;
const HOUR: Millis = 3_600_000;
const DAY: Millis = 24 * HOUR;
const YEAR: Millis = 365 * DAY;

/// A leader, `r0`, among machines whose clocks have these errors. One that is `None` is out of touch.
struct Group {
    leader: Timekeeper,
    elapsed: Millis,
    roots: Vec<Option<Millis>>,
    hubs: Vec<Option<Millis>>,
    record: ClockRecord,
}

impl Group {
    /// Roots that have kept no time, and last ran this long ago.
    fn rebooted(downtime: Millis, roots: &[Option<Millis>], hubs: &[Option<Millis>]) -> Group {
        let (now, record) = (Now::from_millis(0, T + roots[0].unwrap()), ClockRecord::set_to(1));
        let mut leader = Timekeeper::new("r0", roots.len(), now, None);
        leader.take_over(now, record, Some(T - downtime));
        Group { leader, elapsed: 0, roots: roots.into(), hubs: hubs.into(), record }
    }

    /// A new leader, which has kept a time that has this error.
    fn running(error: Millis, roots: &[Option<Millis>], hubs: &[Option<Millis>]) -> Group {
        let mut group = Group::rebooted(-error, roots, hubs);
        let offset = ClockOffset::new(T + error, Mono::ZERO);
        group.leader.kept =
            Some(KeptTime { era: 1, offset, unshown: None, step: None, may_be_ahead_by: Duration::ZERO });
        group.restart_leader();
        group
    }

    fn now(&self) -> Now {
        Now::from_millis(self.elapsed, T + self.elapsed + self.roots[0].unwrap())
    }

    fn restart_leader(&mut self) {
        let recorded = self.leader.read(self.now()).wall.to_time();
        self.leader = Timekeeper::new("r0", self.roots.len(), self.now(), self.leader.kept());
        self.leader.take_over(self.now(), self.record, Some(recorded));
    }

    /// Has the leader hear a root, whose monotonic clock has its own origin.
    fn hear(&mut self, number: usize, error: Millis, delay: Millis, kept: Option<KeptTime>) {
        let sent = Now::from_millis(self.elapsed - delay + 777_000, T + self.elapsed - delay + error);
        let root = Timekeeper::new(&format!("r{number}"), self.roots.len(), sent, kept);
        self.leader.hear_root(self.now().mono, number as RootId, root.reading(sent));
    }

    /// Returns the error of the time that answers then show.
    fn after(&mut self, seconds: i64) -> Result<Millis, NoTime> {
        for _ in 0..2 * seconds {
            self.elapsed += 500;
            for (number, error) in self.roots.clone().into_iter().enumerate() {
                error.into_iter().for_each(|error| self.hear(number, error, 0, None));
            }
            let now = self.now();
            for (hub, error) in (0..).zip(&self.hubs).filter_map(|(hub, error)| Some((hub, (*error)?))) {
                self.leader.hear_hub(now.mono, hub, Some(Wall::from_millis(T + self.elapsed + error)));
            }
            if let Some(Command::SetTime(time)) = self.leader.lead(now, self.hubs.len()) {
                self.set(time, None);
            }
        }
        self.leader.check().map(|()| self.leader.shown(self.now()) - (T + self.elapsed))
    }

    fn set(&mut self, time: Time, accepted_from: Option<String>) {
        self.record = ClockRecord::set_to(time);
        self.leader.set(self.now(), TimeSet { time, accepted_from });
    }

    fn accept(&mut self, root: usize) {
        self.set(T + self.elapsed - 3000 + self.roots[root].unwrap(), Some(format!("r{root}")));
    }

    fn named_as_wrong(&self) -> Vec<String> {
        let errors = self.leader.errors_of_roots(self.now()).into_iter();
        errors.filter(|(_, error)| error.abs() > CLOCK_TOLERANCE).map(|(name, _)| name).collect()
    }
}

const TRUE: Option<Millis> = Some(0);

/// Hubs' votes once put the first right only by luck, and the others never.
#[test]
fn a_group_that_is_a_year_out_names_its_true_clocks_and_waits_to_be_told_to_accept_one() {
    for error in [YEAR, -YEAR] {
        let cases: [(&[_], &[_]); 3] =
            [(&[TRUE, None, None], &[TRUE]), (&[TRUE, Some(error), None], &[TRUE]), (&[TRUE, TRUE, None], &[None])];
        for (roots, hubs) in cases {
            let mut group = Group::running(error, roots, hubs);
            assert_eq!(group.after(6 * 3600), Ok(error));
            assert_eq!(group.named_as_wrong()[0], "r0");
            group.accept(0);
            assert_eq!([group.after(1), group.after(3600)], [Ok(0), Ok(0)]);
        }
    }
}

#[test]
fn a_leader_and_the_only_hub_that_are_years_slow_together_never_move_a_true_group() {
    let slow = Some(-3 * YEAR);
    for roots in [&[slow][..], &[slow, None, None], &[slow, TRUE, None], &[slow, TRUE, TRUE]] {
        let mut group = Group::running(0, roots, &[slow]);
        for _ in 0..36 {
            assert_eq!(group.after(600), Ok(0));
            assert_eq!(group.named_as_wrong(), ["r0"]);
            group.restart_leader();
        }
    }
}

#[test]
fn a_step_of_most_roots_is_followed_once_it_has_lasted_though_the_leader_keeps_restarting() {
    for step in [3000, -HOUR, 24 * HOUR] {
        for roots in [&[Some(step)][..], &[TRUE, Some(step), Some(step)], &[Some(step), Some(step), None]] {
            let mut group = Group::running(0, roots, &[TRUE, TRUE]);
            let errors = Vec::from_iter((0..10).map(|_| (group.after(60), group.restart_leader()).0.unwrap()));
            assert_eq!((errors[7], errors[9]), (0, step), "{roots:?}");
        }
    }
}

#[test]
fn a_step_that_is_taken_back_or_loses_its_majority_starts_its_wait_again() {
    for meanwhile in [TRUE, None] {
        let mut group = Group::running(0, &[TRUE, Some(HOUR), Some(HOUR)], &[]);
        assert_eq!(group.after(500), Ok(0));
        group.roots[1] = meanwhile;
        assert_eq!(group.after(60), Ok(0));
        group.roots[1] = Some(HOUR);
        assert_eq!([group.after(500), group.after(100)], [Ok(0), Ok(HOUR)]);
    }
}

#[test]
fn a_small_step_is_followed_at_once_but_not_one_roots_nor_a_slow_heartbeats() {
    assert_eq!(Group::running(0, &[TRUE, Some(1500), Some(1500)], &[]).after(1), Ok(1500));
    assert_eq!(Group::running(0, &[Some(1500), TRUE, TRUE], &[]).after(700), Ok(0));
    assert_eq!(Group::running(0, &[Some(1500), TRUE, None], &[]).after(700), Ok(0));

    let mut group = Group::running(0, &[TRUE; 3], &[]);
    group.after(5).unwrap();
    group.elapsed += 1500;
    (1..3).for_each(|root| group.hear(root, 0, 1400, None));
    assert!(group.leader.lead(group.now(), 0).is_none());
    assert_eq!(group.after(0), Ok(0));
}

#[test]
fn a_step_of_days_needs_most_of_the_fleets_hubs_and_must_be_forward_and_under_ninety() {
    let week = Some(7 * DAY);
    let cases: [(Millis, &[Option<Millis>], bool); 7] = [
        (7 * DAY, &[week, Some(7 * DAY + 30_000), TRUE], true),
        (7 * DAY, &[week, None, None], false),
        (7 * DAY, &[week, TRUE], false),
        (7 * DAY, &[Some(6 * DAY)], false),
        (-2 * DAY, &[Some(-2 * DAY)], false),
        (89 * DAY, &[Some(89 * DAY)], true),
        (91 * DAY, &[Some(91 * DAY)], false),
    ];
    for (step, hubs, is_allowed) in cases {
        let mut group = Group::running(0, &[Some(step)], hubs);
        assert_eq!([group.after(500), group.after(100)], [Ok(0), Ok(if is_allowed { step } else { 0 })], "{hubs:?}");
        assert_eq!(Group::rebooted(0, &[Some(step)], hubs).after(1).ok(), is_allowed.then_some(step), "{hubs:?}");
    }
}

#[test]
fn hubs_propose_no_step() {
    for error in [4000, HOUR, 7 * DAY] {
        assert_eq!(Group::running(0, &[TRUE], &[Some(error); 3]).after(3600), Ok(0));
        assert_eq!(Group::rebooted(HOUR, &[TRUE], &[Some(error); 3]).after(1), Ok(0));
    }
}

#[test]
fn rebooted_roots_take_what_most_of_their_clocks_agree_on() {
    assert_eq!(Group::rebooted(HOUR, &[Some(YEAR), TRUE, TRUE], &[]).after(1), Ok(0));
    assert_eq!(Group::rebooted(HOUR, &[TRUE, TRUE, None], &[]).after(1), Ok(0));
    assert_eq!(Group::rebooted(0, &[Some(-HOUR)], &[TRUE]).after(1), Ok(-HOUR));
}

#[test]
fn rebooted_roots_with_no_allowed_step_say_why_until_their_clocks_are_right_or_accepted() {
    let cases: [(Millis, &[_], &str); 4] = [
        (0, &[TRUE, Some(HOUR), None], "r0 is level with it, r1 is 60 minutes ahead of it. Correct them"),
        (0, &[Some(-T)], "clocks are 57 years behind the time"),
        (YEAR, &[TRUE], "clocks are 365 days ahead of the time"),
        (7 * DAY, &[TRUE], "most of the 2 hubs' clocks to agree, and 1 do"),
    ];
    for (downtime, roots, words) in cases {
        let mut group = Group::rebooted(downtime, roots, &[TRUE, None]);
        let why = group.after(3600).unwrap_err().to_string();
        assert!(why.contains(words) && why.contains("tiertrack clock accept"), "{why}");
        match downtime {
            0 => group.roots.fill(TRUE),
            _ => group.accept(0),
        }
        assert_eq!(group.after(1), Ok(0));
    }
}

#[test]
fn a_leader_that_has_rebooted_takes_the_time_that_another_root_has_kept_unless_that_has_missed_a_step() {
    for (era, error) in [(1, 0), (0, HOUR)] {
        let mut group = Group::rebooted(0, &[Some(HOUR), Some(HOUR), None], &[]);
        let offset = ClockOffset::new(T, Mono::from_millis(777_000));
        group.hear(1, HOUR, 0, None);
        assert!(group.leader.lead(group.now(), 0).is_none());
        group.hear(2, 0, 0, Some(KeptTime { era, offset, unshown: None, step: None, may_be_ahead_by: Duration::ZERO }));
        assert_eq!(group.after(2), Ok(error));
    }
}

#[test]
fn founded_or_restored_roots_accept_any_date_once() {
    for has_kept_time in [false, true] {
        let roots = [Some(YEAR), TRUE, TRUE];
        let mut group = if has_kept_time { Group::running(0, &roots, &[]) } else { Group::rebooted(YEAR, &roots, &[]) };
        group.record.is_unbroken = false;
        group.restart_leader();
        assert_eq!(group.after(1), Ok(0));
        assert!(group.record.is_unbroken);
    }
}

#[test]
fn the_first_root_to_be_restored_goes_by_its_own_clock_only_if_no_other_joins_it() {
    for (roots, error) in [([Some(HOUR), None, None], HOUR), ([Some(HOUR), TRUE, TRUE], 0)] {
        let mut group = Group::rebooted(YEAR, &[Some(HOUR), None, None], &[]);
        group.record.is_unbroken = false;
        group.restart_leader();
        assert!(group.after(2).is_err());
        group.roots = roots.into();
        assert_eq!(group.after(2), Ok(error));
    }
}

#[test]
fn a_follower_shows_the_leaders_time_and_carries_on_with_its_step() {
    let mut group = Group::running(0, &[Some(HOUR)], &[]);
    group.after(550).unwrap();
    let at = |after: Millis| Now::from_millis(5 + after, 0);
    let mut follower = Timekeeper::new("r1", 3, at(0), None);
    assert_eq!(follower.check(), Err(NoTime::Comparing));
    follower.follow(at(0), group.leader.told(group.now()), Duration::ZERO);
    // A slow barrier is no news.
    follower.follow(at(900), group.leader.told(group.now()), Duration::from_millis(900));
    follower.take_over(at(1000), group.record, None);
    let errors = [1000, 30_000].map(|after| follower.shown(at(after)) - (T + 550_000 + after));
    assert_eq!((errors, follower.confirmed(at(1000))), ([0, HOUR], None));
}

#[test]
fn a_time_that_was_chosen_between_two_clocks_is_put_right_as_soon_as_a_third_is_heard() {
    for [second, third] in [[Some(4500), TRUE], [TRUE, TRUE]] {
        for absent in [None, Some(HOUR)] {
            let mut group = Group::rebooted(60_000, &[TRUE, Some(4500), absent], &[TRUE]);
            assert_eq!(group.after(60), Ok(4500));
            group.restart_leader();
            assert_eq!(group.after(60), Ok(4500));
            group.roots = vec![TRUE, second, third];
            assert_eq!(group.after(1), Ok(0));

            group.roots = vec![Some(-4500); 3];
            assert_eq!(group.after(60), Ok(0), "any later step must last");
        }
    }
}
