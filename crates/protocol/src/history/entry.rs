//! What the history says: each change, with whatever it took from the roots' state when it was first made.
//!
//! So making it again needs no clock and no cursor, is never refused, and gives the same catalog.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_query::{
    Catalog, Coverage, DepotId, Edition, FleetDiff, FleetEdit, HubId, Millis, Problems, QueryText, RuleId, RuleText,
    SensorNo, Time, Version,
};

use crate::maintenance::Maintenance;
use crate::notes::DepotNote;
use crate::{CoveredRelease, Role, Selector, Token, TokenHash};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// The catalog's version afterwards. Tokens and revocations leave it as it is.
    pub version: Version,
    pub time: Time,
    pub who: String,
    /// The restore id of the roots that made it.
    pub branch: u64,
    pub act: Act,
    /// Whose rules it is made by: the earliest that give what the roots made of it. [`Entry::to_bytes`] stores this.
    #[serde(skip, default = "unmarked")]
    pub edition: Edition,
}

fn unmarked() -> Edition {
    Edition::Release0_4
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Act {
    /// The first entry, and no other.
    Begin(Box<Beginning>),
    Fleet(Box<FleetEdit>),
    PutQuery {
        name: String,
        #[serde(with = "as_json")]
        text: QueryText,
        /// It leaves out the retired sensors that these depots had heard of.
        covered: Vec<Coverage>,
    },
    DeleteQuery {
        name: String,
    },
    PutRule {
        name: String,
        text: RuleText,
        covered: Vec<Coverage>,
        since: Time,
        /// By depot, how far its coverage trailed `since`. The rule starts there.
        lags: Vec<Millis>,
    },
    DeleteRule {
        name: String,
    },
    /// It has only the token's hash. [`Act::create_token`] makes it.
    CreateToken {
        name: String,
        token: StoredToken,
    },
    RevokeToken {
        name: String,
        hash: TokenHash,
    },
    RevokeCertificate {
        serial: u64,
    },
    /// What a restore has found to be revoked, or has had to take to be.
    RevokeAgain(Revocations),
    /// A retired depot was covered this far in the end, and restored roots cover it as far again.
    LetGo {
        depot: DepotId,
        covered_to: Time,
    },
    /// A certificate could not be revoked if it were forgotten.
    Join {
        depot: String,
        serial: u64,
    },
    /// A depot's release of its moved sensors has been covered, and restored roots hold it to that.
    Released {
        depot: DepotId,
        release: CoveredRelease,
    },
    Maintenance(Maintenance),
    /// A note that was made at the roots.
    Acknowledged {
        /// The start, depot, sensor and rule of each.
        excursions: Vec<(Time, DepotId, SensorNo, RuleId)>,
        /// As the audit log has them.
        titles: String,
        note: String,
        seen_at: Option<Time>,
    },
    /// An order about a depot's pending readings, as the audit log has it.
    Settled {
        depot: DepotId,
        what: String,
        /// The log time up to which they were given up, with no word from their depot.
        written_off_to: Option<Time>,
    },
    /// The time of the cursor that first had a fleet which retired some of a depot's sensors. Their runs were cut there. Only release 0.5.0 made it.
    FleetShown {
        depot: DepotId,
        fleet: Version,
        at: Time,
    },
    /// A hub or depot has been heard under another key. Only release 0.5.0 made it.
    NewKey {
        node: KeyHolder,
        serial_tag: u64,
    },
    /// A note that was made at a depot, which may not be there to send it again.
    DepotNote {
        depot: DepotId,
        note: Box<DepotNote>,
    },
    /// Later queries and rules take in these retired sensors after all, each for readings up to a time.
    Revived {
        depot: DepotId,
        sensors: Vec<(SensorNo, Time)>,
    },
    /// An earlier release, which signed nothing, may have left copies of logs up to this time.
    Upgraded {
        unsigned_to: Time,
        /// Later times for some depots, by name.
        ahead: BTreeMap<String, Time>,
    },
    /// A page has been sent, and a repeated note answers it. Only release 0.5.0 made it.
    Paged {
        excursion: (Time, DepotId, SensorNo, RuleId),
        noticed_at: Option<Time>,
    },
    /// The roots go on without their vault. So whoever has this entry can show that a vault which lacks it is not whole.
    Unshipped,
    /// A token that release 0.5.0 would take for more, or less, than it is. That release passes over it.
    Grant {
        name: String,
        token: StoredToken,
        ends_at: Option<Time>,
    },
    /// Why the entry before it was made.
    Reason(String),
}

/// The fields that a [`Token`] has had since entries were first written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredToken {
    hash: TokenHash,
    role: Role,
    name: Option<String>,
    #[serde(default)]
    only: Selector,
}

impl StoredToken {
    /// With its end, which this cannot hold.
    pub fn of(Token { hash, role, name, only, ends_at }: Token) -> (StoredToken, Option<Time>) {
        (StoredToken { hash, role, name, only }, ends_at)
    }

    pub fn until(self, ends_at: Option<Time>) -> Token {
        let StoredToken { hash, role, name, only } = self;
        Token { hash, role, name, only, ends_at }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyHolder {
    Hub(HubId),
    Depot(DepotId),
}

/// A network as it was founded, or as it was migrated.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Beginning {
    pub catalog: Catalog,
    /// When each version of the fleet was applied, as far as that is known.
    pub fleets: BTreeMap<Version, Time>,
    /// Each with its name, and when it was made. None ends: they are a founder's, or an earlier release's.
    pub tokens: Vec<(String, StoredToken, Time)>,
    pub revocations: Revocations,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations {
    pub tokens: BTreeSet<TokenHash>,
    /// By serial number.
    pub certificates: BTreeSet<u64>,
    /// Each depot's name and serial number that a join has given. They are not revoked, but could not be if they were forgotten.
    pub joins: BTreeSet<(String, u64)>,
}

impl Revocations {
    pub fn without(&self, known: &Revocations) -> Revocations {
        Revocations {
            tokens: &self.tokens - &known.tokens,
            certificates: &self.certificates - &known.certificates,
            joins: &self.joins - &known.joins,
        }
    }

    pub fn with(mut self, mut more: Revocations) -> Revocations {
        self.tokens.append(&mut more.tokens);
        self.certificates.append(&mut more.certificates);
        self.joins.extend(more.joins);
        self
    }
}

impl Act {
    pub fn create_token(name: String, token: Token) -> Act {
        match StoredToken::of(token) {
            (token, None) if token.role != Role::Audit && token.only.0.values().all(|texts| texts.len() == 1) => {
                Act::CreateToken { name, token }
            }
            (token, ends_at) => Act::Grant { name, token, ends_at },
        }
    }

    /// Whether nothing that hubs and depots are told rests on it.
    pub fn can_wait(&self) -> bool {
        matches!(
            self,
            Act::Acknowledged { .. }
                | Act::DepotNote { .. }
                | Act::FleetShown { .. }
                | Act::Paged { .. }
                | Act::Reason(_)
        )
    }

    /// Whether it makes a new version of the catalog.
    pub fn changes_catalog(&self) -> bool {
        use Act::{Begin, DeleteQuery, DeleteRule, Fleet, PutQuery, PutRule, Revived};
        matches!(
            self,
            Begin(_)
                | Fleet(_)
                | PutQuery { .. }
                | DeleteQuery { .. }
                | PutRule { .. }
                | DeleteRule { .. }
                | Revived { .. }
        )
    }

    /// The earliest rules that are sure to make the same of it as this release's, if it were made now.
    pub fn edition(&self, catalog: &Catalog) -> Edition {
        match self {
            Act::Fleet(edit) if edit.adds_a_column() => Edition::Present,
            Act::PutQuery { name, text, .. } if catalog.query_needs_present_edition(name, text) => Edition::Present,
            _ if self.rests_on_edition(catalog) => Edition::Release0_6,
            _ => Edition::Release0_4,
        }
    }

    /// Whether release 0.4.0 might make something else of it.
    fn rests_on_edition(&self, catalog: &Catalog) -> bool {
        match self {
            Act::Fleet(edit) => edit.rests_on_edition(),
            Act::PutQuery { name, text, .. } => catalog.query_rests_on_edition(name, text),
            Act::PutRule { name, text, .. } => catalog.rule_rests_on_edition(name, text),
            _ => false,
        }
    }

    pub fn revocations(&self) -> Revocations {
        let none = Revocations::default();
        match self {
            Act::Begin(beginning) => beginning.revocations.clone(),
            Act::RevokeAgain(all) => all.clone(),
            Act::RevokeToken { hash, .. } => Revocations { tokens: [*hash].into(), ..none },
            Act::RevokeCertificate { serial } => Revocations { certificates: [*serial].into(), ..none },
            Act::Join { depot, serial } => Revocations { joins: [(depot.clone(), *serial)].into(), ..none },
            _ => none,
        }
    }
}

impl Entry {
    /// Makes its change of fleet, query or rule, if it has one. Returns what it did to the fleet.
    pub fn apply_to(&self, catalog: &mut Catalog) -> Result<Option<FleetDiff>, Problems> {
        let usual = catalog.set_edition(self.edition);
        let made = self.make(catalog);
        catalog.set_edition(usual);
        made
    }

    fn make(&self, catalog: &mut Catalog) -> Result<Option<FleetDiff>, Problems> {
        let (version, mut diff) = (catalog.version, None);
        if let Act::PutQuery { covered, .. } | Act::PutRule { covered, .. } = &self.act {
            covered.iter().for_each(|it| catalog.note_coverage(it.depot, it.fleet, it.newest));
        }
        match &self.act {
            Act::Begin(beginning) => {
                catalog.clone_from(&beginning.catalog);
                return Ok(None);
            }
            Act::Fleet(edit) => diff = Some(catalog.apply_edit(edit, self.time)?),
            Act::PutQuery { name, text, .. } => {
                catalog.reword_query(name, text).map_or_else(|| catalog.put_query(name, text, self.time), Ok)?;
            }
            Act::DeleteQuery { name } => drop(catalog.delete_query(name)),
            Act::PutRule { name, text, since, lags, .. } => {
                let old = catalog.rules.named(name).map(|(id, _)| id);
                let id = catalog.reword_rule(name, text).map_or_else(|| catalog.put_rule(name, text, *since), Ok)?;
                if old != Some(id) {
                    catalog.rules.start(id, lags.iter().map(|lag| since - lag).collect());
                }
            }
            Act::Revived { depot, sensors } => drop(catalog.revive(*depot, sensors)),
            Act::DeleteRule { name } => drop(catalog.delete_rule(name, self.time)),
            _ => {}
        }
        if catalog.version != version {
            catalog.enter_branch(self.branch, version);
        }
        Ok(diff)
    }
}

/// A query's text has fields of no fixed type, which postcard cannot hold. Its zone's rules are written with it, so that every root
/// goes by those of the first, whatever its own database says.
pub mod as_json {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use serde_json::{Map, Value, from_value};
    use tiertrack_query::QueryText;

    const ZONE_RULES: &str = "zone_rules";

    pub fn serialize<S: Serializer>(text: &QueryText, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = serde_json::to_value(text).map_err(serde::ser::Error::custom)?;
        if let Some(zone) = text.zone.as_ref().and(text.zone().ok()) {
            fields[ZONE_RULES] = serde_json::to_value(zone).map_err(serde::ser::Error::custom)?;
        }
        fields.to_string().serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<QueryText, D::Error> {
        let read = |mut fields: Map<String, Value>| {
            let zone_rules = fields.remove(ZONE_RULES).map(from_value).transpose()?;
            Ok(QueryText { zone_rules, ..from_value(fields.into())? })
        };
        serde_json::from_str(&String::deserialize(deserializer)?).and_then(read).map_err(serde::de::Error::custom)
    }
}
