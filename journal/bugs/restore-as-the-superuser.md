# A restore by the superuser left a root that could not start

**How it showed.** A tester followed the guide on a packaged machine. `restore` succeeded, and the root then failed with "Permission denied".

**Cause.** The new files belonged to the superuser, and the unit runs as `tiertrack`.

**Fix.** `restore` gives what it has made to the owner of `--tls`.

**Test.** `what_the_superuser_restores_belongs_to_the_owner_of_the_roots_keys`.
