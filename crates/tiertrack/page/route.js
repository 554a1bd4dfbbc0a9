// The address says all that is on show, so any view can be shared: #/answers?query=warm_units&group=…

import { token } from "./api.js";

/** Takes a token out of the address, so that it is in no shared link and no bookmark. */
export function takeToken() {
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  if (given === null) return;
  token.set(given);
  history.replaceState(null, "", "#/");
}

export function route() {
  const [path, search] = location.hash.slice("#/".length).split("?");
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
