//! The part of a text that is one value, as `T={};*` finds `4.2` in `T=4.2;H=61`.

use serde::{Deserialize, Serialize};

const VALUE: &str = "{}";
const ANYTHING: char = '*';

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct Pick {
    before: String,
    after: String,
}

impl TryFrom<String> for Pick {
    type Error = String;

    fn try_from(text: String) -> Result<Pick, String> {
        let halves = text.split_once(VALUE).filter(|(_, after)| !after.contains(VALUE));
        let (before, after) =
            halves.ok_or_else(|| format!("`pick` needs one `{VALUE}`, where the value is in {text:?}"))?;
        if before.ends_with(ANYTHING) || after.starts_with(ANYTHING) {
            return Err(format!("{text:?} does not say where the value ends; put what stands between it and the `*`"));
        }
        Ok(Pick { before: before.to_owned(), after: after.to_owned() })
    }
}

impl From<Pick> for String {
    fn from(Pick { before, after }: Pick) -> String {
        [&before, VALUE, &after].concat()
    }
}

impl Pick {
    /// The value, and where it starts. It and each `*` take as little as they can, so nothing is searched twice.
    pub fn find<'a>(&self, text: &'a str) -> Option<(usize, &'a str)> {
        let text = text.trim();
        let mut before = self.before.split(ANYTHING);
        let rest = text.strip_prefix(before.next()?)?;
        let rest = before.try_fold(rest, |rest, piece| Some(rest.split_once(piece)?.1))?;
        let mut after = self.after.split(ANYTHING);
        let inner = rest.strip_suffix(after.next_back()?)?;
        let (value, others) = after.next().map_or(Some((inner, "")), |piece| inner.split_once(piece))?;
        after.try_fold(others, |rest, piece| Some(rest.split_once(piece)?.1))?;
        Some((text.len() - rest.len(), value))
    }
}
