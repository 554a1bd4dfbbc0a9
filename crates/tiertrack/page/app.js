// The frame around every view. It redraws on its own clock, not on each event, so that the stream's pace cannot
// swamp it and the stream's end cannot freeze it looking current.

import { isDepot, token } from "./api.js";
import { connectToDepot, depot } from "./depot.js";
import { clock, duration, selector } from "./format.js";
import { connect, link, repeat } from "./live.js";
import { queryDrafts } from "./query-draft.js";
import { claimAddress, href, route, scrollForNew, takeToken } from "./route.js";
import { store } from "./store.js";
import { html, render } from "./vendor/htm-preact.js";
import { Alarms } from "./views/alarms.js";
import { Answers } from "./views/answers.js";
import { Audit } from "./views/audit.js";
import { Excursions, toAcknowledge } from "./views/excursions.js";
import { Network } from "./views/network.js";
import { returnFocus, sendNotes, unsentNotes } from "./views/notes.js";
import { Overview } from "./views/overview.js";
import { Sensors } from "./views/sensors.js";

const REDRAW_MS = 500;
const RESEND_MS = 1000;
const VIEWS = new Map([
  ["excursions", Excursions],
  ["sensors", Sensors],
  ["alarms", Alarms],
  ["overview", Overview],
  ["answers", Answers],
  ["network", Network],
].slice(0, isDepot ? 2 : undefined));

function App() {
  if (!token.get()) return html`<${SignIn} />`;
  const at = route();
  const views = store.mayAudit && !isDepot ? new Map([...VIEWS, ["audit", Audit]]) : VIEWS;
  const View = views.get(at.view) ?? Excursions;
  const isLost = store.time !== null && !link.isLive();
  const isReady = store.time !== null && store.caller?.token === token.get();
  const waiting = {
    excursions: toAcknowledge(),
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
      <a class="brand" href="#/"><img src="page/icon.svg" alt="" />${depot.uplink?.depot ?? "tiertrack"}</a>
      <nav>${[...views].map(tab)}</nav>
      ${link.isLive() && html`<span class="live">Live</span>`}
      ${store.time !== null && html`<span class="dim clock">${store.status && `${store.status.root} · `}${clock(store.time)} UTC</span>`}
      <button class="quiet" onClick=${signOut} title=${isReady && `${store.caller.name}, with the role ${store.caller.role}`}>
        Sign out
      </button>
    </header>
    <div class="banners">${isLost && html`<${Lost} />`}${isReady && html`<${Unsaved} />`}</div>
    <main class=${isLost ? "lost" : ""}>
      ${isReady && !store.seesAll && html`<p class="dim only">Only sensors with ${selector(store.caller.only)}</p>`}
      ${isReady ? html`<${View} at=${at} />` : html`<p class="empty">Connecting… ${link.trouble}</p>`}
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

/** It stands above the part that fades when the root is lost, since that is just when it is needed. */
function Unsaved() {
  const edits = queryDrafts.entries().filter(([, draft]) => draft.isUnanswered);
  const lines = [...unsentNotes(), ...edits.map(([, draft]) => draft.notice)];
  return lines.length > 0 && html`<div class="unsaved" role="alert">${lines.map((line) => html`<p>${line}</p>`)}</div>`;
}

function SignIn() {
  const hint = isDepot
    ? html`Give only the end of your token, from <code>depots-</code> on.`
    : html`Ask your administrator for a token. The network's first is in <code>nodes.json</code>.`;
  const submit = (event) => {
    event.preventDefault();
    token.set(event.target.elements.token.value);
    redraw();
  };
  return html`
    <form class="card sign-in" onSubmit=${submit}>
      <span class="brand"><img src="page/icon.svg" alt="" />tiertrack</span>
      <label>Token<input name="token" type="password" autocomplete="current-password" required autofocus /></label>
      ${link.refusal && html`<p class="problem" role="alert">Sign-in was refused: ${link.refusal}.</p>`}
      <button class="primary">${isDepot ? "See this depot" : "Enter the control room"}</button>
      <p class="dim">${hint} It is kept in this browser until you sign out.</p>
    </form>
  `;
}

function signOut() {
  token.forget();
  history.replaceState({}, "", "#/");
  location.reload();
}

let isLeaving = false;

function redraw() {
  if (isLeaving) return;
  takeToken();
  isLeaving = token.isReplaced();
  if (store.caller?.token === token.get()) claimAddress();
  render(isLeaving ? null : html`<${App} />`, document.body);
  returnFocus();
  if (isLeaving) location.reload();
}

redraw();
history.replaceState(history.state ?? {}, "");
(isDepot ? connectToDepot : connect)();
repeat(sendNotes, RESEND_MS);
setInterval(redraw, REDRAW_MS);
addEventListener("redraw", redraw);
addEventListener("storage", redraw);
addEventListener("hashchange", (event) => {
  redraw();
  scrollForNew(event);
  if (store.caller?.token === token.get()) claimAddress();
});
document.addEventListener("visibilitychange", redraw);
