//! Three members in a simulation. Raft is reduced to what it needs of its disks: two that deal with each other decide the next
//! term or entry after the highest that either knows. If that has been decided before, a term has two leaders, or an entry is lost.

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::types::{LogId, Vote};

const NAMES: [&str; 3] = ["r1", "r2", "r3"];

/// Rules that a run leaves out, to show that each is needed.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Slip {
    IgnoresTheWitness,
    IgnoresTheGiversFloor,
    LeavesAForgottenPledge,
    ForgetsAtARestart,
    PledgesBeforeItHasCaughtUp,
}

/// The last term, and the last entry.
type Known = [u64; 2];

fn highest(one: Known, other: Known) -> Known {
    [0, 1].map(|kind| one[kind].max(other[kind]))
}

fn floor([term, index]: Known) -> Floor {
    Floor { vote: Some(Vote::new(term, 0)), last: Some(LogId::new(Vote::new(0, 0).leader_id, index)) }
}

#[derive(Clone, Default)]
struct Disk {
    known: Known,
    pledge: Option<Pledge>,
}

#[derive(Default)]
struct Member {
    is_unproven: bool,
    disk: Disk,
    image: Disk,
    floor: Known,
    pledges: Pledges,
    /// Replies to its checkups that are on their way, by sender.
    replies: [Option<Option<Offer>>; 3],
}

#[derive(Default)]
struct World {
    members: [Member; 3],
    decided: Known,
    notes: Vec<String>,
    /// Removals and repeated writes, which the witness may carry out at any later time.
    lagging: Vec<(String, bool)>,
    /// How often a pledge admitted a disk: one that was whole, and one that had gone back.
    vouched: [u32; 2],
}

impl World {
    fn exchange(&mut self, a: usize, b: usize) -> bool {
        self.members[a].pledges.allows(NAMES[b])
            && self.members[b].pledges.deal_with(NAMES[a])
            && self.members[a].pledges.deal_with(NAMES[b])
    }

    fn decide(&mut self, a: usize, b: usize, kind: usize) -> Result<bool, String> {
        let mut known = highest(self.members[a].disk.known, self.members[b].disk.known);
        if [a, b].iter().any(|&it| highest(known, self.members[it].floor) != known) || !self.exchange(a, b) {
            return Ok(false);
        }
        if known != self.decided {
            return Err(format!("{} and {} go on from {known:?}, after {:?}", NAMES[a], NAMES[b], self.decided));
        }
        known[kind] += 1;
        (self.members[a].disk.known, self.members[b].disk.known, self.decided) = (known, known, known);
        Ok(true)
    }

    fn end(&mut self, pledge: &Pledge, by_the_witness: bool) {
        let holder = NAMES.iter().position(|name| *name == pledge.to).unwrap();
        match by_the_witness {
            true => self.notes.push(pledge.ended()),
            false => self.members[holder].pledges.release(&pledge.by, pledge.id),
        }
        self.lagging.push((pledge.given(), false));
    }

    fn restart(&mut self, a: usize, slip: Option<Slip>) {
        let member = &mut self.members[a];
        (member.pledges, member.replies) = Default::default();
        member.pledges.resume(member.disk.pledge.clone().filter(|_| slip != Some(Slip::ForgetsAtARestart)));
    }

    /// `a` has the reports of these members, or of a leader among them.
    fn admit(&mut self, a: usize, heard: &[usize], is_decisive: bool, random: &mut StdRng, slip: Option<Slip>) {
        let (mut highest_heard, mut is_vouched, mut forgotten) = (Known::default(), false, Vec::new());
        for &peer in heard {
            let Member { disk, pledges, is_unproven, floor: own_floor, .. } = &mut self.members[peer];
            highest_heard = highest(highest_heard, disk.known);
            let Some((pledge, is_covered)) = pledges.report(floor(disk.known)) else { continue };
            is_vouched |= !*is_unproven
                && highest(disk.known, *own_floor) == disk.known
                && (is_covered || slip == Some(Slip::IgnoresTheGiversFloor))
                && (pledge.stands_by(&self.notes) || slip == Some(Slip::IgnoresTheWitness));
            forgotten.extend((pledge.by == NAMES[a] && slip != Some(Slip::LeavesAForgottenPledge)).then_some(pledge));
        }
        if is_decisive || is_vouched {
            forgotten.iter().for_each(|pledge| self.end(pledge, random.random()));
            let member = &mut self.members[a];
            self.vouched[usize::from(member.disk.known != self.decided)] += u32::from(!is_decisive);
            (member.is_unproven, member.floor) = (false, highest_heard);
        }
    }

    fn step(&mut self, random: &mut StdRng, now: Instant, slip: Option<Slip>) -> Result<(), String> {
        let mut order = [0, 1, 2];
        order.shuffle(random);
        let [a, b, c] = order;
        let takes_part = self.members.each_ref().map(|it| !it.is_unproven);
        let is_sound = |it: &Member| !it.is_unproven && highest(it.disk.known, it.floor) == it.disk.known;
        let may_pledge = is_sound(&self.members[a]) || slip == Some(Slip::PledgesBeforeItHasCaughtUp);
        match random.random_range(0..100) {
            0..6 if takes_part[a] && takes_part[b] => _ = self.decide(a, b, random.random_range(0..2))?,
            6..16 => self.members[a].pledges.note_presence(NAMES[b], random.random(), now),
            16..50 if takes_part[a] => match self.members[a].pledges.step(&[NAMES[b], NAMES[c]], may_pledge, now) {
                Some(Step::GiveTo(to)) => {
                    let pledge = Pledge { id: random.random(), by: NAMES[a].into(), to };
                    self.notes.push(pledge.given());
                    self.lagging.push((pledge.given(), true));
                    let member = &mut self.members[a];
                    member.pledges.give(pledge.clone());
                    member.disk.pledge = Some(pledge);
                    member.pledges.note_stored(floor(member.disk.known));
                }
                Some(Step::End(pledge)) => {
                    self.end(&pledge, random.random());
                    self.members[a].pledges.note_ended();
                    self.members[a].disk.pledge.take_if(|_| random.random_bool(0.9));
                }
                None => {}
            },
            50..80 => match self.members[a].replies[b].take() {
                Some(offer) => self.members[a].pledges.hear(NAMES[b], offer),
                None => {
                    self.members[a].pledges.ask(NAMES[b]);
                    self.members[a].replies[b] = Some(self.members[b].pledges.offer_for(NAMES[a]));
                }
            },
            80..82 if !self.lagging.is_empty() => {
                let (note, is_added) = self.lagging.swap_remove(random.random_range(0..self.lagging.len()));
                self.notes.retain(|it| *it != note);
                self.notes.extend(is_added.then_some(note));
            }
            82 => self.members[a].image = self.members[a].disk.clone(),
            83 if is_sound(&self.members[a]) => self.restart(a, slip),
            // Only a minority may have forgotten anything.
            84..88 if is_sound(&self.members[b]) && is_sound(&self.members[c]) => {
                let member = &mut self.members[a];
                if random.random() {
                    member.disk = member.image.clone();
                }
                member.is_unproven = true;
                self.restart(a, slip);
            }
            88..95 if !takes_part[a] => self.admit(a, &[b], false, random, slip),
            95 if !takes_part[a] => self.admit(a, &[b, c], true, random, slip),
            96..100 if !takes_part[a] && self.decide(b, c, 0)? => self.admit(a, &[b], true, random, slip),
            _ => {}
        }
        Ok(())
    }
}

fn run(seed: u64, slip: Option<Slip>) -> Result<[u32; 2], String> {
    let (mut world, mut random, start) = (World::default(), StdRng::seed_from_u64(seed), Instant::now());
    for step in 0..2000 {
        world.step(&mut random, start + step * ABSENT_FOR, slip).map_err(|why| format!("seed {seed}: {why}"))?;
    }
    Ok(world.vouched)
}

#[test]
fn nothing_is_decided_twice_through_reboots_old_images_late_replies_and_a_lagging_witness() {
    let vouched = Vec::from_iter((0..20_000).map(|seed| run(seed, None).unwrap()));
    let [whole, behind] = [0, 1].map(|kind| vouched.iter().map(|it| it[kind]).sum::<u32>());
    println!("pledges admitted {whole} disks that had everything, and {behind} that did not");
    assert!(whole > 1000 && behind > 1000, "the runs hardly use pledges");
}

#[test]
fn the_simulation_finds_each_rule_that_is_left_out() {
    use Slip::*;
    for slip in [
        IgnoresTheWitness,
        IgnoresTheGiversFloor,
        LeavesAForgottenPledge,
        ForgetsAtARestart,
        PledgesBeforeItHasCaughtUp,
    ] {
        let found = (0..20_000).find_map(|seed| run(seed, Some(slip)).err());
        println!("{slip:?}: {}", found.unwrap_or_else(|| panic!("{slip:?} does no harm")));
    }
}

#[test]
fn a_pledge_stands_only_while_one_member_is_absent_and_the_witness_is_trusted() {
    let (others, start) = (["r2", "r3"], Instant::now());
    let (pledge, later) = (Pledge { id: 7, by: "r1".into(), to: "r2".into() }, start + ABSENT_FOR);
    let mut pledges = Pledges::default();
    pledges.note_presence("r3", false, start);
    assert_eq!((pledges.step(&others, true, start), pledges.step(&others, false, later)), (None, None));
    assert_eq!(pledges.step(&others, true, later), Some(Step::GiveTo("r2".into())));
    pledges.give(pledge.clone());
    assert!(pledges.offer_for("r2").is_none() && !pledges.allows("r3"));
    pledges.note_stored(Floor::default());
    assert!(pledges.step(&others, true, later).is_none() && pledges.offer_for("r2").is_some());

    for (name, takes_part, may_pledge) in [("r3", true, true), ("r2", false, true), ("r2", true, false)] {
        let mut pledges = pledges.clone();
        pledges.note_presence(name, takes_part, later);
        assert_eq!(pledges.step(&others, may_pledge, later), Some(Step::End(pledge.clone())));
        assert!(pledges.offer_for("r2").is_none() && !pledges.allows("r3"));
    }
}

/// Otherwise r3 could be admitted by that other pledge, and never learn of its own.
#[test]
fn a_member_that_is_pledged_holds_none_but_its_partners() {
    let offer = || Some((Pledge { id: 3, by: "r3".into(), to: "r1".into() }, Floor::default()));
    let mut pledges = Pledges::default();
    pledges.ask("r3");
    pledges.hear("r3", offer());
    assert_eq!(pledges.held_from(), Some("r3"));
    pledges.give(Pledge { id: 1, by: "r1".into(), to: "r2".into() });
    pledges.ask("r3");
    pledges.hear("r3", offer());
    assert_eq!(pledges.held_from(), None);
}
