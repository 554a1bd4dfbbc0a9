//! Every timeout in the protocol, with its arithmetic. The first section has those that govern a depot's move to another
//! hub. These can delay one too:
//!
//! - [`TICK`], [`BURST_WAIT`] and [`BURST_LULL`], by which the root and the hubs gather their work;
//! - [`STALE_AFTER`], after which a depot without a hub favours its home, and takes longer to dial standbys;
//! - [`FIRST_START_WAIT`], [`RESTART_WAIT`] and [`OWNER_HOLD`], if the depot has just started;
//! - the kernel's and TLS's timeouts in `crates/tiertrack/src/link/tls.rs`;
//! - the election's in `crates/group/src/group.rs`, and `FORWARD_PATIENCE` in the root's daemon, if a root fails as well.
//!
//! The figures assume a cellular round trip of about 150 ms, on which a lost packet costs 350 ms more, and a wired one of
//! under 50 ms, on which it costs 250. Nothing in the first section can make an answer wrong. Those that depend on the beat are
//! methods of [`Tuning`].
//!
//! ```text
//! beat        +GATHER         + beat + GATHER + WIRED_LOSS          about 0.6 s later
//!  | depots report | hub reports ... silence ... | root moves the hub's depots | they are current again
//! ```

use tiertrack_query::{Millis, StaleAfter};

use crate::Tuning;
use crate::clock::LogClock;
use crate::credit::Spacing;
use crate::time::Duration;

const fn millis(count: i64) -> Duration {
    Duration::from_millis(count)
}

const fn secs(count: i64) -> Duration {
    Duration::from_secs(count)
}

const fn hours(count: i64) -> Duration {
    secs(3600 * count)
}

// ---- Links, failures and moves ----

/// What one lost packet adds on a wired link.
pub const WIRED_LOSS: Duration = millis(250);
/// The longest that a hub waits for a depot's answer or report: a cellular round trip and one lost packet.
pub const GATHER: Duration = millis(650);
/// A node that has not answered within this time, on top of the link's own delay, is doubted.
pub const ANSWER: Duration = secs(1);
/// A depot doubts a hub only after this long. The root finds a failed hub sooner, and a depot that doubts starts to dial,
/// which is the last thing that a busy machine needs.
pub const HUB_DOUBTED: Duration = secs(2);
/// A link on which a question has gone unanswered for this long is closed. An overdue depot is called no more often.
pub const GIVE_UP: Duration = secs(6);
/// An answer that came this quickly gives a good enough reading of the parent's clock to confirm in by.
pub const TIMELY: Duration = millis(450);

/// A dial that has not reached the other machine is given up after its second SYN has had a second.
pub const DIAL_LIFE: Duration = millis(1900);
/// But one dial in this many is given [`GIVE_UP`], in case the path is merely slow.
pub const PATIENT_DIALS: usize = 4;
/// The pace of a depot's dials while it has no hub: one to its home, and one to the next on its list. Forty take 24 s.
pub const DIAL_EVERY: Duration = millis(600);
/// The pace at which a missing standby link is dialled again.
pub const REDIAL_EVERY: Duration = secs(5);
/// A hub that a root has turned away dials again after this long.
pub const REFUSED_WAIT: Duration = REDIAL_EVERY.times(4);
/// A lone hub with no record of its last run waits this long before it dials. A handshake this often is half of its limit.
pub const UNKNOWN_DEBT_WAIT: Duration = secs(6);
/// A depot's idle link is tried this often, so that address translators on the way keep it. That costs 1.1 B/s.
pub const KEEPALIVE: Duration = secs(180);

/// The longest that a root says nothing on a hub's active link. Each heartbeat costs the hub an acknowledgement.
/// A grant of credit is a heartbeat too, and comes about every five beats, so this is just too long to add another.
pub const ROOT_TO_HUB_HEARTBEAT: Duration = secs(11);
/// How often each root tells the leader that it is there.
pub const ROOT_TO_LEADER_HEARTBEAT: Duration = millis(150);
/// A root that the leader has not heard for this long has its hubs switched to their standby links. It is as long as
/// the leader itself may be silent before an election.
pub const ROOT_SILENCE: Duration = millis(900);
/// Longer than an election takes. A root or hub that has had no leader for this long sends its children looking. The
/// root waits as long for a hub whose root has failed to find another, and for a move to be carried out.
pub const LEADERLESS: Duration = secs(3);

/// A hub that watches another asks it for an echo this often, and tells the root if one takes longer than this. The root
/// then gives the hub this long to answer a probe. So a silent hub is down within 1.5 s, and a pause of 1.1 s is forgiven.
pub const WATCH_EVERY: Duration = millis(300);
pub const WATCH_SILENCE: Duration = millis(600);
pub const PROBE_SILENCE: Duration = WIRED_LOSS.times(2);
/// A hub that is computing gives a sign of life once a step has lasted this long, or at most twice that, and then this often. Each
/// earns it an [`ANSWER`], so there is room for a poll that is late.
pub const LONG_STEP: Duration = millis(125);
pub const SIGN_OF_LIFE_EVERY: Duration = ANSWER.minus(LONG_STEP.times(3));
/// While the leader is behind, a hub may be silent for this long, since moves would add to the leader's work. By then its
/// depots are stale.
pub const SILENCE_WHILE_BEHIND: Duration = STALE_AFTER;

/// A hub answers the first sync on a link as soon as it has read it, and can say nothing there until then. That sync has nothing to be
/// coded against, so 300 members take 50 ms, or five times that on a shared host. Its watchers notice a dead hub as soon as ever.
pub fn first_sync_answered(members: usize) -> Duration {
    ANSWER + WIRED_LOSS + millis(250).times(members as i64 / 300)
}

/// How long a depot that asks at a fallback is left to reach its own hub, if that is well: one more dial and a handshake.
pub const HOME_FIRST: Duration = DIAL_EVERY.plus(GATHER);
/// The same for a depot that is stale already. Thousands may be coming back with it, so its handshake may be slow, and a
/// needless move costs the root more than anything else. After the 24 s of forty dials, it is still current within 30 s.
pub const HOME_FIRST_WHEN_STALE: Duration = secs(4);
/// The same once a crowd is seen to be coming back. With a redial before it and a move after, it is well within promise 6's 30 s.
pub const HOME_FIRST_IN_A_CROWD: Duration = HOME_FIRST_WHEN_STALE.times(3);
/// How long a hub must have been well before its depots are sent back to it.
pub const STEADY: Duration = secs(15);
/// A hub that has had more work than it could do is given its depots back gradually for this long.
pub const OVERLOAD_REMEMBERED: Duration = secs(300);
/// Work that can wait for spare budget goes ahead without it after this long.
pub const LONGEST_WAIT_FOR_SPARE: Duration = secs(60);

impl Tuning {
    /// A hub that may speak, and has said nothing for this long, is down. One report can follow its beat at once, and
    /// the next wait for a slow depot and then lose a packet. It is 2.9 s by default.
    pub fn hub_overdue(self, spacing: Spacing) -> Duration {
        spacing.time(self.beat) + GATHER + WIRED_LOSS
    }

    /// A depot whose last confirmation is this old when its hub makes a report is overdue. One missed beat makes it `beat` plus
    /// at most [`GATHER`] old, which is tolerated, and two make it twice `beat`. It is 3.3 s by default.
    pub fn depot_overdue(self) -> Duration {
        self.beat + (GATHER + self.beat) / 2
    }

    /// A hub that works for this long in a beat is busy. Reports all come at its start, so with much more the last would be overdue
    /// before they were read. It is 1.1 s by default.
    pub fn busy_after(self) -> Duration {
        self.depot_overdue() - self.beat - WIRED_LOSS
    }

    /// A hub is taken to be busy for this long after it has said so, which it does once in a beat.
    pub fn busy_for(self) -> Duration {
        2 * self.beat
    }
}

// ---- Reporting ----

/// The contract's: the traffic limit holds over every stretch of this length.
pub const MINUTE: Duration = secs(60);
/// The contract's too: a depot that is further behind than this may be left to catch up out of spare budget.
pub const LONG_BACKLOG: Duration = hours(1);
/// And a depot that has been away for longer than this may report the present first, and owe the rest.
pub const LONG_OUTAGE: Duration = secs(120);
/// One entry that is over an hour late may go in a small depot's ordinary report this often: four times as often as Coldway's windows end.
pub const OLD_ENTRY_EVERY: Duration = millis(500);
/// How long a depot's link should take to carry a piece of a backlog. A hub answers a frame that is still arriving as often.
pub const PIECE_TAKES: Duration = millis(500);
/// How long the records of an outage may hold up the report that ends it. Until they are at a hub, a lost disk would take them with it.
pub const BACKLOG_DELAYS_REPORT: Duration = secs(5);
/// While a hub's message waits for credit, it looks this often for more depots whose requests are behind that.
pub const UNHEARD_EVERY: Duration = secs(10);
/// How long a hub keeps the pieces of a backlog whose depot has gone away.
pub const PIECES_KEPT: Duration = hours(1);
/// How long a backlog that is all at the root waits for its depot's next report: a round trip and a few lost packets.
pub const FOLLOW_UP_WAIT: Duration = ANSWER.times(2);
/// More than the time that the root forgets old windows by trails a current depot. It moves once a minute.
pub const TODAY_LAGS: Duration = MINUTE.times(5);
/// The period of the command that tells the replicated state that time has passed. It has no other clock.
pub const TICK: Duration = millis(500);
/// How long the first of a burst waits for others that are expected: about one lost cellular packet.
pub const BURST_WAIT: Duration = millis(450);
/// The pause that ends a burst, when nobody else is expected.
pub const BURST_LULL: Duration = millis(20);
/// A member is parked once it has been away this long: four beats. Until then, its hub's death would leave all the hub's
/// width with that member, and could hold rows.
pub const PARK_AFTER: Duration = secs(8);
/// The same while the budget is short, since parking costs a large report and a sync.
pub const PARK_AFTER_WHEN_SHORT: Duration = secs(40);
/// A retired depot stays a source for up to this long, while a hub reads an hour of its log to work out its last values.
pub const VALUES_WAIT: Duration = secs(3);
/// If it cannot be let go without them, the next hub is asked after this long.
pub const VALUES_RETRY: Duration = secs(15);
/// Parking is never urgent, so a hub parks at most one absent member in this time.
pub const PARK_EVERY: Duration = secs(10);
/// How soon to look again, when a report cannot yet be vouched for.
pub const POSTPONE_REPORT: Duration = millis(100);
/// Each packet costs its hub an acknowledgement, so the revisions from a run of changes go together, this far apart.
pub const REVISE_EVERY: Duration = secs(1);
/// How often a split of allowance is reconsidered.
pub const REBALANCE_EVERY: Duration = secs(30);
/// A depot's slices grow no more often than they are reconsidered, since each change costs a packet.
pub const LEND_EVERY: Duration = REBALANCE_EVERY;
/// Clock readings that are only lower bounds are rounded down to this, since a round number is nearly free to send.
pub const CLOCK_GRAIN: Duration = millis(25);

// ---- Freshness ----

/// The promise that the rest serve: a depot or a sensor that has not been covered for this long is shown as stale or silent.
/// A quiet depot has its [`tiertrack_query::StaleAfter::leeway`] more.
pub const STALE_AFTER: Duration = secs(10);
/// A sensor is listed as silent after this long.
pub const SENSOR_QUIET: Duration = secs(3);
/// How far a true log clock may be ahead of the root's. A sensor with a period is listed as silent this long after twice
/// that, so that it is not early by either. With the most that a depot stays fresh, that is within [`STALE_AFTER`].
pub const LOG_TIME_ERROR: Duration = millis(250);
/// A reason for rejecting readings is reported for this long after it was last seen, and twice the sensor's period. So a
/// fault that recurs raises one alarm.
pub const REJECTION_CURRENT: Duration = secs(300);
/// A cursor may trail the clock by this much in order to be exactly one beat after the last, which costs no bytes.
pub const CURSOR_ROUNDING: Duration = millis(80);
/// The least that a depot stays fresh after a cursor, about 6.8 s. It is what is left of [`STALE_AFTER`] after both of
/// those, even if the log clock is being slowed.
pub const LEAST_FRESHNESS: Duration = STALE_AFTER.minus(LogClock::longest(SENSOR_QUIET.plus(CURSOR_ROUNDING)));
/// A depot whose sensors have all spoken lately stays fresh for longer, in steps of this length.
pub const FRESHNESS_STEP: Duration = millis(250);
/// Coverage this old may be shown as stale, even by a root whose clock is a little behind.
pub const MAY_BE_STALE: Duration = secs(8);
/// How far ahead of a root the coverage of a depot with a true clock may be.
pub const COVERAGE_SKEW: Duration = secs(1);
/// How long an ended window waits for its slowest depot: the 10 s after which a depot is stale, and time for one move.
pub const GRACE: Duration = STALE_AFTER.plus(secs(5));
/// A rule that is put takes effect this much later, so that a hub that is well has no report past then without it. That is a commit
/// and a message with a lost packet, the quarter of a beat in which a hub starts no revision, and 250 ms of a depot's clock.
pub const RULE_NOTICE: Duration = millis(1500);
/// A move takes effect this long after it is asked for, by when both depots have heard of it if their links are up.
pub const MOVE_NOTICE: Duration = RULE_NOTICE;
/// How long a hub's report waits for a depot that is past that time to report under the rule: two round trips, each with a lost packet.
pub const RULE_REPORT_WAIT: Duration = GATHER.times(2);

// ---- Quiet depots ----

/// The longest between a quiet depot's reports. Only what has been covered is archived, so each report leaves the archive this far
/// behind. A beat, an acknowledgement and [`Tuning::gather_pieces`] take the rest of promise 8's two minutes.
pub const LONGEST_PACE: Duration = secs(104);
/// The longest that a quiet depot with nothing urgent waits for its own hub before it tries another. That outlasts an election, a
/// hub's restart, and the move of its neighbours.
pub const LONGEST_WAIT_FOR_HOME: Duration = secs(15);
/// Its slowest pace of dials, which it has from a `stale_after` of about 6 minutes.
pub const SLOWEST_DIALS: Duration = secs(5);

impl Tuning {
    /// The time between a depot's routine reports, in whole beats. A hub may fall silent just after taking a report, and the depot
    /// finds that out only with the next. So two must fit in its leeway, with a quarter of that left to move in.
    pub fn pace(self, stale_after: StaleAfter) -> Duration {
        let pace = (self.beat + millis(stale_after.leeway() * 3 / 8)).min(LONGEST_PACE);
        (pace / self.beat).max(1) * self.beat
    }

    /// How much longer than a beat that is.
    pub fn rest(self, stale_after: StaleAfter) -> Duration {
        self.pace(stale_after) - self.beat
    }
}

// ---- A depot's start and its disk ----

/// A depot may report coverage this far past its last write, and after a restart logs nothing within it. With a batch
/// every second, sealing then needs no write of its own.
pub const SEAL_LEASE: Duration = millis(1200);
/// Hubs may be starting too, so a depot that has just started tries only its home for this long.
pub const FIRST_START_WAIT: Duration = secs(5);
/// The same for a depot that has run before, whose home is most likely up.
pub const RESTART_WAIT: Duration = millis(1500);
/// Long enough to dial a hub over a cellular link, and hear from it whether the clock has jumped.
pub const CLOCK_WAIT: Duration = millis(2500);

/// How often to see whether the log can be trimmed.
pub const TRIM_EVERY: Duration = secs(60);
/// The same on a full disk, which refuses its sensors meanwhile.
pub const TRIM_WHEN_FULL_EVERY: Duration = secs(4);

// ---- The archive ----

/// How much log time goes in a piece, unless it is tuned down. A piece is stored about 12 s after it ends, and is promised
/// within [`ARCHIVE_EVERY`] more, which leaves room for a move and a slow store.
pub const ARCHIVE_EVERY: Duration = secs(60);
/// How long the first archive that a hub offers waits for a second hub's. Their first pieces end at one time, and come within a root's
/// heartbeat and a hub's. That piece is still stored well within the promised two minutes.
pub const SECOND_ARCHIVE_OFFER: Duration = secs(20);
/// Another hub is asked to store sensors' moves if the last has not done so in this time.
pub const MOVES_RETRY: Duration = Duration::from_secs(10);
/// The least time between a piece's chunks, which keeps them well under a hub's limit on messages.
pub const CHUNK_EVERY: Duration = millis(20);
/// How soon a depot tries again to read a piece from its log.
pub const PIECE_RETRY: Duration = secs(5);

/// A hub that is fetching for a depot waits this long for its own disk, and then as long for other hubs'. Each takes a few milliseconds.
pub const SEARCH_A_DISK: Duration = millis(1500);
/// It answers within this, which leaves the archive 5 s.
pub const LONGEST_SEARCH: Duration = secs(8);
/// A depot asks another hub too if one has not answered by then, and asks again those that had nothing. A piece takes half a second.
pub const FETCH_ELSEWHERE: Duration = secs(2);
/// A depot does without what nobody has supplied while it has had a link for this long. A hub restarts and is dialled again in about
/// 6 s, and a depot must be current within 30.
pub const HOLE_AFTER: Duration = secs(12);
/// A depot tells the root this often of the hubs that it waits for. The alarm comes with the second time.
pub const AWAITING_EVERY: Duration = secs(10);
/// Hubs get totals each hour, so a search for the newest ends at any that are no older than this.
pub const RECENT_TOTALS: Duration = secs(2 * 3600);
/// How long a piece of a backlog waits for others to be stored with. The next one cannot come until it has been.
pub const GATHER_BACKLOG: Duration = millis(500);

impl Tuning {
    /// How long any other piece waits, since a store charges for each write. Depots hear that the root has confirmed a
    /// piece's end within a few heartbeats of one another.
    pub fn gather_pieces(self) -> Duration {
        self.archive_every / 6
    }
}

// ---- Copied depots and suspect hubs ----

/// The process that reports for a depot keeps its place until it would be shown as stale.
pub const OWNER_HOLD: Duration = STALE_AFTER;
/// Against a copy that has readings waiting, it keeps its place for this long after it has caught up. Each change of hands costs a
/// fetch of the last turn's readings, so most of a turn should be left for its own.
pub const OWNER_TURN: Duration = secs(60);
/// A copy that is running dials again within 20 s, so one that has missed two turns has been switched off.
pub const COPY_GONE: Duration = secs(45);
/// A hub asks for a fresh warrant no more often than the first for any one depot, and sends such asks no more often than the second.
pub const WARRANT_GAPS: (Duration, Duration) = (secs(2), millis(250));
/// How far a cursor may be past the roots' time, or its depot's own [word](crate::warrant::Lead): at its hub, and at the roots. That word may have
/// waited for credit. The roots allow more, so that no depot can get its hub refused.
pub const UNSIGNED_LEAD: (Duration, Duration) = (secs(50), secs(60));
/// A held depot is welcomed again this often, and whenever the catalog changes. Each try costs the roots about 100 bytes.
pub const HELD_RETRY: Duration = Duration::from_millis(20_000);
/// Restored roots wait this long for a depot that was retired after their backup. Windows must settle within 30 s of their hubs being
/// back, and letting the depot go may take the other half.
pub const ARREARS_WAIT: Duration = Duration::from_millis(15_000);
/// A hub that has been asked for part of the catalog's history has this long, and another is then asked. It may be waiting for credit.
pub const HISTORY_RETRY: Duration = Duration::from_millis(10_000);

// ---- Wrong clocks ----

/// The longest step that the roots' clocks, or a hub's word to a depot, can make alone: more than any time zone, far less than a wrong year.
pub const LONGEST_LEAP: Duration = hours(25);
/// A depot remembers that its log is this far ahead of the roots. No word of theirs comes so late, and it adds little to a leap.
pub const FAR_AHEAD: Duration = millis(600_000);
/// The longest step forward that most hubs' clocks can second: a long holiday, and no wrong year.
pub const LONGEST_SECONDED_LEAP: Duration = hours(90 * 24);
/// A clock that says that its depot was off for longer than this is not believed without a second opinion.
pub const LONGEST_DOWNTIME: Duration = hours(7 * 24);
/// Nothing is forgotten by a clock's lead on the time that has been seen to pass, until that lead has lasted at least this long.
pub const LEAD_BELIEVED_AFTER: Duration = hours(7 * 24);
/// A depot that restarts keeps its readings up to this much longer, until that is made up.
pub const SAVE_CALENDAR_EVERY: Duration = hours(1);
/// A depot's clock and the root's agree if they are this close, given the time that the root's took to arrive.
pub const CLOCKS_AGREE: Duration = secs(2);
/// Word from the root can be this old, so a wall clock that is ahead of it by less may well be right.
pub const ROOT_TIME_DELAY: Duration = secs(30);
/// How long the root must disagree with a depot's clock before the depot gives way. It is then current within 30 s.
pub const DEPOT_CLOCK_WAIT: Duration = secs(12);
/// How long a depot whose clock has leapt turns down welcomes that lack the root's time. Rebooted roots have it once
/// most hubs have linked to second it. With a [`REDIAL_EVERY`] more, the depot is current within 30 s.
pub const ROOT_TIME_WAIT: Duration = secs(18);
/// A wall clock that is behind the log by less than this is merely in need of NTP.
pub const SLOW_WALL_CLOCK: Duration = secs(60);
/// How far ahead of the depot's clock a reading may be.
pub const READING_AHEAD: Duration = secs(60);
/// The contract's: roots' clocks that are this close agree, and a clock that is further from the network's time raises an alarm.
pub const CLOCK_TOLERANCE: Duration = secs(5);
/// The time follows a step of most roots' clocks at once if it is no larger than this.
pub const SMALL_CLOCK_STEP: Duration = secs(2);
/// A larger step must last this long, so that a mistake can be corrected before any log has followed it. With its notice and half
/// a minute for elections, that is the ten minutes that are promised.
pub const ROOT_CLOCK_WAIT: Duration = secs(600 - 30).minus(CLOCK_STEP_NOTICE);
/// Depots hear of a step forward this long before answers show it: their own wait, and time for heartbeats to come down
/// and reports to go up.
pub const CLOCK_STEP_NOTICE: Duration = DEPOT_CLOCK_WAIT.plus(secs(18));
/// A step's wait starts again if the leader has seen no majority for it for this long, which is more than a root takes to restart.
pub const STEP_LAPSES: Duration = secs(30);
/// A hub's clock seconds a step of days if it is this close. Two clocks do not make the same mistake by chance.
pub const HUB_SECONDS_WITHIN: Duration = secs(60);
/// A hub whose clock is wrong says so with a root's next heartbeat after this long. That costs it under 10 bytes/s.
pub const HUB_CLOCK_EVERY: Duration = secs(10);
/// The leader goes by that for this long, which allows for one that is missed.
pub const HUB_CLOCK_KEPT: Duration = HUB_CLOCK_EVERY.plus(ROOT_TO_HUB_HEARTBEAT).times(2);

// ---- Drill-down ----

/// How long a hub waits for its depots and for spare budget. The root waits [`ANSWER`] longer.
pub const INQUIRY_TIMEOUT: Duration = secs(6);
/// How long depots have to say which units they have.
pub const UNITS_TIMEOUT: Duration = secs(2);
/// How long it waits for a history, from the depot and the archive. That leaves a second to find spare budget in.
pub const HISTORY_TIMEOUT: Duration = INQUIRY_TIMEOUT.minus(secs(1));
/// A depot that is asked which of a moved sensor's readings it has searches for this long, and leaves the rest for the next question.
pub const CHECK_TIMEOUT: Duration = secs(5);
/// A depot waits this long for another's reply. That may wait five beats for the root to confirm what it has logged.
pub const RELAY_TIMEOUT: Duration = secs(20);
/// It asks again after the first of these if nothing came of that, and then ever less often, up to the second.
pub const RELAY_RETRY: (Duration, Duration) = (secs(1), secs(16));
/// A moved sensor's old depot waits this long for its broker's queue, or for more of it. What comes later is passed on to the new depot.
pub const RELEASE_WAIT: Duration = secs(20);
/// A reading may be dated a minute ahead, and a clone or an image that has yet to link goes on taking them.
pub const TAKEN_AFTER_RELEASE: Duration = secs(600);
/// A depot that has not given a history by then may be dead, so the archive is asked too.
pub const ASK_ARCHIVE_AFTER: Duration = secs(2);

// ---- Joining, renewal and the list of nodes ----

/// How long a node waits for the root's reply through a hub, before it asks again.
pub const ENROLMENT_TIMEOUT: Duration = secs(10);
/// A hub sends requests no more often than this, so that those which come together share a packet.
pub const ENROLMENT_GATHER: Duration = secs(1);
/// A request that has waited at a hub for this long is dropped, since its reply would come too late.
pub const ENROLMENT_QUEUE: Duration = secs(8);
/// A hub passes on one join in this time, on average, so strangers can cost it about 40 bytes/s.
pub const JOIN_GAP: Duration = secs(5);
/// How long news of a node waits for that of others, which restart or reconnect with it.
pub const FACTS_GATHER: Duration = secs(3);
/// A hub sends such news at most this often, so a rolling upgrade costs it under 10 bytes/s.
pub const FACTS_GAP: Duration = secs(15);
/// With no budget to spare it waits this much longer, which outlasts a recovery.
pub const FACTS_WITHOUT_SPARE: Duration = secs(20);
/// After this long, a depot's next handshake is reported even if it shows nothing new.
pub const FACTS_REFRESH: Duration = hours(1);

// ---- Alarms ----

/// A loss cannot be undone, so its alarm stands until every shift has seen it.
pub const LOSS_STANDS_FOR: Millis = 86_400_000;

// ---- Alerts for excursions ----

/// An alert's end is repeated for this long, in case a deposed leader's last delivery lands after it.
pub const REPEAT_RESOLVED: Duration = secs(300);
/// An excursion that has ended waits this long for the roots to be given an Alertmanager.
pub const ALERT_WAITS: Duration = hours(24);
