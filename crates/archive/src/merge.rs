//! Joining a depot's sections end to end, in little memory.
//!
//! One section follows another only if it starts at that one's last log time and mark, so two forks of a log are never joined.
//! Sections that overlap stay apart. Nothing is dropped but one that is the same as another, byte for byte.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use tiertrack_query::SensorNo;
use tiertrack_series::{LONGEST_RUN, OrderWriter};

use crate::Error;
use crate::builder::{Blocks, Builder};
use crate::object::{Object, damaged};
use crate::section::{Coverage, Order, Rejected, Section};

/// The readings in one run of each section that is being joined: 64 MB, and enough for the hours of any day.
const MOST_HELD: u64 = 32 * LONGEST_RUN as u64;

type Input<'a> = (&'a Object, &'a Section);

/// Sections that follow one another.
#[derive(Default)]
struct Chain<'a> {
    inputs: Vec<Input<'a>>,
    coverage: Coverage,
    names: BTreeMap<SensorNo, &'a String>,
    held: u64,
}

impl<'a> Chain<'a> {
    fn can_take(&self, section: &Section) -> bool {
        let last = self.inputs.last().and_then(|input| input.1.order.as_ref());
        let mut coverage = self.coverage.clone();
        coverage.add(&section.coverage);
        last.zip(section.order.as_ref()).is_some_and(|(last, next)| last.marks.last() == next.marks.first())
            && section.coverage.all().span().is_some_and(|span| span.0 == self.coverage.known_to())
            && section.names().all(|(number, name)| self.names.get(&number).is_none_or(|known| *known == name))
            && coverage.is_bounded()
            && self.held + held_for(section) <= MOST_HELD
    }

    fn take(&mut self, input @ (_, section): Input<'a>) {
        self.inputs.push(input);
        self.coverage.add(&section.coverage);
        self.names.extend(section.names());
        self.held += held_for(section);
    }
}

fn held_for(section: &Section) -> u64 {
    section.blocks.iter().map(|block| block.readings).max().unwrap_or(0).min(LONGEST_RUN as u64)
}

/// All that these objects have of a depot, and the objects whose part cannot be read and is left out.
pub(crate) fn merge(objects: &[Object], depot: &str) -> (Builder, Vec<(Object, Error)>) {
    let all = objects.iter().flat_map(|object| object.sections.iter().map(move |section| (object, section)));
    let mut inputs = Vec::from_iter(all.filter(|(_, section)| section.depot == depot));
    inputs.sort_by_cached_key(|(_, section)| section.coverage.all().span());
    inputs.dedup_by(|a, b| a.1 == b.1);
    let mut unreadable = Vec::new();
    loop {
        let (mut chains, mut builder) = (Vec::<Chain>::new(), Builder::default());
        for &input in &inputs {
            let place = chains.iter().rposition(|chain| chain.can_take(input.1)).unwrap_or_else(|| {
                chains.push(Chain::default());
                chains.len() - 1
            });
            chains[place].take(input);
        }
        let Err(((object, section), error)) = chains.into_iter().try_for_each(|it| join(it, &mut builder)) else {
            return (builder, unreadable);
        };
        inputs.retain(|input| !std::ptr::eq(input.1, section));
        unreadable.push((object.clone(), error));
    }
}

/// An error comes with the input that has it.
fn join<'a>(chain: Chain<'a>, builder: &mut Builder) -> Result<(), (Input<'a>, Error)> {
    if let [input @ (object, section)] = chain.inputs[..] {
        object.check(section).map_err(|error| (input, error))?;
        builder.copy(object, section);
        return Ok(());
    }
    let (mut order, mut outlines) = (Order::default(), OrderWriter::default());
    let mut rejected = BTreeMap::new();
    let too_large = |object: &Object| damaged(&object.path, "it has too large a batch");
    for &input @ (object, section) in &chain.inputs {
        let own = section.order.as_ref().expect("only sections with an order are joined");
        let read = own.read(&object.path, &object.bytes_of(&own.part), |it| {
            outlines.push(it.clone()).map_err(|_| too_large(object))
        });
        read.map_err(|error| (input, error))?;
        own.marks.iter().skip(order.marks.len().min(1)).for_each(|&mark| order.note_mark(mark));
        order.fleets.extend(section.coverage.all().span().unwrap_or_default().0, &own.fleets);
        own.pending.into_iter().for_each(|times| order.note_pending(times));
        own.rejected.iter().for_each(|it| widen(&mut rejected, it.clone()));
    }
    let last = chain.inputs[chain.inputs.len() - 1];
    let outlines = outlines.finish().map_err(|_| (last, too_large(last.0)))?;
    order.rejected = rejected.into_values().collect();

    let mut sensors = Vec::from_iter(chain.names.iter().map(|(&number, &name)| (name, number)));
    sensors.sort_unstable();
    let mut runs = Vec::from_iter(chain.inputs.iter().map(|(object, section)| object.runs(section).peekable()));
    let mut blocks = Blocks::default();
    for (name, number) in sensors {
        let mut points = Vec::new();
        for (runs, &input) in runs.iter_mut().zip(&chain.inputs) {
            while let Some(run) = runs.next_if(|run| run.as_ref().ok().is_none_or(|run| run.0 == Some(number))) {
                points.extend(run.map_err(|error| (input, error))?.1);
                if points.len() >= LONGEST_RUN {
                    blocks.push(name, number, points.drain(..LONGEST_RUN).as_slice());
                }
            }
        }
        blocks.push(name, number, &points);
    }
    if let Some(place) = runs.iter_mut().position(|runs| runs.next().is_some()) {
        return Err((chain.inputs[place], damaged(&chain.inputs[place].0.path, "its sensors are out of order")));
    }
    builder.add(&chain.inputs[0].1.depot, chain.coverage, blocks, (order, outlines));
    Ok(())
}

/// Adds more times to a sensor's.
pub(crate) fn widen(all: &mut BTreeMap<SensorNo, Rejected>, more: Rejected) {
    match all.entry(more.number) {
        Entry::Vacant(place) => drop(place.insert(more)),
        Entry::Occupied(mut known) => {
            let known = known.get_mut();
            (known.first, known.last) = (known.first.min(more.first), known.last.max(more.last));
        }
    }
}
