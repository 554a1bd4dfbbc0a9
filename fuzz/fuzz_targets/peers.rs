//! No message from a depot or a hub with a stolen key makes a real node panic or grow, or does lasting harm.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    tiertrack_sim::hostile::attack(input, false).unwrap();
});
