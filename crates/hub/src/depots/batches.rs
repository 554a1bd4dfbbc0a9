//! Takes the events that are waiting together, so that their frames can be decoded side by side. Bulky messages are coded so too.

use std::collections::BTreeMap;

use tiertrack_protocol::message::HubToDepot;
use tiertrack_protocol::{Conn, Effect, Effects, Event, Now};

use super::channel::Channel;
use crate::{Hub, workers};

/// Fewer frames than this are decoded sooner than other threads are woken.
const WORTH_SHARING: usize = 8;

impl Hub {
    /// The same as a [`Hub::step`] for each in turn, except that what goes to another hub is one write.
    pub fn step_all(&mut self, now: Now, events: Vec<Event>) -> Effects {
        self.clock = now.mono + self.offset;
        self.decode_ahead(&events);
        let (mut all, mut writes) = (Effects::default(), BTreeMap::new());
        for event in events {
            let Effects { actions, wake_at } = self.step(now, event);
            all.wake_at = wake_at;
            for action in actions {
                if let Effect::Send(conn, bytes) = &action
                    && self.watch.has(*conn)
                    && let place = *writes.entry(*conn).or_insert(all.actions.len())
                    && let Some(Effect::Send(_, earlier)) = all.actions.get_mut(place)
                {
                    earlier.extend(bytes);
                } else {
                    all.actions.push(action);
                }
            }
        }
        all
    }

    /// Takes at most one message for each link.
    pub(crate) fn send_side_by_side(&mut self, messages: Vec<(Conn, HubToDepot)>, is_shared: bool) {
        let take = |(conn, message)| Some((conn, message, std::mem::take(&mut self.links.get_mut(&conn)?.channel), 0));
        let mut jobs = Vec::from_iter(messages.into_iter().filter_map(take));
        let code = |(_, message, channel, size): &mut (_, HubToDepot, Channel, _)| *size = channel.queue(message);
        match is_shared {
            true => workers::for_each(&mut jobs, code),
            false => jobs.iter_mut().for_each(code),
        }
        for (conn, _, mut channel, size) in jobs {
            self.traffic.other += size as u64;
            channel.flush(conn, &mut self.out);
            self.links.modify(conn, |link| link.channel = channel);
        }
    }

    fn decode_ahead(&mut self, events: &[Event]) {
        let mut chunks: BTreeMap<Conn, &[u8]> = BTreeMap::new();
        for event in events {
            if let Event::Received(conn, bytes) = *event
                && self.links.get(&conn).is_some_and(|link| link.was_welcomed())
            {
                chunks.entry(conn).or_insert(bytes);
            }
        }
        if chunks.len() < WORTH_SHARING || !workers::is_large(self.links.len()) {
            return;
        }
        let (beat, most) = (self.beat(), self.light_bytes(true));
        let take = |(conn, bytes)| Some((conn, bytes, std::mem::take(&mut self.links.get_mut(&conn)?.channel)));
        let mut channels = Vec::from_iter(chunks.into_iter().filter_map(take));
        workers::for_each(&mut channels, |(_, bytes, channel)| channel.decode_ahead(bytes, beat, most));
        channels.into_iter().for_each(|(conn, _, channel)| self.links.modify(conn, |link| link.channel = channel));
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::message::{DepotToHub, Need};
    use tiertrack_protocol::wire::Encoder;
    use tiertrack_protocol::{Peer, Route};

    use super::*;
    use crate::Config;

    #[test]
    fn events_that_are_taken_together_have_the_effects_of_each_in_turn() {
        let (now, conns) = (Now::from_millis(0, 0), || (1..=400).map(|number| 2 * number));
        let new_hub = || {
            let roots = vec![Route { name: "r1".into(), address: String::new() }];
            let mut hub = Hub::new(Config { roots, watched: Vec::new(), run: 1, has_archive: false }, now);
            for conn in conns() {
                drop(hub.step(now, Event::Accepted(conn, Peer { name: format!("d{conn}"), serial: 1, is_hub: false })));
                hub.links.modify(conn, |link| link.session.pass_for_welcomed());
            }
            hub
        };
        let hello = DepotToHub::Hello { process: 0, serial: 0, rank: 0, need: Need::Standby, has_waiting: false };
        let mut encoder = Encoder::default();
        let [hello, ping] = [hello, DepotToHub::Ping { session: 1, need: Need::Standby }].map(|it| encoder.encode(&it));
        let chunks = |conn: Conn| {
            [&hello[..], if conn.is_multiple_of(10) { &[1, 1] } else { &ping }].map(|it| Event::Received(conn, it))
        };
        let (events, mut in_turn) = (Vec::from_iter(conns().flat_map(chunks)), new_hub());
        let expected = Vec::from_iter(events.iter().flat_map(|event| in_turn.step(now, event.clone()).actions));
        assert_eq!((in_turn.links.len(), expected.len()), (320, 800));
        assert_eq!(new_hub().step_all(now, events).actions, expected);
    }
}
