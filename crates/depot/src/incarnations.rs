//! What each of the log's sensor numbers stands for, and which of the root's it is.
//!
//! A name has one **incarnation** for each time that it was added or relabelled here. The log's list only grows, while the
//! root's goes back with every restore. Of those with one name and the same labels, the root's nth is the log's nth. That
//! gives the same answer whichever backup is restored, so what a backup has counted always means what it meant.
//! Columns come and go, so labels decide only for sensors that it has never been told of. The rest it knows by their [`Lineage`].
//!
//! One that the root gives another text in some column ends there, so that no number has readings under two.
//!
//! After a restore, an incarnation that has ended is never taken up again, since its `previous` and its runs would leap
//! the time between. The root is offered those that it lacks, and a successor for each that it thinks is still working.
//!
//! Release 0.2.0 matched by position whatever the labels, so that is what its backups have counted. Where such a backup has another
//! text, the number ends, and the root is told the text that it was logged under.
//!
//! A note without labels has to match by position. Unless a digest or the roots' own cursor bears that out, the readings that they
//! have yet to cover are listed as lost. Labels that such a note is told later lack any column that was dropped meanwhile, so they
//! are of no use to restored roots that count by one.

use std::collections::{HashMap, VecDeque};

use serde::{Deserialize, Serialize};
use tiertrack_query::{Claim, Facts, Layout, Lineage, Profile, SensorNo, Time, Tip};

use tiertrack_protocol::Cursor;
use tiertrack_protocol::message::Offer;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Incarnation {
    pub name: String,
    /// Each column that it has had, with its text. One is there twice, the newest last, only if the root would not let it end.
    /// `None` if it is from a note of release 0.2.0, and no root has named its labels since. If one has, they begin with [`TOLD_LATE`].
    labels: Option<Vec<(String, String)>>,
    guess: Guess,
    pub profile: Profile,
    /// The last log time at which it was working.
    pub ended: Option<Time>,
}

/// What is known of one that has to be matched by position, for want of labels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Guess {
    /// Of its labels, if they did not fit.
    digest: Option<u32>,
    /// It has been taken for one of the root's, and nothing has shown yet that it is.
    is_open: bool,
    /// What it logged by this time may have been under other labels than it has now.
    mixed_to: Option<Time>,
}

impl Incarnation {
    fn new(name: &str) -> Incarnation {
        Incarnation {
            name: name.to_owned(),
            labels: None,
            guess: Guess::default(),
            profile: Profile::default(),
            ended: None,
        }
    }

    /// Whether it has the labels of a layout's sensor, as far as they have the same columns. `None` if either's are unknown.
    fn is_like(&self, layout: &Layout, sensor: usize) -> Option<bool> {
        let own = self.labels.as_ref()?;
        Some(layout.labels.of(sensor)?.all(|(column, text)| {
            let mut texts = own.iter().filter(|it| it.0 == *column).peekable();
            texts.peek().is_none() || texts.any(|it| it.1 == *text)
        }))
    }

    /// The texts that it has, in the columns in which a layout's sensor has others.
    fn texts_unlike(&self, layout: &Layout, sensor: usize) -> impl Iterator<Item = &(String, String)> {
        layout.labels.of(sensor).into_iter().flatten().filter_map(|(column, text)| {
            self.labels.as_ref()?.iter().rfind(|it| it.0 == *column).filter(|it| it.1 != *text)
        })
    }

    /// Whether it has worked since `time` under another text than a backup of release 0.2.0 counts by.
    fn belies_older_text(&self, layout: &Layout, sensor: usize, time: Time) -> bool {
        self.ended.is_none_or(|ended| ended > time)
            && self.texts_unlike(layout, sensor).any(|it| layout.labels.lineage.is_older_text(sensor, &it.0))
    }

    /// Whether it may have had a text that it was never told of, in a column that restored roots count by.
    fn may_lack_text(&self, layout: &Layout) -> bool {
        let Some([first, own @ ..]) = self.labels.as_deref() else { return false };
        let mut read = layout.labels.columns().iter().filter(|it| layout.labels.lineage.may_read_older(it));
        *first == TOLD_LATE && read.any(|column| own.iter().all(|it| it.0 != *column))
    }

    /// It `is_new` unless it was in the log before this layout.
    fn learn(&mut self, layout: &Layout, sensor: usize, is_new: bool) {
        self.profile = layout.sensors[sensor].profile();
        self.guess.digest = layout.labels.digest_of(sensor).or(self.guess.digest.filter(|_| layout.labels.is_empty()));
        // A column that came after it had ended was filled in by the roots, and other roots may have filled it otherwise.
        let can_learn = self.ended.is_none() || self.labels.is_none();
        let Some(labels) = layout.labels.of(sensor).filter(|_| can_learn) else { return };
        let own = self.labels.get_or_insert_with(|| Vec::from_iter((!is_new).then_some(TOLD_LATE)));
        own.retain(|it| labels.clone().all(|label| label != (&it.0, &it.1)));
        let first = usize::from(own.first() == Some(&TOLD_LATE));
        own.drain(first..own.len().saturating_sub(MOST_FORMER_LABELS).max(first));
        own.extend(labels.map(|(column, text)| (column.clone(), text.clone())));
    }

    fn claim(&self) -> Option<Claim> {
        let (name, mut labels) = (self.name.clone(), self.labels.clone()?);
        labels.retain(|it| *it != TOLD_LATE);
        let claim = Claim::Forgotten { name, labels, profile: self.profile, ended: self.ended? };
        (Offer::size_of(&claim) <= Offer::MOST_BYTES).then_some(claim)
    }
}

/// Marks labels that a sensor had logged without for a while. No column has an empty name.
const TOLD_LATE: (String, String) = (String::new(), String::new());
/// Of columns that have been dropped, or have changed their text.
const MOST_FORMER_LABELS: usize = 16;
/// Of roots before the present ones. Together they may have twice the numbers that a log can, which is 400 KB in a note.
const MOST_FORMER_LISTS: usize = 32;
const MOST_FORMER_NUMBERS: usize = 2 * SensorNo::MAX as usize;

/// The lineage of some roots' sensors, and the log's number for each of those.
type List = (Lineage, Vec<SensorNo>);

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Incarnations {
    /// By the log's numbers.
    pub all: Vec<Incarnation>,
    /// The log's number for each of the root's.
    pub in_log: Vec<SensorNo>,
    /// Of the roots that `in_log` is for.
    pub restore_id: u64,
    /// They were restored, or have filled a column otherwise than the log did, and may still have to be offered something.
    pub is_unsettled: bool,
    /// Of the sensors in `in_log`.
    lineage: Lineage,
    /// Oldest first.
    former_lists: Vec<List>,
}

/// [`Incarnations`] in a note, where they take a few bytes for each sensor that the layout beside them has too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SavedIncarnations {
    /// The different lists of labels.
    labels: Vec<Vec<(String, String)>>,
    /// By the log's numbers, an index into those, and when it ended.
    all: Vec<(Option<usize>, Option<Time>)>,
    /// By the log's numbers, or none if there is nothing to say of any.
    guesses: Vec<Guess>,
    /// The names and profiles of those that the layout lacks, in order.
    unknown_at_root: Vec<(String, Profile)>,
    in_log: Vec<SensorNo>,
    restore_id: u64,
    is_unsettled: bool,
    lineage: Lineage,
    former_lists: Vec<List>,
}

impl SavedIncarnations {
    /// Whether there are none, as in a note of release 0.2.0.
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn restore_id(&self) -> u64 {
        self.restore_id
    }

    /// `None` if they were not saved with this layout.
    pub fn load(&self, layout: &Layout) -> Option<Incarnations> {
        let mut known = vec![None; self.all.len()];
        for (sensor, &no) in layout.sensors.iter().zip(&self.in_log) {
            *known.get_mut(usize::from(no))? = Some((sensor.name.clone(), sensor.profile()));
        }
        let mut unknown = self.unknown_at_root.iter().cloned();
        let mut guesses = self.guesses.iter().copied();
        let all = self.all.iter().zip(known).map(|(&(labels, ended), known)| {
            let (name, profile) = known.or_else(|| unknown.next())?;
            let (labels, guess) =
                (labels.and_then(|at| self.labels.get(at).cloned()), guesses.next().unwrap_or_default());
            Some(Incarnation { name, labels, guess, profile, ended })
        });
        let (all, in_log) = (all.collect::<Option<_>>()?, self.in_log.clone());
        let SavedIncarnations { restore_id, is_unsettled, .. } = *self;
        let (lineage, former_lists) = (self.lineage.clone(), self.former_lists.clone());
        let loaded = Incarnations { all, in_log, restore_id, is_unsettled, lineage, former_lists };
        (self.in_log.len() == layout.sensors.len()).then_some(loaded)
    }
}

impl Incarnations {
    pub fn save(&self) -> SavedIncarnations {
        let (mut labels, mut places) = (Vec::new(), HashMap::new());
        let mut place_of = |own| {
            *places.entry(own).or_insert_with(|| {
                labels.push(Vec::clone(own));
                labels.len() - 1
            })
        };
        let all = self.all.iter().map(|it| (it.labels.as_ref().map(&mut place_of), it.ended)).collect();
        let unknown_at_root =
            self.unknown_at_root().map(|no| (self.all[no].name.clone(), self.all[no].profile)).collect();
        let Incarnations { restore_id, is_unsettled, .. } = *self;
        let has_guesses = self.all.iter().any(|it| it.guess != Guess::default());
        let guesses = self.all.iter().filter(|_| has_guesses).map(|it| it.guess).collect();
        SavedIncarnations {
            labels,
            all,
            guesses,
            unknown_at_root,
            in_log: self.in_log.clone(),
            restore_id,
            is_unsettled,
            lineage: self.lineage.clone(),
            former_lists: self.former_lists.clone(),
        }
    }

    /// What a note of release 0.2.0 meant, in which a name's nth number at the root was its nth in the log.
    pub fn by_position(names: &[String], layout: &Layout, restore_id: u64) -> Option<Incarnations> {
        let all = names.iter().map(|name| Incarnation::new(name)).collect();
        let mut noted =
            Incarnations { all, restore_id, ..Incarnations::default() }.follow(layout, restore_id, Time::MAX)?;
        noted.all.iter_mut().for_each(|it| it.guess = Guess::default());
        Some(noted)
    }

    /// Dates the ends of those in such a note, which has the time of only its last changes of fleet. Before those, a sensor is taken
    /// to have ended with its last reading. One with a period may have worked for long after that, and gets the latest time that it can.
    pub fn with_older_ends(mut self, layout: &Layout, facts: &Facts, tip: &Tip) -> Incarnations {
        // The last log time before a version was in force, or else a later one if that has been forgotten. It says which.
        let before = |version| {
            let mut changes = facts.heard.windows(2).map(|pair| (pair[0].1.fleet, pair[1].0 - 1));
            let exact = changes.clone().rfind(|it| it.0 < version).map(|it| (it.1, true));
            exact.or(changes.next().map(|it| (it.1, false)))
        };
        for (sensor, &no) in layout.sensors.iter().zip(&self.in_log) {
            let Some((change, is_exact)) = sensor.retired.and_then(before) else { continue };
            let last = tip.last.get(usize::from(no)).copied().flatten().map(|it| it.logged_at);
            let end = last.filter(|_| !is_exact && sensor.profile().period.is_none()).unwrap_or(change);
            self.all[usize::from(no)].ended = Some(end).max(last);
        }
        self
    }

    /// Takes in a layout that is in force after `time`. `None` if the log's numbers have run out.
    pub fn follow(mut self, layout: &Layout, restore_id: u64, time: Time) -> Option<Incarnations> {
        // Between restores the root's list only grows too.
        let is_restored = restore_id != self.restore_id && !self.all.is_empty();
        if is_restored {
            self.go_back_to(layout);
        }
        if !layout.labels.lineage.is_empty() {
            self.lineage.clone_from(&layout.labels.lineage);
        }
        let pairs = self.in_log.iter().zip(&layout.sensors);
        let is_same = |no: SensorNo, name: &String| self.all.get(usize::from(no)).is_some_and(|it| it.name == *name);
        let kept = pairs.take_while(|(no, sensor)| is_same(**no, &sensor.name)).count();
        self.in_log.truncate(kept);
        (self.restore_id, self.is_unsettled) = (restore_id, self.is_unsettled || is_restored);

        let mut free = HashMap::<String, VecDeque<usize>>::new();
        self.unknown_at_root().for_each(|no| free.entry(self.all[no].name.clone()).or_default().push_back(no));
        let (mut working, first_new) = (Vec::new(), self.all.len());
        for (theirs, sensor) in layout.sensors.iter().enumerate() {
            let mut take = |all: &[Incarnation], is_wanted: &dyn Fn(&Incarnation) -> bool| {
                let free = free.get_mut(&sensor.name)?;
                free.remove(free.iter().position(|&no| is_wanted(&all[no]))?)
            };
            if theirs >= kept {
                let found = take(&self.all, &|it| it.is_like(layout, theirs) == Some(true)).or_else(|| {
                    let no = take(&self.all, &|it| it.is_like(layout, theirs).is_none())?;
                    let guess = &mut self.all[no].guess;
                    if guess.digest.is_none() || guess.digest != layout.labels.digest_of(theirs) {
                        // Between restores only a new sensor is added, and no cursor can vouch for that.
                        if self.is_unsettled { guess.is_open = true } else { guess.mixed_to = Some(time) }
                    }
                    Some(no)
                });
                let no = found.or_else(|| self.add(&sensor.name))?;
                self.in_log.push(no as SensorNo);
            }
            let no = usize::from(self.in_log[theirs]);
            let own = &mut self.all[no];
            if self.is_unsettled && own.texts_unlike(layout, theirs).next().is_some() {
                own.ended.get_or_insert(time);
            }
            own.learn(layout, theirs, no >= first_new);
            working.extend(sensor.retired.is_none().then_some((no, theirs)));
        }

        // The roots would fill that column for one that they took back, or took for a successor. So it is as if it had no labels.
        for no in self.unknown_at_root() {
            if self.is_unsettled && self.all[no].may_lack_text(layout) {
                self.all[no].labels = None;
            }
        }

        let mut is_working = vec![false; self.all.len()];
        for (mut no, theirs) in working {
            if self.is_unsettled && self.all[no].ended.is_some() {
                let name = &layout.sensors[theirs].name;
                let is_successor = |it: &Incarnation| it.ended.is_none() && it.is_like(layout, theirs) == Some(true);
                let found = free.get(name).into_iter().flatten().copied().find(|&no| is_successor(&self.all[no]));
                no = found.or_else(|| self.add(name))?;
                self.all[no].learn(layout, theirs, no >= first_new);
            }
            is_working.resize(self.all.len(), false);
            is_working[no] = true;
        }
        for (it, is_working) in self.all.iter_mut().zip(is_working) {
            it.ended = (!is_working).then(|| it.ended.map_or(time, |ended| ended.min(time)));
        }
        Some(self)
    }

    /// Sets the present roots' numbers aside, and begins those of restored ones with all that it has been told of before.
    fn go_back_to(&mut self, layout: &Layout) {
        let (present, lists) = (std::mem::take(&mut self.lineage), &mut self.former_lists);
        lists.retain(|(former, in_log)| former.shared_with(&present) < in_log.len());
        lists.push((present, std::mem::take(&mut self.in_log)));
        let shared = lists.iter().map(|(former, in_log)| {
            let (lineage, mut pairs) = (&layout.labels.lineage, in_log.iter().zip(&layout.sensors).enumerate());
            let (by_hash, by_position) = (former.shared_with(lineage), former.older_with(lineage));
            let other = pairs.position(|(theirs, (&no, sensor))| {
                let is_named_alike = self.all.get(usize::from(no)).is_some_and(|own| own.name == sensor.name);
                !is_named_alike || theirs >= by_hash.max(by_position)
            });
            let count = other.unwrap_or(in_log.len().min(layout.sensors.len()));
            (&in_log[..count], by_hash.min(count))
        });
        // A hash is surer than a position.
        let best = shared.max_by_key(|&(in_log, by_hash)| (in_log.len(), by_hash));
        self.in_log = best.unwrap_or_default().0.to_vec();
        while lists.len() > MOST_FORMER_LISTS || lists.iter().map(|it| it.1.len()).sum::<usize>() > MOST_FORMER_NUMBERS
        {
            lists.remove(0);
        }
    }

    /// Whether these are the `old` ones, but for what a note of release 0.2.0 lacks: labels, their lineage, and the times of ends.
    pub fn only_fills_in(mut self, old: &Incarnations) -> bool {
        for (new, old) in self.all.iter_mut().zip(&old.all) {
            if old.labels.is_none() {
                new.labels = None;
                new.guess.digest.take_if(|_| old.guess.digest.is_none());
            }
            if old.ended == Some(Time::MAX) {
                new.ended = new.ended.and(old.ended);
            }
        }
        if old.lineage.is_empty() {
            self.lineage.clone_from(&old.lineage);
        }
        self == *old
    }

    pub fn has_had_other_roots(&self) -> bool {
        !self.former_lists.is_empty()
    }

    /// Whether the present roots give a sensor that is still logging another text than it has had.
    pub fn has_other_texts(&self, layout: &Layout) -> bool {
        let mut known = self.in_log.iter().map(|&no| &self.all[usize::from(no)]).enumerate();
        known.any(|(theirs, own)| own.ended.is_none() && own.texts_unlike(layout, theirs).next().is_some())
    }

    /// Settles the matches that were made by position. A sensor that restored roots had told this depot of, by the `cursor` in
    /// their backup, is the one that it logged for. Any other may have had other labels up to `time`. So has one whose texts the
    /// roots have declined to correct.
    pub fn vouch(&mut self, layout: &Layout, cursor: Cursor, time: Time) {
        for (theirs, (sensor, &no)) in layout.sensors.iter().zip(&self.in_log).enumerate() {
            let is_known = cursor.covered_to().is_some() && sensor.added <= cursor.version;
            let own = &mut self.all[usize::from(no)];
            own.guess.is_open = own.guess.is_open && !is_known || own.belies_older_text(layout, theirs, cursor.time);
        }
        for guess in self.all.iter_mut().map(|it| &mut it.guess).filter(|guess| guess.is_open) {
            (guess.is_open, guess.mixed_to) = (false, Some(time));
        }
    }

    /// With none but the first `count` numbers.
    pub fn first(&self, count: usize) -> Incarnations {
        let all = self.all.iter().take(count).cloned().collect();
        let cut = |numbers: &[SensorNo]| numbers.iter().copied().take_while(|&no| usize::from(no) < count).collect();
        let former_lists = self.former_lists.iter().map(|(lineage, in_log)| (lineage.clone(), cut(in_log))).collect();
        Incarnations { all, in_log: cut(&self.in_log), lineage: self.lineage.clone(), former_lists, ..*self }
    }

    /// The next claims to make of a root that has this layout, and covers the depot to this cursor.
    pub fn claims(&self, layout: &Layout, cursor: Cursor, tip: &Tip) -> Vec<Claim> {
        // Successors come last, as they do in the log.
        let forgotten = self.unknown_at_root().filter_map(|no| self.all[no].claim());
        let ended = (0..=SensorNo::MAX).zip(&layout.sensors).zip(&self.in_log).filter_map(|((sensor, theirs), &no)| {
            let has_read = tip.last.get(usize::from(no)).is_some_and(Option::is_some);
            let own = &self.all[usize::from(no)];
            let is_over =
                theirs.is_retired_by(cursor.fleet) && !own.belies_older_text(layout, sensor.into(), cursor.time);
            let is_news = theirs.retired.is_none() || (has_read && !is_over);
            let ended = own.ended.filter(|_| is_news && !layout.ended.contains_key(&sensor))?;
            let labels = Vec::from_iter(own.texts_unlike(layout, sensor.into()).cloned());
            let under = (!labels.is_empty()).then_some(Claim::EndedUnder { sensor, labels, ended });
            Some(under.filter(|it| Offer::size_of(it) <= Offer::MOST_BYTES).unwrap_or(Claim::Ended { sensor, ended }))
        });
        let mut size = 0;
        let fits = |claim: &Claim| {
            size += Offer::size_of(claim);
            size <= Offer::MOST_BYTES
        };
        forgotten.chain(ended).take_while(fits).collect()
    }

    /// By the log's numbers, whether the root cannot be told what its readings after `time` were logged as. If that goes
    /// for one incarnation of a name, the rest may have been matched by position, and so wrongly.
    pub fn unplaced(&self, time: Time, tip: &Tip) -> Vec<bool> {
        let has_read = |&no: &usize| tip.last.get(no).copied().flatten().is_some_and(|last| last.logged_at > time);
        let mixed = (0..self.all.len()).filter(|&no| self.all[no].guess.mixed_to > Some(time));
        let names: foldhash::HashSet<_> =
            self.unknown_at_root().chain(mixed).filter(has_read).map(|no| &self.all[no].name).collect();
        self.all.iter().map(|it| names.contains(&it.name)).collect()
    }

    fn unknown_at_root(&self) -> impl Iterator<Item = usize> + use<> {
        let mut is_known = vec![false; self.all.len()];
        self.in_log.iter().for_each(|&no| is_known[usize::from(no)] = true);
        (0..is_known.len()).filter(move |&no| !is_known[no])
    }

    fn add(&mut self, name: &str) -> Option<usize> {
        self.all.push(Incarnation::new(name));
        Some(self.all.len() - 1).filter(|&no| no < usize::from(SensorNo::MAX))
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{
        Catalog, Claims, Fleet, FleetDepot, FleetHub, FleetSensor, Logged, QueryText, Sensor, Version, Within,
    };

    use super::*;

    /// A note holds 6 MiB, and a layout may take 4.
    #[test]
    fn the_labels_of_the_largest_depot_fit_in_its_note() {
        for rows in [1, 4000, usize::MAX] {
            let sensor = |no: usize| FleetSensor {
                name: format!("walk-in-freezer-{no}"),
                depot: "d".into(),
                labels: vec!["temperature".into(), "frozen vaccines".into(), format!("aisle {}", no % rows)],
            };
            let fleet = Fleet {
                hubs: vec![FleetHub { name: "h".into(), address: None }],
                depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
                sensor_labels: ["kind", "product_line", "place"].map(Into::into).into(),
                sensors: (0..SensorNo::MAX.into()).map(sensor).collect(),
                ..Fleet::default()
            };
            let catalog = Catalog::found(&fleet, &Default::default()).unwrap();
            let layout = Layout { labels: catalog.labels_at(0).into(), ..catalog.compiler().layout(0) };
            assert_eq!(layout.labels.are_known(), rows != usize::MAX);
            let incarnations = Incarnations::default().follow(&layout, 1, 0).unwrap();
            assert!(postcard::to_stdvec(&(&layout.labels, incarnations.save())).unwrap().len() < 3 << 19);
            assert!(incarnations.save().load(&layout) == Some(incarnations));
        }
    }

    #[test]
    fn a_note_without_labels_is_matched_by_position_unless_the_root_lacks_some_of_a_name() {
        let layout = |sensors: &[(&str, Option<Version>)]| {
            let sensor = |&(name, retired): &(&str, _)| Sensor { name: name.into(), retired, ..Sensor::default() };
            Layout { sensors: sensors.iter().map(sensor).collect(), ..Layout::default() }
        };
        let noted = Incarnations::by_position(&[], &layout(&[("a", Some(1)), ("b", None), ("a", None)]), 1).unwrap();
        assert_eq!(noted.in_log, [0, 1, 2]);

        let anew = layout(&[("b", None), ("a", None)]);
        let restored = noted.follow(&anew, 2, 90).unwrap();
        let tip = Tip { last: vec![Some(Logged { logged_at: 50, time: 50, value: 0 }); 3], ..Tip::default() };
        assert_eq!(restored.in_log, [1, 0]);
        assert_eq!(restored.save().load(&anew).as_ref(), Some(&restored));
        assert_eq!(restored.claims(&anew, Cursor::START, &tip), [Claim::Ended { sensor: 1, ended: 90 }]);
        assert_eq!(restored.unplaced(49, &tip), [true, false, true, true]);
        assert_eq!(restored.unplaced(50, &tip), [false; 4]);
    }

    /// When a note of release 0.2.0 has a sensor end that last read at 15. It was retired at 16, and the fleet changed at these times since.
    fn older_end(period: Option<Time>, later_changes: &[Time]) -> Option<Time> {
        let profile = Some(Box::new(Profile { period, ..Profile::default() }));
        let sensors = vec![Sensor { name: "a".into(), added: 0, retired: Some(1), profile }];
        let layout = Layout { sensors, ..Layout::default() };
        // Its note has forgotten all but the last change.
        let (fleet, ended) = (later_changes.len() as u32, *later_changes.last().unwrap_or(&16));
        let heard = |fleet| tiertrack_query::Heard { fleet, ..Default::default() };
        let fleets = Facts { heard: vec![(-1, heard(fleet)), (ended + 1, heard(fleet + 1))], ..Facts::default() };
        let tip = Tip { last: vec![Some(Logged { logged_at: 15, time: 15, value: 0 })], ..Tip::default() };
        let noted = Incarnations::by_position(&[], &layout, 1).unwrap().with_older_ends(&layout, &fleets, &tip);
        noted.follow(&layout, 1, 90).unwrap().all[0].ended
    }

    #[test]
    fn a_sensor_that_was_retired_under_the_last_release_does_not_end_at_the_upgrade() {
        assert_eq!([None, Some(900_000)].map(|period| older_end(period, &[])), [Some(16); 2]);
        assert_eq!([None, Some(900_000)].map(|period| older_end(period, &[40])), [Some(15), Some(40)]);
    }

    #[test]
    #[should_panic(expected = "its run goes on")]
    fn known_issue_the_last_release_forgot_when_a_sensor_ended_if_the_fleet_changed_again() {
        assert!(older_end(Some(900_000), &[40]) == Some(16), "its run goes on");
    }

    /// A depot with so many other sensors, each with labels of its own, and first one of this kind.
    fn layout_of(kind: &str, others: usize) -> Layout {
        let sensor = |name: String, kind: String| FleetSensor { name, depot: "d".into(), labels: vec![kind] };
        let others = (0..others).map(|no| sensor(format!("b{no}"), format!("{no:060}")));
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
            sensor_labels: vec!["kind".into()],
            sensors: [sensor("a".into(), kind.into())].into_iter().chain(others).collect(),
            ..Fleet::default()
        };
        let catalog = Catalog::found(&fleet, &Default::default()).unwrap();
        Layout { labels: catalog.labels_at(0).into(), ..catalog.compiler().layout(0) }
    }

    /// Has other roots welcome it at log time `now`. Says whether its first sensor's readings after the cursor count as their first's.
    fn counts(noted: &mut Incarnations, layout: &Layout, cursor: Cursor, now: Time) -> bool {
        let mut restored = noted.clone().follow(layout, noted.restore_id + 1, now).unwrap();
        restored.vouch(layout, cursor, now);
        restored.is_unsettled = false;
        *noted = restored.save().load(layout).unwrap();
        let tip = Tip { last: vec![Some(Logged { logged_at: now, time: now, value: 0 })], ..Tip::default() };
        noted.in_log[0] == 0 && !noted.unplaced(cursor.time, &tip)[0]
    }

    #[test]
    fn a_note_of_the_last_release_counts_readings_only_for_sensors_that_the_roots_cursor_vouches_for() {
        let (door, backup) = (layout_of("door", 0), Cursor { time: 10, ..Cursor::START });
        let noted =
            || Incarnations::by_position(&[], &Layout { labels: Default::default(), ..door.clone() }, 1).unwrap();
        assert!(counts(&mut noted(), &door, backup, 90));

        let (mut noted, anew) = (noted(), layout_of("temperature", 0));
        assert!(!counts(&mut noted, &anew, Cursor::START, 90), "a door's readings count as temperatures");
        assert!(!counts(&mut noted, &anew, Cursor::START, 100), "they do at the next start");
        assert!(counts(&mut noted, &anew, Cursor { time: 95, ..Cursor::START }, 110));
    }

    #[test]
    fn only_the_first_labels_of_the_same_sensors_fill_in_a_note_of_the_last_release() {
        for others in [0, 6000] {
            let door = layout_of("door", others);
            let older = Layout { labels: Default::default(), ..door.clone() };
            let noted = Incarnations::by_position(&[], &older, 1).unwrap();
            let fills_in = |old: &Incarnations, layout: &Layout, restore_id| {
                old.clone().follow(layout, restore_id, 90).unwrap().only_fills_in(old)
            };
            let mut retired = door.clone();
            retired.sensors[0].retired = Some(1);
            assert!(fills_in(&noted, &door, 1));
            assert!(fills_in(
                &Incarnations::by_position(&[], &Layout { labels: older.labels, ..retired.clone() }, 1).unwrap(),
                &retired,
                1
            ));
            assert!(!fills_in(&noted, &door, 2) && !fills_in(&noted, &retired, 1));
            assert!(!fills_in(&noted, &layout_of("door", others + 1), 1));
            assert!(!fills_in(&noted.follow(&door, 1, 90).unwrap(), &layout_of("temperature", others), 1));
        }
    }

    /// The backup lacks the sensor, and the restored roots are given it again with the labels that it had.
    #[test]
    #[should_panic(expected = "its readings are listed as lost")]
    fn known_issue_a_depot_that_is_upgraded_amid_a_restore_loses_what_it_logged_beside_a_newer_sensor() {
        let (mut door, backup) = (layout_of("door", 0), Cursor { time: 10, ..Cursor::START });
        door.sensors[0].added = 1;
        let mut noted =
            Incarnations::by_position(&[], &Layout { labels: Default::default(), ..door.clone() }, 1).unwrap();
        assert!(counts(&mut noted, &door, backup, 90), "its readings are listed as lost");
    }

    /// It is away or retired, so no welcome tells it its labels. Then a backup from before its second sensor is restored.
    #[test]
    #[should_panic(expected = "its readings are listed as lost")]
    fn known_issue_a_depot_that_has_had_no_welcome_since_its_upgrade_loses_a_newer_sensors_readings_in_a_restore() {
        let older = Layout { labels: Default::default(), ..layout_of("door", 1) };
        let restored = Incarnations::by_position(&[], &older, 1).unwrap().follow(&layout_of("door", 0), 2, 90).unwrap();
        let tip = Tip { last: vec![Some(Logged { logged_at: 50, time: 50, value: 0 }); 2], ..Tip::default() };
        let is_offered = !restored.claims(&layout_of("door", 0), COVERED, &tip).is_empty();
        assert!(is_offered || restored.unplaced(COVERED.time, &tip) == [false; 2], "its readings are listed as lost");
    }

    /// A sensor was added between the backup and the upgrade. Afterwards a column was added, and then corrected.
    #[test]
    fn the_sensors_in_a_backup_of_the_last_release_are_known_again_however_a_column_is_filled() {
        let fleet = |names: &[&str], aisle: &[&str]| {
            let labels = Vec::from_iter(aisle.iter().map(|&it| it.to_owned()));
            let sensor = |&name: &&str| FleetSensor { name: name.into(), depot: "d".into(), labels: labels.clone() };
            Fleet {
                hubs: vec![FleetHub { name: "h".into(), address: None }],
                depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
                sensor_labels: aisle.iter().map(|_| "aisle".into()).collect(),
                sensors: names.iter().map(sensor).collect(),
                ..Fleet::default()
            }
        };
        let founded = Catalog::found(&fleet(&["a"], &[]), &Default::default()).unwrap();
        let mut backup = without_lineage(&founded);
        let (mut catalog, mut noted) = (backup.clone(), Incarnations::default());
        catalog.apply(&fleet(&["a", "b"], &[]), 0).unwrap();
        catalog = without_lineage(&catalog);
        for aisle in ["1", "2"] {
            catalog.apply(&fleet(&["a", "b"], &[aisle]), 0).unwrap();
            noted = noted.follow(&layout(&catalog), 1, 50).unwrap();
        }
        backup.apply(&fleet(&["a", "b"], &["2"]), 0).unwrap();
        assert_eq!(noted.follow(&layout(&backup), 2, 90).unwrap().in_log, [0, 3]);
    }

    /// As it is read from a backup of release 0.2.0.
    fn without_lineage(catalog: &Catalog) -> Catalog {
        let mut fields = serde_json::to_value(catalog).unwrap();
        for depot in fields["depots"].as_array_mut().unwrap() {
            depot["lineage"] = serde_json::to_value(Lineage::default()).unwrap();
        }
        serde_json::from_value(fields).unwrap()
    }

    /// Sensors with their kinds, or without that column if those are empty.
    fn fleet_of(sensors: &[(&str, &str)]) -> Fleet {
        let sensor = |&(name, kind): &(&str, &str)| {
            let labels = Vec::from_iter((!kind.is_empty()).then(|| kind.into()));
            FleetSensor { name: name.into(), depot: "d".into(), labels }
        };
        Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
            sensor_labels: Vec::from_iter((!sensors[0].1.is_empty()).then(|| "kind".into())),
            sensors: sensors.iter().map(sensor).collect(),
            ..Fleet::default()
        }
    }

    /// Roots of release 0.2.0 with one sensor of this kind are upgraded, given the kind `dairy` and this query, and backed up. Then
    /// come the `later` fleets, and the restore. Says whether the readings of the log's second number are then listed as lost.
    fn is_second_lost(kind: &str, sql: &str, later: &[&[(&str, &str)]], is_depot_older: bool) -> bool {
        let founded = Catalog::found(&fleet_of(&[("a", kind)]), &Default::default()).unwrap();
        let mut backup = without_lineage(&founded);
        backup.apply(&fleet_of(&[("a", "dairy")]), 0).unwrap();
        let (mut roots, mut noted) = (backup.clone(), Incarnations::default());
        let (sql, within) = (sql.into(), Within::Absolute(0.0));
        let text = QueryText { sql, within, every: None, over: None, held_for: None, alarm: None };
        backup.put_query("q", &text, 0).unwrap();
        for sensors in later {
            roots.apply(&fleet_of(sensors), 0).unwrap();
            noted = noted.follow(&layout(&roots), 1, 20).unwrap();
        }
        if is_depot_older {
            noted =
                Incarnations::by_position(&[], &Layout { labels: Default::default(), ..layout(&roots) }, 1).unwrap();
        }
        noted = noted.follow(&layout(&roots), 1, 60).unwrap().save().load(&layout(&roots)).unwrap();

        backup.forget_unread_older_columns();
        let cursor = Cursor { version: backup.version, fleet: backup.fleet_version, ..COVERED };
        let tip = Tip { last: vec![Some(Logged { logged_at: 50, time: 50, value: 0 }); 2], ..Tip::default() };
        noted = noted.follow(&layout(&backup), 2, 90).unwrap();
        let claims = &noted.claims(&layout(&backup), cursor, &tip);
        assert!(backup.reclaim(&[Claims { depot: 0, covered_to: cursor.time, version: cursor.version, claims }]));
        noted = noted.follow(&layout(&backup), 2, 90).unwrap();
        noted.vouch(&layout(&backup), cursor, 90);
        noted.unplaced(cursor.time, &tip)[1]
    }

    const ADDED: &[(&str, &str)] = &[("a", "dairy"), ("b", "vaccine")];
    const DROPPED: &[(&str, &str)] = &[("a", ""), ("b", "")];

    #[test]
    fn a_text_that_was_dropped_before_a_depots_upgrade_is_not_made_up_after_a_restore() {
        assert!(is_second_lost("dairy", BY_KIND, &[ADDED, DROPPED], true), "it counts under an empty text");
        let relabelled: [&[_]; 2] = [&[("a", "vaccine")], &[("a", "")]];
        assert!(is_second_lost("dairy", BY_KIND, &relabelled, true), "it counts under its former text");
    }

    #[test]
    fn a_newer_sensor_is_taken_back_if_its_depot_knows_every_text_that_the_backup_reads() {
        assert!(!is_second_lost("dairy", BY_KIND, &[ADDED], true));
        assert!(!is_second_lost("dairy", "SELECT count(*) FROM latest", &[ADDED, DROPPED], true));
        assert!(!is_second_lost("dairy", BY_KIND, &[ADDED, DROPPED], false));
        assert!(!is_second_lost("dairy", BY_KIND, &[&[("a", "")], DROPPED], false));
    }

    #[test]
    #[should_panic(expected = "it counts under an empty text")]
    fn known_issue_a_column_that_came_and_went_between_the_roots_upgrade_and_a_depots_is_empty_after_a_restore() {
        assert!(is_second_lost("", BY_KIND, &[ADDED, DROPPED], true), "it counts under an empty text");
    }

    #[test]
    #[should_panic(expected = "its readings are listed as lost")]
    fn known_issue_a_column_that_was_dropped_before_a_depots_upgrade_loses_a_newer_sensors_readings_in_a_restore() {
        assert!(!is_second_lost("dairy", BY_KIND, &[ADDED, DROPPED], true), "its readings are listed as lost");
    }

    /// A depot of release 0.2.0 logs two sensors of no kind, is upgraded, and has the second retired. It then meets these roots.
    /// Says whether it offers them that sensor.
    fn offers_retired_sensor_to(other_roots: &Catalog) -> bool {
        let mut roots = Catalog::found(&fleet_of(DROPPED), &Default::default()).unwrap();
        let mut noted =
            Incarnations::by_position(&[], &Layout { labels: Default::default(), ..layout(&roots) }, 1).unwrap();
        noted = noted.follow(&layout(&roots), 1, 20).unwrap();
        roots.apply(&fleet_of(&[("a", "")]), 0).unwrap();
        noted = noted.follow(&layout(&roots), 1, 60).unwrap();
        noted.follow(&layout(other_roots), 2, 90).unwrap().all[1].claim().is_some()
    }

    #[test]
    fn a_column_that_is_added_after_a_depots_upgrade_costs_no_sensor_when_roots_are_founded_anew() {
        assert!(offers_retired_sensor_to(&Catalog::found(&fleet_of(&[("a", "dairy")]), &Default::default()).unwrap()));
    }

    #[test]
    #[should_panic(expected = "it counts under an empty text")]
    fn known_issue_a_dropped_column_is_empty_after_a_restore_if_the_backup_has_no_sensor_at_that_depot() {
        let mut fleet = fleet_of(&[("x", "dairy")]);
        fleet.depots.push(FleetDepot { name: "e".into(), hub: "h".into(), labels: Vec::new() });
        fleet.sensors[0].depot = "e".into();
        let founded = Catalog::found(&fleet, &Default::default()).unwrap();
        let mut backup = without_lineage(&founded);
        let (sql, within) = (BY_KIND.into(), Within::Absolute(0.0));
        backup
            .put_query("q", &QueryText { sql, within, every: None, over: None, held_for: None, alarm: None }, 0)
            .unwrap();
        backup.forget_unread_older_columns();
        assert!(!offers_retired_sensor_to(&backup), "it counts under an empty text");
    }

    /// Had the retired sensor been a vaccine before the column was dropped, the depot's note would be just the same.
    #[test]
    #[should_panic(expected = "it counts under an empty text")]
    fn known_issue_a_column_that_was_dropped_before_a_depots_upgrade_is_empty_if_roots_are_founded_anew_with_it() {
        let mut founded = Catalog::found(&fleet_of(&[("a", "dairy")]), &Default::default()).unwrap();
        let (sql, within) = (BY_KIND.into(), Within::Absolute(0.0));
        let text = QueryText { sql, within, every: None, over: None, held_for: None, alarm: None };
        founded.put_query("q", &text, 0).unwrap();
        assert!(!offers_retired_sensor_to(&founded), "it counts under an empty text");
    }

    const BY_KIND: &str = "SELECT kind, count(*) FROM latest GROUP BY kind";
    const COVERED: Cursor = Cursor { time: 10, ..Cursor::START };

    fn layout(catalog: &Catalog) -> Layout {
        Layout { labels: catalog.labels_at(0).into(), ..catalog.compiler().layout(0) }
    }

    /// A depot's first sensor has read since the backup.
    fn tip() -> Tip {
        Tip { last: vec![Some(Logged { logged_at: 50, time: 50, value: 0 })], ..Tip::default() }
    }

    /// Restores a backup of release 0.2.0 with this query, whose first sensor is of another kind than the depot's. That release may
    /// have relabelled it as the `later` kinds. Gives the depot's note, and the restored catalog.
    fn restore_older_backup_of_another_kind(sql: &str, later: &[&str]) -> (Incarnations, Catalog) {
        let fleet = |kind: &str| Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
            sensor_labels: vec!["kind".into()],
            sensors: vec![FleetSensor { name: "a".into(), depot: "d".into(), labels: vec![kind.into()] }],
            ..Fleet::default()
        };
        let older = |kind: &str, later: &[&str]| -> Catalog {
            let mut new = Catalog::found(&fleet(kind), &Default::default()).unwrap();
            let (sql, within) = (sql.into(), Within::Absolute(0.0));
            let text = QueryText { sql, within, every: None, over: None, held_for: None, alarm: None };
            new.put_query("q", &text, 0).unwrap();
            later.iter().for_each(|kind| drop(new.apply(&fleet(kind), 0).unwrap()));
            without_lineage(&new)
        };
        let noted = Incarnations::default().follow(&layout(&older("vaccines", &[])), 1, 0).unwrap();
        let mut backup = older("dairy", later);
        backup.forget_unread_older_columns();
        (noted.follow(&layout(&backup), 2, 90).unwrap(), backup)
    }

    /// Has roots that cover all of their catalog take the depot's offer. Returns the kind that its first number then counts as.
    fn kind_after_offer((noted, mut roots): (Incarnations, Catalog)) -> String {
        let cursor = Cursor { version: roots.version, fleet: roots.fleet_version, ..COVERED };
        let claims = &noted.claims(&layout(&roots), cursor, &tip());
        assert!(roots.reclaim(&[Claims { depot: 0, covered_to: cursor.time, version: cursor.version, claims }]));
        let mut noted = noted.follow(&layout(&roots), 2, 90).unwrap();
        assert_eq!(noted.claims(&layout(&roots), cursor, &tip()), []);
        noted.vouch(&layout(&roots), cursor, 90);
        assert!(!noted.unplaced(cursor.time, &tip()).contains(&true));
        let at_root = noted.in_log.iter().position(|&no| no == 0).unwrap();
        roots.labels(0, at_root as SensorNo).next().unwrap().1.to_owned()
    }

    #[test]
    fn readings_do_not_count_under_another_text_that_a_backup_of_the_last_release_has_in_their_position() {
        for later in [&[][..], &["frozen"]] {
            assert_eq!(kind_after_offer(restore_older_backup_of_another_kind(BY_KIND, later)), "vaccines");
        }
    }

    #[test]
    fn they_are_listed_as_lost_if_the_roots_decline_to_correct_that_text() {
        let (mut noted, roots) = restore_older_backup_of_another_kind(BY_KIND, &[]);
        noted.vouch(&layout(&roots), COVERED, 90);
        assert!(noted.unplaced(COVERED.time, &tip())[0]);
    }

    /// Under that release, the column was dropped after the backup, and came back with another text.
    #[test]
    fn a_backup_of_the_last_release_is_matched_by_position_though_a_column_that_it_does_not_read_came_back() {
        assert_eq!(restore_older_backup_of_another_kind("SELECT count(*) FROM latest", &[]).0.in_log, [0]);
    }

    /// The same, but the query was deleted first. The backup's row of the old text has them, and the depot puts them in the new one's.
    #[test]
    #[should_panic(expected = "its covered readings count twice")]
    fn known_issue_covered_readings_change_rows_if_a_column_that_a_backup_of_the_last_release_reads_came_back() {
        let kind = kind_after_offer(restore_older_backup_of_another_kind(BY_KIND, &[]));
        assert!(kind == "dairy", "its covered readings count twice");
    }

    /// Under that release, a column is dropped after a backup that reads it, and another is made. After the upgrade, the column comes
    /// back with another text, and the first backup is restored. Gives the note, its layout, and that of the second backup.
    fn restore_older_backup_after_its_column_came_back(later_sensors: &[&str]) -> (Incarnations, Layout, Layout) {
        let fleet = |others: &[&str], kind: &[&str]| {
            let labels = Vec::from_iter(kind.iter().map(|&it| it.to_owned()));
            let sensor = |&name: &&str| FleetSensor { name: name.into(), depot: "d".into(), labels: labels.clone() };
            Fleet {
                hubs: vec![FleetHub { name: "h".into(), address: None }],
                depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
                sensor_labels: kind.iter().map(|_| "kind".into()).collect(),
                sensors: ["a"].iter().chain(others).map(sensor).collect(),
                ..Fleet::default()
            }
        };
        let older = |others: &[&str], kind: &[&str], sql: &str| -> Catalog {
            let mut new = Catalog::found(&fleet(others, kind), &Default::default()).unwrap();
            let (sql, within) = (sql.into(), Within::Absolute(0.0));
            let text = QueryText { sql, within, every: None, over: None, held_for: None, alarm: None };
            new.put_query("q", &text, 0).unwrap();
            without_lineage(&new)
        };
        let restored = |mut backup: Catalog| {
            backup.forget_unread_older_columns();
            layout(&backup)
        };
        let first = restored(older(&[], &["dairy"], "SELECT kind, count(*) FROM latest GROUP BY kind"));
        let second = restored(older(&[], &[], "SELECT count(*) FROM latest"));
        let mut upgraded = older(later_sensors, &[], "SELECT count(*) FROM latest");
        let noted = Incarnations::default().follow(&layout(&upgraded), 1, 0).unwrap();
        upgraded.apply(&fleet(later_sensors, &["vaccines"]), 0).unwrap();
        (noted.follow(&layout(&upgraded), 1, 50).unwrap().follow(&first, 2, 90).unwrap(), first, second)
    }

    /// The backup has an open excursion under its own number for the sensor. The depot would list that run again under any that it claimed.
    #[test]
    fn a_run_keeps_its_number_in_a_backup_of_the_last_release_though_a_column_that_it_reads_came_back() {
        let (noted, first, _) = restore_older_backup_after_its_column_came_back(&[]);
        let claims = noted.claims(&first, COVERED, &tip());
        assert!(!claims.iter().any(|it| matches!(it, Claim::Forgotten { .. })), "its excursion is listed twice");
    }

    #[test]
    fn a_backup_with_another_text_does_not_mislead_the_restore_of_one_that_is_known_by_its_hash() {
        let (noted, _, second) = restore_older_backup_after_its_column_came_back(&[]);
        assert_eq!(noted.follow(&second, 3, 120).unwrap().in_log, [0]);
    }

    /// A sensor was added between the second backup and the upgrade. The run that began before that backup is under the first number.
    #[test]
    fn a_backup_with_another_text_does_not_mislead_the_restore_of_one_that_is_known_only_by_position() {
        let (noted, _, second) = restore_older_backup_after_its_column_came_back(&["b"]);
        assert!(noted.follow(&second, 3, 120).unwrap().in_log == [0], "its open excursion is lost");
    }

    #[test]
    fn a_depot_with_too_many_labels_to_note_counts_readings_for_new_roots_only_under_the_same() {
        let door = layout_of("door", 10_000);
        assert!(!door.labels.are_known());
        let noted = || Incarnations::default().follow(&door, 1, 0).unwrap();
        assert!(counts(&mut noted(), &door, Cursor::START, 90));
        let anew = layout_of("temperature", 10_000);
        assert!(!counts(&mut noted(), &anew, Cursor::START, 90), "a door's readings count as temperatures");
    }
}
