# `export readings` called a depot of 0.4.0 a root

**Found by** a review of [the depots' part of tokens](depot-is-shown-a-roots-token.md), on the real programs. That fix caused it, and no release had it.

**How it showed.** `export readings --url DEPOT` failed with "is a root, or is no depot". An upgrade leaves depots for weeks with the new program installed and the old one running.

**Cause.** The command demanded the header `tiertrack-depot`, which 0.4.0 does not send. It took silence for absence.

**Fix.** It asks whatever is there, with only the depots' part of the token. The header now only words a failure.

**Cost.** It cannot tell a root from an old depot that refuses it, so it gives the refusal, and what to do if that is a root.

**Test.** `readings_are_exported_from_a_depot_that_does_not_say_that_it_is_one`.
