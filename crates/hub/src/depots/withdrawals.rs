//! A hub that has been held up may be about to read that a place has been withdrawn. So it reads on for a moment before it acts on any.

use tiertrack_protocol::Conn;
use tiertrack_protocol::message::{Place, RootToHub, Verdict};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{BURST_LULL, WIRED_LOSS};

use crate::Hub;

#[derive(Default)]
pub(crate) struct LatePlaces {
    /// When the hub asked to be woken.
    pub due_at: Option<Mono>,
    /// While it is catching up.
    until: Option<Mono>,
    stalled_at: Option<Mono>,
    /// Each with the link that it came on.
    places: Vec<(Conn, String, Option<Place>)>,
}

impl LatePlaces {
    /// Call at the start of each step.
    pub fn note_time(&mut self, clock: Mono) {
        if self.due_at.is_some_and(|at| clock.saturating_since(at) > WIRED_LOSS) && self.until.is_none() {
            (self.until, self.stalled_at) = (Some(clock + BURST_LULL), self.due_at);
        }
    }

    /// Since when the hub has been held up, if it is catching up now.
    pub fn stalled_at(&self) -> Option<Mono> {
        self.until.and(self.stalled_at)
    }
}

impl Hub {
    /// Returns the message, unless it has been dealt with.
    pub(crate) fn put_off_places(&mut self, conn: Conn, message: RootToHub) -> Option<RootToHub> {
        let late = &mut self.late_places;
        match message {
            RootToHub::Places(places) if late.until.is_some() => {
                late.places.extend(places.into_iter().map(|(name, place)| (conn, name, place)));
            }
            RootToHub::Withdrawn(names) => {
                let admits = |place: &Place| matches!(place.verdict, Some((_, Verdict::Admitted)));
                for (_, name, _) in
                    late.places.extract_if(.., |it| it.2.as_ref().is_some_and(admits) && names.contains(&it.1))
                {
                    self.announcer.repeat(&name);
                    self.announcer.requests.note(self.clock);
                }
            }
            RootToHub::Heartbeat(_) | RootToHub::Probe | RootToHub::Grants { .. } => return Some(message),
            // It may rest on the places before it.
            _ => {
                self.take_late_places();
                return Some(message);
            }
        }
        None
    }

    /// Returns when to call again.
    pub(crate) fn place_if_caught_up(&mut self) -> Mono {
        if self.late_places.until.take_if(|until| *until <= self.clock).is_some() {
            self.take_late_places();
        }
        self.late_places.until.unwrap_or(Mono::NEVER)
    }

    fn take_late_places(&mut self) {
        for (conn, name, place) in std::mem::take(&mut self.late_places.places) {
            if self.uplink.active() == Some(conn) {
                self.place(&name, place);
            }
        }
    }
}
