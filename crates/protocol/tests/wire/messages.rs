//! Random messages. Their numbers come mostly from a small pool, so that the encoding's guesses are sometimes right,
//! and otherwise from the very ends of their types.

use std::sync::Arc;

use proptest::collection::{btree_map, vec};
use proptest::option::of;
use proptest::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tiertrack_protocol::credit::Spacing;
use tiertrack_protocol::debt::{Debt, Grant, Outage};
use tiertrack_protocol::message::*;
use tiertrack_protocol::time::{ClockOffset, Mono};
use tiertrack_protocol::unread::{OwedRecheck, UnreadRuns};
use tiertrack_protocol::{
    Archival, Changes, Cursor, DepotConfig, FreshnessLimit, Intervals, Role, Silence, Silent, Token,
};
use tiertrack_query::{
    Batch, Cell, ExcursionEvent, Extract, Extremes, Feed, Filled, Fold, Key, Layout, Mark, Measure, Reading, Recipe,
    Record, Rule, Scale, Sensor, Span, Spans, Stage, Stretch,
};

macro_rules! number {
    ($type:ty) => {
        prop_oneof![
            8 => (0..4_u8).prop_map(|n| n as $type),
            3 => (-3..9_i128).prop_map(|n| (n * 1000) as $type),
            1 => any::<$type>(),
            1 => (0..3_u8).prop_map(|n| <$type>::MAX - n as $type),
            1 => (0..3_u8).prop_map(|n| <$type>::MIN + n as $type),
        ]
        .boxed()
    };
}

fn span() -> impl Strategy<Value = Span> {
    prop_oneof![
        (number!(i128), number!(i128), number!(i64)).prop_map(|(low, high, count)| Span { low, high, count }),
        number!(i128).prop_map(Span::at_most),
        (-30..30_i128).prop_map(|ceiling| Span::at_most(ceiling * 500)),
        (-30..30_i128, 0..3_i128, 0..3_i64).prop_map(|(middle, half, count)| Span {
            low: (middle - half) * 100,
            high: (middle + half) * 100,
            count
        }),
    ]
}

fn cell() -> BoxedStrategy<Cell> {
    (number!(u32), number!(u32)).prop_map(|(query, group)| Cell { query, group }).boxed()
}

trait Id: Ord + Copy + std::fmt::Debug + 'static {}
impl Id for Cell {}
impl Id for u32 {}

fn key<I: Id>(id: BoxedStrategy<I>) -> impl Strategy<Value = Key<I>> {
    (id, of(number!(i64))).prop_map(|(id, window)| Key { id, window })
}

fn spans<I: Id>(id: BoxedStrategy<I>) -> BoxedStrategy<Spans<I>> {
    btree_map(key(id), span(), 0..8).boxed()
}

/// Now and then out of order, as no honest node would have them.
fn changes<I: Id>(id: BoxedStrategy<I>) -> BoxedStrategy<Changes<I>> {
    let sort = |(mut changes, sorted): (Changes<I>, bool)| {
        changes.sort_by_key(|change| sorted.then_some(change.0));
        changes
    };
    (vec((key(id), of(span())), 0..12), prop::bool::weighted(0.9)).prop_map(sort).boxed()
}

fn cursor() -> BoxedStrategy<Cursor> {
    let mark = of((number!(u64), number!(u64)).prop_map(|(count, boot)| Mark { count, boot }));
    let wild = (number!(i64), number!(u32), number!(u64), number!(i64), mark);
    let wild = wild.prop_map(|(time, version, readings, newest, mark): (_, u32, u64, _, _)| Cursor {
        filling: tiertrack_protocol::Filling {
            filled: Filled { born: version, from: time },
            lacks_before: newest,
            is_owed: time > newest,
        },
        log: tiertrack_protocol::LogId(version / 2),
        fleet: version / 2,
        rejecting: tiertrack_protocol::rejections::Reasons(readings as u16),
        looking_back: (time % 3 == 0).then_some(version / 3),
        ending: (time % 7 == 0).then_some(version / 4),
        clock_error: (newest % 4 * time.signum()) as i32,
        time,
        version,
        readings,
        newest,
        mark,
        freshness: FreshnessLimit(time as u8),
        archival: Archival {
            to: newest,
            is_on: mark.is_some(),
            missed: None,
            fleet_since: (readings % 5 == 0).then_some(time),
        },
        copied_to: [None, Some(time), Some(newest)][(readings % 3) as usize],
        broke_at: (time % 3 == 1).then_some(newest),
        reset_at: (time % 5 == 1).then_some(time),
        hole: (time % 7 == 1).then_some((newest, time)),
        damaged_files: version as u16,
        is_restored: version % 3 == 1,
        left_out: (version % 5 == 1).then_some(tiertrack_protocol::LeftOut { from: version, until: version / 2 }),
        unread: UnreadRuns {
            owed: (time % 5 == 2).then(|| OwedRecheck::of(readings as u16, version, (newest, time), time, newest)),
            given_up: (time % 7 == 2).then_some((newest, time)),
        },
        debt: match time % 4 {
            1 => Debt::NONE.with(Outage { after: newest, to: time, before: time / 2, runs: (newest, time), version }),
            _ => Debt::NONE,
        },
        pending: readings as u32,
        released: version / (1 + version % 3),
    });
    let steady = (0..3_u64).prop_map(|beat| {
        let (time, mark) = (beat as i64 * 2000, Some(Mark { count: beat * 80, boot: 7 }));
        Cursor { time, readings: beat * 80, newest: time - 300, mark, ..Cursor::START }
    });
    prop_oneof![wild, steady].boxed()
}

fn silence() -> impl Strategy<Value = Silence> {
    (of(number!(i64)), any::<bool>())
        .prop_map(|(since, is_behind)| Silence { since, is_behind: is_behind && since.is_some() })
}

fn silences() -> BoxedStrategy<Vec<(u16, Option<Silence>)>> {
    vec((number!(u16), of(silence())), 0..3).boxed()
}

fn events() -> BoxedStrategy<Vec<ExcursionEvent>> {
    let stage = prop_oneof![
        Just(Stage::Continuing),
        Just(Stage::History),
        Just(Stage::Belated),
        any::<u32>().prop_map(|time| Stage::UploadedTo(time.into())),
        any::<u32>().prop_map(|lag| Stage::Lag(lag.into())),
        any::<[u32; 3]>().prop_map(|it| it.map(i64::from)).prop_map(|[from, to, until]| Stage::ExplainedAtMost {
            from,
            to,
            until
        }),
        any::<u32>().prop_map(Stage::Likewise),
        any::<[u32; 3]>().prop_map(|it| Stage::Explained { from: it[0].into(), to: it[1].into(), until: it[2].into() }),
        (number!(i64), number!(i64), 0..4_usize, 0..6_usize).prop_map(|(start, end, kind, proof)| {
            use tiertrack_query::RunEnd::{After, At, Cut, Open};
            use tiertrack_query::RunProof::{IfListed, IfLonger, Sure, Thin, ThinBy};
            let end = [Open, At(end), Cut(end), After(end)][kind];
            let proof = [Sure, Thin, IfListed, IfLonger, ThinBy(start as u16)].get(proof).copied();
            proof.map_or(Stage::Found { start, end }, |proof| Stage::Run { start, end, proof })
        }),
        (number!(i64), of(number!(i64)), any::<bool>()).prop_map(|(from, to, is_split)| Stage::Restated {
            from,
            to: to.unwrap_or(i64::MAX),
            is_split
        }),
        number!(i64).prop_map(Stage::Confirmed),
        number!(i64).prop_map(Stage::Ended),
        number!(i64).prop_map(Stage::Cut)
    ];
    let extremes = of((number!(i64), number!(i64)).prop_map(|(min, max)| Extremes { min, max }));
    let event = (number!(u32), number!(u16), number!(i64), stage, extremes);
    vec(
        event.prop_map(|(rule, sensor, at, stage, extremes)| ExcursionEvent { rule, sensor, at, stage, extremes }),
        0..3,
    )
    .boxed()
}

fn extract() -> impl Strategy<Value = Extract> {
    let reading =
        || (0..300_u16, number!(i64), number!(i64)).prop_map(|(sensor, time, value)| Reading { sensor, time, value });
    let other = prop_oneof![
        (reading(), of(reading()), reading()).prop_map(|(reading, before, after)| Record::Late {
            reading,
            before,
            after
        }),
        (number!(i64), number!(i64)).prop_map(|(from, to)| Record::Lost { from, to }),
    ];
    let batch = (number!(i64), number!(u64), vec(reading(), 0..5), vec(other, 0..3))
        .prop_map(|(logged_at, boot, readings, others)| Batch { logged_at, boot, readings, others });
    let stretch = (number!(u64), number!(u64), number!(i64), vec(batch, 0..3))
        .prop_map(|(count, boot, after, batches)| Stretch { parent: Mark { count, boot }, after, batches });
    (number!(i64), number!(i64), vec(stretch, 0..3)).prop_map(|(after, to, stretches)| Extract { after, to, stretches })
}

pub fn depot_to_hub() -> impl Strategy<Value = DepotToHub> {
    let measure = || number!(u32);
    let numbers = (number!(i64), number!(u32), number!(u32), any::<[bool; 2]>(), of(extract()));
    let report = (cursor(), numbers, changes(measure()), spans(measure()), silences(), events()).prop_map(
        |(
            cursor,
            (confirmed, beats, loan, [behind, wants_heartbeat], records),
            changes,
            entries,
            silent,
            excursions,
        )| {
            DepotToHub::Report(DepotReport {
                cursor,
                confirmed: Mono::from_millis(confirmed),
                beats,
                changes,
                paid: if behind { Spans::clone(&entries) } else { Spans::new() },
                paid_events: beats % 3,
                offer: beats.checked_sub(2),
                entries,
                excursions,
                lost: Vec::from_iter(cursor.hole),
                boot_ends: Vec::from_iter(cursor.hole.and(cursor.mark)),
                silent,
                loan,
                behind,
                wants_heartbeat,
                records,
            })
        },
    );
    let opening = (number!(u32), spans(measure()), btree_map(number!(u16), silence(), 0..3))
        .prop_map(|(session, values, silent)| DepotToHub::Opening { session, values, silent: Silent(silent) });
    let piece = (number!(u32), spans(measure()), events()).prop_map(|(after, entries, excursions)| DepotToHub::Piece {
        after,
        entries,
        excursions,
    });
    prop_oneof![6 => report, 1 => opening, 1 => piece, 1 => extract().prop_map(DepotToHub::Records), 1 => number!(u32).prop_map(|session| DepotToHub::Lost { session })]
}

pub fn hub_to_root() -> impl Strategy<Value = HubToRoot> {
    let member = (number!(u32), cursor(), number!(u16), changes(number!(u32)), silences(), events()).prop_map(
        |(depot, cursor, age, per_depot, silent, excursions)| MemberReport {
            lost: Vec::from_iter(cursor.hole),
            boot_ends: Vec::from_iter(cursor.hole.and(cursor.mark)),
            depot,
            cursor,
            age,
            per_depot,
            excursions,
            silent,
        },
    );
    let numbers = (number!(u64), number!(u64), number!(u64), number!(i64), number!(u32), number!(u64), any::<bool>());
    let parked = vec((number!(u32), spans(number!(u32))), 0..2);
    let report = (numbers, vec(member, 0..4), changes(cell()), spans(cell()), parked, events()).prop_map(
        |((generation, seq, revisions, stamp, beats, grant, ack_now), members, changes, entries, parked, events)| {
            HubToRoot::Report(HubReport {
                generation,
                seq,
                revisions,
                stamp: Mono::from_millis(stamp),
                beats,
                members,
                changes,
                entries,
                staging: if ack_now {
                    Staging::Keep(BacklogId { depot: beats, through: 5, digest: seq }, 7)
                } else {
                    Staging::None
                },
                excursions: if ack_now { events } else { Vec::new() },
                parked,
                grant,
                ack_now,
            })
        },
    );
    let adoption = (of(number!(u64)), vec((number!(u32), number!(i64)), 0..3), of(spans(cell())))
        .prop_map(|(from, depots, values)| Adoption { from, depots, values });
    let request =
        (any::<(u32, bool, bool)>(), of(number!(i64))).prop_map(|((process, is_alone, is_invited), lost_at)| Request {
            applicant: Applicant { process, is_alone, has_waiting: process % 2 == 1 },
            is_invited,
            lost_at,
            is_first: is_invited != is_alone,
        });
    let standby = (number!(u8), of(number!(u16)), of(request)).prop_map(|(rank, config, request)| Standby {
        rank,
        config,
        request,
    });
    let presence = ("d?[019]{0,11}", of(standby)).prop_map(|(name, link)| Presence { name, link });
    prop_oneof![
        6 => report,
        1 => vec(presence, 0..6).prop_map(HubToRoot::Presence),
        1 => vec(adoption, 0..3).prop_map(HubToRoot::Adopt),
        1 => of(number!(i64)).prop_map(|stamp| HubToRoot::Idle(stamp.map(Mono::from_millis)))
    ]
}

fn measure() -> impl Strategy<Value = Measure> {
    let rule = (prop_oneof![Just(Fold::Count), Just(Fold::Min)], of(number!(i64))).prop_map(|(fold, every)| Rule {
        fold,
        scale: Scale::Flat,
        every: every.map(|it: i64| tiertrack_query::Every::of(1 + it.rem_euclid(86_400_000))),
    });
    let feeds = vec((cell(), number!(u32)).prop_map(|(cell, born)| Feed { cell, born }), 0..3);
    (rule, number!(u64), feeds, vec(number!(u16), 0..3), vec(number!(u32), 0..2), of(Just(5)), of(Just(9))).prop_map(
        |(rule, tightest, feeds, sensors, filter, since, held_for)| Measure {
            recipe: Arc::new(Recipe { rule, since, held_for, live_from: since.and(held_for) }),
            tightest,
            feeds: feeds.into(),
            sensors: sensors.into(),
            filter: filter.into(),
        },
    )
}

/// Configs that share some of `measures`, as one depot's do.
fn config(measures: Vec<Measure>) -> impl Strategy<Value = Option<Arc<DepotConfig>>> {
    let sensor = ("[ab]", number!(u32)).prop_map(|(name, added)| Sensor { name, added, ..Sensor::default() });
    let token = (0..2_u8).prop_map(|byte| Token::new([byte; 32], Role::View));
    let measures = prop::sample::subsequence(measures.clone(), 0..=measures.len());
    of((number!(u32), vec(sensor, 0..3), measures, vec(token, 0..3), vec(0..2_u64, 0..3)).prop_map(
        |(version, sensors, measures, tokens, revoked)| {
            Arc::new(DepotConfig::new(
                Arc::new(Layout {
                    version,
                    fleet: version / 2,
                    stale_after: (10_000 + i64::from(version % 4) * 60_000).try_into().unwrap(),
                    mappings: vec!["m".into(); version as usize % 3],
                    sensors: sensors.into(),
                    measures,
                    ..Layout::default()
                }),
                tokens,
                revoked.into(),
            ))
        },
    ))
}

pub fn to_depot() -> impl Strategy<Value = Vec<HubToDepot>> {
    vec(measure(), 0..6).prop_flat_map(|measures| {
        let heartbeat = (number!(i64), of(number!(i64)), number!(i64), any::<[bool; 2]>());
        let heartbeat = heartbeat
            .prop_map(|(clock, wall_offset, confirmed, [hold, no_root])| HubHeartbeat {
                clock: Mono::from_millis(clock),
                wall_offset: wall_offset.map(ClockOffset::from_millis),
                confirmed,
                hold,
                no_root,
                may_pay: no_root.then_some(Grant::Runs { before: confirmed }),
                may_fill: if hold { Filled::NONE } else { Filled { born: 7, from: confirmed } },
            })
            .boxed();
        let welcome = (cursor(), config(measures), heartbeat.clone()).prop_map(|(cursor, config, heartbeat)| {
            HubToDepot::Welcome(Box::new(Welcome { cursor, config, heartbeat, ..Welcome::default() }))
        });
        let lend = (number!(u32), vec((number!(u32), number!(u64)), 0..5))
            .prop_map(|(number, slices)| HubToDepot::Lend { number, slices });
        vec(prop_oneof![heartbeat.prop_map(HubToDepot::Heartbeat), welcome, lend], 1..12)
    })
}

pub fn to_hub() -> impl Strategy<Value = Vec<RootToHub>> {
    vec(measure(), 0..6).prop_flat_map(|measures| {
        let counts = (number!(u64), number!(u64));
        let heartbeat = (number!(i64), number!(i64), counts.clone(), counts, any::<[bool; 3]>()).prop_map(
            |(clock, wall, applied, (granted, leaders), [has_spare, is_busy, has_leader])| {
                RootToHub::Heartbeat(RootHeartbeat {
                    clock: Mono::from_millis(clock),
                    wall,
                    applied,
                    granted,
                    bulk: granted / 5,
                    spacing: if is_busy { Spacing::TwoBeats } else { Spacing::OneBeat },
                    has_spare,
                    usage: Usage([6 * u8::from(is_busy); 30]),
                    today: wall / 2,
                    has_leader,
                    leaders,
                    budget_clock: has_leader.then(|| Mono::from_millis(wall / 3)),
                    repaid: granted / 3,
                    version: has_spare.then_some(leaders ^ granted),
                })
            },
        );
        let grants = (number!(u64), vec((cell(), number!(u64)), 0..5), any::<bool>())
            .prop_map(|(number, grants, urgent)| RootToHub::Grants { number, grants, urgent });
        let member = (number!(u32), number!(u64), of(config(measures.clone()))).prop_map(|(depot, digest, whole)| {
            let layout = whole.map_or(LayoutChange::Amended(Default::default()), LayoutChange::Replaced);
            MemberRevision { depot, digest, layout, ..MemberRevision::default() }
        });
        let revise = (vec(number!(u32), 0..2), vec(member, 0..4))
            .prop_map(|(deleted, members)| RootToHub::Revise(Revision { deleted, members, ..Revision::default() }));
        let place = (number!(u32), cursor(), config(measures)).prop_map(|(depot, cursor, config)| Place {
            depot,
            cursor,
            config,
            ..Place::default()
        });
        let places = vec(("d[0-9]{0,40}", of(place)), 0..4).prop_map(RootToHub::Places);
        vec(
            prop_oneof![heartbeat, grants, places, revise, sync().prop_map(|sync| RootToHub::Sync(Box::new(sync)))],
            1..12,
        )
    })
}

/// Few keys and few values, so that one sync has much in common with the next.
pub fn sync() -> impl Strategy<Value = Sync> {
    /// Only a peer's bytes can give an interval any age and slope.
    fn intervals<I: Id + Serialize + DeserializeOwned>(id: fn(u32) -> I) -> impl Strategy<Value = Intervals<I>> {
        let key = (0..4_u32, prop::option::weighted(0.2, number!(i64)));
        let span = prop_oneof![3 => (0..2_i128).prop_map(Span::exact), 1 => span()];
        let motion = prop_oneof![Just((0, 0, 0)), (number!(u32), number!(i64), number!(i32))];
        btree_map(key.prop_map(move |(no, window)| Key { id: id(no), window }), (span, motion), 0..6)
            .prop_map(|intervals| postcard::from_bytes(&postcard::to_stdvec(&intervals).unwrap()).unwrap())
    }
    let member =
        (0..3_u32, cursor(), intervals(|no| no), any::<bool>(), (0..2_u64, btree_map(0..3_u16, silence(), 0..3)));
    let member = member.prop_map(|(depot, cursor, per_depot, evicted, (config, silent))| {
        let reported = ReportedState { cursor, per_depot, silent: Silent(silent) };
        (depot, Membership { reported, config, evicted })
    });
    let grants = vec((0..3_u32, 0..2_u64).prop_map(|(group, grant)| (Cell { query: 0, group }, grant)), 0..4);
    (number!(u64), vec(member, 0..4), intervals(|group| Cell { query: 1, group }), grants).prop_map(
        |(generation, members, intervals, grants)| {
            let (members, grants) = (members.into_iter().collect(), grants.into_iter().collect());
            Sync { generation, members, intervals, grants, ..Sync::default() }
        },
    )
}

/// A report about the same few depots and keys as [`sync`], so that it is coded against what that left.
pub fn report_after_sync() -> impl Strategy<Value = HubReport> {
    let measure = || (0..4_u32).boxed();
    let cell = || (0..4_u32).prop_map(|group| Cell { query: 1, group }).boxed();
    let member = (0..3_u32, cursor(), number!(u16), changes(measure()), silences(), events()).prop_map(
        |(depot, cursor, age, per_depot, silent, excursions)| MemberReport {
            lost: Vec::from_iter(cursor.hole),
            boot_ends: Vec::from_iter(cursor.hole.and(cursor.mark)),
            depot,
            cursor,
            age,
            per_depot,
            excursions,
            silent,
        },
    );
    (number!(u32), vec(member, 0..4), changes(cell()), spans(cell())).prop_map(|(beats, members, changes, entries)| {
        HubReport { beats, members, changes, entries, ..HubReport::default() }
    })
}
