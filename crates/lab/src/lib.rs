//! Tools that try to catch tiertrack breaking its promises.

pub mod bench;
pub mod federation;
pub mod scale;
pub mod traffic;
