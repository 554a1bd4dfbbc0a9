//! Reports, records and charts of the past, which the page gets from the reader.

use super::{go, sign_in};
use crate::common::{Browser, Network, eventually, now, succeeded, write_fleet};

/// The text of the file that a button saves.
fn saved(page: &mut Browser, button: &str) -> String {
    page.evaluate("window.saved = null; URL.createObjectURL = (blob) => { window.saved = blob; return '#' }; HTMLAnchorElement.prototype.click = () => {}");
    page.click(".records button:enabled", button);
    eventually("a file is saved", || page.evaluate("window.saved?.text()").as_str().map(String::from))
}

#[test]
fn a_loggers_file_that_is_uploaded_at_a_depot_is_in_its_customers_report_record_and_chart() {
    let (network, mut site) =
        (Network::start_with(write_fleet, &["--no-sensors", "--tune", "archive=2"]), Browser::start());
    let noon = (now() / 86_400_000 - 40) * 86_400_000 + 12 * 3_600_000;
    let [first, second] = [noon, noon + 600_000].map(tiertrack::utc::rfc3339);
    site.open(&network.node("d1").http);
    site.fill("[name=token]", &network.token);
    site.click("button", "See this depot");
    site.fill(".import [name=sensor]", "t1");
    let file = format!("Time,Temp (°C)\n{first},5.5\n{second},9.5\n");
    site.evaluate(&format!(
        "{{ const it = new DataTransfer(); it.items.add(new File([{file:?}], 'van.csv')); document.querySelector('[name=file]').files = it.files }}"
    ));
    site.click(".import button", "Preview");
    site.click(".import button", "Import 2 readings");
    site.see(".import .outcome", "2 imported");
    let logged_by = now();
    network.await_source("d1", "it is archived", |it| it["archived_to"].as_i64() > Some(logged_by));

    let token = succeeded(network.cli("r1", &["token", "create", "north", "--role", "view", "--only", "region=north"]));
    let (mut page, day) = (sign_in(&network, token.trim()), &first[..10]);
    let choose = |page: &mut Browser| {
        page.see(".records form", "Report");
        page.evaluate(&format!(
            "document.querySelectorAll('.records [type=date]').forEach((it) => it.value = '{day}')"
        ));
        page.evaluate("document.querySelector('.records [name=zone]').value = 'Asia/Tokyo'");
    };
    go(&mut page, "#/sensors?sensor=t1");
    choose(&mut page);
    assert_eq!(page.evaluate("document.querySelector('.records [name=max]').value"), "rules");
    page.fill(".records [name=max]", "8");
    assert_eq!(
        saved(&mut page, "Download CSV"),
        format!("time,value\n{day}T21:00:00.000+09:00,5.5\n{day}T21:10:00.000+09:00,9.5\n")
    );
    let report = saved(&mut page, "Report");
    assert!(
        report.contains(&format!("<dd>9.5</dd><dd class=\"note\">{day} 21:10:00 +09:00"))
            && report.contains("Time above 8"),
        "{report}"
    );
    page.click(".records button:enabled", "Chart");
    page.see(".records canvas", "");
    page.see(".records .note", "Times are in Asia/Tokyo");
    page.evaluate("document.querySelector('.records').scrollIntoView()");
    page.check_layouts("records");

    go(&mut page, "#/network?depot=d1");
    page.see(".records .note", "A depot's CSV");
    choose(&mut page);
    let hours = format!("window,sensor,readings,least,mean,greatest\n{day}T21:00:00.000+09:00,t1,2,5.5,7.5,9.5\n");
    assert_eq!(saved(&mut page, "Download CSV"), hours);
    assert!(saved(&mut page, "Report").contains("Record of depot d1"));
}

#[test]
fn a_day_ends_with_its_last_millisecond_where_clocks_go_back_at_midnight() {
    let network = Network::start_with(write_fleet, &["--no-sensors"]);
    let mut page = sign_in(&network, &network.token);
    let ends = page.evaluate(
        "import('/page/views/records.js').then(({ endOf }) => [['2025-10-30', 'Africa/Cairo'], ['2025-10-30', 'Pacific/Kiritimati']]
            .map((it) => new Date(endOf(...it)).toISOString()).join(' '))",
    );
    assert_eq!(ends, "2025-10-30T21:59:59.999Z 2025-10-30T09:59:59.999Z");
}
