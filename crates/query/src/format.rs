//! Fields that were added to saved and sent types after release 0.2.0.
//!
//! postcard writes fields in order and without names, so a type with one more field cannot read older bytes. Such a field is
//! marked `#[serde(with = "tiertrack_query::format::added")]`. Inside [`older`] it is not written, and is read as its default.
//! Whoever knows the version of some bytes wraps the call that reads or writes them. serde has no way to hand a setting
//! down to a field, so it is kept by the thread for the length of that call.

use std::cell::Cell;

thread_local! {
    static IS_OLDER: Cell<bool> = const { Cell::new(false) };
}

/// Does `work`, which reads or writes postcard, in the formats of release 0.2.0.
pub fn older<T>(work: impl FnOnce() -> T) -> T {
    older_if(true, work)
}

/// The same if `is_older`, and otherwise in this release's formats.
pub fn older_if<T>(is_older: bool, work: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_OLDER.set(self.0);
        }
    }
    let _restore = Restore(IS_OLDER.replace(is_older));
    work()
}

/// For `#[serde(with)]`. The field's default must mean what release 0.2.0 did without it.
pub mod added {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        if super::IS_OLDER.get() { serializer.serialize_unit() } else { value.serialize(serializer) }
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        if super::IS_OLDER.get() { Ok(T::default()) } else { T::deserialize(from) }
    }
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Grown(u8, #[serde(with = "added")] Vec<u8>, u8);

    #[test]
    fn an_added_field_is_absent_from_the_older_format_and_only_from_that() {
        let grown = Grown(1, vec![7], 2);
        assert_eq!(older(|| postcard::to_stdvec(&grown)).unwrap(), [1, 2]);
        assert_eq!(older(|| postcard::from_bytes(&[1, 2])), Ok(Grown(1, vec![], 2)));
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&grown).unwrap()), Ok(grown));
    }
}
