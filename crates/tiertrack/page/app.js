// The frame around every view. It redraws on its own clock, not on each event, so that the stream's pace cannot
// swamp it and the stream's end cannot freeze it looking current.

import { token } from "./api.js";
import { clock, duration } from "./format.js";
import { connect, link } from "./live.js";
import { href, route, takeToken } from "./route.js";
import { store } from "./store.js";
import { html, render } from "./vendor/htm-preact.js";
import { Alarms } from "./views/alarms.js";
import { Answers } from "./views/answers.js";
import { Excursions } from "./views/excursions.js";
import { Network } from "./views/network.js";
import { Overview } from "./views/overview.js";
import { Sensors } from "./views/sensors.js";

const REDRAW_MS = 500;
const VIEWS = new Map([
  ["excursions", Excursions],
  ["sensors", Sensors],
  ["alarms", Alarms],
  ["overview", Overview],
  ["answers", Answers],
  ["network", Network],
]);

function App() {
  if (!token.get()) return html`<${SignIn} />`;
  const at = route();
  const View = VIEWS.get(at.view) ?? Excursions;
  const isLost = store.time !== null && !link.isLive();
  const waiting = {
    excursions: store.counts ? store.counts.open_unacknowledged + store.counts.ended_unacknowledged : 0,
    alarms: store.alarms?.active.length ?? 0,
  };
  const total = waiting.excursions + waiting.alarms;
  document.title = `${isLost ? "NOT LIVE · " : total ? `(${total}) ` : ""}tiertrack`;
  const tab = ([view, shown]) => html`
    <a href=${href({ view })} aria-current=${shown === View ? "page" : null}>
      ${view}${waiting[view] > 0 && html`<span class="count">${waiting[view]}</span>`}
    </a>
  `;
  return html`
    <header class="top">
      <a class="brand" href="#/"><img src="page/icon.svg" alt="" />tiertrack</a>
      <nav>${[...VIEWS].map(tab)}</nav>
      ${link.isLive() && html`<span class="live">Live</span>`}
      ${store.time !== null && html`<span class="dim clock">${store.status?.root} · ${clock(store.time)} UTC</span>`}
      <button class="quiet" onClick=${signOut}>Sign out</button>
    </header>
    ${isLost && html`<${Lost} />`}
    <main class=${isLost ? "lost" : ""}>
      ${store.time === null ? html`<p class="empty">Connecting… ${link.trouble}</p>` : html`<${View} at=${at} />`}
    </main>
  `;
}

function Lost() {
  return html`
    <div class="banner" role="alert">
      <strong>Not live.</strong> Everything below is as it was at ${clock(store.time)} UTC, ${duration(link.age())} ago.
      <span>Trying again${link.trouble && `: ${link.trouble}`}.</span>
    </div>
  `;
}

function SignIn() {
  const submit = (event) => {
    event.preventDefault();
    token.set(event.target.elements.token.value);
    redraw();
  };
  return html`
    <form class="card sign-in" onSubmit=${submit}>
      <span class="brand"><img src="page/icon.svg" alt="" />tiertrack</span>
      <label>Token<input name="token" type="password" autocomplete="current-password" required autofocus /></label>
      ${link.refused && html`<p class="problem" role="alert">The root refused that token: ${link.trouble}.</p>`}
      <button class="primary">Enter the control room</button>
      <p class="dim">The first token is in <code>nodes.json</code>. It is kept in this browser until you sign out.</p>
    </form>
  `;
}

function signOut() {
  token.forget();
  location.reload();
}

function redraw() {
  takeToken();
  render(html`<${App} />`, document.body);
}

redraw();
connect();
setInterval(redraw, REDRAW_MS);
addEventListener("redraw", redraw);
addEventListener("hashchange", () => {
  store.drafts.clear();
  redraw();
});
document.addEventListener("visibilitychange", redraw);
