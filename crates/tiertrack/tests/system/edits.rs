//! Nobody's edit of a query or a rule is lost to a colleague's, and what cannot be meant is said.

use std::thread;

use reqwest::Method;
use serde_json::{Value, json};
use tiertrack::client::{Client, Error};

use crate::common::{Network, bare_client, eventually, refusal, succeeded, write_fleet};

fn query(sql: &str, above: i64) -> Value {
    json!({"sql": sql, "within": 0, "alarm": {"above": above}})
}

#[test]
fn an_edit_of_an_outdated_text_is_refused_and_a_plain_put_is_not() {
    let network = Network::start();
    let root = network.api("r1");
    let rule = |when: &str, unit: &str| json!({"when": when, "for": "5s", "unit": unit});
    let (most, least) = ("SELECT max(value) FROM latest", "SELECT min(value) FROM latest");
    for (path, first, anns, bobs) in [
        ("/api/v1/queries/q", query(most, 8), query(least, 8), query(most, 9)),
        ("/api/v1/queries/alarmed", query(most, 8), query(most, 9), query(least, 8)),
        ("/api/v1/rules/r", rule("value > 8", "°C"), rule("value > 8", "°F"), rule("value > 9", "°C")),
    ] {
        let send = |method, (header, tag): (&str, &str), body: &Value| {
            let request = bare_client().request(method, format!("{}{path}", root.url())).bearer_auth(&network.token);
            request.header(header, tag).json(body).send().unwrap()
        };
        let added = send(Method::PUT, ("if-none-match", "*"), &first).error_for_status().unwrap();
        let read = added.headers()["etag"].to_str().unwrap();
        assert_eq!(read, root.get(path).unwrap()["revision"].to_string());
        assert_eq!(send(Method::PUT, ("if-none-match", "*"), &bobs).status(), 412);

        // Ann's reply is lost, and she sends it again.
        (0..2).for_each(|_| assert_eq!(send(Method::PUT, ("if-match", read), &anns).status(), 200));
        let saved = root.get(path).unwrap();
        assert_eq!(send(Method::PUT, ("if-match", read), &bobs).status(), 412);
        assert_eq!(send(Method::DELETE, ("if-match", read), &Value::Null).status(), 412);
        assert_eq!(root.get(path).unwrap(), saved);

        let replaced = root.put(path, &bobs).unwrap()["revision"].to_string();
        assert_eq!(send(Method::DELETE, ("if-match", &replaced), &Value::Null).status(), 204);
        assert!(send(Method::PUT, ("if-match", &replaced), &anns).text().unwrap().contains("has been deleted"));
    }

    let put = |revision: &str| {
        network.cli("r1", &["queries", "put", "total", "--sql", most, "--within", "0", "--if-revision", revision])
    };
    assert!(String::from_utf8(put("0").stderr).unwrap().contains("has been changed since you read it"));
    succeeded(put(root.get("/api/v1/queries/total").unwrap()["revision"].as_str().unwrap()));
}

/// Each editor raises one limit by one, again and again, through a root of its own. A lost edit would leave it short.
#[test]
fn of_edits_that_race_through_three_roots_none_is_lost() {
    const EACH: i64 = 4;
    let network = Network::start_with(write_fleet, &["--no-sensors", "--roots", "3"]);
    let (path, sql) = ("/api/v1/queries/counter", "SELECT max(value) FROM latest");
    let text = |editor: &str, above| query(&format!("{sql} -- {editor}"), above);
    eventually("it is added", || network.api("r1").put(path, &text("nobody", 0)).ok());
    // Whether it was made, which after a 503 is not known.
    let raise = |root: &Client, name: &str| {
        let read = eventually("it is read", || root.get(path).ok());
        let above = read["alarm"]["above"].as_f64().unwrap() as i64;
        match root.put_if(path, &text(name, above + 1), read["revision"].as_str()) {
            Ok(_) => Some(true),
            Err(Error::Refused { status: 412, .. }) => Some(false),
            Err(_) => None,
        }
    };
    let unknown: usize = thread::scope(|scope| {
        let edit = |name| {
            let (root, mut made, mut unknown) = (network.api(name), 0, 0);
            while made < EACH {
                raise(&root, name).map_or_else(|| unknown += 1, |is_made| made += i64::from(is_made));
            }
            unknown
        };
        ["r1", "r2", "r3"].map(|name| scope.spawn(move || edit(name))).into_iter().map(|it| it.join().unwrap()).sum()
    });
    let above =
        eventually("it is read", || network.api("r1").get(path).ok())["alarm"]["above"].as_f64().unwrap() as i64;
    assert!((3 * EACH..=3 * EACH + unknown as i64).contains(&above), "{above}, with {unknown} in doubt");
}

#[test]
fn a_name_that_no_url_can_hold_is_refused() {
    let network = Network::start();
    assert_eq!(refusal(network.api("r1").post("/api/v1/tokens", &json!({"name": "..", "role": "view"}))), 400);
    for args in [
        ["rules", "put", "..", "--when", "value > 1", "--for", "5s"],
        ["queries", "put", ".", "--sql", "x", "--within", "0"],
    ] {
        assert!(String::from_utf8(network.cli("r1", &args).stderr).unwrap().contains("cannot be part of a URL"));
    }
}

#[test]
fn what_always_holds_is_refused_or_warned_of() {
    let network = Network::start();
    let root = network.api("r1");
    let warnings = |path, text| root.put(path, &text).unwrap()["warnings"].to_string();
    let alarm = |above, below| json!({"sql": "SELECT max(value) FROM latest", "within": 0, "alarm": {"above": above, "below": below}});
    let refusal = root.put("/api/v1/queries/q", &alarm(1, 5)).unwrap_err().to_string();
    assert!(refusal.contains("every value is above 1 or below 5") && refusal.contains("400"), "{refusal}");
    assert_eq!(warnings("/api/v1/queries/q", alarm(5, 1)), "[]");
    let rule = |when| json!({"when": when, "for": "5s"});
    assert!(
        warnings("/api/v1/rules/r", rule("kind = 'door' AND (value > 1 OR value < 5)"))
            .contains("whatever a sensor reads")
    );
    assert_eq!(warnings("/api/v1/rules/r", rule("value > 5 OR value < 1")), "[]");
}
