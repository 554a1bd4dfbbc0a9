//! Makes up a value of any type, so that every kind of message is forged, also those that an honest node seldom sends.
//!
//! It is a `Deserializer` that reads from nothing. Names are those of the network, and most numbers are ones that the thief
//! has used in honest messages, so that much of what it makes gets past the first checks.

use fastrand::Rng;
use serde::Serialize;
use serde::de::value::Error;
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess, SeqAccess, VariantAccess,
    Visitor,
};

const NAMES: [&str; 12] = ["d0", "d1", "d2", "d3", "d0", "d2", "h0", "h1", "s0-0", "s2-9", "kind", ""];
const MOST_SEEN: usize = 64;
/// Items in all the lists of one value.
const MOST_ITEMS: usize = 400;

pub struct Inventor {
    pub rng: Rng,
    /// As postcard has them, so signed ones are doubled. The latest are last.
    seen: Vec<u64>,
    items_left: usize,
}

impl Inventor {
    pub fn new(seed: u64) -> Inventor {
        Inventor { rng: Rng::with_seed(seed), seen: vec![0], items_left: 0 }
    }

    pub fn learn(&mut self, message: &impl Serialize) {
        let bytes = postcard::to_stdvec(message).expect("a message can be serialised");
        let varints = bytes.split_inclusive(|byte| byte & 0x80 == 0).filter(|varint| varint.len() > 3);
        self.seen.extend(varints.take(8).filter_map(|varint| postcard::from_bytes::<u64>(varint).ok()));
        self.seen.drain(..self.seen.len().saturating_sub(MOST_SEEN));
    }

    pub fn invent<T: DeserializeOwned>(&mut self) -> Option<T> {
        self.items_left = MOST_ITEMS;
        T::deserialize(self).ok()
    }

    /// Replaces one part in three.
    pub fn graft<T: DeserializeOwned>(&mut self, part: &mut T) {
        if self.rng.u8(..3) == 0 {
            self.invent().into_iter().for_each(|new| *part = new);
        }
    }

    fn unsigned(&mut self) -> u64 {
        match self.rng.u8(..16) {
            0 => u64::MAX >> self.rng.u32(..64),
            1 => u64::MAX,
            2..6 => self.seen[self.rng.usize(..self.seen.len())],
            _ => self.rng.u64(..4),
        }
    }

    fn signed(&mut self) -> i64 {
        let seen = (self.seen[self.rng.usize(..self.seen.len())] / 2) as i64;
        match self.rng.u8(..16) {
            0 => i64::MAX >> self.rng.u32(..64),
            1 => [i64::MIN, i64::MAX, i64::MIN + 1][self.rng.usize(..3)],
            2..6 => seen,
            6..11 => seen - self.rng.i64(..).rem_euclid(60_000),
            _ => self.rng.i64(-1..4),
        }
    }

    fn list(&mut self) -> Parts<'_> {
        let length = if self.rng.u8(..24) == 0 { 200 } else { self.rng.usize(..3) }.min(self.items_left);
        self.items_left -= length;
        Parts(self, length)
    }
}

struct Parts<'a>(&'a mut Inventor, usize);

macro_rules! numbers {
    ($($method:ident $visit:ident $draw:ident),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.$draw() as _)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Inventor {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 unsigned, deserialize_u16 visit_u16 unsigned, deserialize_u32 visit_u32 unsigned,
        deserialize_u64 visit_u64 unsigned, deserialize_u128 visit_u128 unsigned, deserialize_i8 visit_i8 signed,
        deserialize_i16 visit_i16 signed, deserialize_i32 visit_i32 signed, deserialize_i64 visit_i64 signed,
        deserialize_i128 visit_i128 signed, deserialize_f32 visit_f32 signed, deserialize_f64 visit_f64 signed
    }

    serde::forward_to_deserialize_any! { char str string bytes byte_buf unit unit_struct identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_str(NAMES[self.rng.usize(..NAMES.len())])
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.rng.bool())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.rng.u8(..3) == 0 { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.list())
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.list())
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Parts(self, length))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Parts(self, length))
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Parts(self, fields.len()))
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, variants: &[&str], visitor: V) -> Result<V::Value, Error> {
        let variant = self.rng.usize(..variants.len());
        visitor.visit_enum(Parts(self, variant))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl<'de> MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

impl<'de, 'a> EnumAccess<'de> for Parts<'a> {
    type Error = Error;
    type Variant = &'a mut Inventor;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self::Variant), Error> {
        Ok((seed.deserialize((self.1 as u32).into_deserializer())?, self.0))
    }
}

impl<'de> VariantAccess<'de> for &mut Inventor {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }
}
