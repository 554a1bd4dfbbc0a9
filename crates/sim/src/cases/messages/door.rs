//! One machine's intake. Like the daemon it only carries messages: each decision is the [`Listener`]'s or the depot's.

use std::sync::Arc;

use tiertrack_depot::{IntakeError, Origin, Receipt};
use tiertrack_intake::broker::copies::Filters;
use tiertrack_intake::broker::{Listener, Publication, Received};
use tiertrack_intake::{Delivery, Files, Form, Intake, MemoryFiles};
use tiertrack_query::{Millis, Time};

use crate::clock::Instant;
use crate::site::Site;

pub const PING_EVERY: Millis = 15_000;

#[derive(Default)]
pub struct Door {
    pub files: Arc<MemoryFiles>,
    /// While its process runs, which has this boot.
    running: Option<(u64, Intake, Listener)>,
    /// What has come from its broker, and has yet to be taken. `None` while it is not connected.
    pub held: Option<Vec<(usize, Received)>>,
    /// Of its pings.
    unanswered: usize,
    pinged_at: Time,
}

impl Door {
    pub fn with(files: &MemoryFiles) -> Door {
        Door { files: files.copy().into(), ..Door::default() }
    }

    /// Follows its process, which may have started or stopped. Returns whether that takes messages.
    pub fn tend(&mut self, site: &mut Site, at: Instant) -> bool {
        let (now, boot) = (site.clock.now(at), site.boot);
        if self.running.as_ref().is_some_and(|it| it.0 != boot || site.process.is_none()) {
            *self = Door::with(&self.files);
        }
        let Some(depot) = &mut site.process else { return false };
        let (_, intake, listener) = self.running.get_or_insert_with(|| {
            depot.note_queue_taken(0);
            let intake = Intake::open(self.files.clone(), depot, now).expect("memory can be read");
            (boot, intake, Listener::open(&*self.files, vec!["readings/#".into()], None).expect("memory can be read"))
        });
        intake.tend(depot, now);
        listener.follow(intake.vocabulary(), depot.date(now));
        at >= site.warm_at && depot.check_ready_for(Origin::Broker).is_ok()
    }

    pub fn has_left_its_broker(&self) -> bool {
        self.running.as_ref().is_some_and(|it| it.2.has_left())
    }

    /// Whether it reads no more from this connection, and ends it once all are acknowledged.
    pub fn is_parting(&self) -> bool {
        self.running.as_ref().is_some_and(|it| it.2.parting().is_some())
    }

    /// Whether its power has gone in a write, so that it has said nothing since.
    pub fn has_failed(&self, site: &Site) -> bool {
        self.files.has_failed() || site.log().failed
    }

    pub fn has(&self, sensor: &str) -> bool {
        self.running.as_ref().is_some_and(|it| it.1.vocabulary().is_sensor(sensor))
    }

    pub fn post(
        &mut self,
        site: &mut Site,
        at: Instant,
        form: Form,
        (body, key): (String, Option<&str>),
    ) -> Option<Receipt> {
        let (now, depot, (_, intake, _)) = (site.clock.now(at), site.process.as_mut()?, self.running.as_mut()?);
        let request = (body.into(), key.map(str::as_bytes));
        let delivery = Delivery::of_request(form, request, depot.date(now), intake.vocabulary()).ok()?;
        intake.take(depot, now, &delivery).ok().map(|it| it.receipt)
    }

    pub fn connect(&mut self, site: &Site, at: Instant) {
        if let (Some((_, _, listener)), Some(depot)) = (&mut self.running, &site.process) {
            listener.connected(true, depot.date(site.clock.now(at)));
            (self.held, self.unanswered) = (Some(Vec::new()), 0);
        }
    }

    pub fn receive(&mut self, site: &Site, at: Instant, (message, publication): (usize, Publication)) {
        if let (Some((_, _, listener)), Some(depot), Some(held)) = (&mut self.running, &site.process, &mut self.held) {
            held.extend(
                listener.came(publication, Filters::default(), depot.date(site.clock.now(at))).map(|it| (message, it)),
            );
        }
    }

    /// Takes what is held. Returns each message that may be acknowledged, with its packet id and whether any of it was rejected.
    pub fn take_held(&mut self, site: &mut Site, at: Instant) -> Result<Vec<(usize, Option<u16>, bool)>, IntakeError> {
        let (Some((_, intake, listener)), Some(depot), Some(held)) =
            (&mut self.running, &mut site.process, &mut self.held)
        else {
            return Ok(Vec::new());
        };
        let (now, all) = (site.clock.now(at), Vec::from_iter(held.iter().map(|it| it.1.clone())));
        let mut taken = Vec::new();
        if !all.is_empty() {
            listener.note_busy(depot.date(now));
            let group = listener.read(&all, intake.vocabulary(), depot.date(now));
            save(listener, &self.files);
            let receipt = intake.take(depot, now, &group.delivery)?.receipt;
            let expected = Vec::from_iter(receipt.expected.iter().map(|&index| group.source_of(index)));
            let troubles = group.troubles(receipt);
            for (place, ((no, it), trouble)) in held.drain(..).zip(troubles).enumerate() {
                taken.push((no, it.message.packet_id, trouble.is_some() || expected.contains(&place)));
            }
        }
        listener.acknowledged(depot.date(now));
        listener.take_news_of_queue().into_iter().for_each(|fleet| depot.note_queue_taken(fleet));
        depot.note_caught_up(listener.caught_up_to());
        if !listener.unsaved().is_empty() {
            save(listener, &self.files);
        }
        Ok(taken)
    }

    /// Whether the daemon would ping now.
    pub fn wants_ping(&self, site: &Site, at: Instant) -> bool {
        let (Some((_, _, listener)), Some(depot)) = (&self.running, &site.process) else { return false };
        let now = depot.date(site.clock.now(at));
        listener.wants_ping(now, depot.awaits_broker_to()) || self.unanswered == 0 && now >= self.pinged_at + PING_EVERY
    }

    /// It goes after the acknowledgements.
    pub fn ping(&mut self, site: &Site, at: Instant) {
        if let (Some((_, _, listener)), Some(depot)) = (&mut self.running, &site.process) {
            (self.unanswered, self.pinged_at) = (self.unanswered + 1, depot.date(site.clock.now(at)));
            listener.ping_sent(self.pinged_at);
        }
    }

    pub fn answer_pings(&mut self, site: &Site, at: Instant) {
        let (Some((_, _, listener)), Some(depot)) = (&mut self.running, &site.process) else { return };
        (0..std::mem::take(&mut self.unanswered)).for_each(|_| listener.ping_answered(depot.date(site.clock.now(at))));
    }
}

fn save(listener: &mut Listener, files: &MemoryFiles) {
    let has_worked = listener.unsaved().iter().all(|(name, bytes)| files.replace(name, bytes).is_ok());
    listener.saved(has_worked);
}
