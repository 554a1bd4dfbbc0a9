# A retired depot's last window does not settle if no hub has its log

It is [open](../../docs/known-issues/stuck-or-late/a-retired-depots-last-window-does-not-settle-if-no-hub-has-its-log.md), and that file says how it shows. Who found it was not recorded. It has been listed since 37aaf834.

**Cause.** The roots have only an interval. The exact value [exists nowhere](../departures.md) once the depot and its hub are both gone.

**Test.** `known_issue_a_retired_depots_last_window_does_not_settle_if_no_hub_has_its_log`.
