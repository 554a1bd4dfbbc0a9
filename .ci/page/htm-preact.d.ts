// The types of what the page uses from vendor/htm-preact.js.

export function html(strings: TemplateStringsArray, ...values: unknown[]): object;
export function render(tree: object, parent: Element): void;
export function useEffect(effect: () => void | (() => void), inputs?: unknown[]): void;
export function useLayoutEffect(effect: () => void | (() => void), inputs?: unknown[]): void;
export function useMemo<T>(make: () => T, inputs: unknown[]): T;
export function useRef<T>(initial?: T): { current?: T };
export function useState<T>(initial: T): [T, (next: T | ((last: T) => T)) => void];
