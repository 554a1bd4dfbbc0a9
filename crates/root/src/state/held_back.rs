//! What hubs say to roots that have loaded the vault, while those cannot yet know that it was whole.
//!
//! Nothing that a hub says then may count or be answered: the hub may know of a gap, and the vault would not have it. Nor may any of it be
//! dropped while its link lasts, since a hub takes what it has said there to be heard in order. So it waits, as it might in a slow root.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::message::HubToRoot;
use tiertrack_query::HubId;

use super::State;
use crate::{LeaderClock, LinkEvent, LinkId};

/// A minute or two of one hub. It then loses its link, and says what still matters on the next.
const MOST_HELD: usize = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct HeldBack(BTreeMap<HubId, (LinkId, Vec<(LeaderClock, LinkEvent)>)>);

impl State {
    /// Takes a message from a hub's active link, and gives it back unless it must wait.
    pub(super) fn hold_back(
        &mut self,
        hub: HubId,
        link: LinkId,
        clock: LeaderClock,
        event: LinkEvent,
    ) -> Option<LinkEvent> {
        use HubToRoot::{Elapsed, HasHistory, History, KnowsOfLater, Resumed, Unplaced, WallClock};
        let is_of_the_link = matches!(
            event,
            LinkEvent::Heard {
                message: Resumed { .. } | HasHistory(_) | History(_) | KnowsOfLater | Elapsed(..) | WallClock(_),
                ..
            }
        );
        let is_only_for_an_alarm = matches!(event, LinkEvent::Heard { message: Unplaced(_), .. });
        if is_of_the_link || is_only_for_an_alarm || !self.may_know_better(hub) {
            return Some(event);
        }
        let held = self.held_back.0.entry(hub).or_insert((link, Vec::new()));
        if held.0 != link {
            *held = (link, Vec::new());
        }
        held.1.push((clock, event));
        if held.1.len() > MOST_HELD {
            self.unlink(hub, link, false);
        }
        None
    }

    /// Call at the end of each command.
    pub(super) fn hear_held_back(&mut self) {
        while let Some(hub) = self.held_back.0.keys().copied().find(|&hub| !self.may_know_better(hub)) {
            let (link, events) = self.held_back.0.remove(&hub).expect("it has just been found");
            for (clock, event) in events {
                if self.hubs.get(hub as usize).is_some_and(|it| it.active_link() == Some(link)) {
                    self.hear_message(hub, clock, event, false);
                }
            }
            self.grant_credit();
        }
    }
}
