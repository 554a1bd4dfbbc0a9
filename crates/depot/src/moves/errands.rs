//! Takes pending readings to the other depots that can settle them.
//!
//! A reading from before its sensor came here goes round the depots that may have counted it, and counts here if none has. One whose
//! sensor has left goes to the depot that has that now. Readings with one route travel together, one parcel at a time. None of this is
//! saved, since a reading stays pending until it is settled.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat_n;
use std::ops::RangeInclusive;

use tiertrack_protocol::Now;
use tiertrack_protocol::pending::Wait;
use tiertrack_protocol::rejections::Reason;
use tiertrack_protocol::relay::{Body, Outcome, Parcel, Point, Relayed};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{RELAY_RETRY, RELAY_TIMEOUT};
use tiertrack_protocol::twins::{Earlier, Untimed};
use tiertrack_query::{DepotId, Doubt, Log, SensorNo, Time, Version};

use super::arrivals::{Depth, Past};
use crate::pending::{AT_ONCE, Kept, Position};
use crate::stamps::as_told;
use crate::{Depot, IntakeError, Origin};

/// The readings in a route's first parcel, and in each that follows a failure. So a depot that is away for a week costs little.
const FIRST_PARCEL: usize = 32;
/// Parcels that may be on their way at once.
const MOST_IN_FLIGHT: usize = 8;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Route {
    /// To each of these in turn, the likeliest first, about the stays that had ended by this version of the fleet.
    Check(Vec<DepotId>, Version),
    Pass(DepotId),
}

impl Route {
    fn stop(&self, stop: usize) -> Option<DepotId> {
        match self {
            Route::Check(depots, _) => depots.get(stop).copied(),
            Route::Pass(depot) => (stop == 0).then_some(*depot),
        }
    }
}

#[derive(Default)]
pub struct Errands(BTreeMap<Route, Errand>);

#[derive(Default)]
struct Errand {
    in_flight: Option<InFlight>,
    /// When that is given up, or else the next may go.
    due_at: Mono,
    /// How long it last waited after a parcel that settled nothing.
    rest: Duration,
    /// Whether the last parcel got to the end of the route.
    is_open: bool,
    next: Position,
    depth: Depth,
}

struct InFlight {
    id: u64,
    stop: usize,
    /// A reply holds only under the fleet that the route was made from. Under a later one there may be more depots to ask, or two
    /// depots may have passed a reading to each other.
    fleet: Version,
    kept: Vec<Kept>,
    /// They are the last of their route's.
    is_backwards: bool,
    has_settled_any: bool,
    /// Those that an earlier stop could not answer for. They go on only since an operator has accepted them.
    unknown: BTreeSet<Kept>,
    /// By name, what it tells of earlier messages, in the parcel's order.
    earlier: Vec<(String, Earlier)>,
    /// As it went to this stop, and what the hubs that lacked some of that depot's log have made of each reading.
    parcel: Parcel,
    found: Vec<Outcome>,
}

impl InFlight {
    /// One hub may hold one part of a log, and the next another. So each is given the whole parcel, and what any has found stands.
    fn add_found(&mut self, runs: &[(Outcome, u16)]) {
        let outcomes = runs.iter().flat_map(|&(outcome, count)| repeat_n(outcome, count.into()));
        let mut before = std::mem::take(&mut self.found).into_iter();
        let best = |outcome| match (before.next(), outcome) {
            (None | Some(Outcome::NotAt(_) | Outcome::Unknown), _) => outcome,
            (Some(found), Outcome::NotAt(_) | Outcome::Unknown) => found,
            _ => outcome,
        };
        self.found = outcomes.take(self.kept.len()).map(best).collect();
    }
}

impl Errands {
    /// Ends every rest.
    pub fn hurry(&mut self) {
        for errand in self.0.values_mut().filter(|it| it.in_flight.is_none()) {
            (errand.due_at, errand.rest) = (Mono::ZERO, Duration::ZERO);
        }
    }
}

impl Errand {
    fn end(&mut self, mono: Mono, is_open: bool, has_settled_any: bool) {
        self.rest = if has_settled_any { Duration::ZERO } else { (2 * self.rest).clamp(RELAY_RETRY.0, RELAY_RETRY.1) };
        (self.in_flight, self.is_open, self.due_at) = (None, is_open || has_settled_any, mono + self.rest);
    }
}

impl<L: Log> Depot<L> {
    pub(crate) fn run_errands(&mut self, now: Now) {
        if !self.session.as_ref().is_some_and(|session| session.has_reported) {
            return;
        }
        let routes = self.routes(now);
        self.errands.0.retain(|route, _| routes.contains_key(route));
        for errand in self.errands.0.values_mut().filter(|it| it.in_flight.is_some() && it.due_at <= now.mono) {
            (errand.in_flight, errand.is_open) = (None, false);
        }
        let room = MOST_IN_FLIGHT.saturating_sub(self.errands.0.values().filter(|it| it.in_flight.is_some()).count());
        let due_at = |route: &Route| self.errands.0.get(route).map(|it| it.due_at);
        let mut due = Vec::from_iter(routes.into_iter().filter(|it| due_at(&it.0) <= Some(now.mono)));
        due.sort_by_key(|it| due_at(&it.0));
        for (route, ranges) in due.into_iter().take(room) {
            // A value stands until the next reading that counts. So what lies before one is filled in from there, and leaves no false gap.
            // A depot that they are passed on to is likely to have one.
            let is_backwards = matches!(route, Route::Pass(_))
                || ranges.iter().any(|(no, times)| self.last_time_of(self.name_of(*no)) > Some(*times.end()));
            let errand = self.errands.0.entry(route.clone()).or_default();
            let most = if errand.is_open { Parcel::MOST_READINGS } else { FIRST_PARCEL };
            let kept = match is_backwards {
                true => self.pending.take_turn_backwards(&ranges, &mut errand.next, most.min(AT_ONCE)),
                false => self.pending.take_turn(&ranges, &mut errand.next, most),
            };
            let (fleet, depth) = (self.numbering.layout.fleet, errand.depth);
            let pasts = match self.pasts_of(&route, &kept, depth) {
                Ok(pasts) => pasts,
                Err(error) => {
                    if let IntakeError::Log(error) = &error {
                        self.note_failure(error, "cannot read what a moved sensor has sent");
                    }
                    continue;
                }
            };
            self.dispatch(
                now.mono,
                route,
                InFlight {
                    id: 0,
                    stop: 0,
                    fleet,
                    kept,
                    is_backwards,
                    has_settled_any: false,
                    unknown: BTreeSet::new(),
                    earlier: Vec::new(),
                    parcel: Parcel::default(),
                    found: Vec::new(),
                },
                &pasts,
            );
        }
    }

    fn routes(&self, now: Now) -> BTreeMap<Route, Vec<(SensorNo, RangeInclusive<Time>)>> {
        let mut routes = BTreeMap::<_, Vec<_>>::new();
        for (no, wait, times) in self.all_waits(now).filter(|it| it.1 != Wait::Clock) {
            let (layout, ended) = (&self.numbering.layout, self.stay_that_checks(no, &times));
            let ended = ended.filter(|_| wait == Wait::MovedHere);
            let Some(stay) = ended.map(|it| it.1).or_else(|| self.latest_stay(self.name_of(no))) else { continue };
            let fleet = ended.map_or(layout.fleet, |it| layout.sensors[usize::from(it.0)].added);
            // The next depot takes them on trust, so they must have been dated by more than this machine's clock.
            if let Some(left) = stay.left.as_ref().filter(|_| ended.is_none() && self.clock.alone_since().is_none()) {
                routes.entry(Route::Pass(left.now_at.0)).or_default().push((no, times));
            } else if wait == Wait::MovedHere {
                // A depot has counted nothing that is dated after the sensor last left it, though a repeat may be.
                let reach = self.pending.reach_across_moves(no, self.came_at(no));
                let mut earlier = Vec::from_iter(
                    stay.earlier.iter().map(|(&depot, &moved_at)| (moved_at.saturating_add(reach), depot)),
                );
                earlier.sort_unstable();
                let mut from = *times.start();
                for (first, &(moved_at, _)) in earlier.iter().enumerate() {
                    let part = from..=moved_at.min(*times.end());
                    from = from.max(moved_at.saturating_add(1));
                    if self.pending.within(no, part.clone()).next().is_some() {
                        let depots = earlier[first..].iter().map(|it| it.1).collect();
                        routes.entry(Route::Check(depots, fleet)).or_default().push((no, part));
                    }
                }
            }
        }
        routes
    }

    /// By name, for those whose readings came from its broker without times.
    fn pasts_of(&mut self, route: &Route, kept: &[Kept], depth: Depth) -> Result<BTreeMap<String, Past>, IntakeError> {
        let (mut by_name, mut pasts) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        kept.iter().for_each(|it| by_name.entry(self.name_of(it.sensor).to_owned()).or_default().push(*it));
        for (name, own) in by_name {
            let Some(past) = self.past_of(route.stop(0).unwrap_or(0), &own, depth)? else { continue };
            // A message that may have counted at a depot which is not asked must take no twin at one that is.
            let earlier = self.latest_stay(&name).into_iter().flat_map(|it| &it.earlier);
            let unasked = earlier.filter(|it| matches!(route, Route::Check(depots, _) if !depots.contains(it.0)));
            pasts.insert(name, past.without_queue_at(unasked.map(|it| *it.1).max().unwrap_or(Time::MIN)));
        }
        Ok(pasts)
    }

    /// Notes in `flight` what it tells of earlier messages. That comes from `pasts`, or else from its last stop.
    fn pack(&self, peer: DepotId, flight: &mut InFlight, pasts: &BTreeMap<String, Past>) -> Parcel {
        let readings = flight.kept.iter().map(|it| (self.name_of(it.sensor), Point { time: it.time, value: it.value }));
        let stamps = flight.kept.iter().map(|it| Some(as_told(self.pending.stamp_of(it)?, it.value)));
        let mut parcel = Parcel::pack(&Vec::from_iter(readings)).with_stamps(peer, stamps);
        if pasts.is_empty() && flight.earlier.is_empty() {
            return parcel;
        }
        let mut told = BTreeMap::from_iter(std::mem::take(&mut flight.earlier));
        for own in flight.kept.chunk_by(|a, b| self.name_of(a.sensor) == self.name_of(b.sensor)) {
            let untimed = |it: &Kept| (it.time, self.pending.stamp_of(it).and_then(|it| Untimed::of(&it, peer)));
            let name = self.name_of(own[0].sensor);
            let earlier = pasts.get(name).map(|it| it.before(&Vec::from_iter(own.iter().map(untimed))));
            flight.earlier.push((name.to_owned(), earlier.or_else(|| told.remove(name)).unwrap_or(Earlier::NOTHING)));
        }
        parcel.earlier = flight.earlier.iter().map(|it| it.1.clone()).collect();
        parcel
    }

    fn dispatch(&mut self, mono: Mono, route: Route, mut flight: InFlight, pasts: &BTreeMap<String, Past>) {
        let Some(peer) = route.stop(flight.stop) else { return };
        let most = if flight.kept.len() > FIRST_PARCEL { Parcel::MOST_BYTES } else { Parcel::SMALL_BYTES };
        let parcel = loop {
            let parcel = self.pack(peer, &mut flight, pasts);
            // Messages that are counted at one stop are counted together at the next.
            let is_whole = flight.stop > 0 && !flight.earlier.is_empty() && parcel.size() <= Parcel::MOST_BYTES;
            if parcel.size() <= most || flight.kept.len() == 1 || is_whole {
                break parcel;
            }
            let (had, keeps) = (flight.kept.len(), (flight.kept.len() * most / parcel.size() * 7 / 8).max(1));
            let first_left = flight.kept[if flight.is_backwards { had - keeps - 1 } else { keeps }];
            flight.kept.drain(if flight.is_backwards { 0..had - keeps } else { keeps..had });
            self.errands.0.entry(route.clone()).or_default().next = (first_left.sensor, first_left.time);
        };
        self.send_parcel(mono, route, peer, InFlight { parcel, found: Vec::new(), ..flight });
    }

    fn send_parcel(&mut self, mono: Mono, route: Route, peer: DepotId, mut flight: InFlight) {
        let parcel = flight.parcel.clone();
        let body = if let Route::Check(_, fleet) = route { Body::Check(fleet, parcel) } else { Body::Pass(parcel) };
        flight.id = self.next_relay_id();
        self.send_relayed(mono, Relayed { peer, id: flight.id, body });
        let errand = self.errands.0.entry(route).or_default();
        (errand.in_flight, errand.due_at) = (Some(flight), mono + RELAY_TIMEOUT);
    }

    pub(super) fn hear_reply(
        &mut self,
        now: Now,
        (peer, id): (DepotId, u64),
        runs: &[(Outcome, u16)],
    ) -> Result<(), IntakeError> {
        let awaited = self.errands.0.iter_mut().find_map(|(route, errand)| {
            let flight = errand.in_flight.take_if(|it| it.id == id && route.stop(it.stop) == Some(peer))?;
            Some((route.clone(), flight))
        });
        let Some((route, mut flight)) = awaited else { return Ok(()) };
        let runs = if flight.fleet == self.numbering.layout.fleet { runs } else { &[] };
        flight.add_found(runs);
        let lacking = flight.found.iter().find_map(|it| if let Outcome::NotAt(hub) = it { Some(*hub) } else { None });
        if let Some(hub) = lacking.filter(|_| flight.parcel.asked.len() < Parcel::MOST_ASKED) {
            flight.parcel.asked.push(hub);
            self.send_parcel(now.mono, route, peer, flight);
            return Ok(());
        }
        let told = flight.earlier.iter().map(|it| it.1.runs.len()).sum();
        if let (Route::Check(..), Some(first)) = (&route, runs.len().checked_sub(told)) {
            let mut counts = runs[first..].iter().map(|it| it.1);
            flight.earlier.iter_mut().for_each(|it| it.1.note_counted(&mut counts));
        }
        let with = |wanted: Outcome| {
            Vec::from_iter(flight.kept.iter().zip(&flight.found).filter(|it| *it.1 == wanted).map(|it| *it.0))
        };
        let conflict =
            (Reason::Conflict, "another value has counted for this time, at a depot that this sensor has come from");
        self.mark_pending(now, &[with(Outcome::Taken), with(Outcome::Alike)].concat())?;
        let is_deepened = !with(Outcome::TellMore).is_empty()
            && std::mem::replace(&mut self.errands.0.entry(route.clone()).or_default().depth, Depth::All) != Depth::All;
        // This comes first, since one that the other depot seems to have may move on with the rest.
        let shifted = if let Route::Check(..) = route { self.shift_changes(now, &with(Outcome::Conflict))? } else { 0 };
        let mut settled = usize::from(is_deepened) + shifted + self.resolve(now, &with(Outcome::Taken))?;
        let (mut absent, mut unknown) = (with(Outcome::Absent), flight.unknown.clone());
        if matches!(route, Route::Check(..)) {
            settled += self.keep_as_twins(now, &with(Outcome::Alike))?;
            settled += self.date_anew(now, &with(Outcome::Conflict))?;
            let rivals = Vec::from_iter(with(Outcome::Conflict).into_iter().filter(|it| self.pending.has(it)));
            settled += self.reject_pending(now, conflict, &rivals)?;
            let accepted = Vec::from_iter(with(Outcome::Unknown).into_iter().filter(|it| self.is_being_accepted(it)));
            unknown.extend(&accepted);
            absent.extend(accepted);
            absent.retain(|it| self.pending.has(it));
            absent.sort_unstable();
        }
        if matches!(route, Route::Check(..)) && !absent.is_empty() {
            if route.stop(flight.stop + 1).is_some() {
                let has_settled_any = flight.has_settled_any || settled > 0;
                self.dispatch(
                    now.mono,
                    route,
                    InFlight { stop: flight.stop + 1, kept: absent, has_settled_any, unknown, ..flight },
                    &BTreeMap::new(),
                );
                return Ok(());
            }
            let (accepted, mut absent): (Vec<_>, Vec<_>) =
                absent.into_iter().partition(|it| self.is_being_accepted(it));
            absent.retain(|it| !unknown.contains(it));
            self.accept_checked(now, &accepted, &unknown)?;
            settled += accepted.len() + self.judge_again(now, &absent, Origin::Cleared(Doubt::Move))?;
        }
        let errand = self.errands.0.entry(route).or_default();
        if self.open_order.is_some() {
            errand.rest = Duration::ZERO;
        }
        errand.end(now.mono, !runs.is_empty(), flight.has_settled_any || settled > 0);
        self.look_at_pending(now.mono);
        Ok(())
    }
}
