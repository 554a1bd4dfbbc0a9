// A search whose words are in the address.

import { amend, route } from "../route.js";
import { html } from "../vendor/htm-preact.js";

/**
 * The address changes before the key's event is over. If it changed later, a redraw in between would undo the key.
 * @param {{name: string, placeholder: string}} props `name` is its part of the address.
 */
export function SearchBox({ name, placeholder }) {
  /** @param {{target: HTMLInputElement}} event */
  const type = ({ target }) => amend({ [name]: target.value || null });
  /** @type {Record<string, string>} */
  const at = route();
  return html`<input type="search" placeholder=${placeholder} aria-label=${placeholder} value=${at[name] ?? ""} onInput=${type} />`;
}
