//! `tiertrack migrate`: converts what an earlier release stored. Nodes do the same by themselves as they start.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};

use super::launch::Folder;
use super::operator::ClientArgs;
use crate::daemon::root::{self, backup};

#[derive(clap::Args, Debug)]
pub struct Args {
    /// A backup, a stopped node's data folder, or the data folder of `tiertrack up`.
    #[arg(required_unless_present_any = ["call_it_a_restore", "no_going_back", "believe_unsigned_to"])]
    path: Option<PathBuf>,
    /// For a backup: the root to found the group with. Stop every root first, and empty their data folders.
    #[arg(long, requires_all = ["data", "tls"])]
    name: Option<String>,
    /// For a backup: that root's data folder.
    #[arg(long, value_name = "DIR", requires = "name")]
    data: Option<PathBuf>,
    /// For a backup: that root's --tls folder.
    #[arg(long, value_name = "DIR", requires = "name")]
    tls: Option<PathBuf>,
    #[command(flatten)]
    tokens: backup::TokenArgs,
    /// For a root's folder of 0.2.0 or 0.3.0 that is refused: that release's program, to replay it with. By default, the one that
    /// `up` last ran there, or that the package has kept.
    #[arg(long, value_name = "PROGRAM", requires = "path", conflicts_with_all = ["name", "call_it_a_restore"])]
    earlier: Option<PathBuf>,
    // Ends a 503 that would otherwise last until the last depot is back. Off because coverage then moves back for the depots
    // that are still away. Turn it on when one of them cannot be upgraded or reached soon. See journal/migrating-a-folder.md.
    /// Let coverage move back to a root's last snapshot, and wait for no depot. With no PATH, end the wait of running roots, or accept their epoch.
    #[arg(long)]
    call_it_a_restore: bool,
    // Lets every change be made before any depot has reported. Off because going back would then lose such a change, and all later
    // ones. Turn it on when you will not go back. See journal/bugs/going-back-loses-changes.md.
    /// Tell running roots to take changes that the release before the upgrade could not read.
    #[arg(long, conflicts_with = "path")]
    no_going_back: bool,
    /// Tell running roots that were founded anew on a history of 0.4.0 to ask for no signature on what was logged by this time.
    #[arg(long, value_name = "TIME", value_parser = crate::utc::parse, conflicts_with = "path")]
    believe_unsigned_to: Option<tiertrack_query::Time>,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Some(path) = args.path.clone() else { return tell_running_roots(&args) };
    let Args { name, data, tls, tokens, call_it_a_restore, earlier, .. } = args;
    let is_folder = path.metadata().with_context(|| format!("cannot read {}", path.display()))?.is_dir();
    match (is_folder, name.zip(data).zip(tls)) {
        (false, Some(((name, data), tls))) => backup::restore(backup::RestoreArgs {
            file: path,
            name,
            data,
            tls,
            let_coverage_go_back: call_it_a_restore,
            is_upgrade: true,
            tokens,
        }),
        (false, None) => bail!("a backup needs --name, --data and --tls, for the root that is to hold it"),
        (true, Some(_)) => bail!("a folder is converted where it is, so leave out --name, --data and --tls"),
        (true, None) => convert_folder(&path, call_it_a_restore, earlier),
    }
}

fn tell_running_roots(args: &Args) -> anyhow::Result<()> {
    if args.no_going_back {
        args.client.connect()?.post("/api/v1/migration/no-going-back", &serde_json::json!({}))?;
        println!("the roots take every change, so do not go back to the earlier release");
    }
    if let Some(to) = args.believe_unsigned_to {
        args.client.connect()?.post("/api/v1/migration/unsigned", &serde_json::json!({ "to": to }))?;
        println!("what was logged by {} needs no signature", crate::utc::rfc3339(to));
    }
    if args.call_it_a_restore { stop_waiting(&args.client) } else { Ok(()) }
}

fn stop_waiting(client: &ClientArgs) -> anyhow::Result<()> {
    let reply = client.connect()?.post("/api/v1/migration/restore", &serde_json::json!({}))?;
    match serde_json::from_value::<Vec<String>>(reply["depots"].clone())?.join(", ") {
        depots if depots.is_empty() && reply["epoch"] == true => println!("the roots answer again"),
        depots if depots.is_empty() => println!("the roots were waiting for no depot"),
        depots => println!("the roots answer again; coverage has moved back for {depots}"),
    }
    Ok(())
}

fn convert_folder(path: &Path, as_restore: bool, earlier: Option<PathBuf>) -> anyhow::Result<()> {
    let network = Folder::new(path)?;
    if let Some(program) = &earlier {
        ensure!(root::earlier::can_help(program), "{} is not the program of 0.2.0 or 0.3.0", program.display());
    }
    let earlier = earlier.or_else(|| network.earlier_program()).filter(|_| !as_restore);
    let convert_root = |data: &Path| {
        earlier.as_ref().map_or_else(|| root::convert(data, as_restore), |it| root::earlier::convert(data, it))
    };
    if !network.plan_file().exists() {
        let kind = Kind::of(path)?;
        ensure!(
            kind != Kind::Nothing,
            "{} holds no root's or depot's data; a hub's needs no migration",
            path.display()
        );
        return convert_node(path, kind, convert_root);
    }
    let _lock = network.lock()?;
    let nodes = entries(&path.join("data"))?.into_iter().map(|node| Ok((Kind::of(&node)?, node)));
    let mut nodes = nodes.collect::<anyhow::Result<Vec<_>>>()?;
    // Roots come first, so that if one is refused, the earlier release can still run the depots.
    nodes.sort();
    nodes.iter().try_for_each(|(kind, node)| convert_node(node, *kind, convert_root))
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Root,
    Depot,
    Nothing,
}

impl Kind {
    fn of(folder: &Path) -> anyhow::Result<Kind> {
        let entries = entries(folder)?;
        Ok(if entries.iter().any(|it| it.file_stem().is_some_and(|stem| stem == "group")) {
            Kind::Root
        } else if entries.iter().any(|it| it.ends_with("note") || it.ends_with("note.copy")) {
            Kind::Depot
        } else {
            Kind::Nothing
        })
    }
}

fn entries(folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let list = || fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<std::io::Result<_>>();
    list().with_context(|| format!("cannot read {}", folder.display()))
}

fn convert_node(folder: &Path, kind: Kind, convert_root: impl Fn(&Path) -> anyhow::Result<bool>) -> anyhow::Result<()> {
    let converted = match kind {
        Kind::Root => convert_root(folder),
        Kind::Depot => tiertrack_migrate::depot::open(folder).map(|(_, was_older)| was_older).map_err(Into::into),
        Kind::Nothing => return Ok(()),
    };
    // Whatever was written is the node's to use, even if the rest failed.
    let given = backup::give_to_owner_of(folder, entries(folder)?.into_iter());
    let was_older = converted.with_context(|| format!("cannot migrate {}", folder.display()))?;
    given.context("cannot give the files to the node's user")?;
    println!("{} {}", folder.display(), if was_older { "has been migrated" } else { "needs no migration" });
    Ok(())
}
