//! A logger's file, uploaded on a depot's page.

use crate::common::{Browser, Network, now};
use crate::importing::logged;

#[test]
fn a_file_is_refused_until_it_is_clear_then_previewed_imported_and_charted() {
    let (network, mut page) = (Network::start(), Browser::start());
    page.open(&network.node("d1").http);
    page.fill("[name=token]", &network.token);
    page.click("button", "See this depot");
    page.fill(".import [name=sensor]", "t1");
    let time = now() / 1000 * 1000 - 2 * 86_400_000;
    let local = |time| tiertrack::utc::rfc3339(time + 3_600_000)[..19].replace('T', " ");
    let file = format!(
        "Van <7>\r\nTime;Temp (°F)\r\n{};41,9\r\n{};--.-\r\n{};50\r\n",
        local(time),
        local(time + 1000),
        local(time + 2000)
    );
    page.evaluate(&format!(
        "{{ const it = new DataTransfer(); it.items.add(new File([{file:?}], 'van.csv')); document.querySelector('[name=file]').files = it.files }}"
    ));
    page.click(".import button", "Preview");
    page.see(".import .problem", "has no zone; give --zone");

    page.fill(".import [name=zone]", "+02:00");
    page.click(".import button", "Preview");
    page.see(".import button", "Import 2 readings");
    page.fill(".import [name=zone]", "+01:00");
    page.see_none(".import table, .import .primary");
    page.click(".import button", "Preview");
    page.see(".import tbody", "5.5 10");
    page.see(".import .note", "passed over: 1, from line 4");
    page.click(".import summary", "other options");
    page.evaluate("document.querySelector('.import').scrollIntoView()");
    page.check_layouts("import");
    assert_eq!(logged(&network, "d1"), [""; 0]);

    page.click(".import button", "Import 2 readings");
    page.see(".import .outcome", "2 imported, 0 already here");
    let mut found = logged(&network, "d1");
    found.sort();
    assert_eq!(found, [format!("t1,{time},5.5"), format!("t1,{},10", time + 2000)]);
    page.click(".import a", "t1");
    page.see(".history canvas", "");
}
