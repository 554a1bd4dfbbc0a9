//! What a state machine may expect of the driver underneath it.

use std::time::Duration;

use tiertrack::clock;
use tiertrack::link::{Arrival, Links, Remote, Stream};
use tiertrack::pki::Role;
use tiertrack_protocol::time;
use tiertrack_protocol::{Conn, Effect, Effects, Route};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::common::{Keys, PATIENCE};

/// A hub's links to its depots, with no machine on top.
struct Hub {
    keys: Keys,
    links: Links,
    remote: Remote,
}

impl Hub {
    fn new() -> Self {
        let keys = Keys::default();
        let (listener, remote) = keys.hub("h1");
        let mut links = Links::new(None, Some(listener));
        apply(&mut links, []);
        Self { keys, links, remote }
    }

    async fn connect(&mut self, depot: &str) -> (Conn, Stream) {
        let (stream, _) = self.keys.dialer(Role::Depot, depot).dial(Role::Hub, &self.remote).await.unwrap();
        let Arrival::Accepted(conn, peer) = next(&mut self.links).await else { panic!("not accepted") };
        assert_eq!((conn % 2, peer.name.as_str()), (0, depot));
        (conn, stream)
    }
}

fn apply<const N: usize>(links: &mut Links, actions: [Effect; N]) {
    links.apply(Effects { actions: actions.into(), wake_at: time::Mono::NEVER });
}

async fn next(links: &mut Links) -> Arrival {
    timeout(PATIENCE, links.next()).await.expect("something arrives")
}

#[tokio::test]
async fn a_tick_comes_at_the_start_and_then_no_sooner_than_asked() {
    let mut links = Links::new(None, None);
    assert!(matches!(next(&mut links).await, Arrival::Tick));
    let wake_at = clock::now().mono + time::Duration::from_millis(50);
    links.apply(Effects { actions: Vec::new(), wake_at });
    assert!(matches!(next(&mut links).await, Arrival::Tick));
    assert!(clock::now().mono >= wake_at);
}

#[tokio::test]
async fn bytes_arrive_in_order_and_last_words_before_the_close() {
    let mut hub = Hub::new();
    let mut depot = Links::new(Some((hub.keys.dialer(Role::Depot, "d1"), Role::Hub)), None);
    apply(&mut depot, [Effect::Dial(1, Route { name: "h1".into(), address: hub.remote.address.clone() })]);
    assert!(matches!(next(&mut depot).await, Arrival::Reached(1)));
    assert!(matches!(next(&mut depot).await, Arrival::Connected(1)));
    let Arrival::Accepted(conn, _) = next(&mut hub.links).await else { panic!("not accepted") };

    let sent: Vec<u8> = (0..50_000_u32).flat_map(u32::to_le_bytes).collect();
    let (first, last) = sent.split_at(7);
    apply(&mut hub.links, [Effect::Send(conn, first.into()), Effect::Send(conn, last.into()), Effect::Close(conn)]);
    let mut received = Vec::new();
    while let Arrival::Received(1, bytes) = next(&mut depot).await {
        received.extend(bytes);
    }
    assert!(received == sent);
}

#[tokio::test]
async fn a_failed_dial_is_reported_and_a_cancelled_one_is_not() {
    let hub = Hub::new();
    let mut depot = Links::new(Some((hub.keys.dialer(Role::Depot, "d1"), Role::Hub)), None);
    let route = |name: &str| Route { name: name.into(), address: hub.remote.address.clone() };
    apply(&mut depot, [Effect::Dial(1, route("h1")), Effect::Close(1), Effect::Dial(3, route("h2"))]);
    assert!(matches!(next(&mut depot).await, Arrival::Reached(3)));
    assert!(matches!(next(&mut depot).await, Arrival::Closed(3)));
    timeout(Duration::from_millis(300), depot.next()).await.unwrap_err();
}

#[tokio::test]
async fn a_flood_does_not_queue_ahead_of_another_depot() {
    let mut hub = Hub::new();
    let (_, mut flooder) = hub.connect("d1").await;
    let (quiet_conn, mut quiet) = hub.connect("d2").await;
    // The machine is busy while the flood comes in, until TCP pushes back.
    while timeout(Duration::from_millis(300), flooder.write_all(&[0; 1 << 16])).await.is_ok() {}
    quiet.write_all(b"hello").await.unwrap();
    tokio::time::sleep(Duration::from_millis(300)).await;
    let mut turns = 0;
    while !matches!(next(&mut hub.links).await, Arrival::Received(conn, _) if conn == quiet_conn) {
        turns += 1;
    }
    assert!(turns <= 2, "it waited for {turns} chunks of the flood");
}

#[tokio::test]
async fn a_depot_that_stops_reading_is_dropped_and_delays_no_other() {
    let mut hub = Hub::new();
    let (deaf_conn, _deaf) = hub.connect("d1").await;
    let (conn, mut listening) = hub.connect("d2").await;
    apply(&mut hub.links, [Effect::Send(deaf_conn, vec![0; 32 << 20]), Effect::Send(conn, vec![7])]);
    assert_eq!(listening.read_u8().await.unwrap(), 7);
    assert!(matches!(next(&mut hub.links).await, Arrival::Closed(closed) if closed == deaf_conn));
}

#[tokio::test]
async fn a_backlog_beyond_the_bound_closes_the_link() {
    let mut hub = Hub::new();
    let (conn, mut depot) = hub.connect("d1").await;
    apply(&mut hub.links, [Effect::Send(conn, vec![0; 40 << 20]), Effect::Send(conn, vec![0; 40 << 20])]);
    depot.read_u8().await.unwrap_err();
    assert!(matches!(next(&mut hub.links).await, Arrival::Closed(closed) if closed == conn));
}

#[tokio::test]
async fn one_certificate_cannot_hold_many_links() {
    let mut hub = Hub::new();
    let _bystander = hub.connect("d2").await;
    let mut held = Vec::new();
    for _ in 0..5 {
        held.push(hub.connect("d1").await);
    }
    assert!(matches!(next(&mut hub.links).await, Arrival::Closed(closed) if closed == held[0].0));
}

#[tokio::test]
async fn nothing_more_is_heard_from_an_expelled_depot() {
    let mut hub = Hub::new();
    let (conn, mut depot) = hub.connect("d1").await;
    depot.write_all(b"too late").await.unwrap();
    tokio::time::sleep(Duration::from_millis(100)).await;
    hub.links.expel(|peer| peer.name == "d1");
    assert!(matches!(next(&mut hub.links).await, Arrival::Closed(closed) if closed == conn));
    depot.read_u8().await.unwrap_err();
}
