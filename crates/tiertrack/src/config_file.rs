//! Configuration files, which hold a node's options in TOML under their long names.
//!
//! ```toml
//! mqtt = "localhost:1883"
//! mqtt-topic = ["readings/#", "doors/#"]
//! ```
//!
//! A file is turned into words of the command line before that is parsed. So every option can be set in a file, is
//! checked in the same way, and is described in one place.

use std::ffi::OsString;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::parser::ValueSource;
use clap::{Arg, Command};
use toml::{Table, Value};

const REQUIRED: &str = "config";
const OPTIONAL: &str = "optional_config";
const DEFAULT: &str = "default";
/// The last is meant for one start, and would lose data if it were left in a file.
const NOT_SETTINGS: [&str; 5] = [REQUIRED, OPTIONAL, DEFAULT, "help", "trust_disk"];

/// The options that name configuration files.
#[derive(clap::Args, Clone, Debug)]
pub struct ConfigArgs {
    /// A TOML file of these options, by their long names. A later file overrides an earlier one, and the command line
    /// overrides both.
    #[arg(long, id = REQUIRED, value_name = "FILE")]
    config: Vec<PathBuf>,
    /// The same, but it need not exist. It is read after every --config.
    #[arg(long = "optional-config", id = OPTIONAL, value_name = "FILE")]
    optional_config: Vec<PathBuf>,
    /// An option that those files may override.
    #[arg(long, id = DEFAULT, value_name = "NAME=VALUE")]
    default: Vec<String>,
}

/// Adds to `words` the options in the files that they name. Mistakes in `words` are left for the real parse to report.
pub fn expand(program: Command, mut words: Vec<OsString>) -> anyhow::Result<Vec<OsString>> {
    let mut program = program.ignore_errors(true);
    let Ok(matches) = program.try_get_matches_from_mut(&words) else { return Ok(words) };
    let Some((name, given)) = matches.subcommand() else { return Ok(words) };
    let command = program.find_subcommand(name).expect("it has just been matched");

    let mut settings = Vec::<(&Arg, Vec<String>)>::new();
    for default in given.try_get_many::<String>(DEFAULT).into_iter().flatten().flatten() {
        let (key, value) = default.split_once('=').context("write --default NAME=VALUE")?;
        settings.push(setting(command, key, value.into())?);
    }
    for id in [REQUIRED, OPTIONAL] {
        for path in given.try_get_many::<PathBuf>(id).into_iter().flatten().flatten() {
            let read = read(command, path, id == OPTIONAL).with_context(|| format!("cannot use {}", path.display()))?;
            settings.retain(|(old, _)| read.iter().all(|(new, _)| new != old));
            settings.extend(read);
        }
    }
    settings.retain(|(option, _)| given.value_source(option.get_id().as_str()) != Some(ValueSource::CommandLine));
    words.extend(settings.into_iter().flat_map(|(_, words)| words).map(OsString::from));
    Ok(words)
}

/// Each option that the file sets, and the words that say the same.
fn read<'a>(command: &'a Command, path: &Path, is_optional: bool) -> anyhow::Result<Vec<(&'a Arg, Vec<String>)>> {
    let text = match fs::read_to_string(path) {
        Err(error) if is_optional && error.kind() == ErrorKind::NotFound => String::new(),
        text => text?,
    };
    text.parse::<Table>()?.into_iter().map(|(key, value)| setting(command, &key, value)).collect()
}

fn setting<'a>(command: &'a Command, key: &str, value: Value) -> anyhow::Result<(&'a Arg, Vec<String>)> {
    let is_settable = |option: &&Arg| !NOT_SETTINGS.contains(&option.get_id().as_str());
    let option = command.get_arguments().filter(is_settable).find(|option| option.get_long() == Some(key));
    let name = command.get_name();
    let option = option.with_context(|| format!("`{key}` is not a setting; see `tiertrack {name} --help`"))?;
    Ok((option, spell(option, key, value)?))
}

fn spell(option: &Arg, key: &str, value: Value) -> anyhow::Result<Vec<String>> {
    Ok(match (option.get_action().takes_values(), value) {
        (false, Value::Boolean(is_on)) => is_on.then(|| format!("--{key}")).into_iter().collect(),
        (false, _) => bail!("`{key}` must be true or false"),
        (true, Value::String(text)) => vec![format!("--{key}={text}")],
        (true, value @ (Value::Integer(_) | Value::Float(_))) => vec![format!("--{key}={value}")],
        (true, Value::Array(items)) => {
            items.into_iter().map(|item| spell(option, key, item)).collect::<anyhow::Result<Vec<_>>>()?.concat()
        }
        (true, _) => bail!("`{key}` must be text in quotes, a number, or a list of those"),
    })
}

#[cfg(test)]
mod tests {
    use clap::{CommandFactory, Parser};

    use super::*;

    #[derive(Debug, Parser)]
    enum Program {
        Node {
            #[command(flatten)]
            files: ConfigArgs,
            #[arg(long)]
            name: String,
            #[arg(long, default_value_t = 1)]
            port: u16,
            #[arg(long = "hub")]
            hubs: Vec<String>,
            #[arg(long)]
            quiet: bool,
        },
    }

    fn parse(files: &[&str], more: &[&str]) -> Result<(String, u16, Vec<String>, bool), String> {
        let folder = tempfile::tempdir().unwrap();
        let mut words: Vec<OsString> = vec!["tiertrack".into(), "node".into()];
        for (number, text) in files.iter().enumerate() {
            let path = folder.path().join(format!("{number}.toml"));
            fs::write(&path, text).unwrap();
            words.extend(["--config".into(), path.into()]);
        }
        words.extend(more.iter().map(OsString::from));
        let words = expand(Program::command(), words).map_err(|error| format!("{error:#}"))?;
        let Program::Node { name, port, hubs, quiet, .. } =
            Program::try_parse_from(words).map_err(|it| it.to_string())?;
        Ok((name, port, hubs, quiet))
    }

    #[test]
    fn a_file_overrides_a_default() {
        let defaults = ["--name", "a", "--default", "hub=x", "--default", "hub=y=1"];
        assert_eq!(parse(&[""], &defaults).unwrap().2, ["x", "y=1"]);
        assert_eq!(parse(&["hub = 'z'"], &defaults).unwrap().2, ["z"]);
    }

    #[test]
    fn a_later_file_overrides_an_earlier_one_and_the_command_line_overrides_both() {
        let first = "name = '-a'\nport = 7\nhub = ['x', 'y']\nquiet = true";
        assert_eq!(parse(&[first], &[]), Ok(("-a".into(), 7, vec!["x".into(), "y".into()], true)));
        assert_eq!(parse(&[first, "hub = 'z'\nquiet = false"], &[]), Ok(("-a".into(), 7, vec!["z".into()], false)));
        assert_eq!(parse(&[first], &["--name", "b", "--hub", "w"]), Ok(("b".into(), 7, vec!["w".into()], true)));
    }

    #[test]
    fn only_an_optional_file_may_be_missing() {
        assert!(parse(&["name = 'a'"], &["--optional-config", "/no/such/file"]).is_ok());
        assert!(parse(&["name = 'a'"], &["--config", "/no/such/file"]).unwrap_err().contains("/no/such/file"));
    }

    #[test]
    fn a_mistake_is_refused_by_name() {
        for (text, complaint) in [
            ("nmae = 'a'", "0.toml: `nmae` is not a setting"),
            ("config = 'other.toml'", "`config` is not a setting"),
            ("quiet = 'yes'", "`quiet` must be true or false"),
            ("[name]", "`name` must be text"),
            ("name = 'a'\nport = 70000", "--port"),
            ("name = a", "line 1"),
        ] {
            let said = parse(&[text], &[]).unwrap_err();
            assert!(said.contains(complaint), "{said}");
        }
    }
}
