import { inspect } from "node:util";

/** A string is stored as UTF-8. */
export type Value = Uint8Array | string;

/** The limit of a delay, and of the distance between a timer and its step: 100 years. */
export const MAX_DELAY_MS = 100 * 365 * 24 * 3_600_000;

const MAX_ERROR_LENGTH = 2048;

const encoder = new TextEncoder();

/** Returns a copy, so that the caller can reuse its buffer before the value is sent. */
export function encodeValue(value: Value): Uint8Array {
  if (ArrayBuffer.isView(value) && value[Symbol.toStringTag] === "Uint8Array") return new Uint8Array(value);
  return encoder.encode(checkString("value", value));
}

/** Returns text. UTF-8 would replace an unpaired surrogate, so that different keys would become one. */
export function checkString(name: string, text: unknown): string {
  if (typeof text !== "string") throw new TypeError(`${name} has type ${typeof text}, expected a string`);
  if (!text.isWellFormed())
    throw new TypeError(`${name} ${JSON.stringify(text.slice(0, 64))} has an unpaired surrogate`);
  return text;
}

/** Checks each of the named values with checkString. Protobuf would send undefined as the empty string. */
export function checkStrings<Texts extends Record<string, string>>(texts: Texts): Texts {
  for (const name in texts) checkString(name, texts[name]);
  return texts;
}

/** Context for tracing, such as a traceparent: at most 16 entries with 1 KiB of keys and values. */
export type Metadata = Record<string, string>;

const MAX_METADATA_ENTRIES = 16;

/** Returns a copy. The node checks the size, but would close a worker's stream for very many entries. */
export function checkMetadata(metadata: Metadata = {}): Metadata {
  if (Symbol.iterator in metadata) throw new TypeError("metadata is a collection, expected a plain object");
  const names = Object.keys(metadata);
  if (names.length > MAX_METADATA_ENTRIES)
    throw new RangeError(`metadata has ${names.length} entries; the limit is ${MAX_METADATA_ENTRIES} entries`);
  for (const name of names) checkString(`metadata "${checkString("a metadata key", name)}"`, metadata[name]);
  return { ...metadata };
}

/** Returns value as a bigint. A number beyond 2^53 is refused, because it may already have been rounded. */
export function checkInteger(name: string, value: bigint | number, minimum: bigint, maximum: bigint): bigint {
  if ((typeof value !== "bigint" && !Number.isSafeInteger(value)) || value < minimum || value > maximum)
    throw new RangeError(`${name} is ${value}; it must be a bigint or a safe integer from ${minimum} to ${maximum}`);
  return BigInt(value);
}

/** Returns the delay in whole milliseconds, rounded up. */
export function checkDelay(delayMs: number): number {
  if (!(typeof delayMs === "number" && delayMs >= 0 && delayMs <= MAX_DELAY_MS))
    throw new RangeError(`delayMs is ${delayMs}; it must be a number from 0 to ${MAX_DELAY_MS} (100 years)`);
  return Math.ceil(delayMs);
}

/** Returns short, valid UTF-8 for any thrown value. It is not empty, because an empty error field means success. */
export function formatError(error: unknown): string {
  let message = "";
  try {
    if (error instanceof Error) message = String(error.message || error);
    else message = error instanceof Object || typeof error !== "object" ? String(error) : inspect(error);
  } catch {
    // A getter, a proxy or a toString method of the value has thrown.
  }
  return message.slice(0, MAX_ERROR_LENGTH).toWellFormed() || "unknown error";
}
