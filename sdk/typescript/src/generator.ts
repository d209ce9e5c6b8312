import { types } from "node:util";

// The call of a generator function runs none of its code, and would look like a success.

export function checkFunction(name: string, value: unknown): void {
  if (types.isGeneratorFunction(value))
    throw new TypeError(`${name} is a generator function; expected a plain or an async function`);
}

/** Is checkFunction for a wrapper, which shows its kind only by its result. */
export function checkResult<T>(result: T): T {
  if (types.isGeneratorObject(result))
    throw new TypeError("the function has returned a generator; expected a plain or an async function");
  return result;
}
