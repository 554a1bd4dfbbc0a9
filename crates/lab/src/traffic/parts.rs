//! What each kind of message costs, and each field of a report.
//!
//! An adaptive code has no boundaries between fields. So a field's cost is taken to be what is saved by encoding the
//! same stream again without it.

use std::collections::{BTreeMap, HashMap};

use tiertrack_protocol::message::{DepotToHub, HubToDepot, HubToRoot, RootToHub};
use tiertrack_protocol::wire::{Decoder, Encoder, Message};
use tiertrack_protocol::{Conn, Cursor, Effect};

use super::node::Machine;

/// Messages and bytes, by name.
pub type Parts = BTreeMap<String, (i64, i64)>;

/// A name, and how to blank that field of a report.
type Field<M> = (&'static str, fn(&mut M));

trait Dissect: Message + Clone + std::fmt::Debug + 'static {
    const LINK: &'static str;
    const FIELDS: &'static [Field<Self>] = &[];
}

macro_rules! field {
    ($name:literal, $report:ident => $blank:expr) => {
        ($name, |message| {
            if let Self::Report($report) = message {
                $blank;
            }
        })
    };
}

impl Dissect for DepotToHub {
    const LINK: &'static str = "depot to hub";
    const FIELDS: &'static [Field<Self>] = &[
        field!("cursor", report => report.cursor = Cursor::START),
        field!("changes", report => report.changes.clear()),
        field!("entries", report => report.entries.clear()),
    ];
}

impl Dissect for HubToRoot {
    const LINK: &'static str = "hub to root";
    const FIELDS: &'static [Field<Self>] = &[
        field!("cursors", report => report.members.iter_mut().for_each(|member| member.cursor = Cursor::START)),
        field!("ages", report => report.members.iter_mut().for_each(|member| member.age = 0)),
        field!("extremes", report => report.members.iter_mut().for_each(|member| member.per_depot.clear())),
        field!("changes, latest", report => report.changes.retain(|change| change.0.window.is_some())),
        field!("changes, windows", report => report.changes.retain(|change| change.0.window.is_none())),
        field!("entries", report => report.entries.clear()),
        field!("parked", report => report.parked.clear()),
    ];
}

impl Dissect for HubToDepot {
    const LINK: &'static str = "hub to depot";
}

impl Dissect for RootToHub {
    const LINK: &'static str = "root to hub";
}

struct Tap<M: Message> {
    decoder: Decoder<M>,
    /// One for each field.
    without: Vec<Encoder<M>>,
}

impl<M: Dissect> Default for Tap<M> {
    fn default() -> Self {
        Tap { decoder: Decoder::default(), without: M::FIELDS.iter().map(|_| Encoder::default()).collect() }
    }
}

impl<M: Dissect> Tap<M> {
    fn hear(&mut self, bytes: &[u8], parts: &mut Parts) -> Vec<M> {
        let mut messages = Vec::new();
        for (message, size) in self.decoder.decode(bytes).expect("nodes speak their own protocol") {
            let kind: String = format!("{message:?}").chars().take_while(char::is_ascii_alphabetic).collect();
            let name = format!("{}: {kind}", M::LINK);
            for ((field, blank), encoder) in M::FIELDS.iter().zip(&mut self.without) {
                let mut message = message.clone();
                blank(&mut message);
                let saved = size as i64 - encoder.encode(&message).len() as i64;
                if kind == "Report" {
                    add(parts, format!("{name}, of which {field}"), (1, saved));
                }
            }
            add(parts, name, (1, size as i64));
            messages.push(message);
        }
        messages
    }
}

pub fn add(parts: &mut Parts, name: String, (messages, bytes): (i64, i64)) {
    let sum = parts.entry(name).or_default();
    *sum = (sum.0 + messages, sum.1 + bytes);
}

/// Listens to all that a depot or hub receives, and to what a hub sends up, which is coded against the syncs that it has had.
#[derive(Default)]
pub struct Taps {
    pub parts: Parts,
    from_depots: HashMap<Conn, Tap<DepotToHub>>,
    from_hubs: HashMap<Conn, Tap<HubToRoot>>,
    to_depot: HashMap<Conn, Tap<HubToDepot>>,
    to_hub: HashMap<Conn, Tap<RootToHub>>,
}

impl Taps {
    pub fn hear(&mut self, machine: &Machine, conn: Conn, bytes: &[u8]) {
        match machine {
            Machine::Depot(..) => drop(self.to_depot.entry(conn).or_default().hear(bytes, &mut self.parts)),
            Machine::Hub(_) if conn % 2 == 1 => {
                let up = self.from_hubs.entry(conn).or_default();
                for message in self.to_hub.entry(conn).or_default().hear(bytes, &mut self.parts) {
                    if let RootToHub::Sync(sync) = message {
                        up.decoder.note(&sync);
                        up.without.iter_mut().for_each(|encoder| encoder.note(&sync));
                    }
                }
            }
            Machine::Hub(_) => drop(self.from_depots.entry(conn).or_default().hear(bytes, &mut self.parts)),
            Machine::Root(..) | Machine::OneOfRoots(..) => {}
        }
    }

    pub fn overhear(&mut self, machine: &Machine, effect: &Effect) {
        if let (Machine::Hub(_), Effect::Send(conn, bytes)) = (machine, effect)
            && conn % 2 == 1
        {
            self.from_hubs.entry(*conn).or_default().hear(bytes, &mut self.parts);
        }
    }
}
