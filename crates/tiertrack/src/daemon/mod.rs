//! The three long-running programs. Each drives one state machine of `tiertrack-protocol`.

pub mod depot;
pub(crate) mod excursions;
mod history_file;
pub mod hub;
mod kept_file;
mod page;
pub mod root;
mod sensors;
mod supervisor;

/// The earlier release's program, if a package has replaced it. `packaging/debian/preinst` keeps it there.
pub fn kept_program() -> Option<std::path::PathBuf> {
    std::env::current_exe().ok()?.parent()?.join("../lib/tiertrack/earlier").canonicalize().ok()
}
