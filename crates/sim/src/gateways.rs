//! Takes readings from devices to depots, and notes what the depots' disks then have.
//!
//! A device reads at the site where it joined the fleet. Its readings reach the gateway of every depot that it has been given to, so a
//! moved logger sends the same ones to both. A gateway sends to its depot, or to a clone that shares its address.

use anyhow::{Context, Result, ensure};
use tiertrack_depot::{Incoming, Origin, Receipt, Sending, TooWide};
use tiertrack_query::{Log, Logged, Mark, Millis, Reading, Record, SensorNo, Version};

use super::clock::{DAY, EPOCH, HOUR, NEVER};
use super::gap::Gap;
use super::net::Host;
use super::oracle::Oracle;
use super::receipts::Exchange;
use super::roster::{Node, SensorId};
use super::world::World;
use super::wrong_boots::is_years_out;

/// For so long at a time, an unruly device that has moved is heard by one of its gateways, or by all.
const IN_RANGE_FOR: Millis = 7000;

impl World {
    /// The site's devices read, and its gateway sends what it has.
    pub fn feed(&mut self, depot: usize) -> Result<()> {
        self.sites[depot].feed_at = if self.feeding { self.now + self.rng.i64(950..1050) } else { NEVER };
        if !self.feeding {
            return Ok(());
        }
        self.read_devices(depot);
        let mut batch = if self.sites[depot].resends { self.memories_at(depot) } else { Vec::new() };
        let site = &mut self.sites[depot];
        let heard = std::mem::take(&mut site.heard);
        batch.extend(if let Some(delivery) = &mut site.delivery { delivery.reorder(heard) } else { heard });
        // A restore undoes a move that no hub had, and with it the number that a gateway has heard the device under.
        batch.retain(|it| usize::from(it.sensor) < self.oracle.roster.depots[depot].sensors.len());

        let both = [Node::Depot(depot), Node::Copy(depot)];
        let is_shared = self.copies.get(&depot).is_some_and(|copy| copy.is_fed && copy.site.process.is_some());
        let nodes = if is_shared { super::pick(&mut self.rng, &[&both[..1], &both[1..], &both]) } else { &both[..1] };
        let mut receipt = None;
        for &node in nodes {
            if self.net.host(node) != Host::Paused {
                receipt = self.send_to(node, &batch).context(node)?.or(receipt);
            }
        }
        let site = &mut self.sites[depot];
        match receipt {
            Some(_) => (site.resends, site.sensors.history) = (false, 0),
            None => site.delivery.iter_mut().for_each(|delivery| delivery.retry(&batch)),
        }
        self.survives_its_write(depot);
        Ok(())
    }

    fn read_devices(&mut self, depot: usize) {
        let roster = &self.oracle.roster;
        let sensors = &roster.depots[depot].sensors;
        for reading in self.sites[depot].sensors.batch(sensors.len(), EPOCH + self.now) {
            let id = SensorId { depot, number: reading.sensor.into() };
            let Some(newest) = roster.newest_of(id) else { continue };
            let seconds = newest.profile_in(Version::MAX).period.map_or(1, |period| period / 1000);
            if (reading.time / 1000 + id.number as i64) % seconds != 0 {
                continue;
            }
            self.sites[depot].sensors.remember(reading);
            let places = Vec::from_iter(roster.places_of(id));
            let turn = (self.now / IN_RANGE_FOR) as usize % (places.len() + 1);
            let is_in_range = |place| !self.plan.unruly_sensors || turn == places.len() || turn == place;
            for (_, &(depot, device)) in places.iter().enumerate().filter(|it| is_in_range(it.0)) {
                self.sites[depot].heard.push(Reading { sensor: device as SensorNo, ..reading });
            }
        }
    }

    /// All that is in the memory of each device that a depot has had.
    fn memories_at(&self, depot: usize) -> Vec<Reading> {
        let entry = &self.oracle.roster.depots[depot];
        let devices = (0..).zip(&entry.sensors).filter(|(no, it)| entry.device(&it.name) == Some(usize::from(*no)));
        let memories = devices.map(|(no, it)| (no, self.sites[it.id.depot].sensors.memory(it.id.number)));
        memories.flat_map(|(sensor, memory)| memory.map(move |it| Reading { sensor, ..it })).collect()
    }

    /// Sends a depot one batch, and checks its receipt. Each sensor is given by any number that its name has had there.
    #[cfg(test)]
    pub fn send(&mut self, depot: usize, batch: &[Reading]) -> Result<()> {
        self.send_to(Node::Depot(depot), batch).map(drop)
    }

    /// The same for a depot or its clone. There is no receipt if it is not running, or refuses the batch.
    pub fn send_to(&mut self, node: Node, batch: &[Reading]) -> Result<Option<Receipt>> {
        self.send_as(node, batch, node.depot().is_some_and(|it| self.sites[it].sensors.pass_for_history))
    }

    pub fn send_as(&mut self, node: Node, batch: &[Reading], is_history: bool) -> Result<Option<Receipt>> {
        let (depot, at) = (node.depot().context("only a depot takes readings")?, self.now);
        let Oracle { roster, ledger, .. } = &mut self.oracle;
        let copy = self.copies.get_mut(&depot).filter(|_| node == Node::Copy(depot));
        let (site, sensors) = (copy.map_or(&mut self.sites[depot], |it| &mut it.site), &roster.depots[depot].sensors);
        let Some(process) = site.process.as_mut().filter(|_| at >= site.warm_at) else { return Ok(None) };
        batch.iter().for_each(|it| ledger.send((sensors[usize::from(it.sensor)].id, it.time), it.value));
        let named =
            |&Reading { sensor, time, value }| Ok(Incoming { sensor: &sensors[usize::from(sensor)].name, time, value });
        let (items, too_wide) = (&mut Vec::from_iter(batch.iter().map(named)), TooWide::Rejected);
        let sending = Sending { origin: Origin::Gateway, items, sent: &[], key: None, too_wide, is_history };
        let lasts = process.log().tip().last.clone();
        let outcome = process.take(site.clock.now(at), sending);
        let marks = self.read_disk(node)?;
        match outcome {
            Ok(receipt) => {
                let site = self.site_mut(node);
                (site.refusing_since, site.witness) = (None, receipt.logged_at.or(site.witness));
                let verdict = self.take_receipt(node, depot, batch, &receipt, (&marks, &lasts));
                self.if_judged(verdict).map(|()| Some(receipt))
            }
            Err(why) => {
                self.note(format_args!("{node} refuses {} readings: {why}", batch.len()));
                self.site_mut(node).refusing_since.get_or_insert(at);
                Ok(None)
            }
        }
    }

    fn take_receipt(
        &mut self,
        node: Node,
        depot: usize,
        batch: &[Reading],
        receipt: &Receipt,
        (marks, lasts): (&[Mark], &[Option<Logged>]),
    ) -> Result<()> {
        self.judge_start(node, depot);
        let (at, site) = (self.now, self.site(node));
        let now = site.clock.now(at);
        let log_time = site.process.as_ref().expect("it has just answered").status(now).log_time;
        let error = receipt.logged_at.map_or(0, |logged_at| logged_at - (EPOCH + at));
        ensure!(!self.plan.true_clocks || error.abs() <= 250, "log time is not true: by {error} ms");
        if is_years_out(log_time, at) {
            let machines = [&self.sites[depot]].into_iter().chain(self.copies.get(&depot).map(|copy| &copy.site));
            let lead = machines.map(|it| it.fast_starts.believed_lead()).max().unwrap_or(0);
            let was_believed = (0..=lead + 1000).contains(&(log_time - (EPOCH + at)));
            ensure!(was_believed, "log time has followed a wrong clock: to {log_time}");
            self.oracle.gaps.insert(Gap::FastClockPassesForDowntime);
        }
        let clock = if (now.wall.to_time() - log_time).abs() > 7 * DAY { log_time } else { now.wall.to_time() };

        let Oracle { roster, ledger, truths, gaps, .. } = &mut self.oracle;
        let (entry, truth) = (&roster.depots[depot], &mut truths[depot]);
        let lines = Vec::from_iter(marks.iter().filter_map(|&mark| truth.events.written.get(mark)));
        let newest_number = &|own: usize| {
            let before = |&no: &usize| entry.first_of_stay(no) == entry.first_of_stay(own) && lasts[no].is_some();
            (0..lasts.len()).filter(before).max_by_key(|&no| lasts[no].map(|it| it.time))
        };
        let exchange = Exchange { batch, receipt, lines: &lines, newest_number, entry, clock, at };
        let taken = exchange.check(ledger, gaps)?;
        let is_outdated = batch.iter().any(|&it| exchange.sensor_for(it).is_some_and(|no| entry.sensors[no].retired));
        truth.receipts.note(receipt, &taken);
        if let Some(logged_at) = receipt.logged_at.filter(|_| receipt.accepted > 0 && node == Node::Depot(depot)) {
            let last = truth.events.last_logged_at.replace(logged_at);
            ensure!(last <= Some(logged_at), "log time moved backward: from {last:?} to {logged_at}");
            // "One restored from an old copy cannot know that until it connects."
            let is_aware = !truth.events.was_cloned && truth.speaker == self.sites[depot].disk_number;
            ensure!(!is_aware || logged_at > truth.covered_to, "logged into covered time: at {logged_at}");
        }
        let site = self.site_mut(node);
        site.rejected_at = site.rejected_at.max((!receipt.rejected.is_empty()).then_some(log_time));
        site.logged_under_old_labels += u64::from(receipt.rejected.is_empty() && is_outdated);
        Ok(())
    }

    /// Call whenever a depot or its clone may have written. Returns the marks of the records that no disk had before.
    pub fn read_disk(&mut self, node: Node) -> Result<Vec<Mark>> {
        let Some(depot) = node.depot().filter(|_| self.is_judged()) else { return Ok(Vec::new()) };
        let copy = self.copies.get_mut(&depot).filter(|_| node == Node::Copy(depot));
        let site = copy.map_or(&mut self.sites[depot], |it| &mut it.site);
        let (seen, tip) = (site.read_to, site.log().tip().mark);
        if seen == tip {
            return Ok(Vec::new());
        }
        site.read_to = tip;
        let Oracle { roster, ledger, truths, .. } = &mut self.oracle;
        let written = &mut truths[depot].events.written;
        let machine = if node == Node::Copy(depot) { site.disk_number } else { 0 };
        let (marks, mut losses) = (written.read(site.log(), seen, machine, self.now).context(node)?, Vec::new());
        for line in marks.iter().filter_map(|&mark| written.get(mark)) {
            if let Err(Record::Lost { from, to }) = line.record {
                losses.push((from, to));
            }
            let Some(reading) = line.reading() else { continue };
            let sensor = roster.depots[depot].sensors.get(usize::from(reading.sensor));
            let key = (sensor.context("an unknown sensor was logged")?.id, reading.time);
            ledger.write(key, reading.value, (!line.is_pending()).then_some(line.logged_at)).context(node)?;
            site.holdings.add(key, line.logged_at);
            site.history_logged_at =
                site.history_logged_at.max((reading.time < EPOCH + line.at - HOUR).then_some(line.logged_at));
        }
        for &mark in marks.iter().filter(|_| self.is_traced()) {
            let line = self.oracle.truths[depot].events.written.get(mark).expect("it was just read");
            self.note(format_args!(
                "{node} logs {:x}:{} at {}: {:?}",
                mark.boot, mark.count, line.logged_at, line.record
            ));
        }
        losses.into_iter().try_for_each(|range| self.note_loss(node, range))?;
        Ok(marks)
    }
}
