// How every search box is read. The root reads a search for sensors in the same way, in `api/sensors.rs`.

/** @param {string} text */
const unquoted = (text) => text.replace(/^['"‘’“”]+|['"‘’“”]+$/g, "");

/**
 * Each word must occur in one of a thing's columns, in any case. `column=value` asks for that value in that column.
 * @param {string} search
 * @returns {(columns: Record<string, string>) => boolean}
 */
export function matcher(search) {
  const words = search.toLowerCase().replace(/\s*=\s*/g, "=").split(/\s+/).filter(Boolean);
  /** @type {(word: string, column: string, text: string) => boolean} */
  const isIn = (word, column, text) => {
    const value = word.startsWith(`${column}=`) ? unquoted(word.slice(column.length + 1)) : null;
    const tight = word.includes("=") ? text.replace(/\s*=\s*/g, "=") : text;
    return value === "" || (value !== null && text.split(/\s+/).includes(value)) || tight.includes(unquoted(word));
  };
  return (columns) =>
    words.every((word) =>
      Object.entries(columns).some(([column, text]) => isIn(word, column.toLowerCase(), text.toLowerCase())),
    );
}
