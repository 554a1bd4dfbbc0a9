//! What an upgrade leaves to be remembered: whether the operator may still go back, and what the earlier release did not keep.
//!
//! Roots that go back get later changes from the hubs' history, as far as they can read it. So no entry that would stop them is made
//! while that way is open. It closes with the first report, since a depot that has reported has converted its folder for good.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::history::{Act, Entry};
use tiertrack_query::{DepotId, Millis, Time};

use super::State;
use crate::Outcome;

/// From a depot's first report. A key that is stolen later must not be able to have a hub's forgeries believed.
const TIME_TO_TELL_OF_LEAD: Millis = 86_400_000;

/// A release that had a history, and so can take later changes from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WayBack {
    To0_4,
    To0_5,
    To0_6,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Upgrade {
    way_back: Option<WayBack>,
    /// The depots that may yet say that their logs went ahead, unsigned, since the backup. Each has the time of its first report.
    may_have_leads: BTreeMap<DepotId, Option<Time>>,
    /// Release 0.1.0 had covered no depot past this. It did not keep whether any sensor read in a window.
    first_release_to: Option<Time>,
}

impl State {
    /// Call for a state that has just been converted from that release's.
    pub fn keep_way_back(&mut self, way_back: WayBack) {
        self.upgrade.way_back = Some(way_back);
    }

    pub(super) fn would_bar_way_back(&self, entry: &Entry) -> bool {
        self.upgrade.way_back.filter(|_| !self.is_as_release_0_5).is_some_and(|way_back| match way_back {
            WayBack::To0_4 => entry.stops_release_0_4(),
            WayBack::To0_5 => entry.stops_release_0_5(),
            WayBack::To0_6 => entry.stops_release_0_6(),
        })
    }

    /// Releases before 0.6.0 pass over a token of a kind that they lack, and make a label of `sent_by`.
    pub(super) fn would_be_lost_on_the_way_back(&self, entry: &Entry) -> bool {
        matches!(self.upgrade.way_back, Some(WayBack::To0_4 | WayBack::To0_5))
            && !self.is_as_release_0_6
            && match &entry.act {
                Act::Grant { .. } => true,
                Act::Fleet(edit) => self.catalog.takes_senders_from(edit),
                _ => false,
            }
    }

    /// A new query or rule first revives the sensors of retired depots that have yet to hear, and release 0.4.0 stops at that.
    pub(super) fn revival_would_bar_way_back(&self) -> bool {
        let is_leaving = |id: DepotId| self.catalog.depots[id as usize].retired_at.is_some() && !self.is_let_go(id);
        self.upgrade.way_back == Some(WayBack::To0_4)
            && !self.is_as_release_0_5
            && (0..self.depots.len() as DepotId).any(is_leaving)
    }

    pub(super) fn give_up_way_back(&mut self, who: String, time: Time) -> Outcome {
        if self.upgrade.way_back.take().is_some() {
            self.access.record(AuditEntry { time, who, what: "gave up going back to the earlier release".into() });
        }
        Outcome::Done
    }

    /// Call for a backup of a release that signed nothing, which may have run on for long afterwards.
    pub fn expect_unsigned_leads(&mut self) {
        self.upgrade.may_have_leads = self.catalog.depot_ids().into_iter().map(|depot| (depot, None)).collect();
    }

    /// Call for each depot in a report, once its cursor has moved.
    pub(super) fn hear_after_upgrade(&mut self, depot: DepotId) {
        self.upgrade.way_back = None;
        let (leads, now) = (&mut self.upgrade.may_have_leads, self.ticked_at.unwrap_or(0));
        if leads.get_mut(&depot).is_some_and(|first| now - *first.get_or_insert(now) > TIME_TO_TELL_OF_LEAD) {
            leads.remove(&depot);
        }
    }

    /// Each depot may say so once.
    pub(super) fn hear_of_unsigned_copies(&mut self, depot: DepotId, to: Time) {
        if self.upgrade.may_have_leads.remove(&depot).is_some() {
            self.allow_unsigned_lead(depot, to);
        }
    }

    pub(super) fn note_first_release(&mut self) {
        self.upgrade.first_release_to = self.depots.iter().filter_map(|it| it.reported.cursor.covered_to()).max();
    }

    pub(crate) fn first_release_to(&self) -> Option<Time> {
        self.upgrade.first_release_to
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::{Role, Token};
    use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, RuleText};

    use super::*;
    use crate::{Change, Command};

    const DAY: Time = 86_400_000;

    fn fleet(column: &str) -> Fleet {
        Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
            sensor_labels: vec![column.into()],
            sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: vec!["acme".into()] }],
            ..Fleet::default()
        }
    }

    fn founded() -> State {
        let (catalog, mut state) = (Catalog::found(&fleet("client"), &[].into()).unwrap().into(), State::default());
        state.apply(Command::Found { catalog, tuning: Default::default(), admin: [0; 32], time: 0 });
        state
    }

    fn change(state: &mut State, change: Change) -> Outcome {
        state.apply(Command::Admin { who: "operator".into(), time: 5000, change }).outcome
    }

    #[test]
    fn a_change_that_the_last_release_cannot_read_waits_until_nobody_can_go_back() {
        let closings: [fn(&mut State); 2] = [|it| it.hear_after_upgrade(0), |it| drop(change(it, Change::NoGoingBack))];
        for close in closings {
            let (mut state, rename) = (founded(), Change::ApplyFleet(fleet("customer").into()));
            state.keep_way_back(WayBack::To0_4);
            let before = (state.catalog.version, state.history().head());
            assert_eq!(change(&mut state, rename.clone()), Outcome::MayGoBack);
            assert_eq!((state.catalog.version, state.history().head()), before);

            let mut readable = fleet("client");
            readable.hubs[0].address = Some("h:7000".into());
            assert!(matches!(change(&mut state, Change::ApplyFleet(readable.into())), Outcome::Fleet(_)));
            close(&mut state);
            assert!(matches!(change(&mut state, rename), Outcome::Fleet(_)));
        }
    }

    #[test]
    fn a_rule_that_would_revive_a_retired_depots_sensors_waits_too() {
        let (mut state, mut without) = (founded(), fleet("client"));
        (without.depots[0].name, without.sensors[0].depot, without.sensors[0].name) =
            ("e".into(), "e".into(), "t".into());
        state.depots[0].reported.cursor.time = 1000;
        assert!(matches!(change(&mut state, Change::ApplyFleet(without.into())), Outcome::Fleet(_)));
        state.keep_way_back(WayBack::To0_4);
        let text = RuleText { when: "value > 8".into(), held_for: "5s".into(), ..RuleText::default() };
        let put = Change::PutRule { name: "warm".into(), text };
        assert_eq!(change(&mut state, put.clone()), Outcome::MayGoBack);
        change(&mut state, Change::NoGoingBack);
        assert!(matches!(change(&mut state, put), Outcome::Rule { .. }));
        assert!(state.history().entries().flatten().any(|entry| entry.stops_release_0_4()));
    }

    #[test]
    fn release_0_5_can_read_no_mapping_that_picks_and_release_0_6_no_new_column() {
        let mut state = founded();
        state.keep_way_back(WayBack::To0_5);
        let mappings = "m = { webhook = true, values = [{ path = 'v', sensor = 's', pick = '{},*' }] }".into();
        let picking = Change::ApplyFleet(Fleet { mappings, ..fleet("client") }.into());
        assert_eq!(change(&mut state, picking.clone()), Outcome::MayGoBack);
        state.keep_way_back(WayBack::To0_6);
        assert_eq!(change(&mut state, Change::ApplyFleet(fleet("customer").into())), Outcome::MayGoBack);
        assert!(matches!(change(&mut state, picking), Outcome::Fleet(_)));
    }

    #[test]
    fn a_token_that_release_0_5_would_pass_over_waits_too() {
        let create = |name: &str, role| Change::CreateToken {
            name: name.into(),
            token: Token::new([name.len() as u8; 32], role),
        };
        let mut state = founded();
        state.keep_way_back(WayBack::To0_5);
        assert_eq!(change(&mut state, create("auditor", Role::Audit)), Outcome::MayGoBack);
        assert_eq!(change(&mut state, create("screen", Role::View)), Outcome::Done);
        state.keep_way_back(WayBack::To0_6);
        assert_eq!(change(&mut state, create("auditor", Role::Audit)), Outcome::Done);
    }

    #[test]
    fn so_does_a_column_of_senders_which_it_would_make_a_label() {
        let (mut state, mut sent_by) = (founded(), fleet("client"));
        sent_by.sensor_labels.push("sent_by".into());
        sent_by.sensors[0].labels.push("a840".into());
        state.keep_way_back(WayBack::To0_5);
        assert_eq!(change(&mut state, Change::ApplyFleet(sent_by.clone().into())), Outcome::MayGoBack);
        state.keep_way_back(WayBack::To0_6);
        assert!(matches!(change(&mut state, Change::ApplyFleet(sent_by.into())), Outcome::Fleet(_)));
    }

    /// How far a depot's copies need no signature, after an upgrade at time zero, reports at these times, and then these words from it.
    fn unsigned_to_after(reports: &[Time], words: &[Time]) -> Time {
        let mut state = founded();
        state.allow_unsigned_copies(0);
        state.expect_unsigned_leads();
        for &now in reports {
            (state.depots[0].reported.cursor.time, state.ticked_at) = (now + 5 * DAY, Some(now));
            state.hear_after_upgrade(0);
        }
        words.iter().for_each(|&to| state.hear_of_unsigned_copies(0, to));
        state.unsigned().unwrap().at("d")
    }

    /// It was three days ahead at the upgrade, and may have been switched off for nine.
    #[test]
    fn an_upgrade_believes_the_copies_of_a_log_that_went_ahead_after_the_backup() {
        for reports in [&[][..], &[5000], &[9 * DAY, 9 * DAY + 5000]] {
            assert_eq!(unsigned_to_after(reports, &[3 * DAY]), 3 * DAY);
        }
    }

    #[test]
    fn no_cursor_and_no_later_word_spares_a_depot_from_signing() {
        assert_eq!(unsigned_to_after(&[5000, 6000], &[]), DAY);
        assert_eq!(unsigned_to_after(&[5000], &[3 * DAY, 9 * DAY]), 3 * DAY);
        assert_eq!(unsigned_to_after(&[5000, 2 * DAY], &[3 * DAY]), DAY);
    }
}
