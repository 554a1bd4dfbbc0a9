//! The page of a fleet that is too large to follow whole.

use std::fs;

use super::{NORTH, go, sign_in};
use crate::common::{DEPOTS, Network, SENSORS, Sensors, succeeded, write_fleet};

#[test]
fn a_large_fleet_is_summed_up_by_hub_and_only_what_is_on_show_is_fetched() {
    let network = Network::start();
    let sensors = Sensors::start(&network);
    sensors.set("t1", 9.5);
    // These depots never start.
    let folder = network.path("larger");
    write_fleet(&folder);
    let lines = |line: fn(usize) -> String| String::from_iter((0..3000).map(line));
    fs::write(folder.join("depots.csv"), DEPOTS.to_owned() + &lines(|no| format!("clinic{no},h2,south\n"))).unwrap();
    fs::write(folder.join("sensors.csv"), SENSORS.to_owned() + &lines(|no| format!("c{no},clinic{no},door\n")))
        .unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "--yes", folder.to_str().unwrap()]));

    let mut page = sign_in(&network, &network.token);
    page.click("nav a", "Network");
    page.see(".vital", "3 of 3,003");
    page.see("[data-hub=h2] .bar", "3,001 depots, 3,000 stale");
    page.see_none(".marks .mark");
    page.click("[data-hub=h1] .bar", "2 depots");
    page.click(".mark.current[data-depot=d2]", "");
    page.see(".named h2", "d2");
    page.fill("[type=search]", "clinic2999");
    page.see("tbody tr", "clinic2999 h2");
    page.check_layouts("large");

    go(&mut page, NORTH);
    page.see(".focus .figure", "1 exact current");
    sensors.set("t2", 12.0);
    page.see("main:not(.lost) .focus .figure", "2 exact current");
    page.evaluate("import('./page/store.js').then(({store}) => (window.held = store.sources.size))");
    crate::common::until("the store has been read", || page.evaluate("window.held") == 0);
    assert_eq!(page.errors, [""; 0]);
}
