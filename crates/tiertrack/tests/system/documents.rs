//! The commands and the links in the documents work.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tiertrack::cli::launch::Ports;

use crate::common::{Group, PROGRAM, tiertrack};

pub fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// Each fenced block's language and text.
pub fn blocks(document: &str) -> impl Iterator<Item = (&str, &str)> {
    document.split("```").skip(1).step_by(2).filter_map(|block| block.split_once('\n'))
}

/// Runs a document's `sh` blocks as one script in an empty folder, and returns what they printed.
fn follow(document: &str, variables: &[(&str, String)]) -> String {
    let text = fs::read_to_string(repository().join(document)).unwrap();
    let script: String = blocks(&text).filter(|(language, _)| *language == "sh").map(|(_, text)| text).collect();

    // A pipe would stay open for as long as any process that the script left running.
    let (scratch, printed) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let path = format!("{}:{}", Path::new(PROGRAM).parent().unwrap().display(), std::env::var("PATH").unwrap());
    let mut shell = Command::new("timeout");
    shell.args(["--foreground", "240", "bash", "-euxo", "pipefail", "-c", &script]).current_dir(scratch.path());
    shell.env("PATH", path).envs(variables.iter().cloned()).stdout(printed.reopen().unwrap());
    let status = Group::spawn(&mut shell).0.wait().unwrap();
    let printed = fs::read_to_string(printed).unwrap();
    assert!(status.success(), "{document} stopped after printing:\n{printed}");
    printed
}

#[test]
fn the_operations_guide_runs_from_top_to_bottom() {
    // The guide's machines have loopback addresses of their own, but ports that outgoing connections use would clash.
    let mut ports = Ports::default();
    // Its 75 depots share a machine, and take a port each from this one up.
    let port = std::iter::repeat_with(|| ports.take(3).unwrap()).find(|&port| port < u16::MAX - 100).unwrap();
    let printed = follow("docs/operations.md", &[("PORT", port.to_string())]);
    assert!(printed.contains("night-shift"), "{printed}");
}

#[test]
fn the_tutorial_takes_a_sensor_to_an_acknowledged_excursion() {
    let printed = follow("docs/tutorial.md", &[]);
    let has_words = |line: &str, words: &[&str]| words.iter().all(|word| line.split(' ').any(|it| it == *word));
    assert!(printed.lines().any(|line| has_words(line, &["warmest", "current", "21.5"])), "{printed}");
    assert!(printed.lines().any(|line| has_words(line, &["fridge", "too_warm", "31.25", "open"])), "{printed}");

    let mut export = printed.lines().rev().map(|line| line.split(','));
    let (values, names) = (export.next().unwrap(), export.next().unwrap());
    let record: BTreeMap<_, _> = names.zip(values).collect();
    assert_eq!((record["max"], record["note"]), ("31.25", "It was in my hand"));
    assert!(record["start"] < record["end"], "{record:?}");
}

/// Every Markdown file in a folder and those below it.
fn documents(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let below = |path: PathBuf| if path.is_dir() { documents(&path) } else { vec![path] };
    paths.flat_map(below).filter(|path| is_markdown(path)).collect()
}

fn is_markdown(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "md")
}

/// A document without its fenced blocks.
fn prose(path: &Path) -> String {
    fs::read_to_string(path).unwrap().split("```").step_by(2).collect()
}

/// The name by which a link leads to a heading.
fn anchor(heading: &str) -> String {
    let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
    words.chars().filter(|&it| it.is_alphanumeric() || it == '-' || it == '_').collect()
}

#[test]
fn every_link_in_any_document_leads_to_a_file_and_a_heading_that_exist() {
    let top = fs::read_dir(repository()).unwrap().map(|entry| entry.unwrap().path()).filter(|path| is_markdown(path));
    let below = ["docs", "journal"].into_iter().flat_map(|folder| documents(&repository().join(folder)));
    let (mut checked, mut broken) = (0, Vec::new());
    for document in top.chain(below) {
        let text = prose(&document);
        let links = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        for link in links.filter(|link| !link.contains("://")) {
            let (file, heading) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { document.clone() } else { document.with_file_name(file) };
            let has_heading = || prose(&target).lines().any(|line| line.starts_with('#') && anchor(line) == heading);
            if !target.exists() || !(heading.is_empty() || has_heading()) {
                broken.push(format!("{}: {link}", document.strip_prefix(repository()).unwrap().display()));
            }
            checked += 1;
        }
    }
    assert!(checked > 100 && broken.is_empty(), "{broken:#?}");
}

#[test]
fn every_command_in_any_document_has_options_that_exist() {
    let mut checked = 0;
    for file in ["", "docs"].iter().flat_map(|folder| fs::read_dir(repository().join(folder)).unwrap()) {
        let path = file.unwrap().path();
        let Some(document) = path.extension().filter(|it| *it == "md").map(|_| fs::read_to_string(&path).unwrap())
        else {
            continue;
        };
        let shell = blocks(&document).filter(|(language, _)| ["sh", "bash", "console"].contains(language));
        for line in shell.flat_map(|(_, text)| text.lines()) {
            let Some(command) = line.trim_start_matches(['$', ' ']).strip_prefix("tiertrack ") else { continue };
            let words: Vec<_> =
                command.split_whitespace().take_while(|word| !word.starts_with(['#', '|', '>', '&'])).collect();
            // Help for the longest run of leading words that names a command. The rest are its arguments.
            let names = words.iter().take_while(|word| !word.starts_with('-')).count();
            let mut helps = (1..=names).rev().map(|count| tiertrack([&["help"], &words[..count]].concat()));
            let help = helps.find(|help| help.status.success()).unwrap_or_else(|| panic!("{path:?}: {line}"));
            let help = String::from_utf8(help.stdout).unwrap();
            for option in words.iter().filter(|word| word.starts_with("--")).filter_map(|word| word.split('=').next()) {
                assert!(help.split([' ', '\n', ',']).any(|word| word == option), "{path:?}: {option} in {line}");
            }
            checked += 1;
        }
    }
    assert!(checked > 10);
}

#[test]
fn the_examples_about_vaccines_watch_thermometers_and_not_doors() {
    let sensors = "sensor,depot,kind,product_line\nt1,d1,temperature,vaccines\ndoor2,d2,door,vaccines\n";
    for document in ["docs/queries.md", "docs/alarms.md"] {
        let text = fs::read_to_string(repository().join(document)).unwrap();
        let (_, example) =
            blocks(&text).find(|(language, text)| *language == "toml" && text.contains("'vaccines'")).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let depots = "depot,hub,region\nd1,h1,north\nd2,h1,south\n";
        for (name, text) in [("depots.csv", depots), ("sensors.csv", sensors), ("queries.toml", example)] {
            fs::write(folder.path().join(name), text).unwrap();
        }
        let (fleet, queries) = tiertrack_query::load(folder.path()).unwrap();
        let catalog = tiertrack_query::Catalog::found(&fleet, &queries).unwrap();
        let query = catalog.queries.values().find(|query| query.name.contains("vaccine")).unwrap();
        assert_eq!(query.groups.len(), 1, "{document} counts the door of the second depot");
    }
}

/// Whether a file or a folder has a test, or a script that the simulator plays.
fn holds_tests(path: &Path) -> bool {
    match fs::read_dir(path) {
        Ok(mut entries) => entries.any(|entry| holds_tests(&entry.unwrap().path())),
        Err(_) => {
            path.parent().unwrap().ends_with("sim/scripts")
                || String::from_utf8_lossy(&fs::read(path).unwrap()).contains("test]")
        }
    }
}

#[test]
fn every_section_of_the_promises_leads_to_its_tests() {
    let promises = prose(&repository().join("PROMISES.md"));
    let sections = Vec::from_iter(promises.split("\n## ").skip(1).filter(|it| !it.starts_with("What is not promised")));
    assert!(sections.len() > 10);
    for section in sections {
        let (_, tests) = section.split_once("\nTests:").unwrap_or_else(|| panic!("no tests for {section:.60}"));
        let links = Vec::from_iter(tests.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0)));
        assert!(!links.is_empty(), "no tests for {section:.60}");
        for link in links.into_iter().filter(|link| link.starts_with("crates/")) {
            assert!(holds_tests(&repository().join(link)), "{link} has no tests");
        }
    }
}

#[test]
fn each_section_of_the_promises_says_where_its_tests_are_and_they_are_there() {
    fn has_tests(path: &Path) -> bool {
        match fs::read_dir(path) {
            Ok(mut entries) => entries.any(|entry| has_tests(&entry.unwrap().path())),
            Err(_) if path.parent().unwrap().ends_with("sim/scripts") => true,
            Err(_) => fs::read_to_string(path).is_ok_and(|it| it.contains("#[test]") || it.contains("#[tokio::test")),
        }
    }
    let repository = repository();
    let text = fs::read_to_string(repository.join("PROMISES.md")).unwrap();
    for section in text.split("\n## ").skip(1).filter(|it| !it.starts_with("What is not promised")) {
        let title = section.lines().next().unwrap();
        let line =
            section.lines().find(|it| it.starts_with("Tests: [")).unwrap_or_else(|| panic!("{title} has no tests"));
        for link in line.split("](").skip(1).map(|rest| rest.split_once(')').unwrap().0) {
            assert!(has_tests(&repository.join(link)), "{title}: {link} has no tests");
        }
    }
}
