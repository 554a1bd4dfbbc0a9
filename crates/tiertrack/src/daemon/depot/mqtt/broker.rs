//! Where the broker is, and how to open a session with it.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::{SinkExt, StreamExt};
use rumqttc::{ConnAck, Connect, ConnectAuth, ConnectReturnCode, Packet};
use rustls::pki_types::{ServerName, UnixTime};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore};
use tiertrack_query::Time;
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::codec::Framed;
use tokio_util::either::Either;

use super::framing::{Frame, Framing, Outgoing};
use super::lending::{Lending, OneSession};
use super::{HungUp, KEEP_ALIVE, hung_up_if_reset};
use crate::pki::{provider, read_certificates, read_pem};

/// AWS IoT Core takes one CONNECT a second under each client id. The rest allows for its clock.
const CONNECT_PACE: Duration = Duration::from_millis(1200);

#[derive(clap::Args, Clone, Debug)]
#[group(id = "mqtt_options")]
#[command(next_help_heading = "MQTT")]
pub struct Args {
    /// Take readings from this MQTT broker.
    #[arg(long = "mqtt", value_name = "HOST:PORT")]
    broker: Option<String>,
    /// A topic filter to subscribe to, beside those of the fleet's mappings. May be repeated.
    #[arg(long = "mqtt-topic", value_name = "FILTER", default_value = "readings/#", requires = "broker")]
    topics: Vec<String>,
    /// The user to log in as.
    #[arg(long = "mqtt-user", value_name = "NAME", requires = "broker")]
    user: Option<String>,
    /// A file that holds the user's password.
    #[arg(long = "mqtt-password-file", value_name = "FILE", requires = "user")]
    password_file: Option<PathBuf>,
    /// Use TLS, and trust the PEM certificates in this file.
    #[arg(long = "mqtt-ca", value_name = "FILE", requires = "broker")]
    ca: Option<PathBuf>,
    /// Show the broker this PEM certificate chain, if it asks for one.
    #[arg(long = "mqtt-cert", value_name = "FILE", requires_all = ["ca", "client_key"])]
    client_cert: Option<PathBuf>,
    /// The PEM private key of --mqtt-cert.
    #[arg(long = "mqtt-key", value_name = "FILE", requires = "client_cert")]
    client_key: Option<PathBuf>,
}

pub type Connection = Framed<Either<TcpStream, Box<TlsStream<TcpStream>>>, Framing>;

/// Whether a connection needs MQTT 5, as for the subscription ids that tell [copies](super::copies) from messages.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Version5 {
    Needless,
    Wanted,
    InUse,
}

pub struct Broker {
    pub address: String,
    tls: Option<(ClientConfig, ServerName<'static>)>,
    connect: Connect,
    sirens_suffix: u16,
    /// Keeps the depot's session from beginning between the look for it and a clean connection.
    turn: Mutex<()>,
    /// A connection under another name has been given the depot's session. To look again would throw the readings out again.
    has_one_session: AtomicBool,
    pub(super) lending: Lending,
    /// The depot's own filters. The fleet's mappings bring more.
    pub topics: Vec<String>,
    /// What the depot publishes on. A filter may match that, and its messages are no readings.
    pub own_topic: Option<String>,
}

#[derive(Debug)]
struct FixedTime(Time);

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_millis(self.0.try_into().ok()?)))
    }
}

impl Broker {
    /// `None` if the depot has no broker.
    pub fn new(args: Args, depot: &str, own_topic: Option<String>) -> anyhow::Result<Option<Broker>> {
        let Some(address) = args.broker else { return Ok(None) };
        let host = address.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok());
        let host = host.context("--mqtt takes HOST:PORT")?.0.trim_matches(['[', ']']).to_owned();
        for topic in &args.topics {
            ensure!(rumqttc::valid_filter(topic), "--mqtt-topic {topic} is not a valid topic filter");
        }
        let auth = match (args.user, args.password_file) {
            (Some(username), Some(file)) => {
                let text = std::fs::read_to_string(&file).with_context(|| format!("cannot read {}", file.display()))?;
                ConnectAuth::UsernamePassword {
                    username,
                    password: text.trim_end_matches(['\r', '\n']).to_owned().into(),
                }
            }
            (Some(username), None) => ConnectAuth::Username { username },
            (None, _) => ConnectAuth::None,
        };
        let tls = match args.ca {
            Some(file) => {
                let mut trusted = RootCertStore::empty();
                read_certificates(&file)?.into_iter().try_for_each(|certificate| trusted.add(certificate))?;
                let config = ClientConfig::builder_with_provider(Arc::new(provider()))
                    .with_safe_default_protocol_versions()?
                    .with_root_certificates(trusted);
                let config = match args.client_cert.zip(args.client_key) {
                    Some((cert, key)) => config
                        .with_client_auth_cert(read_certificates(&cert)?, read_pem(&key)?)
                        .context("--mqtt-cert and --mqtt-key cannot be used together")?,
                    None => config.with_no_client_auth(),
                };
                Some((config, ServerName::try_from(host)?))
            }
            None => None,
        };
        let (client_id, keep_alive) = (format!("tiertrack-{depot}"), KEEP_ALIVE.as_secs() as u16);
        let connect = Connect { keep_alive, client_id, clean_session: false, last_will: None, auth };
        let (sirens_suffix, (turn, has_one_session, lending)) = (rand::random(), Default::default());
        Ok(Some(Broker {
            address,
            tls,
            connect,
            sirens_suffix,
            turn,
            has_one_session,
            lending,
            topics: args.topics,
            own_topic,
        }))
    }

    /// Connects, and says whether the broker still had our session.
    ///
    /// Its certificate is judged at `log_time`, which is right even when the machine's clock is not.
    pub async fn connect(&self, log_time: Time, version_5: Version5) -> anyhow::Result<(Connection, bool)> {
        if version_5 != Version5::Needless || self.own_topic.is_none() || !self.has_one_session.load(Relaxed) {
            return self.open(self.connect.clone(), log_time, version_5).await;
        }
        // Only MQTT 5 says that a siren's message was refused. The readings go on as they would without it.
        let (mut connection, is_resumed) = self.open(self.connect.clone(), log_time, Version5::Wanted).await?;
        connection.codec_mut().terms.has_ids = false;
        Ok((connection, is_resumed))
    }

    /// A connection under a name of its own. It outlasts a takeover of the session, but not a fault of the broker or the way to it.
    pub async fn connect_bystander(&self, log_time: Time) -> anyhow::Result<Connection> {
        self.connect_aside(None, log_time, Version5::Needless).await
    }

    /// The siren's connections share a name, so that the broker ends each before it takes a message on the next.
    pub async fn connect_for_siren(&self, log_time: Time) -> anyhow::Result<Connection> {
        self.connect_aside(Some(self.sirens_suffix), log_time, Version5::Wanted).await
    }

    /// A connection with a clean session, or else [`OneSession`].
    ///
    /// It first asks to resume a session under a name that it has never used, which erases nothing. If there is one, it is the depot's.
    async fn connect_aside(
        &self,
        suffix: Option<u16>,
        log_time: Time,
        version_5: Version5,
    ) -> anyhow::Result<Connection> {
        let open = |suffix: u16, clean_session| {
            let (client_id, keep_alive) =
                (format!("{}-{suffix:04x}", self.connect.client_id), 2 * self.connect.keep_alive);
            self.open(Connect { client_id, clean_session, keep_alive, ..self.connect.clone() }, log_time, version_5)
        };
        let (_turn, unused) = (self.turn.lock().await, self.sirens_suffix ^ rand::random_range(1..=u16::MAX));
        if self.has_one_session.load(Relaxed) || open(unused, false).await?.1 {
            self.has_one_session.store(true, Relaxed);
            bail!(OneSession);
        }
        // This also ends the session that was just begun.
        let connection = match open(unused, true).await {
            Ok((connection, _)) => connection,
            // The broker took this name just now, so it may only be pacing it.
            Err(_) => {
                tokio::time::sleep(CONNECT_PACE).await;
                open(unused, true).await?.0
            }
        };
        let Some(suffix) = suffix else { return Ok(connection) };
        drop(connection);
        Ok(open(suffix, true).await?.0)
    }

    async fn open(&self, connect: Connect, log_time: Time, version_5: Version5) -> anyhow::Result<(Connection, bool)> {
        if version_5 != Version5::Needless {
            match self.connect_as(connect.clone(), log_time, true).await? {
                (connection, Some(reply)) if reply.code == ConnectReturnCode::Success => {
                    return Ok((connection, reply.session_present));
                }
                // Some old brokers just hang up. One that has had the ids is only unwell, and its queue cannot be read without them.
                (_, None) if version_5 == Version5::InUse => bail!("the broker did not answer as MQTT 5 does"),
                _ => {}
            }
        }
        let (connection, reply) = self.connect_as(connect, log_time, false).await?;
        let reply = reply.context("the broker did not answer as MQTT 3.1.1 does")?;
        ensure!(reply.code == ConnectReturnCode::Success, "the broker refused us: {:?}", reply.code);
        Ok((connection, reply.session_present))
    }

    /// The answer is `None` if the broker hangs up instead.
    async fn connect_as(
        &self,
        connect: Connect,
        log_time: Time,
        is_version_5: bool,
    ) -> anyhow::Result<(Connection, Option<ConnAck>)> {
        let tcp = TcpStream::connect(&self.address).await?;
        tcp.set_nodelay(true)?;
        // The kernel must not go on sending what has been given up, even by a process that was killed. It may be an old all clear.
        if connect.clean_session {
            tcp.set_zero_linger()?;
        }
        let stream = match &self.tls {
            Some((config, name)) => {
                let mut config = config.clone();
                config.time_provider = Arc::new(FixedTime(log_time));
                Either::Right(Box::new(TlsConnector::from(Arc::new(config)).connect(name.clone(), tcp).await?))
            }
            None => Either::Left(tcp),
        };
        let _turn = if connect.client_id == self.connect.client_id { Some(self.turn.lock().await) } else { None };
        let mut connection = Framed::new(stream, Framing::new(is_version_5));
        connection.send(Outgoing::Plain(Packet::Connect(connect))).await?;
        match connection.next().await.transpose().map_err(hung_up_if_reset) {
            Ok(Some(Frame::Other(Packet::ConnAck(reply)))) => Ok((connection, Some(reply))),
            Err(error) if !error.is::<HungUp>() => Err(error),
            _ => Ok((connection, None)),
        }
    }
}
