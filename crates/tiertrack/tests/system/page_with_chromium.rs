//! The control-room page in a real browser, against a real network.

mod as_used;
mod drafts;
mod finding;
mod importing;
mod large;
mod marks;
mod on_site;
mod records;
mod tokens;
mod truth;

use crate::common::{Browser, Network, Sensors, succeeded, until};

const NORTH: &str = r#"#/answers?query=warm_units&group={"region":"north"}"#;

/// `t1` is warm, and the page is live on the overview.
fn open() -> (Network, Sensors, Browser) {
    let network = Network::start();
    let sensors = Sensors::start(&network);
    sensors.set("t1", 9.5);
    let mut page = sign_in(&network, &network.token);
    page.click("nav a", "Overview");
    page.see(".vital", "3 of 3");
    (network, sensors, page)
}

fn sign_in(network: &Network, token: &str) -> Browser {
    let mut page = Browser::start();
    page.open(&format!("{}/#token={token}", network.node("r1").http));
    page.see(".live", "Live");
    page
}

fn go(page: &mut Browser, address: &str) {
    page.evaluate(&format!("location.hash = {address:?}"));
}

#[test]
fn it_follows_the_death_of_hubs_and_their_recovery() {
    let (mut network, sensors, mut page) = open();
    network.kill("h1");
    page.see("[data-hub=h1]", "down");
    page.see("[data-hub=h2] .guests", "+2");
    page.see(".mark.moved[data-depot=d1]", "");

    // With no hub left, the old value must stay, and must say that it is old.
    go(&mut page, NORTH);
    page.see("tbody tr", "north 1 exact");
    network.kill("h2");
    sensors.set("t2", 12.0);
    page.see("tbody tr .badge", "0 of 2 depots");
    page.see(".focus .value.doubtful", "1");
    go(&mut page, "#/overview");
    page.see(".vital", "0 of 3");
    page.see(".mark.stale[data-depot=d3]", "");
    page.see(".alarm", "depot d1 stale");

    network.restart("h1");
    network.restart("h2");
    page.see(".vital", "3 of 3");
    page.see_none(".alarm, .hub.down");
    go(&mut page, NORTH);
    page.see(".focus .figure", "2 exact current");
    page.see_none(".doubtful");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn it_goes_grey_when_its_stream_stalls_or_ends_and_comes_back_by_itself() {
    let (mut network, sensors, mut page) = open();
    // Noted by the page's own timers, which a slow machine delays just as it delays the redraws.
    let probe = "setTimeout(() => (window.filter = getComputedStyle(document.querySelector('main')).filter), 10000)";
    network.pause("r1");
    page.evaluate(probe);
    until("10 s have passed", || !page.evaluate("window.filter").is_null());
    assert_eq!(page.evaluate("window.filter"), "grayscale(1)");
    page.see(".banner", "Not live");
    assert_eq!(page.texts(".live"), [""; 0]);
    network.resume("r1");
    page.see_none(".banner, .lost");

    go(&mut page, NORTH);
    network.kill("r1");
    page.see(".banner", "the root does not answer");
    sensors.set("t2", 12.0);
    network.restart("r1");
    page.see("main:not(.lost) .focus .figure", "2 exact current");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn the_token_leaves_the_address_and_a_shared_link_asks_for_one() {
    let (network, _sensors, mut page) = open();
    assert_eq!(page.evaluate("location.hash"), "#/overview");
    page.click("button", "Sign out");
    page.see(".sign-in", "Token");
    page.open(&format!("{}/{NORTH}", network.node("r1").http));
    page.fill("[name=token]", "a guess");
    page.click("button", "Enter");
    page.see(".problem", "refused");
    page.fill("[name=token]", &network.token);
    page.click("button", "Enter");
    page.see(".focus h2", "north");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_query_is_added_with_errors_in_place_then_found_and_edited() {
    let (network, _sensors, mut page) = open();
    page.click("nav a", "Answers");
    page.click("a", "New query");
    page.fill("[name=name]", "<b>warmest</b>");
    page.fill("[name=sql]", "SELECT max(value) FROM latest WHERE colour = 'red'");
    page.fill("[name=within]", "0");
    page.click("button", "Save");
    page.see("[data-field=sql] .problem", "colour");
    page.fill("[name=sql]", "SELECT max(value) FROM latest");
    page.fill("[name=within]", "lots");
    page.click("button", "Save");
    page.see("[data-field=within] .problem", "not a bound");
    page.fill("[name=within]", "0");
    page.see(".cost", "It will cost about");
    page.click("button", "Save");
    page.see(".focus .figure", "9.5 exact current");

    page.fill(".finder input", "max(");
    until("one query is found", || page.texts(".finder nav a") == ["<b>warmest</b>"]);
    page.click("a", "Edit");
    page.fill("[name=above]", "9");
    page.click("button", "Save");
    page.see(".facts", "alarm above 9");
    page.click("nav a", "Alarms");
    page.see(".alarm", "<b>warmest</b> breached");

    network.api("r1").delete("/api/v1/queries/total").unwrap();
    page.click("nav a", "Answers");
    until("the deleted query is gone", || {
        page.texts(".finder nav a > :first-child") == ["<b>warmest</b>", "readings", "warm_units"]
    });
    page.click(".finder a", "readings");
    page.see(".focus .badge", "unsettled");
    page.click(".tabs:first-child a:last-child", "");
    page.see(".focus .badge.good", "settled");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_row_leads_to_its_units_and_their_history_and_names_what_it_could_not_reach() {
    let (mut network, _sensors, mut page) = open();
    go(&mut page, NORTH);
    page.see(".focus .figure", "1 exact current");
    page.click("a", "Which units?");
    page.see(".units tbody tr", "t1 d1 9.5");
    page.click(".units a", "t1");
    page.see(".history h2", "t1 at d1");
    page.see(".history canvas", "");

    network.kill("d2");
    page.click("button", "Ask again");
    page.see(".units .unreachable", "1 depot could not be reached: d2");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_breached_row_shows_no_green_and_a_misspelt_label_is_warned_of() {
    let (network, _sensors, mut page) = open();
    let put = |name: &str, sql: &str| {
        let text = serde_json::json!({"sql": sql, "within": 0, "alarm": {"above": 9}});
        network.api("r1").put(&format!("/api/v1/queries/{name}"), &text).unwrap();
    };
    put("warmest", "SELECT max(value) FROM latest");
    put("typo", "SELECT count(*) FROM latest WHERE region = 'nort'");
    go(&mut page, "#/answers?query=warmest");
    page.see(".focus .figure", "9.5 exact past limit");
    page.see_none(".badge.good");
    go(&mut page, "#/answers?query=typo");
    page.see(".warning", "matches no sensor");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_sensor_is_found_by_its_labels_and_every_view_fits_a_phone() {
    let (_network, _sensors, mut page) = open();
    page.see(".vital", "limit 960 B/s");
    page.click("nav a", "Sensors");
    page.fill(".finder input", "NORTH t1");
    page.see(".finder h2", "1 SENSOR");
    page.click(".finder a", "t1");
    page.see(".history .facts", "region north");
    page.see(".history canvas", "");
    for (view, last_part) in [
        ("sensors?sensor=t1", ".history canvas"),
        ("overview", ".watched canvas"),
        ("answers?query=warm_units", ".rows tbody tr"),
        ("network?depot=d1", ".units tbody tr"),
        ("alarms", ".split.tall"),
    ] {
        go(&mut page, &format!("#/{view}"));
        page.see(last_part, "");
        page.check_layouts(view.split('?').next().unwrap());
    }
    go(&mut page, "#/network?depot=d1");
    page.see(".units tbody tr", "t1 kind=temperature 9.5");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_freezer_is_followed_from_failing_to_acknowledged() {
    let network = Network::start_with(crate::excursions::fleet_with_rule, &["--no-sensors"]);
    let (sensors, mut page) = (Sensors::start(&network), Browser::start());
    let token = succeeded(network.cli("r1", &["token", "create", "ann", "--role", "acknowledge"]));
    page.open(&format!("{}/#token={}", network.node("r1").http, token.trim()));
    page.see(".headline", "No open excursions 3 of 3 depots reporting");
    assert_eq!(page.evaluate("location.hash"), "#/");

    sensors.set("t1", 11.4);
    sensors.set("t3", 9.0);
    page.see(".headline.bad", "2 open excursions 2 to acknowledge");
    page.see(
        ".excursion.open",
        "t1 at d1 warm · kind=temperature · region=north 11.4 °C at worst, 3.4 above its limit of 8 for",
    );
    sensors.set("t3", 4.0);
    page.see(".excursion:not(.open)", "t3 at d3");
    page.check_layouts("failing");

    page.click(".excursion a", "t1");
    page.see(".history .facts", "warm above 8 °C");
    page.see(".history canvas", "");
    ["day", "week", "month", "10 min"].into_iter().for_each(|span| page.click(".history .tabs a", span));
    page.click("button", "Acknowledge");
    page.fill("[name=note]", "Compressor tripped. Stock moved to <b>t2</b>.");
    page.see(".history canvas", "");
    page.check_layouts("answering");
    page.click("button", "Save");
    page.see(".excursion.answered", "Stock moved to <b>t2</b>.");

    page.click("nav a", "Excursions");
    page.see(".excursion.open .owner", "ann");
    page.check_layouts("in-hand");
    sensors.set("t1", 4.0);
    page.see(".headline", "No open excursions 1 to acknowledge");
    page.click("a", "History");
    page.see(".excursion.answered:not(.open)", "t1 at d1");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_ranking_marks_its_certain_places_and_a_sliding_row_says_that_it_slides() {
    let (network, sensors, mut page) = open();
    let sql =
        "SELECT sensor, max(value) FROM latest WHERE kind = 'temperature' GROUP BY sensor ORDER BY 2 DESC LIMIT 2";
    network.api("r1").put("/api/v1/queries/warmest", &serde_json::json!({"sql": sql, "within": 0.5})).unwrap();
    go(&mut page, "#/answers?query=warmest");
    // `t2` and `t3` read alike, so either could be second.
    page.see(".ranking h2", "2 PLACES, 1 CERTAIN");
    page.see(".ranking tbody tr:first-child", "1 t1 9.5 9 to 10 certain");
    page.see(".ranking tbody tr:last-child", "possible");
    sensors.set("t3", 20.0);
    page.see(".ranking tbody tr:first-child", "1 t3 20");
    page.see(".ranking tbody tr:last-child", "2 t1 9.5 9 to 10 certain");

    page.click("a", "New query");
    let sql = "SELECT max(value) FROM readings WHERE value < kind";
    for (field, text) in [("name", "peak"), ("sql", sql), ("within", "0"), ("every", "10s"), ("over", "20s")] {
        page.fill(&format!("[name={field}]"), text);
    }
    page.click("button", "Save");
    page.see(".warning", "label `kind` is 'door'");
    page.see(".focus .figure", "20 exact current");
    page.see(".focus .badge", "sliding");
    page.see(".facts", "over 20s");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn the_history_follows_an_open_excursion_and_shows_both_extremes_if_its_rule_has_no_limit() {
    let (network, sensors, mut page) = open();
    let rule = serde_json::json!({"when": "value BETWEEN 20 AND 50", "for": "5s"});
    network.api("r1").put("/api/v1/rules/band", &rule).unwrap();
    sensors.set("t1", 25.0);
    go(&mut page, "#/?history=yes");
    page.see(".excursion.open .worst", "25");
    sensors.set("t1", 21.0);
    until("the list has both", || succeeded(network.cli("r1", &["excursions"])).contains("21 to 25"));
    page.see(".excursion.open .worst", "21 to 25");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn an_excursion_that_has_been_past_both_limits_of_its_rule_shows_both_extremes() {
    let (network, sensors, mut page) = open();
    let rule = serde_json::json!({"when": "value < -10 OR value > 20", "for": "5s"});
    network.api("r1").put("/api/v1/rules/band", &rule).unwrap();
    sensors.set("t1", 21.0);
    go(&mut page, "#/?history=yes");
    page.see(".excursion.open .worst", "21");
    sensors.set("t1", -45.0);
    until("the list has both", || succeeded(network.cli("r1", &["excursions"])).contains("-45 to 21"));
    page.see(".excursion.open .worst", "45 to 21");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn the_cost_of_a_draft_is_that_of_the_query_that_would_be_saved() {
    let (_network, _sensors, mut page) = open();
    page.evaluate(
        "const plain = fetch;
         window.fetch = (url, options) => (url.endsWith('estimate') && (window.asked = options.body), plain(url, options)); 0",
    );
    page.click("nav a", "Answers");
    page.click("a", "New query");
    for (field, text) in [("over", "1m"), ("every", "10s"), ("sql", "SELECT max(value) FROM readings"), ("within", "0")]
    {
        page.fill(&format!("[name={field}]"), text);
    }
    page.see(".cost", "It will cost about");
    assert!(page.evaluate("window.asked").as_str().unwrap().contains(r#""over":"1m""#));
}

#[test]
fn it_shows_what_a_depot_rejected() {
    let (network, _sensors, mut page) = open();
    crate::corrections::send(&network, "d1", "frige", crate::common::now(), 4.0);
    go(&mut page, "#/network?depot=d1");
    page.see(".rejections .badge", "unknown sensor");
    page.click(".rejections button", "Ask");
    page.see(".rejections code", "frige read 4");
    page.see(".rejections .note", "not in the fleet here: frige");
    page.check_layout("rejections");
}

/// Makes the page's stream end, and passes each later chunk of it through `change`, which is an async function.
fn tamper_with_stream(network: &mut Network, page: &mut Browser, change: &str) {
    page.evaluate(&format!(
        "const [plain, change] = [fetch, {change}];
         window.fetch = async (url, options) => {{
           const response = await plain(url, options);
           if (!url.includes('answers/stream') || !response.ok) return response;
           let queue = Promise.resolve();
           const transform = (chunk, out) => {{
             const changed = change(chunk);
             queue = queue.then(async () => out.enqueue(await changed)).catch(() => {{}});
           }};
           return new Response(response.body.pipeThrough(new TransformStream({{ transform }})));
         }};"
    ));
    network.kill("r1");
    page.see(".banner", "Not live");
    network.restart("r1");
}

#[test]
fn it_is_not_live_on_a_link_that_is_slow_from_the_start() {
    let (mut network, _sensors, mut page) = open();
    let delay = "(chunk) => new Promise((pass) => setTimeout(() => {
        window.late = (window.late ?? 0) + 1;
        window.wasLive ||= document.querySelector('.live') !== null;
        pass(chunk);
    }, window.delay ?? 4000))";
    tamper_with_stream(&mut network, &mut page, delay);
    until("late events have come", || page.evaluate("window.late").as_u64() > Some(10));
    assert_eq!(page.evaluate("window.wasLive"), false);
    page.evaluate("window.delay = 0");
    page.see(".live", "Live");
}

#[test]
fn it_comes_back_when_its_own_clock_has_gained_on_the_roots() {
    let (_network, _sensors, mut page) = open();
    // The page notes that it went grey, which lasts too short a time for a busy machine to be sure of seeing.
    page.evaluate(
        "new MutationObserver(() => (window.wasGrey ||= !!document.querySelector('.banner')))
        .observe(document.body, { childList: true, subtree: true })",
    );
    page.evaluate("const real = performance.now.bind(performance); performance.now = () => real() + 3200");
    until("it has gone grey", || page.evaluate("window.wasGrey") == true);
    page.see(".live", "Live");
}

#[test]
fn the_lists_stay_current_while_a_note_is_written_and_the_note_follows_its_row() {
    let network = Network::start_with(crate::excursions::fleet_with_rule, &["--no-sensors"]);
    let (sensors, mut page) = (Sensors::start(&network), Browser::start());
    sensors.set("t1", 12.0);
    page.open(&format!("{}/#token={}", network.node("r1").http, network.token));
    page.see(".excursion.open", "t1");
    page.click("button", "Acknowledge");
    page.fill("[name=note]", "the door was ajar");
    sensors.set("t1", 4.0);
    sensors.set("t2", 25.0);
    page.see(".excursion.open", "t2");
    page.see(".excursion:not(.open)", "t1");
    page.click(".excursion:not(.open) button", "Save");
    page.see_none("form.answer");
    let listed = network.api("r1").get("/api/v1/excursions?sensor=t1").unwrap();
    assert_eq!(listed["excursions"][0]["acknowledged"]["note"], "the door was ajar");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_value_that_has_to_be_rounded_is_not_called_exact() {
    let (network, mut page) = (Network::start(), Browser::start());
    page.open(&format!("{}/#token={}", network.node("r1").http, network.token));
    page.see(".live", "Live");
    page.evaluate(
        "import('/page/format.js').then(({ interval }) => window.shown = \
         [0.9996, 0.0004, -0.0004, 0.996, 0.1 + 0.2, 987654321.123, 0].map(it => interval({ low: it, high: it })).join())",
    );
    let shown = crate::common::eventually("it has run", || page.evaluate("window.shown").as_str().map(str::to_owned));
    assert_eq!(shown, "0.999 to 1,0 to 0.001,−0.001 to 0,exact,exact,exact,exact");
}

#[test]
fn a_depots_panel_shows_its_pending_readings_until_they_are_settled() {
    let mut network = crate::pending::with_a_pending_dump(10);
    let mut page = sign_in(&network, &network.token);
    go(&mut page, "#/network?depot=d1");
    page.see(".pending", "10 kept");
    page.see(".pending tbody tr", "t3 10 May have counted at a depot");
    page.check_layouts("pending");
    network.restart("d3");
    page.see_none(".pending");
}
