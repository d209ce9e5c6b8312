// Strings enter the page only through this module, and only as text nodes.

import morphdom from "morphdom";
import { escapeText, formatCount, type JsonNumber } from "./format.js";

export type Content = Node | string | undefined;

/** A CSS class that selects a color. */
export type Severity = "healthy" | "moving" | "degraded" | "failing" | "unavailable" | "absent";

export function getElement<T extends HTMLElement = HTMLElement>(id: string): T {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id "${id}"`);
  return element as T;
}

export function setContent(parent: Element, ...children: Content[]): void {
  parent.replaceChildren(...children.map((child) => (typeof child === "string" ? escapeText(child) : (child ?? ""))));
}

/** Changes only what differs, so that the focus, the selection and a pressed button survive a refresh. */
export function updateContent(id: string, ...children: Content[]): void {
  const parent = getElement(id);
  const next = parent.cloneNode(false) as HTMLElement;
  setContent(next, ...children);
  const focused = document.activeElement;
  morphdom(parent, next, { onBeforeElUpdated: (present, updated) => !present.isEqualNode(updated) });
  // An element that has moved among its siblings has lost the focus.
  if (focused !== document.activeElement && focused instanceof HTMLElement) focused.focus({ preventScroll: true });
}

export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  className: string,
  ...children: Content[]
): HTMLElementTagNameMap[Tag] {
  const element = document.createElement(tag);
  if (className) element.className = className;
  setContent(element, ...children);
  return element;
}

export function createSvgElement(
  tag: string,
  attributes: Record<string, string | number>,
  ...children: Content[]
): SVGElement {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  setContent(element, ...children);
  return element;
}

/** Returns a table, or emptyText if there are no rows. */
export function createTable(headers: string[], rows: Content[][], emptyText = ""): HTMLElement {
  if (rows.length === 0) return createElement("span", "muted", emptyText);
  const createRow = (tag: "th" | "td", cells: Content[]) =>
    createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement("table", "", createRow("th", headers), ...rows.map((row) => createRow("td", row)));
}

/** Returns a list of the properties that have a value. */
export function createPropertyList(properties: Record<string, Content>): HTMLElement {
  const items = Object.entries(properties).flatMap(([name, value]) =>
    value ? [createElement("dt", "", name), createElement("dd", "", value)] : [],
  );
  return createElement("dl", "", ...items);
}

/** Returns a note if a list shows fewer than totalCount elements. */
export function createTruncationNote(name: string, shownCount: number, totalCount: JsonNumber): Content {
  if (Number(totalCount ?? 0) <= shownCount) return undefined;
  return createElement("div", "muted", `Showing ${shownCount} of ${formatCount(totalCount)} ${name}.`);
}
