//! Whether to believe a hub's word for the roots' time.
//!
//! To sign every heartbeat would multiply what a depot's link carries. So the depot keeps a time that no hub can move, and believes any word
//! that is near it. That is its own clock at the start, and then the last fresh warrant's. With true clocks it never has to ask.

use tiertrack_protocol::message::HubHeartbeat;
use tiertrack_protocol::time::{ClockOffset, Duration, Mono};
use tiertrack_protocol::timing::{CLOCK_TOLERANCE, CLOCKS_AGREE, ROOT_TIME_DELAY};
use tiertrack_protocol::{Conn, Now};
use tiertrack_query::{Log, Time};

use crate::Depot;

pub(super) struct KnownTime {
    offset: ClockOffset,
    /// How long its warrant took to come, which a hub can draw out. The roots' time may be ahead by as much.
    took: Duration,
    asked_at: Mono,
}

impl KnownTime {
    pub fn at_start(now: Now) -> KnownTime {
        KnownTime { offset: now.wall_offset(), took: Duration::ZERO, asked_at: now.mono }
    }

    /// The roots' time was `wall` at some moment from `asked_at` to `mono`.
    pub fn hear(&mut self, wall: Time, asked_at: Mono, mono: Mono) {
        if asked_at >= self.asked_at {
            *self = KnownTime { offset: ClockOffset::new(wall, mono), took: mono - asked_at, asked_at };
        }
    }

    /// Any word may be this late, and a true clock then takes no notice of it.
    pub fn earliest(&self, mono: Mono) -> Time {
        self.offset.at(mono) + self.took - ROOT_TIME_DELAY
    }

    pub fn latest(&self, mono: Mono) -> Time {
        self.offset.at(mono) + (CLOCKS_AGREE + self.took).min(CLOCK_TOLERANCE)
    }
}

impl<L: Log> Depot<L> {
    /// So it does if the heartbeat has none.
    pub(super) fn believes_time(&self, mono: Mono, conn: Conn, heartbeat: &HubHeartbeat) -> bool {
        let known = &self.trust.time;
        let time = heartbeat.wall_offset.map(|offset| offset.at(self.hub_clock(mono, conn, heartbeat)));
        time.is_none_or(|time| (known.earliest(mono) + 1..=known.latest(mono)).contains(&time))
    }

    /// The roots' time by a heartbeat that has been screened. One may be kept, and the hub's clock is the hub's to move meanwhile.
    pub(crate) fn root_time_by(&self, mono: Mono, conn: Conn, heartbeat: &HubHeartbeat) -> Option<Time> {
        let offset = heartbeat.wall_offset.filter(|_| self.believes_time(mono, conn, heartbeat))?;
        Some(offset.at(self.hub_clock(mono, conn, heartbeat)))
    }

    /// A heartbeat may have waited out a pause of this process, which earlier ones on its link then show.
    fn hub_clock(&self, mono: Mono, conn: Conn, heartbeat: &HubHeartbeat) -> Mono {
        self.parents.clock(conn).map_or(heartbeat.clock, |(known, _)| known.at(mono).max(heartbeat.clock))
    }
}
