//! A depot whose package is installed before its hub has been upgraded.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use super::network::{Upgrade, network_samples};
use super::{HUBS, ROOTS};
use crate::common::{Network, PROGRAM, free_address, until};

/// Lays out this program as its package does, beside an earlier one, and has the depot's command run it.
pub fn install(network: &mut Network, depot: &str, earlier: &Path) {
    let [program, kept] = ["usr/bin/tiertrack", "usr/lib/tiertrack/earlier"].map(|it| network.path(it));
    for (from, to) in [(Path::new(PROGRAM), &program), (earlier, &kept)].into_iter().filter(|it| !it.1.exists()) {
        fs::create_dir_all(to.parent().unwrap()).unwrap();
        // A file that this process has just written cannot be run while another test's child may still have it open.
        assert!(std::process::Command::new("cp").arg(from).arg(to).status().unwrap().success());
    }
    network.node_mut(depot).command[0] = program.to_str().unwrap().into();
}

/// `under_load` has the real programs. This one only notes its arguments and its end, and complains as they do, of a hub that is gone.
#[test]
fn the_earlier_program_runs_on_an_untouched_folder_until_a_hub_of_this_release_has_a_root_and_never_after() {
    let mut upgrade = Upgrade::of(network_samples().last().unwrap());
    let network = &mut upgrade.network;
    let (script, diary) = (network.path("script"), network.path("diary"));
    let (hub, note) = (free_address(), network.node("d1").data.join("note"));
    let text = format!(
        "#!/bin/sh\necho \"$1\" >>{0}\ntrap 'echo ended >>{0}; exit' TERM\n\
         while :; do echo 'WARN cannot reach gone={hub}: Connection refused' >&2; sleep 1; done\n",
        diary.display()
    );
    fs::write(&script, text).unwrap();
    fs::set_permissions(&script, fs::Permissions::from_mode(0o755)).unwrap();
    install(network, "d1", &script);
    // Release 0.4.0 left this when it took over.
    fs::write(note.with_file_name("taken-over"), "").unwrap();
    let (before, said) = (fs::read(&note).unwrap(), || fs::read_to_string(&diary).unwrap_or_default());

    let log = network.node("d1").log.clone();
    let stays_as_it_was = || {
        let complaints = || fs::read_to_string(&log).unwrap().matches("WARN cannot reach").count();
        let earlier = complaints();
        until("the earlier program has complained for a while", || complaints() > earlier + 6);
        assert!(said() == "depot\n" && fs::read(&note).unwrap() == before);
    };
    upgrade.start(&["d2", "d3"]);
    upgrade.start_unchecked("d1");
    stays_as_it_was();
    HUBS.into_iter().for_each(|hub| upgrade.start_unchecked(hub));
    stays_as_it_was();

    upgrade.start(&ROOTS);
    upgrade.assert_whole("r1");
    HUBS.into_iter().for_each(|hub| upgrade.network.kill(hub));
    upgrade.network.kill("d1");
    ["note", "note.copy"].into_iter().for_each(|it| drop(fs::remove_file(note.with_file_name(it))));
    upgrade.start(&["d1"]);
    assert_eq!(said(), "depot\nended\n");
}
