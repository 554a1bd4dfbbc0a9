//! The demo starts by itself, and its scenes do what they say.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use tiertrack::client::Client;

use crate::common::{Group, PROGRAM, succeeded};

/// The `stale` column of a narration.
fn stale_counts(story: &str) -> Vec<u32> {
    story.lines().filter_map(|line| line.split_once(" s  ")?.1.split_whitespace().next()?.parse().ok()).collect()
}

#[test]
fn a_command_that_the_demo_prints_finds_it_in_the_folder_that_it_was_given() {
    let (scratch, mut demo) = (tempfile::tempdir().unwrap(), Command::new(PROGRAM));
    demo.args(["demo", "--hubs", "2", "--dir", "it's here"]).current_dir(scratch.path());
    let mut running = Group::spawn(demo.stdout(Stdio::piped()));
    let mut welcome = BufReader::new(running.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    let printed = welcome.find(|line| line.contains("demo thrash")).unwrap() + " --seconds 1";
    succeeded(Command::new("sh").args(["-c", &printed]).current_dir(scratch.path()).output().unwrap());
}

#[test]
fn the_demo_shows_where_to_look_and_recovers_from_each_scene() {
    let scratch = tempfile::tempdir().unwrap();
    let demo = |args: &[&str]| {
        let mut command = Command::new(PROGRAM);
        command.arg("demo").args(args).current_dir(scratch.path());
        command
    };
    assert!(String::from_utf8_lossy(&demo(&["storm"]).output().unwrap().stderr).contains("no demo is running"));

    let mut running = Group::spawn(demo(&["--hubs", "2"]).stdout(Stdio::piped()));
    let mut welcome = BufReader::new(running.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    let link = welcome.find_map(|line| Some(line[line.find("http://")?..].to_owned())).expect("a link to the page");
    let (url, token) = link.split_once("/#token=").unwrap();
    Client::new(url, token).get("/api/v1/answers").unwrap();

    let play = |scene, seconds| {
        let story = succeeded(demo(&[scene, "--seconds", seconds]).output().unwrap());
        assert!(story.ends_with("Every depot is current.\n"), "{story}");
        story
    };
    let thaw = |scene| succeeded(demo(&[scene, "--seconds", "20"]).output().unwrap());
    let (freezer, outage) = (thaw("freezer"), thaw("outage"));
    assert!(freezer.contains("was out of range for"), "{freezer}");
    let (during, after) = outage.split_once("the uplinks are back").unwrap();
    assert!(!during.contains("out of range") && after.contains("was out of range for"), "{outage}");
    assert!(during.contains("The root knows of no excursion. The depot's own alarm is on"), "{outage}");
    let storm = play("storm", "14");
    assert!(stale_counts(&storm).iter().any(|&stale| stale > 20), "{storm}");
    play("thrash", "2");
    let reparent = play("reparent", "30");
    assert!(reparent.contains("h02: 75"), "{reparent}");
}
