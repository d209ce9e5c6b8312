/** A string is stored as UTF-8. */
export type Value = Uint8Array | string;

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { fatal: true });

export function encodeValue(value: Value): Uint8Array {
  return typeof value === "string" ? encoder.encode(value) : value;
}

/** Encodes undefined as no bytes. */
export function encodeJson(value: unknown): Uint8Array {
  return encoder.encode(JSON.stringify(value));
}

/** Decodes no bytes as undefined. The caller asserts the type. */
export function decodeJson<T>(bytes: Uint8Array): T {
  return (bytes.length > 0 ? JSON.parse(decoder.decode(bytes)) : undefined) as T;
}

/** Returns a message that is not empty, because an empty error field means success, and that is valid UTF-8. */
export function formatError(error: unknown): string {
  return decoder.decode(encoder.encode((error instanceof Error && error.message) || String(error) || "unknown error"));
}
