/** Protobuf JSON omits zero values, and encodes 64-bit integers as strings. */
export type JsonNumber = number | string | undefined;

/** Replaces control characters and bidirectional overrides, which are invisible or reorder their surroundings. */
export function escapeText(text: string): string {
  return text.replace(
    /[\p{Cc}\p{Bidi_Control}]/gu,
    (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`,
  );
}

export function formatCount(count: JsonNumber): string {
  return BigInt(count ?? 0).toLocaleString("en-US");
}

export function formatBytes(byteCount: JsonNumber): string {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const bytes = Number(byteCount ?? 0);
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), units.length - 1);
  return `${(bytes / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${units[exponent]}`;
}

export function formatSeconds(duration: JsonNumber): string {
  const seconds = Number(duration ?? 0);
  if (seconds >= 7200) return `${(seconds / 3600).toFixed(1)} h`;
  if (seconds >= 120) return `${Math.round(seconds / 60)} min`;
  return seconds >= 1 ? `${Number(seconds.toPrecision(3))} s` : `${Number((seconds * 1000).toPrecision(2))} ms`;
}

/** Turns PARTITION_HEALTH_NO_QUORUM into "no quorum". */
export function formatEnum(value: string | undefined, prefix: string): string {
  return (value ?? "").replace(prefix, "").replaceAll("_", " ").toLowerCase();
}

export function formatError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
