//! Each field that a change has altered, with its value before and after.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tiertrack_protocol::history::Act;
use tiertrack_protocol::{Role, Token};

use tiertrack_query::{Catalog, EditedRow, rfc3339};

use crate::Outcome;

/// Before it is deflated. Neither a writer nor a reader holds much more than this.
const PART_BYTES: usize = 256 << 10;

/// An action, its subject, a field of that, and the field's value before and after.
pub type FieldChange = [String; 5];

/// Deflated parts, each a run of [`FieldChange`]s in postcard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FieldChanges(Vec<Arc<[u8]>>);

impl FieldChanges {
    /// It is empty for an act that has no fields. The act has made `new` of `old`.
    pub(in crate::state) fn of(act: &Act, (old, new): (&Catalog, &Catalog), outcome: &Outcome) -> FieldChanges {
        let mut writer = Writer::default();
        match (act, outcome) {
            (Act::Fleet(edit), Outcome::Fleet(diff)) => new.each_edited_row(old, (edit, diff), |row| writer.row(row)),
            (Act::PutQuery { name, .. } | Act::DeleteQuery { name }, _) => {
                writer.texts("query", name, [old, new].map(|it| it.query(name).map(|it| it.1.text())));
            }
            (Act::PutRule { name, .. } | Act::DeleteRule { name }, _) => {
                writer.texts("rule", name, [old, new].map(|it| it.rules.named(name).map(|it| &it.1.text)));
            }
            (Act::CreateToken { name, token }, _) => writer.token(name, token.clone().until(None)),
            (Act::Grant { name, token, ends_at }, _) => writer.token(name, token.clone().until(*ends_at)),
            (Act::RevokeToken { name, .. }, _) => writer.add(["revoke token", name, "revoked", "no", "yes"]),
            (Act::RevokeCertificate { serial }, _) => {
                writer.add(["revoke certificate", &serial.to_string(), "revoked", "no", "yes"]);
            }
            _ => {}
        }
        writer.end_part();
        writer.done
    }

    pub(super) fn bytes(&self) -> usize {
        self.0.iter().map(|part| part.len()).sum()
    }

    pub(super) fn parts(&self) -> impl Iterator<Item = Vec<FieldChange>> + use<> {
        self.0.clone().into_iter().map(|part| {
            let plain = miniz_oxide::inflate::decompress_to_vec(&part).expect("the state is checksummed");
            let mut rest = &plain[..];
            let next = || postcard::take_from_bytes(rest).ok().map(|(change, more)| (rest = more, change).1);
            std::iter::from_fn(next).collect()
        })
    }
}

#[derive(Default)]
struct Writer {
    done: FieldChanges,
    part: Vec<u8>,
}

impl Writer {
    fn add(&mut self, change: [&str; 5]) {
        self.part = postcard::to_extend(&change, std::mem::take(&mut self.part)).expect("texts can be serialised");
        if self.part.len() >= PART_BYTES {
            self.end_part();
        }
    }

    fn end_part(&mut self) {
        if !self.part.is_empty() {
            self.done.0.push(miniz_oxide::deflate::compress_to_vec(&self.part, 1).into());
            self.part.clear();
        }
    }

    fn row(&mut self, EditedRow { kind, name, columns, before, after }: EditedRow) {
        let verb = match (&before, &after) {
            (None, _) => "add",
            (_, None) => "remove",
            _ => "change",
        };
        let action = format!("{verb} {kind}");
        for (place, column) in columns.iter().enumerate() {
            let [before, after] = [&before, &after].map(|row| row.as_ref().map_or("", |row| &row[place]));
            if before != after {
                self.add([&action, name, column, before, after]);
            }
        }
    }

    /// Its fields are named as in its file, such as `alarm.above`.
    fn texts(&mut self, kind: &'static str, name: &str, sides: [Option<impl Serialize>; 2]) {
        let sides = sides.map(|text| text.map(|it| flatten("", serde_json::to_value(it).expect("it is plain data"))));
        let columns = Vec::from_iter(BTreeSet::from_iter(sides.iter().flatten().flat_map(BTreeMap::keys).cloned()));
        let row = |mut fields: BTreeMap<String, String>| {
            Vec::from_iter(columns.iter().map(|column| fields.remove(column).unwrap_or_default()))
        };
        let [before, after] = sides.map(|side| side.map(row));
        self.row(EditedRow { kind, name, columns: &columns, before, after });
    }

    fn token(&mut self, name: &str, Token { role, only, ends_at, .. }: Token) {
        let depot = if let Role::Send(depot) = &role { depot.clone() } else { String::new() };
        let after = vec![role.name().into(), depot, only.to_string(), ends_at.map(rfc3339).unwrap_or_default()];
        let columns = &["role", "depot", "only", "ends_at"].map(String::from);
        self.row(EditedRow { kind: "token", name, columns, before: None, after: Some(after) });
    }
}

fn flatten(path: &str, value: Value) -> BTreeMap<String, String> {
    let text = match value {
        Value::Object(fields) => {
            let within = |name: String| if path.is_empty() { name } else { format!("{path}.{name}") };
            return fields.into_iter().flat_map(|(name, value)| flatten(&within(name), value)).collect();
        }
        Value::Null => String::new(),
        Value::String(text) => text,
        other => other.as_f64().map_or_else(|| other.to_string(), |number| number.to_string()),
    };
    [(path.to_owned(), text)].into()
}
