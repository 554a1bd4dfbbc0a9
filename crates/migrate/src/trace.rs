//! Finds the shapes of live types, to record them at a release.
//!
//! It poses as a deserializer, and notes what each type asks of it. One pass can take only one variant of each enum that it
//! meets, so it makes passes towards what is unknown until nothing is. Types go by Rust's own full names, since
//! serde's names are not unique: `Key<Cell>` and `Key<u32>` are both `Key` to it.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Deserializer, IntoDeserializer, Visitor};

use crate::Error;
use crate::shape::{Shape, Shapes};

const UNKNOWN: Shape = Shape::Named("?");
const MOST_PASSES: usize = 100_000;
/// Some types check their numbers, or parse their text. One of these suits each.
const NUMBERS: [u16; 3] = [1, 0, 10_000];
const TEXTS: [&str; 2] = ["UTC0", r#"{"sql":"","within":0}"#];

/// A type, and one kind of primitive in it.
type Slot = (&'static str, &'static str);

pub struct Tracer {
    /// By full name.
    found: BTreeMap<&'static str, Shape>,
    /// The types that are being read, outermost first.
    open: Vec<&'static str>,
    /// The types that had some unknown part, however deep, after the last pass.
    unfinished: BTreeSet<&'static str>,
    aliases: Vec<(&'static str, Shape)>,
    random: SmallRng,
    /// Which of the numbers or texts each is given. A pass that fails draws again for the last type that it filled.
    choices: BTreeMap<Slot, usize>,
    last: Slot,
}

impl Default for Tracer {
    fn default() -> Tracer {
        let (found, open, unfinished, aliases, choices, last) = Default::default();
        Tracer { found, open, unfinished, aliases, random: SmallRng::seed_from_u64(0), choices, last }
    }
}

impl Tracer {
    /// Notes the shape of `T` under this name, and those of all the types in it.
    pub fn trace<T: DeserializeOwned>(&mut self, name: &'static str) {
        let mut shape = UNKNOWN;
        for _ in 0..MOST_PASSES {
            self.open.clear();
            let is_read = T::deserialize(Probe { tracer: self, shape: &mut shape }).is_ok();
            self.note_unfinished();
            if !is_read {
                let suspects = self.choices.iter_mut().filter(|(slot, _)| slot.0 == self.last.0);
                suspects.for_each(|(_, choice)| *choice = self.random.random_range(0..NUMBERS.len()));
            } else if !self.found.values_mut().chain([&mut shape]).any(|it| names(it).any(|it| *it == "?")) {
                return self.aliases.push((name, shape));
            }
        }
        self.found.retain(|_, shape| names(shape).any(|it| *it == "?"));
        panic!("{name} has parts that no pass reached: {:?}", self.found);
    }

    fn note_unfinished(&mut self) {
        let mut unfinished = BTreeSet::from(["?"]);
        self.unfinished.clear();
        while unfinished != self.unfinished {
            self.unfinished.clone_from(&unfinished);
            for (name, shape) in &mut self.found {
                let is_unfinished = names(shape).any(|it| unfinished.contains(it));
                unfinished.extend(is_unfinished.then_some(*name));
            }
        }
    }

    fn choose(&mut self, primitive: &'static str) -> usize {
        self.last = (self.open.last().copied().unwrap_or_default(), primitive);
        *self.choices.entry(self.last).or_default()
    }

    /// Each type goes by its own name, with its module's in front if another has the same.
    pub fn finish(mut self) -> Shapes {
        let short = |full: &str, parts: usize| {
            let paths =
                full.split(|it: char| !it.is_alphanumeric() && !"_:".contains(it)).filter(|it| !["", "_"].contains(it));
            let tail = |path: &str| {
                Vec::from_iter(path.rsplit("::").take(parts)).into_iter().rev().collect::<Vec<_>>().join("_")
            };
            Vec::from_iter(paths.map(tail)).join("_")
        };
        let name = |full: &str| {
            let is_unique =
                |&parts: &usize| self.found.keys().filter(|it| short(it, parts) == short(full, parts)).count() == 1;
            &*short(full, (1..).find(is_unique).expect("full names are unique")).leak()
        };
        let renamed = BTreeMap::from_iter(self.found.keys().map(|&full| (full, name(full))));
        let all = self.found.into_iter().map(|(full, shape)| (renamed[full], shape)).chain(self.aliases.drain(..));
        let rename = |(name, mut shape)| {
            names(&mut shape).for_each(|it| *it = renamed[it]);
            (name, shape)
        };
        Shapes(all.map(rename).filter(|(name, shape)| *shape != Shape::Named(name)).collect())
    }

    /// Within a type that is within itself, lists and options are left empty, so that the pass ends.
    fn is_recursing(&self) -> bool {
        self.open.iter().any(|name| self.open.iter().filter(|it| *it == name).count() > 2)
    }
}

fn names(shape: &mut Shape) -> Box<dyn Iterator<Item = &mut &'static str> + '_> {
    match shape {
        Shape::Primitive(_) => Box::new(std::iter::empty()),
        Shape::Named(name) => Box::new(std::iter::once(name)),
        Shape::Option(inner) | Shape::List(inner) | Shape::New(inner) => names(inner),
        Shape::Map(key, value) => Box::new(names(key).chain(names(value))),
        Shape::Tuple(items) => Box::new(items.iter_mut().flat_map(names)),
        Shape::Record(fields) | Shape::Enum(fields) => Box::new(fields.iter_mut().flat_map(|it| names(&mut it.1))),
    }
}

/// Reads one value, and fills in what is unknown of its shape.
struct Probe<'a> {
    tracer: &'a mut Tracer,
    shape: &'a mut Shape,
}

impl<'a> Probe<'a> {
    /// The parts of its shape, which is `fresh` if it was unknown.
    fn parts(self, fresh: Shape) -> Parts<'a> {
        if *self.shape == UNKNOWN {
            *self.shape = fresh;
        }
        let is_recursing = self.tracer.is_recursing();
        let shapes: Vec<&mut Shape> = match self.shape {
            Shape::Option(_) | Shape::List(_) | Shape::Map(..) if is_recursing => Vec::new(),
            Shape::Option(inner) | Shape::List(inner) => vec![inner],
            Shape::Map(key, value) => vec![key, value],
            Shape::Tuple(items) => items.iter_mut().collect(),
            Shape::Record(fields) | Shape::Enum(fields) => fields.iter_mut().map(|it| &mut it.1).collect(),
            _ => Vec::new(),
        };
        Parts { tracer: self.tracer, shapes: shapes.into_iter() }
    }

    fn named<T>(self, read: impl FnOnce(Probe) -> Result<T, Error>) -> Result<T, Error> {
        let (name, tracer) = (type_name::<T>(), self.tracer);
        *self.shape = Shape::Named(name);
        let mut shape = tracer.found.get(name).cloned().unwrap_or(UNKNOWN);
        tracer.open.push(name);
        let outcome = read(Probe { tracer, shape: &mut shape });
        tracer.open.pop();
        tracer.found.insert(name, shape);
        outcome
    }
}

fn unknown(names: &'static [&'static str]) -> Vec<(&'static str, Shape)> {
    names.iter().map(|&name| (name, UNKNOWN)).collect()
}

macro_rules! primitives {
    ($($method:ident $name:literal $visit:ident),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            *self.shape = Shape::Primitive($name);
            visitor.$visit(NUMBERS[self.tracer.choose($name)] as _)
        }
    )*};
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = Error;

    primitives! {
        deserialize_u8 "u8" visit_u8, deserialize_u16 "u16" visit_u32, deserialize_u32 "u32" visit_u32,
        deserialize_u64 "u64" visit_u32, deserialize_i8 "i8" visit_u8, deserialize_i16 "i16" visit_u32,
        deserialize_i32 "i32" visit_u32, deserialize_i64 "i64" visit_u32, deserialize_i128 "i128" visit_u32,
        deserialize_u128 "u128" visit_u32, deserialize_f32 "f32" visit_u32, deserialize_f64 "f64" visit_u32
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        *self.shape = Shape::Primitive("bool");
        visitor.visit_bool(false)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        *self.shape = Shape::Primitive("bytes");
        visitor.visit_bytes(&[])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        panic!("{} has no shape that can be recorded", type_name::<V::Value>())
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        *self.shape = Shape::Primitive("text");
        visitor.visit_str(TEXTS[self.tracer.choose("text") % TEXTS.len()])
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.parts(Shape::Option(UNKNOWN.into())).next() {
            Some(inner) => visitor.visit_some(inner),
            None => visitor.visit_none(),
        }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        *self.shape = Shape::Tuple(Vec::new());
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(Shape::List(UNKNOWN.into())))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(Shape::Tuple(vec![UNKNOWN; length])))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.named(|probe| probe.deserialize_tuple(length, visitor))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.parts(Shape::Map(UNKNOWN.into(), UNKNOWN.into())))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(|probe| de::VariantAccess::struct_variant(probe, fields, visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(|probe| visitor.visit_enum(probe.parts(Shape::Enum(unknown(variants)))))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    serde::forward_to_deserialize_any!(char identifier ignored_any);
}

struct Parts<'a> {
    tracer: &'a mut Tracer,
    shapes: std::vec::IntoIter<&'a mut Shape>,
}

impl Parts<'_> {
    fn next(&mut self) -> Option<Probe<'_>> {
        Some(Probe { shape: self.shapes.next()?, tracer: self.tracer })
    }
}

impl<'de> de::SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        self.next().map(|probe| seed.deserialize(probe)).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.next().expect("a key comes first"))
    }
}

impl<'de, 'a> de::EnumAccess<'de> for Parts<'a> {
    type Error = Error;
    type Variant = Probe<'a>;

    fn variant_seed<T: DeserializeSeed<'de>>(mut self, seed: T) -> Result<(T::Value, Probe<'a>), Error> {
        let may_steer = !self.tracer.is_recursing();
        let Tracer { unfinished, random, .. } = &mut *self.tracer;
        let shapes = self.shapes.as_mut_slice();
        let wanted =
            (0..shapes.len()).filter(|&place| may_steer && names(shapes[place]).any(|it| unfinished.contains(it)));
        let chosen = wanted.choose(random).unwrap_or_else(|| random.random_range(0..shapes.len()));
        let variant = seed.deserialize(IntoDeserializer::<Error>::into_deserializer(chosen))?;
        Ok((variant, Probe { shape: self.shapes.nth(chosen).expect("it was in range"), tracer: self.tracer }))
    }
}

impl<'de> de::VariantAccess<'de> for Probe<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        de::Deserialize::deserialize(self)
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [&'static str], visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(Shape::Record(unknown(fields))))
    }
}
