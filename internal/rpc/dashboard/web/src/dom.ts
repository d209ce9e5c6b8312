// Strings enter the page only through this module, and only as text nodes.

import { escapeText } from "./format.js";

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

/** Replaces the children of an element only if they differ, which keeps the focus and the selection across refreshes. */
export function updateContent(id: string, ...children: Content[]): void {
  const parent = getElement(id);
  const next = parent.cloneNode(false) as HTMLElement;
  setContent(next, ...children);
  if (!next.isEqualNode(parent)) parent.replaceChildren(...next.childNodes);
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

export function createButton(className: string, onClick: () => void, ...children: Content[]): HTMLButtonElement {
  const button = createElement("button", className, ...children);
  button.addEventListener("click", onClick);
  return button;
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
