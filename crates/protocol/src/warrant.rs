//! What the roots sign for a depot, so that its hub can only pass it on or hold it back.
//!
//! Every welcome has a **warrant**, which vouches for a config and says how recent that is. A hub may have kept one for any time. So a depot
//! that is in doubt draws a number, and asks for a *fresh* warrant that has it. Only such a one can tell it the time.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Branch, Time};

use crate::authorship::Unsigned;
use crate::inquiry::Question;
use crate::message::ProcessId;
use crate::relay::Relayed;
use crate::signing::{Author, Hash, Notary, Purpose, Signature, hash_of, is_of_usual_size};

/// A number that a depot has drawn, and that no hub could have foreseen.
pub type Nonce = u64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warrant {
    pub terms: Terms,
    pub signature: Signature,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// As in [`crate::DepotConfig::content_hash`]. It is signed, but not sent with a welcome, whose depot works it out anyway.
    pub config: Option<Hash>,
    /// Those of its layout, which that leaves out.
    pub branches: Vec<Branch>,
    pub restore_id: u64,
    pub edition: Edition,
    /// The depot has left the fleet.
    pub is_retired: bool,
    /// The time of the roots' cursor.
    pub covered_to: Time,
    /// How far the depot's log may have got without a hub's help: the latest time that the roots have shown, or its last [`Lead`], counted on.
    pub reach: Time,
    /// The number that it answers. That of a place has the depot's process id.
    pub nonce: Option<Nonce>,
    /// The network's time when it was signed, if it was asked for and the roots had one.
    pub wall: Option<Time>,
    /// Only in a network that has run an earlier release.
    pub unsigned_to: Option<Unsigned>,
    /// An operator has discarded all that was pending at this log time, while the depot was retired and away.
    pub written_off_to: Option<Time>,
}

/// Puts configs in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    /// Grows with each change of the catalog, the tokens or the revocations. A restore may take it back.
    pub changes: u64,
    /// A time at which there had been just so many.
    pub time: Time,
}

/// Goes with an operator's order. It holds for one process, once, and not for long.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mandate {
    pub time: Time,
    pub signature: Signature,
}

/// A depot's own word that its log has reached a time, which is ahead of the roots'. They take no cursor that is far ahead without one,
/// since the log would have to follow it for good. An old one gives nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    pub time: Time,
    pub signature: Signature,
}

impl Lead {
    const PURPOSE: Purpose = Purpose("lead 1");

    pub fn new(time: Time, depot: &dyn Notary) -> Lead {
        Lead { time, signature: depot.sign(Lead::PURPOSE, &hash_of(&time)) }
    }

    pub fn is_from(&self, depot: &str, notary: &dyn Notary) -> bool {
        crate::validate::is_time(self.time)
            && is_of_usual_size(&self.signature)
            && notary.has_signed(Author::Depot(depot), Lead::PURPOSE, &hash_of(&self.time), &self.signature)
    }
}

/// All that a root signs for a depot.
#[derive(Clone, Copy, Serialize)]
pub enum Word<'a> {
    Warrant(&'a Terms),
    Order { process: ProcessId, id: u64, question: Question, time: Time },
    Relayed(&'a Relayed),
    Excuse { hubs: &'a [String], nonce: Nonce },
}

impl Word<'_> {
    pub const PURPOSE: Purpose = Purpose("word for a depot 1");

    pub fn hash_for(self, depot: &str) -> Hash {
        hash_of(&(depot, self))
    }

    pub fn sign_for(self, depot: &str, root: &dyn Notary) -> Signature {
        root.sign(Word::PURPOSE, &self.hash_for(depot))
    }
}

impl Warrant {
    pub fn with_config(self, config: Option<Hash>) -> Warrant {
        Warrant { terms: Terms { config, ..self.terms }, ..self }
    }
}

impl Terms {
    pub fn sign_for(self, depot: &str, root: &dyn Notary) -> Warrant {
        Warrant { signature: Word::Warrant(&self).sign_for(depot, root), terms: self }
    }
}
