//! One browser that is used with one token after another.

use super::{go, sign_in};
use crate::common::succeeded;
use crate::scoped_tokens::{assert_no_leak, two_customers};

#[test]
fn a_customer_who_signs_in_after_an_administrator_has_none_of_its_rows_or_pins() {
    let (network, token) = two_customers();
    // By a link, and as a sign-in in another tab does.
    for switch in
        [format!("location.hash = '#token={token}'"), format!("localStorage.setItem('tiertrack.token', '{token}')")]
    {
        let mut page = sign_in(&network, &network.token);
        go(&mut page, "#/overview");
        page.see(".watched", "zeta_by_depot");
        page.evaluate(&switch);
        page.see(".only", "customer=acme");
        for (address, selector) in [("#/answers?query=warmest", ".rows"), ("#/overview", ".watched")] {
            go(&mut page, address);
            page.see(selector, "12.5");
            assert_no_leak(address, &page.texts("body").concat());
        }
        assert_eq!(page.errors, [""; 0]);
    }
}

#[test]
fn a_customer_sees_neither_the_note_nor_the_count_of_a_whole_depot() {
    let (network, token) = two_customers();
    succeeded(network.cli("r1", &["maintenance", "add", "depot=d1", "--for", "1h", "--note", "Zeta moves out"]));
    let mut page = sign_in(&network, &token);
    page.see(".maintenance", "depot=d1");
    assert_no_leak("the list", page.evaluate("document.body.innerHTML").as_str().unwrap());
    go(&mut page, "#/overview");
    page.see(".vital", "of 1");
    assert!(!page.texts(".vitals").concat().to_lowercase().contains("readings counted"));
}

#[test]
fn an_auditor_reads_the_changes_between_two_dates_as_text() {
    let network = crate::common::Network::start();
    let token =
        succeeded(network.cli("r1", &["token", "create", "qa", "--role", "audit", "--reason", "<b>yearly</b>"]));
    let mut page = sign_in(&network, token.trim());
    page.see("nav", "Audit");
    go(&mut page, "#/audit?from=2001-01-01");
    page.see(".audit", "<b>yearly</b>");
    page.evaluate(
        "Object.assign(document.querySelector('[name=to]'), {value: '2001-01-01'}).dispatchEvent(new Event('change'))",
    );
    page.see(".audit", "No changes.");
    assert_eq!(page.errors, [""; 0]);
}
