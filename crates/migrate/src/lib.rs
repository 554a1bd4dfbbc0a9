//! Reads what earlier releases stored. The state machines only keep the rules by which those releases' commands are replayed.
//!
//! ```text
//! old bytes --decode, by that release's shapes--> Value --steps--> Value --serde, by name--> a live type
//! ```
//!
//! So a stored type can change without a copy of the old one. `docs/formats/releases.md` says what each kind of change needs.
//!
//! | Module | Holds |
//! |---|---|
//! | [`root`], [`depot`], [`revocations`] | What each kind of node stored, and how it is converted |
//! | `steps` | Each change to a stored type since release 0.3.0 |
//! | `shape`, `decode`, `value`, `read` | The means. They know nothing of any one type |
//! | `first_release` | The roots' state of release 0.1.0, which shares no shapes with later ones |
//! | `trace` | Finds the shapes of live types, to record them at a release |

mod decode;
pub mod depot;
#[cfg(test)]
mod edition_tests;
mod error;
mod first_release;
#[cfg(test)]
mod frozen;
#[cfg(test)]
mod garbled;
mod read;
pub mod revocations;
pub mod root;
mod shape;
mod steps;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod trace;
mod value;

use std::sync::LazyLock;

use self::decode::Decoder;
pub use self::error::Error;
use self::shape::Shapes;
pub use self::value::Value;

static SHAPES: LazyLock<Shapes> =
    LazyLock::new(|| Shapes::parse(concat!(include_str!("../shapes/0.3.0.txt"), include_str!("../shapes/0.1.0.txt"))));
static SHAPES_OF_0_4: LazyLock<Shapes> = LazyLock::new(|| Shapes::parse(include_str!("../shapes/0.4.0.txt")));
static SHAPES_OF_0_5: LazyLock<Shapes> = LazyLock::new(|| Shapes::parse(include_str!("../shapes/0.5.0.txt")));
static SHAPES_OF_0_6: LazyLock<Shapes> = LazyLock::new(|| Shapes::parse(include_str!("../shapes/0.6.0.txt")));

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Release {
    V0_1,
    V0_2,
    V0_3,
    V0_4,
    V0_5,
    V0_6,
}

impl Release {
    /// Those of 0.3.0 also describe the releases before it.
    fn shapes(self) -> &'static Shapes {
        match self {
            Release::V0_1 | Release::V0_2 | Release::V0_3 => &SHAPES,
            Release::V0_4 => &SHAPES_OF_0_4,
            Release::V0_5 => &SHAPES_OF_0_5,
            Release::V0_6 => &SHAPES_OF_0_6,
        }
    }

    /// Reads the type that has this name in [`Release::shapes`].
    fn decode(self, name: &'static str, bytes: &[u8]) -> Result<Value, Error> {
        Decoder::new(self.shapes(), bytes, self).read_all(name)
    }
}
