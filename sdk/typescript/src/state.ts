import { inspect } from "node:util";
import { decodeText, isPlainObject, type JsonObject, parseJson, stringifyJson } from "./json.js";

/**
 * Lists the fields of createState that a handler has removed, as JSON Pointers. Without it they would look like new
 * fields, and get their defaults again. Handlers do not see it.
 */
const REMOVED_FIELDS = "$removed";

const encoder = new TextEncoder();

/** Returns a checked result of createState, which callers must not modify: createState may return a shared object. */
export function getDefaults(createState: () => unknown): unknown {
  const defaults = createState();
  if (defaults !== undefined) stringifyJson("createState()", defaults, false);
  return defaults;
}

function appendToPointer(pointer: string, name: string): string {
  return `${pointer}/${name.replaceAll("~", "~0").replaceAll("/", "~1")}`;
}

function getField(object: JsonObject, name: string): unknown {
  return Object.hasOwn(object, name) ? object[name] : undefined;
}

/** Unlike an assignment, it also works for the name "__proto__". */
function setField(object: JsonObject, name: string, value: unknown): void {
  Object.defineProperty(object, name, { value, enumerable: true, writable: true, configurable: true });
}

function splitPointer(pointer: string): string[] {
  return pointer
    .split("/")
    .slice(1)
    .map((name) => name.replaceAll("~1", "/").replaceAll("~0", "~"));
}

function isAbsent(root: unknown, pointer: string): boolean {
  let current = root;
  for (const name of splitPointer(pointer)) {
    if (!isPlainObject(current)) return false;
    current = getField(current, name);
  }
  return current === undefined;
}

/** Calls visit for each field of defaults that value lacks, in nested objects too. */
function visitMissingFields(
  value: unknown,
  defaults: unknown,
  getPointer: () => string,
  visit: (pointer: string, owner: JsonObject, name: string, defaultValue: unknown) => void,
): void {
  if (!isPlainObject(value) || !isPlainObject(defaults)) return;
  for (const name in defaults) {
    const field = getField(value, name);
    if (field === undefined && defaults[name] !== undefined)
      visit(appendToPointer(getPointer(), name), value, name, defaults[name]);
    else if (typeof field === "object")
      visitMissingFields(field, defaults[name], () => appendToPointer(getPointer(), name), visit);
  }
}

/** The state that a step begins with. Fields that createState lacks are ordinary fields of value. */
export class StoredState<State> {
  readonly value: State;
  readonly #defaults: unknown;
  readonly #removedPointers: string[] = [];
  /** The JSON of value before the step. */
  readonly #text: string | undefined;
  /** Whether value has parts that came from createState, and are not stored. */
  #hasUnstoredDefaults = false;
  /** Whether the handler has assigned such a part, which no comparison of values need show. */
  #hasAssignedDefault = false;

  constructor(stored: Uint8Array, createState: () => State) {
    this.#defaults = getDefaults(createState);
    if (stored.length === 0) {
      this.#text = JSON.stringify(this.#defaults);
      this.value = this.#text === undefined ? (undefined as State) : JSON.parse(this.#text);
      this.#hasUnstoredDefaults = true;
      this.#watchAssignments(this.value, []);
      return;
    }
    this.#text = decodeText("state", stored);
    const value = parseJson("state", this.#text);
    if (isPlainObject(value) && Array.isArray(value[REMOVED_FIELDS])) {
      this.#removedPointers = value[REMOVED_FIELDS];
      delete value[REMOVED_FIELDS];
    }
    visitMissingFields(
      value,
      this.#defaults,
      () => "",
      (pointer, owner, name, defaultValue) => {
        if (this.#removedPointers.includes(pointer)) return;
        setField(owner, name, JSON.parse(JSON.stringify(defaultValue)));
        this.#hasUnstoredDefaults = true;
        this.#watchAssignments(value, splitPointer(pointer));
      },
    );
    if (this.#hasUnstoredDefaults || this.#removedPointers.length > 0) this.#text = JSON.stringify(value);
    this.value = value as State;
  }

  /** Watches the fields of owner along path, and all fields below its end. */
  #watchAssignments(owner: unknown, path: string[]): void {
    if (!isPlainObject(owner)) return;
    const recordAssignment = () => {
      this.#hasAssignedDefault = true;
    };
    // Without it, console.log would hide the values of accessors.
    Object.defineProperty(owner, inspect.custom, {
      value(this: JsonObject) {
        return { ...this };
      },
      configurable: true,
    });
    for (const name of path.length > 0 ? path.slice(0, 1) : Object.keys(owner)) {
      let field = owner[name];
      Object.defineProperty(owner, name, {
        get: () => field,
        // A copy of the descriptors, or an object that inherits them, must change itself and not owner.
        set(this: JsonObject, assigned) {
          if (this === owner) {
            field = assigned;
            recordAssignment();
          } else setField(this, name, assigned);
        },
      });
      this.#watchAssignments(field, path.slice(1));
    }
  }

  /** Whether the handler has assigned a default that is not stored, or has replaced a state that has one. */
  hasAssignedDefault(state: State): boolean {
    return this.#hasUnstoredDefaults && (this.#hasAssignedDefault || state !== this.value);
  }

  /**
   * Returns the bytes to store, or undefined if the stored state stays. A step with other changes also stores the
   * defaults that it saw, because createState may return other values next time.
   */
  encodeChange(state: State, hasOtherChanges: boolean): Uint8Array | undefined {
    if (state === undefined && this.#text === undefined) return undefined;
    if (isPlainObject(state) && Object.hasOwn(state, REMOVED_FIELDS))
      throw new TypeError(`state has the field "${REMOVED_FIELDS}", which is reserved`);
    const text = stringifyJson("state", state, false);
    const storesDefaults = this.#hasUnstoredDefaults && hasOtherChanges;
    if (!storesDefaults && this.#text !== undefined && isSameJson(this.#text, text)) return undefined;
    const removedPointers = new Set(this.#removedPointers.filter((pointer) => isAbsent(state, pointer)));
    visitMissingFields(
      state,
      this.#defaults,
      () => "",
      (pointer) => removedPointers.add(pointer),
    );
    if (removedPointers.size === 0) return encoder.encode(text);
    return encoder.encode(JSON.stringify({ ...(state as JsonObject), [REMOVED_FIELDS]: [...removedPointers] }));
  }
}

/** Compares the JSON of any SDK with that of JSON.stringify. */
function isSameJson(stored: string, text: string): boolean {
  if (stored === text) return true;
  let index = 0;
  while (stored.charCodeAt(index) === text.charCodeAt(index)) index++;
  // Mostly the first difference proves a change. Otherwise it may be one of spaces, escapes, number formats, or the
  // order of integer keys.
  const mayBeFormat = [stored, text].some((json) => /^(?:[\s\\.eE0+-]|\d*":)/.test(json.slice(index, index + 16)));
  return mayBeFormat && text === JSON.stringify(JSON.parse(stored));
}
