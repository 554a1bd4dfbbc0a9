# Short-lived certificates expired while they waited for budget

**How it showed.** With 75 depots under two hubs and certificates of a minute, many expired under chaos, and one depot was stale for 245 s.

**Cause.** With no budget to spare a hub renews one depot a second. Such a fleet needs twice that, and all of it at once.

**Fix.** No certificate is made to last less than its fleet can renew at that pace: 3 s for each depot of two average hubs. That goes for the first ones too.

**Test.** `certificates_last_long_enough_for_the_whole_fleet_to_renew_within_its_budget`. The run under chaos has not been repeated.

**Cost.** `--certificate-life` is lengthened if it is shorter than that, which is under four minutes at Coldway.
