//! What every node's API does with clients that are slow, many, oversized or wrong.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};

use axum::routing::post;
use axum::{Json, Router};
use serde_json::{Value, json};
use tiertrack::cli::operator::ClientArgs;
use tiertrack::client::Client;
use tiertrack::http::{self, ApiError, Bearer, HttpArgs, Server};

use crate::common::{PATIENCE, RUNTIME, refusal};

const TOKEN: &str = "open-sesame";

fn serve(args: &HttpArgs) -> SocketAddr {
    let echo = async |Bearer(token): Bearer, Json(body): Json<Value>| match token == TOKEN {
        true => Ok(Json(body)),
        false => Err(ApiError::unauthorized()),
    };
    let router = Router::new().route("/echo", post(echo)).merge(http::operations(http::registry(), || false));
    let _runtime = RUNTIME.enter();
    let server = Server::bind(args).unwrap();
    let address = server.address();
    RUNTIME.spawn(server.serve(router));
    address
}

fn plain() -> HttpArgs {
    HttpArgs { address: ([127, 0, 0, 1], 0).into(), cert: None, key: None }
}

fn connect(address: SocketAddr) -> BufReader<TcpStream> {
    let stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    BufReader::new(stream)
}

/// Sends a request as it is, and returns the status and body of the reply.
fn exchange(stream: &mut BufReader<TcpStream>, request: &str) -> (u16, String) {
    stream.get_mut().write_all(request.as_bytes()).unwrap();
    let head: Vec<String> = stream.lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).expect("a reply");
    let mut body = vec![0; length.parse().unwrap()];
    stream.read_exact(&mut body).unwrap();
    (head[0][9..12].parse().unwrap(), String::from_utf8(body).unwrap())
}

fn echo(token: &str, length: usize, body: &str) -> String {
    let headers =
        format!("authorization: Bearer {token}\r\ncontent-type: application/json\r\ncontent-length: {length}");
    format!("POST /echo HTTP/1.1\r\n{headers}\r\n\r\n{body}")
}

#[test]
fn every_refusal_is_json() {
    let address = serve(&plain());
    for (request, expected) in [
        ("GET /nowhere HTTP/1.1\r\n\r\n", 404),
        ("GET /echo HTTP/1.1\r\n\r\n", 405),
        ("POST /echo HTTP/1.1\r\n\r\n", 401),
        ("GET /-/ready HTTP/1.1\r\n\r\n", 503),
        (&echo(TOKEN, 1, "{"), 400),
    ] {
        let (status, body) = exchange(&mut connect(address), request);
        assert_eq!(status, expected);
        assert!(serde_json::from_str::<Value>(&body).unwrap()["error"].is_string(), "{body}");
    }
}

#[test]
fn oversized_heads_and_bodies_are_refused() {
    let address = serve(&plain());
    let endless_head = format!("GET /-/healthy HTTP/1.1\r\nx: {}", "x".repeat(40_000));
    assert_eq!(exchange(&mut connect(address), &endless_head).0, 431);
    let endless_body = echo(TOKEN, 1 << 40, &" ".repeat((2 << 20) + 1));
    assert_eq!(exchange(&mut connect(address), &endless_body).0, 413);
}

#[test]
fn clients_that_stall_are_dropped() {
    let address = serve(&plain());
    let mut mute = connect(address);
    mute.get_mut().write_all(b"GET /-/healthy HT").unwrap();
    assert_eq!(exchange(&mut connect(address), &echo(TOKEN, 100, "[")).0, 400);
    assert_eq!(mute.read(&mut [0]).unwrap(), 0);
}

#[test]
fn idle_strangers_displace_each_other_and_nobody_else() {
    tiertrack::node::raise_file_limit();
    let address = serve(&plain());
    let mut member = connect(address);
    assert_eq!(exchange(&mut member, &echo(TOKEN, 1, "1")).0, 200);

    let mut strangers = Vec::new();
    for _ in 0..1100 {
        let mut stranger = connect(address);
        assert_eq!(exchange(&mut stranger, "GET /-/healthy HTTP/1.1\r\nauthorization: Bearer x\r\n\r\n").0, 200);
        strangers.push(stranger);
    }
    assert_eq!(strangers[0].read(&mut [0]).unwrap(), 0);
    assert_eq!(exchange(&mut member, &echo(TOKEN, 1, "2")), (200, "2".into()));
    assert_eq!(exchange(&mut connect(address), &echo(TOKEN, 1, "3")), (200, "3".into()));
}

#[test]
fn the_api_can_be_served_over_tls() {
    let scratch = tempfile::tempdir().unwrap();
    let [cert, key, token] = ["cert.pem", "key.pem", "token"].map(|name| scratch.path().join(name));
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(&cert, made.cert.pem()).unwrap();
    fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    fs::write(&token, TOKEN).unwrap();
    let address = serve(&HttpArgs { cert: Some(cert.clone()), key: Some(key), ..plain() });

    let url = format!("https://{address}");
    let trusting = ClientArgs { url: Some(url.clone()), token_file: Some(token), http_ca: Some(cert), network: None };
    let trusting = trusting.connect().unwrap();
    assert_eq!(trusting.post("/echo", &json!([1])).unwrap(), json!([1]));
    assert_eq!(refusal(trusting.get("/nowhere")), 404);
    for url in [url, format!("http://{address}")] {
        Client::new(&url, TOKEN).post("/echo", &json!([1])).unwrap_err();
    }
}
