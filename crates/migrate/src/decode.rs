//! Reads postcard by a [`Shape`], into a [`Value`].

use std::cell::OnceCell;

use serde::Deserialize;

use crate::shape::{Shape, Shapes};
use crate::value::{Record, StoredAs, Value, Variant};
use crate::{Error, Release};

/// Twice as deep as the SQL parser lets a condition nest, and shallow enough for the stack of an unoptimised build.
const DEEPEST: usize = 100;

/// A value is twenty times the size of its bytes, and a state may have a million excursions. So these are kept as bytes.
const BULKY: [&str; 2] = ["excursions_Page", "Notice"];

/// Bytes that have been decoded once, and so will be again.
#[derive(Clone, Debug, PartialEq)]
pub struct Packed {
    name: &'static str,
    bytes: Vec<u8>,
    release: Release,
    value: OnceCell<Value>,
}

impl Packed {
    pub(crate) fn value(&self) -> &Value {
        self.value.get_or_init(|| self.decode())
    }

    pub(crate) fn decode(&self) -> Value {
        let mut decoder = Decoder::new(self.release.shapes(), &self.bytes, self.release);
        decoder.read(&self.release.shapes().0[self.name], self.name).expect("it has been decoded before")
    }
}

pub struct Decoder<'a> {
    shapes: &'static Shapes,
    rest: &'a [u8],
    /// Which wrote the bytes. Before 0.3.0 they lack the fields that are marked [`Shape::New`], and those are zero.
    release: Release,
    depth: usize,
}

impl<'a> Decoder<'a> {
    pub fn new(shapes: &'static Shapes, bytes: &'a [u8], release: Release) -> Self {
        Decoder { shapes, rest: bytes, release, depth: 0 }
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
        let stored_as = (!name.is_empty()).then_some(StoredAs { release: self.release, name });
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
                Value::Record(Record { stored_as, fields }.into())
            }
            Shape::Enum(variants) => {
                let (variant, shape) =
                    variants.get(self.take::<usize>()?).ok_or(Error::new("it is no known variant"))?;
                let value = self.read(shape, "").map_err(|error| error.within(variant))?;
                Value::Variant(Variant { stored_as, variant, value }.into())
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
                let (bytes, release) = (start[..start.len() - self.rest.len()].to_vec(), self.release);
                Value::Packed(Packed { name, bytes, release, value: OnceCell::new() }.into())
            }
            Shape::New(inner) if self.release >= Release::V0_3 => self.read(inner, name)?,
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
    Decoder::new(shapes, &[0; 4096], Release::V0_3)
        .read(shape, "")
        .expect("no stored type is that large when it is empty")
}
