//! A depot's sensors. They are only ever added to, are mostly numbered in turn, and differ in little but their names.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Sensor, Shared};

use super::{PARTS_PER_ITEM, count_among, plainly, seen_or_plain};
use crate::wire::coder::{Coder, Field};
use crate::wire::mixer::context;
use crate::wire::name;

/// Its name is empty, and is not compared. Some processors are very slow to compare two empty strings.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Nameless(Sensor);

impl PartialEq for Nameless {
    fn eq(&self, Nameless(other): &Nameless) -> bool {
        let Sensor { name: _, added, retired, profile } = &self.0;
        (added, retired, profile) == (&other.added, &other.retired, &other.profile)
    }
}

/// Returns whether they carry on from the old ones.
pub(super) fn code(coder: &mut Coder, old: &Shared<Vec<Sensor>>, sensors: &mut Shared<Vec<Sensor>>) -> bool {
    let on = |part: u8| [context!(Field::Layout, 5, part)];
    if coder.is(Field::Layout, &on(0), sensors == old) {
        coder.afford(old.len());
        *sensors = old.clone();
        return true;
    }
    let given = std::mem::take(sensors);
    let kept = old.iter().zip(&given).take_while(|(old, new)| old.name == new.name).count();
    let follows = |no: usize| no > 0 && name::stepped(&given[no - 1].name, 1).as_ref() == Some(&given[no].name);
    let mut flags = Vec::from_iter((kept..given.len()).map(follows));
    // Those that do not follow go together, so that they can be deflated.
    let mut others = Vec::from_iter(given[kept..].iter().zip(&flags).filter(|it| !*it.1).map(|it| it.0.name.clone()));
    let kept = count_among(coder, 1, old.len(), kept);
    coder.list(on(1)[0], &mut flags, |coder, follows| *follows = coder.is(Field::Layout, &on(1), *follows));
    plainly(coder, &mut others);

    let nameless = |it: &Sensor| Nameless(Sensor { name: String::new(), profile: it.profile.clone(), ..*it });
    let (mut others, mut seen, mut read) = (others.into_iter(), Vec::new(), Vec::<Sensor>::new());
    for no in 0..kept + flags.len() {
        let mut sensor = given.get(no).map(nameless).unwrap_or_default();
        match old[..kept].get(no).map(nameless).filter(|old| coder.is(Field::Layout, &on(2), *old == sensor)) {
            Some(old) => sensor = old,
            None => seen_or_plain(coder, &on(3), &mut seen, &mut sensor),
        }
        let is_paid = old[..kept].get(no).is_none_or(|old| coder.afford(1 + old.name.len() / PARTS_PER_ITEM));
        let name = match no.checked_sub(kept).map(|place| flags[place]) {
            _ if !coder.is_reading() => continue,
            None => is_paid.then(|| old[no].name.clone()),
            Some(true) => read.last().and_then(|last| name::stepped(&last.name, 1)),
            Some(false) => others.next(),
        };
        let Some(name) = name else { break };
        read.push(Sensor { name, ..sensor.0 });
    }
    read.shrink_to_fit();
    *sensors = read.into();
    kept > 0
}
