//! The picture that one client has of the answers, and every check that needs nothing else.

use std::collections::BTreeMap;
use std::ops::Range;

use super::api::{self, Frame};
use super::fleet::{Depot, Fleet};
use super::questions::Question;
use super::record::{Key, Row, Snapshot, Source};
use super::rows::flaw_on_its_face;
use super::violation::{Kind, Violations};
use super::{Ms, STALE_AFTER};

/// What a name in `answers` stands for.
#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    /// The first of its questions.
    Query(u32),
    /// It is being put or deleted, so an answer may be to either form.
    Changing,
}

/// What a view is read against.
pub struct Context<'a> {
    pub fleet: &'a Fleet,
    pub questions: &'a [Question],
    pub names: &'a BTreeMap<String, Standing>,
}

#[derive(Clone, Default)]
pub struct View {
    pub version: u64,
    pub time: Ms,
    pub moment: Ms,
    pub throttled: Vec<u32>,
    pub sources: Vec<Source>,
    pub since: BTreeMap<u32, Option<Ms>>,
    pub rows: BTreeMap<Key, Row>,
}

impl View {
    /// Lays `frame` over this view; over an empty view, it must be a snapshot.
    pub fn apply(&mut self, frame: &Frame, moment: Ms, cx: &Context, found: &mut Violations) {
        (self.version, self.time, self.moment) = (frame.version, frame.time, moment);
        let number = |hubs: &Vec<String>| hubs.iter().map(|name| Some(cx.fleet.hub(name)? as u32)).collect();
        match frame.throttled.as_ref().map(number) {
            Some(Some(hubs)) => self.throttled = hubs,
            None if !self.sources.is_empty() => {}
            _ => found.add(Kind::Malformed, moment, || format!("`throttled` is {:?}", frame.throttled)),
        }
        if self.sources.is_empty() {
            self.sources = vec![Source::default(); cx.fleet.depots.len()];
            if frame.sources.len() != self.sources.len() {
                found.add(Kind::Coverage, self.moment, || format!("a snapshot has {} sources", frame.sources.len()));
            }
        }
        for source in &frame.sources {
            match number_source(source, cx.fleet) {
                Some((depot, numbered)) => self.sources[depot] = numbered,
                None => found.add(Kind::Malformed, self.moment, || format!("a wrong or missing name in {source:?}")),
            }
        }
        for answer in &frame.answers {
            match cx.names.get(&answer.query) {
                Some(Standing::Query(first)) => {
                    cx.aggregates(*first).for_each(|query| self.apply_answer(query, answer, cx, found))
                }
                Some(Standing::Changing) => {}
                None => found.add(Kind::Coverage, self.moment, || format!("{} is no standing query", answer.query)),
            }
        }
    }

    fn apply_answer(&mut self, query: u32, answer: &api::Answer, cx: &Context, found: &mut Violations) {
        let question = &cx.questions[query as usize];
        self.since.insert(query, answer.since);
        // A root whose clock has gone back stops showing the windows that have yet to begin again, and must say so.
        for &start in answer.dropped_windows.iter().filter(|&&start| start > self.time) {
            self.rows.retain(|key, _| (key.query, key.window) != (query, Some(start)));
        }
        if let Some(ranking) = question.ranking {
            self.rows.retain(|key, _| key.query != query);
            if let Some(flaw) = ranking.flaw_on_its_face(&answer.rows) {
                found.add(Kind::Bound, self.moment, || format!("{} {flaw}: {:?}", answer.query, answer.rows));
            }
        }
        for row in &answer.rows {
            let named_right = row.group.keys().eq(question.group_columns.iter().map(|column| &column.0));
            let aligned = match (question.every, row.window) {
                (Some(_), Some(window)) => {
                    question.window_of(window) == Some(window)
                        && question.slid_to(self.time).is_none_or(|it| it == window)
                }
                (every, window) => every.is_none() && window.is_none(),
            };
            let entry = |(name, to): (&String, &Option<Ms>)| Some((cx.fleet.depot(name)? as u32, *to));
            let coverage: Option<Vec<_>> = row.coverage.iter().map(entry).collect();
            let Some(mut coverage) = coverage.filter(|_| named_right && aligned) else {
                found.add(Kind::Malformed, self.moment, || format!("{} has the row {row:?}", answer.query));
                continue;
            };
            let Some(group) = question.group(row.group.values()) else {
                if row.value.is_some_and(|value| value != 0.0) {
                    found.add(Kind::Bound, self.moment, || format!("no sensor can give {} {row:?}", answer.query));
                }
                continue;
            };
            coverage.sort_unstable();
            let api::Row { value, low, high, settled, superseded, certain, covered_to, stale_sources, window, .. } =
                *row;
            let of_alias = |alias: &String| ["value", "low", "high"].map(|end| *row.values.get(alias)?.get(end)?);
            let own = [value, low, high];
            let [[value, low, high], first] =
                question.aliases.as_ref().map_or([own; 2], |it| it.each_ref().map(of_alias));
            if first != own && question.definition.judged == 0 {
                found.add(Kind::Bound, self.moment, || format!("{} is not its first aggregate: {row:?}", answer.query));
            }
            let row = Row {
                value,
                low,
                high,
                settled,
                superseded,
                certain,
                covered_to,
                stale_sources,
                coverage: coverage.into(),
            };
            self.rows.insert(Key { query, group: group as u32, window }, row);
        }
    }

    /// Drops what a stream no longer keeps up to date: queries that are changing, all but three windows, and rows that have slid.
    pub fn prune(&mut self, cx: &Context) {
        let mut oldest = vec![None; cx.questions.len()];
        for query in cx.queries() {
            let question = &cx.questions[query as usize];
            oldest[query as usize] = Some(question.every.and_then(|every| question.window_of(self.time - 2 * every)));
        }
        self.rows.retain(|key, _| {
            let slid_to = cx.questions[key.query as usize].slid_to(self.time);
            oldest[key.query as usize]
                .is_some_and(|oldest| slid_to.map_or(key.window >= oldest, |it| key.window == Some(it)))
        });
    }

    /// Promise 3: nothing here is behind `earlier`, which some client had seen before this was asked for.
    pub fn check_after(&self, earlier: &View, cx: &Context, found: &mut Violations) {
        let mut backward = |evidence: &dyn Fn() -> String| found.add(Kind::Backward, self.moment, evidence);
        if self.version < earlier.version {
            backward(&|| format!("version {} after {}", self.version, earlier.version));
        }
        for (depot, (now, was)) in self.sources.iter().zip(&earlier.sources).enumerate() {
            if now.covered_to < was.covered_to
                || now.readings < was.readings
                || now.step < was.step
                || now.archived_to < was.archived_to
                || now.copied_to < was.copied_to
            {
                backward(&|| format!("{}: {now:?} after {was:?}", cx.fleet.depots[depot].name));
            }
        }
        for (query, since) in &self.since {
            if earlier.since.get(query).is_some_and(|was| was != since) {
                backward(&|| format!("`since` of {} moved", cx.questions[*query as usize].definition.name));
            }
        }
        // Where a row follows a source, the check of that source has spoken for it.
        for (key, row) in self.rows.iter().filter(|(_, row)| !row.coverage.is_empty()) {
            let question = &cx.questions[key.query as usize];
            // Any row of a ranking speaks for all of them.
            let any = earlier.rows.range(Key { group: 0, ..*key }..).next().filter(|it| it.0.query == key.query);
            let was = if question.ranking.is_some() { any.map(|it| it.1) } else { earlier.rows.get(key) };
            let Some(was) = was else { continue };
            let depots = &question.sources(key.group).depots;
            let fell = |(depot, to): &&(u32, Option<Ms>)| {
                *to < was.covers(*depot, &earlier.sources) && depots.binary_search(depot).is_ok()
            };
            if let Some((depot, to)) = row.coverage.iter().find(fell) {
                let (name, was) = (&cx.fleet.depots[*depot as usize].name, was.covers(*depot, &earlier.sources));
                backward(&|| {
                    format!("{} covers {name} to {to:?} after {was:?}", question.describe(key.group, key.window))
                });
            }
        }
    }

    /// Checks that every row is there, in each window from the one that holds `from`, or else in the last three.
    pub fn check_complete(&self, from: Option<Ms>, cx: &Context, found: &mut Violations) {
        for query in cx.queries() {
            let question = &cx.questions[query as usize];
            let windows: Vec<Option<Ms>> = match question.every {
                _ if question.ranking.is_some() && self.since.contains_key(&query) => Vec::new(),
                None => vec![None],
                Some(_) if question.over.is_some() => vec![question.slid_to(self.time)],
                Some(every) => {
                    let since = self.since.get(&query).copied().flatten().unwrap_or(0);
                    // The watcher asks for those that start in that hour or later, and a week does not.
                    let asked = from.map_or(0, |from| from - from % 3_600_000);
                    let first =
                        question.window_of(from.unwrap_or(self.time - 2 * every).max(since.max(asked) + every - 1));
                    (first.unwrap_or(0)..=self.time).step_by(every as usize).map(Some).collect()
                }
            };
            let groups = 0..question.groups.len() as u32;
            let mut keys = groups.flat_map(|group| windows.iter().map(move |&window| Key { query, group, window }));
            if let Some(key) = keys.find(|key| !self.rows.contains_key(key)) {
                found.add(Kind::Coverage, self.moment, || {
                    format!("no row {}", question.describe(key.group, key.window))
                });
            }
        }
    }

    /// Checks `stale`, and each row's `covered_to` and `stale_sources`, against the sources, and each row against itself.
    pub fn check_agrees(&self, cx: &Context, found: &mut Violations) {
        let behind =
            |depot: &Depot, covered_to: Option<Ms>| covered_to.is_none_or(|to| self.time - to > depot.stale_after);
        for (depot, source) in cx.fleet.depots.iter().zip(&self.sources) {
            if behind(depot, source.covered_to) && !source.stale {
                found.add(Kind::HiddenStale, self.moment, || format!("{} is not stale: {source:?}", depot.name));
            }
        }
        for (key, row) in &self.rows {
            let question = &cx.questions[key.query as usize];
            let group = question.sources(key.group);
            let name = || question.describe(key.group, key.window);
            let (mut least, mut stale) = (Some(Ms::MAX), 0);
            for &depot in &group.depots {
                let (source, covered_to) = (&self.sources[depot as usize], row.covers(depot, &self.sources));
                let silent = source.silent.iter().any(|(sensor, _)| group.sensors.binary_search(sensor).is_ok());
                stale += u32::from(source.stale || silent || behind(&cx.fleet.depots[depot as usize], covered_to));
                least = least.min(covered_to);
            }
            if row.coverage.iter().any(|(depot, to)| *to > self.sources[*depot as usize].covered_to) {
                found.add(Kind::Coverage, self.moment, || format!("{} is ahead of a source", name()));
            }
            if let Some(flaw) = flaw_on_its_face(question, key, row) {
                found.add(Kind::Bound, self.moment, || format!("{} {flaw}: {row:?}", name()));
            }
            if row.covered_to != least {
                found.add(Kind::Coverage, self.moment, || {
                    format!("{}: covered_to {:?}, not {least:?}", name(), row.covered_to)
                });
            }
            if row.stale_sources != stale {
                let kind = if row.stale_sources < stale { Kind::HiddenStale } else { Kind::WronglyStale };
                found
                    .add(kind, self.moment, || format!("{}: stale_sources {}, not {stale}", name(), row.stale_sources));
            }
        }
    }

    pub fn snapshot(&self) -> Snapshot {
        let rows = self.rows.iter().map(|(key, row)| (*key, row.clone())).collect();
        Snapshot { moment: self.moment, sources: self.sources.clone(), since: self.since.clone(), rows }
    }
}

impl Context<'_> {
    fn queries(&self) -> impl Iterator<Item = u32> {
        let firsts = self.names.values().filter_map(|standing| match standing {
            Standing::Query(first) => Some(*first),
            Standing::Changing => None,
        });
        firsts.flat_map(|first| self.aggregates(first))
    }

    /// All of one query's questions.
    fn aggregates(&self, first: u32) -> Range<u32> {
        let others = self.questions[first as usize + 1..].iter().take_while(|it| it.definition.judged > 0);
        first..first + 1 + others.count() as u32
    }
}

fn number_source(source: &api::Source, fleet: &Fleet) -> Option<(usize, Source)> {
    let (depot, step) = (fleet.depot(&source.depot)?, fleet.step_of(source.fleet));
    let number_sensor =
        |(name, last): (&String, &Option<Ms>)| fleet.sensor_at(depot, name, step).map(|sensor| (sensor as u32, *last));
    let silent = source.silent.iter().map(number_sensor).collect::<Option<_>>()?;
    let hub = match &source.hub {
        None if source.covered_to.is_none() => None,
        name => Some(fleet.hub(name.as_ref()?)? as u32),
    };
    (source.stale_after.unwrap_or(STALE_AFTER) == fleet.depots[depot].stale_after).then_some(())?;
    let api::Source { covered_to, readings, pending, stale, reset_at, owed, archived_to, copied_to, .. } = *source;
    Some((
        depot,
        Source {
            hub,
            covered_to,
            step,
            readings,
            pending,
            stale,
            silent,
            reset_at,
            broke_at: source.broke_at,
            hole: source.hole,
            unarchived: source.unarchived.map(|it| (it.from, it.to)),
            lost: source.lost.clone(),
            owed,
            archived_to,
            copied_to,
        },
    ))
}

#[test]
fn a_window_that_has_yet_to_begin_leaves_the_view_only_when_the_root_says_so() {
    use serde_json::{Value, from_value, json};

    let fleet = Fleet::parse("depot,hub\nd1,h1\n", "sensor,depot\nt1,d1\n").unwrap();
    let query = json!({"name": "n", "sql": "SELECT count(*) FROM readings", "within": {"Absolute": 0}, "every": "10s"});
    let questions = Question::compile_all(&fleet, &[from_value(query).unwrap()]).unwrap();
    let cx = Context { fleet: &fleet, questions: &questions, names: &[("n".to_owned(), Standing::Query(0))].into() };
    let mut view = View::default();
    let mut show = |time: Ms, rows: Value, dropped: Value| {
        let answers = json!([{"query": "n", "rows": rows, "dropped_windows": dropped}]);
        let frame = from_value(json!({"version": 1, "time": time, "answers": answers})).unwrap();
        view.apply(&frame, 0, &cx, &mut Violations::default());
        view.rows.len()
    };
    let row = json!({"group": {}, "window": 20_000, "settled": false, "stale_sources": 0, "coverage": {}});
    assert_eq!(show(21_000, json!([row]), json!([])), 1);
    assert_eq!(show(19_000, json!([]), json!([])), 1);
    assert_eq!(show(19_100, json!([]), json!([20_000])), 0);
}

#[test]
fn each_of_several_aggregates_is_kept_and_the_rows_own_numbers_must_be_the_firsts() {
    use serde_json::{from_value, json};

    let fleet = Fleet::parse("depot,hub\nd1,h1\n", "sensor,depot\nt1,d1\n").unwrap();
    let sql = "SELECT min(value) AS least, max(value) AS most FROM latest".into();
    let query = super::questions::Definition { name: "n".into(), sql, ..Default::default() };
    let questions = Question::compile_all(&fleet, &Vec::from_iter(query.by_aggregate())).unwrap();
    let cx = Context { fleet: &fleet, questions: &questions, names: &[("n".to_owned(), Standing::Query(0))].into() };
    let show = |own: f64| {
        let values = json!({"least": {"value": 1.0}, "most": {"value": 2.0}});
        let row =
            json!({"group": {}, "value": own, "values": values, "settled": false, "stale_sources": 0, "coverage": {}});
        let frame = from_value(json!({"version": 1, "time": 0, "answers": [{"query": "n", "rows": [row]}]})).unwrap();
        let (mut view, mut found) =
            (View { sources: vec![Source::default()], ..View::default() }, Violations::default());
        view.apply(&frame, 0, &cx, &mut found);
        (Vec::from_iter(view.rows.values().filter_map(|row| row.value)), found.total())
    };
    assert_eq!(show(1.0), (vec![2.0, 1.0], 0));
    assert_eq!(show(2.0).1, 1);
}
