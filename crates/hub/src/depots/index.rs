//! How a hub finds the links and members that an event or a deadline concerns.

use std::collections::BTreeSet;

use tiertrack_protocol::Conn;
use tiertrack_protocol::message::{Need, ProcessId};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_query::DepotId;

use super::{DepotLink, Stage};
use crate::Hub;
use crate::cohort::member::Member;
use crate::indexed::{Indexable, Indexed};

/// A look at every member takes under a microsecond for each, so looks that are this far apart take a seventh of the hub's time at most.
const MEMBERS_A_MILLISECOND: usize = 150;

pub(crate) type Links = Indexed<Conn, DepotLink>;
pub(crate) type Members = Indexed<DepotId, Member>;

/// An index that names no time files all under one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LinkIndex {
    ExpiresAt,
    RetryAt,
    /// It has yet to answer.
    CalledAt,
    /// It was welcomed or hurried, and its report is waited for.
    PromptedAt,
    StrandedUntil,
    /// Its reports flow. The time is that of [`beat_as_time`], for the last.
    ReportedIn,
    /// It asks to be welcomed, and has had a hub before.
    Returning,
    UntoldWithdrawal,
    LastWords,
    Retired,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum MemberIndex {
    Unadopted,
    NeedsConfig,
    OutrunsMove,
    Staging,
    Published,
    /// It owes some of a query's past.
    Filling,
    /// It is catching up. The time is that of its last report.
    Behind,
}

pub(super) fn beat_as_time(beat: i64) -> Mono {
    Mono::from_millis(beat)
}

impl Indexable for DepotLink {
    type Index = LinkIndex;
    const INDEXES: &[LinkIndex] = {
        use LinkIndex::*;
        &[
            ExpiresAt,
            RetryAt,
            CalledAt,
            PromptedAt,
            StrandedUntil,
            ReportedIn,
            Returning,
            UntoldWithdrawal,
            LastWords,
            Retired,
        ]
    };

    fn name(&self) -> &str {
        self.name()
    }

    fn time_in(&self, index: LinkIndex) -> Option<Mono> {
        let DepotLink { application, session, .. } = self;
        let is_in = match index {
            LinkIndex::ExpiresAt => return Some(self.expires_at()),
            LinkIndex::RetryAt => return application.retry_at(),
            LinkIndex::CalledAt => return application.called_at(),
            LinkIndex::PromptedAt if self.is_quiet() => false,
            LinkIndex::PromptedAt => {
                return matches!(self.stage(), Stage::Welcomed | Stage::Opened).then(|| session.prompted_at());
            }
            LinkIndex::StrandedUntil => return self.heartbeats.stranded_until(),
            LinkIndex::ReportedIn => return session.last_beat().filter(|_| self.is_flowing()).map(beat_as_time),
            LinkIndex::Returning => {
                self.stage() == Stage::Idle && application.is_asking() && application.need() != Need::Seeking(None)
            }
            LinkIndex::UntoldWithdrawal => application.has_untold_withdrawal(),
            LinkIndex::LastWords => matches!(self.retired, Some((_, Some(_)))),
            LinkIndex::Retired => self.retired_as().is_some(),
        };
        is_in.then_some(Mono::ZERO)
    }
}

impl Indexable for Member {
    type Index = MemberIndex;
    const INDEXES: &[MemberIndex] = {
        use MemberIndex::*;
        &[Unadopted, NeedsConfig, OutrunsMove, Staging, Published, Filling, Behind]
    };

    fn name(&self) -> &str {
        self.name()
    }

    fn time_in(&self, index: MemberIndex) -> Option<Mono> {
        let is_in = match index {
            MemberIndex::Unadopted => !self.is_adopted(),
            MemberIndex::NeedsConfig => self.needs_config(),
            MemberIndex::OutrunsMove => self.outruns_a_move(self.cursor()),
            MemberIndex::Staging => self.is_staging(),
            MemberIndex::Published => self.published().is_some(),
            MemberIndex::Filling => self.cursor().filling.is_owed,
            MemberIndex::Behind => return self.is_behind().then(|| self.reported_at()),
        };
        is_in.then_some(Mono::ZERO)
    }
}

impl Hub {
    /// How many times it has looked at a link or a member. Tests hold this to what events concern.
    pub fn work_done(&self) -> u64 {
        self.links.visits() + self.members.visits()
    }

    pub(crate) fn conns_named(&self, name: &str, is_wanted: impl Fn(&DepotLink) -> bool) -> Vec<Conn> {
        self.links.named(name).filter(|(_, link)| is_wanted(link)).map(|(conn, _)| conn).collect()
    }

    /// The links that speak for a member.
    pub(crate) fn conns_of(&self, depot: DepotId) -> Vec<Conn> {
        let member = self.members.get(&depot);
        member.map(|member| self.conns_named(member.name(), |link| link.speaks_for(depot))).unwrap_or_default()
    }

    /// The member that this process has been admitted as.
    pub(super) fn member_run_by(&self, name: &str, process: ProcessId) -> Option<(DepotId, &Member)> {
        self.members.named(name).find(|(_, member)| member.is_run_by(name, process))
    }

    /// The links that have changed since the last call, or whose members have.
    pub(super) fn take_changed_links(&mut self) -> BTreeSet<Conn> {
        let mut conns = self.links.take_changed();
        for depot in self.members.take_changed() {
            conns.extend(self.links.named(self.members[&depot].name()).map(|(conn, _)| conn));
        }
        conns
    }

    /// The least time between two looks at all members that find nothing to do. For a small hub it is none.
    pub(crate) fn scan_gap(&self) -> Duration {
        Duration::from_millis((self.members.len() / MEMBERS_A_MILLISECOND) as i64)
    }
}
