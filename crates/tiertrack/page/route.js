// The address says all that is on show, so any view can be shared: #/answers?query=warm_units&group=…

import { token } from "./api.js";

/** Takes a token out of the address, so that it is in no shared link and no bookmark. */
export function takeToken() {
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  if (given === null) return;
  token.set(given);
  history.replaceState(history.state, "", "#/");
}

/** An address may name a customer's sensors. So one that was visited with another token, as Back leads to, is not shown with this. */
export function claimAddress() {
  const [owner, own] = [history.state?.owner, token.mark()];
  if (history.state !== null && owner !== own) history.replaceState({ owner: own }, "", owner === undefined ? location.href : "#/");
}

export function route(hash = location.hash) {
  const [path, search] = hash.slice("#/".length).split("?");
  return { ...Object.fromEntries(new URLSearchParams(search)), view: path || "excursions" };
}

export function href({ view, ...parameters }) {
  const search = String(new URLSearchParams(Object.entries(parameters).filter(([, value]) => value != null)));
  return `#/${view}${search && "?"}${search}`;
}

/** The present address, with some of its parts changed. */
export const amended = (parts) => href({ ...route(), ...parts });

export function go(address) {
  location.hash = address;
}

/** Changes parts of the address at once, and adds no step to the browser's history. */
export function amend(parts) {
  history.replaceState(history.state, "", amended(parts));
  dispatchEvent(new Event("redraw"));
}

/** What an address is about. Its other parts only change how that is shown. */
function subject(address) {
  const { view, sensor, excursion, query, group, edit, depot, history, after } = route(new URL(address).hash);
  return JSON.stringify([view, view === "sensors" && sensor, excursion, query, group, edit, depot, history, after]);
}

/** A new subject opens at the top. An address that was visited before is marked, and left for the browser to put back. */
export function scrollForNew({ oldURL, newURL }) {
  if (history.state === null && subject(oldURL) !== subject(newURL)) scrollTo(0, 0);
  history.replaceState(history.state ?? {}, "");
}
