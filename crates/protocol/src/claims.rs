//! Which series of line protocol each sensor is.
//!
//! A depot decides that by itself, since it may be cut off. The roots keep a copy for the depot that the sensor moves to, and for a new disk.

pub use tiertrack_query::Claim;

/// Some sensors' claims, by name.
pub type Claims = Vec<(String, Claim)>;

/// In bytes, roughly.
pub fn size((sensor, claim): &(String, Claim)) -> usize {
    sensor.len() + claim.line.len() + 4
}

/// The first, and as many more as fit in so many bytes.
pub fn first_of(all: impl Iterator<Item = (String, Claim)>, bytes: usize) -> Claims {
    let mut total = 0;
    let fits = |claim: &(String, Claim)| {
        let is_first = total == 0;
        total += size(claim);
        is_first || total <= bytes
    };
    all.take_while(fits).collect()
}
