//! `tiertrack deploy`: turns a fleet and a list of machines into keys, command lines and systemd units.
//!
//! It only writes files. For each machine it lists the ones that belong there, so no machine gets another's key.
//! Each unit also reads a configuration file, which is the operator's: nothing here writes or lists it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::ValueEnum;
use tiertrack_archive::Location;
use tiertrack_protocol::Tuning;

use super::folder::{file_name, unless_missing};
use super::plan::members;
use super::{Folder, Network, Node, Plan, ReaderSite, Site};
use crate::daemon::root::vault::{keep_apart, make_folder};
use crate::files::{self, Readers};
use crate::pki::Role;

/// Options of `tiertrack deploy`.
#[derive(clap::Args)]
pub struct Args {
    /// The fleet to deploy.
    #[arg(long, value_name = "DIR")]
    fleet: PathBuf,
    /// The machines, one `HOST ROLE [NODE]` a line. Each root line is one root. Hubs and depots that no line names are
    /// shared out among the lines of their role that name none. `HOST reader` serves the archive there.
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// Where to write the plan. Run it again after a change: nodes keep their keys, machines and ports.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Where hubs keep a second copy of every reading: s3://BUCKET/PREFIX, or file:///PATH if every hub mounts it.
    #[arg(long, value_name = "URL", required_unless_present = "no_archive")]
    archive: Option<Location>,
    // Needs no store, and saves next to no traffic: 0.284-0.289% against 0.287-0.291% (journal/runs/release-0.2.0.md).
    // Off because a lost disk then takes its history with it. Turn it on where there is no store and the history may be
    // lost. See journal/archive.md.
    /// Keep no archive, so that readings over 7 days old are only on their depot's disk.
    #[arg(long, conflicts_with = "archive")]
    no_archive: bool,
    /// Where the roots keep a copy of their log, so that losing them all loses nothing: s3://BUCKET/PREFIX, or file:///PATH if
    /// every root mounts it from elsewhere.
    #[arg(long, value_name = "URL", required_unless_present = "no_vault")]
    vault: Option<Location>,
    // Needs no store, and spares each commit a write. Off because a restore then takes coverage back. Turn it on where there
    // is no store, and take backups often. See journal/vault.md.
    /// Keep no vault, so that losing every root takes the network back to a backup.
    #[arg(long, conflicts_with = "vault")]
    no_vault: bool,
    /// The first port used on each machine.
    #[arg(long, value_name = "PORT", default_value_t = 8470)]
    base_port: u16,
    /// How long certificates last. Nodes renew them by themselves. The default is 825 days.
    #[arg(long, value_name = "DURATION", value_parser = crate::pki::parse_life)]
    certificate_life: Option<std::time::Duration>,
    // Lets depots make their own keys when they are installed, so that the plan holds none of them. That gain was not
    // measured. Off because a depot with no place may be a mistake in the hosts file. Turn it on when depots are
    // installed later, or by others. See journal/joining-and-renewal.md.
    /// Leave out the depots that the hosts file has no place for, and those that an earlier plan lacks and no line
    /// names. They join with `tiertrack invite`.
    #[arg(long)]
    invite_depots: bool,
    // Lets gateways and screens on other machines reach the APIs with no proxy. Off because tokens then cross the
    // network, in the clear unless the nodes have `--http-cert`. Turn it on once they have, or on a network that you
    // trust. No gain was measured, and the journal has no entry for it.
    /// Let the APIs listen on every address, not only on loopback.
    #[arg(long)]
    open_http: bool,
    /// Where the program will be on the machines.
    #[arg(long, value_name = "FILE", default_value = "/usr/bin/tiertrack")]
    program: PathBuf,
    /// Where the files of --out will be on the machines.
    #[arg(long, value_name = "DIR", default_value = "/etc/tiertrack")]
    config_dir: PathBuf,
    /// Where the nodes will keep their state on the machines.
    #[arg(long, value_name = "DIR", default_value = "/var/lib/tiertrack")]
    state_dir: PathBuf,
    /// A protocol option for the roots. May be repeated.
    #[arg(long, value_name = "KEY=VALUE")]
    tune: Vec<String>,
    #[command(flatten)]
    alerting: super::Alerting,
}

/// One line of the hosts file.
struct Line {
    host: String,
    role: Role,
    node: Option<String>,
}

#[derive(Default)]
struct Hosts {
    lines: Vec<Line>,
    readers: Vec<String>,
}

/// Whether there is such a folder, and it is not what a mount point is while nothing is mounted: empty, and on its parent's disk.
fn is_at_hand(folder: &Path) -> bool {
    let disk = |path: &Path| path.metadata().map(|it| it.dev()).ok();
    fs::read_dir(folder).is_ok_and(|mut entries| entries.next().is_some() || disk(folder) != disk(&folder.join("..")))
}

/// Runs `tiertrack deploy`.
pub fn run(args: Args) -> anyhow::Result<()> {
    args.tune.iter().try_for_each(|setting| Tuning::default().set(setting))?;
    keep_apart(args.vault.as_ref(), args.archive.as_ref())?;
    let out = Folder::new(&args.out)?;
    let hosts = read_hosts(&args.hosts)?;
    let earlier = out.plan()?.map(|plan| (plan.sites, plan.vault, plan.readers));
    let (earlier, earlier_vault, earlier_readers) = earlier.unwrap_or_default();
    let plan = place(&args, &hosts, earlier, &earlier_readers)?;
    out.provision(&plan, &args.fleet)?;
    if let Some((vault, folder)) = args.vault.as_ref().and_then(|it| Some((it, it.folder()?)))
        && plan.vault != earlier_vault
    {
        // This machine need not have the roots' share.
        folder.parent().filter(|it| is_at_hand(it)).inspect(|_| make_folder(vault));
        eprintln!("before the roots start, see that each has the folder {} and can write there", folder.display());
    }

    let (config, state) = (Folder::new(&args.config_dir)?, Folder::new(&args.state_dir)?);
    let nodes = plan.nodes(&args.program, &config, &state);
    let per_host = out.path().join("hosts");
    unless_missing(fs::remove_dir_all(&per_host))?;
    let mut needs = BTreeMap::<&str, BTreeSet<PathBuf>>::new();
    for (site, node) in plan.sites.iter().zip(&nodes) {
        let unit_file = per_host.join(&site.host).join(file_name("tiertrack-", site, ".service"));
        // These can be made again, and a sync each would take a large fleet minutes.
        fs::create_dir_all(per_host.join(&site.host))?;
        fs::write(unit_file, unit_of_node(node, &config.settings(site), &config, &state, &args).text())?;
        let needed = needs.entry(&site.host).or_default();
        needed.insert(out.tls(site));
        if site.role == Role::Root {
            needed.extend([out.fleet(), out.token_file()]);
        }
    }
    let mut first_reader = None;
    for site in &plan.readers {
        let reader = plan.reader(site, &args.program, &nodes, &config.reader_token_file());
        fs::create_dir_all(per_host.join(&site.host))?;
        let unit_file = per_host.join(&site.host).join("tiertrack-reader.service");
        fs::write(unit_file, unit_of_reader(&reader.command, &config, &args).text())?;
        needs.entry(&site.host).or_default();
        first_reader.get_or_insert(reader);
    }
    for (host, needed) in &needs {
        let relative = needed.iter().filter_map(|path| path.strip_prefix(out.path()).ok());
        let list: String = relative.map(|path| format!("{}\n", path.display())).collect();
        files::replace(&per_host.join(host).join("files"), list, Readers::Everyone)?;
    }
    println!("planned {} nodes on {} machines in {}", nodes.len(), needs.len(), args.out.display());
    out.publish(&Network {
        token: out.token()?,
        archive: plan.archive.clone(),
        vault: plan.vault.clone(),
        reader: first_reader,
        nodes,
    })
}

fn read_hosts(path: &Path) -> anyhow::Result<Hosts> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut hosts = Hosts::default();
    for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
        let (host, rest) = next_word(line);
        let (role, rest) = next_word(rest);
        let is_host = host.chars().all(|it| it.is_ascii_alphanumeric() || "-_.:".contains(it));
        match (Role::from_str(role, false), node_name(rest)) {
            _ if host.is_empty() || host.starts_with('#') => {}
            (_, Some(node)) if is_host && role == "reader" && node.is_empty() => {
                ensure!(
                    !hosts.readers.iter().any(|it| it == host),
                    "{}:{number}: {host} has a reader already",
                    path.display()
                );
                hosts.readers.push(host.into());
            }
            (Ok(role), Some(node)) if is_host && (node.is_empty() || role != Role::Root) => {
                hosts.lines.push(Line { host: host.into(), role, node: Some(node).filter(|it| !it.is_empty()) });
            }
            _ => bail!(
                "{}:{number}: write `HOST root`, `HOST hub [NAME]`, `HOST depot [NAME]` or `HOST reader`",
                path.display()
            ),
        }
    }
    Ok(hosts)
}

fn next_word(text: &str) -> (&str, &str) {
    let (word, rest) = text.trim().split_once(char::is_whitespace).unwrap_or((text.trim(), ""));
    (word, rest.trim())
}

/// The end of a line, without any comment or quotes. No node's name has a backslash, so one only keeps a space or a `#` in it.
fn node_name(text: &str) -> Option<String> {
    let is_comment = |text: &str| text.is_empty() || text.starts_with('#');
    if let Some(quote) = text.chars().next().filter(|it| ['"', '\''].contains(it))
        && let Some((name, rest)) = text[1..].split_once(quote)
    {
        return is_comment(rest.trim()).then(|| name.to_owned());
    }
    let comment =
        text.match_indices('#').find(|&(at, _)| text[..at].chars().next_back().is_none_or(char::is_whitespace));
    Some(text[..comment.map_or(text.len(), |it| it.0)].trim_end().replace('\\', ""))
}

fn place(
    args: &Args,
    Hosts { lines, readers }: &Hosts,
    earlier: Vec<Site>,
    earlier_readers: &[ReaderSite],
) -> anyhow::Result<Plan> {
    let fleet = super::plan::read_fleet(&args.fleet, &earlier)?;
    let roots = lines.iter().filter(|line| line.role == Role::Root).count();
    ensure!(roots > 0, "{} has no root: add a line `HOST root`", args.hosts.display());
    let members = members(&fleet, roots, &earlier);
    for Line { role, node, .. } in lines {
        let Some(node) = node else { continue };
        let known = members.iter().any(|member| member.0 == *role && member.1 == *node);
        ensure!(
            known,
            "{} names {role} {node}, which the fleet does not have; give one name a line, in quotes if it has a #",
            args.hosts.display()
        );
    }
    let mut next_port = HashMap::<&str, u16>::new();
    let ends = earlier.iter().map(|site| (&site.host, site.port + Site::ports(site.role)));
    for (host, end) in ends.chain(earlier_readers.iter().map(|site| (&site.host, site.port + 1))) {
        let next = next_port.entry(host).or_insert(args.base_port);
        *next = (*next).max(end);
    }
    let mut port_at = |host, before: Option<u16>, count| {
        let next = next_port.entry(host).or_insert(args.base_port);
        let after = next.checked_add(count).context("out of ports: lower --base-port");
        before.map_or_else(|| anyhow::Ok(std::mem::replace(next, after?)), Ok)
    };

    let earlier: HashMap<_, _> = earlier.iter().map(|site| ((site.role, site.name.clone()), site)).collect();
    let host_of = |role, name: &String| earlier.get(&(role, name.clone())).map(|site| site.host.as_str());
    let used = BTreeSet::from_iter(earlier.values().map(|site| site.host.as_str()));
    let fits =
        |line: &Line, role, name: &String| line.role == role && line.node.as_ref().is_none_or(|node| node == name);
    // Those whose line is settled come first, so that the others see which lines are free. New nodes come last.
    let mut turns = Vec::from_iter(members.iter().enumerate());
    turns.sort_by_cached_key(|(_, (role, name, _))| {
        let host = host_of(*role, name);
        let is_its = |line: &Line| fits(line, *role, name) && (line.node.is_some() || Some(&*line.host) == host);
        (!lines.iter().any(is_its), host.is_none())
    });
    let (mut load, mut chosen) = (vec![0; lines.len()], vec![None; members.len()]);
    for (place, &(role, ref name, _)) in turns {
        let host = host_of(role, name);
        // A depot that has come to the fleet since the last plan may have joined already.
        let is_new = host.is_none() && !earlier.is_empty();
        let has_place = |line: &Line| fits(line, role, name) && (line.node.is_some() || !is_new);
        if role == Role::Depot && args.invite_depots && !lines.iter().any(has_place) {
            continue;
        }
        // A line that names the node wins, then the machine that it is already on, then a new one in its stead, then the emptiest.
        let (index, line) = (lines.iter().enumerate())
            .filter(|&(index, line)| fits(line, role, name) && (role != Role::Root || load[index] == 0))
            .min_by_key(|&(index, line)| {
                let is_anothers = host.is_some() && used.contains(&*line.host);
                (line.node.is_none(), Some(&*line.host) != host, is_anothers, load[index])
            })
            .with_context(|| format!("{} has no place for {name}: add a line `HOST {role}`", args.hosts.display()))?;
        (load[index], chosen[place]) = (load[index] + 1, Some(line));
    }

    let mut sites = Vec::new();
    for ((role, name, home), line) in members.into_iter().zip(chosen) {
        let Some(line) = line else { continue };
        let before = earlier.get(&(role, name.clone()));
        let port =
            port_at(&line.host, before.filter(|site| site.host == line.host).map(|site| site.port), Site::ports(role))?;
        let (bind, http_bind) = addresses(&line.host, args);
        sites.push(Site { name, role, home, host: line.host.clone(), bind, http_bind, port });
    }
    let mut reader_sites = Vec::new();
    for host in readers {
        ensure!(args.archive.is_some(), "a reader needs an archive: give --archive, or take out `{host} reader`");
        let is_in_reach = |it: &Site| it.host == *host || it.bind.is_loopback() || args.open_http;
        ensure!(
            sites.iter().any(|it| it.role == Role::Root && is_in_reach(it)),
            "the reader on {host} could reach no root's API: put it on a root's machine, or give --open-http"
        );
        let port = port_at(host, earlier_readers.iter().find(|it| it.host == *host).map(|it| it.port), 1)?;
        reader_sites.push(ReaderSite { host: host.clone(), http_bind: addresses(host, args).1, port });
    }
    Ok(Plan {
        readers: reader_sites,
        sites,
        tune: args.tune.clone(),
        alerting: args.alerting.clone(),
        certificate_life: args.certificate_life,
        archive: args.archive.as_ref().map(Location::to_string),
        vault: args.vault.as_ref().map(Location::to_string),
    })
}

/// Those that links and APIs listen on. A machine's public address need not be one of its own, so links listen on all of them.
fn addresses(host: &str, args: &Args) -> (IpAddr, IpAddr) {
    let (bind, private) = match host.parse() {
        Ok(ip) if IpAddr::is_loopback(&ip) => (ip, ip),
        Ok(IpAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED.into(), Ipv6Addr::LOCALHOST.into()),
        _ => (Ipv4Addr::UNSPECIFIED.into(), Ipv4Addr::LOCALHOST.into()),
    };
    (bind, if args.open_http { bind } else { private })
}

/// A systemd service.
#[derive(Default)]
struct Unit {
    description: String,
    command: Vec<String>,
    settings: PathBuf,
    writable: Vec<String>,
    /// The file with its store's keys, which need not be there yet.
    keys: Option<PathBuf>,
    needs_time: bool,
}

fn unit_of_node(node: &Node, settings: &Path, config: &Folder, state: &Folder, args: &Args) -> Unit {
    let mut unit = Unit {
        description: format!("{} {}", node.role, node.name),
        command: if node.role == Role::Root { with_default(&node.command, "reader") } else { node.command.clone() },
        settings: settings.into(),
        // A node renews its own certificate, and a root notes beside it how far its data had got.
        writable: [state.path(), &node.tls].map(|path| path.display().to_string()).into(),
        keys: None,
        // Roots that have all rebooted choose the network's time by their clocks.
        needs_time: node.role == Role::Root,
    };
    // Alerts would otherwise link to the address that it listens on, which is any.
    if node.role == Role::Root && args.open_http {
        unit.command.extend(["--default".into(), format!("page-url={}", node.http)]);
    }
    let (store, keys) =
        if node.role == Role::Root { (&args.vault, "vault.env") } else { (&args.archive, "archive.env") };
    match store.as_ref().filter(|_| node.role != Role::Depot).map(Location::folder) {
        // A node must start even if that folder is not there yet.
        Some(Some(folder)) => unit.writable.push(format!("-{}", folder.display())),
        Some(None) => unit.keys = Some(config.path().join(keys)),
        None => {}
    }
    unit
}

fn unit_of_reader(command: &[String], config: &Folder, args: &Args) -> Unit {
    let keys = args.archive.as_ref().filter(|it| it.folder().is_none()).map(|_| config.path().join("archive.env"));
    let settings = config.path().join("reader.toml");
    Unit { description: "reader".into(), command: with_default(command, "url"), settings, keys, ..Unit::default() }
}

/// By the rules of systemd.syntax(7), which has no escape such as Rust's `\u{94d}`.
fn quoted(word: &str) -> String {
    let escape = |letter: char| match letter {
        '%' => "%%".to_owned(),
        '"' | '\\' => format!("\\{letter}"),
        _ if letter.is_ascii_control() => format!("\\x{:02x}", u32::from(letter)),
        _ => letter.to_string(),
    };
    format!("\"{}\"", String::from_iter(word.chars().map(escape)))
}

/// Lets the settings override an option that has an address of the API. They may have turned on TLS there, or put a proxy in front.
fn with_default(command: &[String], option: &str) -> Vec<String> {
    let (flag, mut command) = (format!("--{option}"), command.to_vec());
    while let Some(place) = command.iter().position(|word| *word == flag) {
        (command[place], command[place + 1]) = ("--default".into(), format!("{option}={}", command[place + 1]));
    }
    command
}

impl Unit {
    fn text(&self) -> String {
        let quote = |word: &String| quoted(word);
        let settings = ["--optional-config".into(), self.settings.display().to_string()];
        let command = Vec::from_iter(self.command.iter().chain(&settings).map(|word| quote(word).replace('$', "$$")));
        let environment = self.keys.as_ref().map(|keys| format!("EnvironmentFile=-{}\n", keys.display()));
        format!(
            include_str!("unit.service"),
            time_sync = if self.needs_time { "Wants=time-sync.target\nAfter=time-sync.target\n" } else { "" },
            description = self.description.replace('%', "%%"),
            command = command.join(" "),
            writable = Vec::from_iter(self.writable.iter().map(quote)).join(" "),
            environment = environment.unwrap_or_default().replace('%', "%%"),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_with_spaces_may_be_written_plain_quoted_or_escaped() {
        let lines = [
            ("\u{feff}a hub North East", "North East"),
            ("a\thub  North East  # the new one\r", "North East"),
            ("a hub \"North East\" # it's new", "North East"),
            ("a hub North\\ East", "North East"),
            ("a depot 'Store #12'", "Store #12"),
            ("a depot Store\\ \\#12", "Store #12"),
            ("a depot O'Hare#2", "O'Hare#2"),
            ("a depot 's-Hertogenbosch", "'s-Hertogenbosch"),
            ("a depot # any", ""),
        ];
        let file = tempfile::NamedTempFile::new().unwrap();
        for (line, name) in lines {
            fs::write(&file, format!("{line}\n\n# a comment\n")).unwrap();
            let read = read_hosts(file.path()).unwrap().lines.into_iter().map(|it| it.node.unwrap_or_default());
            assert_eq!(Vec::from_iter(read), [name], "{line}");
        }
        for line in ["a root r1", "a hub \"North\" East", "a"] {
            fs::write(&file, line).unwrap();
            assert!(read_hosts(file.path()).is_err_and(|error| error.to_string().contains(":1: write")), "{line}");
        }
    }
}
