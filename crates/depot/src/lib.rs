//! The depot: logs readings, evaluates its layout over the log, and reports what drifts.
//!
//! It promises nothing that is not on disk. It keeps no record of what it has sent, either: each welcome names a cursor,
//! and the depot recomputes its state there from the log. That is why replay cannot overlap what was already counted.

mod archive;
mod counted;
mod counting_history;
mod drill_down;
mod elsewhere;
mod full_disk;
mod hearing;
mod incarnations;
mod intake;
mod last_times;
mod log_order;
mod look_back;
mod numbering;
mod pace;
mod parents;
mod recall;
mod reclaiming;
mod recount;
mod rejected;
mod rejection_log;
mod resent;
mod reset;
mod retirement;
mod revival;
mod session;
mod settled;
mod settlement;
mod silence;
mod snapshots;
mod spread;
mod supply;
mod suspicion;
mod tallying;
mod trimming;
mod upload;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Facts, Floor, Layout, Log, Mark, Millis, Time, Tip, Version, is_gone};

use self::archive::Archiver;
use self::counted::Counted;
use self::counting_history::CountingHistory;
use self::full_disk::Unsaved;
use self::incarnations::{Incarnations, SavedIncarnations};
pub use self::intake::{EARLY, Incoming, IntakeError, Malformed, READ_ELSEWHERE, Receipt};
use self::last_times::LastTimes;
pub use self::log_order::{LogOrder, Pass};
use self::look_back::LookingBack;
pub use self::look_back::Pace;
use self::numbering::Numbering;
use self::parents::Parents;
use self::recall::Recall;
use self::recount::Recount;
use self::rejected::Unnoted;
use self::rejection_log::RejectionLog;
use self::session::Session;
use self::settled::Settled;
use self::settlement::Search;
pub use self::settlement::Settlement;
use self::snapshots::Snapshots;
pub use self::snapshots::totals_to_bytes;
use self::supply::Supplier;
pub use self::supply::extract;
use self::suspicion::Suspicion;
use self::tallying::Tallying;
use self::trimming::Ageing;
use tiertrack_protocol::calendar::Calendar;
use tiertrack_protocol::clock::{LogClock, PeerClock};
use tiertrack_protocol::io::Outbox;
use tiertrack_protocol::message::{DepotToHub, Home, HubHeartbeat, HubToDepot, Need, ProcessId, Welcome};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{
    CLOCK_WAIT, FIRST_START_WAIT, LONGEST_LEAP, MAY_BE_STALE, OWNER_HOLD, OWNER_HOLD_AGAINST_COPY,
    OWNER_HOLD_WHEN_SHORT, REDIAL_EVERY, RESET_WAIT, RESTART_WAIT, ROOT_TIME_WAIT, SEAL_LEASE, SENSOR_QUIET,
};
use tiertrack_protocol::{Conn, Cursor, DepotConfig, Effects, Event, Horizon, Now, Route, validate};

const NOTE_VERSION: u8 = 8;

#[derive(Clone, Debug)]
pub struct Config {
    /// Home first, then the fallbacks in order. Not empty.
    pub hubs: Vec<Route>,
    /// Random, and new at every start.
    pub boot: u64,
    /// How long readings are kept, once the root has confirmed them.
    pub retention: Millis,
    /// The longest `for` that any query may ever have. That much of each sensor's readings outlasts `retention`.
    pub longest_for: Millis,
    pub look_back: Pace,
}

/// What a depot remembers from the root, so that it can log while cut off.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedConfig {
    config: Arc<DepotConfig>,
    floor: Floor,
    restore_id: u64,
    /// Release 0.2.0 had this for `incarnations`: the log's sensors in order, or none if they were just the config's.
    names: Vec<String>,
    /// What release 0.3.0 kept here of changes of the fleet, until the log has it.
    inherited: Option<Facts>,
    history: CountingHistory,
    calendar: Calendar,
    incarnations: Arc<SavedIncarnations>,
    /// The hubs that it was started with may all have been retired since.
    homes: Vec<Home>,
}

impl SavedConfig {
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(&(NOTE_VERSION, self)).expect("a note can be serialised")
    }

    /// Finishes a note that has been converted from another release's.
    pub fn converted(mut self) -> SavedConfig {
        // A digest depends on the format, so one that another release worked out names nothing.
        let DepotConfig { layout, tokens, revoked, .. } = (*self.config).clone();
        self.config = DepotConfig::new(layout, tokens, revoked).into();
        // A note that has no numbering is refused when the depot starts.
        if let (Ok(numbering), Some(facts)) = (self.numbering(&Tip::default()), &mut self.inherited) {
            (facts.roots, facts.periods) =
                (numbering.incarnations.restore_id, hearing::changed_periods(facts, &numbering.layout));
            facts.heard.iter_mut().for_each(|it| it.1.sensors = numbering.layout.sensors.len() as u32);
        }
        self
    }

    fn numbering(&self, tip: &Tip) -> io::Result<Numbering> {
        let incarnations = match self.incarnations.is_empty() {
            true => Incarnations::by_position(&self.names, &self.config.layout, self.restore_id)
                .map(|it| it.with_older_ends(&self.config.layout, &self.inherited.clone().unwrap_or_default(), tip)),
            false => self.incarnations.load(&self.config.layout),
        };
        Numbering::new(&self.config.layout, incarnations)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// The hub that it is reporting to.
    pub hub: Option<String>,
    pub log_time: Time,
    /// How far the root is known to cover it, since this start.
    pub confirmed: Option<Time>,
    /// No existing answer needs the readings logged by this time, even after a restart.
    pub totals_saved_to: Option<Time>,
    /// Why its last attempt to report failed, if none has succeeded since.
    pub fault: Option<String>,
    /// Its disk is full, though it may still report.
    pub has_no_room: bool,
}

pub struct Depot<L> {
    log: L,
    boot: u64,
    retention: Millis,
    longest_for: Millis,
    /// `None` until the root has been reached.
    note: Option<SavedConfig>,
    numbering: Arc<Numbering>,
    /// It is saved with the note, before any report that rests on it.
    history: CountingHistory,
    clock: LogClock,
    /// Nothing more may be logged at or before this.
    sealed: Time,
    /// What `sealed` was before it was raised with no write, and what it was raised to. The next write makes that last.
    unwritten_seal: Option<(Time, Time)>,
    /// The last log time of earlier boots, or of readings that were logged again.
    inherited: Time,
    /// The log's mark at this start, if it had readings.
    first_mark: Option<Mark>,
    /// While a loss of this disk is being settled: readings up to this time may turn out to be covered already.
    doubted: Option<Time>,
    /// The root has refused this process as a copy, and has not admitted it since.
    is_copy: bool,
    /// When it was last refused, and by which hubs.
    refused_at: Mono,
    refused_by: BTreeSet<String>,
    /// The restore id of the roots that last refused it, and whether they thought that it may be the original.
    refused_under: Option<(u64, bool)>,
    /// The restore id of roots that have just declined its offer of sensors.
    declined_by: Option<u64>,
    /// Its driver keeps mappings that new roots lack, until a fleet is applied.
    keeps_mappings: bool,
    /// The restore id of roots that have heard from this process that there were others before them.
    told_of_former_roots: Option<u64>,
    /// Its config has the digest that a hub named, but other labels or none.
    lacks_labels: bool,
    confirmed: Time,
    /// The root's wall time, when last heard.
    root_time: Time,
    ageing: Ageing,
    /// A write has failed for want of room, since the log was last trimmed.
    is_full: bool,
    /// There was none for the last seal, and nothing has been logged since.
    has_no_room: bool,
    /// What of the note the disk had no room for. Nothing is logged until it has been saved.
    unsaved: Unsaved,
    /// The log is known to owe no record of the note's config.
    has_logged_heard: bool,
    /// Until the log has heard of restored roots, the last version of the fleet that means the same to them.
    shared_fleet: Option<Version>,
    supplier: Supplier,
    archiver: Archiver,
    last_times: LastTimes,
    tallying: Tallying,
    started_at: Mono,
    /// It reports nothing before this.
    waits_until: Mono,
    /// Once a root has welcomed it without the time, how long it holds out for that.
    awaits_time_until: Option<Mono>,
    suspicion: Suspicion,
    recall: Recall,
    parents: Parents,
    session: Option<Session>,
    snapshots: Snapshots,
    looking_back: LookingBack,
    rejections: RejectionLog,
    unnoted: Unnoted,
    /// A cursor from which it cannot report, because that would need readings that are gone.
    dead_end: Option<Cursor>,
    fault: Option<String>,
    out: Outbox,
}

impl<L: Log> Depot<L> {
    pub fn new(config: Config, log: L, now: Now) -> io::Result<Depot<L>> {
        // A note without a log is what is left of a lost disk.
        let note = log.note().filter(|_| log.last_time().is_some()).map(read_note).transpose()?;
        let numbering = note.as_ref().map(|note| note.numbering(log.tip())).transpose()?.unwrap_or_default();
        let fleet_changed_at =
            note.as_ref().and_then(|note| note.inherited.as_ref()?.heard.last()).map_or(-1, |last| last.0 - 1);
        let settled_to = note.as_ref().and_then(|note| note.history.settlement(note.floor)).map_or(-1, Settlement::end);
        // The next batch ends an open cut, so a slow clock must not date that before the readings that were lost.
        let lost_to = log.open_cut_reaches().unwrap_or(-1);
        let clock = LogClock::new(now, log.last_time().map(|last| last.max(lost_to)));
        let fall_back_at = now.mono + if note.is_some() { RESTART_WAIT } else { FIRST_START_WAIT };
        let mut parents = Parents::new(config.boot as ProcessId, config.hubs, fall_back_at);
        note.iter().for_each(|note| parents.recall_homes(&note.homes));
        let mut depot = Depot {
            boot: config.boot,
            retention: config.retention,
            longest_for: config.longest_for,
            numbering: numbering.into(),
            history: note.as_ref().map(|note| note.history.clone()).unwrap_or_default(),
            clock,
            sealed: log
                .last_time()
                .map_or(-1, |last| (last + SEAL_LEASE).max(lost_to))
                .max(fleet_changed_at)
                .max(settled_to),
            unwritten_seal: None,
            inherited: log.last_time().unwrap_or(-1).max(settled_to),
            first_mark: Some(log.tip().mark).filter(|mark| mark.count > 0),
            doubted: None,
            is_copy: false,
            refused_at: Mono::ZERO,
            refused_by: BTreeSet::new(),
            refused_under: None,
            declined_by: None,
            keeps_mappings: false,
            told_of_former_roots: None,
            lacks_labels: false,
            confirmed: -1,
            root_time: -1,
            ageing: Ageing::new(now.mono, note.as_ref().map(|it| it.calendar).unwrap_or_default(), log.last_time()),
            is_full: false,
            has_no_room: false,
            unsaved: Unsaved::Nothing,
            has_logged_heard: false,
            shared_fleet: None,
            supplier: Supplier::default(),
            archiver: Archiver::default(),
            last_times: LastTimes::default(),
            tallying: Tallying::default(),
            started_at: now.mono,
            waits_until: now.mono,
            awaits_time_until: None,
            suspicion: Suspicion::new(now, log.last_time()),
            recall: Recall::default(),
            parents,
            session: None,
            snapshots: Snapshots::load(&log),
            looking_back: LookingBack::new(config.look_back),
            rejections: RejectionLog::default(),
            unnoted: Unnoted::default(),
            dead_end: None,
            fault: None,
            out: Outbox::default(),
            note,
            log,
        };
        depot.numbering = depot.with_periods(depot.numbering.clone());
        Ok(depot)
    }

    /// How long to wait after a start before taking readings, so that their log times are true. At most 2.5 s.
    pub fn warm_up(&self, now: Now) -> Duration {
        if self.clock.is_tentative() {
            CLOCK_WAIT
        } else {
            Duration::between(self.clock.at(now), self.sealed).clamp(Duration::ZERO, SEAL_LEASE)
        }
    }

    /// Whether it has a config. An empty depot has none until it has reached the root.
    pub fn is_admitted(&self) -> bool {
        self.note.is_some()
    }

    /// Whether another process is reporting under this depot's name. Readings would never count, so none are taken.
    pub fn is_copy(&self) -> bool {
        self.is_copy
    }

    pub fn config(&self) -> Option<&Arc<DepotConfig>> {
        self.note.as_ref().map(|note| &note.config)
    }

    /// What it tells hubs that it has. A hub sends its config only if that differs.
    fn digest(&self) -> Option<tiertrack_protocol::Digest> {
        self.config().map(|config| config.digest ^ u64::from(self.lacks_labels))
    }

    /// The config's layout, with sensors numbered as they are in the log.
    pub fn layout(&self) -> Option<&Arc<Layout>> {
        self.is_admitted().then_some(&self.numbering.layout)
    }

    /// Of the roots that its config is from.
    pub fn restore_id(&self) -> u64 {
        self.numbering.incarnations.restore_id
    }

    pub fn log(&self) -> &L {
        &self.log
    }

    /// For upkeep that leaves what the log holds as it is, and for injecting faults.
    pub fn log_mut(&mut self) -> &mut L {
        &mut self.log
    }

    pub fn status(&self, now: Now) -> Status {
        Status {
            hub: self.parents.active_hub().map(str::to_owned),
            log_time: self.clock.at(now),
            confirmed: (self.confirmed >= 0).then_some(self.confirmed),
            totals_saved_to: self.snapshots.saved_to(),
            fault: self.fault.clone(),
            has_no_room: self.has_no_room || self.unsaved != Unsaved::Nothing,
        }
    }

    pub fn step(&mut self, now: Now, event: Event) -> Effects {
        let outcome = self.handle(now, event).and_then(|()| self.look_back_if_due(now.mono));
        if let Err(error) = outcome.and_then(|()| self.report_if_due(now)) {
            // The next welcome starts again from what is on disk.
            self.note_failure(&error, "cannot report");
            self.fault = Some(error.to_string());
            self.parents.give_up(now.mono + 2 * REDIAL_EVERY, &mut self.out);
        }
        self.upload_if_due(now.mono);
        self.answer_inquiry(now.mono);
        let supply_at = self.supply_if_due(now.mono);
        let archive_at = self.archive_if_due(now.mono);
        if let Err(error) = self.snapshots.save_if_due(&mut self.log, self.confirmed) {
            tracing::warn!(%error, "cannot save the totals of open windows");
        }
        if let Err(error) = self.log_rejected_if_due(now) {
            tracing::warn!(%error, "cannot note rejected readings in the log");
        }
        self.trim_if_due(now);
        let config = self.digest();
        let dial_at = self.parents.tend(now.mono, config, &mut self.out);
        self.session.take_if(|session| Some(session.conn) != self.parents.active());
        let work_at = |session: &Session| session.drill_down.is_busy().then_some(now.mono).or(session.due_at(now.mono));
        let report_at = self.session.as_ref().and_then(|session| {
            let own = work_at(session).filter(|_| !self.looking_back.holds_report(session)).or(session.piece_due_at());
            own.into_iter().chain(self.looking_back.due_at(session)).min()
        });
        self.out.finish(
            dial_at
                .min(supply_at)
                .min(archive_at)
                .min(report_at.unwrap_or(Mono::NEVER))
                .max(now.mono + Duration::from_millis(1)),
        )
    }

    fn handle(&mut self, now: Now, event: Event) -> io::Result<()> {
        let config = self.digest();
        match event {
            Event::Tick => {}
            Event::Accepted(conn, _) => self.out.close(conn),
            Event::Connected(conn) => self.parents.connected(now.mono, conn, config, &mut self.out),
            Event::Reached(conn) => self.parents.reached(now.mono, conn, &mut self.out),
            Event::Closed(conn) => self.parents.closed(conn),
            Event::Received(conn, bytes) => {
                for message in self.parents.receive(now.mono, conn, bytes, &mut self.out) {
                    if let Err(why) = validate::from_hub_to_depot(&message, Horizon(now.wall.to_time())) {
                        tracing::error!(why, "closing the link to a hub");
                        self.parents.hang_up(now.mono, conn, &mut self.out);
                    }
                    // What came after a message that closed the link is not heard.
                    if self.parents.has(conn) {
                        self.hear(now, conn, message)?;
                    }
                }
            }
        }
        self.session.take_if(|session| Some(session.conn) != self.parents.active());
        Ok(())
    }

    fn hear(&mut self, now: Now, conn: Conn, message: HubToDepot) -> io::Result<()> {
        match message {
            HubToDepot::Welcome(welcome) => {
                let doubted_since = self.parents.doubted_since(now.mono, conn);
                self.welcomed(now, conn, *welcome)?;
                doubted_since.into_iter().for_each(|since| self.parents.go_on_doubting(conn, since));
            }
            HubToDepot::Heartbeat(heartbeat) => {
                self.on_heartbeat(now, conn, heartbeat);
                if let Err(error) = self.lower_floor(conn, heartbeat) {
                    tracing::error!(%error, "cannot save the root's floor");
                }
            }
            HubToDepot::Lend { number, slices } => {
                if let Some(session) = self.session.as_mut().filter(|session| session.conn == conn) {
                    session.borrow(number, &slices);
                }
            }
            HubToDepot::Hurry => self.session.iter_mut().filter(|s| s.conn == conn).for_each(|s| s.hurry(now.mono)),
            HubToDepot::Ask { id, question } => self.session.iter_mut().for_each(|s| s.drill_down.ask(id, question)),
            // Restored roots may be in doubt only because they have forgotten what earlier ones had proved.
            HubToDepot::RefusedUnder(id, true) if self.refused_under.is_some_and(|it| it.0 != id && !it.1) => {}
            HubToDepot::RefusedUnder(restore_id, in_doubt) => self.refused_under = Some((restore_id, in_doubt)),
            // Word from one hub may be older than a welcome from another.
            HubToDepot::Copy if self.session.is_some() => {}
            HubToDepot::Copy => {
                tracing::error!(
                    "another process is reporting with this depot's key; switch off the one that is a copy"
                );
                (self.is_copy, self.refused_at) = (true, now.mono);
                self.refused_by.extend(self.parents.hub_at(conn).map(str::to_owned));
                self.parents.refused();
                self.parents.hang_up(now.mono, conn, &mut self.out);
            }
            HubToDepot::Retired => self.retire(now, conn)?,
            HubToDepot::Call if self.parents.active() == Some(conn) => {}
            HubToDepot::Call => {
                let config = self.digest();
                let can_come = self.session.as_ref().is_some_and(|session| !session.is_held_up);
                let need = self.parents.need(now.mono, config);
                let need = if need == Need::Standby && can_come { Need::Called(config) } else { need };
                self.parents.ping(now.mono, conn, need, &mut self.out);
            }
            HubToDepot::CheckLinks(home) => {
                self.parents.check_links(now.mono, conn, home.as_ref(), &mut self.out);
                if self.note.as_ref().is_some_and(|note| note.homes != self.parents.homes()) {
                    self.save_history()?;
                }
            }
            HubToDepot::Released if self.parents.active() == Some(conn) => self.seek_again(now.mono, conn),
            HubToDepot::Released => {}
            HubToDepot::Challenge(at) => self.parents.send(now.mono, conn, DepotToHub::Echo(at), &mut self.out),
            HubToDepot::Drain { cursor, restore_id, sensors, past } => {
                self.drain(conn, (*cursor, restore_id), &sensors, past.as_deref())?
            }
            HubToDepot::NextPiece => {
                self.session.iter_mut().filter(|s| s.conn == conn).for_each(|s| s.piece_taken(now.mono))
            }
            HubToDepot::Taken(to) => {
                self.session.iter_mut().filter(|s| s.conn == conn).for_each(|s| s.report_taken(to))
            }
            HubToDepot::TallyCut(to) if self.session.as_ref().is_some_and(|s| s.conn == conn) => self.tallying.cut(to),
            HubToDepot::TallyCut(_) => {}
            HubToDepot::Declined(id) if !id == self.restore_id() => self.told_of_former_roots = Some(!id),
            HubToDepot::Declined(restore_id) => self.declined_by = Some(restore_id),
            HubToDepot::Reported(reported) => self.hear_reported(conn, reported)?,
            HubToDepot::WantRecords(wanted) => self.supplier.ask(now.mono, conn, wanted),
            HubToDepot::NextChunk => self.archiver.chunk_taken(conn),
            HubToDepot::WantPiece { after, to } => self.hear_piece_wanted(conn, (after, to)),
            HubToDepot::Archived(archived) => self.hear_archived(now.mono, conn, archived),
        }
        Ok(())
    }

    fn seek_again(&mut self, mono: Mono, conn: Conn) {
        let need = Need::Seeking(self.digest());
        self.parents.ping(mono, conn, need, &mut self.out);
        self.session = None;
    }

    fn on_heartbeat(&mut self, now: Now, conn: Conn, heartbeat: HubHeartbeat) {
        self.parents.on_heartbeat(now.mono, conn, heartbeat);
        self.set_clock(now, conn, heartbeat);
        if let Some(session) = self.session.as_mut().filter(|session| session.conn == conn) {
            session.on_heartbeat(now.mono, heartbeat);
            self.confirmed = self.confirmed.max(heartbeat.confirmed.min(self.sealed));
            self.snapshots.forget_before(self.confirmed);
            if let Some(offset) = heartbeat.wall_offset {
                self.root_time = offset.at(session.hub_clock().at(now.mono));
                self.clock.steer(now, self.root_time);
            }
        } else if let Some(offset) = heartbeat.wall_offset.filter(|_| self.session.is_none() && !heartbeat.no_root) {
            // A wait for a welcome counts towards the time that the root must insist, or the two would add up.
            self.clock.steer(now, offset.at(heartbeat.clock));
        }
    }

    /// A heartbeat may have waited out a pause of this process, which earlier ones on its link then show.
    fn set_clock(&mut self, now: Now, conn: Conn, heartbeat: HubHeartbeat) {
        if let Some(offset) = heartbeat.wall_offset {
            let known = self.parents.clock(conn).map(|(clock, _)| clock.at(now.mono));
            self.clock.set(now, offset.at(known.map_or(heartbeat.clock, |known| known.max(heartbeat.clock))));
        }
    }

    /// A welcome can only raise the floor, since it may be from a hub that is out of date. But once the root has confirmed a
    /// report of this session, the session's floor is the root's. That undoes a false one.
    fn lower_floor(&mut self, conn: Conn, heartbeat: HubHeartbeat) -> io::Result<()> {
        let floor =
            self.session.as_ref().filter(|it| it.conn == conn).and_then(|it| it.confirmed_floor(heartbeat.confirmed));
        match floor.zip(self.note.as_ref()).filter(|(floor, note)| *floor != note.floor) {
            Some((floor, note)) => self.save_note(note.config.clone(), self.numbering.clone(), floor, note.restore_id),
            None => Ok(()),
        }
    }

    /// Restored roots no longer know which of two processes is the copy, so the copy leaves the place to the original.
    /// One hub's word is not enough for that, since a stolen one could keep any depot out for an hour. And one that
    /// has readings of its own may be the original, displaced.
    fn is_forgotten_copy(&self, now: Now, welcome: &Welcome) -> bool {
        self.log.tip().mark.boot != self.boot
            && self.refused_by.len() >= self.parents.hubs_known().min(2)
            && now.mono - self.refused_at < OWNER_HOLD_AGAINST_COPY
            && self.refused_under.is_none_or(|(restore_id, in_doubt)| restore_id != welcome.restore_id && !in_doubt)
            && self.note.as_ref().is_some_and(|note| note.restore_id != welcome.restore_id)
    }

    /// A welcome commits the depot to its clock. One without the root's time could not overrule a clock that has leapt,
    /// or a slow one that is to end a cut.
    fn awaits_root_time(&mut self, mono: Mono, welcome: &Welcome) -> bool {
        (self.clock.is_tentative() || self.log.has_open_cut())
            && welcome.heartbeat.wall_offset.is_none()
            && mono < *self.awaits_time_until.get_or_insert(mono + ROOT_TIME_WAIT)
    }

    fn welcomed(&mut self, now: Now, conn: Conn, welcome: Welcome) -> io::Result<()> {
        if self.parents.declines_as_crossed(now.mono, conn, &welcome, &mut self.out) {
            return Ok(());
        }
        self.parents.on_heartbeat(now.mono, conn, welcome.heartbeat);
        let Some((hub, is_timely)) = self.parents.clock(conn) else { return Ok(()) };
        let own = self.config().cloned();
        let sent = self.parents.config(conn, &welcome);
        let Some(config) = sent.or(own.clone().filter(|own| own.is_named_in(&welcome))) else {
            self.lacks_labels = own.is_some_and(|own| own.digest == welcome.digest);
            self.parents.ping(now.mono, conn, Need::Called(self.digest()), &mut self.out);
            return Ok(());
        };
        self.lacks_labels = false;
        // An open cut must end at the present, so a depot that cannot tell that comes again until the root can.
        let lacks_time = !self.clock.is_set() && welcome.heartbeat.wall_offset.is_none();
        if lacks_time && self.log.has_open_cut()
            || self.awaits_root_time(now.mono, &welcome)
            || self.suspects(now, conn, &welcome, &config)
        {
            self.parents.hang_up(now.mono, conn, &mut self.out);
            return Ok(());
        }
        if self.is_forgotten_copy(now, &welcome) {
            // It has been given the depot's place, and each request would keep that for it.
            self.parents.give_up(now.mono + OWNER_HOLD_WHEN_SHORT + OWNER_HOLD, &mut self.out);
            return Ok(());
        }
        // Any image that is newer than their backup fits restored roots' cursor, so no wait for a reset keeps a brief one out.
        if self.note.as_ref().is_some_and(|note| note.restore_id != welcome.restore_id) {
            self.waits_until = self.started_at + RESET_WAIT;
        }
        self.session = None;
        self.parents.welcomed(now.mono, conn, &welcome, &mut self.out);
        self.supplier.welcomed(conn);
        self.archiver.welcomed(conn, &welcome);
        let cursor = welcome.cursor;
        self.history.welcomed(cursor, welcome.restore_id);
        self.ask_other_hubs(now.mono, &welcome);
        self.find_partings(cursor)?;
        self.archiver.learn_of(&self.recall.archived(cursor), self.recall.had_read_by());
        (self.is_copy, self.refused_under) = (false, None);
        self.refused_by.clear();
        // Restored roots cover less than they had confirmed.
        self.confirmed = self.confirmed.min(cursor.time);
        // Restored roots may have given its fleet's version to another.
        let is_news = |own: &Layout| {
            own.fleet != config.layout.fleet || own.last_to_be_heard() < config.layout.last_to_be_heard()
        };
        if own.is_some_and(|own| is_news(&own.layout) || self.restore_id() != welcome.restore_id) {
            // The change is dated by this clock.
            self.set_clock(now, conn, welcome.heartbeat);
            self.seal_old_fleet(now, Some(cursor));
        } else if self.note.is_none() && self.ends_a_period_in_log(&config.layout, cursor) {
            self.set_clock(now, conn, welcome.heartbeat);
            self.seal_to_present(now);
        }
        let was_declined = self.declined_by.take() == Some(welcome.restore_id);
        if self.offers_sensors(now, conn, &welcome, &config, was_declined)? {
            return Ok(());
        }
        let mut numbering = self.renumber(now, &config.layout, welcome.restore_id, false)?;
        self.end_sensors_at(cursor, &mut numbering);
        let numbering = self.with_periods(numbering.into());
        if cursor.is_at_floor() {
            self.settle(&welcome, cursor.floor, &config, &numbering)?;
        }
        let mut resumed = loop {
            match self.resume(conn, hub, &welcome, numbering.clone()) {
                Err(error) if is_gone(&error) => break None,
                Err(error) if self.log.recover(&error)? => {}
                outcome => break outcome?,
            }
        };
        let intact = resumed.is_some();

        // What the root has covered, from this log or a lost one, must never be logged into or logged again.
        let start = if intact { cursor } else { cursor.after_loss() };
        self.sealed = self.sealed.max(start.time);
        let is_final = intact || welcome.frozen;
        self.doubted = (!is_final).then_some(cursor.newest);
        self.set_clock(now, conn, welcome.heartbeat);
        self.clock.reach(now, start.time);
        if is_final {
            if !intact {
                self.settle(&welcome, start.floor, &config, &numbering)?;
            }
            self.archiver.owe(&self.history, start);
            let floor = self.raised_floor(start.floor, welcome.restore_id);
            self.save_note(config, numbering.clone(), floor, welcome.restore_id)?;
            if intact {
                self.end_open_cut(now, welcome.heartbeat)?;
            }
            let time = if self.log.last_time().is_some() { start.time } else { self.clock.at(now) - SEAL_LEASE };
            self.seal(time.max(start.time).max(0))?;
            self.log_heard_if_possible()?;
            if intact && self.numbering.period_changes != numbering.period_changes {
                resumed = self.resume(conn, hub, &welcome, self.numbering.clone())?;
            }
        }
        let Some((session, opening)) = resumed else {
            tracing::warn!(covered_to = cursor.time, "the root covers readings that this disk does not have");
            self.save_history()?;
            self.parents.send(now.mono, conn, DepotToHub::Lost { session: welcome.session }, &mut self.out);
            return Ok(());
        };
        if self.tells_of_former_roots(now, conn, &welcome) {
            return Ok(());
        }
        if !was_declined && self.offers_revived_sensors(now, conn, &welcome) {
            return Ok(());
        }

        self.session = Some(session);
        let (inherited, wall) = (self.first_mark.map_or(0, |mark| mark.count), now.wall.to_time());
        if let Err(error) = self.tallying.follow_damage(&self.log, cursor, inherited, wall) {
            tracing::warn!(%error, "cannot tell what has been logged since the log was damaged");
        }
        self.tallying.welcomed(cursor, (self.boot, inherited), wall);
        // A clock that waited out a pause would make a new report look old. The opening fetches a better one.
        self.on_heartbeat(now, conn, HubHeartbeat { hold: welcome.heartbeat.hold || !is_timely, ..welcome.heartbeat });
        self.send_legend(now.mono);
        // Only now, or the welcome's own heartbeat would pass for the answer to it.
        self.parents.send(now.mono, conn, opening, &mut self.out);
        Ok(())
    }

    /// A session from the welcome's cursor, and its opening. `None` if that is not a place in this log to carry on from.
    fn resume(
        &self,
        conn: Conn,
        hub: PeerClock,
        welcome: &Welcome,
        numbering: Arc<Numbering>,
    ) -> io::Result<Option<(Session, DepotToHub)>> {
        let (cursor, layout) = (welcome.cursor, numbering.layout.clone());
        let is_at_loss = self.history.forgotten_reset(cursor).is_some_and(|time| time <= cursor.time);
        let must_settle_again = self.must_settle_again(cursor) || self.can_revive(cursor);
        let needs_reset = is_at_loss || self.has_read_under_floor(welcome) || must_settle_again;
        if !self.has_place(cursor)? || self.dead_end == Some(cursor) || needs_reset {
            return Ok(None);
        }
        let log = Counted::new(&self.log, &layout, cursor, &self.history);
        let evaluator = self.snapshots.rewind(
            &log,
            &layout.looked_back_to(cursor.looked_back()),
            cursor,
            self.history.counting_floor(cursor.floor),
        )?;
        let recount = Recount::at(&self.log, &layout, cursor, &self.history)?;
        Session::open(conn, hub, welcome, numbering, (evaluator, recount), &log).map(Some)
    }

    /// Whether the cursor is a place in this log.
    fn has_place(&self, cursor: Cursor) -> io::Result<bool> {
        let Some(mark) = cursor.mark else { return Ok(true) };
        let log = Settled { log: &self.log, settlement: self.history.settlement(cursor.floor) };
        let shares_gap = Search { log: &self.log, gaps: self.log.gaps() }.shares_gap(cursor.losses.short_at);
        if !shares_gap || cursor.losses.is_settled && log.settlement.is_none() {
            return Ok(false);
        }
        // Every report rests on a write, so an empty log is a lost one even if it never held a reading.
        Ok(self.log.last_time().is_some() && log.tip_at(cursor.time)?.mark == mark)
    }

    /// Logs a failure. If damage caused it, has the log deal with that, so that the next attempt gets further.
    fn note_failure(&mut self, error: &io::Error, what: &str) {
        tracing::error!(%error, "{what}");
        if let Err(error) = self.log.recover(error) {
            tracing::error!(%error, "cannot set the damage aside");
        }
    }

    fn report_if_due(&mut self, now: Now) -> io::Result<()> {
        let Some(session) = self
            .session
            .as_ref()
            .filter(|s| s.due_at(now.mono).is_some_and(|at| at <= now.mono) && !self.looking_back.holds_report(s))
        else {
            return Ok(());
        };
        // The lease of a restart is waited out. Covering it early would put the next restart's further ahead.
        let clock = self.clock.at(now);
        let to = session.next_time(if self.sealed > clock + SEAL_LEASE { self.sealed } else { clock });
        let is_too_soon = self.parents.is_out_of_touch(now.mono)
            || self.parents.is_canvassing(now.mono)
            || self.leans_on_earlier_boot(to)?;
        let sealing = if is_too_soon { Ok(()) } else { self.seal(to) };
        let session = self.session.as_mut().expect("it was there a moment ago");
        if is_too_soon {
            session.postpone(now.mono);
            return Ok(());
        }
        let mut sealed = self.sealed;
        if let Err(error) = sealing {
            // On a full disk, what is already logged can still be reported. Another hub would be of no help.
            self.sealed = self.sealed.max(self.log.last_time().unwrap_or(-1));
            let reported = session.reported();
            sealed = self.firmly_sealed();
            let must_wait = sealed <= reported || (to < sealed + MAY_BE_STALE && self.leans_on_earlier_boot(sealed)?);
            if let Some(session) = self.session.as_mut().filter(|_| must_wait) {
                tracing::error!(%error, "cannot seal the log");
                self.fault = Some(error.to_string());
                session.await_beat(now.mono);
                session.is_held_up = true;
                return Ok(());
            }
        }
        self.put_off_fleet();
        let (facts, log_id) = (self.facts(), self.log_id());
        let must_settle_again = self.session.as_ref().is_some_and(|it| self.must_settle_again(it.cursor));
        let rule_end = self.session.as_ref().and_then(|it| self.next_rule_end(it.cursor)).unwrap_or(Time::MAX);
        let session = self.session.as_mut().expect("it was there a moment ago");
        let (conn, from, is_first) = (session.conn, session.cursor, !session.has_reported);
        let loss = self.history.forgotten_reset(from).unwrap_or(Time::MAX);
        if !session.has_periods_of(&self.numbering) {
            self.seek_again(now.mono, conn);
            return Ok(());
        } else if must_settle_again || loss <= from.time && from.time <= self.confirmed {
            // The welcome that this brings is answered with `Lost`.
            self.seek_again(now.mono, conn);
            return Ok(());
        } else if loss <= from.time || now.mono < self.waits_until {
            session.postpone(now.mono);
            self.parents.send(now.mono, conn, DepotToHub::Alive, &mut self.out);
            return Ok(());
        }
        let counted = Counted::new(&self.log, &self.numbering.layout, from, &self.history);
        let limit = counted.limit(
            to.min(sealed).min(counted.end_of_range(loss.min(session.furthest()).min(rule_end))),
            self.confirmed,
        );
        if limit <= from.time {
            session.await_beat(now.mono);
            return Ok(());
        }
        let longest_period = || self.numbering.layout.sensors.iter().filter_map(|it| it.profile().longest_wait()).max();
        self.rejections.inherit(from.rejecting, longest_period);
        let rejecting = self.rejections.report(to, self.confirmed);
        let is_timely = self.parents.clock(conn).is_some_and(|(_, is_timely)| is_timely);
        let clock_error = self.clock.wall_error(now, is_timely, from.clock_error);
        let report = session.report(
            now.mono,
            (&self.log, &self.history),
            (&self.archiver, &mut self.last_times, &mut self.tallying),
            (to, limit),
            (self.boot, log_id, self.first_mark),
            (&facts, rejecting, clock_error),
        );
        self.dead_end = report.as_ref().is_err_and(is_gone).then_some(from);
        let mut report = report?;
        // Damage that this meets is dealt with when the hub asks for those records.
        report.records = self.supplier.for_report(&self.log, (from, report.cursor), is_first).unwrap_or_default();
        self.log.harden();
        assert!(report.cursor.time <= self.sealed, "a report covers only log time that has been sealed");
        self.snapshots.keep(&session.evaluator, session.cursor);
        if self.history.cursor_moved(from, report.cursor) {
            self.save_history()?;
        }
        self.fault = None;
        if report.behind && self.leans_on_earlier_boot(report.cursor.time)? {
            report.confirmed = Mono::ZERO;
        }
        if let Some(report) = self.session.as_mut().and_then(|session| session.upload_if_backlog(now.mono, report)) {
            self.parents.send(now.mono, conn, DepotToHub::Report(report), &mut self.out);
        }
        Ok(())
    }

    fn upload_if_due(&mut self, mono: Mono) {
        let Some(session) = &mut self.session else { return };
        for message in session.next_piece(mono) {
            self.parents.send(mono, session.conn, message, &mut self.out);
        }
    }

    /// Whether, at `time`, some sensor passes for active only by a reading from before this start. Log time may have left
    /// out the downtime, so that sensor could have been quiet for any length of time, and the depot cannot vouch for it.
    /// This ends when each sensor has spoken, or after 3 s.
    fn leans_on_earlier_boot(&self, time: Time) -> io::Result<bool> {
        let recent = time - SENSOR_QUIET..=self.inherited;
        if recent.is_empty() {
            return Ok(false);
        }
        let settlement = self.session.as_ref().and_then(|session| self.history.settlement(session.cursor.floor));
        match (Settled { log: &self.log, settlement }).tip_at(time) {
            Err(error) if is_gone(&error) => Ok(true),
            tip => Ok(tip?.last.iter().flatten().any(|last| recent.contains(&last.logged_at))),
        }
    }

    fn answer_inquiry(&mut self, mono: Mono) {
        let Some(session) = &mut self.session else { return };
        match session
            .answer_inquiry(&self.log, || self.rejections.summary(|name| self.numbering.working(name).is_some()))
        {
            Ok(Some(answer)) => self.parents.send(mono, session.conn, answer, &mut self.out),
            Ok(None) => {}
            Err(error) => self.note_failure(&error, "cannot answer a question"),
        }
    }

    /// Ensures that nothing is ever logged at or before `time` again, even after a crash.
    fn seal(&mut self, time: Time) -> io::Result<()> {
        if time > self.sealed {
            self.save_note_for_seal()?;
            self.log_heard_if_possible()?;
        }
        if self.log.last_time().is_none_or(|last| time > last + SEAL_LEASE) {
            self.write_seal(time)?;
        }
        self.sealed = self.sealed.max(time);
        Ok(())
    }

    /// A change of the fleet, or the end of a rule, is dated by the last seal, and a depot that is cut off makes none. But a period goes on confirming
    /// runs while nothing is logged, so the old fleet is sealed to the present, as a report would have done.
    fn seal_old_fleet(&mut self, now: Now, cursor: Option<Cursor>) {
        let layout = &self.numbering.layout;
        let has_period = layout.sensors.iter().any(|it| it.retired.is_none() && it.profile().period.is_some());
        let is_over = cursor.is_some_and(|cursor| self.has_left_behind(layout.fleet, cursor));
        // The fleet of a depot that is being brought back ended when it heard of its retirement.
        let is_retired = self.config().is_some_and(|config| config.is_retired());
        if !has_period || is_over || is_retired || self.log.last_time().is_none() {
            return;
        }
        self.seal_to_present(now);
    }

    fn seal_to_present(&mut self, now: Now) {
        // The welcome is about to commit it to this clock anyway.
        self.clock.commit();
        let time = self.clock.at(now) - 1;
        // A write would end an open cut, which has to wait until the cursor has been looked for.
        if !self.log.has_open_cut()
            && let Err(error) = self.seal(time)
        {
            // The change is taken all the same, since it may be what makes room.
            tracing::error!(%error, "cannot seal the log before a change of the fleet");
        }
        self.seal_without_write(time);
    }

    fn seal_without_write(&mut self, time: Time) {
        if time > self.sealed {
            let firm = self.unwritten_seal.map_or(self.sealed, |it| it.0);
            (self.sealed, self.unwritten_seal) = (time, Some((firm, time)));
        }
    }

    /// How far the log is sealed for a process that starts after a crash.
    fn firmly_sealed(&self) -> Time {
        let last = self.log.last_time().unwrap_or(-1);
        self.unwritten_seal.filter(|it| last < it.1).map_or(self.sealed, |it| it.0.max(last))
    }

    /// Another disk has reported the retirement of these sensors, and this one has all that counted. So those that have not read since
    /// ended by the cursor, however long this disk has kept the old fleet for the others.
    fn end_sensors_at(&self, cursor: Cursor, numbering: &mut Numbering) {
        let is_ended_there = |&no: &usize| {
            numbering.layout.sensors[no].is_retired_by(cursor.fleet)
                && self.numbering.incarnations.all.get(no).is_some_and(|it| it.ended.is_none())
        };
        let sensors = Vec::from_iter((0..numbering.layout.sensors.len()).filter(is_ended_there));
        if sensors.is_empty() || cursor.mark.is_none() || !self.has_place(cursor).unwrap_or(false) {
            return;
        }
        let end = self.history.settlement(cursor.floor).map_or(cursor.time, |it| it.logged_by(cursor.time));
        for no in sensors {
            if self.log.tip().last.get(no).copied().flatten().is_some_and(|last| last.logged_at <= end) {
                let ended = &mut Arc::make_mut(&mut numbering.incarnations).all[no].ended;
                *ended = ended.map(|ended| ended.min(end));
            }
        }
    }

    /// What damage took off the end of the log may have been logged at any time until now. So the stretch that is listed for it
    /// must not be ended by a seal in the past, nor be passed by a report that needs no seal.
    /// A clock that is behind the root's would follow that in seconds anyway, so it does now.
    fn end_open_cut(&mut self, now: Now, heartbeat: HubHeartbeat) -> io::Result<()> {
        if self.log.has_open_cut() {
            let own = self.clock.at(now);
            let root = heartbeat.wall_offset.map_or(own, |offset| offset.at(heartbeat.clock));
            let time = root.clamp(own, own + LONGEST_LEAP).max(self.sealed + 2);
            self.save_note_for_seal()?;
            self.write_seal(time)?;
            self.sealed = time;
            self.clock.reach(now, time);
        }
        Ok(())
    }

    fn renumber(&mut self, now: Now, layout: &Arc<Layout>, restore_id: u64, will_offer: bool) -> io::Result<Numbering> {
        // A false config may have used up the numbers. Those after the last sensor that has a reading are free.
        let in_use = self.log.tip().last.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
        let ended = self.sealed.max(self.log.last_time().unwrap_or(-1));
        let follow = |count| {
            let mut known = self.numbering.incarnations.first(count);
            known.is_unsettled |= will_offer;
            known.follow(layout, restore_id, ended)
        };
        let numbering = Numbering::new(layout, follow(usize::MAX).or_else(|| follow(in_use)))?;
        // A period goes on applying while nothing is logged, so its end is dated by the clock if that can be trusted.
        if !self.clock.is_tentative() && self.changes_periods(&numbering.layout) {
            self.seal_without_write(self.clock.at(now) - 1);
        }
        Ok(numbering)
    }

    fn save_history(&mut self) -> io::Result<()> {
        let Some(note) = &self.note else { return Ok(()) };
        self.save_note(note.config.clone(), self.numbering.clone(), note.floor, note.restore_id)
    }

    fn save_note(
        &mut self,
        config: Arc<DepotConfig>,
        numbering: Arc<Numbering>,
        floor: Floor,
        restore_id: u64,
    ) -> io::Result<()> {
        if self.note.is_some() && self.numbering.layout.fleet != config.layout.fleet {
            // The sensors that it retires have ended by then.
            self.sealed = self.sealed.max(self.log.last_time().unwrap_or(-1));
        }
        let inherited = self.note.as_ref().and_then(|old| old.inherited.clone());
        let inherited = inherited.filter(|_| self.log.tip().facts.heard.is_empty());
        let (names, incarnations) = (Vec::new(), numbering.incarnations.save().into());
        let note = SavedConfig {
            config,
            floor,
            restore_id,
            names,
            inherited,
            history: self.history.clone(),
            calendar: self.ageing.saved,
            incarnations,
            homes: self.parents.homes(),
        };
        if self.note.as_ref() != Some(&note) {
            self.write_or_keep(&note)?;
            (self.note, self.numbering, self.has_logged_heard) = (Some(note), numbering, false);
            self.numbering = self.with_periods(self.numbering.clone());
        }
        Ok(())
    }
}

/// The layout in a log's note, with sensors numbered as they are in the log.
pub fn layout_in_note(bytes: &[u8]) -> io::Result<Arc<Layout>> {
    Ok(read_note(bytes)?.numbering(&Tip::default())?.layout)
}

/// The order in which to show the log that has this note.
pub fn log_order_in_note(bytes: &[u8]) -> io::Result<LogOrder> {
    read_note(bytes).map(|note| note.history.log_order(note.floor))
}

fn read_note(bytes: &[u8]) -> io::Result<SavedConfig> {
    let invalid = |message: String| io::Error::new(io::ErrorKind::InvalidData, message);
    let (&format, note) = bytes.split_first().unwrap_or((&0, &[]));
    match (format == NOTE_VERSION).then(|| postcard::from_bytes(note)) {
        Some(outcome) => outcome.map_err(|error| invalid(format!("the log's note: {error}"))),
        None => Err(invalid(format!(
            "the log's note has format {format} and this release reads {NOTE_VERSION}; run the release that wrote it"
        ))),
    }
}
