//! The depot: logs readings, evaluates its layout over the log, and reports what drifts.
//!
//! It promises nothing that is not on disk. It keeps no record of what it has sent, either: each welcome names a cursor,
//! and the depot recomputes its state there from the log. That is why replay cannot overlap what was already counted.

mod amend;
mod archive;
mod authorship;
mod deferring;
mod drill_down;
pub mod fetch;
mod filling;
mod for_gateways;
mod former_profiles;
mod from_copy;
mod full_disk;
mod head_start;
mod hearing;
mod held;
mod holes;
mod intake;
mod judging;
mod local;
mod look_back;
mod losses;
mod messages;
mod moves;
mod note;
mod numbering;
mod offering;
mod omissions;
mod only_late;
mod opening;
mod owed_rechecks;
mod own_labels;
mod pace;
mod parents;
mod paying;
mod pending;
mod read_ahead;
mod rebase;
mod recheck;
mod rejected;
mod rejection_log;
mod reporting;
mod resets;
mod rest;
mod retirement;
mod revival;
mod rule_gaps;
mod salvage;
mod sealing;
mod sequel;
mod session;
mod silence;
mod snapshots;
mod spread;
mod stamps;
mod standing;
mod supply;
mod token_clock;
mod trimming;
mod trust;
mod upload;
mod welcome;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use tiertrack_protocol::clock::LogClock;
use tiertrack_protocol::io::Outbox;
use tiertrack_protocol::message::{Need, ProcessId};
use tiertrack_protocol::signing::{NoKey, Notary};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{
    CLOCK_WAIT, FIRST_START_WAIT, REDIAL_EVERY, RESTART_WAIT, ROOT_TO_HUB_HEARTBEAT, SEAL_LEASE, STALE_AFTER,
};
use tiertrack_protocol::{DepotConfig, Effects, Event, Now, Route};
use tiertrack_query::{Cut, Gap, Layout, Log, Millis, Time};

use self::archive::Archiver;
pub use self::drill_down::HistoryRead;
use self::fetch::Fetcher;
pub use self::from_copy::values_from_copy;
use self::full_disk::Unsaved;
use self::holes::Holes;
pub use self::intake::{Incoming, IntakeError, Item, Malformed, Receipt};
pub use self::local::{FOLLOW_EVERY, Listing, LocalExcursion, LocalExcursions, NoteError, SideFiles};
use self::look_back::LookingBack;
pub use self::look_back::Pace;
pub use self::moves::Place;
use self::moves::{Answering, Errands, Releasing};
use self::note::read_note;
pub use self::note::{SavedConfig, layout_in_note};
use self::numbering::Numbering;
pub use self::offering::KeptReading;
use self::offering::Queue;
use self::opening::HeldWelcome;
use self::parents::Parents;
use self::pending::{Judging, PendingIndex};
pub use self::pending::{MOST_PENDING, Origin, pending_in};
pub use self::recheck::Rechecked;
use self::rejected::Unnoted;
use self::rejection_log::RejectionLog;
use self::session::Session;
pub use self::silence::LastReading;
use self::snapshots::Snapshots;
pub use self::snapshots::{ConvertTotals, totals_to_bytes};
pub use self::stamps::{Dating, Handing, PacketIds, Sending, Sent, TooWide};
use self::standing::Standing;
use self::supply::Supplier;
pub use self::supply::extract;
pub use self::token_clock::TokenClock;
use self::trimming::Ageing;
use self::trust::Trust;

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

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// The hub that it is reporting to.
    pub hub: Option<String>,
    pub log_time: Time,
    /// How far the root is known to cover it, since this start.
    pub confirmed: Option<Time>,
    /// Its hub answers and has a root, and nothing says that the root shows it as stale.
    pub is_heard: bool,
    /// No existing answer needs the readings logged by this time, even after a restart.
    pub totals_saved_to: Option<Time>,
    /// Why its last attempt to report failed, if none has succeeded since.
    pub fault: Option<String>,
    /// Its disk is full, though it may still report.
    pub has_no_room: bool,
}

pub struct Depot<L> {
    log: L,
    notary: Arc<dyn Notary>,
    boot: u64,
    /// The last few that this process has left behind.
    earlier_boots: [u64; 3],
    retention: Millis,
    longest_for: Millis,
    /// `None` until the root has been reached.
    note: Option<SavedConfig>,
    numbering: Arc<Numbering>,
    clock: LogClock,
    /// Nothing more may be logged at or before this.
    sealed: Time,
    /// What `sealed` was before it was raised with no write, and what it was raised to. The next write makes that last.
    unwritten_seal: Option<(Time, Time)>,
    /// The last log time that does not show how old its readings are: an earlier process gave it, a rebase moved them there, or it was ahead of the clock.
    inherited: Time,
    standing: Standing,
    /// It is on the active link, and has yet to be answered.
    held_welcome: Option<HeldWelcome>,
    holes: Holes,
    strays: Queue,
    /// While its cursor is that of restored roots.
    sequel: Option<sequel::Search>,
    postponed_branches: BTreeSet<u64>,
    /// See [`Depot::note_kept`].
    kept_read_to: Option<(usize, tiertrack_query::Version)>,
    stamps: stamps::StampIndex,
    /// The log's, when this boot began.
    known_cuts: Vec<Cut>,
    /// The root's time has shown that its clock was slow after an open cut.
    was_slow_at_cut: bool,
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
    supplier: Supplier,
    signer: authorship::Signer,
    fetcher: Fetcher,
    archiver: Archiver,
    /// Once a root has welcomed it without the time, how long it holds out for that.
    awaits_time_until: Option<Mono>,
    trust: Trust,
    parents: Parents,
    session: Option<Session>,
    rest: rest::Rest,
    snapshots: Snapshots,
    convert_totals: ConvertTotals,
    looking_back: LookingBack,
    filler: filling::Filler,
    payer: paying::Payer,
    folding: head_start::Folding,
    rejections: RejectionLog,
    late_senders: only_late::LateSenders,
    unnoted: Unnoted,
    pending: PendingIndex,
    judging: Judging,
    open_order: Option<pending::Order>,
    errands: Errands,
    twins: moves::Twins,
    answering: Answering,
    releasing: Releasing,
    /// The link on which it was last told that it is retired, and the restore id of the roots that said so.
    farewell: Option<retirement::Farewell>,
    note_mail: local::NoteMail,
    revival: revival::Revival,
    /// The roots' last word on claims, with the id of the message that it answers, until intake takes it.
    heard_claims: Option<(u64, tiertrack_protocol::claims::Claims)>,
    /// The roots' last answer about its list of excursions, and the id of the question.
    heard_list: Option<(u64, Box<tiertrack_protocol::lists::ListDifference>)>,
    /// The boots and log times of the batches that have been searched for changes of `uploads_every`.
    hearings_read: std::collections::BTreeSet<(u64, Time)>,
    /// The time of a cursor from which it cannot report, and the gap that that needs.
    dead_end: Option<(Time, Gap)>,
    rule_gaps: rule_gaps::RuleGaps,
    fault: Option<String>,
    out: Outbox,
}

impl<L: Log> Depot<L> {
    pub fn new(config: Config, log: L, now: Now) -> io::Result<Depot<L>> {
        // A note without a log is what is left of a lost disk.
        let note = log.note().filter(|_| log.last_time().is_some()).map(read_note).transpose()?;
        let numbering = note.as_ref().map(SavedConfig::numbering).transpose()?.unwrap_or_default();
        let fleet_changed_at =
            note.as_ref().and_then(|note| note.inherited.as_ref()?.heard.last()).map_or(-1, |last| last.0 - 1);
        // The next batch ends an open cut, so a slow clock must not date that before the readings that were lost.
        let lost_to = log.cuts().iter().map(|cut| cut.to).max().unwrap_or(-1);
        let last = log.last_time().map(|last| last.max(lost_to));
        let clock = LogClock::new(now, last);
        let ahead_at = last.filter(|_| note.as_ref().is_some_and(|it| it.log_was_far_ahead));
        let clock = ahead_at.map_or(clock, |last| clock.after_running_ahead(last));
        let fall_back_at = now.mono + if note.is_some() { RESTART_WAIT } else { FIRST_START_WAIT };
        let mut parents = Parents::new(config.boot as ProcessId, config.hubs, fall_back_at);
        note.iter().for_each(|note| parents.recall_homes(&note.homes));
        let mut depot = Depot {
            notary: Arc::new(NoKey),
            boot: config.boot,
            earlier_boots: [config.boot; 3],
            retention: config.retention,
            longest_for: config.longest_for,
            numbering: numbering.into(),
            clock,
            sealed: log.last_time().map_or(-1, |last| (last + SEAL_LEASE).max(lost_to)).max(fleet_changed_at),
            unwritten_seal: None,
            inherited: log.last_time().unwrap_or(-1),
            standing: Standing::Unchecked,
            held_welcome: None,
            holes: Holes::default(),
            strays: Queue::default(),
            sequel: None,
            postponed_branches: BTreeSet::new(),
            kept_read_to: None,
            stamps: Default::default(),
            known_cuts: log.cuts(),
            was_slow_at_cut: false,
            confirmed: -1,
            root_time: -1,
            ageing: Ageing::new(now.mono, note.as_ref().map(|it| it.calendar).unwrap_or_default(), log.last_time()),
            is_full: false,
            has_no_room: false,
            unsaved: Unsaved::Nothing,
            has_logged_heard: false,
            supplier: Supplier::default(),
            signer: Default::default(),
            fetcher: Fetcher::default(),
            archiver: Archiver::default(),
            awaits_time_until: None,
            trust: Trust::new(
                now,
                clock.at(now),
                config.boot as ProcessId,
                note.as_ref().map(|it| it.edition).unwrap_or_default(),
            ),
            parents,
            session: None,
            rest: Default::default(),
            snapshots: Snapshots::load(&log),
            convert_totals: std::convert::identity,
            looking_back: LookingBack::new(config.look_back),
            filler: filling::Filler::new(config.look_back),
            payer: paying::Payer::new(config.look_back),
            folding: Default::default(),
            rejections: RejectionLog::default(),
            late_senders: Default::default(),
            unnoted: Unnoted::default(),
            pending: PendingIndex::default(),
            judging: Judging::new(note.as_ref().and_then(|it| it.written_off_to)),
            open_order: None,
            errands: Errands::default(),
            twins: Default::default(),
            answering: Answering::default(),
            releasing: Releasing::default(),
            farewell: None,
            note_mail: Default::default(),
            revival: Default::default(),
            heard_claims: None,
            heard_list: None,
            hearings_read: Default::default(),
            dead_end: None,
            rule_gaps: Default::default(),
            fault: None,
            out: Outbox::default(),
            note,
            log,
        };
        depot.numbering = depot.with_periods(depot.numbering.clone());
        if depot.is_admitted() {
            depot.offer_any_branches(now.mono);
        }
        Ok(depot)
    }

    /// Gives it its key.
    pub fn with_notary(self, notary: impl Notary + 'static) -> Depot<L> {
        Depot { notary: Arc::new(notary), ..self }
    }

    pub fn notary(&self) -> &Arc<dyn Notary> {
        &self.notary
    }

    /// How long to wait after a start before taking readings, so that their log times are true. At most 2.5 s.
    pub fn warm_up(&self, now: Now) -> Duration {
        if self.clock.is_tentative() {
            CLOCK_WAIT
        } else {
            Duration::between(self.clock.at(now), self.sealed).clamp(Duration::ZERO, 2 * SEAL_LEASE)
        }
    }

    /// Whether it has a config. An empty depot has none until it has reached the root.
    pub fn is_admitted(&self) -> bool {
        self.note.is_some()
    }

    /// Whether another process has this depot's place at the root, for now.
    pub fn is_copy(&self) -> bool {
        matches!(self.standing, Standing::Refused)
    }

    pub fn config(&self) -> Option<&Arc<DepotConfig>> {
        self.note.as_ref().map(|note| &note.config)
    }

    /// What it tells hubs that it has. A hub sends its config only if that differs.
    fn digest(&self) -> Option<tiertrack_protocol::Digest> {
        self.config().map(|config| config.digest)
    }

    /// The config's layout, with sensors numbered as they are in the log.
    pub fn layout(&self) -> Option<&Arc<Layout>> {
        self.is_admitted().then_some(&self.numbering.layout)
    }

    /// Of the roots that its config is from.
    pub fn restore_id(&self) -> u64 {
        self.note.as_ref().map_or(0, |note| note.restore_id)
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
            is_heard: self.session.as_ref().is_some_and(|session| self.is_heard(now, session)),
            totals_saved_to: self.snapshots.saved_to(),
            fault: self.fault.clone(),
            has_no_room: self.has_no_room || self.unsaved != Unsaved::Nothing,
        }
    }

    /// A lost link shows within seconds, here or at the hub. Word of coverage is much slower: it waits for the root's next heartbeat and
    /// then the hub's, and a quiet depot may get it only when it makes its next report.
    fn is_heard(&self, now: Now, session: &Session) -> bool {
        let known_to = self.confirmed + ROOT_TO_HUB_HEARTBEAT + session.tuning().heartbeat();
        self.parents.need(now.mono, None) == Need::Standby
            && self.clock.at(now) <= known_to + 2 * self.numbering.layout.stale_after.leeway() + STALE_AFTER
    }

    pub fn step(&mut self, now: Now, event: Event) -> Effects {
        self.follow_cuts(now);
        let outcome = self.handle(now, event);
        self.tend_gaps(now);
        self.look_out(now);
        let mut offer_at = Mono::NEVER;
        let outcome = outcome.and_then(|()| {
            self.answer_welcome_if_able(now)?;
            offer_at = self.offer_if_due(now);
            self.follow_cuts(now);
            offer_at = offer_at.min(self.tend_moves(now));
            self.follow_cuts(now);
            self.seek_log_for_rechecks();
            self.look_back_if_due(now.mono)
                .and_then(|()| self.report_if_due(now))
                .and_then(|()| self.fill_if_due(now.mono))
                .and_then(|()| self.read_debt_if_due(now.mono))
                .or_else(|it| self.fetch_if_gone(now.mono, it))
        });
        if let Err(error) = outcome {
            // The next welcome starts again from what is on disk.
            self.note_failure(&error, "cannot report");
            self.fault = Some(error.to_string());
            self.parents.give_up(now.mono + 2 * REDIAL_EVERY, &mut self.out);
        }
        self.upload_if_due(now.mono);
        self.answer_inquiry(now.mono);
        let draw_nonce = || self.trust.draw_nonce(&*self.notary, self.boot);
        let fetch_at = self.fetcher.tend(
            now.mono,
            (&self.log, self.session.is_some()),
            draw_nonce,
            &mut self.parents,
            &mut self.out,
        );
        let supply_at = self.supply_if_due(now);
        self.follow_cuts(now);
        if let Err(error) = self.snapshots.save_if_due(&mut self.log, self.confirmed) {
            tracing::warn!(%error, "cannot save the totals of open windows");
        }
        if let Err(error) = self.log_rejected_if_due(now) {
            tracing::warn!(%error, "cannot note rejected readings in the log");
        }
        self.trim_if_due(now);
        let pace = Pace::default();
        let fold_at = if self.fold_if_away(now, pace.slice) { now.mono + pace.rest } else { Mono::NEVER };
        let config = self.digest();
        self.parents.leeway = self.leeway();
        let dial_at = self.parents.tend(now.mono, config, &mut self.out);
        self.follow_active_link();
        let work_at = |session: &Session| session.drill_down.is_busy().then_some(now.mono).or(session.due_at(now.mono));
        let report_at = self.session.as_ref().and_then(|session| {
            let own = work_at(session).filter(|_| !self.looking_back.holds_report(session)).or(session.piece_due_at());
            let reading = [self.looking_back.due_at(session), self.filler.due_at(session), self.payer.due_at(session)];
            own.into_iter().chain(reading.into_iter().flatten()).min()
        });
        self.out.finish(
            dial_at
                .min(fetch_at)
                .min(offer_at)
                .min(supply_at)
                .min(fold_at)
                .min(report_at.unwrap_or(Mono::NEVER))
                .max(now.mono + Duration::from_millis(1)),
        )
    }

    /// Logs a failure. If damage caused it, has the log deal with that, so that the next attempt gets further.
    fn note_failure(&mut self, error: &io::Error, what: &str) {
        tracing::error!(%error, "{what}");
        if let Err(error) = self.log.recover(error) {
            tracing::error!(%error, "cannot set the damage aside");
        }
    }
}
