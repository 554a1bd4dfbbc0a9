//! A stored value that describes itself, and the means to take one apart and rewrite it.

use serde::de::DeserializeOwned;

use crate::decode::Packed;
use crate::{Error, Release};

#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    Bool(bool),
    Int(i128),
    U128(u128),
    Float(f64),
    Text(String),
    /// A list of bytes.
    Bytes(Vec<u8>),
    Option(Option<Box<Value>>),
    /// A list, a set, an array or a tuple. A unit is the empty tuple.
    List(Vec<Value>),
    Map(Vec<(Value, Value)>),
    Record(Box<Record>),
    Variant(Box<Variant>),
    /// A record that is decoded when it is first looked into.
    Packed(Box<Packed>),
}

/// A type of one release, by its name in that release's shapes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct StoredAs {
    pub release: Release,
    pub name: &'static str,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Record {
    /// It is here until that type's steps have been taken.
    pub(crate) stored_as: Option<StoredAs>,
    pub fields: Fields,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Variant {
    /// As for a [`Record`].
    pub(crate) stored_as: Option<StoredAs>,
    pub variant: &'static str,
    pub value: Value,
}

type Fields = Vec<(&'static str, Value)>;

impl Value {
    pub const UNIT: Value = Value::List(Vec::new());

    pub fn record(fields: impl IntoIterator<Item = (&'static str, Value)>) -> Value {
        Value::Record(Record { stored_as: None, fields: fields.into_iter().collect() }.into())
    }

    pub fn variant(variant: &'static str, value: Value) -> Value {
        Value::Variant(Variant { stored_as: None, variant, value }.into())
    }

    /// Reads it as a live type, taking the steps for every stored type in it on the way.
    pub fn read<T: DeserializeOwned>(self) -> Result<T, Error> {
        T::deserialize(self)
    }

    /// The field at a path such as `reported.cursor.time`.
    pub fn get(&self, path: &str) -> Result<&Value, Error> {
        path.split('.').try_fold(self, |value, field| {
            let Value::Record(record) = value.unpacked() else { return Err(no_field(field)) };
            record.fields.iter().find(|it| it.0 == field).map(|it| &it.1).ok_or_else(|| no_field(field))
        })
    }

    pub fn get_mut(&mut self, path: &str) -> Result<&mut Value, Error> {
        path.split('.').try_fold(self, |value, field| {
            value.fields(field)?.iter_mut().find(|it| it.0 == field).map(|it| &mut it.1).ok_or_else(|| no_field(field))
        })
    }

    /// Reads a copy of the field at a path.
    pub fn copy<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.get(path)?.clone().read()
    }

    /// Removes the field at a path, and gives it.
    pub fn take(&mut self, path: &str) -> Result<Value, Error> {
        let (fields, field) = self.holder(path)?;
        let place = fields.iter().position(|it| it.0 == field).ok_or_else(|| no_field(field))?;
        Ok(fields.remove(place).1)
    }

    /// Replaces or adds the field at a path.
    pub fn set(&mut self, path: &'static str, value: impl Into<Value>) -> Result<(), Error> {
        let (fields, field) = self.holder(path)?;
        fields.retain(|it| it.0 != field);
        fields.push((field, value.into()));
        Ok(())
    }

    /// The items of a list or a tuple, the values of a map, or what an option holds. Anything else has none.
    pub fn items(&self) -> Box<dyn Iterator<Item = &Value> + '_> {
        match self {
            Value::List(items) => Box::new(items.iter()),
            Value::Map(pairs) => Box::new(pairs.iter().map(|it| &it.1)),
            Value::Option(inner) => Box::new(inner.as_deref().into_iter()),
            _ => Box::new(std::iter::empty()),
        }
    }

    pub fn items_mut(&mut self) -> Box<dyn Iterator<Item = &mut Value> + '_> {
        match self {
            Value::List(items) => Box::new(items.iter_mut()),
            Value::Map(pairs) => Box::new(pairs.iter_mut().map(|it| &mut it.1)),
            Value::Option(inner) => Box::new(inner.as_deref_mut().into_iter()),
            _ => Box::new(std::iter::empty()),
        }
    }

    /// What it holds, if it is this variant of an enum.
    pub fn of_variant(&self, variant: &str) -> Option<&Value> {
        let Value::Variant(it) = self else { return None };
        (it.variant == variant).then_some(&it.value)
    }

    fn unpacked(&self) -> &Value {
        if let Value::Packed(packed) = self { packed.value() } else { self }
    }

    pub(crate) fn unpack(&mut self) {
        if let Value::Packed(packed) = self {
            *self = packed.decode();
        }
    }

    fn fields(&mut self, wanted: &str) -> Result<&mut Fields, Error> {
        self.unpack();
        if let Value::Record(record) = self { Ok(&mut record.fields) } else { Err(no_field(wanted)) }
    }

    fn holder<'a>(&mut self, path: &'a str) -> Result<(&mut Fields, &'a str), Error> {
        let (holder, field) = match path.rsplit_once('.') {
            Some((outer, field)) => (self.get_mut(outer)?, field),
            None => (self, path),
        };
        Ok((holder.fields(field)?, field))
    }
}

fn no_field(field: &str) -> Error {
    Error::new(format!("it has no field `{field}`"))
}

macro_rules! from_integers {
    ($($integer:ty),*) => {$(
        impl From<$integer> for Value {
            fn from(number: $integer) -> Value {
                Value::Int(number.into())
            }
        }
    )*};
}

from_integers!(u8, u16, u32, u64, i32, i64);

impl From<bool> for Value {
    fn from(truth: bool) -> Value {
        Value::Bool(truth)
    }
}

impl From<String> for Value {
    fn from(text: String) -> Value {
        Value::Text(text)
    }
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(inner: Option<T>) -> Value {
        Value::Option(inner.map(|it| Box::new(it.into())))
    }
}

impl<T: Into<Value>> FromIterator<T> for Value {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Value {
        Value::List(items.into_iter().map(Into::into).collect())
    }
}
