//! `nodes.json`, and the HTTP API of the nodes that it lists.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use reqwest::{Client, Method, RequestBuilder};
use serde::Deserialize;

const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
pub struct Nodes {
    pub token: String,
    pub nodes: Vec<Node>,
    pub archive: Option<String>,
    /// The names of all roots, even when `nodes` is cut down to one machine's.
    #[serde(skip)]
    pub roots: Vec<String>,
    #[serde(skip, default = "client")]
    client: Client,
}

fn client() -> Client {
    tiertrack::client::builder().build().expect("these settings are valid")
}

#[derive(Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub pid: Option<i32>,
    pub log: PathBuf,
    pub data: PathBuf,
    #[serde(default)]
    pub tls: PathBuf,
    pub command: Vec<String>,
    pub host: String,
    pub listen: Option<String>,
    pub peer_listen: Option<String>,
    pub http: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Depot,
    Hub,
    Root,
}

impl Nodes {
    pub fn load(file: &Path) -> Result<Nodes> {
        let text = std::fs::read(file).with_context(|| format!("reading {}", file.display()))?;
        let nodes: Nodes = serde_json::from_slice(&text)?;
        let roots = nodes.of(Role::Root).map(|root| root.name.clone()).collect();
        Ok(Nodes { roots, ..nodes })
    }

    pub fn of(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// A node's name and API.
    pub fn api(&self, node: &Node) -> (String, Api) {
        (node.name.clone(), self.api_at(&node.http))
    }

    pub fn api_at(&self, url: &str) -> Api {
        Api { client: self.client.clone(), url: url.trim_end_matches('/').into(), token: self.token.clone() }
    }
}

impl Node {
    /// Where an option's value stands in `command`.
    pub fn place_of(&self, option: &str) -> Result<usize> {
        let place = self.command.iter().position(|word| word == option);
        Ok(place.with_context(|| format!("the command of {} has no {option}", self.name))? + 1)
    }
}

#[derive(Clone)]
pub struct Api {
    client: Client,
    url: String,
    token: String,
}

impl Api {
    pub fn with_token(self, token: &str) -> Api {
        Api { token: token.into(), ..self }
    }

    /// A request that may last for ever.
    pub fn open(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("{}{path}", self.url)).bearer_auth(&self.token)
    }

    pub fn call(&self, method: Method, path: &str) -> RequestBuilder {
        self.open(method, path).timeout(TIMEOUT)
    }

    /// One of the node's own figures. With a token, a root would first wait until it was sure of the answers.
    pub async fn metric(&self, name: &str) -> Option<f64> {
        let reply = self.client.get(format!("{}/metrics", self.url)).timeout(TIMEOUT).send().await.ok()?;
        reply.text().await.ok()?.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    }

    pub async fn get(&self, path: &str) -> reqwest::Result<String> {
        self.call(Method::GET, path).send().await?.error_for_status()?.text().await
    }
}
