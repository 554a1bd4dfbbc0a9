# The Prometheus rule for traffic fired in healthy small fleets

**How it showed.** A tester ran 40 sensors at a tenth of their limit, and `TiertrackTrafficNearLimit` fired.

**Cause.** The rule assumed a limit of 2%. A small fleet's is higher, and no metric had it.

**Fix.** The roots export `tiertrack_ingress_share_limit`, and the rule goes by that.

**Test.** `the_rule_for_traffic_goes_by_the_fleets_own_limit`.
