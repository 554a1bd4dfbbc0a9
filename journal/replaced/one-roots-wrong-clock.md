# One root's wrong clock showed in answers, spread, and dated changes

> **Replaced.** Last present at f9d8a73c. [Only the roots' clocks decide the time](../network-time.md) now.

**How it showed.**

- A follower that started 15 s fast showed every depot as stale for as long as it ran.
- A root restarted an hour ahead, and a query and a rule were saved before its hubs overruled it. Both began an hour late, for good.
- In a `harsh` run (seed 931207) a root that was a day behind led, and gave its time to one that was years ahead. That one led next, and overruled the
  first when it came back with a true clock. The group went by yesterday while every clock was true.

**Cause.** Each root kept a time of its own, and took the leader's only at boot and for errors of over a minute. Other machines were asked once,
and any clock was believed after 10 minutes, whatever they said. A change was dated by whatever the root that was asked showed.

**Fix.** Followers always go by the leader's time. The leader hears their clocks in their heartbeats, and a hub objects when a root gives it a new
time that is over 5 s from its own. Until another machine has agreed with the leader's own clock, it polls every 30 s and takes the time that most agree
on. A step that other machines have not made is never believed. Windowed queries and rules wait for a confirmed time, and get 503 without one.

**Tests.** Those in `sim/cases/root_clocks.rs`. Two older cases had a root believe a step against its hub. Their hub now makes the step too.

**Cost.** A poll is about three packets for each hub: one 30 s after a lone root restarts, and one every 30 s while the leader's clock is in dispute.
A root that has just started answers 503 until it has a second opinion, for at most 0.5 s, or 2.5 s after over a minute off.
Those changes wait up to 4 s after a lone root restarts, and are refused while roots that were off for over a minute hear no other machine.

**What is left.** One root and one hub that disagree cannot outvote each other. The root's clock stands, unless only the hub's fits the recorded time.
A lone root's also stands at the founding.
