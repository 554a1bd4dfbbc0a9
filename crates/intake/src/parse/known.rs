//! Remembers what lines of each shape have been read as, since a gateway sends the same series again and again.
//!
//! A line's **shape** is all of it but its values and its timestamp. Under one vocabulary that decides its sensors and its series. Nothing
//! here knows how: it only notes what the full parser made of the first such line.

use std::sync::{Arc, Mutex, PoisonError};

use foldhash::HashMap;
use influxdb_line_protocol::FieldValue;
use tiertrack_mapping::Place;

use super::lines::Writer;
use super::series::{Origin, Origins};
use super::{Flaw, decimal};

/// In bytes, for each sensor that a shape has.
const LONGEST_SHAPE: usize = 256;
/// In bytes, so that no line with a known shape is too long for the full parser.
const LONGEST_LINE: usize = 8 << 10;

#[derive(Default)]
pub struct KnownLines(Mutex<Shapes>);

impl KnownLines {
    /// No thread waits for another's batch. It starts afresh instead.
    pub(super) fn lend<T>(&self, work: impl FnOnce(&mut Shapes) -> T) -> T {
        let lock = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let mut shapes = std::mem::take(&mut *lock());
        shapes.batch += 1;
        let outcome = work(&mut shapes);
        let mut kept = lock();
        if kept.fields <= shapes.fields {
            std::mem::swap(&mut *kept, &mut shapes);
        }
        outcome
    }
}

#[derive(Default)]
pub(super) struct Shapes {
    all: HashMap<Box<[u8]>, Known>,
    /// Of all together.
    fields: usize,
    batch: u64,
}

/// The last batch that has had a shape, and its fields.
type Known = (u64, Box<[Field]>);

pub(super) struct Field {
    pub sensor: Box<str>,
    pub place: Place,
    origin: Arc<Origin>,
    /// That of its origin, in the last batch.
    pub number: u32,
}

impl Shapes {
    pub fn fields_of(&mut self, line: &Plain, origins: &mut Origins) -> Option<&[Field]> {
        let (batch, fields) = self.all.get_mut(&line.shape[..])?;
        if std::mem::replace(batch, self.batch) != self.batch {
            fields.iter_mut().for_each(|it| it.number = origins.add(it.origin.clone()));
        }
        Some(fields)
    }

    /// The writer has made its items from the `first` on of this line. It is noted only if each field is a reading of a sensor.
    pub fn learn(&mut self, line: &Plain, writer: &Writer, first: usize) {
        let Writer { batch, origins, vocabulary, .. } = writer;
        let field = |item: &Result<super::Item, Flaw>| {
            let item = item.as_ref().ok()?;
            let (sensor, number) = (batch.incoming(item).sensor.into(), item.origin?);
            Some(Field { sensor, place: item.place?, origin: origins.get(number).clone(), number })
        };
        let count = line.values.len();
        let fits = batch.items.len() == first + count && line.shape.len() <= LONGEST_SHAPE * count;
        let Some(fields) = fits.then(|| batch.items[first..].iter().map(field).collect()).flatten() else { return };
        // A tag that keeps changing makes a shape of each line.
        if self.fields + count > 2 * vocabulary.working.len() {
            *self = Shapes { batch: self.batch, ..Shapes::default() };
        }
        self.fields += count;
        self.all.insert(line.shape[..].into(), (self.batch, fields));
    }
}

/// A line with no quotes or escapes, whose fields are all short numbers or booleans.
#[derive(Default)]
pub(super) struct Plain {
    shape: Vec<u8>,
    pub values: Vec<i64>,
    pub timestamp: Option<i64>,
}

impl Plain {
    /// Returns the first line of `text`, if it is one.
    pub fn read<'a>(&mut self, text: &'a str) -> Option<&'a str> {
        let start = &text.as_bytes()[..text.len().min(LONGEST_LINE)];
        let end = memchr::memchr3(b'\n', b'"', b'\\', start).unwrap_or(start.len());
        let line = text.get(..end).filter(|_| text.as_bytes().get(end).is_none_or(|&byte| byte == b'\n'))?;
        let bytes = line.as_bytes();
        let (series, rest) = bytes.split_at(memchr::memchr(b' ', bytes)? + 1);
        let (fields, stamp) = rest.split_at(rest.iter().position(|&byte| byte == b' ').unwrap_or(rest.len()));
        self.timestamp = match stamp {
            [] => None,
            [_, b'0'..=b'9', ..] => Some(line[line.len() + 1 - stamp.len()..].parse().ok()?),
            _ => return None,
        };
        self.shape.clear();
        self.shape.extend_from_slice(series);
        self.values.clear();
        for field in fields.split(|&byte| byte == b',') {
            let (key, value) = field.split_at(field.iter().position(|&byte| byte == b'=')? + 1);
            self.shape.extend_from_slice(key);
            self.values.push(value_of(value)?);
        }
        Some(line)
    }
}

/// As the full parser reads one that has many digits.
fn long_float(text: &[u8]) -> Option<i64> {
    let text = str::from_utf8(text).ok()?;
    let (whole, fraction) = text.strip_prefix('-').unwrap_or(text).split_once('.')?;
    let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    let number = text.parse().ok().filter(|_| is_digits(whole) && is_digits(fraction))?;
    super::lines::value(&FieldValue::F64(number)).ok()
}

fn value_of(text: &[u8]) -> Option<i64> {
    let value = match text {
        b"true" => 1000,
        b"false" => 0,
        [whole @ .., b'i'] => decimal::plain(whole, 0)? * 1000,
        _ => decimal::plain(text, 3).or_else(|| long_float(text))?,
    };
    Some(value).filter(|it| it.abs() <= tiertrack_query::MAX_VALUE)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::{Batch, Precision, line_protocol};
    use crate::vocabulary::Vocabulary;

    fn vocabulary() -> Vocabulary {
        let working = ["a", "b", "m", "a/t", "a/h", "b/m", "t"].map(String::from).into();
        Vocabulary { working, ..Vocabulary::default() }
    }

    /// All that a batch says of its items and of what it passed over, but for where they were.
    fn all_of(batch: &Batch) -> Vec<String> {
        let origin = |no| batch.tagged().find(|it| it.0 == no).map(|it| it.2);
        let item = |(no, it)| format!("{it:?} {:?} {:?} {:?}", batch.dating(no), batch.place_of(no), origin(no));
        let rests = batch.lines().filter(|it| it.0.has_rest).map(|_| format!("{:?}", batch.passed_over.count));
        batch.iter().enumerate().map(item).chain(batch.extras.iter().cloned()).chain(rests).collect()
    }

    const SHAPE: &str =
        "(m|a|#|\u{feff}m| m|m\r)(,sensor=[ab])?(,x=[1é])? (value|t|h|b|x|| t)=V(,(value|t|h|a)=V){0,2}";
    const VALUE: &str = "-?[0-9]{1,3}(\\.[0-9]{1,3})?|-?[0-9]{0,11}(\\.[0-9]{0,19})?[iu]?|true|false|t|1e3|1=2|";
    const STAMP: &str = "| 17[0-9]{11}| 17[0-9]{11}| [-+]?[0-9]{0,21}| 7 | 7\r| é";

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn a_line_is_read_alike_whether_or_not_its_shape_is_known(
            shapes in [SHAPE, SHAPE],
            values in prop::collection::vec(VALUE, 3),
            stamp in STAMP,
        ) {
            let mut values = values.iter().cycle();
            let mut filled = |shape: &str| String::from_iter(shape.split_inclusive('V').map(|it| it.replace('V', values.next().unwrap())));
            let read = |body: &str, vocabulary| all_of(&line_protocol(body.as_bytes(), Precision::Ms, 5, vocabulary).unwrap());
            let (taught, body) = (vocabulary(), format!("{}{stamp}\n{}", filled(&shapes[0]), filled(&shapes[1])));
            read(&shapes.iter().rev().map(|it| it.replace('V', "1") + "\n").collect::<String>(), &taught);
            // No line that ends in a tab is plain.
            let in_full = vocabulary();
            prop_assert_eq!(read(&body, &taught), read(&(body.replace('\n', "\t\n") + "\t"), &in_full));
        }
    }

    #[test]
    fn shapes_are_kept_from_batch_to_batch_and_only_so_many() {
        let vocabulary = vocabulary();
        let read = |body: &str| line_protocol(body.as_bytes(), Precision::Ms, 5, &vocabulary).unwrap();
        let [first, second] = ["m,sensor=a t=1,h=2i", "m,sensor=a t=3.5,h=true 9\nm,sensor=a t=4,h=5"].map(read);
        assert!(second.origins.len() == 2 && std::sync::Arc::ptr_eq(&first.origins[1], &second.origins[1]));
        read(&String::from_iter((0..1000).map(|no| format!("a,run={no} value=1\n"))));
        assert!(vocabulary.known_lines.0.lock().unwrap().all.len() <= 2 * vocabulary.working.len());
    }
}
