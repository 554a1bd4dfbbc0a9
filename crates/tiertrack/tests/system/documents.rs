//! The commands in the documents work.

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

#[test]
fn the_operations_guide_runs_from_top_to_bottom() {
    let guide = fs::read_to_string(repository().join("docs/operations.md")).unwrap();
    let script: String = blocks(&guide).filter(|(language, _)| *language == "sh").map(|(_, text)| text).collect();
    assert!(script.contains("tiertrack deploy"));

    // The guide's machines have loopback addresses of their own, but ports that outgoing connections use would clash.
    let mut ports = Ports::default();
    let scratch = tempfile::tempdir().unwrap();
    let path = format!("{}:{}", Path::new(PROGRAM).parent().unwrap().display(), std::env::var("PATH").unwrap());
    let mut shell = Command::new("timeout");
    shell.args(["--foreground", "240", "bash", "-euxo", "pipefail", "-c", &script]).current_dir(scratch.path());
    let mut shell = Group::spawn(shell.env("PATH", path).env("PORT", ports.take(3).unwrap().to_string()));
    assert!(shell.0.wait().unwrap().success());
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
