// What the page shows is in the fragment of its URL, so that it can be shared, reloaded and navigated.

import { type Content, createElement } from "./dom.js";

/** The table, and at most one subject of the look-up panel with the token of its page. */
export type View = Partial<Record<"table" | "node" | "partition" | "key" | "type" | "id" | "list" | "page", string>>;

export function getView(): View {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

/** Keeps the present table unless view names one. */
export function showView(view: View): void {
  const { table } = getView();
  location.hash = new URLSearchParams({ ...(table && { table }), ...view }).toString();
}

/** Returns a button that shows view. Its ID lets it survive refreshes, and it needs no listener of its own. */
export function createViewButton(className: string, view: View, ...children: Content[]): HTMLButtonElement {
  const button = createElement("button", className, ...children);
  button.id = new URLSearchParams(view).toString();
  button.dataset.view = JSON.stringify(view);
  return button;
}

export function createViewLink(view: View, text: string): HTMLAnchorElement {
  const link = createElement("a", "", text);
  link.href = `#${new URLSearchParams(view)}`;
  return link;
}

document.addEventListener("click", ({ target }) => {
  const view = target instanceof Element && target.closest("button")?.dataset.view;
  if (view) showView(JSON.parse(view));
});
