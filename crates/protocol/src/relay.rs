//! What one depot says to another about sensors that have moved between them. Its [notes](crate::notes) go to the root in the same way.
//!
//! Depots have no links to each other, so it goes up to the root and down again, out of spare budget. Nobody on the way keeps or
//! repeats anything. The depot that asks has the readings on its disk, and asks again until each is dealt with.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Age, DepotId, HubId, MAX_VALUE, MessageId, Millis, Reading, SensorNo, Stamp, Time, Version};
pub use tiertrack_series::Point;
use tiertrack_series::{Decoder, Encoder};

use crate::claims::{self, Claims};
use crate::lists::{ListDifference, ListDigests};
use crate::notes::{self, DepotNote};
use crate::signing::{Author, Hash, Notary, Purpose, Signature, hash_of, is_of_usual_size};
use crate::twins::{Earlier, Untimed};
use crate::validate::LONGEST_NAME;
use crate::{Cursor, END_OF_TIME};

/// In a parcel, as a rule.
const STAMP_BYTES: usize = 20;
const AGE_BYTES: usize = 12;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relayed {
    /// On the way up, the depot that it is for. On the way down, the one that it is from.
    pub peer: DepotId,
    /// Chosen by the depot that asks, and repeated in the reply.
    pub id: u64,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    /// Have these counted, in the stays that had ended by this version of the fleet?
    Check(Version, Parcel),
    /// These belong to the depot that has their sensors now.
    Pass(Parcel),
    /// Runs of outcomes, in the parcel's order. There are none if it could not be delivered. Those of a check are followed by one
    /// for each [earlier](Parcel::earlier) run, which says how many of that have counted.
    Reply(Vec<(Outcome, u16)>),
    /// For the root itself, so `peer` means nothing. The reply has an outcome for each. A signature costs as much as dozens of them.
    Notes(Vec<DepotNote>),
    /// For the root too. It answers with the claims that stand for these sensors.
    Claim(Claims),
    /// Asks the root for the claims of the depot's next sensors, in order of name.
    WantClaims {
        after: String,
    },
    /// Its answer to either, as far as that fits.
    Claims(Claims),
    /// Asks the root where its list of the depot's excursions differs from the depot's own.
    Compare(ListDigests),
    Listed(Box<ListDifference>),
    /// What the root makes of a pass. For each name, it has the latest time of a reading that the sender could have taken in good faith.
    Passed(Parcel, Vec<Time>),
    /// Asks the root to [revive](tiertrack_query::Catalog::revive) these sensors. A new config is the answer.
    Revive(Vec<(SensorNo, Time)>),
    /// How a depot sends any body that [needs it](Body::needs_signature).
    Signed(Box<Signed>),
    /// Tells the root that an earlier release may have left copies up to this log time, which it did not sign. It has no reply.
    LeftUnsigned(Time),
}

/// A depot's own word, which its hub can only pass on, repeat or hold back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Signed {
    pub depot: String,
    pub word: DepotWord,
    pub signature: Signature,
}

/// Each stands for the [`Body`] of the same name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DepotWord {
    Notes(Vec<DepotNote>),
    Claim(Claims),
    LeftUnsigned(Time),
}

impl DepotWord {
    fn size(&self) -> usize {
        match self {
            DepotWord::Notes(all) => notes::size_together(all),
            DepotWord::Claim(all) => all.iter().map(claims::size).sum(),
            DepotWord::LeftUnsigned(_) => 0,
        }
    }
}

impl From<DepotWord> for Body {
    fn from(word: DepotWord) -> Body {
        match word {
            DepotWord::Notes(notes) => Body::Notes(notes),
            DepotWord::Claim(claims) => Body::Claim(claims),
            DepotWord::LeftUnsigned(to) => Body::LeftUnsigned(to),
        }
    }
}

impl Body {
    /// A note and a claim leave something behind for good. So does a pass, but a tight budget cannot afford to sign those.
    pub fn needs_signature(&self) -> bool {
        matches!(self, Body::Notes(_) | Body::Claim(_) | Body::LeftUnsigned(_))
    }

    /// In bytes, roughly.
    fn size(&self) -> usize {
        match self {
            Body::Check(_, parcel) | Body::Pass(parcel) | Body::Passed(parcel, _) => parcel.size(),
            Body::Reply(runs) => runs.len(),
            Body::Revive(sensors) => size_of_val(&sensors[..]),
            Body::LeftUnsigned(_) => 0,
            Body::Claim(all) | Body::Claims(all) => all.iter().map(claims::size).sum(),
            Body::WantClaims { after } => after.len(),
            Body::Compare(digests) => 20 * (1 + digests.parts.len()),
            // It only ever comes down, and one that a depot sends is too large to pass on.
            Body::Listed(_) => Parcel::MOST_BYTES + 1,
            Body::Notes(all) => notes::size_together(all),
            // A signature may make it go alone, but never keeps it from going.
            Body::Signed(signed) => {
                let bare = signed.word.size();
                let small =
                    if let DepotWord::Notes(_) = signed.word { notes::BUNDLE_BYTES } else { Parcel::SMALL_BYTES };
                let most = if bare <= small { small } else { Parcel::MOST_BYTES.max(bare) };
                most.min(bare + signed.signature.signer.len() + signed.signature.bytes.len())
            }
        }
    }

    fn is_bounded(&self) -> bool {
        match self {
            Body::Notes(all) => notes::can_go_together(all) && all.iter().all(DepotNote::is_sound),
            Body::Signed(signed) => {
                signed.depot.len() <= LONGEST_NAME
                    && is_of_usual_size(&signed.signature)
                    && Body::from(signed.word.clone()).is_bounded()
            }
            Body::Check(_, parcel) | Body::Pass(parcel) | Body::Passed(parcel, _) => {
                parcel.size() <= Parcel::MOST_BYTES && parcel.asked.len() <= Parcel::MOST_ASKED
            }
            _ => self.size() <= Parcel::MOST_BYTES,
        }
    }
}

impl Signed {
    const PURPOSE: Purpose = Purpose("relayed 1");

    fn hash(peer: DepotId, id: u64, word: &DepotWord) -> Hash {
        hash_of(&(peer, id, word))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It has not counted there, and never will.
    Absent,
    /// That depot has dealt with it.
    Taken,
    /// Another value has counted under its sensor and time, or another message has.
    Conflict,
    /// Ask again later.
    Unknown,
    /// An equal message without a time has counted there. It is the same one if the two depots share a broker.
    Alike,
    /// Ask again, with all that came [earlier](Parcel::earlier).
    TellMore,
    /// This hub cannot reach all of the log, and there is another to [ask](Parcel::asked).
    NotAt(HubId),
}

impl Outcome {
    /// Of a reading with this `value`, given the one that has `counted` under its sensor and time.
    pub fn of(value: i64, counted: Option<i64>) -> Outcome {
        counted.map_or(Outcome::Absent, |counted| if counted == value { Outcome::Taken } else { Outcome::Conflict })
    }
}

/// Some sensors' readings, compressed as the archive's are.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Parcel {
    pub names: Vec<String>,
    block: Vec<u8>,
    /// In order. Only the ids of requests, frames and twins mean the same at another depot.
    #[serde(default)]
    stamps: Vec<ParcelStamp>,
    /// Each holds from the reading with this index on, and has the rest of an [`Untimed`].
    #[serde(default)]
    ages: Vec<(u16, Option<Waiting>)>,
    /// One for each reading, if any has an age.
    #[serde(default)]
    hashes: Vec<[u8; 2]>,
    /// For each name, if any has an age.
    #[serde(default)]
    pub earlier: Vec<Earlier>,
    /// The hubs that have [failed](Outcome::NotAt) to answer this check from a copy.
    #[serde(default)]
    pub asked: Vec<HubId>,
}

type Waiting = (Age, Option<Millis>, Millis, bool);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct ParcelStamp {
    /// Of its reading in the parcel.
    index: u16,
    id: MessageId,
    place: u32,
    stated: Option<Time>,
}

/// Where a hub can look up what has counted at a depot that is away.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CoveredLog {
    pub name: String,
    pub cursor: Cursor,
    /// For each of a parcel's names, its numbers in that log.
    pub numbers: Vec<Vec<SensorNo>>,
    /// What to say of a reading that may be in a part of it which is out of this hub's reach.
    pub if_lacking: Outcome,
}

impl Relayed {
    /// In one message from a hub.
    pub const MOST_AT_ONCE: usize = 64;

    pub fn reply(&self, outcomes: &[Outcome]) -> Relayed {
        let runs = outcomes.chunk_by(|a, b| a == b).map(|run| (run[0], run.len() as u16));
        Relayed { peer: self.peer, id: self.id, body: Body::Reply(runs.collect()) }
    }

    /// The same for a check, where so many of each of its earlier runs have counted.
    pub fn reply_to_check(&self, outcomes: &[Outcome], earlier: &[u16]) -> Relayed {
        let mut reply = self.reply(outcomes);
        if let Body::Reply(runs) = &mut reply.body {
            runs.extend(earlier.iter().map(|&count| (Outcome::Alike, count)));
        }
        reply
    }

    pub fn is_reply(&self) -> bool {
        matches!(self.body, Body::Reply(_) | Body::Claims(_) | Body::Listed(_))
    }

    pub fn is_note(&self) -> bool {
        matches!(&self.body, Body::Signed(signed) if matches!(signed.word, DepotWord::Notes(_)))
    }

    /// As it leaves its depot.
    pub fn signed_by(self, depot: &dyn Notary) -> Relayed {
        let word = match self.body {
            Body::Notes(notes) => DepotWord::Notes(notes),
            Body::Claim(claims) => DepotWord::Claim(claims),
            Body::LeftUnsigned(to) => DepotWord::LeftUnsigned(to),
            _ => return self,
        };
        let signature = depot.sign(Signed::PURPOSE, &Signed::hash(self.peer, self.id, &word));
        Relayed { body: Body::Signed(Signed { depot: depot.name(), word, signature }.into()), ..self }
    }

    /// Whether it needs no signature, or has that of the depot which it names. That key may have been revoked.
    pub fn is_authentic(&self, notary: &dyn Notary) -> bool {
        let Body::Signed(signed) = &self.body else { return !self.body.needs_signature() };
        let hash = Signed::hash(self.peer, self.id, &signed.word);
        notary.has_signed(Author::Depot(&signed.depot), Signed::PURPOSE, &hash, &signed.signature)
    }

    /// In bytes, roughly.
    pub fn size(&self) -> usize {
        self.body.size()
    }

    pub fn is_bounded(&self) -> bool {
        self.body.is_bounded()
    }
}

impl Parcel {
    pub const MOST_READINGS: usize = 4096;
    /// Two seconds of the slowest link, and a seventh of what the smallest hub may send in a minute.
    pub const MOST_BYTES: usize = 4096;
    /// Up to this size, it travels even while the budget has nothing to spare.
    pub const SMALL_BYTES: usize = 512;
    /// A log is with two hubs and their watchers, which is six unless those have changed.
    pub const MOST_ASKED: usize = 32;

    pub fn pack(readings: &[(&str, Point)]) -> Parcel {
        let (mut names, mut encoder) = (Vec::new(), Encoder::default());
        for run in readings.chunk_by(|a, b| a.0 == b.0) {
            encoder.push(names.len() as u32, &Vec::from_iter(run.iter().map(|it| it.1)));
            names.push(run[0].0.to_owned());
        }
        Parcel { names, block: encoder.finish(), ..Parcel::default() }
    }

    /// Gives its readings their stamps, in order, for the depot that it goes to.
    pub fn with_stamps(mut self, peer: DepotId, all: impl Iterator<Item = Option<Stamp>> + Clone) -> Parcel {
        let untimed = all.clone().map(|stamp| Untimed::of(&stamp?, peer));
        self.ages = (0..=u16::MAX)
            .zip(untimed.clone().map(|it| it.map(|it| (it.age, it.lag, it.shift, it.is_yours))))
            .collect();
        self.ages.dedup_by_key(|it| it.1);
        self.ages.retain(|&it| it != (0, None));
        if !self.ages.is_empty() {
            self.hashes = untimed.map(|it| it.map_or(0, |it| it.hash).to_le_bytes()).collect();
        }
        let shared =
            (0..=u16::MAX).zip(all).filter_map(|(index, stamp)| Some((index, stamp.filter(|it| it.id.is_shared())?)));
        self.stamps =
            shared.map(|(index, Stamp { id, place, stated, .. })| ParcelStamp { index, id, place, stated }).collect();
        self
    }

    /// That of the reading which has this place among all of them.
    pub fn stamp_of(&self, index: usize, reading: Reading) -> Option<Stamp> {
        let found = self.stamps.binary_search_by_key(&index, |it| it.index.into()).ok()?;
        let ParcelStamp { id, place, stated, .. } = self.stamps[found];
        let is_sound = id.is_shared() && stated.is_none_or(|it| (0..END_OF_TIME).contains(&it));
        is_sound.then(|| Stamp { id, place, stated, count: 1, ..Stamp::default() }.of(reading))
    }

    pub fn has_stamp(&self, index: usize) -> bool {
        self.stamp_of(index, Reading { sensor: 0, time: 0, value: 0 }).is_some()
    }

    /// That of the reading which has this place, if a broker brought it without a time.
    pub fn untimed(&self, index: usize) -> Option<Untimed> {
        let (age, lag, shift, is_yours) =
            self.ages[..self.ages.partition_point(|it| usize::from(it.0) <= index)].last()?.1?;
        Some(Untimed { hash: u16::from_le_bytes(*self.hashes.get(index)?), age, lag, shift, is_yours })
    }

    /// What it tells of the messages before its readings of the sensor that has this place in `names`.
    pub fn earlier_of(&self, name: usize) -> &Earlier {
        static NOTHING: Earlier = Earlier::NOTHING;
        self.earlier.get(name).unwrap_or(&NOTHING)
    }

    /// Each reading, after the place of its sensor in `names`. `None` if it is malformed.
    pub fn unpack(&self) -> Option<Vec<(usize, Point)>> {
        let is_sane = |it: &Point| (0..END_OF_TIME).contains(&it.time) && it.value.unsigned_abs() <= MAX_VALUE as u64;
        let mut readings = Vec::new();
        for run in Decoder::new(self.block.clone()) {
            let run = run.ok().filter(|run| (run.key as usize) < self.names.len() && run.points.iter().all(is_sane))?;
            readings.extend(run.points.into_iter().map(|point| (run.key as usize, point)));
            if readings.len() > Parcel::MOST_READINGS {
                return None;
            }
        }
        Some(readings)
    }

    pub fn size(&self) -> usize {
        let names = self.names.iter().map(|name| name.len() + 1).sum::<usize>();
        names
            + self.block.len()
            + STAMP_BYTES * self.stamps.len()
            + AGE_BYTES * self.ages.len()
            + size_of_val(&self.hashes[..])
            + self.earlier.iter().map(Earlier::size).sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parcel_keeps_its_order_and_one_that_is_malformed_gives_nothing() {
        let point = |time| Point { time, value: 4000 + time % 7 };
        let parcel = Parcel::pack(&[("b", point(5)), ("b", point(9)), ("a", point(1))]);
        assert_eq!(parcel.unpack(), Some(vec![(0, point(5)), (0, point(9)), (1, point(1))]));
        assert_eq!(Parcel { names: vec!["b".into()], ..parcel }.unpack(), None);
        assert_eq!(Parcel::pack(&[("a", point(-5))]).unpack(), None);
        let many = Vec::from_iter((0..=Parcel::MOST_READINGS as i64).map(|time| ("a", point(time))));
        assert_eq!(Parcel::pack(&many).unpack(), None);
    }
}
