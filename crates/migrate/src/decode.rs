//! Reads postcard by a [`Shape`], into a [`Value`].

use std::cell::OnceCell;

use serde::Deserialize;

use crate::shape::{Shape, Shapes};
use crate::value::{Record, Value, Variant};
use crate::{Error, SHAPES};

/// Twice as deep as the SQL parser lets a condition nest, and shallow enough for the stack of an unoptimised build.
const DEEPEST: usize = 100;

/// A value is twenty times the size of its bytes, and a state may have a million excursions. So these are kept as bytes.
const BULKY: [&str; 2] = ["excursions_Page", "Notice"];

/// Bytes that have been decoded once, and so will be again.
#[derive(Clone, Debug, PartialEq)]
pub struct Packed {
    name: &'static str,
    bytes: Vec<u8>,
    has_new_fields: bool,
    value: OnceCell<Value>,
}

impl Packed {
    pub(crate) fn value(&self) -> &Value {
        self.value.get_or_init(|| self.decode())
    }

    pub(crate) fn decode(&self) -> Value {
        let mut decoder = Decoder::new(&SHAPES, &self.bytes, self.has_new_fields);
        decoder.read(&SHAPES.0[self.name], self.name).expect("it has been decoded before")
    }
}

pub struct Decoder<'a> {
    shapes: &'static Shapes,
    rest: &'a [u8],
    /// Whether the bytes have the fields that are marked [`Shape::New`]. If not, those are zero.
    has_new_fields: bool,
    depth: usize,
}

impl<'a> Decoder<'a> {
    pub fn new(shapes: &'static Shapes, bytes: &'a [u8], has_new_fields: bool) -> Self {
        Decoder { shapes, rest: bytes, has_new_fields, depth: 0 }
    }

    /// Reads all of the bytes as the type of this name.
    pub fn read_all(mut self, name: &'static str) -> Result<Value, Error> {
        let value = self.read(&Shape::Named(name), "")?;
        if self.rest.is_empty() { Ok(value) } else { Err(Error::new(format!("{} bytes follow it", self.rest.len()))) }
    }

    fn take<T: Deserialize<'a>>(&mut self) -> Result<T, Error> {
        let value;
        (value, self.rest) = postcard::take_from_bytes(self.rest).map_err(Error::new)?;
        Ok(value)
    }

    /// Every item takes a byte at least, so a false length is refused before anything is allocated for it.
    fn length(&mut self) -> Result<usize, Error> {
        let length = self.take()?;
        if length <= self.rest.len() { Ok(length) } else { Err(Error::new("a list is longer than its bytes")) }
    }

    fn read(&mut self, shape: &Shape, name: &'static str) -> Result<Value, Error> {
        Ok(match shape {
            Shape::Primitive(primitive) => self.primitive(primitive)?,
            Shape::Option(inner) if self.take()? => Value::Option(Some(self.read(inner, "")?.into())),
            Shape::Option(_) => Value::Option(None),
            Shape::List(item) if **item == Shape::Primitive("u8") => self.primitive("bytes")?,
            Shape::List(item) => Value::List(self.length().and_then(|it| self.times(it, |it| it.read(item, "")))?),
            Shape::Map(key, value) => {
                let length = self.length()?;
                Value::Map(self.times(length, |it| Ok((it.read(key, "")?, it.read(value, "")?)))?)
            }
            Shape::Tuple(items) => Value::List(items.iter().map(|it| self.read(it, "")).collect::<Result<_, _>>()?),
            Shape::Record(shapes) => {
                let mut fields = Vec::with_capacity(shapes.len());
                for (field, shape) in shapes {
                    fields.push((*field, self.read(shape, "").map_err(|error| error.within(field))?));
                }
                Value::Record(Record { name, fields }.into())
            }
            Shape::Enum(variants) => {
                let (variant, shape) =
                    variants.get(self.take::<usize>()?).ok_or(Error::new("it is no known variant"))?;
                let value = self.read(shape, "").map_err(|error| error.within(variant))?;
                Value::Variant(Variant { name, variant, value }.into())
            }
            Shape::Named(_) if self.depth == DEEPEST => return Err(Error::new("it is nested too deeply")),
            Shape::Named(name) => {
                let start = self.rest;
                self.depth += 1;
                let value = self.read(&self.shapes.0[name], name)?;
                self.depth -= 1;
                if !BULKY.contains(name) {
                    return Ok(value);
                }
                let (bytes, has_new_fields) = (start[..start.len() - self.rest.len()].to_vec(), self.has_new_fields);
                Value::Packed(Packed { name, bytes, has_new_fields, value: OnceCell::new() }.into())
            }
            Shape::New(inner) if self.has_new_fields => self.read(inner, name)?,
            Shape::New(inner) => zero(self.shapes, inner),
        })
    }

    fn times<T>(&mut self, count: usize, read: impl Fn(&mut Self) -> Result<T, Error>) -> Result<Vec<T>, Error> {
        let mut items = Vec::with_capacity(count);
        for _ in 0..count {
            items.push(read(self)?);
        }
        Ok(items)
    }

    fn primitive(&mut self, primitive: &str) -> Result<Value, Error> {
        Ok(match primitive {
            "bool" => Value::Bool(self.take()?),
            "u8" => Value::Int(self.take::<u8>()?.into()),
            "i8" => Value::Int(self.take::<i8>()?.into()),
            "u16" | "u32" | "u64" => Value::Int(self.take::<u64>()?.into()),
            "i16" | "i32" | "i64" | "i128" => Value::Int(self.take()?),
            "u128" => Value::U128(self.take()?),
            "f32" => Value::Float(self.take::<f32>()?.into()),
            "f64" => Value::Float(self.take()?),
            "text" => Value::Text(self.take()?),
            "bytes" => Value::Bytes(self.take::<&[u8]>()?.to_vec()),
            _ => unreachable!("no release has stored a {primitive}"),
        })
    }
}

/// Zero, false, empty, none or the first variant, throughout. postcard writes each of those as zeros.
pub fn zero(shapes: &'static Shapes, shape: &Shape) -> Value {
    Decoder::new(shapes, &[0; 4096], true).read(shape, "").expect("no stored type is that large when it is empty")
}
