//! Asks the linker for a program that a depot can run without holding all of it. See `grouping.ld`.
//!
//! Neither option is needed, and gold, mold and older C libraries each refuse one. Nothing tells which linker `cc` will
//! call, so an option is used only if a small program that was linked with it runs.

use std::env::var;
use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=grouping.ld");
    // A program for another machine cannot be tried here.
    if !cfg!(target_os = "linux") || var("HOST") != var("TARGET") || var("RUSTC_LINKER").is_ok() {
        return;
    }
    let grouping = format!("-T{}/grouping.ld", from_cargo("CARGO_MANIFEST_DIR"));
    // The loader reads the whole table of relocations, which the second shrinks from 1 MB to 13 KB.
    for option in [&grouping, "-Wl,-z,pack-relative-relocs"].into_iter().filter(|option| works(option)) {
        println!("cargo::rustc-link-arg-bins={option}");
    }
}

fn works(option: &str) -> bool {
    let program = Path::new(&from_cargo("OUT_DIR")).join("trial");
    let (source, flags) = (program.with_extension("rs"), from_cargo("CARGO_ENCODED_RUSTFLAGS"));
    let mut rustc = Command::new(from_cargo("RUSTC"));
    rustc.args(flags.split_terminator('\x1f')).arg(format!("-Clink-arg={option}")).arg(&source).arg("-o").arg(&program);
    let succeeds = |command: &mut Command| command.output().is_ok_and(|output| output.status.success());
    std::fs::write(&source, "fn main() { println!(); }").is_ok()
        && succeeds(&mut rustc)
        && succeeds(&mut Command::new(&program))
}

fn from_cargo(name: &str) -> String {
    var(name).expect("cargo sets it")
}
