//! MQTT topic filters whose wildcards may have names: `site/+room/#device`.

use serde::{Deserialize, Serialize};

/// A topic that a pattern has matched. The default is for a message that came with none.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Captures<'a> {
    pub(crate) topic: &'a str,
    /// The names of the pattern's wildcards, each with what it matched.
    pub(crate) named: Vec<(&'a str, &'a str)>,
}

/// `+` matches one level, and `#` one or more. Unlike in a filter, levels may follow the `#`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct Pattern(String);

impl TryFrom<String> for Pattern {
    type Error = String;

    fn try_from(text: String) -> Result<Pattern, String> {
        let is_misplaced = |level: &str| level.chars().skip(1).any(|c| matches!(c, '+' | '#'));
        if text.is_empty() || text.len() > 1024 || text.contains(char::is_control) {
            Err(format!("{text:?} is not a topic; use 1 to 1,024 bytes and no control characters"))
        } else if text.split('/').any(is_misplaced) || text.matches('#').count() > 1 {
            Err(format!("{text:?} is not a topic pattern; `+` and `#` must start a level, and one `#` is the most"))
        } else {
            Ok(Pattern(text))
        }
    }
}

impl From<Pattern> for String {
    fn from(pattern: Pattern) -> String {
        pattern.0
    }
}

impl Pattern {
    pub fn matches<'a>(&'a self, topic: &'a str) -> Option<Captures<'a>> {
        let (mut captures, mut rest) = (Vec::new(), Some(topic));
        let mut levels = self.0.split('/');
        while let Some(level) = levels.next() {
            let text = rest?;
            // A `#` takes all but the levels that the rest of the pattern needs.
            let taken =
                if level.starts_with('#') { text.split('/').count().checked_sub(levels.clone().count())? } else { 1 };
            let end = text.match_indices('/').nth(taken.checked_sub(1)?).map_or(text.len(), |(at, _)| at);
            rest = text.get(end + 1..);
            match level.strip_prefix(['+', '#']) {
                Some(name) => captures.push((name, &text[..end])),
                None if level == &text[..end] => {}
                None => return None,
            }
        }
        rest.is_none().then_some(Captures { topic, named: captures })
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Whether this matches every topic that has a level for each of the filter's.
    pub fn covers(&self, filter: &str) -> bool {
        // The filter's `#` may stand for one level, or for more than this has.
        let deep = filter.replace('#', &("+/".repeat(self.0.split('/').count()) + "+"));
        self.matches(filter).is_some() && self.matches(&deep).is_some()
    }

    /// What to subscribe to.
    pub fn filter(&self) -> String {
        let levels = self.0.split('/').map(|level| if level.starts_with(['+', '#']) { &level[..1] } else { level });
        let mut filter = levels.collect::<Vec<_>>().join("/");
        filter.truncate(filter.find('#').map_or(filter.len(), |at| at + 1));
        filter
    }
}

/// The filters in order, less any that another includes. A broker may send a message once for each filter that it matches.
pub fn without_overlap(filters: impl IntoIterator<Item = String>) -> Vec<String> {
    let all = std::collections::BTreeSet::from_iter(filters);
    all.iter().filter(|&own| !all.iter().any(|other| other != own && includes(other, own))).cloned().collect()
}

/// Likewise, with a wider filter in place of any two that share some topics, unless that would bring nearly all that a broker has.
pub fn joined(filters: impl IntoIterator<Item = String>) -> Vec<String> {
    let mut all = without_overlap(filters);
    while let Some(wider) = (1..all.len()).find_map(|end| all[..end].iter().find_map(|it| join(it, &all[end]))) {
        all = without_overlap(all.into_iter().chain([wider]));
    }
    all
}

fn join(one: &str, other: &str) -> Option<String> {
    if one.starts_with('$') != other.starts_with('$') {
        return None;
    }
    let (mut one, mut other, mut levels) = (one.split('/'), other.split('/'), Vec::new());
    loop {
        match (one.next(), other.next()) {
            (None, None) => return Some(levels.join("/")),
            (Some("#"), _) | (_, Some("#")) => {
                return levels.iter().any(|&level| level != "+").then(|| levels.join("/") + "/#");
            }
            (Some(one), Some(other)) if one == other => levels.push(one),
            (Some("+"), Some(_)) | (Some(_), Some("+")) => levels.push("+"),
            _ => return None,
        }
    }
}

/// Whether some topic matches both filters.
pub fn overlap(one: &str, other: &str) -> bool {
    let hides = |wide: &str, narrow: &str| wide.starts_with(['+', '#']) && narrow.starts_with('$');
    let (mut own, mut others) = (one.split('/'), other.split('/'));
    loop {
        match (own.next(), others.next()) {
            (None, None) | (Some("#"), _) | (_, Some("#")) => return !hides(one, other) && !hides(other, one),
            (Some(own), Some(other)) if own == other || own == "+" || other == "+" => {}
            _ => return false,
        }
    }
}

/// Whether a filter matches a topic, or all that another filter does.
pub fn includes(wide: &str, narrow: &str) -> bool {
    // A leading wildcard does not match a topic that starts with `$`.
    if wide.starts_with(['+', '#']) && narrow.starts_with('$') {
        return false;
    }
    let mut narrow = narrow.split('/');
    for level in wide.split('/') {
        match (level, narrow.next()) {
            ("#", _) => return true,
            ("+", Some(other)) if other != "#" => {}
            (_, other) if other == Some(level) => {}
            _ => return false,
        }
    }
    narrow.next().is_none()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wildcards_capture_levels() {
        let pattern = Pattern::try_from("site/+room/#device/state".to_owned()).unwrap();
        assert_eq!(pattern.matches("site/a/b/c/state").unwrap().named, [("room", "a"), ("device", "b/c")]);
        for topic in ["site/a/state", "site/a/b", "site/a/b/state/x", "other/a/b/state", "site", ""] {
            assert_eq!(pattern.matches(topic), None, "{topic}");
        }
        assert_eq!(pattern.filter(), "site/+/#");
    }

    #[test]
    fn a_pattern_covers_a_filter_only_if_it_is_as_wide() {
        let covers = |pattern: &str, filter| Pattern::try_from(pattern.to_owned()).unwrap().covers(filter);
        for (pattern, filter) in [("a/#", "a/#"), ("#all", "a/#"), ("#/+", "a/#"), ("a/+name", "a/+"), ("#/b", "+/b")] {
            assert!(covers(pattern, filter), "{pattern} {filter}");
        }
        for (pattern, filter) in [("a/+", "a/#"), ("a/+/+", "a/+/#"), ("#/b/+", "a/b/#"), ("a/+/#", "a/#"), ("a", "+")]
        {
            assert!(!covers(pattern, filter), "{pattern} {filter}");
        }
    }

    #[test]
    fn a_filter_that_another_includes_is_dropped() {
        let filters = ["a/b", "a/+", "a/+", "a/b/c", "x/#", "x/+/y", "x"].map(String::from);
        assert_eq!(without_overlap(filters), ["a/+", "a/b/c", "x/#"]);
    }

    #[test]
    fn filters_overlap_only_if_a_topic_matches_both() {
        let filters = ["#", "a", "a/#", "a/+", "+/b", "+/+/c", "b/b/#", "$a/#"];
        let topics = ["a", "a/b", "a/b/c", "b/b", "b/b/c", "$a/b"];
        for (one, other) in filters.iter().flat_map(|one| filters.map(|other| (one, other))) {
            let is_shared = topics.iter().any(|topic| includes(one, topic) && includes(other, topic));
            assert_eq!(overlap(one, other), is_shared, "{one} {other}");
        }
    }

    #[test]
    fn filters_that_share_some_topics_are_joined() {
        let filters =
            ["site/+/door", "site/dock/+", "site/a/b", "x/+/y/#", "x/z/+", "x/z", "$SYS/a/b/c/d", "+/+/b/c/d"];
        assert_eq!(joined(filters.map(String::from)), ["$SYS/a/b/c/d", "+/+/b/c/d", "site/+/+", "x/+/+/#", "x/z"]);
    }
}
