//! Reads live types from a [`Value`], by the names of their fields and variants.
//!
//! A stored field that the live type lacks is an error, and not skipped as JSON's would be. So a field that is renamed cannot
//! be lost in silence.

use serde::de::value::{MapDeserializer, SeqDeserializer};
use serde::de::{self, DeserializeSeed, Deserializer, IntoDeserializer, Visitor};
use serde::forward_to_deserialize_any;

use crate::value::{Value, Variant};
use crate::{Error, steps};

impl Value {
    /// Its stored type's name, and what that type's steps make of it.
    fn rewritten(mut self) -> Result<(&'static str, Value), Error> {
        self.unpack();
        let stored_as = match &mut self {
            Value::Record(record) => record.stored_as.take(),
            Value::Variant(variant) => variant.stored_as.take(),
            _ => None,
        };
        let Some(stored_as) = stored_as else { return Ok(("", self)) };
        steps::take(stored_as, &mut self).map_err(|error| error.within(stored_as.name))?;
        // A step may have put one of its parts in its place.
        Ok((stored_as.name, self.rewritten()?.1))
    }
}

impl<'de> Deserializer<'de> for Value {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.rewritten()?.1 {
            Value::Bool(truth) => visitor.visit_bool(truth),
            Value::Int(number) => match (i64::try_from(number), u64::try_from(number)) {
                (Ok(number), _) => visitor.visit_i64(number),
                (_, Ok(number)) => visitor.visit_u64(number),
                _ => visitor.visit_i128(number),
            },
            Value::U128(number) => visitor.visit_u128(number),
            Value::Float(number) => visitor.visit_f64(number),
            Value::Text(text) => visitor.visit_string(text),
            Value::Bytes(bytes) => SeqDeserializer::new(bytes.into_iter()).deserialize_any(visitor),
            Value::Option(Some(inner)) => visitor.visit_some(*inner),
            Value::Option(None) => visitor.visit_none(),
            Value::List(items) => SeqDeserializer::new(items.into_iter()).deserialize_any(visitor),
            Value::Map(pairs) => MapDeserializer::new(pairs.into_iter()).deserialize_any(visitor),
            Value::Record(record) => visitor.visit_map(Fields { rest: record.fields.into_iter(), next: None }),
            Value::Variant(variant) => visitor.visit_enum(*variant),
            Value::Packed(_) => unreachable!("it has just been unpacked"),
        }
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        live: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (name, value) = self.rewritten()?;
        if let Value::Record(record) = &value
            && let Some((field, _)) = record.fields.iter().find(|it| !fields.contains(&it.0))
        {
            return Err(Error::new(format!(
                "{live} has no field for the stored `{name}.{field}`, and no step drops it"
            )));
        }
        value.deserialize_any(visitor)
    }

    /// A field may become optional with no step.
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.rewritten()?.1 {
            value @ Value::Option(_) => value.deserialize_any(visitor),
            value => visitor.visit_some(value),
        }
    }

    /// Shapes leave such wrappers out.
    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self == Value::UNIT { visitor.visit_unit() } else { self.deserialize_any(visitor) }
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf seq tuple tuple_struct map enum
        identifier ignored_any
    }
}

impl IntoDeserializer<'_, Error> for Value {
    type Deserializer = Value;

    fn into_deserializer(self) -> Value {
        self
    }
}

/// Like serde's `MapDeserializer`, but its errors say where they are.
struct Fields {
    rest: std::vec::IntoIter<(&'static str, Value)>,
    next: Option<(&'static str, Value)>,
}

impl<'de> de::MapAccess<'de> for Fields {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        self.next = self.rest.next();
        self.next.as_ref().map(|it| seed.deserialize(it.0.into_deserializer())).transpose()
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        let (field, value) = self.next.take().expect("a key comes first");
        seed.deserialize(value).map_err(|error| error.within(field))
    }
}

impl<'de> de::EnumAccess<'de> for Variant {
    type Error = Error;
    type Variant = Value;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Value), Error> {
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(self.variant))?, self.value))
    }
}

impl<'de> de::VariantAccess<'de> for Value {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.read()
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_any(visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [&'static str], visitor: V) -> Result<V::Value, Error> {
        self.deserialize_struct("the variant", fields, visitor)
    }
}
