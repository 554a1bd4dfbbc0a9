# A root that is too slow for the calm load stops answering

It is [open](../../docs/known-issues/stuck-or-late/a-root-that-is-too-slow-for-the-calm-load-stops-answering.md), and that file says how it shows. Who found it was not recorded. It has been listed since e37f4307.

**Cause.** The leader puts off only the work that can wait, and only while the follower has hubs. It then carries on at full speed.

**Test.** None.
