//! A broker that the test itself plays, packet by packet.

use super::*;

/// Has `d1` use a listener of the test's own as its broker.
pub fn stand_in_for_broker(network: &mut Network) -> TcpListener {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    network.node_mut("d1").command.push(format!("--mqtt={}", listener.local_addr().unwrap()));
    network.restart("d1");
    listener
}

/// `None` once the depot has hung up, or has been silent for as long as the stream waits.
pub fn next_packet(stream: &mut impl Read) -> Option<Packet> {
    let (mut bytes, mut byte) = (BytesMut::new(), [0]);
    loop {
        stream.read_exact(&mut byte).ok()?;
        bytes.extend(byte);
        if let Ok(packet) = Packet::read(&mut bytes, usize::MAX) {
            return Some(packet);
        }
    }
}

pub fn send_packet(stream: &mut TcpStream, packet: Packet) {
    let mut bytes = BytesMut::new();
    packet.write(&mut bytes, usize::MAX).unwrap();
    drop(stream.write_all(&bytes));
}

/// Answers as a broker that has only MQTT 3.1.1, if this connection asks for 5.
pub fn refuses_version_5(stream: &mut TcpStream) -> bool {
    let mut start = [0; 256];
    let length = stream.peek(&mut start).unwrap_or(0);
    let is_version_5 = start[..length].get(4..9) == Some(b"MQTT\x05");
    is_version_5 && stream.read_exact(&mut start[..length]).and_then(|()| stream.write_all(&[0x20, 2, 0, 1])).is_ok()
}

/// Puts a relay before the broker that makes it one with only MQTT 3.1.1, and gives the depot that.
pub(super) fn hide_version_5(network: &mut Network, broker: &Mosquitto) {
    let (listener, target) = (TcpListener::bind("127.0.0.1:0").unwrap(), broker.stream.peer_addr().unwrap());
    *network.node_mut("d1").command.last_mut().unwrap() = format!("--mqtt={}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let Some(server) = (!refuses_version_5(&mut client)).then(|| TcpStream::connect(target).unwrap()) else {
                continue;
            };
            for (mut from, mut to) in [(client.try_clone().unwrap(), server.try_clone().unwrap()), (server, client)] {
                thread::spawn(move || drop((std::io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both))));
            }
        }
    });
    network.restart("d1");
    await_subscription(network);
}

/// Accepts connections, and keeps them in `others`, until one is for the depot's session.
pub fn accept_session(listener: &TcpListener, others: &mut Vec<TcpStream>) -> TcpStream {
    loop {
        let mut stream = listener.accept().unwrap().0;
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        if refuses_version_5(&mut stream) {
            continue;
        }
        let Some(Packet::Connect(connect)) = next_packet(&mut stream) else { continue };
        // A CONNACK that accepts. Only the depot's session is present.
        let is_session = connect.client_id == "tiertrack-d1";
        drop(stream.write_all(&[0x20, 2, is_session.into(), 0]));
        if is_session {
            return stream;
        }
        others.push(stream);
    }
}

pub fn await_acknowledgement(stream: &mut TcpStream) {
    while !matches!(next_packet(stream).expect("the depot hung up"), Packet::PubAck(_)) {}
}

/// Grants each filter and answers each ping at once, until the depot has acknowledged a message.
pub fn serve_until_acknowledged(stream: &mut TcpStream) {
    loop {
        match next_packet(stream).expect("the depot hung up") {
            Packet::Subscribe(request) => stream.write_all(&[0x90, 3, 0, request.pkid as u8, 1]).unwrap(),
            Packet::PingReq => send_packet(stream, Packet::PingResp),
            Packet::PubAck(_) => return,
            _ => {}
        }
    }
}
