//! The shapes of stored types, as data.
//!
//! postcard writes no names, so only a type's shape says what its bytes mean. A release's shapes are kept as text, with a
//! line for each named type:
//!
//! ```text
//! Cursor = { time: i64, mark: option<Mark>, marks: list<(u64, u64)>, hash: array<u8, 32>, note: new<text> }
//! Role = enum { Send: text, View: () }
//! ```

use std::collections::BTreeMap;
use std::fmt;

#[derive(Clone, Debug, PartialEq)]
pub enum Shape {
    /// `bool`, `text`, `bytes`, or one of Rust's numbers.
    Primitive(&'static str),
    Option(Box<Shape>),
    List(Box<Shape>),
    Map(Box<Shape>, Box<Shape>),
    Tuple(Vec<Shape>),
    Record(Vec<(&'static str, Shape)>),
    Enum(Vec<(&'static str, Shape)>),
    Named(&'static str),
    /// A field that the release before did not write.
    New(Box<Shape>),
}

const PRIMITIVES: [&str; 15] =
    ["bool", "u8", "u16", "u32", "u64", "u128", "i8", "i16", "i32", "i64", "i128", "f32", "f64", "text", "bytes"];

/// Every named type of one release.
#[derive(Debug, Default, PartialEq)]
pub struct Shapes(pub BTreeMap<&'static str, Shape>);

impl Shapes {
    /// Panics on a mistake, since the text is part of the program.
    pub fn parse(text: &'static str) -> Shapes {
        let definition = |line| {
            let mut parser = Parser(line);
            let name = parser.word();
            parser.expect("=");
            (name, parser.shape())
        };
        Shapes(text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')).map(definition).collect())
    }
}

struct Parser(&'static str);

impl Parser {
    fn word(&mut self) -> &'static str {
        let rest = self.0.trim_start();
        let word;
        (word, self.0) = rest.split_at(rest.find(|it: char| !it.is_alphanumeric() && it != '_').unwrap_or(rest.len()));
        assert!(!word.is_empty(), "a name is missing before `{rest}`");
        word
    }

    fn takes(&mut self, sign: &str) -> bool {
        self.0.trim_start().strip_prefix(sign).map(|rest| self.0 = rest).is_some()
    }

    fn expect(&mut self, sign: &str) {
        assert!(self.takes(sign), "`{sign}` is missing before `{}`", self.0);
    }

    fn items<T>(&mut self, end: &str, item: impl Fn(&mut Self) -> T) -> Vec<T> {
        let mut items = Vec::new();
        while !self.takes(end) {
            items.push(item(self));
            self.takes(",");
        }
        items
    }

    fn fields(&mut self) -> Vec<(&'static str, Shape)> {
        self.items("}", |parser| {
            let name = parser.word();
            parser.expect(":");
            (name, parser.shape())
        })
    }

    fn shape(&mut self) -> Shape {
        if self.takes("(") {
            return Shape::Tuple(self.items(")", Self::shape));
        } else if self.takes("{") {
            return Shape::Record(self.fields());
        }
        let word = self.word();
        if word == "enum" {
            self.expect("{");
            return Shape::Enum(self.fields());
        } else if !self.takes("<") {
            return if PRIMITIVES.contains(&word) { Shape::Primitive(word) } else { Shape::Named(word) };
        }
        let first = Box::new(self.shape());
        self.takes(",");
        let shape = match word {
            "option" => Shape::Option(first),
            "list" => Shape::List(first),
            "new" => Shape::New(first),
            "map" => Shape::Map(first, self.shape().into()),
            "array" => Shape::Tuple(vec![*first; self.word().parse().expect("an array has a length")]),
            _ => panic!("`{word}` takes no shapes"),
        };
        self.expect(">");
        shape
    }
}

impl fmt::Display for Shapes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(name, shape)| writeln!(f, "{name} = {shape}"))
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let named = |fields: &[(&str, Shape)]| {
            Vec::from_iter(fields.iter().map(|(name, shape)| format!("{name}: {shape}"))).join(", ")
        };
        match self {
            Shape::Primitive(name) | Shape::Named(name) => f.write_str(name),
            Shape::Option(inner) => write!(f, "option<{inner}>"),
            Shape::List(item) => write!(f, "list<{item}>"),
            Shape::Tuple(items) if items.len() > 3 && items.iter().all(|it| *it == items[0]) => {
                write!(f, "array<{}, {}>", items[0], items.len())
            }
            Shape::Map(key, value) => write!(f, "map<{key}, {value}>"),
            Shape::Tuple(items) => write!(f, "({})", Vec::from_iter(items.iter().map(Shape::to_string)).join(", ")),
            Shape::Record(fields) => write!(f, "{{ {} }}", named(fields)),
            Shape::Enum(variants) => write!(f, "enum {{ {} }}", named(variants)),
            Shape::New(inner) => write!(f, "new<{inner}>"),
        }
    }
}
