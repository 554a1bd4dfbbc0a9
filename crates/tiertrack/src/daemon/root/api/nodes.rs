//! What each node runs and when its certificate ends, and invitations for new ones.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiertrack_group::MemberStatus;
use tiertrack_protocol::enrolment::NodeFacts;
use tiertrack_query::Time;
use tiertrack_root::{self as root, Command, RegistryChange};
use utoipa::ToSchema;

use super::{Admin, Refusal, Viewer, parse};
use crate::daemon::root::Root;
use crate::daemon::root::handle::blocking;
use crate::daemon::root::registrar::hubs_for;
use crate::enrolment::{Invitation, authorities_digest};
use crate::http::ApiError;
use crate::pki::Role;

/// Enough to get through when one is down, and few enough to keep the invitation short.
const HUBS_IN_INVITATION: usize = 3;
const USUAL_VALIDITY: Duration = Duration::from_secs(24 * 3600);
const LONGEST_VALIDITY: Duration = Duration::from_secs(90 * 86_400);

#[derive(Serialize, Deserialize, ToSchema)]
pub struct NodeList {
    /// Roots, then hubs, then depots.
    pub nodes: Vec<ListedNode>,
    /// The depots that have left the fleet, if any machine has joined under their names.
    #[serde(default)]
    pub retired: Vec<ListedNode>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct ListedNode {
    pub name: String,
    #[schema(value_type = String)]
    pub role: Role,
    /// The release that it last ran. This and the next are null until it has been seen.
    pub release: Option<String>,
    pub certificate_expires_at: Option<Time>,
    /// The certificates that were issued to machines which joined under this name, oldest first. They are given as text,
    /// since JavaScript would round them.
    pub joined_serials: Vec<String>,
    /// The last 16 bits of the serial number of the certificate that it was last seen with.
    #[serde(default)]
    pub serial_tag: Option<u16>,
}

/// Every node in the fleet and in the root group. It blocks.
pub fn listed(root: &Root) -> Vec<ListedNode> {
    let roots = root.group.status().members;
    root.group.read(|state| listed_in(&state.0, &roots))
}

fn node(role: Role, name: &str, facts: Option<&NodeFacts>, joined: &[u64]) -> ListedNode {
    ListedNode {
        name: name.into(),
        role,
        release: facts.map(|facts| facts.release.clone()),
        certificate_expires_at: facts.map(|facts| facts.expires * 1000),
        joined_serials: joined.iter().map(u64::to_string).collect(),
        serial_tag: facts.map(|facts| facts.serial_tag as u16),
    }
}

fn retired_in(state: &root::State) -> Vec<ListedNode> {
    let depots = (0..).zip(&state.catalog().depots).filter(|(_, depot)| depot.retired_at.is_some());
    let depots = depots.map(|(id, depot)| node(Role::Depot, &depot.name, state.depot_facts(id), &state.joined(id)));
    depots.filter(|depot| !depot.joined_serials.is_empty()).collect()
}

fn listed_in(state: &root::State, roots: &[MemberStatus]) -> Vec<ListedNode> {
    let catalog = state.catalog();
    let roots = roots.iter().map(|root| node(Role::Root, &root.name, state.root_facts(&root.name), &[]));
    let hubs = (0..).zip(&catalog.hubs).filter(|(_, hub)| !hub.retired);
    let depots = (0..).zip(&catalog.depots).filter(|(_, depot)| depot.retired_at.is_none());
    let hubs = hubs.map(|(id, hub)| node(Role::Hub, &hub.name, state.hub_facts(id), &[]));
    let depots = depots.map(|(id, depot)| node(Role::Depot, &depot.name, state.depot_facts(id), &state.joined(id)));
    roots.chain(hubs).chain(depots).collect()
}

/// Each node's release, and the end of its certificate.
#[utoipa::path(get, path = "/api/v1/nodes", responses((status = 200, body = NodeList), (status = "default", body = Refusal)))]
pub(super) async fn list(State(root): State<Root>, _: Viewer) -> Json<NodeList> {
    let retired = root.read(retired_in).await;
    Json(NodeList { retired, nodes: blocking(move || listed(&root)).await })
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct NewInvitation {
    depot: String,
    /// Such as `2h`. The default is a day, and the most is 90.
    valid_for: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Invited {
    /// For `tiertrack join`. It is shown only this once.
    invitation: String,
    expires_at: Time,
}

/// Invite one machine to become a depot of the fleet. Any earlier invitation for that depot stops working.
#[utoipa::path(post, path = "/api/v1/invitations", request_body = NewInvitation,
    responses((status = 201, body = Invited), (status = "default", body = Refusal)))]
pub(super) async fn invite(
    State(root): State<Root>,
    Admin(who): Admin,
    body: Bytes,
) -> Result<(StatusCode, Json<Invited>), ApiError> {
    let NewInvitation { depot, valid_for } = parse(&body)?;
    let validity = valid_for.map_or(Some(USUAL_VALIDITY), |text| tiertrack_query::typed_duration(&text).ok());
    let validity = validity.filter(|validity| *validity <= LONGEST_VALIDITY);
    let validity = validity
        .ok_or_else(|| ApiError::bad_request("`valid_for` must be a duration of at most 90d, such as 30m or 7d"))?;
    let name = depot.clone();
    let hubs = root.read(move |state| {
        let unknown = || ApiError::not_found(format!("there is no depot named {name}; add it to the fleet first"));
        hubs_for(state, state.working_depot(&name).ok_or_else(unknown)?)
    });
    let hubs = hubs.await?.into_iter().take(HUBS_IN_INVITATION).collect();
    let authorities = authorities_digest(&root.registrar.authorities()?);
    let invitation = Invitation { depot: depot.clone(), secret: rand::random(), authorities, hubs };

    let (time, key) = (root.time(), invitation.public_key());
    let expires_at = time + validity.as_millis() as Time;
    let invite = RegistryChange::Invite { who: who.name.clone(), time, depot, key, expires_at };
    root.commit(who.asks(Command::Registry(invite), None)).await?;
    Ok((StatusCode::CREATED, Json(Invited { invitation: invitation.to_string(), expires_at })))
}
