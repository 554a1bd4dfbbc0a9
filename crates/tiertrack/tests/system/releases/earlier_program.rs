//! A root's folder of 0.3.0 that only that release can replay.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use super::early_package::install;
use super::{DEPOTS, Expected, HUBS, copy, samples, wipe_for_sample};
use crate::common::{Network, succeeded, tiertrack};

/// The script stands in for 0.3.0. It leaves the snapshot that the real program took when it was given this folder in the same way.
#[test]
fn a_folder_that_depots_cannot_complete_opens_whole_with_the_program_that_a_package_kept_or_that_is_named() {
    let sample = samples().into_iter().find(|it| it.ends_with("0.3.0")).unwrap();
    let expected = Expected::of(&sample);
    for is_named in [false, true] {
        let mut network = Network::start_with(|fleet| copy(&sample.join("fleet"), fleet), &["--no-sensors"]);
        HUBS.into_iter().chain(DEPOTS).chain(["r1"]).for_each(|node| wipe_for_sample(&mut network, node));
        network.empty_vault();
        let (data, script) = (network.node("r1").data.clone(), network.path("script"));
        copy(&sample.join("r1"), &data);
        fs::copy(sample.join("witness"), network.node("r1").tls.join("witness")).unwrap();
        let text = format!(
            "#!/bin/sh\ncase $1 in\n--version) echo tiertrack 0.3.0;;\nroot) cp '{}' s && mv s data/group/snapshot;;\nesac\n",
            sample.join("r1.replayed").display()
        );
        fs::write(&script, text).unwrap();
        fs::set_permissions(&script, fs::Permissions::from_mode(0o755)).unwrap();
        install(&mut network, "r1", &script);
        if is_named {
            let kept = network.path("usr/lib/tiertrack/earlier");
            succeeded(tiertrack(["migrate".as_ref(), data.as_os_str(), "--earlier".as_ref(), kept.as_os_str()]));
            fs::remove_file(kept).unwrap();
        }
        network.token = expected.token.clone();
        ["r1"].into_iter().chain(HUBS).for_each(|node| network.restart_with_clock(node, expected.clock_error()));
        expected.assert_kept(&network, "r1");
    }
}
