//! `tiertrack cert`.

use std::path::PathBuf;

use serde_json::json;
use time::OffsetDateTime;

use super::ClientArgs;
use crate::client::Client;
use crate::daemon::root::api::nodes::NodeList;
use crate::pki::{Authority, DEFAULT_DAYS, Peer, Role};

/// Things to do with certificates.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the authority that all nodes trust. Keep its folder off the nodes.
    Init {
        /// The folder for the authority.
        #[arg(long, value_name = "DIR")]
        ca: PathBuf,
    },
    /// Make a key and a certificate for one node.
    Issue {
        #[command(flatten)]
        signing: Signing,
        /// The node's level in the tree.
        #[arg(long)]
        role: Role,
        /// The node's name, as in the fleet files.
        #[arg(long)]
        name: String,
    },
    /// Extend a node's certificate by hand, and give a root the issuer. A running node picks it up by itself.
    Renew(Signing),
    /// Print a node's role, name, serial and last day.
    Show {
        /// The node's --tls folder.
        #[arg(long, value_name = "DIR")]
        tls: PathBuf,
    },
    /// Cut off a certificate's holder, everywhere and for good.
    Revoke {
        /// The serial, as `cert issue` and `cert show` print it.
        #[arg(long, required_unless_present_any = ["tls", "joined"], conflicts_with_all = ["tls", "joined"])]
        serial: Option<u64>,
        /// A depot that joined by invitation. Every machine that has joined under this name is revoked.
        #[arg(long, value_name = "NAME", conflicts_with = "tls")]
        joined: Option<String>,
        /// A copy of the node's --tls folder, to read the serial from.
        #[arg(long, value_name = "DIR")]
        tls: Option<PathBuf>,
        #[command(flatten)]
        root: ClientArgs,
    },
}

/// Who signs, for whom and for how long.
#[derive(clap::Args)]
pub struct Signing {
    /// The authority's folder.
    #[arg(long, value_name = "DIR")]
    ca: PathBuf,
    /// The node's --tls folder.
    #[arg(long, value_name = "DIR")]
    tls: PathBuf,
    /// How long the certificate lasts.
    #[arg(long, default_value_t = DEFAULT_DAYS, value_parser = clap::value_parser!(i32).range(1..=7300))]
    days: i32,
}

/// Runs `tiertrack cert`.
pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Init { ca } => {
            Authority::create(&ca)?;
            println!("created an authority in {}", ca.display());
        }
        Command::Issue { signing: Signing { ca, tls, days }, role, name } => {
            show(&Authority::open(&ca)?.issue(role, &name, days, &tls)?)?;
        }
        Command::Renew(Signing { ca, tls, days }) => show(&Authority::open(&ca)?.renew(days, &tls)?)?,
        Command::Show { tls } => show(&Peer::from_folder(&tls)?)?,
        Command::Revoke { serial, joined, tls, root } => {
            let root = root.connect()?;
            let serials = match (joined, tls) {
                (Some(name), _) => joined_as(&root, &name)?,
                (_, Some(tls)) => vec![Peer::from_folder(&tls)?.serial],
                _ => Vec::from_iter(serial),
            };
            for serial in serials {
                root.post("/api/v1/revocations", &json!({ "serial": serial }))?;
                println!("revoked serial {serial}");
            }
        }
    }
    Ok(())
}

fn joined_as(root: &Client, name: &str) -> anyhow::Result<Vec<u64>> {
    let NodeList { nodes, retired } = serde_json::from_value(root.get("/api/v1/nodes")?)?;
    let named = || nodes.iter().chain(&retired).filter(|node| node.name == name);
    let serials = named().flat_map(|node| &node.joined_serials);
    let serials = serials.map(|serial| serial.parse()).collect::<Result<Vec<u64>, _>>()?;
    anyhow::ensure!(!serials.is_empty(), "no machine has joined as {name}; give --serial or --tls");
    if named().filter_map(|node| node.serial_tag).any(|tag| serials.iter().all(|&serial| serial as u16 != tag)) {
        eprintln!(
            "{name} was last seen with a certificate that no known join gave, and this does not revoke that one; give --serial \
             or --tls, or remove {name} from the fleet"
        );
    }
    Ok(serials)
}

fn show(Peer { name, role, serial, expires }: &Peer) -> anyhow::Result<()> {
    println!("{role} {name}: serial {serial}, valid until {}", OffsetDateTime::from_unix_timestamp(*expires)?.date());
    Ok(())
}
