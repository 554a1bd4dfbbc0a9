//! Keeps one depot's frames, or the root's, from holding up the hub's only thread.
//!
//! A byte can take 10 µs to decode, so a frame can take seconds, and it cannot be decoded in parts. The hub decodes only a little
//! for each link in each beat. Any frame beyond that is handed to the driver, to be decoded on another thread, while the link's later
//! bytes wait. A depot has one frame out at a time, however many links it opens, so a stolen key can keep one more core busy, and
//! delays nobody else. Nothing is refused for its cost, so an honest backlog always gets through.
//! A root is trusted, so all that it has sent is handed out at once.

use std::collections::BTreeSet;

use super::channel::Messages;
use crate::Hub;
use crate::uplink::FromRoot;
use tiertrack_protocol::message::{DepotToHub, RootToHub};
use tiertrack_protocol::wire::Decoder;
use tiertrack_protocol::{Conn, Effects, Event, Now};

/// Bytes in a beat. They take 0.1 s at the very worst, and a usual report has under a hundred.
const LIGHT: usize = 8 << 10;
/// The same for a link that has not been welcomed. It has little to say, and can be opened again at will.
const LIGHT_BEFORE_WELCOME: usize = 512;
/// Bytes in a step. Configs are coded so tightly that these can take 10 ms.
const LIGHT_FROM_ROOT: usize = 2 << 10;

#[derive(Default)]
pub(crate) struct HeavyFrames {
    /// The links that may have a frame to hand out, and the names of the depots that have one out.
    waiting: BTreeSet<Conn>,
    out: BTreeSet<String>,
}

pub struct HeavyFrame {
    conn: Conn,
    lent: Lent,
}

/// Each with what it has decoded.
enum Lent {
    Depot(String, Decoder<DepotToHub>, Messages),
    Root(Decoder<RootToHub>, FromRoot),
}

pub struct DecodedFrame(HeavyFrame);

impl HeavyFrame {
    /// Give the result to [`Hub::frame_decoded`].
    pub fn decode(mut self) -> DecodedFrame {
        match &mut self.lent {
            Lent::Depot(_, decoder, messages) => *messages = decoder.decode(&[]),
            Lent::Root(decoder, messages) => *messages = decoder.decode(&[]),
        }
        DecodedFrame(self)
    }
}

impl Hub {
    /// Says that the driver will call [`Hub::next_heavy_frame`] after each step. Otherwise every frame is decoded as it comes.
    pub fn hand_out_heavy_frames(&mut self) {
        self.heavy_frames.get_or_insert_default();
    }

    pub fn next_heavy_frame(&mut self) -> Option<HeavyFrame> {
        let HeavyFrames { waiting, out } = self.heavy_frames.as_mut()?;
        if let Some((conn, decoder)) = self.uplink.lend() {
            return Some(HeavyFrame { conn, lent: Lent::Root(decoder, Ok(Vec::new())) });
        }
        waiting.retain(|conn| self.links.get(conn).is_some_and(|link| link.channel.has_left_over()));
        let conn = *waiting.iter().find(|conn| !out.contains(self.links[conn].name()))?;
        let link = self.links.get_mut(&conn)?;
        let (depot, decoder) = (link.name().to_owned(), link.channel.lend()?);
        out.insert(depot.clone());
        Some(HeavyFrame { conn, lent: Lent::Depot(depot, decoder, Ok(Vec::new())) })
    }

    pub fn frame_decoded(&mut self, now: Now, DecodedFrame(HeavyFrame { conn, lent }): DecodedFrame) -> Effects {
        self.begin_step(now);
        match lent {
            Lent::Depot(depot, decoder, messages) => {
                self.heavy_frames.get_or_insert_default().out.remove(&depot);
                if let Some(link) = self.links.get_mut(&conn) {
                    link.channel.take_back(decoder);
                    self.hear_decoded(conn, messages);
                }
            }
            Lent::Root(decoder, messages) => {
                if self.uplink.take_back(conn, decoder) {
                    self.hear_uplink(conn, messages);
                }
            }
        }
        self.step(now, Event::Received(conn, &[]))
    }

    pub(crate) fn light_bytes_from_root(&self) -> usize {
        self.heavy_frames.as_ref().map_or(usize::MAX, |_| LIGHT_FROM_ROOT)
    }

    /// `None` if there is no such link.
    pub(super) fn decode_light_frames(&mut self, conn: Conn, bytes: &[u8]) -> Option<Messages> {
        let (beat, most) = (self.beat(), self.light_bytes(self.links.get(&conn)?.was_welcomed()));
        let channel = &mut self.links.get_mut(&conn)?.channel;
        let messages = channel.decode(bytes, beat, most);
        self.heavy_frames.iter_mut().for_each(|frames| frames.waiting.extend(channel.has_left_over().then_some(conn)));
        Some(messages)
    }

    pub(super) fn light_bytes(&self, was_welcomed: bool) -> usize {
        self.heavy_frames.as_ref().map_or(usize::MAX, |_| if was_welcomed { LIGHT } else { LIGHT_BEFORE_WELCOME })
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Key, Span};

    use super::*;
    use crate::Config;
    use tiertrack_protocol::message::{Need, Revision};
    use tiertrack_protocol::wire::Encoder;
    use tiertrack_protocol::{Peer, Route};

    fn hub(now: Now) -> Hub {
        let roots = vec![Route { name: "r1".into(), address: String::new() }];
        let mut hub = Hub::new(Config { roots, watched: Vec::new(), run: 1, has_archive: false }, now);
        hub.hand_out_heavy_frames();
        hub
    }

    #[test]
    fn a_roots_large_frame_is_decoded_elsewhere_with_all_that_follows_it_and_is_heard_in_order() {
        let now = Now::from_millis(0, 0);
        let (mut hub, mut encoder) = (hub(now), Encoder::default());
        let mut revoke = |serials: std::ops::Range<u64>| {
            let revoked = serials.map(|it| it.wrapping_mul(0x9e37_79b9_7f4a_7c15)).collect();
            [RootToHub::Sync(Box::default()), RootToHub::Revise(Revision { revoked, ..Revision::default() })]
                .map(|it| encoder.encode(&it))
                .concat()
        };
        let (small, large, later, last) = (revoke(0..1), revoke(1..1000), revoke(1000..1001), revoke(1001..1002));
        for event in [Event::Tick, Event::Connected(1), Event::Received(1, &small)] {
            drop(hub.step(now, event));
        }
        assert!(hub.revoked().len() == 1 && hub.next_heavy_frame().is_none());

        drop(hub.step(now, Event::Received(1, &[&large, &later, &last[..3]].concat())));
        let frame = hub.next_heavy_frame().unwrap();
        drop(hub.step(now, Event::Received(1, &last[3..])));
        assert!(hub.revoked().len() == 1 && hub.next_heavy_frame().is_none());
        drop(hub.frame_decoded(now, frame.decode()));
        assert_eq!(hub.revoked().len(), 1002);
    }

    #[test]
    fn a_heavy_frame_is_decoded_elsewhere_in_its_turn_and_holds_up_no_other_depot() {
        let now = Now::from_millis(0, 0);
        let mut hub = hub(now);
        let hello = DepotToHub::Hello { process: 0, serial: 0, rank: 0, need: Need::Standby, has_waiting: false };
        let entries = (0..50_000).map(|id| (Key { id, window: Some(0) }, Span::ZERO));
        let (mut encoder, heavy) =
            (Encoder::default(), DepotToHub::Piece { after: 0, entries: entries.collect(), excursions: Vec::new() });
        let frames =
            [&hello, &heavy, &DepotToHub::Ping { session: 0, need: Need::Standby }].map(|it| encoder.encode(it));
        let send = |hub: &mut Hub, conn, name: &str, bytes: &[u8]| {
            drop(hub.step(now, Event::Accepted(conn, Peer { name: name.into(), serial: 1, is_hub: false })));
            drop(hub.step(now, Event::Received(conn, bytes)));
        };
        let heard = |hub: &Hub| hub.links.get(&2).map(|link| link.channel.messages_in_beat());

        send(&mut hub, 2, "thief", &frames.concat());
        let frame = hub.next_heavy_frame().unwrap();
        assert_eq!(heard(&hub), Some(1));
        send(&mut hub, 4, "thief", &Encoder::default().encode(&heavy));
        assert!(hub.next_heavy_frame().is_none());
        send(&mut hub, 6, "honest", &frames.concat());
        assert_eq!(hub.next_heavy_frame().unwrap().conn, 6);

        drop(hub.frame_decoded(now, frame.decode()));
        assert_eq!(heard(&hub), Some(3));
        assert_eq!(hub.next_heavy_frame().unwrap().conn, 4);
    }
}
