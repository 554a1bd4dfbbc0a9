//! A depot's subscriptions, against a model of a broker that sends a copy for each filter.

use tiertrack_intake::broker::copies::Originals;
use tiertrack_mapping::Mappings;

use super::super::refusals::ASK_AGAIN_AFTER;
use super::*;

const TOPIC: &str = "dock/door";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Manner {
    SaysNo,
    SaysNoAndHangsUp,
    HangsUp,
}

struct Site {
    depot: Subscriptions,
    originals: Originals,
    now: Instant,
    has_ids: bool,
    /// The broker's, with their ids.
    filters: BTreeMap<String, Option<usize>>,
    is_reversed: bool,
    refused: (Vec<&'static str>, Manner),
    complaints: Vec<String>,
}

fn depot(data: &Path) -> Subscriptions {
    Subscriptions::new(vec!["readings/#".into()], data)
}

fn vocabulary(topics: &[&str]) -> Arc<Vocabulary> {
    let text = |topic| format!(r#"["m", {{"topic": "{topic}", "values": [{{"path": "", "sensor": "s"}}]}}]"#);
    let texts = Vec::from_iter(topics.iter().map(text));
    Vocabulary { mappings: Mappings::load(texts.iter().map(String::as_str)).0, ..Vocabulary::default() }.into()
}

impl Site {
    fn new(has_ids: bool, refused: &[&'static str], manner: Manner) -> Site {
        let mut depot = depot(Path::new("/nonexistent"));
        depot.reconnected(false, Terms { has_ids, ..Terms::default() });
        let (originals, filters, is_reversed, complaints) = Default::default();
        let refused = (refused.to_vec(), manner);
        Site { depot, originals, now: Instant::now(), has_ids, filters, is_reversed, refused, complaints }
    }

    /// Every message is alike, as a counter's pulses are.
    fn publish(&mut self) {
        let message = super::super::publication(Publish::new(TOPIC, QoS::AtMostOnce, "1"));
        let mut ids = Vec::from_iter(self.filters.iter().filter(|it| includes(it.0, TOPIC)).filter_map(|it| *it.1));
        if self.is_reversed {
            ids.reverse();
        }
        let read = ids.iter().filter(|&&id| !self.originals.is_copy(&message, &[id], 0)).count();
        assert_eq!(read, ids.len().min(1), "with {:?}", self.filters);
    }

    /// Lets the two talk until they are done. A message is published after each flight of packets, and after each packet.
    fn change_to(&mut self, topics: &[&str]) -> Vec<String> {
        let vocabulary = vocabulary(topics);
        for _ in 0..20 {
            let packets = self.depot.packets(self.now, vocabulary.clone());
            if packets.is_empty() {
                return self.filters.keys().cloned().collect();
            }
            for packet in packets {
                if !self.answer(packet) {
                    let complaint = self.depot.ended(self.now, true).1;
                    self.note(complaint);
                    self.depot.reconnected(true, Terms { has_ids: self.has_ids, ..Terms::default() });
                    break;
                }
                let pulses = std::mem::take(&mut self.originals);
                self.publish();
                self.originals = pulses;
            }
            self.publish();
        }
        panic!("the depot never stops asking");
    }

    fn note(&mut self, complaint: Option<Received>) {
        self.complaints.extend(complaint.map(|it| String::from_utf8_lossy(&it.message.topic).into_owned()));
    }

    /// Returns whether the connection lasts.
    fn answer(&mut self, packet: Outgoing) -> bool {
        match packet {
            Outgoing::Subscription { pkid, filter, id, .. } => {
                let is_granted = !self.refused.0.contains(&&*filter);
                self.filters.extend(is_granted.then_some((filter, id)));
                if is_granted || self.refused.1 != Manner::HangsUp {
                    let granted = SubscribeReasonCode::Success(QoS::AtLeastOnce);
                    let return_codes = vec![if is_granted { granted } else { SubscribeReasonCode::Failure }];
                    let complaint = self.depot.answered(self.now, &SubAck { pkid, return_codes });
                    self.note(complaint);
                }
                return is_granted || self.refused.1 == Manner::SaysNo;
            }
            Outgoing::Plain(Packet::Unsubscribe(Unsubscribe { pkid, topics })) => {
                self.filters.retain(|filter, _| !topics.contains(filter));
                self.depot.unsubscribed(pkid, 0);
            }
            Outgoing::Plain(other) => panic!("{other:?}"),
        }
        true
    }
}

#[test]
fn a_message_is_read_once_at_every_step_of_any_change_of_filters() {
    let all = ["#", "+/door", "dock/#", "dock/+", "other/#"];
    let set = |bits: usize| Vec::from_iter((0..all.len()).filter(|bit| bits >> bit & 1 == 1).map(|bit| all[bit]));
    for (from, to) in (1..32).flat_map(|from| (1..32).map(move |to| (from, to))) {
        for (is_reversed, refused) in [(false, ""), (true, ""), (false, "+/door")] {
            let mut site = Site { is_reversed, ..Site::new(true, &[refused], Manner::SaysNo) };
            site.change_to(&set(from));
            let filters = site.change_to(&set(to));
            assert!(set(to).iter().all(|&it| it == refused || is_within(&filters, it)), "{filters:?}");
        }
    }
}

#[test]
fn a_refused_filter_costs_no_other_however_the_broker_refuses_and_is_asked_for_again_later() {
    let all = ["a/#", "b/#", "readings/#", "z/#"];
    for manner in [Manner::SaysNo, Manner::SaysNoAndHangsUp, Manner::HangsUp] {
        for refused in [&["a/#"][..], &["readings/#"], &["a/#", "b/#", "z/#"]] {
            let mut site = Site::new(false, refused, manner);
            assert_eq!(site.change_to(&all), Vec::from_iter(all.into_iter().filter(|it| !refused.contains(it))));
            assert_eq!(site.complaints, refused, "{manner:?}");
            (site.refused.0, site.now) = (Vec::new(), site.now + ASK_AGAIN_AFTER);
            assert_eq!(site.change_to(&all), all);
        }
    }
}

#[test]
fn a_broker_without_ids_is_asked_for_no_two_filters_that_overlap_unless_it_refuses_the_one_for_both() {
    assert_eq!(Site::new(false, &[], Manner::SaysNo).change_to(&["dock/#", "+/door"]), ["#"]);
    for manner in [Manner::SaysNo, Manner::SaysNoAndHangsUp, Manner::HangsUp] {
        let mut site = Site::new(false, &["#"], manner);
        assert_eq!(site.change_to(&["dock/#", "+/door"]), ["+/door", "dock/#", "readings/#"]);
        site.depot.note_caught_up(1);
        let matches =
            [TOPIC, "dock/gate"].map(|topic| site.depot.unnamed_matches(&Publish::new(topic, QoS::AtLeastOnce, "")));
        assert!(site.complaints.is_empty() && matches == [2, 1]);
    }
}

#[test]
fn the_filters_of_a_session_that_has_no_record_are_dropped_for_the_one_that_joins_them() {
    let (mut site, topics) = (Site::new(false, &[], Manner::SaysNo), ["site/+/door", "site/dock/+"]);
    site.filters.extend(topics.map(|it| (it.to_owned(), None)));
    site.depot.reconnected(true, Terms::default());
    assert_eq!(site.change_to(&topics), ["readings/#", "site/+/+"]);
}

/// To drop the old one first would lose messages.
#[test]
fn a_filter_and_the_one_that_replaces_it_overlap_for_a_round_trip_and_so_want_ids() {
    let mut site = Site::new(false, &[], Manner::SaysNo);
    site.change_to(&["site/+/door"]);
    assert!(site.depot.version_5(&vocabulary(&["site/+/door"])) == Version5::Needless);
    assert!(site.depot.version_5(&vocabulary(&["site/+/+"])) == Version5::Wanted);
}

#[test]
fn a_filter_is_dropped_for_a_wider_one_only_once_that_is_granted() {
    for (refused, left) in [("", "#"), ("#", "readings/#")] {
        let mut site = Site::new(false, &[refused], Manner::SaysNo);
        site.change_to(&[]);
        let mut packets = site.depot.packets(site.now, vocabulary(&["#"]));
        assert!(matches!(&packets[..], [Outgoing::Subscription { filter, .. }] if filter == "#"));
        site.answer(packets.remove(0));
        assert_eq!(site.change_to(&["#"]), [left]);
    }
}

#[test]
fn copies_that_were_queued_under_the_ids_of_release_0_4_0_are_read_once() {
    let dir = tempfile::tempdir().unwrap();
    let file = r#"{"all":["+/door","dock/#"],"unread":[],"copied":null,
        "tags":{"by_id":{"4096":{"Below":[]},"8192":{"Below":["+/door"]}},"ranked":["+/door","dock/#"]}}"#;
    std::fs::write(dir.path().join("mqtt-filters"), file).unwrap();
    let (depot, mut originals) = (depot(dir.path()), Originals::default());
    assert!(depot.has_had_a_session() && depot.version_5(&vocabulary(&[])) == Version5::InUse);
    let are_copies = [[4096], [8192], [8192], [12288 | ANY_OVERLAP]].map(|mut ids| {
        depot.modernise(&mut ids);
        originals.is_copy(&super::super::publication(Publish::new(TOPIC, QoS::AtMostOnce, "1")), &ids, 0)
    });
    assert_eq!(are_copies, [false, true, false, false]);
}
