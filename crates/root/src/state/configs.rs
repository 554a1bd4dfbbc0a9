//! Makes depots' configs when hubs need them.
//!
//! A root keeps only each layout's outline. A whole config takes about a millisecond to compile, so the state says which
//! are wanted, and the one root that sends them compiles them as it encodes them, while commands go on being applied.
//! It signs their [warrants](super::warrants) then too.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex};

use tiertrack_protocol::signing::Notary;
use tiertrack_query::{Catalog, Compiler, DepotId, Layout, Outline, Shared};

use crate::{State, TokenEntry};
use tiertrack_protocol::depot_config::{content_hash, digest_of_revoked, digest_of_tokens};
use tiertrack_protocol::message::{LayoutChange, Place, RootToHub};
use tiertrack_protocol::{DepotConfig, Digest, Role, Token};

/// The tokens that are good at each depot, and the revoked certificates.
#[derive(Clone, Debug, Default)]
pub(crate) struct DepotAccess {
    common: Vec<Token>,
    own: BTreeMap<DepotId, Vec<Token>>,
    /// No token is good at these.
    shut: BTreeSet<DepotId>,
    pub revoked: Arc<[u64]>,
    /// The part of a config's digest that is the same for all.
    digest: Digest,
}

impl DepotAccess {
    pub fn new(
        tokens: &BTreeMap<String, TokenEntry>,
        revoked: &BTreeSet<u64>,
        ids: &HashMap<String, DepotId>,
    ) -> DepotAccess {
        let mut access = DepotAccess { revoked: revoked.iter().copied().collect(), ..DepotAccess::default() };
        for (name, TokenEntry { token, .. }) in tokens {
            let token = Token { name: token.role.may_acknowledge().then(|| name.clone()), ..token.clone() };
            match &token.role {
                Role::Send(depot) => access.own.entry(ids[depot]).or_default().push(token),
                Role::View | Role::Acknowledge | Role::Audit | Role::Admin => access.common.push(token),
            }
        }
        access.digest = digest_of_tokens(&access.common).wrapping_add(digest_of_revoked(&access.revoked));
        access
    }

    pub fn tokens(&self, depot: DepotId) -> Vec<Token> {
        if self.shut.contains(&depot) {
            return Vec::new();
        }
        self.common.iter().chain(self.own.get(&depot).into_iter().flatten()).cloned().collect()
    }

    /// What these add to the digest of a depot's config.
    pub fn digest(&self, depot: DepotId) -> Digest {
        if self.shut.contains(&depot) {
            return digest_of_revoked(&self.revoked);
        }
        self.digest.wrapping_add(self.own.get(&depot).map_or(0, |own| digest_of_tokens(own)))
    }
}

self_cell::self_cell! {
    struct OwnedCompiler {
        owner: Shared<Catalog>,
        #[not_covariant]
        dependent: Compiler,
    }
}

/// The compilers of one catalog that no thread is using. A compiler's first layout takes ten times as long as the rest.
#[derive(Default)]
pub(crate) struct Compilers {
    catalog: Shared<Catalog>,
    idle: Mutex<Vec<OwnedCompiler>>,
}

impl Compilers {
    pub fn new(catalog: &Catalog) -> Compilers {
        Compilers { catalog: catalog.clone().into(), idle: Mutex::default() }
    }

    fn layout(&self, depot: DepotId) -> Layout {
        let idle = || self.idle.lock().expect("nothing panics while it is locked");
        let spare = idle().pop();
        let mut compiler = spare.unwrap_or_else(|| OwnedCompiler::new(self.catalog.clone(), |it| it.compiler()));
        let layout = compiler.with_dependent_mut(|_, compiler| compiler.layout(depot));
        idle().push(compiler);
        layout
    }
}

impl std::fmt::Debug for Compilers {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "Compilers({})", self.catalog.version)
    }
}

/// A message for a hub, which may still lack some configs.
#[derive(Clone, Debug)]
pub(crate) struct Draft {
    pub message: RootToHub,
    lacks: Option<Arc<Lacking>>,
}

/// The depots whose configs a message lacks, and what they are made from, as it was when the message was.
#[derive(Clone, Debug)]
struct Lacking {
    depots: BTreeSet<DepotId>,
    /// Of the depots that it has warrants for.
    outlines: BTreeMap<DepotId, Arc<Outline>>,
    compilers: Arc<Compilers>,
    access: Shared<DepotAccess>,
}

impl From<RootToHub> for Draft {
    fn from(message: RootToHub) -> Draft {
        Draft { message, lacks: None }
    }
}

impl Draft {
    /// Takes what it can of the `room` for so many depots and so many configs, and returns the places that do not fit. A revision is not split.
    pub fn fit_in(&mut self, room: &mut (usize, usize)) -> Option<Draft> {
        if let RootToHub::Revise(revision) = &self.message {
            room.0 = room.0.saturating_sub(revision.members.len());
        }
        let RootToHub::Places(places) = &mut self.message else { return None };
        let has_config = |place: &Place| self.lacks.as_ref().is_some_and(|it| it.depots.contains(&place.depot));
        let is_too_many = |(_, place): &(String, Option<Place>)| {
            let configs = usize::from(place.as_ref().is_some_and(has_config));
            room.0.checked_sub(1).zip(room.1.checked_sub(configs)).map(|left| *room = left).is_none()
        };
        let count = places.iter().position(is_too_many)?;
        Some(Draft { message: RootToHub::Places(places.split_off(count)), lacks: self.lacks.clone() })
    }

    pub fn finish(self, key: &dyn Notary) -> RootToHub {
        let Draft { mut message, lacks } = self;
        let Some(Lacking { depots, outlines, compilers, access }) = lacks.as_deref() else { return message };
        let (is_fresh, catalog) = (matches!(message, RootToHub::Warrants(_)), &compilers.catalog);
        for (depot, warrant) in message.warrants() {
            let Some(mut terms) = warrant.take().map(|it| Arc::unwrap_or_clone(it).terms) else { continue };
            let layout = outlines[&depot].content_hash(catalog);
            terms.config = Some(content_hash(layout, &access.tokens(depot), &access.revoked));
            let sent = terms.config.filter(|_| is_fresh || terms.is_retired);
            *warrant = Some(terms.sign_for(&catalog.depots[depot as usize].name, key).with_config(sent).into());
        }
        let config = |depot, digest| {
            let (layout, revoked) = (Arc::new(compilers.layout(depot)), access.revoked.clone());
            Some(Arc::new(DepotConfig { digest, layout, tokens: access.tokens(depot), revoked }))
        };
        match &mut message {
            RootToHub::Places(places) => {
                let found = places.iter_mut().filter_map(|(_, place)| place.as_mut());
                found.filter(|it| depots.contains(&it.depot)).for_each(|it| it.config = config(it.depot, it.digest));
            }
            RootToHub::WantValues(want) => {
                want.config = config(want.depot, want.config.digest).unwrap_or_default();
            }
            RootToHub::Revise(revision) => {
                for member in &mut revision.members {
                    if let LayoutChange::Replaced(whole) = &mut member.layout {
                        *whole = config(member.depot, member.digest);
                    }
                }
            }
            _ => {}
        }
        message
    }
}

impl State {
    /// Call when tokens, revocations or the fleet have changed.
    pub(super) fn follow_access(&mut self) {
        let access = DepotAccess::new(self.access.tokens(), self.access.revoked(), &self.index.depots);
        let retired = (0..).zip(&self.catalog.depots).filter(|(_, entry)| entry.retired_at.is_some());
        let shut =
            retired.map(|it| it.0).filter(|&id| self.depots.get(id as usize).is_some_and(|it| it.retirement.is_shut()));
        self.index.access = DepotAccess { shut: shut.collect(), ..access }.into();
    }

    /// `message`, to be sent with the present configs of these depots, and with its warrants signed.
    pub(super) fn with_configs(&self, mut message: RootToHub, depots: BTreeSet<DepotId>) -> Draft {
        let (compilers, access) = (self.index.compilers.clone(), self.index.access.clone());
        let warranted = message.warrants().into_iter().filter(|(_, warrant)| warrant.is_some());
        let outlines = warranted.map(|(depot, _)| (depot, self.index.outline(depot).clone())).collect();
        Draft { message, lacks: Some(Lacking { depots, outlines, compilers, access }.into()) }
    }
}
