# A preview after a restore missed one excursion, and made up another

**How it showed.** Seeds 1785 and 1728. Both shrank to a new rule, a slow [look back](../looking-back.md) and a restore. We suspected the judge in the second, and were wrong.

**Cause.** The preview assumed that it starts at its rule's `since`, with the log whole from there. A restore breaks both.

- In 1785 the depot had trimmed its log past `since`. The preview did nothing while there was any gap after its start, though 50 s of readings after the gap showed the excursion.
- In 1728 the restored cursor was before `since`, so the preview started there, knowing of no run. It saw only the last reading of a run that had lasted a minute, and had none after `since`. That passed for a short
  run which a period had yet to confirm, and those are listed. Without `uploads_every`, nothing would ever have ended it, since the look back takes it for no excursion.

**Fix.** A track knows whether it has seen where its first run began. Until then, it confirms that run only by a reading after `since`. With that fact a preview can start anywhere. So it starts after the last gap, and again
where the look back does once the gap is filled. It is also one finder for all new rules. There had been one for each `since`, and only the first could use what the look back had found.

**Tests.** `the_end_of_a_long_run_does_not_pass_for_a_short_one_after_a_restore` and `a_run_is_listed_after_a_restore_though_the_log_no_longer_has_its_rules_start`. Four attempts at the second passed without the fix, the last because
the depot fetched its gap before the roots were back. It now loses the hub's disk too.
