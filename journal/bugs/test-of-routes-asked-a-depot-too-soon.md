# The test of every route asked a depot before it was adopted

**Found by** a full run of the tests from a fresh clone of release 0.4.0.

**How it showed.** `every_route_demands_its_role` got a 504, just after the start.

**Cause.** The test's. `up` is done once each depot has its config and takes readings. Its hub adopts it a moment later, and until then a root rightly says that it cannot reach that depot.
The test demands a 200 from routes that ask one.

**Fix.** It first waits until that depot has reported. It demands what it did before.
