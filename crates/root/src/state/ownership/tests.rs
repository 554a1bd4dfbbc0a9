use super::*;

const START: u64 = 100;

fn held_by(process: ProcessId) -> Ownership {
    Ownership { holder: Some(process), alive_at: START, ..Ownership::default() }
}

fn ask(ownership: &mut Ownership, hub: HubId, process: ProcessId, has_waiting: bool, now: u64) -> Verdict {
    let request = Request { applicant: Applicant { process, is_alone: false, has_waiting }, ..Request::default() };
    let verdict = ownership.judge(hub, request, WordOfHolder { hub: Some(0), has_hung_up: false, heard_to: now }, now);
    if verdict == Verdict::Admitted && !ownership.is_held_by(process) {
        ownership.hand_to(process, now);
    }
    verdict
}

/// A running process.
#[derive(Clone, Copy)]
struct Machine {
    is_sent_readings: bool,
    /// How long its log takes to reach a hub's disk, once it has the place.
    rebuild: Duration,
}

const BUSY: Machine = Machine { is_sent_readings: true, rebuild: Duration::ZERO };
const IDLE: Machine = Machine { is_sent_readings: false, ..BUSY };

/// Each change of hands in 300 s, as the new holder and the second. All start with readings that wait, and the first has the place.
fn turns(machines: &[Machine]) -> Vec<(ProcessId, u64)> {
    let (mut ownership, mut cursor, mut turns) = (held_by(0), Cursor::START, Vec::new());
    let (mut is_waiting, mut since) = (vec![true; machines.len()], START);
    for now in START..START + ticks(Duration::from_secs(300)) {
        let holder = ownership.holder.unwrap() as usize;
        let (time, readings) = (now as i64, cursor.readings + u64::from(machines[holder].is_sent_readings));
        let copied_to = Some(time).filter(|_| now - since >= ticks(machines[holder].rebuild));
        let old = std::mem::replace(&mut cursor, Cursor { time, readings, copied_to, ..Cursor::START });
        ownership.confirm(now);
        ownership.cursor_moved(old, cursor, true, now);
        is_waiting[holder] = machines[holder].is_sent_readings;
        for process in (0..machines.len() as ProcessId).filter(|_| now.is_multiple_of(ticks(REDIAL_EVERY))) {
            if !ownership.is_held_by(process)
                && ask(&mut ownership, 0, process, is_waiting[process as usize], now) == Verdict::Admitted
            {
                turns.push((process, (now - START) / ticks(Duration::from_secs(1))));
                since = now;
            }
        }
    }
    turns
}

#[test]
fn processes_that_are_all_sent_readings_take_turns_in_order() {
    assert_eq!(turns(&[BUSY; 3]), [(1, 60), (2, 125), (0, 190), (1, 255)]);
}

#[test]
fn a_copy_that_is_sent_nothing_has_one_short_turn() {
    assert_eq!(turns(&[BUSY, IDLE]), [(1, 60), (0, 75)]);
}

#[test]
fn a_turn_begins_only_once_the_holders_log_is_on_a_hubs_disk() {
    assert_eq!(turns(&[BUSY, Machine { rebuild: Duration::from_secs(100), ..BUSY }]), [(1, 60), (0, 220), (1, 285)]);
}

#[test]
fn a_restart_waits_only_until_the_old_process_is_stale_however_late_its_last_report() {
    let mut ownership = held_by(1);
    assert_eq!(ask(&mut ownership, 0, 2, true, 103), Verdict::Wait);
    ownership.confirm(103);
    assert_eq!(ask(&mut ownership, 0, 2, true, 102 + ticks(OWNER_HOLD)), Verdict::Wait);
    assert_eq!(ask(&mut ownership, 0, 2, true, 103 + ticks(OWNER_HOLD)), Verdict::Admitted);
}

#[test]
fn a_refusal_at_each_of_many_hubs_raises_no_alarm_until_one_is_dialled_again() {
    let mut ownership = held_by(1);
    ask(&mut ownership, 0, 2, false, 100);
    ownership.confirm(120);
    let mut raises_alarm = |hub, now| {
        assert_eq!(ask(&mut ownership, hub, 2, false, now), Verdict::Copy);
        ownership.copied_at.is_some()
    };
    assert!((0..6).all(|hub| !raises_alarm(hub, 121)));
    assert!(raises_alarm(0, 121 + ticks(REDIAL_EVERY)));
}

#[test]
fn a_hub_that_vouches_for_a_holder_just_after_its_death_raises_no_alarm() {
    let mut ownership = held_by(1);
    ask(&mut ownership, 0, 2, true, 100);
    ownership.confirm(110);
    [110, 122].into_iter().for_each(|now| assert_eq!(ask(&mut ownership, 0, 2, true, now), Verdict::Copy));
    assert_eq!(ownership.copied_at, None);
}

#[test]
fn a_holder_that_is_only_heard_raises_the_alarm_once_that_has_outlasted_any_last_packet() {
    let mut ownership = held_by(1);
    ask(&mut ownership, 0, 2, true, 100);
    let mut raises_alarm = |now| {
        ownership.hear(now);
        assert_eq!(ask(&mut ownership, 0, 2, true, now), Verdict::Copy);
        ownership.copied_at.is_some()
    };
    let late = 100 + ticks(OWNER_HOLD);
    assert!(!raises_alarm(late) && !raises_alarm(late + ticks(REDIAL_EVERY)));
    assert!(raises_alarm(late + ticks(OWNER_HOLD)));
}

/// A hub may pass on a request from before the turn in which those readings counted.
#[test]
fn a_rival_is_owed_no_turn_once_it_says_that_nothing_waits() {
    let mut ownership = held_by(1);
    ownership.both_run([1, 2], 100);
    ask(&mut ownership, 0, 2, true, 100);
    assert_eq!(ownership.next_in_turn(OWNER_HOLD, 130), Some(2));
    ask(&mut ownership, 1, 2, false, 110);
    assert_eq!(ownership.next_in_turn(OWNER_HOLD, 130), None);
}

#[test]
fn two_new_processes_do_not_take_turns_at_displacing_each_other() {
    let mut ownership = Ownership::default();
    assert_eq!(ask(&mut ownership, 0, 1, true, 100), Verdict::Admitted);
    assert_eq!(ask(&mut ownership, 1, 2, true, 101), Verdict::Wait);
    assert_eq!(ask(&mut ownership, 1, 2, true, 100 + ticks(GIVE_UP)), Verdict::Admitted);
}

/// A later move to that hub would name the dead process.
#[test]
fn a_restart_at_its_own_hub_ends_a_move_of_the_old_process() {
    let mut ownership = Ownership { placed_at: [1].into(), ..held_by(1) };
    ownership.hand_to(2, 200);
    assert!(!ownership.may_be_adopted_by(1));
}

#[test]
fn a_quiet_holder_is_woken_at_intervals_however_often_a_rival_is_judged() {
    let (mut ownership, apart) = (Ownership::default(), ticks(REDIAL_EVERY));
    let wakings = [0, 0, 1, apart - 1, apart, apart].map(|after| ownership.rouse(OWNER_TURN, 1000 + after));
    assert_eq!(wakings, [true, false, false, false, true, false]);
}
