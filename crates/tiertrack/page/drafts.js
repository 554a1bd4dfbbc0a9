// What someone has typed and not yet saved. It is in the browser's storage under a mark of their token, so it outlasts a
// change of view, a reload and a sign-out, and nobody who signs in after them can save it as their own.

let owner = "";

/**
 * @param {string} name The name of the token that is signed in. Another may be given that name later.
 * @param {string} mark
 */
export function setOwner(name, mark) {
  owner = `${name}#${mark}`;
  // Releases before 0.6 kept drafts under the name alone.
  for (const [item, text] of Object.entries(localStorage)) {
    const [prefix, kind, earlier, ...key] = item.split("/");
    if (prefix !== "tiertrack.drafts" || earlier !== name) continue;
    localStorage.setItem([prefix, kind, owner, ...key].join("/"), text);
    localStorage.removeItem(item);
  }
}

/**
 * Each draft is an item of its own, so two tabs never write over each other's.
 * @template Draft
 */
export class Drafts {
  #kind;

  /** @param {string} kind */
  constructor(kind) {
    this.#kind = kind;
  }

  /** No token's name has a slash. */
  get #prefix() {
    return `tiertrack.drafts/${this.#kind}/${owner}/`;
  }

  /**
   * @param {string} key
   * @returns {Draft | null}
   */
  get(key) {
    return JSON.parse(localStorage.getItem(this.#prefix + key) ?? "null");
  }

  /**
   * @param {string} key
   * @param {Draft | null} draft Null discards it.
   */
  set(key, draft) {
    if (draft === null) localStorage.removeItem(this.#prefix + key);
    else localStorage.setItem(this.#prefix + key, JSON.stringify(draft));
    dispatchEvent(new Event("redraw"));
  }

  /** @returns {[string, Draft][]} In order of key. */
  entries() {
    const own = Object.entries(localStorage).filter(([item]) => item.startsWith(this.#prefix));
    return own.sort().map(([item, text]) => [item.slice(this.#prefix.length), JSON.parse(text)]);
  }
}
