# The demo printed commands that could not find it

**Found by** a trial of the page in a browser, in release 0.4.0.

**How it showed.** After `demo --dir DIR`, each printed command said that no demo was running.

**Cause.** They left out `--dir`.

**Fix.** They have it, quoted for the shell.

**Test.** `a_command_that_the_demo_prints_finds_it_in_the_folder_that_it_was_given`.
