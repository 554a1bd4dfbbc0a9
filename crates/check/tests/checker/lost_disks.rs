//! d4's log at the close is believed about when a reading counts, and never about whether it does.

use tiertrack_check::sent::{Line, Sent};
use tiertrack_check::violation::Kind::{self, *};

use crate::honest::{Run, at};
use crate::{HONEST, found};

/// The answers are made to fit the doctored log, so only the receipts can show that it is wrong.
fn found_with(doctor: impl FnOnce(&mut Sent, &mut Vec<Line>)) -> Vec<Kind> {
    let mut sent = HONEST.sent.clone();
    let mut log = sent[3].log.take().unwrap();
    doctor(&mut sent[3], &mut log);
    log.sort_by_key(|line| line.logged_at);
    sent[3].log = Some(log);
    found(|run| *run = Run::of(sent))
}

/// The first reading of a batch is sent again with the first batch after the loss.
fn send_again(sent: &mut Sent, batch: usize) -> Line {
    let reading = sent.batches[batch].taken[0];
    sent.batches[95].taken.push(reading);
    Line { logged_at: at(98) + 10, name: reading.sensor, time: reading.time, value: reading.value }
}

#[test]
fn a_reading_that_is_sent_again_counts_if_it_was_lost_and_not_if_it_was_covered() {
    assert_eq!(found_with(|sent, log| log.push(send_again(sent, 94))), []);
    assert_eq!(found_with(|sent, _| _ = send_again(sent, 94)), [Count]);
    assert_eq!(found_with(|sent, _| _ = send_again(sent, 90)), []);
    assert!(found_with(|sent, log| log.push(send_again(sent, 90))).contains(&Count));
}

#[test]
fn rejects_a_log_that_lacks_alters_or_invents_a_reading() {
    assert_eq!(found_with(|_, log| _ = log.remove(100)), [Count], "that was covered");
    assert_eq!(found_with(|_, log| _ = log.remove(250)), [Count], "that the new disk took");
    assert_eq!(found_with(|sent, _| sent.losses[0].copied = 95), [Count], "that the old copy has");
    assert!(found_with(|_, log| log[100].value += 0.001).contains(&Count));
    assert!(found_with(|_, log| log.push(Line { time: at(120) + 1, ..log[250] })).contains(&Count));
}

#[test]
fn only_a_reading_that_was_not_covered_before_the_loss_may_count_later() {
    assert_eq!(found_with(|_, log| log[190].logged_at += 500), []);
    assert_eq!(found_with(|_, log| log[100].logged_at += 500), [Receipt]);
    assert_eq!(found_with(|_, log| log[190].logged_at -= 500), [Clock]);
}

#[test]
fn rejects_a_loss_that_no_reset_shows() {
    assert_eq!(found(|run| run.frames.iter_mut().for_each(|frame| frame.sources[3].reset_at = None)), [Count]);
}

#[test]
fn a_pending_reading_frees_only_its_own_batch_from_its_log_time() {
    let count_later = |pending_in: usize| {
        found_with(|sent, log| {
            let own = sent.batches.iter().position(|it| it.logged_at == Some(log[100].logged_at)).unwrap();
            sent.batches[own - pending_in].has_pending = true;
            log[100].logged_at += 500;
        })
    };
    assert_eq!([count_later(0), count_later(1)], [vec![], vec![Receipt]]);
}

#[test]
fn a_reset_may_be_before_what_the_lost_disk_had_reported_but_must_show_before_the_next_one_is_covered() {
    let shown_from = |second: usize| {
        found(|run| {
            for (frame, shown) in run.frames.iter_mut().zip(0..) {
                frame.sources[3].reset_at = frame.sources[3].reset_at.map(|at| at - 500).filter(|_| shown >= second);
            }
        })
    };
    assert_eq!([shown_from(0), shown_from(102)], [vec![], vec![Reset]]);
}
