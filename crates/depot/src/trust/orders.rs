//! Whether the roots stand behind a word that settles pending readings, brings new ones, or ends a wait for them.

use tiertrack_protocol::inquiry::Question;
use tiertrack_protocol::message::HubToDepot;
use tiertrack_protocol::pending::PendingAction;
use tiertrack_protocol::relay::Body;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::ROOT_TIME_DELAY;
use tiertrack_protocol::warrant::{Mandate, Word};
use tiertrack_query::Log;

use crate::Depot;

impl<L: Log> Depot<L> {
    pub(super) fn is_mandated(&mut self, mono: Mono, message: &HubToDepot) -> bool {
        match message {
            HubToDepot::Ask { question: Question::Pending(PendingAction::List, _), .. } => true,
            &HubToDepot::Ask { id, question: question @ Question::Pending(..), ref mandate, .. } => {
                let Some(Mandate { time, signature }) = mandate else { return false };
                let order = Word::Order { process: self.trust.process, id, question, time: *time };
                *time >= self.trust.time.earliest(mono) - ROOT_TIME_DELAY
                    && self.is_from_a_root(order, signature)
                    && self.trust.obeyed.insert(id)
            }
            // A reply has the id of its question, and a reading counts once however often it is passed on.
            HubToDepot::Relayed(relayed, Some(signature)) => self.is_from_a_root(Word::Relayed(relayed), signature),
            HubToDepot::Relayed(relayed, None) => relayed.body == Body::Reply(Vec::new()),
            HubToDepot::Excused(excuse) => self.is_from_a_root(excuse.word(), &excuse.signature),
            _ => true,
        }
    }
}
