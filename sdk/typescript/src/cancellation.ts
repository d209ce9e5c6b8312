import type { ConnectError } from "@connectrpc/connect";

/** An AbortController for the attempts of one call. A real one would cost a tenth of the call. */
export class Cancellation {
  /** It is set once the call is cancelled. */
  reason: ConnectError | undefined;
  #listeners: ((reason: ConnectError) => void)[] = [];

  addListener(listener: (reason: ConnectError) => void): void {
    this.#listeners.push(listener);
  }

  removeListener(listener: (reason: ConnectError) => void): void {
    this.#listeners = this.#listeners.filter((other) => other !== listener);
  }

  cancel(reason: ConnectError): void {
    if (this.reason) return;
    this.reason = reason;
    for (const listener of this.#listeners) listener(reason);
  }
}
