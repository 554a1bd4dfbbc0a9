//! Nothing that someone has typed or saved is lost.

use serde_json::{Value, json};

use super::{go, open, sign_in};
use crate::common::{Browser, Network, Sensors, succeeded, until};

fn token(network: &Network, name: &str, role: &str) -> String {
    succeeded(network.cli("r1", &["token", "create", name, "--role", role])).trim().into()
}

/// `t1` is out of range.
fn with_excursion() -> (Network, Sensors) {
    let network = Network::start_with(crate::excursions::fleet_with_rule, &["--no-sensors"]);
    let sensors = Sensors::start(&network);
    sensors.set("t1", 12.0);
    (network, sensors)
}

fn notes(network: &Network) -> Vec<Value> {
    let listed = network.api("r1").get("/api/v1/excursions?sensor=t1").unwrap();
    listed["excursions"][0]["acknowledgements"].as_array().unwrap().iter().map(|it| it["note"].clone()).collect()
}

#[test]
fn two_people_acknowledge_one_excursion_and_each_sees_both_notes() {
    let (network, _sensors) = with_excursion();
    let mut pages = [("ann", "Door was ajar"), ("bob", "Stock moved to t2")].map(|(name, note)| {
        let mut page = sign_in(&network, &token(&network, name, "acknowledge"));
        page.click("button", "Acknowledge");
        page.fill("[name=note]", note);
        page
    });
    pages[0].click("button", "Save");
    pages[1].see(".notes li", "Door was ajar");
    pages[1].see_value("[name=note]", "Stock moved to t2");
    pages[1].click("button", "Save");
    for page in &mut pages {
        page.see(".notes li:first-child", "Door was ajar");
        page.see(".notes li:last-child", "Stock moved to t2");
        page.see_none("form.answer");
    }

    // A note that is too long is neither cut nor lost.
    let [page, _] = &mut pages;
    page.click("button", "Add a note");
    page.fill("[name=note]", &"x".repeat(1001));
    page.click("button", "Save");
    page.see("form .problem", "up to 1000 characters");
    page.check_layouts("notes");
    assert_eq!(notes(&network), ["Door was ajar", "Stock moved to t2"]);
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_draft_outlasts_other_views_a_reload_and_a_sign_out_and_is_nobody_elses() {
    let (network, _sensors) = with_excursion();
    let (mut page, other) = (sign_in(&network, &network.token), token(&network, "other", "admin"));
    page.click("button", "Acknowledge");
    page.fill("[name=note]", "the door was");
    page.click(".excursion a", "t1");
    page.see(".history canvas", "");
    page.see_value("[name=note]", "the door was");
    go(&mut page, "#/answers?edit=new");
    page.fill("[name=sql]", "SELECT min(");
    go(&mut page, "#/answers?query=total&edit=yes");
    page.see("h2", "Edit total");
    page.fill("[name=above]", "99");
    page.click(".finder a", "warm_units");
    page.see(".focus", "");

    let mut switch_to = |token: &str| {
        page.click("button", "Sign out");
        page.fill("[name=token]", token);
        page.click("button", "Enter");
        page.click("nav a", "Answers");
        page.see(".finder a", "total");
        page.texts(".finder .draft").len()
    };
    assert_eq!([switch_to(&other), switch_to(&network.token)], [0, 2]);
    page.click(".finder .draft", "A new query");
    page.see_value("[name=sql]", "SELECT min(");
    page.click(".finder .draft", "total");
    page.see_value("[name=above]", "99");
    page.click("button", "Cancel");
    until("one draft is left", || page.texts(".finder .draft").len() == 1);
    page.click("nav a", "Excursions");
    page.see_value("[name=note]", "the door was");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn what_is_saved_while_the_root_is_down_is_said_to_be_unsaved_and_a_note_is_then_sent_once() {
    let (mut network, _sensors) = with_excursion();
    let mut page = sign_in(&network, &network.token);
    page.click("button", "Acknowledge");
    page.fill("[name=note]", "compressor reset");
    network.kill("r1");
    page.click("button", "Save");
    page.see("body > .banners .unsaved", "Your note for t1 at d1 is not saved yet: the root does not answer");
    page.see(".banner", "Not live");
    page.check_layouts("unsaved");
    go(&mut page, "#/answers?query=total&edit=yes");
    page.fill("[name=above]", "99");
    page.click("button", "Save");
    page.see(".unsaved", "total may not have been saved");

    network.restart("r1");
    until("the note is sent", || page.texts(".unsaved p").len() == 1);
    page.see(".live", "Live");
    page.click("button", "Save");
    page.see(".facts", "alarm above 99");
    page.see_none(".unsaved");
    assert_eq!(notes(&network), ["compressor reset"]);
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn an_edit_does_not_undo_a_colleagues_and_outlasts_their_deletion() {
    let (network, _sensors, mut page) = open();
    let (root, path) = (network.api("r1"), "/api/v1/queries/total");
    let theirs = json!({"sql": "SELECT max(value)\r\nFROM latest\n", "within": 0});
    go(&mut page, "#/answers?query=total&edit=yes");
    page.fill("[name=above]", "30");
    let id = root.put(path, &theirs).unwrap()["id"].take();
    page.click("button", "Save");
    page.see(".notice", "sql is now SELECT max(value) FROM latest");
    page.see_value("[name=above]", "30");
    page.check_layouts("conflict");
    assert_eq!(root.get(path).unwrap()["alarm"], Value::Null);
    page.click("button", "Save");
    page.see(".facts", "alarm above 30");
    let saved = root.get(path).unwrap();
    assert_eq!((&saved["sql"], &saved["id"]), (&theirs["sql"], &id));

    page.click("a", "Edit");
    page.fill("[name=above]", "31");
    root.delete(path).unwrap();
    until("the page has heard", || page.texts(".finder nav a:not(.draft)").len() == 2);
    page.click("button", "Save");
    page.see(".notice", "someone has deleted this query");
    page.click("button", "Save");
    page.see(".facts", "alarm above 31");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_new_query_cannot_take_a_name_that_is_in_use_or_unusable_and_is_never_said_to_be_missing() {
    let (_network, _sensors, mut page) = open();
    go(&mut page, "#/answers?edit=new");
    page.fill("[name=sql]", "SELECT max(value) FROM latest");
    page.fill("[name=within]", "0");
    for (name, why) in [("..", "cannot be a name"), ("total", "That name is taken")] {
        page.fill("[name=name]", name);
        page.click("button", "Save");
        page.see("[data-field=name] .problem", why);
    }
    page.fill("[name=above]", "1");
    page.fill("[name=below]", "5");
    page.see(".cost .warning", "always holds");
    page.fill("[name=name]", "warmest");
    page.click("button", "Save");
    page.see(".problem", "swap the limits");
    page.fill("[name=above]", "20");
    page.fill("[name=sql]", "SELECT max(value) FROM latest WHERE value < kind");

    // The stream is held back, as on a slow link.
    page.evaluate(
        "import('/page/store.js').then(({ store }) => {
           const [apply, held] = [store.apply.bind(store), []];
           store.apply = (...event) => held.push(event);
           window.release = () => (held.forEach((event) => apply(...event)), (store.apply = apply));
         })",
    );
    page.click("button", "Save");
    page.see(".empty", "Waiting for the first answer to warmest");
    page.evaluate("release()");
    page.see(".focus .figure", "9.5 exact");
    page.see(".warning", "it is above every value");
    assert_eq!(page.errors, [""; 0]);
}

#[test]
fn a_token_is_offered_only_what_it_may_do() {
    let (network, _sensors) = with_excursion();
    for (role, buttons) in [("view", 0), ("acknowledge", 1)] {
        let mut page = sign_in(&network, &token(&network, role, role));
        page.see(".excursion", "t1");
        assert_eq!(page.texts(".excursions button").len(), buttons);
        go(&mut page, "#/answers?query=total");
        page.see(".focus", "");
        assert_eq!(page.texts("a[href*='edit=']"), [""; 0]);
        go(&mut page, "#/answers?query=total&edit=yes");
        page.see(".empty", "Only a token with the role admin");
    }
}

#[test]
fn a_token_works_as_it_was_pasted_or_is_refused_in_plain_words() {
    let (network, mut page) = (Network::start(), Browser::start());
    page.open(&network.node("r1").http);
    for (pasted, why) in [("a guess", "not known here"), ("ab…cd", "a character that no token has")] {
        page.fill("[name=token]", pasted);
        page.click("button", "Enter");
        page.see(".problem", why);
    }
    for pasted in [format!(" “{}”\u{200b}", network.token), format!("Bearer {}", network.token)] {
        page.fill("[name=token]", &pasted);
        page.click("button", "Enter");
        page.see(".live", "Live");
        page.click("button", "Sign out");
    }
    assert_eq!(page.errors, [""; 0]);
}
