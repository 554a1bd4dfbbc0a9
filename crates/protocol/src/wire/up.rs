//! Messages on their way up the tree, where bytes cost most.

use std::collections::{BTreeMap, VecDeque};

use tiertrack_query::{Cell, DepotId, Extract, MeasureNo, SensorNo, Time};

use super::coder::{Coder, Field};
use super::extract::Extracts;
use super::mixer::context;
use super::slot::Purpose;
use super::table::{Sort, Table};
use super::trend::{Cursors, Trend};
use super::{Format, Message, excursions, name};
use crate::archival::Supplied;
use crate::message::{
    Adoption, Applicant, DepotReport, DepotToHub, HubReport, HubToRoot, MemberReport, Membership, Presence, Request,
    Staging, Standby, Sync,
};
use crate::{Silence, Silent};

/// Slots take about 200 bytes. A Coldway depot uses 300 and a hub 1,100, with 80 more for each member. Keys beyond
/// these limits are spelled out every time.
const DEPOT_SLOTS: usize = 4096;
const HUB_SLOTS: usize = 32_768;
const MEMBER_SLOTS: usize = 131_072;
const MOST_MEMBERS: usize = 4096;
/// A member that has had no news in this many reports has probably left.
const MEMBER_IDLE: u64 = 1024;

/// Syncs that are kept until a report follows one. With no reports between them they share nearly all their memory. A report
/// that so many more have passed on its way closes the link.
const MOST_SYNCS: usize = 64;

/// Guests come in bursts, and most leave before a full table of counters has learned enough to pay for its memory.
const GUEST_COUNTERS: usize = 1 << 12;

pub struct FromDepot {
    cursors: Cursors,
    confirmed: Trend,
    beats: u32,
    loan: u32,
    wanted_heartbeat: bool,
    values: Table<MeasureNo>,
    /// What reports carry, and what the hub asks for. Those are from different parts of the log, so each has its own model.
    reported: Option<Box<Extracts>>,
    wanted: Option<Box<Extracts>>,
}

impl Default for FromDepot {
    fn default() -> FromDepot {
        let (cursors, confirmed) = Default::default();
        FromDepot {
            cursors,
            confirmed,
            beats: 1,
            loan: 0,
            wanted_heartbeat: false,
            values: Table::new(Sort::Main, 0),
            reported: None,
            wanted: None,
        }
    }
}

impl Message for DepotToHub {}

impl Format for DepotToHub {
    type Model = FromDepot;
    const MOST_BYTES: usize = 16 << 20;
    const MOST_ITEMS: usize = 2 << 20;
    const COUNTERS: usize = 1 << 14;

    fn blank() -> Self {
        DepotToHub::Report(DepotReport::default())
    }

    fn code(&mut self, coder: &mut Coder, model: &mut FromDepot) {
        let opening = DepotToHub::Opening { session: 0, values: BTreeMap::new(), silent: Silent::default() };
        let piece = DepotToHub::Piece { after: 0, entries: BTreeMap::new(), excursions: Vec::new() };
        let (records, for_archive) =
            (DepotToHub::Records(Extract::default()), DepotToHub::ForArchive(Supplied::default()));
        if !coder.variant([Self::blank(), opening, piece, records, for_archive], self) {
            if matches!(self, DepotToHub::Hello { rank: 1.., .. }) {
                coder.shrink(GUEST_COUNTERS);
            }
            return;
        }
        match self {
            DepotToHub::Report(report) => model.report(coder, report),
            DepotToHub::Records(extract) => model.wanted.get_or_insert_default().code(coder, None, extract),
            DepotToHub::ForArchive(Supplied { records, is_gone }) => {
                *is_gone = coder.is(Field::Flag, &[context!(Field::Records, 1)], *is_gone);
                model.wanted.get_or_insert_default().code(coder, None, records);
            }
            DepotToHub::Piece { after, entries, excursions: events } => {
                coder.int(Field::Serial, &[5], 0, after);
                model.values.spans(coder, Purpose::Entry, entries);
                excursions::code_history(coder, events);
            }
            DepotToHub::Opening { session, values, silent } => {
                coder.int(Field::Serial, &[0], 1, session);
                model.values.spans(coder, Purpose::Opening, values);
                let mut quiet = silent.0.iter().map(|(&sensor, &silence)| (sensor, Some(silence))).collect();
                silences(coder, 0, &mut quiet);
                silent.0 = quiet.into_iter().filter_map(|(sensor, silence)| Some((sensor, silence?))).collect();
            }
            _ => {}
        }
        model.values.limit(DEPOT_SLOTS);
    }
}

impl FromDepot {
    fn report(&mut self, coder: &mut Coder, report: &mut DepotReport) {
        let DepotReport {
            cursor,
            confirmed,
            beats,
            changes,
            entries,
            paid,
            paid_events,
            offer,
            excursions: events,
            silent,
            loan,
            behind,
            wants_heartbeat,
            lost,
            boot_ends,
            records,
        } = report;
        self.cursors.code(coder, 0, &Cursors::default(), cursor);
        self.confirmed.code(coder, Field::Clock, 0, confirmed.millis_mut());
        coder.int(Field::Serial, &[1, context!(1, self.beats)], 1, beats);
        coder.int(Field::Serial, &[2], self.loan.into(), loan);
        *behind = coder.is(Field::Flag, &[context!(Field::Serial)], *behind);
        *wants_heartbeat =
            coder.is(Field::Flag, &[context!(Field::Serial, 2, self.wanted_heartbeat)], *wants_heartbeat);
        (self.beats, self.loan, self.wanted_heartbeat) = (*beats, *loan, *wants_heartbeat);

        self.values.advance(*beats, DEPOT_SLOTS);
        self.values.spans(coder, Purpose::Entry, entries);
        let has_debt = !paid.is_empty() || *paid_events > 0 || offer.is_some();
        if coder.is(Field::Flag, &[context!(Field::Serial, 3, cursor.debt.last().is_some())], has_debt) {
            self.values.spans(coder, Purpose::Entry, paid);
            coder.usually(context!(Field::Serial, 4), &0, paid_events);
            coder.usually(context!(Field::Serial, 5), &Some(0), offer);
        }
        self.values.code(coder, Purpose::Change, changes);
        silences(coder, cursor.time, silent);
        excursions::code(coder, cursor.time, events);
        coder.usually(context!(Field::Present, Field::Records), &Vec::new(), lost);
        coder.usually(context!(Field::Present, Field::Cursor), &Vec::new(), boot_ends);
        if coder.is(Field::Flag, &[context!(Field::Records)], records.is_some()) {
            self.reported.get_or_insert_default().code(coder, Some(cursor.time), records.get_or_insert_default());
        }
    }
}

#[derive(Clone)]
struct Member {
    cursors: Cursors,
    age: u16,
    per_depot: Table<MeasureNo>,
    /// The last report that it was in.
    seen_in: u64,
}

impl Member {
    /// One that starts as the member with these cursors and this age ended.
    fn new(depot: DepotId, like: &Cursors, age: u16) -> Member {
        Member { cursors: Cursors::like(like), age, per_depot: Table::new(Sort::Direct, depot), seen_in: 0 }
    }
}

#[derive(Clone)]
pub struct FromHub {
    reports: u64,
    generation: u64,
    seq: u64,
    revisions: u64,
    grant: u64,
    stamp: Trend,
    cells: Table<Cell>,
    members: BTreeMap<DepotId, Member>,
    /// The last name that was announced.
    name: String,
    /// The syncs that have gone the other way since the last report's.
    syncs: VecDeque<Sync>,
}

impl Default for FromHub {
    fn default() -> FromHub {
        let (stamp, members, name, syncs) = Default::default();
        FromHub {
            reports: 0,
            generation: 0,
            seq: 0,
            revisions: 0,
            grant: 0,
            stamp,
            cells: Table::new(Sort::Main, 0),
            members,
            name,
            syncs,
        }
    }
}

impl Message for HubToRoot {}

impl Format for HubToRoot {
    type Model = FromHub;
    const MOST_BYTES: usize = 32 << 20;
    const MOST_ITEMS: usize = 8 << 20;
    const COUNTERS: usize = 1 << 17;
    const HAS_PARTS: bool = true;

    fn blank() -> Self {
        HubToRoot::Report(HubReport::default())
    }

    fn code(&mut self, coder: &mut Coder, model: &mut FromHub) {
        if !coder.variant([Self::blank(), HubToRoot::Adopt(Vec::new()), HubToRoot::Presence(Vec::new())], self) {
            return;
        }
        match self {
            HubToRoot::Report(report) => model.report(coder, report),
            HubToRoot::Adopt(adoptions) => coder.list(context!(Sort::Adopted, 9), adoptions, adoption),
            HubToRoot::Presence(changes) => model.presence(coder, changes),
            _ => {}
        }
    }
}

impl FromHub {
    pub(super) fn note(&mut self, sync: &Sync) {
        if self.syncs.len() >= MOST_SYNCS {
            self.syncs.pop_front();
        }
        let (generation, tuning) = (sync.generation, sync.tuning);
        let (members, gone, intervals) = (sync.members.clone(), sync.gone.clone(), sync.intervals.clone());
        self.syncs.push_back(Sync { generation, tuning, members, gone, intervals, ..Sync::default() });
    }

    /// A generation's first report says how things differ from its sync, so that is the best guess at all of them. It
    /// also corrects what the model has learned from reports that were void.
    fn start_generation(&mut self, coder: &mut Coder, generation: u64) {
        let place = self.syncs.iter().position(|sync| sync.generation == generation);
        if !coder.is(Field::Flag, &[context!(Field::Serial, 1)], place.is_some()) {
            return;
        }
        let Some(place) = place else { return coder.fail() };
        // One that names only some members builds on those before it. A reader may have had to drop some of them.
        let mut earlier =
            self.syncs.range(1..place + 1).rev().take_while(|sync| sync.gone.is_some()).take(MOST_SYNCS / 2).count()
                as u8;
        coder.int(Field::Serial, &[context!(Field::Serial, 8)], 0, &mut earlier);
        let Some(first) = place.checked_sub(earlier.into()) else { return coder.fail() };
        self.cells.recall(&self.syncs[place].intervals);
        for sync in Vec::from_iter(self.syncs.drain(..=place).skip(first)) {
            self.recall_members(&sync);
        }
    }

    fn recall_members(&mut self, sync: &Sync) {
        let is_unchanged =
            |depot| !sync.members.contains_key(&depot) && sync.gone.as_ref().is_some_and(|gone| !gone.contains(&depot));
        let mut known = BTreeMap::from_iter(self.members.extract_if(.., |&depot, _| !is_unchanged(depot)));
        // A depot that was never covered is better guessed from its neighbour.
        let covered = sync.members.iter().filter(|(_, member)| member.reported.cursor.covered_to().is_some());
        for (&depot, Membership { reported, .. }) in covered.take(MOST_MEMBERS - self.members.len()) {
            let mut member = known.remove(&depot).unwrap_or_else(|| Member::new(depot, &Cursors::default(), 0));
            member.cursors.recall(reported.cursor, sync.tuning.beat);
            member.per_depot.recall(&reported.per_depot);
            self.members.insert(depot, Member { seen_in: self.reports, ..member });
        }
    }

    /// Depots come and go in bursts, so each is guessed to be like the one before.
    fn presence(&mut self, coder: &mut Coder, changes: &mut Vec<Presence>) {
        let mut previous = None::<Standby>;
        coder.list(context!(Field::Depot, 0), changes, |coder, Presence { name, link }| {
            name::code(coder, &self.name, name);
            self.name.clone_from(name);
            let (was_there, last) = (previous.is_some(), previous.unwrap_or_default());
            let is = |coder: &mut Coder, part: u8, before: bool, now: bool| {
                coder.is(Field::Flag, &[context!(Field::Depot, part, before)], now)
            };
            if is(coder, 1, was_there, link.is_some()) {
                let Standby { rank, config, request } = link.get_or_insert_default();
                coder.int(Field::Depot, &[context!(Field::Depot, 2)], last.rank.into(), rank);
                if is(coder, 3, last.config.is_some(), config.is_some()) {
                    *config = Some(coder.raw(16, config.unwrap_or(0).into()) as u16);
                }
                if is(coder, 4, last.request.is_some(), request.is_some()) {
                    let Request { applicant, is_invited, lost_at, is_first } = request.get_or_insert_default();
                    let (Applicant { process, is_alone, has_waiting }, last) =
                        (applicant, last.request.unwrap_or_default());
                    *process = coder.raw(32, (*process).into()) as u32;
                    *is_alone = is(coder, 5, last.applicant.is_alone, *is_alone);
                    *has_waiting = is(coder, 9, last.applicant.has_waiting, *has_waiting);
                    *is_invited = is(coder, 6, last.is_invited, *is_invited);
                    coder.usually(context!(Field::Depot, 7), &None, lost_at);
                    *is_first = is(coder, 10, true, *is_first);
                }
            }
            previous = *link;
        });
    }

    fn report(&mut self, coder: &mut Coder, report: &mut HubReport) {
        let HubReport {
            generation,
            seq,
            revisions,
            stamp,
            beats,
            members,
            changes,
            entries,
            staging,
            excursions: events,
            parked,
            grant,
            ack_now,
        } = report;
        let is_new_generation = coder.int(Field::Serial, &[0], self.generation.into(), generation) != 0;
        if is_new_generation {
            self.start_generation(coder, *generation);
        }
        coder.int(Field::Serial, &[1], if is_new_generation { 1 } else { i128::from(self.seq) + 1 }, seq);
        coder.int(Field::Serial, &[4], if is_new_generation { 0 } else { self.revisions.into() }, revisions);
        self.revisions = *revisions;
        coder.int(Field::Serial, &[2], self.grant.into(), grant);
        coder.int(Field::Serial, &[3], 1, beats);
        self.stamp.code(coder, Field::Clock, 0, stamp.millis_mut());
        *ack_now = coder.is(Field::Flag, &[context!(Field::Serial)], *ack_now);
        (self.generation, self.seq, self.grant, self.reports) = (*generation, *seq, *grant, self.reports + 1);

        let mut previous = (0, Cursors::default(), 0);
        coder.list(context!(Field::Depot), members, |coder, member| self.member(coder, *beats, &mut previous, member));
        self.cells.advance(*beats, HUB_SLOTS);
        coder.usually(context!(Field::Serial, 7), &Staging::None, staging);
        if matches!(staging, Staging::Keep(..)) {
            excursions::code_history(coder, events);
        }
        self.cells.spans(coder, Purpose::Entry, entries);
        self.cells.code(coder, Purpose::Change, changes);
        coder.list(context!(Sort::Parked, 9), parked, |coder, (depot, spans)| {
            coder.int(Field::Depot, &[0], 0, depot);
            Table::new(Sort::Parked, 0).spans(coder, Purpose::Change, spans);
        });

        self.cells.limit(HUB_SLOTS);
        self.members.retain(|_, member| self.reports - member.seen_in < MEMBER_IDLE);
        let share = MEMBER_SLOTS / self.members.len().max(1);
        if self.members.values().map(|member| member.per_depot.len()).sum::<usize>() > MEMBER_SLOTS {
            self.members.values_mut().for_each(|member| member.per_depot.limit(share));
        }
    }

    /// `previous` is the id, cursors and age of the member before it in this report.
    fn member(
        &mut self,
        coder: &mut Coder,
        beats: u32,
        previous: &mut (DepotId, Cursors, u16),
        report: &mut MemberReport,
    ) {
        let MemberReport { depot, cursor, age, per_depot, excursions: events, silent, lost, boot_ends } = report;
        let next = self.members.range(previous.0..).map(|(&id, member)| (id, member.seen_in));
        let next = next.take(8).find(|&(_, seen_in)| seen_in != self.reports && seen_in + 4 > self.reports);
        let guess = next.map_or(i128::from(previous.0) + 1, |(id, _)| id.into());
        coder.int(Field::Depot, &[context!(next.is_some()), context!(previous.0, guess)], guess, depot);

        if self.members.len() >= MOST_MEMBERS && !self.members.contains_key(depot) {
            self.members.pop_last();
        }
        let member = self.members.entry(*depot).or_insert_with(|| Member::new(*depot, &previous.1, previous.2));
        member.cursors.code(coder, *depot, &previous.1, cursor);
        let contexts = [context!(previous.0 == 0), context!(previous.2, member.age), context!(*depot, previous.2)];
        coder.int(Field::Age, &contexts, previous.2.into(), age);
        member.per_depot.advance(beats, DEPOT_SLOTS);
        member.per_depot.code(coder, Purpose::Change, per_depot);
        silences(coder, cursor.time, silent);
        excursions::code(coder, cursor.time, events);
        coder.usually(context!(Field::Present, Field::Records), &Vec::new(), lost);
        coder.usually(context!(Field::Present, Field::Cursor), &Vec::new(), boot_ends);
        (member.age, member.seen_in, *previous) = (*age, self.reports, (*depot, member.cursors, *age));
    }
}

fn adoption(coder: &mut Coder, Adoption { from, depots, values }: &mut Adoption) {
    coder.plain(from);
    let mut previous = (0, 0);
    coder.list(context!(Sort::Adopted, 8), depots, |coder, (depot, time)| {
        coder.int(Field::Depot, &[context!(Sort::Adopted)], previous.0.into(), depot);
        coder.int(Field::Clock, &[context!(Sort::Adopted)], previous.1.into(), time);
        previous = (*depot, *time);
    });
    if coder.is(Field::Flag, &[context!(Sort::Adopted)], values.is_some()) {
        Table::new(Sort::Adopted, 0).spans(coder, Purpose::Opening, values.get_or_insert_default());
    }
}

/// Sensors tend to fall silent together, a few seconds before the cursor's `time`.
pub(super) fn silences(coder: &mut Coder, time: Time, changes: &mut Vec<(SensorNo, Option<Silence>)>) {
    let on = |part: u8| context!(Field::Present, part);
    let (mut last_sensor, mut last_time, mut last_kind, mut is_behind) = (0, time, 0, false);
    coder.list(on(0), changes, |coder, (sensor, silence)| {
        coder.int(Field::NewKey, &[context!(on(1), last_kind == 0)], last_sensor.into(), sensor);
        let (awake, never) = (None, Some(Silence::default()));
        let likely = [awake, never, Some(Silence { since: Some(last_time), is_behind })];
        if !coder.one_of(Field::Present, &[on(2), context!(on(2), last_kind)], &likely, silence) {
            let mut since = silence.and_then(|silence| silence.since).unwrap_or(0);
            coder.int(Field::Clock, &[on(3)], last_time.into(), &mut since);
            is_behind = coder.is(Field::Flag, &[on(4)], silence.is_some_and(|it| it.is_behind));
            (*silence, last_time) = (Some(Silence { since: Some(since), is_behind }), since);
        }
        (last_sensor, last_kind) = (*sensor, silence.map_or(1, |silence| 2 + u8::from(silence.since.is_some())));
    });
}
