//! Makes the push of a report's records small. Most of it would be plain readings, and the rest mostly the depot's certificate.
//!
//! So the records are compressed, and a link carries each certificate once. Its two ends keep the same [`Signers`], since they see
//! the same pushes in the same order. See journal/what-watchers-are-sent.md.

use std::collections::BTreeMap;
use std::sync::Arc;

use tiertrack_protocol::validate::is_name;
use tiertrack_query::{Batch, Stretch};
use tiertrack_records::Packet;
use tiertrack_store::RequestId;

use super::Push;

/// By depot, the certificate in the last proof that a link has carried in a [`Push::Packed`].
#[derive(Default)]
pub(super) struct Signers(BTreeMap<String, Arc<[u8]>>);

fn signers(stretches: &[Stretch]) -> impl Iterator<Item = &Arc<[u8]>> {
    stretches.iter().flat_map(|it| &it.batches).filter_map(Batch::proof).map(|proof| &proof.signature.signer)
}

fn set_signer(stretches: &mut [Stretch], signer: &Arc<[u8]>) {
    for batch in stretches.iter_mut().flat_map(|it| &mut it.batches) {
        let mut proof = batch.proof().cloned();
        proof.iter_mut().for_each(|proof| proof.signature.signer = signer.clone());
        batch.set_proof(proof);
    }
}

/// The frames for some records, each made when a watcher first needs it: with their certificate, and without.
pub(super) struct Frames<'a> {
    id: RequestId,
    depot: &'a str,
    stretches: &'a [Stretch],
    /// Each with whether it is packed.
    made: [Option<(Vec<u8>, bool)>; 2],
}

impl<'a> Frames<'a> {
    pub fn new(id: RequestId, depot: &'a str, stretches: &'a [Stretch]) -> Self {
        Frames { id, depot, stretches, made: [None, None] }
    }

    /// The one that must be sent next on the link that has these signers.
    pub fn for_link(&mut self, link: &mut Signers) -> Vec<u8> {
        let Frames { id, depot, stretches, .. } = *self;
        let is_signer_known = link.0.get(depot).is_some_and(|known| signers(stretches).all(|it| it == known));
        let (frame, is_packed) = self.made[usize::from(is_signer_known)].get_or_insert_with(|| {
            let (mut bare, depot) = (stretches.to_vec(), depot.to_owned());
            if is_signer_known {
                set_signer(&mut bare, &Arc::default());
            }
            match Packet::of(&bare) {
                Some(packet) => (Push::Packed { id, depot, is_signer_known, packet }.frame(), true),
                None => (Push::Records { id, depot, stretches: stretches.to_vec() }.frame(), false),
            }
        });
        if *is_packed && !is_signer_known {
            link.note(depot, stretches);
        }
        frame.clone()
    }
}

impl Signers {
    fn note(&mut self, depot: &str, stretches: &[Stretch]) {
        let has_room = self.0.len() < super::watched::MOST_DEPOTS || self.0.contains_key(depot);
        if let Some(signer) = signers(stretches).last().filter(|_| has_room && is_name(depot)) {
            self.0.insert(depot.to_owned(), signer.clone());
        }
    }

    /// Call with every [`Push::Packed`] on the link. `None` if it makes no sense.
    pub fn unpack(&mut self, depot: &str, is_signer_known: bool, packet: &Packet) -> Option<Vec<Stretch>> {
        let mut stretches = packet.read().ok()?;
        match is_signer_known {
            true => set_signer(&mut stretches, self.0.get(depot)?),
            false => self.note(depot, &stretches),
        }
        Some(stretches)
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Mark, Reading, Signature};
    use tiertrack_records::proof::Chain;

    use super::*;
    use crate::watch::read_push;

    /// So many seconds of 38 probes, under a certificate of this byte.
    fn report(number: u64, seconds: i64, certificate: u8) -> Vec<Stretch> {
        let (after, noise) =
            (1_800_000_000_000 + 2000 * number as i64, |it: u64| xxhash_rust::xxh3::xxh3_64(&it.to_le_bytes()));
        let batch = |second: i64| {
            let (time, boot) = (after + 1000 * second, u64::MAX / 3);
            let value =
                |sensor: u16| 100 * (noise(sensor.into()) % 300 + noise(time as u64 + u64::from(sensor)) % 2) as i64;
            Batch::of_readings(
                time + 7,
                boot,
                (0..38).map(|sensor| Reading { sensor, time, value: value(sensor) }).collect(),
            )
        };
        let parent = Mark { count: 1_000_000 + 76 * number, boot: u64::MAX / 3 };
        let mut stretch = Stretch { parent, after, batches: (1..=seconds).map(batch).collect() };
        let bytes = (0..64).map(|place| noise(place + 64 * number) as u8).collect();
        Chain::default().prove(&mut stretch, noise(number), |_| Signature {
            serial: 9,
            signer: [certificate; 400].into(),
            bytes,
        });
        vec![stretch]
    }

    /// Returns the bytes that it took.
    fn pass([sent, heard]: &mut [Signers; 2], stretches: &[Stretch]) -> usize {
        let frame = Frames::new(1, "d0001", stretches).for_link(sent);
        let read = match read_push(&frame) {
            Push::Packed { depot, is_signer_known, packet, .. } => heard.unpack(&depot, is_signer_known, &packet),
            Push::Records { stretches, .. } => Some(stretches),
            other => panic!("{other:?}"),
        };
        assert_eq!(read.as_deref(), Some(stretches));
        frame.len()
    }

    #[test]
    fn a_certificate_crosses_a_link_once_and_a_report_then_takes_a_third_of_its_plain_bytes() {
        let mut link = Default::default();
        let plain = Push::Records { id: 1, depot: "d0001".into(), stretches: report(1, 2, 1) }.frame().len();
        let [first, second, renewed, next] =
            [(1, 1), (2, 1), (3, 2), (4, 2)].map(|it| pass(&mut link, &report(it.0, 2, it.1)));
        assert!(first.min(renewed) > second.max(next) + 350 && 3 * second < plain, "{first} {second} {plain}");
    }

    #[test]
    fn a_push_that_is_too_large_to_pack_or_has_two_certificates_keeps_the_ends_in_step() {
        let mut link = Default::default();
        let mixed = [report(4, 2, 2), report(5, 2, 3)].concat();
        for stretches in
            [report(1, 2, 1), report(2, 300, 2), report(3, 2, 2), mixed, report(6, 2, 3), report(7, 300, 3)]
        {
            pass(&mut link, &stretches);
        }
    }
}
