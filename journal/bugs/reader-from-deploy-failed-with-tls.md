# The reader of a deployment served nothing once the roots had TLS

**Found by** a trial as a new user, by the guides.

**How it showed.** With `http-cert` set as the guide says, the reader gave 503, and the page sent browsers to `http://`. With `--open-http`, alerts linked to `0.0.0.0`.

**Cause.** The units fixed the roots' and the reader's URLs, and settings cannot override a command line.

**Fix.** Units give those, and the page's URL, as `--default NAME=VALUE`, which settings override. To guess `https` from a node's own certificate would be wrong behind a proxy. A second file of settings would have to be copied to each machine.

**Cost.** One more option. Run `deploy` again to get such units.

**Test.** `a_file_overrides_a_default`, `a_reader_gets_a_port_of_its_own_and_no_key_and_the_roots_are_told_of_it`.
