//! Messages on their way down the tree. They cost depots their cellular bytes, and hubs their acknowledgements.

use std::mem::take;
use std::sync::Arc;

use tiertrack_query::Allowance;
use tiertrack_records::fetch::{Answer, Traced};

use super::coder::{Coder, Field};
use super::depot_config::Common;
use super::extract::Extracts;
use super::mixer::context;
use super::slot::Purpose;
use super::sync::LastSync;
use super::table::{Id, Sort, Table};
use super::trend::Trend;
use super::{Format, Message, depot_config};
use crate::amendment::Amend;
use crate::credit::Spacing;
use crate::message::{HubHeartbeat, HubToDepot, LayoutChange, Revision, RootHeartbeat, RootToHub, Welcome};
use crate::time::ClockOffset;
use crate::warrant::{Terms, Warrant};
use crate::{DepotConfig, Digest};

#[derive(Default)]
pub struct ToDepot {
    clock: Trend,
    confirmed: Trend,
    wall_offset: Option<ClockOffset>,
    loan: u32,
    fetched: Option<Box<Extracts>>,
    warrant: Warrant,
    config: Arc<DepotConfig>,
}

impl Message for HubToDepot {}

impl Format for HubToDepot {
    type Model = ToDepot;
    const MOST_BYTES: usize = 16 << 20;
    const MOST_ITEMS: usize = 4 << 20;
    const COUNTERS: usize = 1 << 12;

    fn blank() -> Self {
        HubToDepot::Heartbeat(HubHeartbeat::default())
    }

    fn code(&mut self, coder: &mut Coder, model: &mut ToDepot) {
        let (lend, fetched) =
            (HubToDepot::Lend { number: 0, slices: vec![] }, HubToDepot::Fetched { id: 0, answer: Answer::NOTHING });
        let blanks =
            [Self::blank(), lend, HubToDepot::Welcome(Box::default()), fetched, HubToDepot::Amend(Box::default())];
        if !coder.variant(blanks, self) {
            return;
        }
        match self {
            HubToDepot::Heartbeat(heartbeat) => model.heartbeat(coder, heartbeat),
            HubToDepot::Lend { number, slices } => {
                coder.int(Field::Serial, &[0], i128::from(model.loan) + 1, number);
                model.loan = *number;
                amounts(coder, slices);
            }
            HubToDepot::Welcome(welcome) => model.welcome(coder, welcome),
            HubToDepot::Amend(amend) => model.amend(coder, amend),
            HubToDepot::Fetched { id, answer } => {
                coder.int(Field::Serial, &[1], 0, id);
                if coder.variant([Answer::Records(Traced::default())], answer)
                    && let Answer::Records(traced) = answer
                {
                    model.fetched.get_or_insert_default().code_traced(coder, traced);
                }
            }
            _ => {}
        }
    }
}

impl ToDepot {
    fn heartbeat(&mut self, coder: &mut Coder, heartbeat: &mut HubHeartbeat) {
        let HubHeartbeat { clock, wall_offset, confirmed, hold, no_root, may_fill, may_pay } = heartbeat;
        self.clock.code(coder, Field::Clock, 0, clock.millis_mut());
        self.confirmed.code_unless_still(coder, Field::Clock, 1, confirmed);
        coder.usually(0, &self.wall_offset, wall_offset);
        self.wall_offset = *wall_offset;
        *hold = coder.is(Field::Flag, &[1], *hold);
        *no_root = coder.is(Field::Flag, &[2], *no_root);
        coder.usually(context!(Field::Flag, 2, 1), &tiertrack_query::Filled::NONE, may_fill);
        coder.usually(context!(Field::Flag, 2, 2), &None, may_pay);
    }

    fn amend(&mut self, coder: &mut Coder, Amend { amendment, loan, warrant }: &mut Amend) {
        let mut tokens = amendment.tokens.take();
        coder.plain(amendment);
        if coder.is(Field::Flag, &[context!(Field::Flag, 8, 0)], tokens.is_some()) {
            depot_config::code_tokens(coder, &mut self.config, tokens.get_or_insert_default());
        }
        amendment.tokens = tokens;
        coder.int(Field::Serial, &[0], i128::from(self.loan) + 1, loan);
        self.loan = *loan;
        code_warrant(coder, &mut self.warrant, warrant);
    }

    fn welcome(&mut self, coder: &mut Coder, welcome: &mut Welcome) {
        let (mut config, mut heartbeat) = (welcome.config.take(), take(&mut welcome.heartbeat));
        let (mut per_depot, mut warrant) = (take(&mut welcome.per_depot), welcome.warrant.take());
        coder.plain(welcome);
        code_warrant(coder, &mut self.warrant, &mut warrant);
        welcome.warrant = warrant;
        Table::new(Sort::Direct, 0).spans(coder, Purpose::Change, &mut per_depot);
        self.heartbeat(coder, &mut heartbeat);
        depot_config::code(coder, &mut Common::default(), &mut self.config, welcome.digest, &mut config);
        (welcome.config, welcome.per_depot, welcome.heartbeat, self.loan) = (config, per_depot, heartbeat, 0);
    }
}

#[derive(Default)]
pub struct ToHub {
    clock: Trend,
    wall_offset: i128,
    budget_offset: i128,
    generation: u64,
    seq: Trend,
    grant: u64,
    granted: u64,
    bulk: u64,
    today: i64,
    usage: [u8; 30],
    leaders: u64,
    version: u64,
    config: Arc<DepotConfig>,
    common: Common,
    sync: LastSync,
    warrant: Warrant,
}

impl Message for RootToHub {}

impl Format for RootToHub {
    type Model = ToHub;
    const MOST_BYTES: usize = 128 << 20;
    const MOST_ITEMS: usize = 16 << 20;
    const COUNTERS: usize = 1 << 16;

    fn blank() -> Self {
        RootToHub::Heartbeat(RootHeartbeat::default())
    }

    fn code(&mut self, coder: &mut Coder, model: &mut ToHub) {
        let mut warrants = Vec::from_iter(self.warrants().into_iter().map(|(_, it)| it.take())).into_iter();
        self.code_without_warrants(coder, model);
        for (_, warrant) in self.warrants() {
            *warrant = warrants.next().flatten();
            code_warrant(coder, &mut model.warrant, warrant);
        }
    }
}

impl RootToHub {
    fn code_without_warrants(&mut self, coder: &mut Coder, model: &mut ToHub) {
        let grants = RootToHub::Grants { number: 0, grants: Vec::new(), urgent: false };
        let (places, revise) = (RootToHub::Places(Vec::new()), RootToHub::Revise(Revision::default()));
        if !coder.variant([Self::blank(), grants, places, RootToHub::Sync(Box::default()), revise], self) {
            return;
        }
        match self {
            RootToHub::Heartbeat(RootHeartbeat {
                clock,
                wall,
                applied: (generation, seq),
                granted,
                bulk,
                spacing,
                has_spare,
                usage,
                has_leader,
                today,
                leaders,
                budget_clock,
                repaid,
                version,
            }) => {
                model.clock.code(coder, Field::Clock, 0, clock.millis_mut());
                coder.int(Field::Clock, &[1], i128::from(clock.as_millis()) + model.wall_offset, wall);
                coder.int(Field::Serial, &[0], model.generation.into(), generation);
                model.seq.code(coder, Field::Serial, 1, seq);
                coder.int(Field::Amount, &[1], model.granted.into(), granted);
                coder.int(Field::Amount, &[4], model.bulk.into(), bulk);
                model.bulk = *bulk;
                let is_spaced = coder.is(Field::Flag, &[4], *spacing == Spacing::TwoBeats);
                *spacing = if is_spaced { Spacing::TwoBeats } else { Spacing::OneBeat };
                *has_spare = coder.is(Field::Flag, &[2], *has_spare);
                for (part, last) in usage.0.iter_mut().zip(&mut model.usage) {
                    coder.int(Field::Amount, &[2], (*last).into(), part);
                    *last = *part;
                }
                *has_leader = coder.is(Field::Flag, &[3], *has_leader);
                coder.int(Field::Serial, &[3], model.leaders.into(), leaders);
                coder.int(Field::Clock, &[2], model.today.into(), today);
                model.today = *today;
                coder.int(Field::Amount, &[3], 0, repaid);
                if coder.is(Field::Flag, &[5], budget_clock.is_some()) {
                    let (read, clock) = (budget_clock.get_or_insert_default(), i128::from(clock.as_millis()));
                    coder.int(Field::Clock, &[3], clock + model.budget_offset, read.millis_mut());
                    model.budget_offset = i128::from(read.as_millis()) - clock;
                }
                if coder.is(Field::Flag, &[6], version.is_some()) {
                    let version = version.get_or_insert_default();
                    coder.int(Field::Serial, &[4], model.version.into(), version);
                    model.version = *version;
                }
                (model.granted, model.leaders) = (*granted, *leaders);
                (model.wall_offset, model.generation) =
                    (i128::from(*wall) - i128::from(clock.as_millis()), *generation);
            }
            RootToHub::Grants { number, grants, urgent } => {
                coder.int(Field::Serial, &[2], i128::from(model.grant) + 1, number);
                model.grant = *number;
                *urgent = coder.is(Field::Flag, &[1], *urgent);
                amounts(coder, grants);
                model.sync.regrant(grants);
            }
            RootToHub::Sync(sync) => model.sync.code(coder, sync),
            RootToHub::Revise(revision) => {
                let wholes: Vec<_> = whole_configs(revision).map(|(_, config)| config.take()).collect();
                coder.plain(revision);
                let mut wholes = wholes.into_iter();
                for (digest, config) in whole_configs(revision) {
                    *config = wholes.next().flatten();
                    depot_config::code(coder, &mut model.common, &mut model.config, digest, config);
                }
            }
            RootToHub::Places(places) => {
                let found = places.iter_mut().filter_map(|(_, place)| place.as_mut());
                let bulky =
                    found.map(|place| (place.config.take(), take(&mut place.per_depot), take(&mut place.digest)));
                let mut bulky = bulky.collect::<Vec<_>>().into_iter();
                coder.plain(places);
                for place in places.iter_mut().filter_map(|(_, place)| place.as_mut()) {
                    (place.config, place.per_depot, place.digest) = bulky.next().unwrap_or_default();
                    coder.digest(context!(Field::Layout, 10), model.sync.digest(place.depot), &mut place.digest);
                    Table::new(Sort::Direct, place.depot).spans(coder, Purpose::Change, &mut place.per_depot);
                    model.sync.expect(place);
                    depot_config::code(coder, &mut model.common, &mut model.config, place.digest, &mut place.config);
                }
            }
            _ => {}
        }
    }
}

/// Against the `last` on this link, which most likely has the same certificate and edition.
fn code_warrant(coder: &mut Coder, last: &mut Warrant, warrant: &mut Option<Arc<Warrant>>) {
    if !coder.is(Field::Flag, &[context!(Field::Flag, 7, 0)], warrant.is_some()) {
        return;
    }
    let warrant = Arc::make_mut(warrant.get_or_insert_default());
    let Warrant { terms, signature } = warrant;
    let Terms {
        config,
        branches,
        restore_id,
        edition,
        is_retired,
        covered_to,
        reach,
        nonce,
        wall,
        unsigned_to,
        written_off_to,
    } = terms;
    let on = |part: u8| context!(Field::Flag, 7, part);
    coder.usually(on(1), &None, config);
    coder.usually(on(2), &last.terms.branches, branches);
    coder.usually(on(3), &last.terms.restore_id, restore_id);
    coder.usually(on(4), &last.terms.edition, edition);
    coder.usually(on(5), &false, is_retired);
    coder.int(Field::Clock, &[on(6)], last.terms.covered_to.into(), covered_to);
    coder.int(Field::Clock, &[on(20)], last.terms.reach.into(), reach);
    coder.usually(on(7), &last.terms.nonce, nonce);
    coder.usually(on(8), &last.terms.wall, wall);
    coder.usually(on(21), &last.terms.unsigned_to, unsigned_to);
    coder.usually(on(25), &last.terms.written_off_to, written_off_to);
    coder.usually(on(9), &last.signature.serial, &mut signature.serial);
    coder.usually(on(10), &last.signature.signer, &mut signature.signer);
    coder.usually(on(11), &last.signature.bytes, &mut signature.bytes);
    if coder.afford(1 + branches.len()) {
        last.clone_from(warrant);
    }
}

fn whole_configs(revision: &mut Revision) -> impl Iterator<Item = (Digest, &mut Option<Arc<DepotConfig>>)> {
    revision.members.iter_mut().filter_map(|member| match &mut member.layout {
        LayoutChange::Replaced(config) => Some((member.digest, config)),
        _ => None,
    })
}

/// Grants or slices. Few different amounts occur, and neighbours are often alike.
pub(super) fn amounts<I: Id>(coder: &mut Coder, amounts: &mut Vec<(I, Allowance)>) {
    let mut previous = (I::default(), 0);
    coder.list(context!(Field::Amount), amounts, |coder, (id, amount)| {
        id.code(coder, context!(Field::Amount), previous.0);
        let (family, place) = id.split();
        let is_kin = family == previous.0.split().0;
        let contexts = [0, context!(is_kin, previous.1), context!(family, place)];
        coder.int(Field::Amount, &contexts, 0, amount);
        previous = (*id, *amount);
    });
}
