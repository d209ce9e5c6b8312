import { inspect } from "node:util";

// JSON without silent loss: wherever JSON.stringify or JSON.parse would drop or alter a value, these functions throw.

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { fatal: true });

export type JsonObject = Record<string, unknown>;

export function isPlainObject(value: unknown): value is JsonObject {
  if (typeof value !== "object" || value === null) return false;
  const prototype = Object.getPrototypeOf(value);
  // Test runners load code into several realms, and each has its own Object.prototype.
  return prototype === Object.prototype || prototype === null || Object.getPrototypeOf(prototype) === null;
}

/** A part of a value that JSON cannot represent. */
interface Loss {
  path: string;
  description: string;
}

const MAX_DEPTH = 1000;

interface Rules {
  /** An object may choose another form through its toJSON method. */
  allowsToJson: boolean;
  checksStrings: boolean;
}

function findLoss(value: unknown, rules: Rules, depth: number): Loss | undefined {
  switch (typeof value) {
    case "string":
      return rules.checksStrings && !value.isWellFormed()
        ? { path: "", description: "a string with an unpaired surrogate" }
        : undefined;
    case "number":
      return Number.isFinite(value) ? undefined : { path: "", description: String(value) };
    case "boolean":
      return undefined;
    case "object":
      if (depth === MAX_DEPTH) throw new TypeError(`the value is circular, or has more than ${MAX_DEPTH} levels`);
      return value === null ? undefined : findLossInObject(value, rules, depth + 1);
    default:
      return { path: "", description: value === undefined ? "undefined" : `a ${typeof value}` };
  }
}

function findLossInObject(value: object, rules: Rules, depth: number): Loss | undefined {
  const hasToJson = "toJSON" in value && typeof value.toJSON === "function";
  if (hasToJson && rules.allowsToJson) {
    if (value instanceof Date && Number.isNaN(value.getTime())) return { path: "", description: "an invalid Date" };
    return findLoss((value.toJSON as () => unknown)(), rules, depth);
  }
  // Of the prototypes of arrays, only the Array.prototype of a realm is itself an array.
  if (!(Array.isArray(value) ? Array.isArray(Object.getPrototypeOf(value)) : isPlainObject(value)))
    return { path: "", description: `an instance of ${value.constructor?.name}` };
  if (hasToJson) return { path: ".toJSON", description: "a function" };
  if (Array.isArray(value)) {
    for (let index = 0; index < value.length; index++) {
      const loss = findLoss(value[index], rules, depth);
      if (loss) return { ...loss, path: `[${index}]${loss.path}` };
    }
    // The indexes come first, and the loop has excluded holes.
    const name = Object.keys(value)[value.length];
    return name === undefined ? findSymbolKey(value) : { path: `[${name}]`, description: "a property of an array" };
  }
  const mayInherit = Object.getPrototypeOf(value) !== Object.prototype;
  for (const name in value) {
    if (mayInherit && !Object.hasOwn(value, name)) return { path: `.${name}`, description: "an inherited property" };
    const field = (value as JsonObject)[name];
    // An absent field also reads as undefined.
    if (field === undefined) continue;
    const loss = (rules.checksStrings && findLoss(name, rules, depth)) || findLoss(field, rules, depth);
    if (loss) return { ...loss, path: `.${name}${loss.path}` };
  }
  return findSymbolKey(value);
}

function findSymbolKey(value: object): Loss | undefined {
  // StoredState adds inspect.custom, and a copy by Reflect.ownKeys makes it enumerable.
  const key = Object.getOwnPropertySymbols(value).find(
    (own) => own !== inspect.custom && Object.prototype.propertyIsEnumerable.call(value, own),
  );
  return key && { path: `[${String(key)}]`, description: "a property with a symbol as its key" };
}

function checkJson(role: string, value: unknown, rules: Rules): void {
  const loss = findLoss(value, rules, 0);
  if (loss) throw new TypeError(`${role}${loss.path} is ${loss.description}, which JSON does not preserve`);
}

/** Is JSON.stringify, but throws unless JSON restores value. role names the value in an error. */
export function stringifyJson(role: string, value: unknown, allowsToJson: boolean): string {
  checkJson(role, value, { allowsToJson, checksStrings: false });
  const text = JSON.stringify(value);
  // JSON.stringify escapes a surrogate only if it is unpaired, and one search is cheaper than a check of each string.
  if (text.includes("\\ud")) checkJson(role, value, { allowsToJson, checksStrings: true });
  return text;
}

/** Encodes undefined as no bytes. */
export function encodeJson(role: string, value: unknown): Uint8Array {
  return encoder.encode(value === undefined ? "" : stringifyJson(role, value, true));
}

/** Matches a number that has 16 characters or an exponent of 3 digits, and also parts of some strings. */
const LARGE_NUMBER = /(?:^|[\s:,[])-?(?:[\d.]{16}|[\d.]+[eE][+-]?\d{3})[\d.eE+-]*/g;
const TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"(\s*:)?|-?\d[\d.eE+-]*|[{}]/g;

/** Returns the significant digits and the exponent of a number's text. */
function normalizeNumber(text: string): string {
  const [, integer = "", fraction = "", exponent = "0"] = /(\d+)(?:\.(\d+))?(?:[eE](.+))?/.exec(text) ?? [];
  const digits = (integer + fraction).replace(/^0+/, "");
  let length = digits.length;
  while (digits[length - 1] === "0") length--;
  return length === 0 ? "0" : `${digits.slice(0, length)}e${Number(exponent) + digits.length - fraction.length}`;
}

/** Takes a match of LARGE_NUMBER, which may start with a separator. */
function isShortestForm(match: string): boolean {
  const token = ":,[".includes(match.charAt(0)) ? match.slice(1) : match.trimStart();
  return String(Number(token)) === token;
}

function checkNumbers(role: string, text: string): void {
  for (const [token] of text.matchAll(TOKEN)) {
    if (!/^[-\d]/.test(token)) continue;
    const number = Number(token);
    if (String(number) === token) continue;
    // An integer must also stay one for the other languages.
    const isRounded = /^-?\d+$/.test(token) ? number !== 0 : normalizeNumber(String(number)) !== normalizeNumber(token);
    if (!Number.isFinite(number) || isRounded)
      throw new RangeError(`${role} has the number ${token}, which JavaScript rounds to ${number}; use a string`);
  }
}

function checkFieldNames(role: string, text: string): void {
  const openObjects: Set<string>[] = [];
  for (const [token, colon] of text.matchAll(TOKEN)) {
    if (token === "{") openObjects.push(new Set());
    if (token === "}") openObjects.pop();
    if (!colon) continue;
    const name = token.includes("\\") ? JSON.parse(token.slice(0, -colon.length)) : token.slice(1, -1 - colon.length);
    if (openObjects.at(-1)?.has(name)) throw new SyntaxError(`${role} has the duplicate field ${JSON.stringify(name)}`);
    openObjects.at(-1)?.add(name);
  }
}

export function decodeText(role: string, bytes: Uint8Array): string {
  try {
    return decoder.decode(bytes);
  } catch (cause) {
    throw new TypeError(`${role} has invalid UTF-8`, { cause });
  }
}

export function parseJson(role: string, text: string): unknown {
  const value = JSON.parse(text);
  // Most such numbers are the shortest form of a float, which needs no pass over all tokens.
  if (text.match(LARGE_NUMBER)?.some((match) => !isShortestForm(match))) checkNumbers(role, text);
  return value;
}

/** Decodes no bytes as undefined. The caller asserts the type. */
export function decodeJson<T>(role: string, bytes: Uint8Array): T {
  return (bytes.length > 0 ? parseJson(role, decodeText(role, bytes)) : undefined) as T;
}

/** Is decodeJson for text that a person may have written. */
export function decodeInput<T>(bytes: Uint8Array): T {
  if (bytes.length === 0) return undefined as T;
  const text = decodeText("input", bytes);
  const value = parseJson("input", text);
  if (text.includes(",")) checkFieldNames("input", text);
  return value as T;
}
