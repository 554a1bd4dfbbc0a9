//! The first pass: follows every client's view, checks each as it changes, and writes the [`Watched`] record.
//!
//! Two streams may run at different speeds, so the order in which their events arrive proves nothing. What is certain
//! is that an answer *asked for* after another was *received* must not be behind it. So each request is measured
//! against the newest view that any client held when it was sent, and each change against the view before it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use anyhow::Result;

use super::api::Frame;
use super::epochs::Epoch;
use super::fleet::Fleet;
use super::questions::{Definition, Question};
use super::record::{Answered, Form, Key, Reach, Sighting, Timeline, Watched};
use super::rows::{check_closes_alike, is_overdue};
use super::uptake::Uptake;
use super::view::{Context, Standing, View};
use super::violation::Kind;
use super::{GRACE, LOG_TIME_SLACK, Ms};

/// Snapshots kept at an even pace over a run, and as many again at most for moments when something is going on.
pub(super) const SNAPSHOTS: Ms = 30;
/// How many of the latter may be taken in quick succession, and how quick.
const BURST: Ms = 8;
const BURST_GAP: Ms = 900;
/// The only refusal that the contract allows a root.
const UNSURE: u16 = 503;

/// Tells one request from another.
pub type Client = u64;

pub enum Event {
    /// A request for a snapshot or a stream is about to be sent. Only the closing one has a `from`.
    Asking {
        client: Client,
        at: Ms,
        from: Option<Ms>,
    },
    Received {
        client: Client,
        root: usize,
        form: Form,
        at: Ms,
        frame: Frame,
    },
    /// A request for answers got this HTTP status instead.
    Refused {
        at: Ms,
        root: usize,
        status: u16,
    },
    Unreadable {
        at: Ms,
        error: String,
    },
    /// A root gave no closing snapshot, although all had been well for 30 s.
    Unanswered {
        at: Ms,
        root: usize,
    },
    Closed {
        client: Client,
    },
    /// A query is about to be put or deleted.
    Changing {
        name: String,
    },
    /// The root has confirmed a query.
    Put {
        definition: Definition,
        at: Ms,
    },
    Deleted {
        name: String,
    },
    /// The roots have raised the alarm of an epoch.
    Epoch {
        at: Ms,
    },
    /// That is about to be accepted.
    Accepting {
        at: Ms,
    },
}

struct Request {
    asked: Ms,
    from: Option<Ms>,
    names: BTreeMap<String, Standing>,
    /// The view that the next frame must not be behind: this client's own, once it has one.
    floor: Arc<View>,
    /// For each depot, the sighting that this client now shows. Empty until its snapshot comes.
    showing: Vec<usize>,
}

pub struct Observer {
    fleet: Arc<Fleet>,
    questions: Vec<Question>,
    /// For each query, when it was put, unless it was there from the start.
    put_at: Vec<Option<Ms>>,
    names: BTreeMap<String, Standing>,
    requests: HashMap<Client, Request>,
    newest: Arc<View>,
    /// For each depot, the stale sighting that some client showed last.
    last_stale: Vec<Option<usize>>,
    next_even: Ms,
    /// A token bucket for eventful snapshots, kept as the time at which it will be full again.
    eventful_debt: Ms,
    record: Watched,
}

impl Observer {
    pub fn new(fleet: Arc<Fleet>, definitions: Vec<Definition>) -> Result<Observer> {
        let definitions = Vec::from_iter(definitions.into_iter().flat_map(Definition::by_aggregate));
        let firsts = definitions.iter().zip(0..).filter(|it| it.0.judged == 0);
        let names = firsts.map(|(query, id)| (query.name.clone(), Standing::Query(id))).collect();
        let depots = fleet.depots.iter().map(|_| Timeline::default()).collect();
        Ok(Observer {
            questions: Question::compile_all(&fleet, &definitions)?,
            put_at: vec![None; definitions.len()],
            record: Watched { definitions, depots, ..Watched::default() },
            last_stale: vec![None; fleet.depots.len()],
            fleet,
            names,
            requests: HashMap::new(),
            newest: Arc::default(),
            next_even: 0,
            eventful_debt: 0,
        })
    }

    /// Says when the load runs. Making an observer takes seconds, so it is done before that is known.
    pub fn begin(&mut self, start: Ms, end: Ms) {
        (self.record.start, self.record.end, self.next_even) = (start, end, start);
    }

    pub fn names(&self) -> Vec<String> {
        self.names.keys().cloned().collect()
    }

    pub fn observe(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Asking { client, at, from } => {
                let (names, floor) = (self.names.clone(), self.newest.clone());
                self.requests.insert(client, Request { asked: at, from, names, floor, showing: Vec::new() });
            }
            Event::Received { client, root, form, at, frame } => {
                if let Some(mut request) = self.requests.remove(&client) {
                    self.receive(&mut request, root, form, at, &frame);
                    self.requests.insert(client, request);
                }
            }
            Event::Refused { status: UNSURE, .. } => {}
            Event::Refused { at, root, status } => {
                self.record.violations.add(Kind::Malformed, at, || format!("root {} answered {status}", root + 1));
            }
            Event::Unreadable { at, error } => self.record.violations.add(Kind::Malformed, at, || error),
            Event::Unanswered { at, root } => {
                self.record.violations.add(Kind::Progress, at, || format!("root {} never came back", root + 1));
            }
            Event::Closed { client } => drop(self.requests.remove(&client)),
            Event::Changing { name } => {
                for names in self.requests.values_mut().map(|request| &mut request.names).chain([&mut self.names]) {
                    names.insert(name.clone(), Standing::Changing);
                }
            }
            Event::Put { definition, at } => {
                self.names.insert(definition.name.clone(), Standing::Query(self.questions.len() as u32));
                self.record.uptakes.push(Uptake::new(self.questions.len() as u32, at));
                let definitions = Vec::from_iter(definition.by_aggregate());
                self.questions.extend(Question::compile_all(&self.fleet, &definitions)?);
                self.put_at.resize(self.questions.len(), Some(at));
                self.record.definitions.extend(definitions);
            }
            Event::Deleted { name } => drop(self.names.remove(&name)),
            // All may go back but the version, and no query begins anew.
            Event::Epoch { at } => {
                self.record.epochs.push(Epoch { noticed: at, accepted: None });
                self.newest = Arc::new(View {
                    version: self.newest.version,
                    since: self.newest.since.clone(),
                    ..View::default()
                });
                self.requests
                    .values_mut()
                    .filter(|it| it.showing.is_empty())
                    .for_each(|it| it.floor = self.newest.clone());
            }
            Event::Accepting { at } => self.record.epochs.last_mut().into_iter().for_each(|it| it.accepted = Some(at)),
        }
        Ok(())
    }

    /// A query goes unchecked while it is changing, so none may be left in that state.
    pub fn finish(mut self) -> Watched {
        for (name, _) in self.names.iter().filter(|(_, standing)| matches!(standing, Standing::Changing)) {
            self.record
                .violations
                .add(Kind::Progress, self.record.end, || format!("no root took the change of {name}"));
        }
        Watched { moved_at: self.fleet.moved_at(), corrected_at: self.fleet.corrected_at(), ..self.record }
    }

    fn receive(&mut self, request: &mut Request, root: usize, form: Form, at: Ms, frame: &Frame) {
        let first = request.showing.is_empty();
        let cx = Context { fleet: &self.fleet, questions: &self.questions, names: &request.names };
        let found = &mut self.record.violations;
        if first == (form == Form::Change) {
            found.add(Kind::Malformed, at, || format!("root {} sent a {form:?} out of turn", root + 1));
        }
        if self.record.epochs.last().is_some_and(|it| it.accepted.is_none()) {
            found.add(Kind::Backward, at, || format!("root {} answered before its epoch was accepted", root + 1));
        }
        let mut view = if first { View::default() } else { View::clone(&request.floor) };
        // A change may have waited in its stream, but not for ever: a stream whose `time` stood still would hide staleness.
        let possible = request.asked.max(at - GRACE) - LOG_TIME_SLACK..=at + LOG_TIME_SLACK;
        let moment = if possible.contains(&frame.time) { frame.time } else { at };
        view.apply(frame, moment, &cx, found);
        if !first {
            view.prune(&cx);
        }
        view.check_after(&request.floor, &cx, found);
        view.check_complete(request.from, &cx, found);
        view.check_agrees(&cx, found);
        self.check_since(&view);

        self.note_sources(&view, at, &mut request.showing);
        self.record.uptakes.iter_mut().for_each(|uptake| uptake.note(&view, at));
        let (held_rows, held_by) = self.note_reach(&view, at);
        let (time, throttled, unsettled) = (view.time, view.throttled.clone(), self.unsettled(&view));
        let answer = Answered { root, form, received: at, time, moment, throttled, held_rows, held_by, unsettled };
        self.record.answers.push(answer);

        let closing = request.from.is_some();
        let eventful = held_rows > 0 || {
            let pairs = view.sources.iter().zip(&request.floor.sources);
            pairs.filter(|(now, was)| (now.hub, now.stale, now.reset_at) != (was.hub, was.stale, was.reset_at)).count()
                > 1
        };
        let Watched { snapshots, closed, end, violations, .. } = &mut self.record;
        if let Some(kept) = snapshots.last().filter(|_| closing && *closed) {
            check_closes_alike(&self.questions, kept, &view.snapshot(), *end, violations);
        }
        if !self.record.closed && (closing || self.due(moment, first, eventful)) {
            self.record.snapshots.push(view.snapshot());
            self.record.closed = closing;
        }
        request.floor = Arc::new(view);
        if request.floor.version >= self.newest.version {
            self.newest = request.floor.clone();
        }
    }

    /// Whether to keep this view. Every third even one waits for a change, so that streams' values are checked too.
    fn due(&mut self, time: Ms, is_snapshot: bool, eventful: bool) -> bool {
        let pace = (self.record.end - self.record.start) / SNAPSHOTS;
        let wants_change = (self.next_even - self.record.start) / pace % 3 == 2;
        if time >= self.next_even && (is_snapshot != wants_change || time >= self.next_even + pace / 2) {
            self.next_even += pace * (1 + (time - self.next_even) / pace);
            return true;
        }
        let rested = self.record.snapshots.last().is_none_or(|last| time - last.moment >= BURST_GAP);
        let due = eventful && rested && self.eventful_debt - time < BURST * pace;
        if due {
            self.eventful_debt = self.eventful_debt.max(time) + pace;
        }
        due
    }

    /// A first query covers everything, and a later one starts no later than the next window.
    fn check_since(&mut self, view: &View) {
        for (&query, &since) in &view.since {
            let question = &self.questions[query as usize];
            let allowed = match (self.put_at[query as usize], question.every) {
                (None, _) => since.is_none(),
                _ if let Some(from) = question.definition.from => since == question.window_of(from),
                (Some(put), Some(every)) => since <= question.window_of(put + every),
                (Some(_), None) => true,
            };
            if !allowed {
                let name = &question.definition.name;
                self.record.violations.add(Kind::Coverage, view.moment, || format!("{name} has `since` {since:?}"));
            }
        }
    }

    /// Whether a query was put so lately that it need not be answered yet.
    fn is_new(&self, query: u32, time: Ms) -> bool {
        self.put_at[query as usize].is_some_and(|put| time < put + GRACE)
    }

    fn unsettled(&self, view: &View) -> Option<Key> {
        let mut due = view.rows.iter().filter(|(key, _)| !self.is_new(key.query, view.moment));
        let leeway = |key: &Key| self.fleet.leeway_of(&self.questions[key.query as usize].sources(key.group).depots);
        let is_overdue = |key, row, time| is_overdue(&self.questions, (key, row), &view.sources, time);
        due.find(|(key, row)| is_overdue(key, row, view.time) && is_overdue(key, row, view.time - leeway(key)))
            .map(|(key, _)| *key)
    }

    /// Records each state of each source once, however many clients see it. But a current state is recorded again once
    /// any client has seen the depot stale, or a wrong answer could hide between two right ones in the same state.
    fn note_sources(&mut self, view: &View, at: Ms, showing: &mut Vec<usize>) {
        showing.resize(view.sources.len(), usize::MAX);
        let depots = self.record.depots.iter_mut().zip(&mut self.last_stale);
        for ((source, (timeline, last_stale)), shown) in view.sources.iter().zip(depots).zip(showing) {
            let sightings = &mut timeline.sightings;
            if sightings.get(*shown).is_none_or(|seen| seen.source != *source) {
                let mut recent = (0..sightings.len()).rev().take(4);
                *shown = recent.find(|&place| sightings[place].source == *source).unwrap_or(sightings.len());
            }
            let View { time, moment, .. } = *view;
            if source.stale {
                *last_stale = Some(*shown);
            } else if let Some((seen, stale)) = sightings.get(*shown).zip(last_stale.map(|place| &sightings[place]))
                && seen.until < stale.until.min(moment)
                && stale.from <= moment
            {
                *shown = sightings.len();
            }
            match sightings.get_mut(*shown) {
                Some(seen) => {
                    (seen.first, seen.last) = (seen.first.min(time), seen.last.max(time));
                    (seen.from, seen.until) = (seen.from.min(moment), seen.until.max(moment));
                    seen.received[1] = seen.received[1].max(at);
                }
                None => sightings.push(Sighting {
                    source: source.clone(),
                    first: time,
                    last: time,
                    from: moment,
                    until: moment,
                    received: [at, at],
                }),
            }
        }
    }

    /// Records how far each depot's slowest row has come, and returns how many rows are held and by how much at worst.
    /// A new query starts from no coverage, and is left out until its grace has passed.
    fn note_reach(&mut self, view: &View, at: Ms) -> (u32, Ms) {
        let mut slowest: Vec<_> = view.sources.iter().map(|source| source.covered_to).collect();
        let (mut held_rows, mut held_by) = (0, 0);
        for (key, row) in
            view.rows.iter().filter(|(key, row)| !row.coverage.is_empty() && !self.is_new(key.query, view.moment))
        {
            let put_at = self.put_at[key.query as usize];
            let depots = &self.questions[key.query as usize].sources(key.group).depots;
            let mut behind = 0;
            for &(depot, to) in row.coverage.iter().filter(|(depot, _)| depots.binary_search(depot).is_ok()) {
                let source = view.sources[depot as usize].covered_to.unwrap_or(0);
                behind =
                    behind.max(source - to.or(put_at).unwrap_or(self.record.start) - self.fleet.leeway_of(&[depot]));
                slowest[depot as usize] = slowest[depot as usize].min(to);
            }
            held_rows += u32::from(behind > 0);
            held_by = held_by.max(behind);
        }
        for ((to, source), timeline) in slowest.into_iter().zip(&view.sources).zip(&mut self.record.depots) {
            let Some(to) = to else { continue };
            if timeline.reaches.last().is_none_or(|last| (to, !source.stale) > (last.to, last.fresh)) {
                timeline.reaches.push(Reach { at, to, fresh: !source.stale });
            }
        }
        (held_rows, held_by)
    }
}
