//! The client of an S3 bucket, set up as Amazon's own tools would be: from `AWS_` variables, and then from `~/.aws`.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use ini::{Ini, ParseOption};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key, AwsCredential, Checksum};
use object_store::{BackoffConfig, ClientConfigKey, CredentialProvider, RetryConfig};

use crate::{Error, Result, replies};

/// The instance metadata service is on the same machine, and elsewhere its address may swallow packets. Amazon's tools
/// give it one try of a second.
const METADATA_WITHIN: &str = "1s";
const REGION_WITHIN: Duration = Duration::from_secs(10);
/// Each setting of a profile that is used, and the variables that take its place. The first is the one that it stands for.
const PROFILE_SETTINGS: [(&str, &[&str]); 3] = [
    ("region", &["AWS_REGION", "AWS_DEFAULT_REGION"]),
    ("endpoint_url", &["AWS_ENDPOINT_URL", "AWS_ENDPOINT"]),
    ("request_checksum_calculation", &["AWS_REQUEST_CHECKSUM_CALCULATION"]),
];
/// A profile with one of these gets its keys in a way that only Amazon's tools know.
const PROFILE_LOGINS: [&str; 5] = ["sso_session", "sso_start_url", "login_session", "role_arn", "credential_process"];

type Variables = HashMap<String, String>;

/// A bucket that no request has been made of yet.
pub(crate) struct Bucket {
    name: String,
    builder: AmazonS3Builder,
    /// There are no keys, and no other way to get some.
    needs_instance_role: bool,
}

impl Bucket {
    pub fn new(name: &str, variables: impl IntoIterator<Item = (String, String)>) -> Result<Bucket> {
        #[expect(deprecated, reason = "ring has no post-quantum key exchange; SECURITY.md says why we do without")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let mut variables = Variables::from_iter(variables.into_iter().filter(|(_, value)| !value.is_empty()));
        let profile_keys = add_profile(&mut variables)?;
        let is_set_to = |name: &str, text: &str| variables.get(name).is_some_and(|it| it.eq_ignore_ascii_case(text));
        let needs_instance_role = !has_credentials(&variables) && profile_keys.is_none();
        if needs_instance_role && is_set_to("AWS_EC2_METADATA_DISABLED", "true") {
            return Err(Error::NoCredentials);
        }

        // A hub tries again by itself, and a person would rather be told.
        let backoff = BackoffConfig { max_backoff: Duration::from_secs(1), ..BackoffConfig::default() };
        let retry = RetryConfig { backoff, max_retries: 4, retry_timeout: Duration::from_secs(30) };
        // Objects are deleted one at a time anyway, and some stores lack the request that deletes many.
        let mut builder = AmazonS3Builder::new().with_retry(retry).with_disable_bulk_delete(true);
        // A bucket with Object Lock refuses a write that has no checksum.
        if !is_set_to("AWS_REQUEST_CHECKSUM_CALCULATION", "when_required") {
            builder = builder.with_checksum_algorithm(Checksum::SHA256);
        }
        for (name, value) in variables.iter().filter(|(name, _)| name.starts_with("AWS_")) {
            if let Ok(key) = name.to_ascii_lowercase().parse() {
                builder = builder.with_config(key, value);
            }
        }
        if endpoint(&builder).is_some_and(|endpoint| endpoint.starts_with("http://")) {
            builder = builder.with_allow_http(true);
        }
        if let Some(keys) = profile_keys {
            keys.read()?;
            builder = builder.with_credentials(Arc::new(keys));
        }
        let builder = builder.with_bucket_name(name).with_http_connector(replies::Connector);
        // A setting that cannot be parsed is better found at the start.
        builder.clone().build()?;
        Ok(Bucket { name: name.into(), builder, needs_instance_role })
    }

    /// Finds the instance's role if that is needed, and the bucket's region.
    pub async fn connect(&self) -> Result<AmazonS3> {
        if self.needs_instance_role {
            let once = RetryConfig { max_retries: 0, ..RetryConfig::default() };
            let hasty = self.builder.clone().with_config(Key::Client(ClientConfigKey::Timeout), METADATA_WITHIN);
            let role = hasty.with_retry(once).build()?.credentials().get_credential().await;
            role.inspect_err(|error| tracing::debug!(%error, "no instance role")).map_err(|_| Error::NoCredentials)?;
        }
        let mut builder = self.builder.clone();
        // Most other makers' stores have one region, whatever it is called.
        let is_given = builder.get_config_value(&Key::Region).or(endpoint(&builder)).is_some();
        match self.region().await {
            Ok(Some(region)) => builder = builder.with_region(region),
            Err(error) if !is_given => return Err(Error::Unreachable(error)),
            Ok(None) | Err(_) => {}
        }
        Ok(builder.build()?)
    }

    /// S3 names a bucket's region in its answer to anyone, at any of its endpoints, even as it refuses them.
    async fn region(&self) -> reqwest::Result<Option<String>> {
        let is_set = |key| self.builder.get_config_value(&key).is_some_and(|it| it == "true");
        let url = match (endpoint(&self.builder), self.builder.get_config_value(&Key::Region)) {
            (Some(endpoint), _) if is_set(Key::VirtualHostedStyleRequest) => endpoint,
            (Some(endpoint), _) => format!("{}/{}", endpoint.trim_end_matches('/'), self.name),
            (None, Some(region)) => format!("https://s3.{region}.amazonaws.com/{}", self.name),
            (None, None) => format!("https://s3.amazonaws.com/{}", self.name),
        };
        let client = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none()).timeout(REGION_WITHIN);
        let answer = client.build()?.head(url).send().await?;
        Ok(answer.headers().get("x-amz-bucket-region").and_then(|region| Some(region.to_str().ok()?.into())))
    }
}

fn endpoint(builder: &AmazonS3Builder) -> Option<String> {
    builder.get_config_value(&Key::S3Endpoint).or(builder.get_config_value(&Key::Endpoint))
}

/// Whether they give keys, or say where a container gets some, or that the bucket needs none.
fn has_credentials(variables: &Variables) -> bool {
    let ways = ["ACCESS_KEY_ID", "SECRET_ACCESS_KEY", "WEB_IDENTITY_TOKEN_FILE", "SKIP_SIGNATURE"];
    let has = |name: &str| ways.contains(&name) || name.starts_with("CONTAINER_CREDENTIALS_");
    variables.keys().filter_map(|name| name.strip_prefix("AWS_")).any(has)
}

/// A profile's keys. They are read for each request, since temporary ones are renewed by writing its file again.
struct ProfileKeys {
    variables: Variables,
    name: String,
}

impl ProfileKeys {
    fn read(&self) -> Result<AwsCredential> {
        let mut profile = read_profile(&self.variables, &self.name)?.unwrap_or_default();
        let token = profile.remove("aws_session_token");
        let lacking = |key| Error::Location(format!("the AWS profile `{}` has no {key}", self.name));
        let mut take = |key| profile.remove(key).ok_or_else(|| lacking(key));
        Ok(AwsCredential { key_id: take("aws_access_key_id")?, secret_key: take("aws_secret_access_key")?, token })
    }
}

impl std::fmt::Debug for ProfileKeys {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "the keys of the profile {}", self.name)
    }
}

#[async_trait]
impl CredentialProvider for ProfileKeys {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        self.read().map(Arc::new).map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })
    }
}

/// Takes from the profile whatever the variables leave open. Returns its keys, if those are to be used.
fn add_profile(variables: &mut Variables) -> Result<Option<ProfileKeys>> {
    let named = variables.get("AWS_PROFILE").cloned();
    // Keys and an endpoint belong together, so a profile that was not asked for has no say beside other keys.
    if named.is_none() && has_credentials(variables) {
        return Ok(None);
    }
    let name = named.as_deref().unwrap_or("default");
    let Some(profile) = read_profile(variables, name)? else {
        let missing = Error::Location(format!("there is no profile `{name}` in ~/.aws, though AWS_PROFILE names it"));
        return if named.is_some() { Err(missing) } else { Ok(None) };
    };
    for (setting, names) in PROFILE_SETTINGS {
        if let Some(value) = profile.get(setting).filter(|_| !names.iter().any(|&it| variables.contains_key(it))) {
            variables.insert(names[0].into(), value.clone());
        }
    }
    if has_credentials(variables) {
        return Ok(None);
    }
    if let Some(login) = PROFILE_LOGINS.into_iter().find(|&login| profile.contains_key(login)) {
        return Err(Error::Location(format!(
            "the AWS profile `{name}` uses {login}, which tiertrack cannot. First run: \
             eval \"$(aws configure export-credentials --profile {name} --format env)\""
        )));
    }
    let keys = ProfileKeys { variables: variables.clone(), name: name.into() };
    Ok(profile.keys().any(|key| key.contains("access_key")).then_some(keys))
}

/// Its settings in both files, of which `credentials` has the last word.
fn read_profile(variables: &Variables, name: &str) -> Result<Option<Variables>> {
    let usual = |file: &str| Some(PathBuf::from(variables.get("HOME")?).join(".aws").join(file));
    let mut profile: Option<Variables> = None;
    for (variable, file) in [("AWS_CONFIG_FILE", "config"), ("AWS_SHARED_CREDENTIALS_FILE", "credentials")] {
        let Some(path) = variables.get(variable).map(PathBuf::from).or(usual(file)).filter(|it| it.is_file()) else {
            continue;
        };
        let literal = ParseOption { enabled_quote: false, enabled_escape: false, ..ParseOption::default() };
        let sections = Ini::load_from_file_opt(&path, literal)
            .map_err(|error| Error::Location(format!("cannot read {}: {error}", path.display())))?;
        let is_wanted = |title: &str| title.strip_prefix("profile ").unwrap_or(title).trim() == name;
        for (_, settings) in sections.iter().filter(|(title, _)| title.is_some_and(is_wanted)) {
            profile.get_or_insert_default().extend(settings.iter().map(|(key, it)| (key.to_lowercase(), it.into())));
        }
    }
    Ok(profile)
}
