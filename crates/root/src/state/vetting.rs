//! Whether an operator's change is safe to make.
//!
//! What is committed is applied by every root, and again at every replay. So a root first tries a change on a copy of its state,
//! where a panic or a long wait harms nobody. Refusals that are made here are never replayed, so a release may add to them.

use std::collections::BTreeSet;

use tiertrack_query::effort::in_shares;
use tiertrack_query::{Catalog, DepotId, Layout, MOST_MEMBERS, Outline, Problems, Version};

use super::State;
use crate::{Change, Command, Outcome};
use tiertrack_protocol::TokenHash;

/// A depot saves its layout in a note of at most 6 MiB, with its tokens and its own numbering of its sensors.
const MOST_LAYOUT_BYTES: usize = 4 << 20;
/// Beside those whose outlines leave a doubt, so many of the heaviest layouts are compiled, in case that meets a bug.
const ALWAYS_COMPILED: usize = 1;

impl State {
    /// Why a [`Command::Vetted`] is not to be made after all. A token's role never changes, and was checked with its request.
    pub(super) fn objection(&self, token: &TokenHash, tried_on: Option<Version>) -> Option<Outcome> {
        let time = self.recorded_time().unwrap_or(0);
        if self.authorize(token).is_none_or(|(_, token)| token.ended_by(time).is_some()) {
            return Some(Outcome::Unauthorized);
        }
        tried_on.filter(|&version| version != self.catalog.version).map(|_| Outcome::Overtaken)
    }

    /// A copy that commands can be applied to. It shares the large parts.
    pub fn duplicate(&self) -> State {
        State {
            index: self.index.clone(),
            totals: self.totals.clone(),
            extremes: self.extremes.clone(),
            foresight: self.foresight.clone(),
            ..self.saved()
        }
    }

    /// Applies an operator's command to a [`State::duplicate`]. It refuses too if some depot could not take the result.
    pub fn rehearse(mut self, command: Command) -> Result<(), Problems> {
        let adds = |change: &Change| !matches!(change, Change::DeleteQuery { .. } | Change::DeleteRule { .. });
        let (may_grow, before) =
            (matches!(&command, Command::Admin { change, .. } if adds(change)), self.catalog.clone());
        match &command {
            Command::Admin { change: Change::ApplyFleet(fleet), .. } => fleet.check_for_slips()?,
            Command::Admin { change: Change::PatchFleet(patch), .. } => patch.check_for_slips()?,
            _ => {}
        }
        let outcome = self.apply(command).outcome;
        match &outcome {
            Outcome::Query { id, .. } => self.catalog.queries[id].check_for_slips()?,
            Outcome::Fleet(diff) => {
                diff.hubs_added.iter().chain(&diff.depots_added).try_for_each(|it| self.check_name(it))?
            }
            _ => {}
        }
        match outcome {
            Outcome::Refused(problems) => Err(problems),
            Outcome::Rule { id, .. } if !before.rules.has_had(id) => {
                self.check_ended_rules().and_then(|()| self.check_layouts(&before))
            }
            _ if may_grow && self.catalog.version != before.version => self.check_layouts(&before),
            _ => Ok(()),
        }
    }

    fn check_name(&self, node: &str) -> Result<(), Problems> {
        let refusal = |_| Err(Problems(vec![format!("`{node}` is a root's name; give that hub or depot another")]));
        self.root_facts(node).map_or(Ok(()), refusal)
    }

    /// Whether every depot could take its part of a catalog that a network is to be founded with.
    pub fn check_founding(catalog: &Catalog) -> Result<(), Problems> {
        catalog.standing().try_for_each(|(_, query)| query.check_for_slips())?;
        let windows = kinds_of_window(catalog);
        let weights = in_shares(&catalog.depot_ids(), |share| {
            let mut compiler = catalog.compiler();
            Vec::from_iter(share.iter().map(|&id| weigh(catalog, id, &Outline::of(&compiler.layout(id)), windows)))
        });
        State { catalog: catalog.clone().into(), ..State::default() }
            .check_heaviest(&Catalog::default(), weights.concat())
    }

    fn check_layouts(&self, before: &Catalog) -> Result<(), Problems> {
        let windows = kinds_of_window(&self.catalog);
        let weights = (0..).zip(&self.index.outlines).map(|(id, outline)| weigh(&self.catalog, id, outline, windows));
        self.check_heaviest(before, weights.collect())
    }

    /// A layout that was too large already may stay so, since otherwise no change at all could be made.
    fn check_heaviest(&self, before: &Catalog, weights: Vec<f64>) -> Result<(), Problems> {
        let mut depots = Vec::from_iter(weights.into_iter().zip(0..=DepotId::MAX));
        depots.retain(|&(_, depot)| self.catalog.depots[depot as usize].retired_at.is_none());
        depots.sort_by(|a, b| b.0.total_cmp(&a.0));
        depots.truncate(depots.partition_point(|&(weight, _)| weight > 1.0).max(ALWAYS_COMPILED));

        let (mut compiler, mut earlier) = (self.catalog.compiler(), before.compiler());
        for (_, depot) in depots {
            let layout = compiler.layout(depot);
            let bytes = size(&layout);
            let is_no_worse = |old: Layout| bytes <= size(&old) && (layout.is_sound() || !old.is_sound());
            if (bytes <= MOST_LAYOUT_BYTES && layout.is_sound())
                || ((depot as usize) < before.depots.len() && is_no_worse(earlier.layout(depot)))
            {
                continue;
            }
            return Err(Problems(vec![format!(
                "depot `{}` could not take this: its {} sensors under all the queries and rules would come to {:.1} MiB and {} \
                 million terms, and a depot can take {} MiB, 16 million terms and 256 kinds of window; narrow a WHERE, give a \
                 percentile a wider `within`, delete some queries or rules, or split the depot",
                self.catalog.depots[depot as usize].name,
                layout.sensors.len(),
                bytes as f64 / f64::from(1 << 20),
                layout.measures.iter().map(|it| it.sensors.len()).sum::<usize>().div_ceil(1_000_000),
                MOST_LAYOUT_BYTES >> 20,
            )]));
        }
        Ok(())
    }
}

/// It is over one if the depot may be unable to take its layout.
fn weigh(catalog: &Catalog, depot: DepotId, outline: &Outline, kinds_of_window: usize) -> f64 {
    let terms = outline.most_members().max(kinds_of_window * catalog.depots[depot as usize].sensors.len());
    (terms as f64 / MOST_MEMBERS as f64).max(outline.most_bytes() as f64 / MOST_LAYOUT_BYTES as f64)
}

fn kinds_of_window(catalog: &Catalog) -> usize {
    BTreeSet::from_iter(catalog.queries.values().map(|query| (query.rule.every, query.since))).len()
}

fn size(layout: &Layout) -> usize {
    postcard::to_stdvec(layout).expect("a layout can be serialised").len()
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Fleet, FleetDepot, FleetHub, FleetSensor, QueryText, RuleText, Time, Within};

    use super::*;
    use crate::RegistryChange;
    use tiertrack_protocol::{Role, Token, Tuning};

    const T: Time = 1_800_000_000_000;
    const ADMIN: TokenHash = [0; 32];

    fn fleet(sensors: usize) -> Fleet {
        let sensor = |number| FleetSensor { name: format!("s{number}"), depot: "d".into(), labels: Vec::new() };
        Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
            sensors: (0..sensors).map(sensor).collect(),
            ..Fleet::default()
        }
    }

    fn founded(sensors: usize) -> State {
        let (catalog, mut state) = (Catalog::found(&fleet(sensors), &Default::default()).unwrap(), State::default());
        state.apply(Command::Found { catalog: catalog.into(), tuning: Tuning::default(), admin: ADMIN, time: T });
        state
    }

    #[test]
    fn a_new_hub_with_a_roots_name_or_too_long_an_address_is_refused() {
        let mut state = founded(1);
        state.apply(Command::Registry(RegistryChange::RootFacts { root: "r1".into(), facts: Default::default() }));
        let is_taken = |(name, length): (&str, usize)| {
            let mut fleet = fleet(1);
            fleet.hubs.push(FleetHub { name: name.into(), address: Some("x".repeat(length)) });
            let change = Change::ApplyFleet(fleet.into());
            state.duplicate().rehearse(Command::Admin { who: String::new(), time: T, change }).is_ok()
        };
        assert_eq!([("r2", 300), ("r1", 300), ("r2", 301)].map(is_taken), [true, false, false]);
    }

    fn admin(change: Change) -> Command {
        Command::Admin { who: "admin".into(), time: T, change }
    }

    fn put(sql: &str, every: Option<&str>) -> Command {
        let (within, every) = (Within::Absolute(0.1), every.map(Into::into));
        let text = QueryText { sql: sql.into(), within, every, ..QueryText::default() };
        admin(Change::PutQuery { name: "q".into(), text })
    }

    fn vetted(token: TokenHash, tried_on: Option<Version>, command: Command) -> Command {
        Command::Vetted { token, tried_on, command: command.into(), reason: String::new() }
    }

    #[test]
    fn a_rule_is_refused_rather_than_make_a_depot_lose_an_ended_one() {
        let mut state = founded(1);
        let put = |no: usize| {
            let text = RuleText { when: format!("value > {no}"), held_for: "5s".into(), ..RuleText::default() };
            admin(Change::PutRule { name: "r".into(), text })
        };
        (0..1000).for_each(|no| drop(state.apply(put(no))));
        assert_eq!(state.duplicate().rehearse(put(1000)), Ok(()));
        state.apply(put(1000));
        assert!(state.duplicate().rehearse(put(1001)).is_err_and(|why| why.0[0].contains("depot `d`")));
        for harmless in [put(1000), admin(Change::DeleteRule { name: "r".into() })] {
            assert_eq!(state.duplicate().rehearse(harmless), Ok(()));
        }
    }

    #[test]
    fn a_token_is_judged_when_its_change_is_applied_even_if_its_name_is_in_use_again() {
        let mut state = founded(1);
        let create =
            |name: &str, hash| admin(Change::CreateToken { name: name.into(), token: Token::new(hash, Role::Admin) });
        state.apply(create("ann", [1; 32]));
        state.apply(admin(Change::RevokeToken { name: "ann".into() }));
        state.apply(create("ann", [2; 32]));
        let invite =
            RegistryChange::Invite { who: "ann".into(), time: T, depot: "d".into(), key: [3; 32], expires_at: T };
        for command in [create("back-door", [4; 32]), Command::Registry(invite)] {
            assert_eq!(state.apply(vetted([1; 32], None, command.clone())).outcome, Outcome::Unauthorized);
            assert_eq!(state.apply(vetted([2; 32], None, command)).outcome, Outcome::Done);
        }
    }

    #[test]
    fn a_token_that_ends_while_its_request_is_open_changes_nothing_and_is_no_last_administrator() {
        let mut state = founded(1);
        let token = Token { ends_at: Some(T + 5000), ..Token::new([1; 32], Role::Admin) };
        state.apply(admin(Change::CreateToken { name: "temp".into(), token }));
        let revoke = |name: &str| vetted([1; 32], None, admin(Change::RevokeToken { name: name.into() }));
        state.apply(Command::SetTime(T + 4999));
        assert!(matches!(state.apply(revoke("admin")).outcome, Outcome::Refused(_)));
        state.apply(Command::SetTime(T + 5000));
        assert_eq!(state.apply(revoke("temp")).outcome, Outcome::Unauthorized);
    }

    #[test]
    fn a_change_is_made_only_on_the_catalog_that_it_was_tried_on() {
        let (mut state, change) = (founded(1), put("SELECT max(value) FROM latest", None));
        state.apply(put("SELECT min(value) FROM latest", None));
        assert_eq!(state.apply(vetted(ADMIN, Some(0), change.clone())).outcome, Outcome::Overtaken);
        assert!(matches!(state.apply(vetted(ADMIN, Some(1), change)).outcome, Outcome::Query { .. }));
    }

    #[test]
    fn a_length_of_time_that_overflows_is_refused_when_a_log_that_holds_it_is_replayed() {
        let change = put("SELECT count(*) FROM readings", Some("18446744073709551615s 1000ms"));
        assert!(matches!(founded(1).apply(change).outcome, Outcome::Refused(_)));
    }

    #[test]
    fn an_ended_rule_keeps_its_meaning_when_its_column_is_dropped_or_replaced() {
        let with_column = |name: &str, labels: [&str; 2]| {
            let mut fleet = Fleet { sensor_labels: vec![name.into()], ..fleet(2) };
            fleet.sensors.iter_mut().zip(labels).for_each(|(sensor, label)| sensor.labels = vec![label.into()]);
            admin(Change::ApplyFleet(fleet.into()))
        };
        let text =
            RuleText { when: "line <> 'frozen' AND value < 0".into(), held_for: "5s".into(), ..RuleText::default() };
        let mut state = founded(2);
        state.apply(with_column("line", ["vaccines", "frozen"]));
        state.apply(admin(Change::PutRule { name: "too_cold".into(), text }));
        state.apply(admin(Change::DeleteRule { name: "too_cold".into() }));
        let monitors = state.catalog.monitors(0);
        assert_eq!(monitors[0].sensors, [0]);
        for change in [admin(Change::ApplyFleet(fleet(2).into())), with_column("other", ["frozen", "dairy"])] {
            assert!(matches!(state.apply(change).outcome, Outcome::Fleet(_)));
            state = State::restore(&state.snapshot()).unwrap();
            assert_eq!(state.catalog.monitors(0), monitors);
            assert_eq!(state.catalog.predicate_of(state.catalog.rules.get(0).unwrap(), 0, 0), monitors[0].predicate);
        }
    }

    #[test]
    fn a_query_or_a_fleet_that_a_depot_could_not_take_is_refused() {
        let percentile = put("SELECT percentile_disc(value, 0.95) FROM latest WHERE value BETWEEN -50 AND 50", None);
        assert!(founded(20_000).rehearse(percentile.clone()).is_ok());
        let mut state = founded(40_000);
        assert!(state.duplicate().rehearse(percentile.clone()).unwrap_err().0[0].contains("depot `d` could not take"));
        // An earlier release may have let it in.
        state.apply(percentile);
        assert!(State::check_founding(&state.catalog).is_err());
        assert!(state.rehearse(put("SELECT max(value) FROM latest", None)).is_ok());

        let mut state = founded(1);
        for no in 0..900 {
            let text = RuleText { when: format!("value > {no}"), held_for: "30m".into(), ..RuleText::default() };
            state.apply(admin(Change::PutRule { name: format!("r{no}"), text }));
        }
        assert!(state.duplicate().rehearse(admin(Change::ApplyFleet(fleet(1000).into()))).is_ok());
        assert!(state.rehearse(admin(Change::ApplyFleet(fleet(5000).into()))).is_err());
    }

    /// Tries a long condition, which is another for each sensor of one small depot, beside many larger depots.
    fn try_on_a_small_depot(filter: &str) -> Result<(), Problems> {
        let mut fleet = Fleet { sensor_labels: vec!["max_c".into()], ..fleet(500) };
        (0..).zip(&mut fleet.sensors).for_each(|(no, sensor)| sensor.labels = vec![format!("{}", 5000 + no)]);
        for depot in (0..ALWAYS_COMPILED).map(|no| format!("large{no}")) {
            let sensor =
                |no| FleetSensor { name: format!("{depot}-{no}"), depot: depot.clone(), labels: vec!["0".into()] };
            fleet.sensors.extend((0..600).map(sensor));
            fleet.depots.push(FleetDepot { name: depot, hub: "h".into(), labels: Vec::new() });
        }
        let mut state = founded(0);
        state.apply(admin(Change::ApplyFleet(fleet.into())));
        let list = |length| Vec::from_iter((0..length).map(|no| (1000 + no).to_string())).join(",");
        let long = format!("value > max_c OR (value IN ({}) AND previous IN ({}))", list(20), list(100));
        state.rehearse(put(&format!("SELECT max(value) FROM latest WHERE {filter} ({long})"), None))
    }

    #[test]
    fn a_query_for_one_small_depot_is_checked_at_that_depot() {
        assert!(try_on_a_small_depot("depot = 'd' AND").unwrap_err().0[0].contains("depot `d` could not take"));
    }

    #[test]
    fn a_query_for_every_depot_is_checked_at_one_that_only_its_predicates_make_heavy() {
        assert!(try_on_a_small_depot("").unwrap_err().0[0].contains("depot `d` could not take"));
    }
}
