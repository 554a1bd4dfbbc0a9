//! Asks the linker for a program that a depot can run without holding all of it. See `grouping.ld`.

use std::env::var;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=grouping.ld");
    // Neither option is needed, so we give them only to the linkers and the C library that are known to take them.
    let other_linker =
        var("RUSTC_LINKER").is_ok() || var("CARGO_ENCODED_RUSTFLAGS").is_ok_and(|it| it.contains("link"));
    if other_linker || var("HOST") != var("TARGET") {
        return;
    }
    let Some(glibc) = glibc_version() else { return };
    println!("cargo::rustc-link-arg-bins=-T{}/grouping.ld", var("CARGO_MANIFEST_DIR").expect("cargo sets it"));
    if glibc >= (2, 36) {
        // The loader reads the whole table of relocations, which this shrinks from 1 MB to 13 KB.
        println!("cargo::rustc-link-arg-bins=-Wl,-z,pack-relative-relocs");
    }
}

fn glibc_version() -> Option<(u32, u32)> {
    let output = Command::new("getconf").arg("GNU_LIBC_VERSION").output().ok()?;
    let mut numbers = str::from_utf8(&output.stdout).ok()?.trim().strip_prefix("glibc ")?.split('.');
    Some((numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?))
}
